//! `pastnet audit`.

use std::process::ExitCode;

use anstream::println;
use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use pastnet_archive::Archive;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_evidence::RootFingerprint;
use pastnet_history::audit_archive;

use super::audit_log;
use crate::arguments::DeploymentArgument;

const EXAMPLES: &str = "\
Examples:
  pastnet audit --log https://gateway.example/log --policy policy.txt --exhibit july.zip --mirror log
  pastnet audit --archive deployment/gateway/archive
  pastnet audit --archive s3://basin/archive --root FINGERPRINT

A gateway serves its log to the token in PASTNET_TOKEN. See docs/guide/public-log.md.

The exit code is 0 only if all holds. After a rebuild it is 1, and a second audit checks the result.";

/// Check the public log, or an archive and its history table
///
/// --archive checks against the seals, and rebuilds what is wrong in the table. Either audit contacts no station, needs no key, and can run while gateways write.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The public log: a directory, s3://BUCKET/PREFIX or an HTTP URL, with the file `checkpoint` in it
    #[arg(
        long,
        value_name = "LOCATION",
        required_unless_present = "archive",
        conflicts_with = "archive"
    )]
    log: Option<String>,
    /// The archive: a directory or s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// Root fingerprint of the archive, so that no deployment directory is needed, or that the log must be of
    #[arg(long, value_name = "FINGERPRINT")]
    root: Option<RootFingerprint>,
    #[command(flatten)]
    log_options: audit_log::Options,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    if let Some(location) = &arguments.log {
        return audit_log::run(location, arguments.root, &arguments.log_options);
    }
    let root = match arguments.root {
        Some(root) => root,
        None => Deployment::open(&arguments.deployment.directory)?.get_root_fingerprint(),
    };
    run_archive_audit(&arguments.archive.unwrap_or_default(), root)
}

fn run_archive_audit(location: &str, root: RootFingerprint) -> Result<ExitCode> {
    let style =
        ProgressStyle::with_template("Checking the history table: {percent}% in {elapsed}")?;
    let progress = ProgressBar::no_length().with_style(style);
    let report = audit_archive(
        &Archive::open(location, root)?,
        root,
        &|position, length| {
            progress.set_length(length);
            progress.set_position(position);
        },
    );
    progress.finish_and_clear();
    let report = report?;
    if let Some((version, as_of_ms)) = report.checked {
        let (as_of, count) = (format_timestamp(as_of_ms), report.fact_count);
        println!(
            "Checked snapshot {version} of the history table, as of {as_of}, with {count} facts."
        );
    }
    for (label, lines) in [
        ("Note", &report.notes),
        ("Archive", &report.archive_problems),
        ("Table", &report.table_problems),
    ] {
        lines
            .iter()
            .for_each(|line| println!("{label}: {}", line.escape_debug()));
    }
    match &report.rebuilt {
        Some(Ok(version)) => println!("Committed snapshot {version}, rebuilt from the seals."),
        Some(Err(error)) => bail!("cannot rebuild the history table: {error}"),
        None => {}
    }
    match (report.archive_problems.len(), report.table_problems.len()) {
        (0, 0) => println!("The archive and its history table hold."),
        (0, count) => bail!("the history table had {count} problem(s), and was rebuilt"),
        (count, _) => {
            bail!("the archive has {count} problem(s); a gateway repairs them from the stations")
        }
    }
    Ok(ExitCode::SUCCESS)
}
