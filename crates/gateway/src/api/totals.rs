//! The volume that passed sites.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;

use axum::http::request::Parts;
use axum::response::IntoResponse;
use jiff::tz::TimeZone;
use pastnet_client::rows::{DAY_MS, intersect_ranges};
use pastnet_evidence::Registry;
use pastnet_replica::QuorumStatus;
use pastnet_verify::UtcOffsets;
use pastnet_verify::totals::{
    PartTotal, SitePeriods, TotalsRequest, format_csv, format_exceptions_csv,
    format_exceptions_json_lines,
};
use serde::Deserialize;
use tokio::task::block_in_place;
use utoipa::IntoParams;

use super::documentation::{TextFiles, TextFormat, TextFormatParameter};
use super::exhibit::{
    TimeZoneParameter, TotalsParameters, reject_request, take_time_zone, take_totals_options,
};
use super::readings::get_content_type;
use super::selection::{RowSelection, SensorFilter};
use super::site_totals::SiteReader;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, Parsed, RangeParameters};
use crate::streaming::stream_body;
use crate::view::View;
use crate::workers::{get_worker_count, run_jobs};

/// The days or periods of all sites whose totals are computed together.
const BATCH_DAY_COUNT: u64 = 200_000;
/// The sites of one worker's turn. Fewer would balance no better, and wake more threads.
const MAX_JOB_SITE_COUNT: usize = 8;
/// This many rows end before the headers are sent.
const MAX_BUFFERED_ROW_COUNT: usize = 500;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ExceptionsParameter {
    /// With `true`, the rows are the unresolved exceptions of a counter, each with its readings and bounds.
    #[param(value_type = Option<bool>)]
    exceptions: Option<Parsed<bool>>,
}

/// Takes the parameters that select sites, periods and a variable.
pub(super) async fn take_request(
    view: &View,
    parameters: &mut Parameters,
) -> ApiResult<(RowSelection, Vec<String>, TotalsRequest, TimeZone)> {
    if !parameters.take_all("sensor").is_empty() {
        return Err(ApiError::invalid(
            "totals are of sites: expected site or another condition, and no sensor",
        ));
    }
    let filter: SensorFilter = parameters.take_fields()?;
    let selection = RowSelection::from_filter(view, filter, parameters.take_range_ms()?).await?;
    let mut sites = selection.series.sites.clone();
    if sites.is_empty() {
        let spans = (selection.sensors.iter()).flat_map(|id| selection.select_spans(*id));
        let spans =
            spans.filter(|span| !intersect_ranges(&span.range_ms, &selection.range_ms).is_empty());
        sites = BTreeSet::from_iter(spans.map(|span| span.site.to_owned()));
    }
    let sites = selection.select_whole_sites(Vec::from_iter(sites))?;
    if selection.sensors.is_empty() || sites.is_empty() {
        return Err(ApiError::not_found("no sensor meets all conditions"));
    }
    let variable = (selection.series.variables.first().cloned())
        .ok_or_else(|| ApiError::invalid("variable is required"))?;
    let options = take_totals_options(parameters, variable)?;
    let registry = &selection.catalog.registry;
    let zone = take_time_zone(parameters, registry)?;
    for site in sites.iter().filter(|_| view.is_limited()) {
        let devices = registry.list_site_sensors(site).into_iter();
        view.check_site_rows(
            registry,
            site,
            devices.map(|id| (id, selection.range_ms.clone())),
        )?;
    }
    let request =
        block_in_place(|| options.resolve(registry, &sites, selection.range_ms.clone(), &zone))
            .map_err(reject_request)?;
    Ok((selection, sites, request, zone))
}

/// The volume that passed each site
///
/// Needs `variable`. Without `site`, it has every selected site with that variable in the range. The format is `csv` or `jsonl`.
///
/// `total` is the least volume that the readings allow, and `total_max` the most, which is empty if they
/// set no bound, as in a gap. Later readings can change a counter's `total`; the volume is at least `total_min`. `prorated` shares a
/// silence between periods by time. `assumptions` states what no reading shows. `estimated` is the volume of signed
/// estimates, which is not in `total`. `peak_flow` is the highest exact flow of one meter, in `unit` per hour.
#[utoipa::path(
    get,
    path = "/api/v1/totals",
    params(
        SensorFilter,
        RangeParameters,
        TimeZoneParameter,
        TotalsParameters,
        ExceptionsParameter,
        TextFormatParameter
    ),
    responses(TextFiles)
)]
pub async fn get_totals(view: View, mut parameters: Parameters, http_request: Parts) -> ApiResult {
    let (selection, sites, request, zone) = take_request(&view, &mut parameters).await?;
    let TextFormatParameter { format } = parameters.take_fields()?;
    let ExceptionsParameter { exceptions } = parameters.take_fields()?;
    parameters.reject_unknown()?;
    let permit = selection.acquire_permit(&view).await?;
    let range_ms = request.get_range_ms();
    let day_count = (range_ms.end - range_ms.start) / DAY_MS + request.boundaries_ms.len() as u64;
    let table = Arc::new(TotalsTable {
        zone: UtcOffsets::new(&zone, range_ms),
        has_exceptions: exceptions.is_some_and(|Parsed(value)| value),
        view,
        request,
        format,
    });
    let response = stream_body(&http_request, move |mut body| {
        let (_permit, mut quorum_status) = (permit, selection.quorum_status);
        // The headers of a large response are sent while later sites are being read.
        if sites.len() > 1
            && (table.has_exceptions
                || sites.len() * table.request.boundaries_ms.len() > MAX_BUFFERED_ROW_COUNT)
        {
            quorum_status.mark_sent();
        }
        body.write_all(table.format_header().as_bytes())?;
        for sites in sites.chunks((BATCH_DAY_COUNT / day_count).max(1) as usize) {
            body.mark_if_sent(&mut quorum_status);
            let (registry, site_days) = body.wait_for(table.view.read_daily_volumes(
                sites,
                &table.request,
                &mut quorum_status,
            ))??;
            let job_size = (sites.len() / get_worker_count()).clamp(1, MAX_JOB_SITE_COUNT);
            let (mut inputs, initial) =
                (sites.iter().cloned().zip(site_days), quorum_status.clone());
            let jobs = (0..sites.len().div_ceil(job_size)).map(|_| {
                let inputs = Vec::from_iter(inputs.by_ref().take(job_size));
                table
                    .clone()
                    .format_sites(registry.clone(), inputs, initial.clone())
            });
            run_jobs(&body.clone(), jobs, |(text, job_quorum_status)| {
                quorum_status.merge(&job_quorum_status);
                body.report_quorum_status(&quorum_status)?;
                Ok(body.write_all(text.as_bytes())?)
            })?;
        }
        Ok(Default::default())
    });
    Ok((get_content_type(format.into()), response.await?).into_response())
}

/// The rows of one response.
struct TotalsTable {
    view: View,
    request: TotalsRequest,
    zone: UtcOffsets,
    format: TextFormat,
    has_exceptions: bool,
}

impl TotalsTable {
    fn format_header(&self) -> String {
        match (self.format, self.has_exceptions) {
            (TextFormat::Csv, false) => format_csv(&[], &self.zone),
            (TextFormat::Csv, true) => format_exceptions_csv(&[], &self.zone),
            (TextFormat::Jsonl, _) => String::new(),
        }
    }

    /// Returns the rows of `sites`, each of which comes with its current days under `registry`.
    async fn format_sites(
        self: Arc<Self>,
        registry: Arc<Registry>,
        sites: Vec<(String, Vec<PartTotal>)>,
        mut quorum_status: QuorumStatus,
    ) -> ApiResult<(String, QuorumStatus)> {
        let (mut text, request) = (String::new(), &self.request);
        for (site, days) in sites {
            let mut reader = SiteReader {
                view: &self.view,
                site: &site,
                quorum_status: &mut quorum_status,
            };
            if self.has_exceptions {
                let totals = [reader.compute_from_rows(request).await?];
                text += &match self.format {
                    TextFormat::Csv => format_exceptions_csv(&totals, &self.zone)
                        .split_off(self.format_header().len()),
                    TextFormat::Jsonl => format_exceptions_json_lines(&totals, &self.zone),
                };
                continue;
            }
            let periods = &reader
                .compute_periods(request, (registry.clone(), days))
                .await?;
            let periods = SitePeriods {
                site: &site,
                variable: &request.variable,
                unit: request.unit,
                periods,
            };
            text += &match self.format {
                TextFormat::Csv => periods.format_csv_rows(&self.zone),
                TextFormat::Jsonl => periods.format_json_lines(&self.zone),
            };
        }
        Ok((text, quorum_status))
    }
}
