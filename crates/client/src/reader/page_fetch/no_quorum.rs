//! Detects that a page has no quorum, and collects what the reachable stations hold.

use pastnet_evidence::read::Selection;

use super::PageFetch;
use crate::reader::Session;
use crate::reader::extent::Extent;
use crate::reader::page_evaluation::PageEvaluation;
use crate::reader::slot::{EvidenceState, Slot};

/// If too many slots are unreachable after this many attempts, the quorum timeout is not awaited.
const MAX_CONNECTION_FAILURES: u32 = 8;
/// Divides the quorum timeout once a page of the same read has had no quorum.
const REPEATED_TIMEOUT_DIVISOR: u64 = 8;

impl PageFetch {
    pub(super) fn is_quorum_lost(&mut self, session: &Session) -> bool {
        let (options, quorum_size) = (
            &session.options,
            session.get_registry().parameters().quorum.size(),
        );
        let divisor = if session.has_lost_quorum {
            REPEATED_TIMEOUT_DIVISOR
        } else {
            1
        };
        let is_below_quorum = |is_viable: &dyn Fn(&Slot) -> bool| {
            self.slots.iter().filter(|slot| is_viable(slot)).count() < quorum_size
        };
        let has_failed =
            is_below_quorum(&|slot| !slot.is_unreachable(MAX_CONNECTION_FAILURES / divisor as u32));
        let is_failing = is_below_quorum(&|slot| !slot.is_failing(session));
        has_failed
            || is_failing && self.has_waited(session, options.quorum_timeout_ms / divisor)
            || self.has_waited(session, options.page_timeout_ms)
    }

    /// Narrows the page to what the reachable slots list, and asks them all for the evidence.
    pub(super) fn fail_without_quorum(&mut self, session: &mut Session) -> Option<Selection> {
        self.error = Some(self.create_error(session, "no response"));
        (
            session.has_lost_quorum,
            self.waiting_since_ms,
            self.next_timeout_ms,
        ) = (true, Some(session.now_ms), None);
        let cursors = self.list_cursors(|_| true);
        let cursor = cursors
            .get(usize::from(session.get_registry().parameters().quorum.k))
            .or(cursors.last());
        let cursor = cursor.filter(|&&cursor| cursor < self.selection.get_end_cursor());
        let remainder = cursor.map(|&cursor| self.narrow_page(cursor));
        for slot in &mut self.slots {
            if slot.held.is_some() && slot.is_idle() && !self.is_uncertified_only {
                slot.request_evidence(session, self.selection.clone());
            }
        }
        self.complete_without_quorum(session);
        remainder
    }

    pub(super) fn complete_without_quorum(&mut self, session: &Session) {
        let is_fetching = self
            .slots
            .iter()
            .any(|slot| matches!(slot.evidence, EvidenceState::Requested { .. }));
        if self.is_complete
            || is_fetching && !self.has_waited(session, session.options.quorum_timeout_ms / 4)
        {
            return;
        }
        let summaries: Vec<_> = (0..)
            .zip(&self.slots)
            .filter_map(|(index, slot)| Some((index, slot.held.as_ref()?)))
            .filter(|(_, held)| !matches!(held.extent, Extent::Short(_)))
            .collect();
        self.evaluation = Some(PageEvaluation::compute(
            session.get_registry(),
            &self.selection,
            &summaries,
            (!self.is_uncertified_only).then_some(&self.pool),
        ));
        self.is_complete = true;
    }
}
