//! Verification of the stations' forward-secure signatures.
//!
//! A station's signing root is a Merkle root over 512 epoch keys. Each epoch key signs one Merkle
//! root over the Ed25519 keys of its 512 one-hour periods. The epoch signature is cached, so a
//! signature costs one Ed25519 verification however many periods a query spans.

use std::collections::HashSet;
use std::sync::{Arc, PoisonError, RwLock};

use ed25519_dalek::VerifyingKey;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::hash::{Hash, hash_parts};
use crate::merkle::{compute_proof_root, hash_leaf};
use crate::{Error, Registry, Result};
use pastnet_protocol::StationId;

/// The length of a key period.
pub const KEY_PERIOD_MS: u64 = 3_600_000;
/// The length of [`Signature::key_proof`].
pub const KEY_PROOF_BYTES: usize = 2 * (1 + TREE_HEIGHT) * 32 + 64;

pub(crate) const TREE_HEIGHT: usize = 9;
/// The number of periods in an epoch, and of epochs under one signing root.
pub(crate) const TREE_WIDTH: u32 = 1 << TREE_HEIGHT;
/// The verifier empties its cache at this many entries, about 1 MiB.
const MAX_CACHE_ENTRIES: usize = 28_000;
/// The same for a shared cache: about 33 MiB, or over ten years of one cell's seals.
const MAX_SHARED_CACHE_ENTRIES: usize = 917_000;
/// Fewer signatures than this are verified on the calling thread.
const MIN_PARALLEL_SIGNATURES: usize = 256;

/// Returns the key period that contains Unix time `wall_ms`.
pub fn get_key_period(wall_ms: u64) -> u32 {
    u32::try_from(wall_ms / KEY_PERIOD_MS).unwrap_or(u32::MAX)
}

/// Returns the Unix time at which key period `period` starts.
pub fn get_period_start_ms(period: u32) -> u64 {
    u64::from(period) * KEY_PERIOD_MS
}

/// Returns the leaf hash that binds an epoch or period key to its absolute `number`.
pub(crate) fn hash_key_leaf(number: u32, public_key: &[u8; 32]) -> Hash {
    hash_leaf(&[number.to_be_bytes().as_slice(), public_key].concat())
}

/// Returns what an epoch key signs for the root of its period keys.
pub(crate) fn hash_epoch_message(period_root: &Hash) -> Hash {
    hash_parts(&[b"pastnet/epoch/v1", period_root])
}

/// Verifies an Ed25519 signature, rejecting small-order points and non-canonical scalars.
pub(crate) fn is_ed25519_valid(public_key: &[u8; 32], message: &Hash, bytes: &[u8; 64]) -> bool {
    let signature = ed25519_dalek::Signature::from_bytes(bytes);
    VerifyingKey::from_bytes(public_key)
        .is_ok_and(|key| key.verify_strict(message, &signature).is_ok())
}

/// A station's signature of a digest, with the proof that its key belongs to `period`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    pub station: StationId,
    /// The Unix hour of the signing key.
    pub period: u32,
    /// The period key and its audit path, the epoch key and its audit path, and the epoch key's
    /// signature. It is the same for all signatures of one station and period.
    #[serde(with = "serde_bytes")]
    pub key_proof: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub bytes: [u8; 64],
}

/// One Ed25519 verification.
struct Check {
    public_key: [u8; 32],
    message: Hash,
    signature: [u8; 64],
}

impl Check {
    fn get_cache_key(&self) -> Hash {
        hash_parts(&[&self.public_key, &self.message, &self.signature])
    }

    fn is_valid(&self) -> bool {
        is_ed25519_valid(&self.public_key, &self.message, &self.signature)
    }
}

/// Returns the root that a public key followed by its audit path implies for `number`.
pub(crate) fn compute_key_root(number: u32, key_and_path: &[Hash]) -> Option<Hash> {
    let (public_key, path) = key_and_path.split_first()?;
    compute_proof_root(
        hash_key_leaf(number, public_key),
        number % TREE_WIDTH,
        TREE_WIDTH,
        path,
    )
}

/// Checks the audit paths of `signature` and returns the Ed25519 verifications that remain: the
/// epoch key's, then the period key's.
fn list_checks(registry: &Registry, digest: &Hash, signature: &Signature) -> Result<[Check; 2]> {
    let station = signature.station;
    (registry.get_station(station)).ok_or(Error::UnknownStation(station))?;
    let is_root = |root| registry.list_signing_roots(station).any(|it| *it == root);
    parse_key_proof(digest, signature)
        .and_then(|(root, checks)| is_root(root).then_some(checks))
        .ok_or(Error::InvalidSignature(station))
}

/// Returns the signing root that the audit paths of `signature` imply, and the result of [`list_checks`].
fn parse_key_proof(digest: &Hash, signature: &Signature) -> Option<(Hash, [Check; 2])> {
    if signature.key_proof.len() != KEY_PROOF_BYTES {
        return None;
    }
    let (paths, epoch_signature) = signature.key_proof.split_last_chunk::<64>()?;
    let (period_part, epoch_part) = paths.as_chunks::<32>().0.split_at(1 + TREE_HEIGHT);
    let epoch_message = hash_epoch_message(&compute_key_root(signature.period, period_part)?);
    let checks = [
        Check {
            public_key: epoch_part[0],
            message: epoch_message,
            signature: *epoch_signature,
        },
        Check {
            public_key: period_part[0],
            message: *digest,
            signature: signature.bytes,
        },
    ];
    Some((
        compute_key_root(signature.period / TREE_WIDTH, epoch_part)?,
        checks,
    ))
}

/// Verifies [`Signature`]s. It remembers a bounded number of valid Ed25519 signatures, so a seal
/// that many sensors share is verified once. The cache is independent of any registry.
#[derive(Clone, Debug, Default)]
pub struct SignatureVerifier {
    valid_checks: HashSet<Hash>,
    /// Replaces `valid_checks` if present.
    shared_checks: Option<Arc<RwLock<HashSet<Hash>>>>,
    /// Cache keys that are never evicted.
    earlier_checks: Option<Arc<HashSet<Hash>>>,
}

impl SignatureVerifier {
    /// Returns a verifier whose clones share one larger cache, for checking pages in parallel.
    pub fn with_shared_cache() -> Self {
        Self {
            shared_checks: Some(Arc::default()),
            ..Self::default()
        }
    }

    /// Makes the verifier skip the Ed25519 verifications of `cache_keys`, which must be from
    /// [`Self::add_cache_keys`].
    pub fn with_cache_keys(self, cache_keys: Arc<HashSet<Hash>>) -> Self {
        Self {
            earlier_checks: Some(cache_keys),
            ..self
        }
    }

    /// Does the Ed25519 verifications of `signature`, and adds the key of each valid one to `cache_keys`.
    /// Returns whether all are valid. That says nothing about the signer, which needs [`Self::verify`].
    pub fn add_cache_keys(
        digest: &Hash,
        signature: &Signature,
        cache_keys: &mut HashSet<Hash>,
    ) -> bool {
        parse_key_proof(digest, signature).is_some_and(|(_, checks)| {
            checks.iter().all(|check| {
                let key = check.get_cache_key();
                cache_keys.contains(&key) || check.is_valid() && cache_keys.insert(key)
            })
        })
    }

    /// Checks that `signature.station` signed `digest` with its key of `signature.period`.
    /// Whether that station may sign for a cell is [`Registry::get_signer_tenure`]'s question.
    pub fn verify(
        &mut self,
        registry: &Registry,
        digest: &Hash,
        signature: &Signature,
    ) -> Result<()> {
        for check in list_checks(registry, digest, signature)? {
            let cache_key = check.get_cache_key();
            if !self.is_cached(&cache_key) {
                if !check.is_valid() {
                    return Err(Error::InvalidSignature(signature.station));
                }
                self.remember_check(cache_key);
            }
        }
        Ok(())
    }

    /// Returns the result of [`Self::verify`] for each item. Many items use all cores. Ed25519's batch
    /// equation is not used, because it accepts signatures that a single verification rejects.
    pub fn verify_all(
        &mut self,
        registry: &Registry,
        items: &[(Hash, &Signature)],
    ) -> Vec<Result<()>> {
        if items.len() < MIN_PARALLEL_SIGNATURES {
            let verify_item =
                |(digest, signature): &(Hash, &Signature)| self.verify(registry, digest, signature);
            return items.iter().map(verify_item).collect();
        }
        let list_item_checks = |(digest, signature): &(Hash, &Signature)| {
            let checks = list_checks(registry, digest, signature)?;
            Ok(checks.map(|check| (check.get_cache_key(), check)))
        };
        let item_checks: Vec<Result<_>> = items.par_iter().map(list_item_checks).collect();
        let mut seen_keys = HashSet::new();
        let uncached: Vec<&(Hash, Check)> = (item_checks.iter().flatten().flatten())
            .filter(|(key, _)| !self.is_cached(key) && seen_keys.insert(key))
            .collect();
        let invalid_keys: HashSet<&Hash> = uncached
            .par_iter()
            .filter(|(_, check)| !check.is_valid())
            .map(|(key, _)| key)
            .collect();
        for (key, _) in uncached
            .iter()
            .filter(|(key, _)| !invalid_keys.contains(key))
        {
            self.remember_check(*key);
        }
        let results = item_checks
            .iter()
            .zip(items)
            .map(|(checks, (_, signature))| {
                let checks = checks.as_ref().map_err(Error::clone)?;
                if checks.iter().any(|(key, _)| invalid_keys.contains(key)) {
                    return Err(Error::InvalidSignature(signature.station));
                }
                Ok(())
            });
        results.collect()
    }

    fn is_cached(&self, cache_key: &Hash) -> bool {
        if (self.earlier_checks.as_ref()).is_some_and(|checks| checks.contains(cache_key)) {
            return true;
        }
        match &self.shared_checks {
            Some(checks) => {
                (checks.read().unwrap_or_else(PoisonError::into_inner)).contains(cache_key)
            }
            None => self.valid_checks.contains(cache_key),
        }
    }

    fn remember_check(&mut self, cache_key: Hash) {
        let insert_key = |checks: &mut HashSet<Hash>, max_count| {
            if checks.len() >= max_count {
                checks.clear();
            }
            checks.insert(cache_key);
        };
        match &self.shared_checks {
            Some(checks) => insert_key(
                &mut checks.write().unwrap_or_else(PoisonError::into_inner),
                MAX_SHARED_CACHE_ENTRIES,
            ),
            None => insert_key(&mut self.valid_checks, MAX_CACHE_ENTRIES),
        }
    }
}
