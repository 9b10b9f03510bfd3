//! A model of a station's modem and of TCP, under the production [`Scheduler`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pastnet_notary::Output;
use pastnet_notary::message::get_traffic_class;
use pastnet_protocol::StationId;
use pastnet_transport::{
    Connections, MessageReader, RequestNumber, Scheduler, SendQueue, TcpStatistics,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::traffic::{PACKETS, READERS, Traffic};
use crate::scenario::Link;
use crate::schedule::Schedule;

/// The message bytes in a packet of 1,400 bytes.
const PACKET_PAYLOAD_BYTES: usize = 1_326;
/// IP, TCP and TLS headers, and three quarters of the acknowledgement of a packet in the other direction.
const PACKET_OVERHEAD_BYTES: usize = 113;
/// A lost packet is sent again after this many one-way delays, as by TCP's tail loss probe.
const RETRANSMISSION_DELAY_FACTOR: u64 = 4;
/// Above this queue length the transport closes a peer's connection.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// The modem of an overloaded uplink holds this much time's packets.
const MODEM_QUEUE_MS: u64 = 1_000;
/// The id of a connection is the peer's number, or this and the upper half of a reader's request ids.
const READER_FLAG: u32 = 1 << 31;
/// A reader's packets that arrive within this time cause one [`create_progress_output`].
const PROGRESS_INTERVAL_MS: u64 = 250;

/// Sends a packet of each connection in turn.
pub(super) struct Uplink {
    random: ChaCha8Rng,
    scheduler: Scheduler,
    sockets: Sockets,
    /// The connections that may have output.
    turns: VecDeque<u32>,
    /// The time at which the modem's queue is empty.
    idle_at_us: u64,
    /// Each with its connection, and the generation of that.
    in_flight: Schedule<(u32, u32, Output)>,
    pub traffic: Traffic,
}

#[derive(Default)]
struct Sockets {
    now_ms: u64,
    connections: BTreeMap<u32, Connection>,
    /// The round trip that a handshake would measure now.
    handshake_ms: u64,
}

#[derive(Default)]
struct Connection {
    /// Counts the resets.
    generation: u32,
    queue: SendQueue,
    receiver: MessageReader,
    /// The arrival time of the last packet, which later ones do not overtake.
    arrival_ms: u64,
    /// The time, the bytes and the round trip of each coming acknowledgement, in order of time.
    acknowledgements: VecDeque<(u64, usize, u64)>,
    statistics: Option<TcpStatistics>,
    /// When the last packet was sent.
    sent_ms: u64,
    /// The arrival time of the last output for a reader.
    reported_ms: u64,
}

impl Connection {
    fn update_statistics(&mut self, now_ms: u64, handshake_ms: u64) -> TcpStatistics {
        let statistics = self.statistics.get_or_insert(TcpStatistics {
            min_round_trip: Duration::from_millis(handshake_ms),
            round_trip: Duration::from_millis(handshake_ms),
            ..TcpStatistics::default()
        });
        while let Some((_, byte_count, round_trip_ms)) =
            (self.acknowledgements).pop_front_if(|entry| entry.0 <= now_ms)
        {
            let round_trip = Duration::from_millis(round_trip_ms);
            statistics.delivered_bytes += byte_count as u64;
            statistics.min_round_trip = statistics.min_round_trip.min(round_trip);
            statistics.round_trip = (7 * statistics.round_trip + round_trip) / 8;
        }
        statistics.idle_time = Duration::from_millis(now_ms.saturating_sub(self.sent_ms));
        *statistics
    }
}

impl Connections for Sockets {
    fn poll_connection(&mut self, id: u32) -> Option<(&mut SendQueue, TcpStatistics)> {
        let connection = self.connections.get_mut(&id)?;
        let statistics = connection.update_statistics(self.now_ms, self.handshake_ms);
        Some((&mut connection.queue, statistics))
    }

    fn get_queue(&mut self, id: u32) -> &mut SendQueue {
        &mut self.connections.entry(id).or_default().queue
    }

    fn list_peer_statistics(&mut self) -> Vec<TcpStatistics> {
        (self.connections.range_mut(..READER_FLAG))
            .map(|(_, connection)| connection.update_statistics(self.now_ms, self.handshake_ms))
            .collect()
    }
}

fn split_request_id(request_id: u64) -> (u32, RequestNumber) {
    (
        (request_id >> 32) as u32 | READER_FLAG,
        RequestNumber(request_id as u32),
    )
}

impl Uplink {
    pub fn new(random: ChaCha8Rng) -> Self {
        Self {
            random,
            scheduler: Scheduler::default(),
            sockets: Sockets::default(),
            turns: VecDeque::new(),
            idle_at_us: 0,
            in_flight: Schedule::default(),
            traffic: Traffic::default(),
        }
    }

    /// Queues a peer message or a response, and returns the peer whose queue is now too long.
    pub fn queue_output(&mut self, output: Output) -> Option<StationId> {
        let id = match output {
            Output::Peer { station, message } => {
                let queue = self.sockets.get_queue(station.0.into());
                if queue.count_bytes() > MAX_QUEUED_BYTES {
                    return Some(station);
                }
                queue.push_message(get_traffic_class(&message), &message);
                station.0.into()
            }
            Output::Response {
                request_id,
                message,
            } => {
                let (id, number) = split_request_id(request_id);
                self.sockets.get_queue(id).push_response(number, &message);
                id
            }
            _ => unreachable!("only peer messages and responses use the uplink"),
        };
        self.scheduler.notify_output(id, self.sockets.get_queue(id));
        self.add_turn(id);
        None
    }

    /// Returns true, and discards the response that it names, if `request_id` is a cancellation.
    pub fn handle_cancellation(&mut self, request_id: u64) -> bool {
        let (id, number) = split_request_id(request_id);
        let cancelled = number.get_cancelled();
        cancelled
            .inspect(|number| self.sockets.get_queue(id).cancel_response(*number))
            .is_some()
    }

    /// Discards every message for `peer` that has not arrived.
    pub fn reset_connection(&mut self, peer: StationId) {
        if let Some(connection) = self.sockets.connections.get_mut(&peer.0.into()) {
            *connection = Connection {
                generation: connection.generation + 1,
                ..Connection::default()
            };
            self.turns.retain(|id| *id != u32::from(peer.0));
        }
    }

    /// Sends the packets that `link` admits at `now_ms`, and returns a message that has arrived.
    /// `slowdown_ms` is the part of the link's delay that arises in the process, unseen by TCP.
    pub fn poll_arrival(&mut self, now_ms: u64, link: Link, slowdown_ms: u64) -> Option<Output> {
        let path_ms = 2 * (link.delay_ms - slowdown_ms);
        self.sockets.now_ms = now_ms;
        self.sockets.handshake_ms = path_ms + (self.idle_at_us / 1000).saturating_sub(now_ms);
        for id in (self.scheduler).release_frames(now_ms as f64 / 1000.0, &mut self.sockets) {
            self.add_turn(id);
        }
        while self.get_send_time_ms() <= now_ms
            && let Some(id) = self.turns.pop_front()
        {
            self.send_packet(id, link, path_ms);
            self.add_turn(id);
        }
        std::iter::from_fn(|| self.in_flight.pop_due(now_ms))
            .find(|(id, generation, _)| self.sockets.connections[id].generation == *generation)
            .map(|(_, _, output)| output)
    }

    /// Returns the time at which to call [`Self::poll_arrival`].
    pub fn get_next_timeout(&self) -> u64 {
        let send_ms = self.turns.front().map(|_| self.get_send_time_ms());
        let release_ms =
            (self.scheduler.get_next_timeout()).map(|due_s| (due_s * 1000.0) as u64 + 1);
        (send_ms.into_iter().chain(release_ms)).fold(self.in_flight.get_next_due_ms(), u64::min)
    }

    fn get_send_time_ms(&self) -> u64 {
        (self.idle_at_us / 1000).saturating_sub(MODEM_QUEUE_MS)
    }

    fn add_turn(&mut self, id: u32) {
        if self.sockets.get_queue(id).has_output() && !self.turns.contains(&id) {
            self.turns.push_back(id);
        }
    }

    fn send_packet(&mut self, id: u32, link: Link, path_ms: u64) {
        let now_ms = self.sockets.now_ms;
        let connection = self.sockets.connections.entry(id).or_default();
        connection.update_statistics(now_ms, self.sockets.handshake_ms);
        connection.sent_ms = now_ms;
        let stream = connection.queue.peek_stream();
        let payload_bytes = stream.len().min(PACKET_PAYLOAD_BYTES);
        connection.receiver.push_bytes(&stream[..payload_bytes]);
        connection
            .queue
            .advance_stream(payload_bytes, payload_bytes);

        let mut loss_count = 0;
        while link.loss > 0.0 && self.random.random_bool(link.loss) {
            loss_count += 1;
        }
        let bit_count = 8 * (payload_bytes + PACKET_OVERHEAD_BYTES) as u64 * (1 + loss_count);
        self.idle_at_us = self.idle_at_us.max(now_ms * 1000)
            + (link.uplink_kbit).map_or(0, |uplink_kbit| bit_count * 1000 / uplink_kbit);
        let delay_ms = link.delay_ms * (1 + RETRANSMISSION_DELAY_FACTOR * loss_count);
        connection.arrival_ms = connection.arrival_ms.max(self.idle_at_us / 1000 + delay_ms);

        // The packets behind a lost one are acknowledged selectively.
        let round_trip_ms = self.idle_at_us / 1000 - now_ms + path_ms;
        let due_ms =
            now_ms + round_trip_ms + RETRANSMISSION_DELAY_FACTOR * loss_count * path_ms / 2;
        let index = (connection.acknowledgements).partition_point(|entry| entry.0 <= due_ms);
        (connection.acknowledgements).insert(index, (due_ms, payload_bytes, round_trip_ms));
        match id & READER_FLAG {
            0 => (self.traffic).add_bytes(PACKETS, bit_count as usize / 8 - payload_bytes),
            _ => self.traffic.add_bytes(READERS, bit_count as usize / 8),
        }
        if id & READER_FLAG != 0
            && connection.arrival_ms >= connection.reported_ms + PROGRESS_INTERVAL_MS
        {
            connection.reported_ms = connection.arrival_ms;
            let progress = (id, connection.generation, create_progress_output(id));
            self.in_flight.push(connection.arrival_ms, progress);
        }
        while let Some(output) = pop_output(id, &mut connection.receiver) {
            if let Output::Peer { message, .. } = &output {
                self.traffic.add_message(message);
            }
            (self.in_flight).push(connection.arrival_ms, (id, connection.generation, output));
        }
    }
}

/// Returns an empty response to no request. The model passes on whole responses, and this stands for their bytes
/// in the reader's idle timeout.
fn create_progress_output(id: u32) -> Output {
    let number = RequestNumber::new(0, true).to_cancellation();
    Output::Response {
        request_id: u64::from(id ^ READER_FLAG) << 32 | u64::from(number.0),
        message: Vec::new(),
    }
}

fn pop_output(id: u32, receiver: &mut MessageReader) -> Option<Output> {
    const VALID_FRAMES: &str = "the send queue writes valid frames";
    if let Ok(station) = id.try_into().map(StationId) {
        let message = receiver.pop_message().expect(VALID_FRAMES)?.to_vec();
        return Some(Output::Peer { station, message });
    }
    let (number, message) = receiver.pop_numbered_message().expect(VALID_FRAMES)?;
    let request_id = u64::from(id ^ READER_FLAG) << 32 | u64::from(number.0);
    Some(Output::Response {
        request_id,
        message,
    })
}

#[cfg(test)]
mod tests {
    use pastnet_notary::message::{MESSAGE_VERSION, PeerMessage};
    use pastnet_protocol::TrafficClass;
    use rand::SeedableRng;
    use strum::VariantArray;

    use super::*;
    use crate::scenario::LinkProfile;

    const MESSAGE_BYTES: usize = 8_000;
    const DURATION_MS: u64 = 120_000;

    fn create_save_output() -> Output {
        Output::Peer {
            station: StationId(1),
            message: PeerMessage::Rejected { token: 1 }.encode(),
        }
    }

    fn create_response(connection: u64, is_follower: bool) -> Output {
        Output::Response {
            request_id: connection << 32 | u64::from(RequestNumber::new(0, is_follower).0),
            message: vec![0; MESSAGE_BYTES],
        }
    }

    fn is_progress(output: &Output) -> bool {
        matches!(output, Output::Response { message, .. } if message.is_empty())
    }

    fn create_bulk_output() -> Output {
        Output::Peer {
            station: StationId(2),
            message: vec![(TrafficClass::Bulk as u8) << 5 | MESSAGE_VERSION; MESSAGE_BYTES],
        }
    }

    /// Keeps eight copies of each of `sources` under way, and sends a save every second. Returns
    /// each source's share of `link`, and the median time by which a save exceeds its delay.
    fn saturate_uplink(link: Link, sources: &[Output]) -> (Vec<f64>, u64) {
        let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
        for output in sources.iter().cycle().take(8 * sources.len()) {
            uplink.queue_output(output.clone());
        }
        let (mut shares, mut delays_ms) = (vec![0.0; sources.len()], Vec::new());
        let capacity_bytes = link.uplink_kbit.unwrap() * DURATION_MS / 8;
        for now_ms in 0..DURATION_MS {
            if now_ms % 1000 == 0 {
                uplink.queue_output(create_save_output());
            }
            while let Some(output) = uplink.poll_arrival(now_ms, link, 0) {
                if let Some(index) = sources.iter().position(|source| *source == output) {
                    shares[index] += MESSAGE_BYTES as f64 / capacity_bytes as f64;
                    uplink.queue_output(output);
                } else if !is_progress(&output) {
                    delays_ms.push(now_ms - 1000 * delays_ms.len() as u64 - link.delay_ms);
                }
            }
        }
        delays_ms.sort_unstable();
        (shares, delays_ms[delays_ms.len() / 2])
    }

    #[test]
    fn follower_keeps_its_share_among_many_readers_and_saves_wait_little() {
        for link in LinkProfile::VARIANTS.iter().copied().map(Link::from) {
            for reader_count in [1, 10] {
                let mut sources = vec![create_response(0, true), create_bulk_output()];
                sources.extend((1..=reader_count).map(|number| create_response(number, false)));
                let (shares, delay_ms) = saturate_uplink(link, &sources);
                let context = format!("{link:?}: {shares:.3?}, {delay_ms} ms");
                assert!(shares.iter().sum::<f64>() > 0.75, "{context}");
                assert!(shares[0] > 0.3 && shares[1] > 0.2, "{context}");
                assert!(shares[2..].iter().all(|share| *share > 0.0), "{context}");
                assert!(delay_ms < 300 + link.delay_ms / 2, "{context}");
            }
        }
    }

    #[test]
    fn peer_that_is_behind_in_the_bulk_class_catches_up_and_starves_no_other() {
        let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
        let message = vec![(TrafficClass::Bulk as u8) << 5 | MESSAGE_VERSION; 1000];
        for (station, count) in [(1, 900), (2, 300), (3, 300)] {
            for _ in 0..count {
                let (station, message) = (StationId(station), message.clone());
                uplink.queue_output(Output::Peer { station, message });
            }
        }
        let mut counts = [0; 4];
        for now_ms in 0..20_000 {
            if let Some(Output::Peer { station, .. }) =
                uplink.poll_arrival(now_ms, LinkProfile::Narrow.into(), 0)
            {
                counts[usize::from(station.0)] += 1;
            }
        }
        assert!(
            counts[1] > 3 * counts[2] / 2 && counts[2].min(counts[3]) > counts[1] / 5,
            "{counts:?}"
        );
    }

    #[test]
    fn light_or_recent_reader_waits_neither_for_other_readers_nor_for_a_catch_up() {
        let measure_read_ms = |rivals: &[Output], copy_count: usize, is_recent: bool| {
            let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
            for output in rivals.iter().cycle().take(copy_count * rivals.len()) {
                uplink.queue_output(output.clone());
            }
            let response = Output::Response {
                request_id: RequestNumber::new(0, false)
                    .with_recency(is_recent)
                    .0
                    .into(),
                message: vec![0; MESSAGE_BYTES],
            };
            (0..5).for_each(|_| assert_eq!(uplink.queue_output(response.clone()), None));
            let is_delivered = |now_ms: &u64| {
                std::iter::from_fn(|| uplink.poll_arrival(*now_ms, LinkProfile::Narrow.into(), 0))
                    .fold(false, |is_found, output| is_found | (output == response))
            };
            (0..DURATION_MS).filter(is_delivered).nth(4).unwrap()
        };
        let alone_ms = measure_read_ms(&[], 0, false);
        let readers = Vec::from_iter((1..=12).map(|number| create_response(number, false)));
        // Equal turns would give factors of 13 and 65.
        assert!(measure_read_ms(&readers, 100, false) < 2 * alone_ms);
        assert!(measure_read_ms(&readers, 4, true) < 2 * alone_ms);
        assert!(measure_read_ms(&[create_bulk_output()], 100, false) < 6 * alone_ms);
    }

    #[test]
    fn reader_behind_a_saturated_uplink_sees_progress_within_its_idle_timeout() {
        let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
        let readers = (1..=100).map(|number| create_response(number, false));
        for output in readers.chain(std::iter::repeat_n(create_response(0, true), 500)) {
            uplink.queue_output(output);
        }
        let mut times_ms = vec![0];
        for now_ms in 0..60_000 {
            while let Some(output) = uplink.poll_arrival(now_ms, LinkProfile::Narrow.into(), 0) {
                if matches!(output, Output::Response { request_id, .. } if request_id >> 32 == 50) {
                    times_ms.push(now_ms);
                }
            }
        }
        times_ms.push(60_000);
        assert!(
            times_ms.windows(2).all(|pair| pair[1] - pair[0] < 5000),
            "{times_ms:?}"
        );
    }

    #[test]
    fn rate_recovers_when_the_path_becomes_longer() {
        let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
        (0..1000).for_each(|_| assert_eq!(uplink.queue_output(create_response(0, true)), None));
        let mut count_arrivals = |times_ms: std::ops::Range<u64>, profile: LinkProfile| {
            let arrivals =
                times_ms.filter_map(|now_ms| uplink.poll_arrival(now_ms, profile.into(), 0));
            arrivals.filter(|output| !is_progress(output)).count()
        };
        count_arrivals(0..10_000, LinkProfile::Cellular);
        count_arrivals(10_000..50_000, LinkProfile::Satellite);
        let byte_count = MESSAGE_BYTES * count_arrivals(50_000..60_000, LinkProfile::Satellite);
        assert!(byte_count > 400_000, "{byte_count}");
    }

    /// A member that sends a save to each of six peers every second.
    struct Member {
        uplink: Uplink,
        now_ms: u64,
        /// Added to the acknowledgements of peer 2, except during every fifth second.
        acknowledgement_delay_ms: u64,
    }

    impl Member {
        fn new(acknowledgement_delay_ms: u64) -> Self {
            Self {
                uplink: Uplink::new(ChaCha8Rng::seed_from_u64(0)),
                now_ms: 0,
                acknowledgement_delay_ms,
            }
        }

        /// Keeps each of `sources` busy for `duration_ms`, and returns the first one's share of the link.
        fn run(&mut self, profile: LinkProfile, duration_ms: u64, sources: &[Output]) -> f64 {
            let (link, mut byte_count) = (Link::from(profile), 0);
            for output in sources.iter().cycle().take(16 * sources.len()) {
                self.uplink.queue_output(output.clone());
            }
            for now_ms in self.now_ms..self.now_ms + duration_ms {
                for station in (1..=6).filter(|_| now_ms % 1000 == 0).map(StationId) {
                    let message = PeerMessage::Rejected { token: 1 }.encode();
                    self.uplink.queue_output(Output::Peer { station, message });
                }
                while let Some(output) = self.uplink.poll_arrival(now_ms, link, 0) {
                    if let Some(index) = sources.iter().position(|source| *source == output) {
                        byte_count += MESSAGE_BYTES * usize::from(index == 0);
                        self.uplink.queue_output(output);
                    }
                }
                let delay_ms = self.acknowledgement_delay_ms * u64::from(now_ms % 5000 >= 1000);
                let connection = self.uplink.sockets.connections.get_mut(&2).unwrap();
                for (due_ms, _, round_trip_ms) in &mut connection.acknowledgements {
                    if *round_trip_ms < delay_ms {
                        (*due_ms, *round_trip_ms) = (*due_ms + delay_ms, *round_trip_ms + delay_ms);
                    }
                }
            }
            self.now_ms += duration_ms;
            byte_count as f64 / (link.uplink_kbit.unwrap() * duration_ms / 8) as f64
        }
    }

    #[test]
    fn new_reader_gets_the_link_after_the_paths_to_the_peers_have_grown() {
        let mut member = Member::new(0);
        member.run(LinkProfile::Cellular, 10_000, &[]);
        member.run(LinkProfile::Satellite, 60_000, &[]);
        let share = member.run(LinkProfile::Satellite, 60_000, &[create_response(0, false)]);
        assert!(share > 0.55, "{share}");
    }

    #[test]
    fn peer_that_delays_its_acknowledgements_does_not_slow_a_reader() {
        let sources = [create_response(0, false), create_bulk_output()];
        for profile in [LinkProfile::Cellular, LinkProfile::Narrow] {
            let measure_share = |delay_ms| Member::new(delay_ms).run(profile, 60_000, &sources);
            let (expected, shares) = (measure_share(0), [400, 600, 900].map(measure_share));
            assert!(
                shares.iter().all(|share| *share > 0.9 * expected),
                "{profile:?}: {shares:?} against {expected}"
            );
        }
    }

    #[test]
    fn short_messages_share_packets_only_on_an_uplink_that_queues() {
        // Returns the bytes per message, and the queueing of the last one.
        let send_messages = |profile: LinkProfile| {
            let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
            let (mut link, mut arrival_count, mut arrival_ms) = (Link::from(profile), 0, 0);
            link.loss = 0.0;
            for now_ms in 0..25_000 {
                for station in (1..=6).filter(|_| now_ms % 20 == 0 && now_ms <= 20_000) {
                    let message = PeerMessage::Rejected { token: 1 }.encode();
                    let station = StationId(station);
                    uplink.queue_output(Output::Peer { station, message });
                }
                while uplink.poll_arrival(now_ms, link, 0).is_some() {
                    (arrival_count, arrival_ms) = (arrival_count + 1, now_ms);
                }
            }
            assert_eq!(arrival_count, 6006);
            uplink.traffic.reading_count = arrival_count;
            let byte_count = uplink.traffic.get_bytes_per_reading() as usize;
            (byte_count, arrival_ms - 20_000 - link.delay_ms)
        };
        let (byte_count, delay_ms) = send_messages(LinkProfile::Cellular);
        assert!(byte_count > PACKET_OVERHEAD_BYTES && delay_ms < 10);
        let (byte_count, delay_ms) = send_messages(LinkProfile::Narrow);
        assert!(
            byte_count < PACKET_OVERHEAD_BYTES / 3 && delay_ms < 300,
            "{byte_count} B, {delay_ms} ms"
        );
    }

    #[test]
    fn follower_keeps_a_share_of_a_link_that_saves_alone_would_fill() {
        let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
        (0..200).for_each(|_| assert_eq!(uplink.queue_output(create_response(0, true)), None));
        let mut response_count = 0;
        for now_ms in 0..DURATION_MS {
            for station in (1..=6).filter(|_| now_ms % 200 == 0).map(StationId) {
                let message = vec![MESSAGE_VERSION; 1000];
                uplink.queue_output(Output::Peer { station, message });
            }
            while let Some(output) = uplink.poll_arrival(now_ms, LinkProfile::Narrow.into(), 0) {
                response_count += usize::from(output == create_response(0, true));
            }
        }
        let share = (response_count * MESSAGE_BYTES) as f64 / (32 * DURATION_MS) as f64;
        assert!(share > 0.1, "{share}");
    }

    #[test]
    fn reset_discards_only_the_earlier_messages_of_its_peer() {
        let mut uplink = Uplink::new(ChaCha8Rng::seed_from_u64(0));
        let link = LinkProfile::Narrow.into();
        uplink.queue_output(create_response(0, false));
        uplink.queue_output(create_save_output());
        assert_eq!(uplink.poll_arrival(0, link, 0), None);
        uplink.reset_connection(StationId(1));
        uplink.queue_output(create_save_output());
        let arrivals = (1..10_000).filter_map(|now_ms| uplink.poll_arrival(now_ms, link, 0));
        assert_eq!(arrivals.filter(|output| !is_progress(output)).count(), 2);
    }
}
