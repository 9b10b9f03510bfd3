//! Collects the uncertified readings of a sensor with several pages, before the first of those is returned.

use pastnet_evidence::Reading;
use pastnet_evidence::read::{Selection, SensorRange};

use super::Session;
use super::page_fetch::PageFetch;
use crate::{ClientError, IndexMerger, Page};

pub(super) struct FirstPass {
    range: SensorRange,
    /// The present part of `range`, or `None` once the pass has ended.
    pub(super) fetch: Option<PageFetch>,
    readings: Vec<Reading>,
    as_of_ms: u64,
    /// `None` until the pass has ended, and after its failure.
    merger: Option<IndexMerger>,
}

fn create_fetch(range: SensorRange) -> PageFetch {
    let (cell, sensors) = (range.sensor.cell(), vec![range]);
    PageFetch::new(Selection { cell, sensors }, true)
}

impl FirstPass {
    pub(super) fn new(session: &mut Session, range: SensorRange) -> Self {
        (session.stations.values_mut()).for_each(|record| record.uncertified_count = 0);
        Self {
            range,
            fetch: Some(create_fetch(range)),
            readings: Vec::new(),
            as_of_ms: u64::MAX,
            merger: None,
        }
    }

    /// Sends the requests that are due. An error ends the pass.
    pub(super) fn advance(&mut self, session: &mut Session) -> Result<(), ClientError> {
        while let Some(fetch) = &mut self.fetch {
            fetch.advance(session);
            if let Some(error) = fetch.get_error().cloned() {
                (self.fetch, self.readings) = (None, Vec::new());
                return Err(error);
            }
            let Some(fetch) = (self.fetch).take_if(|own| own.get_registry_check_time().is_some())
            else {
                break;
            };
            session.count_finished_fetch(&fetch)?;
            let from_ms = fetch.selection.sensors[0].to_ms;
            let page = fetch.into_page(session);
            self.as_of_ms = self.as_of_ms.min(page.as_of_ms);
            (self.readings).extend(page.series.into_iter().flat_map(|series| series.readings));
            if from_ms < self.range.to_ms {
                let range = self.range;
                self.fetch = Some(create_fetch(SensorRange { from_ms, ..range }));
            } else {
                self.merger = Some(IndexMerger::new(std::mem::take(&mut self.readings)));
            }
        }
        Ok(())
    }

    /// Orders `page`, whose first series is the sensor's next. Returns whether it is the sensor's last.
    pub(super) fn merge_page(&mut self, page: &mut Page) -> bool {
        let (registry, as_of_ms) = page.get_verdict_inputs();
        let Some(series) = page.series.first_mut() else {
            return false;
        };
        let is_last = series.to_ms == self.range.to_ms;
        if let Some(merger) = &mut self.merger {
            merger.merge_series(series, (&registry, as_of_ms), is_last);
            page.as_of_ms = page.as_of_ms.min(self.as_of_ms);
        }
        is_last
    }
}
