//! Yields readings in small chunks, whose verdicts stay fresh however slowly a client takes them.

use std::collections::VecDeque;
use std::sync::Arc;

use pastnet_client::Page;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;

use crate::attestation::Attestation;
use crate::error::ReplicaResult;
use crate::read::PageReader;
use crate::{Detail, Replica};

const MAX_CHUNK_READINGS: usize = 128;

/// Consecutive readings of one sensor.
pub struct Chunk {
    /// The registry under which the verdicts hold.
    pub registry: Arc<Registry>,
    pub sensor: SensorId,
    pub readings: Vec<Reading>,
    /// Whether this is the first chunk of a page, which may have changed the attestation.
    pub starts_page: bool,
    pub ends_page: bool,
}

/// A range, and the last of its readings that has been returned.
type ReturnedPart = (SensorRange, Reading);

/// Like [`PageReader`], but it checks the proof and the records before each chunk, and reads the
/// remainder of the page again if they no longer hold.
pub struct ChunkReader {
    replica: Arc<Replica>,
    detail: Detail,
    /// Each but the first repeats the remainder of a page of the previous one.
    readers: Vec<(PageReader, Option<ReturnedPart>)>,
    /// The present page. Its readings are in `remaining`.
    page: Option<Page>,
    remaining: VecDeque<(SensorRange, std::vec::IntoIter<Reading>)>,
    last_returned: Option<ReturnedPart>,
}

impl Replica {
    /// Reads `ranges` in their order.
    pub fn read_chunks(
        self: &Arc<Self>,
        ranges: impl IntoIterator<Item = SensorRange>,
        detail: Detail,
    ) -> ChunkReader {
        ChunkReader {
            replica: self.clone(),
            detail,
            readers: vec![(self.read_ranges(ranges, detail), None)],
            page: None,
            remaining: VecDeque::new(),
            last_returned: None,
        }
    }
}

impl ChunkReader {
    /// Returns the next chunk, which may be empty, and adds each new page to `attestation`.
    pub async fn read_chunk(
        &mut self,
        attestation: &mut Attestation,
    ) -> ReplicaResult<Option<Chunk>> {
        if !self.remaining.is_empty() && !self.is_page_current().await? {
            let ranges = self.remaining.drain(..).map(|(range, _)| range);
            let reader = self.replica.read_ranges(ranges, self.detail);
            self.readers.push((reader, self.last_returned.take()));
        }
        let starts_page = self.remaining.is_empty();
        while self.remaining.is_empty() {
            let Some((reader, _)) = self.readers.last_mut() else {
                return Ok(None);
            };
            match reader.read_page(attestation).await? {
                Some(page) => self.start_page(page),
                None => drop(self.readers.pop()),
            }
        }
        Ok(self.take_chunk(starts_page))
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

    fn start_page(&mut self, mut page: Page) {
        for series in &mut page.series {
            let (sensor, mut readings) = (series.sensor, std::mem::take(&mut series.readings));
            let parts = self.readers.iter().filter_map(|(_, part)| part.as_ref());
            for (range, last) in parts.filter(|(range, _)| range.sensor == sensor) {
                readings.retain(|reading| {
                    !range.contains(reading.timestamp_ms)
                        || reading.as_reading_ref() > last.as_reading_ref()
                });
            }
            (self.remaining).push_back((series.get_range(), readings.into_iter()));
        }
        self.page = Some(page);
    }

    fn take_chunk(&mut self, starts_page: bool) -> Option<Chunk> {
        let (range, remaining) = self.remaining.front_mut()?;
        let (range, readings) = (*range, Vec::from_iter(remaining.take(MAX_CHUNK_READINGS)));
        (self.remaining).pop_front_if(|(_, remaining)| remaining.as_slice().is_empty());
        self.last_returned = readings.last().map(|last| (range, last.clone()));
        Some(Chunk {
            registry: self.page.as_ref()?.registry.clone(),
            sensor: range.sensor,
            readings,
            starts_page,
            ends_page: self.remaining.is_empty(),
        })
    }
}
