//! Reads untrusted pages of evidence in bounded memory, without checking signatures.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use pastnet_evidence::read::{Listing, SensorRange, SummaryExcerpt};
use pastnet_evidence::{Hash, Signature, SignatureTable, StatementKind, hash_leaf};
use pastnet_protocol::SensorId;
use pastnet_protocol::bytes::{ByteReader, decode_zigzag};

use super::*;
use crate::format::{AnchoredExcerpt, EvidencePage, create_excerpt};

/// An iterator over the pages of `evidence.bin`. After an error, its items are unspecified.
pub struct EvidenceDecoder<R> {
    input: R,
    record: Vec<u8>,
    /// The signatures since the last reset, and the size of their records.
    table: SignatureTable,
    table_bytes: usize,
    previous_record_ids: Vec<Hash>,
}

impl<R: Read> EvidenceDecoder<R> {
    pub fn new(input: R) -> Result<Self> {
        let mut decoder = Self {
            input,
            record: Vec::new(),
            table: SignatureTable::default(),
            table_bytes: 0,
            previous_record_ids: Vec::new(),
        };
        ensure!(
            decoder.read_bytes(MAGIC.len())? == MAGIC,
            "it does not start with {:?}",
            String::from_utf8_lossy(MAGIC)
        );
        Ok(decoder)
    }

    /// Returns fewer than `length` bytes only at the end of the input.
    fn read_bytes(&mut self, length: usize) -> Result<&[u8]> {
        self.record.clear();
        (self.input.by_ref().take(length as u64)).read_to_end(&mut self.record)?;
        Ok(&self.record)
    }

    fn read_page(&mut self) -> Result<Option<EvidencePage>> {
        loop {
            let (kind, length) = match *self.read_bytes(5)? {
                [] => return Ok(None),
                [kind, a, b, c, d] => (kind, u32::from_be_bytes([a, b, c, d]) as usize),
                _ => bail!("a record is truncated"),
            };
            let max_length = match kind {
                RESET_RECORD if self.table_bytes > 0 => 0,
                RESET_RECORD => bail!("a reset follows no signature"),
                SIGNATURES_RECORD if length > 0 => MAX_TABLE_BYTES - self.table_bytes,
                SIGNATURES_RECORD => bail!("a record of signatures is empty"),
                PAGE_RECORD => MAX_PAGE_BYTES,
                _ => bail!("a record has the type {kind}; expected 0 to 2"),
            };
            ensure!(
                length <= max_length,
                "a record of type {kind} has {length} bytes, which exceeds {max_length}"
            );
            ensure!(
                self.read_bytes(length)?.len() == length,
                "a record is truncated"
            );
            match kind {
                RESET_RECORD => (self.table, self.table_bytes) = (SignatureTable::default(), 0),
                SIGNATURES_RECORD => {
                    self.table.append(&self.record)?;
                    self.table_bytes += length;
                }
                _ => {
                    let parser = PageParser {
                        reader: ByteReader::new(&self.record),
                        table: &self.table,
                        previous_number: 0,
                        expanded_bytes: length,
                    };
                    return parser.read_page(&mut self.previous_record_ids).map(Some);
                }
            }
        }
    }
}

impl<R: Read> Iterator for EvidenceDecoder<R> {
    type Item = Result<EvidencePage>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_page().transpose()
    }
}

struct PageParser<'a> {
    reader: ByteReader<'a>,
    table: &'a SignatureTable,
    previous_number: i64,
    expanded_bytes: usize,
}

impl<'a> PageParser<'a> {
    fn add_expanded_size(&mut self, size_bytes: usize) -> Result<()> {
        self.expanded_bytes = self.expanded_bytes.saturating_add(size_bytes);
        ensure!(
            self.expanded_bytes <= MAX_PAGE_BYTES,
            "the page's expanded size exceeds {MAX_PAGE_BYTES} bytes"
        );
        Ok(())
    }

    fn read_number<T: TryFrom<u64>>(&mut self, field: &str) -> Result<T> {
        (self.reader.read_varint().ok())
            .with_context(|| format!("{field} is truncated, too large or not in its shortest form"))
    }

    /// Saturates, so that a target with 32 bits gives the same errors as one with 64.
    fn read_count(&mut self, field: &str) -> Result<usize> {
        Ok(usize::try_from(self.read_number::<u64>(field)?).unwrap_or(usize::MAX))
    }

    fn read_slice(&mut self, length: usize, field: &str) -> Result<&'a [u8]> {
        (self.reader.read_bytes(length).ok()).with_context(|| format!("{field} is truncated"))
    }

    fn read_byte_string(&mut self, field: &str) -> Result<Vec<u8>> {
        let length = self.read_count(field)?;
        Ok(self.read_slice(length, field)?.to_vec())
    }

    fn read_hashes(&mut self, count: usize, field: &str) -> Result<&'a [Hash]> {
        let bytes = self.read_slice(count.saturating_mul(size_of::<Hash>()), field)?;
        Ok(bytes.as_chunks().0)
    }

    fn read_list<T>(
        &mut self,
        field: &str,
        mut read_item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let count = self.read_count(field)?;
        self.add_expanded_size(count.saturating_mul(ITEM_BYTES))?;
        (0..count).map(|_| read_item(self)).collect()
    }

    /// Returns `leaf_index`, `leaf_count` and `proof`.
    fn read_path(&mut self) -> Result<(u32, u32, Vec<Hash>)> {
        let (leaf_index, leaf_count) = (
            self.read_number("leaf_index")?,
            self.read_number("leaf_count")?,
        );
        let length = self.read_count("proof")?;
        Ok((
            leaf_index,
            leaf_count,
            self.read_hashes(length, "proof")?.to_vec(),
        ))
    }

    fn read_signature(&mut self) -> Result<Signature> {
        let step = decode_zigzag(self.read_number("a signature's number")?);
        let number = self.previous_number.saturating_add(step);
        self.previous_number = number;
        (usize::try_from(number)
            .ok()
            .and_then(|it| self.table.get_signature(it)))
        .with_context(|| format!("there is no signature {number} among {}", self.table.len()))
    }

    fn read_digests(&mut self, base: &[Hash], field: &str) -> Result<Vec<Hash>> {
        let mut digests = Vec::new();
        while let length @ 1.. = self.read_count(field)? {
            self.add_expanded_size(length.saturating_mul(size_of::<Hash>()))?;
            digests.extend_from_slice(match self.read_count(field)? {
                0 => self.read_hashes(length, field)?,
                start => (base.get(start - 1..).and_then(|rest| rest.get(..length))).with_context(
                    || {
                        format!(
                            "{field} copies beyond the {} digests of its base",
                            base.len()
                        )
                    },
                )?,
            });
        }
        Ok(digests)
    }

    fn read_excerpt(&mut self, sensor: SensorId) -> Result<AnchoredExcerpt> {
        let kind = match self.read_number::<u8>("kind")? {
            0 => StatementKind::Testimony,
            1 => StatementKind::Seal,
            kind => bail!("an excerpt has the kind {kind}; expected 0 or 1"),
        };
        let (leaf, path) = (self.read_byte_string("leaf")?, self.read_path()?);
        let signatures = self.read_list("signatures", Self::read_signature)?;
        Ok(AnchoredExcerpt {
            excerpt: create_excerpt((sensor, kind), leaf, path, signatures)?,
            timestamp_tokens: self
                .read_list("timestamp_tokens", |it| it.read_byte_string("a token"))?,
        })
    }

    fn read_range(&mut self, sensor: SensorId) -> Result<SensorRange> {
        Ok(SensorRange::new(
            sensor,
            self.read_number("from_ms")?,
            self.read_number("to_ms")?,
        ))
    }

    fn read_page(mut self, record_ids: &mut Vec<Hash>) -> Result<EvidencePage> {
        let sensor = SensorId(self.read_number("sensor")?);
        let range = self.read_range(sensor)?;
        let excerpts = self.read_list("excerpts", |parser| parser.read_excerpt(sensor))?;
        let mut sealed = Vec::from_iter(excerpts.iter().map(|it| hash_leaf(&it.excerpt.leaf)));
        let summaries = self.read_list("summaries", |parser| {
            let nonce = parser.read_slice(16, "nonce")?.try_into()?;
            let (as_of_ms, range) = (parser.read_number("as_of_ms")?, parser.read_range(sensor)?);
            *record_ids = parser.read_digests(record_ids, "record_ids")?;
            sealed = parser.read_digests(&sealed, "sealed")?;
            let listing = Listing {
                unsealed: parser.read_byte_string("unsealed")?,
                sealed: sealed.clone(),
            };
            let (leaf_index, leaf_count, proof) = parser.read_path()?;
            Ok(SummaryExcerpt {
                nonce,
                as_of_ms,
                record_ids: record_ids.clone(),
                range,
                listing,
                leaf_count,
                leaf_index,
                proof,
                signature: parser.read_signature()?,
            })
        })?;
        let trailing_length = self.reader.remaining().len();
        ensure!(
            trailing_length == 0,
            "{trailing_length} bytes follow the page's last summary"
        );
        Ok(EvidencePage {
            range,
            summaries,
            excerpts,
        })
    }
}
