//! Rebuilds a slot's state from its log and segments.

use pastnet_evidence::LeafRef;
use pastnet_protocol::Frame;
use pastnet_storage::{FileSystem, Location};

use super::compression::read_record;
use super::record::StoredBlock;
use super::seals::{self, SealRecord};
use super::{LogRecord, Store, checkpoint, push_stored_block};
use crate::context::SlotIo;
use crate::ledger::{Arrival, Row, Source};
use crate::message::decode_value;
use crate::packed::iterate_items;
use crate::replacement::{
    RefillMarkers, VoidedProofs, derive_conditional_proofs, derive_key_proofs, holds_certificates,
    list_affected_certificates, list_unchecked_retirements, list_voided_seals,
    mark_retirement_checked,
};
use crate::save::Saver;
use crate::{FatalError, Result};

/// Replays the log records at `locations`, without what a replacement has voided.
pub fn restore_state(
    io: &mut SlotIo<'_>,
    data: &dyn FileSystem,
    keys: &dyn FileSystem,
    locations: &[Location],
) -> Result<()> {
    io.store.checkpoint_ms = io.context.now.monotonic_ms;
    let cell = io.store.cell();
    let markers = &RefillMarkers { data, keys, cell };
    let tenures = list_unchecked_retirements(io.context, data, markers)?;
    let seal_ids = list_voided_seals(io, &tenures)?;
    io.store.record_voided_proofs(VoidedProofs {
        seal_ids: seal_ids.clone(),
        leaves: Vec::new(),
    })?;
    (seal_ids.iter()).try_for_each(|id| io.store.segments.discard(id))?;
    // A discarded seal must not keep its indices closed. `Rebuild` closes those of the other seals again.
    let resets_closed_ranges = !tenures.is_empty() && io.store.is_stale;
    let mut is_complete = true;
    for &location in locations {
        let bytes = read_record(&io.store.log, location)?;
        match LogRecord::decode(&bytes).ok_or_else(|| create_format_error(io.store))? {
            LogRecord::Closed { .. } if resets_closed_ranges => {}
            record => is_complete &= replay_record(io, record, location)?,
        }
    }
    io.store.evidence.mark_committed();
    io.store.ledger.reset_counters();
    // A checkpoint keeps whole testimony of which most entries are sealed, and those are no repetitions.
    io.store.ledger.reset_repetitions();
    if !is_complete {
        io.store.mark_stale()?;
    }
    let mut leaves = list_affected_certificates(io, &tenures, locations)?;
    leaves.retain(|leaf| !holds_certificates(io.store, leaf));
    let seal_ids = Vec::new();
    (io.store).record_voided_proofs(VoidedProofs { seal_ids, leaves })?;
    // A disk without its old seals has lost more than the voided proofs.
    if io.store.is_stale && io.store.get_horizon_ms() > 0 {
        io.store.mark_stale()?;
    }
    restore_key_proofs(io)?;
    if resets_closed_ranges {
        checkpoint::write_checkpoint(io)?;
    }
    (tenures.iter()).try_for_each(|tenure| mark_retirement_checked(data, cell, tenure))?;
    adopt_segments(io.store)?;
    if !io.store.ledger.change_log().has_marks() && !io.store.is_stale {
        seals::apply_skipped_leaves(io)?;
        seals::log_uncertified_seals(io)?;
    }
    if seals::has_untrusted_time(io.context) {
        io.store.ledger.require_proofs();
    }
    io.store.fence.open_markers(markers, io.store.is_stale)
}

/// Reads a successor's key proofs, or derives them once if it has no file of them.
fn restore_key_proofs(io: &mut SlotIo<'_>) -> Result<()> {
    let Some(file) = &mut io.store.key_proof_file else {
        return Ok(());
    };
    let proofs = match file.read_proofs()? {
        Some(proofs) => proofs,
        None => {
            let sensors = io.store.ledger.list_rekeyed_sensors().collect();
            derive_key_proofs(io, io.context.membership.get_own_station(), sensors)?
        }
    };
    io.store.ledger.restore_key_proofs(&proofs);
    // An earlier reading would be late.
    let earliest_ms =
        (io.context.now.wall_ms).saturating_sub(io.context.registry.get_max_delay_ms());
    let sensors = io.store.ledger.list_sensors_without_key_proof(earliest_ms);
    let conditional_proofs = derive_conditional_proofs(io, &sensors)?;
    io.store.ledger.set_conditional_proofs(conditional_proofs);
    io.store.save_key_proofs()
}

fn create_format_error(store: &Store) -> FatalError {
    FatalError::Format(format!(
        "a log record of cell {} is malformed or has an unknown version",
        store.cell().0
    ))
}

/// Applies `record` to the ledger. Returns false if it shows that the disk has lost data.
fn replay_record(io: &mut SlotIo<'_>, record: LogRecord<'_>, location: Location) -> Result<bool> {
    let (monotonic_ms, mut is_complete) = (io.context.now.monotonic_ms, true);
    let get_arrival = |stored_s| Arrival {
        monotonic_ms,
        stored_s,
    };
    let Store {
        ledger, segments, ..
    } = &mut *io.store;
    (record.find_last_sensor().iter()).for_each(|sensor| ledger.add_stored_sensor(*sensor));
    match record {
        LogRecord::Frames {
            stored_s,
            window_lengths,
            frames,
        } => {
            let mut saver = Saver::default();
            for (bytes, &length) in iterate_items(frames).zip(window_lengths) {
                is_complete &= Frame::parse(bytes).is_ok_and(|frame| {
                    // A frame is saved only under a definition, which is now void or else lost.
                    let (ledger, sensor) = (&mut io.store.ledger, frame.sensor());
                    if ledger.get_series(sensor).is_none()
                        && io.context.registry.was_sensor_defined(sensor)
                    {
                        ledger.add_stored_sensor(sensor);
                    }
                    saver.restore_frame(io.store, &frame, length, get_arrival(stored_s))
                });
            }
        }
        LogRecord::Blocks(blocks) => {
            for stored in iterate_items(blocks).filter_map(decode_value::<StoredBlock>) {
                let sensor = stored.block.sensor;
                let row = stored.block.to_row(stored.source, stored.stored_s);
                ledger.add_stored_sensor(sensor);
                is_complete &= ledger.get_series(sensor).is_some();
                let layout = ledger.get_series(sensor).map(|series| series.layout());
                let row = row.with_partial_flag(&layout.unwrap_or_default());
                ledger.admit_blocks(sensor, &mut vec![row], None, monotonic_ms);
            }
        }
        LogRecord::Evidence(evidence) => io.restore_evidence(&evidence, location),
        LogRecord::Certified(leaf) => (LeafRef::parse(leaf).iter())
            .for_each(|leaf| ledger.open_certified_readings(leaf, get_arrival(0))),
        LogRecord::InUncertifiedSeal(leaf) => {
            (LeafRef::parse(leaf).iter()).for_each(|leaf| ledger.mark_in_uncertified_seal(leaf))
        }
        LogRecord::Closed {
            sensor,
            ranges,
            sealed_readings,
        } => ledger.restore_closed(sensor, &ranges, sealed_readings),
        LogRecord::Forked(sensor) => ledger.mark_forked(sensor),
        LogRecord::SealedRuns(sensor, runs) => ledger.restore_sealed_runs(sensor, &runs),
        LogRecord::Observation(observation) => _ = ledger.record_observation(observation),
        LogRecord::ChangeMark(mark) => ledger.restore_change_mark(mark),
        LogRecord::ChangeLog(snapshot) => ledger.restore_change_log(*snapshot),
        LogRecord::Horizon(horizon) => io.store.set_horizon(horizon),
        LogRecord::Seal(bytes) => match decode_value(bytes) {
            Some(SealRecord::Storing(id)) => {
                io.store.logged_seal_count += 1;
                if seals::apply_stored_seal(io, &id)? == 0 {
                    io.store.unapplied_seal_ids.push(id);
                }
            }
            Some(SealRecord::Stored(seal)) => {
                // If the catalog lists `seal.id`, a missing file is repaired like a corrupt one.
                let is_listed = segments.is_in_catalog(&seal.id)?;
                if is_listed {
                    // Releases up to 0.4.0 did not record it.
                    segments.add_recent_seal(&seal.id)?;
                }
                let is_held = is_listed || segments.contains(&seal.id)?;
                // The operator gives up a seal by deleting only its file and its entry.
                is_complete = is_held || segments.is_recent_seal(&seal.id);
                io.store.last_seal = is_held.then_some(seal);
            }
            None => return Err(create_format_error(io.store)),
        },
        LogRecord::LegacyFence(_)
        | LogRecord::LegacyQuotaUsage(..)
        | LogRecord::LegacyEvidenceStart(..) => {}
    }
    Ok(is_complete)
}

/// Upgrades the segments of release 0.1, and those that were copied to a stale disk: the readings
/// of `.unsigned` files return to the log, from where they are sealed.
fn adopt_segments(store: &mut Store) -> Result<()> {
    if !store.is_stale && !store.segments.lacks_catalog()? {
        return Ok(());
    }
    if store.log.sequence() == 0 && !store.segments.list_partitions()?.is_empty() {
        // `store_seal` logs each segment, so segments beside an empty log prove a loss.
        store.mark_stale()?;
    }
    for path in store.segments.list_legacy_files()? {
        let leaves = store.segments.read_legacy_file(&path)?;
        for leaf in (leaves.iter().flatten()).filter_map(|leaf| LeafRef::parse(leaf).ok()) {
            // Each reading of a version 1 `.unsigned` file gets a row that awaits a seal.
            let (mut blocks, source) = (Vec::new(), Source::Repair(store.ledger.rules().slot));
            for (reading, _) in leaf.iter() {
                let row = Row::new(reading, None, source, 0);
                push_stored_block(&mut blocks, leaf.sensor(), &row);
                (store.ledger).admit_blocks(leaf.sensor(), &mut vec![row], None, 0);
            }
            store.append_record(&LogRecord::Blocks(&blocks));
        }
        match leaves {
            Some(_) => store.commit()?,
            None => store.mark_stale()?,
        }
        store.segments.remove_legacy_file(&path, leaves.is_none())?;
    }
    if !store.is_stale {
        for partition in store.segments.list_partitions()? {
            store.segments.audit_partition(partition)?;
        }
    }
    Ok(())
}
