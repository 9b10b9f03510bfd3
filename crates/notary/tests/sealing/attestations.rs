//! Captured members that withhold their endorsements of an attestation, while station 4 is down.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use pastnet_evidence::{
    Attestation, Claim, Device, Hash, KEY_PERIOD_MS, Proposal, Record, RoundClaim, Signature,
    Signer, Verdict, compute_endorsement_digest,
};
use pastnet_notary::StationLogic;
use pastnet_notary::message::CellMessage;
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::SIGNER_FILE;

use crate::captured::SENSOR;
use crate::cell::{CELL, TestCell};
use crate::known_issues::read_sensor;
use crate::replacement::put_records;
use crate::{INTERVAL_MS, start_cell, start_change};

const CAPTURED: [usize; 2] = [5, 6];

/// A cell that stores the retirement of [`SENSOR`], which goes on sampling.
struct Retirement {
    cell: TestCell,
    record: Record,
    /// The honest members' endorsements, by claim id and station index.
    endorsements: Rc<RefCell<BTreeMap<(Hash, usize), Signature>>>,
}

impl Retirement {
    /// The captured members receive every endorsement, and send none.
    fn start() -> Self {
        let mut cell = start_cell();
        cell.run_for(3000);
        cell.stations[4].node = None;
        let endorsements = Rc::new(RefCell::new(BTreeMap::new()));
        let recorded = Rc::clone(&endorsements);
        cell.filter = Box::new(move |sender, receiver, message| {
            match message {
                CellMessage::Endorsement((id, signature)) if !CAPTURED.contains(&sender) => {
                    (recorded.borrow_mut()).insert((*id, sender), signature.clone());
                }
                CellMessage::Endorsement(_) | CellMessage::Proposal(_) => {}
                _ => return true,
            }
            // The test acts for the captured members, so their nodes must complete nothing.
            !CAPTURED.contains(&sender) && !CAPTURED.contains(&receiver)
        });
        let mut builder = start_change(&cell);
        (builder.end_service(&[Device::Sensor(SENSOR)], "test")).unwrap();
        let record = builder.finish().records.remove(0);
        put_records(&mut cell, 0..4, std::slice::from_ref(&record));
        put_records(&mut cell, 5..7, std::slice::from_ref(&record));
        Self {
            cell,
            record,
            endorsements,
        }
    }

    /// Returns each claim, earliest first, for which the honest endorsements and the captured keys
    /// give `required_count` signatures.
    fn complete_claims(
        &self,
        compute_id: impl Fn(&Attestation) -> Hash,
        required_count: usize,
    ) -> Vec<(Attestation, Vec<Signature>)> {
        let fingerprint = self.cell.provisioned.registry.fingerprint();
        let signers = CAPTURED.map(|index| {
            let bytes = self.cell.stations[index].keys.read_file(SIGNER_FILE);
            Signer::from_bytes(&bytes.unwrap().unwrap()).unwrap()
        });
        let first_ms = self.record.get_issued_at_ms().next_multiple_of(1000);
        let complete_claim = |at_ms| {
            let claim = Attestation {
                cell: CELL,
                at_ms,
                records: vec![self.record.id()],
            };
            let (id, endorsements) = (compute_id(&claim), self.endorsements.borrow());
            let honest = endorsements.range((id, 0)..(id, usize::MAX));
            let mut signatures = Vec::from_iter(honest.map(|(_, it)| it.clone()));
            let digest = compute_endorsement_digest(&fingerprint, &id);
            signatures.extend(signers.iter().map(|signer| signer.sign(&digest)));
            (signatures.len() >= required_count).then_some((claim, signatures))
        };
        let times_ms = (first_ms..self.cell.now_ms + 60_000).step_by(1000);
        times_ms.filter_map(complete_claim).collect()
    }

    fn create_earliest_proposal(&self) -> Proposal {
        let claims = self.complete_claims(|claim| RoundClaim::First(claim).compute_id(), 5);
        let (claim, endorsements) = claims.into_iter().next().unwrap();
        Proposal {
            claim,
            endorsements,
        }
    }

    fn send_proposal(&mut self, proposal: &Proposal) {
        let message = CellMessage::Proposal(Box::new(proposal.clone()));
        self.cell.inject_cell_message(CAPTURED[0], 0, message);
    }

    /// Returns every attestation that the captured members can complete, earliest first.
    fn complete_attestations(&self, proposal: &Proposal) -> Vec<Record> {
        let claims = self.complete_claims(|claim| RoundClaim::Second(claim).compute_id(), 3);
        Vec::from_iter(claims.into_iter().map(|(claim, signatures)| {
            (proposal.clone().create_record(claim, signatures)).unwrap()
        }))
    }

    /// Publishes [`Self::complete_attestations`], and returns their number.
    fn reveal_attestations(&mut self, proposal: &Proposal) -> usize {
        let records = self.complete_attestations(proposal);
        if !records.is_empty() {
            put_records(&mut self.cell, 0..4, &records);
        }
        records.len()
    }

    fn get_stored_time_ms(&self) -> Option<u64> {
        let registry = self.cell.stations[1].node.as_ref().unwrap().get_registry();
        registry.get_stored_time_ms(&self.record, CELL)
    }

    fn count_verified_readings(&mut self) -> usize {
        let readings = read_sensor(&mut self.cell, [0, 1, 2, 3, 5]).readings;
        (readings.iter().filter(|it| it.verdict == Verdict::Verified)).count()
    }
}

#[test]
fn withheld_first_round_retires_no_verified_reading() {
    let mut retirement = Retirement::start();
    retirement.cell.run_for(6 * INTERVAL_MS);
    retirement.cell.is_sampling = false;
    retirement.cell.run_for(INTERVAL_MS);
    let verified_count = retirement.count_verified_readings();
    // The later readings are dated from the end of service on, and await the attestation.
    assert_eq!(verified_count, 2);
    let proposal = retirement.create_earliest_proposal();
    assert_eq!(retirement.reveal_attestations(&proposal), 0);
    // The endorsements of the first round make no attestation of version 3 either.
    assert_eq!(retirement.complete_claims(Attestation::compute_id, 3), []);

    let revealed_ms = retirement.cell.now_ms;
    retirement.send_proposal(&proposal);
    retirement.cell.run_for(2 * INTERVAL_MS);
    assert!(retirement.reveal_attestations(&proposal) > 0);
    assert!(retirement.get_stored_time_ms().unwrap() > revealed_ms);
    retirement.cell.run_for(INTERVAL_MS);
    let readings = read_sensor(&mut retirement.cell, [0, 1, 2, 3, 5]).readings;
    assert!(readings.len() > 60);
    assert_eq!(retirement.count_verified_readings(), readings.len());
}

#[test]
fn withheld_second_round_moves_the_stored_time_by_at_most_10_s() {
    // One member gets the proposal at each second of a round.
    for delay_ms in (0..5000).step_by(1000) {
        let mut retirement = Retirement::start();
        retirement.cell.run_for(INTERVAL_MS + delay_ms);
        let proposal = retirement.create_earliest_proposal();
        retirement.send_proposal(&proposal);
        retirement.cell.run_for(INTERVAL_MS);
        let stored_ms = retirement.get_stored_time_ms();
        let stored_ms = stored_ms.expect("the honest members finish alone");

        // A replayed proposal must obtain no endorsement of a later time.
        retirement.cell.run_for(3 * INTERVAL_MS);
        retirement.cell.restart(0);
        retirement.cell.run_for(INTERVAL_MS);
        retirement.send_proposal(&proposal);
        retirement.cell.run_for(INTERVAL_MS);
        assert!(retirement.reveal_attestations(&proposal) > 0);
        let moved_ms = retirement.get_stored_time_ms().unwrap();
        assert!((stored_ms..=stored_ms + 10_000).contains(&moved_ms));
    }
}

/// Returns a proposal whose second round only station 0 and the captured members have seen, for a minute.
fn start_secret_round() -> (Retirement, Proposal) {
    let mut retirement = Retirement::start();
    retirement.cell.run_for(INTERVAL_MS);
    let proposal = retirement.create_earliest_proposal();
    let mut filter = std::mem::replace(&mut retirement.cell.filter, Box::new(|_, _, _| true));
    retirement.cell.filter = Box::new(move |sender, receiver, message| {
        let is_round = matches!(
            message,
            CellMessage::Endorsement(_) | CellMessage::Proposal(_)
        );
        filter(sender, receiver, message) && !(is_round && sender == 0)
    });
    retirement.send_proposal(&proposal);
    retirement.cell.run_for(6 * INTERVAL_MS);
    retirement.cell.is_sampling = false;
    retirement.cell.run_for(INTERVAL_MS);
    assert_eq!(retirement.get_stored_time_ms(), None);
    (retirement, proposal)
}

#[test]
fn secret_attestation_in_a_partition_retires_no_verified_reading() {
    let (mut retirement, proposal) = start_secret_round();
    let verified_count = retirement.count_verified_readings();
    let attestations = retirement.complete_attestations(&proposal);
    put_records(&mut retirement.cell, 0..4, &attestations[..1]);
    assert!(
        retirement.count_verified_readings() >= verified_count,
        "the secret attestation retired verified readings"
    );
}

#[test]
fn secret_attestation_retires_no_reading_that_waited_for_one_over_an_hour_later() {
    let (mut retirement, proposal) = start_secret_round();
    let attestations = retirement.complete_attestations(&proposal);
    // The partition ends after a restart, and the cell attests the record again.
    retirement.cell.now_ms += 2 * KEY_PERIOD_MS;
    retirement.cell.filter = Box::new(|_, _, _| true);
    (0..7).for_each(|index| retirement.cell.restart(index));
    retirement.cell.run_for(6 * INTERVAL_MS);
    let stored_ms = retirement.get_stored_time_ms().unwrap();
    let verified_count = retirement.count_verified_readings();
    put_records(&mut retirement.cell, 0..7, &attestations[..1]);
    assert!(retirement.get_stored_time_ms().unwrap() + KEY_PERIOD_MS < stored_ms);
    retirement.cell.run_for(INTERVAL_MS);
    assert_eq!(retirement.count_verified_readings(), verified_count);
    let readings = read_sensor(&mut retirement.cell, [0, 1, 2, 3, 5]).readings;
    assert!(
        readings
            .iter()
            .filter(|it| it.verdict == Verdict::Retired)
            .count()
            > 60
    );
}

/// An expected failure. `journal/two-round-attestations.md` proves that no protocol prevents it.
#[test]
#[should_panic(expected = "the secret attestation dates the record a minute back")]
fn secret_attestation_in_a_partition_dates_no_record_back() {
    let (mut retirement, proposal) = start_secret_round();
    let attestations = retirement.complete_attestations(&proposal);
    put_records(&mut retirement.cell, 0..4, &attestations[..1]);
    assert!(
        retirement.get_stored_time_ms() > Some(retirement.cell.now_ms - 60_000),
        "the secret attestation dates the record a minute back"
    );
}

#[test]
fn invalid_proposal_obtains_no_endorsement() {
    let mut retirement = Retirement::start();
    retirement.cell.run_for(INTERVAL_MS);
    let valid = retirement.create_earliest_proposal();
    let edits: [fn(&mut Proposal); 3] = [
        |proposal| proposal.endorsements.truncate(4),
        |proposal| proposal.endorsements = vec![proposal.endorsements[0].clone(); 5],
        |proposal| proposal.claim.at_ms += 5000,
    ];
    for edit in edits {
        let mut proposal = valid.clone();
        edit(&mut proposal);
        retirement.send_proposal(&proposal);
        retirement.cell.run_for(INTERVAL_MS);
        assert_eq!(retirement.reveal_attestations(&valid), 0);
    }
}
