//! Accepts certificates that a reader, a seal proposer or a source of a catch-up hands over, whatever the quotas.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Excerpt, LeafRef, encode_leaf_entries};
use pastnet_protocol::{ReadingRef, SensorId};
use pastnet_storage::Leaf;

use super::certificates::MAX_PAGE_EXCERPTS;
use crate::Result;
use crate::context::SlotIo;
use crate::ledger::{Row, Source};
use crate::message::Evidence;
use crate::store::LogRecord;

/// The decoding budget of a lookup of sealed readings.
const LOOKUP_BUDGET_BYTES: usize = 1 << 20;

/// Stores a page of certificates from the sender. Returns true if one was new.
pub fn store_certificate_page(io: &mut SlotIo<'_>, excerpts: Vec<Excerpt>) -> Result<bool> {
    let sequence = io.store.log().sequence();
    if excerpts.len() > MAX_PAGE_EXCERPTS || !store_certificates(io, excerpts)? {
        io.reject_message();
    }
    Ok(io.store.log().sequence() > sequence)
}

/// Stores those of `excerpts` that form certificates, and commits. Returns false if there are
/// excerpts and none is valid testimony of this cell. An invalid excerpt does not void the others.
pub fn store_certificates(io: &mut SlotIo<'_>, excerpts: Vec<Excerpt>) -> Result<bool> {
    let mut by_sensor = BTreeMap::<SensorId, Vec<Evidence<'_>>>::new();
    let has_excerpts = !excerpts.is_empty();
    for excerpt in excerpts {
        let sensor = excerpt.get_sensor();
        let evidence = Evidence::Excerpt(excerpt);
        let Some(sensor) = sensor.filter(|_| io.verify_evidence(&evidence)) else {
            continue;
        };
        by_sensor.entry(sensor).or_default().push(evidence);
    }
    if has_excerpts && by_sensor.is_empty() {
        return Ok(false);
    }
    for (sensor, mut evidence_list) in by_sensor {
        evidence_list.retain(|evidence| {
            !io.store
                .is_fenced(io.context.registry, evidence.get_id().signer)
        });
        let Some(certified) = find_new_certificates(io, sensor, &evidence_list) else {
            continue;
        };
        let arrival = io.context.get_arrival();
        if let Ok(leaf) = LeafRef::parse(&certified) {
            (io.store.ledger_mut()).open_certified_readings(&leaf, arrival);
        }
        io.store.append_record(&LogRecord::Certified(&certified));
        for evidence in evidence_list {
            io.store_evidence(evidence, None)?;
        }
    }
    io.store.commit()?;
    Ok(true)
}

/// Returns a leaf of the readings that `evidence_list` certifies with an earlier time than any
/// certificate or seal that this notary holds. After `witness_retention` no seal can take a
/// certificate out of the log, so the earlier time must also change the timeliness.
/// A refilling disk restores whatever a seal would not have pruned, since it may have listed that.
fn find_new_certificates(
    SlotIo { context, store, .. }: &SlotIo<'_>,
    sensor: SensorId,
    evidence_list: &[Evidence<'_>],
) -> Option<Vec<u8>> {
    let series = store.ledger().get_series(sensor)?.view_all_rows();
    let mut rows = BTreeMap::<ReadingRef<'_>, Row>::new();
    for evidence in evidence_list {
        let scope = store.get_signer_scope(context, evidence)?;
        let entries = (evidence.parse_leaves()?.into_iter()).flat_map(|leaf| leaf.iter());
        for (reading, received_s) in
            entries.filter(|(reading, _)| scope.timestamps.contains(&reading.timestamp_ms))
        {
            let row = rows
                .entry(reading)
                .or_insert_with(|| Row::new(reading, None, Source::Testimony(scope.slot), 0));
            let times_s = scope.get_times_s(received_s);
            let is_trusted = scope.is_trusted_for(reading.timestamp_ms, times_s);
            row.add_testimony(scope.slot, times_s, is_trusted);
        }
    }
    let is_refilling = store.is_refilling();
    let get_time = |row: &Row| {
        let time = row.get_receive_time(context.quorum())?;
        (time.trusted_s.filter(|_| !is_refilling)).or(Some(time.signed_s))
    };
    let is_better = |reading: &ReadingRef<'_>, received_s: u32, held_s: u32| {
        let classify = |time_s| series.classify_time(*reading, time_s);
        match reading.timestamp_ms < context.get_expiry_ms() && !is_refilling {
            true => classify(received_s) < classify(held_s) && received_s < held_s,
            false => received_s < held_s,
        }
    };
    let mut times = BTreeMap::from_iter(rows.iter().filter_map(|(reading, row)| {
        let held_s = series.find_unsealed_row(*reading).and_then(get_time);
        let is_new = |time_s: &u32| held_s.is_none_or(|held_s| is_better(reading, *time_s, held_s));
        Some((*reading, get_time(row).filter(is_new)?))
    }));
    let closed = (times.keys()).filter(|reading| series.is_closed(reading.index));
    let closed_ms = closed.map(|reading| reading.timestamp_ms);
    let find_leaves = |range| (store.segments()).find_leaves_cached(range, LOOKUP_BUDGET_BYTES);
    let lookup = SensorRange::from_timestamps(sensor, closed_ms).map(find_leaves);
    let (page, _) = lookup.and_then(|page| page.ok()).unwrap_or_default();
    for (reading, sealed_s) in page.sealed.iter().flat_map(Leaf::list_entries) {
        if (times.get(&reading)).is_some_and(|time_s| !is_better(&reading, *time_s, sealed_s)) {
            times.remove(&reading);
        }
    }
    (!times.is_empty()).then(|| encode_leaf_entries(sensor, times))
}
