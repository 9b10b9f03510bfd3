//! The reconciler with a set of numbers, without a store, a node or a network.

use std::collections::BTreeSet;

use super::reconciler::*;
use super::{SetKind, SyncBody};
use crate::Result;
use crate::message::{decode_value, encode_value};

/// A number's key is a quarter of it, so that buckets and pages end within ties.
struct NumberSet;
type Numbers = BTreeSet<u64>;

impl ItemSet<Numbers> for NumberSet {
    fn get_limits(&self, _: &Numbers) -> Limits {
        Limits::new(64, 100, 0)
    }

    fn list_ids(
        &mut self,
        numbers: &Numbers,
        _: &[u8],
        from_key: u64,
        _: Option<Peer>,
    ) -> Result<Vec<(u64, Id)>> {
        let ids = numbers
            .iter()
            .map(|number| (number / 4, encode_value(number)));
        Ok(ids.filter(|(key, _)| *key >= from_key).collect())
    }

    fn is_needed(&self, numbers: &Numbers, id: &[u8]) -> Result<bool> {
        Ok(decode_value(id).is_some_and(|number| !numbers.contains(&number)))
    }

    fn read_item(&self, _: &mut Numbers, id: &[u8], _: &[u8]) -> Result<Vec<u8>> {
        Ok(id.to_vec())
    }

    fn store_item(
        &mut self,
        numbers: &mut Numbers,
        _: Peer,
        _: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        numbers.extend(decode_value::<u64>(item));
        Ok(Outcome::Finished)
    }
}

/// One reconciler, and the numbers of its owner and of two peers.
struct TestStation {
    reconciler: Reconciler,
    own: Numbers,
    peers: [Numbers; 2],
    listed_bytes: usize,
    requested_counts: [usize; 2],
}

impl TestStation {
    fn start(own: Numbers, peers: [Numbers; 2]) -> Self {
        let mut reconciler = Reconciler::new(SetKind::Blocks, 0);
        (0..2).for_each(|peer| reconciler.start_pass(peer, Vec::new()));
        let (listed_bytes, requested_counts) = (0, [0; 2]);
        Self {
            reconciler,
            own,
            peers,
            listed_bytes,
            requested_counts,
        }
    }

    /// Exchanges messages until none is left. `rewrite_items` changes or drops the items of peer 0.
    fn run(&mut self, now_ms: u64, rewrite_items: fn(SyncBody) -> Option<SyncBody>) {
        loop {
            (self
                .reconciler
                .request_items((&NumberSet, &self.own), &[0, 1], (now_ms, 0)))
            .unwrap();
            (self
                .reconciler
                .request_ids((&mut NumberSet, &self.own), &[0, 1], now_ms))
            .unwrap();
            let requests = std::mem::take(&mut self.reconciler.outbox);
            if requests.is_empty() {
                return;
            }
            for (peer, request) in requests {
                let (mut responder, index) =
                    (Reconciler::new(SetKind::Blocks, 1), usize::from(peer));
                self.requested_counts[index] += request.body.list_requests().count();
                (responder.handle_message(
                    (&mut NumberSet, &mut self.peers[index]),
                    (9, &request),
                    (0, 0),
                ))
                .unwrap();
                let mut answer = responder.outbox.remove(0).1;
                match &answer.body {
                    SyncBody::Ids { ids, .. } => self.listed_bytes += ids.len(),
                    _ if peer != 0 => {}
                    body => match rewrite_items(body.clone()) {
                        Some(body) => answer.body = body,
                        None => continue,
                    },
                }
                (self.reconciler.handle_message(
                    (&mut NumberSet, &mut self.own),
                    (peer, &answer),
                    (now_ms, 0),
                ))
                .unwrap();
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
            station.own == expected && (0..2).all(|peer| station.reconciler.is_synchronized(peer))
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
        station.own == all && station.listed_bytes <= 2 * 70 * 4,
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
    assert_eq!((station.own.len(), station.requested_counts), (0, [50, 0]));
    station.run(1000, |_| None);
    assert_eq!((&station.own, station.requested_counts), (&all, [50, 50]));
    assert_eq!(
        [0, 1].map(|peer| station.reconciler.is_synchronized(peer)),
        [false, true]
    );
    assert_eq!(station.reconciler.run_maintenance(120_000), [0; 0]);
    assert_eq!(station.reconciler.run_maintenance(120_001), [0]);
}

#[test]
fn empty_answer_causes_no_further_request() {
    let mut station =
        TestStation::start(Numbers::new(), [Numbers::from_iter(0..500), Numbers::new()]);
    station.run(0, |_| Some(SyncBody::from_items([[]; 0])));
    assert_eq!(station.requested_counts, [500, 0]);
}
