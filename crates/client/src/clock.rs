//! Compares this machine's clock with the stations'.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pastnet_evidence::read::{Request, Response, Status};
use pastnet_protocol::{CellId, StationId};

use crate::registry::list_member_stations;
use crate::{Client, ClientError};

impl Client {
    /// Fails if the stations contradict this machine's clock: no cell's quorum agrees with it, and
    /// neither does the median of all stations that answer. Returns false if none answers.
    pub async fn check_clock(&self) -> Result<bool, ClientError> {
        self.check_clock_within(0).await
    }

    /// Like [`Self::check_clock`], but also returns false if no cell's quorum answers and the other
    /// stations contradict the clock by at most `max_minority_offset_ms`.
    pub async fn check_clock_within(
        &self,
        max_minority_offset_ms: u64,
    ) -> Result<bool, ClientError> {
        let registry = self.get_registry();
        let quorum_size = registry.parameters().quorum.size();
        let (cells, timeout) = (
            registry.list_cells().into_iter(),
            Duration::from_millis(self.get_options().quorum_timeout_ms),
        );
        let mut measurements = FuturesUnordered::from_iter(
            cells.map(|cell| self.measure_member_offsets(cell, timeout)),
        );
        let (mut offsets_ms, mut has_quorum) = (Vec::new(), false);
        while let Some(mut cell_offsets_ms) = measurements.next().await {
            if cell_offsets_ms.len() >= quorum_size && compute_median(&mut cell_offsets_ms) == 0 {
                return Ok(true);
            }
            has_quorum |= cell_offsets_ms.len() >= quorum_size;
            offsets_ms.extend(cell_offsets_ms);
        }
        let relays = (registry.list_stations().map(|station| station.id)).filter(|station| {
            registry.is_station_in_service(*station)
                && pastnet_evidence::list_station_cells(&registry, *station).is_empty()
        });
        if offsets_ms.len() < quorum_size {
            let measurements =
                join_all(relays.map(|relay| self.measure_offset(relay, timeout))).await;
            offsets_ms.extend(measurements.into_iter().flatten());
        }
        match compute_median(&mut offsets_ms) {
            0 => Ok(!offsets_ms.is_empty()),
            offset_ms if !has_quorum && offset_ms.unsigned_abs() <= max_minority_offset_ms => {
                Ok(false)
            }
            offset_ms => Err(ClientError::ClockOffset { offset_ms }),
        }
    }

    /// Returns the time of `cell` minus this machine's, or 0 if they agree within the clock tolerance.
    /// It is the median of `q` members, which `k` of them cannot move, and `None` if fewer answer within `timeout`.
    pub async fn measure_clock_offset_ms(&self, cell: CellId, timeout: Duration) -> Option<i64> {
        let mut offsets_ms = self.measure_member_offsets(cell, timeout).await;
        (offsets_ms.len() >= self.get_registry().parameters().quorum.size())
            .then(|| compute_median(&mut offsets_ms))
    }

    /// Returns the offsets of the first `q` members of `cell` that answer within `timeout`.
    async fn measure_member_offsets(&self, cell: CellId, timeout: Duration) -> Vec<i64> {
        let registry = self.get_registry();
        let members = list_member_stations(&registry, cell).into_iter();
        FuturesUnordered::from_iter(members.map(|member| self.measure_offset(member, timeout)))
            .filter_map(std::future::ready)
            .take(registry.parameters().quorum.size())
            .collect()
            .await
    }

    async fn measure_offset(&self, station: StationId, timeout: Duration) -> Option<i64> {
        let sent_ms = get_wall_time_ms();
        let response = tokio::time::timeout(timeout, self.request(station, &Request::Status));
        let Response::Status(json) = response.await.ok()?.ok()? else {
            return None;
        };
        let status: Status = serde_json::from_str(&json).ok()?;
        let tolerance_ms = self.get_registry().parameters().clock_tolerance_ms;
        Some(compute_offset_ms(
            (sent_ms, get_wall_time_ms()),
            status.wall_ms,
            tolerance_ms,
        ))
    }
}

fn get_wall_time_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Returns 0 if `station_ms` is within `tolerance_ms` of the round trip. Otherwise returns the lowest
/// offset that is possible, so that a corrected time is never later than the station's.
fn compute_offset_ms(
    (sent_ms, received_ms): (u64, u64),
    station_ms: u64,
    tolerance_ms: u64,
) -> i64 {
    let agreeing_ms = sent_ms.saturating_sub(tolerance_ms)..=received_ms + tolerance_ms;
    match agreeing_ms.contains(&station_ms) {
        true => 0,
        false => (station_ms.checked_signed_diff(received_ms)).unwrap_or(i64::MAX),
    }
}

/// Returns 0 for no value, and of two middle values the one that is nearer to 0.
fn compute_median(offsets_ms: &mut [i64]) -> i64 {
    offsets_ms.sort_unstable();
    let middle = [offsets_ms.len().saturating_sub(1) / 2, offsets_ms.len() / 2];
    let values = middle.into_iter().filter_map(|index| offsets_ms.get(index));
    (values.copied().min_by_key(|value| value.unsigned_abs())).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_allows_the_tolerance_and_the_round_trip() {
        let offsets_ms = [7_999, 8_000, 13_000, 13_001, u64::MAX]
            .map(|station_ms| compute_offset_ms((10_000, 11_000), station_ms, 2_000));
        assert_eq!(offsets_ms, [-3_001, 0, 0, 2_001, i64::MAX]);
    }

    #[test]
    fn two_of_five_stations_cannot_move_the_median() {
        assert_eq!(compute_median(&mut [i64::MAX, 0, i64::MAX, 0, 0]), 0);
        assert_eq!(compute_median(&mut [0, -9_000, 0, -9_001, -9_002]), -9_000);
        assert_eq!(compute_median(&mut [-9_000, 0]), 0);
        assert_eq!(compute_median(&mut []), 0);
    }
}
