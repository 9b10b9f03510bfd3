//! Paging cursors that name a reading.

use pastnet_replica::ReadingKey;
use serde::de::DeserializeOwned;

use crate::error::{ApiError, ApiResult};
use crate::parameters::decode_cursor;

/// Decodes a paging cursor, whose key may be short.
pub fn decode_key_cursor<T: DeserializeOwned>(text: &str) -> Result<(T, ReadingKey), &'static str> {
    decode_cursor(text).or_else(|_| {
        let (series, timestamp_ms, index, payload_digest) = decode_cursor(text)?;
        let key = ReadingKey {
            timestamp_ms,
            index,
            payload_digest,
            digest_suffix: None,
        };
        Ok((series, key))
    })
}

/// Fails if the short key of a cursor matches several selected readings, since it does not tell which
/// of them the client has.
pub fn check_cursor_matches(match_count: usize) -> ApiResult<()> {
    match match_count {
        0 | 1 => Ok(()),
        _ => Err(ApiError::invalid(
            "the cursor is from an earlier release and matches several readings; start again at the first page",
        )),
    }
}
