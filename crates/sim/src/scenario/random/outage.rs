//! Random schedules in which sensors deliver runs. The others are too short to fill a block queue.

use rand::Rng;

use super::faults::create_fault;
use super::{HOUR_MS, generate_scenario};
use crate::scenario::{
    Behaviour, Fault, FaultKind, Interval, MAX_REPETITIONS, Scenario, SensorSelector,
    StationSelector,
};

/// Returns the scenario of `seed` after a jam or backhaul outage of 8 to 70 minutes, which ends among
/// its faults. Its thieves and injecting stations send runs too.
pub fn generate_outage_scenario(seed: u64) -> Scenario {
    let mut scenario = generate_scenario(seed);
    let schedule_ms = scenario.duration.ms;
    // A long schedule has its own outages, and no sample of an outage is timely.
    if schedule_ms >= HOUR_MS || scenario.expect.min_timely_percent.is_some() {
        return scenario;
    }
    let random = &mut crate::create_random(seed, "outage", 0);
    // Each period fills the queue within its delay.
    let (delay_minutes, max_period_s) =
        [(8, 3), (8, 3), (25, 10), (70, 10)][random.random_range(0..4)];
    let delay_ms = delay_minutes * 60_000;
    scenario.duration.ms += delay_ms;
    scenario.settle_timeout = Interval::from_seconds(900);
    scenario.queries.sweep_interval.ms = scenario.queries.sweep_interval.ms.max(20_000);
    scenario.queries.point_rate /= 10.0;
    for class in &mut scenario.sensors {
        class.sample_period.ms = class.sample_period.ms.min(max_period_s * 1000);
        class.first_index = class.first_index.min(u32::MAX - 300);
    }
    // Inherited secrets count only within the delivery limit.
    if (scenario.faults.iter()).any(|fault| fault.kind.is_succession()) {
        scenario.deployment.max_delivery_delay = None;
    }
    let min_every_ms = scenario.duration.ms.div_ceil(MAX_REPETITIONS);
    for fault in &mut scenario.faults {
        fault.at.ms += delay_ms;
        (fault.until.iter_mut()).for_each(|until| until.ms += delay_ms);
        (fault.every.iter_mut()).for_each(|every| every.ms = every.ms.max(min_every_ms));
        match &mut fault.kind {
            FaultKind::Steal { sends_runs, .. } => *sends_runs = true,
            FaultKind::Capture { behaviours }
                if behaviours.contains(&Behaviour::InjectCandidates) =>
            {
                behaviours.push(Behaviour::InjectRuns)
            }
            _ => {}
        }
    }
    let start_ms = random.random_range(20_000..60_000);
    let end_ms = delay_ms + random.random_range(0..schedule_ms * 3 / 4);
    let period = (start_ms, Some(end_ms - start_ms));
    // Without a backhaul no station catches up, so losses in turn would add up beyond the budget.
    let loses_data = |fault: &Fault| {
        fault.kind.may_lose_certificates() && !matches!(fault.kind, FaultKind::Capture { .. })
    };
    let outage = if scenario.faults.iter().any(loses_data) || random.random() {
        let releases_frames = false;
        Fault {
            sensors: Some(SensorSelector::default()),
            ..create_fault(period, FaultKind::Jam { releases_frames })
        }
    } else {
        scenario.deployment.max_spool_bytes =
            [None, Some(8_000), Some(30_000)][random.random_range(0..3)];
        Fault {
            stations: Some(StationSelector::default()),
            ..create_fault(period, FaultKind::BackhaulOutage {})
        }
    };
    scenario.faults.insert(0, outage);
    scenario
}
