//! Limits the rate of short packets on each connection to a peer. A packet has over 100 bytes of headers, and
//! most messages are shorter. See `journal/overload-queues.md`.

use std::collections::BTreeSet;

use crate::{Connections, SendQueue};

/// The mean time between the short packets of one connection, and the longest delay of a message.
const PACKET_INTERVAL_S: f64 = 0.25;
/// Messages are held only within [`ENABLED_PERIOD_S`] after the uplink has had a queue this long.
const MIN_QUEUE_DELAY_S: f64 = 0.1;
const ENABLED_PERIOD_S: f64 = 60.0;
/// With a shorter round trip to the peers, such a delay is more likely a busy processor's.
const MIN_PATH_S: f64 = 0.05;
/// The further short packets that a connection may send at once after a pause.
const BURST_PACKET_COUNT: f64 = 4.0;
/// This many queued bytes fill a packet.
const FULL_PACKET_BYTES: usize = 1200;

#[derive(Default)]
pub(crate) struct Coalescing {
    is_enabled: bool,
    enabled_until_s: f64,
    /// The connections whose [`SendQueue::is_held`] was set.
    held_ids: BTreeSet<u32>,
    pub next_timeout_s: Option<f64>,
}

impl Coalescing {
    /// Records the medians of the peers' round trips without queueing, and of their queueing.
    pub fn record_delays(&mut self, (path_s, queue_delay_s): (f64, f64), now_s: f64) {
        if path_s >= MIN_PATH_S && queue_delay_s >= MIN_QUEUE_DELAY_S {
            self.enabled_until_s = now_s + ENABLED_PERIOD_S;
        }
        self.is_enabled = now_s < self.enabled_until_s;
    }

    /// Holds the new messages of the classes that never yield, at least until [`Self::release_packets`].
    pub fn hold_messages(&mut self, id: u32, queue: &mut SendQueue) {
        if self.is_enabled
            && let byte_count @ 1.. = queue.count_urgent_bytes()
            && (!std::mem::replace(&mut queue.is_held, true) || byte_count >= FULL_PACKET_BYTES)
        {
            self.held_ids.insert(id);
            self.next_timeout_s = Some(0.0);
        }
    }

    /// Returns the connections whose held messages may now be sent.
    pub fn release_packets(&mut self, now_s: f64, connections: &mut impl Connections) -> Vec<u32> {
        if self.next_timeout_s.take_if(|it| *it <= now_s).is_none() {
            return Vec::new();
        }
        let is_released = |id: &u32| {
            let Some((queue, _)) = (connections.poll_connection(*id)).filter(|it| it.0.is_held)
            else {
                return true;
            };
            let due_s = (queue.next_packet_s).max(now_s - BURST_PACKET_COUNT * PACKET_INTERVAL_S);
            if due_s <= now_s {
                (queue.next_packet_s, queue.is_held) = (due_s + PACKET_INTERVAL_S, false);
            } else if queue.count_urgent_bytes() >= FULL_PACKET_BYTES {
                queue.is_held = false;
            } else {
                self.next_timeout_s = Some(due_s.min(self.next_timeout_s.unwrap_or(due_s)));
            }
            !queue.is_held
        };
        Vec::from_iter(self.held_ids.extract_if(.., is_released))
    }
}
