//! A receiver on the radio of real sensors and stations learns no value.

mod common;

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use common::Cluster;
use pastnet_protocol::{ClockError, Decimal, Frame, Payload, SensorId, ValueKey, WindowLayout};

const READING_COUNT: i64 = 100;

/// Values of six bytes, which no other field of a frame matches by chance.
fn list_values(round: i64) -> impl Iterator<Item = i64> {
    (0..READING_COUNT).map(move |row| 70_000_000_000_000 + 1_000_003 * (1_000 * round + row))
}

/// Returns the packets that `receiver` hears while a process replays the values of `round`.
fn record_replay(cluster: &Cluster, receiver: &UdpSocket, round: i64) -> Vec<Vec<u8>> {
    let rows = String::from_iter(list_values(round).map(|value| format!("{value}\n")));
    fs::write(cluster.get_path("values.csv"), format!("level\n{rows}")).unwrap();
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let recorder = scope.spawn(|| {
            let (mut packets, mut buffer) = (Vec::new(), [0; 2048]);
            loop {
                match receiver.recv(&mut buffer) {
                    Ok(length) => packets.push(buffer[..length].to_vec()),
                    Err(_) if is_finished.load(Ordering::Relaxed) => return packets,
                    Err(_) => {}
                }
            }
        });
        let output = cluster.run_command(&[
            "replay",
            "values.csv",
            "--sensor=sensor-0",
            "--column=level",
        ]);
        is_finished.store(true, Ordering::Relaxed);
        assert!(output.status.success(), "{output:?}");
        recorder.join().unwrap()
    })
}

/// Counts the values of `round` whose bytes are in any of `packets`.
fn count_visible_values(packets: &[Vec<u8>], round: i64) -> i64 {
    let windows = BTreeSet::from_iter(packets.iter().flat_map(|packet| packet.windows(6)));
    let is_visible = |value: &i64| {
        let payload = Payload::encode(ClockError::UNKNOWN, 0, &[Some(Decimal::new(*value, 0))]);
        windows.contains(&payload.unwrap()[1..])
    };
    list_values(round).filter(is_visible).count() as i64
}

fn decrypt_frames(packets: &[Vec<u8>], key: &ValueKey, layout: &WindowLayout) -> Vec<Vec<u8>> {
    let mut frames = packets.to_vec();
    (frames.iter_mut()).for_each(|frame| key.decrypt_frame(frame, layout).unwrap());
    frames
}

#[test]
fn receiver_finds_no_value_and_a_replaced_member_cannot_decrypt_later_frames() {
    let cluster = Cluster::start(7, 1, &[]);
    let (deployment, sensor) = (cluster.open_deployment(), SensorId(0));
    let registry = deployment.load_registry().unwrap();
    let layout = (pastnet_deployment::create_sensor_config(&registry, sensor).unwrap()).layout();
    let coverage = deployment.load_current_coverage(&registry).unwrap();
    let audible_stations = coverage.get_audible_stations(sensor);
    // The receiver takes the radio address of a station that the sensor reaches.
    let silenced = registry.get_station(audible_stations[0]).unwrap();
    cluster.kill_station(&silenced.name);
    let receiver = UdpSocket::bind(silenced.radio_address).unwrap();
    (receiver.set_read_timeout(Some(Duration::from_millis(200)))).unwrap();

    let (issuer, cell) = (deployment.load_issuer().unwrap(), sensor.cell());
    let mut tenures = registry.list_tenures(cell).iter();
    let retired = (tenures.find(|it| !audible_stations.contains(&it.station))).unwrap();
    let retired_secret = (issuer.derive_slot_secret(&registry, cell, retired.slot)).unwrap();
    let retired_key = registry.unwrap_value_secrets(cell, &retired_secret)[0].derive_key(sensor);
    let packets = record_replay(&cluster, &receiver, 0);
    assert_eq!(count_visible_values(&packets, 0), 0);
    let frames = decrypt_frames(&packets, &retired_key, &layout);
    assert_eq!(count_visible_values(&frames, 0), READING_COUNT);

    let name = &registry.get_station(retired.station).unwrap().name;
    let mut replacement =
        cluster.spawn_command(&["replace-station", "--id", name, "--reason=test", "--yes"]);
    let mut round = 0;
    let packets = common::wait_for("a replay after the rekeying", || {
        round += 1;
        let packets = record_replay(&cluster, &receiver, round);
        assert_eq!(count_visible_values(&packets, round), 0);
        let is_rekeyed = |packet: &Vec<u8>| Frame::parse(packet).unwrap().key_epoch() == 1;
        match packets.iter().all(is_rekeyed) {
            true => Ok(packets),
            false => Err("the sensor has its first keys".to_owned()),
        }
    });
    replacement.wait_for_success();
    let registry = deployment.load_registry().unwrap();
    assert_eq!(
        registry.unwrap_value_secrets(cell, &retired_secret).len(),
        1
    );
    let new_key = issuer.derive_value_secret(cell, 1).derive_key(sensor);
    for (key, expected_count) in [(retired_key, 0), (new_key, READING_COUNT)] {
        let frames = decrypt_frames(&packets, &key, &layout);
        assert_eq!(count_visible_values(&frames, round), expected_count);
    }

    let expected_values = Vec::from_iter((0..=round).flat_map(list_values));
    common::wait_until("every value to be verified", || {
        let (rows, _) = cluster.query_rows(&["--all"]);
        let verified = rows.iter().filter(|row| row["verdict"] == "verified");
        Vec::from_iter(verified.filter_map(|row| row["value"].as_i64())) == expected_values
    });
}

#[test]
fn exported_state_encrypts_unless_it_is_for_released_firmware() {
    let cluster = Cluster::initialize(7, 2, &[]);
    for (name, options) in [("sensor-0", &[][..]), ("sensor-1", &["--plain-values"])] {
        cluster.run_ok(&[&["sensor", "--id", name, "--export", name], options].concat());
        let state = fs::read(cluster.get_path(name)).unwrap();
        let sensor = pastnet_fleet::Sensor::load_state(&state).unwrap();
        assert_eq!(sensor.get_value_key().is_some(), options.is_empty());
        // Firmware 0.3 to 0.5 loads version 3.
        assert_eq!(state[0] == 3, !options.is_empty());
    }
}
