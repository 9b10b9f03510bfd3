//! Objects whose parts are read by byte range, each under a hash.
//!
//! Such an object is a version byte, the length of its index as a big-endian `u32`, the index's RFC 6962
//! leaf hash, the index, and the sections. The index is the postcard encoding of [`Index`].

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Hash, hash_leaf};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::store::Store;

const VERSION: u8 = 1;
const HEADER_BYTES: u64 = 1 + 4 + 32;

/// The start of a section's leaf hash.
type Checksum = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Index<T> {
    content: T,
    /// The length and the checksum of each section.
    sections: Vec<(u32, Checksum)>,
}

fn compute_checksum(bytes: &[u8]) -> Checksum {
    std::array::from_fn({
        let hash = hash_leaf(bytes);
        move |index| hash[index]
    })
}

/// Returns the hash of the index, and the parts of the object.
pub(crate) fn encode_object(
    content: &impl Serialize,
    mut sections: Vec<Vec<u8>>,
) -> Result<(Hash, Vec<Vec<u8>>)> {
    let describe = |bytes: &Vec<u8>| Ok((bytes.len().try_into()?, compute_checksum(bytes)));
    let index = postcard::to_stdvec(&Index {
        content,
        sections: sections.iter().map(describe).collect::<Result<_>>()?,
    })?;
    let (hash, length) = (hash_leaf(&index), u32::try_from(index.len())?);
    sections.insert(
        0,
        [&[VERSION][..], &length.to_be_bytes(), &hash, &index].concat(),
    );
    Ok((hash, sections))
}

/// An object whose index has been read.
pub(crate) struct SectionReader<T> {
    store: Store,
    path: String,
    pub index_hash: Hash,
    pub content: T,
    sections: Vec<(Range<u64>, Checksum)>,
}

impl<T: DeserializeOwned> SectionReader<T> {
    pub async fn open(store: &Store, path: String) -> Result<Self> {
        let header = store.read_range(&path, 0..HEADER_BYTES).await?;
        let Some(([VERSION, length @ ..], hash)) = header.split_first_chunk::<5>() else {
            anyhow::bail!(
                "{path} has the version {:?}; expected {VERSION}",
                header.first()
            );
        };
        let mut offset = HEADER_BYTES + u64::from(u32::from_be_bytes(*length));
        let bytes = store.read_range(&path, HEADER_BYTES..offset).await?;
        let index_hash = hash_leaf(&bytes);
        ensure!(
            index_hash == hash,
            "the index of {path} does not match its hash"
        );
        let index: Index<T> = postcard::from_bytes(&bytes)
            .with_context(|| format!("the index of {path} is malformed"))?;
        let locate = |(length, checksum)| {
            let start = offset;
            offset += u64::from(length);
            (start..offset, checksum)
        };
        Ok(Self {
            store: store.clone(),
            index_hash,
            content: index.content,
            sections: index.sections.into_iter().map(locate).collect(),
            path,
        })
    }

    pub fn count_sections(&self) -> usize {
        self.sections.len()
    }

    pub async fn read_section(&self, number: usize) -> Result<Vec<u8>> {
        let path = &self.path;
        let (range, checksum) = (self.sections.get(number))
            .with_context(|| format!("{path} has no section {number}"))?;
        let bytes = self.store.read_range(path, range.clone()).await?;
        ensure!(
            compute_checksum(&bytes) == *checksum,
            "section {number} of {path} does not match its hash"
        );
        Ok(bytes)
    }
}
