//! Detects a quorum whose as-of time rests on a station with a wrong clock.

use super::PageFetch;
use crate::as_of::{ClockSample, compute_min_as_of_ms};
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
        let first_request_ms = counted.clone().map(|held| held.requested_at_ms).min();
        let samples = counted.map(|held| ClockSample {
            as_of_ms: held.summary.body.as_of_ms,
            received_at_ms: held.received_at_ms,
        });
        let expected_ms = compute_min_as_of_ms(parameters, samples, first_request_ms.unwrap_or(0));
        (self.selection.sensors.iter().zip(&evaluation.sensors))
            .any(|(range, sensor)| sensor.as_of_ms < expected_ms.min(range.to_ms))
    }
}
