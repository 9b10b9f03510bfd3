//! Presents findings to people: as text for a terminal and as the exhibit's printable report.

mod html;
mod plot;
mod text;

use pastnet_client::rows::format_timestamp;
use pastnet_evidence::Verdict;

pub(crate) use html::render_report;
pub(crate) use plot::Plots;

use crate::{Anchors, Findings, Gap, SensorFindings};

/// The most gaps of one sensor that are shown.
const MAX_SHOWN_GAPS: usize = 20;

/// Returns the labelled statements that both presentations start with.
fn describe_findings(findings: &Findings) -> Vec<(&'static str, String)> {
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
    lines.push(("External timestamps", describe_anchors(&findings.anchors)));
    lines.extend(
        findings
            .completeness_warnings
            .iter()
            .map(|warning| ("Completeness unproven", warning.clone())),
    );
    lines
}

fn describe_anchors(anchors: &Anchors) -> String {
    let mut parts = Vec::new();
    if let Some((time_ms, delay_ms)) = anchors.latest_time_ms.zip(anchors.max_delay_ms) {
        parts.push(format!(
            "{} verified readings existed by {}, each at most {} after its timestamp, according to {:?}",
            anchors.reading_count,
            format_timestamp(time_ms),
            describe_duration(delay_ms),
            anchors.authorities
        ));
    }
    if anchors.rejected_token_count > 0 {
        parts.push(format!(
            "{} RFC 3161 tokens are invalid or untrusted",
            anchors.rejected_token_count
        ));
    }
    if anchors.unchecked_token_count > 0 {
        parts.push(format!(
            "{} RFC 3161 tokens, which `pastnet verify --timestamp-roots` checks",
            anchors.unchecked_token_count
        ));
    }
    if parts.is_empty() {
        "none".to_owned()
    } else {
        parts.join("; ")
    }
}

fn describe_interval(from_ms: u64, to_ms: u64) -> String {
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

fn describe_range(sensor: &SensorFindings) -> String {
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

fn describe_duration(duration_ms: u64) -> String {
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

fn describe_row_counts(sensor: &SensorFindings) -> String {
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
fn describe_gaps(sensor: &SensorFindings) -> Vec<String> {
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
