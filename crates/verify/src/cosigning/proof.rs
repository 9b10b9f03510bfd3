//! Checks `log-proof.bin`, and finds the time by which the policy's quorum had cosigned each entry.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{
    Excerpt, Hash, LeafRef, MerkleTree, Record, RootFingerprint, StatementKind, hash_leaf,
};
use pastnet_log::{Entry, NumberSet, Policy, RecordEntry, SealEntry, TreeHead};
use pastnet_protocol::SensorId;

use crate::format::{LogProofItem, OpenedSeal, decode_log_proof};

/// The entries that are under a tree head with the policy's quorum.
#[derive(Default)]
pub(super) struct LogProof {
    /// By statement digest. The log can have several entries of one statement.
    seals: HashMap<Hash, Vec<LoggedSeal>>,
    pub further_leaves: BTreeMap<SensorId, Vec<Excerpt>>,
    pub records: LoggedRecords,
    /// Those with the policy's quorum, ascending.
    pub heads: Vec<TreeHead>,
}

pub(super) struct LoggedSeal {
    pub index: u64,
    pub cosigned_ms: u64,
    seal: OpenedSeal,
}

/// The entries of each record id, with their cosigned times.
#[derive(Clone, Default)]
pub(super) struct LoggedRecords(HashMap<Hash, Vec<(RecordEntry, u64)>>);

impl LoggedRecords {
    pub fn insert_entry(&mut self, entry: RecordEntry, cosigned_ms: u64) {
        (self.0.entry(entry.id).or_default()).push((entry, cosigned_ms));
    }

    /// Returns `None` if no entry describes `record`.
    pub fn find_cosigned_ms(&self, record: &Record) -> Option<u64> {
        let entries = self.0.get(&record.id())?.iter();
        let matching = entries.filter(|(entry, _)| entry.describes(record));
        matching.map(|(_, cosigned_ms)| *cosigned_ms).min()
    }
}

/// The roots of the largest complete subtrees of a growing tree, from the left.
#[derive(Default)]
struct SubtreeStack {
    size: u64,
    roots: Vec<Hash>,
}

fn hash_node(left: Hash, right: Hash) -> Hash {
    MerkleTree::from_leaf_hashes(vec![left, right]).root()
}

impl SubtreeStack {
    fn push_subtree(&mut self, level: u8, mut root: Hash) -> Result<()> {
        let size = self.size;
        ensure!(
            level < 63 && size.is_multiple_of(1 << level) && size + (1 << level) < 1 << 63,
            "a subtree of level {level} cannot follow {size} entries"
        );
        let merged_count = (size >> level).trailing_ones() as usize;
        for left in self.roots.drain(self.roots.len() - merged_count..).rev() {
            root = hash_node(left, root);
        }
        self.roots.push(root);
        self.size += 1 << level;
        Ok(())
    }

    fn check_head(&self, head: &TreeHead) -> Result<()> {
        let root = (self.roots.iter().copied().rev()).reduce(|right, left| hash_node(left, right));
        ensure!(
            head.size == self.size && Some(head.root) == root,
            "the tree head of size {} does not match the {} entries before it",
            head.size,
            self.size
        );
        Ok(())
    }
}

fn check_opening(seal: &OpenedSeal, fingerprint: &RootFingerprint) -> Result<()> {
    ensure!(
        seal.entry.commitment == SealEntry::compute_commitment(&seal.salt, &seal.digest),
        "the salt and the digest of a seal do not give its commitment"
    );
    for excerpt in &seal.further_leaves {
        LeafRef::parse(&excerpt.leaf)?;
        ensure!(
            excerpt.statement.digest(fingerprint) == seal.digest,
            "a further leaf is not of its seal"
        );
    }
    Ok(())
}

impl LogProof {
    pub fn parse(bytes: &[u8], policy: &Policy, fingerprint: &RootFingerprint) -> Result<Self> {
        let (mut proof, mut stack) = (Self::default(), SubtreeStack::default());
        let (mut items, mut head_times_ms) = (Vec::new(), Vec::new());
        for (number, item) in (1..).zip(decode_log_proof(bytes)?) {
            let add_item = || {
                let (item, index) = (item?, stack.size);
                let entry = match &item {
                    LogProofItem::Subtree { level, root } => {
                        return stack.push_subtree(*level, *root);
                    }
                    LogProofItem::Head(head) => {
                        stack.check_head(head.get_head())?;
                        if let Ok(times) = policy.verify(head) {
                            head_times_ms.push((index, times.existed_by_ms));
                            proof.heads.push(head.get_head().clone());
                        }
                        return Ok(());
                    }
                    LogProofItem::Record(entry) => Entry::Record(entry.clone()),
                    LogProofItem::Seal(seal) => {
                        check_opening(seal, fingerprint)?;
                        Entry::Seal(seal.entry.clone())
                    }
                };
                items.push((index, item));
                stack.push_subtree(0, hash_leaf(&entry.encode()))
            };
            add_item().with_context(|| format!("item {number}"))?;
        }
        let mut least_ms = None;
        for (index, item) in items.into_iter().rev() {
            while let Some((_, time_ms)) = head_times_ms.pop_if(|(size, _)| *size > index) {
                least_ms = Some(time_ms.min(least_ms.unwrap_or(u64::MAX)));
            }
            match (item, least_ms) {
                (LogProofItem::Record(entry), Some(cosigned_ms)) => {
                    proof.records.insert_entry(entry, cosigned_ms);
                }
                (LogProofItem::Seal(seal), Some(cosigned_ms)) => {
                    proof.insert_seal(index, cosigned_ms, seal);
                }
                _ => {}
            }
        }
        Ok(proof)
    }

    fn insert_seal(&mut self, index: u64, cosigned_ms: u64, mut seal: OpenedSeal) {
        for excerpt in std::mem::take(&mut seal.further_leaves) {
            if let Some(sensor) = excerpt.get_sensor() {
                (self.further_leaves.entry(sensor).or_default()).push(excerpt);
            }
        }
        (self.seals.entry(seal.digest).or_default()).push(LoggedSeal {
            index,
            cosigned_ms,
            seal,
        });
    }

    /// Returns the entries that describe the leaf of `excerpt`.
    pub fn list_entries(
        &self,
        excerpt: &Excerpt,
        fingerprint: &RootFingerprint,
    ) -> Vec<&LoggedSeal> {
        let statement = &excerpt.statement;
        let seals = (self.seals.get(&statement.digest(fingerprint)))
            .filter(|_| statement.kind == StatementKind::Seal);
        let describes_leaf = |logged: &&LoggedSeal| {
            let seal = &logged.seal;
            (seal.entry).covers_leaf(&seal.salt, &seal.digest, &excerpt.leaf)
                && has_entry_position(&seal.entry, excerpt)
        };
        Vec::from_iter(seals.into_iter().flatten().filter(describes_leaf))
    }
}

/// Returns whether the leaf of `excerpt` has the position of its sensor among those of `entry`. A seal
/// with two leaves of one sensor would otherwise let its maker choose between them later.
fn has_entry_position(entry: &SealEntry, excerpt: &Excerpt) -> bool {
    let sensors = NumberSet::from_ranges(entry.groups.iter().flat_map(|it| it.sensors.list_runs()));
    let count_below = |end: u64| -> u64 {
        let runs = sensors.list_runs();
        runs.map(|run| {
            (u64::from(*run.end()) + 1)
                .min(end)
                .saturating_sub(u64::from(*run.start()))
        })
        .sum()
    };
    (excerpt.get_sensor())
        .is_some_and(|it| count_below(it.0.into()) == u64::from(excerpt.leaf_index))
        && count_below(u64::MAX) == u64::from(excerpt.statement.leaf_count)
}
