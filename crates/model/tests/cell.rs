//! Explores every state of the model, and shows that each rule is needed.

use pastnet_model::{CellModel, Subject, assert_keeps_properties, assert_violates};

#[test]
fn protocol_keeps_every_property() {
    for subject in [Subject::Readings, Subject::Record] {
        assert_keeps_properties(CellModel {
            subject,
            ..CellModel::default()
        });
    }
}

#[test]
fn smaller_quorum_verifies_a_fork() {
    let model = CellModel {
        quorum_size: 2,
        listing_count: 2,
        ..CellModel::default()
    };
    assert_violates(model, "no two conflicting readings verify");
}

#[test]
fn vouching_for_both_readings_verifies_a_fork() {
    assert_violates(
        CellModel {
            checks_conflicts: false,
            ..CellModel::default()
        },
        "no two conflicting readings verify",
    );
}

#[test]
fn skipping_catch_up_hides_an_acknowledged_record() {
    assert_violates(
        CellModel {
            subject: Subject::Record,
            catch_up_peer_count: 0,
            ..CellModel::default()
        },
        "an acknowledged record reaches every later read",
    );
}

#[test]
fn copying_too_few_peers_verifies_a_fork() {
    assert_violates(
        CellModel {
            catch_up_peer_count: 2,
            ..CellModel::default()
        },
        "no two conflicting readings verify",
    );
}

#[test]
fn counting_a_certificate_without_a_quorum_of_listings_lets_it_vanish() {
    assert_violates(
        CellModel {
            listing_count: 1,
            ..CellModel::default()
        },
        "a verified reading's certificate reaches every later read",
    );
}

#[test]
fn counting_a_listing_from_before_a_refill_lets_a_certificate_vanish() {
    assert_violates(
        CellModel {
            separates_refills: false,
            ..CellModel::default()
        },
        "a verified reading's certificate reaches every later read",
    );
}
