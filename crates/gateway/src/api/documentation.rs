//! The parts of the OpenAPI document that several endpoints share.

use axum::http::StatusCode;
use serde::Serialize;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{ContentBuilder, HeaderBuilder, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoResponses, ToSchema};

use crate::error::ErrorBody;
use crate::parameters::VerdictName;

const ERROR_DESCRIPTION: &str = "400 for an invalid, unsupported or oversized request, 401 or 403 for refused access, 404 for an \
    unknown id, 429 under overload, 503 without a quorum, 504 after a timeout.";
const NO_QUORUM_DESCRIPTION: &str = "A cell has no quorum. The body is an error, or has what is known; every verdict of that cell \
    is then `pending`, and rows may be absent.";
const AS_OF_DESCRIPTION: &str = "In an answer with verdicts, the time as of which quorums attest that it misses no reading and no declaration.";

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "pastnet gateway", version = "1", description = "Read-only access to sensor readings and their verdicts. Unknown parameters are errors. Tokens are required only if the gateway has a `tokens_file`."),
    components(schemas(ErrorBody, FormatName, Row, VerdictName)),
    security((), ("bearer" = []), ("basic" = [])),
)]
pub struct Document;

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(
    dead_code,
    reason = "it describes `pastnet_rows::Format`, which is in a crate without `utoipa`"
)]
pub enum FormatName {
    Csv,
    Jsonl,
    Parquet,
}

/// One variable of one reading.
#[derive(Serialize, ToSchema)]
pub struct Row {
    site: String,
    sensor: String,
    index: u32,
    #[schema(format = DateTime)]
    timestamp: String,
    variable: String,
    /// An exact decimal; null if it is missing or the reading has no certificate.
    value: Option<f64>,
    unit: String,
    verdict: VerdictName,
    reason: Option<String>,
    #[schema(format = DateTime)]
    received_at: Option<String>,
    clock_error_ms: Option<u64>,
    /// What a station reports for a reading without a certificate.
    claimed_value: Option<f64>,
    /// The row's flags and words such as `excluded`, joined by semicolons.
    qualifier: Option<String>,
    /// The value after all annotations; null if it is excluded.
    corrected_value: Option<f64>,
    /// The id of the rating, if the row is derived from a stage.
    rating: Option<String>,
}

/// The response of an endpoint whose `format` parameter chooses the kind of file.
pub struct RowFiles;

impl IntoResponses for RowFiles {
    fn responses() -> std::collections::BTreeMap<String, RefOr<utoipa::openapi::Response>> {
        let content_types = [
            "text/csv",
            "application/jsonl",
            "application/vnd.apache.parquet",
        ];
        let response = (content_types.into_iter()).fold(
            ResponseBuilder::new().description("The complete result."),
            |response, content_type| response.content(content_type, ContentBuilder::new().build()),
        );
        [(StatusCode::OK.as_str().to_owned(), response.into())].into()
    }
}

/// Adds what holds for every operation: the security schemes, the as-of header and the failures.
pub fn complete_document(document: &mut OpenApi) {
    let components = document.components.get_or_insert_default();
    components.add_security_scheme(
        "bearer",
        SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)),
    );
    components.add_security_scheme(
        "basic",
        SecurityScheme::Http(Http::new(HttpAuthScheme::Basic)),
    );
    let error = || {
        ContentBuilder::new()
            .schema(Some(Ref::from_schema_name(ErrorBody::name())))
            .build()
    };
    for operation in document
        .paths
        .paths
        .values_mut()
        .filter_map(|path| path.get.as_mut())
    {
        let responses = &mut operation.responses.responses;
        if let Some(RefOr::T(complete)) = responses.get_mut(StatusCode::OK.as_str()) {
            let header = HeaderBuilder::new()
                .description(Some(AS_OF_DESCRIPTION))
                .build();
            complete
                .headers
                .insert("Pastnet-As-Of".into(), header.into());
            let mut incomplete = complete.clone();
            incomplete.description = NO_QUORUM_DESCRIPTION.into();
            // The JSON is that of the result or of an error.
            incomplete.content.insert(
                "application/json".into(),
                ContentBuilder::new().build().into(),
            );
            responses.insert(
                StatusCode::SERVICE_UNAVAILABLE.as_str().into(),
                incomplete.into(),
            );
        }
        let failure = ResponseBuilder::new()
            .description(ERROR_DESCRIPTION)
            .content("application/json", error());
        responses.insert("default".into(), failure.into());
    }
}
