//! A station's forward-secure signing key.
//!
//! Epoch keys and period keys each come from a one-way seed chain. The signer keeps the chain
//! seeds of the current period and the next epoch, and only public hashes of everything earlier.

use std::fmt;

use ed25519_dalek::{Signer as _, SigningKey};
use pastnet_protocol::StationId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::strip_version;
use crate::hash::{Hash, hash_parts};
use crate::merkle::MerkleTree;
use crate::signature::{TREE_WIDTH, hash_epoch_message, hash_key_leaf};
use crate::{Error, KEY_PROOF_BYTES, Result, Signature};

const FORMAT: &str = "signer";
const VERSION: u8 = 1;
/// Exceeds the encoded length, so that encoding never reallocates and leaves a copy of a seed.
const ENCODED_CAPACITY: usize = 2 * TREE_WIDTH as usize * 32 + 1024;

/// One step of a one-way chain of seeds.
#[derive(Clone)]
struct ChainSeed(Zeroizing<[u8; 32]>);

impl ChainSeed {
    fn derive_seed(&self, label: &[u8]) -> Self {
        Self(Zeroizing::new(hash_parts(&[
            b"pastnet/signer/v1/",
            label,
            &*self.0,
        ])))
    }

    fn derive_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive_seed(b"key").0)
    }

    fn advance_by(&mut self, step_count: u32) {
        for _ in 0..step_count {
            *self.0 = *self.derive_seed(b"next").0;
        }
    }

    /// Builds the tree of the chain's next `TREE_WIDTH` keys, numbered from `first_number`.
    fn build_tree(&self, first_number: u32) -> MerkleTree {
        let mut seed = self.clone();
        let mut leaf_hashes = vec![Hash::default(); TREE_WIDTH as usize];
        for number in (0..TREE_WIDTH).map(|offset| first_number + offset) {
            let public_key = seed.derive_key().verifying_key().to_bytes();
            leaf_hashes[(number % TREE_WIDTH) as usize] = hash_key_leaf(number, &public_key);
            seed.advance_by(1);
        }
        MerkleTree::from_leaf_hashes(leaf_hashes)
    }
}

/// The keys of one epoch.
#[derive(Clone)]
struct Epoch {
    period_tree: MerkleTree,
    /// The epoch's public key, its audit path and its signature of the root of `period_tree`.
    proof: Vec<u8>,
    period_seed: ChainSeed,
}

impl Epoch {
    /// Opens the epoch whose seed is `epoch_seed` at `period`, and advances `epoch_seed` past it.
    fn open(epoch_seed: &mut ChainSeed, epoch_tree: &MerkleTree, period: u32) -> Self {
        let mut period_seed = epoch_seed.derive_seed(b"periods");
        let period_tree = period_seed.build_tree(period - period % TREE_WIDTH);
        period_seed.advance_by(period % TREE_WIDTH);
        let epoch_key = epoch_seed.derive_key();
        epoch_seed.advance_by(1);
        let mut proof = encode_key_path(&epoch_key, epoch_tree, period / TREE_WIDTH);
        proof.extend(
            epoch_key
                .sign(&hash_epoch_message(&period_tree.root()))
                .to_bytes(),
        );
        Self {
            period_tree,
            proof,
            period_seed,
        }
    }
}

fn encode_key_path(key: &SigningKey, tree: &MerkleTree, number: u32) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(KEY_PROOF_BYTES);
    bytes.extend(key.verifying_key().as_bytes());
    bytes.extend(tree.prove((number % TREE_WIDTH) as usize).as_flattened());
    bytes
}

/// The stored form of a [`Signer`], which borrows the seeds in order not to copy them.
#[derive(Serialize, Deserialize)]
struct StoredSigner<'a> {
    station: StationId,
    period: u32,
    last_period: u32,
    next_epoch_seed: &'a [u8],
    period_seed: &'a [u8],
    epoch_proof: &'a [u8],
    epoch_leaf_hashes: &'a [u8],
    period_leaf_hashes: &'a [u8],
}

/// Signs for its current key period and can evolve to later ones, for 29 years, but cannot sign
/// for an earlier one. Secrets are zeroized on drop.
#[derive(Clone)]
pub struct Signer {
    station: StationId,
    period: u32,
    last_period: u32,
    epoch_tree: MerkleTree,
    next_epoch_seed: ChainSeed,
    epoch: Epoch,
    period_key: SigningKey,
}

impl Signer {
    /// Generates the keys of `station` from `first_period` on. `seed` yields all of them, so the
    /// caller must draw it from a cryptographic generator and erase it.
    pub fn generate(station: StationId, seed: &[u8; 32], first_period: u32) -> Self {
        let first_epoch = first_period / TREE_WIDTH;
        let mut next_epoch_seed = ChainSeed(Zeroizing::new(*seed));
        let epoch_tree = next_epoch_seed.build_tree(first_epoch);
        let epoch = Epoch::open(&mut next_epoch_seed, &epoch_tree, first_period);
        Self {
            station,
            period: first_period,
            last_period: (first_epoch + TREE_WIDTH).saturating_mul(TREE_WIDTH) - 1,
            period_key: epoch.period_seed.derive_key(),
            epoch_tree,
            next_epoch_seed,
            epoch,
        }
    }

    /// Returns the station that the signatures name.
    pub fn get_station(&self) -> StationId {
        self.station
    }

    /// Returns the long-lived public value for [`crate::Station::signing_root`].
    pub fn get_signing_root(&self) -> Hash {
        self.epoch_tree.root()
    }

    /// Returns the current key period.
    pub fn period(&self) -> u32 {
        self.period
    }

    /// Irreversibly erases the keys of all periods before `period`. The caller must then
    /// overwrite the stored copy. Fails, without a change, if the signer has no key for `period`.
    pub fn evolve_to(&mut self, period: u32) -> Result<()> {
        let (first, last) = (self.period, self.last_period);
        if !(first..=last).contains(&period) {
            return Err(Error::PeriodOutOfRange {
                requested: period,
                first,
                last,
            });
        }
        match period / TREE_WIDTH - self.period / TREE_WIDTH {
            0 => self.epoch.period_seed.advance_by(period - self.period),
            epoch_count => {
                self.next_epoch_seed.advance_by(epoch_count - 1);
                self.epoch = Epoch::open(&mut self.next_epoch_seed, &self.epoch_tree, period);
            }
        }
        self.period = period;
        self.period_key = self.epoch.period_seed.derive_key();
        Ok(())
    }

    /// Signs `digest` with the key of the current period.
    pub fn sign(&self, digest: &Hash) -> Signature {
        let mut key_proof = encode_key_path(&self.period_key, &self.epoch.period_tree, self.period);
        key_proof.extend(&self.epoch.proof);
        let bytes = self.period_key.sign(digest).to_bytes();
        Signature {
            station: self.station,
            period: self.period,
            key_proof,
            bytes,
        }
    }

    /// Returns the secret state, about 33 KB, with a version byte and a SHA-256 checksum.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let stored = StoredSigner {
            station: self.station,
            period: self.period,
            last_period: self.last_period,
            next_epoch_seed: &*self.next_epoch_seed.0,
            period_seed: &*self.epoch.period_seed.0,
            epoch_proof: &self.epoch.proof,
            epoch_leaf_hashes: self.epoch_tree.get_leaf_hashes().as_flattened(),
            period_leaf_hashes: self.epoch.period_tree.get_leaf_hashes().as_flattened(),
        };
        let mut bytes = Zeroizing::new(Vec::with_capacity(ENCODED_CAPACITY));
        bytes.push(VERSION);
        postcard::to_io(&stored, &mut *bytes).expect("writing to a Vec cannot fail");
        let checksum = hash_parts(&[&bytes[1..]]);
        bytes.extend(checksum);
        bytes
    }

    /// Restores the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (content, _) = strip_version(FORMAT, VERSION, bytes)?
            .split_last_chunk()
            .filter(|(content, checksum)| hash_parts(&[content]) == **checksum)
            .ok_or_else(|| Error::malformed(FORMAT, "the checksum does not match"))?;
        let stored: StoredSigner<'_> =
            postcard::from_bytes(content).map_err(|error| Error::malformed(FORMAT, error))?;
        let read_seed = |bytes: &[u8]| match bytes.try_into() {
            Ok(seed) => Ok(ChainSeed(Zeroizing::new(seed))),
            Err(_) => Err(Error::malformed(FORMAT, "a seed is not 32 bytes long")),
        };
        let read_tree = |bytes: &[u8]| MerkleTree::from_leaf_hashes(bytes.as_chunks().0.to_vec());
        let epoch = Epoch {
            period_tree: read_tree(stored.period_leaf_hashes),
            proof: stored.epoch_proof.to_vec(),
            period_seed: read_seed(stored.period_seed)?,
        };
        Ok(Self {
            station: stored.station,
            period: stored.period,
            last_period: stored.last_period,
            epoch_tree: read_tree(stored.epoch_leaf_hashes),
            next_epoch_seed: read_seed(stored.next_epoch_seed)?,
            period_key: epoch.period_seed.derive_key(),
            epoch,
        })
    }
}

impl fmt::Debug for Signer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("Signer");
        output
            .field("station", &self.station)
            .field("period", &self.period)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha512};

    use super::*;
    use crate::SignatureVerifier;
    use crate::test_support::TestCell;

    /// Signs with the identity as the point `R`, which satisfies Ed25519's batch equation.
    fn sign_with_identity(signer: &Signer, digest: &Hash) -> Signature {
        let (mut signature, secret) = (signer.sign(digest), signer.period_key.to_scalar());
        signature.bytes = [0; 64];
        signature.bytes[0] = 1;
        let public_key = signer.period_key.verifying_key().to_bytes();
        let challenge = Sha512::digest([&signature.bytes[..32], &public_key, digest].concat());
        let bits =
            (challenge.iter().rev()).flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1));
        let mut product = secret + -secret;
        for bit in bits {
            product = product + product;
            if bit == 1 {
                product += secret;
            }
        }
        signature.bytes[32..].copy_from_slice(product.as_bytes());
        signature
    }

    #[test]
    fn signature_with_a_small_order_point_is_rejected_among_many() {
        let cell = TestCell::new(0);
        let (signer, digests) = (&cell.signers[0], (0..=255).map(|byte| [byte; 32]));
        let mut signatures = Vec::from_iter(digests.clone().map(|digest| signer.sign(&digest)));
        signatures[7] = sign_with_identity(signer, &[7; 32]);
        let crafted = ed25519_dalek::Signature::from_bytes(&signatures[7].bytes);
        assert!(signer.period_key.verify(&[7; 32], &crafted).is_ok());
        let items = Vec::from_iter(digests.zip(&signatures));
        let results = SignatureVerifier::default().verify_all(&cell.registry, &items);
        let rejected = (0..results.len()).filter(|index| results[*index].is_err());
        assert_eq!(Vec::from_iter(rejected), [7]);
    }
}
