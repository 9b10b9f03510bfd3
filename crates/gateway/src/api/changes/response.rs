//! Collects the changes of one response.

use super::body::{Changes, RemovedRange, UpdatedRange};
use super::cursor::{
    CURSOR_PREFIX, CopyState, Cursor, DeclarationState, Version, digest_selection,
};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Reading, Record, SeriesEffect, Verdict};
use pastnet_protocol::{CellId, SensorId};
use pastnet_replica::{
    Cell, ChangedRange, SensorChanges, Snapshot, VerdictSet, create_range, get_process_id,
    get_proof_rank,
};

use crate::api::declarations::describe_declarations;
use crate::api::selection::RowSelection;
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::parameters::encode_cursor;
use crate::view::{ScopedWriter, View};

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
pub struct ElementChunks(Vec<Vec<u8>>);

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
pub struct Feed<'a> {
    pub selection: &'a RowSelection,
    pub verdicts: VerdictSet,
    pub has_all_rows: bool,
    /// Whether the client applies [`Changes::updated`], and has every row that it selects after that.
    pub accepts_updates: bool,
    pub writer: ScopedWriter<ElementChunks>,
    pub changes: Changes,
    /// See [`Cursor::lost_ranges_ms`].
    pub lost_ranges_ms: BTreeMap<SensorId, Range<u64>>,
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
    pub fn remove_former_names(
        &mut self,
        cells: &[Arc<Cell>],
        cursor: &mut Cursor,
    ) -> ApiResult<()> {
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
        for CopyState { copied, batch } in cursor.cells.values_mut() {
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
    /// With `may_pause`, it adds nothing to a copy that another process has completed. `snapshot` has the
    /// records that other cells store for `sensors` as of `homes_as_of_ms`.
    pub fn add_cell_rows(
        &mut self,
        (snapshot, cell, homes_as_of_ms): (&Snapshot<'_>, CellId, u64),
        sensors: &[SensorId],
        cursor: &mut CopyState,
        (max_count, may_pause): (usize, bool),
    ) -> ApiResult<Option<u64>> {
        let selection = self.selection;
        let (catalog, from_ms) = (&*selection.catalog, selection.range_ms.start);
        let next_sensor_number = catalog.get_next_sensor_number(cell);
        let has_same_sensors = |version: &Version| {
            version.selection_digest
                == digest_selection(selection, sensors, version.next_sensor_number)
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
        // Another gateway must repeat the effects of the records that this one may lack.
        let own_as_of_ms = mark.as_of_ms;
        mark.as_of_ms = mark.as_of_ms.min(homes_as_of_ms);
        let current = Version {
            mark,
            next_sensor_number,
            selection_digest: digest_selection(selection, sensors, next_sensor_number),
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
                let hidden_ms = selection.list_excluded_ranges(sensor);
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
                    .take_if(|from_ms| hidden_ms.gaps(&(*from_ms..u64::MAX)).next().is_none());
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
                    // No change is logged for these rows, so the cursor must not pass them.
                    let unavailable_from_ms = loaded.end_before_unavailable_part();
                    count += loaded.readings.len().max(1);
                    // The client keeps its rows of an unknown part until the replica has read and logged it.
                    let loaded_ms = range_ms.start..loaded.until_ms;
                    for known_ms in loaded
                        .unknown_ms
                        .gaps(&loaded_ms)
                        .filter(|it| has_removal && !it.is_empty())
                    {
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
                    if let Some(from_ms) = unavailable_from_ms {
                        cursor.batch = Some((version, (sensor, from_ms)));
                        break 'sensors;
                    }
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
            let copied_ms = cursor.copied.map_or(0, |copied| copied.mark.as_of_ms);
            version.mark.as_of_ms = copied_ms.min(homes_as_of_ms);
        }
        cursor.copied = Some(version);
        Ok(as_of_ms.map(|as_of_ms| if is_resumed { as_of_ms } else { own_as_of_ms }))
    }

    /// Adds about `max_count` of the rows in the lost ranges of `sensors`, which are the selected ones of a cell.
    pub fn add_lost_rows(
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
            let hidden_ms = self.selection.list_excluded_ranges(sensor);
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
    /// A client replaces its list, so none is sent that may lack what another process has sent of a cell without a quorum.
    pub fn add_declarations(
        &mut self,
        view: &View,
        cells: &[Arc<Cell>],
        cursor: &mut Cursor,
    ) -> ApiResult<()> {
        let catalog = view.get_catalog();
        let (registry, selected) = (&catalog.registry, &self.selection.sensors);
        let (mut all_records, mut digests) = (BTreeMap::new(), BTreeMap::new());
        for cell in cells.iter().map(|cell| cell.id) {
            let sensors = (catalog.declared_sensors.iter())
                .filter(|sensor| sensor.cell() == cell && selected.binary_search(sensor).is_ok());
            let stations = registry.list_tenures(cell).iter().map(|it| it.station);
            let records = (sensors.flat_map(|sensor| registry.list_sensor_declarations(*sensor)))
                .chain(stations.flat_map(|station| registry.list_station_declarations(station)));
            let mut records = BTreeMap::from_iter(records.map(|record| (record.id(), record)));
            let declarations = describe_declarations(&catalog, records.values().copied());
            let json = serde_json::to_vec(&declarations).map_err(ApiError::internal)?;
            let digest = blake3::hash(&json).as_bytes().first_chunk().copied();
            digests.extend((digest.filter(|_| !declarations.is_empty())).map(|it| (cell, it)));
            all_records.append(&mut records);
        }
        if let Some(known) = &cursor.declarations
            && known.process_id != get_process_id()
        {
            let changed = cells.iter().map(|cell| cell.id);
            let (attested, unattested): (Vec<_>, Vec<_>) = changed
                .filter(|cell| known.digests.get(cell) != digests.get(cell))
                .partition(|cell| self.changes.cells.contains_key(&cell.0.to_string()));
            if !unattested.is_empty() {
                self.changes.has_more |= !attested.is_empty();
                return Ok(());
            }
        }
        if (cursor.declarations.as_ref()).is_none_or(|known| known.digests != digests) {
            self.changes.declarations = describe_declarations(&catalog, all_records.into_values());
            self.changes.has_new_declarations = true;
        }
        cursor.declarations = Some(DeclarationState {
            process_id: get_process_id(),
            digests,
        });
        Ok(())
    }

    /// Returns the JSON of the response, in chunks.
    pub fn finish(mut self, cursor: &Cursor) -> ApiResult<Vec<Vec<u8>>> {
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
