//! An exhibit with every kind of stretch that a report describes.

use std::path::Path;

use jiff::tz::TimeZone;
use pastnet_evidence::read::{FORKED, SensorRange};
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Declaration, DeliveryLimit, Device, EndOfService, FieldValue, RecordBody, Sensor, SensorBatch,
    Site, SiteList, Subject, Variable, WITNESS_MISMATCH,
};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_verify::totals::{Interval, TotalsRequest};
use pastnet_verify::{Header, UtcOffsets};

use super::builder::*;

const HOUR_MS: u64 = 3_600_000;
/// The first midnight in Denver after [`START_MS`], and the eighth.
const FIRST_HOUR: u32 = 23;
const LAST_HOUR: u32 = FIRST_HOUR + 7 * 24;
pub const SENSORS: [SensorId; 4] = [
    SensorId::new(CELL, 0),
    SensorId::new(CELL, 1),
    SensorId::new(CELL, 2),
    SensorId::new(CELL, 3),
];

fn get_time_ms(hour: u32) -> u64 {
    START_MS + u64::from(hour) * HOUR_MS
}

/// Returns a reading of a daily cycle around `mean` hundredths.
fn create_reading(hour: u32, mean: i64) -> TestReading {
    let value = Decimal::new(mean + (i64::from(hour % 24) - 12).abs() * mean / 40, 2);
    TestReading::at_time(hour, get_time_ms(hour)).with_values(&[Some(value)])
}

fn add_records(cell: &mut TestCell) {
    let define_device = |name: &str, site: &str, installed_hour, predecessor| Sensor {
        site: site.to_owned(),
        variables: [Variable {
            name: "discharge".to_owned(),
            unit: "cfs".to_owned(),
        }]
        .into(),
        sample_period_ms: HOUR_MS,
        installed_at_ms: get_time_ms(installed_hour),
        predecessor,
        ..create_sensor(name)
    };
    let devices = [
        define_device("0412", "Mill Ditch headgate", 0, None),
        define_device("0412b", "Mill Ditch headgate", 100, Some(SENSORS[0])),
        define_device("0587", "Orchard Canal", 0, None),
        define_device("0633", "Upper Flume", 0, None),
    ];
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(SENSORS[0], devices)));
    let site = Site {
        devices: SENSORS[..2].to_vec(),
        name: "Mill Ditch headgate".to_owned(),
    };
    cell.add_operator_record(RecordBody::Sites(SiteList {
        cell: CELL,
        sites: vec![site],
    }));
    let limit = cell.add_root_record(RecordBody::DeliveryLimit(DeliveryLimit::new(7 * DAY_MS)));
    cell.activate_record(&limit, 0);
    let end = cell.add_operator_record(RecordBody::EndOfService(EndOfService {
        device: Device::Sensor(SENSORS[0]),
        at_ms: get_time_ms(104),
        reason: "Replaced by 0412b".to_owned(),
    }));
    cell.activate_record(&end, get_time_ms(104));
    cell.add_operator_record(RecordBody::Declaration(Declaration {
        subject: Subject::Sensors(vec![SENSORS[2]]),
        at_ms: get_time_ms(150),
        reason: "Enclosure found open".to_owned(),
    }));
    amend_sensor(
        cell,
        SENSORS[3],
        Some(0),
        FieldValue::Attribute("water right".to_owned(), "W-1187".to_owned()),
    );
}

/// Writes the exhibit, and returns the cell as it then is.
pub fn write_dispute(directory: &Path, mut cell: TestCell) -> TestCell {
    add_records(&mut cell);
    let as_of_ms = get_time_ms(LAST_HOUR + 5 * 24);
    cell.evolve_keys(as_of_ms);
    let list_readings =
        |hours: std::ops::Range<u32>, mean| hours.map(move |hour| create_reading(hour, mean));
    let delay_reading = |reading: TestReading| {
        let received_s = reading.received_s + 8 * 86_400;
        reading.with_received_s(received_s)
    };
    let sealed: [Vec<TestReading>; 4] = [
        list_readings(0..50, 1240)
            .chain(list_readings(59..104, 1240))
            .collect(),
        list_readings(100..LAST_HOUR, 1265).collect(),
        list_readings(0..150, 3110)
            .chain(list_readings(150..LAST_HOUR, 1400))
            .collect(),
        (list_readings(0..60, 480))
            .chain(list_readings(60..78, 700).map(delay_reading))
            .chain(list_readings(78..LAST_HOUR, 480))
            .collect(),
    ];
    let unsealed: [Vec<TestReading>; 4] = [
        list_readings(52..55, 90)
            .map(|reading| reading.with_received_s(WITNESS_MISMATCH))
            .collect(),
        Vec::new(),
        Vec::new(),
        list_readings(130..142, 150)
            .map(|reading| reading.with_received_s(FORKED))
            .collect(),
    ];
    let range_ms = get_time_ms(FIRST_HOUR)..get_time_ms(LAST_HOUR);
    let pages = [1, 2, 3, 0].map(|index| {
        let range = SensorRange {
            sensor: SENSORS[index],
            from_ms: range_ms.start - HOUR_MS * 3 / 2,
            to_ms: range_ms.end,
        };
        create_sensor_page(&cell, range, as_of_ms, &sealed[index], &unsealed[index])
    });
    let zone = TimeZone::posix("MST7MDT,M3.2.0,M11.1.0").unwrap();
    let totals = TotalsRequest::new(
        "discharge".to_owned(),
        "acre-ft".parse().unwrap(),
        range_ms,
        Some(Interval::DAY),
        &zone,
    );
    let header = Header {
        case_reference: "Sample case 1".to_owned(),
        preparer: "Sample observatory".to_owned(),
        time_zone: UtcOffsets {
            name: "America/Denver".to_owned(),
            ..UtcOffsets::new(&zone, START_MS - DAY_MS..as_of_ms + DAY_MS)
        },
        sites: ["Mill Ditch headgate", "Orchard Canal", "Upper Flume"]
            .map(str::to_owned)
            .into(),
        totals: Some(totals.unwrap()),
        ..Header::default()
    };
    try_write_exhibit(directory, &cell, header, pages.into()).unwrap();
    cell
}
