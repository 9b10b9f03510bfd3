//! Runs random scenarios, or scenario files, in the deterministic simulator.

use std::panic::catch_unwind;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Result, anyhow};
use clap::Parser;
use pastnet_sim::expected_failures::{ExpectedFailures, Outcome};
use pastnet_sim::history::HistoryWriter;
use pastnet_sim::scenario::{Scenario, generate_outage_scenario, generate_scenario};
use pastnet_sim::simulator::{simulate_scenario, trace::VirtualTime};
use tracing_subscriber::EnvFilter;

const EXAMPLES: &str = "\
Examples:
  simulate --count 1000              run seeds 0 to 999 on all cores
  simulate --seed 17 --print         print the scenario of seed 17 as TOML
  simulate --seed 17 --log debug     trace its history and the stations' logs
  simulate --seed 17 --log trace     add every packet
  simulate --file failing.toml       run an edited scenario";

/// Runs random fault schedules in the deterministic simulator and checks each history
#[derive(Parser)]
#[command(after_help = EXAMPLES)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Run this scenario instead of a random one; with --count, under that many seeds
    #[arg(long)]
    file: Option<PathBuf>,
    /// Skip the seeds that replace no station and recover no cell
    #[arg(long)]
    only_replacements: bool,
    /// Precede the faults of each seed with a long outage, so that sensors deliver runs
    #[arg(long, conflicts_with = "file")]
    long_outages: bool,
    /// Accept the failures that this file lists for `seed-N` or `outage-seed-N`
    #[arg(long, value_name = "FILE", conflicts_with = "file")]
    expected_failures: Option<PathBuf>,
    /// Write the history to this file, as JSON Lines
    #[arg(long, value_name = "FILE", conflicts_with = "count")]
    history: Option<PathBuf>,
    /// Print the first scenario instead of running it
    #[arg(long)]
    print: bool,
    /// The log filter, such as `debug` or `history=debug,network=trace`
    #[arg(long, default_value = "off")]
    log: String,
    /// The number of threads [default: all cores]
    #[arg(long)]
    jobs: Option<usize>,
    /// Start no further seed after this many have failed
    #[arg(long, default_value_t = 30)]
    max_failures: u64,
}

#[derive(Default)]
struct Totals {
    started: AtomicU64,
    finished: AtomicU64,
    failed: AtomicU64,
    simulated_ms: AtomicU64,
    readings: AtomicU64,
    queries: AtomicU64,
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(&arguments.log)?)
        .with_timer(VirtualTime)
        .with_ansi(false)
        .init();
    let file_scenario = arguments.file.as_deref().map(Scenario::load).transpose()?;
    let create_scenario = |seed: u64| match &file_scenario {
        Some(scenario) => Scenario {
            seed: scenario.seed.wrapping_add(seed),
            ..scenario.clone()
        },
        None if arguments.long_outages => generate_outage_scenario(seed),
        None => generate_scenario(seed),
    };
    if arguments.print {
        print!("{}", create_scenario(arguments.seed).to_toml()?);
        return Ok(ExitCode::SUCCESS);
    }
    let expected_failures = (arguments.expected_failures.as_deref())
        .map_or(Ok(Default::default()), ExpectedFailures::load)?;
    let (totals, start) = (Totals::default(), Instant::now());
    let run_seeds = || {
        while totals.failed.load(Ordering::Relaxed) < arguments.max_failures {
            let number = totals.started.fetch_add(1, Ordering::Relaxed);
            if number >= arguments.count {
                break;
            }
            let seed = arguments.seed + number;
            let scenario = create_scenario(seed);
            let has_replacement = (scenario.faults.iter()).any(|fault| fault.kind.is_succession());
            if has_replacement || !arguments.only_replacements {
                run_seed(seed, &scenario, &arguments, &expected_failures, &totals);
            }
        }
    };
    let job_count = arguments
        .jobs
        .unwrap_or(std::thread::available_parallelism()?.get());
    std::thread::scope(|scope| (0..job_count).for_each(|_| drop(scope.spawn(run_seeds))));
    let failed_count = totals.failed.into_inner();
    println!(
        "{} seeds, {failed_count} failed; {:.2} simulated days, {} honest readings, {} queries in {:.1} s",
        totals.finished.into_inner(),
        totals.simulated_ms.into_inner() as f64 / 86_400_000.0,
        totals.readings.into_inner(),
        totals.queries.into_inner(),
        start.elapsed().as_secs_f64()
    );
    Ok(if failed_count == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn run_seed(
    seed: u64,
    scenario: &Scenario,
    arguments: &Arguments,
    expected_failures: &ExpectedFailures,
    totals: &Totals,
) {
    let result = catch_unwind(|| {
        let writer = arguments.history.as_deref().map(HistoryWriter::create);
        simulate_scenario(scenario, writer.transpose()?)
    })
    .unwrap_or_else(|_| Err(anyhow!("panic")));
    let outcome = match result {
        Ok(report) => {
            totals
                .simulated_ms
                .fetch_add(report.duration_ms, Ordering::Relaxed);
            totals
                .readings
                .fetch_add(report.all_sensors.taken, Ordering::Relaxed);
            totals
                .queries
                .fetch_add(report.queries.total, Ordering::Relaxed);
            if arguments.count == 1 {
                println!("{report}");
            }
            let prefix = if arguments.long_outages {
                "outage-"
            } else {
                ""
            };
            expected_failures.get_outcome(&format!("{prefix}seed-{seed}"), scenario, &report)
        }
        Err(error) => Outcome::Failed(format!("{error:#}")),
    };
    totals.finished.fetch_add(1, Ordering::Relaxed);
    match outcome {
        Outcome::Passed => {}
        Outcome::ExpectedFailure(text) => println!("{text}"),
        Outcome::Failed(failure) => {
            totals.failed.fetch_add(1, Ordering::Relaxed);
            println!("seed {seed}: {failure}");
        }
    }
}
