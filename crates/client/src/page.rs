//! What a read asks for and what it returns.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use pastnet_evidence::read::{SensorRange, Summary};
use pastnet_evidence::{Reading, Registry, StatementKind, VerifiedExcerpt};
use pastnet_protocol::{CellId, SensorId, StationId};
use pastnet_rows::RowWriter;

/// The readings of `sensors` with `from_ms <= timestamp_ms < to_ms`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// In any order; repeats are ignored.
    pub sensors: Vec<SensorId>,
    pub from_ms: u64,
    pub to_ms: u64,
    /// Whether pages include [`Page::evidence`].
    pub keep_evidence: bool,
    /// Whether each sensor's readings are in index order across pages; see [`crate::IndexMerger`]. A page can
    /// then have uncertified readings from outside its range. Ignored with `keep_evidence`.
    pub is_index_ordered: bool,
    /// Whether only the readings that a slot lists without a certificate are read, with their facts. No
    /// evidence is fetched, so one of them can have a certificate or be refuted although it does not say so.
    pub is_uncertified_only: bool,
    /// The sensors that have their own range instead of `from_ms..to_ms`.
    pub sensor_ranges_ms: Arc<BTreeMap<SensorId, Range<u64>>>,
}

impl Query {
    pub fn new(sensors: Vec<SensorId>, from_ms: u64, to_ms: u64) -> Self {
        Self {
            sensors,
            from_ms,
            to_ms,
            keep_evidence: false,
            is_index_ordered: false,
            is_uncertified_only: false,
            sensor_ranges_ms: Arc::default(),
        }
    }

    /// Returns the query of one range of each sensor.
    pub fn from_ranges(ranges_ms: BTreeMap<SensorId, Range<u64>>) -> Self {
        let query = Self::new(ranges_ms.keys().copied().collect(), 0, 0);
        Self {
            sensor_ranges_ms: ranges_ms.into(),
            ..query
        }
    }

    /// Returns this query with [`Self::is_index_ordered`] set.
    pub fn with_index_order(self) -> Self {
        Self {
            is_index_ordered: true,
            ..self
        }
    }

    /// Returns one query for each cell that has a selected sensor.
    pub(crate) fn split_by_cell(&self) -> BTreeMap<CellId, Self> {
        let mut queries = BTreeMap::new();
        for &sensor in &self.sensors {
            let query = queries.entry(sensor.cell()).or_insert_with(|| Self {
                sensors: Vec::new(),
                sensor_ranges_ms: self.sensor_ranges_ms.clone(),
                ..*self
            });
            query.sensors.push(sensor);
        }
        queries
    }

    pub(crate) fn get_range_ms(&self, sensor: SensorId) -> Range<u64> {
        let range_ms = self.sensor_ranges_ms.get(&sensor).cloned();
        range_ms.unwrap_or(self.from_ms..self.to_ms)
    }

    /// Returns the ranges of the sensors of `cell`, ascending.
    pub(crate) fn list_ranges(&self, cell: CellId) -> Vec<SensorRange> {
        let sensors = self.sensors.iter().filter(|sensor| sensor.cell() == cell);
        let mut ranges: Vec<_> = sensors
            .map(|&sensor| {
                let Range { start, end } = self.get_range_ms(sensor);
                SensorRange {
                    sensor,
                    from_ms: start,
                    to_ms: end.max(start),
                }
            })
            .collect();
        ranges.sort_unstable();
        ranges.dedup();
        ranges
    }
}

/// Consecutive ranges of a query, with verdicts. The pages of a query ascend by sensor and time.
#[derive(Clone, Debug)]
pub struct Page {
    pub cell: CellId,
    /// The registry under which the verdicts hold.
    pub registry: Arc<Registry>,
    /// If false, every verdict is `pending` and readings may be missing.
    pub has_quorum: bool,
    /// The time as of which a quorum attests the page's completeness, or 0 without a quorum.
    pub as_of_ms: u64,
    /// Whether `as_of_ms` precedes the page's end only because a station of the quorum has a wrong clock.
    pub is_as_of_lagging: bool,
    pub series: Vec<Series>,
    /// Present if the query had `keep_evidence` and the page has a quorum.
    pub evidence: Option<PageEvidence>,
}

/// All readings of one sensor with `from_ms <= timestamp_ms < to_ms`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Series {
    pub sensor: SensorId,
    pub from_ms: u64,
    pub to_ms: u64,
    /// In index order, including the blocks that only close witness windows.
    pub readings: Vec<Reading>,
}

impl Series {
    pub fn get_range(&self) -> SensorRange {
        SensorRange {
            sensor: self.sensor,
            from_ms: self.from_ms,
            to_ms: self.to_ms,
        }
    }
}

/// The signed material from which a page's verdicts follow.
#[derive(Clone, Debug)]
pub struct PageEvidence {
    /// The summaries that counted, from distinct slots. Each has an entry with exactly the range of
    /// each of the page's series, and possibly entries for later sensors of the query.
    pub summaries: Vec<Summary>,
    /// Ascending by sensor.
    pub excerpts: Vec<VerifiedExcerpt>,
}

/// One station's signature over a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Vouch {
    pub station: StationId,
    pub kind: StatementKind,
    /// In testimony, the station's own receive time; in a seal, that of the certificate.
    pub received_s: u32,
    /// The Unix hour of the signing key.
    pub key_period: u32,
}

impl Page {
    /// Returns what [`crate::IndexMerger::merge_series`] needs of this page.
    pub fn get_verdict_inputs(&self) -> (Arc<Registry>, Option<u64>) {
        (
            self.registry.clone(),
            self.has_quorum.then_some(self.as_of_ms),
        )
    }

    /// Returns whether `registry` has the same records as this page's, of those that affect its rows.
    pub fn has_same_records(&self, registry: &Arc<Registry>) -> bool {
        let sensors = Vec::from_iter(self.series.iter().map(|series| series.sensor));
        let list_ids = |registry: &Registry| registry.list_relevant_record_ids(self.cell, &sensors);
        Arc::ptr_eq(&self.registry, registry) || list_ids(&self.registry) == list_ids(registry)
    }

    /// Fails if a wrong clock would cut a total of this page short.
    pub fn check_as_of_time(&self) -> Result<(), String> {
        match self.is_as_of_lagging {
            true => Err(format!(
                "the quorum of cell {} attests its readings only until {}, because it needs a station with an \
                 unconfirmed clock; see `pastnet status`",
                self.cell.0,
                crate::rows::format_timestamp(self.as_of_ms)
            )),
            false => Ok(()),
        }
    }

    /// Writes the rows of all series, and passes them on to the writer's output.
    pub fn write_rows<W: Write + Send>(&self, writer: &mut RowWriter<W>) -> io::Result<()> {
        for series in &self.series {
            writer.write_readings(&self.registry, series.sensor, &series.readings)?;
        }
        writer.flush()
    }

    /// Returns, by station, the valid signatures over `reading`; none without [`Self::evidence`].
    pub fn list_vouches(&self, sensor: SensorId, reading: &Reading) -> Vec<Vouch> {
        let excerpts = self.evidence.iter().flat_map(|evidence| &evidence.excerpts);
        let mut vouches = Vec::new();
        for excerpt in excerpts.filter(|excerpt| excerpt.get_sensor() == Some(sensor)) {
            let statement = &excerpt.statement;
            let mut readings = excerpt.list_readings();
            let Some((_, received_s)) =
                readings.find(|(signed, _)| *signed == reading.as_reading_ref())
            else {
                continue;
            };
            for signature in &excerpt.signatures {
                if (self.registry.get_excerpt_tenure(excerpt, signature)).is_some() {
                    vouches.push(Vouch {
                        station: signature.station,
                        kind: statement.kind,
                        received_s,
                        key_period: signature.period,
                    });
                }
            }
        }
        vouches.sort_unstable();
        vouches.dedup_by_key(|vouch| (vouch.station, vouch.kind));
        vouches
    }
}
