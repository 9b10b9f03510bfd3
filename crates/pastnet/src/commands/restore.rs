//! `pastnet restore`.

use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use pastnet_admin::Session;
use pastnet_deployment::Deployment;

use crate::archive_location::find_gateway_archive;
use crate::arguments::DeploymentArgument;

/// Copy the archive's seals, unsealable certificates and registry records to the stations that lack them
///
/// Run it after `recover-cell`, or when every copy of a segment is damaged or deleted; a running
/// gateway does the same in its passes. The stations must be
/// running; they verify each seal. It adds only, so it can be repeated or interrupted. Readings
/// that no archived seal or checkpoint has are not restored.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  pastnet restore\n  pastnet restore --archive s3://basin/archive"
)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// A directory or s3://BUCKET/PREFIX [default: the local gateway's archive]
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let location = match arguments.archive {
        Some(location) => location,
        None => find_gateway_archive(&deployment)?
            .context("the local gateway has no archive; pass --archive")?,
    };
    let progress = ProgressBar::no_length().with_style(ProgressStyle::with_template(
        "{human_pos} seals checked in {elapsed}",
    )?);
    let session = Session::open(&deployment)?;
    let report = session.restore_from_archive(&location, |count| progress.inc(count as u64));
    progress.finish_and_clear();
    let report = report?;
    println!(
        "Restored {} of {} seals and {} registry records.",
        report.restored_count, report.seal_count, report.record_count
    );
    let mut messages = Vec::new();
    for (subject, failures) in [
        ("cells", &report.cell_failures),
        ("seals", &report.failures),
        ("checkpoints of certificates", &report.certificate_failures),
    ] {
        if !failures.is_empty() {
            let (count, lines) = (failures.len(), failures.join("\n"));
            messages.push(format!("{count} {subject} were not restored:\n{lines}"));
        }
    }
    let rekey_error = session.complete_recovery_rekeys().err();
    messages.extend(rekey_error.map(|error| format!("{error:#}")));
    ensure!(messages.is_empty(), "{}", messages.join("\n"));
    Ok(ExitCode::SUCCESS)
}
