//! Explores every state of the tags of a reading whose time may be false.

use pastnet_model::{ClockModel, assert_keeps_properties, assert_violates};

#[test]
fn thief_gets_no_certificate_for_a_stored_reading_with_a_false_time() {
    for f in 2..=4 {
        assert_keeps_properties(ClockModel::new(f));
    }
}

#[test]
fn either_use_of_provisional_runs_certifies_a_false_time_only_with_a_thief() {
    let mutations: [fn(&mut ClockModel); 2] = [
        |model| model.stores_tags_before_first_ack = true,
        |model| model.stores_tags_after_rekey = true,
    ];
    for mutate in mutations {
        let mut model = ClockModel::new(3);
        mutate(&mut model);
        assert_violates(model, "no false time is certified");
        model.has_thief = false;
        assert_keeps_properties(model);
    }
}
