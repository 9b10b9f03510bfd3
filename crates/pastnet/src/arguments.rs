//! Argument types that several commands share.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
pub use pastnet_deployment::time::{TypedTime, parse_duration, parse_duration_ms, parse_time_ms};

use pastnet_evidence::DeliveryLimit;
use pastnet_table::logger::DecimalSeparator;

const DEFAULT_DIRECTORY: &str = "deployment";
/// Honest readings take a batch window and a witness window to arrive, and retransmissions longer.
const MIN_DELIVERY_DELAY_MS: u64 = 60_000;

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
        default_value = DEFAULT_DIRECTORY
    )]
    pub directory: PathBuf,
}

impl DeploymentArgument {
    /// Returns the shell command with `words` for this deployment, if it can be quoted.
    pub fn format_command(&self, words: &[&str]) -> Option<String> {
        let option = ["--deployment", self.directory.to_str()?];
        let option = option
            .into_iter()
            .filter(|_| option[1] != DEFAULT_DIRECTORY);
        shlex::try_join(["pastnet"].iter().chain(words).copied().chain(option)).ok()
    }
}

/// Returns `time` in Unix milliseconds. One without an offset is in the zone called `zone`, which the
/// caller takes from a current registry.
pub fn resolve_time(time: Option<TypedTime>, zone: Option<&str>) -> Result<Option<u64>> {
    (time.map(|time| time.resolve_ms(zone)).transpose()).map_err(anyhow::Error::msg)
}

/// The `--from` and `--to` options. Include them with `#[command(flatten)]`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct TimeRangeArguments {
    /// Start of the range, included: RFC 3339, a local date or time, or `now`
    #[arg(long, value_name = "TIME")]
    pub from: Option<TypedTime>,
    /// End of the range, excluded: RFC 3339, a local date or time, or `now`
    #[arg(long, value_name = "TIME")]
    pub to: Option<TypedTime>,
}

impl TimeRangeArguments {
    /// Returns the range in Unix milliseconds, with 0 and `u64::MAX` for absent bounds, and with local
    /// times in the zone called `zone`.
    pub fn get_zoned_range_ms(&self, zone: Option<&str>) -> Result<std::ops::Range<u64>> {
        let from_ms = resolve_time(self.from, zone).context("--from")?;
        let to_ms = resolve_time(self.to, zone).context("--to")?;
        let range = from_ms.unwrap_or(0)..to_ms.unwrap_or(u64::MAX);
        ensure!(range.start <= range.end, "--from is later than --to");
        Ok(range)
    }
}

/// The `--decimal-comma` option. Include it with `#[command(flatten)]`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct DecimalArgument {
    /// The file writes 12,5 for 12.5
    #[arg(long)]
    decimal_comma: bool,
}

impl DecimalArgument {
    pub fn get_separator(&self) -> DecimalSeparator {
        match self.decimal_comma {
            true => DecimalSeparator::Comma,
            false => DecimalSeparator::Point,
        }
    }
}

/// Parses a `--reason`, which must not be blank.
pub fn parse_reason(text: &str) -> Result<String, &'static str> {
    Some(text.trim())
        .filter(|text| !text.is_empty())
        .map(str::to_owned)
        .ok_or("the reason is empty")
}

/// Parses a `--max-delivery-delay`.
pub fn parse_delivery_limit(text: &str) -> Result<DeliveryLimit, String> {
    match parse_duration_ms(text)? {
        ..MIN_DELIVERY_DELAY_MS => Err("below 1m, honest readings would be late".to_owned()),
        max_delay_ms => Ok(DeliveryLimit::new(max_delay_ms)),
    }
}
