//! Expected failures for the README's known issues. Each asserts the correct behaviour, and follows a
//! test that makes the same assertion without the trigger.

use std::ops::Range;

use pastnet_deployment::Change;
use pastnet_evidence::read::{
    Listing, RefillAges, RefillConflicts, Request, Response, Selection, SensorRange, Summary,
    SummaryTimes,
};
use pastnet_evidence::{
    Evaluation, ExcerptRef, LeafWriter, RecordBody, Registry, Scope, SensorBatch, SlotListing,
    SlotSet, Subject, UNCERTIFIED, Verdict, evaluate_live_sensor, verify_excerpts,
};
use pastnet_notary::{Input, StationLogic};
use pastnet_protocol::{
    BlockRef, Decimal, FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, ReadingRef, SensorId,
    SlotKeys, StationId, WitnessCursor, get_time_period,
};
use pastnet_sensor::Sensor;
use pastnet_storage::FileSystem;

use crate::captured::{MISSING_VALUE, SENSOR};
use crate::cell::{CELL, SENSOR_COUNT, STATION_COUNT, TestCell};
use crate::conflicts::{count_listed_forgeries, save_forged_blocks};
use crate::rekey::{replace_oldest_member, replace_without_inheritance};
use crate::replacement::{INDEX, create_certificate, put_records, write_back};
use crate::verdicts::create_declaration;
use crate::{INTERVAL_MS, start_cell, start_change};

/// The indices of the `k` captured stations.
const CAPTURED: Range<usize> = 5..STATION_COUNT;

fn get_registry(cell: &TestCell, station_index: usize) -> &Registry {
    let node = cell.stations[station_index].node.as_ref();
    node.unwrap().get_registry()
}

fn create_selection(from_ms: u64) -> Selection {
    Selection {
        cell: CELL,
        sensors: vec![SensorRange::new(SENSOR, from_ms, u64::MAX)],
    }
}

fn request_summary(cell: &mut TestCell, station_index: usize, from_ms: u64) -> Summary {
    request_summary_with_ages(cell, station_index, from_ms).0
}

fn request_timed_summary(cell: &mut TestCell, station_index: usize) -> (Summary, SummaryTimes) {
    let (summary, ages) = request_summary_with_ages(cell, station_index, 0);
    let slot = get_registry(cell, station_index).get_slot(CELL, summary.get_station());
    let times = SummaryTimes {
        slot: slot.unwrap(),
        requested_at_ms: cell.now_ms,
        refills_ms: ages.convert_to_times(cell.now_ms),
    };
    (summary, times)
}

fn request_summary_with_ages(
    cell: &mut TestCell,
    station_index: usize,
    from_ms: u64,
) -> (Summary, RefillAges) {
    let request = Request::Summary {
        nonce: RefillAges::create_nonce([0; 16]),
        lease_ms: 0,
        selection: create_selection(from_ms),
    };
    match cell.send_request(station_index, &request) {
        Response::Summary(summary, ages) => (summary, ages),
        response => panic!("expected a summary, found {response:?}"),
    }
}

/// Evaluates `summaries` with the records of the first of the stations `sources`, and the evidence of all.
fn evaluate_summaries(cell: &mut TestCell, summaries: &[Summary], sources: &[usize]) -> Evaluation {
    let request = Request::new_evidence(summaries[0].body.selection.clone(), 0);
    evaluate_evidence(cell, (summaries, &[]), sources, &request)
}

/// Like [`evaluate_summaries`], with the conflicts of their times.
fn evaluate_timed_summaries(
    cell: &mut TestCell,
    summaries: &[(Summary, SummaryTimes)],
    sources: &[usize],
) -> Evaluation {
    let (summaries, times): (Vec<_>, Vec<_>) = summaries.iter().cloned().unzip();
    let request = Request::new_evidence(create_selection(0), 0);
    evaluate_evidence(cell, (&summaries, &times), sources, &request)
}

/// Like [`evaluate_summaries`], with the evidence that `request` returns.
fn evaluate_evidence(
    cell: &mut TestCell,
    (summaries, times): (&[Summary], &[SummaryTimes]),
    sources: &[usize],
    request: &Request,
) -> Evaluation {
    let selection = &summaries[0].body.selection;
    let mut bundle = Vec::new();
    for &source in sources {
        let Response::Evidence { excerpts, .. } = cell.send_request(source, request) else {
            panic!("station {source} gave no evidence");
        };
        bundle.extend(excerpts.into_vec());
    }
    let registry = get_registry(cell, sources[0]);
    let excerpts = verify_excerpts(registry, &mut Default::default(), bundle);
    let excerpts = Vec::from_iter(excerpts.iter().flatten().map(ExcerptRef::from));
    let listings = Vec::from_iter(summaries.iter().map(|summary| SlotListing {
        slot: registry.get_slot(CELL, summary.get_station()).unwrap(),
        station: summary.get_station(),
        as_of_ms: summary.body.as_of_ms,
        listing: &summary.body.listings[0],
    }));
    let conflicts = RefillConflicts::find(registry.parameters().quorum, times);
    let evaluation = evaluate_live_sensor(
        registry,
        selection.sensors[0],
        (&listings, &conflicts),
        &excerpts,
        false,
    );
    assert!(evaluation.has_quorum, "{evaluation:?}");
    evaluation
}

/// Reads all of [`SENSOR`] from the stations `quorum`.
pub fn read_sensor(cell: &mut TestCell, quorum: [usize; 5]) -> Evaluation {
    let summaries = quorum.map(|index| request_summary(cell, index, 0));
    evaluate_summaries(cell, &summaries, &quorum)
}

fn list_sealed_indices(cell: &TestCell, station_index: usize, sensor: SensorId) -> Vec<u32> {
    let keys = cell.read_segments(station_index, true).into_keys();
    Vec::from_iter(keys.filter_map(|(id, index)| (id == sensor).then_some(index)))
}

/// Returns the keys of each slot that `sensor`, its unopened rekey messages and the [`CAPTURED`]
/// stations yield.
fn steal_slot_keys(cell: &TestCell, sensor: &Sensor) -> Vec<SlotKeys> {
    let (id, registry) = (sensor.config().sensor, &cell.provisioned.registry);
    let mut keys = Vec::from_iter((0..STATION_COUNT as u8).map(|slot| sensor.get_slot_keys(slot)));
    let mut messages = Vec::new();
    for record in registry.list_scope_records(Scope::Cell(CELL)) {
        if let RecordBody::Rekeys(rekeys) = record.get_body() {
            let entries = rekeys.messages.iter().filter(|entry| entry.sensor == id);
            messages.extend(entries.filter_map(|entry| entry.message.first_chunk()));
        }
    }
    let mut chain = sensor.get_rekey_chain();
    while let Some((slot, opened)) = messages.iter().find_map(|bytes| chain.open(bytes).ok()) {
        keys[usize::from(slot)] = opened;
    }
    for station_index in CAPTURED {
        let slot = (registry.get_slot(CELL, StationId(station_index as u16))).unwrap();
        let secret = (cell.provisioned.issuer).derive_slot_secret(registry, CELL, slot);
        let time_period = get_time_period(cell.now_ms).unwrap();
        keys[usize::from(slot.0)] = secret.unwrap().derive_slot_keys(id, time_period);
    }
    keys
}

/// Sends a reading of `sensor` at `index` and the present time. The witness of a slot whose `keys` are
/// past `index` is 0.
pub fn send_forged_reading(cell: &mut TestCell, sensor: SensorId, keys: &[SlotKeys], index: u32) {
    let reading = ReadingRef {
        index,
        timestamp_ms: cell.now_ms,
        payload: MISSING_VALUE,
    };
    let witness_length = usize::from(cell.provisioned.registry.parameters().witness_length);
    let mut witnesses = Vec::new();
    for (slot, keys) in (0..).zip(keys) {
        let tag = WitnessCursor::new(keys.clone()).compute_tag(slot, sensor, &reading);
        witnesses.extend(&tag.unwrap_or(0).to_le_bytes()[..witness_length]);
    }
    // After the loss of the whole cell, any successor is the origin.
    let origin = (0..STATION_COUNT).find(|slot| cell.find_holder(*slot) == CAPTURED.start);
    let key_epoch = STATION_COUNT as u16 * u16::from(origin.is_none());
    let origin = origin.unwrap_or(0);
    let header = FrameHeader {
        sensor,
        origin: origin as u8,
        key_epoch,
        ..FrameHeader::default()
    };
    let mut frame = [0; MAX_FRAME_BYTES];
    let mut writer = FrameWriter::new(&mut frame, header);
    let witnesses = &witnesses;
    assert!(writer.push(BlockRef { reading, witnesses }));
    let length = writer.finish(&LinkKey(keys[origin].link_key)).length;
    let (source, datagram) = (([127, 0, 0, 1], 99).into(), &frame[..length]);
    cell.handle_input(cell.find_holder(origin), Input::Radio { source, datagram });
    cell.deliver_outputs();
    cell.run_for(INTERVAL_MS);
}

/// A jammed sensor takes the readings 0 to 4, misses `replacement_count` replacements and is stolen.
fn assert_used_indices_stay_unforged(replacement_count: usize) {
    const UNUSED_INDEX: u32 = 5;
    let mut cell = start_cell();
    let mut stolen = cell.sensors.pop().unwrap();
    for _ in 0..UNUSED_INDEX {
        cell.run_for(1000);
        (stolen.take_reading(cell.now_ms, &[Some(Decimal::new(1, 0))])).unwrap();
    }
    (0..replacement_count).for_each(|retired| replace_oldest_member(&mut cell, retired));
    let (id, keys) = (stolen.config().sensor, steal_slot_keys(&cell, &stolen));
    (0..=UNUSED_INDEX).for_each(|index| send_forged_reading(&mut cell, id, &keys, index));
    cell.run_for(10 * INTERVAL_MS);
    let indices = list_sealed_indices(&cell, STATION_COUNT, id);
    assert_eq!(indices.last(), Some(&UNUSED_INDEX));
    assert_eq!(indices, [UNUSED_INDEX], "a forgery has a used index");
}

#[test]
fn thief_cannot_reuse_indices_after_two_missed_replacements() {
    assert_used_indices_stay_unforged(2);
}

#[test]
#[should_panic(expected = "a forgery has a used index")]
fn thief_cannot_reuse_indices_after_three_missed_replacements() {
    assert_used_indices_stay_unforged(3);
}

/// A read finds a certificate at stations 0 to 2 and the [`CAPTURED`] ones, which omit it from the next.
fn assert_certificate_reaches_the_next_read(loses_disk: bool) {
    let mut cell = start_cell();
    cell.is_sampling = false;
    cell.run_for(3000);
    let certificate = create_certificate(&cell, INDEX);
    for index in 0..STATION_COUNT {
        save_forged_blocks(&mut cell, index, INDEX..INDEX + 1);
    }
    cell.run_for(100);
    let omissions = Vec::from_iter(CAPTURED.map(|index| request_timed_summary(&mut cell, index)));
    write_back(&mut cell, 0, &certificate);
    let mut summaries = vec![request_timed_summary(&mut cell, 0)];
    if loses_disk {
        cell.run_for(100);
        cell.stations[0].data.erase();
        cell.restart(0);
        cell.run_for(2000);
    }
    for index in [1, 2, 5, 6] {
        write_back(&mut cell, index, &certificate);
        summaries.push(request_timed_summary(&mut cell, index));
    }
    for (_, times) in &mut summaries[3..] {
        times.refills_ms.fill(0);
    }
    let mut first = evaluate_timed_summaries(&mut cell, &summaries, &[1]);
    if let Some(unstable) = first.unstable_readings.first() {
        // Like the reader, writes the certificate back to the slot whose listing does not count.
        assert!(loses_disk && first.readings[0].verdict.is_pending());
        assert!(!SlotSet::from_bits(unstable.listing_slots).contains(summaries[0].1.slot));
        write_back(&mut cell, 0, &certificate);
        summaries[0] = request_timed_summary(&mut cell, 0);
        first = evaluate_timed_summaries(&mut cell, &summaries, &[1]);
    }
    assert_eq!(first.readings[0].verdict, Verdict::Verified);

    let honest = [0, 3, 4];
    let summaries = honest.map(|index| request_timed_summary(&mut cell, index));
    let summaries = [&summaries[..], &omissions].concat();
    let second = evaluate_timed_summaries(&mut cell, &summaries, &honest);
    assert_eq!(second.readings[0].index, INDEX);
    assert!(
        second.readings[0].verdict == Verdict::Verified || !second.write_back.is_empty(),
        "the reading is pending, without a certificate to write back"
    );
}

#[test]
fn certificate_of_a_verified_reading_reaches_the_next_read() {
    assert_certificate_reaches_the_next_read(false);
}

#[test]
fn certificate_reaches_the_next_read_after_a_disk_loss_during_the_first() {
    assert_certificate_reaches_the_next_read(true);
}

/// Station 0 stores a fork's block 20 s after four peers, as from a retransmission, and is rolled back at once.
fn assert_rolled_back_station_fetches_its_block(restores_keys: bool) {
    let mut cell = TestCell::start(Default::default());
    cell.run_for(30_000);
    (1..5).for_each(|index| save_forged_blocks(&mut cell, index, 0..1));
    cell.run_for(20_000);
    cell.is_sampling = false;
    assert_eq!(count_listed_forgeries(&mut cell, 0), 0);
    let station = &cell.stations[0];
    let (keys, data) = (station.keys.take_snapshot(), station.data.take_snapshot());
    save_forged_blocks(&mut cell, 0, 0..1);
    cell.run_for(100);
    assert_eq!(count_listed_forgeries(&mut cell, 0), 1);
    cell.stations[0].node = None;
    cell.stations[0].data.restore_snapshot(&data);
    if restores_keys {
        cell.stations[0].keys.restore_snapshot(&keys);
    }
    cell.restart(0);
    cell.run_for(60_000);
    assert!(cell.get_status(0).is_caught_up);
    let block_count = count_listed_forgeries(&mut cell, 0);
    assert_eq!(block_count, 1, "station 0 lacks the block that it acked");
}

#[test]
fn acked_block_is_fetched_after_a_rollback_of_the_data() {
    assert_rolled_back_station_fetches_its_block(false);
}

#[test]
fn acked_block_is_fetched_after_a_rollback_of_the_keys_and_the_data() {
    assert_rolled_back_station_fetches_its_block(true);
}

/// A captured station lists a row with the index of a sealed reading, which the range lacks.
#[test]
fn refuted_row_is_a_conflict_in_a_range_without_the_refuting_reading() {
    let mut cell = start_cell();
    cell.run_for(3000);
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    assert_eq!(list_sealed_indices(&cell, 0, SENSOR), [0, 1, 2]);
    let timestamp_ms = cell.now_ms;
    let mut summaries =
        [0, 1, 2, 3, 5].map(|index| request_summary(&mut cell, index, timestamp_ms));
    let mut leaf = LeafWriter::new(SENSOR);
    let reading = ReadingRef {
        index: 0,
        timestamp_ms,
        payload: MISSING_VALUE,
    };
    leaf.push(reading, UNCERTIFIED);
    summaries[4].body.listings[0] = Listing {
        unsealed: leaf.finish(),
        sealed: Vec::new(),
    };
    let evaluation = evaluate_summaries(&mut cell, &summaries, &[0, 1, 2, 3]);
    let request = Request::Contradictions {
        selection: create_selection(timestamp_ms),
        indices: Vec::from_iter(evaluation.unchecked_indices),
    };
    let readings = evaluate_evidence(&mut cell, (&summaries, &[]), &[0], &request).readings;
    let verdicts = Vec::from_iter(readings.iter().map(|reading| reading.verdict));
    assert_eq!(verdicts, [Verdict::Conflict]);
}

/// Defines a sensor after four replacements, and starts it with a known time after a fifth. Release 0.4.0
/// signs a `key_epoch` of 0.
fn assert_spare_sensor_is_certified(key_epoch: u16) {
    let mut cell = start_cell();
    (0..4).for_each(|retired| replace_oldest_member(&mut cell, retired));
    let id = SensorId::new(CELL, SENSOR_COUNT as u32);
    let mut definition = (cell.provisioned.registry.get_sensor(SENSOR).unwrap()).clone();
    (definition.name, definition.site) = ("spare".to_owned(), "spare".to_owned());
    let batch = SensorBatch {
        key_epoch,
        ..SensorBatch::new(id, [definition])
    };
    let mut builder = start_change(&cell);
    builder.add_record(RecordBody::Sensors(batch)).unwrap();
    let Change {
        registry, records, ..
    } = builder.finish();
    put_records(&mut cell, 4..4 + STATION_COUNT, &records);
    let issuer = &cell.provisioned.issuer;
    let mut spare = issuer.issue_state(&registry, id, cell.now_ms).unwrap();
    cell.provisioned.registry = registry;
    replace_oldest_member(&mut cell, 4);
    spare.set_clock(cell.now_ms, cell.now_ms, 1);
    cell.sensors.push(spare);
    let mut closing_indices = std::collections::BTreeSet::new();
    for _ in 0..2 * INTERVAL_MS / 100 {
        cell.run_for(100);
        cell.sensors[SENSOR_COUNT].for_each_stored_reading(|reading| {
            closing_indices.extend((!reading.has_values()).then_some(reading.index))
        });
    }
    cell.is_sampling = false;
    cell.run_for(12 * INTERVAL_MS);
    assert!(cell.sensors[SENSOR_COUNT].is_drained());
    let indices = list_sealed_indices(&cell, STATION_COUNT, id);
    // The sensor skips the samples during its key proof.
    let next_index = cell.sensors[SENSOR_COUNT].next_index();
    assert_eq!((next_index, closing_indices.len()), (15, 1));
    // The proof's closing block precedes every key proof, so it needs `k + 1` slots that await none.
    let is_expected = |index: &u32| key_epoch > 0 || !closing_indices.contains(index);
    assert_eq!(
        indices,
        Vec::from_iter((0..next_index).filter(is_expected)),
        "acked readings of the spare are not sealed"
    );
}

#[test]
fn spare_sensor_with_a_key_epoch_is_certified_after_five_replacements() {
    assert_spare_sensor_is_certified(4);
}

#[test]
fn spare_sensor_without_a_key_epoch_is_certified_after_five_replacements() {
    assert_spare_sensor_is_certified(0);
}

/// Starts five successors without the key proofs that release 0.4.0 lacks, while a sensor buffers. The
/// sensor has been silent for over `silent_intervals` seal intervals, and the station `stopped_index` stays down.
fn assert_backlog_of_the_upgrade_is_certified(stopped_index: usize, silent_intervals: u64) {
    let mut cell = start_cell();
    (0..5).for_each(|retired| replace_without_inheritance(&mut cell, retired));
    cell.run_for(8 * INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    let mut jammed = cell.sensors.pop().unwrap();
    cell.run_for(silent_intervals * INTERVAL_MS);
    // The other sensors' readings cause the checkpoint that drops this one's testimony.
    cell.is_sampling = true;
    cell.run_for(18 * INTERVAL_MS);
    cell.is_sampling = false;
    cell.run_for(INTERVAL_MS);
    for index in STATION_COUNT..cell.stations.len() {
        cell.stations[index].keys.remove("key-proofs-0").unwrap();
        cell.restart(index);
    }
    cell.run_for(INTERVAL_MS);
    cell.stations[stopped_index].node = None;
    let (id, first_index) = (jammed.config().sensor, jammed.next_index());
    for _ in 0..3 {
        cell.run_for(INTERVAL_MS);
        (jammed.take_reading(cell.now_ms, &[Some(Decimal::new(1, 0))])).unwrap();
    }
    cell.sensors.push(jammed);
    cell.run_for(14 * INTERVAL_MS);
    assert!(cell.sensors[SENSOR_COUNT - 1].is_drained());
    let mut indices = list_sealed_indices(&cell, STATION_COUNT, id);
    indices.retain(|index| *index >= first_index);
    assert_eq!(indices.len(), 3, "the acked backlog is not sealed");
}

#[test]
fn backlog_of_the_upgrade_is_certified_without_the_newest_member() {
    assert_backlog_of_the_upgrade_is_certified(STATION_COUNT + 4, 0);
}

#[test]
fn backlog_of_the_upgrade_is_certified_without_the_oldest_member() {
    assert_backlog_of_the_upgrade_is_certified(5, 0);
}

#[test]
fn backlog_of_the_upgrade_is_certified_after_a_silence_of_256_seal_intervals() {
    assert_backlog_of_the_upgrade_is_certified(5, 256);
}

/// A captured slot sends every member a block with invalid witnesses at each of `forged_indices`.
fn assert_forgeries_are_not_sealed(forged_indices: Range<u32>) {
    let mut cell = start_cell();
    cell.run_for(3000);
    for index in 0..STATION_COUNT {
        save_forged_blocks(&mut cell, index, forged_indices.clone());
    }
    cell.run_for(24 * INTERVAL_MS);
    let sealed_count = cell.read_segments(0, false).len();
    assert_eq!(sealed_count, 0, "an uncertified seal holds forgeries");
}

#[test]
fn certified_readings_cause_no_uncertified_seal() {
    assert_forgeries_are_not_sealed(0..0);
}

#[test]
#[should_panic(expected = "an uncertified seal holds forgeries")]
fn forged_blocks_cause_no_uncertified_seal() {
    assert_forgeries_are_not_sealed(9000..9100);
}

fn assert_declaration_is_acknowledged_within_5_s(lease_ms: u64) {
    let mut cell = start_cell();
    cell.run_for(3000);
    let request = Request::Summary {
        nonce: [0; 16],
        lease_ms,
        selection: create_selection(0),
    };
    let response = cell.send_request(0, &request);
    assert!(matches!(response, Response::Summary(..)), "{response:?}");
    let declaration = create_declaration(&cell, Subject::Sensors(vec![SENSOR]), cell.now_ms);
    cell.send_request(0, &declaration);
    cell.run_for(5000);
    let response = cell.send_request(0, &declaration);
    assert_eq!(
        response,
        Response::Stored,
        "the lease delays the declaration"
    );
}

#[test]
fn declaration_is_acknowledged_within_5_s_without_a_lease() {
    assert_declaration_is_acknowledged_within_5_s(0);
}

#[test]
#[should_panic(expected = "the lease delays the declaration")]
fn declaration_is_acknowledged_within_5_s_during_a_lease() {
    assert_declaration_is_acknowledged_within_5_s(30_000);
}

/// A sensor signs two readings with index 0. Their witnesses are valid only for the `k + 1` stations 0 to 2.
fn assert_short_fork_is_declared(is_restarted: bool) {
    let mut cell = start_cell();
    let stolen = cell.sensors.pop().unwrap();
    cell.run_for(3000);
    let (id, mut keys) = (stolen.config().sensor, steal_slot_keys(&cell, &stolen));
    for slot in (0..STATION_COUNT).filter(|slot| cell.find_holder(*slot) > 2) {
        keys[slot].index = u32::MAX;
    }
    send_forged_reading(&mut cell, id, &keys, 0);
    if is_restarted {
        cell.restart(0);
    }
    cell.run_for(INTERVAL_MS);
    send_forged_reading(&mut cell, id, &keys, 0);
    cell.run_for(12 * INTERVAL_MS);
    let declaration = get_registry(&cell, 1).find_cell_declaration(id);
    assert!(declaration.is_some(), "the fork is not declared");
}

#[test]
fn short_fork_is_declared() {
    assert_short_fork_is_declared(false);
}

/// J29.
#[test]
#[should_panic(expected = "the fork is not declared")]
fn short_fork_is_declared_if_a_member_restarts_between_its_branches() {
    assert_short_fork_is_declared(true);
}
