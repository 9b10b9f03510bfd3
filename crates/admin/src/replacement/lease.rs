//! Lets the replacements of different machines take turns. Two that were signed from the same records
//! would share a station id or a key epoch, and two revocations could take a cell's quorum.
//!
//! A command writes a lease to a quorum and then reads every cell, so at least one of two sees the
//! other. The one with the earlier lease yields. The later one first waits for whatever the other
//! has decided without seeing it.
//!
//! A recovery's cell has no quorum, so it writes to and reads from every station that answers. One
//! station that both machines reach suffices.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, select};
use pastnet_deployment::list_station_cells;
use pastnet_evidence::read::Request;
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
/// How long [`broadcast_records`] waits for the last station.
const BROADCAST_TIMEOUT_MS: u64 = 8000;

/// One command's lease for the replacement of `station`, a member of `cells`.
pub(super) struct ReplacementLease<'a> {
    station: StationId,
    cells: &'a [CellId],
    is_recovery: bool,
    /// The record, and the time by which a quorum held it.
    published: Option<(Record, u64)>,
}

impl<'a> ReplacementLease<'a> {
    pub fn new(station: StationId, cells: &'a [CellId]) -> Self {
        Self {
            station,
            cells,
            is_recovery: false,
            published: None,
        }
    }

    /// Like [`Self::new`], for a lost `station` whose `cells` have no quorum.
    pub fn for_recovery(station: StationId, cells: &'a [CellId]) -> Self {
        Self {
            is_recovery: true,
            ..Self::new(station, cells)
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
            match self.is_recovery {
                true => drop(environment.refresh_registry(&[]).await),
                false => environment.refresh_registry(self.cells).await?,
            }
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
        if self.is_recovery {
            broadcast_records(
                environment,
                &environment.get_registry(),
                vec![record.clone()],
            )
            .await;
        } else {
            environment.commit_change(builder.finish())?;
            environment.publish_changes(self.cells).await?;
        }
        Ok(self
            .published
            .insert((record, environment.get_time_ms()))
            .clone())
    }
}

/// Sends `records` to each member that is in service in `registry`, and needs no answer.
pub(super) async fn broadcast_records(
    environment: &impl OperatorEnvironment,
    registry: &Registry,
    records: Vec<Record>,
) {
    let request = &Request::PutRecords { records };
    let members = (registry.list_stations().map(|it| it.id)).filter(|id| {
        registry.is_station_in_service(*id) && !list_station_cells(registry, *id).is_empty()
    });
    let responses = join_all(members.map(|id| environment.send_request(id, request)));
    select(
        pin!(responses),
        pin!(environment.sleep(BROADCAST_TIMEOUT_MS)),
    )
    .await;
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
