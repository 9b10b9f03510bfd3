//! `pastnet restore`.

use std::process::ExitCode;

use anstream::println;
use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use pastnet_admin::Session;
use pastnet_deployment::Deployment;

use crate::arguments::DeploymentArgument;

/// Copy the archive's seals and registry records to the stations that lack them
///
/// Run it after `recover-cell`, or when every copy of a segment is damaged. The stations must be
/// running; they verify each seal. It adds only, so it can be repeated or interrupted. Readings
/// that were not yet sealed and archived are not restored.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  pastnet restore\n  pastnet restore --archive s3://basin/archive"
)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// A directory or s3://BUCKET/PREFIX [default: the local gateway's archive directory]
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let location = arguments.archive.unwrap_or_else(|| {
        deployment
            .get_gateway_directory()
            .join("archive")
            .display()
            .to_string()
    });
    let progress = ProgressBar::no_length().with_style(ProgressStyle::with_template(
        "{human_pos} seals checked in {elapsed}",
    )?);
    let report = Session::open(&deployment)?.restore_from_archive(&location, || progress.inc(1));
    progress.finish_and_clear();
    let report = report?;
    println!(
        "Restored {} of {} seals and {} registry records.",
        report.restored_count, report.seal_count, report.record_count
    );
    if report.unsigned_count > 0 {
        println!(
            "{} unsigned segments of expired readings remain in the archive only.",
            report.unsigned_count
        );
    }
    ensure!(
        report.failures.is_empty(),
        "{} seals were not restored:\n{}",
        report.failures.len(),
        report.failures.join("\n")
    );
    Ok(ExitCode::SUCCESS)
}
