//! The demo's terminal output. Write errors are ignored, so that a closed pipe cannot skip cleanup.

use std::io::Write;

use anstyle::{AnsiColor, Style};
use pastnet_client::Reading;
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::Verdict;
use pastnet_protocol::Payload;

const BOLD: Style = Style::new().bold();
const DIMMED: Style = Style::new().dimmed();

/// Prints `text`. Styles are removed unless stdout is a terminal.
pub(super) fn print_line(text: &str) {
    drop(writeln!(anstream::stdout(), "{text}"));
}

pub(super) fn print_heading(text: &str) {
    print_line(&format!("\n{BOLD}{text}{BOLD:#}"));
}

/// Prints each line of `text` indented.
pub(super) fn print_text(text: &str) {
    text.lines()
        .for_each(|line| print_line(&format!("   {line}")));
}

/// Returns the UTC time of day, to a tenth of a second.
pub(super) fn format_time(timestamp_ms: u64) -> String {
    format_timestamp(timestamp_ms)[11..21].to_owned()
}

/// Prints a table of readings, each with a label and the unit of its value.
pub(super) fn print_readings(label_heading: &str, rows: &[(&str, &Reading, &str)]) {
    let format_row = |[label, index, time, value]: [&str; 4]| {
        format!("   {label:13} {index:>5}  {time:10}  {value:>12}  ")
    };
    print_line(&format!(
        "\n{DIMMED}{}verdict{DIMMED:#}",
        format_row([label_heading, "index", "time (UTC)", "value"])
    ));
    for (label, reading, unit) in rows {
        let value = Payload::decode(&reading.payload)
            .ok()
            .and_then(|payload| payload.values().next()?);
        let value = value.map_or_else(|| "missing".to_owned(), |value| format!("{value} {unit}"));
        let cells = format_row([
            label,
            &reading.index.to_string(),
            &format_time(reading.timestamp_ms),
            &value,
        ]);
        let style = match reading.verdict {
            Verdict::Verified => AnsiColor::Green,
            verdict if verdict.is_pending() => AnsiColor::Yellow,
            _ => AnsiColor::Red,
        }
        .on_default();
        print_line(&format!("{cells}{style}{}{style:#}", reading.verdict));
    }
    print_line("");
}
