//! Cells and stations that start with a wrong clock, or after a long outage.

use pastnet_evidence::read::{Refusal, Request, Response};
use pastnet_evidence::{Parameters, RecordKey, TimeConfirmation, get_key_period};
use pastnet_notary::{StationLogic, Status};
use pastnet_protocol::{SensorId, StationId};
use pastnet_storage::key_files::write_confirmed_time;

use crate::cell::{CELL, STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, start_cell};

const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 86_400_000;

fn restart_stations(cell: &mut TestCell, station_count: usize, clock_offset_ms: i64) {
    for index in 0..station_count {
        cell.stations[index].clock_offset_ms = clock_offset_ms;
        cell.restart(index);
    }
    cell.deliver_outputs();
}

fn get_status(cell: &TestCell, index: usize) -> Status {
    let node = cell.stations[index].node.as_ref().unwrap();
    node.get_status(cell.read_clock(index))
}

fn count_awaiting_stations(cell: &TestCell) -> usize {
    let is_awaiting = |index: &usize| get_status(cell, *index).awaits_time_confirmation;
    (0..STATION_COUNT).filter(is_awaiting).count()
}

fn send_confirmation(cell: &mut TestCell, index: usize, key: &RecordKey, time_ms: u64) -> Response {
    let fingerprint = cell.provisioned.registry.fingerprint();
    let confirmation = TimeConfirmation::sign(key, &fingerprint, StationId(index as u16), time_ms);
    cell.send_request(index, &Request::ConfirmTime(confirmation))
}

#[track_caller]
fn assert_certifying(cell: &mut TestCell) {
    let (acked_count, status) = (cell.acked_count, cell.get_status(0));
    cell.run_for(40_000);
    assert!(cell.acked_count >= acked_count + 60);
    assert!(cell.get_status(0).certified_readings >= status.certified_readings + 60);
}

#[test]
fn cell_with_an_implausible_clock_only_stores_frames_until_it_is_corrected() {
    for offset_ms in [365 * DAY_MS, 8 * DAY_MS, -DAY_MS] {
        let mut cell = start_cell();
        cell.run_for(5000);
        let key_period = get_status(&cell, 0).key_period;
        restart_stations(&mut cell, STATION_COUNT, offset_ms);
        let acked_count = cell.acked_count;
        cell.run_for(20_000);
        let status = get_status(&cell, 0);
        assert_eq!(count_awaiting_stations(&cell), STATION_COUNT);
        assert_eq!(
            (cell.acked_count, status.key_period),
            (acked_count, key_period)
        );
        assert!(status.slots[0].stored_blocks > 0 && status.slots[0].vouched_readings == 0);
        assert_eq!(
            cell.request_summary(0, SensorId::new(CELL, 0)),
            Response::Refused(Refusal::ClockUnconfirmed)
        );
        restart_stations(&mut cell, STATION_COUNT, 0);
        assert_certifying(&mut cell);
    }
}

#[test]
fn running_cell_does_not_follow_a_jump_of_all_clocks() {
    let mut cell = start_cell();
    cell.run_for(5000);
    for offset_ms in [365 * DAY_MS, 0] {
        (cell.stations.iter_mut()).for_each(|station| station.clock_offset_ms = offset_ms);
        cell.run_for(10_000);
        assert_eq!(get_status(&cell, 0).key_period, get_key_period(cell.now_ms));
    }
    assert_certifying(&mut cell);
}

#[test]
fn cell_that_was_days_ahead_signs_again_once_the_corrected_time_is_confirmed() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    restart_stations(&mut cell, STATION_COUNT, 6 * DAY_MS);
    cell.run_for(5000);
    assert_eq!(count_awaiting_stations(&cell), 0);
    restart_stations(&mut cell, STATION_COUNT, 0);
    assert_eq!(count_awaiting_stations(&cell), STATION_COUNT);
    for station in &cell.stations {
        write_confirmed_time(&station.keys, cell.now_ms).unwrap();
    }
    cell.is_sampling = true;
    assert_certifying(&mut cell);
}

#[test]
fn long_outage_needs_a_current_confirmation_by_an_operator_at_more_than_k_stations() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    restart_stations(&mut cell, STATION_COUNT, 30 * DAY_MS);
    let (operator_key, time_ms) = (
        cell.provisioned.operator_key.clone(),
        cell.read_clock(0).wall_ms,
    );
    for (key, time_ms) in [
        (&RecordKey::from_seed(&[9; 32]), time_ms),
        (&operator_key, cell.now_ms),
    ] {
        let response = send_confirmation(&mut cell, 0, key, time_ms);
        assert!(matches!(response, Response::Refused(Refusal::Invalid(_))));
    }
    write_confirmed_time(&cell.stations[6].keys, cell.now_ms).unwrap();
    for (index, awaiting_count) in [(0, 6), (1, 5), (2, 0)] {
        let response = send_confirmation(&mut cell, index, &operator_key, time_ms);
        assert_eq!(response, Response::Stored);
        cell.run_for(5000);
        assert_eq!(count_awaiting_stations(&cell), awaiting_count);
    }
    assert_eq!(get_status(&cell, 6).key_period, get_key_period(time_ms));
}

#[test]
fn only_the_station_with_the_wrong_clock_is_blamed_for_a_lost_quorum() {
    let mut cell = start_cell();
    restart_stations(&mut cell, 1, 60_000);
    (5..STATION_COUNT).for_each(|index| cell.stations[index].node = None);
    cell.run_for(40_000);
    for index in 0..5 {
        let status = cell.get_status(index);
        assert_eq!(
            (status.is_clock_confirmed, status.is_clock_refuted),
            (false, index == 0)
        );
    }
}

#[test]
fn local_confirmation_does_not_apply_to_a_later_step_back() {
    for first_offset_ms in [0, 30 * DAY_MS] {
        let mut cell = start_cell();
        cell.is_sampling = false;
        for station in &cell.stations {
            write_confirmed_time(&station.keys, cell.now_ms + first_offset_ms as u64).unwrap();
        }
        for (offset_min, awaiting_count) in [(0, 0), (180, 0), (0, STATION_COUNT)] {
            let offset_ms = first_offset_ms + offset_min * MINUTE_MS;
            restart_stations(&mut cell, STATION_COUNT, offset_ms);
            cell.run_for(5000);
            assert_eq!(count_awaiting_stations(&cell), awaiting_count);
        }
    }
}

#[test]
fn steps_back_add_up_to_the_limit_with_and_without_restarts() {
    for is_restarting in [true, false] {
        for offsets_min in [[50, 50, -11], [50, 10, -30]] {
            let mut cell = start_cell();
            cell.is_sampling = false;
            let awaiting_counts = offsets_min.map(|offset_min| {
                for station in &mut cell.stations {
                    station.clock_offset_ms = offset_min * MINUTE_MS;
                }
                if is_restarting {
                    restart_stations(&mut cell, STATION_COUNT, offset_min * MINUTE_MS);
                }
                cell.run_for(5000);
                count_awaiting_stations(&cell)
            });
            assert_eq!(awaiting_counts, [0, 0, STATION_COUNT], "{offsets_min:?}");
        }
    }
}

#[test]
fn running_cell_refuses_a_step_just_over_seven_days_ahead() {
    let mut cell = start_cell();
    cell.run_for(5000);
    (cell.stations.iter_mut()).for_each(|station| station.clock_offset_ms = 7 * DAY_MS + MINUTE_MS);
    cell.run_for(5000);
    assert_eq!(count_awaiting_stations(&cell), STATION_COUNT);
}

#[test]
fn confirmation_for_one_station_is_refused_by_another() {
    let mut cell = start_cell();
    restart_stations(&mut cell, STATION_COUNT, -180 * MINUTE_MS);
    let confirmation = TimeConfirmation::sign(
        &cell.provisioned.operator_key,
        &cell.provisioned.registry.fingerprint(),
        StationId(0),
        cell.read_clock(0).wall_ms,
    );
    let request = Request::ConfirmTime(confirmation);
    let results = [0, 1].map(|index| cell.send_request(index, &request) == Response::Stored);
    assert_eq!(results, [true, false]);
    assert_eq!(count_awaiting_stations(&cell), STATION_COUNT - 1);
}

/// Returns the longest delay until the sealed time of a reading, of which each sensor took one a second from `start_ms`.
fn find_max_delay_s(cell: &TestCell, start_ms: u64) -> u64 {
    let readings = cell.read_segments(0, true);
    assert_eq!(readings.len(), cell.acked_count);
    let get_delay_s = |((_, index), times_s): ((SensorId, u32), Vec<u32>)| {
        u64::from(times_s[0]).saturating_sub(start_ms / 1000 + u64::from(index))
    };
    readings.into_iter().map(get_delay_s).max().unwrap()
}

#[test]
fn readings_that_were_acked_just_before_a_long_power_cut_keep_their_receive_time() {
    let mut cell = TestCell::start(Parameters {
        seal_interval_ms: INTERVAL_MS,
        ..Parameters::default()
    });
    let start_ms = cell.now_ms;
    cell.run_for(4500);
    cell.is_sampling = false;
    assert!(cell.acked_count > cell.get_status(0).certified_readings as usize);
    restart_stations(&mut cell, STATION_COUNT, 180 * MINUTE_MS);
    cell.run_for(4 * INTERVAL_MS);
    assert!(find_max_delay_s(&cell, start_ms) <= 2);
}

#[test]
fn cell_that_was_days_ahead_proves_true_receive_times() {
    let mut cell = start_cell();
    cell.is_sampling = false;
    restart_stations(&mut cell, STATION_COUNT, 3 * DAY_MS);
    cell.run_for(5000);
    for station in &cell.stations {
        write_confirmed_time(&station.keys, cell.now_ms).unwrap();
    }
    restart_stations(&mut cell, STATION_COUNT, 0);
    cell.run_for(5000);
    let start_ms = cell.now_ms;
    cell.is_sampling = true;
    cell.run_for(5000);
    cell.is_sampling = false;
    cell.run_for(4 * INTERVAL_MS);
    assert!(find_max_delay_s(&cell, start_ms) <= 2);
}
