//! Times the registry, signature checks and the verdict function on one thread:
//! `RAYON_NUM_THREADS=1 cargo run --release -p pastnet-evidence --example measure_evidence`.

use std::time::Instant;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{CellId, SensorId};

const HOURS_PER_YEAR: u32 = 8760;
const READINGS_PER_HOUR: u32 = 360;
/// About one page of a query.
const SEALS_PER_PAGE: usize = 584;

fn measure_call<T>(description: &str, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    println!(
        "{:9.1} ms  {description}",
        start.elapsed().as_secs_f64() * 1000.0
    );
    result
}

fn measure_registry(mut cell: TestCell) {
    for cell_number in 2..1002 {
        let sensors =
            (0..1000).map(|number| create_sensor(&format!("sensor-{cell_number}-{number}")));
        let batch = SensorBatch::new(SensorId::new(CellId(cell_number), 0), sensors);
        cell.add_root_record(RecordBody::Sensors(batch));
    }
    let (bytes, fingerprint) = (
        encode_records(cell.registry.list_records()),
        cell.registry.fingerprint(),
    );
    cell.registry = measure_call("load a registry of 1,000,000 sensors", || {
        Registry::from_records(fingerprint, decode_records(&bytes).unwrap()).unwrap()
    });
    measure_call("find the first sensor by name", || {
        cell.registry.find_sensor("sensor-5").unwrap()
    });
    measure_call("sign and insert 1,000 declarations", || {
        (0..1000).for_each(|at_ms| drop(cell.declare_sensor(at_ms)))
    });
}

fn measure_sensor_year(mut cell: TestCell) {
    let seal_hour = |hour: u32| {
        cell.evolve_keys(START_MS + u64::from(hour) * KEY_PERIOD_MS);
        cell.sign_seal(
            0..6,
            &create_readings(hour * READINGS_PER_HOUR..(hour + 1) * READINGS_PER_HOUR),
        )
    };
    let seals: Vec<Excerpt> = (0..HOURS_PER_YEAR).map(seal_hour).collect();
    let results = measure_call("verify 8,760 seals of 6 signatures", || {
        verify_excerpts(&cell.registry, &mut SignatureVerifier::default(), seals)
    });
    let excerpts: Vec<&VerifiedExcerpt> = results.iter().flatten().collect();

    let listing = create_listing(&[], &[]);
    let listings = [0, 1, 2, 3, 4].map(|slot| SlotListing {
        slot: SlotId(slot),
        station: pastnet_protocol::StationId(slot.into()),
        as_of_ms: START_MS,
        listing: &listing,
    });
    let range = SensorRange {
        sensor: SENSOR,
        from_ms: 0,
        to_ms: u64::MAX,
    };
    let count_verified = |page| {
        let readings = evaluate_sensor(&cell.registry, range, &listings, page).readings;
        readings
            .iter()
            .filter(|reading| reading.verdict == Verdict::Verified)
            .count() as u32
    };
    let verified_count: u32 = measure_call("evaluate 3,153,600 sealed readings", || {
        excerpts.chunks(SEALS_PER_PAGE).map(count_verified).sum()
    });
    assert_eq!(verified_count, HOURS_PER_YEAR * READINGS_PER_HOUR);
}

fn main() {
    let cell = TestCell::new(1);
    measure_call("generate a signer", || {
        Signer::generate(cell.signers[0].get_station(), &[1; 32], 500_000)
    });
    measure_registry(cell.clone());
    measure_sensor_year(cell);
}
