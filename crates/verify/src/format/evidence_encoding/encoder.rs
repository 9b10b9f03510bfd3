//! Writes pages of evidence, each distinct signature once.

use std::collections::HashMap;
use std::io::Write;

use anyhow::{Result, ensure};
use pastnet_evidence::{Hash, Signature, SignatureTable, hash_leaf, push_varint};
use pastnet_protocol::bytes::encode_zigzag;
use sha2::{Digest, Sha256};

use super::*;
use crate::format::EvidencePage;

/// Pages wait until they have this size, so that their signatures share one record.
const BATCH_BYTES: usize = 8 << 20;

/// The writer of `evidence.bin`. It needs [`Self::finish`].
pub struct EvidenceEncoder<W> {
    output: W,
    /// The pages that are not yet written, and their size.
    batch: Vec<EvidencePage>,
    batch_bytes: usize,
    /// The number of each signature since the last reset, by its hash.
    numbers: HashMap<Hash, u32>,
    table_bytes: usize,
    max_table_bytes: usize,
    previous_record_ids: Vec<Hash>,
}

fn hash_signature(signature: &Signature) -> Hash {
    Sha256::new_with_prefix(signature.station.0.to_be_bytes())
        .chain_update(signature.period.to_be_bytes())
        .chain_update(signature.bytes)
        .chain_update(&signature.key_proof)
        .finalize()
        .into()
}

/// Iterates in the order in which the page's record names them.
fn list_signatures(page: &EvidencePage) -> impl Iterator<Item = &Signature> {
    let signatures = (page.excerpts.iter()).flat_map(|it| &it.excerpt.signatures);
    signatures.chain(page.summaries.iter().map(|summary| &summary.signature))
}

fn push_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    push_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

fn push_path(output: &mut Vec<u8>, leaf_index: u32, leaf_count: u32, proof: &[Hash]) {
    for number in [leaf_index.into(), leaf_count.into(), proof.len() as u64] {
        push_varint(output, number);
    }
    output.extend_from_slice(proof.as_flattened());
}

/// Appends `digests` as runs that are copied from `base` or stated.
fn push_digests(output: &mut Vec<u8>, digests: &[Hash], base: &[Hash]) {
    let base_indices: Vec<Option<usize>> = if digests == base {
        (0..base.len()).map(Some).collect()
    } else {
        let indices: HashMap<&Hash, usize> = base.iter().zip(0..).collect();
        digests.iter().map(|it| indices.get(it).copied()).collect()
    };
    let mut remaining = digests;
    for run in base_indices.chunk_by(|left, right| left.map(|index| index + 1) == *right) {
        let run_digests;
        (run_digests, remaining) = remaining.split_at(run.len());
        push_varint(output, run.len() as u64);
        push_varint(output, run[0].map_or(0, |index| index as u64 + 1));
        if run[0].is_none() {
            output.extend_from_slice(run_digests.as_flattened());
        }
    }
    push_varint(output, 0);
}

impl<W: Write> EvidenceEncoder<W> {
    pub fn new(mut output: W) -> Result<Self> {
        output.write_all(MAGIC)?;
        Ok(Self {
            output,
            batch: Vec::new(),
            batch_bytes: 0,
            numbers: HashMap::new(),
            table_bytes: 0,
            max_table_bytes: MAX_TABLE_BYTES,
            previous_record_ids: Vec::new(),
        })
    }

    /// Lowers the memory of the encoder and the decoder: once the signatures since the last reset
    /// exceed `max_table_bytes`, later pages repeat those that they need.
    pub fn limit_table_size(&mut self, max_table_bytes: usize) {
        self.max_table_bytes = max_table_bytes.min(MAX_TABLE_BYTES);
    }

    pub fn write_page(&mut self, page: EvidencePage) -> Result<()> {
        self.batch_bytes += page.get_size_bytes();
        self.batch.push(page);
        match self.batch_bytes < BATCH_BYTES {
            true => Ok(()),
            false => self.write_batch(),
        }
    }

    /// Writes the remaining pages and returns the output.
    pub fn finish(mut self) -> Result<W> {
        self.write_batch()?;
        self.output.flush()?;
        Ok(self.output)
    }

    fn write_record(&mut self, kind: u8, content: &[u8]) -> Result<()> {
        ensure!(
            content.len() <= MAX_PAGE_BYTES,
            "a page of evidence has {} bytes; the limit is {MAX_PAGE_BYTES}",
            content.len()
        );
        self.output.write_all(&[kind])?;
        self.output
            .write_all(&(content.len() as u32).to_be_bytes())?;
        Ok(self.output.write_all(content)?)
    }

    fn write_batch(&mut self) -> Result<()> {
        let pages = std::mem::take(&mut self.batch);
        self.batch_bytes = 0;
        let signatures = pages.iter().flat_map(list_signatures);
        let signatures = Vec::from_iter(signatures.map(|it| (hash_signature(it), it)));
        self.write_signatures(&signatures)?;
        let numbers = Vec::from_iter(signatures.iter().map(|(hash, _)| self.numbers[hash]));
        let mut numbers = numbers.into_iter();
        for page in &pages {
            let content = self.encode_page(page, &mut numbers);
            self.write_record(PAGE_RECORD, &content)?;
        }
        Ok(())
    }

    /// Gives each of `signatures`, which have their hashes, a number.
    fn write_signatures(&mut self, signatures: &[(Hash, &Signature)]) -> Result<()> {
        let mut missing = signatures.to_vec();
        missing.retain(|(hash, _)| !self.numbers.contains_key(hash));
        missing.sort_unstable_by_key(|(hash, _)| *hash);
        missing.dedup_by_key(|(hash, _)| *hash);
        if missing.is_empty() {
            return Ok(());
        }
        let (hashes, missing): (Vec<Hash>, Vec<&Signature>) = missing.into_iter().unzip();
        let (content, numbers) = SignatureTable::encode(&missing)?;
        if self.table_bytes > 0 && self.table_bytes + content.len() > self.max_table_bytes {
            self.write_record(RESET_RECORD, &[])?;
            (self.numbers, self.table_bytes) = (HashMap::new(), 0);
            return self.write_signatures(signatures);
        }
        let first_number = self.numbers.len();
        let numbers = numbers.into_iter().map(|it| (first_number + it) as u32);
        self.numbers.extend(hashes.into_iter().zip(numbers));
        self.table_bytes += content.len();
        self.write_record(SIGNATURES_RECORD, &content)
    }

    /// `numbers` continues with those of the page's signatures.
    fn encode_page(
        &mut self,
        page: &EvidencePage,
        numbers: &mut impl Iterator<Item = u32>,
    ) -> Vec<u8> {
        let (mut output, mut previous_number) = (Vec::new(), 0);
        let mut push_signatures = |output: &mut Vec<u8>, count| {
            for number in numbers.by_ref().take(count).map(i64::from) {
                push_varint(output, encode_zigzag(number - previous_number));
                previous_number = number;
            }
        };
        let range = page.range;
        for number in [range.sensor.0.into(), range.from_ms, range.to_ms] {
            push_varint(&mut output, number);
        }
        push_varint(&mut output, page.excerpts.len() as u64);
        for anchored in &page.excerpts {
            let excerpt = &anchored.excerpt;
            output.push(excerpt.statement.kind as u8);
            push_bytes(&mut output, &excerpt.leaf);
            push_path(
                &mut output,
                excerpt.leaf_index,
                excerpt.statement.leaf_count,
                &excerpt.proof,
            );
            push_varint(&mut output, excerpt.signatures.len() as u64);
            push_signatures(&mut output, excerpt.signatures.len());
            push_varint(&mut output, anchored.timestamp_tokens.len() as u64);
            (anchored.timestamp_tokens.iter()).for_each(|token| push_bytes(&mut output, token));
        }
        let leaf_hashes =
            Vec::from_iter(page.excerpts.iter().map(|it| hash_leaf(&it.excerpt.leaf)));
        let mut previous_sealed = &leaf_hashes;
        push_varint(&mut output, page.summaries.len() as u64);
        for summary in &page.summaries {
            output.extend_from_slice(&summary.nonce);
            for number in [summary.as_of_ms, summary.range.from_ms, summary.range.to_ms] {
                push_varint(&mut output, number);
            }
            push_digests(&mut output, &summary.record_ids, &self.previous_record_ids);
            push_digests(&mut output, &summary.listing.sealed, previous_sealed);
            self.previous_record_ids.clone_from(&summary.record_ids);
            previous_sealed = &summary.listing.sealed;
            push_bytes(&mut output, &summary.listing.unsealed);
            push_path(
                &mut output,
                summary.leaf_index,
                summary.leaf_count,
                &summary.proof,
            );
            push_signatures(&mut output, 1);
        }
        output
    }
}
