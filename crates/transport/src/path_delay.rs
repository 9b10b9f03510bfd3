//! Tells a path that has become longer from a queue. The kernel keeps a connection's minimum round trip for
//! minutes, so both look alike at first. A queue of the weighted classes disappears when they slow down.

use std::time::Duration;

use crate::TcpStatistics;

/// A delay that lasts this long although the weighted classes have slowed down belongs to the path.
const PATH_CHANGE_S: f64 = 10.0;
/// The smoothed round trip of a connection that has been idle for longer says nothing about the present queue.
const MAX_IDLE_TIME: Duration = Duration::from_secs(5);

/// The part of a delay that is known to be no queue.
#[derive(Debug, Default)]
pub(crate) struct PathDelay {
    pub delay_s: f64,
    /// Since when every sample has been excessive, and the least of those.
    excess: Option<(f64, f64)>,
}

impl PathDelay {
    /// `is_excessive` says that `sample_s` is higher than the weighted classes can cause at their present rate.
    pub fn record_sample(&mut self, sample_s: f64, now_s: f64, is_excessive: bool) {
        self.delay_s = self.delay_s.min(sample_s);
        let (since_s, min_s) = self.excess.take().unwrap_or((now_s, sample_s));
        if is_excessive {
            match now_s - since_s < PATH_CHANGE_S {
                true => self.excess = Some((since_s, min_s.min(sample_s))),
                false => self.delay_s = min_s.min(sample_s),
            }
        }
    }
}

/// Returns the medians of the minimum round trips of the active `peers`, and of their delays beyond those. This
/// station's uplink delays all of them, and a peer's own link only one. With under three, one could set the median.
pub(crate) fn find_median_delays_s(peers: &[TcpStatistics]) -> Option<(f64, f64)> {
    let find_median_s = |get_delay: fn(&TcpStatistics) -> Duration| {
        let active = peers.iter().filter(|peer| peer.idle_time <= MAX_IDLE_TIME);
        let mut delays = Vec::from_iter(active.map(get_delay));
        delays.sort_unstable();
        (delays.len() >= 3).then(|| delays[delays.len() / 2].as_secs_f64())
    };
    find_median_s(|peer| peer.min_round_trip).zip(find_median_s(|peer| {
        peer.round_trip.saturating_sub(peer.min_round_trip)
    }))
}
