//! A forgery with the index and the timestamp of a verified reading replaces that reading nowhere.

use std::collections::{BTreeSet, HashMap};
use std::net::UdpSocket;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::hash_leaf;
use pastnet_protocol::{ClockError, Decimal, FrameMode, LinkKey, Payload, WitnessCursor};
use pastnet_sim::forgery::{OwnedBlock, OwnedReading, encode_frames};

use super::common::wait_for;
use super::feed::FeedCopy;
use super::*;

/// Returns two payloads with the same stage, different temperatures and the same first 4 bytes of their hash.
fn find_colliding_payloads() -> [Vec<u8>; 2] {
    let mut payloads = HashMap::new();
    let find_collision = |mantissa| {
        let values = [7, mantissa].map(|mantissa| Some(Decimal::new(mantissa, 1)));
        let payload = Payload::encode(ClockError::from_ms(100), 0, &values).unwrap();
        let prefix = hash_leaf(&payload)[..4].to_vec();
        Some([payloads.insert(prefix, payload.to_vec())?, payload.to_vec()])
    };
    (0..).find_map(find_collision).unwrap()
}

/// Sends `readings` of sensor `a` with valid or forged witnesses, until `query` has `row_count` rows with `verdict`.
fn send_readings(
    cluster: &Cluster,
    readings: &[OwnedReading],
    is_forged: bool,
    (verdict, row_count): (&str, usize),
) {
    let deployment = cluster.open_deployment();
    let registry = deployment.load_registry().unwrap();
    let sensor = registry.find_sensor("a").unwrap();
    let issuer = deployment.load_issuer().unwrap();
    let state = issuer.issue_state(&registry, sensor, 0).unwrap();
    let witness_length = usize::from(state.config().layout().witness_length);
    let create_block = |reading: &OwnedReading| {
        let compute_witness = |slot| {
            let mut cursor = WitnessCursor::new(state.get_slot_keys(slot));
            let tag = (cursor.compute_tag(slot, sensor, &reading.as_reading())).unwrap();
            (if is_forged { !tag } else { tag }).to_le_bytes()[..witness_length].to_vec()
        };
        OwnedBlock {
            reading: reading.clone(),
            witnesses: (0..7).flat_map(compute_witness).collect(),
        }
    };
    let blocks = Vec::from_iter(readings.iter().map(create_block));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    wait_until("the stations hold the readings", || {
        // Every quorum has some of the forgeries' origins.
        for origin in if is_forged { 2..7 } else { 0..2 } {
            let key = LinkKey(state.get_slot_keys(origin).link_key);
            let frames = encode_frames(sensor, 0, origin, &key, FrameMode::Unicast, &blocks);
            let address = registry.list_stations().next().unwrap().radio_address;
            socket.send_to(&frames[0], address).unwrap();
        }
        let (rows, _) = cluster.query_rows(&["--sensor", "a", "--all-rows"]);
        count_rows(&rows, verdict) == row_count
    });
}

/// Starts a cluster whose sensor `a` has two verified readings and a forgery of each. Each of
/// [`find_colliding_payloads`] is genuine in one of them, so no order of payloads favors both.
fn start_cluster_with_omitted_forgeries() -> Cluster {
    let cluster = create_cluster_with_options(SENSORS, &["--window-length", "1"]);
    let (payloads, start_ms) = (find_colliding_payloads(), get_wall_time_ms() - 60_000);
    let create_readings = |is_forged: bool| {
        [0, 1].map(|index: u32| OwnedReading {
            index,
            timestamp_ms: start_ms + 200 * u64::from(index),
            payload: payloads[index as usize ^ usize::from(is_forged)].clone(),
        })
    };
    send_readings(&cluster, &create_readings(false), false, ("verified", 4));
    // This also puts the receive times before the compromise time.
    wait_for_new_proofs(&cluster);
    send_readings(&cluster, &create_readings(true), true, ("unverifiable", 4));
    cluster
}

/// The archive's seals lack a refuted reading, and no station names it again after the restart.
#[test]
fn a_restarted_gateway_keeps_a_refuted_row_of_an_open_range_that_the_archive_covers() {
    let cluster = create_cluster_with_options(SENSORS, &["--window-length", "1"]);
    let (payloads, start_ms) = (find_colliding_payloads(), get_wall_time_ms());
    let create_reading = |index: u32, offset_ms: u64| OwnedReading {
        index,
        timestamp_ms: start_ms + offset_ms,
        payload: payloads[0].clone(),
    };
    let genuine = [0, 1, 2, 3].map(|index| create_reading(index, 200 * u64::from(index)));
    send_readings(&cluster, &genuine[..2], false, ("verified", 4));
    send_readings(
        &cluster,
        &[create_reading(1, 300)],
        true,
        ("unverifiable", 2),
    );
    let mut copy = FeedCopy::new("all_rows=true");
    let mut read_copy = |verified_count: usize| {
        wait_for_new_proofs(&cluster);
        wait_for("a copy with every row", || {
            let rows = copy.update(&cluster)?;
            let counts = ["verified", "unverifiable"].map(|verdict| count_rows(&rows, verdict));
            (counts == [verified_count, 2])
                .then_some(())
                .ok_or(format!("{counts:?}"))
        });
    };
    read_copy(4);
    stop_gateway(&cluster, common::Signal::TERM);
    send_readings(&cluster, &genuine[2..], false, ("verified", 8));
    wait_until("every reading is sealed", || {
        cluster.fetch_report("station-0").status.slots[0].sealed_readings >= 4
    });
    cluster.run_ok(&["up", "--timeout", "120s"]);
    read_copy(8);
}

/// The same, after the declaration of `a`, with which default output shows the forgeries.
fn start_cluster_with_forgeries() -> Cluster {
    let cluster = start_cluster_with_omitted_forgeries();
    cluster.run_ok(&[
        "declare", "--sensor", "a", "--at", "now", "--reason", "stolen", "--yes",
    ]);
    wait_until("the replica has the forgeries", || {
        let response = send_request(&cluster, "/api/v1/readings?sensor=a&format=jsonl");
        let has_rows = |verdict| count_rows(&response.parse_rows(), verdict) == 4;
        response.status == 200 && has_rows("verified") && has_rows("unverifiable")
    });
    cluster
}

fn count_rows(rows: &[Value], verdict: &str) -> usize {
    rows.iter().filter(|row| row["verdict"] == verdict).count()
}

/// Returns the successful response for `target`. A loaded machine can delay a proof.
fn wait_for_response(cluster: &Cluster, target: &str) -> Response {
    wait_for("a response with a quorum", || {
        let response = send_request(cluster, target);
        match response.status {
            503 => Err(response.body),
            _ => Ok(response),
        }
    })
}

#[test]
fn the_feed_with_all_rows_has_the_forgeries_that_arrive_after_the_genuine_readings() {
    let cluster = start_cluster_with_omitted_forgeries();
    let mut copy = FeedCopy::new("all_rows=true");
    wait_for("the copy to have the forged temperatures", || {
        let rows = copy.update(&cluster)?;
        let counts = ["verified", "unverifiable"].map(|verdict| count_rows(&rows, verdict));
        (counts == [4, 2])
            .then_some(())
            .ok_or(format!("{counts:?}"))
    });
}

#[test]
fn a_forgery_with_an_equal_value_replaces_no_verified_row_in_a_feed_copy() {
    let cluster = start_cluster_with_forgeries();
    // Only the forged temperatures have keys of their own.
    for (parameters, expected) in [
        ("", (4, 2)),
        ("all_rows=true", (4, 2)),
        ("verdict=verified", (4, 0)),
        ("verdict=unverifiable", (0, 4)),
    ] {
        let mut copy = FeedCopy::new(parameters);
        let mut wait_for_counts = || {
            wait_for("the copy to have the expected rows", || {
                let rows = copy.update(&cluster)?;
                let counts = (
                    count_rows(&rows, "verified"),
                    count_rows(&rows, "unverifiable"),
                );
                (counts == expected)
                    .then_some(())
                    .ok_or(format!("changes?{parameters} has {counts:?}"))
            })
        };
        wait_for_counts();
        // A cursor from before a restart repeats the rows, including those that lack the selected verdict.
        stop_gateway(&cluster, common::Signal::TERM);
        cluster.run_ok(&["up", "--timeout", "120s"]);
        wait_for_counts();
    }
}

/// Returns `link` with the cursor that release 0.4.0 gave for the same reading.
fn shorten_cursor(link: &str) -> String {
    let (target, cursor) = link.rsplit_once('=').unwrap();
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).unwrap();
    let cursor = BASE64_URL_SAFE_NO_PAD.encode(&bytes[..bytes.len() - 13]);
    format!("{target}={cursor}")
}

#[test]
fn a_forgery_with_a_colliding_digest_takes_no_page_position_and_no_observation_id() {
    let cluster = start_cluster_with_forgeries();
    let find_next_link = |response: &Response| {
        let (_, link) = response.headers.split_once("link: <")?;
        Some(link.split_once('>')?.0.to_owned())
    };
    let first_page = "/api/v1/readings?sensor=a&format=jsonl&limit=1";
    let (mut link, mut rows) = (Some(first_page.to_owned()), Vec::new());
    while let Some(target) = link {
        let response = wait_for_response(&cluster, &target);
        rows.extend(response.parse_rows());
        link = find_next_link(&response);
    }
    assert_eq!((rows.len(), count_rows(&rows, "verified")), (8, 4));

    let fetch_json = |target: &str| wait_for_response(&cluster, target).parse_json();
    let all_verdicts = "$filter=parameters/verdict ne null";
    for order in ["asc", "desc"] {
        let first_page =
            format!("{OBSERVATIONS}?{all_verdicts}&$top=1&$orderby=phenomenonTime {order}");
        let (mut link, mut ids) = (Some(first_page), BTreeSet::new());
        while let Some(target) = link {
            let page = fetch_json(&target);
            let observation = &page["value"][0];
            let self_link = observation["@iot.selfLink"].as_str().unwrap();
            assert_eq!(
                fetch_json(self_link)["parameters"]["verdict"],
                observation["parameters"]["verdict"]
            );
            assert!(ids.insert(self_link.to_owned()));
            link = page["@iot.nextLink"].as_str().map(str::to_owned);
        }
        assert_eq!(ids.len(), 4);
    }

    // An id of release 0.4.0 lacks the last 24 digits, and names the verified reading.
    let verified_ids = list_members(
        fetch_json(OBSERVATIONS)["value"].as_array().unwrap(),
        "/@iot.id",
    );
    assert_eq!(verified_ids.len(), 2);
    for (id, other_id) in verified_ids.iter().zip(verified_ids.iter().rev()) {
        let text = id.as_str().unwrap();
        let short_id = &text[..text.len() - 24];
        let observation = fetch_json(&format!("/sta/v1.1/Observations('{short_id}')"));
        assert_eq!(observation["@iot.id"], *id);
        for (operator, expected) in [("eq", id), ("ne", other_id)] {
            let page = fetch_json(&format!(
                "{OBSERVATIONS}?$filter=id {operator} '{short_id}'"
            ));
            let ids = list_members(page["value"].as_array().unwrap(), "/@iot.id");
            assert_eq!(ids, std::slice::from_ref(expected));
        }
        for operator in ["lt", "le", "gt", "ge"] {
            let [actual, expected] = [short_id, text].map(|id| {
                fetch_json(&format!("{OBSERVATIONS}?$filter=id {operator} '{id}'"))["value"].take()
            });
            assert_eq!(actual, expected, "{operator}");
        }
    }

    // A cursor of release 0.4.0 continues, unless it matches several of the selected readings.
    for (readings, observations, expected_status) in [
        ("&verdict=verified", "", 200),
        ("", &format!("&{all_verdicts}")[..], 400),
    ] {
        let response = wait_for_response(&cluster, &format!("{first_page}{readings}"));
        let page = fetch_json(&format!("{OBSERVATIONS}?$top=1{observations}"));
        for link in [
            &find_next_link(&response).unwrap(),
            page["@iot.nextLink"].as_str().unwrap(),
        ] {
            let response = wait_for_response(&cluster, &shorten_cursor(link));
            assert_eq!(response.status, expected_status, "{}", response.body);
            if expected_status == 200 {
                assert!(response.body.contains("\"index\":1"), "{}", response.body);
                assert!(!response.body.contains("\"index\":0"), "{}", response.body);
            }
        }
    }
}
