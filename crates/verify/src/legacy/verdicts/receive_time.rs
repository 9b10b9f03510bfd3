//! The receive time that testimony proves, and what it means for a reading.

use pastnet_evidence::{DeliveryLimit, Registry};
use pastnet_protocol::{MAX_SLOTS, Quorum, SensorId};
use smallvec::SmallVec;

/// Returns the `rank`-th smallest of `values`, counted from 1, if there are that many.
pub(crate) fn get_nth_smallest<T: Ord + Copy>(
    values: impl Iterator<Item = T>,
    rank: usize,
) -> Option<T> {
    let mut values: SmallVec<[T; MAX_SLOTS]> = values.collect();
    values.sort_unstable();
    values.get(rank - 1).copied()
}

/// The times, in Unix seconds, that one slot signed for one reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotTimes {
    pub earliest_s: u32,
    /// The earliest time signed in a key period that no declaration exposes.
    pub undeclared_s: Option<u32>,
    pub latest_s: u32,
}

impl SlotTimes {
    /// Returns `previous`, the times of a slot so far, extended by its testimony with `received_s`.
    #[inline]
    pub fn extend(previous: Option<Self>, received_s: u32, is_declared: bool) -> Self {
        let undeclared_times = (previous.and_then(|times| times.undeclared_s).into_iter())
            .chain((!is_declared).then_some(received_s));
        Self {
            earliest_s: previous.map_or(received_s, |times| times.earliest_s.min(received_s)),
            undeclared_s: undeclared_times.min(),
            latest_s: previous.map_or(received_s, |times| times.latest_s.max(received_s)),
        }
    }
}

/// The receive time of a certificate, in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiveTime {
    /// The `(k + 1)`-th smallest of the slots' earliest times, whoever signed them.
    pub signed_s: u32,
    /// `signed_s`, raised to the earliest undeclared time, since more than `k` declared stations
    /// could choose `signed_s`. `None` unless `k + 1` slots are undeclared.
    pub trusted_s: Option<u32>,
    /// The lowest value to which the testimony of the missing slots can bring `trusted_s`. It takes
    /// each slot's latest time, so that a slot cannot lower it by signing a second one.
    pub lower_bound_s: u32,
}

impl ReceiveTime {
    /// Returns the receive time of the testimony of `slots`, which has one item for each slot that
    /// testified, or `None` if those are fewer than `q`.
    pub fn compute(quorum: Quorum, slots: impl Iterator<Item = SlotTimes>) -> Option<Self> {
        let mut times = SmallVec::<[u32; MAX_SLOTS]>::new();
        let mut latest_times = SmallVec::<[u32; MAX_SLOTS]>::new();
        let (mut undeclared_count, mut undeclared_s) = (0, u32::MAX);
        for slot in slots {
            times.push(slot.earliest_s);
            latest_times.push(slot.latest_s);
            undeclared_count += u8::from(slot.undeclared_s.is_some());
            undeclared_s = undeclared_s.min(slot.undeclared_s.unwrap_or(u32::MAX));
        }
        if times.len() < quorum.size() {
            return None;
        }
        let has_repeated_testimony = times != latest_times;
        times.sort_unstable();
        let latest_times = if has_repeated_testimony {
            latest_times.sort_unstable();
            &latest_times
        } else {
            &times
        };
        let k = usize::from(quorum.k);
        let signed_s = times[k];
        let trusted_s = (undeclared_count > quorum.k).then_some(signed_s.max(undeclared_s));
        let lower_bound_s = match quorum.slot_count().saturating_sub(times.len()) {
            0 => latest_times[k].max(trusted_s.unwrap_or(0)),
            missing_count => (k.checked_sub(missing_count)).map_or(0, |index| latest_times[index]),
        };
        Some(Self {
            signed_s,
            trusted_s,
            lower_bound_s,
        })
    }
}

/// What a receive time means for a reading, in ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timeliness {
    Timely,
    /// The reading arrived after the maximum delivery delay.
    Late,
    /// The reading is dated after its sensor's end of service.
    Retired,
    /// The reading is dated at or after the compromise time, or may have arrived then.
    Compromised,
}

/// The records of one sensor that a receive time is compared with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deadlines {
    compromise_time_ms: Option<u64>,
    /// Each end of service in force, with the time at which the cell stored it.
    service_ends: Vec<(u64, u64)>,
    /// Each delivery limit, with the time at which the cell stored it, latest record first.
    delivery_limits: Vec<(DeliveryLimit, u64)>,
}

impl Deadlines {
    /// Collects the records of `registry` that are in force for `sensor`.
    pub fn new(registry: &Registry, sensor: SensorId) -> Self {
        let ends = (registry.list_service_ends(sensor)).filter_map(|(record, end)| {
            Some((
                end.at_ms,
                registry.get_stored_time_ms(record, sensor.cell())?,
            ))
        });
        let limits = registry
            .list_delivery_limits()
            .rev()
            .filter_map(|(record, limit)| {
                Some((*limit, registry.get_stored_time_ms(record, sensor.cell())?))
            });
        Self {
            compromise_time_ms: registry.get_compromise_time_ms(sensor),
            service_ends: ends.collect(),
            delivery_limits: limits.collect(),
        }
    }

    /// Returns the earliest compromise time in force.
    pub fn get_compromise_time_ms(&self) -> Option<u64> {
        self.compromise_time_ms
    }

    /// Classifies a reading with `timestamp_ms` that was received during the second `received_s`.
    #[inline]
    pub fn classify(&self, timestamp_ms: u64, received_s: u32) -> Timeliness {
        let (first_ms, last_ms) = (
            u64::from(received_s) * 1000,
            u64::from(received_s) * 1000 + 999,
        );
        let was_stored = |(_, stored_ms): &&(u64, u64)| *stored_ms <= first_ms;
        if (self.compromise_time_ms).is_some_and(|time_ms| timestamp_ms.max(last_ms) >= time_ms) {
            Timeliness::Compromised
        } else if (self.service_ends.iter().filter(was_stored))
            .any(|(end_ms, _)| timestamp_ms >= *end_ms)
        {
            Timeliness::Retired
        } else if self.is_late(timestamp_ms, first_ms) {
            Timeliness::Late
        } else {
            Timeliness::Timely
        }
    }

    /// Only newer records can have `keeps_overdue`, which also applies the preceding limit.
    fn is_late(&self, timestamp_ms: u64, mut received_ms: u64) -> bool {
        while let Some((limit, stored_ms)) =
            (self.delivery_limits.iter()).find(|(_, stored_ms)| *stored_ms <= received_ms)
        {
            let is_late = received_ms.saturating_sub(timestamp_ms) > limit.max_delay_ms;
            if is_late || !limit.keeps_overdue || *stored_ms <= timestamp_ms {
                return is_late;
            }
            received_ms = stored_ms - 1;
        }
        false
    }
}
