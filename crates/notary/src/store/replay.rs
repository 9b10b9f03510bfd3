//! Rebuilds a slot's state from its log and segments.

use pastnet_evidence::LeafRef;
use pastnet_protocol::Frame;
use pastnet_storage::{FileSystem, Location};

use super::record::StoredBlock;
use super::{LogRecord, Store, checkpoint, seals};
use crate::context::{Actions, Context};
use crate::ledger::Arrival;
use crate::message::decode_value;
use crate::packed::iterate_items;
use crate::replacement::NewRetirements;
use crate::save::Saver;
use crate::{FatalError, Result};

/// Replays the log records at `locations`, without what a replacement has voided.
pub fn restore_state(
    context: &Context<'_>,
    store: &mut Store,
    actions: &mut Actions,
    data: &dyn FileSystem,
    locations: &[Location],
) -> Result<()> {
    store.compaction.monotonic_ms = context.now.monotonic_ms;
    let retirements = NewRetirements::find(data, context)?;
    if let Some(retirements) = &retirements {
        for id in retirements.list_voided_seals(context.registry, &store.segments)? {
            store.mark_stale()?;
            store.segments.discard(&id)?;
        }
    }
    // A discarded seal must not keep its indices closed. The other seals close theirs again.
    let resets_closed_ranges = retirements.is_some() && store.is_stale();
    if !replay_log(context, store, locations, !resets_closed_ranges)? {
        store.mark_stale()?;
    }
    if resets_closed_ranges {
        checkpoint::write_checkpoint(context, store, actions)?;
    }
    if let Some(retirements) = retirements {
        retirements.mark_checked(data)?;
    }
    seals::adopt_segments(store)
}

/// Rebuilds the ledger. Returns false if a record could not be used.
fn replay_log(
    context: &Context<'_>,
    store: &mut Store,
    locations: &[Location],
    keeps_closed_ranges: bool,
) -> Result<bool> {
    let arrival = Arrival {
        monotonic_ms: context.now.monotonic_ms,
        stored_s: 0,
    };
    let (mut is_complete, mut saver) = (true, Saver::default());
    for &location in locations {
        let bytes = store.log.read(location)?;
        let record = LogRecord::decode(&bytes).ok_or_else(|| {
            FatalError::Format(format!(
                "a log record of cell {} is malformed or has an unknown version",
                context.membership.cell.0
            ))
        })?;
        match record {
            LogRecord::Frames {
                stored_s,
                window_lengths,
                frames,
            } => {
                for (bytes, window_length) in iterate_items(frames).zip(window_lengths) {
                    is_complete &= Frame::parse(bytes).is_ok_and(|frame| {
                        saver.restore_frame(
                            &mut store.ledger,
                            &store.segments,
                            &frame,
                            *window_length,
                            Arrival {
                                stored_s,
                                ..arrival
                            },
                        )
                    });
                }
            }
            LogRecord::Blocks(blocks) => {
                for StoredBlock {
                    block,
                    source,
                    stored_s,
                } in iterate_items(blocks).filter_map(decode_value)
                {
                    is_complete &= store.ledger.get_series(block.sensor).is_some();
                    store.ledger.restore_blocks(
                        block.sensor,
                        &mut vec![block.to_row(source, stored_s)],
                        usize::MAX,
                        arrival.monotonic_ms,
                    );
                }
            }
            LogRecord::Evidence(evidence) => {
                is_complete &= store.restore_evidence(context, &evidence, location)
            }
            LogRecord::Certified(leaf) => {
                if let Ok(leaf) = LeafRef::parse(leaf) {
                    store.ledger.open_certified_readings(&leaf, arrival);
                }
            }
            LogRecord::Closed { .. } if !keeps_closed_ranges => {}
            LogRecord::Closed {
                sensor,
                ranges,
                sealed_readings,
            } => store
                .ledger
                .restore_closed(sensor, &ranges, sealed_readings),
            LogRecord::Seal(bytes) => is_complete &= seals::replay_record(context, store, bytes)?,
            LogRecord::Forked(sensor) => store.ledger.mark_forked(sensor),
            LogRecord::LegacyFence(_)
            | LogRecord::LegacyQuotaUsage(..)
            | LogRecord::LegacyEvidenceStart(..) => {}
            LogRecord::InUncertifiedSeal(leaf) => {
                if let Ok(leaf) = LeafRef::parse(leaf) {
                    store.ledger.mark_in_uncertified_seal(&leaf);
                }
            }
        }
    }
    store.evidence.mark_committed();
    store.ledger.reset_counters();
    Ok(is_complete)
}
