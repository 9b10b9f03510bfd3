//! Tree heads, as `tlog-checkpoint` and `signed-note` define them.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use pastnet_evidence::Hash;

use crate::key::is_valid_name;
use crate::{Error, Result, VerifierKey, parse_decimal};

const FORMAT: &str = "tree head";
const MAX_SIGNATURE_COUNT: usize = 100;
const MAX_NOTE_BYTES: usize = 256 << 10;
const SIGNATURE_PREFIX: &str = "\u{2014} ";

/// The Merkle root of the first `size` entries of the log `origin`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeHead {
    pub origin: String,
    pub size: u64,
    pub root: Hash,
}

impl fmt::Display for TreeHead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let root = BASE64_STANDARD.encode(self.root);
        write!(formatter, "{}\n{}\n{root}\n", self.origin, self.size)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SignatureLine {
    pub name: String,
    pub key_id: u32,
    pub signature: Vec<u8>,
}

impl SignatureLine {
    /// Parses a line without its line feed.
    fn parse(line: &str) -> Option<Self> {
        let (name, base64) = line.strip_prefix(SIGNATURE_PREFIX)?.split_once(' ')?;
        let bytes = BASE64_STANDARD.decode(base64).ok()?;
        let (key_id, signature) = bytes.split_first_chunk()?;
        (is_valid_name(name) && !signature.is_empty()).then(|| Self {
            name: name.to_owned(),
            key_id: u32::from_be_bytes(*key_id),
            signature: signature.to_vec(),
        })
    }
}

impl fmt::Display for SignatureLine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&self.key_id.to_be_bytes()[..], &self.signature].concat();
        let base64 = BASE64_STANDARD.encode(bytes);
        writeln!(formatter, "{SIGNATURE_PREFIX}{} {base64}", self.name)
    }
}

/// A tree head with signatures, which are unchecked until [`crate::Policy::verify`]. Its text form is the signed note.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHead {
    head: TreeHead,
    text: String,
    lines: Vec<SignatureLine>,
}

impl SignedHead {
    pub(crate) fn new(head: TreeHead, lines: Vec<SignatureLine>) -> Self {
        let text = head.to_string();
        Self { head, text, lines }
    }

    /// Parses a signed note. The log writes no extension lines, so they are refused.
    pub fn parse(note: impl AsRef<[u8]>) -> Result<Self> {
        let fail = |cause: &str| Error::malformed(FORMAT, cause);
        let note = str::from_utf8(note.as_ref()).map_err(|_| fail("it is not UTF-8"))?;
        if note.len() > MAX_NOTE_BYTES || note.contains(|it| it < ' ' && it != '\n') {
            return Err(fail("it exceeds 256 KiB or has a control character"));
        }
        let body = note.strip_suffix('\n').unwrap_or_default();
        let [origin, size, root, "", signatures] = Vec::from_iter(body.splitn(5, '\n'))[..] else {
            return Err(fail("expected three lines, an empty line and signatures"));
        };
        let root = BASE64_STANDARD.decode(root).unwrap_or_default();
        let head = TreeHead {
            origin: (is_valid_name(origin).then(|| origin.to_owned()))
                .ok_or_else(|| fail("the origin is not a key name"))?,
            size: (parse_decimal(size).filter(|size| *size <= i64::MAX as u64))
                .ok_or_else(|| fail("the size is not a decimal number below 2^63"))?,
            root: (root.try_into()).map_err(|_| fail("the root is not 32 bytes in Base64"))?,
        };
        let lines: Option<Vec<_>> = signatures.split('\n').map(SignatureLine::parse).collect();
        let lines = (lines.filter(|lines| lines.len() <= MAX_SIGNATURE_COUNT))
            .ok_or_else(|| fail("expected 1 to 100 signature lines"))?;
        Ok(Self::new(head, lines))
    }

    pub fn get_head(&self) -> &TreeHead {
        &self.head
    }

    pub fn get_size(&self) -> u64 {
        self.head.size
    }

    pub(crate) fn get_text(&self) -> &str {
        &self.text
    }

    /// Returns the number of signature lines besides the log's, valid or not.
    pub fn get_cosignature_count(&self) -> usize {
        let lines = self.lines.iter();
        lines.filter(|line| line.name != self.head.origin).count()
    }

    /// Iterates over the names and times that the cosignatures state, without checking them.
    pub fn list_cosignatures(&self) -> impl Iterator<Item = (&str, u64)> {
        self.lines.iter().filter_map(|line| {
            let (time, signature) = line.signature.split_first_chunk()?;
            (signature.len() == 64).then_some((line.name.as_str(), u64::from_be_bytes(*time)))
        })
    }

    /// Checks that this is a tree head of the log `key`, with its signature.
    pub fn verify_log_signature(&self, key: &VerifierKey) -> Result<()> {
        if self.head.origin != key.get_name() {
            return Err(Error::WrongOrigin {
                actual: self.head.origin.clone(),
                expected: key.get_name().to_owned(),
            });
        }
        (self.list_signature_times_s(key).next().map(drop)).ok_or(Error::MissingLogSignature)
    }

    /// Iterates over the times of the valid cosignatures by `key`.
    pub fn list_signature_times_s(&self, key: &VerifierKey) -> impl Iterator<Item = u64> {
        (self.lines.iter()).filter_map(|line| key.verify_line(&self.text, line))
    }

    /// Finds a valid cosignature by `key` among the signature `lines` of a cosigner's response, puts
    /// it in place of an earlier one, and returns its time.
    pub fn add_cosignature(&mut self, key: &VerifierKey, lines: &str) -> Option<u64> {
        let lines = lines.lines().take(MAX_SIGNATURE_COUNT);
        let (time_s, line) = (lines.filter_map(SignatureLine::parse))
            .find_map(|line| Some((key.verify_line(&self.text, &line)?, line)))?;
        (self.lines).retain(|it| (&it.name, it.key_id) != (&line.name, line.key_id));
        self.lines.push(line);
        Some(time_s)
    }

    /// Adds the signatures of `other` by keys that have none here, if it has the same tree head.
    pub fn merge_signatures(&mut self, other: &Self) {
        for line in other.lines.iter().filter(|_| other.head == self.head) {
            let is_same_key = |it: &SignatureLine| it.name == line.name && it.key_id == line.key_id;
            if self.lines.len() < MAX_SIGNATURE_COUNT && !self.lines.iter().any(is_same_key) {
                self.lines.push(line.clone());
            }
        }
    }
}

impl fmt::Display for SignedHead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.text)?;
        self.lines.iter().try_for_each(|line| line.fmt(formatter))
    }
}

/// Returns a file of past tree heads: their notes, each followed by an empty line.
pub fn encode_heads<'a>(heads: impl IntoIterator<Item = &'a SignedHead>) -> Vec<u8> {
    String::from_iter(heads.into_iter().map(|head| format!("{head}\n"))).into_bytes()
}

/// Reverses [`encode_heads`].
pub fn decode_heads(bytes: &[u8]) -> Result<Vec<SignedHead>> {
    let text = str::from_utf8(bytes).map_err(|error| Error::malformed(FORMAT, error))?;
    let mut paragraphs = text.split_terminator("\n\n");
    let mut heads = Vec::new();
    while let Some(head) = paragraphs.next() {
        let signatures = paragraphs.next().unwrap_or_default();
        heads.push(SignedHead::parse(format!("{head}\n\n{signatures}\n"))?);
    }
    Ok(heads)
}
