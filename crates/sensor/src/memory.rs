//! The fixed memory that holds the per-slot secrets, followed by the outage buffer with the runs and
//! then the block queue. Fewer slots leave more room for the buffer.

use pastnet_protocol::chain::{CHAIN_STATE_BYTES, ChainState};
use pastnet_protocol::{Key, LinkTag, MAX_REPLY_BYTES, REASSEMBLY_HEADER_BYTES, WindowLayout};
use zeroize::Zeroize;

use crate::link::MAX_IN_FLIGHT;

pub(crate) const MEMORY_BYTES: usize = 3_664;
/// The end of the memory of a sensor that encrypts: a receipt code for each attempt, and the value key.
pub(crate) const ENCRYPTION_BYTES: usize = MAX_IN_FLIGHT * size_of::<LinkTag>() + size_of::<Key>();
const VALUE_KEY_OFFSET: usize = MEMORY_BYTES - size_of::<Key>();
/// The end of the buffer, where a sensor with a small radio reassembles replies.
pub(crate) const REASSEMBLY_BYTES: usize = REASSEMBLY_HEADER_BYTES + MAX_REPLY_BYTES;

#[derive(Clone)]
pub(crate) struct Memory(pub [u8; MEMORY_BYTES]);

pub(crate) struct Regions<'a> {
    pub index_chains: &'a [ChainState],
    pub time_chains: &'a [ChainState],
    pub link_keys: &'a [Key],
    /// `witness_length` bytes per slot.
    pub accumulators: &'a [u8],
    pub buffer: &'a [u8],
}

pub(crate) struct RegionsMut<'a> {
    pub index_chains: &'a mut [ChainState],
    pub time_chains: &'a mut [ChainState],
    pub link_keys: &'a mut [Key],
    pub accumulators: &'a mut [u8],
    pub buffer: &'a mut [u8],
}

/// The sizes of one kind of chains, of the link keys and of the accumulators.
fn get_region_sizes(layout: &WindowLayout) -> [usize; 3] {
    [
        CHAIN_STATE_BYTES,
        size_of::<Key>(),
        layout.witness_length.into(),
    ]
    .map(|size| size * usize::from(layout.slot_count))
}

/// The offset of the buffer.
pub(crate) fn get_secret_bytes(layout: &WindowLayout) -> usize {
    let [chains, link_keys, accumulators] = get_region_sizes(layout);
    2 * chains + link_keys + accumulators
}

impl Memory {
    /// `encryption_bytes` is [`ENCRYPTION_BYTES`] or 0.
    pub fn get_reassembly_buffer(&mut self, encryption_bytes: usize) -> &mut [u8] {
        &mut self.0[MEMORY_BYTES - encryption_bytes - REASSEMBLY_BYTES..][..REASSEMBLY_BYTES]
    }

    pub fn get_value_key(&self) -> &Key {
        &self.0[VALUE_KEY_OFFSET..].as_chunks().0[0]
    }

    pub fn get_value_key_mut(&mut self) -> &mut Key {
        &mut self.0[VALUE_KEY_OFFSET..].as_chunks_mut().0[0]
    }

    pub fn get_receipt_codes(&self) -> &[LinkTag] {
        (self.0[MEMORY_BYTES - ENCRYPTION_BYTES..VALUE_KEY_OFFSET].as_chunks()).0
    }

    pub fn get_receipt_codes_mut(&mut self) -> &mut [LinkTag] {
        (self.0[MEMORY_BYTES - ENCRYPTION_BYTES..VALUE_KEY_OFFSET].as_chunks_mut()).0
    }

    pub fn split(&self, layout: &WindowLayout) -> Regions<'_> {
        let [chain_bytes, link_key_bytes, accumulator_bytes] = get_region_sizes(layout);
        let (index_chains, rest) = self.0.split_at(chain_bytes);
        let (time_chains, rest) = rest.split_at(chain_bytes);
        let (link_keys, rest) = rest.split_at(link_key_bytes);
        let (accumulators, buffer) = rest.split_at(accumulator_bytes);
        Regions {
            index_chains: index_chains.as_chunks().0,
            time_chains: time_chains.as_chunks().0,
            link_keys: link_keys.as_chunks().0,
            accumulators,
            buffer,
        }
    }

    pub fn split_mut(&mut self, layout: &WindowLayout) -> RegionsMut<'_> {
        let [chain_bytes, link_key_bytes, accumulator_bytes] = get_region_sizes(layout);
        let (index_chains, rest) = self.0.split_at_mut(chain_bytes);
        let (time_chains, rest) = rest.split_at_mut(chain_bytes);
        let (link_keys, rest) = rest.split_at_mut(link_key_bytes);
        let (accumulators, buffer) = rest.split_at_mut(accumulator_bytes);
        RegionsMut {
            index_chains: index_chains.as_chunks_mut().0,
            time_chains: time_chains.as_chunks_mut().0,
            link_keys: link_keys.as_chunks_mut().0,
            accumulators,
            buffer,
        }
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}
