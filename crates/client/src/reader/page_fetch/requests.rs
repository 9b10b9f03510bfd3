//! Chooses the requests that a page still needs, and the station that sends its evidence.

use pastnet_evidence::read::{Selection, SensorRange};
use rand::Rng;

use super::PageFetch;
use crate::reader::evidence_pool::{BYTES_PER_ROUND_TRIP, estimate_evidence_bytes};
use crate::reader::slot::{EvidenceState, HeldSummary, Slot};
use crate::reader::{Session, estimate_transfer_ms};

/// The wait before a slot that still does not list a written-back reading is asked again. It may
/// first have to fetch a record.
const WRITE_BACK_INTERVAL_MS: u64 = 2500;
/// The second and third open request for evidence multiply the hedge delay by this. When several sources
/// are late, their uplinks are probably shared with other readers, and one more copy slows all.
const HEDGE_BACKOFF_FACTOR: u64 = 4;

impl PageFetch {
    pub(super) fn send_requests(&mut self, session: &mut Session) {
        self.send_write_backs(session);
        for index in 0..self.slots.len() {
            self.slots[index].send_summary_requests(session, &self.selection, self.lease_ms);
            if let Some(due_at_ms) = self.slots[index].summary_due_at_ms {
                self.check_deadline(session, due_at_ms);
            }
        }
        if !self.is_uncertified_only {
            self.request_evidence(session);
            self.request_contradictions(session);
        }
    }

    fn request_contradictions(&mut self, session: &mut Session) {
        let evaluation = self.evaluation.as_ref().filter(|own| own.has_quorum);
        if let Some(request) = evaluation.and_then(|own| own.contradiction_request.as_ref()) {
            (self.slots.iter_mut()).for_each(|slot| slot.request_contradictions(session, request));
        }
    }

    /// Asks one slot for the evidence that is missing, and one more after each hedge delay, which backs off.
    fn request_evidence(&mut self, session: &mut Session) {
        let usable_count = self
            .slots
            .iter()
            .filter_map(Slot::get_usable_summary)
            .count();
        let is_available = |slot: &Slot| slot.is_idle() && slot.get_usable_summary().is_some();
        if usable_count < session.get_registry().parameters().quorum.size() {
            return;
        }
        if (self.evaluation.as_ref()).is_some_and(|evaluation| evaluation.lacks_evidence) {
            for slot in &mut self.slots {
                if is_available(slot) && slot.evidence == EvidenceState::NotRequested {
                    slot.request_evidence(session, self.selection.clone());
                }
            }
        }
        self.request_small_remainders(session);
        let hedge_delay_ms = self.get_hedge_delay_ms(session);
        let sources = self.slots.iter().filter_map(|slot| match slot.evidence {
            EvidenceState::Requested { started_at_ms } => Some((started_at_ms, slot.station)),
            _ => None,
        });
        let (source_count, latest_source) = (sources.clone().count() as u32, sources.max());
        let get_delay_ms =
            |exponent| hedge_delay_ms * HEDGE_BACKOFF_FACTOR.pow(u32::min(exponent, 2));
        if let Some((started_at_ms, _)) = latest_source
            && !self.check_deadline(session, started_at_ms + get_delay_ms(source_count - 1))
        {
            return;
        }
        if let Some((index, sensors)) = self.choose_source(session) {
            let cell = self.selection.cell;
            self.slots[index].request_evidence(session, Selection { cell, sensors });
            if let Some((_, overtaken_station)) = latest_source {
                session
                    .stations
                    .entry(overtaken_station)
                    .or_default()
                    .penalty += 1;
            }
            self.check_deadline(session, session.now_ms + get_delay_ms(source_count));
        }
    }

    /// Asks all slots at once whose listings lack the evidence of few readings. Asking them in turn
    /// would cost a round trip for each.
    fn request_small_remainders(&mut self, session: &mut Session) {
        let Some(evaluation) = self
            .evaluation
            .as_ref()
            .filter(|evaluation| !evaluation.has_quorum)
        else {
            return;
        };
        for (&slot_index, ranges) in &evaluation.undelivered_ranges {
            let slot = &mut self.slots[usize::from(slot_index)];
            let Some(held) = slot.get_usable_summary().filter(|_| slot.is_idle()) else {
                continue;
            };
            let entries = (held.summary.body.list_entries()).filter(|(listed, _)| {
                ranges
                    .binary_search_by_key(&listed.sensor, |range| range.sensor)
                    .is_ok()
            });
            if estimate_evidence_bytes(entries.map(|(_, listing)| listing)) <= BYTES_PER_ROUND_TRIP
            {
                let (cell, sensors) = (self.selection.cell, ranges.clone());
                slot.request_evidence(session, Selection { cell, sensors });
            }
        }
    }

    /// Returns the index of the slot to ask for evidence, and the ranges that are missing.
    fn choose_source(&mut self, session: &mut Session) -> Option<(usize, Vec<SensorRange>)> {
        let rank_slot = |(index, slot): (usize, &Slot)| {
            let held = slot.get_usable_summary().filter(|_| slot.is_idle())?;
            let record = session
                .stations
                .get(&slot.station)
                .copied()
                .unwrap_or_default();
            Some((
                record.penalty,
                held.get_latency_class(),
                session.random.random::<u32>(),
                index,
            ))
        };
        let mut ranked: Vec<_> = self
            .slots
            .iter()
            .enumerate()
            .filter_map(rank_slot)
            .collect();
        ranked.sort_unstable();
        let &(_, best_class, _, best_index) = ranked.first()?;
        let Some(evaluation) = &self.evaluation else {
            return Some((best_index, self.selection.sensors.clone()));
        };
        let (class, index, ranges) = ranked.into_iter().find_map(|(_, class, _, index)| {
            Some((
                class,
                index,
                evaluation.undelivered_ranges.get(&(index as u8))?,
            ))
        })?;
        // What a slow slot listed has probably reached the others by now.
        let is_substituted =
            class > best_class + 1 && !std::mem::replace(&mut self.has_substituted_source, true);
        Some((
            if is_substituted { best_index } else { index },
            ranges.clone(),
        ))
    }

    /// Hands the awaited certificates and declarations to the counted slots that do not list them.
    fn send_write_backs(&mut self, session: &mut Session) {
        let (Some(evaluation), Some(write_back)) = (&self.evaluation, &self.write_back) else {
            return;
        };
        let mut due_times_ms = Vec::new();
        for slot_index in self.list_lagging_slots() {
            let slot = &mut self.slots[slot_index];
            let due_ms = slot.get_write_back_due_ms(WRITE_BACK_INTERVAL_MS);
            match due_ms.filter(|_| slot.is_idle()) {
                Some(due_ms) if due_ms > session.now_ms => due_times_ms.push(due_ms),
                Some(_) => slot.write_back(
                    session,
                    self.selection.cell,
                    &evaluation.unacknowledged_records,
                    &write_back.excerpts,
                ),
                None => {}
            }
        }
        if let Some(due_ms) = due_times_ms.into_iter().min() {
            self.check_deadline(session, due_ms);
        }
    }

    /// Returns the indices of the counted slots that keep an awaited reading unstable.
    pub(super) fn list_lagging_slots(&self) -> Vec<usize> {
        let lagging_slots = self.get_lagging_slots();
        let counted = self
            .evaluation
            .iter()
            .flat_map(|evaluation| &evaluation.counted_slots);
        (counted.filter(|slot| lagging_slots >> **slot & 1 == 1))
            .map(|slot| usize::from(*slot))
            .collect()
    }

    /// Returns a generous estimate of the time that an honest station needs to send the evidence.
    pub(super) fn get_hedge_delay_ms(&self, session: &Session) -> u64 {
        let latency_ms = self.get_latency_ms();
        let estimate_ms =
            |held: &HeldSummary| estimate_transfer_ms(&held.summary.body.listings, latency_ms);
        // The minimum, so that a hostile listing cannot delay the hedge.
        let summaries = self.slots.iter().filter_map(Slot::get_usable_summary);
        let transfer_ms = summaries.map(estimate_ms).min().unwrap_or(0);
        session.options.min_hedge_delay_ms + 2 * latency_ms + transfer_ms
    }
}
