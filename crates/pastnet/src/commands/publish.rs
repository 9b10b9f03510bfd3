//! `pastnet publish`.

use std::process::ExitCode;

use anstream::println;
use pastnet_admin::Session;
use pastnet_deployment::Deployment;

use crate::arguments::DeploymentArgument;

/// Complete changes that are stored locally but that the stations have not acknowledged
///
/// Run it after an interrupted command, after `add --offline`, and after starting the stations of a
/// new or recovered cell on their hosts. It also gives each device the ratings, shifts and annotations
/// of its site that it lacks, and fails if one of them is ambiguous. A station that was off while all
/// its peers were replaced learns of their successors. Sensors that a recovery did not know get its
/// rekey messages, which needs the root key and the authority key.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  pastnet publish")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let session = Session::open(&Deployment::open(&arguments.deployment.directory)?)?;
    println!("Published {} changes.", session.publish_additions()?);
    session.update_isolated_stations();
    // `check_all_sites` fetches the records, and its failure must not withhold the messages.
    let series_result = session.check_all_sites();
    session.complete_recovery_rekeys()?;
    series_result?;
    Ok(ExitCode::SUCCESS)
}
