//! Which declarations and attestations of a cell are valid and in force.

use std::ops::Range;
use std::sync::LazyLock;

use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::StationId;

static UNMIGRATED_CELL: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));
static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| {
    let mut cell = UNMIGRATED_CELL.clone();
    cell.migrate_registry(&[]);
    cell
});
const AT_MS: u64 = START_MS + 60_000;

fn sign_declaration(stations: Range<usize>, since_ms: u64, at_ms: u64) -> Record {
    let proof = TEST_CELL.sign_fork_proof(stations.clone(), since_ms, at_ms);
    let endorsements = TEST_CELL.endorse_claim(stations, &proof.claim);
    proof.create_record(endorsements).unwrap()
}

fn is_accepted(registry: &Registry, record: &Record) -> bool {
    let records = decode_records(&encode_records([record])).unwrap();
    registry.clone().insert_all(records).is_ok()
}

/// Gives `slot` to station `7 + slot`, which retires the present key of its holder.
fn replace_station(cell: &mut TestCell, slot: u8, listed: &[&Record]) {
    let change = SlotChange {
        listed_records: listed.iter().map(|record| record.id()).collect(),
        ..cell.create_change(slot, 7 + u16::from(slot), AT_MS + 60_000, &[])
    };
    cell.add_root_record(RecordBody::Replacement(Replacement {
        cell: CELL,
        change,
        reason: "flooded".to_owned(),
    }));
}

fn add_amendment(cell: &mut TestCell) -> Record {
    cell.add_operator_record(RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor: SENSOR,
            changes: vec![FieldValue::Unit(0, "ft".to_owned())],
        }],
        corrected_from_ms: None,
        reason: "relabelled".to_owned(),
    }))
}

/// Returns the first timestamp that has the unit of [`add_amendment`].
fn get_amended_from_ms(cell: &TestCell) -> Option<u64> {
    Some(cell.registry.list_sensor_changes(SENSOR).first()?.from_ms)
}

#[test]
fn proof_needs_valid_statements_of_more_than_k_members() {
    let valid = TEST_CELL.sign_fork_proof(0..3, 0, AT_MS);
    let endorsements = TEST_CELL.endorse_claim(0..3, &valid.claim);
    let is_valid = |record| is_accepted(&TEST_CELL.registry, &record);
    let edit_proof = |edit: &dyn Fn(&mut CompromiseProof)| {
        let mut proof = valid.clone();
        edit(&mut proof);
        proof.create_record(endorsements.clone()).unwrap()
    };
    assert!(is_valid(edit_proof(&|_| {})));
    let mut cleared = TEST_CELL.sign_fork_proof(0..3, AT_MS, AT_MS + 60_000);
    cleared.findings.clone_from(&valid.findings);
    let cleared_endorsements = TEST_CELL.endorse_claim(0..3, &cleared.claim);
    let invalid_records = [
        edit_proof(&|proof| proof.findings[2] = proof.findings[0].clone()),
        edit_proof(&|proof| proof.findings[1].dated_ms += 1),
        edit_proof(&|proof| proof.claim.at_ms -= 1),
        edit_proof(&|proof| proof.claim.cause = CompromiseCause::Tamper),
        valid
            .clone()
            .create_record(endorsements[..2].to_vec())
            .unwrap(),
        // Stations 7 and 8 hold no slot.
        sign_declaration(5..9, 0, AT_MS),
        // The keys are of a later period than the claim, or the findings precede a withdrawal.
        sign_declaration(0..3, 0, START_MS - 2 * KEY_PERIOD_MS),
        cleared.create_record(cleared_endorsements).unwrap(),
    ];
    for (index, record) in invalid_records.into_iter().enumerate() {
        assert!(!is_valid(record), "record {index}");
    }
}

#[test]
fn unmigrated_declaration_outlasts_declared_signers_unless_all_are() {
    let mut cell = UNMIGRATED_CELL.clone();
    let record = cell.add_fork_declaration(0..3, 0, AT_MS);
    assert_eq!(sign_declaration(3..7, 0, AT_MS).id(), record.id());
    cell.declare_stations(0..2, 0, None);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), Some(AT_MS));
    let relevant_ids = cell.registry.list_relevant_record_ids(CELL, &[SENSOR]);
    assert!(relevant_ids.contains(&record.id()));
    cell.declare_stations(2..3, 0, None);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), None);
}

#[test]
fn listed_declaration_outlasts_its_endorsers() {
    let mut cell = TEST_CELL.clone();
    let record = cell.add_fork_declaration(0..3, 0, AT_MS);
    cell.declare_stations(0..3, 0, None);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), Some(AT_MS));
    replace_station(&mut cell, 0, &[&record]);
    replace_station(&mut cell, 1, &[]);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), Some(AT_MS));
    cell.withdraw_declaration(&record);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), None);
}

#[test]
fn copy_with_a_retired_key_neither_counts_nor_displaces_a_genuine_one() {
    let (forged, genuine) = (
        sign_declaration(0..3, 0, AT_MS),
        sign_declaration(3..6, 0, AT_MS),
    );
    let mut cell = TEST_CELL.clone();
    cell.registry.insert_all(vec![forged.clone()]).unwrap();
    replace_station(&mut cell, 0, &[]);
    let (registry, id) = (&mut cell.registry, forged.id());
    assert_eq!(registry.get_compromise_time_ms(SENSOR), None);
    assert!(!registry.holds_or_supersedes(&id));
    assert!(!registry.list_record_ids(Scope::Cell(CELL)).contains(&id));
    assert!(
        !registry
            .list_relevant_record_ids(CELL, &[SENSOR])
            .contains(&id)
    );

    let length = registry.len();
    let inserted = registry.insert_all(vec![forged.clone(), genuine, forged]);
    assert_eq!((inserted.unwrap().len(), registry.len()), (1, length + 1));
    assert_eq!(registry.get_compromise_time_ms(SENSOR), Some(AT_MS));
    assert_eq!(registry.list_sensor_declarations(SENSOR).len(), 1);
}

#[test]
fn revoked_member_completes_no_new_record() {
    let mut cell = TEST_CELL.clone();
    let held = cell.add_fork_declaration(0..3, 0, AT_MS);
    cell.add_root_record(RecordBody::Revocation(Revocation {
        key: cell
            .registry
            .get_station(StationId(0))
            .unwrap()
            .transport_key,
        reason: String::new(),
        ..Revocation::default()
    }));
    let records = [
        held,
        sign_declaration(0..3, 0, AT_MS + 5_000),
        sign_declaration(0..4, 0, AT_MS + 5_000),
    ];
    let refusals = records.map(|record| cell.registry.needs_retiring_endorser(&record));
    assert_eq!(refusals, [false, true, false]);
}

#[test]
fn declaration_is_unacknowledged_until_a_quorum_names_it() {
    let mut cell = TEST_CELL.clone();
    let ids = [cell.add_fork_declaration(0..3, 0, AT_MS).id()];
    let count_unacknowledged = |cell: &TestCell, naming_count| {
        let mut summaries: Vec<&[Hash]> = vec![&[]; 7];
        summaries[..naming_count].fill(&ids);
        (cell
            .registry
            .list_unacknowledged_declarations(SENSOR, &summaries))
        .len()
    };
    assert_eq!(
        [4, 5].map(|count| count_unacknowledged(&cell, count)),
        [1, 0]
    );
    cell.declare_sensor(AT_MS - 1);
    assert_eq!(count_unacknowledged(&cell, 4), 0);
}

#[test]
fn attestation_needs_a_quorum_of_keys_from_before_its_time() {
    let mut cell = TEST_CELL.clone();
    let amendment = add_amendment(&mut cell);
    let is_valid = |stations, at_ms| {
        is_accepted(
            &cell.registry,
            &cell.sign_attestation(stations, &amendment, at_ms),
        )
    };
    assert!(is_valid(0..5, START_MS));
    assert!(!is_valid(0..4, START_MS) && !is_valid(3..9, START_MS));
    assert!(!is_valid(0..7, START_MS - 1));
    assert!(!is_valid(0..7, START_MS + 2 * KEY_PERIOD_MS));
    let body = cell.attest_record(&amendment, AT_MS).get_body().clone();
    let signed = cell
        .root_key
        .sign_record(&cell.registry.fingerprint(), AT_MS, body);
    assert!(signed.is_err());
}

#[test]
fn attestation_of_two_rounds_needs_a_quorum_in_the_first_and_more_than_k_in_the_second() {
    let mut cell = TEST_CELL.clone();
    let amendment = add_amendment(&mut cell);
    let proposal = cell.sign_proposal(0..5, &amendment, AT_MS);
    let is_valid = |stations, proposal: &Proposal, at_ms| {
        let record = cell.sign_second_round(stations, proposal.clone(), at_ms);
        is_accepted(&cell.registry, &record)
    };
    assert!(is_valid(4..7, &proposal, AT_MS) && is_valid(0..3, &proposal, AT_MS + 5000));
    assert!(!is_valid(0..2, &proposal, AT_MS) && !is_valid(0..7, &proposal, AT_MS - 1));
    assert!(!is_valid(
        0..7,
        &cell.sign_proposal(0..4, &amendment, AT_MS),
        AT_MS
    ));
    let mut edited = proposal.clone();
    edited.claim.at_ms -= 1;
    assert!(!is_valid(0..7, &edited, AT_MS));

    let other = Attestation {
        records: vec![[1; 32]],
        ..proposal.claim.clone()
    };
    let endorsements = cell.endorse_claim(0..7, &RoundClaim::Second(&other));
    let first_round = proposal.endorsements.clone();
    for record in [
        proposal.clone().create_record(other, endorsements),
        proposal
            .clone()
            .create_record(proposal.claim.clone(), first_round.clone()),
        proposal.claim.create_record(first_round),
    ] {
        assert!(!is_accepted(&cell.registry, &record.unwrap()));
    }
}

#[test]
fn first_round_by_a_retired_key_counts_only_if_the_replacement_lists_it() {
    let mut cell = TEST_CELL.clone();
    let amendment = add_amendment(&mut cell);
    let attestation =
        cell.sign_second_round(4..7, cell.sign_proposal(0..5, &amendment, AT_MS), AT_MS);
    cell.registry.insert_all(vec![attestation.clone()]).unwrap();
    for (listed, expected) in [(&[&attestation][..], Some(AT_MS)), (&[], None)] {
        let mut cell = cell.clone();
        replace_station(&mut cell, 0, listed);
        assert_eq!(get_amended_from_ms(&cell), expected);
    }
}

#[test]
fn amendment_replaces_an_earlier_one_with_a_future_date() {
    let future_ms = AT_MS + 1_000_000;
    for (is_of_version_3, expected_from_ms) in [(false, AT_MS), (true, future_ms)] {
        let mut cell = TEST_CELL.clone();
        let mut body = add_amendment(&mut cell.clone()).get_body().clone();
        if let RecordBody::Amendment(amendment) = &mut body {
            amendment.sensors[0].changes = vec![FieldValue::Unit(0, "in".to_owned())];
        }
        let fingerprint = cell.registry.fingerprint();
        let first = (cell.operator_key.sign_record(&fingerprint, future_ms, body)).unwrap();
        let attestation = match is_of_version_3 {
            true => cell.sign_attestation(0..5, &first, AT_MS),
            false => cell.sign_both_rounds(&first, AT_MS),
        };
        cell.registry.insert_all(vec![first, attestation]).unwrap();
        assert_eq!(get_amended_from_ms(&cell), Some(expected_from_ms));

        let second = add_amendment(&mut cell);
        let attestation = cell.sign_both_rounds(&second, AT_MS + 5000);
        cell.registry.insert_all(vec![attestation]).unwrap();
        assert_eq!(
            cell.registry.get_sensor(SENSOR).unwrap().variables[0].unit,
            "ft"
        );
    }
}

#[test]
fn activation_counts_only_if_the_migration_lists_it() {
    let mut cell = UNMIGRATED_CELL.clone();
    let amendment = add_amendment(&mut cell);
    let genuine = cell.add_operator_record(create_activation(&amendment, AT_MS));
    let backdated = cell.add_operator_record(create_activation(&amendment, AT_MS - 1_000));
    assert_eq!(get_amended_from_ms(&cell), Some(AT_MS - 1_000));
    assert_eq!(cell.registry.list_unattested_activations().count(), 2);
    let migration = cell.migrate_registry(&[&genuine]);
    assert_eq!(get_amended_from_ms(&cell), Some(AT_MS));
    assert!(!cell.registry.is_record_effective(&backdated));
    let relevant_ids = cell.registry.list_relevant_record_ids(CELL, &[SENSOR]);
    assert!(relevant_ids.contains(&migration.id()));
}

#[test]
fn stored_time_is_moved_by_no_withheld_attestation_and_by_no_later_key() {
    let mut cell = TEST_CELL.clone();
    let amendment = add_amendment(&mut cell);
    cell.add_operator_record(create_activation(&amendment, START_MS));
    assert_eq!(get_amended_from_ms(&cell), None);
    cell.attest_record(&amendment, AT_MS);
    cell.attest_record(&amendment, AT_MS - 5_000);
    cell.evolve_keys(AT_MS + KEY_PERIOD_MS);
    cell.attest_record(&amendment, AT_MS + KEY_PERIOD_MS);
    assert_eq!(get_amended_from_ms(&cell), Some(AT_MS));
}

#[test]
fn attestation_outlasts_a_replacement_only_if_that_lists_it() {
    let mut cell = TEST_CELL.clone();
    let amendment = add_amendment(&mut cell);
    let attestation = cell.attest_record(&amendment, AT_MS);
    for (listed, expected) in [(&[&attestation][..], Some(AT_MS)), (&[], None)] {
        let mut cell = cell.clone();
        assert_eq!(get_amended_from_ms(&cell), Some(AT_MS));
        replace_station(&mut cell, 0, listed);
        assert_eq!(get_amended_from_ms(&cell), expected);
    }
}

/// The file stands for stored data and must never be regenerated.
#[test]
fn version_3_records_match_the_golden_file() {
    let mut cell = TEST_CELL.clone();
    let amendment = add_amendment(&mut cell);
    let attestation = cell.attest_record(&amendment, AT_MS);
    let declaration = cell.add_fork_declaration(0..3, 0, AT_MS);
    replace_station(&mut cell, 0, &[&attestation, &declaration]);
    let mut golden: Vec<&Record> = cell.registry.list_records().collect();
    golden.retain(|record| UNMIGRATED_CELL.registry.get_record(&record.id()).is_none());
    let bytes = include_bytes!("golden/registry-v3.txt");
    assert!(encode_records(golden) == bytes);
    let mut stored = UNMIGRATED_CELL.clone();
    stored
        .registry
        .insert_all(decode_records(bytes).unwrap())
        .unwrap();
    assert_eq!(get_amended_from_ms(&stored), Some(AT_MS));
    assert_eq!(stored.registry.get_compromise_time_ms(SENSOR), Some(AT_MS));
}

/// The file stands for stored data and must never be regenerated.
#[test]
fn version_4_record_matches_the_golden_file() {
    let limit = DeliveryLimit {
        max_delay_ms: 60_000,
        keeps_overdue: true,
    };
    let record = (UNMIGRATED_CELL.clone()).add_root_record(RecordBody::DeliveryLimit(limit));
    let bytes = include_bytes!("golden/registry-v4.txt");
    assert!(encode_records([&record]) == bytes);
    let mut registry = UNMIGRATED_CELL.registry.clone();
    registry.insert_all(decode_records(bytes).unwrap()).unwrap();
    assert_eq!(
        *registry.list_delivery_limits().next_back().unwrap().1,
        limit
    );
}

#[test]
fn withdrawal_ends_every_claim_from_before_it() {
    let mut cell = TEST_CELL.clone();
    let record = cell.add_fork_declaration(0..3, 0, AT_MS);
    cell.withdraw_declaration(&record);
    cell.add_fork_declaration(0..3, 0, AT_MS + 5_000);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), None);
    assert_eq!(cell.registry.get_cleared_time_ms(SENSOR), AT_MS);
    cell.add_fork_declaration(0..3, AT_MS, AT_MS + 90_000);
    assert_eq!(
        cell.registry.get_compromise_time_ms(SENSOR),
        Some(AT_MS + 90_000)
    );
    assert_eq!(cell.registry.list_unreviewed_sensors(), [SENSOR]);
    cell.declare_sensor(AT_MS);
    assert_eq!(cell.registry.list_unreviewed_sensors(), []);
}

#[test]
fn withdrawal_with_a_future_date_clears_only_until_its_first_attestation() {
    let mut cell = TEST_CELL.clone();
    let declaration = cell.add_fork_declaration(0..3, 0, AT_MS);
    let body = cell
        .clone()
        .withdraw_declaration(&declaration)
        .get_body()
        .clone();
    let (fingerprint, stored_ms) = (cell.registry.fingerprint(), AT_MS + 20_000);
    let withdrawal = (cell
        .operator_key
        .sign_record(&fingerprint, AT_MS + 86_400_000, body))
    .unwrap();
    cell.registry.insert_all(vec![withdrawal.clone()]).unwrap();
    let awaited = Vec::from_iter(cell.registry.list_unattested_records(CELL));
    assert_eq!(awaited, [&withdrawal]);

    let attestation = cell.attest_record(&withdrawal, stored_ms);
    assert_eq!(cell.registry.list_unattested_records(CELL).count(), 0);
    assert_eq!(cell.registry.get_cleared_time_ms(SENSOR), stored_ms);
    cell.add_fork_declaration(0..3, stored_ms, AT_MS + 90_000);
    cell.attest_record(&withdrawal, stored_ms + 5_000);
    let registry = &cell.registry;
    assert_eq!(
        registry.get_compromise_time_ms(SENSOR),
        Some(AT_MS + 90_000)
    );
    assert!((registry.list_relevant_record_ids(CELL, &[SENSOR])).contains(&attestation.id()));
    assert!((registry.list_unacknowledged_records(CELL, [SENSOR], &[])).contains(&&attestation));
}

#[test]
fn void_withdrawal_puts_no_declaration_of_retired_keys_in_force() {
    let mut cell = TEST_CELL.clone();
    let forged = cell.add_fork_declaration(0..3, 0, AT_MS);
    cell.withdraw_declaration(&forged);
    (0..3).for_each(|slot| replace_station(&mut cell, slot, &[]));
    cell.revoke_operator(&[]);
    assert_eq!(cell.registry.get_compromise_time_ms(SENSOR), None);

    // Another registry accepts all that this one lists, and a genuine copy still takes effect.
    let records = cell.registry.list_records().cloned().collect();
    let mut registry = Registry::from_records(cell.registry.fingerprint(), records).unwrap();
    let genuine = sign_declaration(3..6, 0, AT_MS);
    registry.insert_all(vec![genuine]).unwrap();
    assert_eq!(registry.get_compromise_time_ms(SENSOR), Some(AT_MS));
}
