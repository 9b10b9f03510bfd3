//! The sessions of followers at a production node.

use pastnet_evidence::list_leaf_entries;
use pastnet_evidence::read::{
    ChangeCursor, ChangeKind, ChangeReport, Listing, RangeChanges, Refusal, Request, Response,
    SensorRange, SummaryMirror, SummaryPoll, is_listed_time,
};
use pastnet_protocol::SensorId;

use crate::cell::{CELL, TestCell};
use crate::conflicts::{CONFLICT_COUNT, save_forged_blocks, start_sealed_cell};
use crate::{INTERVAL_MS, start_cell};

const SENSOR: SensorId = SensorId::new(CELL, 0);

/// A session with station 0 for the readings of [`SENSOR`] from `from_ms` on.
#[derive(Default)]
struct Session {
    from_ms: u64,
    session_id: u64,
    next_sequence: u32,
    mirror: SummaryMirror,
}

impl Session {
    fn poll_listing(&mut self, cell: &mut TestCell) -> Result<Listing, Refusal> {
        let range = SensorRange {
            sensor: SENSOR,
            from_ms: self.from_ms,
            to_ms: u64::MAX,
        };
        let ranges = self.mirror.compute_range_changes(&[range]);
        self.mirror.apply_range_changes(CELL, &ranges).unwrap();
        let poll = SummaryPoll {
            cell: CELL,
            session_id: self.session_id,
            sequence: self.next_sequence,
            cursor: None,
            nonce: [0; 16],
            lease_ms: 0,
            ranges,
            pushed_slots: u16::MAX,
            requested_numbers: Vec::new(),
            record_digests: Vec::new(),
        };
        self.next_sequence += 1;
        match cell.send_request(0, &Request::Poll(poll)) {
            Response::Update(update) => drop(self.mirror.apply_update(&update).unwrap()),
            Response::Refused(refusal) => return Err(refusal),
            response => panic!("unexpected {response:?}"),
        }
        let range = &self.mirror.get_ranges()[0];
        Ok(self.mirror.get_listing(range).to_listing())
    }
}

#[test]
fn session_lists_what_a_one_off_summary_does_across_seals() {
    let (mut cell, mut session, mut seal_count) = (start_cell(), Session::default(), 0);
    cell.run_for(INTERVAL_MS);
    for _ in 0..25 {
        cell.run_for(INTERVAL_MS / 5);
        let Response::Summary(summary, _) = cell.request_summary(0, SENSOR) else {
            panic!("station 0 gave no summary");
        };
        let listing = session.poll_listing(&mut cell).unwrap();
        assert_eq!(listing, summary.body.listings[0]);
        seal_count = listing.sealed.len();
    }
    assert!(seal_count >= 2, "{seal_count}");
}

#[test]
fn seal_of_readings_that_a_session_has_listed_needs_no_fetch() {
    let (mut cell, mut session) = (start_cell(), Session::default());
    cell.run_for(INTERVAL_MS + INTERVAL_MS / 2);
    let first_listing = session.poll_listing(&mut cell).unwrap();
    let mut entries = list_leaf_entries(&first_listing.unsealed);
    let (anchor, _) = entries
        .find(|(_, listed_s)| is_listed_time(*listed_s))
        .unwrap();
    session.from_ms = anchor.timestamp_ms;
    let mut listing = first_listing.clone();
    let mut new_session = Session {
        from_ms: session.from_ms,
        session_id: 1,
        ..Session::default()
    };
    let mut new_listing = new_session.poll_listing(&mut cell).unwrap();
    for _ in 0..2 * INTERVAL_MS / 500 {
        if !new_listing.sealed.is_empty() {
            break;
        }
        cell.run_for(500);
        listing = session.poll_listing(&mut cell).unwrap();
        (new_session.next_sequence, new_session.mirror) = (0, SummaryMirror::default());
        new_listing = new_session.poll_listing(&mut cell).unwrap();
    }
    assert_eq!((listing.sealed.len(), new_listing.sealed.len()), (0, 1));
    let (first, listed_s) = list_leaf_entries(&listing.unsealed).next().unwrap();
    assert!(first == anchor && is_listed_time(listed_s));
}

#[test]
fn only_a_ninth_session_or_a_restart_ends_a_session() {
    let mut cell = start_cell();
    cell.run_for(INTERVAL_MS);
    let create_session = |session_id| Session {
        session_id,
        ..Session::default()
    };
    let mut sessions = Vec::from_iter((0..9).map(create_session));
    for index in (0..8).chain(0..9) {
        sessions[index].poll_listing(&mut cell).unwrap();
        cell.request_summary(0, SENSOR);
        cell.run_for(100);
    }
    assert_eq!(
        sessions[0].poll_listing(&mut cell),
        Err(Refusal::UnknownSession)
    );
    assert!(sessions[1].poll_listing(&mut cell).is_ok());
    cell.restart(0);
    cell.run_for(INTERVAL_MS);
    assert_eq!(
        sessions[1].poll_listing(&mut cell),
        Err(Refusal::UnknownSession)
    );
}

/// Returns the first report of a new session, without ranges, with the station at `station_index`.
pub fn poll_changes(
    cell: &mut TestCell,
    station_index: usize,
    cursor: Option<ChangeCursor>,
) -> ChangeReport {
    let poll = SummaryPoll {
        cell: CELL,
        session_id: 0,
        sequence: 0,
        cursor,
        nonce: [0; 16],
        lease_ms: 0,
        ranges: RangeChanges::default(),
        pushed_slots: 0,
        requested_numbers: Vec::new(),
        record_digests: Vec::new(),
    };
    match cell.send_request(station_index, &Request::Poll(poll)) {
        Response::Update(update) => update.report,
        response => panic!("unexpected {response:?}"),
    }
}

#[test]
fn cursor_outlasts_seals_checkpoints_and_restarts() {
    // The longer time has enough seals for a checkpoint.
    for duration_ms in [INTERVAL_MS, 20 * INTERVAL_MS] {
        let (mut cell, honest) = start_sealed_cell();
        let first = poll_changes(&mut cell, honest, None);
        assert!(first.is_reset);
        assert_eq!(
            poll_changes(&mut cell, honest, Some(first.cursor)).changes,
            []
        );
        let polled_ms = cell.now_ms;
        save_forged_blocks(&mut cell, honest, 0..CONFLICT_COUNT);
        for _ in 0..2 {
            cell.run_for(duration_ms);
            cell.restart(honest);
        }
        cell.run_for(INTERVAL_MS);
        let report = poll_changes(&mut cell, honest, Some(first.cursor));
        let is_named = |kind, time_ms| {
            (report.changes.iter()).any(|change| {
                (change.kind, change.range.sensor) == (kind, SENSOR)
                    && change.range.contains(time_ms)
            })
        };
        assert!(!report.is_reset && is_named(ChangeKind::Refuted, polled_ms));
        let mut added_ms = (polled_ms..cell.now_ms - INTERVAL_MS).step_by(100);
        assert!(added_ms.all(|time_ms| is_named(ChangeKind::Added, time_ms)));
        let earlier_ms = (polled_ms - 4 * INTERVAL_MS..polled_ms - INTERVAL_MS).step_by(1000);
        let repeated = earlier_ms.filter(|time_ms| is_named(ChangeKind::Added, *time_ms));
        assert!(repeated.count() <= 2, "{report:?} after {polled_ms}");
    }
}
