//! Finds the records and checkpoints that an archive once had. A table that is rebuilt without them would show
//! tainted readings as verified, or lack late ones, so the audit then rebuilds nothing.

use std::collections::BTreeSet;

use anyhow::Result;
use pastnet_evidence::{Hash, Registry};

use crate::evidence::list_signed_seals;
use crate::file_audit::{find_problem, read_rows};
use crate::manifest::{CheckpointDigest, IndexCache, Manifest};
use crate::partition::{digest_checkpoint, digest_seal};
use crate::schema::Table;
use crate::snapshot::Snapshot;
use crate::store::{Store, block_on};
use pastnet_archive::CheckpointId;
use pastnet_totals::ranges::collect_ranges;

/// Returns the ids of the records that the intact files of `snapshot` list.
fn list_snapshot_records(store: &Store, snapshot: &Snapshot) -> Result<Vec<Hash>> {
    let mut ids = Vec::new();
    for file in snapshot.list_files(Table::Records) {
        let rows = find_problem(read_rows(store, [file].into_iter()))?.unwrap_or_default();
        ids.extend(
            rows.iter()
                .filter_map(|row| <Hash as hex::FromHex>::from_hex(row[0].get_bytes()?).ok()),
        );
    }
    Ok(ids)
}

/// Describes each record that `snapshot` or a cell's latest checkpoint lists, and `archived` lacks.
pub fn list_missing_records(
    store: &Store,
    snapshot: Option<&Snapshot>,
    archived: &Registry,
) -> Result<Vec<String>> {
    let mut ids = BTreeSet::from_iter(
        snapshot
            .map(|it| list_snapshot_records(store, it))
            .transpose()?
            .unwrap_or_default(),
    );
    for cell in archived.list_cells() {
        let checkpoints = block_on(store.archive.list_current_checkpoints(cell, 0..u64::MAX))?;
        let latest = checkpoints
            .iter()
            .max_by_key(|id| (id.last_ms, id.as_of_ms));
        let checkpoint =
            latest.and_then(|id| block_on(store.archive.read_checkpoint(cell, id)).ok());
        let summaries =
            (checkpoint.iter().flat_map(|it| &it.pages)).flat_map(|page| &page.summaries);
        ids.extend(summaries.flat_map(|summary| &summary.body.record_ids));
    }
    ids.retain(|id| !archived.holds_or_supersedes(id));
    if !ids.is_empty() {
        // A gateway stores a record before a checkpoint that names it, and can have done both meanwhile.
        let mut newer = archived.clone();
        block_on(store.archive.check_records(&mut newer))?;
        ids.retain(|id| !newer.holds_or_supersedes(id));
    }
    Ok(ids
        .iter()
        .map(|id| format!("the record {} is missing", hex::encode(id)))
        .collect())
}

/// Describes each partition of `snapshot` that is from a checkpoint or a seal which the archive no longer has.
pub fn list_missing_checkpoints(store: &Store, snapshot: &Snapshot) -> Result<Vec<String>> {
    if snapshot.header.has_earlier_rules() {
        return Ok(Vec::new());
    }
    let manifest =
        find_problem(Manifest::load(store, &snapshot.header.manifest_hash))?.unwrap_or_default();
    let (mut problems, cache) = (Vec::new(), IndexCache::default());
    for (&id, cell) in &manifest.cells {
        let hourly = block_on(store.archive.list_checkpoints(id, 0..u64::MAX))?;
        let months = block_on(store.archive.list_month_checkpoints(id, 0..u64::MAX))?;
        let digests = BTreeSet::from_iter(hourly.iter().chain(&months).map(digest_checkpoint));
        // A gateway takes no hourly checkpoint again that a month checkpoint stands for.
        let months = months.iter().filter(|it| it.is_month());
        let months_ms = collect_ranges(months.map(CheckpointId::get_range_ms));
        let is_missing = |digest @ (first_ms, last_ms, _): &CheckpointDigest| {
            let range_ms = *first_ms..last_ms.saturating_add(1);
            !digests.contains(digest) && months_ms.gaps(&range_ms).next().is_some()
        };
        let seals = list_signed_seals(&store.archive, id, 0..u64::MAX)?;
        // Nothing authenticates an index, so a seal counts only if a checkpoint is named after it.
        let mut absent_seals =
            BTreeSet::from_iter(hourly.iter().map(|it| digest_seal(&it.seal_root)));
        for seal in seals {
            absent_seals.remove(&digest_seal(&seal.root));
        }
        for partition in &cell.partitions {
            let Ok(index) = find_problem(cache.load_index(store, partition))? else {
                continue;
            };
            let kinds = [
                ("checkpoint", index.checkpoints.iter().any(is_missing)),
                ("seal", !index.seals.is_disjoint(&absent_seals)),
            ];
            for (kind, _) in kinds.iter().filter(|(_, is_missing)| *is_missing) {
                let from = pastnet_rows::format_timestamp(partition.period_ms.start);
                problems.push(format!(
                    "a {kind} of cell {id} in the partition from {from} is missing"
                ));
            }
        }
    }
    Ok(problems)
}
