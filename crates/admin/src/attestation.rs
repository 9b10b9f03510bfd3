//! Waits for the cells to date the records that apply from when they stored them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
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
    /// Returns once every record applies that needs an attestation and that no queued change holds.
    pub(crate) fn await_attestations(&self) -> Result<()> {
        let queued = self.deployment.list_unpublished_changes()?;
        let registry = self.get_registry();
        let mut awaited: Vec<(CellId, &Record)> = Vec::new();
        for cell in registry.list_cells() {
            let records = (registry.list_unattested_records(cell))
                .filter(|record| queued.iter().all(|change| !change.records.contains(record)));
            awaited.extend(records.map(|record| (cell, record)));
        }
        // Another machine may have signed a record and reached less than a quorum.
        self.write_records(awaited.iter().map(|(_, record)| *record))?;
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
            let mut attestations = Vec::new();
            awaited.retain(|(cell, record)| {
                let times = registry.list_stored_times(&record.id(), *cell);
                for (attestation, at_ms) in times {
                    if registry.is_record_effective(attestation) {
                        attestations.push(attestation);
                        (start_ms, deadline) =
                            (start_ms.max(at_ms), Instant::now() + PROGRESS_TIMEOUT);
                    }
                }
                registry.is_record_in_force(record)
                    && registry.get_stored_time_ms(record, *cell).is_none()
            });
            self.write_records(attestations)?;
        }
        let delay_ms = start_ms.saturating_sub(get_wall_time_ms());
        std::thread::sleep(Duration::from_millis(delay_ms.min(MAX_START_DELAY_MS)));
        Ok(())
    }

    fn write_records<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Result<()> {
        let records = Vec::from_iter(records.into_iter().cloned());
        if !records.is_empty() {
            self.runtime.block_on(self.client.write_records(records))?;
        }
        Ok(())
    }
}
