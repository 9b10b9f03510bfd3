//! Explores every state of a replacement, finds the faults of release 0.1, and shows that each rule is needed.

use pastnet_model::{Fence, ReplacementModel, assert_keeps_properties, assert_violates};

const VISIBILITY: &str = "every quorum holds a verified reading";
const VALIDITY: &str = "a verified reading keeps a valid proof";

/// A refused write-back and an exhibit whose proof the record voids are reachable, and cost only time.
#[test]
fn replacement_keeps_every_property() {
    assert_keeps_properties(ReplacementModel::new(2));
    assert_keeps_properties(ReplacementModel {
        checks_completion: true,
        ..ReplacementModel::new(3)
    });
}

#[test]
fn replacement_keeps_every_property_with_f_above_3() {
    assert_keeps_properties(ReplacementModel {
        allows_seal: false,
        starts_revoked: true,
        ..ReplacementModel::new(4)
    });
}

#[test]
fn completion_check_fails_without_the_fence() {
    let model = ReplacementModel {
        fence: Fence::Never,
        checks_completion: true,
        ..ReplacementModel::new(3)
    };
    assert_violates(model, "honest steps restore a verified reading");
}

/// Each of the next five tests adds one condition to this one.
#[test]
fn release_0_1_keeps_every_property_in_the_simplest_case() {
    assert_keeps_properties(ReplacementModel::new_release_0_1(3));
}

#[test]
fn release_0_1_loses_a_verdict_after_a_disk_loss() {
    assert_violates(
        ReplacementModel {
            allows_disk_loss: true,
            ..ReplacementModel::new_release_0_1(3)
        },
        VISIBILITY,
    );
}

#[test]
fn release_0_1_hides_a_verified_reading_with_f_above_3() {
    assert_violates(
        ReplacementModel {
            starts_revoked: true,
            ..ReplacementModel::new_release_0_1(4)
        },
        VISIBILITY,
    );
}

#[test]
fn release_0_1_hides_a_reading_that_verifies_while_the_record_spreads() {
    assert_violates(
        ReplacementModel {
            allows_late_verdict: true,
            ..ReplacementModel::new_release_0_1(3)
        },
        VISIBILITY,
    );
}

#[test]
fn release_0_1_keeps_an_invalid_seal() {
    assert_violates(
        ReplacementModel {
            allows_seal: true,
            ..ReplacementModel::new_release_0_1(3)
        },
        "no seal stays invalid",
    );
}

#[test]
fn release_0_1_loses_a_verdict_to_a_flood_of_statements() {
    let model = ReplacementModel {
        is_list_complete: false,
        ..ReplacementModel::new_release_0_1(3)
    };
    assert_violates(model, VALIDITY);
}

#[test]
fn storing_signatures_after_the_list_loses_a_verdict() {
    assert_violates(
        ReplacementModel {
            fence: Fence::Never,
            ..ReplacementModel::new(3)
        },
        VALIDITY,
    );
}

#[test]
fn serving_from_a_voided_disk_hides_a_verified_reading() {
    assert_violates(
        ReplacementModel {
            marks_voided_disk_stale: false,
            ..ReplacementModel::new(3)
        },
        VISIBILITY,
    );
}

#[test]
fn catching_up_behind_the_fence_hides_a_verified_reading() {
    assert_violates(
        ReplacementModel {
            lifts_fence_of_stale_disk: false,
            ..ReplacementModel::new(3)
        },
        VISIBILITY,
    );
}

#[test]
fn copying_from_a_peer_that_lacks_the_record_hides_a_verified_reading() {
    assert_violates(
        ReplacementModel {
            requires_current_sources: false,
            ..ReplacementModel::new(3)
        },
        VISIBILITY,
    );
}

#[test]
fn scoping_signatures_by_tenure_counts_a_stolen_key() {
    assert_violates(
        ReplacementModel {
            counts_by_tenure: true,
            ..ReplacementModel::new(3)
        },
        "no signature after the record counts",
    );
}

fn create_model_with_two_disk_losses() -> ReplacementModel {
    ReplacementModel {
        allows_second_disk_loss: true,
        allows_seal: false,
        ..ReplacementModel::new(3)
    }
}

#[test]
fn replacement_keeps_every_property_with_two_disk_losses() {
    assert_keeps_properties(create_model_with_two_disk_losses());
}

#[test]
fn second_refill_before_the_record_loses_a_verdict() {
    let model = ReplacementModel {
        allows_only_one_refill: false,
        ..create_model_with_two_disk_losses()
    };
    assert_violates(model, "no verdict rests on voided proofs alone");
}

#[test]
fn voided_disk_that_needs_q_peers_stops_a_cell() {
    let model = ReplacementModel {
        restores_voided_disk: false,
        allows_seal: false,
        checks_completion: true,
        ..ReplacementModel::new(3)
    };
    assert_violates(model, "honest steps restore a verified reading");
}
