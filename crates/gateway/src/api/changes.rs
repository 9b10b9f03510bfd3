//! A resumable feed of new and changed rows, and of declarations.
//!
//! The cursor has a state of its own for each cell, and a response has only what the replica holds. No
//! cell therefore holds up another, and no request reads from the stations.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::http::header;
use axum::response::IntoResponse;
use futures::future::{join_all, select_ok};
use pastnet_client::rows::{Format, format_timestamp};
use pastnet_evidence::{Reading, Record, SeriesEffect, Verdict};
use pastnet_protocol::{CellId, SensorId};
use pastnet_replica::{
    Attestation, Cell, ChangedRange, Mark, SensorChanges, Snapshot, VerdictSet, create_range,
    get_proof_rank,
};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;
use utoipa::{IntoParams, ToSchema};

use super::declarations::{Declaration, describe_declarations};
use super::documentation::Row;
use super::exhibit::{TimeZoneParameter, take_time_zone};
use super::readings::{AllRowsParameter, RowOptions};
use super::selection::{RowSelection, SensorFilter};
use crate::attestation::format_attestation_headers;
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{
    Parameters, Parsed, Time, VerdictParameters, decode_cursor, encode_cursor,
};
use crate::streaming::send_buffered_body;
use crate::view::{ScopedWriter, View};

/// A response has about this many readings and ranges, shared among the cells.
const TARGET_READING_COUNT: usize = 100_000;
const MIN_CELL_READING_COUNT: usize = 2000;
/// Paces a client whose response has `has_more` and no row, because the replica is still reading.
const EMPTY_RESPONSE_DELAY: Duration = Duration::from_millis(250);
/// Cursors of earlier releases start with one or two `~`, with `.` or with a letter.
const CURSOR_PREFIX: &str = "~~~";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct FeedParameters {
    /// Only readings from this time on. The cursor keeps it. `now` starts a feed of live data.
    #[param(value_type = Option<String>, example = "now")]
    from: Option<Parsed<Time>>,
    /// From the previous response of any gateway, which had the same other parameters.
    cursor: Option<String>,
    /// Lets `updated` name the rows that a declaration taints, instead of sending each of them again.
    #[param(value_type = Option<bool>)]
    #[serde(default)]
    changed_ranges: Parsed<bool>,
}

#[derive(Default, Serialize, ToSchema)]
struct Changes {
    cursor: String,
    /// Whether to ask again at once.
    has_more: bool,
    /// The earliest time in `cells`.
    #[schema(format = DateTime)]
    as_of: Option<String>,
    /// By cell that has a quorum, the time as of which the copy is complete once `has_more` is false.
    cells: BTreeMap<String, String>,
    /// The cells whose changes follow once they have a quorum again.
    cells_without_quorum: Vec<String>,
    /// All declarations that concern the selection, in the first response and whenever they change.
    declarations: Vec<Declaration>,
    /// Whether `declarations` replaces the earlier list, even if it is empty.
    has_new_declarations: bool,
    /// The rows that `all_rows` would add.
    omitted_row_count: u64,
    /// Delete the rows in these ranges before you apply `rows`. Those that still exist are sent again,
    /// unlike the derived rows of a withdrawn rating.
    removed: Vec<RemovedRange>,
    /// Give the rows in these ranges their new verdict, after `removed` and before `rows`. It is empty
    /// without `changed_ranges=true`.
    updated: Vec<UpdatedRange>,
    /// Rows may repeat. Apply them in order, as upserts on (sensor, index, timestamp, variable, value
    /// or else claimed_value). Of several rows with one key, the best proven is the last.
    #[schema(value_type = Vec<Row>)]
    rows: [(); 0],
}

#[derive(Serialize, ToSchema)]
struct RemovedRange {
    sensor: String,
    /// The first timestamp.
    #[schema(format = DateTime)]
    from: String,
    /// The timestamp after the last, or `null` for no end.
    #[schema(format = DateTime)]
    to: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct UpdatedRange {
    sensor: String,
    /// The first timestamp. The range has no end.
    #[schema(format = DateTime)]
    from: String,
    verdict: &'static str,
    reason: Option<&'static str>,
}

#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    from_ms: u64,
    /// Of the declarations that the client has.
    declarations_digest: Option<[u8; 8]>,
    /// Of the former names whose rows the client has removed, if there are any.
    former_names_digest: Option<[u8; 8]>,
    cells: BTreeMap<CellId, CellCursor>,
    /// The ranges that the client lacks because it has applied the removal of another sensor with the same name.
    lost_ranges_ms: BTreeMap<SensorId, Range<u64>>,
    /// The cells whose copy was complete after the previous response.
    complete_cells: BTreeSet<CellId>,
}

/// The client has the rows of `copied`, and of `batch` those before its sensor and time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct CellCursor {
    copied: Option<Version>,
    batch: Option<(Version, (SensorId, u64))>,
}

/// A state of the selected rows of one cell.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Version {
    mark: Mark,
    /// The sensors from this number on did not exist.
    next_sensor_number: u32,
    /// Of the selected sensors, or `None` if those that may have entered or left the selection must be sent again.
    selection_digest: Option<[u8; 6]>,
}

impl Cursor {
    /// The copy behind a cursor of an earlier release may be wrong, so all its rows are replaced.
    fn parse(text: &str) -> Result<Self, &'static str> {
        if let Some(text) = text.strip_prefix(CURSOR_PREFIX) {
            return decode_cursor(text);
        }
        type Batch = (Option<u64>, SensorId, u64);
        type Release2 = (u64, Option<[u8; 8]>, BTreeMap<CellId, (u64, Option<Batch>)>);
        type Release1 = (
            SensorId,
            u64,
            Option<[u8; 8]>,
            Vec<(u64, u64, Option<[u8; 8]>)>,
        );
        type Release3 = (u64, Option<[u8; 8]>, BTreeMap<CellId, CellCursor>);
        let (from_ms, cells) = if let Some(text) = text.strip_prefix("~~") {
            let Self { from_ms, cells, .. } = decode_cursor(text)?;
            (from_ms, Vec::from_iter(cells.into_keys()))
        } else if let Some(text) = text.strip_prefix('~') {
            let (from_ms, _, cells): Release3 = decode_cursor(text)?;
            (from_ms, Vec::from_iter(cells.into_keys()))
        } else if let Some(text) = text.strip_prefix('.') {
            let (from_ms, _, cells): Release2 = decode_cursor(text)?;
            (from_ms, Vec::from_iter(cells.into_keys()))
        } else {
            (decode_cursor::<Release1>(text)?.1, Vec::new())
        };
        let copied = Some(Version {
            mark: Mark::UNKNOWN,
            next_sensor_number: u32::MAX,
            selection_digest: None,
        });
        let unknown = CellCursor {
            copied,
            batch: None,
        };
        Ok(Self {
            from_ms,
            cells: cells.into_iter().map(|cell| (cell, unknown)).collect(),
            ..Self::default()
        })
    }
}

/// Returns the digest of those of `sensors` whose number is below `next_number`, and of the times at which
/// they are outside the catalog's scope.
fn digest_selection(catalog: &Catalog, sensors: &[SensorId], next_number: u32) -> Option<[u8; 6]> {
    let sensors = &sensors[..sensors.partition_point(|sensor| sensor.number() < next_number)];
    let mut bytes = Vec::new();
    for sensor in sensors {
        bytes.extend(sensor.0.to_be_bytes());
        for hidden_ms in catalog.list_hidden_ranges(*sensor) {
            bytes.extend(
                [hidden_ms.start, hidden_ms.end]
                    .map(u64::to_be_bytes)
                    .as_flattened(),
            );
        }
    }
    blake3::hash(&bytes).as_bytes().first_chunk().copied()
}

/// Returns the name of `sensor`, which may have left the catalog's scope.
fn get_sensor_name(catalog: &Catalog, sensor: SensorId) -> &String {
    let definition = catalog.registry.get_sensor(sensor);
    &definition
        .expect("the feed lists only defined sensors")
        .name
}

fn is_rating(record: &Record) -> bool {
    (record.get_series_entry()).is_some_and(|entry| matches!(entry.effect, SeriesEffect::Rating(_)))
}

/// Orders the `readings` of each index and timestamp, which are adjacent, so that a client's upserts keep the
/// best proven one that has one of `verdicts`. Their rows can have equal keys, because a key has only one
/// value of the payload. A response has all readings of a timestamp or none, so no later one undoes the order.
fn sort_for_upsert(readings: &mut [Reading], verdicts: VerdictSet) {
    let get_position = |reading: &Reading| (reading.index, reading.timestamp_ms);
    for forks in readings.chunk_by_mut(|left, right| get_position(left) == get_position(right)) {
        forks.sort_by_key(|reading| (verdicts.contains(reading.verdict), get_proof_rank(reading)));
    }
}

/// Turns JSON Lines into the elements of a JSON array, each followed by a comma. It keeps the chunks
/// apart, because growing and copying one buffer of many megabytes causes page faults.
#[derive(Default)]
struct ElementChunks(Vec<Vec<u8>>);

impl Write for ElementChunks {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        // JSON Lines has no line break inside a row.
        let convert_byte = |byte: &u8| if *byte == b'\n' { b',' } else { *byte };
        (self.0).extend((!lines.is_empty()).then(|| lines.iter().map(convert_byte).collect()));
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A response in the making.
struct Feed<'a> {
    selection: &'a RowSelection,
    verdicts: VerdictSet,
    has_all_rows: bool,
    /// Whether the client applies [`Changes::updated`], and has every row that it selects after that.
    accepts_updates: bool,
    writer: ScopedWriter<ElementChunks>,
    changes: Changes,
    /// See [`Cursor::lost_ranges_ms`].
    lost_ranges_ms: BTreeMap<SensorId, Range<u64>>,
}

impl Feed<'_> {
    /// Returns the sensors of `cell` from `first_number` on that a record may have moved into the selection or
    /// out of it, or whose rows [`Self::remove_former_names`] removes.
    fn list_moved_sensors(&self, cell: CellId, first_number: u32) -> BTreeSet<SensorId> {
        let Catalog {
            registry,
            former_names,
            ..
        } = &*self.selection.catalog;
        let numbers = first_number..registry.get_sensor_count(cell);
        if numbers.is_empty() {
            return BTreeSet::new();
        }
        let has_variable = !self.selection.series.variables.is_empty();
        let removed_names = BTreeSet::from_iter(former_names.values().flatten());
        let is_moved = |sensor: &SensorId| {
            registry.get_sensor(*sensor).is_some_and(|definition| {
                removed_names.contains(&definition.name)
                    || former_names.contains_key(sensor)
                    || !registry.list_amendments(*sensor).is_empty()
                    || has_variable
                        && (registry.list_series_history(*sensor).into_iter()).any(is_rating)
            })
        };
        numbers
            .map(|number| SensorId::new(cell, number))
            .filter(|sensor| self.selection.catalog.was_assigned(*sensor) && is_moved(sensor))
            .collect()
    }

    /// Removes the rows of the sensors whose definitions no longer apply, unless `cursor` has done so.
    fn remove_former_names(&mut self, cells: &[Arc<Cell>], cursor: &mut Cursor) -> ApiResult<()> {
        let former_names = &self.selection.catalog.former_names;
        let digest = match former_names.is_empty() {
            true => None,
            false => {
                let bytes = postcard::to_stdvec(former_names).map_err(ApiError::internal)?;
                blake3::hash(&bytes).as_bytes().first_chunk().copied()
            }
        };
        if cursor.former_names_digest == digest {
            return Ok(());
        }
        // Another gateway could miss a revocation that `q` slots have yet to name.
        let is_unsettled =
            |cell: &Arc<Cell>| cell.get_fresh_proof().is_some() && cell.is_writing_back();
        if cells.iter().any(is_unsettled) {
            self.changes.has_more = true;
            return Ok(());
        }
        cursor.former_names_digest = digest;
        let copied_names =
            (former_names.iter()).filter(|(sensor, _)| cursor.cells.contains_key(&sensor.cell()));
        for name in BTreeSet::from_iter(copied_names.flat_map(|(_, names)| names)) {
            self.changes.removed.push(RemovedRange {
                sensor: name.clone(),
                from: format_timestamp(cursor.from_ms),
                to: None,
            });
        }
        // A sensor of any cell can have one of the names now.
        for CellCursor { copied, batch } in cursor.cells.values_mut() {
            for version in copied
                .iter_mut()
                .chain(batch.iter_mut().map(|(version, _)| version))
            {
                version.selection_digest = None;
            }
        }
        Ok(())
    }

    /// Adds about `max_count` of the rows that `cursor` lacks of `sensors`, which are the selected ones
    /// of a cell. Returns the time as of which the copy is then complete, or `None` if more follow.
    /// With `may_pause`, it adds nothing to a copy that another process has completed.
    fn add_cell_rows(
        &mut self,
        (snapshot, cell): (&Snapshot<'_>, CellId),
        sensors: &[SensorId],
        cursor: &mut CellCursor,
        (max_count, may_pause): (usize, bool),
    ) -> ApiResult<Option<u64>> {
        let (catalog, from_ms) = (&*self.selection.catalog, self.selection.range_ms.start);
        let next_sensor_number = catalog.get_next_sensor_number(cell);
        let has_same_sensors = |version: &Version| {
            version.selection_digest
                == digest_selection(catalog, sensors, version.next_sensor_number)
        };
        if let Some(copied) = cursor.copied.filter(|_| may_pause)
            && copied.mark.is_foreign()
            && has_same_sensors(&copied)
        {
            return Ok(Some(copied.mark.as_of_ms));
        }
        let moved_sensors = match &cursor.copied {
            // The batch behind `copied` can have sent rows of sensors that were added while it lasted.
            Some(copied) if has_same_sensors(copied) => {
                self.list_moved_sensors(cell, copied.next_sensor_number)
            }
            Some(_) => self.list_moved_sensors(cell, 0),
            None => BTreeSet::new(),
        };
        // Another gateway could miss a record that `q` slots have yet to name, and would never undo its effect.
        if !snapshot.are_records_acknowledged(|sensor| {
            sensors.binary_search(sensor).is_ok() || moved_sensors.contains(sensor)
        }) {
            return Ok(None);
        }
        let mut mark = snapshot.create_mark(sensors, from_ms);
        if self.has_all_rows {
            mark.as_of_ms = mark.as_of_ms.min(snapshot.get_omitted_rows_as_of_ms());
        }
        let current = Version {
            mark,
            next_sensor_number,
            selection_digest: digest_selection(catalog, sensors, next_sensor_number),
        };
        let is_resumed = cursor.batch.is_some();
        let (mut version, resume) = cursor.batch.take().unwrap_or((current, (SensorId(0), 0)));
        if !has_same_sensors(&version) {
            version.selection_digest = None;
        }
        if version.mark.is_foreign() {
            version.mark = version.mark.merge(&current.mark);
        }
        let mut candidates = match &cursor.copied {
            Some(copied) => {
                let (copied_sensors, new_sensors) = sensors.split_at(
                    sensors.partition_point(|sensor| sensor.number() < copied.next_sensor_number),
                );
                let mut changed = snapshot.list_changed_sensors(copied_sensors, &copied.mark);
                changed.extend(new_sensors.iter().chain(&moved_sensors));
                changed
            }
            None => sensors.to_vec(),
        };
        candidates.retain(|sensor| *sensor >= resume.0);
        candidates.sort_unstable();
        candidates.dedup();
        let mut count = 0;
        'sensors: for sensor in candidates {
            let from_ms = if sensor == resume.0 {
                from_ms.max(resume.1)
            } else {
                from_ms
            };
            let is_moved = moved_sensors.contains(&sensor);
            let mut changes = match cursor
                .copied
                .filter(|copied| !is_moved && sensor.number() < copied.next_sensor_number)
            {
                Some(copied) => {
                    let name = &self.selection.catalog.get_sensor(sensor).name;
                    // An update, like a removal, applies to every sensor with that name.
                    let accepts_taint = self.accepts_updates
                        && catalog
                            .list_named_sensors(name)
                            .into_iter()
                            .all(|other| other == sensor);
                    snapshot.list_changes((sensor, from_ms), &copied.mark, accepts_taint)
                }
                None => SensorChanges {
                    ranges: vec![ChangedRange {
                        range_ms: from_ms..u64::MAX,
                        has_removal: is_moved,
                    }],
                    tainted_from_ms: None,
                },
            };
            if sensors.binary_search(&sensor).is_ok() {
                let hidden_ms = catalog.list_hidden_ranges(sensor);
                for range_ms in hidden_ms.iter().filter(|it| is_moved && from_ms < it.end) {
                    self.add_removal(sensor, &(range_ms.start.max(from_ms)..range_ms.end));
                }
                let parts = changes.ranges.iter().flat_map(
                    |&ChangedRange {
                         ref range_ms,
                         has_removal,
                     }| {
                        (hidden_ms.gaps(range_ms)).map(move |range_ms| ChangedRange {
                            range_ms,
                            has_removal,
                        })
                    },
                );
                changes.ranges = parts.collect();
                (changes.tainted_from_ms)
                    .take_if(|from_ms| !catalog.has_rows_from(sensor, *from_ms));
            }
            (self.changes.updated).extend(changes.tainted_from_ms.map(|from_ms| UpdatedRange {
                sensor: self.selection.catalog.get_sensor(sensor).name.clone(),
                from: format_timestamp(from_ms),
                verdict: Verdict::AfterCompromise.name(),
                reason: Verdict::AfterCompromise.reason(),
            }));
            for ChangedRange {
                mut range_ms,
                has_removal,
            } in changes.ranges
            {
                if is_moved && sensors.binary_search(&sensor).is_err() {
                    self.add_removal(sensor, &range_ms);
                    continue;
                }
                // A client that selects `pending` alone must drop the rows that get a verdict.
                let has_removal = has_removal
                    || cursor.copied.is_some()
                        && self.verdicts != VerdictSet::ALL
                        && self.verdicts.contains(Verdict::AwaitingWitnesses);
                while !range_ms.is_empty() {
                    if count >= max_count {
                        cursor.batch = Some((version, (sensor, range_ms.start)));
                        break 'sensors;
                    }
                    let mut loaded =
                        snapshot.load_range(create_range(sensor, &range_ms), max_count - count);
                    count += loaded.readings.len().max(1);
                    // The client keeps its rows of an unknown part until the replica has read and logged it.
                    let loaded_ms = range_ms.start..loaded.until_ms;
                    for known_ms in loaded.unknown_ms.gaps(&loaded_ms).filter(|_| has_removal) {
                        self.add_removal(sensor, &known_ms);
                    }
                    // A client that ignores `removed` must still learn that a row has lost its verdict.
                    let is_reported = |reading: &Reading| {
                        has_removal && reading.is_certified() && !reading.verdict.is_pending()
                    };
                    (loaded.readings).retain(|reading| {
                        self.verdicts.contains(reading.verdict) || is_reported(reading)
                    });
                    sort_for_upsert(&mut loaded.readings, self.verdicts);
                    (self.writer).write_readings(&snapshot.registry, sensor, &loaded.readings)?;
                    if loaded.has_reopened_part || loaded.unknown_ms.overlaps(&loaded_ms) {
                        version.mark.as_of_ms = 0;
                        // Another gateway has logged no change of the rows that are missing.
                        version.selection_digest.take_if(|_| is_moved);
                    }
                    range_ms.start = loaded.until_ms;
                }
            }
        }
        if let Some((batch, _)) = &mut cursor.batch {
            *batch = version;
            return Ok(None);
        }
        // The earlier responses of a resumed batch lack what has changed since. After a batch of several
        // processes, that takes another batch, so `has_more` would never be false behind a load balancer.
        let is_final = !is_resumed || version.mark.is_foreign() && has_same_sensors(&version);
        let as_of_ms = Some(version.mark.as_of_ms).filter(|as_of_ms| *as_of_ms > 0 && is_final);
        if version.mark.as_of_ms == 0 {
            version.mark.as_of_ms = cursor.copied.map_or(0, |copied| copied.mark.as_of_ms);
        }
        cursor.copied = Some(version);
        Ok(as_of_ms)
    }

    /// Adds about `max_count` of the rows in the lost ranges of `sensors`, which are the selected ones of a cell.
    fn add_lost_rows(
        &mut self,
        snapshot: &Snapshot<'_>,
        sensors: &[SensorId],
        max_count: usize,
    ) -> ApiResult<()> {
        let is_due = |(sensor, range_ms): &(&SensorId, &mut Range<u64>)| {
            !range_ms.is_empty()
                && sensors.binary_search(sensor).is_ok()
                && snapshot.are_records_acknowledged(|other| other == *sensor)
        };
        let mut count = 0;
        for (&sensor, range_ms) in self.lost_ranges_ms.iter_mut().filter(is_due) {
            let hidden_ms = self.selection.catalog.list_hidden_ranges(sensor);
            let Some(part_ms) = hidden_ms.gaps(range_ms).next() else {
                range_ms.start = range_ms.end;
                continue;
            };
            let mut loaded = snapshot.load_range(create_range(sensor, &part_ms), max_count - count);
            count += loaded.readings.len();
            (loaded.readings).retain(|reading| self.verdicts.contains(reading.verdict));
            sort_for_upsert(&mut loaded.readings, self.verdicts);
            (self.writer).write_readings(&snapshot.registry, sensor, &loaded.readings)?;
            let unknown_from_ms = loaded
                .unknown_ms
                .first()
                .map_or(u64::MAX, |unknown_ms| unknown_ms.start);
            range_ms.start = loaded.until_ms.min(unknown_from_ms);
            if count >= max_count {
                break;
            }
        }
        Ok(())
    }

    fn add_removal(&mut self, sensor: SensorId, range_ms: &Range<u64>) {
        let RowSelection {
            catalog, sensors, ..
        } = self.selection;
        let name = get_sensor_name(catalog, sensor);
        for other in catalog.list_named_sensors(name) {
            if other != sensor && sensors.binary_search(&other).is_ok() {
                let lost_ms = self.lost_ranges_ms.entry(other).or_insert(range_ms.clone());
                *lost_ms = lost_ms.start.min(range_ms.start)..lost_ms.end.max(range_ms.end);
            }
        }
        self.changes.removed.push(RemovedRange {
            sensor: name.clone(),
            from: format_timestamp(range_ms.start),
            to: (range_ms.end < u64::MAX).then(|| format_timestamp(range_ms.end)),
        });
    }

    /// Adds the declarations of the selected sensors and of the members of `cells`, unless `cursor` has them.
    fn add_declarations(
        &mut self,
        view: &View,
        cells: &[Arc<Cell>],
        cursor: &mut Cursor,
    ) -> ApiResult<()> {
        let catalog = view.get_catalog();
        let (registry, selected) = (&catalog.registry, &self.selection.sensors);
        let stations = cells.iter().flat_map(|cell| registry.list_tenures(cell.id));
        let records = (catalog
            .declared_sensors
            .iter()
            .filter(|sensor| selected.binary_search(sensor).is_ok())
            .flat_map(|sensor| registry.list_sensor_declarations(*sensor)))
        .chain(stations.flat_map(|tenure| registry.list_station_declarations(tenure.station)));
        let records = BTreeMap::from_iter(records.map(|record| (record.id(), record)));
        let declarations = describe_declarations(&catalog, records.into_values());
        let json = serde_json::to_vec(&declarations).map_err(ApiError::internal)?;
        let digest = blake3::hash(&json).as_bytes().first_chunk().copied();
        if std::mem::replace(&mut cursor.declarations_digest, digest) != digest {
            self.changes.declarations = declarations;
            self.changes.has_new_declarations = true;
        }
        Ok(())
    }

    /// Returns the JSON of the response, in chunks.
    fn finish(mut self, cursor: &Cursor) -> ApiResult<Vec<Vec<u8>>> {
        self.changes.cursor = format!("{CURSOR_PREFIX}{}", encode_cursor(cursor));
        self.changes.omitted_row_count = self.writer.omitted_row_count();
        let mut head = serde_json::to_vec(&self.changes).map_err(ApiError::internal)?;
        let ElementChunks(mut chunks) = self.writer.finish()?;
        if let Some(last) = chunks.last_mut() {
            // The last element has no comma.
            last.pop();
        }
        // `rows` is the last member.
        chunks.push(head.split_off(head.len() - "]}".len()));
        chunks.insert(0, head);
        Ok(chunks)
    }
}

/// Applies `filter` to the records known so far, without waiting for a cell unless a name is unknown.
/// Returns the served cells that have selected sensors, or have had them for `cursor`.
async fn select_sensors(
    view: &View,
    filter: &SensorFilter,
    cursor: &Cursor,
) -> ApiResult<(RowSelection, Vec<Arc<Cell>>)> {
    // A copy must lose its rows when a record ends the last use of a name in the selection.
    let find_sensors = |catalog: &Catalog| filter.select_sensors(catalog, cursor.cells.is_empty());
    let (catalog, mut sensors) = view.find_in_catalog(find_sensors).await?;
    if !filter.has_names() && filter.cell.is_none() {
        sensors.retain(|sensor| view.is_served(sensor.cell()));
    }
    // Only its own cell knows a sensor's present variables, attributes and location.
    let series = filter.create_series_filter(&catalog);
    // A name that no sensor has any more can return in any cell.
    let mut cells = match filter.has_names() && filter.find_sensors(&catalog).is_ok() {
        true => Vec::from_iter(series.sensors.iter().map(|sensor| sensor.cell())),
        false => view.list_cell_ids(),
    };
    cells.retain(|cell| filter.cell.is_none_or(|selected| selected.0 == cell.0));
    cells.extend(sensors.iter().map(|sensor| sensor.cell()));
    let site_devices = (filter.site.iter()).flat_map(|site| catalog.list_site_devices(site));
    let known_cells = view.list_cell_ids().into_iter();
    let ids = BTreeSet::from_iter(
        (cells
            .into_iter()
            .chain(site_devices.map(|sensor| sensor.cell())))
        .chain(known_cells.filter(|id| cursor.cells.contains_key(id))),
    );
    let cells = ids
        .into_iter()
        .map(|id| view.get_cell(id))
        .collect::<Result<_, _>>()?;
    let selection = RowSelection {
        series,
        catalog,
        sensors,
        range_ms: cursor.from_ms..u64::MAX,
        attestation: Attestation::default(),
    };
    Ok((selection, cells))
}

/// New and changed rows and declarations since a cursor
///
/// Without a cursor the feed starts with all rows from `from` on. Without a condition on the sensors it
/// covers the whole basin.
#[utoipa::path(
    get, path = "/api/v1/changes",
    params(SensorFilter, FeedParameters, TimeZoneParameter, VerdictParameters, AllRowsParameter),
    responses((status = OK, description = "The changes of the cells that have a quorum.", body = Changes)),
)]
pub async fn get_changes(view: View, mut parameters: Parameters) -> ApiResult {
    let (
        filter,
        FeedParameters {
            from,
            cursor,
            changed_ranges,
        },
    ): (SensorFilter, _) = (parameters.take_fields()?, parameters.take_fields()?);
    let options = RowOptions {
        format: Format::JsonLines,
        verdicts: (parameters
            .take_fields::<VerdictParameters>()?
            .get_verdicts())
        .unwrap_or(VerdictSet::ALL),
        has_all_rows: parameters.take_fields::<AllRowsParameter>()?.all_rows.0,
    };
    take_time_zone(&mut parameters, &view.get_registry())?;
    parameters.reject_unknown()?;
    let mut cursor = match cursor {
        Some(text) => Cursor::parse(&text)
            .map_err(|error| ApiError::invalid(format!("cursor is invalid: {error}")))?,
        None => Cursor {
            from_ms: from.map_or(0, |time| time.0.0),
            ..Cursor::default()
        },
    };
    let (mut selection, mut cells) = select_sensors(&view, &filter, &cursor).await?;
    join_all(cells.iter().map(|cell| cell.request_extra_poll())).await;
    let proofs =
        (cells.iter()).map(|cell| Box::pin(async { cell.wait_for_proof().await.ok_or(()) }));
    if !cells.is_empty() && select_ok(proofs).await.is_err() {
        return Err(ApiError::no_quorum(
            "no selected cell has a quorum; retry with the same cursor",
        ));
    }
    let permit = view.acquire_permit(false).await?;
    if selection.catalog.registry.len() < view.get_registry().len() {
        (selection, cells) = select_sensors(&view, &filter, &cursor).await?;
    }
    let mut feed = Feed {
        selection: &selection,
        verdicts: options.verdicts,
        has_all_rows: options.has_all_rows,
        accepts_updates: changed_ranges.0
            && (options.verdicts == VerdictSet::ALL
                || !options.verdicts.contains(Verdict::AfterCompromise)),
        writer: options.create_writer(&view, &selection, ElementChunks::default())?,
        changes: Changes::default(),
        lost_ranges_ms: std::mem::take(&mut cursor.lost_ranges_ms),
    };
    let (mut attestation, max_count) = (
        Attestation::default(),
        (TARGET_READING_COUNT / cells.len().max(1)).max(MIN_CELL_READING_COUNT),
    );
    let (chunks, needs_delay) = block_in_place(|| {
        feed.remove_former_names(&cells, &mut cursor)?;
        let (mut has_batch, mut remaining) = (false, &selection.sensors[..]);
        // Behind a load balancer every batch repeats a minute of changes, and can take several responses.
        // If each cell began its next one at once, their ends might never coincide.
        let has_mixed_batch = cells.iter().any(|cell| {
            let batch = cursor.cells.get(&cell.id).and_then(|cursor| cursor.batch);
            cell.get_fresh_proof().is_some()
                && batch.is_some_and(|(version, _)| version.mark.is_foreign())
        });
        let complete_cells = std::mem::take(&mut cursor.complete_cells);
        for cell in &cells {
            let count = remaining.partition_point(|sensor| sensor.cell() == cell.id);
            let (sensors, name) = (
                remaining.split_off(..count).unwrap_or_default(),
                cell.id.0.to_string(),
            );
            let Some(proof) = cell.get_fresh_proof() else {
                feed.changes.cells_without_quorum.push(name);
                feed.changes.has_more |= cell.get_proof_deadline().is_some();
                attestation.add_time(cell.id, None);
                continue;
            };
            let (snapshot, cell_cursor) = (
                cell.create_snapshot(Some(proof)),
                cursor.cells.entry(cell.id).or_default(),
            );
            let get_resume = |cursor: &CellCursor| cursor.batch.map(|(_, resume)| resume);
            let previous_resume = get_resume(cell_cursor);
            let limits = (
                max_count,
                has_mixed_batch && complete_cells.contains(&cell.id),
            );
            let as_of_ms =
                feed.add_cell_rows((&snapshot, cell.id), sensors, cell_cursor, limits)?;
            cursor.complete_cells.extend(as_of_ms.map(|_| cell.id));
            feed.add_lost_rows(&snapshot, sensors, max_count)?;
            has_batch |= get_resume(cell_cursor) != previous_resume;
            // A record that arrived meanwhile may have changed the selection.
            feed.changes.has_more |=
                as_of_ms.is_none() || selection.catalog.registry.len() < snapshot.registry.len();
            let as_of_ms = as_of_ms.unwrap_or(proof.as_of_ms);
            feed.changes.cells.insert(name, format_timestamp(as_of_ms));
            attestation.add_time(cell.id, Some(as_of_ms));
        }
        feed.changes.as_of = attestation.format_as_of();
        cursor.lost_ranges_ms = std::mem::take(&mut feed.lost_ranges_ms);
        (cursor.lost_ranges_ms).retain(|sensor, range_ms| {
            !range_ms.is_empty() && selection.sensors.binary_search(sensor).is_ok()
        });
        feed.changes.has_more |= (cursor.lost_ranges_ms.keys()).any(|sensor| {
            feed.changes
                .cells
                .contains_key(&sensor.cell().0.to_string())
        });
        feed.add_declarations(&view, &cells, &mut cursor)?;
        let needs_delay = feed.changes.has_more && !has_batch && feed.writer.row_count() == 0;
        ApiResult::Ok((feed.finish(&cursor)?, needs_delay))
    })?;
    let body = send_buffered_body(chunks, permit);
    if needs_delay {
        sleep(EMPTY_RESPONSE_DELAY).await;
    }
    Ok((
        format_attestation_headers(&attestation),
        [(header::CONTENT_TYPE, "application/json")],
        body,
    )
        .into_response())
}
