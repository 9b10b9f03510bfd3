//! `pastnet configure`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anstream::println;
use pastnet_admin::Session;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::{format_duration, parse_time_zone_name};
use pastnet_evidence::DeliveryLimit;

use crate::arguments::{DeploymentArgument, parse_delivery_limit};

const EXAMPLES: &str = "\
Examples:
  pastnet configure
  pastnet configure --max-delivery-delay 14d
  pastnet configure --time-zone America/Boise";

/// Show or change the maximum delivery delay and the time zone
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// A reading that arrives later than this is `unverifiable,late`. It applies to readings that
    /// arrive from now on and are not overdue yet. Needs the root key
    #[arg(long, value_name = "DURATION", value_parser = parse_delivery_limit)]
    max_delivery_delay: Option<DeliveryLimit>,
    /// The IANA zone of times that are typed without an offset
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone_name)]
    time_zone: Option<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let session = Session::open(&Deployment::open(&arguments.deployment.directory)?)?;
    session.refresh_all_cells(&[])?;
    if let Some(limit) = arguments.max_delivery_delay {
        session.set_delivery_limit(limit)?;
    }
    if let Some(name) = &arguments.time_zone {
        session.set_time_zone(name)?;
    }
    let registry = session.get_registry();
    let mut cells_by_delay = BTreeMap::<_, Vec<_>>::new();
    for cell in registry.list_cells() {
        let limit = registry.list_attested_limits(cell).next_back();
        let delay = limit.map_or("none".to_owned(), |(limit, _)| {
            format_duration(limit.max_delay_ms)
        });
        cells_by_delay
            .entry(delay)
            .or_default()
            .push(format!("cell-{}", cell.0));
    }
    for (delay, cells) in &cells_by_delay {
        match cells_by_delay.len() {
            1 => println!("maximum delivery delay  {delay}"),
            _ => println!("maximum delivery delay  {delay} in {}", cells.join(", ")),
        }
    }
    println!(
        "time zone               {}",
        registry.get_time_zone().unwrap_or("none").escape_debug()
    );
    Ok(ExitCode::SUCCESS)
}
