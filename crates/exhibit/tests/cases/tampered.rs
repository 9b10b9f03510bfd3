//! Exhibits that every verifier must reject. Except where the name says otherwise, the manifest
//! matches the tampered files.

use std::fs;
use std::path::Path;

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::hazmat::ExpandedSecretKey;
use ed25519_dalek::{Verifier, VerifyingKey};
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Cell, Parameters, Record, RecordBody, RecordKey, StatementKind, Withdrawal, encode_records,
};
use pastnet_protocol::StationId;
use pastnet_verify::format::EvidencePage;
use sha2::{Digest, Sha256, Sha512};

use super::CaseWriter;
use super::builder::*;

const CSV: &str = "readings.csv";
const ROW_MISMATCH: &str = "does not match the evidence";
const MISSING_EVIDENCE: &str = "evidence is missing";

impl CaseWriter<'_> {
    fn add_rejected(
        &mut self,
        name: &'static str,
        error: &'static str,
        build: impl FnOnce(&Path, History),
    ) {
        self.add_case(name, (1, error), |directory, history| {
            build(directory, history);
            None
        });
    }

    /// Adds the genuine exhibit after `tamper` has changed it.
    pub(super) fn add_tampered(
        &mut self,
        name: &'static str,
        error: &'static str,
        tamper: impl FnOnce(&Path, History),
    ) {
        self.add_rejected(name, error, |directory, history| {
            history.write(directory);
            tamper(directory, history);
        });
    }
}

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    add_row_cases(cases);
    add_evidence_cases(cases);
    add_registry_cases(cases);
    add_file_cases(cases);
    add_unreadable_cases(cases);
    add_unsupported_totals_cases(cases);
}

fn remove_second_day_rows(directory: &Path) {
    edit_lines(directory, CSV, |lines| drop(lines.drain(25..49)));
}

fn append_record(directory: &Path, record: &Record) {
    let line = String::from_utf8(encode_records([record])).unwrap();
    edit_lines(directory, "registry.txt", |lines| {
        lines.push(line.trim_end().to_owned())
    });
}

/// Returns the operator's `record` with a signature whose `R` is the identity. It satisfies the
/// equation of RFC 8032, so only a check for small orders rejects it.
fn sign_with_identity_point(cell: &TestCell, record: &Record) -> Record {
    let prefix = Sha256::new_with_prefix(b"pastnet/record/v1");
    let message = (prefix.chain_update(cell.registry.fingerprint().0))
        .chain_update(record.id())
        .finalize();
    let (signer, identity) = (*record.get_signer(), EdwardsPoint::default().compress().0);
    let challenge = Sha512::digest([&identity[..], &signer, &message].concat());
    let secret = ExpandedSecretKey::from(&*cell.operator_key.to_seed()).scalar;
    let response = Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
    let signature = ed25519_dalek::Signature::from_components(identity, response.to_bytes());
    let key = VerifyingKey::from_bytes(&signer).unwrap();
    key.verify(&message, &signature).unwrap();
    Record::from_parts(
        signer,
        signature.to_bytes(),
        record.get_content().to_owned(),
    )
    .unwrap()
}

fn add_row_cases(cases: &mut CaseWriter<'_>) {
    let replacements = [
        ("changed-value", ",0.50,", ",0.51,"),
        (
            "changed-timestamp",
            "2027-01-16T09:00:00.000Z",
            "2027-01-16T09:00:00.001Z",
        ),
        (
            "changed-received-at",
            "2027-01-16T09:00:01.000Z",
            "2027-01-16T09:00:00.000Z",
        ),
        ("changed-unit", ",m,", ",ft,"),
        (
            "downgraded-verdict",
            ",0.50,m,verified,,",
            ",0.50,m,pending,awaiting_witnesses,",
        ),
    ];
    for (name, old, new) in replacements {
        cases.add_tampered(name, ROW_MISMATCH, |directory, _| {
            replace_text(directory, CSV, old, new)
        });
    }
    for (name, error, index) in [
        ("removed-first-row", "line 2 ", 1),
        ("removed-middle-row", "line 31 ", 30),
        ("removed-last-row", "line 73 ", 72),
    ] {
        cases.add_tampered(name, error, |directory, _| {
            edit_lines(directory, CSV, |lines| drop(lines.remove(index)))
        });
    }
    cases.add_tampered("changed-value.zip", ROW_MISMATCH, |path, _| {
        replace_text(path, CSV, ",0.50,", ",0.51,");
        replace_with_zip(path);
    });
    cases.add_tampered("added-row", "line 74 ", |directory, _| {
        edit_lines(directory, CSV, |lines| lines.push(lines[72].clone()))
    });
    cases.add_tampered("swapped-rows", ROW_MISMATCH, |directory, _| {
        edit_lines(directory, CSV, |lines| lines.swap(3, 4))
    });
    cases.add_tampered("removed-day-rows", ROW_MISMATCH, |directory, _| {
        remove_second_day_rows(directory)
    });
    cases.add_rejected(
        "upgraded-verdict",
        ROW_MISMATCH,
        |directory, mut history| {
            history.cell.declare_sensor(START_MS + DAY_MS);
            history.write(directory);
            replace_text(directory, CSV, "tainted,after_compromise", "verified,");
        },
    );
    cases.add_tampered(
        "re-signed-after-retention",
        ROW_MISMATCH,
        |directory, mut history| {
            history
                .cell
                .evolve_keys(END_MS + Parameters::default().witness_retention_ms);
            history.sign_again();
            edit_pages(directory, |pages| *pages = history.list_pages());
        },
    );
    cases.add_tampered(
        "testimony-after-retention",
        MISSING_EVIDENCE,
        |directory, mut history| {
            history
                .cell
                .evolve_keys(END_MS + Parameters::default().witness_retention_ms);
            let (cell, readings) = (&history.cell, create_day_readings(0));
            let (listing, testimony) = (
                create_listing(&readings, &[]),
                cell.sign_testimony(0..7, &readings),
            );
            edit_pages(directory, |pages| {
                pages[0] = create_page(
                    cell,
                    START_MS..START_MS + DAY_MS,
                    END_MS,
                    &listing,
                    testimony,
                )
            });
        },
    );
}

fn add_evidence_cases(cases: &mut CaseWriter<'_>) {
    cases.add_rejected(
        "conflict-across-pages",
        "conflicts with one of an earlier page",
        |directory, mut history| {
            // Each page verifies alone, so the exhibit is joined from two that the writer accepts.
            let fork = [TestReading::at_time(0, START_MS + 2 * DAY_MS)];
            history.seals[2] = vec![history.cell.sign_seal(0..5, &fork)];
            let mut pages = history.list_pages();
            let last_part = tempfile::tempdir().unwrap();
            write_exhibit(last_part.path(), &history.cell, pages.split_off(2));
            write_exhibit(directory, &history.cell, pages);
            let text = fs::read_to_string(last_part.path().join(CSV)).unwrap();
            edit_lines(directory, CSV, |lines| {
                lines.extend(text.lines().skip(1).map(str::to_owned))
            });
            edit_pages(directory, |pages| {
                pages.extend(read_pages(last_part.path()))
            });
            replace_text(
                directory,
                "exhibit.json",
                &(END_MS - DAY_MS).to_string(),
                &END_MS.to_string(),
            );
        },
    );
    let mut add_case = |name, error, edit: &dyn Fn(&mut Vec<EvidencePage>, &History)| {
        cases.add_tampered(name, error, |directory, history| {
            edit_pages(directory, |pages| edit(pages, &history))
        });
    };
    add_case("stripped-evidence", MISSING_EVIDENCE, &|pages, _| {
        pages.clear()
    });
    add_case("stripped-seal", MISSING_EVIDENCE, &|pages, _| {
        pages[1].excerpts.clear()
    });
    add_case("stripped-signature", MISSING_EVIDENCE, &|pages, _| {
        pages[1].excerpts[0].excerpt.signatures.truncate(4)
    });
    add_case("repeated-signature", MISSING_EVIDENCE, &|pages, _| {
        let signatures = &mut pages[1].excerpts[0].excerpt.signatures;
        signatures[4] = signatures[0].clone();
    });
    add_case("seal-by-non-member", MISSING_EVIDENCE, &|pages, history| {
        pages[1].excerpts = vec![
            history
                .cell
                .sign_seal([0, 1, 2, 3, 8], &create_day_readings(1))
                .into(),
        ];
    });
    add_case("testimony-as-seal", "is invalid", &|pages, history| {
        let testimony = history.cell.sign_testimony(0..5, &create_day_readings(1));
        let seal = &mut pages[1].excerpts[0].excerpt;
        assert_eq!(
            (seal.statement.kind, seal.statement.root),
            (StatementKind::Seal, testimony[0].statement.root)
        );
        seal.signatures = testimony
            .into_iter()
            .flat_map(|excerpt| excerpt.signatures)
            .collect();
    });
    add_case("backdated-key-period", "is invalid", &|pages, _| {
        pages[1].excerpts[0].excerpt.signatures[0].period -= 1
    });
    add_case("changed-leaf", "is invalid", &|pages, _| {
        *pages[1].excerpts[0].excerpt.leaf.last_mut().unwrap() ^= 2
    });
    add_case("four-summaries", "needs 5", &|pages, _| {
        pages[1].summaries.truncate(4)
    });
    add_case("repeated-summary", "two summaries", &|pages, _| {
        pages[1].summaries[4] = pages[1].summaries[0].clone()
    });
    add_case("changed-as-of-time", "is invalid", &|pages, _| {
        pages[1].summaries[0].as_of_ms += 1
    });
    add_case("swapped-pages", "out of order", &|pages, _| {
        pages.swap(0, 1)
    });
    add_case("repeated-page", "follows the last", &|pages, _| {
        pages.push(pages[2].clone())
    });

    let mut add_day_removal = |name, error, edit: &dyn Fn(&mut Vec<EvidencePage>, &History)| {
        cases.add_tampered(name, error, |directory, history| {
            remove_second_day_rows(directory);
            edit_pages(directory, |pages| edit(pages, &history));
        });
    };
    add_day_removal("removed-day-page", MISSING_EVIDENCE, &|pages, _| {
        drop(pages.remove(1))
    });
    add_day_removal("removed-day-seal", MISSING_EVIDENCE, &|pages, _| {
        pages[1].excerpts.clear()
    });
    add_day_removal(
        "removed-day-stretched-page",
        "does not cover",
        &|pages, _| pages[0].range.to_ms = pages.remove(1).range.to_ms,
    );
    add_day_removal("removed-day-edited-listings", "is invalid", &|pages, _| {
        pages[1].excerpts.clear();
        pages[1]
            .summaries
            .iter_mut()
            .for_each(|summary| summary.listing.sealed.clear());
    });
    add_day_removal(
        "removed-day-four-captured",
        MISSING_EVIDENCE,
        &|pages, history| {
            let times_ms = pages[1].range.from_ms..pages[1].range.to_ms;
            let honest = pages[1].summaries.remove(4);
            pages[1] = create_page(
                &history.cell,
                times_ms,
                END_MS,
                &create_listing(&[], &[]),
                Vec::new(),
            );
            pages[1].summaries[4] = honest;
        },
    );
    cases.add_tampered("removed-last-day", MISSING_EVIDENCE, |directory, _| {
        edit_lines(directory, CSV, |lines| lines.truncate(49));
        edit_pages(directory, |pages| pages.truncate(2));
    });
    cases.add_rejected(
        "stripped-testimony",
        MISSING_EVIDENCE,
        |directory, History { cell, .. }| {
            let readings = create_readings(0..3);
            let page = create_page(
                &cell,
                START_MS..END_MS,
                END_MS,
                &create_listing(&readings, &[]),
                cell.sign_testimony(0..5, &readings),
            );
            write_exhibit(directory, &cell, vec![page]);
            edit_pages(directory, |pages| pages[0].excerpts.truncate(4));
        },
    );
}

fn add_registry_cases(cases: &mut CaseWriter<'_>) {
    let mut add_declared = |name, error, tamper: &dyn Fn(&Path, &TestCell, &Record)| {
        cases.add_rejected(name, error, |directory, mut history| {
            let declaration = history.cell.declare_sensor(START_MS + DAY_MS);
            history.write(directory);
            replace_text(directory, CSV, "tainted,after_compromise", "verified,");
            tamper(directory, &history.cell, &declaration);
        });
    };
    let remove_declaration = |directory: &Path| {
        edit_lines(directory, "registry.txt", |lines| {
            lines.retain(|line| !line.contains("\"declaration\""))
        });
    };
    add_declared(
        "hidden-declaration",
        "which is omitted",
        &|directory, _, _| remove_declaration(directory),
    );
    add_declared(
        "hidden-declaration-edited-summaries",
        "is invalid",
        &|directory, _, declaration| {
            remove_declaration(directory);
            edit_pages(directory, |pages| {
                let summaries = pages.iter_mut().flat_map(|page| &mut page.summaries);
                summaries
                    .for_each(|summary| summary.record_ids.retain(|id| *id != declaration.id()));
            });
        },
    );
    add_declared(
        "edited-declaration",
        "signature is invalid",
        &|directory, _, _| {
            replace_text(
                directory,
                "registry.txt",
                &format!("\"at_ms\":{}", START_MS + DAY_MS),
                &format!("\"at_ms\":{END_MS}"),
            );
        },
    );
    add_declared(
        "withdrawal-by-uncertified-key",
        "certificate of operator key",
        &|directory, cell, declaration| {
            let withdrawal = Withdrawal {
                declaration: declaration.id(),
                scope: declaration.scope(),
                reason: String::new(),
            };
            append_record(
                directory,
                &cell.sign_record(
                    &RecordKey::from_seed(&[9; 32]),
                    RecordBody::Withdrawal(withdrawal),
                ),
            );
        },
    );
    cases.add_tampered(
        "cell-by-operator",
        "only the root key",
        |directory, History { cell, .. }| {
            let definition = Cell {
                id: CELL,
                stations: (0..7).map(StationId).collect(),
            };
            append_record(
                directory,
                &cell.sign_record(&cell.operator_key, RecordBody::Cells(vec![definition])),
            );
        },
    );
    cases.add_tampered("hidden-parameters", "which is omitted", |directory, _| {
        edit_lines(directory, "registry.txt", |lines| {
            lines.retain(|line| !line.contains("\"parameters\""))
        });
    });
    cases.add_tampered(
        "signature-with-identity-point",
        "signature is invalid",
        |directory, History { mut cell, .. }| {
            let declaration = cell.declare_sensor(END_MS + DAY_MS);
            append_record(directory, &sign_with_identity_point(&cell, &declaration));
        },
    );
    cases.add_rejected("withheld-reason", "withh", |directory, mut history| {
        let declaration = history
            .cell
            .declare_stations(6..7, END_MS + DAY_MS, None)
            .remove(0);
        history.write(directory);
        let withheld = declaration.withhold_entries(|_| true).unwrap();
        replace_text(
            directory,
            "registry.txt",
            declaration.get_content(),
            withheld.get_content(),
        );
    });
    let other_history = History::new(2);
    cases.add_rejected("other-deployment", "root fingerprint", |directory, _| {
        drop(other_history.write(directory))
    });
    cases.add_tampered("other-deployment-seal", "is invalid", |directory, _| {
        edit_pages(directory, |pages| {
            pages[1].excerpts = vec![other_history.seals[1][0].clone().into()]
        });
    });
}

fn add_file_cases(cases: &mut CaseWriter<'_>) {
    cases.add_tampered("emptied", "covers no sensor", |directory, _| {
        edit_lines(directory, CSV, |lines| lines.truncate(1));
        edit_pages(directory, Vec::clear);
        edit_lines(directory, "exhibit.json", |lines| {
            *lines = vec![r#"{"version":2,"ranges":[]}"#.to_owned()]
        });
    });
    cases.add_tampered(
        "emptied-rows-and-evidence",
        MISSING_EVIDENCE,
        |directory, _| {
            edit_lines(directory, CSV, |lines| lines.truncate(1));
            edit_pages(directory, Vec::clear);
        },
    );
    cases.add_tampered("emptied-range", MISSING_EVIDENCE, |directory, _| {
        edit_lines(directory, CSV, |lines| lines.truncate(1));
        edit_pages(directory, Vec::clear);
        replace_text(
            directory,
            "exhibit.json",
            &END_MS.to_string(),
            &START_MS.to_string(),
        );
    });
    for (name, file_name, error) in [
        ("oversized-rows", CSV, ROW_MISMATCH),
        (
            "oversized-evidence",
            "evidence.bin",
            "a reset follows no signature",
        ),
        ("oversized-enclosure", "verify_exhibit.py", "exceeds"),
    ] {
        cases.add_tampered(name, error, |directory, _| {
            let file = fs::File::options()
                .write(true)
                .open(directory.join(file_name));
            file.unwrap().set_len(1 << 40).unwrap();
        });
    }
    cases.add_tampered(
        "oversized-json-evidence",
        "a line exceeds",
        |directory, history| {
            convert_to_version_5(directory, history.cell.registry.fingerprint());
            let file = fs::File::options()
                .write(true)
                .open(directory.join("evidence.jsonl"));
            file.unwrap().set_len(1 << 40).unwrap();
        },
    );
    cases.add_tampered("repeated-key", "duplicate field", |directory, history| {
        convert_to_version_5(directory, history.cell.registry.fingerprint());
        replace_text(
            directory,
            "evidence.jsonl",
            "{\"sensor\":",
            "{\"sensor\":0,\"sensor\":",
        )
    });
    cases.add_tampered(
        "stale-manifest",
        "hash of exhibit-format.md",
        |directory, _| fs::write(directory.join("exhibit-format.md"), "").unwrap(),
    );
    cases.add_tampered(
        "emptied-manifest",
        "does not have the hash",
        |directory, _| fs::write(directory.join("SHA256SUMS"), "").unwrap(),
    );
}

/// Exhibits without totals, to which the maker has added a file of them.
fn add_unsupported_totals_cases(cases: &mut CaseWriter<'_>) {
    for (name, file_name, is_zip) in [
        ("added-totals", "totals.csv", false),
        ("added-capitalized-totals", "Totals.csv", false),
        ("added-totals.zip", "totals.csv", true),
    ] {
        let expected = (1, "totals.csv is not part of the exhibit");
        cases.add_case(name, expected, |path, history| {
            history.write(path);
            fs::write(path.join(file_name), "site,total\nweir,1\n").unwrap();
            if is_zip {
                replace_with_zip(path);
            }
            None
        });
    }
}

/// Exhibits that are neither accepted nor called tampered.
fn add_unreadable_cases(cases: &mut CaseWriter<'_>) {
    let root = cases.history.cell.registry.fingerprint();
    let mut add_case = |name: &str, error, convert: &dyn Fn(&Path)| {
        cases.add_case(name, (4, error), |directory, history| {
            history.write(directory);
            convert(directory);
            None
        });
    };
    let convert_file = |path: &Path, convert: fn(String) -> String| {
        fs::write(path, convert(fs::read_to_string(path).unwrap())).unwrap()
    };
    for name in [
        "SHA256SUMS",
        CSV,
        "evidence.jsonl",
        "registry.txt",
        "report.html",
    ] {
        add_case(&format!("crlf-in-{name}"), "line endings", &|directory| {
            if name == "evidence.jsonl" {
                convert_to_version_5(directory, root);
            }
            convert_file(&directory.join(name), |text| text.replace('\n', "\r\n"))
        });
    }
    add_case("crlf-in-evidence.bin", "line endings", &|directory| {
        let bytes = fs::read(directory.join("evidence.bin")).unwrap();
        let lines = Vec::from_iter(bytes.split(|byte| *byte == b'\n'));
        fs::write(directory.join("evidence.bin"), lines.join(&b"\r\n"[..])).unwrap()
    });
    add_case("byte-order-mark", "byte order mark", &|directory| {
        convert_file(&directory.join(CSV), |text| format!("\u{feff}{text}"))
    });
    add_case("missing-file", "cannot read", &|directory| {
        fs::remove_file(directory.join(CSV)).unwrap()
    });
    add_case("empty-directory", "cannot read", &|directory| {
        fs::remove_dir_all(directory)
            .and_then(|()| fs::create_dir(directory))
            .unwrap()
    });
    add_case("future-version", "version 8", &|directory| {
        replace_text(
            directory,
            "exhibit.json",
            "\"version\": 7",
            "\"version\": 8",
        )
    });
    add_case("truncated.zip", "ZIP", &|path| {
        replace_with_zip(path);
        let bytes = fs::read(path).unwrap();
        fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
    });
}
