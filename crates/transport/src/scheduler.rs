//! Shares what saves and testimony leave of a station's uplink among the other traffic classes,
//! without IO. The simulator runs this code too. See `journal/uplink-scheduler.md`.
//!
//! The modem's queue has no priorities, so it must stay short. One `rate` serves all connections:
//! each byte in flight uses `1 / target round trip` of it. A delivery that is faster than the
//! target raises the rate, and a slower one lowers it. Weighted fair queueing picks the class, and
//! the connections of a class take turns, some of which go to a favored connection.
//! A delay that the other peers do not share slows only its own connection.

use std::collections::{BTreeSet, VecDeque};

use pastnet_protocol::TrafficClass;

use crate::coalescing::Coalescing;
use crate::path_delay::{PathDelay, find_median_delays_s};
use crate::{SendQueue, TcpStatistics};

/// The queueing delay to aim for, in addition to a quarter of the path's round trip.
const TARGET_DELAY_S: f64 = 0.2;
/// In bytes per second.
const INITIAL_RATE: f64 = 16_000.0;
const MIN_RATE: f64 = 2_000.0;
/// While the classes that never yield keep a queue this long, the others get [`RESERVED_SHARE`] of the link.
const OVERLOAD_DELAY_S: f64 = 0.7;
const RESERVED_SHARE: f64 = 0.2;
/// A connection whose oldest frame exceeds the target by this gets no more, and uses no rate.
const STALL_DELAY_S: f64 = 1.0;
/// The queueing delay of the peers' connections that one-off reads disregard.
const PEER_DELAY_SLACK_S: f64 = 0.2;
const PEER_DELAY_INTERVAL_S: f64 = 0.5;
/// A reader whose responses have had no turn for this long gets an empty frame, so that its idle timeout
/// tells a busy uplink from a dead station.
const PROGRESS_INTERVAL_S: f64 = 2.0;
/// The bounds of the interval at which deliveries are polled while output waits.
const MIN_POLL_INTERVAL_S: f64 = 0.001;
const MAX_POLL_INTERVAL_S: f64 = 0.05;
/// One turn releases at least a frame, and this time's worth of the rate.
const QUANTUM_S: f64 = 0.005;

/// The connections of one station, as its driver holds them.
pub trait Connections {
    /// Returns the queue and the present statistics of `id`, unless it is closed.
    fn poll_connection(&mut self, id: u32) -> Option<(&mut SendQueue, TcpStatistics)>;
    /// Returns the queue of `id`, which [`Self::poll_connection`] has just found open.
    fn get_queue(&mut self, id: u32) -> &mut SendQueue;
    /// Returns the statistics of the connections to other stations.
    fn list_peer_statistics(&mut self) -> Vec<TcpStatistics>;
}

/// Released frames that the receiver has not acknowledged.
#[derive(Debug)]
struct Flight {
    class: TrafficClass,
    byte_count: usize,
    end_offset: u64,
    sent_s: f64,
}

/// The scheduler's state for one connection.
#[derive(Debug, Default)]
pub(crate) struct Flow {
    flights: VecDeque<Flight>,
    /// The round trip without queueing.
    path_round_trip_s: f64,
    /// A lower bound of `path_round_trip_s` after a change of the path.
    changed_path: PathDelay,
    /// The part of the rate that the connection may use while it has a delay of its own.
    rate_limit: Option<f64>,
    /// For each class, the value of [`Scheduler::turn_count`] at its last turn.
    turns: [u64; TrafficClass::ALL.len()],
    /// Since when responses have waited, and no frame has been released.
    silent_since_s: Option<f64>,
    /// False if the last response was for a read of recent readings.
    pub is_reading_history: bool,
}

impl Flow {
    fn get_target_s(&self) -> f64 {
        compute_target_s(self.path_round_trip_s)
    }

    /// Returns the change of a rate for `flight`, whose round trip was `round_trip_s`.
    fn compute_rate_change(&self, flight: &Flight, round_trip_s: f64) -> f64 {
        let gain = (self.get_target_s() / round_trip_s.max(MIN_POLL_INTERVAL_S) - 1.0).min(1.0);
        gain * flight.byte_count as f64 / self.get_target_s()
    }

    /// Returns the part of the rate that the flights use.
    fn compute_load(&self) -> f64 {
        let byte_count: usize = self.flights.iter().map(|flight| flight.byte_count).sum();
        byte_count as f64 / self.get_target_s()
    }

    fn is_at_limit(&self) -> bool {
        (self.rate_limit).is_some_and(|limit| self.compute_load() >= limit)
    }
}

fn compute_target_s(path_round_trip_s: f64) -> f64 {
    1.25 * path_round_trip_s + TARGET_DELAY_S
}

/// Times are monotonic seconds from any origin.
pub struct Scheduler {
    /// The connections with queued or unacknowledged frames of a class that yields.
    active_ids: BTreeSet<u32>,
    rate: f64,
    /// No frame is released before this time, which spreads a window over the path's round trip.
    paced_until_s: f64,
    /// The released bytes of each class divided by its weight, and the value of the last turn.
    virtual_times: [f64; TrafficClass::ALL.len()],
    virtual_time: f64,
    turn_count: u64,
    class_turn_counts: [u64; TrafficClass::ALL.len()],
    polled_s: f64,
    /// True if the last poll left frames waiting for `rate`, which may grow only then.
    is_limited: bool,
    next_timeout_s: Option<f64>,
    /// When the peers' queueing delay was measured, and its value if enough of them are active.
    peer_delay: (f64, Option<f64>),
    /// By how much the paths to the peers have grown beyond their minimum round trips.
    peer_path_growth: PathDelay,
    coalescing: Coalescing,
    /// The bytes that the open connections had delivered to peers at the time of `peer_delay`.
    peer_delivered_bytes: u64,
    min_rate: f64,
}

impl Default for Scheduler {
    fn default() -> Self {
        Self {
            active_ids: BTreeSet::new(),
            rate: INITIAL_RATE,
            paced_until_s: 0.0,
            virtual_times: Default::default(),
            virtual_time: 0.0,
            turn_count: 0,
            class_turn_counts: Default::default(),
            polled_s: 0.0,
            is_limited: false,
            next_timeout_s: None,
            peer_delay: (f64::MIN, None),
            peer_path_growth: PathDelay::default(),
            coalescing: Coalescing::default(),
            peer_delivered_bytes: 0,
            min_rate: MIN_RATE,
        }
    }
}

impl Scheduler {
    /// Must follow each addition to the `queue` of the connection `id`.
    pub fn notify_output(&mut self, id: u32, queue: &mut SendQueue) {
        self.coalescing.hold_messages(id, queue);
        if list_yielding_classes(queue).next().is_some() {
            self.active_ids.insert(id);
            if !self.is_limited {
                self.next_timeout_s = Some(0.0);
            }
        }
    }

    /// Returns when to call [`Self::release_frames`], if any frames wait.
    pub fn get_next_timeout(&self) -> Option<f64> {
        let timeouts_s = [self.next_timeout_s, self.coalescing.next_timeout_s];
        timeouts_s.into_iter().flatten().reduce(f64::min)
    }

    /// Moves the frames that may be sent at `now_s` to their streams. Returns their connections.
    pub fn release_frames(&mut self, now_s: f64, connections: &mut impl Connections) -> Vec<u32> {
        let mut served_ids = self.coalescing.release_packets(now_s, connections);
        self.measure_peer_delay(now_s, connections);
        if self.next_timeout_s.is_none_or(|due_s| now_s < due_s) {
            return served_ids;
        }
        // The waiting classes of the connections that may send, each with its last turn.
        let mut waiting: Vec<(TrafficClass, u64, u32)> = Vec::new();
        let (mut load, mut poll_interval_s) = (0.0, f64::INFINITY);
        for id in std::mem::take(&mut self.active_ids) {
            let Some(()) = self.record_deliveries(now_s, connections, id) else {
                continue;
            };
            let queue = connections.get_queue(id);
            if report_progress(now_s, queue) {
                served_ids.push(id);
            }
            let (flow, has_frames) = (&queue.flow, list_yielding_classes(queue).next().is_some());
            let age_s = (flow.flights.front()).map_or(0.0, |flight| now_s - flight.sent_s);
            if age_s < flow.get_target_s() + STALL_DELAY_S {
                load += flow.compute_load();
                let classes = list_yielding_classes(queue).filter(|_| !flow.is_at_limit());
                waiting.extend(classes.map(|class| (class, flow.turns[class as usize], id)));
            }
            if has_frames || !flow.flights.is_empty() {
                self.active_ids.insert(id);
                poll_interval_s = poll_interval_s.min(flow.path_round_trip_s.max(age_s) / 8.0);
            }
        }
        poll_interval_s = poll_interval_s.clamp(MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S);
        self.paced_until_s = self.paced_until_s.max(now_s);
        while load < self.rate
            && self.paced_until_s < now_s + poll_interval_s
            && let Some(index) = self.choose_turn(&waiting)
        {
            let index = self.favor_connection(&waiting, index, connections);
            let (class, _, id) = waiting[index];
            let queue = connections.get_queue(id);
            load += self.serve_turn(now_s, class, queue);
            waiting[index].1 = self.turn_count;
            if queue.flow.is_at_limit() {
                waiting.retain(|(_, _, other)| *other != id);
            } else if queue.messages.count_class_bytes(class) == 0 {
                waiting.swap_remove(index);
            }
            served_ids.push(id);
        }
        (self.polled_s, self.is_limited) = (now_s, !waiting.is_empty());
        let has_frames =
            |id: &u32| (list_yielding_classes(connections.get_queue(*id)).next()).is_some();
        self.next_timeout_s =
            (self.active_ids.iter().any(has_frames)).then_some(now_s + poll_interval_s);
        served_ids
    }

    fn measure_peer_delay(&mut self, now_s: f64, connections: &mut impl Connections) {
        if now_s < self.peer_delay.0 + PEER_DELAY_INTERVAL_S {
            return;
        }
        let statistics = connections.list_peer_statistics();
        let delivered_bytes: u64 = statistics.iter().map(|peer| peer.delivered_bytes).sum();
        let previous_bytes = std::mem::replace(&mut self.peer_delivered_bytes, delivered_bytes);
        let link_rate =
            delivered_bytes.saturating_sub(previous_bytes) as f64 / (now_s - self.peer_delay.0);
        let medians_s = find_median_delays_s(&statistics);
        self.min_rate = MIN_RATE;
        let delay_s = medians_s.map(|(path_s, delay_s)| {
            let growth = &mut self.peer_path_growth;
            // At such a delay every delivery is late, so the rate falls until a queue is gone.
            let is_excessive =
                path_s + delay_s - growth.delay_s - PEER_DELAY_SLACK_S > compute_target_s(path_s);
            growth.record_sample(delay_s, now_s, is_excessive);
            let queue_delay_s = delay_s - growth.delay_s;
            (self.coalescing).record_delays((path_s, queue_delay_s), now_s);
            if queue_delay_s >= OVERLOAD_DELAY_S {
                // A byte in flight counts for the target round trip, and takes the present one.
                let slowdown = (path_s + delay_s) / compute_target_s(path_s);
                self.min_rate = MIN_RATE.max(RESERVED_SHARE * link_rate * slowdown);
            }
            queue_delay_s
        });
        self.peer_delay = (now_s, delay_s);
    }

    /// Adjusts the rate for the flights of `id` that have arrived. Returns `None` if it is closed.
    fn record_deliveries(
        &mut self,
        now_s: f64,
        connections: &mut impl Connections,
        id: u32,
    ) -> Option<()> {
        let (queue, statistics) = connections.poll_connection(id)?;
        let flow = &mut queue.flow;
        flow.path_round_trip_s =
            (flow.changed_path.delay_s).max(statistics.min_round_trip.as_secs_f64());
        // Nothing is polled while no frames wait, so a late observation is no late delivery.
        let delivered_s = now_s.min(self.polled_s + 2.0 * MAX_POLL_INTERVAL_S);
        while let Some(flight) =
            (flow.flights).pop_front_if(|flight| flight.end_offset <= statistics.delivered_bytes)
        {
            let mut round_trip_s = (delivered_s - flight.sent_s).max(MIN_POLL_INTERVAL_S);
            if delivered_s == now_s {
                let rate = self.rate.min(flow.rate_limit.unwrap_or(self.rate));
                let is_excessive = round_trip_s > flow.get_target_s() && rate < 2.0 * self.min_rate;
                (flow.changed_path).record_sample(round_trip_s, now_s, is_excessive);
            }
            let own_round_trip_s =
                (self.peer_delay.1).map_or(0.0, |delay_s| round_trip_s - delay_s);
            let own_change = flow.compute_rate_change(&flight, own_round_trip_s);
            let limit = self.rate.min(flow.rate_limit.unwrap_or(self.rate)) + own_change;
            flow.rate_limit = (limit < self.rate).then_some(limit.max(MIN_RATE));
            if own_change < 0.0 {
                continue;
            }
            // A reader that connects while the modem has a queue takes that queue for its path.
            if flight.class >= TrafficClass::ShortRead {
                let delay_s = self.peer_delay.1.unwrap_or(0.0) - PEER_DELAY_SLACK_S;
                round_trip_s = round_trip_s.max(flow.path_round_trip_s + delay_s.min(round_trip_s));
            }
            let change = flow.compute_rate_change(&flight, round_trip_s);
            if change < 0.0 || self.is_limited {
                self.rate = self.min_rate.max(self.rate + change);
            }
        }
        Some(())
    }

    /// Returns the index in `waiting` of the class that is furthest behind its share, and within
    /// it of the connection that has waited longest.
    fn choose_turn(&self, waiting: &[(TrafficClass, u64, u32)]) -> Option<usize> {
        (0..waiting.len()).min_by_key(|index| {
            let (class, turn, _) = waiting[*index];
            let start = self.virtual_times[class as usize].max(self.virtual_time);
            (start as u64, class, turn)
        })
    }

    /// Returns `index`, or the index of the connection that gets this turn of its class instead.
    ///
    /// The longest queue of [`TrafficClass::Bulk`] gets every other turn: a batch goes to all peers, so
    /// with equal turns one that has fallen behind would never catch up. Three of four turns of
    /// [`TrafficClass::LongRead`] go to a reader of recent readings if there is one, and among equals
    /// to the one that has asked for least.
    fn favor_connection(
        &mut self,
        waiting: &[(TrafficClass, u64, u32)],
        index: usize,
        connections: &mut impl Connections,
    ) -> usize {
        let class = waiting[index].0;
        self.class_turn_counts[class as usize] += 1;
        let rivals = (0..waiting.len()).filter(|index| waiting[*index].0 == class);
        let favored_index = match (class, self.class_turn_counts[class as usize] % 4) {
            (TrafficClass::Bulk, 1 | 3) => rivals.max_by_key(|index| {
                (connections.get_queue(waiting[*index].2).messages).count_class_bytes(class)
            }),
            (TrafficClass::LongRead, 1..) => rivals.min_by_key(|index| {
                let queue = connections.get_queue(waiting[*index].2);
                (queue.flow.is_reading_history, queue.count_total_bytes())
            }),
            _ => None,
        };
        favored_index.unwrap_or(index)
    }

    /// Releases one quantum of `class`, and returns the part of the rate that it uses.
    fn serve_turn(&mut self, now_s: f64, class: TrafficClass, queue: &mut SendQueue) -> f64 {
        let (byte_count, end_offset) =
            queue.release_frames(class, (self.rate * QUANTUM_S) as usize);
        let (flow, weight) = (&mut queue.flow, class.get_weight().unwrap_or(1));
        flow.silent_since_s = None;
        flow.flights.push_back(Flight {
            class,
            byte_count,
            end_offset,
            sent_s: now_s,
        });
        self.turn_count += 1;
        flow.turns[class as usize] = self.turn_count;
        let class_time = &mut self.virtual_times[class as usize];
        self.virtual_time = self.virtual_time.max(*class_time);
        *class_time = self.virtual_time + byte_count as f64 / f64::from(weight);
        let load = byte_count as f64 / flow.get_target_s();
        self.paced_until_s += load / self.rate * flow.path_round_trip_s;
        load
    }
}

/// Commits an empty frame if the responses of `queue` have waited for [`PROGRESS_INTERVAL_S`]. Returns whether it has.
fn report_progress(now_s: f64, queue: &mut SendQueue) -> bool {
    let has_responses = queue.messages.has_numbered_messages();
    let since_s = queue.flow.silent_since_s.unwrap_or(now_s);
    let is_due = has_responses && now_s >= since_s + PROGRESS_INTERVAL_S;
    queue.flow.silent_since_s = (has_responses && !is_due).then_some(since_s);
    if is_due {
        queue.push_progress_frame();
    }
    is_due
}

fn list_yielding_classes(queue: &SendQueue) -> impl Iterator<Item = TrafficClass> {
    (queue.messages.list_classes()).filter(|class| class.get_weight().is_some())
}
