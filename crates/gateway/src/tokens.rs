//! The file of the tokens that `pastnet token` has issued. It has their digests, and no token.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::access::read_secret_file;
use crate::scope::Scope;

const FILE_NAME: &str = "issued-tokens.json";
const VERSION: u32 = 1;
/// Lets scanners recognize a token that has leaked.
const TOKEN_PREFIX: &str = "pastnet_";
const MAX_NAME_LENGTH: usize = 200;

/// One token, without its secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuedToken {
    pub name: String,
    #[serde(with = "hex")]
    pub(crate) sha256: [u8; 32],
    pub scope: Scope,
    pub issued_at_ms: u64,
    pub expires_at_ms: Option<u64>,
    pub revoked_at_ms: Option<u64>,
}

impl IssuedToken {
    pub fn is_valid(&self, now_ms: u64) -> bool {
        self.revoked_at_ms.is_none() && self.expires_at_ms.is_none_or(|end_ms| now_ms < end_ms)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    version: u32,
    tokens: Vec<IssuedToken>,
}

/// The issued tokens of one gateway directory.
pub struct TokenFile {
    directory: PathBuf,
    path: PathBuf,
}

impl TokenFile {
    pub fn new(gateway_directory: &Path) -> Self {
        Self {
            directory: gateway_directory.to_owned(),
            path: gateway_directory.join(FILE_NAME),
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns all tokens in the order of their issue, also the expired and the revoked ones.
    pub fn list_tokens(&self) -> Result<Vec<IssuedToken>> {
        if fs::metadata(&self.path).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return Ok(Vec::new());
        }
        let path = self.path.display();
        let content: Content = serde_json::from_str(&read_secret_file(&self.path)?)
            .with_context(|| format!("{path} is invalid"))?;
        ensure!(
            content.version == VERSION,
            "{path} has version {}; expected {VERSION}",
            content.version
        );
        Ok(content.tokens)
    }

    /// Stores the digest of a new token, and returns the token.
    pub fn issue_token(
        &self,
        name: &str,
        scope: Scope,
        expires_at_ms: Option<u64>,
        now_ms: u64,
    ) -> Result<Zeroizing<String>> {
        ensure!(
            !name.trim().is_empty()
                && name.chars().count() <= MAX_NAME_LENGTH
                && !name.contains(char::is_control),
            "the name is {name:?}; expected 1 to {MAX_NAME_LENGTH} printable characters"
        );
        ensure!(
            expires_at_ms.is_none_or(|end_ms| now_ms < end_ms),
            "the expiry time is not in the future"
        );
        let secret = Zeroizing::new(rand::random::<[u8; 32]>());
        let token = Zeroizing::new(format!("{TOKEN_PREFIX}{}", hex::encode(*secret)));
        self.update_tokens(|tokens| {
            ensure!(
                !tokens
                    .iter()
                    .any(|it| it.name == name && it.is_valid(now_ms)),
                "a valid token has the name {name:?}; revoke it or choose another name"
            );
            tokens.push(IssuedToken {
                name: name.to_owned(),
                sha256: Sha256::digest(token.as_bytes()).into(),
                scope,
                issued_at_ms: now_ms,
                expires_at_ms,
                revoked_at_ms: None,
            });
            Ok(())
        })?;
        Ok(token)
    }

    /// Revokes the tokens called `name`. A repetition changes nothing.
    pub fn revoke_token(&self, name: &str, now_ms: u64) -> Result<()> {
        self.update_tokens(|tokens| {
            ensure!(
                tokens.iter().any(|token| token.name == name),
                "no token has the name {name:?}; `pastnet token list` prints the names"
            );
            for token in tokens.iter_mut().filter(|token| token.name == name) {
                token.revoked_at_ms.get_or_insert(now_ms);
            }
            Ok(())
        })
    }

    /// Replaces the file atomically and durably. The lock keeps a concurrent command from undoing a revocation.
    fn update_tokens(
        &self,
        update: impl FnOnce(&mut Vec<IssuedToken>) -> Result<()>,
    ) -> Result<()> {
        let describe_failure = || format!("cannot write {}", self.path.display());
        fs::create_dir_all(&self.directory).with_context(describe_failure)?;
        let directory = File::open(&self.directory).with_context(describe_failure)?;
        directory.lock().with_context(describe_failure)?;
        let mut tokens = self.list_tokens()?;
        update(&mut tokens)?;
        let write_file = || -> Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            let version = VERSION;
            file.write_all(&serde_json::to_vec_pretty(&Content { version, tokens })?)?;
            // The gateway's user must be able to read a file that root has written.
            if rustix::process::geteuid().is_root() {
                fchown(&file, Some(directory.metadata()?.uid()), None)?;
            }
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            Ok(directory.sync_all()?)
        };
        write_file().with_context(describe_failure)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_updates_lose_no_token_and_no_revocation() {
        let directory = tempfile::tempdir().unwrap();
        let file = &TokenFile::new(directory.path());
        std::thread::scope(|threads| {
            for name in (0..16).map(|index| index.to_string()) {
                threads.spawn(move || {
                    file.issue_token(&name, Scope::default(), None, 1).unwrap();
                    file.revoke_token(&name, 2).unwrap();
                });
            }
        });
        let tokens = file.list_tokens().unwrap();
        let times_ms = Vec::from_iter(tokens.iter().map(|token| token.revoked_at_ms));
        assert_eq!(times_ms, [Some(2); 16]);
    }

    #[test]
    fn name_is_free_only_after_its_token_has_ended() {
        let directory = tempfile::tempdir().unwrap();
        let file = TokenFile::new(directory.path());
        let issue_token =
            |now_ms| file.issue_token("ranch", Scope::default(), Some(now_ms + 10), now_ms);
        let token = issue_token(0).unwrap();
        assert!(issue_token(9).is_err());
        assert_ne!(issue_token(10).unwrap(), token);
        let text = fs::read_to_string(file.get_path()).unwrap();
        assert!(!text.contains(&token[TOKEN_PREFIX.len()..]));
    }
}
