//! Serves the files of the archive's public log.

use axum::extract::Path;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::ApiError;
use crate::view::View;

pub fn build_router() -> OpenApiRouter<()> {
    let (schemas, paths, _): (_, _, MethodRouter) = routes!(get_log_file);
    let documented = OpenApiRouter::new().routes((schemas, paths, MethodRouter::<()>::new()));
    // The documented path stands for all files, which one wildcard serves.
    OpenApiRouter::with_openapi(documented.into_openapi()).route("/log/{*path}", get(get_log_file))
}

/// Returns whether `path` has the form of a public file. None has a dot at the start of a segment.
fn is_public_path(path: &str) -> bool {
    let is_plain = |segment: &str| {
        let name = segment.strip_suffix(".p").unwrap_or(segment);
        (1..=8).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_alphanumeric())
    };
    match path.split_once('/') {
        None => [pastnet_log::HEAD_PATH, pastnet_log::KEY_PATH].contains(&path),
        Some((directory, rest)) => {
            ["tile", "index", "heads"].contains(&directory)
                && path.len() <= 64
                && rest.split('/').all(is_plain)
        }
    }
}

/// The public log's latest tree head
///
/// The log's other files are beside it, as `c2sp.org/tlog-tiles` specifies.
#[utoipa::path(get, path = "/log/checkpoint", responses((status = OK, description = "A signed note.", content_type = "text/plain")))]
async fn get_log_file(view: View, Path(path): Path<String>) -> Result<impl IntoResponse, ApiError> {
    let (mut file, archive) = (None, view.get_exhibit_stores().archive.as_ref());
    if let Some(archive) = archive.filter(|_| is_public_path(&path)) {
        file = (archive.get_log().read_file(&path).await).map_err(ApiError::internal)?;
    }
    let file = file.ok_or_else(|| ApiError::not_found("the public log has no such file"))?;
    let content_type = match path.contains('/') {
        true => "application/octet-stream",
        false => "text/plain; charset=utf-8",
    };
    // A tile never changes within one log, but a log with a new key takes over its path.
    let cache_control = match path.starts_with("tile/") {
        true => "private, max-age=86400",
        false => "no-store",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, cache_control),
    ];
    Ok((headers, file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_public_files_are_served() {
        for path in [
            "checkpoint",
            "key",
            "tile/entries/x001/002.p/7",
            "heads/000",
        ] {
            assert!(is_public_path(path), "{path}");
        }
        for path in [
            "../log-salter",
            "tile/../../log-salter",
            "tile//0",
            "batches/000",
            "tile/.p",
        ] {
            assert!(!is_public_path(path), "{path}");
        }
    }
}
