//! A stored quorum read, which proves what a cell held at one time.

use std::io::{Read, Write};

use anyhow::{Result, bail, ensure};
use pastnet_evidence::Excerpt;
use pastnet_evidence::read::{ExcerptList, Summary};
use serde::{Deserialize, Serialize};

use crate::store::MAX_OBJECT_BYTES;

const VERSION: u8 = 1;
/// The summaries of a page are nearly equal, so the window must span several of them.
const COMPRESSION_LEVEL: i32 = 9;
/// The index in a file of zstd's `Frame_Header_Descriptor`, and its `Content_Checksum_Flag`; see RFC 8878.
const DESCRIPTOR_INDEX: usize = 5;
const CHECKSUM_FLAG: u8 = 4;
const CHECKSUM_BYTES: usize = 4;

/// The pages of a quorum read, without the seal excerpts, which the archived segments supply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub pages: Vec<CheckpointPage>,
}

/// At least `q` summaries of one selection, and the testimony for the unsealed readings that they list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointPage {
    /// The ranges that all `summaries` cover.
    pub ranges: Vec<pastnet_evidence::read::SensorRange>,
    pub summaries: Vec<Summary>,
    pub testimony: ExcerptList,
}

impl Checkpoint {
    /// Returns the testimony of all pages, unverified. Each page's ascends by sensor.
    pub fn into_testimony(self) -> Vec<Excerpt> {
        (self
            .pages
            .into_iter()
            .flat_map(|page| page.testimony.into_vec()))
        .collect()
    }

    /// Returns a version byte followed by the zstd-compressed postcard encoding.
    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let content = postcard::to_stdvec(self)?;
        ensure!(
            content.len() <= MAX_OBJECT_BYTES,
            "the checkpoint has {} bytes; the limit is {MAX_OBJECT_BYTES}",
            content.len()
        );
        let mut encoder = zstd::Encoder::new(vec![VERSION], COMPRESSION_LEVEL)?;
        // No signature covers a page's ranges, nor the number of pages and excerpts.
        encoder.include_checksum(true)?;
        // Without the size, zstd allocates and clears the tables for its largest window.
        encoder.set_pledged_src_size(Some(content.len() as u64))?;
        encoder.write_all(&content)?;
        Ok(encoder.finish()?)
    }

    /// Like [`Self::decode`], but ignores the checksum. What a signature covers is still evidence, whereas
    /// the absence of a sensor or a time is not.
    pub(crate) fn salvage(mut bytes: Vec<u8>) -> Option<Self> {
        let descriptor = bytes
            .get_mut(DESCRIPTOR_INDEX)
            .filter(|byte| **byte & CHECKSUM_FLAG != 0)?;
        *descriptor ^= CHECKSUM_FLAG;
        Self::decode(&bytes[..bytes.len() - CHECKSUM_BYTES]).ok()
    }

    /// Parses a checkpoint file, without checking its signatures.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let [VERSION, compressed @ ..] = bytes else {
            bail!(
                "the checkpoint's version is {:?}; expected {VERSION}",
                bytes.first()
            );
        };
        let mut content = Vec::new();
        zstd::Decoder::new(compressed)?
            .take(MAX_OBJECT_BYTES as u64)
            .read_to_end(&mut content)?;
        Ok(postcard::from_bytes(&content)?)
    }
}
