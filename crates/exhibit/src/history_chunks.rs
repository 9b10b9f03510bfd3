//! The chunks of a query whose old time comes from an archive.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::BoxStream;
use pastnet_client::{Chunk, ChunkStream, Client, ClientError, Query};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;

use crate::ArchivedHistory;
use crate::proven_runs::RangePart;

/// Small enough that a slow consumer gets no outdated verdict.
const MAX_CHUNK_READINGS: usize = 128;
/// A running query applies a declaration within this time of its acknowledgement.
const MAX_RECORD_AGE: Duration = Duration::from_secs(5);

/// The sensor that is being read from the archive.
struct ArchivedSensor {
    /// The records under which its parts are proven.
    registry: Arc<Registry>,
    parts: BoxStream<'static, RangePart>,
    /// What no chunk has covered yet.
    remaining: SensorRange,
    /// The rest of the present part, if that is proven, and its end.
    readings: VecDeque<Reading>,
    part_end_ms: u64,
    /// The as-of time of the last quorum that had those records, and when it must be asked again.
    confirmation: Option<(u64, Instant)>,
}

/// Like [`ChunkStream`], with the same rows. The stations give what `history` does not prove.
pub struct HistoryChunks {
    client: Client,
    history: Option<ArchivedHistory>,
    /// Its sensors are those that have not been started, ascending.
    query: Query,
    sensor: Option<ArchivedSensor>,
    station_chunks: Option<ChunkStream>,
}

impl HistoryChunks {
    /// `history` must be absent if the caller shows the rows that verified readings refute.
    pub fn new(client: Client, history: Option<ArchivedHistory>, mut query: Query) -> Self {
        query.sensors.sort_unstable();
        query.sensors.dedup();
        Self {
            client,
            history,
            query,
            sensor: None,
            station_chunks: None,
        }
    }

    /// Returns the next chunk or error, or `None` at the end. Chunks can follow an error.
    pub async fn next(&mut self) -> Option<Result<Chunk, ClientError>> {
        loop {
            if let Some(chunks) = &mut self.station_chunks {
                match chunks.next().await {
                    None => self.station_chunks = None,
                    result => return result,
                }
            } else if let Some(mut sensor) = self.sensor.take() {
                let unproven = if sensor.readings.is_empty() {
                    sensor.remaining.from_ms = sensor.part_end_ms;
                    match sensor.parts.next().await {
                        Some(RangePart::Proven(range, readings)) => {
                            (sensor.readings, sensor.part_end_ms) = (readings.into(), range.to_ms);
                            self.sensor = Some(sensor);
                            continue;
                        }
                        Some(RangePart::Unproven(range)) => {
                            sensor.part_end_ms = range.to_ms;
                            self.sensor = Some(sensor);
                            range
                        }
                        None => continue,
                    }
                } else if let Some(as_of_ms) = sensor.confirm_records(&self.client).await {
                    let chunk = sensor.take_chunk(as_of_ms);
                    self.sensor = Some(sensor);
                    return Some(Ok(chunk));
                } else {
                    sensor.remaining
                };
                let query = Query::new(vec![unproven.sensor], unproven.from_ms, unproven.to_ms);
                self.station_chunks = Some(self.client.read_chunks(query));
            } else {
                self.query.sensors.first()?;
                self.start_sensors().await;
            }
        }
    }

    /// Starts the next sensor from the archive, or else all up to the next such sensor from the stations.
    async fn start_sensors(&mut self) {
        let (registry, query) = (self.client.get_registry(), &mut self.query);
        let mut count = 0;
        for &sensor in &query.sensors {
            if is_archived(self.history.as_ref(), &registry, sensor).await {
                break;
            }
            count += 1;
        }
        if let (0, Some(history)) = (count, &self.history) {
            let range = SensorRange::new(query.sensors.remove(0), query.from_ms, query.to_ms);
            self.sensor = Some(ArchivedSensor {
                parts: history.split_range(registry.clone(), range).await,
                registry,
                remaining: range,
                readings: VecDeque::new(),
                part_end_ms: range.from_ms,
                confirmation: None,
            });
        } else {
            let sensors = query.sensors.drain(..count).collect();
            let query = Query::new(sensors, query.from_ms, query.to_ms);
            self.station_chunks = Some(self.client.read_chunks(query));
        }
    }
}

/// A declared sensor's rows include the uncertified readings that a run refutes, which only the stations list.
async fn is_archived(
    history: Option<&ArchivedHistory>,
    registry: &Registry,
    sensor: SensorId,
) -> bool {
    match history {
        Some(history) if registry.get_compromise_time_ms(sensor).is_none() => {
            history.has_months(sensor.cell()).await
        }
        _ => false,
    }
}

impl ArchivedSensor {
    /// Returns the as-of time of a fresh quorum with the same records, or `None` if there is none.
    async fn confirm_records(&mut self, client: &Client) -> Option<u64> {
        if self
            .confirmation
            .is_none_or(|(_, expires_at)| Instant::now() >= expires_at)
        {
            let (started_at, query) = (
                Instant::now(),
                Query::new(vec![self.remaining.sensor], 0, 0),
            );
            let page = client.read(query).next().await?.ok()?;
            let max_age = Duration::from_millis(client.get_options().max_summary_age_ms);
            // The records are younger than the read. Half of the age is left for the consumer of a chunk.
            let expires_at = (Instant::now() + MAX_RECORD_AGE.saturating_sub(max_age))
                .max(started_at + MAX_RECORD_AGE / 2);
            self.confirmation = (page.has_quorum && page.has_same_records(&self.registry))
                .then_some((page.as_of_ms, expires_at));
        }
        Some(self.confirmation?.0)
    }

    /// A chunk ends between two timestamps, so that the stations can continue after it.
    fn take_chunk(&mut self, as_of_ms: u64) -> Chunk {
        let last_ms = self.readings[MAX_CHUNK_READINGS.min(self.readings.len()) - 1].timestamp_ms;
        let count = (self.readings.iter())
            .take_while(|it| it.timestamp_ms <= last_ms)
            .count();
        self.remaining.from_ms = last_ms + 1;
        Chunk {
            registry: self.registry.clone(),
            as_of_ms,
            sensor: self.remaining.sensor,
            readings: self.readings.drain(..count).collect(),
            to_ms: None,
        }
    }
}
