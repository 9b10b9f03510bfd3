//! Random changes to the JSON shape of a page, or of an unpublished record that the operator key then
//! signs. None may be accepted with other rows or totals, and every verifier must give the same exit code.

use std::fs;

use pastnet_evidence::test_support::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::CaseWriter;
use super::builder::*;
use super::gauge::Gauge;
use super::mutated::{add_mutated_case, read_results};

const CASE_COUNT: u64 = 160;
/// A record from this time on affects no row, so only its shape can reject the exhibit.
const LATER_MS: u64 = END_MS + 9 * DAY_MS;

/// Returns the kind, the header and the entries of valid records.
fn list_records() -> Vec<(&'static str, Value, Vec<Value>)> {
    let (sensor, reason) = (SENSOR.0, || vec![json!("reason")]);
    let station = json!({"station": 0, "last_proven_period": null});
    let definition =
        json!(["other", "canal", [["flow", "cfs"]], 1000, 1, 0, [1.5, 2], null, {"a": "b"}]);
    let changes = json!([{"site": "canal"}, {"unit": [0, "m"]}, {"attribute": ["a", "b"]}]);
    vec![
        (
            "declaration",
            json!({"at_ms": LATER_MS, "subject": {"sensors": [sensor]}}),
            reason(),
        ),
        (
            "declaration",
            json!({"at_ms": LATER_MS, "subject": {"station": station}}),
            reason(),
        ),
        (
            "end_of_service",
            json!({"at_ms": LATER_MS, "device": {"sensor": sensor}}),
            reason(),
        ),
        (
            "sensor_range",
            json!({"first_sensor": sensor + 100}),
            vec![definition],
        ),
        (
            "sites",
            json!({"cell": CELL.0, "sites": [[sensor + 100]]}),
            vec![json!("canal")],
        ),
        (
            "amendment",
            json!({"sensors": [sensor], "corrected_from_ms": null}),
            vec![json!("reason"), changes],
        ),
    ]
}

/// Returns the JSON pointer of `value`, which is `pointer`, and those of all values in it.
fn list_pointers(value: &Value, pointer: String) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Array(items) => (0..)
            .map(|index: usize| index.to_string())
            .zip(items)
            .collect(),
        Value::Object(members) => members
            .iter()
            .map(|(key, item)| (key.clone(), item))
            .collect(),
        _ => Vec::new(),
    };
    (children.into_iter())
        .flat_map(|(key, child)| list_pointers(child, format!("{pointer}/{key}")))
        .chain([pointer.clone()])
        .collect()
}

/// Adds, removes or replaces one value in `document`.
fn mutate_json(document: &mut Value, random: &mut ChaCha8Rng) {
    let pointers = list_pointers(document, String::new());
    let value = (document.pointer_mut(pointers.choose(random).unwrap())).unwrap();
    let members = [
        ("sensors", json!([SENSOR.0])),
        ("sensor", json!(SENSOR.0)),
        (
            "station",
            json!({"station": 999, "last_proven_period": null}),
        ),
        ("subject", json!({"sensors": [SENSOR.0 + 1]})),
    ];
    let scalars = json!([null, true, -1, 1.5, 1e30, "", "ab", [], {}]);
    match (value, random.random_range(0..3)) {
        (Value::Object(object), 0) if !object.is_empty() => {
            let key = object
                .keys()
                .nth(random.random_range(0..object.len()))
                .cloned();
            object.remove(&key.unwrap());
        }
        (Value::Object(object), _) => {
            let (key, member) = members.choose(random).unwrap().clone();
            object.insert(key.to_owned(), member);
        }
        (Value::Array(items), 0) => drop(items.pop()),
        (Value::Array(items), 1) => items.extend(items.first().cloned()),
        (value @ Value::Number(_), 0) => *value = json!(value.as_f64()),
        (value, _) => *value = scalars.as_array().unwrap().choose(random).unwrap().clone(),
    }
}

fn sign_record(
    cell: &TestCell,
    kind: &str,
    issued_at: &str,
    header: &Value,
    entries: &[Value],
) -> String {
    let members =
        format!(r#""version":2,"issued_at_ms":{issued_at},"header":{{"{kind}":{header}}}"#);
    sign_record_text(
        cell,
        &members,
        kind,
        &Vec::from_iter(entries.iter().map(Value::to_string)),
    )
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    let (records, gauge) = (list_records(), Gauge::with_ratings(cases.history.clone()));
    let (kind, header, entries) = &records[0];
    let mut two_subjects = header.clone();
    two_subjects["subject"]["station"] = json!({"station": 999, "last_proven_period": null});
    for (name, expected, issued_at, header) in [
        ("later-declaration", (0, "72 verified"), "0", header),
        (
            "declaration-of-two-subjects",
            (1, "malformed record"),
            "0",
            &two_subjects,
        ),
        (
            "declaration-issued-at-nan",
            (1, "malformed record"),
            "NaN",
            header,
        ),
    ] {
        cases.add_case(name, expected, |directory, history| {
            history.write(directory);
            let line = sign_record(&history.cell, kind, issued_at, header, entries);
            edit_lines(directory, "registry.txt", |lines| lines.push(line));
            drop(rederive_exhibit(
                directory,
                history.cell.registry.fingerprint(),
            ));
            None
        });
    }
    let original = tempfile::tempdir().unwrap();
    gauge.write(original.path());
    let true_results = read_results(original.path());
    let version_5 = tempfile::tempdir().unwrap();
    gauge.write(version_5.path());
    convert_to_version_5(version_5.path(), gauge.cell.registry.fingerprint());
    let version_5_results = read_results(version_5.path());
    for seed in 0..CASE_COUNT {
        let name = format!("mutated-json-{seed}");
        let (directory, random) = (
            &cases.directory.join(&name),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        fs::create_dir(directory).unwrap();
        for entry in fs::read_dir(original.path()).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
        }
        if random.random_bool(0.8) {
            let (kind, mut header, mut entries) = records.choose(random).unwrap().clone();
            let index = random.random_range(0..entries.len());
            match random.random_range(0..10) {
                0 => drop(entries.remove(index)),
                1..5 => mutate_json(&mut entries[index], random),
                _ => mutate_json(&mut header, random),
            }
            let line = sign_record(&gauge.cell, kind, "0", &header, &entries);
            edit_lines(directory, "registry.txt", |lines| lines.push(line));
            add_mutated_case(cases, &name, &true_results);
        } else {
            convert_to_version_5(directory, gauge.cell.registry.fingerprint());
            edit_lines(directory, "evidence.jsonl", |lines| {
                let mut page = serde_json::from_str(&lines[0]).unwrap();
                mutate_json(&mut page, random);
                lines[0] = format!("{page} ");
            });
            add_mutated_case(cases, &name, &version_5_results);
        }
    }
}
