//! Digests of streamed blocks, by which a later frame names them exactly.

use crate::bytes::{ByteReader, ByteWriter};
use crate::hash::{Purpose, copy_prefix, hash_fields, hash_message};
use crate::{
    BlockRef, Error, FrameDigest, LinkKey, MAX_PAYLOAD_BYTES, MAX_SLOTS, MAX_WITNESS_LENGTH,
    ReadingRef, Result,
};

/// The most streamed blocks that one ack covers.
pub const MAX_RANGE_BLOCKS: u8 = 32;

/// The hash of a block with its witnesses. Like [`FrameDigest`] it resists second preimages only.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub struct BlockDigest([u8; 16]);

impl BlockDigest {
    /// # Panics
    /// If the payload or the witnesses exceed their limits.
    pub fn compute(block: BlockRef<'_>) -> Self {
        let mut message = [0; 14 + MAX_PAYLOAD_BYTES + MAX_SLOTS * MAX_WITNESS_LENGTH + 32];
        let mut writer = ByteWriter::new(&mut message[32..]);
        writer.write_u8(Purpose::BlockDigest as u8);
        writer.write_bytes(&block.reading.index.to_le_bytes());
        writer.write_bytes(&block.reading.timestamp_ms.to_le_bytes());
        writer.write_u8(block.reading.payload.len() as u8);
        writer.write_bytes(block.reading.payload);
        writer.write_bytes(block.witnesses);
        let length = (32 + writer.offset()).max(64);
        Self(copy_prefix(&hash_message(&message[..length])))
    }

    /// The digest of a block without its witnesses, which frames of version 3 use.
    pub fn compute_for_reading(reading: ReadingRef<'_>) -> Self {
        Self::compute(BlockRef {
            reading,
            witnesses: &[],
        })
    }
}

/// The hash of consecutive blocks.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub struct RangeDigest {
    digest: [u8; 16],
    block_count: u8,
}

impl FromIterator<BlockDigest> for RangeDigest {
    /// Takes at most [`MAX_RANGE_BLOCKS`] blocks, in index order.
    fn from_iter<I: IntoIterator<Item = BlockDigest>>(blocks: I) -> Self {
        blocks
            .into_iter()
            .fold(Self::default(), |range, block| Self {
                digest: copy_prefix(&hash_fields(&range.digest, Purpose::RangeStep, &[&block.0])),
                block_count: range.block_count + 1,
            })
    }
}

impl RangeDigest {
    /// The form in which a frame names these blocks.
    pub fn to_range(self) -> BlockRange {
        BlockRange {
            block_count: self.block_count,
            selector: copy_prefix(&self.digest),
        }
    }

    /// The digest over which the shares of a frame with this range are computed.
    pub fn bind_frame(self, frame: &FrameDigest) -> FrameDigest {
        FrameDigest(copy_prefix(&hash_fields(
            &self.digest,
            Purpose::RangeAck,
            &[&frame.0],
        )))
    }
}

/// The blocks immediately before a frame's first.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct BlockRange {
    /// From 1 to [`MAX_RANGE_BLOCKS`].
    pub block_count: u8,
    /// Lets a notary choose among candidates. The shares bind the whole [`RangeDigest`].
    pub selector: [u8; 4],
}

impl BlockRange {
    pub(crate) fn read(reader: &mut ByteReader<'_>) -> Result<Self> {
        let (block_count, selector) = (reader.read_u8()?, reader.read_array()?);
        (1..=MAX_RANGE_BLOCKS)
            .contains(&block_count)
            .then_some(Self {
                block_count,
                selector,
            })
            .ok_or(Error::Malformed)
    }
}

/// Tells the origin of a streamed frame which unacked blocks precede it: their count in 3 bits, and
/// 5 bits of a MAC over them, so that another origin's junk does not hide a gap.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct GapCheck(pub u8);

impl GapCheck {
    /// The most blocks that a check covers.
    pub const MAX_BLOCKS: u8 = 7;

    /// Takes the origin's `link_key` and at most [`Self::MAX_BLOCKS`] blocks.
    pub fn compute(link_key: &LinkKey, blocks: impl IntoIterator<Item = BlockDigest>) -> Self {
        let (block_count, xor) = blocks.into_iter().fold((0u8, 0), |(count, xor), block| {
            (count + 1, xor ^ u128::from_le_bytes(block.0))
        });
        let [mac, ..] = hash_fields(&link_key.0, Purpose::GapCheck, &[&xor.to_le_bytes()]);
        Self(block_count << 5 | mac & 0x1f)
    }

    /// The check of a frame of version 3, whose lowest bit is [`Self::allows_split`].
    pub fn with_split(self, allows_split: bool) -> Self {
        Self(self.0 & !1 | u8::from(allows_split))
    }

    /// In version 3, whether the origin may give each slot only its own witness of the frame's block.
    pub fn allows_split(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn block_count(self) -> u8 {
        self.0 >> 5
    }
}
