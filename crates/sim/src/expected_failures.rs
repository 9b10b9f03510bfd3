//! The list of known failures, `tests/expected-failures.toml`, and the comparison of a run with it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::checker::Report;
use crate::scenario::Scenario;

/// By the stem of a scenario file, by `seed-N` or by `outage-seed-N`.
#[derive(Default, Deserialize)]
pub struct ExpectedFailures(BTreeMap<String, ExpectedFailure>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExpectedFailure {
    /// The rules that the run may violate, and the `[expect]` keys that it may miss.
    fails: Vec<String>,
    cause: String,
}

/// The result of a run. Each variant has the text to print.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    Passed,
    UnexpectedPass(String),
    ExpectedFailure(String),
    Failed(String),
}

impl ExpectedFailures {
    pub fn load(path: &Path) -> Result<Self> {
        let describe = || format!("cannot load expected failures {}", path.display());
        toml::from_str(&std::fs::read_to_string(path).with_context(describe)?)
            .with_context(describe)
    }

    /// A run fails if it violates a rule or misses a key that the entry `name` does not list.
    pub fn get_outcome(&self, name: &str, scenario: &Scenario, report: &Report) -> Outcome {
        let violations = report.violations.iter().map(|violation| {
            let offset_s = violation.at_ms.saturating_sub(report.started_ms) as f64 / 1000.0;
            let rule: &str = violation.rule.into();
            let (detail, counts) = (&violation.detail, &report.violation_counts);
            format!("{rule}: at {offset_s:.3} s, {detail} {counts:?}")
        });
        let failures = Vec::from_iter(violations.chain(scenario.expect.list_misses(report)));
        let entry = self.0.get(name);
        let is_listed = |failure: &str| {
            let mut keys = entry.into_iter().flat_map(|entry| &entry.fails);
            keys.any(|key| failure.split(':').next() == Some(key))
        };
        match (failures.iter().find(|failure| !is_listed(failure)), entry) {
            (Some(failure), _) => Outcome::Failed(failure.clone()),
            (None, None) => Outcome::Passed,
            (None, Some(entry)) if failures.is_empty() => Outcome::UnexpectedPass(format!(
                "UNEXPECTED PASS of {name}: find out why, then remove its entry ({})",
                entry.cause
            )),
            (None, Some(_)) => {
                Outcome::ExpectedFailure(format!("expected failure of {name}: {}", failures[0]))
            }
        }
    }
}
