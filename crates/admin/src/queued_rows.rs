//! Signs the queued rows, once the cells can attest them at once.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::{Change, ChangeBuilder, QUEUED_ROWS_FILE, QueuedRow, is_topology_record};
use pastnet_evidence::Registry;
use pastnet_protocol::CellId;

use crate::Session;

impl Session {
    /// Starts a change to `registry` that defines sensors. A root-signed definition would displace any
    /// sensor that has its number, so the operator key signs it.
    pub(crate) fn start_row_change(&self, registry: Registry) -> Result<ChangeBuilder> {
        self.start_change_from(registry, self.deployment.load_operator_key()?)
    }

    /// Returns the change that defines `rows` and empties the queue, and the number of skipped rows.
    /// No row joins one of `closed_cells`.
    fn sign_rows(&self, rows: &[QueuedRow], closed_cells: &[CellId]) -> Result<(Change, usize)> {
        let mut builder = self.start_row_change(Registry::clone(&self.get_registry()))?;
        builder.close_cells(closed_cells);
        let path = self.deployment.get_directory().join(QUEUED_ROWS_FILE);
        let describe_failure = || {
            format!(
                "cannot define the sensors that are queued in {}; to drop them, delete that file",
                path.display()
            )
        };
        let added_count = builder.add_rows(rows).with_context(describe_failure)?;
        let mut change = builder.finish();
        self.check_radio_plan(&change)
            .with_context(describe_failure)?;
        change.queued_rows = Some(Vec::new());
        Ok((change, rows.len() - added_count))
    }

    /// Returns the registry with a definition of each queued row. Those are neither stored nor sent.
    pub fn get_planned_registry(&self) -> Result<Arc<Registry>> {
        let rows = self.deployment.load_queued_rows()?;
        Ok(match rows.is_empty() {
            true => self.get_registry(),
            false => Arc::new(self.sign_rows(&rows, &[])?.0.registry),
        })
    }

    /// Calls [`Self::publish_changes`], and then publishes the queued rows as one more change.
    pub fn publish_additions(&self) -> Result<usize> {
        let result = self.publish_changes();
        // A change that waits for another cell must not hold back the rows.
        let rows_result = self.publish_queued_rows();
        Ok(result? + usize::from(rows_result?))
    }

    /// Signs and publishes the queued rows, and returns whether there were any. They stay unsigned while
    /// stations are queued, or while a cell that may have their ids or sites has no quorum.
    fn publish_queued_rows(&self) -> Result<bool> {
        let rows = self.deployment.load_queued_rows()?;
        if rows.is_empty() {
            return Ok(false);
        }
        if let Some(cause) = &self.unchecked_cause {
            bail!("the queued sensors wait until the earlier additions can be checked: {cause}");
        }
        ensure!(
            !(self.deployment.list_provisional_records()?.iter()).any(is_topology_record),
            "the queued sensors wait until the queued stations are published"
        );
        self.refresh_defining_cells()
            .context("the queued sensors are not signed yet")?;
        let (change, skipped_count) =
            self.sign_rows(&rows, &self.get_registry().list_unconfirmed_cells())?;
        self.commit_change(change)?;
        if skipped_count > 0 {
            tracing::warn!("{skipped_count} queued sensors are skipped, because their ids exist");
        }
        self.publish_changes()?;
        Ok(true)
    }
}
