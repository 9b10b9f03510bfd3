//! A reading with receive times on both sides of a compromise time, on real processes.

mod common;

use common::{Cluster, wait_for, wait_until};
use pastnet_client::Client;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::time::{get_wall_time_ms, parse_time_ms};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{
    Excerpt, LeafWriter, MerkleTree, Signer, Statement, StatementKind, hash_leaf,
};
use pastnet_protocol::{CellId, ClockError, Payload, ReadingRef, SensorId, StationId};

/// Gives `receivers` the testimony of stations 0 to 4 that they received a reading at `received_ms`.
fn deliver_certificate(cluster: &Cluster, receivers: &[u16], timestamp_ms: u64, received_ms: u64) {
    let payload =
        Payload::encode(ClockError::from_ms(1), 0, &[Some("1.5".parse().unwrap())]).unwrap();
    let reading = ReadingRef {
        index: 0,
        timestamp_ms,
        payload: &payload,
    };
    let mut writer = LeafWriter::new(SensorId(0));
    writer.push(reading, (received_ms / 1000) as u32);
    let leaf = writer.finish();
    let tree = MerkleTree::from_leaf_hashes(vec![hash_leaf(&leaf)]);
    let (cell, deployment) = (CellId(0), cluster.open_deployment());
    let statement = Statement::from_tree(StatementKind::Testimony, cell, &tree);
    let digest = statement.digest(&deployment.load_registry().unwrap().fingerprint());
    let sign_excerpt = |number| {
        let path = cluster.get_path(&format!("deployment/stations/station-{number}/keys/signer"));
        let signer = Signer::from_bytes(&std::fs::read(path).unwrap()).unwrap();
        Excerpt {
            statement,
            signatures: vec![signer.sign(&digest)],
            leaf_index: 0,
            leaf: leaf.clone(),
            proof: tree.prove(0),
        }
    };
    let request = Request::WriteBack {
        cell,
        excerpts: (0..5).map(sign_excerpt).collect(),
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&deployment).unwrap();
        for &receiver in receivers {
            let response = client.request(StationId(receiver), &request).await.unwrap();
            assert_eq!(response, Response::Stored);
        }
    });
}

/// Returns the `received_at` of the only reading, if it is verified.
fn query_receive_time_ms(cluster: &Cluster) -> Result<u64, String> {
    match &cluster.query_rows(&["--sensor", "sensor-0"]).0[..] {
        [row] if row["verdict"] == "verified" => {
            parse_time_ms(row["received_at"].as_str().unwrap())
        }
        rows => Err(format!("{rows:?}")),
    }
}

#[test]
fn reading_shown_as_received_before_the_compromise_time_stays_verified() {
    let cluster = Cluster::start(7, 1, &["--testimony-interval=500ms", "--seal-interval=5s"]);
    let late_ms = get_wall_time_ms() / 1000 * 1000;
    let (early_ms, compromise_ms) = (late_ms - 20_000, late_ms - 10_000);
    deliver_certificate(&cluster, &[0, 1, 2, 3, 4, 5, 6], early_ms, late_ms);
    wait_until("the seal with the later time", || {
        let fetch_report = |number| cluster.fetch_report(&format!("station-{number}"));
        (0..7).all(|number| fetch_report(number).status.slots[0].sealed_readings > 0)
    });
    assert_eq!(
        wait_for("a verdict", || query_receive_time_ms(&cluster)),
        late_ms
    );

    // Only station 6 has the earlier certificate, and every quorum includes it.
    (0..2).for_each(|number| cluster.kill_station(&format!("station-{number}")));
    deliver_certificate(&cluster, &[6], early_ms, early_ms);
    assert_eq!(query_receive_time_ms(&cluster), Ok(early_ms));

    // The next quorum lacks station 6, and has two stations that hold only the seal.
    cluster.start_stations();
    (5..7).for_each(|number| cluster.kill_station(&format!("station-{number}")));
    let at = format!("--at={}", format_timestamp(compromise_ms));
    cluster.run_ok(&[
        "declare",
        "--sensor=sensor-0",
        &at,
        "--reason=stolen",
        "--yes",
    ]);
    assert_eq!(query_receive_time_ms(&cluster), Ok(early_ms));
}
