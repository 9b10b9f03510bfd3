//! What all requests share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use pastnet_archive::Archive;
use pastnet_client::Client;
use pastnet_deployment::Deployment;
use pastnet_exhibit::ExhibitList;
use pastnet_health::{Health, collect_cell_health};
use pastnet_protocol::CellId;
use pastnet_replica::Replica;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::limits;
use crate::metrics::Metrics;

/// Several round trips of a satellite link, which a handshake or a lost packet takes.
const STATION_TIMEOUT: Duration = Duration::from_secs(6);

/// A value that concurrent requests compute once.
pub struct Cached<T>(tokio::sync::Mutex<Option<(Instant, T)>>);

impl<T> Default for Cached<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T: Clone> Cached<T> {
    /// Returns a value whose computation started at most `max_age` before this call.
    pub async fn get_or_compute(&self, max_age: Duration, compute: impl Future<Output = T>) -> T {
        let called_at = Instant::now();
        let mut entry = self.0.lock().await;
        match &*entry {
            Some((started_at, value))
                if called_at.saturating_duration_since(*started_at) <= max_age =>
            {
                value.clone()
            }
            _ => entry.insert((Instant::now(), compute.await)).1.clone(),
        }
    }
}

/// Admits one request to the stations until it is dropped.
pub struct ReadPermit {
    _permits: (Option<OwnedSemaphorePermit>, OwnedSemaphorePermit),
}

pub struct ExhibitStores {
    pub archive: Option<Archive>,
    /// Whether the archive gets timestamp tokens, without which an exhibit of a seal is then not complete.
    pub has_timestamp_authority: bool,
    pub exhibits: ExhibitList,
}

pub struct Gateway {
    pub deployment: Deployment,
    pub client: Client,
    pub replica: Arc<Replica>,
    pub exhibit_stores: ExhibitStores,
    pub metrics: Metrics,
    health: Cached<Arc<Health>>,
    /// `http` or `https`.
    pub scheme: &'static str,
    catalog: Mutex<Arc<Catalog>>,
    home_times_ms: Mutex<BTreeMap<CellId, u64>>,
    reads: Arc<Semaphore>,
    bulk_reads: Arc<Semaphore>,
}

impl Gateway {
    pub fn new(
        deployment: Deployment,
        client: Client,
        replica: Arc<Replica>,
        exhibit_stores: ExhibitStores,
        scheme: &'static str,
    ) -> Self {
        Self {
            catalog: Mutex::new(Arc::new(Catalog::build(
                client.get_registry(),
                Arc::default(),
            ))),
            deployment,
            client,
            replica,
            exhibit_stores,
            metrics: Metrics::default(),
            health: Cached::default(),
            scheme,
            home_times_ms: Mutex::default(),
            reads: Arc::new(Semaphore::new(limits::MAX_READS)),
            bulk_reads: Arc::new(Semaphore::new(limits::MAX_BULK_READS)),
        }
    }

    /// Returns an assessment of the served cells and of this machine that is at most `max_age` old.
    pub async fn get_health(&self, max_age: Duration) -> Arc<Health> {
        let collect = async {
            let is_served = |cell| self.replica.is_served(cell);
            let mut health = collect_cell_health(&self.client, is_served, STATION_TIMEOUT).await;
            block_in_place(|| health.assess_machine(&self.deployment, &self.client.get_registry()));
            let progress =
                pastnet_health::LogProgress::load(&self.deployment.get_gateway_directory());
            if let Some(progress) = progress.filter(|_| self.exhibit_stores.archive.is_some()) {
                health.assess_log(&progress);
            }
            Arc::new(health)
        };
        self.health.get_or_compute(max_age, collect).await
    }

    /// Returns, by each cell that is a home and is not served, the time as of which its records are known.
    pub fn lock_home_times(&self) -> MutexGuard<'_, BTreeMap<CellId, u64>> {
        (self.home_times_ms.lock()).expect("no panic occurs under this lock")
    }

    /// Returns the catalog of the records known so far.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        let registry = self.client.get_registry();
        let mut catalog = self
            .catalog
            .lock()
            .expect("no panic occurs under this lock");
        if registry.len() > catalog.registry.len() {
            *catalog = Arc::new(Catalog::build(registry, Arc::default()));
        }
        catalog.clone()
    }

    /// Waits for a permit. Bulk reads have their own, smaller limit, so they cannot starve the others.
    pub async fn acquire_permit(&self, is_bulk: bool) -> ApiResult<ReadPermit> {
        let acquire = async {
            let bulk_permit = if is_bulk {
                Some(self.bulk_reads.clone().acquire_owned().await.ok()?)
            } else {
                None
            };
            Some(ReadPermit {
                _permits: (bulk_permit, self.reads.clone().acquire_owned().await.ok()?),
            })
        };
        timeout(limits::QUEUE_TIMEOUT, acquire)
            .await
            .ok()
            .flatten()
            .ok_or_else(|| {
                let message = format!(
                    "the limit is {} concurrent reads, {} of them bulk reads",
                    limits::MAX_READS,
                    limits::MAX_BULK_READS
                );
                ApiError::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
            })
    }
}
