//! Forward-secure key chains: four levels of radix 256 over 2^32 chain indices.
//!
//! Hashing a node gives its successor on the same level and the first node of the level below.
//! The state at a chain index holds its key and, for each upper level, the successor of
//! its ancestor, so nothing in it derives an earlier key. Any seek costs at most 1,023 hashes.

use crate::hash::{Block, Output, Purpose, build_block, copy_prefix, erase_scratch, hash_blocks};
use crate::keys::Key;

/// The duration of one chain index of a time chain.
pub const KEY_PERIOD_MS: u64 = 10_000;
/// The last timestamp that a time chain covers, in the year 3331.
pub const MAX_TIMESTAMP_MS: u64 = (u32::MAX as u64 + 1) * KEY_PERIOD_MS - 1;
/// The size of a [`ChainState`].
pub const CHAIN_STATE_BYTES: usize = LEVEL_COUNT * KEY_BYTES;

const LEVEL_COUNT: usize = 4;
const KEY_BYTES: usize = size_of::<Key>();

/// One key per level, from the leaves upwards. The owner stores the chain index.
pub type ChainState = [u8; CHAIN_STATE_BYTES];

/// The time chain index of a timestamp, or `None` after [`MAX_TIMESTAMP_MS`].
#[inline]
pub fn get_time_period(timestamp_ms: u64) -> Option<u32> {
    u32::try_from(timestamp_ms / KEY_PERIOD_MS).ok()
}

/// The key of the chain index that `state` is at.
#[inline]
pub fn get_current_key(state: &ChainState) -> Key {
    copy_prefix(state)
}

/// The state that [`start_chains`] expects.
pub(crate) fn wrap_seed(seed: &[u8]) -> ChainState {
    let mut state = [0; CHAIN_STATE_BYTES];
    state[CHAIN_STATE_BYTES - KEY_BYTES..].copy_from_slice(seed);
    state
}

/// The state at `chain_index` of the chain with `seed`.
pub(crate) fn start_chain(seed: &[u8], chain_index: u32) -> ChainState {
    let mut states = [wrap_seed(seed)];
    start_chains::<1>(&mut states, chain_index);
    states[0]
}

/// Moves `states` from their seeds to `chain_index`, `N` at a time.
pub(crate) fn start_chains<const N: usize>(states: &mut [ChainState], chain_index: u32) {
    for lanes in states.chunks_mut(N) {
        run_walk::<N>(
            lanes,
            Walk {
                level: LEVEL_COUNT - 1,
                node: 0,
                chain_index,
            },
        );
    }
}

/// Moves `states` from chain index `from` to `to`, erasing every key in between. Does nothing unless
/// `from < to`.
pub fn advance_chains(states: &mut [ChainState], from: u32, to: u32) {
    advance_lanes::<{ crate::hash::LANE_COUNT }>(states, from, to);
}

#[inline]
pub(crate) fn advance_lanes<const N: usize>(states: &mut [ChainState], from: u32, to: u32) {
    if from < to {
        states
            .chunks_mut(N)
            .for_each(|lanes| run_walk::<N>(lanes, Walk::new(from, to)));
    }
}

#[inline]
fn run_walk<const N: usize>(lanes: &mut [ChainState], mut walk: Walk) {
    let mut blocks = [[0; 64]; N];
    let mut outputs = [[0; 32]; N];
    while !walk.is_done() {
        for (block, state) in blocks.iter_mut().zip(lanes.iter()) {
            *block = walk.build_step(state);
        }
        hash_blocks(&blocks, lanes.len(), &mut outputs);
        for (state, output) in lanes.iter_mut().zip(&outputs) {
            walk.apply_step(state, output);
        }
        walk.advance();
    }
    erase_scratch(blocks.as_flattened_mut());
    erase_scratch(outputs.as_flattened_mut());
}

/// The remaining steps from a stored node to the leaf at `chain_index`. The caller does the hashing,
/// so it can put the steps of many chains in the lanes of one call.
#[derive(Clone, Copy, Default)]
pub(crate) struct Walk {
    level: usize,
    node: u32,
    chain_index: u32,
}

impl Walk {
    /// The walk of a state at chain index `from` to `to`, which is not earlier.
    #[inline]
    pub fn new(from: u32, to: u32) -> Self {
        let level = ((from ^ to) | 1).ilog2() as usize / 8;
        Self {
            level,
            node: (from >> (8 * level)) + u32::from(level > 0),
            chain_index: to,
        }
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        self.level == 0 && self.node == self.chain_index
    }

    /// Whether the node is an ancestor of the leaf, so that its step yields the level below.
    #[inline]
    fn is_at_ancestor(&self) -> bool {
        self.level > 0 && self.node == self.chain_index >> (8 * self.level)
    }

    #[inline(always)]
    pub fn build_step(&self, state: &ChainState) -> Block {
        let key = &state[self.level * KEY_BYTES..][..KEY_BYTES];
        build_block(
            key,
            Purpose::ChainStep,
            &[&[self.level as u8], &self.node.to_le_bytes()],
        )
    }

    /// Stores the hash of [`Self::build_step`].
    #[inline(always)]
    pub fn apply_step(&self, state: &mut ChainState, output: &Output) {
        let offset = self.level * KEY_BYTES;
        state[offset..offset + KEY_BYTES].copy_from_slice(&output[..KEY_BYTES]);
        if self.is_at_ancestor() {
            state[offset - KEY_BYTES..offset].copy_from_slice(&output[KEY_BYTES..]);
        }
    }

    /// Moves to the next step.
    #[inline(always)]
    pub fn advance(&mut self) {
        if self.is_at_ancestor() {
            self.level -= 1;
            self.node <<= 8;
        } else {
            self.node += 1;
        }
    }
}
