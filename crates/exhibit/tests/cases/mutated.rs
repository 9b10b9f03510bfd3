//! Random mutations of an exhibit's records and pages, with the rows and totals that then follow.
//! None may be accepted with other rows or totals, and every verifier must give the same exit code.

use std::fs;
use std::path::Path;

use pastnet_evidence::test_support::*;
use pastnet_evidence::{SeriesEffect, encode_records};
use pastnet_verify::command::get_exit_code;
use pastnet_verify::{VerifyOptions, verify_exhibit};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::builder::*;
use super::gauge::Gauge;
use super::{Case, CaseWriter};

const CASE_COUNT: u64 = 96;
const ID_LENGTH: usize = 64;

/// Returns the start of each run of at least [`ID_LENGTH`] hexadecimal digits that has a letter.
fn list_id_offsets(line: &str) -> Vec<usize> {
    let runs = (line.as_bytes())
        .chunk_by(|left, right| left.is_ascii_hexdigit() && right.is_ascii_hexdigit());
    let offsets = runs.scan(0, |end, run| {
        *end += run.len();
        let is_id = run
            .get(..ID_LENGTH)
            .is_some_and(|id| id.iter().any(u8::is_ascii_lowercase));
        Some(is_id.then_some(*end - run.len()))
    });
    offsets.flatten().collect()
}

fn mutate_lines(lines: &mut Vec<String>, spare_lines: &[&str], random: &mut ChaCha8Rng) {
    let index = random.random_range(0..lines.len());
    let line = &mut lines[index];
    match (
        random.random_range(0..9),
        list_id_offsets(line).choose(random),
    ) {
        (0..3, Some(&offset)) => line[offset..offset + ID_LENGTH].make_ascii_uppercase(),
        (3, Some(&offset)) => line.insert(offset + 2, ' '),
        (4, _) => drop(lines.remove(index)),
        (5, _) => lines.push(lines[index].clone()),
        (6, _) if index > 0 => lines.swap(0, index),
        (7, _) => lines.push((*spare_lines.choose(random).unwrap()).to_owned()),
        _ => *line = line.replacen(':', ": ", 1),
    }
}

/// Derives the files of the mutated exhibit `name` again, and adds it with the Rust verifier's exit code.
pub(super) fn add_mutated_case(
    cases: &mut CaseWriter<'_>,
    name: &str,
    true_results: &[Vec<u8>; 2],
) {
    let (directory, root) = (
        &cases.directory.join(name),
        cases.history.cell.registry.fingerprint(),
    );
    if rederive_exhibit(directory, root).is_err() {
        // With the true rows, only the mutation can make another verifier reject the exhibit.
        fs::write(directory.join("readings.csv"), &true_results[0]).unwrap();
    }
    let exit_code = get_exit_code(&verify_exhibit(directory, root, VerifyOptions::default()));
    assert!(
        exit_code != 0 || read_results(directory) == *true_results,
        "{name} is accepted"
    );
    cases.cases.push(Case {
        directory: name.into(),
        root,
        records: None,
        site: None,
        policy: None,
        log: None,
        expected_exit_code: exit_code,
        expected_text: "",
    });
}

pub(super) fn read_results(directory: &Path) -> [Vec<u8>; 2] {
    ["readings.csv", "totals.csv"].map(|name| fs::read(directory.join(name)).unwrap())
}

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    let mut gauge = Gauge::with_ratings(cases.history.clone());
    let declaration = gauge.cell.declare_sensor(START_MS + 2 * DAY_MS);
    let mut maker = gauge.clone();
    let private_records = [
        maker.cell.withdraw_declaration(&declaration),
        maker.cell.declare_sensor(START_MS + DAY_MS),
        maker.sign_record(0.0..24.0, SeriesEffect::Exclude),
        maker.cell.revoke_operator(&[]),
    ];
    let private_text = String::from_utf8(encode_records(&private_records)).unwrap();
    let spare_lines = Vec::from_iter(private_text.lines());
    for seed in 0..CASE_COUNT {
        let (name, random) = (
            format!("mutated-{seed}"),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        let directory = &cases.directory.join(&name);
        gauge.write(directory);
        let true_results = read_results(directory);
        match random.random_bool(0.8) {
            true => edit_lines(directory, "registry.txt", |lines| {
                mutate_lines(lines, &spare_lines, random)
            }),
            false => edit_pages(directory, |pages| {
                let page = &mut pages[0];
                match random.random_range(0..6) {
                    0 => page.summaries.reverse(),
                    1 => page.summaries[0] = page.summaries[1].clone(),
                    2 => page.excerpts.push(page.excerpts[0].clone()),
                    3 => page.excerpts.clear(),
                    4 => pages.push(pages[0].clone()),
                    _ => pages.clear(),
                }
            }),
        }
        add_mutated_case(cases, &name, &true_results);
    }
}
