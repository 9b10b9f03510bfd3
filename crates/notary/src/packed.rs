//! Lists of byte strings that are read in place, so that a hostile list allocates nothing.

use pastnet_evidence::push_varint;
use pastnet_protocol::bytes::ByteReader;

/// Appends `item` to `list`, preceded by its length.
pub fn push_item(list: &mut Vec<u8>, item: &[u8]) {
    push_varint(list, item.len() as u64);
    list.extend_from_slice(item);
}

/// Iterates over the items of `list`, and stops at the first that is truncated.
pub fn iterate_items(list: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    let mut remaining = list;
    std::iter::from_fn(move || {
        let mut reader = ByteReader::new(remaining);
        let length = reader.read_varint().ok()?;
        let item = reader.read_bytes(length).ok()?;
        remaining = reader.remaining();
        Some(item)
    })
}
