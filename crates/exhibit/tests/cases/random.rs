//! Exhibits of random evidence and records. They show whether another verifier derives the same
//! verdicts in combinations that no case lists.

use std::path::Path;
use std::sync::LazyLock;

use pastnet_evidence::read::{FORKED, SensorRange};
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    DeliveryLimit, Device, EndOfService, Excerpt, RecordBody, UNCERTIFIED, WITNESS_MISMATCH,
};
use pastnet_verify::Header;
use pastnet_verify::format::EvidencePage;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::CaseWriter;
use super::builder::*;

const CASE_COUNT: u64 = 24;
const READING_COUNT: u32 = 12;

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    for seed in 0..CASE_COUNT {
        cases.add_case(
            &format!("random-{seed}"),
            (0, "verified"),
            |directory, history| {
                write_random_exhibit(
                    directory,
                    history.cell,
                    &mut ChaCha8Rng::seed_from_u64(seed),
                );
                None
            },
        );
    }
}

/// Inserts an attestation by the keys that the cell had at [`START_MS`].
fn attest_record(cell: &mut TestCell, record: &pastnet_evidence::Record, at_ms: u64) {
    static FIRST_KEYS: LazyLock<TestCell> = LazyLock::new(|| TestCell::new(1));
    let attestation = FIRST_KEYS.sign_attestation(0..5, record, at_ms);
    cell.registry.insert_all(vec![attestation]).unwrap();
}

fn add_random_records(cell: &mut TestCell, random: &mut impl Rng) {
    let mut draw_time_ms = |from_s: u64| {
        (random.random_bool(0.6)).then(|| START_MS + random.random_range(from_s * 1000..150_000))
    };
    if let Some(at_ms) = draw_time_ms(60) {
        cell.declare_sensor(at_ms);
    }
    if let Some(stored_ms) = draw_time_ms(0) {
        let record = cell.add_root_record(RecordBody::DeliveryLimit(DeliveryLimit::new(20_000)));
        attest_record(cell, &record, stored_ms);
    }
    if let Some(stored_ms) = draw_time_ms(30) {
        let record = cell.add_root_record(RecordBody::DeliveryLimit(DeliveryLimit {
            max_delay_ms: 90_000,
            keeps_overdue: stored_ms % 4 != 0,
        }));
        attest_record(cell, &record, stored_ms);
    }
    if let Some(at_ms) = draw_time_ms(40) {
        let end = EndOfService {
            device: Device::Sensor(SENSOR),
            at_ms,
            reason: "removed".to_owned(),
        };
        let record = cell.add_operator_record(RecordBody::EndOfService(end));
        attest_record(cell, &record, at_ms + 5000);
        attest_record(cell, &record, at_ms + 15_000);
    }
    // Stations 0 to 2 stay undeclared, so that the summaries prove completeness.
    cell.declare_stations(random.random_range(3..8)..7, START_MS, None);
}

fn write_random_exhibit(directory: &Path, mut cell: TestCell, random: &mut impl Rng) {
    add_random_records(&mut cell, random);
    let mut excerpts: Vec<Excerpt> = Vec::new();
    // By station: the listed readings and seals.
    let mut listings = vec![(Vec::new(), Vec::new()); random.random_range(5..8)];
    let forks = [
        TestReading::at_time(3, START_MS + 95_000),
        TestReading::at_time(20, START_MS + 45_000),
    ];
    for (number, reading) in create_readings(0..READING_COUNT)
        .into_iter()
        .chain(forks)
        .enumerate()
    {
        let mut stations: Vec<u16> = (0..7).collect();
        stations.shuffle(random);
        let is_fork = number >= READING_COUNT as usize;
        let signers = &stations[..if is_fork && random.random_bool(0.9) {
            0
        } else {
            random.random_range(3..8)
        }];
        let delays_s = [[0, 1], [0, 40], [30, 60]].choose(random).copied().unwrap();
        let mut draw_received = || {
            reading
                .clone()
                .with_received_s(reading.received_s + delays_s.choose(random).unwrap())
        };
        let mut times = Vec::new();
        for &station in signers {
            let received = draw_received();
            times.push(received.received_s);
            excerpts.extend(cell.sign_testimony([station], &[received]));
        }
        times.sort_unstable();
        let seal = cell.sign_seal(stations[..5].iter().copied(), &[draw_received()]);
        let is_sealed = !is_fork && random.random_bool(0.3);
        let is_listed_as_certified = signers.len() >= 5 && random.random_bool(0.85);
        for (unsealed, seals) in &mut listings {
            let listed_s = match random.random_range(0..12) {
                0 => continue,
                1.. if is_sealed => {
                    seals.push(seal.clone());
                    continue;
                }
                // The time of the certificate of any five signers.
                1.. if is_listed_as_certified => times[random.random_range(2..times.len() - 2)],
                1..4 => WITNESS_MISMATCH,
                4 => FORKED,
                _ => UNCERTIFIED,
            };
            unsealed.push(reading.clone().with_received_s(listed_s));
        }
        excerpts.extend(is_sealed.then_some(seal));
    }
    let from_ms = START_MS + random.random_range(0..4) * SAMPLE_PERIOD_MS;
    let times_ms = from_ms..from_ms + random.random_range(6..14) * SAMPLE_PERIOD_MS;
    let as_of_ms = END_MS
        + if random.random_bool(0.2) {
            200 * DAY_MS
        } else {
            0
        };
    let summaries = (0..)
        .zip(&listings)
        .flat_map(|(station, (unsealed, seals))| {
            (cell.sign_summary(
                station,
                times_ms.clone(),
                as_of_ms,
                &create_listing(unsealed, seals),
            ))
            .extract_excerpts(|range| range.sensor == SENSOR)
        });
    let page = EvidencePage {
        range: SensorRange {
            sensor: SENSOR,
            from_ms,
            to_ms: times_ms.end,
        },
        summaries: summaries.collect(),
        excerpts: excerpts.into_iter().map(Into::into).collect(),
    };
    try_write_exhibit(directory, &cell, Header::default(), vec![page]).unwrap();
}
