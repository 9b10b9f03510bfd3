//! `pastnet sensor`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, Result, ensure};
use pastnet_deployment::Deployment;
use pastnet_fleet::Fleet;

use super::fleet::RunArguments;
use crate::arguments::DeploymentArgument;
use crate::connection::Connection;
use crate::sensor_guards::{confirm_synthetic_values, require_unused_sensors};

const EXAMPLES: &str = "\
Examples:
  pastnet sensor --id sensor-0
  pastnet sensor --id sensor-0 --duration 1m --history history.jsonl
  pastnet sensor --id sensor-0 --export sensor-0.state

The first SIGINT or SIGTERM ends the readings, closes the windows and waits for the acks. The
second exits at once; unacked readings stay in the sensor's stored state.";

/// Run one sensor in the foreground, with synthetic values
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Sensor identifier
    #[arg(long, value_name = "ID")]
    id: String,
    /// Instead of running the sensor, move its secret state to the new FILE for a real device, and
    /// print the addresses of its relays. The sensor can never run on this machine again
    #[arg(long, value_name = "FILE", conflicts_with = "RunArguments")]
    export: Option<PathBuf>,
    /// Export a state that sends its values unencrypted, as firmware up to release 0.5 needs
    #[arg(long, requires = "export")]
    plain_values: bool,
    /// Do not ask for confirmation, as before invented values enter a site from a sensor table
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    run: RunArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    disable_huge_page_alignment();
    // Thousands of these processes share a machine, so none may start a thread per core.
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()?;
    let name = &arguments.id;
    let takes_readings = arguments.export.is_none();
    let open_fleet = || {
        let deployment = Deployment::open(&arguments.deployment.directory)?;
        let registry = deployment.load_registry()?;
        let sensor = (registry.find_sensor(name))
            .with_context(|| format!("the deployment has no sensor {name:?}"))?;
        let fleet = Fleet::open(&deployment, &registry, Some(&[sensor]))?;
        ensure!(
            fleet.get_sensor(sensor).is_some(),
            "sensor {name:?} has been replaced"
        );
        require_unused_sensors(&fleet, &deployment, arguments.yes)?;
        if takes_readings {
            confirm_synthetic_values(&fleet, &registry, arguments.yes)?;
        }
        drop(registry);
        release_free_memory();
        Ok(fleet)
    };
    let Some(path) = arguments.export else {
        return arguments.run.run_fleet(1, open_fleet);
    };
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    deployment.require_unqueued_name(name)?;
    // A device must not get the keys of a voided definition or of a replaced station.
    match Connection::open(&arguments.deployment.directory) {
        Ok(connection) => drop(connection.try_refresh_all_cells()),
        Err(error) => tracing::warn!("using the local registry, which may be outdated: {error:#}"),
    }
    let mut fleet = open_fleet()?;
    if arguments.plain_values {
        fleet.disable_encryption();
    } else {
        ensure!(
            fleet.is_encrypting(),
            "sensor {name:?} would send its values unencrypted, because it or its cell is from an \
             earlier release. Run `pastnet migrate` before a sensor's first use, or pass --plain-values"
        );
    }
    if let Some(radio) = deployment.load_radio_settings()? {
        fleet.reconfigure(|_, config| *config = radio.configure_sensor(*config))?;
    }
    fleet
        .export_state(&path)?
        .iter()
        .for_each(|relay| println!("{relay}"));
    Ok(ExitCode::SUCCESS)
}

/// Returns the free pages to the system. The allocator would keep those of the dropped registry,
/// which are most of the process's private memory.
#[allow(unsafe_code, reason = "`mimalloc` has no safe wrapper of `mi_collect`")]
fn release_free_memory() {
    // SAFETY: the function takes no pointer and releases only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// Makes the allocator release single pages. By default it releases only whole huge pages.
#[allow(unsafe_code, reason = "`mimalloc` has no safe wrapper of its options")]
pub(super) fn disable_huge_page_alignment() {
    // SAFETY: no other thread has started that could read the option.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_allow_thp, 0) }
}
