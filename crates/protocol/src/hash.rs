//! The one sensor-side primitive: BLAKE3 in keyed mode under a public domain key.
//!
//! A message is 32 bytes of secret key material, a purpose byte and data, zero-padded to at least
//! one 64-byte block. The secret is in the message and not in BLAKE3's key because the lanes of
//! multi-buffer hashing share one key.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};

const DOMAIN_KEY: &[u8; 32] = b"pastnet radio protocol version 1";
/// The offset of the data in a message.
pub(crate) const DATA_OFFSET: usize = 33;
/// The lane count that fills a 256-bit vector register.
pub(crate) const LANE_COUNT: usize = 8;
/// The lane count that fills a 512-bit vector register, for batches on a station.
pub(crate) const WIDE_LANE_COUNT: usize = 16;

const FLAG_CHUNK_START: u8 = 1;
const FLAG_CHUNK_END: u8 = 2;
const FLAG_ROOT: u8 = 8;
const FLAG_KEYED_HASH: u8 = 16;

pub(crate) type Block = [u8; 64];
pub(crate) type Output = [u8; 32];

/// Separates the uses of the hash function.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    ChainStep = 1,
    ReadingTag = 2,
    LinkTag = 3,
    Share = 4,
    ChainSeeds = 5,
    LinkKey = 6,
    RekeySeed = 7,
    RekeyStep = 8,
    RekeyCipher = 9,
    RekeyNonce = 10,
    Challenge = 11,
    BlockDigest = 12,
    RangeStep = 13,
    RangeAck = 14,
    GapCheck = 15,
    CustodyKey = 16,
    ReceiptTag = 17,
    ValueKey = 24,
    CipherRound = 25,
    CipherExpansion = 26,
    SecretMask = 27,
    SecretCheck = 28,
    ValueRekeyCipher = 29,
}

/// Builds a one-block message. `secret` has at most 32 bytes and `data` at most 31 in total.
#[inline(always)]
pub(crate) fn build_block(secret: &[u8], purpose: Purpose, data: &[&[u8]]) -> Block {
    let mut block = [0; 64];
    block[..secret.len()].copy_from_slice(secret);
    block[DATA_OFFSET - 1] = purpose as u8;
    let mut offset = DATA_OFFSET;
    for field in data {
        block[offset..offset + field.len()].copy_from_slice(field);
        offset += field.len();
    }
    block
}

/// Hashes a message of any length.
#[inline]
pub(crate) fn hash_message(message: &[u8]) -> Output {
    blake3::keyed_hash(DOMAIN_KEY, message).into()
}

/// Hashes the message that [`build_block`] builds.
#[inline(always)]
pub(crate) fn hash_fields(secret: &[u8], purpose: Purpose, data: &[&[u8]]) -> Output {
    let mut outputs = [[0; 32]];
    hash_blocks(&[build_block(secret, purpose, data)], 1, &mut outputs);
    outputs[0]
}

/// Hashes the first `used_count` of `blocks` in parallel; equal to [`hash_message`] on each.
#[inline]
pub(crate) fn hash_blocks<const N: usize>(
    blocks: &[Block; N],
    used_count: usize,
    outputs: &mut [Output; N],
) {
    hash_blocks_with_key(DOMAIN_KEY, blocks, used_count, outputs);
}

/// Computes `blake3::keyed_hash(key, block)` for the first `used_count` of `blocks`. It may hash
/// further blocks, because a full vector is faster than several narrower ones.
#[inline]
pub(crate) fn hash_blocks_with_key<const N: usize>(
    key: &[u8; 32],
    blocks: &[Block; N],
    used_count: usize,
    outputs: &mut [Output; N],
) {
    let platform = Platform::detect();
    let partial_count = used_count & (platform.simd_degree() - 1);
    let padding_count = partial_count.next_power_of_two() - partial_count.max(1);
    let lane_count = N.min(used_count + padding_count);
    platform.hash_many(
        &blocks.each_ref()[..lane_count],
        &words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        FLAG_KEYED_HASH,
        FLAG_CHUNK_START,
        FLAG_CHUNK_END | FLAG_ROOT,
        outputs[..lane_count].as_flattened_mut(),
    );
}

/// The first `N` bytes of `bytes`.
#[inline(always)]
pub(crate) fn copy_prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut prefix = [0; N];
    prefix.copy_from_slice(&bytes[..N]);
    prefix
}

/// Erases a stack buffer on a hot path, where the bytewise volatile stores of `zeroize` cost more
/// than the hashing.
#[inline(always)]
pub(crate) fn erase_scratch(bytes: &mut [u8]) {
    bytes.fill(0);
    core::hint::black_box(bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `blake3::platform` is public but outside the crate's stability promise.
    #[test]
    fn parallel_hashing_equals_the_documented_function() {
        let blocks: [Block; 32] = core::array::from_fn(|lane| [lane as u8; 64]);
        let expected = blocks.map(|block| hash_message(&block));
        for used_count in 0..=blocks.len() {
            let mut outputs = [[0; 32]; 32];
            hash_blocks(&blocks, used_count, &mut outputs);
            assert_eq!(outputs[..used_count], expected[..used_count]);
        }
    }
}
