//! Access patterns over the replica: limited reads in time order.

use std::ops::Range;
use std::sync::Arc;

use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Reading, Sensor, Verdict, hash_leaf};
use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use crate::error::ReplicaResult;
use crate::quorum_status::QuorumStatus;
use crate::{Replica, RowDetail};

const WINDOW_GROWTH_FACTOR: u64 = 8;

/// Orders one sensor's readings by time. It does not depend on verdicts or on other readings, so a
/// page boundary stays valid while declarations and late readings arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadingKey {
    pub timestamp_ms: u64,
    pub index: u32,
    /// Separates the forks of a stolen sensor.
    pub payload_digest: u32,
    /// The next 12 bytes of the digest, because a thief can match 4. It is `None` only in a short key,
    /// which is that of an id or a cursor of release 0.4.0 or earlier.
    pub digest_suffix: Option<[u8; 12]>,
}

impl ReadingKey {
    pub fn new(reading: &Reading) -> Self {
        let [a, b, c, d, suffix @ ..] = hash_leaf(&reading.payload);
        Self {
            timestamp_ms: reading.timestamp_ms,
            index: reading.index,
            payload_digest: u32::from_be_bytes([a, b, c, d]),
            digest_suffix: suffix.first_chunk().copied(),
        }
    }

    /// Returns whether `self`, which may be a short key, names the reading with `key`.
    pub fn matches_key(self, key: Self) -> bool {
        let digest_suffix = self.digest_suffix.or(key.digest_suffix);
        key == Self {
            digest_suffix,
            ..self
        }
    }
}

/// Returns a key that is greatest for the best proven of several readings with one index and timestamp.
pub fn get_proof_rank(reading: &Reading) -> (bool, bool, bool) {
    (
        reading.verdict == Verdict::Verified,
        reading.is_certified(),
        !reading.is_omitted,
    )
}

/// Returns the part of `range_ms` in which `sensor` is expected to have sampled.
fn get_active_range_ms(sensor: &Sensor, range_ms: &Range<u64>) -> Range<u64> {
    let end_ms = range_ms.end.min(get_wall_time_ms()).max(range_ms.start);
    sensor.installed_at_ms.clamp(range_ms.start, end_ms)..end_ms
}

/// Returns how many readings `sensors` take in `range_ms`.
pub fn count_expected_readings<'a>(
    sensors: impl IntoIterator<Item = &'a Sensor>,
    range_ms: &Range<u64>,
) -> u64 {
    let count_readings = |sensor: &Sensor| {
        let active_ms = get_active_range_ms(sensor, range_ms);
        (active_ms.end - active_ms.start) / sensor.sample_period_ms
    };
    sensors.into_iter().map(count_readings).sum()
}

/// A request for the first or last `count` readings of one sensor that a predicate accepts.
pub struct LimitedScan<'a> {
    pub sensor: SensorId,
    pub definition: &'a Sensor,
    pub range_ms: Range<u64>,
    pub is_descending: bool,
    pub count: usize,
    pub detail: RowDetail,
}

impl LimitedScan<'_> {
    /// Returns the readings in [`ReadingKey`] order. It reads growing time windows, so a short page
    /// of a long history costs little.
    pub async fn collect_readings(
        &self,
        replica: &Arc<Replica>,
        quorum_status: &mut QuorumStatus,
        mut is_selected: impl FnMut(&Reading) -> bool,
    ) -> ReplicaResult<Vec<Reading>> {
        let mut readings: Vec<Reading> = Vec::new();
        let first_length_ms = self
            .definition
            .sample_period_ms
            .saturating_mul(self.count as u64 + 8)
            .saturating_mul(2);
        let active_ms = get_active_range_ms(self.definition, &self.range_ms);
        let mut windows = list_windows(
            &self.range_ms,
            &active_ms,
            first_length_ms,
            self.is_descending,
        )
        .into_iter();
        while let Some(mut window) = windows.next() {
            // Without a quorum each read can take a full timeout, so the rest is read at once.
            if !quorum_status.has_quorum() {
                window = windows.by_ref().fold(window, |merged, next| {
                    merged.start.min(next.start)..merged.end.max(next.end)
                });
            }
            let mut pages = replica.read_sensors(&[self.sensor], &window, self.detail);
            while let Some(page) = pages.read_page(quorum_status).await? {
                readings.extend(
                    page.series
                        .into_iter()
                        .flat_map(|series| series.readings)
                        .filter(&mut is_selected),
                );
                readings.sort_by(|left, right| {
                    let order =
                        (left.timestamp_ms, left.index).cmp(&(right.timestamp_ms, right.index));
                    let order =
                        order.then_with(|| ReadingKey::new(left).cmp(&ReadingKey::new(right)));
                    if self.is_descending {
                        order.reverse()
                    } else {
                        order
                    }
                });
                readings.truncate(self.count);
                if readings.len() == self.count && !self.is_descending {
                    return Ok(readings);
                }
            }
            if readings.len() == self.count {
                break;
            }
        }
        Ok(readings)
    }
}

/// Partitions `range_ms` into windows that grow from one end of `active_ms` to the other.
fn list_windows(
    range_ms: &Range<u64>,
    active_ms: &Range<u64>,
    first_length_ms: u64,
    is_descending: bool,
) -> Vec<Range<u64>> {
    let offsets = std::iter::successors(Some(first_length_ms.max(1)), |offset| {
        offset.checked_mul(WINDOW_GROWTH_FACTOR)
    });
    let mut boundaries: Vec<u64> = (offsets
        .take_while(|offset| *offset < active_ms.end - active_ms.start))
    .map(|offset| {
        if is_descending {
            active_ms.end - offset
        } else {
            active_ms.start + offset
        }
    })
    .collect();
    boundaries.sort_unstable();
    let mut windows = split_range(range_ms, boundaries);
    if is_descending {
        windows.reverse();
    }
    windows
}

/// Splits `range_ms` at the ascending `boundaries`, omitting empty parts.
fn split_range(
    range_ms: &Range<u64>,
    boundaries: impl IntoIterator<Item = u64>,
) -> Vec<Range<u64>> {
    let points: Vec<u64> = [range_ms.start]
        .into_iter()
        .chain(boundaries)
        .chain([range_ms.end])
        .collect();
    points
        .windows(2)
        .map(|pair| pair[0]..pair[1])
        .filter(|part| !part.is_empty())
        .collect()
}

#[cfg(any(test, feature = "test-support"))]
pub fn create_test_reading(
    index: u32,
    timestamp_ms: u64,
    value: Option<&str>,
    verdict: pastnet_evidence::Verdict,
) -> Reading {
    let value = value.map(|text| text.parse().unwrap());
    let payload =
        pastnet_protocol::Payload::encode(pastnet_protocol::ClockError::from_ms(0), 0, &[value])
            .unwrap();
    Reading {
        index,
        timestamp_ms,
        payload: payload[..].into(),
        verdict,
        received_at_s: (verdict != pastnet_evidence::Verdict::AwaitingWitnesses).then_some(2),
        is_omitted: false,
        is_anchored: true,
        facts: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn windows_partition_the_range(mut points: [u64; 4], first_length_ms: u32, is_descending: bool) {
            points.sort_unstable();
            let mut windows = list_windows(&(points[0]..points[3]), &(points[1]..points[2]), first_length_ms.into(), is_descending);
            if is_descending {
                windows.reverse();
            }
            let end = windows.iter().try_fold(points[0], |start, window| (window.start == start).then_some(window.end));
            assert_eq!(end, Some(points[3]));
        }
    }
}
