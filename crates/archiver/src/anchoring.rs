//! Obtains an RFC 3161 token for every archived seal, with one request for all that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures::future::BoxFuture;
use pastnet_anchor::{DigestBatch, TimestampRequest, Token, TrustedRoots};
use pastnet_archive::DamagedToken;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::Hash;
use pastnet_evidence::read::SegmentId;
use pastnet_protocol::CellId;
use tokio::sync::Mutex;

use crate::Archiver;

/// The pause after each request and after the start. Sectigo's public service asks for this much.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(15);
const MAX_BATCH_SEALS: usize = 1024;
/// Older seals leave the queue, and the audit of their month finds them again.
const MAX_QUEUED_SEALS: usize = 65_536;

/// The seals that lack one authority's token.
struct SealQueue {
    /// Ascending by time, with the statement's digest once it has been read.
    seals: BTreeMap<(SegmentId, CellId), Option<Hash>>,
    /// Those of `seals` that have a damaged token.
    damaged_seals: BTreeSet<(SegmentId, CellId)>,
    next_request_at: Instant,
}

/// The connection to one RFC 3161 server.
pub trait TimestampTransport: Send + Sync {
    /// Sends the DER `request`, and returns the server's DER response.
    fn send_request(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>>>;
}

/// A timestamp authority, and the seals that await its token.
pub struct Authority {
    name: String,
    roots: TrustedRoots,
    transport: Box<dyn TimestampTransport>,
    queue: Mutex<SealQueue>,
}

impl Authority {
    /// `name` is part of the tokens' file names, and each token must chain to `roots`.
    pub fn new(name: String, roots: TrustedRoots, transport: Box<dyn TimestampTransport>) -> Self {
        Self {
            name,
            roots,
            transport,
            queue: Mutex::new(SealQueue {
                seals: BTreeMap::new(),
                damaged_seals: BTreeSet::new(),
                next_request_at: Instant::now() + MIN_REQUEST_INTERVAL,
            }),
        }
    }

    /// Returns a token over `imprint` that is valid under the configured roots.
    async fn request_token(&self, imprint: [u8; 32]) -> Result<Token> {
        let request = TimestampRequest {
            imprint,
            nonce: getrandom::u64().map_err(|error| anyhow!("no randomness: {error}"))?,
        };
        let body = self.transport.send_request(request.encode()?).await?;
        let token = request.parse_response(&body)?;
        token.verify(&self.roots)?;
        Ok(token)
    }
}

impl Archiver {
    /// Queues the seals of `cell` that overlap `range_ms` with each authority whose token they lack.
    pub(crate) async fn queue_unanchored_seals(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<()> {
        if self.authorities.is_empty() {
            return Ok(());
        }
        let tokens = self.archive.list_tokens(cell, range_ms.clone()).await?;
        let anchored: BTreeSet<_> = tokens.iter().map(|id| (id.seal, &id.authority)).collect();
        let segments = self.archive.list_segments(cell, range_ms).await?;
        for authority in &self.authorities {
            let SealQueue {
                seals,
                damaged_seals,
                ..
            } = &mut *authority.queue.lock().await;
            damaged_seals.retain(|seal| seals.contains_key(seal));
            for &segment in &segments {
                if anchored.contains(&(segment, &authority.name))
                    && !damaged_seals.contains(&(segment, cell))
                {
                    seals.remove(&(segment, cell));
                } else if segment.is_signed {
                    seals.entry((segment, cell)).or_default();
                }
            }
            while seals.len() > MAX_QUEUED_SEALS {
                seals.pop_first();
            }
        }
        Ok(())
    }

    /// Queues the seals that end in `window_ms` with each authority whose tokens of them are all damaged.
    pub(crate) async fn audit_tokens(&self, cell: CellId, window_ms: &Range<u64>) -> Result<()> {
        if self.authorities.is_empty() {
            return Ok(());
        }
        let ids = self.archive.list_tokens(cell, window_ms.clone()).await?;
        let fingerprint = self.client.get_registry().fingerprint();
        for ids in ids.chunk_by(|a, b| (a.seal, &a.authority) == (b.seal, &b.authority)) {
            let seal = ids[0].seal;
            let is_issuer = |authority: &&Authority| authority.name == ids[0].authority;
            let Some(authority) = self.authorities.iter().find(is_issuer) else {
                continue;
            };
            if seal.last_ms >= window_ms.end {
                continue;
            }
            let digest = (self.read_statement(cell, &seal).await?).digest(&fingerprint);
            let mut has_valid_token = false;
            for id in ids {
                has_valid_token |= match self.archive.read_token(cell, id).await {
                    Ok(token) => token.covers(&digest) && token.verify(&authority.roots).is_ok(),
                    Err(error) if error.is::<DamagedToken>() => {
                        self.report_damage("token", format_args!("{error:#}"));
                        false
                    }
                    Err(error) => return Err(error),
                };
            }
            if !has_valid_token {
                let queue = &mut *authority.queue.lock().await;
                queue.seals.insert((seal, cell), Some(digest));
                queue.damaged_seals.insert((seal, cell));
            }
        }
        Ok(())
    }

    /// Sends `authority` one request, if it has queued seals and its pause is over. After a failure
    /// the seals stay queued, so no pass needs to list them again.
    pub(crate) async fn anchor_queued_seals(&self, authority: &Authority) {
        let mut queue = authority.queue.lock().await;
        if Instant::now() >= queue.next_request_at {
            let result = self.anchor_batch(authority, &mut queue).await;
            let result = result.with_context(|| format!("timestamp authority {}", authority.name));
            self.report_step("tokens", None, result);
        }
        self.report_queue_length(authority, queue.seals.len());
    }

    pub(crate) fn report_queue_length(&self, authority: &Authority, seal_count: usize) {
        let labels = [&authority.name];
        (self.metrics.unanchored_seals.with_label_values(&labels)).set(seal_count as i64);
    }

    /// Timestamps the newest seals first, because a token bounds a seal's age only if it is prompt.
    async fn anchor_batch(&self, authority: &Authority, queue: &mut SealQueue) -> Result<()> {
        let fingerprint = self.client.get_registry().fingerprint();
        let mut members = Vec::new();
        for (&(seal, cell), digest) in queue.seals.iter_mut().rev().take(MAX_BATCH_SEALS) {
            if digest.is_none() {
                let result = self.read_statement(cell, &seal).await;
                let result = result.map(|statement| *digest = Some(statement.digest(&fingerprint)));
                self.report_step("tokens", Some(cell), result);
            }
            members.extend(digest.map(|digest| (seal, cell, digest)));
        }
        if members.is_empty() {
            return Ok(());
        }
        let batch = DigestBatch::new(members.iter().map(|&(.., digest)| digest));
        let result = authority.request_token(batch.imprint()).await;
        queue.next_request_at = Instant::now() + MIN_REQUEST_INTERVAL;
        let token = result?;
        for (leaf_index, (seal, cell, _)) in members.into_iter().enumerate() {
            let encoded = batch.encode_token(leaf_index, token.as_bytes());
            self.archive
                .save_token(cell, seal, &authority.name, encoded)
                .await?;
            queue.seals.remove(&(seal, cell));
            self.count_object("token");
        }
        self.update_progress(|progress| progress.last_anchor_ms = Some(get_wall_time_ms()));
        Ok(())
    }
}
