//! The choice of each frame's relay and origin, from the timeouts and acks of earlier frames.
//! A timeout does not tell which of the two failed, or whether the radio lost a datagram.
//! See `journal/tail-latency.md`.

use pastnet_protocol::MAX_SLOTS;

use crate::rotation::{MAX_PENALTY, Rotation, find_best_target};
use crate::{MAX_RELAYS, SensorConfig};

/// All sensors of a cell prefer one origin for this long, which makes its batches larger.
const ORIGIN_TURN_MS: u64 = 3_000;
/// From this many consecutive timeouts on, each relay is tried with every origin in turn.
const SWEEP_FAILURES: u8 = 4;
/// An origin that is excluded or missing from the last acks ranks as one with this many timeouts.
const UNRESPONSIVE_SLOT_BIAS: u8 = 4;
/// A slow relay ranks as a fast one with this many timeouts.
const SLOW_RELAY_BIAS: u8 = 1;
/// The unit of `fastest_round_trip`.
const ROUND_TRIP_UNIT_MS: u64 = 100;
/// An ack is slow if its round trip exceeds twice the fastest by this many units.
const SLOW_RELAY_MARGIN: u8 = 3;

/// The stations that one frame passes.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    /// A slot of the sensor's cell.
    pub origin: u8,
    /// An index into the sensor's audible stations.
    pub relay: u8,
}

#[derive(Clone)]
pub(crate) struct Router {
    origins: Rotation<MAX_SLOTS>,
    relays: Rotation<MAX_RELAYS>,
    /// The slots of the last three valid acks. A dead or slow slot is in none.
    recent_slots: [u16; 3],
    /// The bitmap of the relays whose last ack was slow.
    slow_relays: u8,
    /// The bitmap of the relays with an ack since [`Self::forget_slow_relays`].
    measured_relays: u8,
    /// The shortest round trip of those acks.
    fastest_round_trip: u8,
}

impl Router {
    pub const fn new() -> Self {
        Self {
            origins: Rotation::new(),
            relays: Rotation::new(),
            recent_slots: [u16::MAX; 3],
            slow_relays: 0,
            measured_relays: 0,
            fastest_round_trip: u8::MAX,
        }
    }

    /// Counts every backoff down by `elapsed_s`.
    pub fn advance(&mut self, elapsed_s: u8) {
        self.origins.advance(elapsed_s);
        self.relays.advance(elapsed_s);
    }

    /// Lets the slow relays be tried again.
    pub fn forget_slow_relays(&mut self) {
        (self.slow_relays, self.measured_relays) = (0, 0);
        self.fastest_round_trip = u8::MAX;
    }

    /// Chooses the route of a frame that follows `failure_count` consecutive timeouts. Its origin
    /// differs from the previous frame's.
    pub fn choose_route(
        &mut self,
        wall_ms: u64,
        failure_count: u8,
        excluded_slots: u16,
        config: &SensorConfig,
    ) -> Route {
        // A retransmission takes the most promising route instead of probing.
        let may_probe = failure_count == 0;
        let relay = self.find_relay(may_probe, config);
        let slot_count = config.quorum.slot_count();
        let is_repeated = |slot| slot == usize::from(self.origins.previous);
        let origin = if failure_count >= SWEEP_FAILURES {
            // Dead relays have put their timeouts on live origins, so those say nothing. The sum of
            // relay and origin is constant in one round over the relays, and one more in the next.
            let sum = usize::from(self.origins.previous)
                + usize::from(self.relays.previous)
                + usize::from(relay <= self.relays.previous);
            let start = sum + slot_count * MAX_RELAYS - usize::from(relay);
            find_best_target(slot_count, start, is_repeated)
        } else {
            let turn = wall_ms / ORIGIN_TURN_MS + u64::from(config.sensor.cell().0);
            let [first, second, third] = self.recent_slots;
            let avoided_slots = !(first | second | third) | excluded_slots;
            find_best_target(slot_count, (turn % slot_count as u64) as usize, |slot| {
                let bias = UNRESPONSIVE_SLOT_BIAS * (avoided_slots >> slot & 1) as u8;
                let penalty = self.origins.get_penalty(slot, bias, may_probe);
                (is_repeated(slot), penalty, bias)
            })
        };
        (self.origins.previous, self.relays.previous) = (origin, relay);
        Route { origin, relay }
    }

    fn find_relay(&self, may_probe: bool, config: &SensorConfig) -> u8 {
        let start = match self.relays.previous {
            u8::MAX => config.sensor.number() as usize,
            previous => usize::from(previous) + 1,
        };
        find_best_target(config.get_used_relay_count().into(), start, |relay| {
            let bias = SLOW_RELAY_BIAS * (self.slow_relays >> relay & 1);
            let penalty = self.relays.get_penalty(relay, bias, may_probe);
            // A slow relay loses a tie, but is not left out of an outage's rounds.
            (penalty, bias > 0 && penalty < MAX_PENALTY)
        })
    }

    pub fn record_timeout(&mut self, route: Route) {
        self.origins.record_failure(route.origin);
        self.relays.record_failure(route.relay);
    }

    /// Records a valid ack with the shares of `valid_slots`.
    pub fn record_ack(&mut self, route: Route, round_trip_ms: u64, valid_slots: u16) {
        self.origins.record_success(route.origin);
        self.relays.record_success(route.relay);
        self.classify_relay(route.relay, round_trip_ms);
        self.recent_slots = [valid_slots, self.recent_slots[0], self.recent_slots[1]];
    }

    /// Marks `relay` as slow or not. A late ack ends a backoff, so that alone does not avoid it.
    fn classify_relay(&mut self, relay: u8, round_trip_ms: u64) {
        let is_slower = |round_trip: u8, fastest: u8| {
            round_trip > fastest.saturating_mul(2).saturating_add(SLOW_RELAY_MARGIN)
        };
        let round_trip = round_trip_ms.div_ceil(ROUND_TRIP_UNIT_MS).min(255) as u8;
        if is_slower(self.fastest_round_trip, round_trip) {
            self.slow_relays = self.measured_relays;
        }
        self.measured_relays |= 1 << relay;
        self.fastest_round_trip = self.fastest_round_trip.min(round_trip);
        let is_slow = is_slower(round_trip, self.fastest_round_trip);
        self.slow_relays = self.slow_relays & !(1 << relay) | u8::from(is_slow) << relay;
    }

    /// Forgets the timeouts of a slot that has a new holder.
    pub fn reset_slot(&mut self, slot: u8) {
        self.origins.record_success(slot);
    }
}
