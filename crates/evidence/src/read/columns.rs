//! Columns of varints and bytes, each compressed separately. All bulk readings travel in them.

use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};
use serde_bytes::ByteBuf;

use super::{FORKED, MAX_MESSAGE_BYTES};
use crate::{UNCERTIFIED, WITNESS_MISMATCH, compress, decompress, push_varint};

/// The most bytes that the columns of one message, and that its leaves, may expand to.
pub(super) const MAX_EXPANDED_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
/// The values of `received_s` that are not times. The index of each is its code.
const MARKERS: [u32; 3] = [UNCERTIFIED, WITNESS_MISMATCH, FORKED];

/// A column's plain size, and its bytes, which are compressed if they are fewer.
pub(super) type CompressedColumn = (u32, ByteBuf);

pub(super) fn compress_column(plain: Vec<u8>) -> CompressedColumn {
    (plain.len() as u32, compress(&plain).unwrap_or(plain).into())
}

/// Returns `None` if a column is malformed, or all together expand beyond `max_bytes`.
pub(super) fn decompress_columns<const N: usize>(
    columns: &[CompressedColumn; N],
    mut max_bytes: usize,
) -> Option<[Vec<u8>; N]> {
    let mut plain = [const { Vec::new() }; N];
    for ((size_bytes, bytes), plain) in columns.iter().zip(&mut plain) {
        let size_bytes = *size_bytes as usize;
        max_bytes = max_bytes.checked_sub(size_bytes)?;
        *plain = match bytes.len() < size_bytes {
            true => decompress(bytes, size_bytes)?,
            false => bytes.to_vec(),
        };
    }
    Some(plain)
}

/// Appends to `N` columns. Each `column` parameter is an index.
pub(super) struct ColumnWriter<const N: usize>([Vec<u8>; N]);

impl<const N: usize> Default for ColumnWriter<N> {
    fn default() -> Self {
        Self([const { Vec::new() }; N])
    }
}

impl<const N: usize> ColumnWriter<N> {
    #[inline]
    pub fn push_number(&mut self, column: usize, value: u64) {
        push_varint(&mut self.0[column], value);
    }

    #[inline]
    pub fn push_signed(&mut self, column: usize, value: i64) {
        self.push_number(column, encode_zigzag(value));
    }

    #[inline]
    pub fn push_bytes(&mut self, column: usize, bytes: impl IntoIterator<Item = u8>) {
        self.0[column].extend(bytes);
    }

    /// Appends a marker, or the difference of `received_s` from `predicted_s`.
    #[inline]
    pub fn push_time(&mut self, column: usize, received_s: u32, predicted_s: i64) {
        let code = match MARKERS.iter().position(|marker| *marker == received_s) {
            Some(marker_index) => marker_index as u64,
            None => MARKERS.len() as u64 + encode_zigzag(i64::from(received_s) - predicted_s),
        };
        self.push_number(column, code);
    }

    pub fn finish(self) -> [CompressedColumn; N] {
        self.0.map(compress_column)
    }
}

/// Reverses [`ColumnWriter`]. A method returns `None` if its column is truncated or out of range.
pub(super) struct ColumnReader<'a, const N: usize> {
    columns: [ByteReader<'a>; N],
    remaining_bytes: usize,
}

impl<'a, const N: usize> ColumnReader<'a, N> {
    /// `max_bytes` limits the total of [`Self::charge_bytes`].
    pub fn new(columns: &'a [Vec<u8>; N], max_bytes: usize) -> Self {
        Self {
            columns: columns.each_ref().map(|column| ByteReader::new(column)),
            remaining_bytes: max_bytes,
        }
    }

    pub fn is_empty(&self, column: usize) -> bool {
        self.columns[column].is_empty()
    }

    #[inline]
    pub fn read_number<T: TryFrom<u64>>(&mut self, column: usize) -> Option<T> {
        self.columns[column].read_varint().ok()
    }

    #[inline]
    pub fn read_signed(&mut self, column: usize) -> Option<i64> {
        self.read_number(column).map(decode_zigzag)
    }

    #[inline]
    pub fn read_bytes(&mut self, column: usize, length: usize) -> Option<&'a [u8]> {
        self.columns[column].read_bytes(length).ok()
    }

    #[inline]
    pub fn read_time(&mut self, column: usize, predicted_s: i64) -> Option<u32> {
        let code: u64 = self.read_number(column)?;
        match code.checked_sub(MARKERS.len() as u64) {
            None => Some(MARKERS[code as usize]),
            Some(error) => (predicted_s.checked_add(decode_zigzag(error))?)
                .try_into()
                .ok(),
        }
    }

    /// Accounts for `size_bytes` of decoded output.
    #[inline]
    pub fn charge_bytes(&mut self, size_bytes: usize) -> Option<()> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(size_bytes)?;
        Some(())
    }
}
