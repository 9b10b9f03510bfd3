//! Lists what one station has signed, so that its replacement can keep those signatures valid.

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::read::{Response, StatementCursor, StatementQuery};
use pastnet_evidence::{KEY_PROOF_BYTES, Signature, Statement, get_key_period};
use pastnet_storage::SegmentStore;

use crate::context::Context;
use crate::store::Store;

const PAGE_BYTES: usize = 64 << 10;
/// The wire size of a statement and its signature, without the key proof.
const ENTRY_BYTES: usize = 104;

/// The statements of one signer from `min(from_period, latest period)` on.
struct SignedStatements {
    from_period: u32,
    statements: BTreeMap<StatementCursor, (Statement, Signature)>,
}

impl SignedStatements {
    /// Returns 0 while no signature is known, since the latest one can be of any age.
    fn get_first_period(&self) -> u32 {
        let latest = self.statements.values().next();
        latest.map_or(0, |(_, signature)| signature.period.min(self.from_period))
    }

    fn add_statement(&mut self, statement: Statement, signature: Signature) {
        let cursor = StatementCursor::new(&statement, &signature);
        self.statements.insert(cursor, (statement, signature));
    }

    /// Reads segment headers, newest first, for as far back as a selected signature can count.
    fn add_seals(
        &mut self,
        context: &Context<'_>,
        segments: &SegmentStore,
        query: &StatementQuery,
    ) -> io::Result<()> {
        let Some(tenure) = context.registry.get_tenure(query.cell, query.signer) else {
            return Ok(());
        };
        let tenure_period = get_key_period(tenure.since_ms).saturating_sub(1);
        for partition in segments.list_partitions()?.into_iter().rev() {
            let first_period = self.get_first_period().max(tenure_period);
            let earliest_ms = context.registry.get_earliest_timestamp_ms(first_period);
            if !partition.overlaps(earliest_ms, u64::MAX) {
                continue;
            }
            for id in segments.list_partition(partition)? {
                // The store records a damaged segment, and replaces it with a copy that is valid then.
                let _ = segments.read_segment(&id, |reader| {
                    let signatures = reader.signatures().iter();
                    for signature in signatures.filter(|other| other.station == query.signer) {
                        self.add_statement(reader.statement(), signature.clone());
                    }
                    Ok(())
                });
            }
        }
        Ok(())
    }
}

/// Answers `Request::ListStatements`. Each entry proves itself, so this needs no quorum.
pub fn list_statements(
    context: &Context<'_>,
    store: &Store,
    segments: &SegmentStore,
    query: &StatementQuery,
) -> io::Result<Response> {
    let mut signed = SignedStatements {
        from_period: query.from_period,
        statements: BTreeMap::new(),
    };
    for (statement, signature) in store.statements().list_statements(query.signer) {
        signed.add_statement(statement, signature);
    }
    signed.add_seals(context, segments, query)?;
    let first_period = signed.get_first_period();
    let mut remaining = (signed.statements.into_iter())
        .filter(|(cursor, entry)| entry.1.period >= first_period && Some(*cursor) > query.after)
        .map(|(_, entry)| entry);
    let (mut statements, mut size_bytes) = (Vec::<(Statement, Signature)>::new(), 0);
    while size_bytes < PAGE_BYTES
        && let Some(entry) = remaining.next()
    {
        let has_new_key = (statements.last()).is_none_or(|last| last.1.period != entry.1.period);
        size_bytes += ENTRY_BYTES + KEY_PROOF_BYTES * usize::from(has_new_key);
        statements.push(entry);
    }
    Ok(Response::Statements {
        statements,
        has_more: remaining.next().is_some(),
        is_final: context.is_caught_up
            && (context.registry).is_station_retiring(query.cell, query.signer),
    })
}
