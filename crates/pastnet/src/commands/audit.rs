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

use crate::arguments::DeploymentArgument;

const EXAMPLES: &str = "\
Examples:
  pastnet audit --archive deployment/gateway/archive
  pastnet audit --archive s3://basin/archive --root FINGERPRINT

The exit code is 0 only if all holds. After a rebuild it is 1, and a second audit checks the result.";

/// Check an archive and its history table against the seals, and rebuild what is wrong in the table
///
/// It contacts no station, needs no key, and can run while gateways write.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// A directory or s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    archive: String,
    /// Root fingerprint of the archive, so that no deployment directory is needed
    #[arg(long, value_name = "FINGERPRINT")]
    root: Option<RootFingerprint>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let root = match arguments.root {
        Some(root) => root,
        None => Deployment::open(&arguments.deployment.directory)?.get_root_fingerprint(),
    };
    run_archive_audit(&arguments.archive, root)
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
