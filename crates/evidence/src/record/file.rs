//! The file form of a list of records: one line each, with the signer's key, the signature and
//! the content separated by spaces.

use hex::FromHex;
use rayon::prelude::*;

use super::Record;
use crate::{Error, Result};

const FORMAT: &str = "record file";
/// Smaller files, such as a station's, are parsed on the calling thread.
const MIN_PARALLEL_BYTES: usize = 8 << 20;

/// Encodes `records` for a file. The concatenation of two results is also valid. Each record's
/// content states its format version.
pub fn encode_records<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<u8> {
    let mut text = String::new();
    for record in records {
        let (signer, signature) = (
            hex::encode(record.get_signer()),
            hex::encode(record.get_signature()),
        );
        text.extend([&signer, " ", &signature, " ", record.get_content(), "\n"]);
    }
    text.into_bytes()
}

/// Decodes the result of [`encode_records`], without checking signatures.
pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>> {
    let text = str::from_utf8(bytes).map_err(|error| Error::malformed(FORMAT, error))?;
    let lines: Vec<&str> = text.split_inclusive('\n').collect();
    let decode_numbered = |(index, line): (usize, &&str)| {
        decode_line(line)
            .map_err(|cause| Error::malformed(FORMAT, format!("line {}: {cause}", index + 1)))
    };
    if bytes.len() < MIN_PARALLEL_BYTES {
        lines.iter().enumerate().map(decode_numbered).collect()
    } else {
        lines.par_iter().enumerate().map(decode_numbered).collect()
    }
}

fn decode_line(line: &str) -> Result<Record, String> {
    let line = line.strip_suffix('\n').ok_or("the line is truncated")?;
    let split_fields = || {
        let (signer, remaining) = line.split_once(' ')?;
        let (signature, content) = remaining.split_once(' ')?;
        Some((
            FromHex::from_hex(signer).ok()?,
            FromHex::from_hex(signature).ok()?,
            content,
        ))
    };
    let (signer, signature, content) =
        split_fields().ok_or("expected a hexadecimal key and signature")?;
    Record::from_parts(signer, signature, content.to_owned()).map_err(|error| error.to_string())
}
