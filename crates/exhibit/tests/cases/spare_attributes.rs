//! Attributes that no total depends on stay out of exhibits, and the others cannot be hidden among them.

use pastnet_evidence::test_support::{SENSOR, create_sensor};
use pastnet_evidence::{Amendment, FieldValue, Record, RecordBody, SensorAmendment, SensorBatch};

use super::builder::*;
use super::*;

const GATE_CODE: &str = "gate-4711";
const PHONE: &str = "555-0137";
const ACCEPTED: (u8, &str) = (0, "72 verified");

/// Adds and returns a definition and an amendment that each have a spare attribute and one that totals interpret.
fn add_descriptions(history: &mut History, is_inline: bool) -> [Record; 2] {
    let mut sensor = history.cell.registry.get_sensor(SENSOR).unwrap().clone();
    let mut neighbour = create_sensor("neighbour");
    (sensor.attributes).insert("Gate code".to_owned(), GATE_CODE.to_owned());
    (sensor.attributes).insert("Parallel_Meter".to_owned(), "yes".to_owned());
    (neighbour.attributes).insert("Gate code".to_owned(), "other-code".to_owned());
    let changes = [
        ("Phone", PHONE),
        ("Gate code", ""),
        ("COUNTER rollover", "1000"),
    ]
    .map(|(name, value)| FieldValue::Attribute(name.to_owned(), value.to_owned()));
    let amendment = Amendment {
        sensors: vec![SensorAmendment {
            sensor: SENSOR,
            changes: changes.into(),
        }],
        corrected_from_ms: Some(0),
        reason: "typing error".to_owned(),
    };
    let records = [
        RecordBody::Sensors(SensorBatch::new(SENSOR, [sensor, neighbour])),
        RecordBody::Amendment(amendment),
    ]
    .map(|body| match is_inline {
        true => history.cell.add_record_with_inline_attributes(body),
        false => history.cell.add_root_record(body),
    });
    history.cell.activate_record(&records[1], END_MS);
    let attributes = &history.cell.registry.get_sensor(SENSOR).unwrap().attributes;
    assert_eq!(
        Vec::from_iter(attributes.keys()),
        ["COUNTER rollover", "Parallel_Meter", "Phone"]
    );
    records
}

/// Replaces the exhibit's copy of `record` with `content`.
fn replace_copy(directory: &Path, record: &Record, content: &str) {
    let text = fs::read_to_string(directory.join("registry.txt")).unwrap();
    let records = pastnet_evidence::decode_records(text.as_bytes()).unwrap();
    let copy = records.iter().find(|it| *it == record).unwrap();
    replace_text(directory, "registry.txt", copy.get_content(), content);
}

pub(super) fn add_cases(writer: &mut CaseWriter) {
    writer.add_case("spare-attributes", ACCEPTED, |directory, mut history| {
        add_descriptions(&mut history, false);
        history.write(directory);
        let file = create_records_file(&history.cell, &[SENSOR]);
        let text = fs::read_to_string(directory.join("registry.txt")).unwrap();
        assert!(text.contains("Parallel_Meter") && text.contains("COUNTER rollover"));
        let contents = file.records.iter().map(Record::get_content);
        let text = text
            + &fs::read_to_string(directory.join("report.html")).unwrap()
            + &String::from_iter(contents);
        for marker in [GATE_CODE, PHONE, "Gate code", "Other columns"] {
            assert!(!text.contains(marker), "the output has {marker}");
        }
        Some(file.encode())
    });
    writer.add_case(
        "inline-spare-attributes",
        ACCEPTED,
        |directory, mut history| {
            add_descriptions(&mut history, true);
            history.write(directory);
            let report = fs::read_to_string(directory.join("report.html")).unwrap();
            let expected = format!("<q>Gate code: {GATE_CODE}; Phone: {PHONE}</q>");
            assert!(
                report.contains(&expected) && !report.contains("other-code"),
                "{report}"
            );
            None
        },
    );
    writer.add_case(
        "newer-spare-entry-is-disclosed",
        ACCEPTED,
        |directory, mut history| {
            let records = add_descriptions(&mut history, false);
            history.write(directory);
            let mut file = create_records_file(&history.cell, &[SENSOR]);
            file.records.extend(records);
            Some(file.encode())
        },
    );
    for (index, name, spare_name) in [(0, "definition", "Gate code"), (1, "amendment", "Phone")] {
        writer.add_case(
            &format!("{name}-beside-spare-entry-is-withheld"),
            (1, "withholds"),
            |directory, mut history| {
                let record = &add_descriptions(&mut history, false)[index];
                history.write(directory);
                let copy = record.withhold_entries(|other| other == index).unwrap();
                replace_copy(directory, record, copy.get_content());
                None
            },
        );
        writer.add_case(
            &format!("totals-attribute-in-spare-entry-of-{name}"),
            (1, "affects totals"),
            |directory, mut history| {
                let record = &add_descriptions(&mut history, false)[index];
                history.write(directory);
                replace_copy(
                    directory,
                    record,
                    &record.get_content().replace(spare_name, "Same_REGISTER"),
                );
                None
            },
        );
    }
}
