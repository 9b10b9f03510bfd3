//! Chooses the sensors whose frames only go to the spool while their cell is overloaded.
//!
//! A sensor that misses its acks sends each block several times, through every relay. If all sensors
//! wait equally, all do so and the cell verifies little. So all relays shed the same sensors wholly, and the
//! others keep streaming. See `journal/overload.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_protocol::{CellId, MAX_SLOTS, SensorId};

use super::spool::Destination;

/// A request is late in this range of ages, after two round trips. An older one has had its effect.
const LATE_AGES_MS: Range<u64> = 5000..8000;
/// The late requests at which an origin is congested, before any sensor is shed and afterwards.
const MIN_LATE_COUNTS: [u32; 2] = [24, 4];
/// An origin's congestion counts for one rotation of the sensors over seven origins.
const CONGESTION_LIFETIME_MS: u64 = 21_000;
/// Each second of congestion sheds this share of the remaining sensors.
const INCREASE_PERMILLE: u64 = 60;
const MAX_SHED_PERMILLE: u64 = 950;
/// Each other second admits a thousandth of the sensors for each such period since the last congestion.
const DECREASE_PERIOD_MS: u64 = 2000;

#[derive(Default)]
struct CellLoad {
    /// By origin, when it was last congested.
    congested_ms: [Option<u64>; MAX_SLOTS],
    shed_permille: u64,
    increased_ms: u64,
}

impl CellLoad {
    /// Returns false once there is nothing to remember.
    fn update_share(&mut self, now_ms: u64, k: u8) -> bool {
        let times_ms = self.congested_ms.iter().flatten();
        let is_recent = |time_ms: &&u64| now_ms - **time_ms < CONGESTION_LIFETIME_MS;
        let origin_count = times_ms.clone().filter(is_recent).count();
        if origin_count > k.into() && times_ms.max() == Some(&now_ms) {
            let increase = INCREASE_PERMILLE * (1000 - self.shed_permille) / 1000;
            self.shed_permille = MAX_SHED_PERMILLE.min(self.shed_permille + increase);
            self.increased_ms = now_ms;
        } else {
            let decrease = (now_ms - self.increased_ms) / DECREASE_PERIOD_MS;
            self.shed_permille = self.shed_permille.saturating_sub(decrease);
        }
        origin_count > 0 || self.shed_permille > 0
    }
}

#[derive(Default)]
pub struct Shedding {
    cells: BTreeMap<CellId, CellLoad>,
}

impl Shedding {
    /// Returns the ages at which an unanswered fresh request is late.
    pub fn get_late_ages_ms(round_trip_ms: u64) -> Range<u64> {
        LATE_AGES_MS.start + 2 * round_trip_ms..LATE_AGES_MS.end + 2 * round_trip_ms
    }

    /// Runs once a second, with the destination of each late request. It takes more than `k` congested
    /// origins to shed a sensor, so that captured ones cannot.
    pub fn update_shares(&mut self, late_requests: &[Destination], now_ms: u64, k: u8) {
        let mut late_counts = BTreeMap::<Destination, u32>::new();
        for destination in late_requests {
            *late_counts.entry(*destination).or_default() += 1;
        }
        for ((cell, origin), count) in late_counts {
            if count >= MIN_LATE_COUNTS[usize::from(self.is_overloaded(cell))] {
                self.cells.entry(cell).or_default().congested_ms[origin] = Some(now_ms);
            }
        }
        self.cells.retain(|cell, load| {
            let (was_shedding, is_needed) = (load.shed_permille > 0, load.update_share(now_ms, k));
            match (was_shedding, load.shed_permille > 0) {
                (false, true) => tracing::warn!(
                    cell = cell.0,
                    "the cell is overloaded; spooling the frames of some sensors"
                ),
                (true, false) => tracing::info!(cell = cell.0, "the cell is no longer overloaded"),
                _ => {}
            }
            is_needed
        });
    }

    /// Returns true if any sensor of `cell` is shed.
    pub fn is_overloaded(&self, cell: CellId) -> bool {
        (self.cells.get(&cell)).is_some_and(|load| load.shed_permille > 0)
    }

    pub fn is_shed(&self, sensor: SensorId) -> bool {
        // Fibonacci hashing spreads the sensors of one class, which have consecutive numbers.
        let rank = (u64::from(sensor.number().wrapping_mul(0x9E37_79B9)) * 1000) >> 32;
        (self.cells.get(&sensor.cell())).is_some_and(|load| rank < load.shed_permille)
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::SlotId;

    use super::*;

    const CELL: CellId = CellId(0);

    fn run_seconds(shedding: &mut Shedding, seconds: Range<u64>, congested_count: u8) {
        let origins = (0..congested_count).map(|slot| [(CELL, SlotId(slot)); 100]);
        let late_requests = Vec::from_iter(origins.flatten());
        seconds.for_each(|second| shedding.update_shares(&late_requests, second * 1000, 2));
    }

    fn list_shed_numbers(shedding: &Shedding) -> Vec<u32> {
        Vec::from_iter((0..1000).filter(|number| shedding.is_shed(SensorId::new(CELL, *number))))
    }

    #[test]
    fn k_silent_origins_shed_no_sensor() {
        let mut shedding = Shedding::default();
        run_seconds(&mut shedding, 0..600, 2);
        assert!(!shedding.is_overloaded(CELL));
    }

    #[test]
    fn shed_sensors_stay_shed_while_the_share_grows_and_all_return_within_70_s() {
        let mut shedding = Shedding::default();
        run_seconds(&mut shedding, 0..10, 3);
        let first_numbers = list_shed_numbers(&shedding);
        assert!((440..480).contains(&first_numbers.len()));
        run_seconds(&mut shedding, 10..600, 3);
        let later_numbers = list_shed_numbers(&shedding);
        assert!((940..960).contains(&later_numbers.len()));
        assert!(first_numbers.iter().all(|it| later_numbers.contains(it)));
        run_seconds(&mut shedding, 600..670, 0);
        assert!(shedding.cells.is_empty());
    }
}
