//! The list of the stored testimony that covers one sensor's rows.
//!
//! An hour adds about 840 references per sensor, so they are delta-coded, to 2 bytes each.

use pastnet_evidence::push_varint;
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};

/// An index span below this value shares a varint with the first index.
const INLINE_SPAN_LIMIT: u64 = 7;
/// The longest encoding of a reference: varints of 33, 36 and 32 bits.
const MAX_REFERENCE_BYTES: usize = 16;

/// A stored testimony with a leaf for this sensor, and the leaf's index range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EvidenceReference {
    pub number: u32,
    pub first_index: u32,
    pub last_index: u32,
}

/// References in order of insertion.
#[derive(Clone, Debug, Default)]
pub struct ReferenceList {
    bytes: Vec<u8>,
    length: u32,
    /// The reference that the next one is encoded against.
    last: EvidenceReference,
}

impl ReferenceList {
    pub fn len(&self) -> usize {
        self.length as usize
    }

    /// Prefetches the bytes that the next [`Self::push`] writes.
    #[inline]
    pub fn prefetch_end(&self) {
        prefetch_index::prefetch_index(&self.bytes, self.bytes.len());
    }

    #[inline]
    pub fn push(&mut self, reference: EvidenceReference) {
        let encode_delta = |new: u32, old: u32| encode_zigzag(i64::from(new) - i64::from(old));
        if self.bytes.capacity() - self.bytes.len() < MAX_REFERENCE_BYTES {
            self.bytes.reserve_exact(64 + self.bytes.len() / 4);
        }
        let span = u64::from(reference.last_index.wrapping_sub(reference.first_index));
        let number_delta = encode_delta(reference.number, self.last.number);
        let index_delta = encode_delta(reference.first_index, self.last.first_index);
        let range = index_delta * (INLINE_SPAN_LIMIT + 1) + span.min(INLINE_SPAN_LIMIT);
        push_varint(&mut self.bytes, number_delta);
        push_varint(&mut self.bytes, range);
        if span >= INLINE_SPAN_LIMIT {
            push_varint(&mut self.bytes, span);
        }
        (self.length, self.last) = (self.length + 1, reference);
    }

    pub fn iter(&self) -> impl Iterator<Item = EvidenceReference> {
        let add_delta = |old: u32, delta| (i64::from(old) + decode_zigzag(delta)) as u32;
        let (mut reader, mut last) = (ByteReader::new(&self.bytes), EvidenceReference::default());
        std::iter::from_fn(move || {
            last.number = add_delta(last.number, reader.read_varint().ok()?);
            let range: u64 = reader.read_varint().ok()?;
            let span = match range % (INLINE_SPAN_LIMIT + 1) {
                INLINE_SPAN_LIMIT => reader.read_varint().ok()?,
                span => span as u32,
            };
            last.first_index = add_delta(last.first_index, range / (INLINE_SPAN_LIMIT + 1));
            last.last_index = last.first_index.wrapping_add(span);
            Some(last)
        })
    }
}

impl FromIterator<EvidenceReference> for ReferenceList {
    fn from_iter<I: IntoIterator<Item = EvidenceReference>>(references: I) -> Self {
        let mut list = Self::default();
        references.into_iter().for_each(|item| list.push(item));
        list
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_survive_any_order_and_range() {
        let values = [0, 1, 6, 7, 8, 300, u32::MAX - 7, u32::MAX];
        let mut expected = Vec::new();
        for number in values {
            for first_index in values {
                expected.extend(values.map(|last_index| EvidenceReference {
                    number: number ^ last_index,
                    first_index,
                    last_index,
                }));
            }
        }
        let list: ReferenceList = expected.iter().copied().collect();
        assert_eq!(list.len(), expected.len());
        assert_eq!(list.iter().collect::<Vec<_>>(), expected);
    }

    #[test]
    fn staggered_windows_take_two_bytes_each() {
        let create_reference = |count: u32| EvidenceReference {
            number: 6 * count,
            first_index: count * 3 / 7,
            last_index: count * 3 / 7 + 2,
        };
        let list: ReferenceList = (0..840).map(create_reference).collect();
        assert_eq!(list.bytes.len(), 2 * 840);
    }
}
