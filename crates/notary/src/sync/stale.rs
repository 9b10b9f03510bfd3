//! The two sets that only a stale disk copies.

use std::collections::BTreeSet;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Excerpt, Signature, Statement};
use pastnet_protocol::{MAX_SLOTS, StationId};

use super::catch_up::list_own_recoveries;
use super::reconciler::*;
use crate::Result;
use crate::context::SlotIo;
use crate::message::{EvidenceId, decode_value, encode_value};
use crate::read::{MAX_REQUESTED_RANGES, PageEnd, collect_certificates, store_certificate_page};

/// The certificates at closed indices, whose testimony the disk has dropped.
///
/// An id is the peer, since each must answer. A hint is a list of ranges. An item is their excerpts,
/// and the sensor and timestamp at which those end unless they cover all.
#[derive(Default)]
pub struct CertificateSet;

impl CertificateSet {
    /// Returns the next closed spans from `progress`, which is empty or a [`PageEnd`].
    pub fn list_ranges(io: &SlotIo<'_>, progress: &[u8]) -> Vec<SensorRange> {
        let (sensor, from_ms): PageEnd = decode_value(progress).unwrap_or_default();
        let spans = io.store.ledger().list_closed_spans(sensor, from_ms);
        spans.take(MAX_REQUESTED_RANGES).collect()
    }
}

impl ItemSet for CertificateSet {
    type Io<'a> = SlotIo<'a>;
    type Id = Peer;
    const KIND: SetKind = SetKind::Certificates;

    fn is_needed(&self, _: &SlotIo<'_>, _: Peer) -> Result<bool> {
        Ok(true)
    }

    fn create_hint(&self, io: &SlotIo<'_>, fetch: &Fetch<Self>, _: u32) -> Vec<u8> {
        encode_value(&Self::list_ranges(io, &fetch.progress))
    }

    fn read_item(io: &mut SlotIo<'_>, _: Peer, hint: &[u8]) -> Result<Vec<u8>> {
        let ranges: Vec<SensorRange> = decode_value(hint).unwrap_or_default();
        let (excerpts, end) = collect_certificates(io, &ranges)?;
        let end = end.or(ranges.last().map(|range| (range.sensor, u64::MAX)));
        Ok(encode_value(&(excerpts, end)))
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        let Reply { fetch, item } = reply;
        let Some((excerpts, Some(end))) = decode_value::<(Vec<Excerpt>, Option<PageEnd>)>(item)
        else {
            return Ok(Outcome::Finished);
        };
        store_certificate_page(io, excerpts)?;
        fetch.progress = encode_value(&end);
        Ok(match Self::list_ranges(io, &fetch.progress).is_empty() {
            true => Outcome::Finished,
            false => Outcome::Partial,
        })
    }
}

/// The signatures of pruned testimony, which a notary lists for a replacement.
///
/// The filter is a signer. An item is a statement and its signature. A list states that the testimony was
/// held whole, so a notary takes a statement only from `k + 1` peers, or from a survivor of its recovery.
#[derive(Default)]
pub struct StatementSet {
    /// By slot, the missing statements that the peer has listed.
    listed_ids: [BTreeSet<EvidenceId>; MAX_SLOTS],
}

/// More than an honest peer keeps of all members.
const MAX_LISTED_STATEMENTS: usize = 1 << 17;

/// Returns true if the sender is a survivor of the recovery by which this station is joining the cell.
fn is_trusted_survivor(io: &SlotIo<'_>) -> bool {
    let (membership, registry) = (io.context.membership, io.context.registry);
    let sender = membership.get_station(io.context.sender);
    !io.store.has_served()
        && list_own_recoveries(registry, membership).any(|it| it.survivors.contains(&sender))
}

impl ItemSet for StatementSet {
    type Io<'a> = SlotIo<'a>;
    type Id = EvidenceId;
    const KIND: SetKind = SetKind::Statements;
    const BUCKET_IDS: usize = 128;
    const REQUEST_IDS: usize = 64;
    const ITEM_BYTES: usize = 128;

    fn list_ids(&mut self, io: &SlotIo<'_>, query: &Query) -> Result<Listing<Self>> {
        let signer = decode_value(&query.filter).unwrap_or(StationId(0));
        let add_key = |id: EvidenceId| (u64::from_be_bytes(id.root_prefix) >> 32, id);
        let statements = io.store.statements().list_statements(signer, &[]);
        let ids = statements.map(|(statement, _)| EvidenceId::new(signer, &statement, None));
        Ok(ids.map(add_key).collect())
    }

    fn accept_listed_id(&mut self, io: &SlotIo<'_>, id: EvidenceId) -> bool {
        if !io.store.is_stale() || io.store.statements().find_statement(&id).is_some() {
            return false;
        }
        let ids = &mut self.listed_ids[io.context.sender];
        if ids.len() < MAX_LISTED_STATEMENTS {
            ids.insert(id);
        }
        let lister_count = self.listed_ids.iter().filter(|it| it.contains(&id)).count();
        lister_count > io.context.quorum().k.into() || is_trusted_survivor(io)
    }

    fn is_needed(&self, io: &SlotIo<'_>, id: EvidenceId) -> Result<bool> {
        Ok(io.store.statements().find_statement(&id).is_none())
    }

    fn read_item(io: &mut SlotIo<'_>, id: EvidenceId, _: &[u8]) -> Result<Vec<u8>> {
        let found = io.store.statements().find_statement(&id);
        Ok(found.as_ref().map(encode_value).unwrap_or_default())
    }

    fn store_item(&mut self, io: &mut SlotIo<'_>, reply: Reply<'_, Self>) -> Result<Outcome> {
        if let Some((statement, signature)) = decode_value::<(Statement, Signature)>(reply.item)
            && (EvidenceId::new(signature.station, &statement, None) != reply.fetch.id
                || !io.import_statement(&statement, &signature))
        {
            io.reject_message();
        }
        Ok(Outcome::Finished)
    }
}
