//! Argument types that several commands share.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
pub use pastnet_deployment::time::{TypedTime, parse_duration, parse_duration_ms, parse_time_ms};

use pastnet_evidence::DeliveryLimit;
use pastnet_table::logger::DecimalSeparator;

use crate::connection::Connection;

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
    /// Returns `time` in Unix milliseconds. Only one without an offset needs the deployment.
    pub fn resolve_time(&self, time: Option<TypedTime>) -> Result<Option<u64>> {
        let zone = match time {
            None | Some(TypedTime::Absolute(_)) => None,
            Some(_) => Connection::open(&self.directory)
                .context("a time without an offset needs the deployment's time zone")?
                .find_time_zone(),
        };
        let time_ms = time.map(|time| time.resolve_ms(zone.as_deref()));
        time_ms.transpose().map_err(anyhow::Error::msg)
    }

    /// Returns the shell command with `words` for this deployment, if it can be quoted.
    pub fn format_command(&self, words: &[&str]) -> Option<String> {
        let option = ["--deployment", self.directory.to_str()?];
        let option = option
            .into_iter()
            .filter(|_| option[1] != DEFAULT_DIRECTORY);
        shlex::try_join(["pastnet"].iter().chain(words).copied().chain(option)).ok()
    }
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
    /// Returns the range in Unix milliseconds, with 0 and `u64::MAX` for absent bounds.
    pub fn get_range_ms(&self, deployment: &DeploymentArgument) -> Result<std::ops::Range<u64>> {
        self.resolve_range_ms(|time| deployment.resolve_time(time))
    }

    /// Like [`Self::get_range_ms`], with local times in the zone called `zone`.
    pub fn get_zoned_range_ms(&self, zone: Option<&str>) -> Result<std::ops::Range<u64>> {
        self.resolve_range_ms(|time| {
            (time.map(|time| time.resolve_ms(zone)).transpose()).map_err(anyhow::Error::msg)
        })
    }

    fn resolve_range_ms(
        &self,
        resolve_time: impl Fn(Option<TypedTime>) -> Result<Option<u64>>,
    ) -> Result<std::ops::Range<u64>> {
        let from_ms = resolve_time(self.from).context("--from")?;
        let to_ms = resolve_time(self.to).context("--to")?;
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
