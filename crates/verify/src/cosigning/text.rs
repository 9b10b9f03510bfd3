//! States in plain words what holds against the observatory.

use pastnet_rows::format_timestamp;

use super::{CosignedPages, CosigningFindings, RowTally};
use crate::legacy::version1::describe_duration;

fn describe_timestamps(tally: &RowTally) -> Option<String> {
    let (first_ms, last_ms) = tally.first_timestamp_ms.zip(tally.last_timestamp_ms)?;
    let [first, last] = [first_ms, last_ms].map(format_timestamp);
    Some(format!("dated {first} to {last}"))
}

pub(super) fn list_row_objections(sensor: &str, pages: &CosignedPages) -> Vec<String> {
    let causes = [
        (
            pages.rows.unlogged,
            "are verified by evidence that is not cosigned (if they are recent, make the exhibit again \
             after their seal is cosigned, or end it before them)",
        ),
        (
            pages.rows.late,
            "are verified only by evidence that was not cosigned within the policy's delay",
        ),
        (
            pages.rows.suppressed,
            "were cosigned in time, and the exhibit omits them or contradicts their seal",
        ),
    ];
    let mut objections = Vec::from_iter(causes.iter().filter_map(|(tally, cause)| {
        let (count, timestamps) = (tally.row_count, describe_timestamps(tally)?);
        Some(format!(
            "{count} rows of sensor {sensor:?}, {timestamps}, {cause}"
        ))
    }));
    let incomplete = (pages.leaves.iter()).filter(|(_, it)| it.checked_count < it.expected_count);
    objections.extend(incomplete.map(|(index, _)| {
        format!("a page of sensor {sensor:?} omits its readings in the logged seal {index}")
    }));
    objections
}

/// Returns the labels and texts of the lines about the cosignatures.
pub(crate) fn describe_cosigning(
    findings: Option<&CosigningFindings>,
) -> Vec<(&'static str, String)> {
    let Some(findings) = findings else {
        return vec![("Cosignatures", "not checked; pass --policy".to_owned())];
    };
    let (rows, mut lines) = (
        &findings.rows,
        vec![("Log", format!("{:?}", findings.log_origin))],
    );
    lines.extend(describe_timestamps(&rows.timely).map(|timestamps| {
        let text = format!(
            "{} verified rows, {timestamps}, existed by {}, each at most {} after its timestamp",
            rows.timely.row_count,
            format_timestamp(rows.timely_by_ms),
            describe_duration(rows.max_delay_ms)
        );
        ("Cosigned", text)
    }));
    lines.extend(describe_timestamps(&rows.before_start).map(|timestamps| {
        let text = format!(
            "{} verified rows, {timestamps}, precede the log's start, and are proved to exist only by {}",
            rows.before_start.row_count,
            format_timestamp(rows.before_start_by_ms)
        );
        ("Before the log", text)
    }));
    lines.extend(findings.later_records.iter().map(|record| {
        let from = (record.applies_from_ms.map(format_timestamp)).map_or(String::new(), |time| {
            format!(", which applies from {time},")
        });
        let (kind, id, time) = (
            &record.kind,
            &record.id,
            format_timestamp(record.cosigned_ms),
        );
        (
            "Later record",
            format!("{kind} {id:.12}{from} was cosigned by {time}"),
        )
    }));
    if let Some(log) = &findings.log {
        let (count, time) = (log.entry_count, format_timestamp(log.current_at_ms));
        lines.push(("Log as of", format!("{time}, with {count} entries")));
        lines.extend((log.ignored_seal_count > 0).then(|| {
            let text = format!(
                "{} seals that the exhibit lacks were logged after the policy's delay, and prove nothing",
                log.ignored_seal_count
            );
            ("Logged late", text)
        }));
    }
    lines.extend((findings.objections.iter()).map(|text| ("Fails the policy", text.clone())));
    lines
}

/// Returns what an accepted exhibit does and does not prove against the observatory.
pub(crate) fn describe_limits(
    findings: Option<&CosigningFindings>,
    has_valid_tokens: bool,
) -> String {
    let Some(findings) = findings else {
        let proved = match has_valid_tokens {
            true => {
                "only the external timestamps above are proved: it could have made or withheld other readings and records"
            }
            false => "nothing is proved: it could have made or changed this history afterwards",
        };
        return format!(
            "Against the observatory, which holds the keys, {proved}; --policy checks that."
        );
    };
    let delay = describe_duration(findings.max_logging_delay_ms);
    let start = match findings.log_start_ms {
        Some(start_ms) => format!(
            ", or of the log's start at {} if that is later",
            format_timestamp(start_ms)
        ),
        None => String::new(),
    };
    let mut proved = format!(
        "the values and timestamps of the verified rows were fixed within {delay} of each timestamp{start}, \
         and the records above under \"Later record\" existed by their times"
    );
    let mut unproved = "the rows that are not verified, that the readings were genuine when they were logged, or that a declaration, rating or annotation is true".to_owned();
    match &findings.log {
        Some(log) => {
            let time = format_timestamp(log.current_at_ms);
            proved += &format!(
                "; no reading of these ranges that was logged in time, and no logged record about their devices, is omitted as of {time}"
            );
            unproved += &match log.final_until_ms.map(format_timestamp) {
                Some(time) => {
                    format!("; further readings dated from {time} on can still be logged")
                }
                None => "; further readings of any time can still be logged".to_owned(),
            };
        }
        None => {
            unproved +=
                ", or that no logged reading, device or record is omitted, which --log checks"
        }
    }
    format!(
        "Proved against the observatory, if the policy's cosigners are honest: {proved}.\nNot proved: {unproved}."
    )
}
