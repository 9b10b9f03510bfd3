//! What revocations have removed from the totals of sites.

use axum::Json;
use pastnet_exhibit::{Contents, EvidenceSource};
use serde::Serialize;
use utoipa::ToSchema;

use super::exhibit::{TimeZoneParameter, TotalsParameters};
use super::selection::SensorFilter;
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

/// The voided devices, ratings and annotations of each site
///
/// A revocation of a key can void its records, which then count in no total. Needs `site` and `variable`.
#[utoipa::path(
    get,
    path = "/api/v1/voided",
    params(SensorFilter, RangeParameters, TimeZoneParameter, TotalsParameters),
    responses((status = 200, description = "What the totals with these parameters leave out", body = VoidedBody))
)]
pub async fn get_voided(view: View, mut parameters: Parameters) -> ApiResult {
    let (selection, sites, request, _) = take_request(&view, &mut parameters).await?;
    parameters.reject_unknown()?;
    let _permit = selection.acquire_permit(&view).await?;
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
    Ok(create_attested_response(
        &selection.quorum_status,
        Json(body),
    ))
}
