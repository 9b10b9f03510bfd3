//! The encoding of read messages, and the compact forms of their large fields.

use pastnet_protocol::{CellId, SensorId};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::columns::{compress_column, decompress_columns};
use super::{
    Cursor, EvidenceBundle, LeafColumns, Listing, MAX_MESSAGE_BYTES, MAX_SELECTION_SENSORS,
    Request, Response, Selection, SensorRange, Summary, SummaryBody,
};
use crate::error::strip_version;
use crate::{Error, Excerpt, Hash, Result, Signature};

const VERSION: u8 = 5;
/// The version of a poll and its update. The other messages keep [`VERSION`], so that commands still reach
/// the cells that await their upgrade.
const SESSION_VERSION: u8 = 6;

impl Request {
    /// Returns the wire form.
    pub fn encode(&self) -> Vec<u8> {
        encode_message(self)
    }

    /// Parses the wire form and validates the selection, if there is one.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let request = decode_message("request", bytes, |_, trailer| Ok(trailer))?;
        if let Self::Summary { selection, .. }
        | Self::UncertifiedSummary { selection, .. }
        | Self::Contradictions { selection, .. }
        | Self::SealedSummary(super::SealedSummaryQuery { selection, .. })
        | Self::Evidence { selection }
        | Self::MoreEvidence { selection, .. } = &request
        {
            selection.validate()?;
        }
        Ok(request)
    }
}

impl Response {
    /// Returns the wire form.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_message(self);
        if let Self::Summary(_, ages) = self
            && !ages.is_empty()
        {
            bytes.extend(crate::encoding::encode_value(ages));
        }
        bytes
    }

    /// Parses the wire form.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode_message("response", bytes, |response, mut trailer| {
            if let (Self::Summary(_, ages), 1..) = (response, trailer.len()) {
                (*ages, trailer) = crate::memory_limit::take_from_bytes(trailer)?;
            }
            Ok(trailer)
        })
    }
}

/// Returns the version of a message whose encoding starts with `variant`.
fn get_version(variant: Option<&u8>) -> u8 {
    /// That of [`Request::Poll`] and of [`Response::Update`].
    const SESSION_VARIANT: u8 = 1;
    match variant {
        Some(&SESSION_VARIANT) => SESSION_VERSION,
        _ => VERSION,
    }
}

fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let mut bytes =
        postcard::to_extend(message, vec![0]).expect("messages have no type that postcard rejects");
    bytes[0] = get_version(bytes.get(1));
    bytes
}

/// `read_trailer` takes the optional fields from the bytes after the message, and returns the rest.
fn decode_message<T: DeserializeOwned>(
    format: &'static str,
    bytes: &[u8],
    read_trailer: impl for<'a> FnOnce(&mut T, &'a [u8]) -> postcard::Result<&'a [u8]>,
) -> Result<T> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        let cause = format!(
            "it has {} bytes; the limit is {MAX_MESSAGE_BYTES}",
            bytes.len()
        );
        return Err(Error::malformed(format, cause));
    }
    let body = strip_version(format, get_version(bytes.get(1)), bytes)?;
    let decoded = crate::memory_limit::take_from_bytes(body).and_then(|(mut message, trailer)| {
        read_trailer(&mut message, trailer).map(|rest| (message, rest))
    });
    match decoded {
        Ok((message, [])) => Ok(message),
        Ok((_, trailing)) => Err(Error::malformed(
            format,
            format!("{} trailing bytes", trailing.len()),
        )),
        Err(error) => Err(Error::malformed(format, error)),
    }
}

/// A value as one compressed column of at most 2 MiB.
pub(super) mod compressed {
    use super::*;

    pub fn serialize<S: Serializer>(value: &impl Serialize, output: S) -> Result<S::Ok, S::Error> {
        let plain = postcard::to_extend(value, Vec::new()).map_err(serde::ser::Error::custom)?;
        compress_column(plain).serialize(output)
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(
        input: D,
    ) -> Result<T, D::Error> {
        let [plain] = decompress_columns(&Deserialize::deserialize(input)?, 2 << 20)
            .ok_or(D::Error::custom("a column is malformed or exceeds 2 MiB"))?;
        postcard::from_bytes(&plain).map_err(D::Error::custom)
    }
}

/// Leaves as [`LeafColumns`].
pub(super) mod leaves {
    use super::*;

    pub fn serialize<S: Serializer>(leaves: &[Vec<u8>], serializer: S) -> Result<S::Ok, S::Error> {
        LeafColumns::encode(leaves.iter().map(Vec::as_slice)).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Vec<Vec<u8>>, D::Error> {
        (LeafColumns::deserialize(input)?.decode()).map_err(D::Error::custom)
    }
}

/// Excerpts as an [`EvidenceBundle`] that expands to at most [`MAX_MESSAGE_BYTES`].
pub(super) mod excerpts {
    use super::*;

    pub fn serialize<S: Serializer>(excerpts: &[Excerpt], output: S) -> Result<S::Ok, S::Error> {
        EvidenceBundle::from(excerpts.to_vec()).serialize(output)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Vec<Excerpt>, D::Error> {
        Ok(EvidenceBundle::deserialize(input)?.select_excerpts(MAX_MESSAGE_BYTES, |_| true))
    }
}

/// A selection as runs of consecutive sensors with equal times.
pub(super) mod selection {
    use super::*;

    type Runs = (CellId, Vec<(SensorRange, u16)>);

    pub fn serialize<S: Serializer>(selection: &Selection, output: S) -> Result<S::Ok, S::Error> {
        let runs = selection.sensors.chunk_by(|left, right| {
            let sensor = SensorId(left.sensor.0.wrapping_add(1));
            *right == SensorRange { sensor, ..*left }
        });
        let runs = runs.flat_map(|run| run.chunks(MAX_SELECTION_SENSORS));
        let runs: Runs = (
            selection.cell,
            runs.map(|run| (run[0], run.len() as u16)).collect(),
        );
        runs.serialize(output)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Selection, D::Error> {
        let (cell, runs) = Runs::deserialize(input)?;
        let ranges = runs.into_iter().flat_map(|(first, length)| {
            (0..u32::from(length)).map(move |offset| SensorRange {
                sensor: SensorId(first.sensor.0.wrapping_add(offset)),
                ..first
            })
        });
        // One sensor too many fails the validation.
        let sensors = ranges.take(MAX_SELECTION_SENSORS + 1).collect();
        Ok(Selection { cell, sensors })
    }
}

/// A summary with a compact selection and leaves.
pub(super) mod summary {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct CompactSummary {
        nonce: [u8; 16],
        #[serde(with = "selection")]
        selection: Selection,
        as_of_ms: u64,
        complete: Cursor,
        record_ids: Vec<Hash>,
        #[serde(with = "leaves")]
        unsealed: Vec<Vec<u8>>,
        sealed: Vec<Vec<Hash>>,
        signature: Signature,
    }

    pub fn serialize<S: Serializer>(summary: &Summary, output: S) -> Result<S::Ok, S::Error> {
        let Summary { body, signature } = summary.clone();
        let listings = body.listings.into_iter();
        let (unsealed, sealed) = listings
            .map(|listing| (listing.unsealed, listing.sealed))
            .unzip();
        let summary = CompactSummary {
            nonce: body.nonce,
            selection: body.selection,
            as_of_ms: body.as_of_ms,
            complete: body.complete,
            record_ids: body.record_ids,
            unsealed,
            sealed,
            signature,
        };
        summary.serialize(output)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Summary, D::Error> {
        let summary = CompactSummary::deserialize(input)?;
        let listings = summary.unsealed.into_iter().zip(summary.sealed);
        let body = SummaryBody {
            nonce: summary.nonce,
            selection: summary.selection,
            as_of_ms: summary.as_of_ms,
            complete: summary.complete,
            record_ids: summary.record_ids,
            listings: listings
                .map(|(unsealed, sealed)| Listing { unsealed, sealed })
                .collect(),
        };
        let signature = summary.signature;
        Ok(Summary { body, signature })
    }
}
