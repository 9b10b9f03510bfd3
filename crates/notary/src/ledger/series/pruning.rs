//! Moves readings out of memory once a seal holds them.

use pastnet_evidence::LeafRef;
use pastnet_protocol::Quorum;

use super::{BUSY_SENSOR_ROWS, Series};
use crate::ledger::CellState;
use crate::ledger::closed::ClosedRange;
use crate::ledger::quota::SensorUsage;
use crate::ledger::row::{Row, Source, flag};

/// Records a leaf of a sealed segment that is on this station's disk. A row whose certificate
/// has an earlier `received_at` stays unsealed, and so goes into a later segment too. One that
/// would be earlier without a declaration stays until that is withdrawn.
pub fn mark_sealed(series: &mut Series, state: &mut CellState, leaf: &LeafRef<'_>) {
    let quorum = state.rules.quorum;
    let had_packed_rows = series.unpack_rows(0, u32::MAX);
    let previously_closed = series.closed.clone();
    let entries: Vec<_> = leaf.iter().collect();
    for run in
        entries.chunk_by(|(left, _), (right, _)| left.index.checked_add(1) == Some(right.index))
    {
        let (first, last) = (run[0].0, run[run.len() - 1].0);
        let range = ClosedRange {
            first_index: first.index,
            last_index: last.index,
            first_ms: first.timestamp_ms,
            last_ms: last.timestamp_ms,
        };
        series.closed.insert(range);
        let mut next_row_offset = usize::MAX;
        for &(reading, sealed_s) in run {
            let row_offset = match series.find_reading_near(reading, next_row_offset) {
                Ok(row_offset) => row_offset,
                Err(row_offset)
                    if range.is_near_edge(reading.index, series.layout.get_max_window_length()) =>
                {
                    series.insert_row(
                        row_offset,
                        Row::new(reading, None, Source::Testimony(state.rules.slot), 0),
                        state.rules.slot,
                        0,
                    );
                    state.row_count += 1;
                    row_offset
                }
                Err(_) => continue,
            };
            next_row_offset = row_offset + 1;
            let row = &mut series.rows[row_offset];
            let time = row.get_receive_time(quorum);
            if row.has(flag::SEALED) {
                continue;
            }
            if time
                .and_then(|time| time.trusted_s)
                .is_some_and(|time_s| time_s < sealed_s)
            {
                continue;
            }
            if time.is_some_and(|time| time.signed_s < sealed_s) {
                let is_new = previously_closed.find(reading.index).is_none();
                if let Some(quota) = state.raised_quota.checked_sub(is_new.into()) {
                    state.raised_quota = quota;
                    continue;
                }
            }
            state.certified_count =
                (state.certified_count).strict_sub(row.is_certified(quorum).into());
            state.counters.sealed_readings += 1;
            state.quotas.release(row, &mut series.usage);
            state
                .quotas
                .add_open_vouches(-i32::from(row.is_open_vouch(quorum)), &mut series.usage);
            row.mark_sealed();
            series.raise_binding_bounds(reading.index, reading.timestamp_ms);
        }
    }
    if had_packed_rows {
        // Otherwise the unpacked rows of all sensors would be in memory at once.
        remove_rows(series, state, is_prunable);
        series.rows.shrink_to_fit();
        series.packing_due_ms = 0;
        series.pack_rows_if_due(&state.rules);
    }
    series.queue_if_changed(state);
}

/// Drops the sealed rows that no open window needs, the conflicts with them that need not be
/// kept, and the references to their testimony.
pub fn prune_sealed(series: &mut Series, state: &mut CellState) {
    remove_rows(series, state, |series, row| {
        is_prunable(series, row) || (series.is_conflict(row) && !row.needs_uncertified_seal())
    });
}

/// Treats each uncertified reading from before `expiry_ms` for which `k + 1` slots testified as
/// vouched for, because captured slots may hold its certificate. Returns the offset of the last.
pub fn bind_expired_testimony(
    series: &mut Series,
    quorum: Quorum,
    expiry_ms: u64,
) -> Option<usize> {
    let mut last_offset = None;
    for row_offset in 0..series.rows.len() {
        let row = &mut series.rows[row_offset];
        if row.timestamp_ms < expiry_ms
            && row.attested.len() > quorum.k.into()
            && !row.is_settled(quorum)
        {
            row.flags |= flag::INHERITED;
            let (index, timestamp_ms) = (row.index, row.timestamp_ms);
            series.raise_binding_bounds(index, timestamp_ms);
            last_offset = Some(row_offset);
        }
    }
    last_offset
}

/// Drops the uncertified rows from before `expiry_ms`, except those that await an uncertified seal.
///
/// The last one with the testimony of `k + 1` slots stays, so that catch-up copies it. The order of
/// timestamps then keeps every lower index closed on an empty disk too.
pub fn remove_expired(series: &mut Series, state: &mut CellState, expiry_ms: u64) {
    let quorum = state.rules.quorum;
    let kept_row = bind_expired_testimony(series, quorum, expiry_ms)
        .map(|row_offset| series.rows[row_offset].clone());
    let is_removed = |series: &Series, row: &Row| {
        is_expired(series, row, expiry_ms, quorum)
            && kept_row
                .as_ref()
                .is_none_or(|kept| kept.reading() != row.reading())
    };
    // An expired vouch may be part of a certificate elsewhere, so its index stays closed.
    let vouched = series
        .rows
        .iter()
        .filter(|row| row.has(flag::VOUCHED | flag::INHERITED) && is_removed(series, row));
    for (index, timestamp_ms) in vouched
        .map(|row| (row.index, row.timestamp_ms))
        .collect::<Vec<_>>()
    {
        series.closed.insert(ClosedRange {
            first_index: index,
            last_index: index,
            first_ms: timestamp_ms,
            last_ms: timestamp_ms,
        });
    }
    series.closed.close_expired_holes(expiry_ms);
    remove_rows(series, state, is_removed);
}

/// Removes the rows for which `is_removed` holds, with their variants.
fn remove_rows(
    series: &mut Series,
    state: &mut CellState,
    is_removed: impl Fn(&Series, &Row) -> bool,
) {
    let mut rows = std::mem::take(&mut series.rows);
    let mut is_reading_removed = false;
    let mut usage = series.usage;
    let row_count = rows.len();
    state.row_count = state.row_count.strict_sub(row_count);
    rows.retain_mut(|row| {
        if !row.has(flag::VARIANT) {
            is_reading_removed = is_removed(series, row);
        }
        if is_reading_removed {
            state.quotas.release(row, &mut usage);
            state.quotas.add_open_vouches(
                -i32::from(row.is_open_vouch(state.rules.quorum)),
                &mut usage,
            );
        }
        !is_reading_removed
    });
    state.row_count += rows.len();
    // The next seal interval probably needs as many rows, and regrowing costs copies and page faults.
    match row_count {
        ..BUSY_SENSOR_ROWS if rows.capacity() < 2 * BUSY_SENSOR_ROWS => {
            rows.shrink_to(row_count + row_count / 4)
        }
        _ if rows.capacity() > 8 * row_count => rows.shrink_to(2 * row_count),
        _ => {}
    }
    series.last_index = rows.last().map(|row| row.index);
    (series.rows, series.usage) = (rows, usage);
    let references = series.evidence.iter().filter(|reference| {
        series.has_packed_rows(reference.first_index, reference.last_index)
            || series
                .get_rows(reference.first_index, reference.last_index)
                .iter()
                .any(|row| !row.attested.is_empty())
    });
    series.evidence = references.collect();
    // A notary that is catching up evaluates no window, so each seal would leave some behind.
    let mut windows = std::mem::take(&mut series.open_windows);
    windows.retain(|window| {
        series.has_packed_rows(window.first_index, window.last_index)
            || !series
                .get_rows(window.first_index, window.last_index)
                .is_empty()
    });
    series.open_windows = windows;
}

/// Counts the certificates at sealed indices whose `received_at` a declaration of more than `k`
/// stations has raised or voided. A seal carries the raised time. The certificate outlives it, so that
/// a withdrawal of the declaration restores the time with which the reading was verified.
pub fn count_raised_certificates(series: &Series, quorum: Quorum) -> usize {
    let view = series.view_all_rows();
    let rows = view.rows().iter();
    rows.filter(|row| series.is_awaiting_withdrawal(row, quorum))
        .count()
}

/// Returns true if `row` is sealed, and no window can need it together with an open index.
fn is_prunable(series: &Series, row: &Row) -> bool {
    row.has(flag::SEALED)
        && series.closed.find(row.index).is_some_and(|range| {
            !range.is_near_edge(row.index, series.layout.get_max_window_length())
        })
}

/// A forged block can carry any timestamp, so a row without a vouch also expires by its storage time.
/// The rows of a sensor's last windows stay, because it may resume and complete them.
fn is_expired(series: &Series, row: &Row, expiry_ms: u64, quorum: Quorum) -> bool {
    let is_stored_before = row.stored_s != 0
        && u64::from(row.stored_s) * 1000 < expiry_ms
        && !row.has(flag::VOUCHED | flag::INHERITED);
    let is_in_last_windows = series.layout.window_length > 1
        && row.index.abs_diff(series.last_binding_index)
            < series.layout.get_max_window_length().into();
    !is_in_last_windows
        && !row.needs_uncertified_seal()
        && !row.is_settled(quorum)
        && (row.timestamp_ms < expiry_ms || is_stored_before)
}

/// Asserts the order and the usage of the rows. Returns their number, and that of the certified ones.
pub fn audit_rows(series: &Series, quorum: Quorum) -> (usize, usize) {
    let (sensor, rows) = (series.sensor, &series.rows);
    assert!(
        rows.is_sorted_by_key(Row::reading),
        "order of the rows of {sensor:?}"
    );
    assert!(
        series.usage == SensorUsage::count_rows(rows, quorum),
        "usage of {sensor:?}"
    );
    let uncertified_count = rows.iter().filter(|row| !row.is_certified(quorum)).count();
    (series.count_rows(), series.count_rows() - uncertified_count)
}
