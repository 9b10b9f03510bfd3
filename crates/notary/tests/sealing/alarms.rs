//! The declarations that a cell makes of forked and opened sensors.

use pastnet_evidence::{CompromiseCause, Parameters};
use pastnet_notary::message::{CellMessage, PeerMessage};
use pastnet_notary::{Input, StationLogic};
use pastnet_protocol::StationId;
use pastnet_sensor::{Sensor, SensorConfig};

use crate::cell::{CELL, SENSOR_COUNT, STATION_COUNT, TestCell};
use crate::{INTERVAL_MS, start_cell};

/// Returns the time from which the cell has declared each sensor for `cause`.
fn list_declared_times_ms(cell: &TestCell, cause: CompromiseCause) -> Vec<u64> {
    let registry = cell.stations[0].node.as_ref().unwrap().get_registry();
    let find_claim = |sensor: &Sensor| {
        Some(
            registry
                .find_cell_declaration(sensor.config().sensor)?
                .1
                .claim,
        )
    };
    let claims = cell.sensors.iter().filter_map(find_claim);
    Vec::from_iter(
        claims
            .filter(|claim| claim.cause == cause)
            .map(|claim| claim.at_ms),
    )
}

/// Has every sensor take one reading, and then another from the same state.
fn fork_sensors(cell: &mut TestCell) {
    cell.run_for(2000);
    let clones = cell.sensors.clone();
    cell.run_for(1000);
    cell.is_sampling = false;
    cell.run_for(3000);
    (cell.sensors, cell.is_sampling) = (clones, true);
    cell.run_for(1000);
    cell.is_sampling = false;
}

pub fn open_sensors(cell: &mut TestCell) {
    cell.run_for(2000);
    cell.is_sampling = false;
    for sensor in &mut cell.sensors {
        let config = SensorConfig {
            has_tamper_input: true,
            ..*sensor.config()
        };
        sensor.reconfigure(config).unwrap();
        sensor.report_tamper(cell.now_ms, 1).unwrap();
    }
}

#[test]
fn shed_sensor_reports_tampering_before_the_overload_ends() {
    let message = PeerMessage::Overload {
        cell: CELL,
        shed_permille: 1000,
    };
    let run_overloaded = |cell: &mut TestCell, second_count: u32| {
        for _ in 0..2 * second_count {
            for pair_index in 0..STATION_COUNT * STATION_COUNT {
                let input = Input::Peer {
                    station: StationId((pair_index / STATION_COUNT) as u16),
                    message: &message.encode(),
                };
                cell.handle_input(pair_index % STATION_COUNT, input);
            }
            cell.run_for(500);
        }
    };
    let mut cell = start_cell();
    cell.run_for(2000);
    run_overloaded(&mut cell, 10);
    open_sensors(&mut cell);
    for (second_count, expected_count) in [(90, 0), (110, SENSOR_COUNT)] {
        run_overloaded(&mut cell, second_count);
        let declared_count = list_declared_times_ms(&cell, CompromiseCause::Tamper).len();
        assert_eq!(declared_count, expected_count);
    }
}

#[test]
fn undeclared_compromise_outlives_a_seal_and_a_restart() {
    for cause in [CompromiseCause::Fork, CompromiseCause::Tamper] {
        // Without further readings the log holds the records. With them, a checkpoint does.
        for is_compacted in [false, true] {
            let mut cell = start_cell();
            cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Alarms(_)));
            let others = cell.sensors.split_off(SENSOR_COUNT - 1);
            match cause {
                CompromiseCause::Fork => fork_sensors(&mut cell),
                CompromiseCause::Tamper => open_sensors(&mut cell),
            }
            cell.run_for(3 * INTERVAL_MS);
            cell.sampled_sensors = SENSOR_COUNT - 1..SENSOR_COUNT;
            cell.sensors.extend(others);
            cell.is_sampling = is_compacted;
            cell.run_for(20 * INTERVAL_MS);
            assert!(!cell.read_segments(0, true).is_empty());
            (0..STATION_COUNT).for_each(|station_index| cell.restart(station_index));
            cell.filter = Box::new(|_, _, _| true);
            cell.run_for(2 * INTERVAL_MS);
            let declared_count = list_declared_times_ms(&cell, cause).len();
            assert_eq!(declared_count, SENSOR_COUNT - 1, "{cause:?} {is_compacted}");
        }
    }
}

#[test]
fn empty_disks_find_a_tamper_reading_in_the_seals() {
    let mut cell = start_cell();
    cell.filter = Box::new(|_, _, message| !matches!(message, CellMessage::Alarms(_)));
    open_sensors(&mut cell);
    cell.run_for(3 * INTERVAL_MS);
    for station_index in 0..STATION_COUNT {
        cell.stations[station_index].data.erase();
        cell.restart(station_index);
        cell.run_for(INTERVAL_MS);
    }
    cell.filter = Box::new(|_, _, _| true);
    cell.run_for(8 * INTERVAL_MS);
    assert_eq!(
        list_declared_times_ms(&cell, CompromiseCause::Tamper).len(),
        SENSOR_COUNT
    );
}

#[test]
fn hundreds_of_forks_are_declared_within_half_a_minute() {
    let mut cell = TestCell::start_with_sensors(Parameters::default(), 300);
    fork_sensors(&mut cell);
    let deadline_ms = cell.now_ms + 30_000;
    cell.run_for(30_000);
    let times_ms = list_declared_times_ms(&cell, CompromiseCause::Fork);
    assert_eq!(times_ms.len(), 300);
    assert!(times_ms.iter().all(|time_ms| *time_ms <= deadline_ms));
}
