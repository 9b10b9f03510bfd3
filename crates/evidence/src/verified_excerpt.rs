//! Excerpts whose cryptography has been checked, which is the only evidence that the verdict
//! function accepts.

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use pastnet_protocol::CellId;
use rayon::prelude::*;

use crate::excerpt::MAX_SIGNATURE_COUNT;
use crate::{
    Error, Excerpt, Hash, LeafRef, MAX_TESTIMONY_LEAF_BYTES, MerkleTree, Registry, Result,
    Signature, SignatureVerifier, Statement, StatementKind, hash_leaf, is_valid_reading,
    list_leaf_entries,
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

    /// Drops the inclusion proof and the key proofs, which the verdict function does not need.
    pub fn remove_proofs(&mut self) {
        self.excerpt.proof = Vec::new();
        self.excerpt.leaf.shrink_to_fit();
        self.remove_key_proofs();
    }

    pub fn remove_key_proofs(&mut self) {
        (self.excerpt.signatures.iter_mut()).for_each(|signature| signature.key_proof = Vec::new());
    }

    /// If `copy` is of the same seal, adds its signatures that count under `registry`. Keeps the
    /// earliest key period of each signer, because whatever voids that also voids the later ones.
    pub fn merge_signatures(&mut self, registry: &Registry, copy: &Self) {
        let (statement, signatures) = (self.excerpt.statement, &mut self.excerpt.signatures);
        if statement.kind != StatementKind::Seal || statement != copy.statement {
            return;
        }
        let is_counted = |signature: &&Signature| {
            (registry.get_signer_tenure(statement.cell, signature, &statement.root)).is_some()
        };
        if !copy.signatures.iter().any(|added| is_counted(&added)) {
            return;
        }
        // The own signatures are filtered too, so that a padded copy leaves room for the others.
        let own = std::mem::take(signatures);
        for added in own.iter().chain(&copy.signatures).filter(is_counted) {
            match (signatures.iter()).position(|held| held.station == added.station) {
                Some(index) if added.period < signatures[index].period => {
                    signatures[index] = added.clone()
                }
                None if signatures.len() < MAX_SIGNATURE_COUNT => signatures.push(added.clone()),
                _ => {}
            }
        }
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

/// A whole testimony with a valid signature. It takes little more memory than its leaves.
#[derive(Debug)]
pub struct VerifiedTestimony {
    statement: Statement,
    signature: Signature,
    leaves: Vec<u8>,
    /// The start of each leaf in `leaves`, and the end of the last.
    offsets: Vec<u32>,
    tree: OnceLock<MerkleTree>,
}

impl VerifiedTestimony {
    /// Returns the memory of the leaves and of their Merkle tree.
    pub fn get_size_bytes(&self) -> usize {
        self.leaves.len() + self.offsets.len() * (size_of::<u32>() + 2 * size_of::<Hash>())
    }

    /// Checks the testimony of `cell` of which `leaves` are all the leaves.
    pub fn new(
        registry: &Registry,
        verifier: &mut SignatureVerifier,
        cell: CellId,
        signature: Signature,
        leaves: &[Vec<u8>],
    ) -> Result<Self> {
        let tree =
            MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
        let statement = Statement::from_tree(StatementKind::Testimony, cell, &tree);
        verifier.verify(
            registry,
            &statement.digest(&registry.fingerprint()),
            &signature,
        )?;
        let mut offsets = Vec::with_capacity(leaves.len() + 1);
        offsets.push(0);
        for leaf in leaves {
            let end = u32::try_from(offsets[offsets.len() - 1] as usize + leaf.len());
            offsets.push(end.map_err(|_| Error::malformed("testimony", "it exceeds 4 GiB"))?);
        }
        Ok(Self {
            statement,
            signature,
            leaves: leaves.concat(),
            offsets,
            tree: OnceLock::new(),
        })
    }

    pub fn get_statement(&self) -> &Statement {
        &self.statement
    }

    pub fn get_signature(&self) -> &Signature {
        &self.signature
    }

    fn get_leaf(&self, leaf_index: u32) -> &[u8] {
        let index = leaf_index as usize;
        &self.leaves[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

/// A valid and storable leaf of a [`VerifiedTestimony`].
#[derive(Clone, Debug)]
pub struct TestimonyLeaf {
    testimony: Arc<VerifiedTestimony>,
    leaf_index: u32,
}

impl TestimonyLeaf {
    /// Iterates over the valid leaves of `testimony`.
    pub fn list_all(testimony: &Arc<VerifiedTestimony>) -> impl Iterator<Item = Self> {
        (0..testimony.statement.leaf_count)
            .filter(|leaf_index| {
                let leaf = testimony.get_leaf(*leaf_index);
                is_valid_leaf(testimony.statement.cell, leaf) && is_storable_leaf(leaf)
            })
            .map(|leaf_index| Self {
                testimony: testimony.clone(),
                leaf_index,
            })
    }

    pub fn get_testimony(&self) -> &Arc<VerifiedTestimony> {
        &self.testimony
    }

    /// Returns the leaf with its inclusion proof, and without a key proof.
    pub fn extract_excerpt(&self) -> VerifiedExcerpt {
        let (testimony, leaf_index) = (&*self.testimony, self.leaf_index);
        let hash_leaves = || {
            (0..testimony.statement.leaf_count).map(|index| hash_leaf(testimony.get_leaf(index)))
        };
        let tree =
            (testimony.tree).get_or_init(|| MerkleTree::from_leaf_hashes(hash_leaves().collect()));
        let excerpt = Excerpt {
            statement: testimony.statement,
            signatures: vec![Signature {
                key_proof: Vec::new(),
                ..testimony.signature
            }],
            leaf_index,
            leaf: testimony.get_leaf(leaf_index).to_vec(),
            proof: tree.prove(leaf_index as usize),
        };
        VerifiedExcerpt {
            excerpt,
            leaf_hash: tree.get_leaf_hashes()[leaf_index as usize],
        }
    }
}

/// What the verdict function needs of a [`VerifiedExcerpt`] or a [`TestimonyLeaf`].
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct ExcerptRef<'a> {
    pub statement: &'a Statement,
    pub signatures: &'a [Signature],
    pub leaf_index: u32,
    pub leaf: &'a [u8],
    /// The hash by which listings name the leaf, if it is a seal's.
    pub sealed_hash: Option<&'a Hash>,
    /// Whether it is testimony that notaries accept. Any other could not be written back.
    pub is_storable: bool,
}

impl<'a> From<&'a VerifiedExcerpt> for ExcerptRef<'a> {
    fn from(excerpt: &'a VerifiedExcerpt) -> Self {
        Self {
            statement: &excerpt.statement,
            signatures: &excerpt.signatures,
            leaf_index: excerpt.leaf_index,
            leaf: &excerpt.leaf,
            is_storable: excerpt.statement.kind == StatementKind::Testimony
                && is_storable_leaf(&excerpt.leaf),
            sealed_hash: (excerpt.statement.kind == StatementKind::Seal)
                .then_some(&excerpt.leaf_hash),
        }
    }
}

impl<'a> From<&'a TestimonyLeaf> for ExcerptRef<'a> {
    fn from(
        TestimonyLeaf {
            testimony,
            leaf_index,
        }: &'a TestimonyLeaf,
    ) -> Self {
        Self {
            statement: &testimony.statement,
            signatures: std::slice::from_ref(&testimony.signature),
            leaf_index: *leaf_index,
            leaf: testimony.get_leaf(*leaf_index),
            sealed_hash: None,
            is_storable: true,
        }
    }
}

fn is_storable_leaf(leaf: &[u8]) -> bool {
    leaf.len() <= MAX_TESTIMONY_LEAF_BYTES
        && list_leaf_entries(leaf).all(|(reading, _)| is_valid_reading(reading))
}

fn is_valid_leaf(cell: CellId, leaf: &[u8]) -> bool {
    LeafRef::parse(leaf).is_ok_and(|leaf| leaf.sensor().cell() == cell && leaf.is_certifiable())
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
    let leaves = (0..).zip(leaves).zip(tree.get_leaf_hashes());
    let excerpts = leaves
        .filter(|((_, leaf), _)| is_valid_leaf(cell, leaf))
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
