//! Keeps the signatures of each member's testimony, also for a time after a seal has pruned it.
//!
//! An exhibit can carry that testimony, so the signer's replacement must still list its roots. Only testimony
//! that was held whole is kept, since the other leaves of an excerpt's root can have any readings.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::{Hash, Signature, Statement, StatementKind, hash_leaf};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::FileSystem;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Result;
use crate::context::Membership;
use crate::message::EvidenceId;

/// Two key periods of urgent testimony every second and regular testimony every 5 s, in about
/// 900 KB. The statements of logged testimony are kept beyond it.
const MAX_STATEMENTS_PER_SIGNER: usize = 8704;
const FILE_VERSION: u8 = 1;

/// One signer's testimony statements by root, for each key period and key proof.
type Groups = BTreeMap<(u32, ByteBuf), BTreeMap<Hash, SignedRoot>>;

/// The file is the version byte, the [`Groups`] of each signer in postcard encoding, and a hash of both.
fn get_file_name(cell: CellId) -> String {
    format!("cell-{}/statements", cell.0)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SignedRoot {
    leaf_count: u32,
    #[serde(with = "serde_bytes")]
    signature_bytes: [u8; 64],
}

/// Keeps the latest `MAX_STATEMENTS_PER_SIGNER` entries of the signer's latest two periods up to
/// `current_period` and of any later one, and those whose root `is_logged`.
fn trim_groups(groups: &mut Groups, current_period: u32, is_logged: impl Fn(&Hash) -> bool) {
    // A signature of a future period does not displace those of earlier periods.
    let latest_period = (groups.keys().next_back()).map_or(0, |key| key.0.min(current_period));
    let mut kept_count = 0;
    for ((period, _), entries) in groups.iter_mut().rev() {
        let is_recent = *period >= latest_period.saturating_sub(1);
        entries.retain(|root, _| {
            kept_count += 1;
            (is_recent && kept_count <= MAX_STATEMENTS_PER_SIGNER) || is_logged(root)
        });
    }
    groups.retain(|_, entries| !entries.is_empty());
}

/// For each member, the verified statements of its whole testimony in the log, and of the rest of its
/// latest two key periods.
pub struct RecentStatements {
    membership: Membership,
    data: Arc<dyn FileSystem>,
    groups: BTreeMap<StationId, Groups>,
}

impl RecentStatements {
    /// Loads the statements that the last checkpoint saved. The log holds the later ones.
    pub fn open(data: Arc<dyn FileSystem>, membership: Membership) -> Result<Self> {
        let path = get_file_name(membership.cell);
        let saved = data.read_file(&path)?.map(|bytes| {
            let (encoded, checksum) = bytes.split_last_chunk()?;
            decode_versioned(FILE_VERSION, encoded).filter(|_| hash_leaf(encoded) == *checksum)
        });
        if let Some(None) = saved {
            // The other members list the same statements.
            tracing::warn!(
                path,
                "ignoring a file that is damaged or of another version"
            );
        }
        let mut groups: BTreeMap<_, _> = saved.flatten().unwrap_or_default();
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
        // Appending the checksum would copy the buffer, at the peak of a station's memory.
        let mut bytes = encode_versioned(FILE_VERSION, &(&self.groups, Hash::default()));
        let (encoded, checksum) = bytes.split_last_chunk_mut().expect("a hash ends the bytes");
        *checksum = hash_leaf(encoded);
        Ok((self.data).replace_file(&get_file_name(self.membership.cell), &bytes)?)
    }

    /// Iterates over the statements of `signer` whose roots start with `prefix`.
    pub fn list_statements(
        &self,
        signer: StationId,
        prefix: &[u8],
    ) -> impl Iterator<Item = (Statement, Signature)> {
        let pad_prefix = |byte| std::array::from_fn(|index| *prefix.get(index).unwrap_or(&byte));
        let roots: RangeInclusive<Hash> = pad_prefix(0)..=pad_prefix(u8::MAX);
        let groups = self.groups.get(&signer).into_iter().flatten();
        groups.flat_map(move |((period, key_proof), entries)| {
            entries.range(roots.clone()).map(move |(root, entry)| {
                let statement = Statement {
                    kind: StatementKind::Testimony,
                    cell: self.membership.cell,
                    leaf_count: entry.leaf_count,
                    root: *root,
                };
                let signature = Signature {
                    station: signer,
                    period: *period,
                    key_proof: key_proof.to_vec(),
                    bytes: entry.signature_bytes,
                };
                (statement, signature)
            })
        })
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
        let statement_count: usize = groups.values().map(BTreeMap::len).sum();
        if is_logged || statement_count < MAX_STATEMENTS_PER_SIGNER {
            let entry = SignedRoot {
                leaf_count: statement.leaf_count,
                signature_bytes: signature.bytes,
            };
            let key = (signature.period, signature.key_proof.clone().into());
            groups.entry(key).or_default().insert(statement.root, entry);
        }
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
        let groups = counts.iter().zip(10..).map(|(count, period)| {
            (
                (period, ByteBuf::new()),
                (0..*count).map(&mut create_entry).collect(),
            )
        });
        let mut groups = groups.collect();
        trim_groups(&mut groups, current_period, |root| {
            root.starts_with(&logged_number.to_be_bytes())
        });
        let entries = groups.values().flat_map(BTreeMap::values);
        entries.map(|entry| entry.leaf_count).collect()
    }

    #[test]
    fn groups_have_the_encoding_of_version_1() {
        // A list of one group: its period, its key proof, and a map with one root.
        let bytes = [&[1, 1, 7, 2, 8, 9, 1][..], &[3; 32], &[5, 64], &[4; 64]].concat();
        let groups: Groups = decode_versioned(FILE_VERSION, &bytes).unwrap();
        assert_eq!(groups[&(7, vec![8, 9].into())][&[3; 32]].leaf_count, 5);
        assert_eq!(encode_versioned(FILE_VERSION, &groups), bytes);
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
