//! The command line.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use clap::{Parser, ValueEnum};
use serde::Serialize;

/// A kind of aged deployment. Other options override its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// 3,650 days of 2 cells with 36 sites, 6 of them at 10 s
    Long,
    /// 7 days of 1 cell with 952 sites at 10 s
    Wide,
    /// The registry of 42 cells with 40,000 sites after 3,650 days, and 1 day of slow readings
    Basin,
}

/// Creates a deployment of 7 stations a cell whose sensors have a sealed history; start it with `pastnet up`
///
/// Do not run `pastnet fleet` on it, which would restart the historical sensors at index 0. For
/// ingest, run `pastnet sensor --id` for the live sensors, which are numbered after them.
#[derive(Parser)]
pub struct Arguments {
    /// The deployment directory to create
    pub directory: PathBuf,
    /// Make an aged deployment: rates, stages and counters, replacements, declarations and annotations, the
    /// archive in gateway/archive, and the expected answers in answers/
    #[arg(long, conflicts_with = "season")]
    pub shape: Option<Shape>,
    /// The length of the sealed history [default: 365, or the shape's]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=7300))]
    pub days: Option<u32>,
    /// The age of the registry. The time before the last --days has no readings [default: --days, or the shape's]
    #[arg(long, requires = "shape", value_parser = clap::value_parser!(u32).range(1..=7300))]
    pub age_days: Option<u32>,
    /// The cells, among which the sensors are divided [default: 1, or the shape's]
    #[arg(long, conflicts_with = "season")]
    pub cells: Option<usize>,
    /// Sites with a history [default: 1000, or the shape's]
    #[arg(long)]
    pub sensors: Option<u32>,
    /// How many of them, from sensor-0, have a reading in every sample period. The others have one per
    /// hour, or with a shape alternately three at 15 minutes and three at an hour [default: 4, or the shape's]
    #[arg(long, conflicts_with = "season")]
    pub full_sensors: Option<u32>,
    /// The sample period, which divides an hour
    #[arg(long, default_value_t = 10_000)]
    pub sample_period_ms: u64,
    /// Further sensors without a history
    #[arg(long, default_value_t = 10)]
    pub live_sensors: u32,
    /// Their sample period
    #[arg(long, default_value_t = 100)]
    pub live_period_ms: u64,
    /// The time between the seals of live readings. Those of the history are hourly
    #[arg(long, default_value_t = 3_600_000)]
    pub seal_interval_ms: u64,
    /// Further sensors with the dated readings of this CSV file, whose columns are sensor, variable, unit,
    /// timestamp and value. Each sensor has one variable, and timestamps that ascend within the last --days
    #[arg(long, value_name = "FILE", requires = "shape")]
    pub readings: Option<PathBuf>,
    /// Give station-N the Nth address from each of these, for its backhaul and its radio [default: loopback]
    #[arg(long, num_args = 2, value_names = ["BACKHAUL_IP", "RADIO_IP"])]
    pub first_addresses: Vec<Ipv4Addr>,
    /// Leave the archive empty
    #[arg(long, requires = "shape")]
    pub no_archive: bool,
    /// Make 60 full sensors with rates, stages and counters, three of which are replaced. Each one's
    /// timestamps and mantissas are also written to this directory, as little-endian 64-bit pairs
    #[arg(long, value_name = "DIRECTORY")]
    pub season: Option<PathBuf>,
    /// Instead add series records to the existing deployment, for `pastnet publish` to send at once. Each
    /// line of standard input is an entry in JSON, which applies to all devices of its site
    #[arg(long)]
    pub add_series_records: bool,
}
