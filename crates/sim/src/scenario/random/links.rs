//! Slow links and disks in the random schedules. They have their own generator, so that they leave
//! a seed's other faults unchanged.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use super::faults::create_fault;
use crate::scenario::{
    Backhaul, DeploymentShape, Expectations, Fault, FaultKind, Interval, LinkProfile, QueryLoad,
    RadioConditions, Scenario, SensorClass, SensorSelector, StationSelector,
};

/// The sensors of one cell at the basin's load.
const LOADED_SENSOR_COUNT: usize = 933;

/// Gives some scenarios link profiles and slow disks, and turns a few into a test for a collapse.
pub(super) fn add_field_conditions(scenario: &mut Scenario) {
    let random = &mut crate::create_random(scenario.seed, "field conditions", 0);
    if random.random_ratio(1, 250) {
        return load_cell(scenario, random);
    }
    if random.random_ratio(1, 4) {
        scenario.backhaul.profiles = choose_profiles(random);
    }
    if random.random_ratio(1, 10) {
        let start_ms = random.random_range(0..scenario.duration.ms);
        let latency = Interval {
            ms: random.random_range(10..250),
        };
        let count = random.random_range(1..=scenario.deployment.stations);
        scenario.faults.push(Fault {
            stations: Some(StationSelector {
                count: Some(count),
                ..StationSelector::default()
            }),
            ..create_fault(
                (start_ms, Some(scenario.duration.ms - start_ms)),
                FaultKind::SlowDisk { latency },
            )
        });
    }
}

fn choose_profiles(random: &mut ChaCha8Rng) -> Vec<LinkProfile> {
    let count = random.random_range(1..=LinkProfile::VARIANTS.len());
    LinkProfile::VARIANTS
        .choose_multiple(random, count)
        .copied()
        .collect()
}

/// Makes `scenario` a fully loaded cell with one disturbance, through which it must keep its yield.
fn load_cell(scenario: &mut Scenario, random: &mut ChaCha8Rng) {
    let period = (
        random.random_range(20_000..60_000),
        Some(random.random_range(10_000..60_000)),
    );
    let kinds = [
        FaultKind::Crash {},
        FaultKind::EmptyDisk {},
        FaultKind::Pause {},
        FaultKind::BackhaulOutage {},
        FaultKind::Slow {
            delay: Interval::from_seconds(3),
        },
        FaultKind::SlowDisk {
            latency: Interval { ms: 500 },
        },
    ];
    let fault = match kinds.get(random.random_range(0..=kinds.len())) {
        Some(kind) => Fault {
            stations: Some(StationSelector {
                count: Some(1),
                ..StationSelector::default()
            }),
            ..create_fault(period, kind.clone())
        },
        // A quarter of the sensors double their rate, in phase.
        None => Fault {
            every: Some(Interval::from_seconds(10)),
            sensors: Some(SensorSelector {
                fraction: Some(0.25),
                ..SensorSelector::default()
            }),
            ..create_fault((period.0, Some(1)), FaultKind::Burst { count: 1 })
        },
    };
    *scenario = Scenario {
        duration: Interval::from_seconds(150),
        deployment: DeploymentShape {
            stations: 7,
            ..DeploymentShape::default()
        },
        sensors: vec![SensorClass {
            count: LOADED_SENSOR_COUNT,
            ..SensorClass::default()
        }],
        radio: RadioConditions::default(),
        backhaul: Backhaul {
            profiles: choose_profiles(random),
            ..Backhaul::default()
        },
        queries: QueryLoad::default(),
        faults: vec![fault],
        expect: Expectations {
            min_timely_percent: Some(99.9),
            ..Expectations::default()
        },
        ..scenario.clone()
    };
}
