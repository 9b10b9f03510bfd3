//! A read-only OGC SensorThings 1.1 service under `/sta/v1.1`.

mod filter;
mod filter_parser;
mod model;
mod observations;
mod options;
mod resolver;

use std::sync::Arc;

use axum::extract::State;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};

use self::model::Kind;
use self::options::parse_resource_path;
use self::resolver::{Resolver, Resource};
use crate::access::get_authority;
use crate::error::{ApiError, ApiResult, get_quorum_status};
use crate::parameters::Parameters;
use crate::state::{CATALOG_MAX_AGE, Gateway};

const ROOT_PATH: &str = "/sta/v1.1";
/// Only the requirement classes that are met in full.
const CONFORMANCE: [&str; 2] = [
    "http://www.opengis.net/spec/iot_sensing/1.1/req/datamodel",
    "http://www.opengis.net/spec/iot_sensing/1.1/req/resource-path/resource-path-to-entities",
];

pub fn build_router() -> Router<Arc<Gateway>> {
    ["", "/", "/{*path}"]
        .into_iter()
        .fold(Router::new(), |router, suffix| {
            router.route(&format!("{ROOT_PATH}{suffix}"), get(handle_request))
        })
}

async fn handle_request(
    State(gateway): State<Arc<Gateway>>,
    parameters: Parameters,
    request: Parts,
) -> ApiResult {
    let authority = get_authority(&request.headers)
        .ok_or_else(|| ApiError::invalid("the Host header is missing"))?;
    let root_url = format!("{}://{authority}{ROOT_PATH}", gateway.scheme);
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
    // Every observation is read from a quorum, so only the other entity sets need a recent catalog.
    let is_within_datastream = segments[0].id.is_some()
        && ["Datastreams", "Observations"].contains(&segments[0].name.as_str());
    let catalog = match is_within_datastream {
        true => {
            gateway
                .find_in_catalog(|catalog| model::check_datastream(catalog, &segments[0]))
                .await?
                .0
        }
        false => gateway.refresh_catalog(CATALOG_MAX_AGE).await.0,
    };
    let mut resolver = Resolver::new(&gateway, &catalog, &root_url);
    let resource = resolver
        .resolve_path(&segments, parameters, &format!("{root_url}/{encoded_path}"))
        .await?;
    let status = get_quorum_status(resolver.has_quorum);
    Ok(match resource {
        Resource::Json(value) => (status, Json(value)).into_response(),
        Resource::RawValue(Value::String(text)) => (status, text).into_response(),
        Resource::RawValue(value) => (status, value.to_string()).into_response(),
    })
}
