//! Excerpts whose cryptography has been checked, which is the only evidence that the verdict
//! function accepts.

use std::collections::HashMap;
use std::ops::Deref;

use pastnet_protocol::CellId;
use rayon::prelude::*;

use crate::{
    Excerpt, Hash, LeafRef, MerkleTree, Registry, Result, Signature, SignatureVerifier, Statement,
    StatementKind, hash_leaf,
};

/// Leaves of fewer bytes in total are parsed and hashed on the calling thread.
const MIN_PARALLEL_BYTES: usize = 1 << 20;

/// An [`Excerpt`] with a valid leaf, inclusion proof and signatures. This stays true as the
/// registry grows; which signatures count is decided anew in every evaluation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedExcerpt {
    excerpt: Excerpt,
    leaf_hash: Hash,
}

impl VerifiedExcerpt {
    /// Returns the RFC 6962 hash of the leaf.
    pub fn get_leaf_hash(&self) -> &Hash {
        &self.leaf_hash
    }

    /// Returns the excerpt.
    pub fn into_inner(self) -> Excerpt {
        self.excerpt
    }

    /// Iterates over the leaf's readings, each with its `received_s`.
    pub fn list_readings(&self) -> crate::LeafIterator<'_> {
        crate::list_leaf_entries(&self.excerpt.leaf)
    }
}

impl Deref for VerifiedExcerpt {
    type Target = Excerpt;

    fn deref(&self) -> &Excerpt {
        &self.excerpt
    }
}

/// Checks the cryptography of each excerpt and returns the results in the same order. Each
/// distinct signature is verified once, and large batches use all cores.
pub fn verify_excerpts(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    excerpts: Vec<Excerpt>,
) -> Vec<Result<VerifiedExcerpt>> {
    let leaf_bytes: usize = excerpts.iter().map(|excerpt| excerpt.leaf.len()).sum();
    let mut leaf_hashes: Vec<Result<Hash>> = if leaf_bytes < MIN_PARALLEL_BYTES {
        excerpts.iter().map(Excerpt::check_inclusion).collect()
    } else {
        excerpts.par_iter().map(Excerpt::check_inclusion).collect()
    };
    // Neighbouring sensors repeat a statement with the same signatures; comparing them is
    // cheaper than checking their key proofs again.
    let mut first_indices = HashMap::new();
    let mut items = Vec::new();
    let mut item_ranges = Vec::with_capacity(excerpts.len());
    for (index, excerpt) in excerpts.iter().enumerate() {
        let start = items.len();
        let mut range = start..start;
        if leaf_hashes[index].is_ok() {
            let key = (excerpt.statement, excerpt.signatures[0].station);
            let first: usize = *first_indices.entry(key).or_insert(index);
            if first < index && excerpts[first].signatures == excerpt.signatures {
                range.clone_from(&item_ranges[first]);
            } else {
                let digest = excerpt.statement.digest(&registry.fingerprint());
                items.extend(
                    excerpt
                        .signatures
                        .iter()
                        .map(|signature| (digest, signature)),
                );
                range.end = items.len();
            }
        }
        item_ranges.push(range);
    }
    let signature_results = verifier.verify_all(registry, &items);
    for (leaf_hash, range) in leaf_hashes.iter_mut().zip(item_ranges) {
        if let Some(error) = signature_results[range]
            .iter()
            .find_map(|result| result.as_ref().err())
        {
            *leaf_hash = Err(error.clone());
        }
    }
    let results = excerpts.into_iter().zip(leaf_hashes);
    results
        .map(|(excerpt, leaf_hash)| {
            Ok(VerifiedExcerpt {
                excerpt,
                leaf_hash: leaf_hash?,
            })
        })
        .collect()
}

/// Checks the testimony of `cell` of which `leaves` are all the leaves, and returns its tree and the
/// excerpts of the valid leaves. These have neither inclusion proofs nor key proofs.
pub fn verify_whole_testimony(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    cell: CellId,
    signature: &Signature,
    leaves: Vec<Vec<u8>>,
) -> Result<(MerkleTree, Vec<VerifiedExcerpt>)> {
    let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
    let statement = Statement::from_tree(StatementKind::Testimony, cell, &tree);
    verifier.verify(
        registry,
        &statement.digest(&registry.fingerprint()),
        signature,
    )?;
    let is_valid = |leaf: &[u8]| {
        LeafRef::parse(leaf).is_ok_and(|leaf| leaf.sensor().cell() == cell && leaf.is_certifiable())
    };
    let create_excerpt =
        |((leaf_index, leaf), leaf_hash): ((u32, Vec<u8>), &Hash)| VerifiedExcerpt {
            excerpt: Excerpt {
                statement,
                signatures: vec![Signature {
                    key_proof: Vec::new(),
                    ..*signature
                }],
                leaf_index,
                leaf,
                proof: Vec::new(),
            },
            leaf_hash: *leaf_hash,
        };
    let leaves = (0..).zip(leaves).zip(tree.get_leaf_hashes());
    let excerpts = leaves
        .filter(|((_, leaf), _)| is_valid(leaf))
        .map(create_excerpt)
        .collect();
    Ok((tree, excerpts))
}

/// Checks the statement of one kind and cell of which `leaves` are all the leaves, and returns their
/// excerpts. These have neither inclusion proofs nor key proofs, so they serve only for evaluation.
pub fn verify_whole_statement(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    (kind, cell): (StatementKind, CellId),
    mut signatures: Vec<Signature>,
    leaves: Vec<Vec<u8>>,
) -> Result<Vec<VerifiedExcerpt>> {
    let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
    let statement = Statement::from_tree(kind, cell, &tree);
    for signature in &mut signatures {
        verifier.verify(
            registry,
            &statement.digest(&registry.fingerprint()),
            signature,
        )?;
        signature.key_proof = Vec::new();
    }
    let is_valid = |leaf: &[u8]| {
        LeafRef::parse(leaf).is_ok_and(|leaf| leaf.sensor().cell() == cell && leaf.is_certifiable())
    };
    let leaves = (0..).zip(leaves).zip(tree.get_leaf_hashes());
    let excerpts =
        leaves
            .filter(|((_, leaf), _)| is_valid(leaf))
            .map(|((leaf_index, leaf), leaf_hash)| {
                let excerpt = Excerpt {
                    statement,
                    signatures: signatures.clone(),
                    leaf_index,
                    leaf,
                    proof: Vec::new(),
                };
                VerifiedExcerpt {
                    excerpt,
                    leaf_hash: *leaf_hash,
                }
            });
    Ok(excerpts.collect())
}
