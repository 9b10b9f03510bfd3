//! Waits for the cells to attest new sensors, and the records that apply from when they stored them.

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pastnet_deployment::list_new_cells;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Record, Scope};
use pastnet_protocol::CellId;

use crate::Session;

/// How long the cells may attest nothing.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the wait of a machine whose clock is behind the cells'.
const MAX_START_DELAY_MS: u64 = 70_000;

impl Session {
    /// Returns once every record applies that needs an attestation by one of `cells`, unless a queued
    /// change holds the record or defines the cell.
    pub(crate) fn await_attestations(&self, cells: &BTreeSet<CellId>) -> Result<()> {
        let changes = self.deployment.list_unpublished_changes()?.into_iter();
        let queued = Vec::from_iter(changes.flat_map(|change| change.records));
        let registry = self.get_registry();
        let mut awaited = Vec::new();
        for cell in cells - &list_new_cells(&queued).collect() {
            let records = registry.list_unattested_records(cell);
            let records = records.filter(|record| !queued.contains(record));
            awaited.extend(records.map(|record| (cell, record)));
        }
        // Another machine may have signed a record and reached less than a quorum.
        self.write_records(awaited.iter().map(|(_, record)| *record))?;
        self.await_records(awaited)
    }

    /// Returns once each definition of sensors among `records` is attested or contradicted.
    pub(crate) fn await_sensor_attestations(&self, records: &[&Record]) -> Result<()> {
        let registry = self.get_registry();
        let awaited = records.iter().filter_map(|record| match record.scope() {
            Scope::Cell(cell) if !registry.is_root_key(record.get_signer()) => {
                Some((cell, *record))
            }
            _ => None,
        });
        self.await_records(awaited.collect())
    }

    /// Returns once no record of `awaited` awaits its cell's attestation, and a quorum holds those made.
    fn await_records(&self, mut awaited: Vec<(CellId, &Record)>) -> Result<()> {
        let (mut start_ms, mut deadline) = (0, Instant::now() + PROGRESS_TIMEOUT);
        while let Some((cell, _)) = awaited.first() {
            ensure!(
                Instant::now() < deadline,
                "cell {cell} has attested nothing for {} s; it needs a quorum with agreeing clocks",
                PROGRESS_TIMEOUT.as_secs()
            );
            std::thread::sleep(POLL_INTERVAL);
            let scopes = BTreeSet::from_iter(awaited.iter().map(|(cell, _)| Scope::Cell(*cell)));
            self.refresh_registry(&Vec::from_iter(scopes))?;
            let registry = self.get_registry();
            let cells = BTreeSet::from_iter(awaited.iter().map(|(cell, _)| *cell)).into_iter();
            let unattested: HashSet<_> = cells
                .flat_map(|cell| {
                    registry
                        .list_unattested_records(cell)
                        .map(move |it| (cell, it.id()))
                })
                .collect();
            let mut attestations = Vec::new();
            awaited.retain(|(cell, record)| {
                let times = registry.list_stored_times(&record.id(), *cell);
                for (attestation, at_ms) in times {
                    if registry.is_record_effective(attestation) {
                        attestations.push(attestation);
                        deadline = Instant::now() + PROGRESS_TIMEOUT;
                        if record.get_body().needs_stored_time() {
                            start_ms = start_ms.max(at_ms);
                        }
                    }
                }
                unattested.contains(&(*cell, record.id()))
            });
            self.write_records(attestations)?;
        }
        let delay_ms = start_ms.saturating_sub(get_wall_time_ms());
        std::thread::sleep(Duration::from_millis(delay_ms.min(MAX_START_DELAY_MS)));
        Ok(())
    }

    pub(crate) fn write_records<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Result<()> {
        let records = Vec::from_iter(records.into_iter().cloned());
        if !records.is_empty() {
            self.runtime.block_on(self.client.write_records(records))?;
        }
        Ok(())
    }
}
