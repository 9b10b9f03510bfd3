//! A list of excerpts that holds each statement and key proof once.

use std::collections::HashMap;

use pastnet_protocol::StationId;
use serde::{Deserialize, Serialize};

use crate::{Excerpt, Hash, KEY_PROOF_BYTES, Signature, Statement};

/// [`ExcerptList::into_vec`] stops at this size, since every excerpt gets its own copy of the
/// signatures and a short hostile message could otherwise expand to gigabytes.
const MAX_EXPANDED_BYTES: usize = 256 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Key {
    station: StationId,
    period: u32,
    #[serde(with = "serde_bytes")]
    proof: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct KeySignature {
    key_index: u32,
    #[serde(with = "serde_bytes")]
    bytes: [u8; 64],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct SignedStatement {
    statement: Statement,
    signatures: Vec<KeySignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    statement_index: u32,
    leaf_index: u32,
    #[serde(with = "serde_bytes")]
    leaf: Vec<u8>,
    proof: Vec<Hash>,
}

/// The compact wire form of a `Vec<Excerpt>`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcerptList {
    keys: Vec<Key>,
    statements: Vec<SignedStatement>,
    entries: Vec<Entry>,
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
        let (mut key_indices, mut statement_indices) = (HashMap::new(), HashMap::new());
        for Excerpt {
            statement,
            signatures,
            leaf_index,
            leaf,
            proof,
        } in excerpts
        {
            let compact_signature = |Signature {
                                         station,
                                         period,
                                         key_proof,
                                         bytes,
                                     }| {
                let key = Key {
                    station,
                    period,
                    proof: key_proof,
                };
                KeySignature {
                    key_index: intern_item(&mut list.keys, &mut key_indices, key),
                    bytes,
                }
            };
            let signatures = signatures.into_iter().map(compact_signature).collect();
            let signed = SignedStatement {
                statement,
                signatures,
            };
            let statement_index = intern_item(&mut list.statements, &mut statement_indices, signed);
            list.entries.push(Entry {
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
        let mut expand_signature = |signature: &KeySignature| {
            let Key {
                station,
                period,
                proof,
            } = self.keys.get(signature.key_index as usize)?;
            remaining_bytes = remaining_bytes
                .checked_sub(size_of::<Signature>() + proof.len().max(KEY_PROOF_BYTES))?;
            Some(Signature {
                station: *station,
                period: *period,
                key_proof: proof.clone(),
                bytes: signature.bytes,
            })
        };
        let expand_entry = |Entry {
                                statement_index,
                                leaf_index,
                                leaf,
                                proof,
                            }| {
            let signed = self
                .statements
                .get(statement_index as usize)
                .filter(|signed| !signed.signatures.is_empty())?;
            let signatures = signed
                .signatures
                .iter()
                .map(&mut expand_signature)
                .collect::<Option<_>>()?;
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
