//! `pastnet recover-cell`.

use std::process::ExitCode;

use anstream::println;
use pastnet_admin::{NewStation, RecoveryOptions, Session};
use pastnet_client::ClientError;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::TypedTime;

use crate::archive_location::find_recovery_archive;
use crate::arguments::{DeploymentArgument, parse_reason};
use crate::confirmation::require_confirmation;

/// Rebuild a cell that has lost its quorum for good
///
/// Each lost station gets a successor at the same addresses, which copies from the surviving
/// members. Exhibits then report completeness before the recovery as unproven. Needs the root and
/// authority keys. Prints the new stations' ids. If interrupted, run it again. Run it again with
/// --archive to keep the seals of a newer archive valid too.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  pastnet recover-cell --lost station-0 station-1 station-2 --reason 'wildfire'"
)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The members that will not return
    #[arg(long, value_name = "ID", required = true, num_args = 1..)]
    lost: Vec<String>,
    /// Why the cell is recovered; shown by `pastnet log` and in exhibits
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: String,
    /// The archive whose seals must stay valid: a directory, s3://BUCKET/PREFIX, or none if it is
    /// lost too [default: the local gateway's archive, if there is one]
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// When the lost stations stopped. Required if no station answers, or if their newest signature
    /// in the archive and on the survivors is from before the previous hour
    #[arg(long, value_name = "TIME")]
    last_running: Option<TypedTime>,
    /// Use this machine's clock even if no station can check it, or if stations that are no quorum or
    /// the lost stations' signatures contradict it
    #[arg(long)]
    trust_local_clock: bool,
    /// State that the lost stations' disks are erased or destroyed, also in a later run. The readings of the
    /// outage verify only then, because those disks could forge them
    #[arg(long)]
    disks_destroyed: bool,
    /// Skip the confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let allows_amendment = arguments.archive.is_some();
    let archive = find_recovery_archive(&deployment, arguments.archive)?;
    let mut session = Session::open(&deployment)?;
    session.are_disks_destroyed = arguments.disks_destroyed;
    if arguments.trust_local_clock {
        session.set_max_minority_offset_ms(u64::MAX);
    }
    let options = RecoveryOptions {
        archive_location: archive.as_deref(),
        allows_amendment,
        last_running: arguments.last_running,
    };
    let question = format!(
        "Retire {} permanently, and give up the proof that the cell's history is complete?",
        arguments.lost.join(", ")
    );
    require_confirmation(&question, arguments.yes)?;
    let new_stations = Vec::from_iter(arguments.lost.iter().map(|name| NewStation::in_place(name)));
    let names = session
        .recover_cell(&new_stations, &arguments.reason, options)
        .map_err(|error| match error.downcast_ref() {
            Some(ClientError::ClockOffset { .. }) if !arguments.trust_local_clock => error.context(
                "the clock check failed (if this machine's clock is correct, pass --trust-local-clock)",
            ),
            _ => error,
        })?;
    println!("{}", names.join("\n"));
    Ok(ExitCode::SUCCESS)
}
