//! Takes the closed months of a read from an archive, so that the stations send only the rest.
//!
//! The archive is trusted for nothing. Its evidence is checked like a station's, under the caller's records, and
//! it serves only the [runs](crate::proven_runs) that leave no room for another verified reading. Whatever it
//! lacks, or has in a damaged or outdated form, is read from the cell.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, future};
use pastnet_archive::{Archive, CellListing, CheckpointId, SensorEvidence};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Reading, Registry, Signature, SignatureVerifier, StatementKind};
use pastnet_protocol::CellId;
use pastnet_verify::evaluate_page;
use tokio::sync::OnceCell;

use crate::archive_extent::convert_evidence;
use crate::proven_runs::{RangePart, RunFinder};
use crate::request::get_wall_time_ms;

/// The archive serves a read only if that has this much of its months, since it reads whole ones.
const MIN_ARCHIVED_MS: u64 = 2 * 86_400_000;
/// An unreachable archive delays a read by this much.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
/// Each page also checks its signatures on all cores.
const CONCURRENT_PAGE_COUNT: usize = 3;

type SharedListing = Arc<OnceCell<Option<CellListing>>>;

/// An archive as the source of the old readings in one time range. Clones share what they have listed and verified.
#[derive(Clone)]
pub struct ArchivedHistory {
    archive: Archive,
    range_ms: Range<u64>,
    listings: Arc<Mutex<BTreeMap<CellId, SharedListing>>>,
    verifier: SignatureVerifier,
}

/// Leaves each seal only a quorum of signatures, if that many count and are undeclared. Others could only
/// verify a reading that those leave unverified, and the stations are asked about such a reading anyway.
fn remove_spare_signatures(registry: &Registry, evidence: &mut SensorEvidence) {
    let quorum_size = registry.parameters().quorum.size();
    for excerpt in
        (evidence.excerpts.iter_mut()).filter(|it| it.statement.kind == StatementKind::Seal)
    {
        let statement = excerpt.statement;
        let is_trusted = |signature: &Signature| {
            registry
                .get_signer_tenure(statement.cell, signature, &statement.root)
                .is_some()
                && !registry.is_signature_declared(signature)
        };
        excerpt
            .signatures
            .sort_by_cached_key(|it| (!is_trusted(it), it.period));
        let kept = excerpt.signatures.get(..quorum_size).unwrap_or_default();
        if registry.count_signer_slots(&statement, kept) == quorum_size {
            excerpt.signatures.truncate(quorum_size);
        }
    }
}

impl ArchivedHistory {
    /// Reads nothing yet. Time outside `range_ms` will come from the stations.
    pub fn new(archive: Archive, range_ms: Range<u64>) -> Self {
        Self {
            archive,
            range_ms,
            listings: Arc::default(),
            verifier: SignatureVerifier::with_shared_cache(),
        }
    }

    async fn load_listing(&self, cell: CellId) -> Result<Option<CellListing>> {
        if get_wall_time_ms()
            .min(self.range_ms.end)
            .saturating_sub(self.range_ms.start)
            < MIN_ARCHIVED_MS
        {
            return Ok(None);
        }
        let listing = self
            .archive
            .list_month_checkpoints(cell, self.range_ms.clone());
        let mut months = tokio::time::timeout(LISTING_TIMEOUT, listing).await??;
        months.retain(CheckpointId::is_month);
        let end_ms = (months.iter().map(|id| id.get_range_ms().end))
            .max()
            .unwrap_or(0);
        if end_ms
            .min(self.range_ms.end)
            .saturating_sub(self.range_ms.start)
            < MIN_ARCHIVED_MS
        {
            return Ok(None);
        }
        (CellListing::load(&self.archive, cell, 0..u64::MAX, months).await).map(Some)
    }

    async fn get_listing(&self, cell: CellId) -> Option<CellListing> {
        let listings = || self.listings.lock().unwrap_or_else(PoisonError::into_inner);
        let listing = listings().entry(cell).or_default().clone();
        let load = || async {
            (self.load_listing(cell).await).unwrap_or_else(|error| {
                tracing::warn!("reading cell {} without the archive: {error:#}", cell.0);
                None
            })
        };
        listing.get_or_init(load).await.clone()
    }

    /// Returns whether the archive has months of `cell` that are worth reading.
    pub async fn has_months(&self, cell: CellId) -> bool {
        self.get_listing(cell).await.is_some()
    }

    /// Splits `range` into parts, whose verdicts hold under `registry`. The last one is unproven, so the
    /// caller ends with a quorum read, which tells whether those records are still the cell's.
    pub async fn split_range(
        &self,
        registry: Arc<Registry>,
        range: SensorRange,
    ) -> BoxStream<'static, RangePart> {
        let Some(listing) = self.get_listing(range.sensor.cell()).await else {
            return stream::iter([RangePart::Unproven(range)]).boxed();
        };
        let mut reader = listing.create_reader(&[range.sensor], range.from_ms..range.to_ms);
        reader.set_registry(registry.clone());
        let pages = stream::unfold(reader, |mut reader| async {
            Some((reader.read_next().await.transpose()?, reader))
        });
        let verifier = self.verifier.clone();
        let evaluate = move |evidence: Result<SensorEvidence>| {
            let (registry, mut verifier) = (registry.clone(), verifier.clone());
            tokio::task::spawn_blocking(move || -> Result<Vec<Reading>> {
                let mut evidence = evidence?;
                remove_spare_signatures(&registry, &mut evidence);
                Ok(evaluate_page(&registry, &mut verifier, convert_evidence(evidence))?.0)
            })
        };
        let results = pages
            .map(evaluate)
            .buffered(CONCURRENT_PAGE_COUNT)
            .map(Some);
        let parts =
            (results.chain(stream::iter([None]))).scan(RunFinder::new(range), |finder, result| {
                let parts = match result.map(|it| it.unwrap_or_else(|error| Err(error.into()))) {
                    Some(Ok(readings)) => finder.add_readings(readings),
                    Some(Err(error)) => {
                        tracing::warn!(
                            "reading a part from the stations instead of the archive: {error:#}"
                        );
                        Vec::new()
                    }
                    None => vec![finder.finish()],
                };
                future::ready(Some(stream::iter(parts)))
            });
        parts.flatten().boxed()
    }
}
