//! `pastnet bench`

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anstream::{print, println};
use anyhow::{Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::arguments::{parse_duration, parse_duration_ms};
use crate::bench::{BenchOptions, Load, run_benchmark};

/// Measure a temporary deployment of real station processes, and check every reading
///
/// Fails unless every reading was acked or handed to a relay, and is verified exactly as taken.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pastnet bench
  pastnet bench --stations 300 --duration 5m --json
  pastnet bench --stations 300 --radio-loss 0.1 --kill 15
  pastnet bench --saturate --blocks-per-frame 50 --duration 30s --seal-interval 5s")]
pub struct Arguments {
    /// Station processes
    #[arg(long, value_name = "N", default_value_t = 28)]
    stations: usize,
    /// Simulated sensors
    #[arg(long, value_name = "N", default_value_t = 40_000)]
    sensors: usize,
    /// Readings per second. 0.5% of the sensors, at 2% of the stations, take 10% of them
    #[arg(long, value_name = "N", default_value_t = 4000.0)]
    rate: f64,
    /// Half of the sensors take readings as fast as they are acked; the others every 10 s
    #[arg(long, conflicts_with = "rate")]
    saturate: bool,
    /// How long the sensors take readings
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// Readings that share one radio frame and one ack
    #[arg(long, value_name = "N", default_value_t = 1)]
    blocks_per_frame: u8,
    /// Probability of losing each datagram, in both directions
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    radio_loss: f64,
    /// Halfway, send SIGKILL to this many of the busiest stations, leaving every cell a quorum
    #[arg(long, value_name = "N", default_value_t = 0)]
    kill: usize,
    /// Time between seals
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = parse_duration_ms)]
    seal_interval: u64,
    /// Readings per witness [default: by sample period]
    #[arg(long, value_name = "N")]
    window_length: Option<u8>,
    /// Bytes per witness
    #[arg(long, value_name = "BYTES", default_value_t = 8)]
    witness_length: u8,
    /// Sensors whose verdicts a reader polls during the load; the stations' figures include that
    #[arg(long, value_name = "N", default_value_t = 100)]
    observed_sensors: usize,
    /// Time between those polls
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration_ms)]
    poll_interval: u64,
    /// Threads of the load generator [default: by load]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
    /// Readings in flight at saturation [default: 1000 per station]
    #[arg(long, value_name = "N", requires = "saturate")]
    max_unacked: Option<usize>,
    /// Start and close all sensors at once instead of 100 a second [default: true with --saturate]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    start_at_once: Option<bool>,
    /// Stations that hear each sensor [default: 3, or 1 with --saturate]
    #[arg(long, value_name = "N")]
    relays: Option<NonZeroUsize>,
    /// A setting of every station's tuning.toml, such as batch_window_ms=50; repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    tuning: Vec<String>,
    /// Where to create the deployment, which selects the disk [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let options = BenchOptions {
        station_count: arguments.stations,
        sensor_count: arguments.sensors,
        load: match arguments.saturate {
            true => Load::Saturated,
            false => Load::Paced {
                readings_per_second: arguments.rate,
            },
        },
        duration: arguments.duration,
        blocks_per_frame: arguments.blocks_per_frame,
        radio_loss: arguments.radio_loss,
        killed_station_count: arguments.kill,
        seal_interval_ms: arguments.seal_interval,
        window_length: arguments.window_length,
        witness_length: arguments.witness_length,
        observed_sensor_count: arguments.observed_sensors,
        poll_interval: Duration::from_millis(arguments.poll_interval),
        thread_count: arguments.threads,
        max_unacked_blocks: arguments.max_unacked,
        starts_at_once: arguments.start_at_once.unwrap_or(arguments.saturate),
        relay_count: arguments.relays,
        tuning: arguments.tuning,
        directory: arguments.directory.unwrap_or_else(std::env::temp_dir),
        stop: Arc::default(),
    };
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, options.stop.clone())?;
    }
    let report = run_benchmark(&std::env::current_exe()?, &options)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{report}");
    }
    ensure!(
        report.is_correct,
        "not every reading was acked and verified as taken"
    );
    Ok(ExitCode::SUCCESS)
}
