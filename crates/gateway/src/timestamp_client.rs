//! RFC 3161 over HTTP.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::BoxFuture;
use pastnet_anchor::{MAX_TOKEN_BYTES, TrustedRoots};
use pastnet_archive::get_tls_provider;
use pastnet_archiver::{Authority, TimestampTransport};
use reqwest::header::{CONTENT_TYPE, HeaderMap, LOCATION};
use reqwest::{StatusCode, Url};

use crate::config::TimestampAuthority;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

struct TimestampClient {
    url: Url,
    http: reqwest::Client,
}

fn configure_http_client() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .timeout(REQUEST_TIMEOUT)
        .redirect(reqwest::redirect::Policy::none())
}

pub fn load_authority(config: &TimestampAuthority) -> Result<Authority> {
    let TimestampAuthority {
        name,
        url,
        root_certificates,
    } = config;
    let url = (Url::parse(url)
        .ok()
        .filter(|url| ["http", "https"].contains(&url.scheme())))
    .with_context(|| {
        format!("the url of timestamp authority {name} is not an http or https URL")
    })?;
    let describe_failure = || {
        format!(
            "cannot load root_certificates {}",
            root_certificates.display()
        )
    };
    let pem = std::fs::read(root_certificates).with_context(describe_failure)?;
    let roots = TrustedRoots::from_pem(&pem).with_context(describe_failure)?;
    get_tls_provider();
    let http = configure_http_client().build()?;
    Ok(Authority::new(
        name.clone(),
        roots,
        Box::new(TimestampClient { url, http }),
    ))
}

impl TimestampClient {
    async fn post_request(&self, request: Vec<u8>) -> Result<Vec<u8>> {
        let post = self
            .http
            .post(self.url.clone())
            .header(CONTENT_TYPE, "application/timestamp-query")
            .body(request);
        // The URL can hold a credential, so errors omit it.
        let mut response = post
            .send()
            .await
            .and_then(reqwest::Response::error_for_status)
            .map_err(reqwest::Error::without_url)?;
        check_redirect(&self.url, response.status(), response.headers())?;
        let mut body = Vec::new();
        while let Some(chunk) = response
            .chunk()
            .await
            .map_err(reqwest::Error::without_url)?
        {
            body.extend_from_slice(&chunk);
            ensure!(
                body.len() <= MAX_TOKEN_BYTES,
                "the response exceeds {MAX_TOKEN_BYTES} bytes"
            );
        }
        Ok(body)
    }
}

/// Fails for a redirect. It names only the target's origin, because the rest can repeat a credential of `url`.
fn check_redirect(url: &Url, status: StatusCode, headers: &HeaderMap) -> Result<()> {
    if !status.is_redirection() {
        return Ok(());
    }
    let target =
        (headers.get(LOCATION)).and_then(|location| url.join(location.to_str().ok()?).ok());
    let origin = target.map_or("an unstated server".into(), |target| {
        target.origin().ascii_serialization()
    });
    bail!(
        "the response is a redirect ({status}) to a URL at {origin}, which is not followed; update the authority's url"
    )
}

impl TimestampTransport for TimestampClient {
    fn send_request(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>>> {
        Box::pin(self.post_request(request))
    }
}

#[cfg(test)]
mod tests {
    use axum::response::Redirect;

    use super::*;

    #[tokio::test]
    async fn redirect_is_reported_without_the_credential_and_not_followed() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let origin = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().fallback(async || Redirect::permanent("/new?key=secret"));
        tokio::spawn(async move {
            let stream = hyper_util::rt::TokioIo::new(listener.accept().await.unwrap().0);
            let service = hyper_util::service::TowerToHyperService::new(router);
            hyper::server::conn::http1::Builder::new()
                .serve_connection(stream, service)
                .await
        });
        get_tls_provider();
        let client = TimestampClient {
            url: format!("{origin}/old?key=secret").parse().unwrap(),
            http: configure_http_client().no_proxy().build().unwrap(),
        };
        let message = client.post_request(vec![0]).await.unwrap_err().to_string();
        let expected = format!("a redirect (308 Permanent Redirect) to a URL at {origin},");
        assert!(
            message.contains(&expected) && !message.contains("secret"),
            "{message}"
        );
    }
}
