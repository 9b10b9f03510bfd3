//! Keeps the signatures of the summaries in exhibits and archives, so that the replacement of a signer lists them on any machine.

use std::collections::HashSet;
use std::io;

use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::read::{
    MAX_KEPT_SUMMARIES, MAX_REQUESTED_SUMMARIES, Refusal, Response, SummarySignatures,
    is_period_exposed,
};
use pastnet_evidence::{Registry, SignatureVerifier};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::FileSystem;

const DIRECTORY: &str = "summaries";
const VERSION: u8 = 1;

fn get_file_name(cell: CellId, signer: StationId) -> String {
    format!("{DIRECTORY}/{}.{}", cell.0, signer.0)
}

/// Returns the kept signatures of `signer`. A damaged file has none, and the other members have copies.
pub fn load_summaries(
    data: &dyn FileSystem,
    cell: CellId,
    signer: StationId,
) -> Vec<SummarySignatures> {
    let bytes = data.read_file(&get_file_name(cell, signer)).ok().flatten();
    (bytes.and_then(|bytes| decode_versioned(VERSION, &bytes))).unwrap_or_default()
}

/// Removes the files of the signers that have lost their slots.
fn remove_retired_signers(data: &dyn FileSystem, registry: &Registry) -> io::Result<()> {
    let find_slot = |name: &str| {
        let (cell, signer) = name.split_once('.')?;
        registry.get_slot(CellId(cell.parse().ok()?), StationId(signer.parse().ok()?))
    };
    let names = data.list(DIRECTORY)?.into_iter();
    (names.filter(|name| find_slot(name).is_none()))
        .try_for_each(|name| data.remove(&format!("{DIRECTORY}/{name}")))
}

/// Durably stores `signatures` at the member `station`, and drops those whose keys the signer has erased.
pub fn keep_summaries(
    data: &dyn FileSystem,
    registry: &Registry,
    station: StationId,
    mut signatures: SummarySignatures,
) -> Response {
    let (cell, signer) = (signatures.cell, signatures.station);
    let refuse = |reason: &str| Response::Refused(Refusal::Invalid(reason.to_owned()));
    if registry.get_slot(cell, station).is_none() {
        return Response::Refused(Refusal::NotMember);
    }
    // The final list of a revoked station may have been given.
    if registry.get_slot(cell, signer).is_none() || registry.is_station_revoked(signer) {
        return refuse("the signer is being replaced, or holds no slot");
    }
    let mut groups = load_summaries(data, cell, signer);
    let latest_period = (groups.iter().map(|it| it.period)).fold(signatures.period, u32::max);
    groups.retain(|group| is_period_exposed(group.period, latest_period));
    let kept = HashSet::<_>::from_iter(groups.iter().flat_map(|group| &group.entries));
    signatures.entries.retain(|entry| !kept.contains(entry));
    let new_count = signatures.entries.len();
    if new_count == 0 || !is_period_exposed(signatures.period, latest_period) {
        return Response::Stored;
    }
    let has_same_use = |group: &SummarySignatures| group.signature_use == signatures.signature_use;
    let own_groups = groups.iter().filter(|group| has_same_use(group));
    let kept_count: usize = own_groups.map(|group| group.entries.len()).sum();
    if new_count > MAX_REQUESTED_SUMMARIES || kept_count + new_count > MAX_KEPT_SUMMARIES {
        return Response::Refused(Refusal::Overloaded);
    }
    let mut verifier = SignatureVerifier::default();
    if signatures.list_signatures().any(|(item, signature)| {
        let digest = item.compute_digest(&registry.fingerprint());
        verifier.verify(registry, &digest, &signature).is_err()
    }) {
        return refuse("a signature is invalid");
    }
    match groups
        .iter_mut()
        .find(|it| has_same_use(it) && it.key_proof == signatures.key_proof)
    {
        Some(group) => group.entries.extend(signatures.entries),
        None => groups.push(signatures),
    }
    let bytes = encode_versioned(VERSION, &groups);
    match remove_retired_signers(data, registry)
        .and_then(|()| data.replace_file(&get_file_name(cell, signer), &bytes))
    {
        Ok(()) => Response::Stored,
        Err(error) => refuse(&format!("cannot store the signatures: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use pastnet_evidence::read::{SignatureUse, SignedItem};
    use pastnet_evidence::test_support::{CELL, START_MS, TestCell};
    use pastnet_evidence::{KEY_PERIOD_MS, RecordBody, Revocation, SigningHistory, hash_leaf};
    use pastnet_storage::MemoryFileSystem;

    use super::*;

    const MEMBER: StationId = StationId(6);

    fn sign_digests(
        cell: &TestCell,
        signer: usize,
        numbers: Range<usize>,
    ) -> Vec<SummarySignatures> {
        let digests = numbers.map(|number| hash_leaf(&number.to_be_bytes()));
        let signed = Vec::from_iter(
            digests.map(|it| (SignedItem::Summary(it), cell.signers[signer].sign(&it))),
        );
        SummarySignatures::group_signatures(CELL, SignatureUse::Exhibit, signed)
    }

    fn is_stored(data: &MemoryFileSystem, cell: &TestCell, groups: Vec<SummarySignatures>) -> bool {
        (groups.into_iter())
            .all(|it| keep_summaries(data, &cell.registry, MEMBER, it) == Response::Stored)
    }

    fn count_kept(data: &MemoryFileSystem) -> usize {
        let groups = load_summaries(data, CELL, StationId(0));
        groups.iter().map(|group| group.entries.len()).sum()
    }

    #[test]
    fn quota_of_a_signer_is_freed_by_its_later_keys() {
        let (mut cell, data) = (TestCell::new(1), MemoryFileSystem::new(0));
        assert!(is_stored(
            &data,
            &cell,
            sign_digests(&cell, 0, 0..MAX_KEPT_SUMMARIES)
        ));
        assert!(is_stored(&data, &cell, sign_digests(&cell, 0, 0..3)));
        assert!(is_stored(&data, &cell, sign_digests(&cell, 1, 0..3)));
        cell.evolve_keys(START_MS + KEY_PERIOD_MS);
        assert!(!is_stored(&data, &cell, sign_digests(&cell, 0, 0..3)));
        assert_eq!(count_kept(&data), MAX_KEPT_SUMMARIES);
        cell.evolve_keys(START_MS + 2 * KEY_PERIOD_MS);
        assert!(is_stored(&data, &cell, sign_digests(&cell, 0, 0..3)));
        assert_eq!(count_kept(&data), 3);
    }

    #[test]
    fn full_quota_of_the_archive_displaces_no_exhibit_and_a_replacement_lists_both() {
        let (cell, data) = (TestCell::new(1), MemoryFileSystem::new(0));
        let sign_archived = |numbers| {
            let mut groups = sign_digests(&cell, 0, numbers);
            (groups.iter_mut()).for_each(|group| group.signature_use = SignatureUse::Archive);
            groups
        };
        let (full, further) = (
            0..MAX_KEPT_SUMMARIES,
            MAX_KEPT_SUMMARIES..MAX_KEPT_SUMMARIES + 3,
        );
        assert!(is_stored(&data, &cell, sign_archived(full)));
        assert!(!is_stored(&data, &cell, sign_archived(further.clone())));
        assert!(is_stored(
            &data,
            &cell,
            sign_digests(&cell, 0, further.clone())
        ));
        let (mut history, signer) = (SigningHistory::default(), StationId(0));
        let groups = load_summaries(&data, CELL, signer);
        history.add_kept_summaries(&cell.registry, (CELL, signer), &groups);
        assert_eq!(history.count_roots(), further.end);
    }

    /// An expected failure: all readers share one quota.
    #[test]
    #[should_panic(expected = "are not kept")]
    fn signatures_of_an_exhibit_are_kept_after_another_reader_has_filled_the_quota() {
        let (cell, data) = (TestCell::new(1), MemoryFileSystem::new(0));
        let count = MAX_KEPT_SUMMARIES;
        assert!(is_stored(&data, &cell, sign_digests(&cell, 0, 0..count)));
        let groups = sign_digests(&cell, 0, count..count + 1);
        assert!(
            is_stored(&data, &cell, groups),
            "the exhibit's signatures are not kept"
        );
    }

    #[test]
    fn invalid_signature_and_revoked_signer_are_refused() {
        let (mut cell, data) = (TestCell::new(1), MemoryFileSystem::new(0));
        assert!(is_stored(&data, &cell, sign_digests(&cell, 0, 0..1)));
        let mut forged = sign_digests(&cell, 0, 1..3);
        forged[0].entries[1].0 = SignedItem::Summary([0; 32]);
        assert!(!is_stored(&data, &cell, forged));
        let key = cell
            .registry
            .get_station(StationId(0))
            .unwrap()
            .transport_key;
        cell.add_root_record(RecordBody::Revocation(Revocation {
            key,
            ..Revocation::default()
        }));
        assert!(!is_stored(&data, &cell, sign_digests(&cell, 0, 1..3)));
        assert_eq!(count_kept(&data), 1);

        cell.replace_station(0, 7, START_MS, &[]);
        assert!(is_stored(&data, &cell, sign_digests(&cell, 1, 0..1)));
        assert_eq!(count_kept(&data), 0);
    }
}
