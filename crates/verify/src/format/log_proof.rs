//! The encoding of `log-proof.bin`, which `docs/spec/policy-format.md` specifies: the log's Merkle tree,
//! with hashes in place of the entries that the exhibit does not need.

use anyhow::{Context, Result, bail, ensure};
use pastnet_evidence::{Excerpt, Hash, StatementKind, get_leaf_sensor, push_varint};
use pastnet_log::{Entry, RecordEntry, Salt, SealEntry, SignedHead};
use pastnet_protocol::bytes::ByteReader;

use super::create_excerpt;

/// Its line feed reveals a conversion of line endings.
const MAGIC: &[u8] = b"pastnet/log-proof/v1\n";
const SUBTREE_ITEM: u8 = 0;
const RECORD_ITEM: u8 = 1;
const SEAL_ITEM: u8 = 2;
const HEAD_ITEM: u8 = 3;

/// One part of the tree. The items follow each other in the order of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogProofItem {
    /// The root of the next `2^level` entries.
    Subtree {
        level: u8,
        root: Hash,
    },
    Record(RecordEntry),
    Seal(OpenedSeal),
    /// A tree head of all entries before it.
    Head(SignedHead),
}

/// A seal's entry, with the salt and the statement digest of its commitment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenedSeal {
    pub entry: SealEntry,
    pub salt: Salt,
    pub digest: Hash,
    /// The leaves of the exhibit's sensors that the evidence lacks, without signatures.
    pub further_leaves: Vec<Excerpt>,
}

fn push_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    push_varint(output, bytes.len() as u64);
    output.extend(bytes);
}

pub fn encode_log_proof(items: impl IntoIterator<Item = LogProofItem>) -> Vec<u8> {
    let mut output = MAGIC.to_vec();
    for item in items {
        match item {
            LogProofItem::Subtree { level, root } => {
                output.extend([SUBTREE_ITEM, level]);
                output.extend(root);
            }
            LogProofItem::Record(entry) => {
                output.push(RECORD_ITEM);
                push_bytes(&mut output, &Entry::Record(entry).encode());
            }
            LogProofItem::Seal(seal) => {
                output.push(SEAL_ITEM);
                push_bytes(&mut output, &Entry::Seal(seal.entry).encode());
                output.extend(seal.salt);
                output.extend(seal.digest);
                push_varint(&mut output, seal.further_leaves.len() as u64);
                for excerpt in seal.further_leaves {
                    push_bytes(&mut output, &excerpt.leaf);
                    push_varint(&mut output, excerpt.leaf_index.into());
                    push_varint(&mut output, excerpt.statement.leaf_count.into());
                    push_varint(&mut output, excerpt.proof.len() as u64);
                    output.extend(excerpt.proof.as_flattened());
                }
            }
            LogProofItem::Head(head) => {
                output.push(HEAD_ITEM);
                push_bytes(&mut output, head.to_string().as_bytes());
            }
        }
    }
    output
}

/// Iterates over the items of `bytes`, without checking a hash or a signature. The caller stops at an error.
pub fn decode_log_proof(bytes: &[u8]) -> Result<impl Iterator<Item = Result<LogProofItem>>> {
    let items = (bytes.strip_prefix(MAGIC)).context("it does not start with its format's name")?;
    let mut reader = ByteReader::new(items);
    Ok(std::iter::from_fn(move || {
        (!reader.is_empty()).then(|| read_item(&mut reader))
    }))
}

fn read_bytes<'a>(reader: &mut ByteReader<'a>) -> Result<&'a [u8]> {
    let length = reader.read_varint()?;
    Ok(reader.read_bytes(length)?)
}

fn read_item(reader: &mut ByteReader<'_>) -> Result<LogProofItem> {
    Ok(match reader.read_u8()? {
        SUBTREE_ITEM => LogProofItem::Subtree {
            level: reader.read_varint()?,
            root: reader.read_array()?,
        },
        item_type @ (RECORD_ITEM | SEAL_ITEM) => match Entry::decode(read_bytes(reader)?)? {
            Entry::Record(entry) if item_type == RECORD_ITEM => LogProofItem::Record(entry),
            Entry::Seal(entry) if item_type == SEAL_ITEM => LogProofItem::Seal(OpenedSeal {
                entry,
                salt: reader.read_array()?,
                digest: reader.read_array()?,
                further_leaves: (0..reader.read_varint::<u32>()?)
                    .map(|_| read_leaf(reader))
                    .collect::<Result<_>>()?,
            }),
            _ => bail!("an item of type {item_type} has an entry of another type"),
        },
        HEAD_ITEM => LogProofItem::Head(SignedHead::parse(read_bytes(reader)?)?),
        other => bail!("an item has the type {other}; expected 0 to {HEAD_ITEM}"),
    })
}

fn read_leaf(reader: &mut ByteReader<'_>) -> Result<Excerpt> {
    let leaf = read_bytes(reader)?;
    let sensor = get_leaf_sensor(leaf).context("a leaf has no sensor")?;
    let (leaf_index, leaf_count) = (reader.read_varint()?, reader.read_varint()?);
    let hash_count: usize = reader.read_varint()?;
    ensure!(hash_count <= 32, "an audit path has {hash_count} hashes");
    let proof = reader.read_bytes(32 * hash_count)?.as_chunks().0.to_vec();
    let path = (leaf_index, leaf_count, proof);
    create_excerpt(
        (sensor, StatementKind::Seal),
        leaf.to_vec(),
        path,
        Vec::new(),
    )
}
