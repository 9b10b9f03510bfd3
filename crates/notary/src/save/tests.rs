//! The origin and the saver of one slot, without a node, a network or the other components.

use pastnet_deployment::{DeploymentSpec, SensorClass, provision};
use pastnet_evidence::SlotId;
use pastnet_protocol::{
    Decimal, Frame, MAX_FRAME_BYTES, Reply, ReplyBody, SHARE_BYTES, SensorId, StationId,
};
use pastnet_sensor::Sensor;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::context::{Actions, SlotIo};
use crate::message::{CellMessage, PeerMessage, SaveBatch};
use crate::packed::push_item;
use crate::store::Store;
use crate::test_support::{CELL, Environment, START_MS, get_now};

/// The slot that `frame` addresses.
struct TestSlot {
    environment: Environment,
    store: Store,
    actions: Actions,
    origin: Origin,
    saver: Saver,
    frame: Vec<u8>,
    /// The station that forwards `frame`.
    relay: StationId,
}

impl TestSlot {
    /// The frame has one reading that asks for an ack, or the challenge of a sensor without a clock.
    fn new(is_challenge: bool) -> Self {
        let class = SensorClass {
            count: 1,
            ..SensorClass::default()
        };
        let spec = DeploymentSpec::generate_with_classes(7, &[class]);
        let provisioned = provision(&spec, &mut ChaCha8Rng::seed_from_u64(0), START_MS).unwrap();
        let registry = provisioned.registry.clone();
        let mut sensor: Sensor = (provisioned.issuer)
            .issue_state(&registry, SensorId::new(CELL, 0), START_MS)
            .unwrap();
        // The tests put its frames into batches, which are plain.
        sensor.disable_encryption();
        if !is_challenge {
            let mut config = *sensor.config();
            config.blocks_per_ack = 1;
            sensor.reconfigure(config).unwrap();
            sensor.set_clock(0, START_MS, 1);
            sensor.take_reading(0, &[Some(Decimal::new(1, 0))]).unwrap();
        }
        let mut buffer = [0; MAX_FRAME_BYTES];
        let transmit = |now_ms| {
            sensor.handle_timeout(now_ms);
            sensor.skip_persist();
            sensor.poll_transmit(now_ms, &mut buffer)
        };
        let length = (0..60_000).find_map(transmit).unwrap().length;
        let frame = Frame::parse(&buffer[..length]).unwrap();
        assert_eq!(frame.header().attempt >= MIN_CHALLENGE, is_challenge);

        let slot = frame.origin();
        let (environment, store) = Environment::open(&provisioned, SlotId(slot));
        Self {
            actions: Actions::new(environment.membership),
            environment,
            store,
            origin: Origin::new(0),
            saver: Saver::default(),
            frame: buffer[..length].to_vec(),
            relay: StationId(0),
        }
    }

    /// Replaces the frame with a request that holds block 1 and has block 0 as its range.
    fn set_range_request(&mut self, requests_individual_shares: bool) {
        use pastnet_protocol::{
            AckRequest, BlockRange, BlockRef, FrameHeader, FrameMode, FrameWriter, ReadingRef,
        };

        let header = *Frame::parse(&self.frame).unwrap().header();
        let series = self.store.ledger().get_series(header.sensor).unwrap();
        let range = Some(BlockRange {
            block_count: 1,
            selector: [0; 4],
        });
        let mode = FrameMode::Request(AckRequest {
            range,
            ..AckRequest::default()
        });
        let mut buffer = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(
            &mut buffer,
            FrameHeader {
                mode,
                requests_individual_shares,
                ..header
            },
        );
        assert!(writer.push(BlockRef {
            reading: ReadingRef {
                index: 1,
                timestamp_ms: START_MS,
                payload: &[0x5c]
            },
            witnesses: &[1; 24][..series.layout().get_witness_bytes(1)],
        }));
        let length = writer.finish(series.link_key()).length;
        self.frame = buffer[..length].to_vec();
    }

    /// Has the saver store the frame, in a batch that states `stated_ms` after the start.
    fn save_frame(&mut self, elapsed_ms: u64, stated_ms: u64) {
        let context = &self.environment.create_context(elapsed_ms);
        let mut frames = Vec::new();
        push_item(&mut frames, &self.frame);
        let batch = SaveBatch {
            number: 0,
            stated_time_ms: START_MS + stated_ms,
            frames: &super::frame_columns::encode_frame_columns(&frames),
        };
        let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
        self.saver.handle_save(io, batch).unwrap();
    }

    /// Returns the number of shares in each answer that the saver has sent by `elapsed_ms`.
    fn take_share_counts(&mut self, elapsed_ms: u64) -> Vec<usize> {
        (self.saver).release_shares(get_now(elapsed_ms), &mut self.actions);
        let count_shares = |(_, bytes): (_, Vec<u8>)| match PeerMessage::decode(&bytes).unwrap() {
            PeerMessage::Cell {
                message: CellMessage::Shares { shares, .. },
                ..
            } => shares.len() / SHARE_BYTES,
            message => panic!("expected shares, got {message:?}"),
        };
        self.actions.messages.drain(..).map(count_shares).collect()
    }

    /// Gives the origin `count` copies of the frame.
    fn forward_frames(&mut self, elapsed_ms: u64, count: usize) {
        let io = &mut OriginIo {
            relay: self.relay,
            context: &self.environment.create_context(elapsed_ms),
            ledger: self.store.ledger(),
            saver: &self.saver,
            actions: &mut self.actions,
        };
        let frame = Frame::parse(&self.frame).unwrap();
        for _ in 0..count {
            (self.origin).handle_forward(io, 0, &frame);
        }
    }

    /// Gives the origin one message with `count` spooled copies of the frame.
    fn spool_frames(&mut self, elapsed_ms: u64, count: usize) {
        let io = &mut OriginIo {
            relay: self.relay,
            context: &self.environment.create_context(elapsed_ms),
            ledger: self.store.ledger(),
            saver: &self.saver,
            actions: &mut self.actions,
        };
        let frames = vec![Frame::parse(&self.frame).unwrap(); count];
        (self.origin).handle_spooled(io, 0, &frames);
    }

    /// Runs the origin's next timeout, which must send a batch to every slot. Returns its time.
    fn flush_batch(&mut self) -> u64 {
        let elapsed_ms = self.origin.get_next_timeout();
        let context = &self.environment.create_context(elapsed_ms);
        self.origin.handle_timeout(context, &mut self.actions);
        assert_eq!(self.actions.messages.drain(..).count(), 7);
        elapsed_ms
    }

    /// Gives the origin the answer of `slot` to the first batch, which has `frame_count` frames.
    fn answer_batch(&mut self, elapsed_ms: u64, slot: SlotId, frame_count: usize) {
        let context = &self.environment.create_context(elapsed_ms);
        let shares = vec![slot.0; frame_count * SHARE_BYTES];
        (self.origin).handle_shares(context, &mut self.actions, slot, 0, &[], &shares);
    }
}

#[test]
fn share_waits_for_the_commit_and_for_the_stated_time() {
    let mut slot = TestSlot::new(false);
    slot.save_frame(0, 0);
    assert!(slot.take_share_counts(0).is_empty());
    slot.saver.mark_committed();
    assert_eq!(slot.take_share_counts(0), [1]);

    // The clock tolerance is 2 s.
    slot.save_frame(0, 5000);
    slot.saver.mark_committed();
    assert!(slot.take_share_counts(2999).is_empty());
    assert_eq!(slot.take_share_counts(3000), [1]);
}

#[test]
fn stated_time_limits_are_narrower_for_a_challenge() {
    for (is_challenge, elapsed_ms, stated_ms, expected_count) in [
        (true, 2000, 0, 1),
        (true, 2001, 0, 0),
        (false, 30_000, 0, 1),
        (false, 30_001, 0, 0),
        (false, 0, 12_000, 1),
        (false, 0, 12_001, 0),
    ] {
        let mut slot = TestSlot::new(is_challenge);
        slot.save_frame(elapsed_ms, stated_ms);
        slot.saver.mark_committed();
        assert_eq!(
            slot.take_share_counts(60_000),
            [expected_count],
            "is_challenge {is_challenge}, elapsed_ms {elapsed_ms}, stated_ms {stated_ms}"
        );
    }
}

#[test]
fn origin_acks_at_a_quorum_of_distinct_slots_however_late() {
    let mut slot = TestSlot::new(false);
    slot.forward_frames(0, 1);
    let sent_ms = slot.flush_batch();
    for responder in [0, 1, 2, 3, 3] {
        slot.answer_batch(sent_ms, SlotId(responder), 1);
    }
    assert_eq!(slot.actions.status.acked_frames, 0);
    assert_eq!(slot.actions.invalid_counts[..7], [0, 0, 0, 1, 0, 0, 0]);

    let context = &slot.environment.create_context(sent_ms + 16_000);
    slot.origin.handle_timeout(context, &mut slot.actions);
    assert!(slot.actions.messages.is_empty(), "the batch was repeated");
    slot.answer_batch(sent_ms + 16_000, SlotId(6), 1);
    assert_eq!(slot.actions.status.acked_frames, 1);
}

#[test]
fn ack_names_every_timely_slot_except_a_slow_origin() {
    // Returns the slots of the ack after answers with `delays_ms`, starting with the origin's own.
    let get_ack_slots = |delays_ms: &[u64], round_trip_ms| {
        let mut slot = TestSlot::new(false);
        slot.forward_frames(0, 1);
        let (sent_ms, own_slot) = (slot.flush_batch(), slot.environment.membership.slot.0);
        for elapsed_ms in 0..1000 {
            let mut context = slot.environment.create_context(sent_ms + elapsed_ms);
            context.delays.round_trip_ms = round_trip_ms;
            if context.now.monotonic_ms >= slot.origin.get_next_timeout() {
                slot.origin.handle_timeout(&context, &mut slot.actions);
            }
            for (_, offset) in (delays_ms.iter().zip(0..)).filter(|(ms, _)| **ms == elapsed_ms) {
                let (responder, share) = ((own_slot + offset) % 7, [1; SHARE_BYTES]);
                (slot.origin).handle_shares(
                    &context,
                    &mut slot.actions,
                    SlotId(responder),
                    0,
                    &[],
                    &share,
                );
            }
            if let Some((_, bytes)) = slot.actions.messages.pop() {
                let Some(PeerMessage::Saved { ack, .. }) = PeerMessage::decode(&bytes) else {
                    panic!("expected an ack, got {bytes:?}");
                };
                let slots = u16::from_le_bytes([ack[14], ack[15]]);
                return (elapsed_ms, (slots << 7 | slots) >> own_slot & 0x7f);
            }
        }
        panic!("no ack for the delays {delays_ms:?}");
    };
    let similar_delays_ms = [0, 200, 200, 200, 200, 210, 220];
    assert_eq!(get_ack_slots(&similar_delays_ms, 0), (220, 0b111_1111));
    assert_eq!(get_ack_slots(&similar_delays_ms, 600), (220, 0b111_1110));
    let uneven_delays_ms = [0, 200, 200, 200, 200, 210, 900];
    assert_eq!(get_ack_slots(&uneven_delays_ms, 0), (300, 0b011_1111));
    assert_eq!(
        get_ack_slots(&uneven_delays_ms[..5], 600),
        (300, 0b001_1111)
    );
}

#[test]
fn spooled_frames_are_deferred_while_a_batch_queues_and_settled_once_a_quorum_has_stored_them() {
    let mut slot = TestSlot::new(false);
    slot.origin = Origin::new(1);
    let take_counts = |actions: &mut Actions| {
        let mut counts = [0; 3];
        for (_, bytes) in actions.messages.drain(..) {
            counts[match PeerMessage::decode(&bytes).unwrap() {
                PeerMessage::Deferred { .. } => 0,
                PeerMessage::Duplicate { .. } => 1,
                _ => 2,
            }] += 1;
        }
        counts
    };
    slot.spool_frames(0, 500);
    slot.spool_frames(0, 500);
    let context = &slot.environment.create_context(1000);
    slot.origin.handle_timeout(context, &mut slot.actions);
    assert_eq!(take_counts(&mut slot.actions), [0, 0, 6]);
    // The batch outlives the timeout of a fresh one.
    let context = &slot.environment.create_context(40_000);
    slot.origin.handle_timeout(context, &mut slot.actions);
    slot.spool_frames(40_000, 1);
    assert_eq!(take_counts(&mut slot.actions), [1, 0, 0]);
    let context = &slot.environment.create_context(40_000);
    // The fourth answer makes the origin store its own copy, and the third slot refuses a frame.
    let expected_counts = [[0; 3], [0; 3], [0; 3], [0, 0, 1], [0; 3], [0, 2, 0]];
    for (expected, responder) in expected_counts.into_iter().zip(0..) {
        let refused = Vec::from_iter((responder == 2).then_some(SPOOL_REFUSAL));
        (slot.origin).handle_shares(
            context,
            &mut slot.actions,
            SlotId(responder),
            1,
            &refused,
            &[],
        );
        assert_eq!(take_counts(&mut slot.actions), expected);
    }
}

#[test]
fn frequent_gaps_get_intact_frames_a_report_until_their_sensor_repeats_or_the_losses_end() {
    use pastnet_protocol::{
        BlockDigest, BlockRef, FrameHeader, FrameMode, FrameWriter, GapCheck, ReadingRef,
    };

    let mut slot = TestSlot::new(false);
    let (sensor, origin) = (SensorId::new(CELL, 0), slot.environment.membership.slot);
    let series = slot.store.ledger().get_series(sensor).unwrap();
    let (link_key, layout) = (series.link_key().clone(), series.layout());
    let create_block = |index| BlockRef {
        reading: ReadingRef {
            index,
            timestamp_ms: START_MS,
            payload: &[0x5c],
        },
        witnesses: &[1; 24][..layout.get_witness_bytes(index)],
    };
    let mut reporter = super::gaps::GapReporter::default();
    // Saves the frame of `index`, which is a retransmission unless `attempt` is 0, and returns its report.
    let mut deliver = |index: u32, attempt| {
        let check = GapCheck::compute(
            &link_key,
            index
                .checked_sub(1)
                .map(create_block)
                .map(BlockDigest::compute),
        );
        let mode = match attempt {
            0 => FrameMode::Streamed(check),
            _ => FrameMode::Request(Default::default()),
        };
        let header = FrameHeader {
            sensor,
            origin: origin.0,
            attempt,
            mode,
            ..FrameHeader::default()
        };
        let mut buffer = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(&mut buffer, header);
        assert!(writer.push(create_block(index)));
        let length = writer.finish(&link_key).length;
        slot.frame = buffer[..length].to_vec();
        slot.save_frame(0, 0);
        let frame = Frame::parse(&slot.frame).unwrap();
        let io = OriginIo {
            relay: slot.relay,
            context: &slot.environment.create_context(0),
            ledger: slot.store.ledger(),
            saver: &slot.saver,
            actions: &mut slot.actions,
        };
        reporter.choose_index(&io, &frame, check)
    };
    let reports = [0, 2, 3, 5, 7, 8].map(|index| deliver(index, 0));
    assert_eq!(reports, [None, Some(1), None, Some(4), Some(6), Some(7)]);
    deliver(8, 1);
    assert!((9..=74).all(|index| deliver(index, 0).is_none()));
    assert_eq!(deliver(75, 0), Some(74));
    assert_eq!((76..100).map(|index| deliver(index, 0)).last(), Some(None));
}

#[test]
fn challenge_that_slots_refuse_late_gets_a_negative_ack_and_keeps_its_range() {
    for (delay_ms, has_own_share, expects_gap_report) in [
        (2_500, true, false),
        (1_500, true, true),
        (2_500, false, true),
    ] {
        let mut slot = TestSlot::new(true);
        slot.set_range_request(false);
        slot.forward_frames(0, 1);
        let answer_ms = slot.flush_batch() + delay_ms;
        let context = &slot.environment.create_context(answer_ms);
        for responder in 0..7 {
            let (refused, shares): (&[u16], &[u8]) =
                match has_own_share && responder == slot.environment.membership.slot.0 {
                    true => (&[], &[0; SHARE_BYTES]),
                    false => (&[0], &[]),
                };
            (slot.origin).handle_shares(
                context,
                &mut slot.actions,
                SlotId(responder),
                0,
                refused,
                shares,
            );
        }
        let Some(PeerMessage::Saved { ack, .. }) = PeerMessage::decode(&slot.actions.messages[0].1)
        else {
            panic!("expected a reply after {delay_ms} ms");
        };
        match Reply::parse(ack).unwrap().body {
            ReplyBody::GapReport(0) => assert!(expects_gap_report),
            ReplyBody::Ack(ack) => assert!(ack.is_negative() && !expects_gap_report),
            _ => panic!("unexpected reply {ack:?}"),
        }
    }
}

#[test]
fn backlog_range_that_a_slot_refuses_gets_a_gap_report_after_an_invalid_ack() {
    for (requests_individual_shares, refusal_count, expects_gap_report) in [
        (true, 0, false),
        (true, 1, true),
        (true, 2, true),
        (false, 2, false),
    ] {
        let mut slot = TestSlot::new(false);
        slot.origin = Origin::new(1);
        slot.set_range_request(requests_individual_shares);
        slot.forward_frames(0, 1);
        let context = &slot.environment.create_context(1000);
        slot.origin.handle_timeout(context, &mut slot.actions);
        for responder in 0..7 {
            let (refused, shares): (&[u16], &[u8]) = match responder < refusal_count {
                true => (&[0], &[]),
                false => (&[], &[0; SHARE_BYTES]),
            };
            let actions = &mut slot.actions;
            (slot.origin).handle_shares(context, actions, SlotId(responder), 1, refused, shares);
        }
        let is_gap_report = |(_, bytes): &(_, Vec<u8>)| match PeerMessage::decode(bytes)? {
            PeerMessage::Saved { ack, .. } => Some(matches!(
                Reply::parse(ack).ok()?.body,
                ReplyBody::GapReport(0)
            )),
            _ => None,
        };
        assert_eq!(
            slot.actions.messages.iter().find_map(is_gap_report),
            Some(expects_gap_report),
            "requests_individual_shares {requests_individual_shares}, refusal_count {refusal_count}"
        );
    }
}

#[test]
fn every_relay_of_a_backlog_frame_gets_its_ack_once_from_one_save() {
    let mut slot = TestSlot::new(false);
    slot.origin = Origin::new(1);
    let forward_frame = |slot: &mut TestSlot, relay| {
        slot.relay = StationId(relay);
        slot.forward_frames(0, 2);
    };
    let take_acks = |slot: &mut TestSlot| {
        let get_ack = |(relay, bytes): (StationId, Vec<u8>)| match PeerMessage::decode(&bytes)? {
            PeerMessage::Saved { window_index, .. } => Some((relay.0, window_index)),
            _ => None,
        };
        let acks = slot.actions.messages.drain(..).filter_map(get_ack);
        acks.unzip::<_, _, Vec<_>, Vec<_>>()
    };
    (0..3).for_each(|relay| forward_frame(&mut slot, relay));
    let context = &slot.environment.create_context(1000);
    slot.origin.handle_timeout(context, &mut slot.actions);
    for responder in 0..5 {
        let shares = &[responder; SHARE_BYTES];
        (slot.origin).handle_shares(
            context,
            &mut slot.actions,
            SlotId(responder),
            1,
            &[],
            shares,
        );
    }
    let (relays, mut window_indices) = take_acks(&mut slot);
    window_indices.sort();
    assert_eq!(
        (relays, window_indices),
        (vec![0, 1, 2], vec![None, None, Some(0)])
    );

    (3..1000).for_each(|relay| forward_frame(&mut slot, relay));
    let (late_relays, window_indices) = take_acks(&mut slot);
    assert_eq!(late_relays, [3, 4, 5, 6, 7]);
    assert!(!window_indices.contains(&Some(0)));
    assert_eq!(slot.actions.status.acked_frames, 1);
}

#[test]
fn spooled_frame_of_the_largest_size_loses_no_block() {
    use pastnet_protocol::{BlockRef, FrameHeader, FrameWriter, ReadingRef};

    let mut slot = TestSlot::new(false);
    let (sensor, origin) = (SensorId::new(CELL, 0), slot.environment.membership.slot);
    let series = slot.store.ledger().get_series(sensor).unwrap();
    let (link_key, layout) = (series.link_key().clone(), series.layout());
    let count_blocks = |frame: &[u8]| {
        let mut count = 0;
        (Frame::parse(frame)
            .unwrap()
            .decode_blocks(&layout, |_| count += 1))
        .unwrap();
        count
    };
    // The first `long_count` payloads have one more byte.
    let encode_frame = |long_count: u32| {
        let mut buffer = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(
            &mut buffer,
            FrameHeader {
                sensor,
                origin: origin.0,
                ..FrameHeader::default()
            },
        );
        for index in 0.. {
            let payload = &[0x50, 1][..1 + usize::from(index < long_count)];
            let reading = ReadingRef {
                index,
                timestamp_ms: START_MS,
                payload,
            };
            let witnesses = &[1; 24][..layout.get_witness_bytes(index)];
            if !writer.push(BlockRef { reading, witnesses }) {
                break;
            }
        }
        let length = writer.finish(&link_key).length;
        buffer[..length].to_vec()
    };
    slot.frame = (0..40)
        .map(encode_frame)
        .find(|frame| frame.len() == MAX_FRAME_BYTES)
        .unwrap();
    slot.origin = Origin::new(1);
    slot.spool_frames(0, 1);
    (slot.origin).handle_timeout(&slot.environment.create_context(1000), &mut slot.actions);
    let Some(PeerMessage::Cell {
        message: CellMessage::Save(batch),
        ..
    }) = PeerMessage::decode(&slot.actions.messages[0].1)
    else {
        panic!("expected a batch");
    };
    let frames = batch.expand_frames().unwrap();
    let counts = Vec::from_iter(crate::packed::iterate_items(&frames).map(count_blocks));
    assert_eq!(counts, [count_blocks(&slot.frame) - 1, 1]);
}

#[test]
fn fastest_relay_cannot_choose_which_one_takes_the_first_receive_window() {
    let find_transmitting_relay = |relays: [u16; 3]| {
        let mut slot = TestSlot::new(false);
        slot.origin = Origin::new(1);
        for relay in relays {
            slot.relay = StationId(relay);
            slot.forward_frames(0, 1);
        }
        let context = &slot.environment.create_context(1000);
        slot.origin.handle_timeout(context, &mut slot.actions);
        for responder in 0..5 {
            let shares = &[responder; SHARE_BYTES];
            (slot.origin).handle_shares(
                context,
                &mut slot.actions,
                SlotId(responder),
                1,
                &[],
                shares,
            );
        }
        (slot.actions.messages.iter()).find_map(|(relay, bytes)| {
            match PeerMessage::decode(bytes)? {
                PeerMessage::Saved { window_index, .. } => {
                    (window_index == Some(0)).then_some(*relay)
                }
                _ => None,
            }
        })
    };
    let relays = [[0, 1, 2], [1, 2, 0], [2, 0, 1]].map(find_transmitting_relay);
    assert_eq!(relays, [Some(relays[0].unwrap()); 3]);
}
