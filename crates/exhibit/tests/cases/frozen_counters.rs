//! Random counters in exhibits of version 5, whose totals both verifiers compute with the frozen rule.

use std::fs;

use pastnet_verify::{VerifyOptions, verify_exhibit};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};

use super::CaseWriter;
use super::counters::write_earlier_exhibit;
use super::random_outages::OutageHistory;
use super::random_register::RegisterHistory;

const SEED_COUNT: u64 = 24;
/// The SHA-256 hash of every case's `totals.csv`, as release 0.5.0 computes them.
const TOTALS_HASH: &str = "34bec80984c3046fb94702803812fd39dffeb1ebbc42da2479e4041603bd1eca";

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    let mut hasher = Sha256::new();
    for seed in 0..SEED_COUNT {
        let create_random = || ChaCha8Rng::seed_from_u64(seed);
        let register = RegisterHistory::draw(&mut create_random());
        let outages = OutageHistory::draw(&mut create_random(), seed % 4 > 0);
        for (name, gauge) in [
            ("register", register.create_gauge(cases.history.clone())),
            ("outages", outages.create_gauge(cases.history.clone())),
        ] {
            let name = format!("frozen-{name}-{seed}");
            let directory = cases.directory.join(&name);
            let case = cases.add_case(&name, (0, "Totals of"), |directory, _| {
                write_earlier_exhibit(directory, &gauge, 5);
                None
            });
            // The present rule corrects some of them, and the second verifier must find the same ones.
            let findings = verify_exhibit(&directory, case.root, VerifyOptions::default());
            if !findings.unwrap().is_conclusive() {
                (case.expected_exit_code, case.expected_text) = (3, "under a corrected rule");
            }
            hasher.update(fs::read(directory.join("totals.csv")).unwrap());
        }
    }
    assert_eq!(hex::encode(hasher.finalize()), TOTALS_HASH);
}
