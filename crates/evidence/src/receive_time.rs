//! The receive time that testimony proves, and what it means for a reading. Readers, verifiers and
//! notaries all use these functions.

use pastnet_protocol::{
    MAX_SLOTS, Quorum, ReadingRef, SensorId, StationId, get_clock_error_ms, is_premature_receipt,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{DeliveryLimit, Registry, SlotId};

/// The most by which the clock of a notary that vouches can be behind.
const MAX_STATION_CLOCK_ERROR_MS: u64 = 10_000;
/// The timestamp of an unknown clock continues the sensor's last estimate. That can be ahead by
/// its clock error, which stays below this during a week without an ack.
const MIN_PROVED_ERROR_MS: u64 = 65_536;
/// The widest interval with which the reading of an unknown clock is verified.
const MAX_PROVED_ERROR_MS: u64 = 35 * 60_000;

/// Returns the latest time at which a reading that was received in the second `received_s` can have been taken.
fn compute_latest_time_ms(received_s: u32) -> u64 {
    (u64::from(received_s) + 1) * 1000 + MAX_STATION_CLOCK_ERROR_MS
}

/// Returns the clock error of a reading with an unknown clock, whose `timestamp_ms` is a lower bound
/// of its time and whose receipt is an upper one. Returns `None` if they are too far apart, or if the
/// receipt precedes the timestamp. Only notaries up to release 0.6 have signed such a receipt.
pub fn compute_proved_error_ms(timestamp_ms: u64, received_s: u32) -> Option<u64> {
    let width_ms = compute_latest_time_ms(received_s).saturating_sub(timestamp_ms);
    (width_ms <= MAX_PROVED_ERROR_MS && !is_premature_receipt(timestamp_ms, received_s))
        .then_some(width_ms.max(MIN_PROVED_ERROR_MS))
}

/// Returns the `rank`-th smallest of `values`, counted from 1, if there are that many.
pub(crate) fn get_nth_smallest<T: Ord + Copy>(
    values: impl Iterator<Item = T>,
    rank: usize,
) -> Option<T> {
    let mut values: SmallVec<[T; MAX_SLOTS]> = values.collect();
    values.sort_unstable();
    values.get(rank - 1).copied()
}

/// Returns the smaller of the values that are present.
#[inline]
pub(crate) fn get_earlier<T: Ord>(first: Option<T>, second: Option<T>) -> Option<T> {
    match (first, second) {
        (Some(first), Some(second)) => Some(first.min(second)),
        (first, second) => first.or(second),
    }
}

/// Returns the `q`-th least of the slots' least `stated_times`, or `u32::MAX` if they are of fewer slots.
///
/// The key period of testimony raises no time above this one. `q` keys could sign it in a seal too, and
/// honest slots state it with later keys after a power cut, or after their clocks were ahead.
pub fn compute_quorum_time_s(
    quorum: Quorum,
    stated_times: impl Iterator<Item = (SlotId, u32)>,
) -> u32 {
    let mut by_slot = [u32::MAX; MAX_SLOTS];
    for (slot, stated_s) in stated_times {
        by_slot[slot] = stated_s.min(by_slot[slot]);
    }
    get_nth_smallest(by_slot.into_iter(), quorum.size()).unwrap_or(u32::MAX)
}

/// One signature of a receive time for one reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SignedTime {
    pub slot: SlotId,
    pub station: StationId,
    pub period: u32,
    pub received_s: u32,
}

/// The signatures of one seal, or the testimony for one reading. They are of at least `q` slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof(pub SmallVec<[SignedTime; 7]>);

/// The times, in Unix seconds, that one slot signed for one reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotTimes {
    pub earliest_s: u32,
    /// The earliest time signed in a key period that no declaration exposes.
    pub undeclared_s: Option<u32>,
}

impl SlotTimes {
    /// Returns `previous`, the times of a slot so far, extended by its testimony with `received_s`.
    #[inline]
    pub fn extend(previous: Option<Self>, received_s: u32, is_declared: bool) -> Self {
        Self {
            earliest_s: previous.map_or(received_s, |times| times.earliest_s.min(received_s)),
            undeclared_s: get_earlier(
                previous.and_then(|times| times.undeclared_s),
                (!is_declared).then_some(received_s),
            ),
        }
    }
}

/// The receive time of a proof, in Unix seconds. More testimony can only lower it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiveTime {
    /// The `(k + 1)`-th smallest of the slots' earliest times, whoever signed them.
    pub signed_s: u32,
    /// `signed_s`, raised to the earliest undeclared time, since more than `k` declared stations
    /// could choose `signed_s`. `None` unless `k + 1` slots are undeclared.
    pub trusted_s: Option<u32>,
}

impl ReceiveTime {
    /// Returns the receive time of the testimony of `slots`, which has one item for each slot that
    /// testified, or `None` if those are fewer than `q`.
    #[inline]
    pub fn compute(quorum: Quorum, slots: impl Iterator<Item = SlotTimes>) -> Option<Self> {
        // The `k + 1` smallest times in ascending order, kept without a branch.
        let mut buffer = [u32::MAX; MAX_SLOTS];
        let smallest_s = buffer.get_mut(..=usize::from(quorum.k))?;
        let (mut slot_count, mut undeclared_count, mut undeclared_s) = (0, 0, u32::MAX);
        for slot in slots {
            let mut time_s = slot.earliest_s;
            for kept_s in smallest_s.iter_mut() {
                (*kept_s, time_s) = (time_s.min(*kept_s), time_s.max(*kept_s));
            }
            slot_count += 1;
            undeclared_count += u8::from(slot.undeclared_s.is_some());
            undeclared_s = undeclared_s.min(slot.undeclared_s.unwrap_or(u32::MAX));
        }
        if slot_count < quorum.size() {
            return None;
        }
        let signed_s = smallest_s[usize::from(quorum.k)];
        Some(Self {
            signed_s,
            trusted_s: (undeclared_count > quorum.k).then_some(signed_s.max(undeclared_s)),
        })
    }

    /// Returns the result of [`Self::compute`] for `q` or more undeclared slots that signed `time_s`.
    #[inline]
    pub fn from_unanimous_time(time_s: u32) -> Self {
        Self {
            signed_s: time_s,
            trusted_s: Some(time_s),
        }
    }

    /// Like [`Self::compute`], for `signed_times` in any order and of any number per slot.
    pub(crate) fn from_signed_times(
        quorum: Quorum,
        signed_times: impl Iterator<Item = SignedTime>,
        is_declared: impl Fn(&SignedTime) -> bool,
    ) -> Option<Self> {
        let mut by_slot = [None::<SlotTimes>; MAX_SLOTS];
        for signed in signed_times {
            let times = by_slot.get_mut(usize::from(signed.slot))?;
            *times = Some(SlotTimes::extend(
                *times,
                signed.received_s,
                is_declared(&signed),
            ));
        }
        Self::compute(quorum, by_slot.into_iter().flatten())
    }

    /// Returns `trusted_s`, or else `signed_s`.
    #[inline]
    pub fn get_received_s(self) -> u32 {
        self.trusted_s.unwrap_or(self.signed_s)
    }
}

/// What a receive time means for a reading, in ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timeliness {
    Timely,
    /// The reading arrived after the maximum delivery delay, or too late to bound its unknown clock.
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
    delivery_limits: SmallVec<[(DeliveryLimit, u64); 1]>,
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
        let limits = registry.list_attested_limits(sensor.cell());
        Self {
            compromise_time_ms: registry.get_compromise_time_ms(sensor),
            service_ends: ends.collect(),
            delivery_limits: limits.rev().collect(),
        }
    }

    /// Returns the earliest compromise time in force.
    pub fn get_compromise_time_ms(&self) -> Option<u64> {
        self.compromise_time_ms
    }

    /// Classifies `reading`, which was received during the second `received_s`.
    #[inline]
    pub fn classify_reading(&self, reading: ReadingRef<'_>, received_s: u32) -> Timeliness {
        let timeliness = self.classify(reading.timestamp_ms, received_s);
        if get_clock_error_ms(reading.payload).is_some() {
            return timeliness;
        }
        timeliness.max(
            match compute_proved_error_ms(reading.timestamp_ms, received_s) {
                _ if self.is_retired(compute_latest_time_ms(received_s), received_s) => {
                    Timeliness::Retired
                }
                None => Timeliness::Late,
                Some(_) => Timeliness::Timely,
            },
        )
    }

    /// Classifies a reading with a known clock and `timestamp_ms` that was received during the second `received_s`.
    #[inline]
    pub fn classify(&self, timestamp_ms: u64, received_s: u32) -> Timeliness {
        let (first_ms, last_ms) = (
            u64::from(received_s) * 1000,
            u64::from(received_s) * 1000 + 999,
        );
        if (self.compromise_time_ms).is_some_and(|time_ms| timestamp_ms.max(last_ms) >= time_ms) {
            Timeliness::Compromised
        } else if self.is_retired(timestamp_ms, received_s) {
            Timeliness::Retired
        } else if self.is_late(timestamp_ms, first_ms) {
            Timeliness::Late
        } else {
            Timeliness::Timely
        }
    }

    #[inline]
    fn is_retired(&self, time_ms: u64, received_s: u32) -> bool {
        let received_ms = u64::from(received_s) * 1000;
        (self.service_ends.iter())
            .any(|(end_ms, stored_ms)| *stored_ms <= received_ms && time_ms >= *end_ms)
    }

    /// Returns whether the delivery limit at `received_ms` has passed for `timestamp_ms`.
    #[inline]
    pub fn is_late(&self, timestamp_ms: u64, mut received_ms: u64) -> bool {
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
