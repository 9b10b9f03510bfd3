//! Current evidence for the pages whose signatures a later replacement or declaration voids.
//!
//! Nothing tells such a page from one that was made afterwards with the retired keys, so it counts
//! only as far as a present quorum confirms it.

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry, SignatureVerifier, Verdict, compute_proved_error_ms};
use pastnet_protocol::SensorId;

use crate::findings::{CERTIFICATION_DELAY_MS, ChangeCause, count_values};
use crate::format::EvidencePage;
use crate::page_check::{CheckedPage, evaluate_page, has_trusted_summaries};

struct RenewedPage {
    to_ms: u64,
    as_of_ms: u64,
    readings: Vec<Reading>,
}

/// The trusted pages of the newer records' evidence, by sensor and start.
#[derive(Default)]
pub(crate) struct Renewals(BTreeMap<(SensorId, u64), RenewedPage>);

fn get_reading<'a>(readings: &'a [Reading], reading: &Reading) -> Option<&'a Reading> {
    Reading::find_index(readings, reading.as_reading_ref()).map(|index| &readings[index])
}

/// Returns the part of the range of `page` that a renewal must cover.
fn get_claimed_range(page: &CheckedPage) -> SensorRange {
    SensorRange {
        to_ms: (page.as_of_ms).clamp(page.range.from_ms + 1, page.range.to_ms),
        ..page.range
    }
}

/// Returns the range of `page` if the newer records void its summaries, or the proof of a verified
/// reading for another cause than its sensor's declaration.
pub(crate) fn find_voided_range(page: &CheckedPage) -> Option<SensorRange> {
    let (_, current) =
        (page.reevaluations.last()).filter(|(cause, _)| *cause == ChangeCause::NewerRecords)?;
    let has_lost_proof = |reading: &Reading| {
        reading.verdict == Verdict::Verified
            && get_reading(current, reading).is_none_or(|current| {
                !matches!(current.verdict.name(), "verified" | "tainted")
                    && current.verdict != Verdict::ReceivedAfterCompromise
            })
    };
    (!page.still_has_trusted_summaries || page.readings.iter().any(has_lost_proof))
        .then(|| get_claimed_range(page))
}

/// Returns whether `current` can have reached the stations after the summaries of `page` were signed.
///
/// With a `window_length` above 1, a receive time can be that of a late witness, long after the ack.
/// It therefore excuses only a reading of the last [`CERTIFICATION_DELAY_MS`].
fn is_received_later(page: &CheckedPage, current: &Reading, window_length: u8) -> bool {
    (current.received_at_s).is_some_and(|time_s| u64::from(time_s) >= page.as_of_ms / 1000)
        && (window_length == 1
            || current.timestamp_ms >= page.as_of_ms.saturating_sub(CERTIFICATION_DELAY_MS))
}

/// Returns whether `page` states what it had to about `current`, which is a renewed reading.
fn is_stated(page: &CheckedPage, current: &Reading, window_length: u8) -> bool {
    let was_due = current.verdict == Verdict::Verified
        && (current.received_at_s).is_some_and(|time_s| {
            u64::from(time_s) * 1000 + CERTIFICATION_DELAY_MS <= page.as_of_ms
        });
    // Only an exhibit up to version 5 has this verdict for so narrow an interval.
    let has_earlier_rule = |stated: &Reading| {
        stated.verdict == Verdict::ClockUnknown
            && (stated.received_at_s).is_some_and(|time_s| {
                compute_proved_error_ms(stated.timestamp_ms, time_s).is_some()
            })
    };
    current.is_omitted
        || count_values(current) == 0
        || !(page.range.from_ms..page.as_of_ms.min(page.range.to_ms))
            .contains(&current.timestamp_ms)
        || is_received_later(page, current, window_length)
        || get_reading(&page.readings, current).is_some_and(|stated| {
            stated.verdict == Verdict::Verified || !was_due || has_earlier_rule(stated)
        })
}

impl Renewals {
    /// Keeps those of `pages` that are valid under the newer `registry`, which can have voided some.
    pub fn new(registry: &Registry, pages: Vec<EvidencePage>) -> Self {
        let (mut renewals, mut verifier) = (Self::default(), SignatureVerifier::default());
        for page in pages {
            let range = page.range;
            let is_complete = has_trusted_summaries(registry, range, &page.summaries)
                && (registry.list_recoveries(range.sensor.cell()))
                    .all(|recovery| recovery.at_ms <= range.from_ms);
            if is_complete
                && let Ok((readings, as_of_ms)) = evaluate_page(registry, &mut verifier, page)
            {
                let to_ms = range.to_ms;
                let page = RenewedPage {
                    to_ms,
                    as_of_ms,
                    readings,
                };
                renewals.0.insert((range.sensor, range.from_ms), page);
            }
        }
        renewals
    }

    /// Returns the readings of the pages that cover the claim of `page`, if none is older than it.
    fn list_readings(&self, page: &CheckedPage) -> Option<Vec<&Reading>> {
        let (range, mut readings) = (get_claimed_range(page), Vec::new());
        let mut from_ms = range.from_ms;
        while from_ms < range.to_ms {
            let mut started = self.0.range((range.sensor, 0)..=(range.sensor, from_ms));
            let (_, renewed) = started.next_back().filter(|(_, renewed)| {
                renewed.to_ms > from_ms && renewed.as_of_ms >= page.as_of_ms
            })?;
            readings.extend(&renewed.readings);
            from_ms = renewed.to_ms;
        }
        Some(readings)
    }

    /// Trusts `page` again if its renewal shows no omission. Its verified readings that the renewal
    /// verifies too then stay verified under the newer records.
    pub fn renew_page(&self, registry: &Registry, page: &mut CheckedPage) {
        let window_length =
            (registry.get_sensor(page.range.sensor)).map_or(u8::MAX, |sensor| sensor.window_length);
        let Some(renewed) = (self.list_readings(page)).filter(|renewed| {
            renewed
                .iter()
                .all(|current| is_stated(page, current, window_length))
        }) else {
            return;
        };
        (page.is_renewed, page.still_has_trusted_summaries) = (true, true);
        let Some((ChangeCause::NewerRecords, current)) = page.reevaluations.last_mut() else {
            return;
        };
        let confirmed = renewed.into_iter().filter(|renewed| {
            let stated = get_reading(&page.readings, renewed).map(|stated| stated.verdict);
            renewed.verdict == Verdict::Verified && stated == Some(Verdict::Verified)
        });
        // The sort is stable, so a confirmed reading displaces its reevaluation.
        let mut readings = Vec::from_iter(confirmed.cloned().chain(current.drain(..)));
        readings.sort_by(|first, second| first.as_reading_ref().cmp(&second.as_reading_ref()));
        readings.dedup_by(|later, earlier| later.as_reading_ref() == earlier.as_reading_ref());
        *current = readings;
    }
}
