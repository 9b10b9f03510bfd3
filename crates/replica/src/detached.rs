//! The replica of one cell without tasks, sockets or files, for the simulator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pastnet_client::{CellUpdate, Client};
use pastnet_evidence::Registry;
use pastnet_protocol::CellId;
use pastnet_transport::{RequestClient, TransportKey};
use tokio::time::Instant;

use crate::Proof;
use crate::cell::Cell;
use crate::database::Database;

/// The caller runs the follower and judges the age of its proofs, so none of them expires here.
const PROOF_LIFETIME: Duration = Duration::from_secs(365 * 86_400);

/// A [`Cell`] whose database is in memory.
pub struct DetachedCell {
    pub cell: Cell,
    /// The time 0 of the follower's clock.
    origin: Instant,
}

impl DetachedCell {
    pub fn new(registry: Arc<Registry>, id: CellId) -> Result<Self> {
        let client = Client::new(
            registry,
            RequestClient::new(TransportKey::from_seed(&[1; 32])),
        );
        Ok(Self::open(
            id,
            client,
            Database::open(":memory:".into(), &[])?,
        ))
    }

    fn open(id: CellId, client: Client, database: Database) -> Self {
        let cell = Cell::new(id, client, database);
        cell.lock_state().has_virtual_time = true;
        cell.apply_records();
        Self {
            cell,
            origin: Instant::now(),
        }
    }

    /// Returns the cell that a new process would load from the database.
    pub fn restart(self) -> Self {
        let (id, client) = (self.cell.id, self.cell.client.clone());
        Self::open(id, client, self.cell.into_database())
    }

    pub fn get_registry(&self) -> Arc<Registry> {
        self.cell.client.get_registry()
    }

    pub fn apply_update(&self, update: CellUpdate) {
        self.cell.client.merge_registry(&update.registry);
        let large_sensors = self.cell.apply_update(update, |proof| Proof {
            requested_at: self.origin + Duration::from_millis(proof.requested_at_ms),
            expires_at: self.origin + PROOF_LIFETIME,
            as_of_ms: proof.as_of_ms,
        });
        self.cell.store_series(&large_sensors);
    }

    /// Stores what is only in memory.
    pub fn store_all_series(&self) {
        self.cell.store_due_series(Duration::ZERO, Duration::ZERO);
    }
}
