//! The rules of earlier exhibit versions. Released exhibits depend on every detail, so this code
//! changes only to follow the types that it uses. The exhibits in `crates/exhibit/tests/golden` pin it.

pub(crate) mod totals;
pub(crate) mod unknown_clock;
pub(crate) mod verdicts;
pub(crate) mod version1;
