//! Chooses the sensors whose frames only go to the spool while their cell is overloaded.
//!
//! A sensor that misses its acks sends each block several times, through every relay. If all sensors
//! wait equally, all do so and the cell verifies little. So all relays shed the same sensors wholly, and the
//! others keep streaming. See `journal/overload.md`.
//!
//! A request also stays unanswered if the slots refuse it, or if it waits for a captured member. So a late
//! request counts only if a probe of its origin has found a queue.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_protocol::{CellId, MAX_SLOTS, SensorId};

use super::spool::Destination;

/// A request is late in this range of ages, after two round trips. An older one has had its effect.
const LATE_AGES_MS: Range<u64> = 5000..8000;
/// A probe that is unanswered for this long, and two round trips, is in a queue.
pub const PROBE_TIMEOUT_MS: u64 = 3000;
/// An origin is probed this long before its requests are late, so that its answer is known by then.
pub const PROBE_LEAD_MS: u64 = 2000;
/// A queue that a probe has found explains the late requests of this time.
const QUEUE_LIFETIME_MS: u64 = 3000;
/// The late requests at which an origin is congested, before any sensor is shed and afterwards.
const MIN_LATE_COUNTS: [u32; 2] = [24, 4];
/// An origin's congestion counts for one rotation of the sensors over seven origins.
const CONGESTION_LIFETIME_S: u32 = 21;
/// Each second of congestion sheds this share of the remaining sensors.
const INCREASE_PERMILLE: u64 = 60;
const MAX_SHED_PERMILLE: u64 = 950;
/// Each other second admits a thousandth of the sensors for each such period since the last congestion.
const DECREASE_PERIOD_MS: u64 = 2000;

#[derive(Default)]
struct CellLoad {
    /// By origin, a bit for each recent second in which it was congested. The lowest is the present one.
    congested_seconds: [u32; MAX_SLOTS],
    shed_permille: u64,
    increased_ms: u64,
}

impl CellLoad {
    /// Returns false once there is nothing to remember.
    fn update_share(&mut self, now_ms: u64, k: u8) -> bool {
        // The `k` most congested origins may be captured, so only the seconds of the others count.
        let mut origins = self.congested_seconds;
        origins.sort_unstable_by_key(|seconds| (Reverse(seconds.count_ones()), seconds & 1));
        // Shedding makes a backlog, so it starts only if most of the congested origins are honest.
        let may_increase = self.shed_permille > 0 || origins[2 * usize::from(k)] != 0;
        if may_increase && origins[k.into()..].iter().any(|seconds| seconds & 1 == 1) {
            let increase = INCREASE_PERMILLE * (1000 - self.shed_permille) / 1000;
            self.shed_permille = MAX_SHED_PERMILLE.min(self.shed_permille + increase);
            self.increased_ms = now_ms;
        } else {
            let decrease = (now_ms - self.increased_ms) / DECREASE_PERIOD_MS;
            self.shed_permille = self.shed_permille.saturating_sub(decrease);
        }
        for seconds in &mut self.congested_seconds {
            *seconds = (*seconds << 1) & ((1 << CONGESTION_LIFETIME_S) - 1);
        }
        self.congested_seconds != [0; MAX_SLOTS] || self.shed_permille > 0
    }
}

#[derive(Default)]
pub struct Shedding {
    cells: BTreeMap<CellId, CellLoad>,
    /// When a probe last found a queue on the way to each origin, or at it.
    queued_ms: BTreeMap<Destination, u64>,
}

fn count_requests(requests: &[Destination]) -> BTreeMap<Destination, u32> {
    let mut counts = BTreeMap::new();
    for destination in requests {
        *counts.entry(*destination).or_default() += 1;
    }
    counts
}

impl Shedding {
    /// Returns the ages at which an unanswered fresh request is late.
    pub fn get_late_ages_ms(round_trip_ms: u64) -> Range<u64> {
        LATE_AGES_MS.start + 2 * round_trip_ms..LATE_AGES_MS.end + 2 * round_trip_ms
    }

    /// Returns the origins with so many of `unanswered_requests` that they may be congested.
    pub fn select_probed_origins(
        unanswered_requests: &[Destination],
    ) -> impl Iterator<Item = Destination> {
        let counts = count_requests(unanswered_requests).into_iter();
        counts.filter_map(|(origin, count)| (count >= MIN_LATE_COUNTS[1]).then_some(origin))
    }

    pub fn record_queue(&mut self, origin: Destination, now_ms: u64) {
        self.queued_ms.insert(origin, now_ms);
    }

    /// Runs once a second, with the destination of each late request. It takes more than `2k` congested
    /// origins to start shedding, and more than `k` to continue, so that captured ones can do neither.
    pub fn update_shares(&mut self, late_requests: &[Destination], now_ms: u64, k: u8) {
        (self.queued_ms).retain(|_, time_ms| now_ms - *time_ms < QUEUE_LIFETIME_MS);
        for ((cell, origin), count) in count_requests(late_requests) {
            if count >= MIN_LATE_COUNTS[usize::from(self.is_overloaded(cell))]
                && self.queued_ms.contains_key(&(cell, origin))
            {
                self.cells.entry(cell).or_default().congested_seconds[origin] |= 1;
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
        for now_ms in seconds.map(|second| second * 1000) {
            (late_requests.iter()).for_each(|origin| shedding.record_queue(*origin, now_ms));
            shedding.update_shares(&late_requests, now_ms, 2);
        }
    }

    fn list_shed_numbers(shedding: &Shedding) -> Vec<u32> {
        Vec::from_iter((0..1000).filter(|number| shedding.is_shed(SensorId::new(CELL, *number))))
    }

    #[test]
    fn k_silent_origins_and_k_congested_ones_shed_no_sensor() {
        let mut shedding = Shedding::default();
        run_seconds(&mut shedding, 0..600, 4);
        assert!(!shedding.is_overloaded(CELL));
    }

    #[test]
    fn k_silent_origins_do_not_prolong_a_second_of_congestion_at_another() {
        let mut shedding = Shedding::default();
        run_seconds(&mut shedding, 0..30, 2);
        run_seconds(&mut shedding, 30..31, 5);
        let shed_count = list_shed_numbers(&shedding).len();
        run_seconds(&mut shedding, 31..45, 2);
        assert!(list_shed_numbers(&shedding).len() < shed_count);
    }

    #[test]
    fn shed_sensors_stay_shed_while_the_share_grows_and_all_return_within_70_s() {
        let mut shedding = Shedding::default();
        run_seconds(&mut shedding, 0..10, 5);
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
