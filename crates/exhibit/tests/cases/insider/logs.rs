//! Second, forked, stale and damaged logs, and mutated proofs.

use std::fs;
use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_log::test_support::MemoryLog;
use pastnet_log::{CosignerKey, HEAD_PATH, LogKey, RecordEntry, TreeBuilder};
use pastnet_verify::format::{LOG_PROOF_FILE, LogProofItem, decode_log_proof};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::observatory::*;
use super::{ACCEPTED, Case, CaseWriter, Expected, Scenario, TRUE_TOTAL};
use crate::cases::builder::rewrite_manifest;
use crate::cases::sites::HOUR_MS;

const NO_HEAD: Expected = (3, "that the policy's quorum cosigned");
const FORGED_TOTAL: &str = "648000.000000 m3";
const MUTATION_COUNT: u64 = 48;

pub fn add_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    add_fork_cases(cases, honest);
    add_copy_cases(cases, honest);
    add_cosigner_cases(cases);
    add_mutated_cases(cases);
    add_long_case(cases, 140);
}

/// Returns another history in a log of its own, which `edit_log` has prepared and whose times are backdated.
fn create_fork(
    name: &str,
    honest: &Observatory,
    edit_log: impl FnOnce(&mut MemoryLog),
) -> Scenario {
    let mut insider = Observatory::create_empty();
    edit_log(&mut insider.log);
    for hour in (0..HOUR_COUNT).step_by(12) {
        insider.advance_time(get_time_ms(hour + 12));
        let leaves = [(METER, "0.5"), (SECOND_METER, "2")];
        insider.add_seal(&leaves.map(|(id, value)| (id, create_flow(hour..hour + 12, value))));
        insider.log_entries();
    }
    Scenario {
        policy: honest.log.format_policy() + super::POLICY_LINES,
        public_log: honest.log.clone(),
        ..Scenario::new(name, insider)
    }
}

fn add_fork_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    let root = honest.get_root();
    let scenario = create_fork("second-log", honest, |log| {
        log.key = LogKey::from_seed(root, &[7; 32])
    });
    scenario.add_cases(cases, FORGED_TOTAL, [NO_HEAD; 2]);

    // Two cosigners collude, and the insider has made keys with the names of the others.
    let scenario = create_fork("fork-without-quorum", honest, |log| {
        for cosigner in &mut log.cosigners[2..] {
            *cosigner =
                CosignerKey::from_seed(cosigner.get_verifier_key().get_name(), &[9; 32]).unwrap();
        }
    });
    scenario.add_cases(cases, FORGED_TOTAL, [NO_HEAD; 2]);

    // A whole quorum colludes, which only the comparison with the public log reveals.
    let scenario = create_fork("fork-with-quorum", honest, |_| {});
    scenario.add_cases(cases, FORGED_TOTAL, [ACCEPTED, (1, "the log has forked")]);

    let mut scenario = Scenario::new("no-proof", honest.clone());
    scenario.edit_proof = Vec::clear;
    scenario.add_cases(cases, TRUE_TOTAL, [NO_HEAD; 2]);

    // An earlier tree head cannot stand after later entries.
    let mut scenario = Scenario::new("misplaced-head", honest.clone());
    scenario.edit_proof = |items| {
        let first = items
            .iter()
            .find(|item| matches!(item, LogProofItem::Head(_)));
        items.push(first.unwrap().clone());
    };
    scenario.add_cases(cases, TRUE_TOTAL, [(1, "does not match the"); 2]);
}

fn add_copy_cases(cases: &mut CaseWriter<'_>, honest: &Observatory) {
    // This tree head is from 2020, so that it is stale under any clock.
    let mut scenario = Scenario::new("stale-log", honest.clone());
    scenario.public_log.append(&[], 1_600_000_000_000);
    scenario.policy = scenario.policy.replace("36500d", "1d");
    scenario.add_cases(cases, TRUE_TOTAL, [ACCEPTED, (3, "the log is stale")]);

    let mut earlier = Observatory::create_empty();
    earlier.run_hours(0..24, true);
    let mut scenario = Scenario::new("earlier-copy-of-the-log", honest.clone());
    scenario.public_log = earlier.log;
    scenario.add_cases(cases, TRUE_TOTAL, [ACCEPTED, (3, "use a current copy")]);

    let mut scenario = Scenario::new("damaged-log", honest.clone());
    scenario
        .public_log
        .files
        .get_mut("tile/entries/001")
        .unwrap()[10] ^= 1;
    scenario.add_cases(cases, TRUE_TOTAL, [ACCEPTED, (4, "cannot read the log")]);

    let mut scenario = Scenario::new("log-without-head", honest.clone());
    scenario.public_log.files.remove(HEAD_PATH);
    scenario.add_cases(cases, TRUE_TOTAL, [ACCEPTED, (4, "cannot read the log")]);

    // The latest tree head still awaits its cosigners.
    let (mut scenario, mut later) = (
        Scenario::new("head-without-cosignatures", honest.clone()),
        honest.clone(),
    );
    later.log.cosigners.clear();
    later.log_entries();
    (scenario.observatory, scenario.public_log) = (honest.clone(), later.log);
    scenario.add_cases(cases, TRUE_TOTAL, [ACCEPTED; 2]);

    let mut scenario = Scenario::new("converted-policy", honest.clone());
    scenario.policy = format!("\u{feff}{}", scenario.policy.replace('\n', "\r\n"));
    scenario.add_cases(cases, TRUE_TOTAL, [ACCEPTED; 2]);
    for (name, old, new) in [
        ("policy-without-quorum", "quorum three", "quorum none"),
        ("malformed-policy", "1d", "1"),
    ] {
        let mut scenario = Scenario::new(name, honest.clone());
        scenario.policy = scenario.policy.replace(old, new);
        scenario.add_cases(cases, TRUE_TOTAL, [(4, "policy"); 2]);
    }
}

fn add_cosigner_cases(cases: &mut CaseWriter<'_>) {
    // Two cosigners are down at first and for half a day later, so the exhibit needs the tree heads after those times.
    let mut observatory = Observatory::create_empty();
    let cosigners = observatory.log.cosigners.clone();
    for (hours, count) in [(0..6, 2), (6..24, 4), (24..36, 2), (36..HOUR_COUNT, 3)] {
        observatory.log.cosigners = cosigners[..count].to_vec();
        observatory.run_hours(hours, true);
    }
    observatory.log.cosigners = cosigners;
    let delay = (0, "each at most 12.1 h");
    Scenario::new("cosigner-outages", observatory).add_cases(cases, TRUE_TOTAL, [delay; 2]);

    // The recipient's own cosigner joins many bundles after the exhibit's last entry.
    let mut observatory = Observatory::create_empty();
    let cosigners = observatory.log.cosigners.clone();
    observatory.log.cosigners.truncate(3);
    observatory.run_hours(0..HOUR_COUNT, true);
    for step in 0..400 {
        observatory.now_ms = get_time_ms(HOUR_COUNT) + step * HOUR_MS;
        observatory.log.cosigners = cosigners[..3 + usize::from(step >= 240)].to_vec();
        observatory.log_entries();
    }
    observatory.advance_time(observatory.now_ms);
    let mut scenario = Scenario::new("later-cosigner", observatory);
    scenario.policy = (scenario.policy.replace("quorum three", "quorum w3"))
        .replace("log-start 2027-01-15", "log-start 2027-01-28");
    let notice = (0, "are proved to exist only by 2027-01-28T08:01:00.999Z");
    scenario.add_cases(cases, TRUE_TOTAL, [notice; 2]);
    assert_eq!(ATTACK_MS, START_MS + (72 + 240) * HOUR_MS);
}

/// Adds an exhibit of hourly seals with hourly tree heads, and checks that its proof keeps each, as a strict policy needs.
fn add_long_case(cases: &mut CaseWriter<'_>, day_count: u32) {
    let (mut observatory, mut pages) = (Observatory::create_empty(), Vec::new());
    observatory.remove_records(|it| {
        RecordEntry::from_record(it)
            .sensors
            .contains(SECOND_METER.0)
    });
    observatory.pending_entries.retain(|it| {
        observatory
            .cell
            .registry
            .get_record(&it.get_key())
            .is_some()
    });
    observatory.log_entries();
    for day in 0..day_count {
        for hour in 24 * day..24 * (day + 1) {
            observatory.advance_time(get_time_ms(hour + 1));
            observatory.add_seal(&[(METER, create_flow(hour..hour + 1, "1"))]);
            observatory.log_entries();
        }
        let from_ms = get_time_ms(24 * day) - 2 * HOUR_MS * u64::from(day == 0);
        pages.push(
            observatory.create_page(SensorRange::new(METER, from_ms, observatory.now_ms), &[]),
        );
        observatory.excerpts.clear();
        observatory.segments.clear();
        let tiles = TreeBuilder::list_partial_tiles(observatory.log.get_size());
        let is_current = |path: &str| tiles.iter().any(|tile| tile.format_path() == path);
        (observatory.log.files).retain(|path, _| !path.contains(".p/") || is_current(path));
    }
    (observatory.sensors, observatory.period_ms.end) = (vec![METER], observatory.now_ms);
    let mut scenario = Scenario::new("hourly-seals", observatory);
    scenario.pages = pages;
    scenario.policy = scenario.policy.replace("delay 1d", "delay 2h");
    scenario.add_cases(cases, "(coverage 1.000000)", [ACCEPTED; 2]);

    let bytes = fs::read(
        cases
            .directory
            .join("policy-hourly-seals")
            .join(LOG_PROOF_FILE),
    )
    .unwrap();
    let items = decode_log_proof(&bytes).unwrap().map(Result::unwrap);
    let head_count = items
        .filter(|item| matches!(item, LogProofItem::Head(_)))
        .count();
    assert_eq!(head_count, 24 * day_count as usize + 1);
    assert!(
        bytes.len() < 1250 * 24 * day_count as usize,
        "the proof has {} bytes",
        bytes.len()
    );
}

/// Changes bytes of an honest proof. Every verifier must give the exit code of the Rust verifier.
fn add_mutated_cases(cases: &mut CaseWriter<'_>) {
    let find_original = |case: &&Case| {
        case.directory == Path::new("policy-leaf-outside-the-range") && case.log.is_some()
    };
    let original = cases.cases.iter().find(find_original).unwrap().clone();
    for seed in 0..MUTATION_COUNT {
        let (mut random, name) = (
            ChaCha8Rng::seed_from_u64(seed),
            format!("policy-mutated-{seed}"),
        );
        let directory = cases.directory.join(&name);
        fs::create_dir(&directory).unwrap();
        for entry in fs::read_dir(cases.directory.join(&original.directory)).unwrap() {
            let entry = entry.unwrap();
            fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
        }
        let mut bytes = fs::read(directory.join(LOG_PROOF_FILE)).unwrap();
        let offset = random.random_range(0..bytes.len());
        match seed % 8 {
            0 => bytes.truncate(offset),
            1 => drop(bytes.remove(offset)),
            _ => bytes[offset] ^= 1 << random.random_range(0..8),
        }
        fs::write(directory.join(LOG_PROOF_FILE), bytes).unwrap();
        rewrite_manifest(&directory);
        let mut case = Case {
            directory: name.into(),
            expected_text: "",
            ..original.clone()
        };
        case.expected_exit_code = case.verify_exhibit(cases.directory).0;
        cases.cases.push(case);
    }
}
