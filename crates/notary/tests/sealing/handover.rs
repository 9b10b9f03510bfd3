//! A slot vouches for one branch of a fork, whoever holds it. The operator's procedure runs on real nodes.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use pastnet_admin::{NewStation, OperatorEnvironment, Procedure, ReplacementOptions};
use pastnet_deployment::{Change, ChangeBuilder};
use pastnet_evidence::read::{HeldTestimony, Request, Response, SegmentId};
use pastnet_evidence::{
    Excerpt, Hash, IndexSpan, KEY_PERIOD_MS, MerkleTree, Record, Registry, Signature, Statement,
    StatementKind, encode_leaf_entries, hash_leaf, list_leaf_entries,
};
use pastnet_protocol::{CellId, SensorId, SlotKeys, StationId, get_time_period};
use pastnet_storage::Segment;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::captured::{MISSING_VALUE, SENSOR, sign_forged_readings};
use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::known_issues::send_forged_reading;
use crate::rekey::{add_stations, publish_change};
use crate::replacement::{put_records, write_back};
use crate::{INTERVAL_MS, create_succession, start_cell, start_change};

const PREDECESSOR: usize = 0;
const FIRST_SIGNERS: [usize; 2] = [1, 2];
const CAPTURED: [usize; 2] = [5, 6];
const SUCCESSOR: usize = STATION_COUNT;
const FIRST_BRANCH_INDEX: u32 = 1_000_000;

/// What the captured members add to their answers.
#[derive(Default)]
struct Claims {
    statements: Vec<(Statement, Signature)>,
    delivered: Vec<HeldTestimony>,
    lister_count: usize,
}

struct Operator<'a> {
    cell: RefCell<&'a mut TestCell>,
    claims: Claims,
    queued: RefCell<Vec<Record>>,
}

impl OperatorEnvironment for Operator<'_> {
    fn get_time_ms(&self) -> u64 {
        self.cell.borrow().now_ms
    }

    async fn sleep(&self, duration_ms: u64) {
        self.cell.borrow_mut().run_for(duration_ms);
    }

    async fn send_request(&self, station: StationId, request: &Request) -> Result<Response> {
        let (mut cell, index) = (self.cell.borrow_mut(), usize::from(station.0));
        ensure!(cell.stations[index].node.is_some(), "connection refused");
        let mut response = cell.send_request(index, request);
        match &mut response {
            _ if !CAPTURED[..self.claims.lister_count].contains(&index) => {}
            Response::Statements { statements, .. } => {
                statements.extend(self.claims.statements.clone())
            }
            Response::Testimony { entries, .. } => entries.extend(self.claims.delivered.clone()),
            _ => {}
        }
        Ok(response)
    }

    fn get_registry(&self) -> Arc<Registry> {
        Arc::new(self.cell.borrow().provisioned.registry.clone())
    }

    async fn refresh_registry(&self, _: &[CellId]) -> Result<()> {
        Ok(())
    }

    fn insert_records(&self, records: Vec<Record>) {
        (self.cell.borrow_mut().provisioned.registry).insert_valid(records);
    }

    fn get_lease_holder(&self) -> Hash {
        Hash::default()
    }

    fn start_change(&self) -> Result<ChangeBuilder> {
        Ok(start_change(&self.cell.borrow()))
    }

    fn commit_change(&self, change: Change) -> Result<()> {
        let records = add_stations(&mut self.cell.borrow_mut(), change);
        self.queued.borrow_mut().extend(records);
        Ok(())
    }

    async fn publish_changes(&self, _: &[CellId]) -> Result<()> {
        let records = self.queued.take();
        put_records(&mut self.cell.borrow_mut(), 1..STATION_COUNT, &records);
        Ok(())
    }
}

fn replace_predecessor(cell: &mut TestCell, claims: Claims) {
    cell.stations[PREDECESSOR].node = None;
    let station = cell.provisioned.registry.get_station(StationId(0)).unwrap();
    let (new_station, issuer) = (
        NewStation::in_place(&station.name),
        cell.provisioned.issuer.clone(),
    );
    let mut procedure = Procedure {
        environment: &Operator {
            cell: RefCell::new(cell),
            claims,
            queued: RefCell::default(),
        },
        issuer: &issuer,
        rng: ChaCha8Rng::seed_from_u64(1),
        reason: "test",
    };
    let options = ReplacementOptions {
        timeout: Duration::from_secs(10),
        skips_wait: true,
    };
    futures::executor::block_on(procedure.replace_station(&new_station, options)).unwrap();
    cell.restart(SUCCESSOR);
    cell.run_for(2 * INTERVAL_MS);
}

/// Returns keys of [`SENSOR`] with which a thief's witnesses are invalid for the stations `excluded`.
fn derive_thief_keys(cell: &TestCell, excluded: &[usize]) -> Vec<SlotKeys> {
    let (issuer, registry) = (&cell.provisioned.issuer, &cell.provisioned.registry);
    let (secrets, _) = issuer.derive_cell_secrets(registry, CELL).unwrap();
    let time_period = get_time_period(cell.now_ms).unwrap();
    let derive_keys = |(slot, secret): (usize, &pastnet_protocol::SlotSecret)| {
        let mut keys = secret.derive_slot_keys(SENSOR, time_period);
        keys.index_chain[0] ^= u8::from(excluded.contains(&cell.find_holder(slot)));
        keys
    };
    secrets.iter().enumerate().map(derive_keys).collect()
}

/// Returns whether the station `holder` has sealed a reading of [`SENSOR`] at `index`.
fn is_sealed(cell: &TestCell, holder: usize, index: u32) -> bool {
    (cell.read_segments(holder, true)).contains_key(&(SENSOR, index))
}

/// The predecessor's testimony for the first branch and for another sensor, with the other four slots' for that branch.
struct HiddenCertificate {
    fork_leaf: Excerpt,
    other_leaf: Excerpt,
    others: Vec<Excerpt>,
}

impl HiddenCertificate {
    fn sign(cell: &TestCell) -> Self {
        let (indices, time_s) = (
            FIRST_BRANCH_INDEX..FIRST_BRANCH_INDEX + 1,
            (cell.now_ms / 1000) as u32,
        );
        let sign_branch =
            |signer| sign_forged_readings(cell, signer, indices.clone(), MISSING_VALUE, time_s);
        let others = Vec::from_iter(FIRST_SIGNERS.into_iter().chain(CAPTURED).map(sign_branch));
        let other_leaf =
            encode_leaf_entries(SensorId::new(CELL, 1), list_leaf_entries(&others[0].leaf));
        let leaves = [others[0].leaf.clone(), other_leaf];
        let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|it| hash_leaf(it)).collect());
        let statement = Statement::from_tree(StatementKind::Testimony, CELL, &tree);
        let [fork_leaf, other_leaf] = [0, 1].map(|index| Excerpt {
            statement,
            signatures: vec![cell.sign_statement(PREDECESSOR, &statement)],
            leaf_index: index as u32,
            leaf: leaves[index].clone(),
            proof: tree.prove(index),
        });
        Self {
            fork_leaf,
            other_leaf,
            others,
        }
    }

    fn create_claims(&self, lister_count: usize) -> Claims {
        let excerpt = &self.fork_leaf;
        Claims {
            statements: vec![(excerpt.statement, excerpt.signatures[0].clone())],
            delivered: Vec::new(),
            lister_count,
        }
    }
}

/// Hides the first branch's certificate, replaces the predecessor with the captured members' claims from
/// `prepare`, sends the second branch, and reveals the first. Returns which of the two are sealed.
fn run_fork(
    prepare: impl Fn(&mut TestCell, &HiddenCertificate) -> Claims,
) -> ([bool; 2], TestCell, HiddenCertificate) {
    let mut cell = start_cell();
    cell.sensors.remove(0);
    // So much testimony precedes the fork that the record retires no earlier key.
    cell.run_for(8 * INTERVAL_MS);
    let hidden = HiddenCertificate::sign(&cell);
    let claims = prepare(&mut cell, &hidden);
    replace_predecessor(&mut cell, claims);
    let keys = derive_thief_keys(&cell, &FIRST_SIGNERS);
    // The first valid witness is the successor's key proof.
    (0..2).for_each(|index| send_forged_reading(&mut cell, SENSOR, &keys, index));
    let certificate = [&hidden.others[..], std::slice::from_ref(&hidden.fork_leaf)].concat();
    (1..=SUCCESSOR).for_each(|index| write_back(&mut cell, index, &certificate));
    cell.run_for(12 * INTERVAL_MS);
    let sealed = [FIRST_BRANCH_INDEX, 1].map(|index| is_sealed(&cell, 3, index));
    (sealed, cell, hidden)
}

#[test]
fn listed_testimony_that_no_member_delivers_is_void() {
    assert_eq!(
        run_fork(|_, hidden| hidden.create_claims(2)).0,
        [false, true]
    );
}

#[test]
fn testimony_that_only_the_operator_receives_binds_the_successor() {
    let prepare = |_: &mut TestCell, hidden: &HiddenCertificate| Claims {
        delivered: vec![HeldTestimony::Excerpt(hidden.fork_leaf.clone())],
        ..hidden.create_claims(1)
    };
    assert_eq!(run_fork(prepare).0, [true, false]);
}

#[test]
fn leaf_that_all_members_hold_keeps_no_other_leaf_of_its_root_valid() {
    let (sealed, cell, hidden) = run_fork(|cell, hidden| {
        let mut certificate = vec![hidden.other_leaf.clone()];
        certificate
            .extend((1..5).map(|it| cell.sign_testimony(it, hidden.other_leaf.leaf.clone())));
        (1..STATION_COUNT).for_each(|index| write_back(cell, index, &certificate));
        hidden.create_claims(2)
    });
    assert_eq!(sealed, [false, true]);
    let registry = &cell.provisioned.registry;
    assert!((hidden.other_leaf.verify(registry, &mut Default::default())).is_ok());
}

#[test]
fn listed_seal_keeps_no_testimony_with_its_root_valid() {
    let prepare = |cell: &mut TestCell, hidden: &HiddenCertificate| {
        let statement = Statement {
            kind: StatementKind::Seal,
            ..hidden.fork_leaf.statement
        };
        Claims {
            statements: vec![(statement, cell.sign_statement(PREDECESSOR, &statement))],
            ..hidden.create_claims(1)
        }
    };
    assert_eq!(run_fork(prepare).0, [false, true]);
}

#[test]
fn signature_of_a_later_key_period_keeps_no_hidden_testimony_valid() {
    let prepare = |cell: &mut TestCell, hidden: &HiddenCertificate| {
        // The predecessor is cut off, and signs once more two hours later.
        cell.filter = Box::new(|sender, _, _| sender != PREDECESSOR);
        cell.now_ms += 2 * KEY_PERIOD_MS;
        cell.run_for(INTERVAL_MS);
        let later = HiddenCertificate::sign(cell);
        assert!(later.fork_leaf.signatures[0].period > hidden.fork_leaf.signatures[0].period);
        Claims {
            delivered: vec![HeldTestimony::Excerpt(later.other_leaf.clone())],
            ..later.create_claims(2)
        }
    };
    assert_eq!(run_fork(prepare).0, [false, true]);
}

/// Loses a cell that has sealed the indices 0 to 4 of [`SENSOR`], and starts new members whose catalog has
/// the seals. A record closes those indices, or with `is_unread` only announces the seals, which are returned.
fn recover_whole_cell(is_unread: bool) -> (TestCell, Vec<(SegmentId, Vec<u8>)>) {
    let mut cell = start_cell();
    cell.sensors.clear();
    let keys = derive_thief_keys(&cell, &[]);
    (0..5).for_each(|index| send_forged_reading(&mut cell, SENSOR, &keys, index));
    cell.run_for(4 * INTERVAL_MS);
    let (store, ids) = (cell.open_store(0), cell.list_segments(0));
    let seals = Vec::from_iter(
        ids.iter()
            .map(|id| (*id, store.read_verified_bytes(id).unwrap())),
    );
    let leaves = seals.iter().flat_map(|it| Segment::parse(&it.1).unwrap().1);
    let spans = Vec::from_iter(leaves.flat_map(|leaf| IndexSpan::list_leaf_spans(&leaf)));
    let create = |index| create_succession(&mut cell, StationId(index as u16), 0..1, 100 + index);
    let successions = Vec::from_iter((0..STATION_COUNT).map(create));
    (0..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    cell.now_ms += 3 * KEY_PERIOD_MS;
    let (mut builder, rng) = (start_change(&cell), &mut ChaCha8Rng::seed_from_u64(100));
    (builder.recover_cell(&cell.provisioned.issuer, CELL, &successions, "test", rng)).unwrap();
    match is_unread {
        true => builder.close_indices((CELL, None), &[], ids.last().unwrap().last_ms),
        false => builder.close_indices((CELL, None), &spans, 0),
    }
    .unwrap();
    publish_change(&mut cell, builder.finish(), 0..0);
    for index in STATION_COUNT..2 * STATION_COUNT {
        cell.open_store(index).add_to_catalog(&ids).unwrap();
        cell.restart(index);
    }
    cell.run_for(2 * INTERVAL_MS);
    (cell, seals)
}

/// Sends a key proof, a fork at index 0, and the sensor's next two readings.
fn send_fork_and_continuation(cell: &mut TestCell) {
    let keys = derive_thief_keys(cell, &[]);
    for index in [3, 0, 5, 6] {
        send_forged_reading(cell, SENSOR, &keys, index);
    }
    cell.run_for(4 * INTERVAL_MS);
}

fn list_new_indices(cell: &TestCell, seals: &[(SegmentId, Vec<u8>)]) -> Vec<u32> {
    let store = cell.open_store(SUCCESSOR);
    let mut ids = store.list(0, u64::MAX, None, usize::MAX).unwrap();
    ids.retain(|id| id.is_signed && seals.iter().all(|seal| seal.0 != *id));
    let leaves = ids.iter().flat_map(|id| {
        Segment::parse(&store.read_verified_bytes(id).unwrap())
            .unwrap()
            .1
    });
    let spans = leaves.flat_map(|leaf| IndexSpan::list_leaf_spans(&leaf));
    spans
        .flat_map(|span| span.first_index..=span.last_index)
        .collect()
}

#[test]
fn recovered_cell_vouches_only_above_the_archived_indices_before_a_restore() {
    let (mut cell, seals) = recover_whole_cell(false);
    send_fork_and_continuation(&mut cell);
    assert_eq!(list_new_indices(&cell, &seals), [5, 6]);
}

#[test]
fn damaged_seal_stops_only_the_sensors_that_it_may_hide_and_only_until_it_is_restored() {
    for lost_sensor in [SENSOR, SensorId(SENSOR.0 + 1)] {
        let (mut cell, seals) = recover_whole_cell(true);
        let mut builder = start_change(&cell);
        for (id, bytes) in &seals {
            let leaves = Segment::parse(bytes).unwrap().1;
            let mut spans =
                Vec::from_iter(leaves.iter().flat_map(|it| IndexSpan::list_leaf_spans(it)));
            spans.retain(|span| span.sensor != lost_sensor);
            let seal = pastnet_evidence::DamagedSeal {
                root: id.root,
                last_ms: id.last_ms,
                lost_sensors: vec![lost_sensor..=lost_sensor],
            };
            builder.close_damaged_seal(CELL, seal, spans).unwrap();
        }
        publish_change(
            &mut cell,
            builder.finish(),
            STATION_COUNT..2 * STATION_COUNT,
        );
        send_fork_and_continuation(&mut cell);
        if lost_sensor == SENSOR {
            assert_eq!(list_new_indices(&cell, &seals), [0_u32; 0]);
            restore_seals(&mut cell, &seals);
        }
        assert_eq!(list_new_indices(&cell, &seals), [5, 6]);
    }
}

#[test]
fn sensor_of_an_unread_seal_waits_for_the_restore_also_after_a_restart() {
    let (mut cell, seals) = recover_whole_cell(true);
    (STATION_COUNT..2 * STATION_COUNT).for_each(|index| cell.restart(index));
    cell.run_for(INTERVAL_MS);
    send_fork_and_continuation(&mut cell);
    assert_eq!(list_new_indices(&cell, &seals), [0_u32; 0]);
    restore_seals(&mut cell, &seals);
    assert_eq!(list_new_indices(&cell, &seals), [5, 6]);
}

fn restore_seals(cell: &mut TestCell, seals: &[(SegmentId, Vec<u8>)]) {
    for (id, bytes) in seals.iter().rev().cloned() {
        let request = Request::PutSegment {
            cell: CELL,
            id,
            bytes,
        };
        for index in STATION_COUNT..2 * STATION_COUNT {
            assert_eq!(cell.send_request(index, &request), Response::Stored);
        }
    }
    cell.run_for(6 * INTERVAL_MS);
}
