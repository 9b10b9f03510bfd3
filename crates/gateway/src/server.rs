//! The listener, TLS, and the policy that applies to every request.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use pastnet_archive::{Archive, get_tls_provider};
use pastnet_archiver::Archiver;
use pastnet_client::Client;
use pastnet_deployment::Deployment;
use pastnet_exhibit::ExhibitList;
use pastnet_protocol::CellId;
use pastnet_replica::Replica;
use rustix::process::geteuid;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tower_http::cors::{AllowOrigin, CorsLayer};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::access::{AccessPolicy, read_secret_file};
use crate::api::documentation::{Document, complete_document};
use crate::error::ApiError;
use crate::local_registry::follow_local_registry;
use crate::open_response::OpenResponse;
use crate::peer::Peer;
use crate::quorum_status::{AS_OF_HEADER, CELLS_HEADER};
use crate::state::{ExhibitStores, Gateway};
use crate::streaming::OMITTED_ROWS_HEADER;
use crate::timestamp_client::load_authority;
use crate::tokens::TokenFile;
use crate::view::View;
use crate::write_timeout::WriteTimeout;
use crate::{Config, api, assets, limits, metrics, sensor_things};

const LIVENESS_PATH: &str = "/healthz";
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const RESPONSE_HEADERS: [(HeaderName, &str); 3] = [
    // A declaration can change any verdict, so no response may be reused, except a tile of the log.
    (header::CACHE_CONTROL, "no-store"),
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
];

/// Serves `deployment` until SIGINT or SIGTERM. Needs a multi-threaded tokio runtime.
pub async fn run_gateway(deployment: &Deployment, config: &Config) -> Result<()> {
    let address = config.listen.unwrap_or(deployment.get_gateway_address());
    let token_file = TokenFile::new(&deployment.get_gateway_directory());
    config.validate(address, token_file.get_path().exists())?;
    let tls = config
        .tls_certificate
        .as_deref()
        .zip(config.tls_key.as_deref())
        .map(load_tls_acceptor)
        .transpose()?;
    let policy = Arc::new(AccessPolicy::load(
        geteuid().as_raw(),
        config.tokens_file.as_deref(),
        token_file,
    )?);
    let archive = config
        .get_archive_location()
        .map(|location| open_archive(location, deployment))
        .transpose()?;
    let scheme = get_scheme(tls.is_some());
    let exhibits = ExhibitList::new(
        &deployment.get_gateway_directory(),
        deployment.get_directory(),
    );
    let client = Client::open(deployment)?;
    // An additional gateway on this machine has a replica of its own.
    let replica_name = (config.listen).map_or("replica".to_owned(), |address| {
        format!("replica-{}", address.port())
    });
    let replica = Arc::new(Replica::open(
        client.clone(),
        archive.clone(),
        &deployment.get_gateway_directory(),
        &replica_name,
        config.cells.iter().copied().map(CellId).collect(),
    )?);
    let gateway = Arc::new(Gateway::new(
        deployment.clone(),
        client,
        replica.clone(),
        ExhibitStores {
            archive: archive.clone(),
            has_timestamp_authority: !config.timestamp_authorities.is_empty(),
            exhibits,
        },
        scheme,
    ));

    let authorities = config
        .timestamp_authorities
        .iter()
        .map(load_authority)
        .collect::<Result<_>>()?;
    let cosigners = config.create_cosigner_clients()?;
    let archiver = archive.map(|archive| {
        Archiver::new(
            gateway.client.clone(),
            replica.clone(),
            gateway.metrics.archive.clone(),
            archive,
            authorities,
            cosigners,
            deployment.get_gateway_directory(),
        )
    });

    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!("serving {scheme}://{}/", listener.local_addr()?);
    // The set cancels its tasks when this function returns.
    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(follow_local_registry(gateway.clone()));
    tasks.spawn(follow_unserved_homes(gateway.clone()));
    tasks.spawn(crate::fencing::fence_lost_members(gateway.clone()));
    if let Some(archiver) = archiver {
        tasks.spawn(archiver.run_forever());
    }
    let result = tokio::select! {
        result = accept_connections(listener, tls, build_router(gateway, policy, config), limits::SEND_TIMEOUT) => result,
        () = replica.maintain_cells() => Ok(()),
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    };
    replica.store_all_series();
    result
}

/// Fetches the records of the cells that are not served, and store ratings or annotations of a served sensor.
async fn follow_unserved_homes(gateway: Arc<Gateway>) {
    let (mut registry_length, mut cells) = (0, Vec::new());
    loop {
        let (registry, replica) = (gateway.client.get_registry(), &gateway.replica);
        if std::mem::replace(&mut registry_length, registry.len()) != registry.len() {
            let (served, unserved): (Vec<_>, Vec<_>) =
                (registry.list_cells().into_iter()).partition(|cell| replica.is_served(*cell));
            let sensors = (served.iter().filter(|_| !unserved.is_empty()))
                .flat_map(|cell| registry.list_cell_sensors(*cell));
            cells = Vec::from_iter(registry.list_home_cells(sensors.map(|(id, _)| id)));
            cells.retain(|cell| unserved.contains(cell));
        }
        let interval = Duration::from_millis(registry.parameters().testimony_interval_ms);
        drop(registry);
        if !cells.is_empty() {
            // The gateway's own clock can be wrong.
            let proofs =
                (replica.list_cells().into_iter().flatten()).filter_map(|it| it.get_proof());
            let as_of_ms = proofs.map(|proof| proof.as_of_ms).max();
            let results = gateway.client.try_refresh_cells(cells.clone()).await;
            let refreshed = results.into_iter().filter(|(_, result)| result.is_ok());
            (gateway.lock_home_times())
                .extend(refreshed.filter_map(|(cell, _)| Some((cell, as_of_ms?))));
        }
        tokio::time::sleep(interval).await;
    }
}

fn get_scheme(has_tls: bool) -> &'static str {
    if has_tls { "https" } else { "http" }
}

/// Returns the base URL of the gateway of `deployment`. Without readable settings it assumes TLS
/// wherever the address requires it.
pub fn get_gateway_url(deployment: &Deployment) -> String {
    let address = deployment.get_gateway_address();
    let config = Config::load(&deployment.get_gateway_directory()).unwrap_or_default();
    let scheme = get_scheme(config.tls_key.is_some() || !address.ip().is_loopback());
    format!("{scheme}://{address}")
}

/// Opens the archive at `location`, and creates it if it is a missing directory.
pub fn open_archive(location: &str, deployment: &Deployment) -> Result<Archive> {
    if !location.contains("://") {
        std::fs::create_dir_all(location)
            .with_context(|| format!("cannot create the archive directory {location}"))?;
    }
    Archive::open(location, deployment.get_root_fingerprint())
}

fn load_tls_acceptor((certificate_path, key_path): (&Path, &Path)) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read tls_certificate {}", certificate_path.display()))?;
    let key = PrivateKeyDer::from_pem_slice(read_secret_file(key_path)?.as_bytes())
        .with_context(|| format!("cannot read tls_key {}", key_path.display()))?;
    let config = ServerConfig::builder_with_provider(get_tls_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key);
    Ok(Arc::new(config.context("tls_certificate and tls_key are not a valid pair")?).into())
}

/// Whether the gateway process serves
#[utoipa::path(get, path = LIVENESS_PATH, security(()), responses((status = OK, description = "`ok`", content_type = "text/plain")))]
async fn get_liveness() -> &'static str {
    "ok\n"
}

/// Lets the pages of `origins` read responses. They must send a token themselves, because a browser
/// sends its stored credentials only where a response allows that.
fn create_cors_layer(origins: &[String]) -> CorsLayer {
    let allowed = match origins.iter().any(|origin| origin == "*") {
        true => AllowOrigin::any(),
        false => AllowOrigin::list(origins.iter().filter_map(|origin| origin.parse().ok())),
    };
    CorsLayer::new()
        .allow_origin(allowed)
        .allow_methods([Method::GET, Method::HEAD])
        .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE])
        .expose_headers([
            AS_OF_HEADER,
            CELLS_HEADER,
            OMITTED_ROWS_HEADER,
            header::LINK,
            header::CONTENT_DISPOSITION,
        ])
}

/// Returns the JSON that `/openapi.json` serves.
pub fn format_openapi_document() -> Result<String> {
    Ok(build_documented_routes().1.to_json()?)
}

/// Returns the routes that have the [`Gateway`] as their state, which refuse a limited token, together
/// with those that have only a [`View`].
fn build_documented_routes() -> (Router<Arc<Gateway>>, utoipa::openapi::OpenApi) {
    let scoped: OpenApiRouter<()> = (api::build_scoped_router())
        .merge(sensor_things::build_router())
        .merge(crate::public_log::build_router())
        .routes(routes!(get_liveness));
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .merge(api::build_unlimited_router())
        .routes(routes!(metrics::get_metrics))
        .route_layer(middleware::from_fn(refuse_limited_token))
        .merge(scoped.with_state(()))
        .split_for_parts();
    complete_document(&mut document);
    (router, document)
}

async fn refuse_limited_token(view: View, request: Request, next: Next) -> Response {
    match view.is_limited() {
        true => ApiError::outside_scope("this path needs a token for all sites").into_response(),
        false => next.run(request).await,
    }
}

fn build_router(gateway: Arc<Gateway>, policy: Arc<AccessPolicy>, config: &Config) -> Router {
    let (router, document) = build_documented_routes();
    let router = router
        .with_state(gateway.clone())
        .merge(assets::build_router())
        .route("/openapi.json", get(async move || axum::Json(document)))
        .fallback(|| async {
            ApiError::not_found("the path does not exist; /openapi.json lists the paths")
        })
        .method_not_allowed_fallback(|| async {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "read_only",
                "the gateway is read-only; expected GET or HEAD",
            )
        })
        .layer(middleware::from_fn_with_state(
            (gateway, policy),
            handle_request,
        ));
    match config.cors_origins.as_slice() {
        [] => router,
        origins => router.layer(create_cors_layer(origins)),
    }
}

async fn handle_request(
    State((gateway, policy)): State<(Arc<Gateway>, Arc<AccessPolicy>)>,
    mut request: Request,
    next: Next,
) -> Response {
    let started_at = Instant::now();
    let matched_path = request.extensions().get::<MatchedPath>().cloned();
    let route = matched_path.as_ref().map_or("other", MatchedPath::as_str);
    let grant = policy
        .check_request(
            request.headers(),
            request.extensions().get::<Arc<Peer>>().map(Arc::as_ref),
        )
        .map(Arc::new);
    if let Ok(grant) = &grant {
        (request.extensions_mut()).insert(View::new(gateway.clone(), grant.scope.clone()));
    }
    let open_response = request.extensions().get::<Arc<OpenResponse>>().cloned();
    let mut response = match &grant {
        Err(error) if route != LIVENESS_PATH => error.clone().into_response(),
        _ if request
            .uri()
            .path_and_query()
            .is_some_and(|target| target.as_str().len() > limits::MAX_URL_BYTES) =>
        {
            let message = format!("the URL has more than {} bytes", limits::MAX_URL_BYTES);
            ApiError::new(StatusCode::URI_TOO_LONG, "limit_exceeded", message).into_response()
        }
        _ => timeout(limits::RESPONSE_TIMEOUT, next.run(request))
            .await
            .unwrap_or_else(|_| {
                let message = format!(
                    "the request took more than {:?}; select less data",
                    limits::RESPONSE_TIMEOUT
                );
                ApiError::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message).into_response()
            }),
    };
    if let Some(error) = response.extensions_mut().remove::<ApiError>() {
        if error.status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::warn!("request failed: {}", error.message);
        }
        if grant
            .as_ref()
            .is_ok_and(|grant| !grant.scope.is_unlimited())
        {
            response = error.remove_details().into_response();
        }
    }
    if let (Ok(grant), Some(open_response)) = (grant, open_response) {
        response = open_response.watch_grant(policy, grant, response);
    }
    for (name, value) in RESPONSE_HEADERS {
        (response.headers_mut().entry(name)).or_insert(HeaderValue::from_static(value));
    }
    gateway
        .metrics
        .record_request(route, response.status().as_u16(), started_at.elapsed());
    response
}

async fn accept_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    send_timeout: Duration,
) -> Result<()> {
    let connection_permits = Arc::new(Semaphore::new(limits::MAX_CONNECTIONS));
    loop {
        let permit = connection_permits.clone().acquire_owned().await?;
        let connection = listener.accept().await.and_then(|(stream, address)| {
            stream.set_nodelay(true)?;
            Ok((Arc::new(Peer::new(address, stream.local_addr()?)), stream))
        });
        let (peer, stream) = match connection {
            Ok((peer, stream)) => (peer, WriteTimeout::new(stream, send_timeout)),
            Err(error) => {
                tracing::warn!("accept failed: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let (tls, router) = (tls.clone(), router.clone());
        tokio::spawn(async move {
            let _permit = permit;
            match tls {
                None => serve_connection(stream, peer, router).await,
                Some(tls) => {
                    if let Ok(Ok(stream)) =
                        timeout(limits::HEADER_TIMEOUT, tls.accept(stream)).await
                    {
                        serve_connection(stream, peer, router).await;
                    }
                }
            }
        });
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: Arc<Peer>,
    router: Router,
) {
    let router = TowerToHyperService::new(router);
    let open_response = Arc::new(OpenResponse::default());
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(peer.clone());
        request.extensions_mut().insert(open_response.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::HEADER_TIMEOUT)
        .max_buf_size(limits::MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    if let Some(Err(error)) = open_response.run_until_grant_ends(connection).await {
        tracing::debug!("connection ended: {error}");
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use axum::body::{Body, Bytes};
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn connection_of_a_client_that_stops_reading_is_closed() {
        let (sender, mut receiver) = mpsc::channel(1);
        let send_endless_body = async move || {
            let (guard, on_drop) = tokio::sync::oneshot::channel::<()>();
            sender.send(on_drop).await.unwrap();
            Body::from_stream(futures::stream::repeat_with(move || {
                let _ = &guard;
                std::io::Result::Ok(Bytes::from_static(&[0; 4096]))
            }))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let router = Router::new().route("/", get(send_endless_body));
        tokio::spawn(accept_connections(
            listener,
            None,
            router,
            Duration::from_millis(100),
        ));
        (client.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")).unwrap();
        let on_drop = receiver.recv().await.unwrap();
        (timeout(Duration::from_secs(60), on_drop).await)
            .expect("the server must drop the response")
            .unwrap_err();
    }
}
