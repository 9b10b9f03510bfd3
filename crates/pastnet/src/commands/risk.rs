//! `pastnet risk`.

use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;

use anstream::println;
use anyhow::Result;
use pastnet_deployment::{Coverage, Layout, SMALL_FIRE_KM};
use pastnet_evidence::Registry;
use serde_json::json;

use crate::arguments::DeploymentArgument;
use crate::connection::Connection;

/// Show which fires stop a cell, and the replacements that lower that risk most
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  pastnet risk\n  pastnet risk --list-sensors | jq -r 'select(.radius_km < 2) | .sensor'"
)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The most swaps to propose
    #[arg(long, value_name = "N", default_value_t = 10)]
    swaps: usize,
    /// Print, as JSON Lines, each sensor that one fire of 20 km can cut off, with the least radius that does
    #[arg(long, conflicts_with = "swaps")]
    list_sensors: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let registry = connection.try_refresh_all_cells();
    let layout = Layout::new(&registry);
    if arguments.list_sensors {
        let coverage = connection.deployment.load_current_coverage(&registry)?;
        match write_sensors(&registry, &layout, &coverage) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
            result => result?,
        }
        return Ok(ExitCode::SUCCESS);
    }
    println!(
        "{}",
        layout.report_fires(&connection.deployment.load_optional_coverage(&registry)?)
    );
    for swap in layout.propose_swaps(arguments.swaps) {
        println!(
            "\n# This lowers the risk from large fires to {:.1}%.",
            100.0 * swap.risk
        );
        let [first, second] = swap.stations.map(|station| station.name.as_str());
        for (retired, host) in [(first, second), (second, first)] {
            let (retired, host) = (format!("--id={retired}"), format!("--at={host}"));
            println!(
                "{}",
                shlex::try_join([
                    "pastnet",
                    "replace-station",
                    &retired,
                    &host,
                    "--reason",
                    "Lower the fire risk"
                ])?
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn write_sensors(registry: &Registry, layout: &Layout, coverage: &Coverage) -> io::Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    for (id, radius_km) in layout.list_exposed_sensors(coverage, SMALL_FIRE_KM) {
        let relays = (coverage.get_audible_stations(id).iter())
            .filter(|it| registry.is_station_in_service(**it));
        let row = json!({
            "sensor": registry.get_sensor(id).map(|sensor| &sensor.name),
            "radius_km": (10.0 * radius_km).round() / 10.0,
            "relays": Vec::from_iter(relays.filter_map(|it| Some(&registry.get_station(*it)?.name))),
        });
        writeln!(output, "{row}")?;
    }
    output.flush()
}
