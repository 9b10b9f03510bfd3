//! The findings as text for a terminal.

use std::fmt;

use pastnet_rows::format_timestamp;

use crate::cosigning::{describe_cosigning, describe_limits};
use crate::legacy::version1::{
    describe_duration, describe_interval, describe_range, describe_row_counts,
};
use crate::{Anchors, ChangeCause, Findings, SensorFindings};

/// The most gaps, and the most stretches, of one sensor that are shown.
const MAX_SHOWN_COUNT: usize = 20;

fn describe_anchors(anchors: &Anchors) -> String {
    let mut parts = Vec::new();
    if let Some((time_ms, delay_ms)) = anchors.latest_time_ms.zip(anchors.max_delay_ms) {
        parts.push(format!(
            "{} verified rows existed by {}, each at most {} after its timestamp, according to {:?}",
            anchors.row_count,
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

/// Returns the first of `lines`, and a line for the number of the others among `count`.
pub(crate) fn shorten_list(
    lines: impl Iterator<Item = String>,
    count: u64,
) -> impl Iterator<Item = String> {
    let hidden_count = count.saturating_sub(MAX_SHOWN_COUNT as u64);
    let remainder = (hidden_count > 0).then(|| format!("{hidden_count} more; see --json"));
    lines.take(MAX_SHOWN_COUNT).chain(remainder)
}

fn get_label(cause: ChangeCause) -> &'static str {
    match cause {
        ChangeCause::CorrectedRule => "Corrected rule",
        ChangeCause::NewerRecords => "Changed since",
    }
}

fn describe_sensor(sensor: &SensorFindings) -> Vec<(&'static str, String)> {
    let mut lines = vec![
        ("Range", describe_range(sensor)),
        ("Rows", describe_row_counts(sensor)),
    ];
    let stretches = sensor.stretches.iter().map(|stretch| {
        let interval = describe_interval(stretch.first_timestamp_ms, stretch.last_timestamp_ms);
        format!(
            "{} {} ({}), {interval}",
            stretch.row_count, stretch.verdict, stretch.reason
        )
    });
    lines.extend(shorten_list(stretches, sensor.stretches.len() as u64).map(|text| ("", text)));
    lines.extend(sensor.off_schedule.iter().map(|stretch| {
        let interval = describe_interval(stretch.first_timestamp_ms, stretch.last_timestamp_ms);
        let count = stretch.row_count;
        ("Off schedule", format!("{count} verified rows, {interval}, within a quarter sample period of the previous reading"))
    }));
    lines.extend(sensor.absences_ms.iter().map(|absence_ms| {
        let interval = describe_interval(absence_ms.start, absence_ms.end);
        ("Left out", format!("{interval}, at another site"))
    }));
    if sensor.omitted_row_count > 0 {
        let count = sensor.omitted_row_count;
        lines.push((
            "Refuted claims",
            format!("{count}, which only the evidence holds"),
        ));
    }
    for (label, time_ms) in [
        ("Compromised from", sensor.compromise_time_ms),
        ("In service until", sensor.ended_at_ms),
    ] {
        lines.extend(time_ms.map(|time_ms| (label, format_timestamp(time_ms))));
    }
    lines.push(("Gaps", sensor.gap_count.to_string()));
    let gaps = sensor.gaps.iter().map(|gap| {
        let interval = describe_interval(gap.from_ms, gap.to_ms);
        let duration = describe_duration(gap.to_ms.saturating_sub(gap.from_ms));
        match gap.missing_index_count {
            0 => format!("{interval} ({duration})"),
            count => format!("{interval} ({duration}, {count} readings taken but not certified)"),
        }
    });
    lines.extend(shorten_list(gaps, sensor.gap_count).map(|text| ("", text)));
    lines.extend(sensor.changes.iter().map(|change| {
        let label = get_label(change.cause);
        let interval = describe_interval(change.first_timestamp_ms, change.last_timestamp_ms);
        (
            label,
            format!(
                "{} rows, {interval}: {} -> {}",
                change.row_count, change.previous, change.current
            ),
        )
    }));
    lines
}

fn describe_exhibit(findings: &Findings) -> Vec<(&'static str, String)> {
    let mut lines = vec![
        ("Exhibit id", findings.exhibit_id.clone()),
        ("Root fingerprint", findings.root_fingerprint.to_string()),
        ("Readings as of", format_timestamp(findings.as_of_ms)),
        (
            "Declarations as of",
            format_timestamp(findings.declarations_as_of_ms),
        ),
    ];
    lines.extend(
        (findings.records_as_of_ms)
            .map(|time_ms| ("Newer records as of", format_timestamp(time_ms))),
    );
    lines.extend(
        (findings.key_periods_ms)
            .map(|(from_ms, to_ms)| ("Signing key periods", describe_interval(from_ms, to_ms))),
    );
    lines.push(("External timestamps", describe_anchors(&findings.anchors)));
    lines.extend(describe_cosigning(findings.cosigning.as_ref()));
    lines.extend(
        (findings.completeness_warnings.iter()).map(|text| ("Completeness unproven", text.clone())),
    );
    lines.extend(findings.amendments.iter().map(|change| {
        let label = if change.is_newer {
            "Changed since"
        } else {
            "Applied amendment"
        };
        (label, change.to_string())
    }));
    lines.extend(
        (findings.omitted_corrections.iter()).map(|text| ("Omitted correction", text.clone())),
    );
    lines.extend((findings.series_changes.iter()).map(|text| ("Changed since", text.clone())));
    lines.extend(
        (findings.unconfirmed_records.iter())
            .map(|status| ("Unconfirmed record", status.to_string())),
    );
    lines.extend(
        (findings.unlisted_records.iter()).map(|text| ("Unconfirmed record", text.clone())),
    );
    lines.extend((findings.corrections.iter()).map(|text| ("Corrected rule", text.clone())));
    lines.extend((findings.missing_evidence.iter()).map(|text| ("Missing evidence", text.clone())));
    lines.extend((findings.voided_devices.iter()).map(|device| ("Voided", device.to_string())));
    lines.extend((findings.voided_amendments.iter()).map(|record| ("Voided", record.to_string())));
    lines.extend((findings.ended_records.iter()).map(|record| ("Ended", record.to_string())));
    for status in &findings.record_statuses {
        lines.extend(
            (status.inactive_cause.iter())
                .map(|cause| ("Without effect", format!("{status}: {cause}"))),
        );
    }
    lines.extend(
        findings
            .warnings
            .iter()
            .map(|text| ("Not checked", text.clone())),
    );
    lines
}

/// Names come from the exhibit, so they are quoted: control characters must not reach a terminal.
impl fmt::Display for Findings {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in describe_exhibit(self) {
            writeln!(output, "{label:<22} {text}")?;
        }
        for sensor in &self.sensors {
            let sites = sensor
                .range_sites
                .iter()
                .map(|site| format!("site {site:?}"));
            let sites = Vec::from_iter(sites).join(", then at ");
            writeln!(output, "\nSensor {:?} at {sites}", sensor.sensor)?;
            for (label, text) in describe_sensor(sensor) {
                writeln!(output, "  {label:<20} {text}")?;
            }
        }
        if let Some(first) = self.totals.first() {
            let interval = describe_interval(first.whole.from_ms, first.whole.to_ms);
            writeln!(output, "\nTotals of {:?}, {interval}", first.variable)?;
        }
        for totals in &self.totals {
            writeln!(output, "  {:<20} {totals}", format!("{:?}", totals.site))?;
            if totals.whole.excluded_ms > 0 {
                let duration = describe_duration(totals.whole.excluded_ms);
                writeln!(
                    output,
                    "  {:<20} without the {duration} that exclusions remove, which are no gap of the readings",
                    ""
                )?;
            }
            if !totals.whole.assumptions.is_empty() {
                writeln!(
                    output,
                    "  {:<20} assuming: {}",
                    "", totals.whole.assumptions
                )?;
            }
        }
        for change in &self.total_changes {
            writeln!(output, "  {:<20} {change}", get_label(change.cause))?;
        }
        for site in &self.unannotated_change_sites {
            writeln!(
                output,
                "  {:<20} a corrected rule does not confirm the total without annotations of site {site:?}",
                "Notice"
            )?;
        }
        for site in &self.provisional_sites {
            writeln!(
                output,
                "  {:<20} later readings can change the total of site {site:?} and its upper bound",
                "Notice"
            )?;
        }
        for site in &self.possible_restart_sites {
            writeln!(
                output,
                "  {:<20} the total of site {site:?} is only a lower bound, and its stated upper bound does not allow for a restart at a glitch",
                "Notice"
            )?;
        }
        if !self.other_rating_totals.is_empty() {
            writeln!(
                output,
                "\nTotals with --rating instead of the exhibit's ratings and shifts"
            )?;
        }
        for totals in &self.other_rating_totals {
            writeln!(output, "  {:<20} {totals}", format!("{:?}", totals.site))?;
        }
        if self.is_conclusive() {
            let limits = describe_limits(self.cosigning.as_ref(), self.anchors.row_count > 0);
            writeln!(output, "\n{limits}")?;
        }
        Ok(())
    }
}
