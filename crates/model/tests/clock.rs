//! Explores every state of a sensor's provisional runs, and shows that each rule is needed.

use pastnet_model::{ClockModel, assert_keeps_properties, assert_violates};

#[test]
fn provisional_runs_keep_every_property() {
    for f in 2..=4 {
        assert_keeps_properties(ClockModel::new(f));
    }
}

#[test]
fn false_time_is_certified_without_any_one_rule() {
    let mutations: [fn(&mut ClockModel); 2] = [
        |model| model.compares_clock = false,
        |model| model.erases_at_restart = false,
    ];
    for mutate in mutations {
        let mut model = ClockModel::new(3);
        mutate(&mut model);
        assert_violates(model, "no false time is certified");
    }
}

/// An expected failure: the thief skips the comparison of a clock that its issuer or retired keys have falsified.
#[test]
#[should_panic(expected = "no false time is certified")]
fn thief_gets_no_certificate_for_a_provisional_run_with_a_false_time() {
    assert_keeps_properties(ClockModel {
        has_thief: true,
        ..ClockModel::new(3)
    });
}
