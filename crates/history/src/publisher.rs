//! The sequence of snapshots, which several writers can share.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_evidence::Registry;
use rayon::prelude::*;

use crate::column::{Row, create_row};
use crate::delta::{is_version_complete, list_log, list_unlogged_versions, write_logs};
use crate::file::IndexedFile;
use crate::manifest::{Manifest, RULES_VERSION};
use crate::registry_tables::{hash_records, stage_registry_files};
use crate::schema::Table;
use crate::snapshot::{Header, ListedFile, Snapshot, list_versions};
use crate::store::Store;

/// A Delta reader replays at most this many entries after a checkpoint.
const CHECKPOINT_INTERVAL: u64 = 100;
/// The SQL that defines the view `readings` over the tables, for each engine.
pub const VIEWS: [(&str, &str); 3] = [
    (
        "views/duckdb.sql",
        concat!(
            include_str!("../views/duckdb.sql"),
            include_str!("../views/readings.sql")
        ),
    ),
    ("views/readings.sql", include_str!("../views/readings.sql")),
    (
        "views/pastnet_history.py",
        include_str!("../views/pastnet_history.py"),
    ),
];

#[derive(Default)]
pub struct Publisher {
    /// `None` until the archive has been listed.
    next_version: Option<u64>,
    /// `None` if there is none, or it is damaged.
    pub latest: Option<Snapshot>,
    /// Whether this writer has written the views and the files that follow from the registry.
    has_written_all: bool,
    has_completed_logs: bool,
}

pub fn list_snapshot_rows(registry: &Registry, manifest: &Manifest, version: u64) -> Vec<Row> {
    let zone = registry.get_time_zone().unwrap_or("UTC");
    let cells = manifest.cells.iter();
    (cells.map(|(id, cell)| {
        create_row![
            version,
            manifest.as_of_ms,
            zone,
            i64::from(id.0),
            cell.closed_until_ms
        ]
    }))
    .collect()
}

/// Returns the header of a snapshot of `manifest`, without its version and the manifest's hash.
pub fn describe_manifest(registry: &Registry, manifest: &Manifest) -> Header {
    let progress = manifest.cells.iter().map(|(id, cell)| {
        (
            *id,
            (
                cell.closed_until_ms,
                cell.partitions.iter().map(|it| it.checkpoint_count).sum(),
            ),
        )
    });
    Header {
        as_of_ms: manifest.as_of_ms,
        records_hash: hash_records(registry),
        inputs_hash: manifest.hash_inputs(registry.parameters().witness_retention_ms),
        progress: progress.collect(),
        rules_version: RULES_VERSION,
        ..Header::default()
    }
}

impl Publisher {
    /// Loads the latest snapshot, and completes its logs if its writer has not. Returns the snapshots that are new.
    pub fn refresh(&mut self, store: &Store) -> Result<Vec<Header>> {
        // An archive that has lost its latest snapshot is listed again.
        if let Some(latest) = &self.latest
            && !is_version_complete(store, latest.header.version)?
        {
            *self = Self::default();
        }
        let mut version = match self.next_version {
            Some(version) => version,
            None => {
                // A version that a log has is never used again, even if its snapshot is lost.
                let logs = Table::ALL.par_iter().map(|table| list_log(store, *table));
                let logged = logs
                    .collect::<Result<Vec<_>>>()?
                    .into_iter()
                    .flatten()
                    .map(|it| it.1)
                    .max();
                let version = match list_versions(store)?.last().copied() {
                    version if version >= logged => version.unwrap_or(0),
                    _ => logged.map_or(0, |it| it + 1),
                };
                let previous = version
                    .checked_sub(1)
                    .map(|it| Snapshot::load_intact(store, it));
                self.latest = previous.transpose()?.flatten();
                version
            }
        };
        let mut headers = Vec::new();
        while let Some(snapshot) = Snapshot::load(store, version)? {
            let snapshot = snapshot.inspect_err(|error| tracing::warn!("{error}")).ok();
            if let Some(snapshot) = &snapshot {
                if !is_version_complete(store, version)? {
                    write_logs(store, self.latest.as_ref(), snapshot)?;
                }
                headers.push(snapshot.header.clone());
            }
            version += 1;
            (self.latest, self.next_version) = (snapshot, Some(version));
        }
        self.next_version = Some(version);
        Ok(headers)
    }

    /// Writes, once, the earlier entries that a log lacks, as in a copy of a live archive. Returns false if one needs a
    /// snapshot that is lost, so that readers need a new checkpoint.
    pub fn complete_logs(&mut self, store: &Store) -> Result<bool> {
        let mut is_complete = true;
        if let Some(latest) = self.latest.as_ref().filter(|_| !self.has_completed_logs) {
            for version in list_unlogged_versions(store, latest.header.version)? {
                let previous = (version.checked_sub(1)).map(|it| Snapshot::load_intact(store, it));
                match (
                    previous.transpose()?,
                    Snapshot::load_intact(store, version)?,
                ) {
                    (Some(None), _) | (_, None) => is_complete = false,
                    (previous, Some(it)) => write_logs(store, previous.flatten().as_ref(), &it)?,
                }
            }
        }
        self.has_completed_logs = true;
        Ok(is_complete)
    }

    /// Returns whether some snapshot or log exists, after [`Self::refresh`].
    pub fn has_versions(&self) -> bool {
        self.next_version > Some(0)
    }

    /// Commits the next snapshot, unless the latest has the same rows and `is_forced` is false. `header` is from
    /// [`describe_manifest`], with the hash of the saved `manifest`. Returns false if another writer was first.
    pub fn publish(
        &mut self,
        store: &Store,
        (registry, manifest): (&Registry, &Manifest),
        mut header: Header,
        is_forced: bool,
    ) -> Result<bool> {
        header.version = self.next_version.unwrap_or(0);
        // After a damaged snapshot the removed files are unknown, so a checkpoint states the whole.
        header.has_checkpoint = header.version > 0
            && (is_forced
                || self.latest.is_none()
                || header.version.is_multiple_of(CHECKPOINT_INTERVAL));
        let mut small_files = stage_registry_files(store, registry, manifest)?;
        let rows = list_snapshot_rows(registry, manifest, header.version);
        small_files.push(IndexedFile::stage_rows(store, Table::Snapshot, "", &rows)?.entry);
        let entries =
            (manifest.list_partitions().flat_map(|(_, it)| &it.files)).chain(&small_files);
        let snapshot = Snapshot {
            header,
            files: Vec::from_iter(BTreeSet::from_iter(entries.map(ListedFile::from))),
        };
        let has_same_rows = |latest: &Snapshot| {
            let [old, new] = [latest, &snapshot].map(|it| {
                let files = it.files.iter().filter(|file| file.table != Table::Snapshot);
                (
                    Vec::from_iter(files),
                    Vec::from_iter(it.header.progress.values().map(|it| it.0)),
                )
            });
            old == new
        };
        if !is_forced && self.latest.as_ref().is_some_and(has_same_rows) {
            store.discard_staged();
            return Ok(true);
        }
        let writes_all = is_forced || !self.has_written_all;
        let stored = (self.latest.iter().flat_map(|it| &it.files)).filter(|_| !writes_all);
        let stored_paths = BTreeSet::from_iter(stored.map(ListedFile::format_path));
        store.flush(
            (small_files.iter().map(|it| it.format_path())).filter(|it| !stored_paths.contains(it)),
        )?;
        for (path, text) in VIEWS.iter().filter(|_| writes_all) {
            store.write_object(path, text.as_bytes().to_vec())?;
        }
        self.has_written_all = true;
        if !snapshot.commit(store)? {
            return Ok(false);
        }
        write_logs(store, self.latest.as_ref(), &snapshot)?;
        (self.next_version, self.latest) = (Some(snapshot.header.version + 1), Some(snapshot));
        Ok(true)
    }
}
