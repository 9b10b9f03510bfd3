//! The benchmark: real station processes, the real sensor code, and a real reader that checks every
//! reading. `docs/internals/performance.md` defines the figures.

mod audit;
mod cluster;
mod latency;
mod observer;
mod options;
mod report;
mod traffic;

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pastnet_client::Client;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_fleet::{Fleet, RunOptions, RunReport};
use pastnet_station::report::ProcessUsage;

use self::cluster::{BenchCluster, Snapshot};
use self::observer::Observer;
pub use self::options::{BenchOptions, Load};
pub use self::report::BenchReport;
use self::traffic::{Recorder, Traffic};

/// Rates are measured after a quarter of the duration, or this long if that is shorter.
const MAX_WARM_UP: Duration = Duration::from_secs(60);
/// An overloaded cell takes minutes for the sensors' buffers, whose last blocks close their windows.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(600);

/// What the load phase produced.
struct LoadOutcome {
    fleet: RunReport,
    recorder: Recorder,
    /// From the start of the load to the last ack.
    elapsed: Duration,
    generator_cpu_seconds: f64,
    initial: Snapshot,
    warmed_up: Snapshot,
    finished: Snapshot,
}

/// Provisions a temporary deployment, runs its stations from `executable`, and removes it.
pub fn run_benchmark(executable: &Path, options: &BenchOptions) -> Result<BenchReport> {
    options.validate()?;
    pastnet_supervisor::raise_descriptor_limit();
    let mut cluster = BenchCluster::start(executable, options, &traffic::build_spec(options))?;
    let client = Client::open(&cluster.deployment)?;
    let traffic = Traffic::new(options, &cluster.registry);
    let runtime = tokio::runtime::Runtime::new()?;
    let mut fleet = Fleet::issue_volatile(&cluster.deployment, &cluster.registry, None)?;
    fleet.reconfigure(|_, config| traffic.configure_sensor(config))?;
    fleet.limit_relays(options.get_relay_count());

    tracing::info!("running the load for {:?}", options.duration);
    let observer = Observer::start(&runtime, &client, options);
    let load = run_load(&mut cluster, &mut fleet, &traffic, options)?;
    let settled = cluster.wait_for_certificates(&options.stop)?;
    let verification = observer.finish(&runtime, &load.recorder);
    ensure!(
        !options.stop.load(Ordering::Relaxed),
        "the benchmark was interrupted"
    );

    tracing::info!(
        "checking {} readings through quorum reads",
        load.fleet.taken_count
    );
    let audit = runtime.block_on(audit::audit_readings(&client, &load.recorder));
    Ok(BenchReport::new(
        options,
        &cluster,
        &load,
        &settled,
        &verification,
        audit,
    ))
}

/// Runs the fleet, and meanwhile takes the snapshots and kills stations on schedule.
fn run_load(
    cluster: &mut BenchCluster,
    fleet: &mut Fleet,
    traffic: &Traffic,
    options: &BenchOptions,
) -> Result<LoadOutcome> {
    let run_options = RunOptions {
        duration: Some(options.duration),
        drain_timeout: DRAIN_TIMEOUT,
        thread_count: options.get_thread_count(),
        radio_loss: options.radio_loss,
        max_unacked_blocks: options.get_max_unacked_blocks(),
        starts_at_once: options.starts_at_once,
        stop: options.stop.clone(),
        ..RunOptions::default()
    };
    fleet.synchronize_clocks(&run_options)?;
    let initial = cluster.take_snapshot()?;
    let initial_cpu_seconds = ProcessUsage::measure().cpu_seconds;
    let (started_at, start_ms) = (Instant::now(), get_wall_time_ms());
    let kill_at_ms = start_ms + (options.duration / 2).as_millis() as u64;
    let sleep_until = |elapsed: Duration| {
        while started_at.elapsed() < elapsed && !options.stop.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    std::thread::scope(|scope| {
        let generator = scope.spawn(|| {
            let result = fleet.run(&run_options, |_| {
                Recorder::new(traffic, start_ms, kill_at_ms)
            });
            (result, started_at.elapsed())
        });
        let snapshots = (|| {
            sleep_until((options.duration / 4).min(MAX_WARM_UP));
            let warmed_up = cluster.take_snapshot()?;
            sleep_until(options.duration / 2);
            cluster.kill_busiest_stations(options.killed_station_count)?;
            sleep_until(options.duration);
            anyhow::Ok((warmed_up, cluster.take_snapshot()?))
        })();
        options.stop.fetch_or(snapshots.is_err(), Ordering::Relaxed);
        let (result, elapsed) = generator.join().expect("the fleet does not panic");
        let ((warmed_up, finished), (fleet, recorders)) = (snapshots?, result?);
        Ok(LoadOutcome {
            fleet,
            recorder: recorders
                .into_iter()
                .reduce(Recorder::merge)
                .expect("a fleet has a worker"),
            elapsed,
            generator_cpu_seconds: ProcessUsage::measure().cpu_seconds - initial_cpu_seconds,
            initial,
            warmed_up,
            finished,
        })
    })
}
