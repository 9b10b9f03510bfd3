//! The volume that passed sites.

use axum::http::StatusCode;
use jiff::tz::TimeZone;
use pastnet_client::Series;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_exhibit::MAX_TOTAL_ATTEMPTS;
use pastnet_replica::{Attestation, Detail};
use pastnet_verify::UtcOffsets;
use pastnet_verify::totals::{
    ExtraMargins, SiteIntegrator, SiteTotals, TotalsRequest, format_csv, format_exceptions_csv,
    format_exceptions_json_lines, format_json_lines,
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
use crate::attestation::create_attested_response;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, Parsed, RangeParameters};
use crate::view::View;

/// The age of a proof without a lease. A total whose as-of time is older is read from the stations.
const MAX_REPLICA_LAG_MS: u64 = 5000;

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
    let mut sites = parameters.clone().take_all("site");
    if sites.is_empty() || !parameters.take_all("sensor").is_empty() {
        return Err(ApiError::invalid(
            "totals are of sites: expected site, and no sensor",
        ));
    }
    sites.sort();
    sites.dedup();
    let selection = RowSelection::resolve(view, parameters).await?;
    let sites = selection.select_whole_sites(sites)?;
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
    let request = (options.resolve(registry, &sites, selection.range_ms.clone(), &zone))
        .map_err(reject_request)?;
    Ok((selection, sites, request, zone))
}

/// The volume that passed each site
///
/// Needs `site` and `variable`. The format is `csv` or `jsonl`.
///
/// `total` is the least volume that the readings allow, and `total_max` the most, which is empty if they
/// set no bound. The two are equal unless `exception_count` is above 0. `estimated` is the volume of signed
/// estimates, which is in neither. `peak_flow` is the highest exact flow of one meter, in `unit` per hour.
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
pub async fn get_totals(view: View, mut parameters: Parameters) -> ApiResult {
    let (selection, sites, request, zone) = take_request(&view, &mut parameters).await?;
    let TextFormatParameter { format } = parameters.take_fields()?;
    let ExceptionsParameter { exceptions } = parameters.take_fields()?;
    let format_totals = match (format, exceptions.is_some_and(|Parsed(value)| value)) {
        (TextFormat::Csv, false) => format_csv,
        (TextFormat::Jsonl, false) => format_json_lines,
        (TextFormat::Csv, true) => format_exceptions_csv,
        (TextFormat::Jsonl, true) => format_exceptions_json_lines,
    };
    parameters.reject_unknown()?;
    let _permit = selection.acquire_permit(&view).await?;
    let (mut totals, mut attestation) = (Vec::new(), selection.attestation);
    for site in &sites {
        let mut margins = ExtraMargins::default();
        totals.push(loop {
            let site_totals =
                compute_site_totals(&view, site, &request, margins, &mut attestation).await?;
            if !margins.grow(&site_totals, get_wall_time_ms()) {
                break site_totals;
            }
        });
    }
    let text = format_totals(&totals, &UtcOffsets::new(&zone, request.get_range_ms()));
    Ok(create_attested_response(
        &attestation,
        (get_content_type(format.into()), text),
    ))
}

/// Returns the totals of `site` under one set of records.
async fn compute_site_totals(
    view: &View,
    site: &str,
    request: &TotalsRequest,
    margins: ExtraMargins,
    attestation: &mut Attestation,
) -> ApiResult<SiteTotals> {
    let mut detail = Detail::Values;
    'attempts: for _ in 0..MAX_TOTAL_ATTEMPTS {
        let registry = view.get_registry();
        let mut integrator =
            SiteIntegrator::new_checked(&registry, site, request).map_err(reject_request)?;
        let mut pages = view.read_site_ranges(
            &registry,
            site,
            integrator
                .list_ranges()
                .into_iter()
                .map(|it| margins.widen_range(it))
                .collect(),
            detail,
        )?;
        while let Some(page) = pages.read_page(attestation).await? {
            if !page.has_same_records(&registry) {
                continue 'attempts;
            }
            // The follower takes the first quorum, whatever its clocks. A read from the stations waits for right ones.
            let end_ms = page.series.iter().map(|series| series.to_ms).max();
            let expected_ms = get_wall_time_ms()
                .saturating_sub(MAX_REPLICA_LAG_MS + 2 * registry.parameters().clock_tolerance_ms);
            if detail == Detail::Values
                && page.has_quorum
                && Some(page.as_of_ms) < end_ms.min(Some(expected_ms))
            {
                detail = Detail::AllRows;
                continue 'attempts;
            }
            page.check_as_of_time().map_err(ApiError::no_quorum)?;
            let add_series = |series: &Series| {
                integrator.add_page(series.get_range(), page.as_of_ms, &series.readings)
            };
            block_in_place(|| page.series.iter().try_for_each(add_series))
                .map_err(ApiError::internal)?;
        }
        if !attestation.has_quorum() {
            return Err(ApiError::no_quorum(format!(
                "a cell of site {site:?} has no quorum"
            )));
        }
        return integrator.finish().map_err(reject_request);
    }
    let message = format!(
        "the records of site {site:?} changed during each of {MAX_TOTAL_ATTEMPTS} reads; try again"
    );
    Err(ApiError::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "records_changed",
        message,
    ))
}
