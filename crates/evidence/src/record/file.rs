//! The file form of a list of records.

use rayon::prelude::*;

use super::{Envelope, Record};
use crate::error::strip_version;
use crate::{Error, Result};

const FORMAT: &str = "record file";
const VERSION: u8 = 1;
/// Smaller files, such as a station's, are parsed on the calling thread.
const MIN_PARALLEL_BYTES: usize = 8 << 20;

/// Encodes `records` for a file. Each record has its own version byte, so the concatenation of
/// two results is also valid.
pub fn encode_records<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for record in records {
        bytes.push(VERSION);
        postcard::to_io(record, &mut bytes).expect("writing to a Vec cannot fail");
    }
    bytes
}

/// Decodes the result of [`encode_records`], without checking signatures.
pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>> {
    let mut envelopes = Vec::new();
    let mut remaining = bytes;
    while !remaining.is_empty() {
        let envelope: Envelope;
        (envelope, remaining) =
            postcard::take_from_bytes(strip_version(FORMAT, VERSION, remaining)?).map_err(
                |error| Error::malformed(FORMAT, format!("record {}: {error}", envelopes.len())),
            )?;
        envelopes.push(envelope);
    }
    if bytes.len() < MIN_PARALLEL_BYTES {
        envelopes.into_iter().map(Record::parse).collect()
    } else {
        envelopes.into_par_iter().map(Record::parse).collect()
    }
}
