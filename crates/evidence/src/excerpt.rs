//! Signed statements (testimony and seals) and one sensor's part of them.

use pastnet_protocol::{
    CellId, MAX_TIMESTAMP_MS, Payload, ReadingRef, SensorId, StationId, get_clock_error_ms,
};
use serde::{Deserialize, Serialize};

use crate::hash::hash_parts;
use crate::{
    Error, Hash, LeafRef, MerkleTree, Registry, Result, RootFingerprint, Signature,
    SignatureVerifier, SlotSet, compute_proof_root, hash_leaf,
};

/// Covers the rounding of `received_s`, and a `clock_tolerance_ms` that has been lowered since.
const IMPOSSIBLE_TIME_MARGIN_MS: u64 = 30_000;
/// The most signatures that an excerpt may carry: two holders of each slot.
pub(crate) const MAX_SIGNATURE_COUNT: usize = 2 * pastnet_protocol::MAX_SLOTS;

/// The longest leaf of a testimony, which bounds the evidence for one reading.
pub const MAX_TESTIMONY_LEAF_BYTES: usize = 16 << 10;

/// Returns whether a frame could have carried `reading`.
#[inline]
pub fn is_valid_reading(reading: ReadingRef<'_>) -> bool {
    reading.timestamp_ms <= MAX_TIMESTAMP_MS && Payload::decode(reading.payload).is_ok()
}

/// What a signer of a [`Statement`] asserts about its readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StatementKind {
    /// Its own witnesses matched. `received_s` is the signer's own receive time.
    Testimony = 0,
    /// It held a certificate for each. `received_s` is that certificate's.
    Seal = 1,
}

/// A Merkle root over one leaf per sensor, in ascending order of sensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Statement {
    pub kind: StatementKind,
    pub cell: CellId,
    pub leaf_count: u32,
    pub root: Hash,
}

impl Statement {
    /// Returns the statement over the leaves of `tree`.
    pub fn from_tree(kind: StatementKind, cell: CellId, tree: &MerkleTree) -> Self {
        Self {
            kind,
            cell,
            leaf_count: tree.get_leaf_hashes().len() as u32,
            root: tree.root(),
        }
    }

    /// Returns the digest that notaries sign.
    pub fn digest(&self, fingerprint: &RootFingerprint) -> Hash {
        hash_parts(&[
            b"pastnet/statement/v1",
            &fingerprint.0,
            &[self.kind as u8],
            &self.cell.0.to_be_bytes(),
            &self.leaf_count.to_be_bytes(),
            &self.root,
        ])
    }
}

/// One sensor's leaf of a statement, with its inclusion proof and the statement's signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub statement: Statement,
    /// One for testimony; at least `q` for a seal.
    pub signatures: Vec<Signature>,
    pub leaf_index: u32,
    #[serde(with = "serde_bytes")]
    pub leaf: Vec<u8>,
    pub proof: Vec<Hash>,
}

impl Excerpt {
    /// Returns the approximate size, in memory and in a message.
    pub fn get_size_bytes(&self) -> usize {
        let signatures = (self.signatures.iter())
            .map(|signature| size_of_val(signature) + signature.key_proof.len());
        size_of_val(self)
            + self.leaf.len()
            + size_of_val(&self.proof[..])
            + signatures.sum::<usize>()
    }

    /// Returns the sensor that the leaf names, without validating the leaf.
    pub fn get_sensor(&self) -> Option<SensorId> {
        crate::get_leaf_sensor(&self.leaf)
    }

    /// Checks the leaf, its inclusion proof and every signature, and that the signatures of
    /// enough slots count: one for testimony and `q` for a seal. Whether they count for a given
    /// reading also depends on its timestamp, which the verdict function checks.
    pub fn verify(&self, registry: &Registry, verifier: &mut SignatureVerifier) -> Result<()> {
        self.check_inclusion()?;
        self.check_signers(registry)?;
        let digest = self.statement.digest(&registry.fingerprint());
        self.signatures
            .iter()
            .try_for_each(|signature| verifier.verify(registry, &digest, signature))
    }

    /// Returns the signer, if this is valid testimony that [`has_impossible_time`].
    pub fn find_false_signer(&self, registry: &Registry) -> Option<StationId> {
        self.verify(registry, &mut SignatureVerifier::default())
            .ok()?;
        (self.statement.kind == StatementKind::Testimony
            && has_impossible_time(registry, &self.leaf))
        .then(|| self.signatures[0].station)
    }

    /// Checks everything that needs no registry, and returns the leaf hash.
    pub(crate) fn check_inclusion(&self) -> Result<Hash> {
        let reject = |cause| Err(Error::malformed("excerpt", cause));
        let Statement {
            kind,
            cell,
            leaf_count,
            root,
        } = self.statement;
        let max_signature_count = match kind {
            StatementKind::Testimony => 1,
            StatementKind::Seal => MAX_SIGNATURE_COUNT,
        };
        if !(1..=max_signature_count).contains(&self.signatures.len()) {
            return reject(format!(
                "a {kind:?} cannot have {} signatures",
                self.signatures.len()
            ));
        }
        let leaf = LeafRef::parse(&self.leaf)?;
        if leaf.sensor().cell() != cell {
            return reject(format!(
                "sensor {} is not in cell {}",
                leaf.sensor().0,
                cell.0
            ));
        }
        if !leaf.is_certifiable() {
            return reject("the leaf repeats an index or lacks a receive time".to_owned());
        }
        let leaf_hash = hash_leaf(&self.leaf);
        if compute_proof_root(leaf_hash, self.leaf_index, leaf_count, &self.proof) != Some(root) {
            return Err(Error::InvalidProof);
        }
        Ok(leaf_hash)
    }

    /// Checks that the signers hold enough distinct slots under `registry`.
    pub(crate) fn check_signers(&self, registry: &Registry) -> Result<()> {
        let required = match self.statement.kind {
            StatementKind::Testimony => 1,
            StatementKind::Seal => registry.parameters().quorum.size(),
        };
        let tenures =
            (self.signatures.iter()).filter_map(|it| registry.get_excerpt_tenure(self, it));
        let actual = SlotSet::from_iter(tenures.map(|tenure| tenure.slot)).len();
        if actual < required {
            return Err(Error::TooFewSignatures { actual, required });
        }
        Ok(())
    }
}

/// Returns whether the testimony `leaf` states a receipt long before the reading's timestamp. No
/// release signs that, whatever its clock and its disk, so it proves that the signer misbehaves.
pub fn has_impossible_time(registry: &Registry, leaf: &[u8]) -> bool {
    let margin_ms = registry.parameters().clock_tolerance_ms + IMPOSSIBLE_TIME_MARGIN_MS;
    crate::list_leaf_entries(leaf).any(|(reading, received_s)| {
        let lead_ms = (reading.timestamp_ms).saturating_sub(u64::from(received_s) * 1000);
        lead_ms > margin_ms
            && get_clock_error_ms(reading.payload)
                .is_some_and(|error_ms| lead_ms - margin_ms > error_ms)
    })
}
