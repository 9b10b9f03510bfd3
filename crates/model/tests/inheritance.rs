//! Explores every state of the inheritance model, and shows that each rule is needed.

use pastnet_model::{Author, InheritanceModel, assert_keeps_properties, assert_violates};

const DECLARATIONS: &str = "declaring every captured station voids a forgery";
const FORWARD_SECURITY: &str = "a thief certifies no earlier reading";

fn assert_mutation_violates(
    author: Author,
    property: &'static str,
    mutate: impl FnOnce(&mut InheritanceModel),
) {
    let mut model = InheritanceModel::new(2, 1, author);
    mutate(&mut model);
    assert_violates(model, property);
}

#[test]
fn inheritance_keeps_every_property() {
    for author in [
        Author::Sensor,
        Author::Forger,
        Author::BackdatingThief,
        Author::ForkingThief,
    ] {
        assert_keeps_properties(InheritanceModel::new(2, 1, author));
    }
}

#[test]
fn unbounded_range_lets_disks_of_different_years_forge() {
    let property = "a forgery needs q compromised slots";
    assert_mutation_violates(Author::Forger, property, |model| model.checks_range = false);
}

#[test]
fn vouching_before_the_other_slots_lets_one_found_disk_bind_a_successor() {
    let property = "found disks alone deceive nobody while fewer than q slots inherit";
    assert_mutation_violates(Author::Forger, property, |model| {
        model.awaits_other_slots = false
    });
}

#[test]
fn inherited_secret_without_a_key_proof_lets_a_thief_backdate() {
    assert_mutation_violates(Author::BackdatingThief, FORWARD_SECURITY, |model| {
        model.requires_inherited_key_proof = false
    });
}

#[test]
fn key_proof_from_an_inherited_vouch_lets_a_thief_backdate() {
    assert_mutation_violates(Author::BackdatingThief, FORWARD_SECURITY, |model| {
        model.ignores_delayed_key_proof = false
    });
}

#[test]
fn forgetting_the_predecessors_vouches_breaks_order_and_finality() {
    for property in ["one reading per index", "verified is final"] {
        assert_mutation_violates(Author::ForkingThief, property, |model| {
            model.keeps_earlier_vouches = false
        });
    }
}

#[test]
fn forgery_outlives_its_declarations_without_any_one_rule_of_distrust() {
    let mutations: [fn(&mut InheritanceModel); 4] = [
        |model| model.distrusts_testimony = false,
        |model| model.distrusts_seals = false,
        |model| model.delays_receive_time = false,
        |model| model.limits_exemption = false,
    ];
    for mutate in mutations {
        assert_mutation_violates(Author::Forger, DECLARATIONS, mutate);
    }
}

#[test]
fn distrusting_the_whole_range_voids_readings_with_the_successors_own_keys() {
    let property = "declaring only retired stations keeps a prompt reading";
    assert_mutation_violates(Author::Sensor, property, |model| {
        model.exempts_prompt_times = false
    });
}

#[test]
fn valid_testimony_that_the_successor_lacks_breaks_order() {
    assert_mutation_violates(Author::ForkingThief, "one reading per index", |model| {
        model.voids_hidden_testimony = false
    });
}

#[test]
fn disks_that_are_not_recorded_as_erased_forge_only_without_their_limit() {
    let mut model = InheritanceModel::new(3, 2, Author::Forger);
    model.are_disks_recorded_as_erased = false;
    assert_keeps_properties(model);
    model.limits_unerased_disks = false;
    assert_violates(model, "retired disks and k captured members forge nothing");
}
