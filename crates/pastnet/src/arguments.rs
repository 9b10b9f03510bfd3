//! Argument types that several commands share.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use jiff::Timestamp;
pub use pastnet_deployment::duration::{parse_duration, parse_duration_ms};

/// The `--deployment` option. Include it with `#[command(flatten)]`.
#[derive(Clone, Debug, clap::Args)]
pub struct DeploymentArgument {
    /// Deployment directory
    #[arg(
        long = "deployment",
        id = "deployment",
        value_name = "DIR",
        env = "PASTNET_DEPLOYMENT",
        default_value = "deployment"
    )]
    pub directory: PathBuf,
}

/// The `--from` and `--to` options. Include them with `#[command(flatten)]`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct TimeRangeArguments {
    /// Start of the range, included: RFC 3339 with an offset, or `now`
    #[arg(long = "from", value_name = "TIME", value_parser = parse_time_ms)]
    pub from_ms: Option<u64>,
    /// End of the range, excluded: RFC 3339 with an offset, or `now`
    #[arg(long = "to", value_name = "TIME", value_parser = parse_time_ms)]
    pub to_ms: Option<u64>,
}

impl TimeRangeArguments {
    /// Returns the range in Unix milliseconds, with 0 and `u64::MAX` for absent bounds.
    pub fn get_range_ms(&self) -> Result<std::ops::Range<u64>> {
        let range = self.from_ms.unwrap_or(0)..self.to_ms.unwrap_or(u64::MAX);
        ensure!(range.start <= range.end, "--from is later than --to");
        Ok(range)
    }
}

/// Parses `now` or an RFC 3339 time with an offset into Unix milliseconds.
pub fn parse_time_ms(text: &str) -> Result<u64, String> {
    let timestamp = if text.eq_ignore_ascii_case("now") {
        Timestamp::now()
    } else {
        text.parse().map_err(|error| {
            format!(
                "expected `now` or an RFC 3339 time with an offset, such as 2027-01-07T12:00:00Z: {error}"
            )
        })?
    };
    u64::try_from(timestamp.as_millisecond())
        .map_err(|_| "the time is before 1970-01-01T00:00:00Z".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_requires_an_offset() {
        assert_eq!(parse_time_ms("1970-01-01T01:00:01.250+01:00"), Ok(1250));
        assert!(parse_time_ms("now").unwrap() > 0);
        for invalid in ["2027-01-07T12:00:00", "2027-01-07", "1969-01-01T00:00:00Z"] {
            assert!(parse_time_ms(invalid).is_err(), "{invalid}");
        }
    }
}
