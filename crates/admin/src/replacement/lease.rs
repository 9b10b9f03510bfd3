//! Lets the replacements of different machines take turns. Two that were signed from the same records
//! would share a station id or a key epoch, and two revocations could take a cell's quorum.
//!
//! A command writes a lease to a quorum and then reads every cell, so at least one of two sees the
//! other. The one with the earlier lease yields. The later one first waits for whatever the other
//! has decided without seeing it.

use std::time::Duration;

use anyhow::{Result, ensure};
use pastnet_deployment::list_station_cells;
use pastnet_evidence::{Hash, Lease, Record, RecordBody, Registry, Scope};
use pastnet_protocol::{CellId, StationId};

use super::OperatorEnvironment;

const POLL_INTERVAL_MS: u64 = 500;
/// Exceeds the time from the start of a command's last read to the publication of its next record.
const PUBLICATION_WAIT_MS: u64 = 30_000;
/// A command renews a lease of this age, and so overtakes one that was interrupted.
const RENEWAL_AGE_MS: u64 = 3 * PUBLICATION_WAIT_MS;
/// No running command relies on a lease of this age.
const EXPIRY_AGE_MS: u64 = 600_000;

/// One command's lease for the replacement of `station`, a member of `cells`.
pub(super) struct ReplacementLease<'a> {
    station: StationId,
    cells: &'a [CellId],
    /// The record, and the time by which a quorum held it.
    published: Option<(Record, u64)>,
}

impl<'a> ReplacementLease<'a> {
    pub fn new(station: StationId, cells: &'a [CellId]) -> Self {
        Self {
            station,
            cells,
            published: None,
        }
    }

    /// Refreshes the registry until no other machine can publish a step of a replacement before this
    /// command does. The caller must publish its step at once. `timeout` bounds the time that it yields.
    /// Returns whether it has waited for another machine.
    pub async fn acquire(
        &mut self,
        environment: &impl OperatorEnvironment,
        timeout: Duration,
    ) -> Result<bool> {
        let (start_ms, mut has_waited) = (environment.get_time_ms(), false);
        loop {
            let (own, published_ms) = self.publish_if_old(environment).await?;
            let read_ms = environment.get_time_ms();
            environment.refresh_registry(self.cells).await?;
            let registry = environment.get_registry();
            ensure!(
                list_station_cells(&registry, self.station) == self.cells,
                "another machine has replaced the station meanwhile"
            );
            let others = list_open_leases(&registry, environment.get_lease_holder(), read_ms);
            match others.map(get_order).max() {
                None => return Ok(has_waited),
                Some(latest) if latest > get_order(&own) => ensure!(
                    Duration::from_millis(read_ms.saturating_sub(start_ms)) < timeout,
                    "another machine is still replacing a station after {timeout:?}"
                ),
                Some(_) if read_ms >= published_ms + PUBLICATION_WAIT_MS => return Ok(has_waited),
                Some(_) => {}
            }
            if !std::mem::replace(&mut has_waited, true) {
                tracing::info!("waiting for another machine's replacement");
            }
            environment
                .run_unlocked(environment.sleep(POLL_INTERVAL_MS))
                .await?;
        }
    }

    /// Returns [`Self::published`], after it has published a new lease if there is no recent one.
    async fn publish_if_old(
        &mut self,
        environment: &impl OperatorEnvironment,
    ) -> Result<(Record, u64)> {
        if let Some((record, published_ms)) = &self.published
            && environment.get_time_ms() < published_ms + RENEWAL_AGE_MS
        {
            return Ok((record.clone(), *published_ms));
        }
        let mut builder = environment.start_change()?;
        let record = builder.add_record(RecordBody::Lease(Lease {
            station: self.station,
            holder: environment.get_lease_holder(),
        }))?;
        environment.commit_change(builder.finish())?;
        environment.publish_changes(self.cells).await?;
        Ok(self
            .published
            .insert((record, environment.get_time_ms()))
            .clone())
    }
}

fn get_order(lease: &Record) -> (u64, Hash) {
    (lease.get_issued_at_ms(), lease.id())
}

/// Iterates over the unexpired leases of others than `holder` whose station still holds a slot.
fn list_open_leases(
    registry: &Registry,
    holder: Hash,
    now_ms: u64,
) -> impl Iterator<Item = &Record> {
    (registry.list_scope_records(Scope::Global)).filter(move |record| {
        matches!(record.get_body(), RecordBody::Lease(lease) if lease.holder != holder
            && record.get_issued_at_ms().abs_diff(now_ms) < EXPIRY_AGE_MS
            && !list_station_cells(registry, lease.station).is_empty())
    })
}
