//! A list of excerpts that holds each statement and key proof once.

use std::collections::HashMap;

use pastnet_protocol::StationId;
use serde::{Deserialize, Serialize};

use crate::{Excerpt, Hash, KEY_PROOF_BYTES, Signature, Statement};

/// [`ExcerptList::into_vec`] stops at this size, since every excerpt gets its own copy of the
/// signatures and a short hostile message could otherwise expand to gigabytes.
pub(super) const MAX_EXPANDED_BYTES: usize = 256 << 20;
const MAX_SEARCHED_KEYS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Key {
    station: StationId,
    period: u32,
    #[serde(with = "serde_bytes")]
    proof: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct KeySignature {
    key_index: u32,
    #[serde(with = "serde_bytes")]
    bytes: [u8; 64],
}

/// The distinct keys of some signatures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeyTable(Vec<Key>);

impl KeyTable {
    pub fn insert_signatures(&mut self, signatures: Vec<Signature>) -> Vec<KeySignature> {
        let insert_signature = |signature: Signature| {
            let key = Key {
                station: signature.station,
                period: signature.period,
                proof: signature.key_proof,
            };
            // Signatures come in about the order of their periods, so a known key is near the end.
            let mut recent = self.0.iter().enumerate().rev().take(MAX_SEARCHED_KEYS);
            let known_index = recent
                .find(|(_, known)| **known == key)
                .map(|(index, _)| index);
            let key_index = known_index.unwrap_or_else(|| {
                self.0.push(key);
                self.0.len() - 1
            });
            KeySignature {
                key_index: key_index as u32,
                bytes: signature.bytes,
            }
        };
        signatures.into_iter().map(insert_signature).collect()
    }

    /// Returns `None` if there is no signature, an index dangles, or `remaining_bytes` run out.
    pub fn expand_signatures(
        &self,
        signatures: &[KeySignature],
        remaining_bytes: &mut usize,
    ) -> Option<Vec<Signature>> {
        signatures.first()?;
        let expand_signature = |signature: &KeySignature| {
            let key = self.0.get(signature.key_index as usize)?;
            *remaining_bytes = remaining_bytes
                .checked_sub(size_of::<Signature>() + key.proof.len().max(KEY_PROOF_BYTES))?;
            Some(Signature {
                station: key.station,
                period: key.period,
                key_proof: key.proof.clone(),
                bytes: signature.bytes,
            })
        };
        signatures.iter().map(expand_signature).collect()
    }

    pub fn estimate_size_bytes(&self) -> usize {
        self.0.iter().map(|key| 16 + key.proof.len()).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct SignedStatement {
    statement: Statement,
    signatures: Vec<KeySignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ListedExcerpt {
    statement_index: u32,
    leaf_index: u32,
    #[serde(with = "serde_bytes")]
    leaf: Vec<u8>,
    proof: Vec<Hash>,
}

/// The form in which archive checkpoints store a `Vec<Excerpt>`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcerptList {
    keys: KeyTable,
    statements: Vec<SignedStatement>,
    entries: Vec<ListedExcerpt>,
}

/// Returns the index of `item` in `items`, appending it if it is new.
fn intern_item<T: Clone + Eq + std::hash::Hash>(
    items: &mut Vec<T>,
    indices: &mut HashMap<T, u32>,
    item: T,
) -> u32 {
    *indices.entry(item).or_insert_with_key(|item| {
        items.push(item.clone());
        items.len() as u32 - 1
    })
}

impl From<Vec<Excerpt>> for ExcerptList {
    fn from(excerpts: Vec<Excerpt>) -> Self {
        let mut list = Self::default();
        let mut statement_indices = HashMap::new();
        for Excerpt {
            statement,
            signatures,
            leaf_index,
            leaf,
            proof,
        } in excerpts
        {
            let signatures = list.keys.insert_signatures(signatures);
            let signed = SignedStatement {
                statement,
                signatures,
            };
            let statement_index = intern_item(&mut list.statements, &mut statement_indices, signed);
            list.entries.push(ListedExcerpt {
                statement_index,
                leaf_index,
                leaf,
                proof,
            });
        }
        list
    }
}

impl ExcerptList {
    /// Returns the number of excerpts.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether the list holds no excerpt.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the excerpts in their original order, unverified. The result ends early at a
    /// dangling index or at 256 MiB of signatures; the reader treats the rest as not delivered.
    pub fn into_vec(self) -> Vec<Excerpt> {
        let mut remaining_bytes = MAX_EXPANDED_BYTES;
        let expand_entry = |ListedExcerpt {
                                statement_index,
                                leaf_index,
                                leaf,
                                proof,
                            }| {
            let signed = self.statements.get(statement_index as usize)?;
            let signatures =
                (self.keys).expand_signatures(&signed.signatures, &mut remaining_bytes)?;
            Some(Excerpt {
                statement: signed.statement,
                signatures,
                leaf_index,
                leaf,
                proof,
            })
        };
        self.entries.into_iter().map_while(expand_entry).collect()
    }
}
