//! The assessment of constructed station reports.

use std::collections::BTreeMap;

use pastnet_deployment::{DeploymentSpec, StationAddresses, provision};
use pastnet_evidence::Registry;
use pastnet_evidence::read::{PeerStatus, SlotStatus, Status};
use pastnet_health::{Cause, DeploymentState, Health, Observation, StationState, assess_health};
use pastnet_protocol::StationId;

const NOW_MS: u64 = 1_800_000_000_000;

fn create_registry() -> Registry {
    let mut spec = DeploymentSpec::generate(7, 2);
    for (index, station) in spec.stations.iter_mut().enumerate() {
        let build_address = |port: u16| ([127, 0, 0, 1], port + index as u16).into();
        station.addresses = Some(StationAddresses {
            radio: build_address(100),
            backhaul: vec![build_address(200).to_string()],
            metrics: build_address(300),
        });
    }
    let it = provision(&spec, &mut rand::rng(), NOW_MS - 3_600_000).unwrap();
    let mut builder = pastnet_deployment::ChangeBuilder::new(
        it.registry,
        it.coverage,
        it.root_key,
        NOW_MS - 3_600_000,
    );
    builder.confirm_definitions().unwrap();
    builder.finish().registry
}

/// Assesses seven healthy reports after `edit`, which returns false for an unreachable station.
fn assess_reports(edit: impl Fn(u16, &mut Status) -> bool) -> Health {
    let observe_station = |station| {
        let slot = SlotStatus {
            is_caught_up: true,
            is_disk_intact: true,
            is_clock_confirmed: true,
            last_reading_s: vec![(NOW_MS / 1000) as u32; 2],
            ..SlotStatus::default()
        };
        let mut status = Status {
            wall_ms: NOW_MS,
            slots: vec![slot],
            ..Status::default()
        };
        let is_reachable = edit(station, &mut status);
        let observation = Observation {
            status,
            sent_at_ms: NOW_MS - 100,
            received_at_ms: NOW_MS + 100,
        };
        (
            StationId(station),
            is_reachable
                .then_some(observation)
                .ok_or("refused".to_owned()),
        )
    };
    assess_health(
        &create_registry(),
        &(0..7).map(observe_station).collect(),
        NOW_MS,
    )
}

#[test]
fn unreachable_stations_are_unknown_and_reduce_the_quorum() {
    use Cause::*;
    for (unreachable_count, state, causes) in [
        (0, DeploymentState::Healthy, &[][..]),
        (1, DeploymentState::Degraded, &[StationUnknown]),
        (2, DeploymentState::Degraded, &[CellAtRisk, StationUnknown]),
        (
            3,
            DeploymentState::Unavailable,
            &[CellWithoutQuorum, StationUnknown],
        ),
    ] {
        let health = assess_reports(|station, _| station >= unreachable_count);
        assert_eq!(health.state, state);
        assert!(health.problems.keys().eq(causes), "{:?}", health.problems);
        let unknown = health
            .stations
            .iter()
            .filter(|station| station.state == StationState::Unknown);
        assert_eq!(unknown.count(), usize::from(unreachable_count));
    }
}

#[test]
fn two_stations_can_neither_accuse_a_peer_nor_hide_a_silent_sensor() {
    for (reporter_count, is_believed) in [(2, false), (4, true)] {
        let health = assess_reports(|station, status| {
            let slot = &mut status.slots[0];
            if station < reporter_count {
                slot.peers.push(PeerStatus {
                    station: 6,
                    invalid_messages: 1,
                    ..PeerStatus::default()
                });
            } else {
                slot.last_reading_s[1] -= 600;
            }
            true
        });
        assert_eq!(
            health.problems.contains_key(&Cause::MessagesRejected),
            is_believed
        );
        assert_eq!(health.silent_sensors.is_empty(), is_believed);
    }
}

#[test]
fn sensors_of_a_cell_without_a_serving_station_are_unknown() {
    for (reachable_count, expected) in [(0, 2), (5, 0)] {
        let health = assess_reports(|station, _| station < reachable_count);
        assert_eq!(health.unknown_sensor_count, expected);
    }
}

#[test]
fn station_problems_are_grouped_by_cause() {
    let health = assess_reports(|station, status| {
        match station {
            0 => status.wall_ms += 5_100,
            1 => status.wall_ms = u64::MAX,
            // Two sensors at 10 s grow by 224,064 bytes a day, most of which are the 24 seals.
            2 => status.disk_available_bytes = Some(2_240_640),
            5 => (status.is_disk_full, status.disk_available_bytes) = (true, Some(1 << 20)),
            3 => status.slots.clear(),
            4 => {
                status.relay.lora.problem = Some(pastnet_evidence::read::LoraProblem::CannotAnswer)
            }
            _ => status.disk_available_bytes = Some(1 << 30),
        }
        true
    });
    let list_names = |names: &[&str]| {
        names
            .iter()
            .map(|name| name.to_string())
            .collect::<Vec<_>>()
    };
    let expected = BTreeMap::from([
        (Cause::StationCatchingUp, list_names(&["station-3"])),
        (Cause::ClockOffset, list_names(&["station-0", "station-1"])),
        (Cause::DiskFull, list_names(&["station-5"])),
        (Cause::DiskLow, list_names(&["station-2"])),
        (Cause::RadioCannotAnswer, list_names(&["station-4"])),
    ]);
    assert_eq!(health.problems, expected);
    assert_eq!(health.stations[0].clock_offset_ms, Some(5_000));
    assert_eq!(health.stations[2].disk_days_left, Some(10));
    let dates = [2, 5].map(|index| health.stations[index].disk_full_on.as_deref());
    assert_eq!(dates, [Some("2027-01-25"), Some("2027-01-15")]);
}

#[test]
fn slow_members_and_a_lost_quorum_are_not_blamed_on_healthy_clocks() {
    let health = assess_reports(|station, status| {
        let slot = &mut status.slots[0];
        let create_peer = |peer| PeerStatus {
            station: peer,
            round_trip_ms: Some(if station.min(peer) < 3 { 12_000 } else { 200 }),
            ..PeerStatus::default()
        };
        slot.peers = (0..7)
            .filter(|peer| *peer != station)
            .map(create_peer)
            .collect();
        (slot.is_clock_confirmed, slot.is_link_saturated) = (false, station == 0);
        true
    });
    let problems: Vec<_> = (health.problems.iter())
        .map(|(cause, names)| (*cause, names.len()))
        .collect();
    let expected = [
        (Cause::CellWithoutQuorum, 1),
        (Cause::StationWithoutQuorum, 7),
        (Cause::LinkSaturated, 1),
        (Cause::StationSlow, 3),
    ];
    assert_eq!(problems, expected);
}

#[test]
fn anomalies_need_more_than_k_reports_and_accuse_no_station_alone() {
    for (reporter_count, is_believed) in [(2, false), (3, true)] {
        let health = assess_reports(|station, status| {
            if station < reporter_count {
                status.slots[0].off_schedule_sensors = vec![1, 1, 1, u32::MAX];
                let create_peer = |station, refuted_sensors| PeerStatus {
                    station,
                    refuted_sensors,
                    ..PeerStatus::default()
                };
                status.slots[0].peers = vec![create_peer(5, vec![0]), create_peer(6, vec![0, 1])];
            }
            true
        });
        let expected = [
            "station station-5 or the keys of sensor sensor-0",
            "station station-6 or the keys of 2 sensors, such as sensor-0",
        ];
        assert_eq!(
            health.problems.get(&Cause::BlocksWithoutWitnesses),
            is_believed
                .then(|| expected.map(str::to_owned).to_vec())
                .as_ref()
        );
        assert_eq!(health.off_schedule_sensors == ["sensor-1"], is_believed);
    }
}

#[test]
fn one_report_with_a_valid_proof_calls_a_station_misbehaving() {
    use pastnet_evidence::test_support::{CELL, TestCell, TestReading};
    let cell = TestCell::new(0);
    let is_misbehaving = |testimony| {
        let peer = PeerStatus {
            station: 6,
            false_testimony: Some(testimony),
            ..PeerStatus::default()
        };
        let slot = SlotStatus {
            cell: CELL.0,
            peers: vec![peer],
            ..SlotStatus::default()
        };
        let observation = Observation {
            status: Status {
                slots: vec![slot],
                ..Status::default()
            },
            sent_at_ms: NOW_MS,
            received_at_ms: NOW_MS,
        };
        // The proof travels as JSON.
        let status = serde_json::from_str(&serde_json::to_string(&observation.status).unwrap());
        let observation = Observation {
            status: status.unwrap(),
            ..observation
        };
        let health = assess_health(
            &cell.registry,
            &[(StationId(0), Ok(observation))].into(),
            NOW_MS,
        );
        health.problems.contains_key(&Cause::StationMisbehaving)
    };
    let sign_testimony = |station, reading| cell.sign_testimony([station], &[reading]).remove(0);
    let (timely, backdated) = (TestReading::new(0), TestReading::new(0).with_received_s(2));
    let mut forged = sign_testimony(0, backdated.clone());
    forged.signatures[0].station = StationId(6);
    let proofs = [
        sign_testimony(6, backdated.clone()),
        sign_testimony(6, timely),
        sign_testimony(0, backdated),
        forged,
    ];
    assert_eq!(proofs.map(is_misbehaving), [true, false, false, false]);
}

#[test]
fn member_without_its_old_seals_counts_as_a_lost_copy() {
    use Cause::*;
    for (refilling_count, causes) in [
        (1, &[OldSealsMissing][..]),
        (2, &[CellAtRisk, OldSealsMissing]),
        (3, &[HistoryWithoutQuorum, OldSealsMissing]),
    ] {
        let health = assess_reports(|station, status| {
            status.slots[0].horizon_ms = u64::from(station < refilling_count);
            true
        });
        assert_eq!(Vec::from_iter(health.problems.into_keys()), causes);
        assert_eq!(health.cells[0].serving_count, 7);
        assert_eq!(health.cells[0].copy_count, 7 - usize::from(refilling_count));
    }
}
