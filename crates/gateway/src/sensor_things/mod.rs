//! A read-only OGC SensorThings 1.1 service under `/sta/v1.1`.

mod filter;
mod filter_parser;
mod model;
mod observations;
mod options;
mod resolver;

use axum::Json;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use axum::routing::get;
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::model::Kind;
use self::options::parse_resource_path;
use self::resolver::{Resolver, Resource};
use crate::access::get_authority;
use crate::error::{ApiError, ApiResult};
use crate::parameters::Parameters;
use crate::quorum_status::create_attested_response;
use crate::view::View;

const ROOT_PATH: &str = "/sta/v1.1";
/// Only the requirement classes that are met in full.
const CONFORMANCE: [&str; 2] = [
    "http://www.opengis.net/spec/iot_sensing/1.1/req/datamodel",
    "http://www.opengis.net/spec/iot_sensing/1.1/req/resource-path/resource-path-to-entities",
];

pub fn build_router() -> OpenApiRouter<()> {
    let (schemas, paths, _): (_, _, axum::routing::MethodRouter) = routes!(handle_request);
    let documented =
        OpenApiRouter::new().routes((schemas, paths, axum::routing::MethodRouter::<()>::new()));
    // The documented path stands for all resource paths, which one wildcard serves.
    let router = OpenApiRouter::with_openapi(documented.into_openapi());
    (["", "/", "/{*path}"].into_iter()).fold(router, |router, suffix| {
        router.route(&format!("{ROOT_PATH}{suffix}"), get(handle_request))
    })
}

/// An OGC SensorThings 1.1 entity set
///
/// Entities, relations and properties are addressed as that standard specifies.
#[utoipa::path(
    get, path = "/sta/v1.1/{entitySet}", operation_id = "list_entities",
    params(
        ("entitySet" = String, Path, example = "Things", pattern = "^(Things|Locations|HistoricalLocations|FeaturesOfInterest|Sensors|ObservedProperties|Datastreams|Observations)$"),
        ("$filter" = Option<String>, Query, description = "Comparisons, `and`, `or`, `not`, string matching and bounding boxes.", example = "id ne 'a'"),
        ("$orderby" = Option<String>, Query, description = "Observations can be ordered only by time."),
        ("$select" = Option<String>, Query, description = "Properties to return.", example = "id"),
        ("$expand" = Option<String>, Query, description = "Relations to include."),
        ("$top" = Option<u32>, Query, description = "Entities per page: 100 by default, and at most 10,000."),
        ("$skip" = Option<u32>, Query, description = "Entities to omit."),
        ("$count" = Option<bool>, Query, description = "Whether to return `@iot.count`."),
    ),
    responses((status = OK, description = "One page of the collection.", body = Object)),
)]
async fn handle_request(view: View, parameters: Parameters, request: Parts) -> ApiResult {
    let authority = get_authority(&request.headers)
        .ok_or_else(|| ApiError::invalid("the Host header is missing"))?;
    let root_url = format!("{}://{authority}{ROOT_PATH}", view.get_scheme());
    let encoded_path = request.uri.path()[ROOT_PATH.len()..].trim_matches('/');
    if encoded_path.is_empty() {
        parameters.reject_unknown()?;
        let sets = Kind::ALL.map(|kind| json!({ "name": kind.get_set_name(), "url": format!("{root_url}/{}", kind.get_set_name()) }));
        return Ok(Json(
            json!({ "value": sets, "serverSettings": { "conformance": CONFORMANCE } }),
        )
        .into_response());
    }
    let path = percent_decode_str(encoded_path)
        .decode_utf8()
        .map_err(|_| ApiError::invalid("the path is not UTF-8"))?;
    let segments = parse_resource_path(&path)?;
    // A path within one datastream must not wait for other cells.
    let is_within_datastream = segments[0].id.is_some()
        && ["Datastreams", "Observations"].contains(&segments[0].name.as_str());
    let (catalog, catalog_quorum_status) = match is_within_datastream {
        true => {
            let (_, sensor) =
                (view.find_in_catalog(|catalog| model::find_sensor(catalog, &segments[0]))).await?;
            let quorum_status = view.attest_cells([sensor.cell()]).await?;
            (view.get_catalog(), quorum_status)
        }
        false => view.refresh_catalog().await?,
    };
    let mut resolver = Resolver::new(&view, &catalog, catalog_quorum_status, &root_url);
    let resource = resolver
        .resolve_path(&segments, parameters, &format!("{root_url}/{encoded_path}"))
        .await?;
    let is_null = matches!(resource, Resource::NullProperty);
    let mut response = create_attested_response(
        &resolver.quorum_status,
        match resource {
            Resource::Json(value) => Json(value).into_response(),
            Resource::NullProperty => ().into_response(),
            Resource::RawValue(Value::String(text)) => text.into_response(),
            Resource::RawValue(value) => value.to_string().into_response(),
        },
    );
    if is_null && resolver.quorum_status.has_quorum() {
        *response.status_mut() = StatusCode::NO_CONTENT;
    }
    Ok(response)
}
