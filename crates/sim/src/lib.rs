//! Fault testing: scenarios, adversaries, a deterministic simulator and a history checker.

pub mod checker;
pub mod history;
pub mod scenario;
