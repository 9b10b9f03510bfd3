//! Chooses where a page ends when the stations' summaries do not cover its whole selection.

use pastnet_evidence::read::{Cursor, Selection};

use super::PageFetch;
use crate::reader::Session;
use crate::reader::extent::get_remainder;
use crate::reader::slot::{EvidenceState, Slot};

/// A narrowed page also gives up this fraction of its sensors, so that it still fits the later
/// summaries, which list more readings and therefore end sooner.
const SLACK_DIVISOR: u32 = 8;

impl PageFetch {
    /// Ends the page at the `q`-th greatest cursor. Unless `k + 1` slots end there or earlier, the
    /// cursor may be a hostile station's, so the other slots first get time to answer.
    pub(super) fn narrow_to_quorum(&mut self, session: &Session) -> Option<Selection> {
        let quorum = session.get_registry().parameters().quorum;
        self.list_cursors(|_| true).get(quorum.size() - 1)?;
        let (quorum_at_ms, _) = self.first_quorum?;
        let delay_ms = self.get_hedge_delay_ms(session);
        // A slot that lists much and then withholds it must not keep the page too large for others.
        let mut stalled_stations = Vec::new();
        for index in 0..self.slots.len() {
            if let EvidenceState::Requested { started_at_ms } = self.slots[index].evidence
                && self.has_evidence
                && self.check_deadline(session, started_at_ms + delay_ms)
            {
                stalled_stations.push(self.slots[index].station);
            }
        }
        let cursors = self.list_cursors(|slot| !stalled_stations.contains(&slot.station));
        let cursor = *cursors
            .get(quorum.size() - 1)
            .filter(|&&cursor| cursor < self.selection.get_end_cursor())?;
        let is_corroborated =
            cursors.iter().filter(|&&other| other <= cursor).count() > usize::from(quorum.k);
        let wait_ms =
            (delay_ms << session.short_page_count).min(session.options.quorum_timeout_ms / 2);
        if !is_corroborated && !self.check_deadline(session, quorum_at_ms + wait_ms) {
            return None;
        }
        self.has_uncorroborated_end = !is_corroborated;
        self.first_quorum = self
            .first_quorum
            .map(|(_, latency_ms)| (session.now_ms, latency_ms));
        Some(self.narrow_page(cursor))
    }

    /// Handles a write-back that the counted slots cannot complete. Honest slots whose summaries end
    /// before the page does may be the missing listers, so the page shrinks to the longest of those.
    /// Without any, the page has no quorum: a complete page never shows a verified reading as pending.
    pub(super) fn narrow_or_fail(&mut self, session: &mut Session) -> Option<Selection> {
        let cursors = self.list_cursors(|_| true);
        let Some(&cursor) = cursors
            .iter()
            .find(|&&cursor| cursor < self.selection.get_end_cursor())
        else {
            return self.fail_without_quorum(session);
        };
        if let Some(write_back) = &mut self.write_back {
            write_back.started_at_ms = session.now_ms;
        }
        let shorter_count = cursors.iter().filter(|&&other| other <= cursor).count();
        self.has_uncorroborated_end =
            shorter_count <= usize::from(session.get_registry().parameters().quorum.k);
        Some(self.narrow_page(cursor))
    }

    /// Ends the page at or shortly before `cursor`, and returns the rest of its selection. A pending
    /// write-back continues, since it covers the shorter page too.
    pub(super) fn narrow_page(&mut self, mut cursor: Cursor) -> Selection {
        cursor.sensor_index -= cursor.sensor_index / SLACK_DIVISOR;
        let remainder = get_remainder(&self.selection, cursor);
        self.selection.sensors = self.selection.list_covered_ranges(cursor).collect();
        self.slots
            .iter_mut()
            .for_each(|slot| slot.handle_narrowed_page(&self.selection));
        self.evaluation = None;
        remainder
    }

    /// Returns, descending, how far the summaries of the slots that `is_included` accepts reach.
    pub(super) fn list_cursors(&self, is_included: impl Fn(&Slot) -> bool) -> Vec<Cursor> {
        let summaries = self
            .slots
            .iter()
            .filter(|slot| is_included(slot))
            .filter_map(|slot| slot.held.as_ref());
        let mut cursors: Vec<Cursor> = summaries
            .map(|held| held.extent.get_cursor(&self.selection))
            .collect();
        cursors.sort_unstable_by(|first, second| second.cmp(first));
        cursors
    }
}
