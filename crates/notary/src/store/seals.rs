//! Stores seals, and keeps the ledger in step with the stored segments across restarts.
//!
//! A seal's id is committed to the log before its file is written, and rows are pruned after
//! both. Replay applies each logged seal whose file is readable; the rows of any other are still
//! in the log.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use pastnet_evidence::read::{SegmentId, SensorRange};
use pastnet_evidence::{LeafRef, Signature, SlotSet, Statement};
use pastnet_protocol::MAX_SLOTS;
use pastnet_storage::{Leaves, Segment, SegmentReader};
use serde::{Deserialize, Serialize};

use super::{LogRecord, Store, checkpoint, incomplete_seals};
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::ledger::Row;
use crate::message::encode_value;
use crate::read::attach_testimony;

/// The decoding budget of [`prune_redundant_certificates`]: about ten full segments.
const SCAN_BUDGET_BYTES: usize = 64 << 20;

/// A seal, and the Unix time at which this notary stored it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredSeal {
    pub id: SegmentId,
    pub stored_ms: u64,
}

/// The contents of a [`LogRecord::Seal`].
#[derive(Serialize, Deserialize)]
pub(super) enum SealRecord {
    /// The segment is about to be written, and its readings are sealed if it exists.
    Storing(SegmentId),
    /// The segment is durable, so its absence proves that the disk lost data, unless the operator has given it up.
    Stored(StoredSeal),
}

impl Store {
    /// Logs `seal` as the last seal of certified readings.
    pub(super) fn record_last_seal(&mut self, seal: StoredSeal) {
        self.append_record(&LogRecord::Seal(&encode_value(&SealRecord::Stored(seal))));
        self.last_seal = Some(seal);
    }
}

/// Returns true if there is no usable copy of the segment `id`.
pub fn is_needed(store: &Store, id: &SegmentId) -> bool {
    store.segments.is_damaged(id) || !store.segments.contains(id).unwrap_or(false)
}

/// Returns the valid `signatures` of distinct slots that count for every reading of the seal `id`.
/// The readings of an uncertified seal can have any age. The signature of a fenced member is left
/// out, because its replacement may not list the root.
pub fn filter_signatures(
    io: &mut SlotIo<'_>,
    id: &SegmentId,
    statement: &Statement,
    signatures: &[Signature],
) -> Vec<Signature> {
    let (registry, mut signed_slots, mut counted) =
        (io.context.registry, SlotSet::EMPTY, Vec::new());
    for signature in signatures.iter().take(2 * MAX_SLOTS) {
        if let Some(tenure) = registry.get_signer_tenure(statement.cell, signature, &id.root)
            && !signed_slots.contains(tenure.slot)
            && !io.store.is_fenced(registry, signature.station)
            && (!id.is_signed
                || id.first_ms >= registry.get_earliest_timestamp_ms(signature.period))
            && io.verify_statement(statement, signature)
        {
            signed_slots.insert(tenure.slot);
            counted.push(signature.clone());
        }
    }
    counted
}

/// Returns the segment in `bytes`, if it is the seal `id` and has enough signatures.
pub(super) fn verify_seal(io: &mut SlotIo<'_>, id: SegmentId, bytes: &[u8]) -> Option<Segment> {
    let reader = SegmentReader::from_bytes(bytes).ok()?;
    let statement = reader.statement();
    if reader.id() != id || statement.cell != io.context.membership.cell {
        return None;
    }
    // The signatures are checked first, because decoding costs far more.
    let signatures = filter_signatures(io, &id, &statement, reader.signatures());
    if signatures.len() < id.get_required_signature_count(io.context.quorum()) {
        return None;
    }
    let (mut segment, _) = Segment::parse(bytes).ok()?;
    segment.set_signatures(signatures);
    (segment.statement() == statement).then_some(segment)
}

/// Verifies and stores the file of the seal `id` from a peer or an archive, unless it is held
/// already with its testimony. Returns false if it is needed and invalid.
pub fn restore_seal(io: &mut SlotIo<'_>, id: SegmentId, bytes: &[u8]) -> Result<bool> {
    let is_missing = is_needed(io.store, &id);
    if is_missing || (io.store.incomplete_seals).awaits_copy(&id, io.context.sender) {
        let Some(segment) = verify_seal(io, id, bytes) else {
            return Ok(false);
        };
        if is_missing {
            store_seal(io, &segment)?;
            incomplete_seals::check_stored_copy(io, &segment);
        } else {
            incomplete_seals::compare_copy(io, &segment)?;
        }
    }
    Ok(true)
}

/// Durably stores a valid seal. Prunes the certificates that it replaces, and returns their number.
pub fn store_seal(io: &mut SlotIo<'_>, segment: &Segment) -> Result<usize> {
    let (id, store) = (segment.id(), &mut *io.store);
    let is_old = id.last_ms < store.get_horizon_ms();
    // After a restart `Rebuild` applies all segments of a stale disk, and those before the horizon.
    if !store.is_stale && !is_old {
        store.append_record(&LogRecord::Seal(&encode_value(&SealRecord::Storing(id))));
        store.commit()?;
        store.logged_seal_count += 1;
    }
    store.save_key_proofs()?;
    let attached = attach_testimony(io, segment);
    (io.store.segments).insert(attached.as_ref().unwrap_or(segment))?;
    let is_superseded = (io.store.last_seal).is_some_and(|last| last.id.last_ms >= id.last_ms);
    if id.is_signed && !(is_old && is_superseded) {
        io.store.segments.add_recent_seal(&id)?;
        let stored_ms = io.context.now.wall_ms;
        io.store.record_last_seal(StoredSeal { id, stored_ms });
    }
    let sealed_count = apply_leaves(io, id.is_signed, segment.list_leaves());
    checkpoint::compact_log(io, sealed_count)?;
    io.actions.stored_seals.push((id, sealed_count));
    let (cell, reading_count) = (io.context.membership.cell.0, segment.reading_count());
    tracing::debug!(cell, reading_count, sealed_count, "stored a seal");
    Ok(sealed_count)
}

/// Applies the stored seal `id` to the ledger and returns its reading count. A missing or corrupt
/// segment is applied when a peer supplies it.
pub(super) fn apply_stored_seal(io: &mut SlotIo<'_>, id: &SegmentId) -> Result<u32> {
    let segments = &io.store.segments;
    let read = |reader: SegmentReader<'_>| Ok((reader.read_all_leaves()?, reader.reading_count()));
    let (leaves, reading_count) = match segments.read_segment(id, read) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        Err(_) if segments.is_damaged(id) => return Ok(0),
        result => result?,
    };
    // The process that wrote the file may have been killed before it synced the directory.
    segments.sync_entry(id)?;
    apply_leaves(io, id.is_signed, leaves.into_iter());
    Ok(reading_count)
}

/// Applies every segment on the disk as if the slot had stored each after its last reading, and writes a checkpoint.
pub fn apply_all_seals(io: &mut SlotIo<'_>) -> Result<()> {
    let ids = io.store.segments.list(0, u64::MAX, None, usize::MAX)?;
    for id in &ids {
        apply_stored_seal(io, id)?;
    }
    if let Some(&id) = ids.iter().rfind(|id| id.is_signed) {
        io.store.segments.add_recent_seal(&id)?;
        let stored_ms = id.last_ms;
        io.store.record_last_seal(StoredSeal { id, stored_ms });
    }
    checkpoint::remove_expired(io)?;
    io.store.ledger.log_lowered_history();
    io.store.ledger.close_change_batch();
    checkpoint::write_checkpoint(io)?;
    io.store.commit()
}

/// Applies the leaves that a release before 0.6 has skipped for lack of their sensors' definitions, if
/// they lie outside the closed ranges' span. A read would skip their seals.
pub(super) fn apply_skipped_leaves(io: &mut SlotIo<'_>) -> Result<()> {
    let ids = io.store.segments.list(0, u64::MAX, None, usize::MAX)?;
    let mut has_applied = false;
    for id in ids.iter().filter(|id| id.is_signed) {
        let Store {
            ledger, segments, ..
        } = &mut *io.store;
        let read_uncovered = |reader: SegmentReader<'_>| {
            (reader.find_last_sensor()?.iter()).for_each(|it| ledger.add_stored_sensor(*it));
            reader.read_leaves(&ledger.list_uncovered_sensors(&(id.first_ms..=id.last_ms)))
        };
        let mut leaves = match segments.read_segment(id, read_uncovered) {
            // It is applied when a peer supplies it.
            Err(error) if error.kind() == ErrorKind::NotFound || segments.is_damaged(id) => {
                continue;
            }
            result => result?,
        };
        leaves.retain(|leaf| {
            (ledger.get_series(leaf.sensor)).is_some_and(|series| {
                (leaf.list_entries()).any(|(reading, _)| !series.is_closed(reading.index))
            })
        });
        if !leaves.is_empty() {
            apply_leaves(io, true, leaves.into_iter().map(|leaf| leaf.bytes));
            has_applied = true;
        }
    }
    if has_applied {
        checkpoint::write_checkpoint(io)?;
    }
    Ok(())
}

/// Starts the change log of a disk from before release 0.6 with the uncertified seals, whose readings a
/// follower may lack.
pub(super) fn log_uncertified_seals(io: &mut SlotIo<'_>) -> Result<()> {
    let Store {
        ledger, segments, ..
    } = &mut *io.store;
    for id in (segments.list(0, u64::MAX, None, usize::MAX)?.iter()).filter(|id| !id.is_signed) {
        // A damaged one is logged when a peer supplies it.
        let leaves = segments.read_segment(id, |reader| reader.read_all_leaves());
        for leaf in leaves
            .iter()
            .flatten()
            .flat_map(|leaf| LeafRef::parse(leaf))
        {
            ledger.mark_in_uncertified_seal(&leaf);
        }
    }
    Ok(())
}

/// Returns true if over `k` slots had a declared holder within `witness_retention`.
pub(super) fn has_untrusted_time(context: &Context<'_>) -> bool {
    (context.registry).get_trusted_from_ms(context.membership.cell) > context.get_expiry_ms()
}

/// Prunes from memory what the `leaves` of a stored seal replace. Returns the number of certificates.
pub(super) fn apply_leaves(io: &mut SlotIo<'_>, is_certified: bool, leaves: impl Leaves) -> usize {
    let ledger = &mut io.store.ledger;
    // Otherwise no certificate is raised, so the scan would find none, and no seal changes a reading's trust.
    if is_certified && has_untrusted_time(io.context) {
        ledger.renew_raised_quota();
    }
    let previous_count = ledger.certified_count();
    for leaf in leaves {
        match LeafRef::parse(&leaf) {
            Ok(leaf) if is_certified => ledger.mark_sealed(&leaf),
            Ok(leaf) => ledger.mark_in_uncertified_seal(&leaf),
            Err(_) => {}
        }
    }
    checkpoint::prune_memory(io.store);
    previous_count.saturating_sub(io.store.ledger.certified_count())
}

/// Applies the readable seals again to the certified readings at closed indices.
///
/// A certificate outlives a seal only if it is the earlier of the two. It can lose that status
/// when a replacement or a declaration voids a signature, and a write-back can add a later one while
/// a segment is damaged. Peers that hold the seal refuse every proposal with such a reading.
pub fn prune_redundant_certificates(io: &mut SlotIo<'_>) -> Result<()> {
    let (quorum, mut copies) = (io.context.quorum(), Vec::new());
    let Ok(mut scan) = io.store.segments.begin_scan(SCAN_BUDGET_BYTES) else {
        return Ok(());
    };
    for series in io.store.ledger.list_series() {
        if scan.is_exhausted() || !series.may_have_closed_certificates(quorum) {
            continue;
        }
        let series = series.view_all_rows();
        let is_kept = |row: &&Row| row.is_certified(quorum) && series.is_closed(row.index);
        let timestamps = (series.rows().iter().filter(is_kept)).map(|row| row.timestamp_ms);
        let Some(range) = SensorRange::from_timestamps(series.sensor(), timestamps) else {
            continue;
        };
        for leaf in scan.find_leaves(range).unwrap_or_default().sealed {
            let times = BTreeMap::from_iter(leaf.list_entries());
            let get_time = |row: &Row| times.get(&row.reading()).filter(|_| is_kept(&row)).copied();
            copies.extend(series.encode_leaf(get_time));
        }
    }
    if !copies.is_empty() {
        let pruned_count = apply_leaves(io, true, copies.into_iter());
        checkpoint::compact_log(io, pruned_count)?;
    }
    Ok(())
}
