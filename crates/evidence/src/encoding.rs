//! The postcard encoding of messages, log records and small files.

use serde::{Deserialize, Serialize};

/// Returns `value` in postcard encoding.
pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let size = postcard::experimental::serialized_size(value)
        .expect("postcard supports every message type");
    let mut bytes = vec![0; size];
    postcard::to_slice(value, &mut bytes).expect("the buffer has the serialized size");
    bytes
}

/// Parses a value that fills `bytes` exactly.
pub fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let (value, remainder) = crate::memory_limit::take_from_bytes(bytes).ok()?;
    remainder.is_empty().then_some(value)
}

/// Returns `version`, then `value` in postcard encoding.
pub fn encode_versioned(version: u8, value: &impl Serialize) -> Vec<u8> {
    encode_value(&(version, value))
}

/// Reverses [`encode_versioned`]. Returns `None` if `bytes` are malformed or have another version.
pub fn decode_versioned<'a, T: Deserialize<'a>>(version: u8, bytes: &'a [u8]) -> Option<T> {
    decode_value(bytes.strip_prefix(&[version])?)
}
