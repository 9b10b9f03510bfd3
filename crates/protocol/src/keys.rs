//! Derivation of each sensor's keys from one secret per slot.

use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::chain::{ChainState, start_chain, start_chains, wrap_seed};
use crate::hash::{LANE_COUNT, Purpose, copy_prefix, hash_fields};
use crate::{SensorId, WitnessCursor};

/// A 128-bit symmetric key.
pub type Key = [u8; 16];

/// The secret of one `(cell, slot, generation)`. It derives the chain seeds and the link key of
/// every sensor of the cell, so adding sensors distributes no station key.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct SlotSecret(pub [u8; 32]);

/// The static key that authenticates frames and ack shares between one sensor and one slot.
#[derive(Clone, Default)]
pub struct LinkKey(pub Key);

/// The keys that a sensor holds for one slot.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct SlotKeys {
    pub link_key: Key,
    pub index_chain: ChainState,
    pub time_chain: ChainState,
    /// The chain index of `index_chain`.
    pub index: u32,
    /// The chain index of `time_chain`.
    pub time_period: u32,
}

impl SlotSecret {
    /// The link key of `sensor`, for one hash.
    pub fn derive_link_key(&self, sensor: SensorId) -> LinkKey {
        let output = hash_fields(&self.0, Purpose::LinkKey, &[&sensor.0.to_le_bytes()]);
        LinkKey(copy_prefix(&output))
    }

    /// A cursor at index 0 and time period 0 of `sensor`.
    pub fn derive_cursor(&self, sensor: SensorId) -> WitnessCursor {
        WitnessCursor::new(self.derive_slot_keys(sensor, 0))
    }

    /// The keys of `sensor` at index 0 and `time_period`.
    pub fn derive_slot_keys(&self, sensor: SensorId, time_period: u32) -> SlotKeys {
        let [index_seed, time_seed] = self.derive_seeds(sensor);
        SlotKeys {
            link_key: self.derive_link_key(sensor).0,
            index_chain: start_chain(&index_seed, 0),
            time_chain: start_chain(&time_seed, time_period),
            index: 0,
            time_period,
        }
    }

    /// Writes the chains of `sensor` at `index` and `time_period` for all `secrets`, hashing the
    /// slots in parallel. The three slices have equal lengths.
    pub fn derive_chains(
        secrets: &[Self],
        sensor: SensorId,
        (index_chains, index): (&mut [ChainState], u32),
        (time_chains, time_period): (&mut [ChainState], u32),
    ) {
        for (slot, secret) in secrets.iter().enumerate() {
            [index_chains[slot], time_chains[slot]] =
                secret.derive_seeds(sensor).map(|seed| wrap_seed(&seed));
        }
        start_chains::<LANE_COUNT>(index_chains, index);
        start_chains::<LANE_COUNT>(time_chains, time_period);
    }

    pub(crate) fn derive_index_seed(&self, sensor: SensorId) -> Key {
        self.derive_seeds(sensor)[0]
    }

    /// The seeds of the index chain and the time chain.
    fn derive_seeds(&self, sensor: SensorId) -> [Key; 2] {
        let seeds = hash_fields(&self.0, Purpose::ChainSeeds, &[&sensor.0.to_le_bytes()]);
        [copy_prefix(&seeds), copy_prefix(&seeds[16..])]
    }
}

impl core::fmt::Debug for SlotSecret {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter.write_str("SlotSecret(redacted)")
    }
}
