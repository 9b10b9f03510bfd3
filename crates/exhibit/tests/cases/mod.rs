//! Good and bad exhibits. The tests check them with the Rust verifier, and the example
//! `generate_cases` writes them out for other verifiers.

pub mod builder;
mod genuine;
mod tampered;

use std::fs;
use std::path::{Path, PathBuf};

use builder::History;
use pastnet_evidence::{Registry, RootFingerprint, encode_records};
use serde::Serialize;

/// One exhibit and what a verifier must say about it. Paths are relative to the cases' directory.
#[derive(Debug, Serialize)]
pub struct Case {
    pub name: &'static str,
    pub directory: PathBuf,
    pub root: RootFingerprint,
    /// The file of newer records.
    pub records: Option<PathBuf>,
    pub expected_exit_code: u8,
    /// Part of the Rust verifier's error or findings, so that a case cannot pass by accident.
    pub expected_text: &'static str,
}

struct CaseWriter<'a> {
    directory: &'a Path,
    history: History,
    cases: Vec<Case>,
}

impl CaseWriter<'_> {
    /// Adds the exhibit that `build` writes from its own copy of the history. `build` returns the
    /// newer registry, if the case has one.
    fn add_case(
        &mut self,
        name: &'static str,
        (expected_exit_code, expected_text): (u8, &'static str),
        build: impl FnOnce(&Path, History) -> Option<Registry>,
    ) {
        let records = build(&self.directory.join(name), self.history.clone()).map(|registry| {
            let path = PathBuf::from(format!("{name}.records"));
            fs::write(
                self.directory.join(&path),
                encode_records(registry.list_records()),
            )
            .unwrap();
            path
        });
        let root = self.history.cell.registry.fingerprint();
        self.cases.push(Case {
            name,
            directory: name.into(),
            root,
            records,
            expected_exit_code,
            expected_text,
        });
    }
}

/// Writes every case into `directory`.
pub fn write_cases(directory: &Path) -> Vec<Case> {
    let mut writer = CaseWriter {
        directory,
        history: History::new(1),
        cases: Vec::new(),
    };
    genuine::add_cases(&mut writer);
    tampered::add_cases(&mut writer);
    writer.cases
}
