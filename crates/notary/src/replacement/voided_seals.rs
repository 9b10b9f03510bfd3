//! Finds the stored seals that a replacement has left with fewer than `q` signatures.

use pastnet_evidence::Tenure;
use pastnet_evidence::read::SegmentId;
use pastnet_protocol::CellId;
use pastnet_storage::{FileSystem, SegmentReader};

use super::RefillMarkers;
use crate::Result;
use crate::context::{Context, SlotIo};

/// Returns the path and the contents of the file that records the check against the end of `tenure`. A
/// record that overrides the replacement gives other contents.
fn create_marker(cell: CellId, tenure: &Tenure) -> (String, [u8; 8]) {
    let path = format!("cell-{}/retired-{}", cell.0, tenure.station.0);
    (path, tenure.until_ms.unwrap_or(0).to_le_bytes())
}

/// Returns the ended tenures against which the proofs in `data` have not been checked.
pub fn list_unchecked_retirements<'a>(
    context: &Context<'a>,
    data: &dyn FileSystem,
    markers: &RefillMarkers<'_>,
) -> Result<Vec<&'a Tenure>> {
    let (cell, mut unchecked) = (context.membership.cell, Vec::new());
    let tenures = context.registry.list_tenures(cell).iter();
    for tenure in tenures.filter(|tenure| tenure.until_ms.is_some()) {
        let (path, expected) = create_marker(cell, tenure);
        // The marker of releases up to 0.4.0 is empty.
        let is_current = |bytes: Vec<u8>| bytes.is_empty() || bytes == expected;
        if (tenure.may_void_data_of(context.membership.get_own_station())
            || markers.has_marker(tenure.station)?)
            && !data.read_file(&path).ok().flatten().is_some_and(is_current)
        {
            unchecked.push(tenure);
        }
    }
    Ok(unchecked)
}

pub fn mark_retirement_checked(data: &dyn FileSystem, cell: CellId, tenure: &Tenure) -> Result<()> {
    let (path, bytes) = create_marker(cell, tenure);
    Ok(data.replace_file(&path, &bytes)?)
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
