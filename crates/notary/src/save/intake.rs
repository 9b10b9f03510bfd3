//! The origin's record of recent broadcast frames, by which it takes each from one relay only.
//! See `journal/broadcast-reception.md`.

use std::collections::{HashMap, VecDeque};

use pastnet_protocol::{Frame, LinkTag, SensorId, StationId, encode_gap_report};

use super::{OriginIo, Route};
use crate::context::{Actions, Context};
use crate::message::{PeerMessage, RelayHint};
use crate::recent::{RecentMap, get_table_capacity};

/// How long an announced frame may take to arrive from another relay, which batches for a window.
const PULL_DELAY_MS: u64 = 1_500;
/// A relay whose frame arrives this long after another's announcement leaves its sensor to the others.
const SLOW_RELAY_DELAY_MS: u64 = 400;
/// A frame is remembered for one to two generations, which end at either limit.
const GENERATION_MS: u64 = 20_000;
const MAX_GENERATION_FRAMES: usize = get_table_capacity(16_384);
/// The announcements of one relay that may wait, and of all. Further ones are dropped.
const MAX_RELAY_ANNOUNCEMENTS: usize = 8_192;
const MAX_ANNOUNCEMENTS: usize = 65_536;
/// A deployment lists at most this many audible stations for a sensor.
const MAX_ROUTES: usize = 8;

/// An authentic frame that was added to a batch.
struct Sighting {
    arrival_ms: u64,
    sensor: SensorId,
    relay: StationId,
    /// The relays that have forwarded a retry or a backlog frame, once each. All get the reply, so
    /// that captured relays cannot withhold it.
    routes: Vec<Route>,
    /// That reply, or the gap report of a streamed frame. Empty while there is none.
    reply: Vec<u8>,
}

#[derive(Default)]
pub struct Intake {
    sightings: RecentMap<LinkTag, Sighting, MAX_GENERATION_FRAMES>,
    /// When to examine each announcement, with its relay.
    announcements: VecDeque<(u64, StationId, LinkTag)>,
    announcement_counts: HashMap<StationId, usize>,
}

impl Intake {
    fn find_frame(&mut self, frame: &Frame<'_>) -> Option<&mut Sighting> {
        (self.sightings.get_mut(frame.link_tag()))
            .filter(|sighting| sighting.sensor == frame.sensor())
    }

    /// Records the first copy of the authentic `frame`. If it has a `route`, so may later copies.
    pub fn record_frame(&mut self, io: &OriginIo<'_>, route: Option<Route>, frame: &Frame<'_>) {
        let (now_ms, relay) = (io.context.now.monotonic_ms, io.relay);
        self.sightings.expire_entries(now_ms, GENERATION_MS);
        let sighting = Sighting {
            arrival_ms: now_ms,
            sensor: frame.sensor(),
            relay,
            routes: Vec::from_iter(route),
            reply: Vec::new(),
        };
        self.sightings.insert(frame.link_tag(), sighting, 0);
    }

    /// Returns true if `frame` has arrived before, and then handles this copy. A request has a `route`.
    pub fn handle_duplicate(
        &mut self,
        io: &mut OriginIo<'_>,
        route: Option<Route>,
        frame: &Frame<'_>,
    ) -> bool {
        let (context, relay, actions) = (io.context, io.relay, &mut *io.actions);
        let Some(sighting) = self.find_frame(frame) else {
            return false;
        };
        let (routes, reply) = (&mut sighting.routes, &sighting.reply);
        if let Some(route @ Route { token, .. }) = route {
            if (1..MAX_ROUTES).contains(&routes.len())
                && routes.iter().all(|route| route.relay != relay)
            {
                routes.push(route);
                if !reply.is_empty() {
                    let window_index = has_first_rank(frame, routes, relay).then_some(1);
                    send_saved(actions, route, window_index, reply);
                }
                return true;
            }
            actions.send_to_station(relay, &PeerMessage::Duplicate { token });
        }
        // This station forwards its own requests even on standby, so they decide no turn.
        let is_own_request =
            route.is_some() && sighting.relay == context.membership.get_own_station();
        if sighting.relay != relay && !is_own_request {
            send_hint(actions, relay, frame.link_tag(), RelayHint::Standby(true));
        }
        true
    }

    /// Sends `reply` to the recorded routes of the request `frame`, or else to its own `route`.
    pub fn send_reply(
        &mut self,
        actions: &mut Actions,
        route: Route,
        frame: &Frame<'_>,
        is_backlog: bool,
        reply: &[u8],
    ) {
        // No other frame has recorded routes, and at saturation the lookup misses the cache.
        let request = frame.ack_request();
        let has_routes = is_backlog || request.is_retry || request.range.is_some();
        match has_routes.then(|| self.find_frame(frame)).flatten() {
            Some(sighting) if !sighting.routes.is_empty() && sighting.reply.is_empty() => {
                sighting.reply = reply.to_vec();
                for route in &sighting.routes {
                    let is_first = has_first_rank(frame, &sighting.routes, route.relay);
                    send_saved(actions, *route, is_first.then_some(0), reply);
                }
            }
            _ => send_saved(actions, route, Some(0), reply),
        }
    }

    /// Sends `datagram`, which does not settle `frame`, to `route` and to some of its recorded routes.
    pub fn send_downlink(
        &mut self,
        actions: &mut Actions,
        route: Route,
        frame: &Frame<'_>,
        datagram: &[u8],
    ) {
        let recorded = (self.find_frame(frame).into_iter()).flat_map(|sighting| &sighting.routes);
        let others = recorded.filter(|other| {
            other.relay != route.relay && may_transmit_downlink(frame, other.relay)
        });
        for &Route { relay, token } in others.chain([&route]) {
            actions.send_to_station(relay, &PeerMessage::Downlink { token, datagram });
        }
    }

    /// Answers the streamed `frame` with a gap report, through its relay and later through its announcers.
    pub fn report_gap(&mut self, io: &mut OriginIo<'_>, frame: &Frame<'_>, index: u32) {
        let (relay, actions) = (io.relay, &mut *io.actions);
        let report = encode_gap_report(frame.sensor(), index);
        send_hint(actions, relay, frame.link_tag(), RelayHint::Reply(&report));
        if let Some(sighting) = self.find_frame(frame) {
            sighting.reply = report.to_vec();
        }
    }

    /// Records that `io.relay` holds the frames with `link_tags`.
    pub fn handle_announcements(&mut self, io: &OriginIo<'_>, link_tags: &[LinkTag]) {
        let (due_ms, relay) = (io.context.now.monotonic_ms + PULL_DELAY_MS, io.relay);
        let count = self.announcement_counts.entry(relay).or_default();
        let capacity =
            (MAX_RELAY_ANNOUNCEMENTS - *count).min(MAX_ANNOUNCEMENTS - self.announcements.len());
        for &link_tag in link_tags.iter().take(capacity) {
            self.announcements.push_back((due_ms, relay, link_tag));
            *count += 1;
        }
    }

    pub fn get_next_timeout(&self) -> u64 {
        (self.announcements.front()).map_or(u64::MAX, |(due_ms, ..)| *due_ms)
    }

    /// Pulls the announced frames that have not arrived. Of those that have, it sends the gap
    /// report again, in case the first relay or the radio lost it, and replaces that relay if it was slow.
    pub fn handle_timeout(&mut self, context: &Context<'_>, actions: &mut Actions) {
        let now_ms = context.now.monotonic_ms;
        while let Some((due_ms, relay, link_tag)) =
            self.announcements.pop_front_if(|entry| entry.0 <= now_ms)
        {
            *self.announcement_counts.entry(relay).or_default() -= 1;
            match self.sightings.get_mut(link_tag) {
                None => send_hint(actions, relay, link_tag, RelayHint::Pull),
                Some(sighting) if sighting.routes.is_empty() && !sighting.reply.is_empty() => {
                    send_hint(actions, relay, link_tag, RelayHint::Reply(&sighting.reply));
                }
                // This station's own announcement has crossed no link.
                Some(sighting)
                    if sighting.arrival_ms + PULL_DELAY_MS >= due_ms + SLOW_RELAY_DELAY_MS
                        && relay != context.membership.get_own_station() =>
                {
                    send_hint(actions, sighting.relay, link_tag, RelayHint::Standby(true));
                    send_hint(actions, relay, link_tag, RelayHint::Standby(false));
                }
                Some(_) => {}
            }
        }
    }
}

/// Returns false for half of the relays that forward a retry. On LoRa all their copies would collide.
pub fn may_transmit_downlink(frame: &Frame<'_>, relay: StationId) -> bool {
    !frame.ack_request().is_retry || get_relay_rank(frame, relay) >> 31 == 0
}

/// Returns a number that orders the relays differently for each frame.
fn get_relay_rank(frame: &Frame<'_>, relay: StationId) -> u32 {
    (u32::from_le_bytes(frame.link_tag()) ^ u32::from(relay.0).wrapping_mul(0x85EB_CA6B))
        .wrapping_mul(0x9E37_79B9)
}

fn has_first_rank(frame: &Frame<'_>, routes: &[Route], relay: StationId) -> bool {
    (routes.iter()).all(|route| get_relay_rank(frame, relay) <= get_relay_rank(frame, route.relay))
}

fn send_saved(actions: &mut Actions, route: Route, window_index: Option<u8>, ack: &[u8]) {
    let message = PeerMessage::Saved {
        token: route.token,
        window_index,
        ack,
    };
    actions.send_to_station(route.relay, &message);
}

fn send_hint(actions: &mut Actions, relay: StationId, link_tag: LinkTag, hint: RelayHint<'_>) {
    actions.send_to_station(relay, &PeerMessage::Hint { link_tag, hint });
}
