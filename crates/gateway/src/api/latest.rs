//! The latest verified row of each sensor and variable.

use std::sync::Arc;

use axum::extract::State;
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_evidence::Reading;
use pastnet_protocol::SensorId;
use tokio::task::block_in_place;

use super::documentation::RowFiles;
use super::readings::{FormatParameter, RowOptions, finish_rows, get_content_type};
use super::selection::{RowSelection, SensorFilter};
use crate::attestation::Attestation;
use crate::error::ApiResult;
use crate::parameters::{Parameters, VerdictSet};
use crate::replica::{Detail, has_verified_row};
use crate::scan::LimitedScan;
use crate::state::Gateway;

/// The sensors of one cell whose latest reading is searched for at one time.
const CONCURRENT_SEARCH_COUNT: usize = 8;

type LatestReadings = Vec<(SensorId, Option<Reading>)>;

/// The latest verified row of each sensor and variable
///
/// A sensor without a verified reading has no row. Without a quorum, the row that was last seen is `pending`.
#[utoipa::path(
    get,
    path = "/api/v1/latest",
    params(SensorFilter, FormatParameter),
    responses(RowFiles)
)]
pub async fn get_latest(
    State(gateway): State<Arc<Gateway>>,
    mut parameters: Parameters,
) -> ApiResult {
    let filter: SensorFilter = parameters.take_fields()?;
    let options = RowOptions {
        format: parameters.take_fields::<FormatParameter>()?.format.0,
        verdicts: VerdictSet::ALL,
        has_all_rows: false,
    };
    parameters.reject_unknown()?;
    let selection = RowSelection::from_filter(&gateway, filter, 0..u64::MAX).await?;
    let _permit = gateway.acquire_permit(false).await?;
    // A search can take longer than a proof lasts. It leaves its result in the replica, so the second
    // pass is quick.
    let mut cells = Vec::new();
    for _ in 0..2 {
        let sensors = selection
            .sensors
            .chunk_by(|first, second| first.cell() == second.cell());
        cells = futures::future::try_join_all(
            sensors.map(|sensors| find_latest_readings(&gateway, &selection, sensors)),
        )
        .await?;
        if !cells.iter().any(|(.., has_searched)| *has_searched) {
            break;
        }
    }
    block_in_place(|| {
        let (mut writer, mut attestation) = (
            options.create_writer(&selection, Vec::new())?,
            selection.attestation,
        );
        let registry = gateway.client.get_registry();
        for (readings, cell_attestation, _) in cells {
            attestation.merge(&cell_attestation);
            for (sensor, reading) in readings {
                writer.write_readings(&registry, sensor, reading.as_slice())?;
            }
        }
        let (fields, body) = finish_rows(&gateway, writer, &attestation)?;
        Ok(attestation.create_response((get_content_type(options.format), fields, body)))
    })
}

/// Returns the latest readings of `sensors`, which are of one cell, and whether any needed a search.
async fn find_latest_readings(
    gateway: &Gateway,
    selection: &RowSelection,
    sensors: &[SensorId],
) -> ApiResult<(LatestReadings, Attestation, bool)> {
    let (cell, mut attestation) = (
        gateway.replica.get_cell(sensors[0].cell())?,
        Attestation::default(),
    );
    let snapshot = &cell.take_snapshot(&mut attestation).await;
    let (mut readings, mut searches) = (LatestReadings::new(), Vec::new());
    for &sensor in sensors {
        // The replica keeps only a sensor's latest reading, which can be of another site or variable.
        let ranges = selection.list_ranges(sensor);
        let is_whole =
            matches!(ranges[..], [range] if (range.from_ms, range.to_ms) == (0, u64::MAX));
        let is_selected = |reading: &Reading| {
            ranges
                .iter()
                .any(|range| range.contains(reading.timestamp_ms))
        };
        match snapshot
            .get_latest(sensor, &mut attestation)
            .filter(|reading| reading.iter().all(is_selected))
        {
            Some(reading) => readings.push((sensor, reading)),
            None => searches.push(async move {
                let compromise_ms = snapshot.registry.get_compromise_time_ms(sensor);
                let (mut reading, mut attestation) = (None, Attestation::default());
                for range in ranges.iter().rev() {
                    let scan = LimitedScan {
                        sensor,
                        definition: selection.catalog.get_sensor(sensor),
                        range_ms: range.from_ms
                            ..compromise_ms
                                .unwrap_or(u64::MAX)
                                .clamp(range.from_ms, range.to_ms),
                        is_descending: true,
                        count: 1,
                        detail: Detail::Values,
                    };
                    if reading.is_none() {
                        reading = (scan
                            .collect_readings(&gateway.replica, &mut attestation, has_verified_row)
                            .await?)
                            .pop();
                    }
                }
                if is_whole && attestation.has_quorum() {
                    snapshot.set_latest(sensor, reading.as_ref());
                }
                ApiResult::Ok((sensor, reading, attestation))
            }),
        }
    }
    let found: Vec<_> = (stream::iter(searches)
        .buffer_unordered(CONCURRENT_SEARCH_COUNT)
        .try_collect())
    .await?;
    let has_searched = !found.is_empty();
    for (sensor, reading, search_attestation) in found {
        attestation.merge(&search_attestation);
        readings.push((sensor, reading));
    }
    readings.sort_by_key(|(sensor, _)| *sensor);
    Ok((readings, attestation, has_searched))
}
