//! Up to exhibit version 5 no receipt bounds an unknown clock.

use pastnet_evidence::{Reading, Verdict};
use pastnet_protocol::get_clock_error_ms;

/// Gives the `readings` with an unknown clock the verdicts that they have in an exhibit of `version`.
pub(crate) fn restore_verdicts(version: u32, readings: &mut [Reading]) {
    for reading in readings.iter_mut().filter(|_| (3..=5).contains(&version)) {
        let has_precedence = matches!(
            reading.verdict,
            Verdict::NoQuorum
                | Verdict::AfterCompromise
                | Verdict::ReceivedAfterCompromise
                | Verdict::Conflict
        );
        if !has_precedence && get_clock_error_ms(&reading.payload).is_none() {
            reading.verdict = Verdict::ClockUnknown;
        }
    }
}
