//! The parts of the OpenAPI document that several endpoints share.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use pastnet_client::rows::Format;
use serde::{Deserialize, Serialize};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{
    ContentBuilder, HeaderBuilder, OpenApi, Ref, RefOr, Response, ResponseBuilder,
};
use utoipa::{IntoParams, IntoResponses, ToSchema};

use crate::error::ErrorBody;
use crate::parameters::VerdictName;

const ERROR_DESCRIPTION: &str = "400 for an invalid, unsupported or oversized request, 401 or 403 for refused access, 404 for an \
    unknown id, 409 for an ambiguous one, 429 under overload, 503 without a quorum, 504 after a timeout.";
const NO_QUORUM_DESCRIPTION: &str = "A cell has no quorum. The body is an error, or has what is known; every verdict of that cell \
    is then `pending`, and rows may be absent.";
/// Each response header, its description, and the paths that send it. No paths stand for all.
#[rustfmt::skip]
const HEADERS: [(&str, &str, &[&str]); 5] = [
    ("Pastnet-As-Of", "In an answer with verdicts, the time as of which quorums attest that it misses no reading and no declaration.", &[]),
    ("Pastnet-Cells", "In an answer with verdicts, each cell's as-of time in Unix milliseconds, as in `0=1799424000123,1=pending`.", &[]),
    (
        "Pastnet-Omitted-Rows", "The number of rows that only `all_rows` returns. It is a trailer in a response above 1 MiB.",
        &["/api/v1/readings", "/api/v1/latest", "/api/v1/export"],
    ),
    ("Link", "With `limit`, the next page as `<URL>; rel=\"next\"`. The last page has none.", &["/api/v1/readings"]),
    ("Content-Disposition", "The name of the file.", &["/api/v1/export", "/api/v1/exhibit"]),
];
const CSV_TYPE: &str = "text/csv";
const JSON_LINES_TYPE: &str = "application/jsonl";
const PARQUET_TYPE: &str = "application/vnd.apache.parquet";

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "pastnet gateway", version = "1", description = "Read-only access to sensor readings and their verdicts. Unknown parameters are errors. Tokens are required once the gateway has any. A token can be limited to some sites; a path that describes stations then answers 403."),
    components(schemas(ErrorBody, FormatName, TextFormat, Row, VerdictName)),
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

/// The formats of an endpoint that has no Parquet output.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TextFormat {
    #[default]
    #[serde(alias = "CSV")]
    Csv,
    #[serde(alias = "JSONL")]
    Jsonl,
}

impl From<TextFormat> for Format {
    fn from(format: TextFormat) -> Self {
        match format {
            TextFormat::Csv => Self::Csv,
            TextFormat::Jsonl => Self::JsonLines,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TextFormatParameter {
    /// The format of the body. The default is `csv`.
    #[param(value_type = Option<TextFormat>)]
    #[serde(default)]
    pub format: TextFormat,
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

/// The response of an endpoint that takes a [`FormatName`].
pub struct RowFiles;
/// The response of an endpoint that takes a [`TextFormat`].
pub struct TextFiles;
pub struct ParquetFile;

impl IntoResponses for RowFiles {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        describe_files(&[CSV_TYPE, JSON_LINES_TYPE, PARQUET_TYPE])
    }
}

impl IntoResponses for TextFiles {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        describe_files(&[CSV_TYPE, JSON_LINES_TYPE])
    }
}

impl IntoResponses for ParquetFile {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        describe_files(&[PARQUET_TYPE])
    }
}

fn describe_files(content_types: &[&str]) -> BTreeMap<String, RefOr<Response>> {
    let response = content_types.iter().fold(
        ResponseBuilder::new().description("The complete result."),
        |response, content_type| response.content(*content_type, ContentBuilder::new().build()),
    );
    [(StatusCode::OK.as_str().to_owned(), response.into())].into()
}

/// Adds what holds for every operation: the security schemes, the headers and the failures.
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
    let paths = document.paths.paths.iter_mut();
    for (path, operation) in paths.filter_map(|(path, item)| Some((path, item.get.as_mut()?))) {
        let responses = &mut operation.responses.responses;
        if let Some(RefOr::T(complete)) = responses.get_mut(StatusCode::OK.as_str()) {
            for (name, description, paths) in HEADERS {
                if paths.is_empty() || paths.contains(&path.as_str()) {
                    let header = HeaderBuilder::new().description(Some(description)).build();
                    complete.headers.insert(name.into(), header.into());
                }
            }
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
