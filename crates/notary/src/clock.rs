//! Decides from round trips whether a quorum's clocks agree with this station's.
//!
//! A heartbeat that echoes one of this station's probes left the peer between the probe's departure
//! and the heartbeat's arrival. That bounds the peer's clock from both sides, whatever the delays.

use pastnet_evidence::{Parameters, SlotId, SlotSet};
use pastnet_protocol::MAX_SLOTS;

use crate::Now;
use crate::message::{ClockEcho, ClockSample};

/// The largest offset from an agreeing peer that message delays may leave unrefuted.
pub const MAX_CLOCK_OFFSET_MS: u64 = 10_000;
/// How long a peer's clock remains evidence after its last echo, in testimony intervals and at least.
const SAMPLE_LIFETIME_INTERVALS: u64 = 6;
const MIN_SAMPLE_LIFETIME_MS: u64 = 30_000;
/// Bounds widen by one part in this many of their age: two clocks that NTP slews by 500 ppm each.
pub const DRIFT_DIVISOR: u64 = 1000;

/// Bounds on a peer's wall time minus this station's monotonic time, so that a jump of the local
/// wall clock shows at once.
#[derive(Clone, Copy)]
struct Bounds {
    lower_ms: i128,
    upper_ms: i128,
    updated_ms: u64,
}

impl Bounds {
    fn widen_until(self, monotonic_ms: u64) -> Self {
        let drift_ms = (monotonic_ms - self.updated_ms).div_ceil(DRIFT_DIVISOR);
        Self {
            lower_ms: self.lower_ms - i128::from(drift_ms),
            upper_ms: self.upper_ms + i128::from(drift_ms),
            updated_ms: monotonic_ms,
        }
    }

    /// Keeps what faster round trips have proved, unless `latest` shows that the peer's clock jumped.
    fn intersect(self, latest: Self) -> Self {
        let earlier = self.widen_until(latest.updated_ms);
        let lower_ms = earlier.lower_ms.max(latest.lower_ms);
        let upper_ms = earlier.upper_ms.min(latest.upper_ms);
        match lower_ms <= upper_ms {
            true => Self {
                lower_ms,
                upper_ms,
                ..latest
            },
            false => latest,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct PeerClock {
    /// The peer's latest probe, and the monotonic time of its arrival.
    probe: Option<(u64, u64)>,
    bounds: Option<Bounds>,
    /// From the latest echo, and the peer's own estimate.
    delays: Option<LinkDelays>,
    previous_round_trip_ms: Option<u64>,
    is_plausible: bool,
}

/// The delays to one peer, or those of a cell's fastest quorum.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkDelays {
    pub round_trip_ms: u64,
    /// The receiver's clock at the arrival of a message minus the sender's at its departure, or 0.
    pub arrival_lag_ms: u64,
    /// The round trip to a quorum that the peer reports; for a cell, the median of those.
    pub peer_round_trip_ms: u64,
    /// For a cell, the longest round trip to a live peer.
    pub max_round_trip_ms: u64,
    /// The shortest round trip so far, which has no queueing in it.
    pub min_round_trip_ms: u64,
}

/// What this station has proved about the clocks of the other slots.
pub struct ClockAgreement {
    peers: [PeerClock; MAX_SLOTS],
    /// A probe is the monotonic time plus this, so that an echo for an earlier process is not current.
    probe_offset: u64,
    parameters: Parameters,
    quorum_delays: LinkDelays,
}

impl ClockAgreement {
    pub fn new(parameters: Parameters, incarnation: u32) -> Self {
        Self {
            peers: Default::default(),
            probe_offset: u64::from(incarnation) << 24,
            parameters,
            quorum_delays: LinkDelays::default(),
        }
    }

    /// Returns the clock fields of a heartbeat for `slot`.
    pub fn create_sample(&self, slot: SlotId, now: Now, is_plausible: bool) -> ClockSample {
        let create_echo = |(probe, arrival_ms)| ClockEcho {
            probe,
            hold_ms: now.monotonic_ms - arrival_ms,
        };
        ClockSample {
            wall_ms: now.wall_ms,
            is_plausible,
            round_trip_ms: self.quorum_delays.round_trip_ms,
            probe: self.probe_offset + now.monotonic_ms,
            echo: self.peers[slot].probe.map(create_echo),
        }
    }

    pub fn record_sample(&mut self, slot: SlotId, sample: &ClockSample, now: Now) {
        let peer = &mut self.peers[slot];
        peer.probe = Some((sample.probe, now.monotonic_ms));
        peer.is_plausible = sample.is_plausible;
        let Some(round_trip_ms) = sample.echo.and_then(|echo| {
            let sent_ms = echo.probe.checked_sub(self.probe_offset)?;
            let elapsed_ms = now.monotonic_ms.checked_sub(sent_ms)?;
            Some(elapsed_ms.saturating_sub(echo.hold_ms))
        }) else {
            return;
        };
        let lower_ms = i128::from(sample.wall_ms) - i128::from(now.monotonic_ms);
        let latest = Bounds {
            lower_ms,
            upper_ms: lower_ms + i128::from(round_trip_ms),
            updated_ms: now.monotonic_ms,
        };
        peer.bounds = Some(peer.bounds.unwrap_or(latest).intersect(latest));
        let lag_ms = (sample.wall_ms.saturating_add(round_trip_ms)).saturating_sub(now.wall_ms);
        let previous = peer.delays;
        peer.previous_round_trip_ms =
            Some(previous.map_or(round_trip_ms, |delays| delays.round_trip_ms));
        peer.delays = Some(LinkDelays {
            round_trip_ms,
            arrival_lag_ms: lag_ms,
            peer_round_trip_ms: sample.round_trip_ms,
            max_round_trip_ms: round_trip_ms,
            min_round_trip_ms: round_trip_ms
                .min(previous.map_or(u64::MAX, |delays| delays.min_round_trip_ms)),
        });
        self.quorum_delays = self.compute_quorum_delays(now);
    }

    /// Returns the delays as of the last heartbeat. None exceeds [`MAX_CLOCK_OFFSET_MS`].
    pub fn quorum_delays(&self) -> LinkDelays {
        self.quorum_delays
    }

    fn compute_quorum_delays(&self, now: Now) -> LinkDelays {
        let live_peers = self.get_live_peers(now);
        let select_delay = |rank: usize, get_delay_ms: fn(LinkDelays) -> u64| {
            let delays = live_peers.iter().filter_map(|slot| self.peers[slot].delays);
            let mut delays_ms = Vec::from_iter(delays.map(get_delay_ms));
            delays_ms.sort_unstable();
            (delays_ms.get(rank).or(delays_ms.last()))
                .map_or(0, |delay_ms| MAX_CLOCK_OFFSET_MS.min(*delay_ms))
        };
        let quorum_rank = self.parameters.quorum.size() - 2;
        let median_rank = live_peers.len() / 2;
        LinkDelays {
            round_trip_ms: select_delay(quorum_rank, |delays| delays.round_trip_ms),
            arrival_lag_ms: select_delay(quorum_rank, |delays| delays.arrival_lag_ms),
            peer_round_trip_ms: select_delay(median_rank, |delays| delays.peer_round_trip_ms),
            min_round_trip_ms: select_delay(quorum_rank, |delays| delays.min_round_trip_ms),
            max_round_trip_ms: select_delay(MAX_SLOTS, |delays| delays.max_round_trip_ms),
        }
    }

    /// Returns the time since the last heartbeat of `slot`.
    pub fn get_silence_ms(&self, slot: SlotId, now: Now) -> Option<u64> {
        let (_, arrival_ms) = self.peers[slot].probe?;
        Some(now.monotonic_ms.saturating_sub(arrival_ms))
    }

    /// Returns the peers whose last two heartbeats were not both missed.
    pub fn get_live_peers(&self, now: Now) -> SlotSet {
        let timeout_ms = 2 * self.parameters.testimony_interval_ms + 1000;
        let is_live = |slot: &SlotId| {
            (self.get_silence_ms(*slot, now)).is_some_and(|silence_ms| silence_ms <= timeout_ms)
        };
        SlotSet::from_iter(SlotSet::ALL.iter().filter(is_live))
    }

    /// Returns the shorter of the last two round trips to `slot`, which one lost packet does not raise.
    pub fn get_round_trip_ms(&self, slot: SlotId) -> Option<u64> {
        let peer = &self.peers[slot];
        Some(peer.delays?.round_trip_ms.min(peer.previous_round_trip_ms?))
    }

    /// Returns how far the round trip to `slot` exceeds the shortest one so far.
    pub fn get_queueing_ms(&self, slot: SlotId) -> Option<u64> {
        let min_round_trip_ms = self.peers[slot].delays?.min_round_trip_ms;
        Some(self.get_round_trip_ms(slot)? - min_round_trip_ms)
    }

    /// Returns how far the clock of `slot` is proved to be ahead of this station's, or behind if negative.
    pub fn get_offset_ms(&self, slot: SlotId, now: Now) -> Option<i64> {
        let (lower_ms, upper_ms) = self.get_offset_bounds(slot, now)?;
        let offset_ms = 0.clamp(lower_ms, upper_ms);
        Some(offset_ms.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    /// Returns true if `q` clocks, this station's included, agree with it.
    pub fn has_quorum(&self, now: Now) -> bool {
        self.list_agreeing_peers(now).count() + 1 >= self.parameters.quorum.size()
    }

    /// Returns true if `k + 1` agreeing peers, and so an honest one, find the time plausible.
    pub fn is_plausible_to_peers(&self, now: Now) -> bool {
        let peers = self.list_agreeing_peers(now);
        peers.filter(|slot| self.peers[*slot].is_plausible).count()
            > self.parameters.quorum.k.into()
    }

    /// A peer agrees if its offset may be within `clock_tolerance_ms`, and is proved to be within
    /// [`MAX_CLOCK_OFFSET_MS`].
    fn list_agreeing_peers(&self, now: Now) -> impl Iterator<Item = SlotId> {
        let tolerance_ms = i128::from(self.parameters.clock_tolerance_ms);
        let max_offset_ms = tolerance_ms.max(MAX_CLOCK_OFFSET_MS.into());
        let is_agreeing = move |(lower_ms, upper_ms): (i128, i128)| {
            (-max_offset_ms..=tolerance_ms).contains(&lower_ms)
                && (-tolerance_ms..=max_offset_ms).contains(&upper_ms)
        };
        SlotSet::ALL
            .iter()
            .filter(move |slot| self.get_offset_bounds(*slot, now).is_some_and(is_agreeing))
    }

    /// Returns the least and the greatest value of the clock of `slot` minus this station's.
    fn get_offset_bounds(&self, slot: SlotId, now: Now) -> Option<(i128, i128)> {
        let lifetime_ms = MIN_SAMPLE_LIFETIME_MS
            .max(SAMPLE_LIFETIME_INTERVALS * self.parameters.testimony_interval_ms);
        let bounds = self.peers[slot]
            .bounds
            .filter(|bounds| now.monotonic_ms - bounds.updated_ms <= lifetime_ms)?;
        let own_ms = i128::from(now.wall_ms) - i128::from(now.monotonic_ms);
        Some((bounds.lower_ms - own_ms, bounds.upper_ms - own_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;

    fn read_clock(monotonic_ms: u64, offset_ms: i64) -> Now {
        Now {
            monotonic_ms,
            wall_ms: (START_MS + monotonic_ms).strict_add_signed(offset_ms),
        }
    }

    /// Exchanges heartbeats at `sent_ms` with a peer whose clock is `offset_ms` ahead, and which holds
    /// the probe for 700 ms. Returns the time of the reply's arrival.
    fn exchange_samples(
        clock: &mut ClockAgreement,
        slot: SlotId,
        sent_ms: u64,
        offset_ms: i64,
        [forward_ms, return_ms]: [u64; 2],
    ) -> Now {
        let mut peer = ClockAgreement::new(Parameters::default(), 9);
        let probe = clock.create_sample(slot, read_clock(sent_ms, 0), true);
        peer.record_sample(
            SlotId(0),
            &probe,
            read_clock(sent_ms + forward_ms, offset_ms),
        );
        let reply_ms = sent_ms + forward_ms + 700;
        let reply = peer.create_sample(SlotId(0), read_clock(reply_ms, offset_ms), true);
        let now = read_clock(reply_ms + return_ms, 0);
        clock.record_sample(slot, &reply, now);
        now
    }

    /// Returns a clock that lacks one agreeing peer for a quorum.
    fn create_clock() -> ClockAgreement {
        let mut clock = ClockAgreement::new(Parameters::default(), 1);
        for (slot, offset_ms) in [(1, 500), (2, -1900), (3, 1900), (4, 3_600_000)] {
            exchange_samples(&mut clock, SlotId(slot), 0, offset_ms, [10, 10]);
        }
        clock
    }

    #[test]
    fn quorum_ends_at_a_local_jump_or_after_silence() {
        let mut clock = create_clock();
        assert!(!clock.has_quorum(read_clock(1000, 0)));
        exchange_samples(&mut clock, SlotId(5), 0, 0, [10, 10]);
        assert!(clock.has_quorum(read_clock(1000, 0)));
        assert!(!clock.has_quorum(read_clock(1000, 3_600_000)));
        assert!(!clock.has_quorum(read_clock(31_000, 0)));
    }

    #[test]
    fn delay_counts_as_offset_only_beyond_the_cap() {
        for (offset_ms, delays_ms, is_agreeing) in [
            (0, [0, 8000], true),
            (0, [8000, 8000], true),
            (0, [0, 10_500], false),
            (2500, [100, 100], false),
            (11_000, [0, 11_000], false),
            (-11_000, [11_000, 0], false),
        ] {
            let mut clock = create_clock();
            let now = exchange_samples(&mut clock, SlotId(5), 0, offset_ms, delays_ms);
            assert_eq!(clock.has_quorum(now), is_agreeing, "{delays_ms:?}");
        }
    }

    #[test]
    fn slow_round_trip_keeps_what_a_fast_one_proved() {
        for (offset_ms, is_agreeing) in [(0, true), (5000, false)] {
            let mut clock = create_clock();
            exchange_samples(&mut clock, SlotId(5), 0, offset_ms, [10, 10]);
            let now = exchange_samples(&mut clock, SlotId(5), 1000, offset_ms, [0, 12_000]);
            assert_eq!(clock.has_quorum(now), is_agreeing);
            assert_eq!(clock.get_queueing_ms(SlotId(5)), Some(0));
            exchange_samples(&mut clock, SlotId(5), 14_000, offset_ms, [0, 3000]);
            assert_eq!(clock.get_queueing_ms(SlotId(5)), Some(2980));
        }
    }

    #[test]
    fn echo_for_an_earlier_process_proves_nothing() {
        let mut peer = ClockAgreement::new(Parameters::default(), 9);
        let earlier = ClockAgreement::new(Parameters::default(), 2);
        let now = read_clock(1000, 0);
        peer.record_sample(SlotId(0), &earlier.create_sample(SlotId(5), now, true), now);
        let mut clock = create_clock();
        clock.record_sample(SlotId(5), &peer.create_sample(SlotId(0), now, true), now);
        assert!(!clock.has_quorum(now));
    }
}
