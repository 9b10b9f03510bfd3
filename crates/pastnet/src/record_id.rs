//! Record ids as commands print and accept them.

use pastnet_evidence::Record;

const SHORT_ID_BYTES: usize = 6;
const MIN_PREFIX_DIGITS: usize = 8;

/// Returns the first hexadecimal digits of a record id or a public key.
pub fn format_short_id(id: &[u8; 32]) -> String {
    hex::encode(&id[..SHORT_ID_BYTES])
}

/// Parses an argument that identifies a record, and returns it in lower case.
pub fn parse_id_prefix(text: &str) -> Result<String, String> {
    if !(MIN_PREFIX_DIGITS..=64).contains(&text.len())
        || !text.bytes().all(|digit| digit.is_ascii_hexdigit())
    {
        return Err(format!(
            "expected a record's id from `pastnet log`: {MIN_PREFIX_DIGITS} to 64 hexadecimal digits"
        ));
    }
    Ok(text.to_ascii_lowercase())
}

/// Returns whether the id of `record` starts with `prefix`, a result of [`parse_id_prefix`].
pub fn has_id_prefix(record: &Record, prefix: &str) -> bool {
    hex::encode(record.id()).starts_with(prefix)
}
