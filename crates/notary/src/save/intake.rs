//! The origin's record of recent broadcast frames, by which it takes each from one relay only.
//! See `journal/broadcast-reception.md`.

use std::collections::{HashMap, VecDeque};

use pastnet_protocol::{Frame, LinkTag, SensorId, StationId, encode_gap_report};

use super::Route;
use crate::context::{Actions, Context};
use crate::message::{PeerMessage, RelayHint};
use crate::recent::RecentMap;

/// How long an announced frame may take to arrive from another relay, which batches for a window.
const PULL_DELAY_MS: u64 = 1_500;
/// A relay whose frame arrives this long after another's announcement leaves its sensor to the others.
const SLOW_RELAY_DELAY_MS: u64 = 400;
/// A frame is remembered for one to two generations, which end at either limit.
const GENERATION_MS: u64 = 20_000;
const MAX_GENERATION_FRAMES: usize = 16_384;
/// The announcements of one relay that may wait, and of all. Further ones are dropped.
const MAX_RELAY_ANNOUNCEMENTS: usize = 8_192;
const MAX_ANNOUNCEMENTS: usize = 65_536;
/// A deployment lists at most this many audible stations for a sensor.
const MAX_RECIPIENTS: usize = 8;

/// An authentic frame that was added to a batch.
struct Sighting {
    arrival_ms: u64,
    sensor: SensorId,
    relay: StationId,
    /// The gap that was reported in answer.
    gap_index: Option<u32>,
    recipients: Option<Box<Recipients>>,
}

/// The relays that have forwarded a retry or a backlog frame. Each gets the reply, so that captured
/// relays cannot withhold it.
struct Recipients {
    /// One per relay, and at most [`MAX_RECIPIENTS`].
    routes: Vec<Route>,
    /// Empty until the frame is answered.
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

    /// Records the first copy of the authentic `frame`, and the gap that was reported in answer.
    pub fn record_frame(
        &mut self,
        now_ms: u64,
        relay: StationId,
        frame: &Frame<'_>,
        gap_index: Option<u32>,
    ) {
        self.sightings.expire_entries(now_ms, GENERATION_MS);
        let sighting = Sighting {
            arrival_ms: now_ms,
            sensor: frame.sensor(),
            relay,
            gap_index,
            recipients: None,
        };
        self.sightings.insert(frame.link_tag(), sighting, 0);
    }

    /// Returns true if the streamed `frame` has arrived before, and then puts `relay` on standby
    /// unless that copy was its own.
    pub fn handle_streamed_duplicate(
        &mut self,
        actions: &mut Actions,
        relay: StationId,
        frame: &Frame<'_>,
    ) -> bool {
        let first_relay = self.find_frame(frame).map(|sighting| sighting.relay);
        if first_relay.is_some_and(|first_relay| first_relay != relay) {
            send_hint(actions, relay, frame.link_tag(), RelayHint::Duplicate);
        }
        first_relay.is_some()
    }

    /// Returns true if `route` has the first copy of the authentic request `frame`, which the caller
    /// must save. A later copy is answered here or by [`Self::send_reply`].
    pub fn admit_request(
        &mut self,
        context: &Context<'_>,
        actions: &mut Actions,
        route: Route,
        frame: &Frame<'_>,
        is_backlog: bool,
    ) -> bool {
        let Route { relay, token, .. } = route;
        let Some(sighting) = self.find_frame(frame) else {
            self.record_frame(context.now.monotonic_ms, relay, frame, None);
            if (is_backlog || frame.ack_request().is_retry)
                && let Some(sighting) = self.find_frame(frame)
            {
                let (routes, reply) = (vec![route], Vec::new());
                sighting.recipients = Some(Box::new(Recipients { routes, reply }));
            }
            return true;
        };
        match sighting.recipients.as_deref_mut() {
            Some(Recipients { routes, reply })
                if routes.len() < MAX_RECIPIENTS
                    && routes.iter().all(|route| route.relay != relay) =>
            {
                routes.push(route);
                if !reply.is_empty() {
                    let window_index = has_first_rank(frame, routes, relay).then_some(1);
                    send_saved(actions, route, window_index, reply);
                }
            }
            _ => {
                actions.send_to_station(relay, &PeerMessage::Duplicate { token });
                // This station forwards its own requests even on standby, so they decide no turn.
                if ![relay, context.membership.get_own_station()].contains(&sighting.relay) {
                    send_hint(actions, relay, frame.link_tag(), RelayHint::Duplicate);
                }
            }
        }
        false
    }

    /// Sends `reply` to the recipients of `frame`, or else to the `route` of its first copy.
    pub fn send_reply(
        &mut self,
        actions: &mut Actions,
        route: Route,
        frame: &Frame<'_>,
        reply: &[u8],
    ) {
        let sighting = self.find_frame(frame);
        match sighting.and_then(|sighting| sighting.recipients.as_deref_mut()) {
            Some(recipients) if recipients.reply.is_empty() => {
                recipients.reply = reply.to_vec();
                for route in &recipients.routes {
                    let is_first = has_first_rank(frame, &recipients.routes, route.relay);
                    send_saved(actions, *route, is_first.then_some(0), reply);
                }
            }
            _ => send_saved(actions, route, Some(0), reply),
        }
    }

    /// Records that `relay` holds the frames with `link_tags`.
    pub fn handle_announcements(&mut self, now_ms: u64, relay: StationId, link_tags: &[LinkTag]) {
        let count = self.announcement_counts.entry(relay).or_default();
        let capacity =
            (MAX_RELAY_ANNOUNCEMENTS - *count).min(MAX_ANNOUNCEMENTS - self.announcements.len());
        for &link_tag in link_tags.iter().take(capacity) {
            self.announcements
                .push_back((now_ms + PULL_DELAY_MS, relay, link_tag));
            *count += 1;
        }
    }

    pub fn get_next_timeout(&self) -> u64 {
        self.announcements
            .front()
            .map_or(u64::MAX, |(due_ms, ..)| *due_ms)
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
                Some(&mut Sighting {
                    sensor,
                    gap_index: Some(index),
                    ..
                }) => {
                    send_gap_report(actions, relay, link_tag, sensor, index);
                }
                // This station's own announcement has crossed no link.
                Some(sighting)
                    if sighting.arrival_ms + PULL_DELAY_MS >= due_ms + SLOW_RELAY_DELAY_MS
                        && relay != context.membership.get_own_station() =>
                {
                    send_hint(actions, sighting.relay, link_tag, RelayHint::Duplicate);
                    send_hint(actions, relay, link_tag, RelayHint::TakeOver);
                }
                Some(_) => {}
            }
        }
    }
}

/// Returns a number that orders the relays differently for each frame.
pub fn get_relay_rank(frame: &Frame<'_>, relay: StationId) -> u32 {
    (u32::from_le_bytes(frame.link_tag()) ^ u32::from(relay.0).wrapping_mul(0x85EB_CA6B))
        .wrapping_mul(0x9E37_79B9)
}

fn has_first_rank(frame: &Frame<'_>, routes: &[Route], relay: StationId) -> bool {
    (routes.iter()).all(|route| get_relay_rank(frame, relay) <= get_relay_rank(frame, route.relay))
}

fn send_saved(actions: &mut Actions, route: Route, window_index: Option<u8>, ack: &[u8]) {
    let token = route.token;
    actions.send_to_station(
        route.relay,
        &PeerMessage::Saved {
            token,
            window_index,
            ack,
        },
    );
}

fn send_hint(actions: &mut Actions, relay: StationId, link_tag: LinkTag, hint: RelayHint<'_>) {
    actions.send_to_station(relay, &PeerMessage::Hint { link_tag, hint });
}

pub fn send_gap_report(
    actions: &mut Actions,
    relay: StationId,
    link_tag: LinkTag,
    sensor: SensorId,
    index: u32,
) {
    let report = encode_gap_report(sensor, index);
    send_hint(actions, relay, link_tag, RelayHint::Reply(&report));
}
