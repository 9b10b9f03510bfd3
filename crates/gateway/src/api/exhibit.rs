//! An exhibit as a ZIP file, and the current records for one.

use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use jiff::tz::TimeZone;
use pastnet_client::ClientError;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Registry, decode_records};
use pastnet_exhibit::{
    ExhibitEntry, ExhibitRequest, ForeignContent, RecordsRequest, TokenSource, TotalsOptions,
    UnmigratedRegistry, export_exhibit, export_listed_records, export_records, resolve_time_zone,
    write_zip,
};
use pastnet_verify::Header;
use pastnet_verify::format::REGISTRY_FILE;
use pastnet_verify::totals::{Interval, OverlappingMeters, TotalKind, VolumeUnit};
use serde::Deserialize;
use utoipa::IntoParams;

use super::selection::{RowSelection, SensorFilter};
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, Parsed, RangeParameters};
use crate::streaming::stream_body;
use crate::view::{View, create_disclosure_error};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TimeZoneParameter {
    /// An IANA time zone. The default is the deployment's.
    time_zone: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TotalsParameters {
    /// The unit of a total, such as `m3` or `l`.
    #[param(value_type = Option<String>)]
    unit: Option<Parsed<VolumeUnit>>,
    /// One total for each such calendar interval.
    #[param(value_type = Option<String>)]
    interval: Option<Parsed<Interval>>,
    /// `rate`, which is the default, or `counter` for a cumulative register.
    #[param(value_type = Option<String>)]
    kind: Option<Parsed<TotalKind>>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ExhibitParameters {
    /// Adds the totals of this variable.
    total: Option<String>,
    /// The case reference for the report.
    case: Option<String>,
    /// The person who prepares the exhibit.
    preparer: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RecordsParameters {
    /// The id of an exhibit that this gateway made, instead of a selection of sensors.
    exhibit: Option<String>,
}

pub(super) fn convert_error(error: anyhow::Error) -> ApiError {
    if error.is::<UnmigratedRegistry>() {
        return ApiError::new(StatusCode::CONFLICT, "unmigrated", error.to_string());
    }
    if error.is::<OverlappingMeters>() {
        return ApiError::invalid(format!("{error:#}"));
    }
    (error.downcast::<ClientError>()).map_or_else(ApiError::internal, ApiError::from)
}

/// Like [`convert_error`], for an export that can fail with [`ForeignContent`].
fn convert_export_error(view: &View, error: anyhow::Error) -> ApiError {
    match (error.is::<ForeignContent>(), view.is_limited()) {
        (true, true) => create_disclosure_error(),
        (true, false) => ApiError::new(StatusCode::CONFLICT, "other_site", error.to_string()),
        (false, _) => convert_error(error),
    }
}

pub(super) fn reject_request(error: anyhow::Error) -> ApiError {
    if error.is::<UnmigratedRegistry>() {
        return convert_error(error);
    }
    ApiError::invalid(format!("{error:#}"))
}

pub(super) fn take_time_zone(
    parameters: &mut Parameters,
    registry: &Registry,
) -> ApiResult<TimeZone> {
    resolve_time_zone(
        registry,
        parameters
            .take_fields::<TimeZoneParameter>()?
            .time_zone
            .as_deref(),
    )
    .map_err(reject_request)
}

/// Takes `unit`, `interval` and `kind`.
pub(super) fn take_totals_options(
    parameters: &mut Parameters,
    variable: String,
) -> ApiResult<TotalsOptions> {
    let TotalsParameters {
        unit,
        interval,
        kind,
    } = parameters.take_fields()?;
    Ok(TotalsOptions {
        variable,
        kind: kind.unwrap_or_default().0,
        unit: unit.unwrap_or_default().0,
        interval: interval.map(|interval| interval.0),
    })
}

/// Selects the sites that the request names, and the other selected sensors with their sites in its range.
async fn resolve_records_request(
    view: &View,
    parameters: &mut Parameters,
) -> ApiResult<RecordsRequest> {
    let sites = parameters.clone().take_all("site");
    let selection = RowSelection::resolve(view, parameters).await?;
    let range_ms = &selection.range_ms;
    let named = (selection.sensors.iter())
        .filter(|id| sites.is_empty() || selection.series.sensors.contains(id));
    let ranges =
        Vec::from_iter(named.map(|id| SensorRange::new(*id, range_ms.start, range_ms.end)));
    Ok(RecordsRequest {
        sensors: selection.sensors.clone(),
        site_ids: (selection.catalog.registry).list_covered_site_ids(&ranges, &sites),
        ..RecordsRequest::default()
    })
}

/// The current records of some sensors, for `pastnet verify --records`
#[utoipa::path(
    get, path = "/api/v1/records", params(RecordsParameters, SensorFilter, RangeParameters, TimeZoneParameter),
    responses((status = OK, description = "The records, with a quorum's signed as-of time.", content_type = "application/json")),
)]
pub async fn get_records(view: View, mut parameters: Parameters) -> ApiResult {
    let find_entry = |id: String| {
        let entry =
            (view.get_exhibit_stores().exhibits.find_entry(&id)).map_err(ApiError::internal)?;
        (entry.filter(|entry| view.get_proof_client(&entry.list_sensor_ids()).is_ok())).ok_or_else(
            || ApiError::not_found(format!("exhibit {id:?} is not in this gateway's list")),
        )
    };
    take_time_zone(&mut parameters, &view.get_registry())?;
    let id = parameters.take_fields::<RecordsParameters>()?.exhibit;
    let entry = id.map(find_entry).transpose()?;
    let mut request = match &entry {
        Some(entry) => entry.create_records_request(&view.get_registry()),
        None => resolve_records_request(&view, &mut parameters).await?,
    };
    parameters.reject_unknown()?;
    let client = view.get_proof_client(&request.sensors)?;
    let is_bulk = (entry.as_ref())
        .is_some_and(|entry| !entry.list_exposed_ranges(&client.get_registry()).is_empty());
    let _permit = view.acquire_permit(is_bulk).await?;
    let records = loop {
        let result = match &entry {
            Some(entry) => export_listed_records(client, entry, &request).await,
            None => export_records(client, &request).await,
        };
        let result = match result {
            Ok(records) => view.check_records(&records.records).map(|()| records),
            Err(error) if error.is::<ForeignContent>() => Err(convert_export_error(&view, error)),
            Err(error) => return Err(convert_error(error)),
        };
        match result {
            // The exhibit of a single sensor needs no record of its site's other devices.
            Err(_) if !request.omits_site_devices => request.omits_site_devices = true,
            result => break result?,
        }
    };
    Ok((
        [(header::CONTENT_TYPE, "application/json")],
        records.encode(),
    )
        .into_response())
}

/// An exhibit for `pastnet verify`, as a ZIP file
#[utoipa::path(
    get, path = "/api/v1/exhibit", params(SensorFilter, RangeParameters, TimeZoneParameter, ExhibitParameters, TotalsParameters),
    responses((status = OK, description = "The exhibit.", content_type = "application/zip")),
)]
pub async fn get_exhibit(view: View, mut parameters: Parameters, request: Parts) -> ApiResult {
    let sites = parameters.clone().take_all("site");
    let selection = RowSelection::resolve(&view, &mut parameters).await?;
    let sites = selection.select_whole_sites(sites)?;
    let registry = &selection.catalog.registry;
    let ExhibitParameters {
        total,
        case,
        preparer,
    } = parameters.take_fields()?;
    // A named sensor gets all its rows, and a site's device only those of the site.
    let exhibit = ExhibitRequest {
        sensors: selection.select_whole_sensors()?,
        range_ms: selection.range_ms.clone(),
        time_zone: take_time_zone(&mut parameters, registry)?,
        totals: total
            .map(|variable| take_totals_options(&mut parameters, variable))
            .transpose()?,
        header: Header {
            case_reference: case.unwrap_or_default(),
            preparer: preparer.unwrap_or_default(),
            sites,
            ..Header::default()
        },
        may_disclose: false,
    };
    parameters.reject_unknown()?;
    if !selection.series.variables.is_empty() {
        return Err(ApiError::unsupported(
            "variable is not supported: an exhibit has all variables of its sensors",
        ));
    }
    let sensors = selection.sensors.clone();
    // The error of an invalid request could name a device of one of the sites.
    let devices = (exhibit.header.sites.iter()).flat_map(|site| registry.list_site_sensors(site));
    view.get_proof_client(&Vec::from_iter(devices.chain(sensors.iter().copied())))?;
    exhibit.validate(registry).map_err(reject_request)?;
    let permit = selection.acquire_permit(&view).await?;
    let response = stream_body(&request, move |body| {
        let _permit = permit;
        let temporary_directory = tempfile::tempdir()?;
        let directory = temporary_directory.path().join("exhibit");
        let stores = view.get_exhibit_stores();
        let export = export_exhibit(
            view.get_proof_client(&sensors)?,
            (stores.archive.as_ref()).map(|archive| TokenSource {
                archive,
                is_required: stores.has_timestamp_authority,
            }),
            &exhibit,
            &directory,
        );
        let findings = body
            .wait_for(export)?
            .map_err(|error| convert_export_error(&view, error))?;
        let records = decode_records(&std::fs::read(directory.join(REGISTRY_FILE))?);
        view.check_records(&records.map_err(ApiError::internal)?)?;
        reject_missing_proofs(&findings.list_missing_proofs())?;
        let entry = ExhibitEntry::new(
            &exhibit.header,
            &findings,
            "gateway".to_owned(),
            get_wall_time_ms(),
        );
        if let Err(error) = stores.exhibits.add_entry(&entry, &directory) {
            tracing::warn!(
                "`pastnet declare` may not name this exhibit, and `pastnet replace-station` may void its signatures: {error:#}"
            );
        }
        write_zip(&directory, body)?;
        Ok(Default::default())
    });
    let headers = [
        (header::CONTENT_TYPE, "application/zip"),
        (
            header::CONTENT_DISPOSITION,
            "attachment; filename=\"exhibit.zip\"",
        ),
    ];
    Ok((headers, response.await?).into_response())
}

/// Fails if there are `objections`, with which a verifier would not accept the exhibit.
fn reject_missing_proofs(objections: &[String]) -> ApiResult<()> {
    if objections.is_empty() {
        return Ok(());
    }
    let message = format!(
        "a verifier would not accept this exhibit alone: {}. Repeat the request in a minute; `pastnet \
         exhibit` writes the files in any case",
        objections.join("; ")
    );
    Err(ApiError::new(StatusCode::CONFLICT, "unproven", message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_proofs_give_status_409_with_each_objection() {
        assert_eq!(reject_missing_proofs(&[]), Ok(()));
        let error = reject_missing_proofs(&["first".into(), "second".into()]).unwrap_err();
        assert_eq!(
            (error.status, error.code),
            (StatusCode::CONFLICT, "unproven")
        );
        assert!(error.message.contains("first; second"), "{}", error.message);
    }
}
