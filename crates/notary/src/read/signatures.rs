//! Gives a reader the signatures of this slot's copies of seals, without their leaves.

use std::io;

use pastnet_evidence::read::{MAX_SIGNATURE_QUERIES, Response, SignatureQuery};
use pastnet_evidence::{Signature, SignatureTable};
use pastnet_storage::SegmentReader;

use crate::context::SlotIo;

impl SlotIo<'_> {
    /// Answers [`pastnet_evidence::read::Request::GetSignatures`]. A missing or damaged seal has none.
    pub fn collect_signatures(&self, queries: &[SignatureQuery]) -> io::Result<Response> {
        let (registry, cell) = (self.context.registry, self.context.membership.cell);
        let mut lists = Vec::new();
        for query in queries.iter().take(MAX_SIGNATURE_QUERIES) {
            let is_needed = |signature: &&Signature| {
                (registry.get_signer_tenure(cell, signature, &query.id.root))
                    .is_some_and(|tenure| query.held_slots >> tenure.slot.0 & 1 == 0)
            };
            let read = |reader: SegmentReader<'_>| {
                Ok(Vec::from_iter(
                    reader.signatures().iter().filter(is_needed).cloned(),
                ))
            };
            let signatures = (self.store.segments()).read_undamaged_segment(&query.id, read)?;
            lists.push(signatures.unwrap_or_default());
        }
        let (table, numbers) = SignatureTable::encode(&Vec::from_iter(lists.iter().flatten()))
            .map_err(io::Error::other)?;
        let mut numbers = numbers.into_iter().map(|number| number as u32);
        let numbers = (lists.iter()).map(|list| numbers.by_ref().take(list.len()).collect());
        Ok(Response::Signatures {
            numbers: numbers.collect(),
            table,
        })
    }
}
