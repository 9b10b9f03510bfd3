//! Completes the rekey messages of a recovery for the sensors that it did not know.

use anyhow::{Context, Result};
use pastnet_deployment::list_sensors_without_rekeys;

use crate::Session;

impl Session {
    /// Publishes the messages of [`list_sensors_without_rekeys`] in every cell. It needs the root key
    /// and the authority key only if there are such sensors.
    pub fn complete_recovery_rekeys(&self) -> Result<()> {
        for cell in self.get_registry().list_cells() {
            if list_sensors_without_rekeys(&self.get_registry(), cell).is_empty() {
                continue;
            }
            // Another machine may have published the messages.
            self.refresh_all_cells(&[cell])?;
            let sensor_count = list_sensors_without_rekeys(&self.get_registry(), cell).len();
            if sensor_count == 0 {
                continue;
            }
            let keys = (self.deployment.load_root_key())
                .and_then(|root_key| Ok((root_key, self.deployment.load_issuer()?)));
            let (root_key, issuer) = keys.with_context(|| {
                format!(
                    "{sensor_count} sensors of cell {cell} lack the rekey messages of its recovery and get \
                     no acks; run `pastnet publish` with the root key and the authority key"
                )
            })?;
            let mut builder = self.start_change(root_key)?;
            builder.add_missing_rekeys(&issuer, cell)?;
            self.commit_change(builder.finish())?;
            self.publish_changes()?;
        }
        Ok(())
    }
}
