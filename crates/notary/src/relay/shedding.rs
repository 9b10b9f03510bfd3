//! Chooses the sensors whose frames only go to the spool while their cell is overloaded.
//!
//! A sensor that misses its acks sends each block several times, through every relay. If all sensors
//! wait equally, all do so and the cell verifies little. So all relays shed the same sensors wholly, and the
//! others keep streaming. The cell's members report the share. See `journal/overload-queues.md`.

use std::collections::BTreeMap;

use pastnet_evidence::SlotId;
use pastnet_protocol::{CellId, Frame, MAX_SLOTS, SensorId};

use crate::Now;
use crate::backlog::BACKLOG_AGE_MS;
use crate::recent::RecentMap;

const REPORT_LIFETIME_MS: u64 = 15_000;
/// A sensor without a reading in this time is not shed. One that reports tampering takes no further reading, and
/// withholds that report until its earlier blocks are acked.
const IDLE_SENSOR_MS: u64 = 2 * BACKLOG_AGE_MS;
/// A shed sensor is forgotten after frames of one to two times this many others.
const MAX_SENSORS: usize = 1 << 17;

#[derive(Default)]
struct CellLoad {
    /// By slot, its last report and when that expires.
    reports: [(u16, u64); MAX_SLOTS],
    shed_permille: u16,
}

#[derive(Default)]
pub struct Shedding {
    cells: BTreeMap<CellId, CellLoad>,
    /// By shed sensor, the latest timestamp with which a frame has started, or else when it was first shed.
    newest_timestamps_ms: RecentMap<SensorId, u64, MAX_SENSORS>,
}

impl Shedding {
    pub fn record_report(&mut self, cell: CellId, slot: SlotId, shed_permille: u16, now_ms: u64) {
        let load = self.cells.entry(cell).or_default();
        load.reports[slot] = (shed_permille.min(1000), now_ms + REPORT_LIFETIME_MS);
    }

    /// Adopts each cell's `(k + 1)`-th highest report, which an honest member has reached. Shedding makes a backlog,
    /// so it starts only at `2k + 1` reports, most of which are honest. Runs once a second.
    pub fn update_shares(&mut self, now_ms: u64, k: u8) {
        (self.newest_timestamps_ms).expire_entries(now_ms, IDLE_SENSOR_MS);
        self.cells.retain(|cell, load| {
            let mut shares =
                (load.reports).map(|(share, end_ms)| share * u16::from(now_ms < end_ms));
            shares.sort_unstable_by(|left, right| right.cmp(left));
            let may_shed = load.shed_permille > 0 || shares[2 * usize::from(k)] > 0;
            let shed_permille = shares[usize::from(k)] * u16::from(may_shed);
            match (load.shed_permille > 0, shed_permille > 0) {
                (false, true) => tracing::warn!(
                    cell = cell.0,
                    "the cell is overloaded; spooling the frames of some sensors"
                ),
                (true, false) => tracing::info!(cell = cell.0, "the cell is no longer overloaded"),
                _ => {}
            }
            load.shed_permille = shed_permille;
            shares[0] > 0
        });
    }

    /// Returns true if any sensor of `cell` is shed.
    pub fn is_overloaded(&self, cell: CellId) -> bool {
        self.get_shed_permille(cell) > 0
    }

    pub fn get_shed_permille(&self, cell: CellId) -> u16 {
        self.cells.get(&cell).map_or(0, |load| load.shed_permille)
    }

    /// Records `frame`, and returns true if it must not be forwarded.
    pub fn shed_frame(&mut self, frame: &Frame<'_>, now: Now) -> bool {
        let sensor = frame.sensor();
        // Fibonacci hashing spreads the sensors of one class, which have consecutive numbers.
        let rank = (u64::from(sensor.number().wrapping_mul(0x9E37_79B9)) * 1000) >> 32;
        let is_shed = |load: &CellLoad| rank < load.shed_permille.into();
        if frame.is_empty() || !self.cells.get(&sensor.cell()).is_some_and(is_shed) {
            return false;
        }
        let newest_ms = self.newest_timestamps_ms.refresh_entry(sensor);
        *newest_ms = match (*newest_ms, frame.first_timestamp_ms()) {
            (0, _) | (_, None) => now.wall_ms,
            (_, Some(timestamp_ms)) => timestamp_ms.max(*newest_ms).min(now.wall_ms),
        };
        now.wall_ms - *newest_ms < IDLE_SENSOR_MS
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{
        BlockRef, FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, ReadingRef,
    };

    use super::*;

    const CELL: CellId = CellId(0);
    const START_MS: u64 = 1_800_000_000_000;

    fn report_shares(shedding: &mut Shedding, shares: &[u16], now_ms: u64) -> u16 {
        for (slot, share) in (0..).map(SlotId).zip(shares) {
            shedding.record_report(CELL, slot, *share, now_ms);
        }
        shedding.update_shares(now_ms, 2);
        shedding.get_shed_permille(CELL)
    }

    fn shed_reading(shedding: &mut Shedding, number: u32, taken_s: u64, now_s: u64) -> bool {
        let header = FrameHeader {
            sensor: SensorId::new(CELL, number),
            ..FrameHeader::default()
        };
        let mut output = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(&mut output, header);
        assert!(writer.push(BlockRef {
            reading: ReadingRef {
                index: 0,
                timestamp_ms: START_MS + 1000 * taken_s,
                payload: &[0],
            },
            witnesses: &[],
        }));
        let length = writer.finish(&LinkKey([0; _])).length;
        let now = Now {
            monotonic_ms: 1000 * now_s,
            wall_ms: START_MS + 1000 * now_s,
        };
        shedding.shed_frame(&Frame::parse(&output[..length]).unwrap(), now)
    }

    #[test]
    fn k_members_can_neither_start_nor_raise_nor_prolong_shedding() {
        let shedding = &mut Shedding::default();
        assert_eq!(report_shares(shedding, &[u16::MAX, 999, 300, 200], 0), 0);
        assert_eq!(report_shares(shedding, &[999, 999, 300, 200, 1], 0), 300);
        assert_eq!(report_shares(shedding, &[999, 999], REPORT_LIFETIME_MS), 0);
        report_shares(shedding, &[], 2 * REPORT_LIFETIME_MS);
        assert!(shedding.cells.is_empty());
    }

    #[test]
    fn shed_sensors_stay_shed_while_the_share_grows() {
        let shedding = &mut Shedding::default();
        let [first_numbers, later_numbers] = [460, 950].map(|share| {
            report_shares(shedding, &[share; 7], 0);
            Vec::from_iter((0..1000).filter(|number| shed_reading(shedding, *number, 0, 0)))
        });
        assert!((440..480).contains(&first_numbers.len()));
        assert!((940..960).contains(&later_numbers.len()));
        assert!(first_numbers.iter().all(|it| later_numbers.contains(it)));
    }

    #[test]
    fn shed_sensor_is_forwarded_two_minutes_after_its_last_reading() {
        let shedding = &mut Shedding::default();
        for now_s in (0..600).step_by(20) {
            report_shares(shedding, &[1000; 7], 1000 * now_s);
            assert!(shed_reading(shedding, 1, now_s, now_s));
            assert!(shed_reading(shedding, 1, 0, now_s));
            let is_shed = shed_reading(shedding, 2, now_s.min(200), now_s);
            assert_eq!(is_shed, now_s < 320, "{now_s}");
        }
    }
}
