//! A relay without a slot drains its spool in stretches, and learns no value from the members' answers.

use pastnet_evidence::hash_leaf;
use pastnet_notary::message::compress_backlog;
use pastnet_notary::packed::{decompress, push_item};
use pastnet_protocol::Frame;

use super::*;

/// A cell with an eighth station, whose stations run, and the indices of that station and of the holder of slot 1.
fn start_outage(reading_count: u32, defers_witnesses: bool) -> (Outage, usize, usize) {
    let mut outage = Outage::with_stations(STATION_COUNT + 1, reading_count, defers_witnesses);
    outage.restart_stations();
    outage.cell.run_for(10_000);
    let holders = Vec::from_iter((0..STATION_COUNT).map(|slot| outage.cell.find_holder(slot)));
    let relay = (0..=STATION_COUNT).find(|index| !holders.contains(index));
    (outage, relay.unwrap(), holders[1])
}

/// Returns the only block of `bytes` in a new frame, after `change_block`. It is encrypted under `key_epoch`, and
/// otherwise has no valid link tag.
fn rewrite_frame(
    outage: &Outage,
    bytes: &[u8],
    key_epoch: Option<u16>,
    change_block: impl Fn(&mut Vec<u8>, &mut Vec<u8>),
) -> Vec<u8> {
    let (issuer, frame) = (
        &outage.cell.provisioned.issuer,
        Frame::parse(bytes).unwrap(),
    );
    // Key epoch 1 follows the replacement of slot 0.
    let origin = key_epoch.unwrap_or(0) as u8;
    let secret = issuer.derive_slot_secret(&outage.cell.provisioned.registry, CELL, SlotId(origin));
    let (link_key, mut buffer) = (
        secret.unwrap().derive_link_key(SENSOR),
        [0; MAX_FRAME_BYTES],
    );
    let header = FrameHeader {
        origin,
        key_epoch: key_epoch.unwrap_or(0),
        ..*frame.header()
    };
    let mut writer = FrameWriter::new_version_3(&mut buffer, header);
    let push_block = |block: BlockRef<'_>| {
        let (mut payload, mut witnesses) =
            (block.reading.payload.to_vec(), block.witnesses.to_vec());
        change_block(&mut payload, &mut witnesses);
        let reading = ReadingRef {
            payload: &payload,
            ..block.reading
        };
        let witnesses = &witnesses;
        assert!(writer.push(BlockRef { reading, witnesses }));
    };
    frame.decode_blocks(&LAYOUT, push_block).unwrap();
    let length = writer.finish(&link_key).length;
    let mut bytes = buffer[..length].to_vec();
    match key_epoch.map(|epoch| issuer.derive_value_secret(CELL, epoch).derive_key(SENSOR)) {
        Some(key) => _ = key.encrypt_frame(&mut bytes, &LAYOUT, &link_key).unwrap(),
        None => bytes[length - 1] ^= 1,
    }
    bytes
}

fn rewrite_frames(outage: &Outage, key_epoch: Option<u16>) -> Vec<Vec<u8>> {
    let rewrite = |bytes: &Vec<u8>| rewrite_frame(outage, bytes, key_epoch, |_, _| {});
    outage.frames.iter().map(rewrite).collect()
}

/// Passes the frame at `index` from the radio to its origin, which saves it as a request.
fn send_request(outage: &mut Outage, index: usize) {
    let (origin, datagram) = (outage.cell.find_holder(0), &outage.frames[index]);
    let source = ([127, 0, 0, 1], 0).into();
    (outage.cell).handle_input(origin, Input::Radio { source, datagram });
    outage.cell.run_for(2000);
}

fn pack_frame(frame: &[u8]) -> Vec<u8> {
    let mut packed = Vec::new();
    push_item(&mut packed, frame);
    compress_backlog(&packed)
}

fn create_recheck(frames: &[u8]) -> PeerMessage<'_> {
    PeerMessage::Recheck {
        cell: CELL,
        token: 1,
        frames,
    }
}

/// Returns what `member` sends to `sender` at once and within 2 s.
fn ask_member(
    outage: &mut Outage,
    (sender, member): (usize, usize),
    message: &PeerMessage<'_>,
) -> [Vec<Vec<u8>>; 2] {
    let node = outage.cell.stations[sender].node.take();
    let (station, message) = (StationId(sender as u16), &message.encode());
    outage.cell.undelivered_messages.clear();
    (outage.cell).handle_input(member, Input::Peer { station, message });
    let answers = [0, 2000].map(|duration_ms| {
        outage.cell.deliver_outputs();
        outage.cell.run_for(duration_ms);
        let mut messages = std::mem::take(&mut outage.cell.undelivered_messages);
        messages.retain(|it| !matches!(PeerMessage::decode(it), Some(PeerMessage::Registry(_))));
        messages
    });
    outage.cell.stations[sender].node = node;
    answers
}

#[test]
fn spool_with_holes_drains_without_its_origins_as_that_of_a_member_does() {
    for (key_epoch, defers_witnesses) in [(Some(0), false), (None, false), (None, true)] {
        let [outside_counts, member_counts] = [true, false].map(|is_outside| {
            let (mut outage, relay, member) = start_outage(2000, defers_witnesses);
            if key_epoch.is_some() {
                outage.frames = rewrite_frames(&outage, key_epoch);
            }
            send_request(&mut outage, 0);
            outage.cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Save(_)));
            let relay = if is_outside { relay } else { member };
            outage.spool_frames(relay, |index| index % 100 != 99);
            outage.cell.run_for(40_000);
            let certified_count = outage.cell.get_status(member).certified_readings;
            (certified_count, outage.count_spooled_frames(relay))
        });
        assert!(outside_counts.0 == member_counts.0 && outside_counts.0 > 1800);
        assert!(outside_counts.1 <= member_counts.1 + 40);
    }
}

#[test]
fn certificates_of_a_fork_do_not_remove_the_other_branch() {
    let (mut outage, relay, member) = start_outage(600, false);
    outage.spool_frames(member, |_| true);
    outage.cell.run_for(20_000);
    let fork = outage.create_frames(600, 1);
    outage.frames[300..].clone_from_slice(&fork[300..]);
    outage.cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Save(_)));
    outage.spool_frames(relay, |_| true);
    outage.cell.run_for(60_000);
    assert!(outage.count_spooled_frames(relay) >= 300);
}

#[test]
fn right_and_wrong_guesses_get_the_same_answers() {
    // Reading 3 is certified. Block 10 is missing, 13 has witnesses for the readings after it, 18 is the last, and 23 is alone.
    let list_answers = |value_offset: u8, knows_witnesses: bool, key_epoch| {
        let (mut outage, relay, member) = start_outage(30, false);
        let plain_frames = outage.frames.clone();
        if knows_witnesses {
            outage.frames = rewrite_frames(&outage, key_epoch);
        }
        for index in (0..19).chain([23]).filter(|index| *index != 10) {
            send_request(&mut outage, index);
        }
        outage.cell.run_for(10_000);
        let mut answers = Vec::new();
        for index in [3, 11, 13, 18, 23] {
            let guess = rewrite_frame(&outage, &plain_frames[index], None, |payload, witnesses| {
                payload[2] += value_offset;
                (witnesses.iter_mut()).for_each(|byte| *byte *= u8::from(knows_witnesses));
            });
            let (cell, token, frames) = (CELL, 1, &pack_frame(&guess)[..]);
            for (receiver, message) in [
                (member, create_recheck(frames)),
                (
                    outage.cell.find_holder(2),
                    PeerMessage::Spooled {
                        cell,
                        token,
                        frames,
                    },
                ),
                (
                    outage.cell.find_holder(3),
                    PeerMessage::Orphaned {
                        cell,
                        token,
                        frames,
                    },
                ),
                (
                    outage.cell.find_holder(0),
                    PeerMessage::Spooled {
                        cell,
                        token,
                        frames,
                    },
                ),
            ] {
                answers.push(ask_member(&mut outage, (relay, receiver), &message));
            }
        }
        assert!(answers.iter().all(|answer| !answer.concat().is_empty()));
        answers
    };
    for (knows_witnesses, key_epoch) in [(false, None), (true, Some(0))] {
        let [right, wrong] = [0, 1].map(|it| list_answers(it, knows_witnesses, key_epoch));
        assert_eq!(right, wrong);
    }
}

#[test]
fn only_a_member_gets_the_digest_of_a_reading() {
    let (mut outage, relay, member) = start_outage(600, false);
    outage.spool_frames(member, |_| true);
    outage.cell.run_for(20_000);
    let key = (outage.cell.provisioned.issuer.derive_value_secret(CELL, 0)).derive_key(SENSOR);
    let (index, timestamp_ms) = (7_u32, 1_800_000_071_000);
    for key_epoch in [None, Some(0_u16)] {
        let mut payload = [0x52, 0x87, 9];
        if key_epoch.is_some() {
            key.encrypt_payload(index, timestamp_ms, &mut payload);
        }
        let reading = ReadingRef {
            index,
            timestamp_ms,
            payload: &payload,
        };
        let digest = hash_leaf(&encode_value(&vec![reading]));
        let query = (0_u32, key_epoch, vec![(index, 1_u32)], timestamp_ms, 0_u64);
        let message = PeerMessage::CoverageQueries {
            cell: CELL,
            token: 1,
            queries: &compress(&encode_value(&vec![query])),
        };
        for (sender, is_searchable) in [(outage.cell.find_holder(2), true), (relay, false)] {
            let answers = ask_member(&mut outage, (sender, member), &message).concat();
            assert_eq!(answers.len(), 1);
            assert_eq!(answers[0].ends_with(&digest[..8]), is_searchable);
        }
    }
}

#[test]
fn queries_beyond_the_work_budget_of_one_second_get_whole_answers_later() {
    type Coverage = (u8, Vec<(u32, u32)>, [u8; 8]);
    let (mut outage, relay, member) = start_outage(10, false);
    outage.cell.stations[relay].node = None;
    outage.cell.undelivered_messages.clear();
    let query = (0_u32, None::<u16>, vec![(0_u32, 1_u32)], 0_u64, 0_u64);
    let expected_counts = [(1, 10_000), (2, 1)];
    for (token, query_count) in expected_counts {
        let message = PeerMessage::CoverageQueries {
            cell: CELL,
            token,
            queries: &compress(&encode_value(&vec![&query; query_count])),
        };
        let (station, message) = (StationId(relay as u16), &message.encode());
        (outage.cell).handle_input(member, Input::Peer { station, message });
    }
    outage.cell.run_for(5000);
    let counts = outage.cell.undelivered_messages.iter().filter_map(|bytes| {
        let PeerMessage::Coverage {
            token, coverages, ..
        } = PeerMessage::decode(bytes)?
        else {
            return None;
        };
        let coverages: Vec<Coverage> =
            decode_value(&decompress(coverages, 1 << 20).unwrap()).unwrap();
        Some((token, coverages.len()))
    });
    assert_eq!(Vec::from_iter(counts), expected_counts);
}

#[test]
fn plain_stretch_gets_no_vouch_unless_the_sensor_is_known_not_to_encrypt() {
    let (mut outage, relay, member) = start_outage(600, false);
    // Right guesses of all values, with the witnesses of the encrypted frames.
    outage.frames = rewrite_frames(&outage, None);
    outage.spool_frames(relay, |_| true);
    outage.cell.run_for(30_000);
    assert_eq!(outage.cell.get_status(member).vouched_readings, 0);
}

/// Returns the answers to a plain guess with the witnesses of an uncertified, encrypted frame, and to its repetition.
fn repeat_guess(value_offset: u8, loses_disk: bool) -> [[Vec<Vec<u8>>; 2]; 2] {
    let (mut outage, relay, member) = start_outage(30, false);
    let guess = rewrite_frame(&outage, &outage.frames[23], None, |payload, _| {
        payload[2] += value_offset
    });
    outage.frames = rewrite_frames(&outage, Some(0));
    send_request(&mut outage, 23);
    if loses_disk {
        outage.cell.stations[member].node = None;
        outage.cell.stations[member].data.erase();
        outage.cell.restart(member);
        outage.cell.run_for(20_000);
    }
    let frames = pack_frame(&guess);
    let message = create_recheck(&frames);
    [(); 2].map(|_| ask_member(&mut outage, (relay, member), &message))
}

#[test]
fn repeated_guess_at_an_uncertified_value_gets_the_same_answer() {
    assert_eq!(repeat_guess(0, false), repeat_guess(1, false));
}

#[test]
#[should_panic(expected = "the second answer shows whether the guess was right")]
fn repeated_guess_gets_the_same_answer_from_a_refilled_member() {
    let [right, wrong] = [0, 1].map(|value_offset| repeat_guess(value_offset, true));
    assert_eq!(
        right, wrong,
        "the second answer shows whether the guess was right"
    );
}

#[test]
fn retired_value_secret_has_no_later_block_compared() {
    let [right, wrong] = [0, 1].map(|value_offset| {
        let mut outage = Outage::new(30, false);
        outage.cell.now_ms -= 40 * PERIOD_MS;
        outage.restart_stations();
        outage.cell.run_for(10_000);
        crate::rekey::replace_oldest_member(&mut outage.cell, 0);
        outage.cell.run_for(40 * PERIOD_MS);
        let guess = rewrite_frame(&outage, &outage.frames[23], Some(0), |payload, _| {
            payload[2] += value_offset
        });
        outage.frames = rewrite_frames(&outage, Some(1));
        send_request(&mut outage, 23);
        assert_eq!(outage.cell.get_status(2).stored_blocks, 1);
        ask_member(&mut outage, (0, 2), &create_recheck(&pack_frame(&guess)))
    });
    assert_eq!(right, wrong);
}
