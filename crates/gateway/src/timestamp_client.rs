//! RFC 3161 over HTTP.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::BoxFuture;
use pastnet_anchor::{MAX_TOKEN_BYTES, TrustedRoots};
use pastnet_archive::get_tls_provider;
use pastnet_archiver::{Authority, TimestampTransport};
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;

use crate::config::TimestampAuthority;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

struct TimestampClient {
    url: Url,
    http: reqwest::Client,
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
    let http = reqwest::Client::builder()
        .timeout(REQUEST_TIMEOUT)
        .redirect(reqwest::redirect::Policy::none())
        .build()?;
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

impl TimestampTransport for TimestampClient {
    fn send_request(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>>> {
        Box::pin(self.post_request(request))
    }
}
