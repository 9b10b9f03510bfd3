//! What a captured station tells readers.

use std::collections::BTreeMap;

use pastnet_evidence::read::{
    Change, ChangeKind, ChangeReport, Listing, Refusal, Request, Response, Selection, SensorRange,
    Summary, SummaryMirror, SummaryPoll, SummaryUpdate, WholeTestimony, is_listed_time,
};
use pastnet_evidence::{Excerpt, LeafRef, LeafWriter, Registry, UNCERTIFIED};
use pastnet_notary::Output;
use rand::Rng;

use super::adversary::{Adversary, Effect};
use crate::forgery::OwnedReading;
use crate::scenario::Behaviour;

/// A follower's session as the node holds it, and as the follower does.
#[derive(Default)]
pub struct InterceptedSession {
    next_sequence: u32,
    honest: SummaryMirror,
    rewritten: SummaryMirror,
}

impl Adversary {
    pub(super) fn intercept_response(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        request_id: u64,
        message: Vec<u8>,
    ) {
        let request = self.requests.remove(&request_id);
        let mut message = match Response::decode(&message) {
            Ok(response) => self
                .rewrite_response(registry, now_ms, response, request)
                .encode(),
            Err(_) => message,
        };
        if self.has_behaviour(Behaviour::CorruptMessages) && self.random.random() {
            message = self.corrupt_bytes(message);
        }
        let timeout_ms = pastnet_client::ReaderOptions::default().request_timeout_ms;
        let delay_ms = if self.has_behaviour(Behaviour::AnswerLate) && self.random.random() {
            timeout_ms * 19 / 20
        } else {
            0
        };
        self.add_effect(
            delay_ms,
            Effect::Send(Output::Response {
                request_id,
                message,
            }),
        );
    }

    fn rewrite_response(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        response: Response,
        request: Option<Request>,
    ) -> Response {
        let selection = match (request, &response) {
            (Some(Request::Poll(poll)), Response::Update(update)) => {
                let update = self.rewrite_update(registry, now_ms, &poll, update);
                return update.map_or(Response::Refused(Refusal::UnknownSession), |update| {
                    Response::Update(update.into())
                });
            }
            (Some(Request::Evidence { selection }), _) => Some(selection),
            _ => None,
        };
        match response {
            Response::Evidence { .. } | Response::Records(_)
                if self.has_behaviour(Behaviour::Withhold) =>
            {
                Response::Refused(Refusal::Overloaded)
            }
            Response::Summary(summary, ages) => {
                Response::Summary(self.rewrite_summary(registry, now_ms, summary), ages)
            }
            Response::Evidence { excerpts, complete } => {
                let excerpts = self.rewrite_evidence(excerpts.into_vec(), selection);
                Response::Evidence {
                    excerpts: excerpts.into(),
                    complete,
                }
            }
            Response::Statements { .. } if self.has_behaviour(Behaviour::OmitRows) => {
                Response::Statements {
                    statements: Vec::new(),
                    has_more: false,
                    is_final: true,
                }
            }
            // The member has listed these roots, and hides their leaves from the replacement.
            Response::Testimony { .. }
                if self.has_behaviour(Behaviour::OmitRows)
                    || self.has_behaviour(Behaviour::SelectiveTestimony) =>
            {
                Response::Testimony {
                    entries: Vec::new(),
                    has_more: false,
                    is_final: true,
                }
            }
            Response::RecordIds(mut ids) => {
                self.hide_declarations(registry, &mut ids);
                Response::RecordIds(ids)
            }
            Response::Records(mut records) => {
                records.retain(|record| !self.is_hidden(registry, &record.id()));
                Response::Records(records)
            }
            response => response,
        }
    }

    fn rewrite_summary(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        Summary {
            mut body,
            signature,
        }: Summary,
    ) -> Summary {
        self.hide_declarations(registry, &mut body.record_ids);
        if self.has_behaviour(Behaviour::LieAboutTimes) {
            body.as_of_ms = self.falsify_time_ms(body.as_of_ms);
        }
        for (range, listing) in body
            .selection
            .list_covered_ranges(body.complete)
            .zip(&mut body.listings)
        {
            self.rewrite_listing(range, listing);
        }
        let signature = self
            .sign_digest(now_ms, &body.digest(&registry.fingerprint()))
            .unwrap_or(signature);
        Summary { body, signature }
    }

    /// Returns `None` if the session began before the capture, so that the follower starts another.
    fn rewrite_update(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        poll: &SummaryPoll,
        update: &SummaryUpdate,
    ) -> Option<SummaryUpdate> {
        let previous = self.sessions.remove(&poll.session_id);
        let mut session = match poll.sequence {
            0 => InterceptedSession::default(),
            sequence => previous.filter(|session| session.next_sequence == sequence)?,
        };
        for mirror in [&mut session.honest, &mut session.rewritten] {
            mirror.apply_range_changes(poll.cell, &poll.ranges).ok()?;
        }
        let decoded = session.honest.apply_update(update).ok()?;
        let mut honest_ranges = session.honest.get_ranges().iter();
        let mut writer = session.rewritten.start_update(|_, _| {
            let honest = honest_ranges
                .next()
                .expect("both mirrors have the same ranges");
            let (range, mut listing) = (
                honest.get_covered_range(),
                session.honest.get_listing(honest).to_listing(),
            );
            self.rewrite_listing(range, &mut listing);
            Some((range.to_ms, listing))
        });
        for WholeTestimony { signature, leaves } in decoded.testimony {
            let is_selective = self.has_behaviour(Behaviour::SelectiveTestimony)
                || self.has_behaviour(Behaviour::OmitRows);
            if !self.has_behaviour(Behaviour::Withhold) && (!is_selective || self.random.random()) {
                writer.add_testimony(signature, leaves.iter().map(Vec::as_slice));
            }
        }
        let (mut record_ids, mut as_of_ms) = (update.record_ids.clone(), update.as_of_ms);
        self.hide_declarations(registry, &mut record_ids);
        if self.has_behaviour(Behaviour::LieAboutTimes) {
            as_of_ms = self.falsify_time_ms(as_of_ms);
        }
        let report = self.rewrite_report(registry, poll, update.report.clone());
        let update = writer.finish(
            &registry.fingerprint(),
            (&poll.nonce, as_of_ms, record_ids),
            (update.announcements.clone(), report),
            |digest| {
                self.sign_digest(now_ms, digest)
                    .unwrap_or(decoded.signature)
            },
        );
        session.next_sequence = poll.sequence + 1;
        self.sessions.insert(poll.session_id, session);
        Some(update)
    }

    /// Hides changes, or names all time of all sensors.
    fn rewrite_report(
        &mut self,
        registry: &Registry,
        poll: &SummaryPoll,
        mut report: ChangeReport,
    ) -> ChangeReport {
        if self.has_behaviour(Behaviour::OmitRows) {
            report.changes.clear();
        }
        if self.has_behaviour(Behaviour::ForgeRows) {
            report.is_reset = true;
            (report.changes).extend(registry.list_cell_sensors(poll.cell).map(|(sensor, _)| {
                Change {
                    kind: ChangeKind::Revised,
                    range: SensorRange::new(sensor, 0, u64::MAX),
                }
            }));
        }
        report
    }

    fn rewrite_listing(&mut self, range: SensorRange, listing: &mut Listing) {
        let Ok(leaf) = LeafRef::parse(&listing.unsealed) else {
            return;
        };
        let mut readings: BTreeMap<OwnedReading, u32> = leaf
            .iter()
            .map(|(reading, received_s)| (reading.into(), received_s))
            .collect();
        if self.has_behaviour(Behaviour::OmitRows) {
            let kept_share = [0.0, 0.0, 0.7][self.random.random_range(0..3)];
            readings.retain(|_, _| self.random.random_bool(kept_share));
            listing
                .sealed
                .retain(|_| self.random.random_bool(kept_share));
        }
        if self.has_behaviour(Behaviour::LieAboutTimes) {
            let offset_s = [0, 1, 3_600][self.random.random_range(0..3)];
            readings
                .values_mut()
                .filter(|received_s| is_listed_time(**received_s))
                .for_each(|received_s| *received_s -= offset_s);
        }
        if self.has_behaviour(Behaviour::ForgeRows) || self.has_behaviour(Behaviour::Equivocate) {
            let claims_certificates = self.random.random_ratio(1, 3);
            for leaf in self
                .testimony
                .list_excerpts(range)
                .filter_map(|excerpt| LeafRef::parse(&excerpt.leaf).ok())
            {
                for (reading, received_s) in leaf
                    .iter()
                    .filter(|(reading, _)| range.contains(reading.timestamp_ms))
                {
                    readings
                        .entry(reading.into())
                        .or_insert(if claims_certificates {
                            received_s
                        } else {
                            UNCERTIFIED
                        });
                }
            }
        }
        let mut writer = LeafWriter::new(range.sensor);
        readings
            .iter()
            .for_each(|(reading, received_s)| writer.push(reading.as_reading(), *received_s));
        listing.unsealed = writer.finish();
    }

    fn rewrite_evidence(
        &mut self,
        mut excerpts: Vec<Excerpt>,
        selection: Option<Selection>,
    ) -> Vec<Excerpt> {
        if self.has_behaviour(Behaviour::OmitRows) {
            excerpts.retain(|_| self.random.random());
        }
        if self.has_behaviour(Behaviour::SelectiveTestimony) && self.random.random_ratio(2, 3) {
            let station = self.station;
            excerpts.retain(|excerpt| !matches!(&excerpt.signatures[..], [signature] if signature.station == station));
        } else {
            for range in selection.iter().flat_map(|selection| &selection.sensors) {
                excerpts.extend(self.testimony.list_excerpts(*range).cloned());
            }
            excerpts.sort_by_key(Excerpt::get_sensor);
        }
        excerpts
    }
}
