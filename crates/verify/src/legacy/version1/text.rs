//! The report's phrases.

use std::collections::BTreeSet;

use pastnet_evidence::Verdict;
use pastnet_rows::format_timestamp;

use crate::{Findings, Gap, SensorFindings};

/// The most gaps of one sensor that are shown.
const MAX_SHOWN_GAPS: usize = 20;

/// Returns the labelled statements that the report starts with.
pub(crate) fn describe_findings(findings: &Findings) -> Vec<(&'static str, String)> {
    let mut lines = vec![
        ("Root fingerprint", findings.root_fingerprint.to_string()),
        ("Readings as of", format_timestamp(findings.as_of_ms)),
        (
            "Declarations as of",
            format_timestamp(findings.declarations_as_of_ms),
        ),
    ];
    lines.extend(
        findings
            .key_periods_ms
            .map(|(from_ms, to_ms)| ("Signing key periods", describe_interval(from_ms, to_ms))),
    );
    let tokens = match findings.anchors.token_count {
        0 => "none".to_owned(),
        count => {
            format!("{count} RFC 3161 tokens, which `pastnet verify --timestamp-roots` checks")
        }
    };
    lines.push(("External timestamps", tokens));
    let warnings: BTreeSet<String> = findings
        .incompleteness
        .iter()
        .map(ToString::to_string)
        .collect();
    lines.extend(
        warnings
            .into_iter()
            .map(|warning| ("Completeness unproven", warning)),
    );
    lines
}

pub(crate) fn describe_interval(from_ms: u64, to_ms: u64) -> String {
    match (from_ms, to_ms) {
        (0, u64::MAX) => "all time".to_owned(),
        (0, _) => format!("before {}", format_timestamp(to_ms)),
        (_, u64::MAX) => format!("from {}", format_timestamp(from_ms)),
        _ => format!(
            "{} to {}",
            format_timestamp(from_ms),
            format_timestamp(to_ms)
        ),
    }
}

pub(crate) fn describe_range(sensor: &SensorFindings) -> String {
    let interval = describe_interval(sensor.from_ms, sensor.to_ms);
    if sensor.complete_until_ms == sensor.to_ms {
        return interval;
    }
    if sensor.complete_until_ms <= sensor.from_ms {
        return format!("{interval}, which is after the as-of time, so no part of it is complete");
    }
    format!(
        "{interval}, but complete only until {}",
        format_timestamp(sensor.complete_until_ms)
    )
}

pub(crate) fn describe_duration(duration_ms: u64) -> String {
    let units = [(86_400_000, "d"), (3_600_000, "h"), (60_000, "min")];
    let (unit_ms, unit) = units
        .into_iter()
        .find(|(unit_ms, _)| duration_ms >= 2 * unit_ms)
        .unwrap_or((1000, "s"));
    format!(
        "{:.1} {unit}",
        (duration_ms as f64 * 10.0 / unit_ms as f64).ceil() / 10.0
    )
}

pub(crate) fn describe_row_counts(sensor: &SensorFindings) -> String {
    Verdict::NAMES
        .map(|name| format!("{} {name}", sensor.row_counts[name]))
        .join(", ")
}

fn describe_gap(gap: &Gap) -> String {
    let interval = describe_interval(gap.from_ms, gap.to_ms);
    let duration = describe_duration(gap.to_ms.saturating_sub(gap.from_ms));
    match gap.missing_index_count {
        0 => format!("{interval} ({duration})"),
        count => format!("{interval} ({duration}, {count} readings taken but never saved)"),
    }
}

/// Returns a line for each of the first gaps, and one for the number of the others.
pub(crate) fn describe_gaps(sensor: &SensorFindings) -> Vec<String> {
    let mut lines: Vec<String> = sensor
        .gaps
        .iter()
        .take(MAX_SHOWN_GAPS)
        .map(describe_gap)
        .collect();
    let hidden_count = sensor.gap_count - lines.len() as u64;
    if hidden_count > 0 {
        lines.push(format!(
            "{hidden_count} more; `pastnet verify --json` lists the first 1,000"
        ));
    }
    lines
}
