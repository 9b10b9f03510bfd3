//! Yields readings in small chunks, whose verdicts stay fresh however slowly a client takes them.

use std::collections::VecDeque;
use std::sync::Arc;

use pastnet_client::{IndexMerger, Page, Series};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;

use crate::error::ReplicaResult;
use crate::quorum_status::QuorumStatus;
use crate::read::PageReader;
use crate::{LimitedScan, Replica, RowDetail};

const MAX_CHUNK_READINGS: usize = 128;

/// Consecutive readings of one sensor.
pub struct Chunk {
    /// The registry under which the verdicts hold.
    pub registry: Arc<Registry>,
    pub sensor: SensorId,
    pub readings: Vec<Reading>,
    /// Whether this is the first chunk of a page, which may have changed the quorum status.
    pub starts_page: bool,
    pub ends_page: bool,
}

/// Like [`PageReader`], but it checks the proof and the records before each chunk, and reads the
/// remainder of the page again if they no longer hold. Each sensor's readings are in index order.
pub struct ChunkReader {
    replica: Arc<Replica>,
    detail: RowDetail,
    max_chunk_readings: usize,
    /// The requested ranges, from those of the present sensor on.
    ranges: VecDeque<SensorRange>,
    /// Each but the first repeats the remainder of a page of the previous one.
    readers: Vec<PageReader>,
    /// The present page. Its readings are in `current` and `remaining`.
    page: Option<Page>,
    current: Option<(SensorRange, std::vec::IntoIter<Reading>)>,
    remaining: VecDeque<Series>,
    /// That of the present sensor, if it has several series.
    merger: Option<IndexMerger>,
    /// The present sensor's last reading that has been returned.
    last_returned: Option<Reading>,
    /// A range that is read again, and the last of its readings that had been returned.
    repeated_parts: Vec<(SensorRange, Reading)>,
}

impl Replica {
    /// Reads `ranges` in their order. Those of one sensor are adjacent and ascend.
    pub fn read_chunks(
        self: &Arc<Self>,
        ranges: impl IntoIterator<Item = SensorRange>,
        detail: RowDetail,
    ) -> ChunkReader {
        let ranges = ranges.into_iter().filter(|own| own.from_ms < own.to_ms);
        let ranges = VecDeque::from_iter(ranges);
        ChunkReader {
            replica: self.clone(),
            detail,
            max_chunk_readings: MAX_CHUNK_READINGS,
            readers: vec![self.read_ranges(ranges.clone(), detail)],
            ranges,
            page: None,
            current: None,
            remaining: VecDeque::new(),
            merger: None,
            last_returned: None,
            repeated_parts: Vec::new(),
        }
    }
}

impl Replica {
    /// Returns a time up to which the ascending `ranges` of one sensor can be divided and read separately,
    /// without changing the order of their readings. An uncertified reading's index need not fit its time.
    pub async fn find_divisible_end_ms(
        self: &Arc<Self>,
        ranges: &[SensorRange],
        detail: RowDetail,
        quorum_status: &mut QuorumStatus,
    ) -> ReplicaResult<u64> {
        let (registry, sensor) = (self.client.get_registry(), ranges[0].sensor);
        let Some(definition) = registry
            .get_sensor(sensor)
            .filter(|_| !detail.needs_stations(&registry, sensor))
        else {
            return Ok(0);
        };
        let uncertified = self
            .collect_uncertified(ranges, detail, quorum_status)
            .await?;
        let Some(end_ms) = uncertified.iter().map(|it| it.timestamp_ms).min() else {
            return Ok(u64::MAX);
        };
        let scan = LimitedScan {
            sensor,
            definition,
            range_ms: 0..end_ms,
            is_descending: true,
            count: 1,
            detail,
        };
        let last = scan
            .collect_readings(self, quorum_status, Reading::is_certified)
            .await?
            .pop();
        let is_ordered = last.is_none_or(|last| uncertified.iter().all(|it| last.index < it.index));
        Ok(if is_ordered { end_ms } else { 0 })
    }
}

impl ChunkReader {
    pub fn with_chunk_size(self, max_chunk_readings: usize) -> Self {
        Self {
            max_chunk_readings,
            ..self
        }
    }

    /// Returns the next chunk, which may be empty, and adds each new page to `quorum_status`.
    pub async fn read_chunk(
        &mut self,
        quorum_status: &mut QuorumStatus,
    ) -> ReplicaResult<Option<Chunk>> {
        // The verdicts of a page that has just been read are fresh.
        let (mut starts_page, mut is_fresh) = (false, false);
        loop {
            let has_readings = self.current.is_some() || !self.remaining.is_empty();
            if has_readings && !is_fresh && !self.is_page_current().await? {
                self.repeat_page();
            }
            is_fresh = true;
            if self.current.is_some() {
                return Ok(self.take_chunk(starts_page));
            } else if let Some(series) = self.remaining.pop_front() {
                is_fresh = !self.start_sensor(series.get_range(), quorum_status).await?;
                starts_page |= !is_fresh;
                self.start_series(series);
            } else if let Some(reader) = self.readers.last_mut() {
                self.page = reader.read_page(quorum_status).await?;
                match &mut self.page {
                    Some(page) => self
                        .remaining
                        .extend(page.series.iter_mut().map(take_readings)),
                    None => drop(self.readers.pop()),
                }
                starts_page = true;
            } else {
                return Ok(None);
            }
        }
    }

    /// Starts to read the remainder of the page again.
    fn repeat_page(&mut self) {
        let current = self.current.take().map(|(range, _)| range);
        if let Some(range) = current {
            (self.repeated_parts).extend(self.last_returned.clone().map(|last| (range, last)));
            (self.merger.iter_mut()).for_each(|merger| merger.rewind(self.last_returned.clone()));
        }
        let later = self.remaining.drain(..).map(|series| series.get_range());
        let reader = (self.replica).read_ranges(current.into_iter().chain(later), self.detail);
        self.readers.push(reader);
    }

    /// Collects the uncertified readings of the sensor of `range`, if that is the first of several series.
    /// Returns whether it did.
    async fn start_sensor(
        &mut self,
        range: SensorRange,
        quorum_status: &mut QuorumStatus,
    ) -> ReplicaResult<bool> {
        while (self.ranges.pop_front_if(|own| own.sensor != range.sensor)).is_some() {
            (self.merger, self.last_returned) = (None, None);
            self.repeated_parts.clear();
        }
        let ranges = (self.ranges.iter().copied()).take_while(|own| own.sensor == range.sensor);
        let ranges = Vec::from_iter(ranges);
        if self.merger.is_some() || ranges == [range] {
            return Ok(false);
        }
        let readings = (self.replica).collect_uncertified(&ranges, self.detail, quorum_status);
        let merger = self.merger.insert(IndexMerger::new(readings.await?));
        merger.rewind(self.last_returned.clone());
        Ok(true)
    }

    async fn is_page_current(&mut self) -> ReplicaResult<bool> {
        let Some(page) = self.page.as_mut().filter(|page| page.has_quorum) else {
            return Ok(true);
        };
        let proof = self.replica.get_cell(page.cell)?.wait_for_proof().await;
        let registry = self.replica.client.get_registry();
        let is_current = proof.is_some() && page.has_same_records(&registry);
        if is_current {
            // The next comparison is then one of pointers.
            page.registry = registry;
        }
        Ok(is_current)
    }

    fn start_series(&mut self, mut series: Series) {
        for (range, last) in &self.repeated_parts {
            series.readings.retain(|reading| {
                !range.contains(reading.timestamp_ms)
                    || reading.as_reading_ref() > last.as_reading_ref()
            });
        }
        if let Some((merger, page)) = self.merger.as_mut().zip(self.page.as_ref()) {
            let ranges = self.ranges.iter();
            let last = ranges.take_while(|own| own.sensor == series.sensor).last();
            let is_last = last.is_none_or(|last| last.to_ms <= series.to_ms);
            let (registry, as_of_ms) = page.get_verdict_inputs();
            merger.merge_series(&mut series, (&registry, as_of_ms), is_last);
        }
        self.current = Some((series.get_range(), series.readings.into_iter()));
    }

    fn take_chunk(&mut self, starts_page: bool) -> Option<Chunk> {
        let (range, remaining) = self.current.as_mut()?;
        let (range, readings) = (
            *range,
            Vec::from_iter(remaining.take(self.max_chunk_readings)),
        );
        (self.current).take_if(|(_, remaining)| remaining.as_slice().is_empty());
        self.last_returned = readings.last().cloned().or(self.last_returned.take());
        Some(Chunk {
            registry: self.page.as_ref()?.registry.clone(),
            sensor: range.sensor,
            readings,
            starts_page,
            ends_page: self.current.is_none() && self.remaining.is_empty(),
        })
    }
}

/// Returns `series`, which keeps only its range.
fn take_readings(series: &mut Series) -> Series {
    Series {
        readings: std::mem::take(&mut series.readings),
        ..*series
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{SENSOR, START_MS};
    use pastnet_evidence::{ReadingFacts, Verdict, VerdictContext};

    use super::*;
    use crate::read::tests::{create_cell, create_proof, create_replica};
    use crate::series::tests::create_facts;

    #[tokio::test(flavor = "multi_thread")]
    async fn uncertified_readings_are_in_index_order_across_pages_and_a_repeated_page() {
        const COUNT: u32 = 120_000;
        let directory = tempfile::tempdir().unwrap();
        let cell = create_cell(directory.path());
        let get_time_ms = |index: u32| START_MS + 1000 * u64::from(index);
        let end_ms = get_time_ms(COUNT);
        (cell.status).send_modify(|status| status.proof = Some(create_proof(end_ms)));
        let create_forgery = |(index, time_index)| ReadingFacts {
            is_refuted: true,
            ..create_facts(index, get_time_ms(time_index) + 1, 1)
        };
        let forgeries = [
            (5, 110_000),
            (40_000, 70_000),
            (100_000, 9),
            (2 * COUNT, 60_000),
        ];
        let genuine = (0..COUNT).map(|index| create_facts(index, get_time_ms(index), 2));
        let mut facts = Vec::from_iter(genuine.chain(forgeries.map(create_forgery)));
        let context = VerdictContext::new(&cell.apply_records(), SENSOR, end_ms);
        {
            let mut state = cell.lock_state();
            let series = state.edit_series(SENSOR).unwrap();
            series.acknowledge_dependencies(end_ms);
            let all = Vec::from_iter(&facts);
            series.apply_update((end_ms, &context), (&(0..end_ms), None), &all, &[]);
        }
        cell.store_series(&[SENSOR]);
        let replica = create_replica(cell, directory.path());
        let range = SensorRange::new(SENSOR, 0, end_ms);
        let mut chunks = replica.read_chunks([range], RowDetail::DefaultRows);
        let (mut quorum_status, mut rows, mut page_count) =
            (QuorumStatus::default(), Vec::new(), 0);
        while let Some(chunk) = chunks.read_chunk(&mut quorum_status).await.unwrap() {
            page_count += usize::from(chunk.ends_page);
            rows.extend(
                (chunk.readings.iter()).map(|row| (row.index, row.timestamp_ms, row.verdict)),
            );
            if rows.len() == 3 * MAX_CHUNK_READINGS {
                chunks.repeat_page();
            }
        }
        facts.sort_by_key(|facts| (facts.index, facts.timestamp_ms));
        let get_row = |facts: &ReadingFacts| match facts.is_refuted {
            true => (facts.index, facts.timestamp_ms, Verdict::Conflict),
            false => (facts.index, facts.timestamp_ms, Verdict::Verified),
        };
        assert!(page_count >= 3 && rows == Vec::from_iter(facts.iter().map(get_row)));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_reading_that_is_certified_between_its_page_and_the_first_pass_is_returned() {
        let directory = tempfile::tempdir().unwrap();
        let cell = create_cell(directory.path());
        let get_time_ms = |index: u32| START_MS + 1000 * u64::from(index);
        let (boundary_ms, end_ms) = (get_time_ms(2), get_time_ms(3));
        (cell.status).send_modify(|status| status.proof = Some(create_proof(end_ms)));
        let context = VerdictContext::new(&cell.apply_records(), SENSOR, end_ms);
        let deliver_readings = |states: [u8; 3]| {
            let facts = [0, 1, 2]
                .map(|index| create_facts(index, get_time_ms(index), states[index as usize]));
            let (mut state, range_ms) = (cell.lock_state(), 0..end_ms);
            let series = state.edit_series(SENSOR).unwrap();
            series.acknowledge_dependencies(end_ms);
            series.apply_update(
                (end_ms, &context),
                (&range_ms, None),
                &facts.each_ref(),
                std::slice::from_ref(&range_ms),
            );
        };
        let ranges = [(0, boundary_ms), (boundary_ms, end_ms)]
            .map(|(from_ms, to_ms)| SensorRange::new(SENSOR, from_ms, to_ms));
        let replica = create_replica(cell.clone(), directory.path());
        let mut chunks = replica.read_chunks(ranges, RowDetail::DefaultRows);
        let (mut quorum_status, mut indices) = (QuorumStatus::default(), Vec::new());
        deliver_readings([2, 1, 2]);
        let page = chunks.readers[0].read_page(&mut quorum_status).await;
        let series = &mut chunks.page.insert(page.unwrap().unwrap()).series;
        (chunks.remaining).extend(series.iter_mut().map(take_readings));
        deliver_readings([2, 2, 2]);
        while let Some(chunk) = chunks.read_chunk(&mut quorum_status).await.unwrap() {
            indices.extend(chunk.readings.iter().map(|reading| reading.index));
        }
        assert_eq!(indices, [0, 1, 2]);
    }
}
