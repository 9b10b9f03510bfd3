//! Prunes what segments have replaced, from memory at once and from the log when it is worth a rewrite.

use pastnet_evidence::get_key_period;

use super::{LogRecord, Store, push_stored_block};
use crate::Result;
use crate::context::SlotIo;
use crate::ledger::flag;
use crate::message::Evidence;

/// The log size that one row and its testimony take, roughly, when a checkpoint copies them.
const CHECKPOINT_BYTES_PER_ROW: u64 = 100;
/// The same just after a seal, when most of the copied testimony is of readings that it has pruned.
const MAX_CHECKPOINT_BYTES_PER_ROW: u64 = 300;
/// The log is compacted at this multiple of its live size, which keeps copying under 15% of its writes.
const GARBAGE_RATIO: u64 = 8;
/// Checkpoints that are this far apart cost little whatever they copy, so a lower multiple applies.
const SLOW_CHECKPOINT_INTERVAL_MS: u64 = 120_000;
const SLOW_GARBAGE_RATIO: u64 = 2;
/// Seal records at which the log is compacted, which bounds the time of a restart.
const MAX_LOGGED_SEALS: usize = 16;
/// A checkpoint commits at this size, so that it needs no buffer for the whole state.
const CHECKPOINT_COMMIT_BYTES: usize = 1 << 20;
/// A testimony is copied whole if at least one in this many of its leaves is still needed.
const MAX_LEAVES_PER_NEEDED_LEAF: usize = 16;
/// Time beyond `witness_retention` for the last testimony to be signed and to arrive.
const EXPIRY_MARGIN_MS: u64 = 60_000;

/// Drops the sealed rows, and the testimony that no row needs.
pub(super) fn prune_memory(store: &mut Store) {
    store.ledger.prune_sealed();
    (store.evidence).retain_needed(&store.ledger.list_needed_evidence());
}

/// Drops the expired rows. The clock must be confirmed.
pub fn remove_expired(io: &mut SlotIo<'_>) -> Result<()> {
    let age_ms = (io.context.parameters().witness_retention_ms).saturating_add(EXPIRY_MARGIN_MS);
    let row_count = io.store.ledger.row_count();
    (io.store.ledger).remove_expired(io.context.now.wall_ms.saturating_sub(age_ms));
    if io.store.ledger.row_count() < row_count {
        // The expiry has no `LogRecord`: under a later registry its replay could remove other rows.
        prune_memory(io.store);
        write_checkpoint(io)?;
    }
    Ok(())
}

/// Writes a checkpoint if most of the log is garbage after a seal has replaced `pruned_count`
/// certificates. One for a seal that replaces none would postpone the one for the next seal.
pub(super) fn compact_log(io: &mut SlotIo<'_>, pruned_count: usize) -> Result<()> {
    let (context, store) = (io.context, &*io.store);
    let live_bytes = (store.checkpoint_bytes)
        .min(MAX_CHECKPOINT_BYTES_PER_ROW * store.ledger.row_count() as u64)
        .max(CHECKPOINT_BYTES_PER_ROW * store.ledger.certified_count() as u64);
    let ratio = match context.now.monotonic_ms - store.checkpoint_ms {
        ..SLOW_CHECKPOINT_INTERVAL_MS => GARBAGE_RATIO,
        _ => SLOW_GARBAGE_RATIO,
    };
    let has_garbage = pruned_count > 0 && store.log.size_bytes() > ratio * live_bytes;
    match has_garbage || store.logged_seal_count >= MAX_LOGGED_SEALS {
        true => write_checkpoint(io),
        false => Ok(()),
    }
}

/// Copies the whole state to a new log file and removes the older files.
pub fn write_checkpoint(io: &mut SlotIo<'_>) -> Result<()> {
    let store = &mut *io.store;
    store.commit()?;
    let logged_ids = store.evidence.list_ids(0).map(|(_, id)| id);
    (store.statements).save(get_key_period(io.context.trusted_time_ms), logged_ids)?;
    let file_number = store.log.rotate()?;
    store.append_change_mark();
    for number in 0..store.ledger.list_series().len() {
        limit_checkpoint_buffer(store)?;
        let series = store.ledger.list_series()[number].view_all_rows();
        let (sensor, ranges) = (series.sensor(), series.closed_ranges().to_vec());
        let mut blocks = Vec::new();
        (series.rows().iter()).for_each(|row| push_stored_block(&mut blocks, sensor, row));
        // These leaves only name readings, so `received_s` is 0.
        let [sealed, uncertified] = [flag::SEALED, flag::IN_UNCERTIFIED_SEAL]
            .map(|flag| series.encode_leaf(|row| row.has(flag).then_some(0)));
        let runs = series.list_sealed_runs();
        let records = [
            series.has_forked().then_some(LogRecord::Forked(sensor)),
            (!blocks.is_empty()).then_some(LogRecord::Blocks(&blocks)),
            uncertified.as_deref().map(LogRecord::InUncertifiedSeal),
            (!ranges.is_empty()).then_some(LogRecord::Closed {
                sensor,
                ranges,
                sealed_readings: sealed.as_deref().unwrap_or_default(),
            }),
            (!runs.is_empty()).then_some(LogRecord::SealedRuns(sensor, runs)),
        ];
        for record in records.iter().flatten() {
            store.append_record(record);
        }
    }
    for observation in Vec::from_iter(store.ledger.list_observations()) {
        store.append_record(&LogRecord::Observation(observation));
    }
    store.save_key_proofs()?;
    for (number, sensors) in store.ledger.list_needed_evidence() {
        limit_checkpoint_buffer(store)?;
        let Some(bytes) = store.read_evidence(number) else {
            return Ok(());
        };
        let Some(LogRecord::Evidence(evidence)) = LogRecord::decode(&bytes) else {
            continue;
        };
        let max_count = sensors.len() * MAX_LEAVES_PER_NEEDED_LEAF;
        if !matches!(evidence, Evidence::Whole(statement, ..) if statement.leaf_count as usize > max_count)
        {
            let location = store.compressor.append(&mut store.log, &bytes);
            store.evidence.relocate(number, location);
            continue;
        }
        for excerpt in evidence.extract_excerpts(&sensors) {
            if let Some(sensor) = excerpt.get_sensor() {
                let new_number = store.append_evidence(Evidence::Excerpt(excerpt));
                store.ledger.renumber_evidence(sensor, number, new_number);
            }
        }
    }
    (store.evidence).retain_needed(&store.ledger.list_needed_evidence());
    if let Some(seal) = store.last_seal {
        store.record_last_seal(seal);
    }
    store.append_record(&LogRecord::Horizon(store.ledger.horizon().clone()));
    let snapshot = store.ledger.change_log().clone();
    store.append_record(&LogRecord::ChangeLog(snapshot.into()));
    store.log.remove_files_before(file_number)?;
    store.ledger.reset_repetitions();
    (store.logged_seal_count, store.checkpoint_bytes) = (0, store.log.size_bytes());
    store.checkpoint_ms = io.context.now.monotonic_ms;
    Ok(())
}

/// A partial checkpoint is harmless after a crash, because it repeats what the older files hold.
fn limit_checkpoint_buffer(store: &mut Store) -> Result<()> {
    if store.log.uncommitted_bytes() >= CHECKPOINT_COMMIT_BYTES {
        store.log.commit()?;
    }
    Ok(())
}
