//! Finds the certificates that a replacement has voided, or given a later receive time.

use std::collections::BTreeMap;

use pastnet_evidence::{LeafRef, Tenure, encode_leaf_entries};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::Location;

use crate::Result;
use crate::context::SlotIo;
use crate::ledger::{Row, SignerScope, Source};
use crate::message::Evidence;
use crate::store::{LogRecord, read_record};

/// The sensor, index, timestamp and payload of a reading.
type ReadingKey = (SensorId, u32, u64, Vec<u8>);

/// Returns leaves of the readings whose testimony at `locations` includes one that the end of `tenures`
/// has voided, and is a certificate with that one. Each reading has that certificate's signed time.
pub fn list_affected_certificates(
    io: &SlotIo<'_>,
    tenures: &[&Tenure],
    locations: &[Location],
) -> Result<Vec<Vec<u8>>> {
    let mut rows = BTreeMap::<ReadingKey, Row>::new();
    // The first pass creates `rows` from the voided testimony, and the second adds the valid one.
    for is_voided in [true, false] {
        if tenures.is_empty() || (!is_voided && rows.is_empty()) {
            break;
        }
        for &location in locations {
            let bytes = read_record(io.store.log(), location)?;
            let Some(LogRecord::Evidence(evidence)) = LogRecord::decode(&bytes) else {
                continue;
            };
            let scope = match io.store.get_signer_scope(io.context, &evidence) {
                None if is_voided => get_voided_scope(&evidence, tenures),
                scope => scope.filter(|_| !is_voided),
            };
            if let Some(scope) = scope {
                add_testimony(&mut rows, &evidence, &scope, is_voided);
            }
        }
    }
    let mut times = BTreeMap::<SensorId, BTreeMap<ReadingRef<'_>, u32>>::new();
    for ((sensor, ..), row) in &rows {
        if let Some(time) = row.get_receive_time(io.context.quorum()) {
            (times.entry(*sensor).or_default()).insert(row.reading(), time.signed_s);
        }
    }
    let encode_leaf = |(sensor, times)| encode_leaf_entries(sensor, times);
    Ok(times.into_iter().map(encode_leaf).collect())
}

/// Returns the widest scope that `evidence` can have had, if its signer held one of `tenures`.
fn get_voided_scope(evidence: &Evidence<'_>, tenures: &[&Tenure]) -> Option<SignerScope> {
    let signer = evidence.get_id().signer;
    let tenure = tenures.iter().find(|tenure| tenure.station == signer)?;
    Some(SignerScope {
        slot: tenure.slot,
        timestamps: 0..u64::MAX,
        earliest_s: 0,
        is_own: false,
        is_trusted: true,
        exposures: Vec::new(),
    })
}

fn add_testimony(
    rows: &mut BTreeMap<ReadingKey, Row>,
    evidence: &Evidence<'_>,
    scope: &SignerScope,
    may_create_rows: bool,
) {
    let leaves: Vec<LeafRef<'_>> = evidence.parse_leaves().unwrap_or_default();
    for leaf in leaves {
        for (reading, received_s) in leaf.iter() {
            let payload = reading.payload.to_vec();
            let key = (leaf.sensor(), reading.index, reading.timestamp_ms, payload);
            if scope.timestamps.contains(&reading.timestamp_ms)
                && (may_create_rows || rows.contains_key(&key))
            {
                let create_row = || Row::new(reading, None, Source::Testimony(scope.slot), 0);
                let row = rows.entry(key).or_insert_with(create_row);
                let times_s = scope.get_times_s(received_s);
                let is_trusted = scope.is_trusted_for(reading.timestamp_ms, times_s);
                row.add_testimony(scope.slot, times_s, is_trusted);
            }
        }
    }
}
