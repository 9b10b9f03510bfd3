//! The text of a record's content. From version 2 on it has a header, which is always shown, and a body
//! of salted entries. The record's id covers each entry through its digest, so a copy of the record
//! can hold the digest in place of the entry and keep its id and signature.

use hex::FromHex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::attributes::SPARE_ENTRY_VERSION;
use super::entries::encode_values;
use super::{RecordBody, hex_option, version_1};
use crate::hash::hash_parts;
use crate::{Error, Hash, Result};

pub(super) const FORMAT: &str = "record";
/// A tab precedes each entry. It is white space to a JSON parser, and occurs nowhere else.
const ENTRY_SEPARATOR: &str = ",\t";
const ENTRIES_SUFFIX: &str = "]}}";
const DIGEST_PREFIX: &str = "{\"digest\":\"";
const DIGEST_SUFFIX: &str = "\"}";
const SALT_BYTES: usize = 16;

#[derive(Deserialize)]
struct VersionField {
    version: u8,
}

pub(super) fn parse_version(text: &str) -> Result<u8> {
    let field: VersionField =
        serde_json::from_str(text).map_err(|error| Error::malformed(FORMAT, error))?;
    Ok(field.version)
}

/// The content of version 2 or later without its entries.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Skeleton<H, B> {
    version: u8,
    issued_at_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none", with = "hex_option")]
    supersedes: Option<Hash>,
    header: H,
    body: B,
}

/// What a record states.
pub(super) struct Content {
    pub version: u8,
    pub issued_at_ms: u64,
    pub supersedes: Option<Hash>,
    pub body: RecordBody,
}

impl Content {
    pub fn new(issued_at_ms: u64, supersedes: Option<Hash>, body: RecordBody) -> Self {
        Self {
            version: match body.list_spare_attributes().is_empty() {
                true => body.get_version(),
                false => SPARE_ENTRY_VERSION,
            },
            issued_at_ms,
            supersedes,
            body,
        }
    }

    fn encode_entries(&self) -> serde_json::Result<Vec<String>> {
        if self.version != SPARE_ENTRY_VERSION || !self.body.describes_sensors() {
            return self.body.encode_entries();
        }
        let mut body = self.body.clone();
        let spare_entry = encode_values([body.take_spare_attributes()])?;
        Ok([body.encode_entries()?, spare_entry].concat())
    }

    /// Returns the text. Each salt is a keyed digest of its entry, so signing needs no randomness.
    pub fn encode(&self, secret: &[u8; 32]) -> serde_json::Result<String> {
        let skeleton = serde_json::to_string(&Skeleton {
            version: self.version,
            issued_at_ms: self.issued_at_ms,
            supersedes: self.supersedes,
            header: &self.body,
            body: serde_json::json!({ self.body.get_kind(): [] }),
        })?;
        let skeleton_digest = hash_parts(&[skeleton.as_bytes()]);
        let add_salt = |(index, value): (usize, &String)| {
            let index = (index as u32).to_be_bytes();
            let digest = hash_parts(&[
                b"pastnet/salt/v2",
                secret,
                &skeleton_digest,
                &index,
                value.as_bytes(),
            ]);
            let salt = hex::encode(&digest[..SALT_BYTES]);
            format!("{{\"salt\":\"{salt}\",{}", &value[1..])
        };
        let values = self.encode_entries()?;
        let entries: Vec<String> = values.iter().enumerate().map(add_salt).collect();
        let entries = entries.iter().map(|entry| EntryText::Disclosed(entry));
        Ok(ContentText {
            skeleton,
            entries: entries.collect(),
        }
        .join())
    }
}

/// One entry as it stands in the text.
#[derive(Clone, Copy)]
pub(super) enum EntryText<'a> {
    /// A JSON object whose first member is its salt.
    Disclosed(&'a str),
    Withheld(Hash),
}

impl<'a> EntryText<'a> {
    fn parse(text: &'a str) -> Self {
        let digest = text
            .strip_prefix(DIGEST_PREFIX)
            .and_then(|text| text.strip_suffix(DIGEST_SUFFIX));
        let digest = digest.and_then(|digits| Hash::from_hex(digits).ok());
        digest.map_or(Self::Disclosed(text), Self::Withheld)
    }

    pub fn compute_digest(self) -> Hash {
        match self {
            Self::Disclosed(text) => hash_parts(&[b"pastnet/entry/v2", text.as_bytes()]),
            Self::Withheld(digest) => digest,
        }
    }

    pub fn get_text(self) -> Option<&'a str> {
        match self {
            Self::Disclosed(text) => Some(text),
            Self::Withheld(_) => None,
        }
    }
}

/// The content, split into the parts that the record's id covers.
pub(super) struct ContentText<'a> {
    skeleton: String,
    pub entries: Vec<EntryText<'a>>,
}

impl<'a> ContentText<'a> {
    pub fn split(text: &'a str) -> Self {
        let parts = text.split_once('\t');
        match parts.and_then(|(head, tail)| Some((head, tail.strip_suffix(ENTRIES_SUFFIX)?))) {
            Some((head, entries)) => Self {
                skeleton: format!("{head}{ENTRIES_SUFFIX}"),
                entries: entries
                    .split(ENTRY_SEPARATOR)
                    .map(EntryText::parse)
                    .collect(),
            },
            None => Self {
                skeleton: text.to_owned(),
                entries: Vec::new(),
            },
        }
    }

    pub fn join(self) -> String {
        let mut text = self.skeleton;
        if self.entries.is_empty() {
            return text;
        }
        text.truncate(text.len() - ENTRIES_SUFFIX.len());
        for (index, entry) in self.entries.into_iter().enumerate() {
            text.push_str(if index == 0 { "\t" } else { ENTRY_SEPARATOR });
            match entry {
                EntryText::Disclosed(entry) => text.push_str(entry),
                EntryText::Withheld(digest) => {
                    text.extend([DIGEST_PREFIX, &hex::encode(digest), DIGEST_SUFFIX])
                }
            }
        }
        text + ENTRIES_SUFFIX
    }

    pub fn parse(&self) -> Result<Content> {
        let convert_error = |error| Error::malformed(FORMAT, error);
        let version = parse_version(&self.skeleton)?;
        match version {
            1 if self.entries.is_empty() => version_1::parse(&self.skeleton).map_err(convert_error),
            1 => Err(Error::malformed(FORMAT, "version 1 has no entries")),
            2..=8 => {
                let skeleton: Skeleton<RecordBody, IgnoredAny> =
                    serde_json::from_str(&self.skeleton).map_err(convert_error)?;
                let mut body = skeleton.header;
                // Stable ids and spare attributes raise the version, and their entries can be withheld.
                let may_withhold_cause = version >= 7 && body.describes_sensors();
                match may_withhold_cause && version == SPARE_ENTRY_VERSION {
                    true => body.decode_with_spare_entry(&self.entries),
                    false => body.decode_entries(&self.entries),
                }
                .map_err(convert_error)?;
                if body.get_version() != version && !may_withhold_cause {
                    let cause = format!("its content is not of version {version}");
                    return Err(Error::malformed(FORMAT, cause));
                }
                Ok(Content {
                    version,
                    issued_at_ms: skeleton.issued_at_ms,
                    supersedes: skeleton.supersedes,
                    body,
                })
            }
            _ => Err(Error::UnsupportedVersion {
                format: FORMAT,
                version,
            }),
        }
    }

    /// Returns the id of the record of `signer` with this content, which has `version`.
    pub fn compute_id(&self, signer: &[u8; 32], version: u8) -> Hash {
        let skeleton = self.skeleton.as_bytes();
        if version == 1 {
            return hash_parts(&[b"pastnet/record-id/v1", signer, skeleton]);
        }
        let digests: Vec<Hash> = self
            .entries
            .iter()
            .map(|entry| entry.compute_digest())
            .collect();
        hash_parts(&[
            b"pastnet/record-id/v2",
            signer,
            &hash_parts(&[skeleton]),
            digests.as_flattened(),
        ])
    }
}
