//! Splits the body of a frame into blocks.

use crate::bytes::ByteReader;
use crate::{
    BlockRef, Error, MAX_PAYLOAD_BYTES, MAX_TIMESTAMP_MS, ReadingRef, Result, WindowLayout,
};

/// A position between two blocks. It borrows nothing, so the caller may change the blocks before it.
pub(crate) struct BlockCursor {
    /// The offset in the body of the next block.
    pub offset: usize,
    is_compact: bool,
    index: u32,
    timestamp_ms: u64,
    interval_ms: u64,
}

impl BlockCursor {
    /// `compact_block` is the index and the timestamp in the header of a compact frame.
    #[inline]
    pub fn new(compact_block: Option<(u32, u64)>) -> Self {
        let (index, timestamp_ms) = compact_block.unwrap_or_default();
        Self {
            offset: 0,
            is_compact: compact_block.is_some(),
            index,
            timestamp_ms,
            interval_ms: 0,
        }
    }

    /// Returns the next block of `body`. Of its payload, only the length is checked.
    #[inline(always)]
    pub fn read_block<'a>(
        &mut self,
        body: &'a [u8],
        layout: &WindowLayout,
    ) -> Result<Option<BlockRef<'a>>> {
        let mut reader = ByteReader::new(&body[self.offset..]);
        let payload_length = if self.is_compact && self.offset == 0 {
            (body.len().checked_sub(layout.get_witness_bytes(self.index)))
                .ok_or(Error::Truncated)?
        } else if reader.is_empty() {
            return Ok(None);
        } else {
            self.read_descriptor(&mut reader)?
        };
        if !(1..=MAX_PAYLOAD_BYTES).contains(&payload_length) {
            return Err(Error::Malformed);
        }
        let block = BlockRef {
            reading: ReadingRef {
                index: self.index,
                timestamp_ms: self.timestamp_ms,
                payload: reader.read_bytes(payload_length)?,
            },
            witnesses: reader.read_bytes(layout.get_witness_bytes(self.index))?,
        };
        self.offset = body.len() - reader.remaining().len();
        Ok(Some(block))
    }

    /// Moves to the index and the timestamp of a general frame's next block, and returns its payload length.
    #[inline(always)]
    fn read_descriptor(&mut self, reader: &mut ByteReader<'_>) -> Result<usize> {
        if self.offset == 0 {
            (self.index, self.timestamp_ms) = (reader.read_varint()?, reader.read_varint()?);
        } else {
            self.index = self.index.checked_add(1).ok_or(Error::Malformed)?;
        }
        let descriptor: usize = reader.read_varint()?;
        if descriptor & 1 != 0 {
            self.interval_ms = reader.read_varint()?;
        }
        self.timestamp_ms = self.timestamp_ms.saturating_add(self.interval_ms);
        (self.timestamp_ms <= MAX_TIMESTAMP_MS)
            .then_some(descriptor >> 1)
            .ok_or(Error::Malformed)
    }
}
