//! Replaces one station of a working cell, or the lost members of a cell without a quorum.
//!
//! The procedures reach the stations, the clock and the deployment only through
//! [`OperatorEnvironment`], so the simulator runs them unchanged.

mod amendment;
mod archived_indices;
mod archived_statements;
mod collection;
mod erasure;
mod handover;
mod last_running;
mod lease;
mod procedure;
mod readiness;
mod region;
mod session;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Result;
use pastnet_deployment::{Change, ChangeBuilder};
use pastnet_evidence::read::{Request, Response, SummaryExcerpt, SummarySignatures};
use pastnet_evidence::{Hash, Record, Registry, Station};
use pastnet_protocol::{CellId, StationId};

pub(crate) use self::erasure::deliver_retirement;
pub use self::procedure::{NewStation, Procedure, ReplacementOptions};
pub(crate) use self::readiness::{send_short_request, wait_until_spool_is_empty};
pub use self::region::{Loss, RegionStep};
pub use self::session::RecoveryOptions;

/// What an operator with the root key has at hand.
#[expect(async_fn_in_trait, reason = "the futures are polled on one thread")]
pub trait OperatorEnvironment {
    /// Returns the Unix time.
    fn get_time_ms(&self) -> u64;
    async fn sleep(&self, duration_ms: u64);

    /// Awaits `wait`, which only reads, while other commands of this machine may publish changes.
    async fn run_unlocked<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        Ok(wait.await)
    }
    /// Fails if the connection fails or makes no progress, however long the response takes.
    async fn send_request(&self, station: StationId, request: &Request) -> Result<Response>;
    fn get_registry(&self) -> Arc<Registry>;
    /// Fetches the records of other operators from every cell, since a new station needs an id that
    /// none of them uses. Fails unless each of `cells`, or else any one cell, has a quorum.
    async fn refresh_registry(&self, cells: &[CellId]) -> Result<()>;
    /// Adds the valid ones of `records`, which a station holds, to the registry.
    fn insert_records(&self, records: Vec<Record>);
    /// Returns the summaries of `station` that this machine's exhibits hold, unverified.
    fn load_exhibit_summaries(&self, _station: StationId) -> Vec<SummaryExcerpt> {
        Vec::new()
    }
    /// Returns the signatures of `signer` that `member` keeps for exhibits of any machine, unverified.
    async fn fetch_kept_summaries(
        &self,
        _member: StationId,
        _cell: CellId,
        _signer: StationId,
    ) -> Vec<SummarySignatures> {
        Vec::new()
    }
    /// Returns whether this machine erases the keys of `station` when it is retired, or the operator has
    /// stated that its disk is erased or destroyed.
    fn is_disk_erased(&self, _station: &Station) -> bool {
        false
    }
    /// Returns [`pastnet_evidence::Lease::holder`].
    fn get_lease_holder(&self) -> Hash;
    /// Starts a change that the root key signs.
    fn start_change(&self) -> Result<ChangeBuilder>;
    /// Adds `change` to the registry and queues it for [`Self::publish_changes`].
    fn commit_change(&self, change: Change) -> Result<()>;
    /// Publishes the queued changes. Succeeds once a quorum of each of `cells` has stored them.
    async fn publish_changes(&self, cells: &[CellId]) -> Result<()>;
}
