//! Valid and invalid forms of `evidence.bin`, and random changes to its bytes. None may be accepted with
//! other rows or totals, and every verifier must give the same exit code.

use std::fs;

use pastnet_evidence::push_varint;
use pastnet_evidence::test_support::*;
use rand::seq::IndexedMutRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::CaseWriter;
use super::builder::*;
use super::gauge::Gauge;
use super::mutated::{add_mutated_case, read_results};

const MUTATED_CASE_COUNT: u64 = 96;
const MAGIC_LENGTH: usize = 20;

/// A type and a content.
type Record = (u8, Vec<u8>);

fn split_records(file: &[u8]) -> Vec<Record> {
    let (mut records, mut remaining) = (Vec::new(), &file[MAGIC_LENGTH..]);
    while let Some(([kind, length @ ..], rest)) = remaining.split_first_chunk::<5>() {
        let (content, rest) = rest.split_at(u32::from_be_bytes(*length) as usize);
        records.push((*kind, content.to_vec()));
        remaining = rest;
    }
    records
}

fn edit_records(file: &mut Vec<u8>, edit: impl FnOnce(&mut Vec<Record>)) {
    let mut records = split_records(file);
    edit(&mut records);
    file.truncate(MAGIC_LENGTH);
    for (kind, content) in records {
        file.push(kind);
        file.extend((content.len() as u32).to_be_bytes());
        file.extend(content);
    }
}

fn encode_numbers(numbers: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    (numbers.iter()).for_each(|number| push_varint(&mut bytes, *number));
    bytes
}

/// Returns a group of one signature with `step`, whose key and nodes are zeros.
fn create_group(epoch: u64, step: u64) -> Vec<u8> {
    let numbers = [encode_numbers(&[0, epoch]), encode_numbers(&[1, step])];
    [&numbers[0][..], &[0; 384], &numbers[1], &[0; 96 + 9 * 32]].concat()
}

/// Returns the start of a page without excerpts, up to the `record_ids` of its only summary, and then `numbers`.
fn create_summary_page(numbers: &[u64]) -> Record {
    let start = [SENSOR.0.into(), 0, 1, 0, 1];
    (
        2,
        encode_numbers(&[&start[..], &[0; 16 + 3], numbers].concat()),
    )
}

fn add_valid_cases(cases: &mut CaseWriter<'_>) {
    cases.add_case(
        "reset-after-each-page",
        (0, "72 verified"),
        |directory, history| {
            let root = history.write(directory).root_fingerprint;
            let pages = read_pages(directory).into_iter();
            let parts = Vec::from_iter(pages.map(|page| split_records(&encode_pages(vec![page]))));
            edit_evidence(directory, |file| {
                edit_records(file, |it| *it = parts.join(&(0, Vec::new())))
            });
            rederive_exhibit(directory, root).unwrap();
            None
        },
    );
    cases.add_case(
        "unused-signatures",
        (0, "72 verified"),
        |directory, history| {
            let root = history.write(directory).root_fingerprint;
            let record = (1, create_group((1 << 23) - 1, 512));
            edit_evidence(directory, |file| {
                edit_records(file, |it| it.insert(2, record))
            });
            rederive_exhibit(directory, root).unwrap();
            None
        },
    );
}

fn add_invalid_cases(cases: &mut CaseWriter<'_>) {
    let empty_group = vec![0; 2 + 384 + 1];
    for (name, error, record) in [
        ("unknown-record", "has the type 3", (3, Vec::new())),
        ("reset-with-content", "exceeds 0", (0, vec![0])),
        ("empty-signatures", "is empty", (1, Vec::new())),
        ("empty-group", "signature table", (1, empty_group)),
        (
            "first-step-of-0",
            "signature table",
            (1, create_group(0, 0)),
        ),
        (
            "step-beyond-the-epoch",
            "signature table",
            (1, create_group(0, 513)),
        ),
        (
            "epoch-beyond-the-periods",
            "signature table",
            (1, create_group(1 << 23, 1)),
        ),
        (
            "many-excerpts",
            "expanded size",
            (2, encode_numbers(&[0, 0, 1, u64::MAX])),
        ),
        (
            "many-digests",
            "expanded size",
            create_summary_page(&[1 << 23, 0]),
        ),
        (
            "run-beyond-its-base",
            "copies beyond",
            create_summary_page(&[1, u64::MAX]),
        ),
        (
            "negative-signature-number",
            "no signature -1",
            create_summary_page(&[0, 0, 0, 0, 1, 0, 1]),
        ),
        ("padded-varint", "shortest form", (2, vec![0x80, 0])),
    ] {
        cases.add_tampered(name, error, |directory, _| {
            edit_evidence(directory, |file| edit_records(file, |it| it.push(record)))
        });
    }
    let mut add_case = |name, error, edit: fn(&mut Vec<u8>)| {
        cases.add_tampered(name, error, |directory, _| edit_evidence(directory, edit));
    };
    add_case("other-magic", "does not start with", |file| file[18] = b'2');
    add_case("truncated-record", "truncated", |file| {
        file.truncate(file.len() - 1)
    });
    add_case("truncated-record-header", "truncated", |file| file.push(0));
    add_case("oversized-signatures", "exceeds", |file| {
        file.extend([1, 6, 0, 0, 0])
    });
    add_case("bytes-after-a-page", "follow the page", |file| {
        edit_records(file, |it| it[1].1.push(0))
    });
    add_case("signatures-before-a-reset", "no signature", |file| {
        edit_records(file, |it| it.insert(2, (0, Vec::new())))
    });
}

fn mutate_records(records: &mut Vec<Record>, random: &mut ChaCha8Rng) {
    let content = &mut records.choose_mut(random).unwrap().1;
    // The counts, the numbers and the summaries are at the ends of a record.
    let distance = random.random_range(0..content.len().min(400));
    let offset = match random.random_range(0..3) {
        0 => distance / 16,
        1 => content.len() - 1 - distance,
        _ => random.random_range(0..content.len()),
    };
    match random.random_range(0..8) {
        0..4 => content[offset] ^= 1 << random.random_range(0..8),
        4 => content.insert(offset, random.random()),
        5 => drop(content.remove(offset)),
        6 => content.truncate(offset),
        _ => {
            let copy = records[random.random_range(0..records.len())].clone();
            records.insert(random.random_range(0..=records.len()), copy);
        }
    }
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    add_valid_cases(cases);
    add_invalid_cases(cases);
    let original = tempfile::tempdir().unwrap();
    Gauge::with_ratings(cases.history.clone()).write(original.path());
    let true_results = read_results(original.path());
    for seed in 0..MUTATED_CASE_COUNT {
        let (name, random) = (
            format!("mutated-bytes-{seed}"),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        let directory = &cases.directory.join(&name);
        fs::create_dir(directory).unwrap();
        for entry in fs::read_dir(original.path()).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
        }
        edit_evidence(directory, |file| {
            edit_records(file, |it| mutate_records(it, random))
        });
        add_mutated_case(cases, &name, &true_results);
    }
}
