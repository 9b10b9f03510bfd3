//! Stores seals, and keeps the ledger in step with the stored segments across restarts.
//!
//! A seal's id is committed to the log before its file is written, and rows are pruned after
//! both. Replay applies each logged seal whose file is readable; the rows of any other are still
//! in the log.

use std::io::ErrorKind;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{LeafRef, Signature, Statement};
use pastnet_protocol::MAX_SLOTS;
use pastnet_storage::{Segment, SegmentReader};
use serde::{Deserialize, Serialize};

use super::{LogRecord, Store, checkpoint, push_stored_block};
use crate::context::{Actions, Context};
use crate::message::{decode_value, encode_value};
use crate::read::attach_testimony;
use crate::slots::SlotSet;
use crate::{FatalError, Result};

/// Seal records at which the log is compacted, which bounds the time of a restart.
const MAX_LOGGED_SEALS: usize = 16;
/// A rebuild step ends after this many segments or readings, and other input is served until the next.
const REBUILD_STEP_SEGMENTS: usize = 256;
const REBUILD_STEP_READINGS: usize = 300_000;
const REBUILD_PAUSE_MS: u64 = 10;

/// A seal, and the Unix time at which this notary stored it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredSeal {
    pub id: SegmentId,
    pub stored_ms: u64,
}

/// The contents of a [`LogRecord::Seal`].
#[derive(Serialize, Deserialize)]
enum SealRecord {
    /// The segment is about to be written, and its readings are sealed if it exists.
    Storing(SegmentId),
    /// The segment is durable, so its absence proves that the disk lost data.
    Stored(StoredSeal),
}

/// What the log says about seals.
#[derive(Default)]
pub struct SealLog {
    /// The last seal of certified readings.
    pub last_seal: Option<StoredSeal>,
    /// Seal records in the log, each of which costs a segment's decoding at start-up.
    logged_count: usize,
}

/// Returns true if there is no usable copy of the segment `id`.
pub fn is_needed(store: &Store, id: &SegmentId) -> Result<bool> {
    Ok(store.segments.list_damaged().contains(id) || !store.segments.contains(id)?)
}

/// Returns the valid signatures of distinct slots that count for every reading of a seal whose
/// lowest timestamp is `first_ms`. `None` is for an uncertified seal, whose readings can have any age.
/// The signature of a retiring member is left out, because its replacement may not list the root.
pub fn filter_signatures(
    context: &Context<'_>,
    store: &mut Store,
    statement: &Statement,
    first_ms: Option<u64>,
    signatures: &[Signature],
) -> Vec<Signature> {
    let registry = context.registry;
    let mut signed_slots = SlotSet::EMPTY;
    let mut is_counted = |signature: &&Signature| {
        let Some(tenure) = registry.get_signer_tenure(statement.cell, signature, &statement.root)
        else {
            return false;
        };
        let is_counted = !signed_slots.contains(tenure.slot)
            && !registry.is_station_retiring(statement.cell, signature.station)
            && first_ms.is_none_or(|first_ms| {
                first_ms >= registry.get_earliest_timestamp_ms(signature.period)
            })
            && store.verify_signature(context, statement, signature);
        if is_counted {
            signed_slots.insert(tenure.slot);
        }
        is_counted
    };
    signatures
        .iter()
        .take(2 * MAX_SLOTS)
        .filter(&mut is_counted)
        .cloned()
        .collect()
}

/// Returns the segment in `bytes` with its leaves, if it is the seal `id` and has enough signatures.
fn verify_seal(
    context: &Context<'_>,
    store: &mut Store,
    id: SegmentId,
    bytes: &[u8],
) -> Option<(Segment, Vec<Vec<u8>>)> {
    let reader = SegmentReader::from_bytes(bytes).ok()?;
    let statement = reader.statement();
    if reader.id() != id || statement.cell != context.membership.cell {
        return None;
    }
    // The signatures are checked first, because decoding costs far more.
    let first_ms = id.is_signed.then_some(id.first_ms);
    let signatures = filter_signatures(context, store, &statement, first_ms, reader.signatures());
    if signatures.len() < id.get_required_signature_count(context.quorum()) {
        return None;
    }
    let (mut segment, leaves) = Segment::parse(bytes).ok()?;
    segment.set_signatures(signatures);
    (segment.statement() == statement).then_some((segment, leaves))
}

/// Verifies and stores the file of the seal `id` from a peer or an archive, unless it is held
/// already. Returns false if it is needed and invalid.
pub fn restore_seal(
    context: &Context<'_>,
    store: &mut Store,
    actions: &mut Actions,
    id: SegmentId,
    bytes: &[u8],
) -> Result<bool> {
    if is_needed(store, &id)? {
        let Some((segment, leaves)) = verify_seal(context, store, id, bytes) else {
            return Ok(false);
        };
        store_seal(context, store, actions, &segment, &leaves)?;
    }
    Ok(true)
}

/// Durably stores a valid seal with its canonical `leaves`, and prunes what it replaces.
pub fn store_seal(
    context: &Context<'_>,
    store: &mut Store,
    actions: &mut Actions,
    segment: &Segment,
    leaves: &[Vec<u8>],
) -> Result<()> {
    let id = segment.id();
    // A stale disk is rebuilt from all its segments after a restart.
    if !store.is_stale() {
        append_record(store, &SealRecord::Storing(id));
        store.commit()?;
        store.seal_log.logged_count += 1;
    }
    let attached = attach_testimony(context, store, actions, segment, leaves);
    store
        .segments
        .insert(attached.as_ref().unwrap_or(segment))?;
    if id.is_signed {
        let seal = StoredSeal {
            id,
            stored_ms: context.now.wall_ms,
        };
        append_record(store, &SealRecord::Stored(seal));
        store.seal_log.last_seal = Some(seal);
    }
    let previous_count = store.ledger.certified_count();
    apply_leaves(context, store, id.is_signed, leaves);
    let sealed_count = previous_count.saturating_sub(store.ledger.certified_count());
    // A stale disk may copy years of seals that change no row.
    if store.is_stale() && sealed_count == 0 {
        checkpoint::prune_memory(store);
    } else {
        checkpoint::prune(context, store, actions)?;
    }
    if store.seal_log.logged_count >= MAX_LOGGED_SEALS {
        checkpoint::write_checkpoint(context, store, actions)?;
    }
    actions.stored_seals.push((id, sealed_count));
    tracing::debug!(
        cell = context.membership.cell.0,
        slot = context.membership.slot,
        reading_count = segment.reading_count(),
        sealed_count,
        "stored a seal"
    );
    Ok(())
}

/// Replays a [`LogRecord::Seal`]. Returns false if the disk has no trace of a segment that it once held.
pub(super) fn replay_record(
    context: &Context<'_>,
    store: &mut Store,
    bytes: &[u8],
) -> Result<bool> {
    match decode_value(bytes) {
        Some(SealRecord::Storing(id)) => {
            store.seal_log.logged_count += 1;
            apply_stored_seal(context, store, &id)?;
            Ok(true)
        }
        Some(SealRecord::Stored(seal)) => {
            // With its catalog entry, a missing file is repaired like a corrupt one.
            let exists =
                store.segments.is_in_catalog(&seal.id)? || store.segments.contains(&seal.id)?;
            store.seal_log.last_seal = exists.then_some(seal);
            Ok(exists)
        }
        None => Err(FatalError::Format(format!(
            "a seal record in the log of cell {} is malformed",
            context.membership.cell.0
        ))),
    }
}

/// Appends the seal record that outlives a checkpoint.
pub(super) fn append_checkpoint(store: &mut Store) {
    store.seal_log.logged_count = 0;
    if let Some(seal) = store.seal_log.last_seal {
        append_record(store, &SealRecord::Stored(seal));
    }
}

fn append_record(store: &mut Store, record: &SealRecord) {
    store.append_record(&LogRecord::Seal(&encode_value(record)));
}

/// Applies a stored seal to the ledger and returns its reading count. A missing or corrupt segment
/// is applied when a peer supplies it.
fn apply_stored_seal(context: &Context<'_>, store: &mut Store, id: &SegmentId) -> Result<usize> {
    let read = |reader: SegmentReader<'_>| Ok((reader.read_all_leaves()?, reader.reading_count()));
    match store.segments.read_segment(id, read) {
        Ok((leaves, reading_count)) => {
            // The process that wrote the file may have been killed before it synced the directory.
            store.segments.sync_entry(id)?;
            apply_leaves(context, store, id.is_signed, &leaves);
            checkpoint::prune_memory(store);
            Ok(reading_count as usize)
        }
        Err(error)
            if error.kind() == ErrorKind::NotFound
                || store.segments.list_damaged().contains(id) =>
        {
            Ok(0)
        }
        Err(error) => Err(error.into()),
    }
}

/// Marks the rows that the `leaves` of a stored seal hold.
pub fn apply_leaves(
    context: &Context<'_>,
    store: &mut Store,
    is_certified: bool,
    leaves: &[Vec<u8>],
) {
    let tenures = context
        .registry
        .list_tenures(context.membership.cell)
        .iter();
    let declared = tenures.filter(|tenure| {
        context
            .registry
            .get_capture_period(tenure.station)
            .is_some()
    });
    // With at most `k` declared stations no certificate is raised, so the scan would find none.
    if is_certified && declared.count() > context.quorum().k.into() && !leaves.is_empty() {
        store.ledger.renew_raised_quota();
    }
    for leaf in leaves.iter().filter_map(|leaf| LeafRef::parse(leaf).ok()) {
        match is_certified {
            true => store.ledger.mark_sealed(&leaf),
            false => store.ledger.mark_in_uncertified_seal(&leaf),
        }
    }
}

/// Upgrades the segments of release 0.1, and those that were copied to a stale disk: the readings
/// of `.unsigned` files return to the log, from where they are sealed.
pub fn adopt_segments(store: &mut Store) -> Result<()> {
    if !store.is_stale() && !store.segments.lacks_catalog()? {
        return Ok(());
    }
    if store.log.sequence() == 0 && !store.segments.list_partitions()?.is_empty() {
        // A station that had stored these segments would have logged them.
        store.mark_stale()?;
    }
    for path in store.segments.list_legacy_files()? {
        let leaves = store.segments.read_legacy_file(&path)?;
        for leaf in leaves
            .iter()
            .flatten()
            .filter_map(|leaf| LeafRef::parse(leaf).ok())
        {
            let mut blocks = Vec::new();
            for row in store.ledger.restore_legacy_leaf(&leaf) {
                push_stored_block(&mut blocks, leaf.sensor(), &row);
            }
            store.append_record(&LogRecord::Blocks(&blocks));
        }
        match leaves {
            Some(_) => store.commit()?,
            None => store.mark_stale()?,
        }
        store.segments.remove_legacy_file(&path, leaves.is_none())?;
    }
    if !store.is_stale() {
        for partition in store.segments.list_partitions()? {
            store.segments.audit_partition(partition)?;
        }
    }
    Ok(())
}

/// Applies every stored seal, which is needed when the log lost data. A file that the catalog does
/// not list, such as a copy from the archive, is verified first.
#[derive(Default)]
pub struct Rebuild {
    cursor: Option<SegmentId>,
    is_complete: bool,
    /// The monotonic time of the next step, once the first has been done.
    next_step_ms: Option<u64>,
}

impl Rebuild {
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn get_next_timeout(&self) -> u64 {
        self.next_step_ms.unwrap_or(u64::MAX)
    }

    /// Does one step if it is due.
    pub fn advance(&mut self, context: &Context<'_>, store: &mut Store) -> Result<()> {
        if self.next_step_ms > Some(context.now.monotonic_ms) {
            return Ok(());
        }
        let ids = store
            .segments
            .list(0, u64::MAX, self.cursor, REBUILD_STEP_SEGMENTS)?;
        let (mut reading_count, mut verified_ids) = (0, Vec::new());
        self.is_complete = ids.len() < REBUILD_STEP_SEGMENTS;
        for id in ids {
            if reading_count >= REBUILD_STEP_READINGS {
                self.is_complete = false;
                break;
            }
            self.cursor = Some(id);
            if store.segments.is_in_catalog(&id)? {
                reading_count += apply_stored_seal(context, store, &id)?;
                continue;
            }
            let bytes = store.segments.read_verified_bytes(&id).unwrap_or_default();
            let Some((segment, leaves)) = verify_seal(context, store, id, &bytes) else {
                store.segments.quarantine(&id)?;
                continue;
            };
            // The file is replaced unless it is this notary's own encoding, whose index is correct.
            if segment.to_bytes() == bytes {
                verified_ids.push(id);
            } else {
                store.segments.insert(&segment)?;
            }
            apply_leaves(context, store, id.is_signed, &leaves);
            checkpoint::prune_memory(store);
            reading_count += segment.reading_count() as usize;
        }
        self.next_step_ms =
            (!self.is_complete).then_some(context.now.monotonic_ms + REBUILD_PAUSE_MS);
        Ok(store.segments.add_to_catalog(&verified_ids)?)
    }
}
