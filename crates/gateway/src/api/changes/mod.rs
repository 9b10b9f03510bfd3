//! A resumable feed of new and changed rows, and of declarations.
//!
//! The cursor has a state of its own for each cell, and a response has only what the replica holds. No
//! cell therefore holds up another, and no request reads from the stations.

mod body;
mod cursor;
mod response;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::header;
use axum::response::IntoResponse;
use futures::future::{join_all, select_ok};
use pastnet_client::rows::{Format, format_timestamp};
use pastnet_evidence::Verdict;
use pastnet_protocol::SensorId;
use pastnet_replica::{Cell, QuorumStatus, VerdictSet};
use serde::Deserialize;
use tokio::task::block_in_place;
use tokio::time::sleep;
use utoipa::IntoParams;

use self::body::Changes;
use self::cursor::{CopyState, Cursor};
use self::response::{ElementChunks, Feed};
use super::exhibit::{TimeZoneParameter, take_time_zone};
use super::readings::{AllRowsParameter, RowOptions};
use super::selection::{RowSelection, SensorFilter};
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, Parsed, Time, VerdictParameters};
use crate::quorum_status::format_quorum_status_headers;
use crate::streaming::send_buffered_body;
use crate::view::View;

/// A response has about this many readings and ranges, shared among the cells.
const TARGET_READING_COUNT: usize = 100_000;
const MIN_CELL_READING_COUNT: usize = 2000;
/// Paces a client whose response has `has_more` and no row, because the replica is still reading.
const EMPTY_RESPONSE_DELAY: Duration = Duration::from_millis(250);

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
        conditions: filter.create_conditions(),
        catalog,
        sensors,
        range_ms: cursor.from_ms..u64::MAX,
        quorum_status: QuorumStatus::default(),
    };
    Ok((selection, cells))
}

/// Returns the time as of which the gateway has the ratings and annotations that other cells store for `sensors`,
/// which ascend. It is at least 1, because 0 marks missing rows, and a cell does not wait for its homes.
fn get_homes_as_of_ms(view: &View, catalog: &Catalog, sensors: &[SensorId]) -> u64 {
    let linked = (catalog.linked_sensors.iter()).filter(|id| sensors.binary_search(id).is_ok());
    let homes = catalog
        .registry
        .list_home_cells(linked.copied())
        .into_iter();
    let times_ms = homes.map(|cell| view.get_records_as_of_ms(cell).unwrap_or(1));
    times_ms.min().unwrap_or(u64::MAX)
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
    let (mut quorum_status, max_count) = (
        QuorumStatus::default(),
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
                quorum_status.add_time(cell.id, None);
                continue;
            };
            let homes_as_of_ms = get_homes_as_of_ms(&view, &selection.catalog, sensors);
            let (snapshot, cell_cursor) = (
                cell.create_snapshot(Some(proof)),
                cursor.cells.entry(cell.id).or_default(),
            );
            let get_resume = |cursor: &CopyState| cursor.batch.map(|(_, resume)| resume);
            let previous_resume = get_resume(cell_cursor);
            let limits = (
                max_count,
                has_mixed_batch && complete_cells.contains(&cell.id),
            );
            let as_of_ms = feed.add_cell_rows(
                (&snapshot, cell.id, homes_as_of_ms),
                sensors,
                cell_cursor,
                limits,
            )?;
            cursor.complete_cells.extend(as_of_ms.map(|_| cell.id));
            feed.add_lost_rows(&snapshot, sensors, max_count)?;
            has_batch |= get_resume(cell_cursor) != previous_resume;
            // A record that arrived meanwhile may have changed the selection.
            feed.changes.has_more |=
                as_of_ms.is_none() || selection.catalog.registry.len() < snapshot.registry.len();
            let as_of_ms = as_of_ms.unwrap_or(proof.as_of_ms);
            feed.changes.cells.insert(name, format_timestamp(as_of_ms));
            quorum_status.add_time(cell.id, Some(as_of_ms));
        }
        feed.changes.as_of = quorum_status.format_as_of();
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
        format_quorum_status_headers(&quorum_status),
        [(header::CONTENT_TYPE, "application/json")],
        body,
    )
        .into_response())
}
