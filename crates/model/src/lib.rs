//! Abstract models of one cell, which the tests check exhaustively.
//!
//! They share no code with the notary; the simulator tests the code itself.

mod cell;
mod clock;
mod handover;
mod inheritance;
mod refill;
mod replacement;
mod verdict;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

pub use self::cell::{CellModel, Subject};
pub use self::clock::ClockModel;
pub use self::handover::HandoverModel;
pub use self::inheritance::{Author, InheritanceModel};
pub use self::refill::RefillModel;
pub use self::replacement::{Fence, ReplacementModel};
pub use self::verdict::VerdictModel;

/// A model that several threads can check, and whose counterexamples can be printed.
pub trait CheckedModel:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Debug
    + Send
    + Sync
    + 'static
{
}

impl CheckedModel for CellModel {}
impl CheckedModel for ClockModel {}
impl CheckedModel for HandoverModel {}
impl CheckedModel for InheritanceModel {}
impl CheckedModel for RefillModel {}
impl CheckedModel for ReplacementModel {}
impl CheckedModel for VerdictModel {}

fn run_checker<M: CheckedModel>(model: M, finish_when: HasDiscoveries) -> impl Checker<M> {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let builder = model.checker().threads(thread_count);
    builder.finish_when(finish_when).spawn_dfs().join()
}

/// Explores every state of `model`, and panics with a counterexample if there is one.
pub fn assert_keeps_properties<M: CheckedModel>(model: M) {
    let name = format!("{model:?}");
    let checker = run_checker(model, HasDiscoveries::AnyFailures);
    println!("{name}: {} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

/// Panics unless `model` has a counterexample to `property`.
pub fn assert_violates<M: CheckedModel>(model: M, property: &'static str) {
    let checker = run_checker(model, HasDiscoveries::AllOf(BTreeSet::from([property])));
    let path = checker.assert_any_discovery(property);
    println!("{property}: {:?}", path.into_actions());
}
