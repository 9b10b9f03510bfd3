//! Counts the verdicts that new registry records would change.

use std::collections::BTreeMap;

use pastnet_evidence::{Reading, Record, SlotListing, VerdictRules, reevaluate_sensor};
use pastnet_protocol::Payload;

use crate::Page;

/// The effect of some records on the pages added so far. Closing blocks are not counted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerdictChanges {
    /// The number of readings by verdict name before and after, where the two differ.
    pub changed_counts: BTreeMap<(&'static str, &'static str), u64>,
}

impl VerdictChanges {
    /// Evaluates `page` again with `records` in its registry. A page without evidence is skipped.
    pub fn add_page(&mut self, page: &Page, records: &[Record]) {
        let Some(evidence) = &page.evidence else {
            return;
        };
        let mut registry = (*page.registry).clone();
        registry.insert_valid(records.to_vec());
        let mut sensor_excerpts = evidence
            .excerpts
            .chunk_by(|first, second| first.get_sensor() == second.get_sensor())
            .peekable();
        for (index, series) in page.series.iter().enumerate() {
            let excerpts =
                sensor_excerpts.next_if(|excerpts| excerpts[0].get_sensor() == Some(series.sensor));
            let excerpts: Vec<_> = excerpts.unwrap_or_default().iter().collect();
            let listings: Vec<_> = (evidence.summaries.iter())
                .filter_map(|summary| {
                    Some(SlotListing {
                        slot: page.registry.get_slot(page.cell, summary.get_station())?,
                        station: summary.get_station(),
                        as_of_ms: summary.body.as_of_ms,
                        listing: summary.body.listings.get(index)?,
                    })
                })
                .collect();
            let range = series.get_range();
            self.add_readings(
                &series.readings,
                &reevaluate_sensor(
                    &registry,
                    range,
                    &listings,
                    &excerpts,
                    VerdictRules::Current,
                )
                .readings,
            );
        }
    }

    /// Both slices hold the same readings, because a declaration changes only verdicts.
    fn add_readings(&mut self, readings_before: &[Reading], readings_after: &[Reading]) {
        for (before, after) in readings_before.iter().zip(readings_after) {
            if Payload::decode(&before.payload).is_ok_and(|payload| !payload.is_closing()) {
                let names = (before.verdict.name(), after.verdict.name());
                if names.0 != names.1 {
                    *self.changed_counts.entry(names).or_default() += 1;
                }
            }
        }
    }
}
