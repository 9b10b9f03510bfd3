//! What the sessions of a cell prove together.

use std::cmp::Reverse;

use pastnet_evidence::{Evaluation, Registry, SlotListing, evaluate_sensor};
use pastnet_follow::{Position, Span, SpanKey};

use super::history::get_position;
use super::session::Session;
use super::testimony_pool::TestimonyPool;
use super::{MAX_PROOF_AGE, Proof};

/// Returns the proof of the `quorum_size` latest of `parts`.
pub fn combine_proofs(parts: impl Iterator<Item = Proof>, quorum_size: usize) -> Option<Proof> {
    let mut parts: Vec<Proof> = parts.collect();
    parts.sort_unstable_by_key(|part| Reverse(part.as_of_ms));
    let as_of_ms = parts.get(quorum_size - 1)?.as_of_ms;
    parts.sort_unstable_by_key(|part| Reverse(part.requested_at));
    let requested_at = parts[quorum_size - 1].requested_at;
    parts.sort_unstable_by_key(|part| Reverse(part.get_expiry()));
    let lease = parts[quorum_size - 1].get_expiry() - (requested_at + MAX_PROOF_AGE);
    Some(Proof {
        requested_at,
        lease,
        as_of_ms,
    })
}

/// Applies the verdict function to the listings of one span. Returns `None` without a quorum.
pub fn evaluate_span(
    registry: &Registry,
    sessions: &[Session],
    pool: &TestimonyPool,
    key: SpanKey,
    start: Position,
) -> Option<(Evaluation, Proof)> {
    let span: Span = start..key.end;
    let parts: Vec<_> = ((0..).zip(sessions))
        .filter_map(|(slot, session)| {
            let listing = session.mirror.get_span(key)?.narrow_listing(key, start)?;
            Some((slot, session.station, session.get_proof()?, listing))
        })
        .collect();
    let listings: Vec<_> = (parts.iter())
        .map(|(slot, station, proof, listing)| SlotListing {
            slot: *slot,
            station: *station,
            as_of_ms: proof.as_of_ms,
            listing,
        })
        .collect();
    let (range, excerpts) = (
        Position::cover_span(key.sensor, &span),
        pool.list_excerpts(key.sensor, &span),
    );
    let mut evaluation = evaluate_sensor(registry, range, &listings, &excerpts);
    let counted = parts
        .iter()
        .filter(|(slot, ..)| !evaluation.undelivered_slots.contains(slot));
    let proof = combine_proofs(
        counted.map(|(_, _, proof, _)| *proof),
        registry.parameters().quorum.size(),
    )?;
    let readings = &evaluation.readings;
    (evaluation.unstable_readings)
        .retain(|unstable| span.contains(&get_position(&readings[unstable.reading_index])));
    // A reading with the index of a closed span has a conflict, whose evidence is not in the pool.
    let mut readings = evaluation
        .readings
        .iter()
        .filter(|reading| span.contains(&get_position(reading)));
    let is_consistent =
        readings.all(|reading| (span.start.index..span.end.index).contains(&reading.index));
    (evaluation.has_quorum && is_consistent).then_some((evaluation, proof))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pastnet_evidence::test_support::{
        CELL, SENSOR, START_MS, TestCell, TestReading, create_listing, encode_leaf,
    };
    use pastnet_evidence::{Hash, SignatureVerifier, UNCERTIFIED, Verdict};
    use pastnet_follow::{
        Mirror, Poll, SignedUpdate, Testimony, Update, compute_digest, decode_message,
        encode_message,
    };
    use pastnet_protocol::StationId;
    use tokio::time::Instant;

    use super::*;

    const KEY: SpanKey = SpanKey {
        sensor: SENSOR,
        end: Position::MAX,
    };

    fn start_session(station: u16) -> (Session, Vec<u8>) {
        let mut session = Session::new(StationId(station));
        let poll = session.start_poll(
            &[(KEY, Position::MIN)].into(),
            None,
            (Instant::now(), Duration::ZERO),
        );
        (session, poll)
    }

    fn answer_poll(
        cell: &TestCell,
        station: u16,
        poll: &[u8],
        listed: &[TestReading],
        record_ids: Vec<Hash>,
    ) -> Vec<u8> {
        let mut mirror = Mirror::default();
        (mirror.apply_span_changes(&decode_message::<Poll>(poll).unwrap().spans)).unwrap();
        let listings = mirror.replace_listings(|_, _| Some(create_listing(listed, &[])));
        let update = encode_message(&Update {
            as_of_ms: START_MS,
            record_ids,
            listings,
            ..Update::default()
        });
        let digest = compute_digest(&cell.registry.fingerprint(), CELL, poll, &update);
        let signature = cell.signers[usize::from(station)].sign(&digest);
        SignedUpdate { update, signature }.encode()
    }

    /// Returns the verdicts when each slot lists its readings and records, and `signer_count` testify to reading 0.
    fn compute_verdicts(
        slots: &[(&[TestReading], &[Hash])],
        signer_count: u16,
    ) -> Option<Vec<Verdict>> {
        let (cell, mut verifier, mut pool) = (
            TestCell::new(1),
            SignatureVerifier::default(),
            TestimonyPool::default(),
        );
        let readings = [TestReading::new(0)];
        for station in 0..signer_count {
            let leaves = vec![encode_leaf(SENSOR, &readings)];
            let tree =
                pastnet_evidence::MerkleTree::from_leaf_hashes(vec![pastnet_evidence::hash_leaf(
                    &leaves[0],
                )]);
            let statement = pastnet_evidence::Statement::from_tree(
                pastnet_evidence::StatementKind::Testimony,
                CELL,
                &tree,
            );
            let signature = cell.signers[usize::from(station)]
                .sign(&statement.digest(&cell.registry.fingerprint()));
            pool.add_testimony(
                &cell.registry,
                &mut verifier,
                CELL,
                Testimony { signature, leaves },
            );
        }
        let sessions: Vec<Session> = ((0..).zip(slots))
            .map(|(station, (listed, record_ids))| {
                let (mut session, poll) = start_session(station);
                let response = answer_poll(&cell, station, &poll, listed, record_ids.to_vec());
                (session.handle_update(&cell.registry, &mut verifier, CELL, &response)).unwrap();
                session
            })
            .collect();
        let (evaluation, _) = evaluate_span(&cell.registry, &sessions, &pool, KEY, Position::MIN)?;
        Some(
            evaluation
                .readings
                .iter()
                .map(|reading| reading.verdict)
                .collect(),
        )
    }

    #[test]
    fn a_certificate_counts_once_q_slots_list_it_and_their_testimony_and_records_have_arrived() {
        let readings = [
            [TestReading::new(0)],
            [TestReading::new(0).with_received_s(UNCERTIFIED)],
        ];
        let [certified, uncertified] = readings.each_ref().map(|listed| (&listed[..], &[][..]));
        let (empty, with_unknown_record) = ((&[][..], &[][..]), (certified.0, &[[7; 32]][..]));
        let with_fifth_slot = |slot| [certified, certified, certified, certified, slot];
        assert_eq!(
            compute_verdicts(&with_fifth_slot(certified), 5),
            Some(vec![Verdict::Verified])
        );
        assert_eq!(
            compute_verdicts(&with_fifth_slot(uncertified), 5),
            Some(vec![Verdict::AwaitingWitnesses])
        );
        assert_eq!(compute_verdicts(&with_fifth_slot(certified), 4), None);
        assert_eq!(
            compute_verdicts(&with_fifth_slot(with_unknown_record), 5),
            None
        );
        assert_eq!(compute_verdicts(&[certified; 4], 5), None);
        assert_eq!(
            compute_verdicts(&[empty, empty, empty, empty, uncertified], 0),
            Some(vec![Verdict::AwaitingWitnesses])
        );
    }

    #[test]
    fn an_update_for_another_nonce_or_from_another_station_is_rejected() {
        let (cell, mut verifier) = (TestCell::new(1), SignatureVerifier::default());
        for (is_replayed, signer, is_accepted) in
            [(false, 0, true), (true, 0, false), (false, 1, false)]
        {
            let ((mut session, poll), (_, earlier_poll)) = (start_session(0), start_session(0));
            let response = answer_poll(
                &cell,
                signer,
                if is_replayed { &earlier_poll } else { &poll },
                &[],
                Vec::new(),
            );
            let result = session.handle_update(&cell.registry, &mut verifier, CELL, &response);
            assert_eq!(
                (result.is_ok(), session.get_proof().is_some()),
                (is_accepted, is_accepted)
            );
        }
    }
}
