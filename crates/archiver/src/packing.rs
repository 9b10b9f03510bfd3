//! Builds the packs of closed months, and compares them with their seals.

use std::ops::Range;

use anyhow::Result;
use pastnet_archive::{PackBuilder, PackId};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::SegmentId;
use pastnet_protocol::CellId;

use crate::Archiver;

/// A pack is built in memory, and is about as large as its seals. A larger month gets several.
const MAX_PACKED_BYTES: u64 = 384 << 20;
const MAX_PACKED_SEALS: usize = 2048;
/// Readers fetch a seal whole if its pack lacks it, or has an earlier copy. A pack is never deleted,
/// so an intact one gets a successor only from this many such seals on.
const MIN_UNPACKED_SEALS: usize = 8;

/// Seals with the sizes of their objects, ascending by `last_ms`.
type Seals<'a> = &'a [(SegmentId, u64)];

/// Splits `seals`, which end in `month_ms`, into those of each pack, with its range.
fn split_month(month_ms: Range<u64>, mut seals: Seals<'_>) -> Vec<(Range<u64>, Seals<'_>)> {
    let (mut packs, mut start_ms) = (Vec::new(), month_ms.start);
    while !seals.is_empty() {
        let (mut count, mut size_bytes) = (0, 0);
        for group in seals.chunk_by(|left, right| left.0.last_ms == right.0.last_ms) {
            if count >= MAX_PACKED_SEALS || size_bytes >= MAX_PACKED_BYTES {
                break;
            }
            count += group.len();
            size_bytes += group.iter().map(|(_, size_bytes)| size_bytes).sum::<u64>();
        }
        let end_ms = seals.get(count).map_or(month_ms.end, |(id, _)| id.last_ms);
        packs.push((start_ms..end_ms, &seals[..count]));
        (seals, start_ms) = (&seals[count..], end_ms);
    }
    packs
}

impl Archiver {
    /// Packs the seals that end in `month_ms` and have no pack. With `is_audit`, also replaces each pack
    /// that is damaged, false or outdated.
    pub(crate) async fn pack_month(
        &self,
        cell: CellId,
        month_ms: Range<u64>,
        is_audit: bool,
    ) -> Result<()> {
        let seals = self.archive.list_packable_seals(cell, &month_ms).await?;
        let packs = self.archive.list_packs(cell, month_ms.clone()).await?;
        let find_pack = |id: &SegmentId| PackId::select_newest(&packs, id);
        let mut unpacked_count = 0;
        for packed in seals.chunk_by(|left, right| find_pack(&left.0) == find_pack(&right.0)) {
            unpacked_count += match find_pack(&packed[0].0) {
                None => packed.len(),
                Some(pack) if is_audit => self.audit_pack(cell, pack, packed).await?,
                Some(_) => 0,
            };
        }
        if unpacked_count < MIN_UNPACKED_SEALS {
            return Ok(());
        }
        // A pack from a clock that is ahead must not outrank its replacement.
        let later_ms = packs.iter().map(|pack| pack.created_ms.saturating_add(1));
        let created_ms = later_ms.fold(get_wall_time_ms(), u64::max);
        for (range_ms, seals) in split_month(month_ms, &seals) {
            let _permit = self.pack_permit.lock().await;
            let builder = self.build_pack(cell, seals).await?;
            (self.archive.save_pack(cell, range_ms, created_ms, builder)).await?;
            self.count_object("pack");
        }
        Ok(())
    }

    /// Returns the number of `seals` that `pack` does not serve, and at least [`MIN_UNPACKED_SEALS`] if it is damaged.
    async fn audit_pack(&self, cell: CellId, pack: PackId, seals: Seals<'_>) -> Result<usize> {
        let _permit = self.pack_permit.lock().await;
        let builder = self.build_pack(cell, seals).await?;
        match self.archive.compare_pack(cell, pack, builder).await? {
            Ok(unpacked_count) => Ok(unpacked_count),
            Err(error) => {
                self.report_damage(
                    "pack",
                    format_args!("replacing a pack of cell {}: {error:#}", cell.0),
                );
                Ok(MIN_UNPACKED_SEALS)
            }
        }
    }

    async fn build_pack(&self, cell: CellId, seals: Seals<'_>) -> Result<PackBuilder> {
        PackBuilder::load(seals, |id| self.read_intact_segment(cell, id)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_month_is_split_between_distinct_times() {
        let create_seal = |last_ms| {
            let id = SegmentId {
                first_ms: 0,
                last_ms,
                root: [0; 32],
                is_signed: true,
            };
            (id, MAX_PACKED_BYTES / 2)
        };
        let seals = [11, 12, 12, 15].map(create_seal);
        assert_eq!(
            split_month(10..20, &seals),
            [(10..15, &seals[..3]), (15..20, &seals[3..])]
        );
    }
}
