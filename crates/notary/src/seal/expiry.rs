//! Moves readings that can no longer be certified to unsigned segments. They may have been
//! acknowledged, so they are never dropped.

use std::ops::Range;

use pastnet_evidence::{LeafRef, LeafWriter, is_certified};

use super::selection::Leaves;
use crate::Result;
use crate::notary::Notary;
use crate::shared::Shared;

/// Time beyond `witness_retention` for the last testimony to be signed and to arrive.
const EXPIRY_MARGIN_MS: u64 = 60_000;
/// Timestamps this far from the expected ones, which a wrong clock causes, get separate segments.
/// They would otherwise widen a segment's range, and every lookup in that range would open it.
const OUTLIER_DISTANCE_MS: u64 = 7 * 86_400_000;

/// Returns true if no reading in `leaves` claims a receive time.
pub(super) fn is_uncertified(leaves: &[Vec<u8>]) -> bool {
    leaves.iter().all(|leaf| {
        LeafRef::parse(leaf)
            .is_ok_and(|leaf| leaf.iter().all(|(_, received_s)| !is_certified(received_s)))
    })
}

fn filter_leaf(leaf: &[u8], timestamps: &Range<u128>) -> Option<Vec<u8>> {
    let leaf = LeafRef::parse(leaf).ok()?;
    let mut writer = LeafWriter::new(leaf.sensor());
    for (reading, received_s) in leaf
        .iter()
        .filter(|(reading, _)| timestamps.contains(&reading.timestamp_ms.into()))
    {
        writer.push(reading, received_s);
    }
    (!writer.is_empty()).then(|| writer.finish())
}

impl Notary {
    /// Expires readings once per seal interval. The clock must be confirmed.
    pub(super) fn expire_if_due(&mut self, shared: &mut Shared) -> Result<()> {
        let epoch = self.sealer.schedule.get_epoch(shared.now.wall_ms);
        if self.sealer.expiry_epoch.replace(epoch) == Some(epoch) {
            return Ok(());
        }
        let expiry_ms = shared.now.wall_ms.saturating_sub(
            self.ledger
                .rules
                .witness_retention_ms
                .saturating_add(EXPIRY_MARGIN_MS),
        );
        self.ledger.expire_archived_charges(shared.now.wall_ms);
        let expired = self.ledger.collect_expired(expiry_ms);
        if !self.store_unsigned(&expired, expiry_ms)? {
            return Ok(());
        }
        let row_count = self.ledger.row_count();
        self.ledger.remove_expired(expiry_ms);
        if self.ledger.row_count() < row_count {
            // A log record of the expiry could remove other rows when replayed under a later registry.
            self.prune_memory();
            self.write_checkpoint(shared)?;
        }
        Ok(())
    }

    /// Durably stores `leaves`, whose timestamps are normally near `expected_ms`, in unsigned
    /// segments. Returns false if one could not be built.
    pub(super) fn store_unsigned(&mut self, leaves: &[Vec<u8>], expected_ms: u64) -> Result<bool> {
        let (low_ms, high_ms) = (
            expected_ms.saturating_sub(OUTLIER_DISTANCE_MS).into(),
            expected_ms.saturating_add(OUTLIER_DISTANCE_MS).into(),
        );
        let filter_leaves = |timestamps| {
            leaves
                .iter()
                .filter_map(|leaf| filter_leaf(leaf, &timestamps))
                .collect()
        };
        let mut batches: Vec<Leaves> = [0..low_ms, low_ms..high_ms, high_ms..u128::MAX]
            .map(filter_leaves)
            .into();
        while let Some(leaves) = batches.pop() {
            if !leaves.is_empty() {
                let Some((segment, _)) = self.build_segment(leaves, &mut batches) else {
                    return Ok(false);
                };
                self.sealer.store.insert(&segment)?;
            }
        }
        Ok(true)
    }
}
