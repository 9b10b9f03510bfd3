//! Excerpts that share their statements, key proofs, inclusion proofs and readings.

use std::collections::HashMap;

use pastnet_protocol::CellId;
use serde::{Deserialize, Serialize};

use super::excerpt_list::{KeySignature, KeyTable, MAX_EXPANDED_BYTES};
use super::leaf_list::LeafList;
use crate::merkle::{compute_paths, merge_paths};
use crate::{Error, Excerpt, Hash, Result, Signature, Statement, StatementKind, hash_leaf};

/// Some leaves of one statement. The root follows from them and `nodes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Part {
    kind: StatementKind,
    cell: CellId,
    leaf_count: u32,
    signatures: Vec<KeySignature>,
    /// The number of the statement's leaves that precede each run of included ones, and its length.
    runs: Vec<(u32, u32)>,
    nodes: Vec<Hash>,
}

/// The wire form of many [`Excerpt`]s. Whole testimony takes about a byte per reading and signer.
/// Segments store this encoding, so a change to it needs a new segment version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvidenceBundle {
    keys: KeyTable,
    parts: Vec<Part>,
    /// The leaves of all parts, in order.
    leaves: LeafList,
}

impl From<Vec<Excerpt>> for EvidenceBundle {
    fn from(excerpts: Vec<Excerpt>) -> Self {
        let mut bundle = Self::default();
        bundle.add_excerpts(excerpts);
        bundle
    }
}

impl EvidenceBundle {
    /// Adds `excerpts`. Those of one statement share their proofs if they are added together.
    pub fn add_excerpts(&mut self, excerpts: Vec<Excerpt>) {
        let mut groups: Vec<(Statement, Vec<Signature>, Vec<Excerpt>)> = Vec::new();
        let mut latest_indices = HashMap::new();
        for mut excerpt in excerpts {
            let signatures = std::mem::take(&mut excerpt.signatures);
            let key = (
                excerpt.statement,
                signatures.first().map(|first| first.station),
            );
            let index = latest_indices.entry(key).or_insert(groups.len());
            if groups.get(*index).is_none_or(|group| group.1 != signatures) {
                *index = groups.len();
                groups.push((excerpt.statement, signatures, Vec::new()));
            }
            groups[*index].2.push(excerpt);
        }
        for (statement, signatures, mut excerpts) in groups {
            excerpts.sort_by_key(|excerpt| excerpt.leaf_index);
            excerpts.dedup_by_key(|excerpt| excerpt.leaf_index);
            let paths = (excerpts.iter()).map(|excerpt| (excerpt.leaf_index, &excerpt.proof[..]));
            let (mut runs, mut next_index) = (Vec::new(), 0);
            for run in excerpts.chunk_by(|left, right| left.leaf_index + 1 == right.leaf_index) {
                runs.push((run[0].leaf_index - next_index, run.len() as u32));
                next_index = run[0].leaf_index.saturating_add(run.len() as u32);
            }
            self.parts.push(Part {
                kind: statement.kind,
                cell: statement.cell,
                leaf_count: statement.leaf_count,
                signatures: self.keys.insert_signatures(signatures),
                runs,
                nodes: merge_paths(statement.leaf_count, paths.collect()),
            });
            (self.leaves).extend(excerpts.into_iter().map(|excerpt| excerpt.leaf));
        }
    }

    /// Returns the form in which a segment stores the bundle.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::new()).expect("a bundle has no type that postcard rejects")
    }

    /// Parses the result of [`Self::encode`], which may expand further than a message.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (keys, parts, columns): (_, _, super::LeafColumns) = postcard::from_bytes(bytes)
            .map_err(|error| Error::malformed("evidence bundle", error))?;
        let leaves = columns.decode_stored()?;
        Ok(Self {
            keys,
            parts,
            leaves,
        })
    }

    /// Returns the number of excerpts.
    pub fn len(&self) -> usize {
        self.leaves.count_leaves()
    }

    /// Returns whether the bundle holds no excerpt.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns an upper estimate of the size on the wire.
    pub fn estimate_size_bytes(&self) -> usize {
        let part_bytes = |part: &Part| 32 * (1 + part.nodes.len() + 3 * part.signatures.len());
        self.keys.estimate_size_bytes()
            + self.parts.iter().map(part_bytes).sum::<usize>()
            + self.leaves.count_bytes()
    }

    /// Returns the excerpts whose leaves `is_selected` accepts, by statement and unverified. The
    /// result ends early at a malformed part or when it takes `max_bytes` of memory.
    pub fn select_excerpts(
        self,
        max_bytes: usize,
        is_selected: impl FnMut(&[u8]) -> bool,
    ) -> Vec<Excerpt> {
        let mut excerpts = Vec::new();
        self.visit_excerpts(max_bytes, is_selected, |found| excerpts.extend(found));
        excerpts
    }

    /// Like [`Self::select_excerpts`], but passes the excerpts of each statement to `visit`. Those of one
    /// statement take at most 256 MiB.
    pub fn visit_excerpts(
        self,
        mut max_bytes: usize,
        mut is_selected: impl FnMut(&[u8]) -> bool,
        mut visit: impl FnMut(Vec<Excerpt>),
    ) {
        let mut leaves = self.leaves.iter();
        let mut expand_part = |part: &Part, excerpts: &mut Vec<_>, remaining_bytes: &mut usize| {
            let (mut indexed, mut next_index) = (Vec::new(), 0_u32);
            for &(gap, length) in &part.runs {
                let first_index = next_index.checked_add(gap)?;
                next_index = first_index.checked_add(length)?;
                for leaf_index in first_index..next_index {
                    indexed.push((leaf_index, leaves.next()?));
                }
            }
            let path_bytes = size_of::<Hash>() * (part.leaf_count.checked_ilog2()? as usize + 1);
            remaining_bytes.checked_sub(indexed.len().checked_mul(path_bytes)?)?;
            let hashes = (indexed.iter()).map(|(leaf_index, leaf)| (*leaf_index, hash_leaf(leaf)));
            let (root, paths) = compute_paths(part.leaf_count, hashes.collect(), &part.nodes)?;
            let statement = Statement {
                kind: part.kind,
                cell: part.cell,
                leaf_count: part.leaf_count,
                root,
            };
            for ((leaf_index, leaf), proof) in indexed.into_iter().zip(paths) {
                if is_selected(leaf) {
                    *remaining_bytes =
                        remaining_bytes.checked_sub(size_of::<Excerpt>() + path_bytes)?;
                    excerpts.push(Excerpt {
                        statement,
                        signatures: (self.keys)
                            .expand_signatures(&part.signatures, remaining_bytes)?,
                        leaf_index,
                        leaf: leaf.to_vec(),
                        proof,
                    });
                }
            }
            Some(())
        };
        self.parts.iter().try_for_each(|part| {
            let (mut excerpts, part_bytes) = (Vec::new(), max_bytes.min(MAX_EXPANDED_BYTES));
            let mut remaining_bytes = part_bytes;
            let result = expand_part(part, &mut excerpts, &mut remaining_bytes);
            max_bytes -= part_bytes - remaining_bytes;
            visit(excerpts);
            result
        });
    }

    /// Like [`Self::select_excerpts`] for all leaves and 256 MiB.
    pub fn into_vec(self) -> Vec<Excerpt> {
        self.select_excerpts(MAX_EXPANDED_BYTES, |_| true)
    }
}
