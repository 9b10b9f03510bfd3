//! Keeps the signatures of each member's testimony, also for a time after a seal has pruned it.
//!
//! An exhibit can carry that testimony, so the signer's replacement must still list its roots.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_evidence::{Hash, Signature, Statement, StatementKind, hash_leaf};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::FileSystem;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::context::Membership;
use crate::message::{EvidenceId, decode_versioned, encode_versioned};

/// Two key periods of urgent testimony every second and regular testimony every 5 s, in about
/// 900 KB. The statements of logged testimony are kept beyond it.
const MAX_STATEMENTS_PER_SIGNER: usize = 8704;
const FILE_VERSION: u8 = 1;

/// Each list is in ascending order of period.
type GroupsBySigner = BTreeMap<StationId, Vec<StatementGroup>>;

/// The file is the version byte, [`GroupsBySigner`] in postcard encoding, and a hash of both.
fn get_file_name(cell: CellId) -> String {
    format!("cell-{}/statements", cell.0)
}

/// Testimony statements that one signer signed with one key, by root.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct StatementGroup {
    period: u32,
    #[serde(with = "serde_bytes")]
    key_proof: Vec<u8>,
    entries: BTreeMap<Hash, SignedRoot>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SignedRoot {
    leaf_count: u32,
    #[serde(with = "serde_bytes")]
    signature_bytes: [u8; 64],
}

/// Iterates over the statements in `groups`, which `signer` signed for `cell`, whose roots start
/// with `prefix`.
fn expand_groups(
    cell: CellId,
    signer: StationId,
    groups: &[StatementGroup],
    prefix: &[u8],
) -> impl Iterator<Item = (Statement, Signature)> {
    let pad_prefix =
        |byte| -> Hash { std::array::from_fn(|index| *prefix.get(index).unwrap_or(&byte)) };
    let roots = pad_prefix(0)..=pad_prefix(u8::MAX);
    groups.iter().flat_map(move |group| {
        group
            .entries
            .range(roots.clone())
            .map(move |(root, entry)| {
                let statement = Statement {
                    kind: StatementKind::Testimony,
                    cell,
                    leaf_count: entry.leaf_count,
                    root: *root,
                };
                let signature = Signature {
                    station: signer,
                    period: group.period,
                    key_proof: group.key_proof.clone(),
                    bytes: entry.signature_bytes,
                };
                (statement, signature)
            })
    })
}

/// Keeps the latest `MAX_STATEMENTS_PER_SIGNER` entries of the signer's latest two periods up to
/// `current_period` and of any later one, and those whose root `is_logged`.
fn trim_groups(
    groups: &mut Vec<StatementGroup>,
    current_period: u32,
    is_logged: impl Fn(&Hash) -> bool,
) {
    // A signature of a future period does not displace those of earlier periods.
    let latest_period = (groups.last()).map_or(0, |group| group.period.min(current_period));
    let first_period = latest_period.saturating_sub(1);
    let mut kept_count = 0;
    for group in groups.iter_mut().rev() {
        group.entries.retain(|root, _| {
            kept_count += 1;
            (group.period >= first_period && kept_count <= MAX_STATEMENTS_PER_SIGNER)
                || is_logged(root)
        });
    }
    groups.retain(|group| !group.entries.is_empty());
}

/// For each member, the verified statements of all its testimony in the log, and of the rest of its
/// latest two key periods.
pub struct RecentStatements {
    membership: Membership,
    data: Arc<dyn FileSystem>,
    groups: GroupsBySigner,
}

impl RecentStatements {
    /// Loads the statements that the last checkpoint saved. The log holds the later ones.
    pub fn open(data: Arc<dyn FileSystem>, membership: Membership) -> Result<Self> {
        let mut groups = GroupsBySigner::new();
        if let Some(bytes) = data.read_file(&get_file_name(membership.cell))? {
            let saved = (bytes.split_last_chunk())
                .filter(|(encoded, checksum)| hash_leaf(encoded) == **checksum)
                .and_then(|(encoded, _)| decode_versioned(FILE_VERSION, encoded));
            groups = saved.unwrap_or_else(|| {
                // The other members list the same statements.
                tracing::warn!(
                    cell = membership.cell.0,
                    "the statements file is damaged or not of version {FILE_VERSION}; ignoring it"
                );
                GroupsBySigner::new()
            });
        }
        groups.retain(|signer, _| membership.find_slot(*signer).is_some());
        Ok(Self {
            membership,
            data,
            groups,
        })
    }

    /// Drops the expired statements, except those of the testimony `logged_ids`, and writes the
    /// file. Must precede the removal of log files.
    pub fn save(
        &mut self,
        current_period: u32,
        logged_ids: impl Iterator<Item = EvidenceId>,
    ) -> Result<()> {
        let logged: BTreeSet<_> = logged_ids.map(|id| (id.signer, id.root_prefix)).collect();
        for (signer, groups) in &mut self.groups {
            trim_groups(groups, current_period, |root| {
                (root.first_chunk()).is_some_and(|prefix| logged.contains(&(*signer, *prefix)))
            });
        }
        let mut bytes = encode_versioned(FILE_VERSION, &self.groups);
        bytes.extend(hash_leaf(&bytes));
        Ok((self.data).replace_file(&get_file_name(self.membership.cell), &bytes)?)
    }

    /// Iterates over the statements of `signer` whose roots start with `prefix`.
    pub fn list_statements(
        &self,
        signer: StationId,
        prefix: &[u8],
    ) -> impl Iterator<Item = (Statement, Signature)> {
        let groups = self.groups.get(&signer).map_or(&[][..], Vec::as_slice);
        expand_groups(self.membership.cell, signer, groups, prefix)
    }

    pub fn list_ids(&self, signer: StationId) -> impl Iterator<Item = EvidenceId> {
        (self.list_statements(signer, &[]))
            .map(move |entry| EvidenceId::new(signer, &entry.0, None))
    }

    pub fn find_statement(&self, id: &EvidenceId) -> Option<(Statement, Signature)> {
        self.list_statements(id.signer, &id.root_prefix).next()
    }

    /// Keeps the `statement` and `signature` of verified testimony, if the signer holds a slot.
    pub fn insert(&mut self, statement: &Statement, signature: &Signature, is_logged: bool) {
        if self.membership.find_slot(signature.station).is_none() {
            return;
        }
        let groups = self.groups.entry(signature.station).or_default();
        let statement_count: usize = groups.iter().map(|group| group.entries.len()).sum();
        if !is_logged && statement_count >= MAX_STATEMENTS_PER_SIGNER {
            return;
        }

        let key = (signature.period, &signature.key_proof);
        let existing_index =
            (groups.iter()).rposition(|group| (group.period, &group.key_proof) == key);
        let index = existing_index.unwrap_or_else(|| {
            let index = groups.partition_point(|group| group.period <= signature.period);
            let group = StatementGroup {
                period: signature.period,
                key_proof: signature.key_proof.clone(),
                entries: BTreeMap::new(),
            };
            groups.insert(index, group);
            index
        });
        let entry = SignedRoot {
            leaf_count: statement.leaf_count,
            signature_bytes: signature.bytes,
        };
        groups[index].entries.insert(statement.root, entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the roots' numbers that remain of `counts` entries per period from period 10 on.
    fn list_kept_numbers(counts: &[u32], current_period: u32, logged_number: u32) -> Vec<u32> {
        let mut numbers = 0_u32..;
        let mut create_entry = |_| {
            let (number, mut root) = (numbers.next().unwrap(), Hash::default());
            root[..4].copy_from_slice(&number.to_be_bytes());
            let entry = SignedRoot {
                leaf_count: number,
                signature_bytes: [0; 64],
            };
            (root, entry)
        };
        let groups = counts
            .iter()
            .zip(10..)
            .map(|(count, period)| StatementGroup {
                period,
                key_proof: Vec::new(),
                entries: (0..*count).map(&mut create_entry).collect(),
            });
        let mut groups = groups.collect();
        trim_groups(&mut groups, current_period, |root| {
            root.starts_with(&logged_number.to_be_bytes())
        });
        expand_groups(CellId(0), StationId(3), &groups, &[])
            .map(|(statement, _)| statement.leaf_count)
            .collect()
    }

    #[test]
    fn statements_of_earlier_periods_expire_unless_their_testimony_is_logged() {
        assert_eq!(list_kept_numbers(&[3, 1, 1], 12, 1), [1, 3, 4]);
    }

    #[test]
    fn only_a_later_signature_of_a_past_period_expires_statements() {
        assert_eq!(list_kept_numbers(&[1, 1], 500, u32::MAX), [0, 1]);
        assert_eq!(list_kept_numbers(&[1, 1, 1, 1], 12, u32::MAX), [1, 2, 3]);
    }

    #[test]
    fn two_key_periods_of_urgent_testimony_are_retained() {
        let urgent_count = 3_600_000 / crate::Tuning::default().urgent_testimony_interval_ms as u32;
        let count = urgent_count + 3600 / 5;
        let numbers = list_kept_numbers(&[count, count], 11, u32::MAX);
        assert_eq!(numbers.len(), 2 * count as usize);
    }

    #[test]
    fn oldest_statements_are_dropped_at_the_limit_unless_their_testimony_is_logged() {
        let limit = MAX_STATEMENTS_PER_SIGNER as u32;
        let numbers = list_kept_numbers(&[2, limit], 11, 1);
        assert_eq!(numbers, Vec::from_iter(1..limit + 2));
    }
}
