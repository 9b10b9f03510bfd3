//! A gauge with ratings and annotations, the forgeries that the holder of the root and operator
//! keys can make of its exhibit, and the records that can follow it.

use std::fs;
use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    KEY_PERIOD_MS, Record, RecordBody, Registry, Sensor, SeriesRecord, encode_records,
};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_verify::{Header, RecordsFile, write_manifest};
use serde_json::{Value, json};

use super::CaseWriter;
use super::builder::*;

const SITE: &str = "weir";
const MISSING_RECORD: &str = "which is omitted";
const FEW_SIGNATURES: &str = "lacks valid signatures of enough";
const ROW_MISMATCH: &str = "does not match the evidence";
const CHANGED_TOTAL: &str = "the total of site \"weir\" changes";

/// Returns a series record of `sensors` with `entry`, which is in the format's JSON.
pub fn create_series_body(sensors: &[SensorId], entry: Value) -> RecordBody {
    RecordBody::Series(SeriesRecord {
        sensors: sensors.to_vec(),
        entry: Some(serde_json::from_str(&entry.to_string()).unwrap()),
    })
}

/// Returns the header of an exhibit with the totals of `site`, in `m3`.
pub fn create_totals_header(
    site: &str,
    (variable, kind): (&str, &str),
    boundaries_ms: &[u64],
) -> Header {
    let totals =
        json!({"variable": variable, "kind": kind, "unit": "m3", "boundaries_ms": boundaries_ms});
    Header {
        sites: vec![site.to_owned()],
        totals: Some(serde_json::from_value(totals).unwrap()),
        ..Header::default()
    }
}

/// Returns a record about the stage that applies from hour `from_hour` to hour `to_hour`.
fn create_stage_body(from_hour: u64, to_hour: Option<u64>, effect: Value) -> RecordBody {
    let [from_ms, to_ms] =
        [Some(from_hour), to_hour].map(|hour| hour.map(|hour| START_MS + hour * KEY_PERIOD_MS));
    let entry = json!({"site": SITE, "variable": "stage", "from_ms": from_ms, "to_ms": to_ms,
        "effect": effect, "reason": "field visit"});
    create_series_body(&[SENSOR], entry)
}

fn create_rating_body(max_discharge: &str) -> RecordBody {
    let curve = json!({"linear": {"points": [["0", "0"], ["2", max_discharge]]}});
    let rating = json!({"variable": "discharge", "unit": "m3/s", "stage_unit": "m",
        "source": "table", "curve": curve});
    create_stage_body(0, None, json!({"rating": rating}))
}

fn create_withdrawal_body(record: &Record) -> RecordBody {
    create_stage_body(0, None, json!({"withdrawal": hex::encode(record.id())}))
}

/// A series record and the attestation of its stored time.
#[derive(Clone)]
struct AttestedRecord {
    record: Record,
    attestation: Record,
}

/// Adds `body`, with a stored time after that of all earlier records.
fn store_record(cell: &mut TestCell, body: RecordBody) -> AttestedRecord {
    let record = cell.add_operator_record(body);
    let attestation = cell.attest_record(&record, END_MS + 1000 * cell.registry.len() as u64);
    AttestedRecord {
        record,
        attestation,
    }
}

/// Three days of an hourly stage of 1 m.
#[derive(Clone)]
struct Gauge {
    cell: TestCell,
    /// Gives 5 m3/s. `rating` supersedes it only by its later stored time.
    first_rating: AttestedRecord,
    /// Gives 4 m3/s.
    rating: AttestedRecord,
    /// Of 6 hours.
    exclusion: AttestedRecord,
    /// Of an offset of 0.5 m.
    withdrawal: AttestedRecord,
}

impl Gauge {
    fn new(mut cell: TestCell) -> Self {
        let sensor = Sensor {
            site: SITE.to_owned(),
            sample_period_ms: KEY_PERIOD_MS,
            ..create_sensor("gauge")
        };
        redefine_sensor(&mut cell, sensor);
        let mut store = |body| store_record(&mut cell, body);
        let first_rating = store(create_rating_body("10"));
        let rating = store(create_rating_body("8"));
        let exclusion = store(create_stage_body(30, Some(36), json!("exclude")));
        let offset = store(create_stage_body(50, None, json!({"offset": "0.5"})));
        let withdrawal = store(create_withdrawal_body(&offset.record));
        Self {
            cell,
            first_rating,
            rating,
            exclusion,
            withdrawal,
        }
    }

    /// Returns the cell as it would be without the records `removed` and with `added`.
    fn change_records(&self, removed: &[&Record], added: &[&Record]) -> TestCell {
        let records = (self.cell.registry.list_records())
            .filter(|record| removed.iter().all(|other| other.id() != record.id()))
            .chain(added.iter().copied());
        let fingerprint = self.cell.registry.fingerprint();
        TestCell {
            registry: Registry::from_records(fingerprint, records.cloned().collect()).unwrap(),
            ..self.cell.clone()
        }
    }

    /// Writes the exhibit with the rows, totals, report and records of `claimed`, the genuine
    /// evidence, and a matching manifest.
    fn write_forgery(&self, directory: &Path, claimed: &TestCell) {
        let genuine = tempfile::tempdir().unwrap();
        write_gauge_exhibit(genuine.path(), &self.cell);
        write_gauge_exhibit(directory, claimed);
        let read_totals = |path: &Path| fs::read(path.join("totals.csv")).unwrap();
        assert_ne!(read_totals(genuine.path()), read_totals(directory));
        let name = "evidence.bin";
        fs::copy(genuine.path().join(name), directory.join(name)).unwrap();
        let header = serde_json::from_slice(&fs::read(directory.join("exhibit.json")).unwrap());
        write_manifest(directory, &header.unwrap()).unwrap();
    }
}

fn write_gauge_exhibit(directory: &Path, cell: &TestCell) {
    write_exhibit_with_records(directory, cell, cell);
}

/// Writes the evidence of `cell` with the records of `enclosed`.
fn write_exhibit_with_records(directory: &Path, cell: &TestCell, enclosed: &TestCell) {
    let readings = (0..DAY_COUNT)
        .flat_map(create_day_readings)
        .map(|reading| reading.with_values(&[Some(Decimal::new(100, 2))]));
    let range = SensorRange {
        sensor: SENSOR,
        from_ms: 0,
        to_ms: END_MS,
    };
    let page = create_sensor_page(cell, range, END_MS, &Vec::from_iter(readings), &[]);
    let header = create_totals_header(SITE, ("discharge", "rate"), &[START_MS, END_MS]);
    try_write_exhibit(directory, enclosed, header, vec![page]).unwrap();
}

fn format_record(record: &Record) -> String {
    let line = String::from_utf8(encode_records([record])).unwrap();
    line.trim_end().to_owned()
}

fn append_line(directory: &Path, line: String) {
    edit_lines(directory, "registry.txt", |lines| lines.push(line));
}

impl CaseWriter<'_> {
    fn add_forgery(&mut self, name: &str, error: &'static str, forge: impl FnOnce(&Path, &Gauge)) {
        self.add_case(name, (1, error), |directory, history| {
            forge(directory, &Gauge::new(history.cell));
            None
        });
    }
}

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    // 66 hours at 4 m3/s.
    cases.add_case("gauge", (0, "950400.000000 m3"), |directory, history| {
        write_gauge_exhibit(directory, &Gauge::new(history.cell).cell);
        None
    });
    add_unconfirmed_cases(cases);
    add_changed_rating_cases(cases);
    add_dropped_record_cases(cases, "annotation", |gauge| &gauge.exclusion);
    add_dropped_record_cases(cases, "withdrawal", |gauge| &gauge.withdrawal);
    add_dropped_record_cases(cases, "rating", |gauge| &gauge.rating);
    add_backdating_cases(cases);
    add_newer_record_cases(cases);
}

/// Each exhibit has a rating that was stored after its summaries were signed.
fn add_unconfirmed_cases(cases: &mut CaseWriter<'_>) {
    type CreateRecords = fn(&TestCell, &TestCell) -> Option<RecordsFile>;
    let mut add_case = |name, expected, create_records: CreateRecords| {
        cases.add_case(name, expected, |directory, history| {
            let earlier = Gauge::new(history.cell).cell;
            let mut later = earlier.clone();
            store_record(&mut later, create_rating_body("6"));
            write_exhibit_with_records(directory, &earlier, &later);
            create_records(&earlier, &later).map(RecordsFile::encode)
        });
    };
    let unconfirmed = (3, "Unconfirmed record");
    add_case("unconfirmed-rating", unconfirmed, |_, _| None);
    add_case("rating-before-its-records", unconfirmed, |earlier, _| {
        Some(create_records_file(earlier, &[SENSOR]))
    });
    add_case(
        "rating-confirmed-by-records",
        (0, "712800.000000 m3"),
        |_, later| Some(create_records_file(later, &[SENSOR])),
    );
}

fn add_changed_rating_cases(cases: &mut CaseWriter<'_>) {
    /// Returns the new rating, of which the forger has no attestation.
    fn write_changed_rating(directory: &Path, gauge: &Gauge) -> AttestedRecord {
        let mut claimed = gauge.cell.clone();
        let changed = store_record(&mut claimed, create_rating_body("6"));
        gauge.write_forgery(directory, &claimed);
        let line = format_record(&changed.attestation);
        edit_lines(directory, "registry.txt", |lines| {
            lines.retain(|other| *other != line)
        });
        changed
    }
    cases.add_forgery("unattested-rating", ROW_MISMATCH, |directory, gauge| {
        write_changed_rating(directory, gauge);
    });
    cases.add_forgery("replaced-rating", MISSING_RECORD, |directory, gauge| {
        let changed = write_changed_rating(directory, gauge);
        let line = format_record(&gauge.rating.record);
        edit_lines(directory, "registry.txt", |lines| {
            lines.retain(|other| *other != line)
        });
        append_line(directory, format_record(&changed.attestation));
    });
    cases.add_forgery(
        "edited-rating",
        "signature is invalid",
        |directory, gauge| {
            let changed = write_changed_rating(directory, gauge).record;
            let line = format_record(&changed);
            edit_lines(directory, "registry.txt", |lines| {
                lines.retain(|other| *other != line)
            });
            replace_text(directory, "registry.txt", r#"["2","8"]"#, r#"["2","6"]"#);
            let ids = [&changed, &gauge.rating.record].map(|record| hex::encode(record.id()));
            replace_text(directory, "readings.csv", &ids[0], &ids[1]);
        },
    );
    cases.add_forgery("activated-rating", "activation", |directory, gauge| {
        let changed = write_changed_rating(directory, gauge).record;
        let body = create_activation(&changed, END_MS + KEY_PERIOD_MS);
        let activation = gauge.cell.sign_record(&gauge.cell.root_key, body);
        append_line(directory, format_record(&activation));
    });
}

fn add_dropped_record_cases(
    cases: &mut CaseWriter<'_>,
    kind: &str,
    select: fn(&Gauge) -> &AttestedRecord,
) {
    let write_dropped = |directory: &Path, gauge: &Gauge| {
        let dropped = select(gauge).clone();
        let claimed = gauge.change_records(&[&dropped.record, &dropped.attestation], &[]);
        gauge.write_forgery(directory, &claimed);
        dropped
    };
    let name = format!("dropped-{kind}");
    cases.add_forgery(&name, MISSING_RECORD, |directory, gauge| {
        let dropped = write_dropped(directory, gauge);
        append_line(directory, format_record(&dropped.attestation));
    });
    let name = format!("{kind}-without-attestation");
    cases.add_forgery(&name, MISSING_RECORD, |directory, gauge| {
        let dropped = write_dropped(directory, gauge);
        append_line(directory, format_record(&dropped.record));
    });
    let name = format!("withheld-{kind}");
    cases.add_forgery(&name, "withh", |directory, gauge| {
        let dropped = write_dropped(directory, gauge);
        let withheld = dropped.record.withhold_entries(|_| true).unwrap();
        append_line(directory, format_record(&withheld));
        append_line(directory, format_record(&dropped.attestation));
    });
    let name = format!("ignored-{kind}");
    cases.add_forgery(&name, ROW_MISMATCH, |directory, gauge| {
        let dropped = write_dropped(directory, gauge);
        append_line(directory, format_record(&dropped.record));
        append_line(directory, format_record(&dropped.attestation));
    });
}

/// Each forgery dates `rating` before the readings, so that `first_rating` would supersede it.
fn add_backdating_cases(cases: &mut CaseWriter<'_>) {
    const BACKDATED_MS: u64 = START_MS + 1000;
    let add_case = |cases: &mut CaseWriter<'_>, name, error, forge: fn(&Gauge) -> String| {
        cases.add_forgery(name, error, |directory, gauge| {
            let backdated = sign_backdated_attestation(gauge, 0..5);
            gauge.write_forgery(directory, &gauge.change_records(&[], &[&backdated]));
            let rows = fs::read_to_string(directory.join("readings.csv")).unwrap();
            assert!(rows.contains(&hex::encode(gauge.first_rating.record.id())));
            let line = format_record(&backdated);
            replace_text(directory, "registry.txt", &line, &forge(gauge));
        });
    };
    /// Signs with the keys that `stations` had at [`BACKDATED_MS`].
    fn sign_backdated_attestation(gauge: &Gauge, stations: std::ops::Range<usize>) -> Record {
        TestCell::new(1).sign_attestation(stations, &gauge.rating.record, BACKDATED_MS)
    }
    add_case(cases, "edited-stored-time", FEW_SIGNATURES, |gauge| {
        let attestation = &gauge.rating.attestation;
        let stored_ms = attestation.get_issued_at_ms();
        format_record(attestation).replace(&stored_ms.to_string(), &BACKDATED_MS.to_string())
    });
    add_case(
        cases,
        "stored-time-by-four-old-keys",
        FEW_SIGNATURES,
        |gauge| format_record(&sign_backdated_attestation(gauge, 0..4)),
    );
    add_case(
        cases,
        "stored-time-by-present-keys",
        FEW_SIGNATURES,
        |gauge| {
            format_record(&(gauge.cell).sign_attestation(0..7, &gauge.rating.record, BACKDATED_MS))
        },
    );
    add_case(cases, "stored-time-by-root-key", "activation", |gauge| {
        let body = create_activation(&gauge.rating.record, BACKDATED_MS);
        format_record(&gauge.cell.sign_record(&gauge.cell.root_key, body))
    });
}

fn add_newer_record_cases(cases: &mut CaseWriter<'_>) {
    let mut add_case = |name, expected, add_records: fn(&mut Gauge)| {
        cases.add_case(name, expected, |directory, history| {
            let mut gauge = Gauge::new(history.cell);
            write_gauge_exhibit(directory, &gauge.cell);
            add_records(&mut gauge);
            Some(create_records_file(&gauge.cell, &[SENSOR]).encode())
        });
    };
    let (changed, unchanged) = ((3, CHANGED_TOTAL), (0, "950400.000000 m3"));
    add_case("later-rating", changed, |gauge| {
        store_record(&mut gauge.cell, create_rating_body("6"));
    });
    add_case("later-flag", (3, "has been added"), |gauge| {
        let body = create_stage_body(1, Some(2), json!({"flag": "ice"}));
        store_record(&mut gauge.cell, body);
    });
    add_case("later-withdrawal", changed, |gauge| {
        let body = create_withdrawal_body(&gauge.exclusion.record);
        store_record(&mut gauge.cell, body);
    });
    add_case("later-revocation", changed, |gauge| {
        let retained = [&gauge.rating.record, &gauge.first_rating.record];
        gauge.cell.revoke_operator(&retained);
    });
    add_case("later-shift-after-the-range", unchanged, |gauge| {
        let body = create_stage_body(72, None, json!({"shift": "0.1"}));
        store_record(&mut gauge.cell, body);
    });
    add_case("later-withdrawn-exclusion", unchanged, |gauge| {
        let body = create_stage_body(0, None, json!("exclude"));
        let exclusion = store_record(&mut gauge.cell, body).record;
        store_record(&mut gauge.cell, create_withdrawal_body(&exclusion));
    });
    add_case("later-unattested-rating", unchanged, |gauge| {
        gauge.cell.add_operator_record(create_rating_body("6"));
    });
}
