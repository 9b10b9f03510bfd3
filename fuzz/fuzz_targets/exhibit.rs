//! The files of exhibits and archives: records, pages of evidence, checkpoints and RFC 3161 tokens.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use pastnet_anchor::{Token, TrustedRoots};
use pastnet_archive::Checkpoint;
use pastnet_evidence::{
    Registry, SignatureVerifier, SlotListing, decode_records, evaluate_sensor, verify_excerpts,
};
use pastnet_verify::RecordsFile;
use pastnet_verify::format::{EvidenceDecoder, EvidenceEncoder, EvidencePage};

static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let fingerprint = include_str!("../../crates/exhibit/tests/golden/root.txt")
        .parse()
        .unwrap();
    let records = include_bytes!("../../crates/exhibit/tests/golden/v1/registry.txt");
    Registry::from_records(fingerprint, decode_records(records).unwrap()).unwrap()
});
static ROOTS: LazyLock<TrustedRoots> = LazyLock::new(|| {
    TrustedRoots::from_pem(include_bytes!(
        "../../crates/anchor/tests/data/ecdsa-root.pem"
    ))
    .unwrap()
});

/// Evaluates `page` as if every summary had a valid signature, as a captured station's has.
fn evaluate_page(page: EvidencePage) {
    let listings: Vec<_> = (page.summaries.iter().zip(0..16))
        .map(|(summary, slot)| SlotListing {
            slot: pastnet_evidence::SlotId(slot),
            station: summary.signature.station,
            as_of_ms: summary.as_of_ms,
            listing: &summary.listing,
        })
        .collect();
    let excerpts = page
        .excerpts
        .into_iter()
        .map(|anchored| anchored.excerpt)
        .collect();
    let results = verify_excerpts(&REGISTRY, &mut SignatureVerifier::default(), excerpts);
    let excerpts: Vec<_> = results.iter().flatten().collect();
    evaluate_sensor(&REGISTRY, page.range, &listings, &excerpts);
}

/// Asserts that encoding `pages` again keeps them, and evaluates them.
fn check_decoded_pages(pages: Vec<EvidencePage>) {
    let mut encoder = EvidenceEncoder::new(Vec::new()).unwrap();
    for page in &pages {
        encoder.write_page(page.clone()).unwrap();
    }
    let bytes = encoder.finish().unwrap();
    let decoded = EvidenceDecoder::new(&bytes[..]).unwrap();
    assert_eq!(Vec::from_iter(decoded.map(Result::unwrap)), pages);
    pages.into_iter().for_each(evaluate_page);
}

fuzz_target!(|data: &[u8]| {
    if let Ok(records) = decode_records(data) {
        assert!(REGISTRY.clone().insert_valid(records).0.is_empty());
    }
    if let Ok(page) = EvidencePage::from_line(data) {
        evaluate_page(page);
    }
    if let Ok(decoder) = EvidenceDecoder::new(data) {
        check_decoded_pages(decoder.take(8).map_while(Result::ok).collect());
    }
    if let Ok(token) = Token::parse(data) {
        let _ = (token.verify(&ROOTS), token.authority(), token.time_ms());
    }
    let _ = RecordsFile::decode(data);
    let _ = Checkpoint::decode(data);
});
