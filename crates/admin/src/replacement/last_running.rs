//! Decides until when the lost members of a cell ran, and so which of their signatures stay valid.

use anyhow::{Result, bail, ensure};
use pastnet_deployment::{Succession, get_exposure_limit};
use pastnet_evidence::{KEY_PERIOD_MS, Registry, get_key_period};

/// Keeps valid the signatures that `successions` made until `last_running_ms`, if no known one is
/// that recent.
///
/// Without that time, it fails if the known signatures are old. The cell may have stopped then, and
/// its keys must be retired from then on. Or the archive or the survivors are outdated, and retiring
/// those keys would void every later seal.
pub(super) fn apply_last_running_time(
    registry: &Registry,
    successions: &mut [Succession],
    last_running_ms: Option<u64>,
    now_ms: u64,
) -> Result<()> {
    let periods =
        (successions.iter()).filter_map(|succession| succession.history.get_latest_period());
    let known_period = periods.max();
    if let Some(period) = last_running_ms.map(get_key_period) {
        // The seals of the last period cannot be listed then, so its keys must stay valid.
        let is_outdated = known_period.is_none_or(|known| known.saturating_add(1) < period);
        if is_outdated {
            // A recovery retires the keys of the present period, and a declaration those of its own.
            let voids_seals = |succession: &Succession| {
                let limit = get_exposure_limit(registry, succession.retired, now_ms);
                limit <= period && registry.get_capture_period(succession.retired) != Some(limit)
            };
            ensure!(
                !successions.iter().any(voids_seals),
                "neither the archive nor a survivor has the lost stations' last seals, and a recovery \
                 before the end of the hour of --last-running would make that hour's seals invalid. The \
                 stations are revoked. Run this command again with the newest archive as --archive, or \
                 with the same time as --last-running in {} min",
                ((u64::from(period) + 1) * KEY_PERIOD_MS)
                    .saturating_sub(now_ms)
                    .div_ceil(60_000)
            );
            tracing::warn!(
                "neither the archive nor a survivor has the lost stations' last seals, so their last keys \
                 stay valid; declare each of them that someone else may find"
            );
        }
        if known_period < Some(period) {
            let period = period.saturating_add(u32::from(is_outdated));
            (successions.iter_mut()).for_each(|it| it.history.set_earliest_exposure(period));
        }
        return Ok(());
    }
    let limits = (successions.iter()).map(|it| get_exposure_limit(registry, it.retired, now_ms));
    if let Some(period) = known_period
        && Some(period.saturating_add(1)) < limits.max()
    {
        bail!(
            "the newest signature of the lost stations that the archive and the survivors hold is over \
             {} h old, and any later seal would become invalid. The stations are revoked. Run this \
             command again with --last-running, the time at which they stopped, \
             and with the newest archive as --archive",
            now_ms / KEY_PERIOD_MS - u64::from(period) - 1
        );
    }
    Ok(())
}

/// Fails if more than `k` of `successions`, and so an honest one, signed in a key period after `now_ms`.
/// A recovery with that time could prove the absence of the readings that were lost.
pub(super) fn require_time_after_signatures(
    registry: &Registry,
    successions: &[Succession],
    now_ms: u64,
) -> Result<()> {
    let is_later = |it: &&Succession| it.history.get_latest_period() > Some(get_key_period(now_ms));
    ensure!(
        successions.iter().filter(is_later).count() <= registry.parameters().quorum.k.into(),
        "this machine's clock is before the hour of the lost stations' last signatures. The stations \
         are revoked. Correct the clock and run this command again; if their clocks were ahead, pass \
         --trust-local-clock"
    );
    Ok(())
}

/// Fails unless the operator has stated `last_running_ms` and it is at most `now_ms`, the time of a clock
/// that no station could check. Every lost reading then precedes the recovery, however wrong that clock is.
pub(super) fn require_independent_time(last_running_ms: Option<u64>, now_ms: u64) -> Result<()> {
    let now = pastnet_client::rows::format_timestamp(now_ms);
    let Some(last_running_ms) = last_running_ms else {
        bail!(
            "no station answers, so nothing can check this machine's clock, which shows {now}. Pass the \
             date and time at which the stations stopped as --last-running, or --trust-local-clock if \
             you have checked the clock"
        );
    };
    ensure!(
        last_running_ms <= now_ms,
        "this machine's clock is at {now}, before --last-running; correct one of them"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::*;
    use pastnet_evidence::{SignatureVerifier, SigningHistory};
    use pastnet_protocol::StationId;

    use super::*;

    #[test]
    fn clock_before_the_signatures_of_more_than_k_lost_stations_is_refused() {
        let cell = TestCell::new(1);
        let seal = cell.sign_seal(0..3, &create_readings(0..1));
        let statements = Vec::from_iter(
            seal.signatures
                .iter()
                .map(|it| (seal.statement, it.clone())),
        );
        let successions = [0, 1, 2].map(|id| {
            let (mut history, verifier) = (SigningHistory::default(), &mut Default::default());
            history.add_statements(&cell.registry, verifier, StationId(id), &statements);
            Succession::new(
                cell.registry.get_station(StationId(id)).unwrap(),
                "new",
                history,
            )
        });
        let is_accepted = |count: usize, now_ms| {
            require_time_after_signatures(&cell.registry, &successions[..count], now_ms).is_ok()
        };
        assert!(is_accepted(3, START_MS));
        assert!(is_accepted(2, START_MS - KEY_PERIOD_MS));
        assert!(!is_accepted(3, START_MS - KEY_PERIOD_MS));
    }

    #[test]
    fn old_signatures_retire_no_key_without_the_last_running_time() {
        let cell = TestCell::new(1);
        let mut seal = cell.sign_seal([0], &create_readings(0..1));
        let (mut history, mut verifier) = (SigningHistory::default(), SignatureVerifier::default());
        let statements = [(seal.statement, seal.signatures.remove(0))];
        history.add_statements(&cell.registry, &mut verifier, StationId(0), &statements);
        let station = cell.registry.get_station(StationId(0)).unwrap();
        let get_time_ms = |hours: u64| START_MS + hours * KEY_PERIOD_MS;
        for (last_running_hours, now_hours, expected_hours) in [
            (None, 1, Some(0)),
            (None, 2, None),
            (Some(0), 15, Some(0)),
            (Some(1), 15, Some(1)),
            (Some(10), 15, Some(11)),
            (Some(14), 15, Some(15)),
            (Some(15), 15, None),
            (Some(20), 15, None),
        ] {
            let mut successions = [Succession::new(station, "successor", history.clone())];
            let (last_running_ms, now_ms) =
                (last_running_hours.map(get_time_ms), get_time_ms(now_hours));
            let result =
                apply_last_running_time(&cell.registry, &mut successions, last_running_ms, now_ms);
            let exposure =
                (successions[0].history).get_exposure(CELL, get_key_period(now_ms), u32::MAX);
            let expected = expected_hours.map(|hours| get_key_period(get_time_ms(hours)));
            assert_eq!(result.ok().map(|()| exposure.0), expected);
        }
    }
}
