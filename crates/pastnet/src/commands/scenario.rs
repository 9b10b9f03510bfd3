//! `pastnet scenario`

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anstream::println;
use anyhow::{Context, Result};
use pastnet_sim::checker::{Report, check_history};
use pastnet_sim::history::HistoryWriter;
use pastnet_sim::processes::{ProcessRun, provision_deployment};
use pastnet_sim::scenario::Scenario;
use pastnet_sim::simulator::simulate_scenario;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::arguments::parse_time_ms;

/// Run a workload with faults on real processes, and check its history against the promises
///
/// The run has a deployment of its own. The exit code is 0 only if no promise is violated and the
/// scenario's expectations are met.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pastnet scenario scenarios/disk-loss.toml
  pastnet scenario scenarios/jam-20-minutes.toml --simulate --seed 3
  pastnet scenario scenarios/capture.toml --history capture.jsonl --json
  pastnet scenario scenarios/capture.toml --check capture.jsonl

On several machines, with a copy of DIR on each:
  pastnet scenario FILE --directory DIR --provision 10.0.0.1,10.0.0.2
  pastnet scenario FILE --directory DIR --stations-on 10.0.0.1 --start 2027-01-07T12:00:00Z
  pastnet scenario FILE --directory DIR --clients-only --start 2027-01-07T12:00:00Z")]
pub struct Arguments {
    /// Scenario file
    file: PathBuf,
    /// Use this seed instead of the file's
    #[arg(long)]
    seed: Option<u64>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Write the history to this file, as JSON Lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Keep the deployment and the stations' logs here [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Run in the deterministic simulator instead of on processes
    #[arg(long, group = "mode", conflicts_with = "directory")]
    simulate: bool,
    /// Check a recorded history instead of running
    #[arg(long, value_name = "HISTORY", group = "mode", conflicts_with_all = ["directory", "history"])]
    check: Option<PathBuf>,
    /// Only provision the deployment, with its stations on these hosts in turn
    #[arg(
        long,
        value_name = "IP,...",
        value_delimiter = ',',
        group = "mode",
        requires = "directory"
    )]
    provision: Vec<IpAddr>,
    /// Only run the stations of this host and their faults, until SIGTERM or Ctrl-C
    #[arg(long, value_name = "IP", groups = ["mode", "part"], requires_all = ["directory", "start"])]
    stations_on: Option<IpAddr>,
    /// Only run the sensors and readers, against stations that run elsewhere
    #[arg(long, groups = ["mode", "part"], requires = "directory")]
    clients_only: bool,
    /// When the workload starts; the same on every machine
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms, requires = "part")]
    start: Option<u64>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut scenario = Scenario::load(&arguments.file)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let writer = arguments
        .history
        .as_deref()
        .map(HistoryWriter::create)
        .transpose()?;
    let report = if let Some(history) = &arguments.check {
        Some(check_history(history)?)
    } else if arguments.simulate {
        Some(simulate_scenario(&scenario, writer)?)
    } else if let Some(directory) = &arguments.directory {
        run_processes(&arguments, &scenario, directory, writer)?
    } else {
        let directory = tempfile::TempDir::with_prefix("pastnet-scenario-")?;
        run_processes(
            &arguments,
            &scenario,
            &directory.path().join("deployment"),
            writer,
        )?
    };
    report.map_or(Ok(ExitCode::SUCCESS), |report| {
        print_report(&scenario, &report, arguments.json)
    })
}

/// Returns the report if this machine ran the clients.
fn run_processes(
    arguments: &Arguments,
    scenario: &Scenario,
    directory: &Path,
    writer: Option<HistoryWriter>,
) -> Result<Option<Report>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT, SIGHUP] {
        signal_hook::flag::register(signal, is_interrupted.clone())
            .context("cannot handle signals")?;
    }
    if arguments.stations_on.is_none() && !arguments.clients_only {
        provision_deployment(scenario, directory, &arguments.provision)?;
    }
    let executable = std::env::current_exe()?;
    let run = ProcessRun::open(scenario.clone(), directory, is_interrupted)?;
    match (arguments.stations_on, arguments.start) {
        _ if !arguments.provision.is_empty() => Ok(None),
        (Some(host), Some(start_ms)) => {
            run.run_stations(&executable, host, start_ms).map(|()| None)
        }
        (_, start_ms) if arguments.clients_only => run.run_clients(start_ms, writer).map(Some),
        _ => run.run_all(&executable, writer).map(Some),
    }
}

fn print_report(scenario: &Scenario, report: &Report, is_json: bool) -> Result<ExitCode> {
    let misses = scenario.expect.list_misses(report);
    let backlog_delay = scenario.expect.get_backlog_delay(report);
    let recovery_delay = scenario.expect.get_recovery_delay(report);
    let has_passed = report.violations.is_empty() && misses.is_empty();
    if is_json {
        let mut value = serde_json::to_value(report)?;
        value["backlog_delay_ms"] = serde_json::to_value(backlog_delay)?;
        value["timely_again_ms"] = serde_json::to_value(recovery_delay)?;
        value["missed_expectations"] = misses.into();
        value["passed"] = has_passed.into();
        println!("{value:#}");
    } else {
        println!("{report}");
        if let Some(delay) = backlog_delay {
            println!("backlog seen after    {delay}");
        }
        if let Some(delay) = recovery_delay {
            println!("timely again after    {delay}");
        }
        misses
            .iter()
            .for_each(|miss| println!("missed expectation    {miss}"));
        println!("{}", if has_passed { "PASSED" } else { "FAILED" });
    }
    Ok(if has_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
