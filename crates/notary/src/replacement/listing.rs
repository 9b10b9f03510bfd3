//! Lists what one station has signed, so that its replacement can keep those signatures valid.

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::read::{
    HeldTestimony, Response, StatementCursor, StatementQuery, TestimonyQuery,
};
use pastnet_evidence::{KEY_PROOF_BYTES, Signature, Statement, get_key_period};
use pastnet_protocol::StationId;
use serde_bytes::ByteBuf;

use crate::context::SlotIo;
use crate::message::Evidence;
use crate::packed::iterate_items;
use crate::store::LogRecord;

const PAGE_BYTES: usize = 64 << 10;
/// The wire size of a statement and its signature, without the key proof.
const ENTRY_BYTES: usize = 104;

/// Answers `Request::ListStatements` with the statements from `min(from_period, latest period)` on.
/// Each entry proves itself, so this needs no quorum.
pub fn list_statements(io: &SlotIo<'_>, query: &StatementQuery) -> io::Result<Response> {
    let (registry, segments) = (io.context.registry, io.store.segments());
    let add_cursor =
        |entry: (Statement, Signature)| (StatementCursor::new(&entry.0, &entry.1), entry);
    let recent = io.store.statements().list_statements(query.signer, &[]);
    let mut signed = BTreeMap::from_iter(recent.map(add_cursor));
    // This is 0 while no signature is known, since the latest one can be of any age.
    let get_first_period = |signed: &BTreeMap<_, (_, Signature)>| {
        (signed.values().next()).map_or(0, |(_, latest)| latest.period.min(query.from_period))
    };
    let tenure = registry.get_tenure(query.cell, query.signer);
    // The newest segment headers come first, for as far back as a selected signature can count.
    for partition in segments.list_partitions()?.into_iter().rev() {
        let is_in_range = tenure.is_some_and(|tenure| {
            let period =
                get_first_period(&signed).max(get_key_period(tenure.since_ms).saturating_sub(1));
            partition.overlaps(registry.get_earliest_timestamp_ms(period), u64::MAX)
        });
        if !is_in_range {
            continue;
        }
        for id in segments.list_partition(partition)? {
            segments.read_undamaged_segment(&id, |reader| {
                let signatures =
                    (reader.signatures().iter()).filter(|other| other.station == query.signer);
                signed.extend(
                    signatures.map(|other| add_cursor((reader.statement(), other.clone()))),
                );
                Ok(())
            })?;
        }
    }
    let first_period = get_first_period(&signed);
    signed.retain(|cursor, entry| entry.1.period >= first_period && Some(*cursor) > query.after);
    let (mut statements, mut size_bytes) = (Vec::<(Statement, Signature)>::new(), 0);
    while size_bytes < PAGE_BYTES
        && let Some((_, entry)) = signed.pop_first()
    {
        let has_new_key = (statements.last()).is_none_or(|last| last.1.period != entry.1.period);
        size_bytes += ENTRY_BYTES + KEY_PROOF_BYTES * usize::from(has_new_key);
        statements.push(entry);
    }
    Ok(Response::Statements {
        statements,
        has_more: !signed.is_empty(),
        is_final: is_list_final(io, query.signer),
    })
}

/// Answers `Request::ListTestimony`.
pub fn list_testimony(io: &SlotIo<'_>, query: &TestimonyQuery) -> io::Result<Response> {
    let stored = io.store.evidence().list_ids(0).filter(|(_, id)| {
        id.signer == query.signer
            && Some((id.root_prefix, id.leaf_index)) > query.after
            && (query.root_prefixes.binary_search(&id.root_prefix).is_ok()
                || io.store.statements().find_statement(id).is_none())
    });
    let mut numbers = BTreeMap::from_iter(stored.map(|(number, id)| (id, number)));
    let (mut entries, mut size_bytes) = (Vec::new(), 0);
    while size_bytes < PAGE_BYTES
        && let Some((_, number)) = numbers.pop_first()
    {
        let bytes = io.store.read_evidence(number).unwrap_or_default();
        size_bytes += bytes.len();
        entries.push(match LogRecord::decode(&bytes) {
            Some(LogRecord::Evidence(Evidence::Whole(statement, signature, leaves))) => {
                let leaves = iterate_items(leaves).map(ByteBuf::from);
                HeldTestimony::Whole(statement, signature, leaves.collect())
            }
            Some(LogRecord::Evidence(Evidence::Excerpt(excerpt))) => {
                HeldTestimony::Excerpt(excerpt)
            }
            _ => return Err(io::Error::other("stored testimony is unreadable")),
        });
    }
    Ok(Response::Testimony {
        entries,
        has_more: !numbers.is_empty(),
        is_final: is_list_final(io, query.signer),
    })
}

fn is_list_final(io: &SlotIo<'_>, signer: StationId) -> bool {
    io.context.is_caught_up
        && !io.store.is_refilling()
        && (io.context.registry).is_station_retiring(io.context.membership.cell, signer)
}
