//! States in a response whether quorums stand behind it, and as of when.

use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use pastnet_replica::QuorumStatus;

/// The time as of which quorums attest that the answer misses no reading and no declaration.
pub const AS_OF_HEADER: HeaderName = HeaderName::from_static("pastnet-as-of");
/// `CELL=AS_OF` for each cell of the answer, in Unix milliseconds or as `pending`. It is compact
/// because proxies limit the headers to a few KiB.
pub const CELLS_HEADER: HeaderName = HeaderName::from_static("pastnet-cells");

/// Returns `body` with status 200, or with 503 if it holds only pending results for some cell.
pub fn create_attested_response(quorum_status: &QuorumStatus, body: impl IntoResponse) -> Response {
    let status = match quorum_status.has_quorum() {
        true => StatusCode::OK,
        false => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, format_quorum_status_headers(quorum_status), body).into_response()
}

pub fn format_quorum_status_headers(quorum_status: &QuorumStatus) -> HeaderMap {
    let cells = Vec::from_iter(
        quorum_status
            .list_times()
            .map(|(cell, as_of_ms)| match as_of_ms {
                Some(as_of_ms) => format!("{}={as_of_ms}", cell.0),
                None => format!("{}=pending", cell.0),
            }),
    );
    let cells = (!cells.is_empty()).then(|| cells.join(","));
    [
        (AS_OF_HEADER, quorum_status.format_as_of()),
        (CELLS_HEADER, cells),
    ]
    .into_iter()
    .filter_map(|(name, text)| Some((name, HeaderValue::try_from(text?).ok()?)))
    .collect()
}
