//! Reading tags. The XOR of a window's tags is its witness.

use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::chain::{ChainState, advance_lanes, get_current_key, get_time_period};
use crate::hash::{
    Block, DATA_OFFSET, LANE_COUNT, Purpose, build_block, copy_prefix, erase_scratch, hash_blocks,
    hash_message,
};
use crate::{MAX_PAYLOAD_BYTES, ReadingRef, SensorId, SlotKeys};

const PAYLOAD_OFFSET: usize = DATA_OFFSET + 18;
/// The longest payload whose tag takes a single block.
pub(crate) const INLINE_PAYLOAD_BYTES: usize = size_of::<Block>() - PAYLOAD_OFFSET;

/// An index in both chains of one sensor and slot. It only moves forward; to reach an earlier
/// index, keep a clone or derive a new cursor.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct WitnessCursor {
    pub(crate) index_chain: [ChainState; 1],
    pub(crate) time_chain: [ChainState; 1],
    pub(crate) index: u32,
    pub(crate) time_period: u32,
}

impl WitnessCursor {
    /// A cursor at the chain indices of `keys`.
    pub fn new(keys: SlotKeys) -> Self {
        Self {
            index_chain: [keys.index_chain],
            time_chain: [keys.time_chain],
            index: keys.index,
            time_period: keys.time_period,
        }
    }

    /// The chain index of the index chain.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// The chain index of the time chain.
    pub fn time_period(&self) -> u32 {
        self.time_period
    }

    /// Whether [`Self::compute_tag`] succeeds: neither chain index of `reading` is behind the cursor,
    /// and its timestamp and payload are within their limits.
    #[inline]
    pub fn can_reach(&self, reading: &ReadingRef<'_>) -> bool {
        get_reachable_indices((self.index, self.time_period), reading).is_some()
    }

    /// Moves to the chain indices of `reading` and returns its full tag. Returns `None` without moving
    /// unless [`Self::can_reach`]. The same chain index can be used repeatedly.
    pub fn compute_tag(
        &mut self,
        slot: u8,
        sensor: SensorId,
        reading: &ReadingRef<'_>,
    ) -> Option<u128> {
        let (_, time_period) = get_reachable_indices((self.index, self.time_period), reading)?;
        advance_lanes::<1>(&mut self.index_chain, self.index, reading.index);
        advance_lanes::<1>(&mut self.time_chain, self.time_period, time_period);
        (self.index, self.time_period) = (reading.index, time_period);
        let [tag] = compute_lane_tags(&self.index_chain, &self.time_chain, slot, sensor, reading);
        Some(tag)
    }
}

/// The index and time period of `reading`, if it is valid and neither is behind `indices`.
#[inline]
pub(crate) fn get_reachable_indices(
    indices: (u32, u32),
    reading: &ReadingRef<'_>,
) -> Option<(u32, u32)> {
    let time_period = get_time_period(reading.timestamp_ms)?;
    (reading.index >= indices.0
        && time_period >= indices.1
        && reading.payload.len() <= MAX_PAYLOAD_BYTES)
        .then_some((reading.index, time_period))
}

/// Writes the first block of a tag's message.
#[inline(always)]
pub(crate) fn write_tag_block(
    block: &mut Block,
    [index_chain, time_chain]: [&ChainState; 2],
    slot: u8,
    sensor: SensorId,
    reading: &ReadingRef<'_>,
) {
    *block = build_block(
        &get_current_key(index_chain),
        Purpose::ReadingTag,
        &[
            &[slot],
            &sensor.0.to_le_bytes(),
            &reading.index.to_le_bytes(),
            &reading.timestamp_ms.to_le_bytes(),
            &[reading.payload.len() as u8],
        ],
    );
    block[16..32].copy_from_slice(&get_current_key(time_chain));
    // The usual payload has a few bytes, for which this beats a call to `memcpy`.
    for offset in 0..INLINE_PAYLOAD_BYTES {
        let Some(&byte) = reading.payload.get(offset) else {
            break;
        };
        block[PAYLOAD_OFFSET + offset] = byte;
    }
}

/// Calls `use_tag(slot, tag)` for every slot. The chains must be at the chain indices of `reading`,
/// whose payload has at most [`MAX_PAYLOAD_BYTES`].
pub fn compute_slot_tags(
    index_chains: &[ChainState],
    time_chains: &[ChainState],
    sensor: SensorId,
    reading: &ReadingRef<'_>,
    mut use_tag: impl FnMut(usize, u128),
) {
    let groups = index_chains
        .chunks(LANE_COUNT)
        .zip(time_chains.chunks(LANE_COUNT));
    for (group, (index_lanes, time_lanes)) in groups.enumerate() {
        let first_slot = group * LANE_COUNT;
        let tags: [u128; LANE_COUNT] =
            compute_lane_tags(index_lanes, time_lanes, first_slot as u8, sensor, reading);
        for (lane, &tag) in tags[..index_lanes.len()].iter().enumerate() {
            use_tag(first_slot + lane, tag);
        }
    }
}

#[inline]
fn compute_lane_tags<const N: usize>(
    index_lanes: &[ChainState],
    time_lanes: &[ChainState],
    first_slot: u8,
    sensor: SensorId,
    reading: &ReadingRef<'_>,
) -> [u128; N] {
    let excess_payload = reading
        .payload
        .get(INLINE_PAYLOAD_BYTES..)
        .unwrap_or_default();
    let mut blocks = [[0; 64]; N];
    for (lane, (index_chain, time_chain)) in index_lanes.iter().zip(time_lanes).enumerate() {
        write_tag_block(
            &mut blocks[lane],
            [index_chain, time_chain],
            first_slot + lane as u8,
            sensor,
            reading,
        );
    }
    let mut outputs = [[0; 32]; N];
    if excess_payload.is_empty() {
        hash_blocks(&blocks, index_lanes.len(), &mut outputs);
    } else {
        let mut message = [0; PAYLOAD_OFFSET + MAX_PAYLOAD_BYTES];
        let message = &mut message[..PAYLOAD_OFFSET + reading.payload.len()];
        message[size_of::<Block>()..].copy_from_slice(excess_payload);
        for (output, block) in outputs.iter_mut().zip(&blocks[..index_lanes.len()]) {
            message[..size_of::<Block>()].copy_from_slice(block);
            *output = hash_message(message);
        }
        erase_scratch(message);
    }
    erase_scratch(blocks.as_flattened_mut());
    outputs.map(|output| u128::from_le_bytes(copy_prefix(&output)))
}
