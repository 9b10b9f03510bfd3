//! Random scenarios within the fault budget.
//!
//! The budget: at most `k` stations are ever captured and at most `f - 1` ever lose data. With a
//! stolen sensor, the two together are at most `k`, because a lost vouch counts as a capture. Every
//! other fault may hit any number of nodes. Faults end before the workload does, except that up to
//! `f - 1` stations may stay captured or down if no disk is lost. A station whose captor has signed
//! testimony counts as having lost data, since its disk lacks that testimony; with `f` such stations a
//! cell needs a recovery record. In an otherwise undisturbed cell, all stations may lose data in turn.

mod faults;
mod handover;
mod links;
mod outage;
mod rolling;

use super::{Fault, FaultKind, SensorSelector, StationSelector};
use pastnet_notary::{EXHAUSTED_DISK_BYTES, MIN_FREE_DISK_BYTES};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    Backhaul, DeploymentShape, Expectations, Interval, QueryLoad, RadioConditions,
    SCENARIO_VERSION, Scenario, SensorClass,
};
use faults::Generator;
pub use outage::generate_outage_scenario;

const HOUR_MS: u64 = 3_600_000;

/// Returns the scenario of `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (f, k) = *[(2, 1), (2, 1), (3, 2), (3, 2), (3, 1)]
        .choose(&mut random)
        .expect("the list is not empty");
    let slot_count = usize::from(2 * f + k - 1);
    let is_long = random.random_ratio(1, 200);
    let (duration_ms, fast_period_s, slow_period_s, seal_interval_s) = if is_long {
        (
            random.random_range(2 * HOUR_MS..3 * HOUR_MS),
            120,
            600,
            1200,
        )
    } else {
        (
            random.random_range(60..240) * 1000,
            2,
            10,
            *[20, 45].choose(&mut random).expect("the list is not empty"),
        )
    };
    let has_short_retention = random.random_ratio(1, if is_long { 2 } else { 8 });
    let first_index = match random.random_range(0..10) {
        0 => (1 << 16) - random.random_range(1..30),
        1 => (1 << 24) - random.random_range(1..30),
        2 => u32::MAX - random.random_range(10..60),
        _ => 0,
    };
    // Short ranges give a run of minutes as many cumulative acks as hours have with the default.
    let blocks_per_ack = [None, Some(1), Some(3), Some(8)][random.random_range(0..4)];
    let max_frame_bytes = random.random_ratio(1, 4).then_some(51);
    let create_class =
        |class: &str, count, period_s, channels, window_length, audible_stations| SensorClass {
            class: class.to_owned(),
            count,
            sample_period: Interval::from_seconds(period_s),
            channels,
            window_length,
            audible_stations,
            max_drift_ppm: 100,
            first_index,
            blocks_per_ack,
            max_frame_bytes,
            emulates_release_0_2: seed % 5 == 4,
            // Two of five seeds mix this release with the present firmware.
            emulates_release_0_5: seed % 5 == if class == "slow" { 2 } else { 3 },
        };
    let scenario = Scenario {
        version: SCENARIO_VERSION,
        seed,
        duration: Interval { ms: duration_ms },
        settle_timeout: Interval::from_seconds(if is_long { 1800 } else { 400 }),
        warm_up: Interval::default(),
        deployment: DeploymentShape {
            unreliable_stations: None,
            cells: None,
            stations: slot_count + [0, 0, 2, slot_count][random.random_range(0..4)],
            f: Some(f),
            k: Some(k),
            testimony_interval: None,
            seal_interval: Some(Interval::from_seconds(seal_interval_s)),
            batch_window: None,
            max_spool_bytes: None,
            recent_history: None,
            history_pause: None,
            max_delivery_delay: (seed % 6 == 5).then(|| Interval::from_seconds(40)),
            witness_retention: has_short_retention
                .then(|| Interval::from_seconds(if is_long { 3600 } else { 100 })),
        },
        sensors: vec![
            create_class("fast", 1, fast_period_s, 3, None, 3),
            create_class("slow", 2, slow_period_s, 1, None, 3),
            create_class("remote", 1, slow_period_s, 1, Some(2), 1),
        ],
        radio: if random.random() {
            generate_radio(&mut random, 0.1, 200)
        } else {
            RadioConditions::default()
        },
        lora: None,
        backhaul: Backhaul {
            profiles: Vec::new(),
            delay: Interval {
                ms: [1, 1, 20, 100][random.random_range(0..4)],
            },
            max_extra_delay: Interval {
                ms: [0, 5, 50][random.random_range(0..3)],
            },
        },
        queries: QueryLoad {
            keeps_proof: false,
            sweep_interval: Interval {
                ms: duration_ms / 5,
            },
            point_rate: random.random_range(5..20) as f64 * 1000.0 / duration_ms as f64,
        },
        faults: Vec::new(),
        expect: Expectations {
            is_sealed: !is_long && !has_short_retention && random.random_ratio(1, 4),
            ..Expectations::default()
        },
    };
    let mut generator = Generator {
        random,
        scenario,
        f: usize::from(f),
        k: usize::from(k),
    };
    // A generator of its own leaves the other seeds' faults unchanged.
    let variants = &mut crate::create_random(seed, "variants", 0);
    let is_rolling = !is_long && variants.random_ratio(1, 8);
    match is_rolling {
        true => generator.add_rolling_losses(),
        false => generator.add_faults(),
    }
    // As often as a gateway follows its cells.
    if !is_long && variants.random_ratio(1, 5) {
        generator.scenario.queries.sweep_interval.ms = variants.random_range(1_000..3_000);
    }
    links::add_field_conditions(&mut generator.scenario);
    generator.add_retirement();
    add_history(&mut generator.scenario);
    add_low_disks(&mut generator.scenario);
    add_jam_during_rekeying(&mut generator.scenario);
    generator.scenario.faults.sort_by_key(|fault| fault.at.ms);
    generator.scenario
}

/// Makes all but the last seconds of a run old history, which a refill copies after it votes. A pause
/// of a second then keeps the member without its old seals for as long as many faults last.
fn add_history(scenario: &mut Scenario) {
    let random = &mut crate::create_random(scenario.seed, "history", 0);
    if random.random_ratio(3, 4) {
        let [recent_ms, pause_ms] = [[0, 10_000, 30_000], [0, 1000, 3000]]
            .map(|values_ms| values_ms[random.random_range(0..values_ms.len())]);
        scenario.deployment.recent_history = Some(Interval { ms: recent_ms });
        scenario.deployment.history_pause = Some(Interval { ms: pause_ms });
    }
}

/// Jams all sensors from amid the rekey messages of a recovery, so that they sample without a proved time.
fn add_jam_during_rekeying(scenario: &mut Scenario) {
    let random = &mut crate::create_random(scenario.seed, "jam during rekeying", 0);
    let is_recovery = |fault: &&Fault| matches!(fault.kind, FaultKind::Recover {});
    let Some(recovery) = scenario.faults.iter().find(is_recovery) else {
        return;
    };
    let start_ms = recovery.at.ms + random.random_range(1_000..20_000);
    // A scenario with a required yield has its one disturbance.
    if start_ms >= scenario.duration.ms
        || scenario.expect.min_timely_percent.is_some()
        || random.random()
    {
        return;
    }
    let duration_ms = random.random_range(1..=scenario.duration.ms - start_ms);
    let releases_frames = false;
    scenario.faults.push(Fault {
        sensors: Some(SensorSelector::default()),
        ..faults::create_fault(
            (start_ms, Some(duration_ms)),
            FaultKind::Jam { releases_frames },
        )
    });
}

/// Makes some or all disks reach a limit of their free space after a few more writes, or have none at once.
fn add_low_disks(scenario: &mut Scenario) {
    let random = &mut crate::create_random(scenario.seed, "low disks", 0);
    // A scenario with a required yield has its one disturbance.
    if !random.random_ratio(1, 12) || scenario.expect != Expectations::default() {
        return;
    }
    let limit_bytes = [MIN_FREE_DISK_BYTES, EXHAUSTED_DISK_BYTES, 0][random.random_range(0..3)];
    let free_kib = limit_bytes / 1024 + random.random_range(0..30);
    let start_ms = random.random_range(2000..scenario.duration.ms / 2);
    let duration_ms = random.random_range(5000..scenario.duration.ms / 2);
    let station_count = scenario.deployment.stations;
    let count = [1, 2, station_count / 2, station_count][random.random_range(0..4)];
    scenario.faults.push(Fault {
        stations: Some(StationSelector {
            count: Some(count),
            ..StationSelector::default()
        }),
        ..faults::create_fault(
            (start_ms, Some(duration_ms)),
            FaultKind::LowDisk { free_kib },
        )
    });
}

fn generate_radio(random: &mut ChaCha8Rng, max_rate: f64, max_delay_ms: u64) -> RadioConditions {
    let mut generate_rate = || {
        if random.random() {
            (random.random_range(0.0..max_rate) * 100.0).round() / 100.0
        } else {
            0.0
        }
    };
    RadioConditions {
        loss: generate_rate(),
        station_loss: generate_rate(),
        duplication: generate_rate(),
        corruption: generate_rate(),
        replay: generate_rate(),
        max_delay: Interval {
            ms: random.random_range(0..=max_delay_ms),
        },
    }
}
