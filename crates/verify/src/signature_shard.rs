//! Divides the Ed25519 verifications of an exhibit among workers that share no memory. Their results
//! only fill a cache, so the verdict is the same with any of them missing.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::ensure;
use pastnet_evidence::{Hash, RootFingerprint, Signature, SignatureVerifier};
use serde::Deserialize;

use crate::file_system::FileSystem;
use crate::files::ExhibitFiles;
use crate::format::{EVIDENCE_FILE, EvidenceDecoder};

/// The limit for all shards together. Their cache then takes about 70 MB.
const MAX_CACHE_KEY_COUNT: usize = 1_800_000;

/// Part `index` of `count` of the signatures in the evidence of the exhibit at `path`.
#[derive(Deserialize)]
pub struct SignatureShard {
    path: PathBuf,
    fingerprint: RootFingerprint,
    index: u8,
    count: u8,
}

impl SignatureShard {
    /// Returns the keys for [`SignatureVerifier::with_cache_keys`], up to the first fault of the exhibit.
    pub fn compute_cache_keys(&self, file_system: &'static dyn FileSystem) -> HashSet<Hash> {
        let mut cache_keys = HashSet::new();
        let mut check_signature = |digest: &Hash, signature: &Signature| {
            // Each copy of a signature is in the same shard, and is verified once.
            ensure!(
                signature.bytes[0] % self.count != self.index
                    || cache_keys.len() < MAX_CACHE_KEY_COUNT / usize::from(self.count)
                        && SignatureVerifier::add_cache_keys(digest, signature, &mut cache_keys),
                "a signature is invalid, or the cache is full"
            );
            Ok(())
        };
        // The verification itself reports any error.
        let _ = ExhibitFiles::open(file_system, &self.path).and_then(|files| {
            files.stream_file(EVIDENCE_FILE, |input| {
                for page in EvidenceDecoder::new(input)? {
                    let page = page?;
                    for summary in &page.summaries {
                        let digest = summary.compute_digest(&self.fingerprint)?;
                        check_signature(&digest, &summary.signature)?;
                    }
                    for excerpt in page.excerpts.iter().map(|it| &it.excerpt) {
                        let digest = excerpt.statement.digest(&self.fingerprint);
                        (excerpt.signatures.iter())
                            .try_for_each(|it| check_signature(&digest, it))?;
                    }
                }
                Ok(())
            })
        });
        cache_keys
    }
}
