//! The slot's segment store, and the points at which the notary calls the seal protocol.

use std::ops::Range;

use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::SegmentStore;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::notary::Notary;
use crate::shared::Shared;

/// A message of the seal protocol.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SealMessage {}

pub(crate) struct Sealer {
    store: SegmentStore,
}

impl Sealer {
    pub fn open(shared: &Shared, cell: CellId) -> Result<Self> {
        Ok(Self {
            store: SegmentStore::open(shared.data.clone(), &format!("cell-{}/segments", cell.0)),
        })
    }

    pub fn store(&self) -> &SegmentStore {
        &self.store
    }

    pub fn get_last_seal_ms(&self) -> Option<u64> {
        None
    }

    /// Returns the leaves of `sensor`, signed or not, that overlap `timestamps`. On an error or
    /// beyond one page it returns fewer, and the caller then stores a reading a second time.
    pub fn find_archived_leaves(&self, sensor: SensorId, timestamps: Range<u64>) -> Vec<Vec<u8>> {
        let page = self
            .store
            .begin_scan(1 << 20)
            .and_then(|mut scan| scan.find_leaves(sensor, timestamps.start, timestamps.end))
            .unwrap_or_default();
        page.sealed
            .into_iter()
            .chain(page.unsigned)
            .map(|leaf| leaf.bytes)
            .collect()
    }
}

impl Notary {
    pub(crate) fn handle_seal_message(
        &mut self,
        _shared: &mut Shared,
        _slot: u8,
        message: SealMessage,
    ) -> Result<()> {
        match message {}
    }

    /// Runs once a second.
    pub(crate) fn run_seal_maintenance(&mut self, _shared: &mut Shared) -> Result<()> {
        Ok(())
    }

    /// Called repeatedly during catch-up. Returns true once this notary holds every segment that
    /// `slot` held at some time after `since_ms`, and has marked its readings sealed.
    pub(crate) fn synchronize_segments(
        &mut self,
        _shared: &mut Shared,
        _slot: u8,
        _since_ms: u64,
    ) -> bool {
        true
    }

    /// Replays a `LogRecord::Seal`. Returns false if the disk lacks something that it refers to.
    pub(crate) fn replay_seal_record(
        &mut self,
        _shared: &mut Shared,
        _bytes: &[u8],
    ) -> Result<bool> {
        Ok(true)
    }

    /// Appends the `LogRecord::Seal`s that must outlive a checkpoint.
    pub(crate) fn append_seal_checkpoint(&mut self) {}
}
