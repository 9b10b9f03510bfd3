//! Explores every state of a refill with an early vote, and shows that each rule is needed.

use pastnet_model::{RefillModel, assert_keeps_properties, assert_violates};

const NO_FORK: &str = "the fork gets no certificate";
const NO_OMISSION: &str = "no quorum hides the old reading";

#[test]
fn early_vote_keeps_every_property() {
    for max_refill_count in [2, 3] {
        assert_keeps_properties(RefillModel {
            max_refill_count,
            ..RefillModel::default()
        });
    }
}

#[test]
#[ignore = "takes several CPU-minutes; .ci/extended runs it"]
fn early_vote_keeps_every_property_if_every_honest_member_acts() {
    assert_keeps_properties(RefillModel {
        active_count: 5,
        max_refill_count: 2,
        ..RefillModel::default()
    });
}

#[test]
fn each_rule_is_needed() {
    type Weakening = fn(&mut RefillModel);
    let cases: [(Weakening, _); 8] = [
        (|model| model.copies_floors = false, NO_FORK),
        (|model| model.orders_stages = false, NO_FORK),
        (|model| model.passes_floors_on = false, NO_FORK),
        (|model| model.claim_count = 2, "new indices stay open"),
        (
            |it| it.pairs_history_with_unsealed_data = false,
            NO_OMISSION,
        ),
        (|model| model.requires_complete_peers = false, NO_OMISSION),
        (|model| model.restarts_all_copies = false, NO_OMISSION),
        (|model| model.refuses_old_reads = false, NO_OMISSION),
    ];
    for (weaken_rule, property) in cases {
        let mut model = RefillModel::default();
        weaken_rule(&mut model);
        assert_violates(model, property);
    }
}
