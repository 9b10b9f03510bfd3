//! Forward-secure key chains: four levels of radix 256 over 2^32 positions.
//!
//! Hashing a node gives its successor on the same level and the first node of the level below.
//! The state at a position holds that position's key and, for each upper level, the successor of
//! its ancestor, so nothing in it derives an earlier key. Any seek costs at most 1,023 hashes.

use crate::hash::{Purpose, build_block, copy_prefix, erase_scratch, hash_blocks};
use crate::keys::Key;

/// The duration of one position of a time chain.
pub const KEY_PERIOD_MS: u64 = 10_000;
/// The last timestamp that a time chain covers, in the year 3331.
pub const MAX_TIMESTAMP_MS: u64 = (u32::MAX as u64 + 1) * KEY_PERIOD_MS - 1;
/// The size of a [`ChainState`].
pub const CHAIN_STATE_BYTES: usize = LEVEL_COUNT * KEY_BYTES;

const LEVEL_COUNT: usize = 4;
const KEY_BYTES: usize = size_of::<Key>();

/// One key per level, from the leaves upwards. The owner stores the position.
pub type ChainState = [u8; CHAIN_STATE_BYTES];

/// The time chain position of a timestamp, or `None` after [`MAX_TIMESTAMP_MS`].
#[inline]
pub fn get_time_period(timestamp_ms: u64) -> Option<u32> {
    u32::try_from(timestamp_ms / KEY_PERIOD_MS).ok()
}

/// The key of the position that `state` is at.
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

/// The state at `position` of the chain with `seed`.
pub(crate) fn start_chain(seed: &[u8], position: u32) -> ChainState {
    let mut states = [wrap_seed(seed)];
    start_chains::<1>(&mut states, position);
    states[0]
}

/// Moves `states` from their seeds to `position`, `N` at a time.
pub(crate) fn start_chains<const N: usize>(states: &mut [ChainState], position: u32) {
    for lanes in states.chunks_mut(N) {
        descend::<N>(lanes, LEVEL_COUNT - 1, 0, position);
    }
}

/// Moves `states` from position `from` to `to`, erasing every key in between. Does nothing unless
/// `from < to`.
pub fn advance_chains(states: &mut [ChainState], from: u32, to: u32) {
    advance_lanes::<{ crate::hash::LANE_COUNT }>(states, from, to);
}

#[inline]
pub(crate) fn advance_lanes<const N: usize>(states: &mut [ChainState], from: u32, to: u32) {
    if from >= to {
        return;
    }
    let level = (from ^ to).ilog2() as usize / 8;
    let node = (from >> (8 * level)) + u32::from(level > 0);
    for lanes in states.chunks_mut(N) {
        descend::<N>(lanes, level, node, to);
    }
}

/// Walks from the stored `node` of `top_level` to the leaf at `position`.
#[inline]
fn descend<const N: usize>(
    lanes: &mut [ChainState],
    top_level: usize,
    mut node: u32,
    position: u32,
) {
    let mut blocks = [[0; 64]; N];
    let mut outputs = [[0; 32]; N];
    for level in (0..=top_level).rev() {
        let offset = level * KEY_BYTES;
        let ancestor = position >> (8 * level);
        // An upper level also hashes the ancestor itself, which yields the level below.
        let end = ancestor + u32::from(level > 0);
        for node in node..end {
            for (block, state) in blocks.iter_mut().zip(lanes.iter()) {
                *block = build_block(
                    &state[offset..offset + KEY_BYTES],
                    Purpose::ChainStep,
                    &[&[level as u8], &node.to_le_bytes()],
                );
            }
            hash_blocks(&blocks, lanes.len(), &mut outputs);
            for (state, output) in lanes.iter_mut().zip(&outputs) {
                state[offset..offset + KEY_BYTES].copy_from_slice(&output[..KEY_BYTES]);
            }
        }
        if level > 0 {
            for (state, output) in lanes.iter_mut().zip(&outputs) {
                state[offset - KEY_BYTES..offset].copy_from_slice(&output[KEY_BYTES..]);
            }
            node = ancestor << 8;
        }
    }
    erase_scratch(blocks.as_flattened_mut());
    erase_scratch(outputs.as_flattened_mut());
}
