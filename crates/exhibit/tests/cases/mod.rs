//! Good and bad exhibits. The tests check them with the Rust verifier, and the example
//! `generate_cases` writes them out for other verifiers.

mod absences;
mod aliases;
pub mod builder;
mod cell_records;
mod colliding_ids;
mod corrected_rules;
pub mod counters;
mod dispute;
mod encodings;
mod forged_series;
mod forks;
mod frozen_counters;
pub mod gauge;
mod genuine;
mod insider;
mod malformed_series;
mod mutated;
mod mutated_json;
mod random;
mod random_outages;
mod random_register;
pub mod random_series;
mod random_totals;
mod reasons;
mod recovery;
pub mod renewed;
mod service_start;
mod site_records;
pub mod sites;
mod spare_attributes;
mod tampered;
mod unpublished;
mod voided;

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use builder::History;
use clap::Parser;
use pastnet_evidence::RootFingerprint;
use pastnet_verify::command;
use pastnet_verify::file_system::LocalFileSystem;
use serde::Serialize;

pub const GOLDEN_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden");

/// One exhibit and what a verifier must say about it. Paths are relative to the cases' directory.
#[derive(Clone, Debug, Serialize)]
pub struct Case {
    pub directory: PathBuf,
    pub root: RootFingerprint,
    /// The file of newer records.
    pub records: Option<PathBuf>,
    /// The site of which the recipient requires every device.
    pub site: Option<&'static str>,
    /// The recipient's policy file, and its copy of the log.
    pub policy: Option<PathBuf>,
    pub log: Option<PathBuf>,
    pub expected_exit_code: u8,
    /// Part of the Rust verifier's error or findings, so that a case cannot pass by accident.
    pub expected_text: &'static str,
}

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    arguments: command::Arguments,
}

impl Case {
    /// Returns the exit code and the output of the Rust verifier, for the cases in `directory`.
    pub fn verify_exhibit(&self, directory: &Path) -> (u8, String) {
        self.verify_with_options(directory, &[])
    }

    pub fn verify_with_options(&self, directory: &Path, options: &[&str]) -> (u8, String) {
        let mut words =
            Vec::from_iter(["verify", "--root", &self.root.to_string()].map(OsString::from));
        words.push(directory.join(&self.directory).into());
        words.extend(options.iter().map(OsString::from));
        words.extend(self.site.map(|site| format!("--site={site}").into()));
        for (option, path) in [
            ("--records", &self.records),
            ("--policy", &self.policy),
            ("--log", &self.log),
        ] {
            words.extend(
                path.iter()
                    .flat_map(|path| [option.into(), directory.join(path).into()]),
            );
        }
        let outcome =
            command::compute_outcome(&LocalFileSystem, Command::parse_from(words).arguments);
        let text = (outcome.findings).map_or(outcome.conclusion, |findings| findings.to_string());
        (outcome.exit_code, text)
    }
}

struct CaseWriter<'a> {
    directory: &'a Path,
    history: History,
    cases: Vec<Case>,
}

impl CaseWriter<'_> {
    /// Adds the exhibit that `build` writes from its own copy of the history. `build` returns the
    /// content of the file of newer records, if the case has one.
    fn add_case(
        &mut self,
        name: &str,
        (expected_exit_code, expected_text): (u8, &'static str),
        build: impl FnOnce(&Path, History) -> Option<Vec<u8>>,
    ) -> &mut Case {
        let records = build(&self.directory.join(name), self.history.clone()).map(|bytes| {
            let path = PathBuf::from(format!("{name}.records"));
            fs::write(self.directory.join(&path), bytes).unwrap();
            path
        });
        self.cases.push_mut(Case {
            directory: name.into(),
            root: self.history.cell.registry.fingerprint(),
            records,
            site: None,
            policy: None,
            log: None,
            expected_exit_code,
            expected_text,
        })
    }

    /// Adds the exhibits that released versions made. Never regenerate them: they stand for the
    /// exhibits that users already hold.
    fn add_released_cases(&mut self) {
        let golden = Path::new(GOLDEN_DIRECTORY);
        for (name, root_file, expected_exit_code, expected_text) in [
            (
                "v1",
                "root.txt",
                0,
                "4 verified, 2 tainted, 3 unverifiable, 4 pending",
            ),
            ("v2.zip", "root.txt", 3, "190.153306 acre-ft"),
            (
                "v2.zip",
                "root.txt",
                3,
                "under a corrected rule, the total of site",
            ),
            (
                "v2-amended.zip",
                "v2-amended-root.txt",
                0,
                r#"from "cfs" to "gpm""#,
            ),
            ("v3.zip", "root.txt", 0, "12 unverifiable (conflict)"),
            ("v4-stage.zip", "v4-root.txt", 0, "2385.398173 ft3"),
            ("v4-counter.zip", "v4-root.txt", 0, "6.557101 m3"),
            ("v5-counter.zip", "root.txt", 3, "670.000000 m3"),
            ("v5-dispute.zip", "root.txt", 0, "190.153306 acre-ft"),
            ("v5-gauge.zip", "root.txt", 0, "950400.000000 m3"),
            ("v5-counter-exchange.zip", "root.txt", 0, "30.000000 m3"),
            ("v5-counter-daily-reset.zip", "root.txt", 0, "0.000000 m3"),
            ("v5-counter-backflow.zip", "root.txt", 3, "1498.000000 m3"),
            ("v6-stage.zip", "v6-root.txt", 0, "120.000000 m3"),
            ("v6-counter.zip", "v6-root.txt", 0, "25.000000 gal"),
            (
                "v6-ended-shift.zip",
                "v6-root.txt",
                3,
                "omits the one that has ended it",
            ),
            ("v1-replaced", "cluster-root.txt", 0, "In service until"),
            (
                "v1-declared",
                "cluster-root.txt",
                3,
                "Corrected rule       1 rows",
            ),
        ] {
            self.cases.push(Case {
                directory: golden.join(name),
                root: fs::read_to_string(golden.join(root_file))
                    .unwrap()
                    .parse()
                    .unwrap(),
                records: None,
                site: None,
                policy: None,
                log: None,
                expected_exit_code,
                expected_text,
            });
        }
    }
}

/// Writes the cases with a policy into `directory`.
pub fn write_policy_cases(directory: &Path) -> Vec<Case> {
    let mut writer = CaseWriter {
        directory,
        history: History::new(1),
        cases: Vec::new(),
    };
    insider::add_cases(&mut writer);
    writer.cases
}

/// Writes every other case into `directory`.
pub fn write_cases(directory: &Path) -> Vec<Case> {
    let mut writer = CaseWriter {
        directory,
        history: History::new(1),
        cases: Vec::new(),
    };
    genuine::add_cases(&mut writer);
    recovery::add_cases(&mut writer);
    gauge::add_cases(&mut writer);
    tampered::add_cases(&mut writer);
    aliases::add_cases(&mut writer);
    corrected_rules::add_cases(&mut writer);
    forks::add_cases(&mut writer);
    unpublished::add_cases(&mut writer);
    cell_records::add_cases(&mut writer);
    colliding_ids::add_cases(&mut writer);
    sites::add_cases(&mut writer);
    site_records::add_cases(&mut writer);
    renewed::add_cases(&mut writer);
    voided::add_cases(&mut writer);
    absences::add_cases(&mut writer);
    spare_attributes::add_cases(&mut writer);
    reasons::add_cases(&mut writer);
    service_start::add_cases(&mut writer);
    writer.add_case(
        "records-of-another-deployment",
        (4, "of another deployment"),
        |directory, history| {
            history.write(directory);
            let sensors = [pastnet_evidence::test_support::SENSOR];
            Some(builder::create_records_file(&History::new(2).cell, &sensors).encode())
        },
    );
    writer.add_case(
        "dispute",
        (0, "12 unverifiable (conflict)"),
        |directory, history| {
            let cell = dispute::write_dispute(directory, history.cell);
            Some(builder::create_records_file(&cell, &dispute::SENSORS).encode())
        },
    );
    mutated::add_cases(&mut writer);
    mutated_json::add_cases(&mut writer);
    encodings::add_cases(&mut writer);
    random::add_cases(&mut writer);
    random_totals::add_cases(&mut writer);
    forged_series::add_cases(&mut writer);
    malformed_series::add_cases(&mut writer);
    random_series::add_cases(&mut writer);
    counters::add_cases(&mut writer);
    frozen_counters::add_cases(&mut writer);
    writer.add_released_cases();
    writer.cases
}
