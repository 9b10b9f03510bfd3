//! Asks several stations at once, and continues without those that a quorum does not need.
//!
//! A captured station can keep a request open for as long as it likes, so no caller may await every member.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use pastnet_protocol::StationId;
use tokio::time::{Instant, sleep};

use crate::Client;

/// The least wait for stragglers in work that is repeated, or to which they add little.
pub const MIN_STRAGGLER_WAIT: Duration = Duration::from_secs(2);

/// What the responses so far are worth to the caller of [`collect_responses`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sufficiency {
    Insufficient,
    /// The caller can continue, but further responses are worth a bounded wait.
    Sufficient,
    /// Further responses add nothing.
    Complete,
}

impl Sufficiency {
    /// Returns [`Self::Sufficient`] from `required_count` on.
    pub fn from_count(count: usize, required_count: usize) -> Self {
        match count >= required_count {
            true => Self::Sufficient,
            false => Self::Insufficient,
        }
    }
}

/// Runs `requests` concurrently, and returns their outputs in order of arrival. `straggler_wait` is first polled
/// once `assess` finds them sufficient. The requests that are pending at its end are cancelled.
pub async fn collect_responses<T>(
    requests: impl IntoIterator<Item = impl Future<Output = T>>,
    mut assess: impl FnMut(&[T]) -> Sufficiency,
    straggler_wait: impl Future<Output = ()>,
) -> Vec<T> {
    let (mut pending, mut responses) = (FuturesUnordered::from_iter(requests), Vec::new());
    let mut straggler_wait = pin!(straggler_wait);
    loop {
        let response = match assess(&responses) {
            Sufficiency::Insufficient => pending.next().await,
            Sufficiency::Sufficient => match select(pending.next(), &mut straggler_wait).await {
                Either::Left((response, _)) => response,
                Either::Right(_) => None,
            },
            Sufficiency::Complete => None,
        };
        match response {
            Some(response) => responses.push(response),
            None => return responses,
        }
    }
}

/// Returns a wait that lasts as long as the time from this call to its first poll, and at least `min_wait`.
/// Stragglers thus get as long again as the quorum took.
pub fn create_straggler_wait(min_wait: Duration) -> impl Future<Output = ()> {
    let started_at = Instant::now();
    async move { sleep(started_at.elapsed().max(min_wait)).await }
}

impl Client {
    /// Runs `request` for each of `stations`, and returns the results that arrive until `q` have succeeded, or
    /// within [`create_straggler_wait`] after that. They are in the order of `stations`.
    pub async fn ask_quorum<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        stations: &[StationId],
        min_wait: Duration,
        request: impl Fn(StationId) -> F,
    ) -> Vec<(StationId, Result<T, E>)> {
        let quorum_size = self.get_registry().parameters().quorum.size();
        let mut requests = Vec::new();
        for &station in stations {
            let response = request(station);
            requests.push(async move { (station, response.await) });
        }
        let assess = |results: &[(StationId, Result<T, E>)]| {
            let success_count = results.iter().filter(|(_, result)| result.is_ok()).count();
            Sufficiency::from_count(success_count, quorum_size)
        };
        let mut results =
            collect_responses(requests, assess, create_straggler_wait(min_wait)).await;
        results.sort_by_key(|(station, _)| stations.iter().position(|other| other == station));
        results
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delays in seconds of the collected responses, and the virtual time taken.
    async fn collect_delays(
        delays_s: &[u64],
        assess: impl FnMut(&[u64]) -> Sufficiency,
    ) -> (Vec<u64>, u64) {
        let started_at = Instant::now();
        let requests = delays_s.iter().map(async |delay_s| {
            sleep(Duration::from_secs(*delay_s)).await;
            *delay_s
        });
        let wait = create_straggler_wait(MIN_STRAGGLER_WAIT);
        let responses = collect_responses(requests, assess, wait).await;
        (responses, started_at.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn stragglers_get_as_long_again_as_the_quorum_took() {
        let assess = |responses: &[u64]| Sufficiency::from_count(responses.len(), 2);
        assert_eq!(
            collect_delays(&[0, 900, 1700, 86_400], assess).await,
            (vec![0, 900, 1700], 1800)
        );
        assert_eq!(
            collect_delays(&[0, 0, 1, 86_400], assess).await,
            (vec![0, 0, 1], 2)
        );
        assert_eq!(collect_delays(&[7], assess).await, (vec![7], 7));
    }

    #[tokio::test(start_paused = true)]
    async fn complete_responses_end_the_wait() {
        let assess = |responses: &[u64]| match responses.len() {
            2 => Sufficiency::Complete,
            count => Sufficiency::from_count(count, 1),
        };
        assert_eq!(
            collect_delays(&[10, 11, 12], assess).await,
            (vec![10, 11], 11)
        );
    }
}
