//! A resumable feed of new and changed rows, and of declarations.
//!
//! The cursor has a position in the change log of each cell, so a cell without a quorum holds up no
//! other. Where the log cannot continue a position, the cell's rows are sent again from the start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use pastnet_client::rows::Format;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Record, RecordBody, Registry};
use pastnet_protocol::{CellId, SensorId};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;
use utoipa::{IntoParams, ToSchema};

use super::declarations::{Declaration, describe_declarations};
use super::documentation::Row;
use super::readings::{AllRowsParameter, RowOptions};
use super::selection::{Selection, SensorFilter};
use crate::attestation::Attestation;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{
    Parameters, Parsed, Time, VerdictParameters, VerdictSet, decode_cursor, encode_cursor,
};
use crate::replica::Detail;
use crate::state::Gateway;

/// A response has about this many readings, shared among the cells.
const TARGET_READING_COUNT: usize = 100_000;
const MIN_CELL_READING_COUNT: usize = 2000;
/// While the replica reads selected rows from the stations, `has_more` is true. This paces the client.
const INCOMPLETE_LOG_DELAY: Duration = Duration::from_millis(500);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct FeedParameters {
    /// Only readings from this time on. The cursor keeps it. `now` starts a feed of live data.
    #[param(value_type = Option<String>, example = "now")]
    from: Option<Parsed<Time>>,
    /// From the previous response, which had the same other parameters.
    cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Changes {
    cursor: String,
    /// Whether to ask again at once.
    has_more: bool,
    /// The earliest as-of time of the cells that have a quorum.
    #[schema(format = DateTime)]
    as_of: Option<String>,
    /// The cells whose changes follow once they have a quorum again.
    cells_without_quorum: Vec<String>,
    /// All declarations that concern the selection, in the first response and whenever they change.
    declarations: Vec<Declaration>,
    /// The rows that `all_rows` would add.
    omitted_row_count: u64,
    /// Rows may repeat. Apply them in order, as upserts on (sensor, index, timestamp, variable).
    #[schema(value_type = Vec<Row>)]
    rows: Box<RawValue>,
}

#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    from_ms: u64,
    /// Of the selected sensors' declarations and withdrawals.
    records_digest: Option<[u8; 8]>,
    cells: BTreeMap<CellId, CellPosition>,
}

/// The client has the rows of all changes up to `sequence`, unless a batch is in progress.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct CellPosition {
    sequence: u64,
    batch: Option<Batch>,
}

/// Rows that take several responses.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Batch {
    /// The changes after this sequence number, or all rows if `None`.
    after: Option<u64>,
    /// The sensor and the time from which the batch continues.
    resume: (SensorId, u64),
}

/// The start of a cursor of release 0.1, which was for one sensor.
#[derive(Deserialize)]
struct SensorCursor {
    _sensor: SensorId,
    from_ms: u64,
    _records_digest: Option<[u8; 8]>,
    _open_ranges: Vec<(u64, u64, Option<[u8; 8]>)>,
}

/// Separates a [`Cursor`] from a [`SensorCursor`], whose text never contains it.
const CURSOR_PREFIX: char = '.';

impl Cursor {
    fn parse(text: &str) -> Result<Self, &'static str> {
        match text.strip_prefix(CURSOR_PREFIX) {
            Some(text) => decode_cursor(text),
            None => decode_cursor(text).map(|SensorCursor { from_ms, .. }| Self {
                from_ms,
                ..Self::default()
            }),
        }
    }
}

/// One cell's part of a response.
struct CellChanges {
    position: CellPosition,
    has_more: bool,
    attestation: Attestation,
    json_lines: Vec<u8>,
    omitted_row_count: u64,
}

struct Feed {
    gateway: Arc<Gateway>,
    selection: Selection,
    options: RowOptions,
}

impl Feed {
    /// Returns the next rows of `sensors`, which are the selected ones of a cell, or `None` without a quorum.
    async fn read_cell(
        &self,
        sensors: &[SensorId],
        position: Option<CellPosition>,
        reading_count: usize,
    ) -> ApiResult<Option<CellChanges>> {
        let cell = self.gateway.replica.get_cell(sensors[0].cell())?;
        let mut attestation = Attestation::default();
        cell.take_snapshot(&mut attestation).await;
        if !attestation.has_quorum() {
            return Ok(None);
        }
        let from_ms = self.selection.range_ms.start;
        let flush_changes = || block_in_place(|| cell.flush_changes(sensors, from_ms));
        let is_resumed = position.is_some_and(|position| position.batch.is_some());
        let mut logged_as_of_ms = flush_changes();
        if logged_as_of_ms.is_none() && position.is_some() && !is_resumed {
            sleep(INCOMPLETE_LOG_DELAY).await;
            logged_as_of_ms = flush_changes();
        }
        let (mut position, changes) = block_in_place(|| {
            let resume = (SensorId(0), 0);
            let continued = position.and_then(|CellPosition { sequence, batch }| match batch {
                Some(Batch { after: None, .. }) => Some((CellPosition { sequence, batch }, None)),
                Some(Batch {
                    after: Some(after), ..
                }) => Some((
                    CellPosition { sequence, batch },
                    Some(cell.read_changes(after, Some(sequence))?),
                )),
                None => cell.read_changes(sequence, None).map(|changes| {
                    let batch = Some(Batch {
                        after: Some(sequence),
                        resume,
                    });
                    (
                        CellPosition {
                            sequence: changes.last_sequence,
                            batch,
                        },
                        Some(changes),
                    )
                }),
            });
            let batch = Some(Batch {
                after: None,
                resume,
            });
            continued.unwrap_or_else(|| {
                (
                    CellPosition {
                        sequence: cell.get_last_sequence(),
                        batch,
                    },
                    None,
                )
            })
        });
        let Some(mut batch) = position.batch.take() else {
            unreachable!("every continued position has a batch");
        };
        let mut ranges = Vec::new();
        for &sensor in sensors.iter().filter(|sensor| **sensor >= batch.resume.0) {
            let from_ms = if sensor == batch.resume.0 {
                from_ms.max(batch.resume.1)
            } else {
                from_ms
            };
            match &changes {
                None => ranges.push(SensorRange {
                    sensor,
                    from_ms,
                    to_ms: u64::MAX,
                }),
                Some(changes) => ranges.extend(
                    (changes
                        .ranges_ms
                        .get(&sensor)
                        .into_iter()
                        .flat_map(|ranges_ms| ranges_ms.iter()))
                    .map(|range_ms| SensorRange {
                        sensor,
                        from_ms: range_ms.start.max(from_ms),
                        to_ms: range_ms.end,
                    }),
                ),
            }
        }
        // The replica has every row that it logged, so those need no read from the stations.
        let is_logged = changes.is_some() && !self.options.has_all_rows;
        let detail = if is_logged {
            Detail::Values
        } else {
            self.options.get_detail()
        };
        let pages = self.gateway.replica.read_ranges(ranges, detail);
        let (mut pages, mut writer, mut sent_count) = (
            pages.with_page_size(reading_count),
            self.options.create_writer(&self.selection, Vec::new())?,
            0,
        );
        while position.batch.is_none()
            && let Some(mut page) = pages.read_page(&mut attestation).await?
        {
            for series in &mut page.series {
                (sent_count, batch.resume) = (
                    sent_count + series.readings.len(),
                    (series.sensor, series.to_ms),
                );
                series
                    .readings
                    .retain(|reading| self.options.verdicts.contains(reading.verdict));
            }
            page.write_rows(&mut writer)?;
            position.batch = (sent_count >= reading_count).then_some(batch);
        }
        if changes.is_some() && logged_as_of_ms.is_some() {
            attestation.add_time(cell.id, logged_as_of_ms);
        }
        // The earlier responses of a resumed batch lack what has changed since.
        let is_behind = is_resumed
            || changes.is_some_and(|changes| changes.has_more || logged_as_of_ms.is_none());
        Ok(attestation.has_quorum().then_some(CellChanges {
            has_more: position.batch.is_some() || is_behind,
            position,
            attestation,
            omitted_row_count: writer.omitted_row_count(),
            json_lines: writer.finish()?,
        }))
    }
}

/// New and changed rows and declarations since a cursor
///
/// Without a cursor the feed starts with all rows from `from` on. Without a condition on the sensors it
/// covers the whole basin.
#[utoipa::path(
    get, path = "/api/v1/changes",
    params(SensorFilter, FeedParameters, VerdictParameters, AllRowsParameter),
    responses((status = OK, description = "The changes of the cells that have a quorum.", body = Changes)),
)]
pub async fn get_changes(
    State(gateway): State<Arc<Gateway>>,
    mut parameters: Parameters,
) -> ApiResult {
    let (filter, FeedParameters { from, cursor }): (SensorFilter, _) =
        (parameters.take_fields()?, parameters.take_fields()?);
    let options = RowOptions {
        format: Format::JsonLines,
        verdicts: (parameters
            .take_fields::<VerdictParameters>()?
            .get_verdicts())
        .unwrap_or(VerdictSet::ALL),
        has_all_rows: parameters.take_fields::<AllRowsParameter>()?.all_rows.0,
    };
    parameters.reject_unknown()?;
    let mut cursor = match cursor {
        Some(text) => Cursor::parse(&text)
            .map_err(|error| ApiError::invalid(format!("cursor is invalid: {error}")))?,
        None => Cursor {
            from_ms: from.map_or(0, |time| time.0.0),
            ..Cursor::default()
        },
    };
    let selection = Selection::from_filter(&gateway, filter, cursor.from_ms..u64::MAX).await?;
    let _permit = gateway.acquire_permit(false).await?;
    let feed = Arc::new(Feed {
        gateway,
        selection,
        options,
    });
    let cells: Vec<_> = (feed
        .selection
        .sensors
        .chunk_by(|first, second| first.cell() == second.cell()))
    .collect();
    let reading_count = (TARGET_READING_COUNT / cells.len().max(1)).max(MIN_CELL_READING_COUNT);
    let read_cell = |sensors: &&[SensorId]| {
        let (feed, sensors, cell) = (feed.clone(), sensors.to_vec(), sensors[0].cell());
        let position = cursor.cells.get(&cell).copied();
        async move {
            (
                cell,
                feed.read_cell(&sensors, position, reading_count).await,
            )
        }
    };
    let results = BTreeMap::from_iter(
        cells
            .iter()
            .map(read_cell)
            .collect::<JoinSet<_>>()
            .join_all()
            .await,
    );
    let (mut attestation, mut has_more, mut omitted_row_count) = (Attestation::default(), false, 0);
    let (mut rows, mut cells_without_quorum) = (b"[".to_vec(), Vec::new());
    for (cell, result) in results {
        let Some(changes) = result? else {
            cells_without_quorum.push(cell.0.to_string());
            continue;
        };
        cursor.cells.insert(cell, changes.position);
        attestation.merge(&changes.attestation);
        (has_more, omitted_row_count) = (
            has_more || changes.has_more,
            omitted_row_count + changes.omitted_row_count,
        );
        // JSON Lines has no line break inside a row, so the rows become array elements by replacement.
        rows.extend(
            changes
                .json_lines
                .into_iter()
                .map(|byte| if byte == b'\n' { b',' } else { byte }),
        );
    }
    if !cells.is_empty() && cells_without_quorum.len() == cells.len() {
        return Err(ApiError::no_quorum(
            "no selected cell has a quorum; retry with the same cursor",
        ));
    }
    rows.pop_if(|byte| *byte == b',');
    rows.push(b']');
    let registry = feed.gateway.client.get_registry();
    let records = list_declaration_records(&registry, &cells);
    let hasher = records
        .iter()
        .fold(blake3::Hasher::new(), |mut hasher, record| {
            hasher.update(&record.id());
            hasher
        });
    let digest = hasher.finalize().as_bytes().first_chunk().copied();
    let has_new_records = std::mem::replace(&mut cursor.records_digest, digest) != digest;
    let changes = block_in_place(|| {
        ApiResult::Ok(
            Json(Changes {
                cursor: format!("{CURSOR_PREFIX}{}", encode_cursor(&cursor)),
                has_more,
                as_of: attestation.format_as_of(),
                cells_without_quorum,
                declarations: describe_declarations(
                    &registry,
                    records.into_iter().filter(|_| has_new_records),
                ),
                omitted_row_count,
                rows: serde_json::from_slice(&rows).map_err(ApiError::internal)?,
            })
            .into_response(),
        )
    });
    Ok(attestation.create_response(changes?))
}

/// Returns the declarations that concern the sensors of `cells` and what can void them, in a stable order.
fn list_declaration_records<'a>(registry: &'a Registry, cells: &[&[SensorId]]) -> Vec<&'a Record> {
    let mut ids: Vec<_> = (cells
        .iter()
        .flat_map(|sensors| registry.list_relevant_record_ids(sensors[0].cell(), sensors)))
    .collect();
    ids.sort_unstable();
    ids.dedup();
    let is_selected = |record: &&Record| {
        matches!(
            record.get_body(),
            RecordBody::Declaration(_) | RecordBody::Withdrawal(_) | RecordBody::Revocation(_)
        )
    };
    (ids.iter().filter_map(|id| registry.get_record(id)))
        .filter(is_selected)
        .collect()
}
