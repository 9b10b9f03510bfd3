//! Obtains an RFC 3161 token for every archived seal.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use pastnet_anchor::{MAX_TOKEN_BYTES, TimestampRequest, Token, TrustedRoots};
use pastnet_archive::{TokenId, get_tls_provider};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_protocol::CellId;
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;

use super::Archiver;
use crate::config::TimestampAuthority;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Authority {
    name: String,
    url: Url,
    roots: TrustedRoots,
    http: reqwest::Client,
}

impl Authority {
    pub fn load(config: &TimestampAuthority) -> Result<Self> {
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
        Ok(Self {
            name: name.clone(),
            url,
            roots,
            http,
        })
    }

    /// Returns a token over `imprint` that is valid under the configured roots.
    async fn request_token(&self, imprint: [u8; 32]) -> Result<Token> {
        let request = TimestampRequest {
            imprint,
            nonce: getrandom::u64().map_err(|error| anyhow!("no randomness: {error}"))?,
        };
        let post = self
            .http
            .post(self.url.clone())
            .header(CONTENT_TYPE, "application/timestamp-query")
            .body(request.encode()?);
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
        let token = request.parse_response(&body)?;
        token.verify(&self.roots)?;
        Ok(token)
    }
}

impl Archiver {
    /// Timestamps the newest seals first, because a token bounds a seal's age only if it is prompt.
    pub(super) async fn anchor_seals(
        &self,
        cell: CellId,
        from_ms: u64,
        authority: &Authority,
    ) -> Result<()> {
        let stored: BTreeSet<TokenId> = self
            .archive
            .list_tokens(cell, from_ms..u64::MAX)
            .await?
            .into_iter()
            .collect();
        let fingerprint = self.gateway.client.get_registry().fingerprint();
        for seal in self
            .archive
            .list_segments(cell, from_ms..u64::MAX)
            .await?
            .into_iter()
            .rev()
        {
            let id = TokenId {
                seal,
                authority: authority.name.clone(),
            };
            if seal.is_signed && !stored.contains(&id) {
                let imprint = self.read_statement(cell, &seal).await?.digest(&fingerprint);
                let token = authority
                    .request_token(imprint)
                    .await
                    .with_context(|| format!("timestamp authority {}", authority.name))?;
                self.archive.save_token(cell, &id, &token).await?;
                self.count_object("token");
                self.update_progress(|progress| progress.last_anchor_ms = Some(get_wall_time_ms()));
            }
        }
        Ok(())
    }
}
