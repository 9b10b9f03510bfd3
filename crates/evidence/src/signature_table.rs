//! A compact encoding of many signatures, which exhibits and the archive's packs share.
//!
//! The signatures of one station and epoch share the epoch's part of the key proof, and the audit
//! paths of their period keys follow from each other. `docs/spec/exhibit-format.md` specifies the bytes.

use std::collections::BTreeMap;

use pastnet_protocol::StationId;
use pastnet_protocol::bytes::ByteReader;

use crate::merkle::{hash_node, merge_paths};
use crate::signature::{TREE_HEIGHT, TREE_WIDTH, compute_key_root, hash_key_leaf};
use crate::{Error, Hash, KEY_PROOF_BYTES, Result, Signature, push_varint};

/// The length of the period key and its audit path.
const PERIOD_PART_BYTES: usize = (1 + TREE_HEIGHT) * size_of::<Hash>();
const EPOCH_PART_BYTES: usize = KEY_PROOF_BYTES - PERIOD_PART_BYTES;

/// The period keys of one station and epoch that have a signature in a table.
#[derive(Debug)]
struct Group {
    station: StationId,
    epoch_part: [u8; EPOCH_PART_BYTES],
    /// Each key with its index in the epoch, ascending.
    keys: Vec<(u16, Hash)>,
    /// Each pair of sibling nodes on the keys' audit paths, with the number of its parent, descending.
    /// The root has the number 1, and the children of `n` have `2n` and `2n + 1`.
    siblings: Vec<(u16, [Hash; 2])>,
}

#[derive(Debug)]
struct Entry {
    period: u32,
    group_index: u32,
    bytes: [u8; 64],
}

/// Decoded signatures, numbered from 0. It takes at most about twice the memory of its encoding.
#[derive(Debug, Default)]
pub struct SignatureTable {
    groups: Vec<Group>,
    entries: Vec<Entry>,
}

fn get_period_part(signature: &Signature) -> &[Hash] {
    signature.key_proof[..PERIOD_PART_BYTES].as_chunks().0
}

/// Appends the group of `members`, which have one epoch part and period root, and ascend by period.
fn encode_group(members: &[&Signature], output: &mut Vec<u8>) {
    push_varint(output, members[0].station.0.into());
    push_varint(output, (members[0].period / TREE_WIDTH).into());
    output.extend_from_slice(&members[0].key_proof[PERIOD_PART_BYTES..]);
    push_varint(output, members.len() as u64);
    let (mut paths, mut end_index) = (Vec::new(), 0);
    for signature in members {
        let (index, part) = (signature.period % TREE_WIDTH, get_period_part(signature));
        push_varint(output, (index + 1 - end_index).into());
        if index >= end_index {
            output.extend_from_slice(&part[0]);
            paths.push((index, &part[1..]));
        }
        output.extend_from_slice(&signature.bytes);
        end_index = index + 1;
    }
    output.extend_from_slice(merge_paths(TREE_WIDTH, paths).as_flattened());
}

impl SignatureTable {
    /// Returns the encoding of `signatures`, and the number that each has in it. They need not be valid,
    /// but their key proofs must have [`KEY_PROOF_BYTES`].
    pub fn encode(signatures: &[&Signature]) -> Result<(Vec<u8>, Vec<usize>)> {
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (index, signature) in signatures.iter().enumerate() {
            if signature.key_proof.len() != KEY_PROOF_BYTES {
                return Err(Error::InvalidSignature(signature.station));
            }
            let key = (
                signature.period / TREE_WIDTH,
                signature.station,
                compute_key_root(signature.period, get_period_part(signature)),
                &signature.key_proof[PERIOD_PART_BYTES..],
            );
            groups.entry(key).or_default().push(index);
        }
        let (mut output, mut order) = (Vec::new(), Vec::new());
        for mut indices in groups.into_values() {
            indices.sort_by_key(|index| signatures[*index].period);
            let members = Vec::from_iter(indices.iter().map(|index| signatures[*index]));
            encode_group(&members, &mut output);
            order.extend(indices);
        }
        order.sort_by_key(|index| signatures[*index].period);
        let mut numbers = vec![0; signatures.len()];
        for (number, index) in order.into_iter().enumerate() {
            numbers[index] = number;
        }
        Ok((output, numbers))
    }

    /// Adds the signatures that `bytes` encode, with the numbers from [`Self::len`] on.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let (mut reader, first_number) = (ByteReader::new(bytes), self.entries.len());
        while !reader.is_empty() {
            if self.read_group(&mut reader).is_none() {
                self.entries.truncate(first_number);
                let offset = bytes.len() - reader.remaining().len();
                let cause = format!("the group before offset {offset} is truncated or invalid");
                return Err(Error::malformed("signature table", cause));
            }
        }
        self.entries[first_number..].sort_by_key(|entry| entry.period);
        Ok(())
    }

    fn read_group(&mut self, reader: &mut ByteReader<'_>) -> Option<()> {
        let station = StationId(reader.read_varint().ok()?);
        let first_period = reader.read_varint::<u32>().ok()?.checked_mul(TREE_WIDTH)?;
        let epoch_part = reader.read_array().ok()?;
        let (mut keys, mut level, mut end_index) = (Vec::new(), Vec::new(), 0_u16);
        for _ in 0..reader.read_varint::<u64>().ok()? {
            let step = reader.read_varint().ok()?;
            end_index = end_index.checked_add(step)?;
            let index = (end_index.checked_sub(1)).filter(|it| u32::from(*it) < TREE_WIDTH)?;
            let period = first_period + u32::from(index);
            if step > 0 {
                let key = reader.read_array().ok()?;
                keys.push((index, key));
                level.push((TREE_WIDTH as u16 + index, hash_key_leaf(period, &key)));
            }
            self.entries.push(Entry {
                period,
                group_index: self.groups.len().try_into().ok()?,
                bytes: reader.read_array().ok()?,
            });
        }
        keys.first()?;
        let mut siblings = Vec::new();
        for _ in 0..TREE_HEIGHT {
            let mut pairs = Vec::new();
            for known in level.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
                let pair = match *known {
                    [(_, left), (_, right)] => [left, right],
                    [(number, left)] if number & 1 == 0 => [left, reader.read_array().ok()?],
                    _ => [reader.read_array().ok()?, known[0].1],
                };
                pairs.push((known[0].0 / 2, pair));
            }
            let hash_pair =
                |(number, [left, right]): &(u16, [Hash; 2])| (*number, hash_node(left, right));
            level = pairs.iter().map(hash_pair).collect();
            siblings.extend(pairs.into_iter().rev());
        }
        keys.shrink_to_fit();
        siblings.shrink_to_fit();
        self.groups.push(Group {
            station,
            epoch_part,
            keys,
            siblings,
        });
        Some(())
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the signature with `number`, unverified.
    pub fn get_signature(&self, number: usize) -> Option<Signature> {
        let entry = self.entries.get(number)?;
        let (group, index) = (
            &self.groups[entry.group_index as usize],
            (entry.period % TREE_WIDTH) as u16,
        );
        let mut key_proof = Vec::with_capacity(KEY_PROOF_BYTES);
        let key_index = group.keys.binary_search_by_key(&index, |key| key.0).ok()?;
        key_proof.extend_from_slice(&group.keys[key_index].1);
        for height in 0..TREE_HEIGHT {
            let node = (TREE_WIDTH as u16 + index) >> height;
            let pair_index = (group.siblings).binary_search_by(|pair| (node / 2).cmp(&pair.0));
            let pair = &group.siblings[pair_index.ok()?].1;
            key_proof.extend_from_slice(&pair[usize::from((node ^ 1) & 1)]);
        }
        key_proof.extend_from_slice(&group.epoch_part);
        Some(Signature {
            station: group.station,
            period: entry.period,
            key_proof,
            bytes: entry.bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KEY_PERIOD_MS;
    use crate::test_support::{START_MS, TestCell};

    /// Returns the signatures of `station_count` stations in each of `hours`.
    fn sign_hours(station_count: usize, hours: impl IntoIterator<Item = u64>) -> Vec<Signature> {
        let (mut cell, mut signatures) = (TestCell::new(1), Vec::new());
        for hour in hours {
            cell.evolve_keys(START_MS + (100 + hour) * KEY_PERIOD_MS);
            let digest = [signatures.len() as u8; 32];
            signatures.extend(
                cell.signers[..station_count]
                    .iter()
                    .map(|it| it.sign(&digest)),
            );
        }
        signatures
    }

    /// Returns the length of the encoding.
    fn assert_round_trip(signatures: &[Signature]) -> usize {
        let (bytes, numbers) = SignatureTable::encode(&Vec::from_iter(signatures)).unwrap();
        let mut table = SignatureTable::default();
        for first_number in [0, signatures.len()] {
            table.append(&bytes).unwrap();
            for (signature, number) in signatures.iter().zip(&numbers) {
                assert_eq!(
                    table.get_signature(first_number + number).as_ref(),
                    Some(signature)
                );
            }
        }
        assert_eq!(table.get_signature(2 * signatures.len()), None);
        bytes.len()
    }

    #[test]
    fn hourly_signatures_take_under_100_bytes_each() {
        let signatures = sign_hours(2, 0..720);
        assert!(assert_round_trip(&signatures) < 100 * signatures.len());
    }

    #[test]
    fn sparse_repeated_and_forged_signatures_survive() {
        let mut signatures = sign_hours(3, [0, 0, 1, 5, 5, 300, 511, 512, 1500]);
        for offset in [
            0,
            40,
            PERIOD_PART_BYTES - 1,
            PERIOD_PART_BYTES,
            KEY_PROOF_BYTES - 1,
        ] {
            let mut forged = signatures[7].clone();
            forged.key_proof[offset] ^= 1;
            signatures.push(forged);
        }
        signatures.reverse();
        assert_round_trip(&signatures);
    }

    #[test]
    fn truncated_table_adds_no_signature() {
        let signatures = sign_hours(1, [0, 0, 1]);
        let (bytes, _) = SignatureTable::encode(&Vec::from_iter(&signatures)).unwrap();
        for length in 1..bytes.len() {
            let mut table = SignatureTable::default();
            assert!(table.append(&bytes[..length]).is_err() && table.is_empty());
        }
    }
}
