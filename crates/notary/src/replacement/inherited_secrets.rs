//! Loads and erases the secrets that a successor inherits, and finds their key proofs.

use std::sync::Arc;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{RecordBody, Registry, Scope, Tenure};
use pastnet_protocol::CellId;
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::get_slot_file_name;

use super::derive_key_proofs;
use super::sealed_key_proofs::list_search_ranges;
use crate::Result;
use crate::context::SlotIo;
use crate::keys::erase_file;
use crate::ledger::{EarlierSecret, InheritedState, Ledger};
use crate::station::Station;

/// The least time between two searches of the seals, which keep arriving during a restore.
const SEARCH_INTERVAL_MS: u64 = 10_000;

/// The life cycle of one slot's inherited secrets.
pub struct InheritedSecrets {
    keys: Arc<dyn FileSystem>,
    /// This station's tenure, while the keys directory may hold inherited secrets.
    tenure: Option<Tenure>,
    /// True if the seals may hold key proofs that the last search did not find.
    has_new_seals: bool,
    /// The horizon at the last search.
    horizon_ms: u64,
    /// The earliest timestamp that the last search needed.
    search_start_ms: u64,
    /// The earliest monotonic time of the next search.
    search_ms: u64,
}

impl InheritedSecrets {
    /// Gives `ledger` those secrets of the keys directory that the holder of `tenure` may use.
    pub fn open(station: &Station, tenure: &Tenure, ledger: &mut Ledger) -> Result<Self> {
        let (registry, cell) = (station.registry(), ledger.rules().cell);
        let mut state = InheritedState {
            terms: tenure.inheritance,
            ..InheritedState::default()
        };
        for inherited in registry.list_usable_secrets(cell, tenure) {
            let secret = station.keys.read_slot_secret(cell, inherited.tenure)?;
            state.secrets.extend(secret.map(|secret| EarlierSecret {
                generation: inherited.tenure.generation,
                secret,
                timestamps: inherited.timestamps,
                delay_ms: inherited.delay_ms,
            }));
        }
        for holder in (registry.list_tenures(cell).iter()).filter(|it| it.until_ms.is_none()) {
            let latest = registry
                .list_usable_secrets(cell, holder)
                .into_iter()
                .next();
            (state.slot_ranges).extend(latest.map(|secret| (holder.slot, secret.timestamps)));
        }
        ledger.set_inherited_state(state);
        Ok(Self {
            keys: station.keys.file_system.clone(),
            tenure: tenure.inheritance.map(|_| tenure.clone()),
            has_new_seals: true,
            horizon_ms: 0,
            search_start_ms: 0,
            search_ms: 0,
        })
    }

    /// Tells `ledger` which sensors got the keys of an inherited secret in a rekey message.
    pub fn require_key_proofs(registry: &Registry, cell: CellId, ledger: &mut Ledger) {
        let (slot, generations) = (ledger.rules().slot, ledger.list_inherited_generations());
        for record in registry.list_scope_records(Scope::Cell(cell)) {
            if let RecordBody::Rekeys(rekeys) = record.get_body()
                && rekeys.slot == slot
                && generations.contains(&rekeys.generation)
            {
                for entry in &rekeys.messages {
                    ledger.require_inherited_key_proof(entry.sensor, rekeys.generation);
                }
            }
        }
    }

    pub fn handle_stored_seal(&mut self, id: &SegmentId) {
        self.has_new_seals |= id.last_ms >= self.horizon_ms
            && (self.tenure.as_ref()).is_some_and(|it| id.first_ms < it.since_ms);
    }

    /// Erases the secrets once each reading in their range would be late. Until then it takes the key
    /// proofs that were lost with the earlier holders from the seals.
    pub fn run_maintenance(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        let (context, cell) = (io.context, io.context.membership.cell);
        let Some(tenure) = self.tenure.as_ref().filter(|_| context.is_ready()) else {
            return Ok(());
        };
        let terms = tenure.inheritance.unwrap_or_default();
        self.has_new_seals |= self.horizon_ms > self.search_start_ms.max(io.store.get_horizon_ms());
        if context.now.wall_ms.saturating_sub(terms.until_ms) > context.registry.get_max_delay_ms()
        {
            io.store.ledger_mut().erase_inherited_secrets();
            for generation in 0..tenure.generation {
                erase_file(
                    &*self.keys,
                    &get_slot_file_name(cell, tenure.slot, generation),
                )?;
            }
            self.tenure = None;
        } else if self.has_new_seals && context.now.monotonic_ms >= self.search_ms {
            (self.has_new_seals, self.horizon_ms) = (false, io.store.get_horizon_ms());
            self.search_start_ms = u64::MAX;
            self.search_ms = context.now.monotonic_ms + SEARCH_INTERVAL_MS;
            for inherited in context.registry.list_usable_secrets(cell, tenure) {
                let (generation, start_ms) =
                    (inherited.tenure.generation, inherited.timestamps.start);
                let sensors = io
                    .store
                    .ledger()
                    .list_unproven_sensors(generation, start_ms);
                let ranges_ms = sensors.iter().flat_map(|it| list_search_ranges(io, *it));
                self.search_start_ms =
                    ranges_ms.fold(self.search_start_ms, |ms, it| ms.min(it.start));
                let proofs = derive_key_proofs(io, inherited.tenure.station, sensors)?;
                (io.store.ledger_mut()).add_inherited_key_proofs(generation, &proofs);
            }
        }
        Ok(())
    }
}
