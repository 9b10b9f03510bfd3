//! `pastnet init`.

use std::process::ExitCode;

use anstream::println;
use clap::ArgGroup;
use pastnet_deployment::{Deployment, DeploymentSpec, LoraSettings, PlanReport, RadioPlan};
use pastnet_evidence::Parameters;
use pastnet_protocol::Quorum;
use pastnet_protocol::lora::{Region, SPREADING_FACTORS};

use crate::arguments::{DeploymentArgument, parse_duration_ms};
use crate::inventory::InventoryArguments;

const EXAMPLES: &str = "\
Examples:
  pastnet init --stations 7 --sensors 100
  pastnet init --stations 300 --sensors 40000 --f 4 --k 3 --dry-run
  pastnet init --stations 7 --sensors 900 --sample-period 5m --radio lora-sf7 --radio-region US915
  pastnet init --stations-file stations.csv --sensors-file sensors.csv --id-column 'Asset tag'

Running the same command again, also after a crash, changes no issued key.";

/// Plan and provision a deployment
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group(ArgGroup::new("station_source").required(true)))]
#[command(group(ArgGroup::new("sensor_source").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Check the input and print the plan without writing anything
    #[arg(long)]
    dry_run: bool,
    /// Saved readings survive fewer than this many failed stations per cell
    #[arg(long, value_name = "N", default_value_t = Parameters::default().quorum.f)]
    f: u8,
    /// Verdicts withstand this many captured stations per cell; at least 1, and below f
    #[arg(long, value_name = "N", default_value_t = Parameters::default().quorum.k)]
    k: u8,
    /// Bytes per witness, 8 to 16
    #[arg(long, value_name = "BYTES", default_value_t = Parameters::default().witness_length)]
    witness_length: u8,
    /// How long a reading can wait for its witnesses, and so the longest outage, up to 730d [default: 180d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    witness_retention: Option<u64>,
    /// Time between a notary's signed testimonies, 100ms to 15s [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    testimony_interval: Option<u64>,
    /// Time between a cell's seals, 1s to 1d [default: 1h]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    seal_interval: Option<u64>,
    /// Largest difference between station clocks that counts as agreement, 1s to 10s [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    clock_tolerance: Option<u64>,
    /// Plan for a LoRa radio, lora-sf7 to lora-sf12: print its load and battery life, refuse a plan
    /// that it cannot carry, and set up exported sensors for it
    #[arg(long = "radio", value_name = "PROFILE", value_parser = parse_radio_profile, requires = "radio_region")]
    spreading_factor: Option<u8>,
    /// The rules and channels of that radio: EU868, US915 or AU915
    #[arg(long, value_name = "REGION", value_parser = parse_region, requires = "spreading_factor")]
    radio_region: Option<Region>,
    /// The stations' transmit power, antenna gain included [default: 14 in EU868, else 26]
    #[arg(long, value_name = "DBM", requires = "spreading_factor")]
    radio_power: Option<u8>,
    #[command(flatten)]
    inventory: InventoryArguments,
}

fn parse_radio_profile(text: &str) -> Result<u8, &'static str> {
    (text
        .strip_prefix("lora-sf")
        .and_then(|factor| factor.parse().ok()))
    .filter(|factor| SPREADING_FACTORS.contains(factor))
    .ok_or("expected lora-sf7 to lora-sf12")
}

fn parse_region(text: &str) -> Result<Region, &'static str> {
    (Region::ALL
        .into_iter()
        .find(|region| region.name().eq_ignore_ascii_case(text)))
    .ok_or("expected EU868, US915 or AU915")
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let defaults = Parameters::default();
    let parameters = Parameters {
        quorum: Quorum {
            f: arguments.f,
            k: arguments.k,
        },
        witness_length: arguments.witness_length,
        clock_tolerance_ms: arguments
            .clock_tolerance
            .unwrap_or(defaults.clock_tolerance_ms),
        testimony_interval_ms: arguments
            .testimony_interval
            .unwrap_or(defaults.testimony_interval_ms),
        seal_interval_ms: arguments.seal_interval.unwrap_or(defaults.seal_interval_ms),
        witness_retention_ms: arguments
            .witness_retention
            .unwrap_or(defaults.witness_retention_ms),
    };
    let inventory = arguments.inventory.load(None)?;
    let mut spec = DeploymentSpec {
        parameters,
        delivery_limit: Default::default(),
        stations: inventory.stations,
        sensors: inventory.sensors,
        cell_count: arguments.inventory.cells.map(usize::from),
    };
    // Release 0.2 kept the default window lengths for a radio.
    if arguments.spreading_factor.is_some()
        && !Deployment::is_provisioned_by_release_0_2(&arguments.deployment.directory, &spec)?
    {
        RadioPlan::assign_window_lengths(&mut spec.sensors);
    }
    spec.check_safety()?;
    let radio_plan = (arguments.spreading_factor.zip(arguments.radio_region))
        .map(|(factor, region)| {
            let transmit_power_dbm = arguments.radio_power;
            RadioPlan::preview(
                &spec,
                factor,
                LoraSettings {
                    region,
                    transmit_power_dbm,
                },
            )
        })
        .transpose()?;
    if let Some(plan) = &radio_plan {
        println!("{plan}\n");
    }
    if let Some(cost) = RadioPlan::describe_window_cost(&spec, radio_plan.as_ref()) {
        println!("{cost}\n");
    }
    if arguments.dry_run {
        println!("{}", PlanReport::preview(&spec)?);
        eprintln!("Dry run: nothing was written.");
        return Ok(ExitCode::SUCCESS);
    }
    let (deployment, report) =
        Deployment::create_with_report(&arguments.deployment.directory, &spec)?;
    let mut outcome = "nothing changed";
    if let Some(plan) = radio_plan {
        if deployment.load_radio_settings()?.is_none() {
            outcome = "only the missing radio settings were written";
        }
        anyhow::ensure!(
            (deployment.load_radio_settings()?).is_none_or(|settings| settings == plan.settings),
            "{} already holds a deployment with other radio settings; see its radio.toml",
            deployment.get_directory().display()
        );
        deployment.save_radio_settings(plan.settings)?;
    }
    let directory = deployment.get_directory().display();
    match report {
        Some(report) => {
            println!("{report}\n");
            eprintln!("Provisioned {directory}. In production, move root/ and authority/ offline.");
        }
        None => eprintln!("{directory} is already provisioned from this input; {outcome}."),
    }
    println!("root fingerprint  {}", deployment.get_root_fingerprint());
    Ok(ExitCode::SUCCESS)
}
