//! The sessions of followers at a production node.

use pastnet_evidence::read::{
    Listing, Refusal, Request, Response, SensorRange, SummaryMirror, SummaryPoll,
};
use pastnet_protocol::SensorId;

use crate::cell::{CELL, TestCell};
use crate::{INTERVAL_MS, start_cell};

const SENSOR: SensorId = SensorId::new(CELL, 0);

/// A session with station 0 for all readings of [`SENSOR`].
#[derive(Default)]
struct Session {
    session_id: u64,
    next_sequence: u32,
    mirror: SummaryMirror,
}

impl Session {
    fn poll_listing(&mut self, cell: &mut TestCell) -> Result<Listing, Refusal> {
        let range = SensorRange {
            sensor: SENSOR,
            from_ms: 0,
            to_ms: u64::MAX,
        };
        let ranges = self.mirror.compute_range_changes(&[range]);
        self.mirror.apply_range_changes(CELL, &ranges).unwrap();
        let poll = SummaryPoll {
            cell: CELL,
            session_id: self.session_id,
            sequence: self.next_sequence,
            nonce: [0; 16],
            lease_ms: 0,
            ranges,
            pushed_slots: u16::MAX,
            requested_numbers: Vec::new(),
        };
        self.next_sequence += 1;
        match cell.send_request(0, &Request::Poll(poll)) {
            Response::Update(update) => drop(self.mirror.apply_update(&update).unwrap()),
            Response::Refused(refusal) => return Err(refusal),
            response => panic!("unexpected {response:?}"),
        }
        Ok(self.mirror.get_ranges()[0].get_listing().clone())
    }
}

#[test]
fn session_lists_what_a_one_off_summary_does_across_seals() {
    let (mut cell, mut session, mut seal_count) = (start_cell(), Session::default(), 0);
    cell.run_for(INTERVAL_MS);
    for _ in 0..25 {
        cell.run_for(INTERVAL_MS / 5);
        let Response::Summary(summary) = cell.request_summary(0, SENSOR) else {
            panic!("station 0 gave no summary");
        };
        let listing = session.poll_listing(&mut cell).unwrap();
        assert_eq!(listing, summary.body.listings[0]);
        seal_count = listing.sealed.len();
    }
    assert!(seal_count >= 2, "{seal_count}");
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
