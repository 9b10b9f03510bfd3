//! Many leaves in one buffer. A leaf of testimony has about 20 bytes, which its own allocation would triple.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::LeafColumns;

/// A sequence of byte strings, whose wire form is [`LeafColumns`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct LeafList {
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl LeafList {
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> + Clone {
        (self.lengths.iter()).scan(&self.bytes[..], |remaining, length| {
            remaining.split_off(..*length as usize)
        })
    }

    pub fn count_leaves(&self) -> usize {
        self.lengths.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl Extend<Vec<u8>> for LeafList {
    fn extend<I: IntoIterator<Item = Vec<u8>>>(&mut self, leaves: I) {
        for leaf in leaves {
            self.lengths.push(leaf.len() as u32);
            self.bytes.extend(leaf);
        }
    }
}

impl Serialize for LeafList {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        LeafColumns::encode(self.iter()).serialize(output)
    }
}

impl<'a> Deserialize<'a> for LeafList {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        (LeafColumns::deserialize(input)?.decode_page()).map_err(serde::de::Error::custom)
    }
}
