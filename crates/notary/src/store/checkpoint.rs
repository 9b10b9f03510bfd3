//! Prunes what segments have replaced, from memory at once and from the log when it is worth a rewrite.

use pastnet_evidence::{LeafRef, get_key_period};

use super::{LogRecord, Store, push_stored_block, seals};
use crate::Result;
use crate::context::{Actions, Context};
use crate::ledger::flag;
use crate::message::Evidence;

/// The log size that one row and its testimony take, roughly, when a checkpoint copies them.
const CHECKPOINT_BYTES_PER_ROW: u64 = 100;
/// The log is compacted at this multiple of its live size, which keeps copying under 15% of its writes.
const GARBAGE_RATIO: u64 = 8;
/// Checkpoints that are this far apart cost little whatever they copy, so a lower multiple applies.
const SLOW_CHECKPOINT_INTERVAL_MS: u64 = 120_000;
const SLOW_GARBAGE_RATIO: u64 = 2;
/// A checkpoint commits at this size, so that it needs no buffer for the whole state.
const CHECKPOINT_COMMIT_BYTES: usize = 1 << 20;
/// A testimony is copied whole if at least one in this many of its leaves is still needed.
const MAX_LEAVES_PER_NEEDED_LEAF: usize = 16;

/// The last checkpoint.
#[derive(Default)]
pub(super) struct Compaction {
    /// The size of the log after it.
    log_bytes: u64,
    /// Its monotonic time, or else that of the replay.
    pub monotonic_ms: u64,
}

/// Drops sealed rows and the testimony that no row needs, then compacts the log if most of it
/// is garbage. Every sealed or expired reading must be in a durable segment.
pub fn prune(context: &Context<'_>, store: &mut Store, actions: &mut Actions) -> Result<()> {
    prune_memory(store);
    let live_bytes = store
        .compaction
        .log_bytes
        .min(CHECKPOINT_BYTES_PER_ROW * store.ledger.row_count() as u64);
    let ratio = match context.now.monotonic_ms - store.compaction.monotonic_ms {
        ..SLOW_CHECKPOINT_INTERVAL_MS => GARBAGE_RATIO,
        _ => SLOW_GARBAGE_RATIO,
    };
    if store.log.size_bytes()
        > ratio * live_bytes.max(CHECKPOINT_BYTES_PER_ROW * store.ledger.certified_count() as u64)
    {
        write_checkpoint(context, store, actions)?;
    }
    Ok(())
}

/// The part of [`prune`] that writes nothing, for use during replay.
pub fn prune_memory(store: &mut Store) {
    store.ledger.prune_sealed();
    store
        .evidence
        .retain_needed(&store.ledger.list_needed_evidence());
}

/// Copies the whole state to a new log file and removes the older files.
pub fn write_checkpoint(
    context: &Context<'_>,
    store: &mut Store,
    actions: &mut Actions,
) -> Result<()> {
    store.commit()?;
    let logged_ids = store.evidence.list_ids(0).map(|(_, id)| id);
    store
        .statements
        .save(get_key_period(context.trusted_time_ms), logged_ids)?;
    let file_number = store.log.rotate()?;
    for number in 0..store.ledger.list_series().len() {
        limit_checkpoint_buffer(store)?;
        let series = store.ledger.list_series()[number].view_all_rows();
        let (sensor, ranges) = (series.sensor(), series.closed_ranges().to_vec());
        let mut blocks = Vec::new();
        series
            .rows()
            .iter()
            .for_each(|row| push_stored_block(&mut blocks, sensor, row));
        // Any time marks a reading as sealed when the row has no certificate.
        let sealed_readings = series
            .encode_leaf(|row| row.has(flag::SEALED).then_some(0))
            .unwrap_or_default();
        let uncertified_readings =
            series.encode_leaf(|row| row.has(flag::IN_UNCERTIFIED_SEAL).then_some(0));
        if series.has_forked() {
            store.append_record(&LogRecord::Forked(sensor));
        }
        if !blocks.is_empty() {
            store.append_record(&LogRecord::Blocks(&blocks));
        }
        if let Some(leaf) = uncertified_readings {
            store.append_record(&LogRecord::InUncertifiedSeal(&leaf));
        }
        if !ranges.is_empty() {
            store.append_record(&LogRecord::Closed {
                sensor,
                ranges,
                sealed_readings: &sealed_readings,
            });
        }
    }
    for (number, sensors) in store.ledger.list_needed_evidence() {
        limit_checkpoint_buffer(store)?;
        let Some(bytes) = store.read_evidence(actions, number) else {
            return Ok(());
        };
        let Some(LogRecord::Evidence(evidence)) = LogRecord::decode(&bytes) else {
            continue;
        };
        let is_sparse = matches!(&evidence, Evidence::Whole { statement, .. } if statement.leaf_count as usize > sensors.len() * MAX_LEAVES_PER_NEEDED_LEAF);
        if !is_sparse {
            store.evidence.relocate(number, store.log.append(&bytes));
            continue;
        }
        store.evidence.remove(number);
        for excerpt in evidence.extract_excerpts(&sensors) {
            let Ok(sensor) = LeafRef::parse(&excerpt.leaf).map(|leaf| leaf.sensor()) else {
                continue;
            };
            let excerpt = Evidence::Excerpt(excerpt);
            let (id, time_bucket) = (excerpt.get_id(), excerpt.get_time_bucket());
            let location = store.append_record(&LogRecord::Evidence(excerpt));
            store.ledger.renumber_evidence(
                sensor,
                number,
                store.evidence.insert(id, location, time_bucket),
            );
        }
    }
    seals::append_checkpoint(store);
    store.log.remove_files_before(file_number)?;
    store.ledger.reset_repetitions();
    store.compaction.log_bytes = store.log.size_bytes();
    store.compaction.monotonic_ms = context.now.monotonic_ms;
    Ok(())
}

/// A partial checkpoint is harmless after a crash, because it repeats what the older files hold.
fn limit_checkpoint_buffer(store: &mut Store) -> Result<()> {
    if store.log.uncommitted_bytes() >= CHECKPOINT_COMMIT_BYTES {
        store.log.commit()?;
    }
    Ok(())
}
