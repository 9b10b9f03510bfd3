//! Argument types that several commands share.

use std::path::PathBuf;

use anyhow::{Result, ensure};
pub use pastnet_deployment::time::{parse_duration, parse_duration_ms, parse_time_ms};

/// The `--deployment` option. Include it with `#[command(flatten)]`.
#[derive(Clone, Debug, clap::Args)]
pub struct DeploymentArgument {
    /// Deployment directory
    #[arg(
        long = "deployment",
        id = "deployment",
        value_name = "DIR",
        env = "PASTNET_DEPLOYMENT",
        global = true,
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

/// Parses a `--reason`, which must not be blank.
pub fn parse_reason(text: &str) -> Result<String, &'static str> {
    Some(text.trim())
        .filter(|text| !text.is_empty())
        .map(str::to_owned)
        .ok_or("the reason is empty")
}
