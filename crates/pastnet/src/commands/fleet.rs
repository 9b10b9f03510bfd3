//! `pastnet fleet`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result};
use pastnet_deployment::Deployment;
use pastnet_fleet::{Fleet, Pace, RunOptions, Shard};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::arguments::{DeploymentArgument, parse_duration};
use crate::sensor_guards::{confirm_synthetic_values, require_unused_sensors};

const EXAMPLES: &str = "\
Examples:
  pastnet fleet --duration 30s
  pastnet fleet --duration 5m --history history.jsonl --radio-loss 0.1

The first SIGINT or SIGTERM ends the readings, closes the windows and waits for the acks. The
second exits at once; unacked readings stay in the sensors' stored state.";

/// Run all sensors in one process, with synthetic values
///
/// Exits with 0 once every reading is acked, and with 1 if --drain-timeout passes first.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(flatten)]
    run: RunArguments,
    /// Worker threads [default: one per 20,000 sensors]
    #[arg(long = "threads", value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    thread_count: Option<u16>,
    /// Run only the Ith (from 0) of N sets of sensors. Give each machine its own copy of the
    /// deployment and its own I, and keep that assignment
    #[arg(long, value_name = "I/N", value_parser = parse_shard, default_value = "0/1")]
    shard: Shard,
    /// Do not ask for confirmation, as before invented values enter a site from a sensor table
    #[arg(long)]
    yes: bool,
}

/// The options that `fleet` and `sensor` share.
#[derive(clap::Args)]
pub struct RunArguments {
    /// How long to take readings [default: until SIGINT or SIGTERM]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    duration: Option<Duration>,
    /// Append `taken` and `acked` events to FILE as JSON Lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// How long to wait for the last acks
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "60s")]
    drain_timeout: Duration,
    /// Lose this fraction of frames, at all audible stations together, and of replies
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction, default_value = "0")]
    radio_loss: f64,
    /// Send this many blocks in one frame under one ack, to save airtime
    #[arg(long, value_name = "N", default_value = "1", value_parser = clap::value_parser!(u8).range(1..))]
    blocks_per_frame: u8,
    /// Ask for one ack per N samples [default: 27 at sample periods from 5s to 10s, else 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=32))]
    blocks_per_ack: Option<u8>,
    /// The radio's largest packet; longer frames and replies are sent as fragments
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(51..=1200))]
    max_frame_bytes: Option<u16>,
    /// Take readings as fast as they are acked, with at most N in flight, to measure capacity
    #[arg(long, value_name = "N")]
    saturate: Option<NonZeroUsize>,
    /// Start all sensors at once, as after a regional power cut [default: 100 a second, within 10 s]
    #[arg(long)]
    start_at_once: bool,
    /// Let at most N of its audible stations hear each sensor [default: all]
    #[arg(long, value_name = "N")]
    relays: Option<NonZeroUsize>,
    /// Print the totals as JSON
    #[arg(long)]
    json: bool,
}

fn parse_shard(text: &str) -> Result<Shard, &'static str> {
    (text.split_once('/'))
        .and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)))
        .filter(|&(index, count): &(usize, NonZeroUsize)| index < count.get())
        .map(|(index, count)| Shard { index, count })
        .ok_or("expected I/N with I below N, such as 0/4")
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    let fraction = text
        .parse()
        .ok()
        .filter(|fraction| (0.0..=1.0).contains(fraction));
    fraction.ok_or("expected a number from 0 to 1, such as 0.1")
}

impl RunArguments {
    /// Runs the fleet that `open_fleet` returns and prints the totals.
    pub fn run_fleet(
        self,
        thread_count: usize,
        open_fleet: impl FnOnce() -> Result<Fleet>,
    ) -> Result<ExitCode> {
        let mut options = RunOptions {
            duration: self.duration,
            drain_timeout: self.drain_timeout,
            thread_count,
            radio_loss: self.radio_loss,
            history: self.history,
            starts_at_once: self.start_at_once,
            ..RunOptions::default()
        };
        let mut pace = Pace::Grid;
        if let Some(max_unacked_blocks) = self.saturate {
            options.max_unacked_blocks = max_unacked_blocks.get();
            pace = Pace::Saturate {
                readings_per_turn: self.blocks_per_frame.into(),
            };
        }
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, Arc::clone(&options.stop))
                .and_then(|_| signal_hook::flag::register(signal, Arc::clone(&options.stop)))
                .context("cannot handle signals")?;
        }
        let mut fleet = open_fleet()?;
        fleet.limit_relays(self.relays.unwrap_or(NonZeroUsize::MAX));
        fleet.reconfigure(|_, config| {
            config.min_blocks_per_frame = self.blocks_per_frame;
            config.blocks_per_ack = self.blocks_per_ack.unwrap_or(config.blocks_per_ack);
            config.max_frame_bytes = self.max_frame_bytes.unwrap_or(config.max_frame_bytes);
        })?;
        tracing::info!("running {} sensor(s)", fleet.list_sensors().len());
        let (report, _) = fleet.run(&options, |_| pace)?;
        if self.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!(
                "{} readings taken, {} acked, {} samples skipped; {} frames, {} of them retransmissions",
                report.taken_count,
                report.acked_count,
                report.skipped_count,
                report.frame_count,
                report.retransmission_count
            );
            if report.earlier_acked_count > 0 {
                println!(
                    "{} readings of earlier runs acked",
                    report.earlier_acked_count
                );
            }
        }
        report.require_drained()?;
        Ok(ExitCode::SUCCESS)
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    arguments
        .run
        .run_fleet(arguments.thread_count.map_or(0, usize::from), || {
            let deployment = Deployment::open(&arguments.deployment.directory)?;
            let registry = deployment.load_registry()?;
            let fleet = Fleet::open_shard(&deployment, &registry, arguments.shard)?;
            require_unused_sensors(&fleet, &deployment, arguments.yes)?;
            confirm_synthetic_values(&fleet, &registry, arguments.yes)?;
            Ok(fleet)
        })
}
