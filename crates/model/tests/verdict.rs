//! Explores every state of the verdict model, and shows that each rule is needed.

use pastnet_model::{VerdictModel, assert_keeps_properties, assert_violates};

const FINALITY: &str = "verified is final";
const SOUNDNESS: &str = "verified needs an honest timely receipt";

fn assert_mutation_violates(property: &'static str, mutate: impl FnOnce(&mut VerdictModel)) {
    let mut model = VerdictModel::default();
    mutate(&mut model);
    assert_violates(model, property);
}

#[test]
fn protocol_keeps_every_property() {
    assert_keeps_properties(VerdictModel::default());
}

#[test]
fn least_signed_time_lets_a_captured_slot_backdate() {
    assert_mutation_violates(SOUNDNESS, |model| model.time_index = 0);
}

#[test]
fn signing_an_earlier_seal_lets_a_captured_proposer_backdate() {
    assert_mutation_violates(SOUNDNESS, |model| model.checks_seal_time = false);
}

#[test]
fn fewer_than_q_timely_listings_are_not_final() {
    assert_mutation_violates(FINALITY, |model| model.listing_count = 2);
}

#[test]
fn ignoring_one_earlier_listing_raises_received_at() {
    assert_mutation_violates("received_at does not rise", |model| {
        model.earlier_listing_count = 2
    });
}

#[test]
fn pruning_an_earlier_certificate_loses_a_verdict() {
    assert_mutation_violates(FINALITY, |model| model.keeps_earlier_certificate = false);
}

#[test]
fn catch_up_without_kept_certificates_loses_a_verdict() {
    assert_mutation_violates(FINALITY, |model| model.copies_kept_certificate = false);
}

#[test]
fn replacement_without_kept_certificates_loses_a_verdict() {
    assert_mutation_violates(FINALITY, |model| model.lists_kept_certificate = false);
}

#[test]
fn refusing_a_better_certificate_leaves_a_reading_pending() {
    assert_mutation_violates("one write-back ends pending", |model| {
        model.accepts_better_certificate = false
    });
}

#[test]
fn dropping_expired_testimony_lets_wiped_slots_certify_a_fork() {
    assert_mutation_violates("a certified index stays closed", |model| {
        model.keeps_expired_testimony = false
    });
}
