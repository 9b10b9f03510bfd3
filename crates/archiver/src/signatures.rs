//! Collects a seal's signatures from the copies of all members.

use anyhow::Result;
use pastnet_evidence::read::{Request, Response, SegmentId};
use pastnet_evidence::{Hash, Registry, Signature, SignatureVerifier, SlotSet, Statement};
use pastnet_protocol::{CellId, MAX_SLOTS, StationId};
use pastnet_storage::{Segment, SegmentReader};

use crate::Archiver;

impl Archiver {
    /// Adds the signatures in the copies of `stations` to the archived `file` of the seal `id`.
    /// Removes each station that does not answer from `stations`.
    ///
    /// Each station stores its own choice of `q` or `q + 1` signatures, so declarations can void one
    /// copy and not another.
    pub(crate) async fn merge_signatures(
        &self,
        cell: CellId,
        id: SegmentId,
        file: &[u8],
        stations: &mut Vec<StationId>,
    ) -> Result<()> {
        if !id.is_signed {
            return Ok(());
        }
        let (registry, reader, mut verifier) = (
            self.client.get_registry(),
            SegmentReader::from_bytes(file)?,
            SignatureVerifier::default(),
        );
        let statement = reader.statement();
        let archived = filter_signatures(&registry, &mut verifier, &statement, reader.signatures());
        let slot_count = registry.get_members(cell).unwrap_or_default().len();
        let mut signatures = archived.clone();
        // The first chunk includes the header.
        let request = Request::GetSegment {
            cell,
            id,
            offset: 0,
        };
        for station in stations.clone() {
            if count_trusted_signatures(&registry, cell, &id.root, &signatures) >= slot_count {
                break;
            }
            let response = self.client.request(station, &request).await;
            stations.retain(|other| *other != station || response.is_ok());
            if let Ok(Response::SegmentChunk { bytes, .. }) = response
                && let Ok(copy) = SegmentReader::from_bytes(&bytes)
            {
                signatures.extend(copy.signatures().iter().take(MAX_SLOTS).cloned());
                signatures = filter_signatures(&registry, &mut verifier, &statement, &signatures);
            }
        }
        if signatures == archived {
            return Ok(());
        }
        let (mut segment, _) = Segment::parse(file)?;
        segment.set_signatures(signatures);
        self.archive.save_segment(cell, &segment).await
    }

    pub(crate) fn list_member_stations(&self, cell: CellId) -> Vec<StationId> {
        let registry = self.client.get_registry();
        let members = registry.get_members(cell).unwrap_or_default();
        members.iter().map(|member| member.station).collect()
    }
}

/// Counts those of `signatures` of the statement with `root` that no declaration or retirement voids.
pub(crate) fn count_trusted_signatures<'a>(
    registry: &Registry,
    cell: CellId,
    root: &Hash,
    signatures: impl IntoIterator<Item = &'a Signature>,
) -> usize {
    let is_trusted = |signature: &&Signature| {
        registry.get_signer_tenure(cell, signature, root).is_some()
            && !registry.is_signature_declared(signature)
    };
    signatures.into_iter().filter(is_trusted).count()
}

/// Returns one valid one of `signatures` of `statement` for each slot: an undeclared one if there is
/// any, and of those the one with the earliest key period.
pub(crate) fn filter_signatures(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    statement: &Statement,
    signatures: &[Signature],
) -> Vec<Signature> {
    let (digest, mut slots) = (statement.digest(&registry.fingerprint()), SlotSet::EMPTY);
    let mut candidates = Vec::from_iter(signatures.iter().take(2 * MAX_SLOTS));
    candidates
        .sort_by_key(|signature| (registry.is_signature_declared(signature), signature.period));
    let mut valid = Vec::new();
    for signature in candidates {
        if let Some(tenure) = registry.get_signer_tenure(statement.cell, signature, &statement.root)
            && !slots.contains(tenure.slot)
            && verifier.verify(registry, &digest, signature).is_ok()
        {
            slots.insert(tenure.slot);
            valid.push(signature.clone());
        }
    }
    valid
}
