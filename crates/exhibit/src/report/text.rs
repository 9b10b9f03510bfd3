//! The findings as text for a terminal.

use std::fmt;

use pastnet_client::rows::format_timestamp;

use super::{
    describe_findings, describe_gaps, describe_interval, describe_range, describe_row_counts,
};
use crate::Findings;

impl fmt::Display for Findings {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in describe_findings(self) {
            writeln!(output, "{label:<22} {text}")?;
        }
        for sensor in &self.sensors {
            // Names come from the exhibit, so control characters must not reach the terminal.
            writeln!(
                output,
                "\nSensor {:?} at site {:?}",
                sensor.sensor, sensor.site
            )?;
            let mut write_line = |label: &str, text: &str| writeln!(output, "  {label:<20} {text}");
            write_line("Range", &describe_range(sensor))?;
            write_line("Rows", &describe_row_counts(sensor))?;
            if let Some(time_ms) = sensor.compromise_time_ms {
                write_line("Compromised from", &format_timestamp(time_ms))?;
            }
            write_line("Gaps", &sensor.gap_count.to_string())?;
            describe_gaps(sensor)
                .iter()
                .try_for_each(|gap| write_line("", gap))?;
            for change in &sensor.changes {
                let interval =
                    describe_interval(change.first_timestamp_ms, change.last_timestamp_ms);
                let text = format!(
                    "{} rows, {interval}: {} -> {}",
                    change.row_count, change.previous, change.current
                );
                write_line("Changed since", &text)?;
            }
        }
        Ok(())
    }
}
