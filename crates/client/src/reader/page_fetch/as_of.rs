//! Detects a quorum whose as-of time rests on a station with a wrong clock.

use super::PageFetch;
use crate::reader::Session;

impl PageFetch {
    /// Returns whether the as-of time precedes the page's end, and lags an honest station's clock by
    /// more than the tolerance and the duration of the requests explain. Another slot can then raise it.
    pub(super) fn is_as_of_lagging(&self, session: &Session) -> bool {
        let Some(evaluation) = &self.evaluation else {
            return false;
        };
        let parameters = session.get_registry().parameters();
        let counted = (evaluation.counted_slots.iter())
            .filter_map(|&index| self.slots[usize::from(index)].held.as_ref());
        let mut times_ms = Vec::from_iter(counted.clone().map(|held| held.summary.body.as_of_ms));
        times_ms.sort_unstable();
        // At most `k` stations state a later time than every honest one.
        let honest_ms = times_ms.into_iter().nth_back(parameters.quorum.k.into());
        let first_request_ms = counted.clone().map(|held| held.requested_at_ms).min();
        let last_response_ms = counted.map(|held| held.received_at_ms).max();
        let duration_ms = last_response_ms.unwrap_or(0) - first_request_ms.unwrap_or(0);
        let margin_ms = 2 * parameters.clock_tolerance_ms + duration_ms;
        let expected_ms = honest_ms.unwrap_or(0).saturating_sub(margin_ms);
        (self.selection.sensors.iter().zip(&evaluation.sensors))
            .any(|(range, sensor)| sensor.as_of_ms < expected_ms.min(range.to_ms))
    }
}
