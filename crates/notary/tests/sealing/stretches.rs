//! A long spool drains in stretches, and the holes that a lost relay leaves hold no other reading back.

mod outside_relay;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use pastnet_deployment::SensorClass;
use pastnet_evidence::{Parameters, SlotId};
use pastnet_notary::Input;
use pastnet_notary::message::{
    CellMessage, FetchedEvidence, PeerMessage, SetKind, decode_value, encode_value,
};
use pastnet_notary::packed::{compress, iterate_items};
use pastnet_protocol::{
    AckRequest, BlockRef, FrameHeader, FrameMode, FrameWriter, MAX_FRAME_BYTES, ReadingRef,
    SlotSecret, StationId, WindowLayout,
};
use pastnet_storage::Log;

use crate::captured::SENSOR;
use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, has_items};

const PERIOD_MS: u64 = 10_000;
const LAYOUT: WindowLayout = WindowLayout {
    slot_count: STATION_COUNT as u8,
    window_length: 3,
    witness_length: 8,
};
const QUORUM_SIZE: usize = 5;

/// A cell whose stations are off, and the frames that its one sensor has sent meanwhile.
struct Outage {
    cell: TestCell,
    /// By index. All have the same origin.
    frames: Vec<Vec<u8>>,
    defers_witnesses: bool,
}

impl Outage {
    fn new(reading_count: u32, defers_witnesses: bool) -> Self {
        Self::with_stations(STATION_COUNT, reading_count, defers_witnesses)
    }

    fn with_stations(station_count: usize, reading_count: u32, defers_witnesses: bool) -> Self {
        let class = SensorClass {
            count: 1,
            window_length: Some(LAYOUT.window_length),
            ..SensorClass::default()
        };
        let parameters = Parameters {
            seal_interval_ms: 6 * INTERVAL_MS,
            ..Parameters::default()
        };
        let mut cell = TestCell::start_with_stations(parameters, class, station_count);
        cell.sensors.clear();
        (cell.stations.iter_mut()).for_each(|station| station.node = None);
        let mut outage = Self {
            cell,
            frames: Vec::new(),
            defers_witnesses,
        };
        outage.frames = outage.create_frames(reading_count, 0);
        outage.cell.now_ms += u64::from(reading_count + 10) * PERIOD_MS;
        outage
    }

    fn is_deferred(&self, index: u32) -> bool {
        self.defers_witnesses && LAYOUT.can_defer(index)
    }

    /// Returns a frame for each reading from the present time on. `variant` changes all values.
    fn create_frames(&self, reading_count: u32, variant: u8) -> Vec<Vec<u8>> {
        let (issuer, registry) = (
            &self.cell.provisioned.issuer,
            &self.cell.provisioned.registry,
        );
        let secrets: Vec<SlotSecret> = (0..LAYOUT.slot_count)
            .map(|slot| {
                issuer
                    .derive_slot_secret(registry, CELL, SlotId(slot))
                    .unwrap()
            })
            .collect();
        let mut cursors = Vec::from_iter(secrets.iter().map(|it| it.derive_cursor(SENSOR)));
        let (mut sums, mut buffer) = ([0; STATION_COUNT], [0; MAX_FRAME_BYTES]);
        let create_frame = |index: u32| {
            let reading = ReadingRef {
                index,
                timestamp_ms: 1_800_000_001_000 + u64::from(index) * PERIOD_MS,
                payload: &[0x52, index as u8 | 0x80, 9 + variant],
            };
            let mut witnesses = Vec::new();
            for ((slot, cursor), sum) in (0..).zip(&mut cursors).zip(&mut sums) {
                *sum ^= cursor.compute_tag(slot, SENSOR, &reading).unwrap();
                if LAYOUT.get_due_slots(index).contains(&slot) {
                    let witness = if self.is_deferred(index) {
                        0
                    } else {
                        std::mem::take(sum)
                    };
                    witnesses.extend(&witness.to_le_bytes()[..8]);
                }
            }
            let header = FrameHeader {
                sensor: SENSOR,
                mode: FrameMode::Request(AckRequest::default()),
                ..FrameHeader::default()
            };
            let (mut writer, witnesses) = (FrameWriter::new(&mut buffer, header), &witnesses);
            assert!(writer.push(BlockRef { reading, witnesses }));
            let length = writer.finish(&secrets[0].derive_link_key(SENSOR)).length;
            buffer[..length].to_vec()
        };
        (0..reading_count).map(create_frame).collect()
    }

    /// Adds the frames that `is_heard` to the spool of the station at `relay`, and starts that again.
    fn spool_frames(&mut self, relay: usize, is_heard: impl Fn(u32) -> bool) {
        self.cell.stations[relay].node = None;
        let data = Arc::new(self.cell.stations[relay].data.clone());
        let (mut log, _) = Log::open(data, "spool/cell-0", |_, _| {}).unwrap();
        let heard = (0..)
            .zip(&self.frames)
            .filter(|(index, _)| is_heard(*index));
        heard.for_each(|(_, frame)| _ = log.append(frame));
        log.commit().unwrap();
        drop(log);
        self.cell.restart(relay);
    }

    fn restart_stations(&mut self) {
        (0..self.cell.stations.len()).for_each(|index| self.cell.restart(index));
    }

    /// Returns the indices for which `q` slots have a whole window among the frames that `is_heard`.
    fn list_certifiable(&self, is_heard: impl Fn(u32) -> bool) -> BTreeSet<u32> {
        let mut counts = vec![0; self.frames.len()];
        for slot in 0..LAYOUT.slot_count {
            let mut first_index = 0;
            let is_end = |index: &u32| {
                LAYOUT.get_due_slots(*index).contains(&slot) && !self.is_deferred(*index)
            };
            for last_index in (0..self.frames.len() as u32).filter(is_end) {
                let window = std::mem::replace(&mut first_index, last_index + 1)..=last_index;
                if window.clone().all(&is_heard) {
                    window.for_each(|index| counts[index as usize] += 1);
                }
            }
        }
        ((0..).zip(counts).filter(|(_, count)| *count >= QUORUM_SIZE))
            .map(|(index, _)| index)
            .collect()
    }

    fn list_sealed(&self) -> BTreeSet<u32> {
        let sealed = self.cell.read_segments(STATION_COUNT - 1, true);
        sealed.into_keys().map(|(_, index)| index).collect()
    }

    fn count_spooled_frames(&self, relay: usize) -> u64 {
        use pastnet_notary::StationLogic;
        let node = self.cell.stations[relay].node.as_ref().unwrap();
        node.get_status(self.cell.get_now()).relay.spooled_frames
    }
}

/// Drains a spool with 700 holes, and returns the outage with the certifiable indices.
fn drain_spool_with_holes(
    defers_witnesses: bool,
    drains_in_stretches: bool,
) -> (Outage, BTreeSet<u32>) {
    let mut outage = Outage::new(700 * 17, defers_witnesses);
    outage.cell.tuning.drains_in_stretches = drains_in_stretches;
    outage.restart_stations();
    outage.spool_frames(0, is_beside_hole);
    outage.cell.run_for(300_000);
    let certifiable = outage.list_certifiable(is_beside_hole);
    (outage, certifiable)
}

fn is_beside_hole(index: u32) -> bool {
    index % 17 != 16
}

#[test]
fn holes_of_a_lost_relay_hold_no_certifiable_reading_back_and_its_return_fills_them() {
    for defers_witnesses in [false, true] {
        let (mut outage, certifiable) = drain_spool_with_holes(defers_witnesses, true);
        assert!(certifiable.len() > 700 * 6);
        assert_eq!(certifiable.difference(&outage.list_sealed()).count(), 0);
        // The sealed rows beside the holes are packed, and must outlast a restart.
        outage.restart_stations();
        outage.spool_frames(1, |index| !is_beside_hole(index));
        outage.cell.run_for(900_000);
        let certifiable = outage.list_certifiable(|_| true);
        assert_eq!(certifiable.difference(&outage.list_sealed()).count(), 0);
        assert_eq!(
            [0, 1].map(|relay| outage.count_spooled_frames(relay)),
            [0, 0]
        );
    }
}

#[test]
fn without_stretches_the_same_holes_halt_the_drain() {
    let (outage, certifiable) = drain_spool_with_holes(false, false);
    assert!(certifiable.difference(&outage.list_sealed()).count() > 1000);
}

#[test]
fn slot_without_a_witness_for_a_few_readings_fetches_only_those() {
    let mut outage = Outage::new(1000, false);
    outage.restart_stations();
    let copies = Rc::new(RefCell::new(Vec::new()));
    let recorded_copies = copies.clone();
    outage.cell.filter = Box::new(move |_, _, message| {
        if let CellMessage::Sync(message) = message
            && message.set == SetKind::Testimony
        {
            let items = message.body.unpack_items();
            for item in iterate_items(&items) {
                recorded_copies
                    .borrow_mut()
                    .extend(match decode_value(item) {
                        Some(FetchedEvidence::Full(_)) => Some("full"),
                        Some(FetchedEvidence::Supplemented(..)) => Some("supplemented"),
                        _ => None,
                    });
            }
        }
        // Without whole frames a slot has only the readings of its stretches.
        !matches!(message, CellMessage::Save(_))
    });
    outage.spool_frames(0, is_beside_hole);
    outage.cell.run_for(60_000);
    let certifiable_count = outage.list_certifiable(is_beside_hole).len() as u64;
    for index in 0..STATION_COUNT {
        assert!(outage.cell.get_status(index).certified_readings >= certifiable_count);
    }
    assert_eq!(BTreeSet::from_iter(copies.take()), ["supplemented"].into());
}

#[test]
fn relay_keeps_its_frames_until_a_quorum_holds_their_certificates() {
    let mut outage = Outage::new(1000, false);
    outage.restart_stations();
    outage.cell.filter = Box::new(|_, _, message| {
        !matches!(message, CellMessage::Testimony(_)) && !has_items(message, SetKind::Testimony)
    });
    outage.spool_frames(0, |_| true);
    outage.cell.run_for(30_000);
    assert!(outage.cell.get_status(3).vouched_readings > 900);
    assert_eq!(outage.count_spooled_frames(0), 1000);
    for index in [1, 2] {
        outage.cell.stations[index].node = None;
        outage.cell.stations[index].data.erase();
        outage.cell.restart(index);
    }
    outage.cell.filter = Box::new(|_, _, _| true);
    outage.cell.run_for(240_000);
    assert_eq!(outage.list_sealed(), outage.list_certifiable(|_| true));
    assert_eq!(outage.count_spooled_frames(0), 0);
}

#[test]
fn spool_drains_through_the_origins_if_the_slots_stay_too_busy_for_stretches() {
    let mut outage = Outage::new(1000, false);
    outage.restart_stations();
    outage.cell.reports_busy = true;
    outage.spool_frames(0, |_| true);
    outage.cell.run_for(100_000);
    assert_eq!(outage.count_spooled_frames(0), 1000);
    outage.cell.run_for(300_000);
    assert_eq!(outage.list_sealed(), outage.list_certifiable(|_| true));
    assert_eq!(outage.count_spooled_frames(0), 0);
}

#[test]
fn altered_reading_in_a_stretch_gets_no_vouch_and_displaces_no_genuine_one() {
    let mut outage = Outage::new(1000, false);
    outage.restart_stations();
    let genuine = outage.frames[300].clone();
    outage.frames[300] = outage.create_frames(301, 1).remove(300);
    outage.spool_frames(0, |_| true);
    outage.cell.run_for(30_000);
    let vouched_count = outage.cell.get_status(3).vouched_readings;
    assert!((400..500).contains(&vouched_count), "{vouched_count}");
    outage.frames[300] = genuine;
    outage.spool_frames(1, |_| true);
    outage.cell.run_for(240_000);
    assert_eq!(outage.list_sealed(), outage.list_certifiable(|_| true));
}

#[test]
fn stored_forgery_displaces_no_reading_of_a_stretch() {
    let mut outage = Outage::new(1000, false);
    outage.restart_stations();
    let forgery = outage.create_frames(301, 1).remove(300);
    let genuine = std::mem::replace(&mut outage.frames[300], forgery);
    outage.spool_frames(1, |index| index == 300);
    outage.cell.run_for(10_000);
    assert_eq!(outage.cell.get_status(3).stored_blocks, 1);
    outage.frames[300] = genuine;
    outage.cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Save(_)));
    outage.spool_frames(0, |_| true);
    outage.cell.run_for(240_000);
    assert_eq!(outage.list_sealed().range(..500).count(), 500);
}

#[test]
fn certificates_of_a_fork_do_not_remove_the_other_branch_from_a_spool() {
    let mut outage = Outage::new(600, false);
    outage.restart_stations();
    outage.spool_frames(0, |_| true);
    outage.cell.run_for(20_000);
    assert!(outage.cell.get_status(3).certified_readings > 590);
    outage.frames = outage.create_frames(600, 1);
    outage.spool_frames(1, |_| true);
    outage.cell.run_for(180_000);
    use pastnet_notary::StationLogic;
    let registry = outage.cell.stations[3]
        .node
        .as_ref()
        .unwrap()
        .get_registry();
    assert!(
        registry.len() > outage.cell.provisioned.registry.len(),
        "no declaration"
    );
}

#[test]
fn stretches_get_certificates_that_need_the_inherited_secrets_of_three_successors() {
    let mut outage = Outage::new(2000, false);
    outage.restart_stations();
    outage.cell.run_for(10_000);
    for retired in 0..3 {
        crate::rekey::replace_oldest_member(&mut outage.cell, retired);
        outage.cell.run_for(20_000);
    }
    outage.cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Save(_)));
    outage.spool_frames(3, |_| true);
    outage.cell.run_for(120_000);
    let certified_count = outage.cell.get_status(4).certified_readings;
    assert!(certified_count > 1990, "{certified_count}");
}

#[test]
fn relay_leaves_claimed_readings_to_the_first_relay_and_sends_them_if_that_fails() {
    let mut outage = Outage::new(600, false);
    outage.restart_stations();
    outage.cell.run_for(10_000);
    // The holder of slot 0 is the sensor's arbiter. The first relay claims all readings, and sends none.
    let [arbiter, claimant, relay] = [0, 1, 2].map(|slot| outage.cell.find_holder(slot));
    let query = (0_u32, None::<u16>, vec![(0_u32, 600_u32)], 0_u64, 0_u64);
    let message = PeerMessage::CoverageQueries {
        cell: CELL,
        token: 1,
        queries: &compress(&encode_value(&vec![query])),
    };
    let (station, message) = (StationId(claimant as u16), &message.encode());
    (outage.cell).handle_input(arbiter, Input::Peer { station, message });
    outage.cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Save(_)));
    outage.spool_frames(relay, |_| true);
    let vouched_counts = [15_000, 25_000].map(|duration_ms| {
        outage.cell.run_for(duration_ms);
        outage.cell.get_status(arbiter).vouched_readings
    });
    assert!(
        vouched_counts[0] == 0 && vouched_counts[1] > 590,
        "{vouched_counts:?}"
    );
}
