//! The parameter values that a new deployment may have.
//!
//! [`pastnet_evidence::Parameters::validate`] accepts more, because it also decides which stored
//! records open, and the simulator and the benchmark explore values outside these limits.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use jiff::SignedDuration;
use pastnet_protocol::{MAX_WITNESS_LENGTH, get_default_window_length};

use crate::DeploymentSpec;

const DAY_MS: u64 = 86_400_000;
/// Below this, captured notaries can guess a window's witness. `docs/internals/threat-model.md` has the bounds.
const MIN_SAFE_WITNESS_LENGTH: u8 = 8;
/// Receive times have a resolution of 1 s. Every verified timestamp can be wrong by the tolerance.
const CLOCK_TOLERANCE_MS: RangeInclusive<u64> = 1_000..=10_000;
/// A default window closes within 40 s, and its readings must verify within 60 s.
const TESTIMONY_INTERVAL_MS: RangeInclusive<u64> = 100..=15_000;
/// Unsealed readings stay in memory and are not archived.
const SEAL_INTERVAL_MS: RangeInclusive<u64> = 1_000..=DAY_MS;
/// A station key that is stolen within this time after a reading can still sign for it.
const MAX_WITNESS_RETENTION_MS: u64 = 730 * DAY_MS;

impl DeploymentSpec {
    /// Refuses parameters with which readings would not verify or a guarantee would be void.
    pub fn check_safety(&self) -> Result<()> {
        let parameters = &self.parameters;
        ensure!(
            parameters.quorum.k >= 1,
            "k is 0, so one captured station could change verdicts; expected at least 1"
        );
        ensure!(
            parameters.witness_length >= MIN_SAFE_WITNESS_LENGTH,
            "witness_length is {}, so captured stations could guess witnesses; \
             expected {MIN_SAFE_WITNESS_LENGTH} to {MAX_WITNESS_LENGTH}",
            parameters.witness_length
        );
        let check_duration = |name: &str, value_ms: u64, range_ms: RangeInclusive<u64>| {
            ensure!(
                range_ms.contains(&value_ms),
                "{name} is {}; expected {} to {}",
                format_duration(value_ms),
                format_duration(*range_ms.start()),
                format_duration(*range_ms.end())
            );
            Ok(())
        };
        check_duration(
            "clock_tolerance",
            parameters.clock_tolerance_ms,
            CLOCK_TOLERANCE_MS,
        )?;
        check_duration(
            "testimony_interval",
            parameters.testimony_interval_ms,
            TESTIMONY_INTERVAL_MS,
        )?;
        check_duration(
            "seal_interval",
            parameters.seal_interval_ms,
            SEAL_INTERVAL_MS,
        )?;
        // A reading must be able to close its window, and to miss one testimony and one seal.
        let window_durations_ms = self.sensors.iter().map(|sensor| {
            let default_length = get_default_window_length(sensor.sample_period_ms);
            let later_block_count = sensor.window_length.unwrap_or(default_length).max(1) - 1;
            (sensor.sample_period_ms).saturating_mul(later_block_count.into())
        });
        let window_ms = window_durations_ms.max().unwrap_or(0);
        let min_retention_ms = (parameters.seal_interval_ms.saturating_mul(2).max(window_ms))
            .saturating_add(parameters.testimony_interval_ms.saturating_mul(2));
        check_duration(
            "witness_retention, which must outlast two testimonies and two seals or a window,",
            parameters.witness_retention_ms,
            min_retention_ms..=MAX_WITNESS_RETENTION_MS,
        )
    }
}

fn format_duration(duration_ms: u64) -> String {
    if duration_ms >= DAY_MS && duration_ms.is_multiple_of(DAY_MS) {
        return format!("{}d", duration_ms / DAY_MS);
    }
    let duration = SignedDuration::from_millis(duration_ms.try_into().unwrap_or(i64::MAX));
    format!("{duration:#}")
}
