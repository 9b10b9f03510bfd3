//! Lists of byte strings that are read in place, so that a hostile list allocates nothing.

use pastnet_evidence::push_varint;
use pastnet_protocol::bytes::ByteReader;

pub const MAX_EXPANDED_BYTES: usize = 4 << 20;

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

/// Returns `bytes` for a slow link: nothing if they are empty, else 0 and the bytes, or 1 and a DEFLATE stream.
pub fn compress(bytes: &[u8]) -> Vec<u8> {
    match pastnet_evidence::compress(bytes) {
        Some(stream) => [&[1], &stream[..]].concat(),
        None if bytes.is_empty() => Vec::new(),
        None => [&[0], bytes].concat(),
    }
}

/// Reverses [`compress`]. Returns `None` if `bytes` are malformed, or are compressed and expand to
/// more than `max_bytes`. Plain bytes are limited by their message.
pub fn decompress(bytes: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    match bytes {
        [] => Some(Vec::new()),
        [0, bytes @ ..] => Some(bytes.to_vec()),
        [1, stream @ ..] => pastnet_evidence::decompress(stream, max_bytes),
        _ => None,
    }
}
