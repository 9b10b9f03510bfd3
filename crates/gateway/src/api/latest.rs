//! The latest verified row of each sensor and variable.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pastnet_client::rows::SeriesFilter;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry};
use pastnet_protocol::SensorId;
use pastnet_replica::{LimitedScan, QuorumStatus, RowDetail, VerdictSet, has_verified_row};
use tokio::task::block_in_place;

use super::documentation::RowFiles;
use super::readings::{FormatParameter, RowOptions, finish_rows, get_content_type};
use super::selection::{RowSelection, SensorFilter};
use crate::catalog::Catalog;
use crate::error::ApiResult;
use crate::parameters::Parameters;
use crate::quorum_status::create_attested_response;
use crate::view::View;

/// The sensors of one cell whose latest reading is searched for at one time.
const CONCURRENT_SEARCH_COUNT: usize = 8;

/// A reading, and the variables for which it is the sensor's latest.
struct LatestReading {
    sensor: SensorId,
    variables: BTreeSet<String>,
    /// The timestamps at which those variables have rows.
    ranges: Vec<SensorRange>,
    reading: Reading,
}

/// The latest readings of one cell, with the registry that names their variables.
struct CellReadings {
    readings: Vec<LatestReading>,
    registry: Arc<Registry>,
    quorum_status: QuorumStatus,
    has_searched: bool,
}

/// The latest verified row of each sensor and variable
///
/// A sensor without a verified reading has no row. Without a quorum, the row that was last seen is `pending`.
#[utoipa::path(
    get,
    path = "/api/v1/latest",
    params(SensorFilter, FormatParameter),
    responses(RowFiles)
)]
pub async fn get_latest(view: View, mut parameters: Parameters) -> ApiResult {
    let filter: SensorFilter = parameters.take_fields()?;
    let options = RowOptions {
        format: parameters.take_fields::<FormatParameter>()?.format.0,
        verdicts: VerdictSet::ALL,
        has_all_rows: false,
    };
    parameters.reject_unknown()?;
    let selection = RowSelection::from_filter(&view, filter, 0..u64::MAX).await?;
    let _permit = view.acquire_permit(false).await?;
    // A search can take longer than a proof lasts. It leaves its result in the replica, so the second
    // pass is quick.
    let mut cells = Vec::new();
    for _ in 0..2 {
        let sensors = selection
            .sensors
            .chunk_by(|first, second| first.cell() == second.cell());
        cells = futures::future::try_join_all(
            sensors.map(|sensors| find_latest_readings(&view, &selection, sensors)),
        )
        .await?;
        if !cells.iter().any(|cell| cell.has_searched) {
            break;
        }
    }
    block_in_place(|| {
        let (mut writer, mut quorum_status) = (
            options.create_writer(&view, &selection, Vec::new())?,
            selection.quorum_status,
        );
        for cell in cells {
            quorum_status.merge(&cell.quorum_status);
            for LatestReading {
                sensor,
                variables,
                reading,
                ..
            } in cell.readings
            {
                // The reading is in a selected range, so its site needs no filter.
                let filter = SeriesFilter {
                    variables,
                    ..Default::default()
                };
                let readings = [reading];
                let registry = (selection.catalog).select_registry(
                    (&filter, &cell.registry),
                    sensor,
                    &readings,
                )?;
                writer = writer.with_series(filter);
                writer.write_readings(registry, sensor, &readings)?;
            }
        }
        let (fields, body) = finish_rows(&view, writer, &quorum_status)?;
        Ok(create_attested_response(
            &quorum_status,
            (get_content_type(options.format), fields, body),
        ))
    })
}

/// Groups the variables of `sensor` that `selection` has by the ranges in which they have rows. The
/// groups differ after a renaming, and where a rating starts or ends.
fn group_variables(
    catalog: &Catalog,
    selection: &RowSelection,
    sensor: SensorId,
) -> Vec<(Vec<SensorRange>, BTreeSet<String>)> {
    let filter = &selection.series;
    let spans = catalog.select_spans(filter, sensor);
    let mut groups = Vec::<(Vec<SensorRange>, BTreeSet<String>)>::new();
    for name in BTreeSet::from_iter(spans.iter().map(|span| &span.variable.name)) {
        let own_filter = SeriesFilter {
            sites: filter.sites.clone(),
            sensors: filter.sensors.get(&sensor).into_iter().copied().collect(),
            variables: [name.clone()].into(),
        };
        let ranges = catalog.list_ranges(&own_filter, sensor, &(0..u64::MAX));
        let ranges = selection.clip_ranges(sensor, ranges);
        match groups.iter_mut().find(|(known, _)| *known == ranges) {
            Some((_, names)) => _ = names.insert(name.clone()),
            None => groups.push((ranges, [name.clone()].into())),
        }
    }
    groups
}

/// Gives each of one sensor's `groups`, which ascend by index, the last reading in its ranges that any
/// of them has. The replica's latest reading and a search can be of different moments.
fn share_later_readings(groups: &mut [LatestReading]) {
    for index in 0..groups.len() {
        let (ranges, later_groups) = (&groups[index].ranges, &groups[index + 1..]);
        let later = later_groups
            .iter()
            .rfind(|later| (ranges.iter()).any(|range| range.contains(later.reading.timestamp_ms)));
        if let Some(reading) = later.map(|later| later.reading.clone()) {
            groups[index].reading = reading;
        }
    }
}

/// Returns the latest readings of `sensors`, which are of one cell.
async fn find_latest_readings(
    view: &View,
    selection: &RowSelection,
    sensors: &[SensorId],
) -> ApiResult<CellReadings> {
    let (cell, mut quorum_status) = (view.get_cell(sensors[0].cell())?, QuorumStatus::default());
    let snapshot = &cell.take_snapshot(&mut quorum_status).await;
    let (mut readings, mut searches) = (Vec::new(), Vec::new());
    // It has at least the records of the snapshot.
    let catalog = view.get_catalog();
    let groups = sensors.iter().flat_map(|&sensor| {
        let groups = group_variables(&catalog, selection, sensor);
        groups.into_iter().map(move |group| (sensor, group))
    });
    for (sensor, (ranges, variables)) in Vec::from_iter(groups) {
        // The replica keeps only a sensor's latest reading, which can be of another site or variable.
        let is_whole =
            matches!(ranges[..], [range] if (range.from_ms, range.to_ms) == (0, u64::MAX));
        let is_selected = |reading: &Reading| {
            ranges
                .iter()
                .any(|range| range.contains(reading.timestamp_ms))
        };
        match snapshot
            .get_latest(sensor, &mut quorum_status)
            .filter(|reading| reading.iter().all(is_selected))
        {
            Some(reading) => readings.extend(reading.map(|reading| LatestReading {
                sensor,
                variables,
                ranges,
                reading,
            })),
            None => searches.push(async move {
                let compromise_ms = snapshot.registry.get_compromise_time_ms(sensor);
                let (mut reading, mut quorum_status) = (None, QuorumStatus::default());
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
                        detail: RowDetail::Values,
                    };
                    if reading.is_none() {
                        reading = (view
                            .collect_readings(&scan, &mut quorum_status, has_verified_row)
                            .await?)
                            .pop();
                    }
                }
                if is_whole && quorum_status.has_quorum() {
                    snapshot.set_latest(sensor, reading.as_ref());
                }
                let latest = reading.map(|reading| LatestReading {
                    sensor,
                    variables,
                    ranges,
                    reading,
                });
                ApiResult::Ok((latest, quorum_status))
            }),
        }
    }
    let found: Vec<_> = (stream::iter(searches)
        .buffer_unordered(CONCURRENT_SEARCH_COUNT)
        .try_collect())
    .await?;
    let has_searched = !found.is_empty();
    for (latest, search_quorum_status) in found {
        quorum_status.merge(&search_quorum_status);
        readings.extend(latest);
    }
    let get_key = |latest: &LatestReading| (latest.sensor, latest.reading.index);
    readings.sort_by_key(get_key);
    (readings.chunk_by_mut(|left, right| left.sensor == right.sensor))
        .for_each(share_later_readings);
    readings.sort_by_key(get_key);
    readings.dedup_by(|latest, previous| {
        let is_same = get_key(latest) == get_key(previous);
        if is_same {
            previous.variables.append(&mut latest.variables);
        }
        is_same
    });
    Ok(CellReadings {
        readings,
        registry: snapshot.registry.clone(),
        quorum_status,
        has_searched,
    })
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::Verdict;

    use super::*;

    #[test]
    fn groups_share_a_later_reading_only_inside_their_ranges() {
        let create_group = |index: u32, from_ms, to_ms| LatestReading {
            sensor: SensorId(0),
            variables: BTreeSet::new(),
            ranges: vec![SensorRange::new(SensorId(0), from_ms, to_ms)],
            reading: Reading {
                index,
                timestamp_ms: index.into(),
                payload: Default::default(),
                verdict: Verdict::Verified,
                received_at_s: None,
                is_omitted: false,
                is_anchored: false,
                facts: None,
            },
        };
        let mut groups = [
            create_group(3, 0, 5),
            create_group(10, 0, u64::MAX),
            create_group(28, 7, u64::MAX),
        ];
        share_later_readings(&mut groups);
        assert_eq!(groups.map(|group| group.reading.index), [3, 28, 28]);
    }
}
