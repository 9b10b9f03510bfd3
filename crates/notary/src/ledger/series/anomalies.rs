//! What a series shows of a captured station or a stolen sensor, without proving either.

use pastnet_evidence::SlotSet;
use pastnet_protocol::Payload;

use super::Series;
use crate::ledger::Rules;
use crate::ledger::row::{Row, Source};

/// A reading is early if it follows its predecessor by less than the sample period over this.
const EARLY_DIVISOR: u64 = 4;
/// The early readings in a row from which a sensor is off its schedule. Closing blocks are fewer.
const MIN_EARLY_READINGS: u32 = 16;
/// How long a sensor is reported after it was last off its schedule.
const REPORT_DURATION_MS: u64 = 86_400_000;

/// How the timestamps of a sensor's vouched readings compare with its sample period.
#[derive(Clone, Default)]
pub(super) struct ScheduleWatch {
    previous_ms: u64,
    early_count: u32,
    /// The timestamp of the latest reading that was off the schedule, or 0.
    off_schedule_ms: u64,
}

impl ScheduleWatch {
    #[inline]
    pub fn record_reading(&mut self, timestamp_ms: u64, sample_period_ms: u64) {
        let step_ms = timestamp_ms.abs_diff(std::mem::replace(&mut self.previous_ms, timestamp_ms));
        self.early_count = match step_ms < sample_period_ms / EARLY_DIVISOR {
            true => self.early_count.saturating_add(1),
            false => 0,
        };
        if self.early_count >= MIN_EARLY_READINGS {
            self.off_schedule_ms = timestamp_ms;
        }
    }
}

pub(super) fn is_closing_payload(payload: &[u8]) -> bool {
    Payload::decode(payload).is_ok_and(|payload| payload.is_closing())
}

fn is_closing_block(row: &Row) -> bool {
    is_closing_payload(row.reading().payload)
}

impl Series {
    /// Returns the timestamp of the newest reading with values. One that awaits its witness counts only
    /// within a window of the last binding or sealed one, so that forged blocks cannot hide a silent sensor.
    pub fn find_newest_timestamp_ms(&self) -> u64 {
        let window_length = self.layout.window_length;
        // A checkpoint restores `last_reading_ms` only from the rows that are not pruned.
        let sealed_ms = self.closed_ranges().last().map_or(0, |range| range.last_ms);
        let binding_ms = self.last_reading_ms.max(sealed_ms);
        let limit_ms = binding_ms + u64::from(window_length) * self.sample_period_ms;
        let newest_rows = self.rows.iter().rev().take(window_length.into());
        (newest_rows
            .filter(|row| !is_closing_block(row))
            .map(|row| row.timestamp_ms)
            .filter(|time_ms| *time_ms <= limit_ms))
        .fold(self.skip_closing_blocks(binding_ms), u64::max)
    }

    /// Returns the timestamp of the reading before the closing blocks that end at `binding_ms`, if
    /// there are any and that reading is in memory, and else `binding_ms`.
    fn skip_closing_blocks(&self, binding_ms: u64) -> u64 {
        let last_index = self.last_binding_index;
        let first_index = last_index.saturating_sub(self.layout.window_length.into());
        let rows = self.get_rows(first_index, last_index).iter();
        let is_closed =
            (rows.clone()).any(|row| row.timestamp_ms == binding_ms && is_closing_block(row));
        let earlier_rows = rows
            .filter(|row| is_closed && row.timestamp_ms <= binding_ms && !is_closing_block(row));
        earlier_rows
            .map(|row| row.timestamp_ms)
            .max()
            .unwrap_or(binding_ms)
    }

    /// Returns true if the sensor has recently sent readings far faster than its sample period.
    pub fn is_off_schedule(&self, wall_ms: u64) -> bool {
        let off_schedule_ms = self.schedule.off_schedule_ms;
        off_schedule_ms > 0 && wall_ms < off_schedule_ms.saturating_add(REPORT_DURATION_MS)
    }

    /// Returns the origins that forwarded a block whose index has another, certified or vouched
    /// reading, or a whole window that does not match its witness. An honest origin does so only
    /// for someone who has the sensor's link key.
    pub fn list_refuted_origins(&self, rules: &Rules) -> SlotSet {
        // After `has_forked`, a conflicting block has a valid witness and incriminates no origin.
        if self.has_forked {
            return SlotSet::EMPTY;
        }
        let refuted = (self.rows.iter())
            .filter(|row| self.is_refuted_block(row, rules) || self.is_conflict(row));
        let mismatched = (self.open_windows.iter())
            .filter(|window| self.has_mismatch(window.first_index, rules.slot))
            .map(|window| self.get_rows(window.first_index, window.last_index))
            // Until its rekeying, a sensor computes a successor's witnesses with the predecessor's keys.
            .filter(|rows| rows[0].timestamp_ms >= self.key_proof.get_start_ms(rules))
            .filter(|rows| {
                (rows.iter()).all(|row| row.source == rows[0].source && !rules.is_binding(row))
            });
        (refuted.chain(mismatched.map(|rows| &rows[0])))
            .filter(|row| matches!(row.source, Source::Origin(_)))
            .map(|row| row.source.get_slot())
            .collect()
    }
}
