//! The two sets that only a stale disk copies.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Excerpt, Signature, Statement};
use pastnet_protocol::{SensorId, StationId};

use super::SlotIo;
use super::message::CHUNK_BYTES;
use super::reconciler::{Entry, Id, ItemSet, Limits, Outcome, Peer};
use crate::Result;
use crate::message::{EvidenceId, decode_value, encode_value};
use crate::read::{MAX_REQUESTED_RANGES, collect_certificates, store_certificate_page};

/// The certificates at closed indices, whose testimony the disk has dropped.
///
/// An id is the peer, since each must answer. A hint is a list of ranges. An item is their excerpts,
/// and the sensor and timestamp at which those end unless they cover all.
pub struct CertificateSet;

type Cursor = (SensorId, u64);

impl CertificateSet {
    /// Returns the next closed spans from `progress`, which is empty or a [`Cursor`].
    pub fn list_ranges(io: &SlotIo<'_>, progress: &[u8]) -> Vec<SensorRange> {
        let (sensor, from_ms): Cursor = decode_value(progress).unwrap_or_default();
        Vec::from_iter(
            (io.store.ledger().list_closed_spans(sensor, from_ms)).take(MAX_REQUESTED_RANGES),
        )
    }
}

impl ItemSet<SlotIo<'_>> for CertificateSet {
    fn get_limits(&self, _: &SlotIo<'_>) -> Limits {
        Limits::new(0, 1, CHUNK_BYTES)
    }

    fn is_needed(&self, _: &SlotIo<'_>, _: &[u8]) -> Result<bool> {
        Ok(true)
    }

    fn create_hint(&self, io: &SlotIo<'_>, entry: &Entry, _: u32) -> Vec<u8> {
        encode_value(&Self::list_ranges(io, &entry.progress))
    }

    fn read_item(&self, io: &mut SlotIo<'_>, _: &[u8], hint: &[u8]) -> Result<Vec<u8>> {
        io.store.commit_testimony()?;
        let ranges: Vec<SensorRange> = decode_value(hint).unwrap_or_default();
        let (excerpts, end) = collect_certificates(io.context, io.store, io.actions, &ranges);
        let end = end.or(ranges.last().map(|range| (range.sensor, u64::MAX)));
        Ok(encode_value(&(excerpts, end)))
    }

    fn store_item(
        &mut self,
        io: &mut SlotIo<'_>,
        peer: Peer,
        entry: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        let Some((excerpts, Some(end))) = decode_value::<(Vec<Excerpt>, Option<Cursor>)>(item)
        else {
            return Ok(Outcome::Finished);
        };
        store_certificate_page(io.context, io.store, io.actions, peer as u8, excerpts)?;
        entry.progress = encode_value(&end);
        Ok(match Self::list_ranges(io, &entry.progress).is_empty() {
            true => Outcome::Finished,
            false => Outcome::Partial,
        })
    }
}

/// The signatures of pruned testimony, which a notary lists for a replacement.
///
/// An id is an [`EvidenceId`], and the filter is its signer. An item is a statement and its signature.
pub struct StatementSet;

impl ItemSet<SlotIo<'_>> for StatementSet {
    fn get_limits(&self, _: &SlotIo<'_>) -> Limits {
        Limits::new(128, 64, 128)
    }

    fn list_ids(
        &mut self,
        io: &SlotIo<'_>,
        filter: &[u8],
        from_key: u64,
        _: Option<Peer>,
    ) -> Result<Vec<(u64, Id)>> {
        let signer = decode_value(filter).unwrap_or(StationId(0));
        let ids = io
            .store
            .statements()
            .list_ids(signer)
            .map(|id| (u64::from_be_bytes(id.root_prefix) >> 32, id));
        Ok(Vec::from_iter(
            (ids.filter(|(key, _)| *key >= from_key)).map(|(key, id)| (key, encode_value(&id))),
        ))
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: &[u8]) -> Result<bool> {
        Ok(decode_value(id).is_some_and(|id| io.store.statements().find_statement(&id).is_none()))
    }

    fn read_item(&self, io: &mut SlotIo<'_>, id: &[u8], _: &[u8]) -> Result<Vec<u8>> {
        let found =
            decode_value::<EvidenceId>(id).and_then(|id| io.store.statements().find_statement(&id));
        Ok(found.as_ref().map(encode_value).unwrap_or_default())
    }

    fn store_item(
        &mut self,
        io: &mut SlotIo<'_>,
        peer: Peer,
        _: &mut Entry,
        item: &[u8],
    ) -> Result<Outcome> {
        if let Some((statement, signature)) = decode_value::<(Statement, Signature)>(item)
            && !io
                .store
                .import_statement(io.context, &statement, &signature)
        {
            io.actions.report_invalid(peer as u8);
        }
        Ok(Outcome::Finished)
    }
}
