//! Checks the Delta logs and the views against the snapshots, and the files of earlier snapshots against their hashes.

use std::collections::BTreeSet;

use anyhow::Result;
use rayon::prelude::*;

use crate::audit::AuditReport;
use crate::delta::{list_log, list_log_objects};
use crate::file_audit::{find_problem, read_listed_file};
use crate::publisher::VIEWS;
use crate::schema::Table;
use crate::snapshot::{Snapshot, format_snapshot_path};
use crate::store::Store;

/// Returns the objects that must be written again.
pub fn audit_logs(
    store: &Store,
    latest: &Snapshot,
    report: &mut AuditReport,
) -> Result<Vec<(String, Vec<u8>)>> {
    let find_wrong = |objects: Vec<(String, Vec<u8>)>| {
        let is_wrong = |(path, bytes): (String, Vec<u8>)| {
            let stored = store.read_object(&path)?;
            Ok((stored.as_deref() != Some(&bytes[..])).then_some((path, bytes)))
        };
        (objects
            .into_par_iter()
            .map(is_wrong)
            .filter_map(Result::transpose))
        .collect::<Result<Vec<_>>>()
    };
    let (mut wrong, mut previous) = (Vec::new(), None::<Snapshot>);
    let (mut checked_files, mut expected_paths) = (
        BTreeSet::from_iter(latest.files.iter().cloned()),
        BTreeSet::new(),
    );
    let mut checkpoint_version = 0;
    for version in 0..=latest.header.version {
        let Some(snapshot) = Snapshot::load_intact(store, version)? else {
            report.notes.push(format!(
                "the earlier history/{} is missing or damaged",
                format_snapshot_path(version)
            ));
            previous = None;
            continue;
        };
        if snapshot.header.has_checkpoint {
            (checkpoint_version, expected_paths) = (version, BTreeSet::new());
        }
        for table in Table::ALL {
            let mut objects = list_log_objects(table, previous.as_ref(), &snapshot)?;
            expected_paths.extend(objects.iter().map(|it| it.0.clone()));
            // The entry cannot be derived without the previous snapshot.
            objects.pop_if(|_| version > 0 && previous.is_none());
            // Other rules can have other columns. The first snapshot after them has a checkpoint.
            objects.retain(|_| !snapshot.header.has_earlier_rules());
            wrong.extend(find_wrong(objects)?);
        }
        let unchecked = Vec::from_iter(
            snapshot
                .files
                .iter()
                .filter(|it| checked_files.insert((*it).clone())),
        );
        let problems = unchecked
            .into_par_iter()
            .map(|file| Ok(find_problem(read_listed_file(store, file))?.err()));
        for problem in problems.collect::<Result<Vec<_>>>()?.into_iter().flatten() {
            report
                .notes
                .push(format!("{problem}; the earlier snapshot {version} has it"));
        }
        previous = Some(snapshot);
    }
    wrong.extend(find_wrong(Vec::from_iter(
        VIEWS.map(|(path, text)| (path.to_owned(), text.into())),
    ))?);
    (report.table_problems).extend(
        wrong
            .iter()
            .map(|(path, _)| format!("history/{path} is missing or wrong")),
    );
    for table in Table::ALL {
        for (path, version) in list_log(store, table)? {
            // A gateway can have committed further snapshots since.
            let is_later = || {
                anyhow::Ok(
                    version > latest.header.version && Snapshot::load(store, version)?.is_some(),
                )
            };
            if version >= checkpoint_version && !expected_paths.contains(&path) && !is_later()? {
                report
                    .table_problems
                    .push(format!("history/{path} is from no snapshot"));
            }
        }
    }
    Ok(wrong)
}
