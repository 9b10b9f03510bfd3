//! Finds the stored seals that a replacement has left with fewer than `q` signatures.

use pastnet_evidence::Tenure;
use pastnet_evidence::read::SegmentId;
use pastnet_storage::{FileSystem, SegmentReader};

use crate::Result;
use crate::context::{Context, SlotIo};

/// Returns the ended tenures against which the seals in `data` have not been checked, and the paths
/// of the empty files that record the check.
pub fn list_unchecked_retirements<'a>(
    context: &Context<'a>,
    data: &dyn FileSystem,
) -> Result<(Vec<&'a Tenure>, Vec<String>)> {
    let (membership, mut unchecked) = (context.membership, Vec::new());
    for tenure in context.registry.list_tenures(membership.cell) {
        let path = format!("cell-{}/retired-{}", membership.cell.0, tenure.station.0);
        if tenure.may_void_data_of(membership.get_own_station()) && data.open_file(&path)?.is_none()
        {
            unchecked.push((tenure, path));
        }
    }
    Ok(unchecked.into_iter().unzip())
}

/// Returns the seals that the end of `tenures` has voided. A damaged one is left out; its copy from a
/// peer is verified.
pub fn list_voided_seals(io: &SlotIo<'_>, tenures: &[&Tenure]) -> Result<Vec<SegmentId>> {
    let (registry, segments) = (io.context.registry, io.store.segments());
    let periods = tenures.iter().map(|tenure| tenure.retirement_period);
    let Some(first_period) = periods.min() else {
        return Ok(Vec::new());
    };
    let is_voided = |reader: SegmentReader<'_>| {
        let (statement, signatures) = (reader.statement(), reader.signatures());
        let has_retired_signer = signatures.iter().any(|signature| {
            (tenures.iter()).any(|tenure| tenure.station == signature.station)
                && (registry.get_signer_tenure(statement.cell, signature, &statement.root))
                    .is_none()
        });
        let slot_count = registry.count_signer_slots(&statement, signatures);
        Ok(has_retired_signer && slot_count < io.context.quorum().size())
    };
    let from_ms = registry.get_earliest_timestamp_ms(first_period.unwrap_or(0));
    let mut ids = Vec::new();
    for id in segments.list_intact(from_ms, u64::MAX, None, usize::MAX)? {
        if id.is_signed && segments.read_undamaged_segment(&id, is_voided)? == Some(true) {
            ids.push(id);
        }
    }
    Ok(ids)
}
