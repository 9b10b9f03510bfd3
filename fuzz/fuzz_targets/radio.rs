//! Datagrams, as a station and a sensor receive them. The first three bytes select the layout.

#![no_main]

use libfuzzer_sys::fuzz_target;
use pastnet_protocol::{
    Frame, FrameWriter, LinkKey, MAX_FRAME_BYTES, MAX_TIMESTAMP_MS, Payload, Reply, ReplyBody,
    WindowLayout,
};
use pastnet_sensor::{ReplyOutcome, Sensor};

const STATE: &[u8] = include_bytes!("../../crates/sensor/tests/state_machine/state-v1.bin");

/// Checks that the blocks of an accepted frame are valid, and survive being encoded again.
fn check_frame(frame: &Frame<'_>, layout: &WindowLayout) {
    if let Some(Ok(run)) = frame
        .run_bytes()
        .map(|bytes| pastnet_protocol::Run::parse(bytes, layout))
    {
        let mut keys = Vec::new();
        run.for_each_reading(|reading| {
            assert!(Payload::decode(reading.payload).is_ok());
            keys.push((reading.index, reading.timestamp_ms));
        });
        assert_eq!(keys.len(), run.reading_count());
        assert!(keys.is_sorted_by(|left, right| left.0 < right.0 && left.1 <= right.1));
    }
    let mut blocks = Vec::new();
    if frame
        .decode_blocks(layout, |block| blocks.push(block))
        .is_err()
    {
        return;
    }
    for block in &blocks {
        assert!(Payload::decode(block.reading.payload).is_ok());
        assert!(block.reading.timestamp_ms <= MAX_TIMESTAMP_MS);
        assert_eq!(
            block.witnesses.len(),
            layout.get_witness_bytes(block.reading.index)
        );
    }
    let mut output = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut output, *frame.header());
    let block_count = blocks
        .iter()
        .take_while(|block| writer.push(**block))
        .count();
    let length = writer.finish(&LinkKey([0; 16])).length;
    let mut decoded = Vec::new();
    let encoded = Frame::parse(&output[..length]).unwrap();
    encoded
        .decode_blocks(layout, |block| {
            decoded.push((block.reading, block.witnesses))
        })
        .unwrap();
    assert!(
        blocks[..block_count]
            .iter()
            .map(|block| (block.reading, block.witnesses))
            .eq(decoded)
    );
}

fuzz_target!(|data: &[u8]| {
    let [slot_count, window_length, witness_length, datagram @ ..] = data else {
        return;
    };
    let layout = WindowLayout {
        slot_count: 1 + slot_count % 16,
        window_length: 1 + window_length % 7,
        witness_length: 4 + witness_length % 13,
    };
    if let Ok(frame) = Frame::parse(datagram) {
        check_frame(&frame, &layout);
        let mut plain = datagram.to_vec();
        if (pastnet_protocol::ValueKey([0; 16]).decrypt_frame(&mut plain, &layout)).is_ok() {
            check_frame(&Frame::parse(&plain).unwrap(), &layout);
        }
    }
    if let Ok(reply) = Reply::parse(datagram) {
        if let ReplyBody::Ack(ack) = reply.body {
            let link_keys = vec![[0; 16]; layout.slot_count.into()];
            ack.get_valid_slots(&link_keys, &pastnet_protocol::FrameDigest([0; 16]));
        }
        let mut sensor = Sensor::load_state(STATE).unwrap();
        sensor.skip_persist();
        sensor.poll_transmit(0, &mut [0; MAX_FRAME_BYTES]);
        let outcome = sensor.handle_datagram(0, datagram, |_| {});
        assert!(!matches!(
            outcome,
            ReplyOutcome::Acked | ReplyOutcome::Rekeyed
        ));
    }
});
