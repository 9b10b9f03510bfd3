//! What revocations have removed from the totals of sites.

use std::collections::BTreeSet;

use axum::Json;
use axum::http::StatusCode;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::Registry;
use pastnet_exhibit::{Contents, EvidenceSource};
use pastnet_protocol::SensorId;
use pastnet_verify::totals::TotalsRequest;
use serde::Serialize;
use utoipa::ToSchema;

use super::exhibit::{
    TimeZoneParameter, TotalsParameters, reject_request, take_time_zone, take_totals_options,
};
use super::selection::{SensorFilter, attest_sites};
use super::totals::take_request;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, RangeParameters};
use crate::quorum_status::create_attested_response;
use crate::view::View;

#[derive(Serialize, ToSchema)]
struct VoidedDevice {
    site: String,
    id: u32,
    /// `null` if no record shows its definition.
    name: Option<String>,
    /// What it alone would total, such as `12.000000 m3 (coverage 1.000000)`, or `none` or `not stated`.
    volume: String,
}

#[derive(Serialize, ToSchema)]
struct VoidedRecord {
    site: String,
    id: String,
    /// Such as `rating`, `exclusion` or `withdrawal`.
    kind: String,
    variable: String,
}

#[derive(Serialize, ToSchema)]
struct VoidedBody {
    devices: Vec<VoidedDevice>,
    records: Vec<VoidedRecord>,
}

/// Returns the voided devices of `site` that the view's token may know.
fn list_known_devices(view: &View, registry: &Registry, site: &str) -> Vec<SensorId> {
    let devices = registry.list_void_site_devices(site).into_keys();
    Vec::from_iter(devices.filter(|id| view.get_proof_client(&[*id]).is_ok()))
}

/// Returns the selected sites that have totals, among `names` unless that is empty.
async fn select_measured_sites(
    view: &View,
    mut parameters: Parameters,
    (names, may_be_empty): (Vec<String>, bool),
) -> ApiResult<Vec<String>> {
    (parameters.0).extend(names.into_iter().map(|name| ("site".to_owned(), name)));
    match take_request(view, &mut parameters).await {
        Ok((_, sites, ..)) => Ok(sites),
        Err(error) if may_be_empty && error.status == StatusCode::NOT_FOUND => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// Returns the selected sites, and the start of their first device. A site with a voided device need not have a
/// total, because that device can have been its only meter.
async fn select_sites(
    view: &View,
    parameters: &Parameters,
    names: Vec<String>,
) -> ApiResult<(BTreeSet<String>, Option<u64>)> {
    let registry = view.get_registry();
    let has_names = !names.is_empty();
    let (mut void_sites, other_names): (Vec<_>, Vec<_>) =
        (names.into_iter()).partition(|it| !list_known_devices(view, &registry, it).is_empty());
    let mut placements = Vec::from_iter(registry.list_void_placements().filter(|_| !has_names));
    placements.retain(|(id, _)| view.is_served(id.cell()) && view.get_proof_client(&[*id]).is_ok());
    let sites = match has_names && other_names.is_empty() {
        true => Vec::new(),
        false => {
            let selection = (other_names, !placements.is_empty());
            select_measured_sites(view, parameters.clone(), selection).await?
        }
    };
    let list_devices = |site: &String| list_known_devices(view, &registry, site);
    // A renamed site has its voided devices under both names.
    let listed = BTreeSet::from_iter(sites.iter().flat_map(list_devices));
    placements.retain(|(id, _)| !listed.contains(id));
    void_sites.extend(placements.into_iter().map(|(_, site)| site.to_owned()));
    let sites = BTreeSet::from_iter(sites.into_iter().chain(void_sites));
    let void_definitions = (sites.iter().flat_map(list_devices))
        .filter_map(|id| Some(registry.get_void_definition(id)?.1));
    let definitions = (sites
        .iter()
        .flat_map(|site| registry.list_site_sensors(site)))
    .filter_map(|id| registry.get_sensor(id));
    let installations_ms = (definitions.chain(void_definitions)).map(|it| it.installed_at_ms);
    let start_ms = installations_ms.min();
    Ok((sites, start_ms))
}

/// Takes the parameters of totals. An open range starts at `first_ms`, and ends now.
fn take_volume_request(
    registry: &Registry,
    parameters: &mut Parameters,
    first_ms: Option<u64>,
) -> ApiResult<TotalsRequest> {
    let filter: SensorFilter = parameters.take_fields()?;
    if filter.has_names() {
        return Err(ApiError::invalid("expected site, and no sensor"));
    }
    let variable = (filter.variable).ok_or_else(|| ApiError::invalid("variable is required"))?;
    let options = take_totals_options(parameters, variable)?;
    let mut range_ms = parameters.take_range_ms()?;
    if range_ms.start == 0 {
        range_ms.start = first_ms.unwrap_or(0);
    }
    if range_ms.end == u64::MAX {
        range_ms.end = get_wall_time_ms();
    }
    let zone = take_time_zone(parameters, registry)?;
    (options.create_request(range_ms, &zone)).map_err(reject_request)
}

/// The voided devices, ratings and annotations of each site
///
/// A revocation of a key can void its records, which then count in no total. Needs `variable`. Without `site`,
/// it has every selected site, and every site that has a voided device.
#[utoipa::path(
    get,
    path = "/api/v1/voided",
    params(SensorFilter, RangeParameters, TimeZoneParameter, TotalsParameters),
    responses((status = 200, description = "What the totals with these parameters leave out", body = VoidedBody))
)]
pub async fn get_voided(view: View, mut parameters: Parameters) -> ApiResult {
    let names = parameters.take_all("site");
    let mut quorum_status = match names.is_empty() {
        true => view.refresh_catalog().await?.1,
        false => attest_sites(&view, &names).await?,
    };
    let (sites, first_ms) = select_sites(&view, &parameters, names).await?;
    let (sites, registry) = (Vec::from_iter(sites), view.get_registry());
    let request = take_volume_request(&registry, &mut parameters, first_ms)?;
    parameters.reject_unknown()?;
    let devices = (sites.iter()).flat_map(|site| list_known_devices(&view, &registry, site));
    let cells = BTreeSet::from_iter(devices.map(SensorId::cell).filter(|it| view.is_served(*it)));
    quorum_status.merge(&view.attest_cells(cells).await?);
    let _permit = view.acquire_permit(sites.len() > 1).await?;
    let source = EvidenceSource::Stations(view.get_proof_client(&[])?);
    let voided = (source.list_voided(&sites, &request).await).map_err(ApiError::internal)?;
    let mut contents = Contents::default();
    contents.add_voided(&view.get_registry(), &voided);
    view.check_contents(&contents)?;
    let devices = voided.devices.into_iter().map(|device| VoidedDevice {
        site: device.site,
        id: device.id.0,
        name: device.name,
        volume: device.volume,
    });
    let records = voided.records.into_iter().map(|record| VoidedRecord {
        site: record.site,
        id: record.id,
        kind: record.kind.to_owned(),
        variable: record.variable,
    });
    let body = VoidedBody {
        devices: devices.collect(),
        records: records.collect(),
    };
    Ok(create_attested_response(&quorum_status, Json(body)))
}
