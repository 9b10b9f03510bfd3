//! Explores every state of a handover, finds the fault of release 0.6, and shows that each rule is needed.

use pastnet_model::{HandoverModel, assert_keeps_properties, assert_violates};

const ORDER: &str = "one branch has a certificate";

#[test]
fn handover_keeps_every_property() {
    for (f, k) in [(2, 1), (3, 1), (3, 2)] {
        assert_keeps_properties(HandoverModel::new(f, k));
    }
}

#[test]
fn release_0_6_certifies_both_branches() {
    assert_violates(HandoverModel::new_release_0_6(3, 2), ORDER);
}

#[test]
fn both_branches_are_certified_without_any_one_rule() {
    let mutations: [fn(&mut HandoverModel); 4] = [
        |model| model.common_lister_count -= 1,
        |model| model.lists_single_leaves = false,
        |model| model.lists_only_whole_testimony = false,
        |model| model.closes_delivered_indices = false,
    ];
    for mutate in mutations {
        let mut model = HandoverModel::new(3, 2);
        mutate(&mut model);
        assert_violates(model, ORDER);
    }
}

/// An expected failure: testimony of a key period that the record does not retire needs no listing.
#[test]
#[should_panic(expected = "one branch has a certificate")]
fn hidden_testimony_of_an_erased_key_certifies_no_second_branch() {
    assert_keeps_properties(HandoverModel {
        is_key_retired: false,
        ..HandoverModel::new(3, 2)
    });
}
