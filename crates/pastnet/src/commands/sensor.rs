//! `pastnet sensor`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, Result, ensure};
use pastnet_deployment::Deployment;
use pastnet_fleet::Fleet;

use super::fleet::RunArguments;
use crate::arguments::DeploymentArgument;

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
    #[command(flatten)]
    run: RunArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    // Thousands of these processes share a machine, so none may start a thread per core.
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()?;
    let name = &arguments.id;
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
        drop(registry);
        release_free_memory();
        Ok(fleet)
    };
    let Some(path) = arguments.export else {
        return arguments.run.run_fleet(1, open_fleet);
    };
    open_fleet()?
        .export_state(&path)?
        .iter()
        .for_each(|relay| println!("{relay}"));
    Ok(ExitCode::SUCCESS)
}

/// Returns the pages of the dropped registry to the system. glibc would keep them, and they are
/// most of the process's private memory.
#[allow(
    unsafe_code,
    reason = "no safe wrapper of `malloc_trim` is among the dependencies"
)]
fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        unsafe extern "C" {
            safe fn malloc_trim(padding_bytes: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}
