//! `pastnet verify`.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use pastnet_anchor::TrustedRoots;
use pastnet_evidence::{RootFingerprint, decode_records};
use pastnet_exhibit::{VerifyOptions, verify_exhibit};

use crate::arguments::parse_time_ms;

const INCONCLUSIVE_EXIT_CODE: u8 = 3;

const EXAMPLES: &str = "\
Examples:
  pastnet verify january --root FINGERPRINT
  pastnet verify january --root FINGERPRINT --records deployment/registry
  pastnet verify january --root FINGERPRINT --sensor sensor-3 --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z
  pastnet verify january --root FINGERPRINT --timestamp-roots authority.pem --json

Exit codes:
  0  Every row and verdict is supported, and no row is omitted from the printed ranges
  1  The exhibit is rejected
  3  The rows match the evidence, but a verified row is no longer verified under --records,
     or completeness is unproven";

/// Check an exhibit with no network and no deployment
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Exhibit directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Fingerprint of the root key, from a source other than the exhibit. The operator finds it
    /// in `pastnet status` and as `root_fingerprint` in `deployment.toml`
    #[arg(long, value_name = "FINGERPRINT")]
    root: RootFingerprint,
    /// Reject the exhibit unless it includes this sensor (repeatable)
    #[arg(long = "sensor", value_name = "ID")]
    sensors: Vec<String>,
    /// Reject the exhibit if its range starts after this time
    #[arg(long = "from", value_name = "TIME", value_parser = parse_time_ms)]
    from_ms: Option<u64>,
    /// Reject the exhibit unless it is complete until this time
    #[arg(long = "to", value_name = "TIME", value_parser = parse_time_ms)]
    to_ms: Option<u64>,
    /// Newer registry records: a deployment's `registry` or an exhibit's `registry.txt` (repeatable)
    #[arg(long, value_name = "FILE")]
    records: Vec<PathBuf>,
    /// Root certificates of the trusted RFC 3161 authorities
    #[arg(long, value_name = "PEM")]
    timestamp_roots: Option<PathBuf>,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

fn parse_file<T, E: Into<anyhow::Error>>(
    path: &Path,
    parse: impl Fn(&[u8]) -> Result<T, E>,
) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(&bytes)
        .map_err(Into::into)
        .with_context(|| format!("cannot parse {}", path.display()))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    ensure!(
        arguments.directory.is_dir(),
        "{} is not a directory; pass the exhibit's directory, unpacked if it is a ZIP file",
        arguments.directory.display()
    );
    let mut options = VerifyOptions::default();
    for path in &arguments.records {
        options
            .newer_records
            .extend(parse_file(path, decode_records)?);
    }
    if let Some(path) = &arguments.timestamp_roots {
        options.timestamp_roots = Some(parse_file(path, TrustedRoots::from_pem)?);
    }
    let findings = verify_exhibit(&arguments.directory, arguments.root, options)
        .and_then(|findings| {
            findings.check_coverage(&arguments.sensors, arguments.from_ms, arguments.to_ms)?;
            Ok(findings)
        })
        .context("the exhibit is rejected")?;
    let row_count = findings.count_rows();
    let text = if arguments.json {
        serde_json::to_string_pretty(&findings)?
    } else if findings.is_conclusive() {
        format!(
            "{findings}\nAccepted: the evidence supports all {row_count} rows and their verdicts, and no row is omitted from the ranges above. The exhibit proves nothing about other sensors or times."
        )
    } else {
        format!(
            "{findings}\nNot accepted: the {row_count} rows match the exhibit's evidence, but see \"Changed since\" or \"Completeness unproven\" above."
        )
    };
    writeln!(io::stdout(), "{text}")?;
    Ok(if findings.is_conclusive() {
        ExitCode::SUCCESS
    } else {
        ExitCode::from(INCONCLUSIVE_EXIT_CODE)
    })
}
