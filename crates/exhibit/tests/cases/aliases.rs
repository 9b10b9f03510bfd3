//! Exhibits in which an id or a path has a second spelling.

use std::fs::File;
use std::io::Write;

use pastnet_evidence::test_support::*;
use pastnet_evidence::{Device, EndOfService, RecordBody};
use zip::ZipWriter;
use zip::write::{FullFileOptions, SimpleFileOptions};

use super::CaseWriter;
use super::builder::*;

const ALIAS: &str = "could replace a file of the exhibit";
const UNICODE_PATH_FIELD_ID: u16 = 0x7075;

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    add_id_cases(cases);
    add_path_cases(cases);
}

/// An attested end of service retires the third day. The attestation's id covers the decoded id of
/// that record, so its spelling needs no key.
fn add_id_cases(cases: &mut CaseWriter<'_>) {
    let convert_to_upper: fn(&str) -> String = str::to_uppercase;
    let insert_space: fn(&str) -> String = |id| format!("{} {}", &id[..2], &id[2..]);
    for (name, respell, has_true_rows, expected) in [
        ("upper-case-id", convert_to_upper, true, (0, "48 verified")),
        (
            "upper-case-id-forged-rows",
            convert_to_upper,
            false,
            (1, "does not match"),
        ),
        ("spaced-id", insert_space, true, (1, "registry.txt")),
        (
            "spaced-id-forged-rows",
            insert_space,
            false,
            (1, "registry.txt"),
        ),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let end = (history.cell).add_operator_record(RecordBody::EndOfService(EndOfService {
                device: Device::Sensor(SENSOR),
                at_ms: START_MS,
                reason: "removed".to_owned(),
            }));
            let at_ms = START_MS + 2 * DAY_MS;
            let mut earlier_cell = TestCell::new(1);
            earlier_cell.evolve_keys(at_ms);
            let attestation = earlier_cell.sign_attestation(0..5, &end, at_ms);
            history.cell.registry.insert_all(vec![attestation]).unwrap();
            history.write(directory);
            let id = hex::encode(end.id());
            replace_text(directory, "registry.txt", &id, &respell(&id));
            // The report prints the exhibit id, which depends on the spelling.
            drop(rederive_exhibit(
                directory,
                history.cell.registry.fingerprint(),
            ));
            if !has_true_rows {
                replace_text(
                    directory,
                    "readings.csv",
                    "unverifiable,retired",
                    "verified,",
                );
            }
            None
        });
    }
}

fn add_path_cases(cases: &mut CaseWriter<'_>) {
    let mut add_case = |name: &str, expected, add_entry: &dyn Fn(&mut ZipWriter<File>)| {
        cases.add_case(&format!("{name}.zip"), expected, |path, history| {
            history.write(path);
            replace_with_zip(path);
            let file = File::options().read(true).write(true).open(path).unwrap();
            let mut zip = ZipWriter::new_append(file).unwrap();
            add_entry(&mut zip);
            zip.finish().unwrap();
            None
        });
    };
    let add_file = |zip: &mut ZipWriter<File>, name: &str| {
        zip.start_file(name, SimpleFileOptions::default()).unwrap();
        zip.write_all(b"forged\n").unwrap();
    };
    let aliases = [
        "exhibit/./readings.csv",
        "exhibit//readings.csv",
        "./exhibit/readings.csv",
        "/exhibit/readings.csv",
        "exhibit/notes/../readings.csv",
        "exhibit\\readings.csv",
        "Exhibit/readings.csv",
        "exhibit/READINGS.csv",
        "exhibit/reading\u{17f}.csv",
        "exhibit/read\u{200c}ings.csv",
        "exhibit/readings.csv. ",
        "exhibit/readings.csv::$DATA",
        "exhibit/readings.csv\0.txt",
        "exhibit/REPORT~1.HTM",
        "decoy/report.html",
    ];
    for (index, alias) in aliases.into_iter().enumerate() {
        add_case(&format!("alias-{index}"), (1, ALIAS), &|zip| {
            add_file(zip, alias)
        });
    }
    add_case("symbolic-link", (1, ALIAS), &|zip| {
        (zip.add_symlink("notes", "exhibit/report.html", SimpleFileOptions::default())).unwrap()
    });
    for (name, header_name, unicode_name) in [
        ("alias-in-header", "exhibit/./report.html", "notes.txt"),
        (
            "alias-in-unicode-path",
            "notes.txt",
            "exhibit/./report.html",
        ),
    ] {
        add_case(name, (1, ALIAS), &|zip| {
            let checksum = crc32fast::hash(header_name.as_bytes()).to_le_bytes();
            let field = [&[1], &checksum[..], unicode_name.as_bytes()].concat();
            let mut options = FullFileOptions::default();
            options
                .add_extra_field(UNICODE_PATH_FIELD_ID, field, false)
                .unwrap();
            zip.start_file(header_name, options).unwrap();
        });
    }
    add_case("unrelated-entries", (0, "72 verified"), &|zip| {
        zip.add_directory("exhibit/", SimpleFileOptions::default())
            .unwrap();
        for name in [
            "__MACOSX/exhibit/._readings.csv",
            "exhibit/notes.txt",
            "letter.pdf",
        ] {
            add_file(zip, name);
        }
    });
}
