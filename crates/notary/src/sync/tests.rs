//! The reconciler with a set of numbers, and the classes of answers, without a node or a network.

use pastnet_evidence::SlotId;

use std::collections::BTreeSet;

use super::SyncBody;
use super::reconciler::*;
use crate::Result;
use crate::message::{decode_value, encode_value};

/// A number's key is a quarter of it, so that buckets and pages end within ties.
#[derive(Default)]
struct NumberSet;
type Numbers = BTreeSet<u64>;

#[derive(Default)]
struct TestIo {
    numbers: Numbers,
    now_ms: u64,
    outbox: Vec<(Peer, SyncMessage)>,
}

impl SyncIo for TestIo {
    fn get_now_ms(&self) -> u64 {
        self.now_ms
    }

    fn get_incarnation(&self) -> u32 {
        0
    }

    fn send(&mut self, peer: Peer, message: SyncMessage) {
        self.outbox.push((peer, message));
    }
}

impl ItemSet for NumberSet {
    type Io<'a> = TestIo;
    type Id = u64;
    const KIND: SetKind = SetKind::Blocks;
    const BUCKET_IDS: usize = 64;
    const REQUEST_IDS: usize = 100;
    const ITEM_BYTES: usize = 0;

    fn list_ids(&mut self, io: &TestIo, _: &Query) -> Result<Listing<Self>> {
        Ok(io.numbers.iter().map(|id| (id / 4, *id)).collect())
    }

    fn is_needed(&self, io: &TestIo, id: u64) -> Result<bool> {
        Ok(!io.numbers.contains(&id))
    }

    fn read_item(_: &mut TestIo, id: u64, _: &[u8]) -> Result<Vec<u8>> {
        Ok(encode_value(&id))
    }

    fn store_item(&mut self, io: &mut TestIo, reply: Reply<'_, Self>) -> Result<Outcome> {
        io.numbers.extend(decode_value::<u64>(reply.item));
        Ok(Outcome::Finished)
    }
}

/// One reconciler, and the numbers of its owner and of two peers.
struct TestStation {
    reconciler: Reconciler<NumberSet>,
    own: TestIo,
    peers: [TestIo; 2],
    listed_bytes: usize,
    requested_counts: [usize; 2],
}

impl TestStation {
    fn start(own: Numbers, peers: [Numbers; 2]) -> Self {
        let mut reconciler = Reconciler::default();
        (0..2).for_each(|peer| reconciler.start_pass(peer, &()));
        let create_io = |numbers| TestIo {
            numbers,
            ..TestIo::default()
        };
        Self {
            reconciler,
            own: create_io(own),
            peers: peers.map(create_io),
            listed_bytes: 0,
            requested_counts: [0; 2],
        }
    }

    /// Exchanges messages until none is left. `rewrite_items` changes or drops the items of peer 0.
    fn run(&mut self, now_ms: u64, rewrite_items: fn(SyncBody) -> Option<SyncBody>) {
        self.own.now_ms = now_ms;
        loop {
            (self.reconciler.send_requests(&mut self.own, &[0, 1])).unwrap();
            let requests = std::mem::take(&mut self.own.outbox);
            if requests.is_empty() {
                return;
            }
            for (peer, request) in requests {
                let io = &mut self.peers[usize::from(peer)];
                self.requested_counts[usize::from(peer)] += request.body.list_requests().count();
                (Reconciler::<NumberSet>::default().handle_message(io, 9, &request)).unwrap();
                let mut answer = io.outbox.remove(0).1;
                match &answer.body {
                    SyncBody::Ids { ids, .. } => self.listed_bytes += ids.len(),
                    _ if peer != 0 => {}
                    body => match rewrite_items(body.clone()) {
                        Some(body) => answer.body = body,
                        None => continue,
                    },
                }
                (self.reconciler.handle_message(&mut self.own, peer, &answer)).unwrap();
            }
        }
    }
}

#[test]
fn each_missing_item_is_requested_once_whatever_the_sizes_of_the_sets() {
    let list_multiples =
        |step: u64, count: u64| Numbers::from_iter((0..count).map(|number| number * step));
    for (own_count, peer_count) in [
        (0, 0),
        (0, 30_000),
        (30_000, 10),
        (20_000, 20_000),
        (17, 16),
    ] {
        let (own, mut peers) = (
            list_multiples(3, own_count),
            [1, 2].map(|step| list_multiples(step, peer_count)),
        );
        peers[1].insert(u64::MAX);
        let expected = &(&own | &peers[0]) | &peers[1];
        let mut station = TestStation::start(own.clone(), peers);
        station.run(0, Some);
        assert!(
            station.own.numbers == expected
                && (0..2).all(|peer| station.reconciler.is_synchronized(peer))
        );
        assert_eq!(
            station.requested_counts.iter().sum::<usize>(),
            expected.len() - own.len()
        );
    }
}

#[test]
fn only_the_bucket_of_a_missing_item_is_listed() {
    let all = Numbers::from_iter(100_000..130_000);
    let mut station =
        TestStation::start(&all - &Numbers::from([112_345]), [all.clone(), all.clone()]);
    station.run(0, Some);
    assert!(
        station.own.numbers == all && station.listed_bytes <= 2 * 70 * 4,
        "{}",
        station.listed_bytes
    );
}

#[test]
fn silent_peer_delays_its_items_until_their_deadline_and_then_stalls() {
    let all = Numbers::from_iter(0..50);
    let mut station = TestStation::start(Numbers::new(), [all.clone(), all.clone()]);
    station.run(0, |_| None);
    station.run(999, |_| None);
    assert_eq!(
        (station.own.numbers.len(), station.requested_counts),
        (0, [50, 0])
    );
    station.run(1000, |_| None);
    assert_eq!(
        (&station.own.numbers, station.requested_counts),
        (&all, [50, 50])
    );
    assert_eq!(
        [0, 1].map(|peer| station.reconciler.is_synchronized(peer)),
        [false, true]
    );
    assert_eq!(station.reconciler.find_stalled_peers(120_000), [0; 0]);
    assert_eq!(station.reconciler.find_stalled_peers(120_001), [0]);
}

#[test]
fn empty_answer_causes_no_further_request() {
    let mut station =
        TestStation::start(Numbers::new(), [Numbers::from_iter(0..500), Numbers::new()]);
    station.run(0, |_| Some(SyncBody::from_items([[]; 0])));
    assert_eq!(station.requested_counts, [500, 0]);
}

#[test]
fn long_testimony_answer_leaves_the_class_of_requests_during_a_catch_up() {
    use pastnet_deployment::{DeploymentSpec, provision};
    use pastnet_protocol::TrafficClass::{Bulk, Records, Repair};
    use rand::SeedableRng;

    use crate::context::Actions;
    use crate::message::{PeerMessage, get_traffic_class};
    use crate::test_support::{Environment, START_MS};

    let spec = DeploymentSpec::generate_with_classes(7, &[Default::default()]);
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let provisioned = provision(&spec, &mut random, START_MS).unwrap();
    let (environment, mut store) = Environment::open(&provisioned, SlotId(0));
    let mut context = environment.create_context(0);
    for (is_caught_up, body, expected) in [
        (false, SyncBody::Items(vec![0; CHUNK_BYTES]), Bulk),
        (false, SyncBody::Get(vec![0; CHUNK_BYTES]), Records),
        (true, SyncBody::Items(vec![0; CHUNK_BYTES]), Repair),
    ] {
        context.is_caught_up = is_caught_up;
        let (set, mut actions) = (SetKind::Testimony, Actions::new(environment.membership));
        let message = SyncMessage {
            set,
            token: 0,
            body,
        };
        crate::context::SlotIo::new(&context, &mut store, &mut actions).send(1, message);
        let (_, bytes) = &actions.messages[0];
        assert_eq!(get_traffic_class(bytes), expected);
        assert!(PeerMessage::decode(bytes).is_some());
    }
}
