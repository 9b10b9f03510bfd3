//! The report of a version 1 exhibit, which has no template. It is rendered again only to be
//! compared with the exhibit's, so no byte of its output may change.

mod plot;
mod report;
mod text;

use std::collections::BTreeMap;

use pastnet_evidence::{Registry, Verdict};
use pastnet_protocol::SensorId;
pub(crate) use text::{describe_duration, describe_interval, describe_range, describe_row_counts};

use crate::Findings;
use crate::gaps::GapFinder;
use crate::page_check::CheckedPage;
use crate::report::Plots;
use crate::totals::get_max_hold_ms;

const MAX_LISTED_GAPS: usize = 1000;

/// The gaps and plots, in which version 1 includes uncertified readings.
#[derive(Default)]
pub(crate) struct Report<'a> {
    /// Each with the time from which the sensor's pages are not complete.
    gaps: BTreeMap<SensorId, (GapFinder, u64)>,
    plots: Plots<'a>,
}

impl<'a> Report<'a> {
    pub fn add_page(&mut self, registry: &'a Registry, page: &CheckedPage) {
        let range = page.range;
        let Some(sensor) = registry.get_sensor(range.sensor) else {
            return;
        };
        let (gaps, complete_until_ms) = self.gaps.entry(range.sensor).or_insert_with(|| {
            let from_ms = range.from_ms.max(sensor.installed_at_ms);
            (GapFinder::new(from_ms, get_max_hold_ms(sensor)), u64::MAX)
        });
        if page.as_of_ms < range.to_ms {
            *complete_until_ms = page.as_of_ms.max(range.from_ms).min(*complete_until_ms);
        }
        let consistent =
            (page.readings.iter()).filter(|reading| reading.verdict != Verdict::Conflict);
        gaps.add_readings(
            (consistent.clone()).filter(|reading| reading.timestamp_ms < *complete_until_ms),
        );
        self.plots
            .add_readings(registry, 1, range.sensor, consistent);
    }

    pub fn render(mut self, registry: &Registry, findings: &Findings) -> String {
        let mut findings = findings.clone();
        for sensor in &mut findings.sensors {
            if let Some((gaps, _)) = self.gaps.remove(&sensor.id) {
                sensor.gaps = gaps.finish(sensor.complete_until_ms);
                sensor.gap_count = sensor.gaps.len() as u64;
                sensor.gaps.truncate(MAX_LISTED_GAPS);
            }
        }
        report::render_report(registry, &findings, &self.plots)
    }
}
