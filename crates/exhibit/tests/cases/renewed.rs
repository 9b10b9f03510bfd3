//! Exhibits whose signers were replaced, with records that have the present members' evidence.

use std::path::Path;

use pastnet_evidence::test_support::*;
use pastnet_evidence::{Excerpt, Sensor, UNCERTIFIED};
use pastnet_protocol::Decimal;
use pastnet_verify::RecordsFile;
use pastnet_verify::format::EvidencePage;

use super::CaseWriter;
use super::builder::*;

const UNPROVEN: &str = "Completeness unproven";
const END_S: u32 = (END_MS / 1000) as u32;
const LATER_MS: u64 = END_MS + DAY_MS;
/// The members after stations 0 to 2 are replaced.
const PRESENT_STATIONS: [u16; 5] = [3, 4, 5, 6, 7];

/// Returns the page of all days in which `stations` list `seals` and `unsealed`.
fn create_whole_page(
    cell: &TestCell,
    signers: ([u16; 5], u64),
    unsealed: &[TestReading],
    seals: Vec<Excerpt>,
) -> EvidencePage {
    create_signed_page(cell, START_MS, signers, unsealed, seals)
}

/// Like [`create_whole_page`], from `from_ms` on.
fn create_signed_page(
    cell: &TestCell,
    from_ms: u64,
    (stations, as_of_ms): ([u16; 5], u64),
    unsealed: &[TestReading],
    seals: Vec<Excerpt>,
) -> EvidencePage {
    let listing = create_listing(unsealed, &seals);
    let summaries =
        stations.map(|station| cell.sign_summary(station, from_ms..END_MS, as_of_ms, &listing));
    EvidencePage {
        summaries: (summaries.iter())
            .flat_map(|summary| summary.extract_excerpts(|range| range.sensor == SENSOR))
            .collect(),
        ..create_page(cell, from_ms..END_MS, as_of_ms, &listing, seals)
    }
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    for (variant, expected) in [
        ("genuine", (0, "24 verified")),
        ("by-longer-page", (0, "24 verified")),
        ("by-later-page", (3, UNPROVEN)),
        ("reading-in-flight", (0, "24 verified")),
        ("reading-received-before-as-of", (3, UNPROVEN)),
        ("backlog", (0, "24 verified")),
        ("backlog-with-open-window", (3, UNPROVEN)),
        ("without-evidence", (3, UNPROVEN)),
        ("by-retired-keys", (3, UNPROVEN)),
        ("omitted-reading", (3, UNPROVEN)),
        ("downgraded-reading", (3, UNPROVEN)),
        ("altered-reading", (3, UNPROVEN)),
        ("invented-reading", (3, "verified -> unsupported")),
        (
            "unpublished-declaration",
            (3, "Unconfirmed record     declaration"),
        ),
    ] {
        cases.add_case(
            &format!("renewed-{variant}"),
            expected,
            |directory, history| Some(write_renewed_exhibit(directory, history.cell, variant)),
        );
    }
}

/// Writes the exhibit of `variant`, and returns its records file.
pub fn write_renewed_exhibit(directory: &Path, mut cell: TestCell, variant: &str) -> Vec<u8> {
    let (mut genuine, mut unsealed) = (create_day_readings(0), Vec::new());
    if variant == "backlog" {
        let sensor = Sensor {
            window_length: 1,
            ..cell.registry.get_sensor(SENSOR).unwrap().clone()
        };
        redefine_sensor(&mut cell, sensor);
    }
    let (mut stated, mut maker) = (genuine.clone(), cell.clone());
    let create_reading = |age_ms, received_s| {
        TestReading::at_time(READINGS_PER_DAY, END_MS - age_ms).with_received_s(received_s)
    };
    match variant {
        "by-longer-page" => {
            genuine.iter_mut().for_each(|reading| reading.index += 1);
            stated.clone_from(&genuine);
            genuine.insert(0, TestReading::at_time(0, START_MS - 1));
        }
        "reading-in-flight" => genuine.push(create_reading(60_000, END_S)),
        "reading-received-before-as-of" => genuine.push(create_reading(2000, END_S - 1)),
        "backlog" | "backlog-with-open-window" => genuine.push(create_reading(60_001, END_S)),
        "omitted-reading" => drop(stated.remove(5)),
        "downgraded-reading" => unsealed.push(stated.remove(5).with_received_s(UNCERTIFIED)),
        "altered-reading" => stated[5] = stated[5].clone().with_values(&[Some(Decimal::new(9, 0))]),
        "invented-reading" => drop(genuine.pop()),
        "unpublished-declaration" => drop(maker.declare_sensor(END_MS - 1)),
        _ => {}
    }
    let retired = ([0, 1, 2, 3, 4], END_MS);
    let page = create_whole_page(
        &maker,
        retired,
        &unsealed,
        vec![maker.sign_seal(0..5, &stated)],
    );
    write_exhibit(directory, &maker, vec![page]);

    for slot in 0..3 {
        cell.replace_station(slot, u16::from(slot) + 7, END_MS + 1, &[]);
    }
    cell.evolve_keys(LATER_MS);
    let seals = vec![cell.sign_seal(PRESENT_STATIONS, &genuine)];
    let create_present_page = |from_ms| {
        let signers = (PRESENT_STATIONS, LATER_MS);
        create_signed_page(&cell, from_ms, signers, &[], seals.clone())
    };
    let evidence = match variant {
        "without-evidence" => Vec::new(),
        "by-retired-keys" => vec![create_whole_page(&cell, retired, &[], seals)],
        "by-longer-page" => vec![create_present_page(START_MS - 1)],
        "by-later-page" => vec![create_present_page(START_MS + 1)],
        _ => vec![create_present_page(START_MS)],
    };
    let pages = vec![create_whole_page(
        &cell,
        (PRESENT_STATIONS, LATER_MS),
        &[],
        Vec::new(),
    )];
    let file = RecordsFile {
        pages,
        evidence,
        ..create_records_file(&cell, &[SENSOR])
    };
    file.encode()
}
