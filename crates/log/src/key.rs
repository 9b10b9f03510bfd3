//! The keys of a log and of its cosigners, as `signed-note` and `tlog-cosignature` define them.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::{Signature, Signer as _, SigningKey, VerifyingKey};
use pastnet_evidence::RootFingerprint;

use crate::head::SignatureLine;
use crate::{Error, Result, SealSalter, SignedHead, TreeHead, hash_parts};

/// The signature type of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    /// Ed25519 over the note's text.
    Log = 1,
    /// Ed25519 over a timestamp and the note's text.
    Cosigner = 4,
}

/// A public key with its name. The text form is `NAME+ID+BASE64`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifierKey {
    name: String,
    kind: KeyKind,
    key: VerifyingKey,
}

impl VerifierKey {
    /// Parses the text form of a key of `kind`.
    pub fn parse(text: &str, kind: KeyKind) -> Result<Self> {
        let fail = |cause: String| Error::malformed("verifier key", cause);
        let [name, id, material] = Vec::from_iter(text.splitn(3, '+'))[..] else {
            return Err(fail(format!("it is {text:?}; expected NAME+ID+BASE64")));
        };
        let material = BASE64_STANDARD.decode(material).unwrap_or_default();
        let Some(([kind_byte], key)) = material.split_first_chunk() else {
            return Err(fail(format!("the key of {name:?} is not Base64")));
        };
        if *kind_byte != kind as u8 {
            let expected = kind as u8;
            return Err(fail(format!(
                "the signature type of {name:?} is {kind_byte}; expected {expected}"
            )));
        }
        let key = (VerifyingKey::try_from(key).ok())
            .filter(|key| !key.is_weak())
            .ok_or_else(|| fail(format!("the key of {name:?} is not an Ed25519 key")))?;
        let parsed = Self::new(name, kind, key)?;
        let expected_id = format!("{:08x}", parsed.get_id());
        match id.eq_ignore_ascii_case(&expected_id) {
            true => Ok(parsed),
            false => Err(fail(format!(
                "the id of {name:?} is {id:?}; its name and key give {expected_id}"
            ))),
        }
    }

    /// Returns the key of the cosigner `name` from `text`, an Ed25519 public key file of OpenSSH.
    pub fn from_openssh(name: &str, text: &str) -> Result<Self> {
        let blob = (text.split_whitespace().nth(1)).and_then(|it| BASE64_STANDARD.decode(it).ok());
        let key = (blob.as_deref())
            .and_then(|blob| blob.strip_prefix(b"\0\0\0\x0bssh-ed25519\0\0\0\x20"))
            .and_then(|key| VerifyingKey::try_from(key).ok())
            .ok_or_else(|| Error::malformed("public key", "expected `ssh-ed25519 BASE64`"))?;
        Self::new(name, KeyKind::Cosigner, key)
    }

    fn new(name: &str, kind: KeyKind, key: VerifyingKey) -> Result<Self> {
        if !is_valid_name(name) {
            let cause = format!("the name is {name:?}; expected a text without spaces or '+'");
            return Err(Error::malformed("verifier key", cause));
        }
        let name = name.to_owned();
        Ok(Self { name, kind, key })
    }

    /// Returns the name, which for a log is its origin.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the deployment that the origin of a [`LogKey`] names.
    pub fn get_fingerprint(&self) -> Option<RootFingerprint> {
        let mut parts = self.name.strip_prefix("pastnet/")?.split('/');
        parts.next()?.parse().ok()
    }

    /// Returns whether both have one public key, whatever their names.
    pub fn is_duplicate(&self, other: &Self) -> bool {
        self.key == other.key
    }

    fn get_id(&self) -> u32 {
        let (name, kind) = (self.name.as_bytes(), self.kind as u8);
        let hash = hash_parts(&[name, &[b'\n', kind], self.key.as_bytes()]);
        u32::from_be_bytes([hash[0], hash[1], hash[2], hash[3]])
    }

    /// Returns the time that `line` states, if it is this key's valid signature of the note `text`.
    /// That of a log's signature is 0.
    pub(crate) fn verify_line(&self, text: &str, line: &SignatureLine) -> Option<u64> {
        if line.name != self.name || line.key_id != self.get_id() {
            return None;
        }
        let (time_s, message, signature) = match self.kind {
            KeyKind::Log => (0, text.to_owned(), &line.signature[..]),
            KeyKind::Cosigner => {
                let (time, signature) = line.signature.split_first_chunk()?;
                let time_s = u64::from_be_bytes(*time);
                (time_s, format_cosigned_message(time_s, text), signature)
            }
        };
        let signature = Signature::from_slice(signature).ok()?;
        (self.key.verify_strict(message.as_bytes(), &signature)).ok()?;
        Some(time_s)
    }

    fn create_line(&self, signature: Vec<u8>) -> SignatureLine {
        SignatureLine {
            name: self.name.clone(),
            key_id: self.get_id(),
            signature,
        }
    }
}

impl fmt::Display for VerifierKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let material = [&[self.kind as u8][..], self.key.as_bytes()].concat();
        let material = BASE64_STANDARD.encode(material);
        write!(formatter, "{}+{:08x}+{material}", self.name, self.get_id())
    }
}

pub(crate) fn is_valid_name(name: &str) -> bool {
    !name.is_empty() && !name.contains(|it: char| it.is_whitespace() || it < ' ' || it == '+')
}

fn format_cosigned_message(time_s: u64, text: &str) -> String {
    format!("cosignature/v1\ntime {time_s}\n{text}")
}

/// The secret key of a log.
#[derive(Clone)]
pub struct LogKey {
    secret: SigningKey,
    verifier_key: VerifierKey,
}

impl LogKey {
    /// Returns the key with secret `seed`. Its origin names the deployment and the key, so a new
    /// key starts a new log.
    pub fn from_seed(fingerprint: RootFingerprint, seed: &[u8; 32]) -> Self {
        let secret = SigningKey::from_bytes(seed);
        let key = secret.verifying_key();
        let prefix = u32::from_be_bytes(std::array::from_fn(|index| key.as_bytes()[index]));
        let verifier_key = VerifierKey {
            name: format!("pastnet/{fingerprint}/{prefix:08x}"),
            kind: KeyKind::Log,
            key,
        };
        Self {
            secret,
            verifier_key,
        }
    }

    pub fn get_verifier_key(&self) -> &VerifierKey {
        &self.verifier_key
    }

    pub fn derive_salter(&self) -> SealSalter {
        SealSalter(hash_parts(&[
            b"pastnet/log-salter/v1",
            self.secret.as_bytes(),
        ]))
    }

    /// Signs the tree of `size` entries with `root`.
    pub fn sign_head(&self, size: u64, root: pastnet_evidence::Hash) -> SignedHead {
        let origin = self.verifier_key.name.clone();
        let head = TreeHead { origin, size, root };
        let signature = self.secret.sign(head.to_string().as_bytes());
        let lines = vec![self.verifier_key.create_line(signature.to_vec())];
        SignedHead::new(head, lines)
    }
}

/// The secret key of a cosigner. Real cosigners are other programs; tests and the demo use this one.
#[derive(Clone)]
pub struct CosignerKey {
    secret: SigningKey,
    verifier_key: VerifierKey,
}

impl CosignerKey {
    pub fn from_seed(name: &str, seed: &[u8; 32]) -> Result<Self> {
        let secret = SigningKey::from_bytes(seed);
        let verifier_key = VerifierKey::new(name, KeyKind::Cosigner, secret.verifying_key())?;
        Ok(Self {
            secret,
            verifier_key,
        })
    }

    pub fn get_verifier_key(&self) -> &VerifierKey {
        &self.verifier_key
    }

    /// Returns the signature line, with its line feed, that cosigns `head` at `time_s`.
    pub fn cosign(&self, head: &SignedHead, time_s: u64) -> String {
        let message = format_cosigned_message(time_s, head.get_text());
        let signature = self.secret.sign(message.as_bytes()).to_bytes();
        let signature = [&time_s.to_be_bytes()[..], &signature].concat();
        self.verifier_key.create_line(signature).to_string()
    }
}
