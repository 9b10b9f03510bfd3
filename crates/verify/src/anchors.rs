//! What the RFC 3161 tokens of an exhibit prove.

use std::collections::BTreeSet;

use pastnet_anchor::{Token, TrustedRoots};
use pastnet_evidence::{Reading, Registry, Verdict, VerifiedExcerpt};
use rayon::prelude::*;
use serde::Serialize;

use crate::findings::{count_values, find_reading};

/// The external timestamps of an exhibit's verified readings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Anchors {
    /// All tokens, checked or not.
    pub token_count: u64,
    /// Tokens that were not checked, because no root certificates were given.
    pub unchecked_token_count: u64,
    /// Tokens that are malformed, are for another digest, or do not chain to a given root.
    pub rejected_token_count: u64,
    /// The verified readings that have a row.
    pub verified_reading_count: u64,
    /// Those of them to whose evidence a token is attached, valid or not.
    pub claimed_reading_count: u64,
    /// Those of them that a valid token covers.
    pub reading_count: u64,
    /// The rows of the same three sets of readings, which the report and the verifier's text count.
    pub verified_row_count: u64,
    pub claimed_row_count: u64,
    pub row_count: u64,
    /// The time by which all of those readings provably existed.
    pub latest_time_ms: Option<u64>,
    /// The longest time from such a reading's timestamp to its earliest token.
    pub max_delay_ms: Option<u64>,
    /// The certificate subjects of the authorities with a valid token.
    pub authorities: BTreeSet<String>,
}

fn is_verified_row(reading: &Reading) -> bool {
    reading.verdict == Verdict::Verified && count_values(reading) > 0
}

/// Returns the verified readings that are in an excerpt with a time, each with the earliest one.
fn list_anchored<'a>(
    excerpts: &[&VerifiedExcerpt],
    times_ms: impl Iterator<Item = Option<u64>>,
    readings: &'a [Reading],
) -> Vec<(&'a Reading, u64)> {
    let mut earliest_times_ms = Vec::new();
    for (excerpt, time_ms) in excerpts.iter().zip(times_ms) {
        let Some(time_ms) = time_ms else {
            continue;
        };
        earliest_times_ms.resize(readings.len(), u64::MAX);
        let mut next_index = 0;
        for (reading, _) in excerpt.list_readings() {
            if let Some(index) = find_reading(readings, reading, next_index) {
                earliest_times_ms[index] = time_ms.min(earliest_times_ms[index]);
                next_index = index + 1;
            }
        }
    }
    (readings.iter().zip(earliest_times_ms))
        .filter(|(reading, time_ms)| *time_ms != u64::MAX && is_verified_row(reading))
        .collect()
}

impl Anchors {
    /// Checks `tokens[i]` against `excerpts[i]`. `readings` is the page's evaluation.
    pub(crate) fn check_tokens(
        registry: &Registry,
        roots: Option<&TrustedRoots>,
        excerpts: &[&VerifiedExcerpt],
        tokens: &[Vec<Vec<u8>>],
        readings: &[Reading],
    ) -> Self {
        let token_count = tokens.iter().map(|tokens| tokens.len() as u64).sum();
        let claimed_times_ms = tokens
            .iter()
            .map(|tokens| (!tokens.is_empty()).then_some(0));
        let claimed = list_anchored(excerpts, claimed_times_ms, readings);
        let verified = readings.iter().filter(|reading| is_verified_row(reading));
        let count_rows = |anchored: &[(&Reading, u64)]| {
            anchored
                .iter()
                .map(|(reading, _)| count_values(reading))
                .sum()
        };
        let unchecked = Self {
            token_count,
            unchecked_token_count: token_count,
            verified_reading_count: verified.clone().count() as u64,
            verified_row_count: verified.map(count_values).sum(),
            claimed_reading_count: claimed.len() as u64,
            claimed_row_count: count_rows(&claimed),
            ..Self::default()
        };
        let Some(roots) = roots.filter(|_| token_count > 0) else {
            return unchecked;
        };
        let list_valid_tokens = |(excerpt, tokens): (&&VerifiedExcerpt, &Vec<Vec<u8>>)| {
            let digest = excerpt.statement.digest(&registry.fingerprint());
            let parsed = tokens.iter().filter_map(|token| Token::parse(token).ok());
            parsed
                .filter(|token| token.covers(&digest) && token.verify(roots).is_ok())
                .collect()
        };
        let valid_tokens: Vec<Vec<Token>> = excerpts
            .par_iter()
            .zip(tokens)
            .map(list_valid_tokens)
            .collect();

        let times_ms = (valid_tokens.iter()).map(|tokens| tokens.iter().map(Token::time_ms).min());
        let anchored = list_anchored(excerpts, times_ms, readings);
        Self {
            unchecked_token_count: 0,
            rejected_token_count: token_count - valid_tokens.iter().flatten().count() as u64,
            reading_count: anchored.len() as u64,
            row_count: count_rows(&anchored),
            latest_time_ms: anchored.iter().map(|(_, time_ms)| *time_ms).max(),
            max_delay_ms: (anchored.iter())
                .map(|(reading, time_ms)| time_ms.saturating_sub(reading.timestamp_ms))
                .max(),
            authorities: valid_tokens
                .iter()
                .flatten()
                .map(Token::authority)
                .collect(),
            ..unchecked
        }
    }

    /// Adds the result of another page.
    pub(crate) fn merge(&mut self, other: &Self) {
        self.token_count += other.token_count;
        self.unchecked_token_count += other.unchecked_token_count;
        self.rejected_token_count += other.rejected_token_count;
        self.verified_reading_count += other.verified_reading_count;
        self.claimed_reading_count += other.claimed_reading_count;
        self.reading_count += other.reading_count;
        self.verified_row_count += other.verified_row_count;
        self.claimed_row_count += other.claimed_row_count;
        self.row_count += other.row_count;
        self.latest_time_ms = self.latest_time_ms.max(other.latest_time_ms);
        self.max_delay_ms = self.max_delay_ms.max(other.max_delay_ms);
        self.authorities.extend(other.authorities.iter().cloned());
    }
}
