//! Reads one page of Observations from the replica.

use std::cmp::Reverse;

use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Reading, Verdict};
use pastnet_replica::{
    LimitedScan, ReadingKey, RowDetail, RowValues, SpanEvaluator, count_expected_readings,
    create_range, get_proof_rank,
};
use serde_json::Value;

use super::filter::{Filter, PropertyPath};
use super::model::{Datastream, Entity, Kind};
use super::options::Options;
use super::resolver::Resolver;
use crate::api::selection::attest_sites;
use crate::error::{ApiError, ApiResult};
use crate::key_cursor::check_cursor_matches;
use crate::limits;
use crate::parameters::Parameters;

/// The datastreams whose Observations one collection may order by time or count.
const MAX_DATASTREAM_READS: usize = 1000;

pub struct ObservationPage {
    pub observations: Vec<(Datastream, Reading, RowValues)>,
    pub has_more: bool,
    pub total_count: Option<u64>,
}

impl Resolver<'_> {
    /// Returns the page of the Observations of `datastreams` that `options` selects. Without `$orderby`
    /// they are ordered by datastream and then by time. If `is_of_sites`, the answer also needs a quorum
    /// for every other device of their sites, which an unknown amendment could have moved there.
    pub async fn read_observations(
        &mut self,
        mut datastreams: Vec<Datastream>,
        options: &Options,
        is_of_sites: bool,
    ) -> ApiResult<ObservationPage> {
        let catalog = self.catalog;
        let (datastream_filter, filter) = options.filter.split_by_datastream();
        datastreams.retain(|datastream| {
            datastream_filter.matches(catalog, Entity::Datastream(*datastream))
        });
        if is_of_sites {
            let sites = (datastreams.iter()).filter_map(|datastream| datastream.get_site(catalog));
            let names = sites.map(|site| &catalog.sites[site].name);
            let shared =
                Vec::from_iter(names.filter(|name| catalog.list_site_devices(name).len() > 1));
            self.quorum_status
                .merge(&attest_sites(self.view, &shared).await?);
        }
        let get_direction = |is_key: fn(&PropertyPath) -> bool| {
            let mut keys = options.sort_keys.iter();
            keys.find(|key| is_key(&key.path))
                .map(|key| key.is_descending)
        };
        let id_direction = get_direction(PropertyPath::is_datastream_id);
        let time_direction = get_direction(PropertyPath::is_observation_time);
        let is_descending = time_direction == Some(true);
        // Unless this is set, one datastream follows another in the order of `get_rank`.
        let is_time_ordered = time_direction.is_some() && id_direction.is_none();
        let get_rank = |datastream: &Datastream| {
            let start_ms = datastream.narrow_range(0..u64::MAX).start;
            let id = id_direction.map(|_| Entity::Datastream(*datastream).format_id(catalog));
            (
                id.clone().filter(|_| id_direction == Some(false)),
                Reverse(id),
                // The spans of one Datastream follow the order of time.
                id_direction.map(|_| if is_descending { !start_ms } else { start_ms }),
                *datastream,
            )
        };
        datastreams.sort_by_cached_key(get_rank);
        if (is_time_ordered || options.has_count) && datastreams.len() > MAX_DATASTREAM_READS {
            return Err(report_too_many_reads());
        }
        let total_count = match options.has_count {
            true => Some(self.count_observations(&datastreams, &filter).await?),
            false => None,
        };
        let get_sort_key =
            |datastream: Datastream, key: ReadingKey| (key.timestamp_ms, datastream, key);
        // An amendment or a rating may have changed the datastream's times since the previous page.
        let skip_token = options.skip_token.map(|(last, key)| {
            let is_current =
                |datastream: &&Datastream| datastream.has_row_of(last, key.timestamp_ms);
            (*datastreams.iter().find(is_current).unwrap_or(&last), key)
        });
        if let Some((last, _)) = skip_token.filter(|_| !is_time_ordered) {
            // A client can alter a token, so `last` need not be in the catalog.
            let last_rank = catalog.has_sensor(last.sensor).then(|| get_rank(&last));
            datastreams.drain(
                ..datastreams.partition_point(|datastream| Some(get_rank(datastream)) < last_rank),
            );
        }
        let needed_count = options.skip + options.top + 1;
        let mut observations = Vec::new();
        for datastream in datastreams {
            let mut range_ms = datastream.narrow_range(filter.compute_time_bounds_ms());
            let previous = skip_token
                .filter(|(last, _)| is_time_ordered || *last == datastream)
                .map(|(last, key)| get_sort_key(last, key));
            match previous {
                Some((time_ms, ..)) if is_descending => {
                    range_ms.end = time_ms
                        .saturating_add(1)
                        .clamp(range_ms.start, range_ms.end)
                }
                Some((time_ms, ..)) => range_ms.start = time_ms.clamp(range_ms.start, range_ms.end),
                None => {}
            }
            let mut evaluator = datastream.create_evaluator(catalog);
            let mut match_count = 0;
            let is_selected = |reading: &Reading| {
                is_match(catalog, &filter, (datastream, &mut evaluator), reading)
                    && previous.is_none_or(|previous| {
                        let sort_key = get_sort_key(datastream, ReadingKey::new(reading));
                        if previous.1 == datastream && previous.2.matches_key(sort_key.2) {
                            match_count += 1;
                            false
                        } else if is_descending {
                            sort_key < previous
                        } else {
                            sort_key > previous
                        }
                    })
            };
            let definition = catalog.get_sensor(datastream.sensor);
            let scan = LimitedScan {
                sensor: datastream.sensor,
                definition,
                range_ms,
                is_descending,
                count: needed_count,
                detail: get_detail(&filter),
            };
            self.work_count += 1;
            let _permit = self.view.acquire_permit(false).await?;
            let readings = self
                .view
                .collect_readings(&scan, &mut self.quorum_status, is_selected)
                .await?;
            check_cursor_matches(match_count)?;
            observations.extend(readings.into_iter().filter_map(|reading| {
                let row = evaluator.evaluate_row(&reading)?;
                Some((datastream, reading, row))
            }));
            if is_time_ordered {
                observations.sort_by_cached_key(|(datastream, reading, _)| {
                    get_sort_key(*datastream, ReadingKey::new(reading))
                });
                if is_descending {
                    observations.reverse();
                }
            }
            observations.truncate(needed_count);
            if !self.quorum_status.has_quorum()
                || (!is_time_ordered && observations.len() == needed_count)
            {
                break;
            }
        }
        let has_more = observations.len() == needed_count && self.quorum_status.has_quorum();
        Ok(ObservationPage {
            observations: observations
                .into_iter()
                .skip(options.skip)
                .take(options.top)
                .collect(),
            has_more,
            total_count,
        })
    }

    /// Returns the interval from the first to the last verified Observation, or null if there is none.
    pub async fn read_phenomenon_time(&mut self, datastream: Datastream) -> ApiResult<Value> {
        let mut times = Vec::new();
        for order in ["phenomenonTime asc", "phenomenonTime desc"] {
            let parameters = [("$top", "1"), ("$orderby", order)]
                .map(|(name, value)| (name.into(), value.into()));
            let options = Options::parse(Kind::Observation, true, Parameters(parameters.into()))?;
            let page = self
                .read_observations(datastream.list_spans(self.catalog), &options, false)
                .await?;
            times.extend(
                (page.observations.iter())
                    .map(|(_, reading, _)| format_timestamp(reading.timestamp_ms)),
            );
        }
        Ok((times.len() == 2).then(|| times.join("/")).into())
    }

    async fn count_observations(
        &mut self,
        datastreams: &[Datastream],
        filter: &Filter,
    ) -> ApiResult<u64> {
        let (catalog, range_ms) = (self.catalog, filter.compute_time_bounds_ms());
        let expected_count = count_expected_readings(
            datastreams
                .iter()
                .map(|datastream| catalog.get_sensor(datastream.sensor)),
            &range_ms,
        );
        let _permit = self
            .view
            .acquire_permit(expected_count > limits::BULK_READING_COUNT)
            .await?;
        let mut sensors: Vec<_> = datastreams
            .iter()
            .map(|datastream| datastream.sensor)
            .collect();
        sensors.sort_unstable();
        sensors.dedup();
        let mut pages = (self.view).read_ranges(
            sensors
                .iter()
                .map(|sensor| create_range(*sensor, &range_ms)),
            get_detail(filter),
        );
        let mut count = 0;
        while let Some(page) = pages.read_page(&mut self.quorum_status).await? {
            for series in &page.series {
                for datastream in datastreams
                    .iter()
                    .filter(|datastream| datastream.sensor == series.sensor)
                {
                    let mut evaluator = datastream.create_evaluator(catalog);
                    count += series
                        .readings
                        .iter()
                        .filter(|reading| {
                            is_match(catalog, filter, (*datastream, &mut evaluator), reading)
                        })
                        .count() as u64;
                }
            }
        }
        Ok(count)
    }

    /// Returns the reading with `key` and its row for `datastream`, if it has one. Of several readings that
    /// match a short key, it takes the best proven.
    pub async fn find_observation(
        &mut self,
        datastream: Datastream,
        key: ReadingKey,
    ) -> ApiResult<Option<(Reading, RowValues)>> {
        let (definition, range_ms) = (
            self.catalog.get_sensor(datastream.sensor),
            key.timestamp_ms..key.timestamp_ms.saturating_add(1),
        );
        let scan = LimitedScan {
            sensor: datastream.sensor,
            definition,
            range_ms,
            is_descending: false,
            count: 1,
            detail: RowDetail::DefaultRows,
        };
        let mut best: Option<Reading> = None;
        let visit_reading = |reading: &Reading| {
            if key.matches_key(ReadingKey::new(reading))
                && best.as_ref().map(get_proof_rank) < Some(get_proof_rank(reading))
            {
                best = Some(reading.clone());
            }
            false
        };
        let _permit = self.view.acquire_permit(false).await?;
        self.view
            .collect_readings(&scan, &mut self.quorum_status, visit_reading)
            .await?;
        Ok(best.and_then(|reading| {
            let row = (datastream.create_evaluator(self.catalog)).evaluate_row(&reading)?;
            Some((reading, row))
        }))
    }
}

fn get_detail(filter: &Filter) -> RowDetail {
    if filter.has_verdict_term() {
        RowDetail::DefaultRows
    } else {
        RowDetail::Values
    }
}

/// Clients can drop `parameters`, so only a filter on the verdict gets readings that are not verified.
fn is_match(
    catalog: &crate::catalog::Catalog,
    filter: &Filter,
    (datastream, evaluator): (Datastream, &mut SpanEvaluator<'_>),
    reading: &Reading,
) -> bool {
    (reading.verdict == Verdict::Verified || !reading.is_omitted && filter.has_verdict_term())
        && (evaluator.evaluate_row(reading)).is_some_and(|row| {
            filter.matches(catalog, Entity::Observation(datastream, reading, &row))
        })
}

fn report_too_many_reads() -> ApiError {
    ApiError::limit_exceeded(format!(
        "the request orders or counts the Observations of more than {MAX_DATASTREAM_READS} Datastreams; filter on Datastream"
    ))
}
