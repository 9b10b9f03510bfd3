//! A query's readings in small parts, whose verdicts stay fresh however slowly they are consumed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;

use crate::{Client, ClientError, IndexMerger, Page, PageStream, Query};

const MAX_CHUNK_READINGS: usize = 128;
/// A running query applies a declaration within this time of its acknowledgement.
const MAX_RECORD_AGE: Duration = Duration::from_secs(5);

/// Consecutive readings of one series of a page.
pub struct Chunk {
    /// The registry under which the verdicts hold.
    pub registry: Arc<Registry>,
    /// That of the page.
    pub as_of_ms: u64,
    pub sensor: SensorId,
    pub readings: Vec<Reading>,
    /// The end of the series, if this is its last chunk.
    pub to_ms: Option<u64>,
}

struct Read {
    pages: PageStream,
    /// The reading up to which an earlier read has returned the first sensor.
    returned_until: Option<(SensorId, Reading)>,
    /// The first sensor, with the readings that the earlier read had moved into the repeated page.
    moved_readings: Option<(SensorId, IndexMerger)>,
}

/// What remains of a page.
struct RemainingPage {
    /// Its series have no readings.
    page: Page,
    series: VecDeque<(SensorRange, std::vec::IntoIter<Reading>)>,
    /// When its records must be checked again.
    expires_at: Instant,
}

/// Like [`PageStream`], but it also checks the records between the chunks of a page, and reads the
/// remainder of the page again if they have changed.
pub struct ChunkStream {
    client: Client,
    query: Query,
    /// Each but the first repeats a part of a page of the previous one.
    reads: Vec<Read>,
    remaining: Option<RemainingPage>,
    last_returned: Option<(SensorId, Reading)>,
}

impl Client {
    /// Returns the readings of `query` in chunks. Nothing is sent until the stream is polled.
    pub fn read_chunks(&self, query: Query) -> ChunkStream {
        ChunkStream {
            client: self.clone(),
            reads: vec![Read {
                pages: self.read(query.clone().with_index_order()),
                returned_until: None,
                moved_readings: None,
            }],
            query,
            remaining: None,
            last_returned: None,
        }
    }
}

impl ChunkStream {
    /// Returns the next chunk or error, or `None` at the end. Chunks can follow an error.
    pub async fn next(&mut self) -> Option<Result<Chunk, ClientError>> {
        self.check_records().await;
        loop {
            if let Some(chunk) = self.take_chunk() {
                return Some(Ok(chunk));
            }
            match self.reads.last_mut()?.pages.next().await {
                Some(Ok(page)) => self.start_page(page),
                Some(Err(error)) => return Some(Err(error)),
                None => drop(self.reads.pop()),
            }
        }
    }

    /// Returns when the records of a page expire that a [`PageStream`] has just returned.
    fn get_page_expiry(&self) -> Instant {
        let max_age = Duration::from_millis(self.client.get_options().max_summary_age_ms);
        Instant::now() + MAX_RECORD_AGE.saturating_sub(max_age)
    }

    fn start_page(&mut self, mut page: Page) {
        let (read, (registry, as_of_ms)) = (self.reads.last_mut(), page.get_verdict_inputs());
        let (returned_until, mut moved_readings) = read.map_or((None, None), |read| {
            (read.returned_until.as_ref(), read.moved_readings.as_mut())
        });
        let series = page.series.iter_mut().map(|series| {
            if let Some((_, last)) = returned_until.filter(|(sensor, _)| *sensor == series.sensor) {
                (series.readings)
                    .retain(|reading| reading.as_reading_ref() > last.as_reading_ref());
            }
            if let Some((sensor, merger)) = &mut moved_readings
                && *sensor == series.sensor
            {
                let is_last = series.to_ms >= self.query.get_range_ms(*sensor).end;
                merger.merge_series(series, (&registry, as_of_ms), is_last);
            }
            let readings = std::mem::take(&mut series.readings);
            (series.get_range(), readings.into_iter())
        });
        self.remaining = Some(RemainingPage {
            series: series.collect(),
            page,
            expires_at: self.get_page_expiry(),
        });
    }

    fn take_chunk(&mut self) -> Option<Chunk> {
        let RemainingPage { page, series, .. } = self.remaining.as_mut()?;
        let (range, readings) = series.front_mut()?;
        let chunk = Chunk {
            registry: page.registry.clone(),
            as_of_ms: page.as_of_ms,
            sensor: range.sensor,
            readings: readings.take(MAX_CHUNK_READINGS).collect(),
            to_ms: readings.as_slice().is_empty().then_some(range.to_ms),
        };
        if let Some(last) = chunk.readings.last() {
            self.last_returned = Some((chunk.sensor, last.clone()));
        }
        series.pop_front_if(|_| chunk.to_ms.is_some());
        Some(chunk)
    }

    /// Once the records of the remaining page have expired, renews them or starts to read it again.
    async fn check_records(&mut self) {
        let Some(mut remaining) = self.remaining.take_if(|remaining| {
            remaining.page.has_quorum
                && !remaining.series.is_empty()
                && remaining.expires_at <= Instant::now()
        }) else {
            return;
        };
        let ranges = remaining.series.iter().map(|(range, _)| range);
        let query = Query::from_ranges(
            ranges
                .map(|range| (range.sensor, range.from_ms..range.to_ms))
                .collect(),
        );
        let (started_at, mut is_unchanged) = (Instant::now(), true);
        let mut checks = self.client.read(Query::new(query.sensors.clone(), 0, 0));
        while let Some(check) = checks.next().await {
            is_unchanged &=
                check.is_ok_and(|check| check.has_same_records(&remaining.page.registry));
        }
        if is_unchanged {
            // The records are younger than the check. Half of the age is left for the consumer of a chunk.
            remaining.expires_at = self.get_page_expiry().max(started_at + MAX_RECORD_AGE / 2);
            self.remaining = Some(remaining);
        } else {
            let first = remaining.series.pop_front();
            self.reads.push(Read {
                pages: self.client.read(query.with_index_order()),
                returned_until: self.last_returned.clone(),
                moved_readings: first
                    .map(|(range, readings)| (range.sensor, IndexMerger::new(readings.collect()))),
            });
        }
    }
}
