//! The first byte of every radio datagram: version (2 bits), kind (2 bits) and a 4-bit argument.

use crate::{Error, Result};

/// The layout of the rest of a datagram.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Kind {
    CompactFrame,
    CompactRetransmission,
    GeneralFrame,
    Reply,
    CompactStreamedFrame,
    CompactRequest,
    GeneralBroadcastFrame,
    Fragment,
    CompactStreamedFrame3,
    CompactRequest3,
    GeneralFrame3,
    EncryptedStreamedFrame,
}

/// The high nibble of the first kind, which is of version 1.
const FIRST_NIBBLE: u8 = 4;

/// In the order of their first bytes: four kinds each of versions 1 to 3.
const KINDS: [Kind; 12] = [
    Kind::CompactFrame,
    Kind::CompactRetransmission,
    Kind::GeneralFrame,
    Kind::Reply,
    Kind::CompactStreamedFrame,
    Kind::CompactRequest,
    Kind::GeneralBroadcastFrame,
    Kind::Fragment,
    Kind::CompactStreamedFrame3,
    Kind::CompactRequest3,
    Kind::GeneralFrame3,
    Kind::EncryptedStreamedFrame,
];

impl Kind {
    pub const fn is_compact_streamed(self) -> bool {
        matches!(
            self,
            Self::CompactStreamedFrame | Self::CompactStreamedFrame3 | Self::EncryptedStreamedFrame
        )
    }
}

pub(crate) const fn encode_first_byte(kind: Kind, argument: u8) -> u8 {
    (FIRST_NIBBLE + kind as u8) << 4 | argument & 0x0f
}

#[inline]
pub(crate) fn decode_first_byte(byte: u8) -> Result<(Kind, u8)> {
    let offset = ((byte >> 4).checked_sub(FIRST_NIBBLE)).ok_or(Error::UnsupportedVersion(0))?;
    Ok((KINDS[usize::from(offset)], byte & 0x0f))
}

/// The option of a general frame of version 3 that holds a run instead of blocks.
pub(crate) const OPTION_RUN: u8 = 1;
/// The option of an encrypted one. The other bits are reserved.
pub(crate) const OPTION_ENCRYPTED: u8 = 2;

/// Flags of a frame's header. Version 1 has the first four.
pub(crate) const FLAG_INDIVIDUAL_SHARES: u8 = 1;
pub(crate) const FLAG_EXCLUDED_SLOTS: u8 = 2;
pub(crate) const FLAG_KEY_EPOCH: u8 = 4;
/// Only in a compact request of version 3, whose packed header has the key epoch.
pub(crate) const FLAG_ENCRYPTED: u8 = FLAG_KEY_EPOCH;
pub(crate) const FLAG_ATTEMPT: u8 = 8;
pub(crate) const FLAG_RANGE: u8 = 16;
pub(crate) const FLAG_RETRY: u8 = 32;
pub(crate) const FLAG_FRAGMENTED_REPLIES: u8 = 64;
pub(crate) const FLAG_STREAMED: u8 = 128;

/// Returns the offset and the bits that distinguish an encrypted frame of version 3 from a plain one.
pub(crate) fn locate_encryption_mark(kind: Kind) -> Option<(usize, u8)> {
    const STREAMED_BITS: u8 = encode_first_byte(Kind::CompactStreamedFrame3, 0)
        ^ encode_first_byte(Kind::EncryptedStreamedFrame, 0);
    match kind {
        Kind::CompactStreamedFrame3 | Kind::EncryptedStreamedFrame => Some((0, STREAMED_BITS)),
        Kind::CompactRequest3 => Some((1 + compact::HEADER_BYTES, FLAG_ENCRYPTED)),
        Kind::GeneralFrame3 => Some((1 + size_of::<u32>(), OPTION_ENCRYPTED)),
        _ => None,
    }
}

/// The first byte and the packed header of a compact frame, as raw fields.
#[derive(Clone, Copy, Debug)]
pub struct CompactHeader {
    pub first_byte: u8,
    pub cell: u32,
    pub sensor_number: u32,
    pub key_epoch: u32,
    pub index: u32,
    pub tick: u32,
}

impl CompactHeader {
    /// Returns the header and the remaining bytes, or `None` if `frame` is not compact.
    #[inline]
    pub fn split(frame: &[u8]) -> Option<(Self, &[u8])> {
        let (&first_byte, rest) = frame.split_first()?;
        let (packed, rest) = rest.split_first_chunk()?;
        let [cell, sensor_number, key_epoch, index, tick] = compact::unpack_values(*packed);
        let header = Self {
            first_byte,
            cell,
            sensor_number,
            key_epoch,
            index,
            tick,
        };
        matches!(
            decode_first_byte(first_byte).ok()?.0,
            Kind::CompactFrame
                | Kind::CompactRetransmission
                | Kind::CompactStreamedFrame
                | Kind::CompactRequest
                | Kind::CompactStreamedFrame3
                | Kind::CompactRequest3
                | Kind::EncryptedStreamedFrame
        )
        .then_some((header, rest))
    }

    /// Whether a gap check follows the header.
    #[inline]
    pub fn is_streamed(&self) -> bool {
        decode_first_byte(self.first_byte).is_ok_and(|(kind, _)| kind.is_compact_streamed())
    }

    /// Returns `None` if a field does not fit.
    #[inline]
    pub fn encode(&self) -> Option<[u8; 1 + compact::HEADER_BYTES]> {
        let values = [
            self.cell,
            self.sensor_number,
            self.key_epoch,
            self.index,
            self.tick,
        ];
        let mut bytes = [self.first_byte; 1 + compact::HEADER_BYTES];
        bytes[1..].copy_from_slice(&compact::pack_values(values.map(u64::from))?);
        Some(bytes)
    }
}

/// The bit-packed header of a frame with one block on the sampling grid.
pub(crate) mod compact {
    use crate::{CellId, SensorId};

    pub(crate) const HEADER_BYTES: usize = 10;
    /// Widths of cell, sensor number, key epoch, index and tick, from the low bits upwards.
    const FIELD_BITS: [u32; 5] = [9, 13, 5, 25, 28];
    const TICK_MS: u64 = 5_000;
    /// 2025-01-01T00:00:00Z. Ticks reach the year 2067.
    const EPOCH_MS: u64 = 1_735_689_600_000;

    pub(crate) struct Fields {
        pub sensor: SensorId,
        pub key_epoch: u16,
        pub index: u32,
        pub timestamp_ms: u64,
    }

    fn get_first_tick_ms(sensor: SensorId) -> u64 {
        EPOCH_MS + sensor.get_phase_ms() % TICK_MS
    }

    /// Returns `None` if a field does not fit or the timestamp is not on a tick.
    pub(crate) fn pack(fields: &Fields) -> Option<[u8; HEADER_BYTES]> {
        let elapsed_ms = fields
            .timestamp_ms
            .checked_sub(get_first_tick_ms(fields.sensor))?;
        let values = [
            fields.sensor.cell().0.into(),
            fields.sensor.number().into(),
            fields.key_epoch.into(),
            fields.index.into(),
            elapsed_ms
                .is_multiple_of(TICK_MS)
                .then_some(elapsed_ms / TICK_MS)?,
        ];
        pack_values(values)
    }

    pub(super) fn pack_values(values: [u64; 5]) -> Option<[u8; HEADER_BYTES]> {
        let mut packed = 0u128;
        for (value, bits) in values.into_iter().zip(FIELD_BITS).rev() {
            packed = packed << bits | u128::from((value >> bits == 0).then_some(value)?);
        }
        packed.to_le_bytes().first_chunk().copied()
    }

    #[inline]
    pub(super) fn unpack_values(bytes: [u8; HEADER_BYTES]) -> [u32; 5] {
        let mut padded = [0; 16];
        padded[..HEADER_BYTES].copy_from_slice(&bytes);
        let mut packed = u128::from_le_bytes(padded);
        FIELD_BITS.map(|bits| {
            let value = packed as u32 & ((1 << bits) - 1);
            packed >>= bits;
            value
        })
    }

    #[inline]
    pub(crate) fn unpack(bytes: [u8; HEADER_BYTES]) -> Fields {
        let [cell, number, key_epoch, index, tick] = unpack_values(bytes);
        let sensor = SensorId::new(CellId(cell as u16), number);
        Fields {
            sensor,
            key_epoch: key_epoch as u16,
            index,
            timestamp_ms: get_first_tick_ms(sensor) + u64::from(tick) * TICK_MS,
        }
    }
}
