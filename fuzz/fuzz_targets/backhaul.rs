//! Frames of a backhaul stream, and the messages of peers, readers and stations inside them.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/transport/src/framing.rs"]
mod framing;

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::test_support::TestCell;
use pastnet_evidence::{LeafRef, LeafWriter, Registry, SignatureVerifier, verify_excerpts};
use pastnet_notary::message::PeerMessage;

static REGISTRY: LazyLock<Registry> = LazyLock::new(|| TestCell::new(1).registry);

/// Checks that nothing in a response without valid signatures is accepted.
fn check_response(response: Response) {
    let verifier = &mut SignatureVerifier::default();
    match response {
        Response::Summary(summary, _) => assert!(summary.verify(&REGISTRY, verifier).is_err()),
        Response::Evidence { excerpts, .. } => {
            let results = verify_excerpts(&REGISTRY, verifier, excerpts.into_vec());
            assert!(results.iter().all(Result::is_err));
        }
        Response::Records(records) => assert!(REGISTRY.clone().insert_valid(records).0.is_empty()),
        _ => {}
    }
}

fuzz_target!(|data: &[u8]| {
    let mut frames = framing::MessageReader::default();
    for chunk in data.chunks(7) {
        frames.push_bytes(chunk);
        while let Ok(Some(_)) = frames.pop_numbered_message() {}
    }
    if let Some(message) = PeerMessage::decode(data) {
        assert!(PeerMessage::decode(&message.encode()).is_some());
    }
    if let Ok(request) = Request::decode(data) {
        assert_eq!(Request::decode(&request.encode()).unwrap(), request);
    }
    if let Ok(response) = Response::decode(data) {
        check_response(response);
    }
    if let Ok(leaf) = LeafRef::parse(data) {
        let mut writer = LeafWriter::new(leaf.sensor());
        leaf.iter()
            .for_each(|(reading, received_s)| writer.push(reading, received_s));
        assert_eq!(writer.finish(), data);
    }
});
