//! Runs each command that signs on a machine with an old registry and a queued change, and kills it at
//! each of its steps. Every assertion holds wherever a kill lands, so none depends on speed.

mod common;

use std::fs;
use std::process::{Output, Stdio};
use std::time::Duration;

use common::Cluster;
use pastnet_evidence::{Registry, list_station_cells};
use pastnet_protocol::SensorId;

/// A command, the error with which a rerun asks for another one, and a check of its effect.
type Case = (&'static str, Option<&'static str>, fn(&Registry) -> bool);

fn split_words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

fn find_sensor(registry: &Registry, name: &str) -> SensorId {
    registry.find_sensor(name).expect(name)
}

fn count_cells(registry: &Registry, station: &str) -> Option<usize> {
    Some(list_station_cells(registry, registry.find_station(station)?).len())
}

/// Returns a value that changes when a command stages, commits, stores or publishes records.
fn get_local_state(machine: &Cluster) -> impl PartialEq + use<> {
    let directory = machine.get_path("deployment");
    (
        [".staging", ".committed"].map(|name| directory.join(name).exists()),
        fs::metadata(directory.join("registry")).map_or(0, |metadata| metadata.len()),
        fs::read_dir(directory.join("outbox")).map_or(0, Iterator::count),
    )
}

/// Runs `line`, and kills it after `step_count` changes of the local state. Returns `None` if it was killed.
fn run_until_step(machine: &Cluster, line: &str, step_count: usize) -> Option<Output> {
    let mut command = machine.build_command(&split_words(line));
    let mut state = get_local_state(machine);
    let command = command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    for _ in 0..step_count {
        while state == get_local_state(machine) {
            if child.try_wait().unwrap().is_some() {
                return Some(child.wait_with_output().unwrap());
            }
            std::thread::sleep(Duration::from_micros(200));
        }
        state = get_local_state(machine);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    None
}

/// Runs each of `cases` on a machine of its own, after `prepare` has changed the cluster. Each run is killed
/// `step_stride` steps later than the previous one.
fn run_cases(cases: &[Case], step_stride: usize, prepare: impl Fn(&Cluster)) {
    let timing = ["--sample-period", "200ms", "--testimony-interval", "500ms"];
    let office = Cluster::start(7, 4, &timing);
    let history = office.run_fleet("1s");
    office.assert_all_verified(&history);
    let machines = Vec::from_iter(cases.iter().map(|_| office.create_second_machine()));
    // Every queued sensor gets the number that the office then uses.
    for (index, machine) in machines.iter().enumerate() {
        let (name, now_ms) = (
            format!("queued-{index}"),
            pastnet_deployment::time::get_wall_time_ms(),
        );
        machine.queue_signed_sensors(&[(&name, &name)], now_ms);
    }
    office.run_ok(&["add", "--sensors", "1"]);
    prepare(&office);
    for (index, (machine, (line, rerun_message, has_effect))) in
        machines.iter().zip(cases).enumerate()
    {
        let outputs = (1..)
            .step_by(step_stride)
            .filter_map(|step_count| run_until_step(machine, line, step_count));
        for output in outputs.take_while(|output| !output.status.success()) {
            let error = String::from_utf8_lossy(&output.stderr);
            assert!(
                rerun_message.is_some_and(|text| error.contains(text)),
                "{line}: {error}"
            );
        }
        machine.run_ok(&["publish"]);
        assert!(
            machine
                .open_deployment()
                .list_unpublished_changes()
                .unwrap()
                .is_empty()
        );
        office.run_ok(&["log"]);
        let registry = office.open_deployment().load_registry().unwrap();
        assert!(has_effect(&registry), "{line} has no effect");
        for name in ["sensor-4", &format!("queued-{index}")] {
            assert_eq!(
                registry.list_named_sensors(name).len(),
                1,
                "{name} after {line}"
            );
        }
    }
    office.assert_all_verified(&history);
}

#[test]
fn commands_about_sensors_complete_after_kills_beside_a_queued_change() {
    let cases: [Case; 4] = [
        (
            "declare --sensor sensor-4 --at now --reason test --yes",
            None,
            |registry| {
                (registry.get_compromise_time_ms(find_sensor(registry, "sensor-4"))).is_some()
            },
        ),
        (
            "retire --sensor sensor-1 --reason test --yes",
            None,
            |registry| registry.is_sensor_retired(find_sensor(registry, "sensor-1")),
        ),
        (
            "replace-sensor --id sensor-2 --new-id successor",
            None,
            |registry| {
                let retired = find_sensor(registry, "sensor-2");
                registry.is_sensor_retired(retired)
                    && registry.get_successor(retired) == Some(find_sensor(registry, "successor"))
            },
        ),
        (
            "annotate --site site-3 --variable value --from 2026-01-01T00:00:00Z \
             --to 2026-01-02T00:00:00Z --flag ice --reason test --yes",
            None,
            |registry| {
                !registry
                    .list_series_history(find_sensor(registry, "sensor-3"))
                    .is_empty()
            },
        ),
    ];
    run_cases(&cases, 1, |_| {});
}

#[test]
fn commands_about_keys_and_settings_complete_after_kills_beside_a_queued_change() {
    let cases: [Case; 3] = [
        ("configure --time-zone America/Boise", None, |registry| {
            registry.get_time_zone() == Some("America/Boise")
        }),
        ("configure --max-delivery-delay 14d", None, |registry| {
            (registry.list_delivery_limits())
                .any(|(_, limit)| limit.max_delay_ms == 14 * 86_400_000)
        }),
        (
            "key revoke --name field --reason test --yes",
            Some("repeat `pastnet key revoke`"),
            |registry| {
                (registry.list_records()).any(|record| record.get_body().get_kind() == "revocation")
            },
        ),
    ];
    run_cases(&cases, 1, |office| {
        office.run_ok(&split_words(
            "key issue --role operator --name field --output field.key",
        ));
    });
}

#[test]
fn commands_about_stations_complete_after_kills_beside_a_queued_change() {
    let cases: [Case; 3] = [
        (
            "replace-station --id station-7 --new-id relay --reason test --yes",
            None,
            |registry| {
                count_cells(registry, "relay") == Some(0) && registry.list_stations().count() == 9
            },
        ),
        (
            "replace-station --id station-0 --new-id member --reason test --yes",
            None,
            |registry| {
                count_cells(registry, "member") == Some(1) && registry.list_stations().count() == 10
            },
        ),
        (
            "move-station --id relay --host mast.invalid:12000",
            None,
            |registry| {
                let relay = registry.get_station(registry.find_station("relay").unwrap());
                relay.unwrap().backhaul_addresses == ["mast.invalid:12000"]
            },
        ),
    ];
    run_cases(&cases, 1, |office| {
        office.run_ok(&["add", "--stations", "1", "--relay-only"]);
        office.kill_station("station-0");
        office.kill_station("station-7");
    });
}

#[test]
fn recovery_completes_after_kills_beside_a_queued_change() {
    let line = "recover-cell --lost station-0 station-1 station-2 --reason test --yes";
    let has_effect = |registry: &Registry| {
        (7..10).all(|number| count_cells(registry, &format!("station-{number}")) == Some(1))
            && registry.list_stations().count() == 10
    };
    // Each run first waits for the cell's lost quorum, so fewer of them keep the test short.
    run_cases(&[(line, None, has_effect)], 3, |office| {
        (0..3).for_each(|number| office.kill_station(&format!("station-{number}")));
    });
}
