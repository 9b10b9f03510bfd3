//! Borrowed views of readings and blocks.

/// One reading of a sensor, ordered by `(index, timestamp_ms, payload)`.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct ReadingRef<'a> {
    pub index: u32,
    /// Unix milliseconds on the sensor's clock.
    pub timestamp_ms: u64,
    /// The canonical bytes of a [`crate::Payload`]. Opaque to notaries.
    pub payload: &'a [u8],
}

impl ReadingRef<'_> {
    /// Whether the payload is valid and not that of a closing block.
    pub fn has_values(&self) -> bool {
        crate::Payload::decode(self.payload).is_ok_and(|payload| !payload.is_closing())
    }
}

/// A reading and the witnesses due at its index, concatenated in slot order.
#[derive(Clone, Copy, Eq, PartialEq)]
pub struct BlockRef<'a> {
    pub reading: ReadingRef<'a>,
    pub witnesses: &'a [u8],
}

/// Omits the witnesses, which must not reach logs.
impl core::fmt::Debug for BlockRef<'_> {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter
            .debug_struct("BlockRef")
            .field("reading", &self.reading)
            .finish_non_exhaustive()
    }
}
