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
    /// The most violations of each rule, and the worst value of each `[expect]` key.
    fails: BTreeMap<String, f64>,
    /// The number of seeds among which `tests/promises/scenarios.py` must find the failure, if a
    /// single seed may pass.
    seed_count: Option<u64>,
    cause: String,
}

impl ExpectedFailure {
    /// Returns whether `value` is within the bound for `key`.
    fn allows_value(&self, key: &str, value: f64) -> bool {
        (self.fails.get(key)).is_some_and(|bound| match key.starts_with("min_") {
            true => value >= *bound,
            false => value <= *bound,
        })
    }
}

/// The result of a run. Each variant has the text to print.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    Passed,
    ExpectedFailure(String),
    Failed(String),
}

impl ExpectedFailures {
    pub fn load(path: &Path) -> Result<Self> {
        let describe = || format!("cannot load expected failures {}", path.display());
        toml::from_str(&std::fs::read_to_string(path).with_context(describe)?)
            .with_context(describe)
    }

    /// A run fails if it violates a rule or misses a key beyond the bounds of the entry `name`, or if
    /// it passes one that the entry lists.
    pub fn get_outcome(&self, name: &str, scenario: &Scenario, report: &Report) -> Outcome {
        let failures = list_failures(scenario, report);
        let entry = self.0.get(name);
        let unexpected = (failures.iter())
            .find(|(key, value, _)| entry.is_none_or(|entry| !entry.allows_value(key, *value)));
        if let Some((key, _, detail)) = unexpected {
            return Outcome::Failed(format!("{key}: {detail}"));
        }
        if let Some(entry) = entry.filter(|entry| entry.seed_count.is_none())
            && let Some(key) = (entry.fails.keys()).find(|key| {
                !key.starts_with("python.") && failures.iter().all(|(other, ..)| other != *key)
            })
        {
            return Outcome::Failed(format!(
                "UNEXPECTED PASS of {key} in {name}: find out why, then update its entry ({})",
                entry.cause
            ));
        }
        failures
            .first()
            .map_or(Outcome::Passed, |(key, _, detail)| {
                Outcome::ExpectedFailure(format!("expected failure of {name}: {key}: {detail}"))
            })
    }
}

/// Returns the key, the count or value, and the description of each violated rule and missed expectation.
fn list_failures(scenario: &Scenario, report: &Report) -> Vec<(String, f64, String)> {
    let violations = report.violations.iter().map(|violation| {
        let offset_s = violation.at_ms.saturating_sub(report.started_ms) as f64 / 1000.0;
        let rule: &str = violation.rule.into();
        let (detail, counts) = (&violation.detail, &report.violation_counts);
        let detail = format!("at {offset_s:.3} s, {detail} {counts:?}");
        (rule.to_owned(), counts[&violation.rule] as f64, detail)
    });
    let misses = scenario.expect.list_misses(report).into_iter().map(|miss| {
        let (key, detail) = miss.split_once(": ").expect("a miss starts with its key");
        let value = (detail.split([' ', ',']).next()).and_then(|word| word.parse().ok());
        (
            key.to_owned(),
            value.unwrap_or(f64::INFINITY),
            detail.to_owned(),
        )
    });
    violations.chain(misses).collect()
}
