//! The client of `tlog-witness`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::BoxFuture;
use pastnet_archive::{LogReader, get_tls_provider, read_response_body};
use pastnet_log::{SignedHead, VerifierKey};
use reqwest::Url;

/// Limits all requests for one cosignature together.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The first request can only find out the cosigner's size, and another gateway can change that.
const MAX_REQUEST_COUNT: usize = 3;
const MAX_RESPONSE_BYTES: usize = 64 << 10;
const MAX_CLOCK_OFFSET_S: u64 = 3600;

/// The connection to one cosigner.
pub trait CosignerTransport: Send + Sync {
    /// Posts `body` to `add-checkpoint`, and returns the response's status and body.
    fn add_checkpoint(&self, body: String) -> BoxFuture<'_, Result<(u16, String)>>;
}

pub struct HttpTransport {
    url: Url,
    http: reqwest::Client,
}

impl HttpTransport {
    /// `prefix` is the cosigner's URL without `/add-checkpoint`.
    pub fn new(prefix: &str) -> Result<Self> {
        let url = Url::parse(&format!("{}/add-checkpoint", prefix.trim_end_matches('/')));
        let url = (url.ok())
            .filter(|url| ["http", "https"].contains(&url.scheme()))
            .context("the url is not an http or https URL")?;
        get_tls_provider();
        let builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let http = builder.build()?;
        Ok(Self { url, http })
    }
}

impl CosignerTransport for HttpTransport {
    fn add_checkpoint(&self, body: String) -> BoxFuture<'_, Result<(u16, String)>> {
        Box::pin(async move {
            let response = self.http.post(self.url.clone()).body(body).send().await;
            // The URL can hold a credential, so errors omit it.
            let response = response.map_err(reqwest::Error::without_url)?;
            let status = response.status().as_u16();
            let body = read_response_body(response, MAX_RESPONSE_BYTES).await?;
            Ok((status, String::from_utf8_lossy(&body).into_owned()))
        })
    }
}

/// A cosigner's claim, which nothing proves, that it knows entries that the stored log lacks.
#[derive(Debug)]
pub(crate) struct Refusal(String);

impl std::fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// A valid cosignature whose time is that many seconds off. Some cosigners return a stored one for an unchanged tree head.
#[derive(Debug)]
pub(crate) struct TimeOffset(u64);

impl std::fmt::Display for TimeOffset {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let offset_s = self.0;
        write!(
            formatter,
            "its time is {offset_s} s from this machine's; the limit is {MAX_CLOCK_OFFSET_S} s"
        )
    }
}

/// One cosigner, which is not trusted.
pub struct CosignerClient {
    key: VerifierKey,
    transport: Box<dyn CosignerTransport>,
    /// The size that it has last cosigned or stated. A wrong value only costs a request.
    known_size: AtomicU64,
}

impl CosignerClient {
    pub fn new(key: VerifierKey, transport: Box<dyn CosignerTransport>) -> Self {
        Self {
            key,
            transport,
            known_size: AtomicU64::new(0),
        }
    }

    pub fn get_key(&self) -> &VerifierKey {
        &self.key
    }

    /// Returns `head`, whose tiles `log` has, with this cosigner's valid signature of about `now_ms`.
    pub(crate) async fn request_cosignature(
        &self,
        log: &LogReader,
        head: &SignedHead,
        now_ms: u64,
    ) -> Result<SignedHead> {
        let lines = (tokio::time::timeout(TIMEOUT, self.submit_head(log, head)).await)
            .map_err(|_| anyhow!("it does not answer within {} s", TIMEOUT.as_secs()))??;
        let mut head = head.clone();
        let time_s = (head.add_cosignature(&self.key, &lines))
            .context("its response has no valid cosignature by the configured key")?;
        let offset_s = time_s.abs_diff(now_ms / 1000);
        ensure!(offset_s <= MAX_CLOCK_OFFSET_S, TimeOffset(offset_s));
        Ok(head)
    }

    /// Returns the body of the successful response.
    async fn submit_head(&self, log: &LogReader, head: &SignedHead) -> Result<String> {
        let size = head.get_size();
        let mut old_size = self.known_size.load(Ordering::Relaxed).min(size);
        for _ in 0..MAX_REQUEST_COUNT {
            let proof = log.prove_consistency(old_size, size).await?;
            let lines = proof.iter().map(|hash| BASE64_STANDARD.encode(hash) + "\n");
            let request = format!("old {old_size}\n{}\n{head}", String::from_iter(lines));
            let (status, body) = self.transport.add_checkpoint(request).await?;
            match (status, body.trim_end().parse::<u64>()) {
                (200, _) => {
                    self.known_size.store(size, Ordering::Relaxed);
                    return Ok(body);
                }
                (409, Ok(stated)) if stated > size => {
                    bail!(Refusal(format!(
                        "it states that it has cosigned {stated} entries, and the log has {size}"
                    )))
                }
                (409, Ok(stated)) if stated != old_size => old_size = stated,
                (409 | 422, _) => bail!(Refusal(format!(
                    "it states that its {old_size} entries differ from the log's"
                ))),
                (403 | 404, _) => bail!(
                    "it answers with status {status}: its operator has not added this log's key, or its url is wrong"
                ),
                _ => bail!("it answers with status {status}"),
            }
        }
        bail!("it states another size in each of {MAX_REQUEST_COUNT} responses")
    }
}
