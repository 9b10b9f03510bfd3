//! `pastnet export-station`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use pastnet_admin::SealExport;
use pastnet_deployment::{Deployment, DeploymentEditor, StationDirectory};
use pastnet_supervisor::Service;

use crate::arguments::DeploymentArgument;

const EXAMPLES: &str = "\
Examples:
  pastnet export-station --id station-3 --output /media/usb/station-3
  pastnet export-station --id station-7 --output /media/card --archive s3://basin/archive
  pastnet station --directory /media/usb/station-3";

/// Move a station's bundle out of the deployment, for installation on its host
///
/// The bundle holds only that station's secrets. No copy stays behind, because a copy of the signing
/// key could sign for past key periods.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The station to export
    #[arg(long, value_name = "ID")]
    id: String,
    /// A new or empty directory
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Add the seals of the station's cells from this directory or s3://BUCKET/PREFIX, so that it need not
    /// fetch them from its peers
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    // `replace-region` needs its successors installed while it runs.
    let editor = DeploymentEditor::open_or_wait(&deployment, true)?;
    let station = deployment.open_station(&arguments.id)?;
    let pid = Service::for_station(&deployment, &station, None).find_pid()?;
    ensure!(
        pid.is_none(),
        "station {} is running; stop it first",
        station.name
    );
    let open_export = |location| SealExport::open(&deployment, &station, location);
    let seal_export = arguments.archive.as_deref().map(open_export).transpose()?;
    editor.export_station(&station, &arguments.output)?;
    println!(
        "Moved station {} to {}.",
        station.name,
        arguments.output.display()
    );
    drop(editor);
    if let Some(seal_export) = seal_export {
        let seal_count = seal_export.count_seals();
        let progress = ProgressBar::new(seal_count as u64);
        let exported = StationDirectory::open(&arguments.output)?;
        let result = seal_export.write_seals(&exported, || progress.inc(1));
        progress.finish_and_clear();
        let unreadable_count = result.context(
            "cannot write the seals; the bundle is usable, and the station fetches the rest from its peers",
        )?;
        println!(
            "Added {} of {seal_count} archived seals.",
            seal_count - unreadable_count
        );
    }
    Ok(ExitCode::SUCCESS)
}
