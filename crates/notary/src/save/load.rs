//! A slot's estimate of the share of its cell's sensors that the relays may forward. See `journal/overload-queues.md`.
//!
//! Congestion is a queue in the heartbeats' round trip to a quorum. Neither refused frames nor one origin's turn on a
//! narrow link raise that at the other slots. A queue shows late, and sensors whose acks are late cost several times
//! as much. So between congestions the share follows the rate of fresh saves, which it keeps below the congested one.

use std::collections::BTreeMap;

use pastnet_evidence::SlotId;
use pastnet_protocol::{Frame, MAX_SLOTS, Quorum, StationId};

use crate::context::{Actions, Context};
use crate::message::PeerMessage;

/// The queueing that is a congestion, before any sensor is shed and afterwards.
const MAX_QUEUEING_MS: [u64; 2] = [3500, 2500];
/// The same while a large cell starts. A sensor takes no sample until it has the time, whereas a shed one only waits.
const MAX_STARTUP_QUEUEING_MS: u64 = 500;
/// A smaller cell gets the time in about 30 s without that priority.
const MIN_STARTUP_SENSOR_COUNT: u32 = 8000;
/// The requests for the time per second and origin during a start.
const MIN_STARTUP_REQUEST_COUNT: u32 = 10;
/// The queueing must last this many seconds, which span two heartbeats, so that one lost packet is no congestion.
const SAMPLE_COUNT: usize = 8;
/// A congested second sheds this share of the admitted sensors for each second of queueing, or the second value
/// during a start.
const DECREASES: [f64; 2] = [0.008, 0.2];
const MIN_ADMITTED_SHARE: f64 = 0.02;
/// The target rate is this share of a congestion's highest, or the second value during a start, which has no testimony.
const TARGET_RATE_SHARES: [f64; 2] = [0.9, 0.65];
/// A congestion that resumes within this time keeps its highest rate.
const CONGESTION_GAP_S: u32 = 10;
/// A target rate that is used grows in each second by this share for each second since the congestion.
const TARGET_RATE_GROWTH: f64 = 0.000_03;
const USED_TARGET_SHARE: f64 = 0.85;
/// In one second the share moves by this part of its error, and by at most the two following values.
const GAIN: f64 = 0.1;
const MAX_INCREASE: f64 = 0.05;
const MAX_RELATIVE_DECREASE: f64 = 0.01;
/// A slot's share stays within this factor of the one in force, so that it can take over from another slot's.
const MAX_SHARE_RATIO: f64 = 1.3;
/// Every link profile carries this many bytes of fresh saves per second and origin, about three times the planned
/// load. Below it, a delay belongs to the paths or to captured members.
const MIN_ORIGIN_RATE: f64 = 600.0;
/// The rates are averaged over half a rotation of the sensors over the origins.
const RATE_AVERAGE_S: f64 = 10.0;
/// The rates follow the share with this delay, because a shed sensor backs off.
const SHARE_AVERAGE_S: f64 = 20.0;
/// The estimate of the paths' round trip grows by this in each second below [`MIN_ORIGIN_RATE`].
const PATH_GROWTH_MS: u64 = 100;
/// Every second run of the maintenance sends a report.
const REPORT_INTERVAL_MS: u64 = 1500;
/// A relay gets reports for this long after its last frame.
const RELAY_LIFETIME_MS: u64 = 60_000;

/// What a slot has observed in one second.
#[derive(Clone, Copy)]
struct Observation {
    round_trip_ms: u64,
    /// The mean bytes per second of an origin's fresh saves.
    rate: f64,
    is_starting: bool,
    /// The admitted share that is in force.
    cell_share: f64,
}

struct ShareController {
    path_round_trip_ms: u64,
    /// The queueing of the last seconds, newest first.
    samples_ms: [u64; SAMPLE_COUNT],
    uncongested_seconds: u32,
    /// Infinite while no sensor is shed.
    target_rate: f64,
    admitted_share: f64,
    average_cell_share: f64,
}

impl Default for ShareController {
    fn default() -> Self {
        Self {
            path_round_trip_ms: 0,
            samples_ms: Default::default(),
            uncongested_seconds: 0,
            target_rate: f64::INFINITY,
            admitted_share: 1.0,
            average_cell_share: 1.0,
        }
    }
}

impl ShareController {
    fn update_share(&mut self, observation: Observation) {
        let (round_trip_ms, cell_share) = (observation.round_trip_ms, observation.cell_share);
        let is_loaded = observation.rate >= MIN_ORIGIN_RATE;
        self.path_round_trip_ms =
            round_trip_ms.min(self.path_round_trip_ms + PATH_GROWTH_MS * u64::from(!is_loaded));
        self.samples_ms.rotate_right(1);
        self.samples_ms[0] = (round_trip_ms - self.path_round_trip_ms) * u64::from(is_loaded);
        let queueing_ms = self.samples_ms.into_iter().min().unwrap_or(0);
        let max_queueing_ms = match observation.is_starting {
            true => MAX_STARTUP_QUEUEING_MS,
            false => MAX_QUEUEING_MS[usize::from(cell_share < 1.0)],
        };
        if queueing_ms > max_queueing_ms {
            self.handle_congestion(observation, queueing_ms);
        } else if !observation.is_starting || self.samples_ms[0] <= max_queueing_ms {
            self.approach_target_rate(observation);
        }
        self.admitted_share = (self.admitted_share)
            .clamp(cell_share / MAX_SHARE_RATIO, cell_share * MAX_SHARE_RATIO)
            .clamp(MIN_ADMITTED_SHARE, 1.0);
        self.average_cell_share += (cell_share - self.average_cell_share) / SHARE_AVERAGE_S;
    }

    fn handle_congestion(&mut self, observation: Observation, queueing_ms: u64) {
        let is_new = std::mem::take(&mut self.uncongested_seconds) > CONGESTION_GAP_S;
        if is_new || self.target_rate.is_infinite() {
            self.target_rate = MIN_ORIGIN_RATE;
        }
        let target_share = TARGET_RATE_SHARES[usize::from(observation.is_starting)];
        self.target_rate = self.target_rate.max(target_share * observation.rate);
        let is_shrinking = (self.samples_ms.iter()).any(|it| 4 * it > 5 * self.samples_ms[0]);
        self.admitted_share *= match observation.is_starting {
            true => 1.0 - DECREASES[1],
            false if is_shrinking => 1.0,
            false => 1.0 - DECREASES[0] * queueing_ms as f64 / 1000.0,
        };
    }

    fn approach_target_rate(&mut self, observation: Observation) {
        self.uncongested_seconds = self.uncongested_seconds.saturating_add(1);
        if observation.cell_share >= 1.0 {
            self.target_rate = f64::INFINITY;
        } else if observation.rate > USED_TARGET_SHARE * self.target_rate {
            self.target_rate *= 1.0 + TARGET_RATE_GROWTH * f64::from(self.uncongested_seconds);
        }
        let share = self.admitted_share;
        let target_share = self.average_cell_share * self.target_rate / observation.rate.max(1.0);
        self.admitted_share +=
            (GAIN * (target_share - share)).clamp(-MAX_RELATIVE_DECREASE * share, MAX_INCREASE);
    }
}

#[derive(Default)]
pub struct LoadControl {
    controller: ShareController,
    /// By origin, the bytes per second of its fresh saves.
    origin_rates: [f64; MAX_SLOTS],
    time_request_count: u32,
    /// When each relay last sent a frame. It is kept only while there is a queue or a report.
    relays: BTreeMap<StationId, u64>,
    report_ms: u64,
}

impl LoadControl {
    /// Records a batch of fresh frames.
    pub fn record_batch(&mut self, origin: SlotId, byte_count: usize) {
        self.origin_rates[origin] += byte_count as f64 / RATE_AVERAGE_S;
    }

    pub fn record_request(&mut self, frame: &Frame<'_>) {
        self.time_request_count += u32::from(frame.is_empty());
    }

    pub fn record_relay(&mut self, relay: StationId, now_ms: u64) {
        let controller = &self.controller;
        if controller.samples_ms[0] > MAX_STARTUP_QUEUEING_MS || controller.admitted_share < 1.0 {
            self.relays.insert(relay, now_ms);
        }
    }

    /// Updates the share, and reports it to the members and the relays if it is below 1. `shed_permille` is what
    /// this station's relay has adopted from such reports. Runs once a second.
    pub fn run_maintenance(
        &mut self,
        context: &Context<'_>,
        actions: &mut Actions,
        shed_permille: u16,
    ) {
        let (now_ms, cell) = (context.now.monotonic_ms, context.membership.cell);
        let observation = Observation {
            round_trip_ms: context.delays.round_trip_ms,
            rate: self.update_rates(context.quorum()),
            is_starting: std::mem::take(&mut self.time_request_count) >= MIN_STARTUP_REQUEST_COUNT
                && context.registry.get_sensor_count(cell) >= MIN_STARTUP_SENSOR_COUNT,
            cell_share: 1.0 - f64::from(shed_permille) / 1000.0,
        };
        self.controller.update_share(observation);
        (self.relays).retain(|_, time_ms| now_ms - *time_ms < RELAY_LIFETIME_MS);
        if self.controller.admitted_share < 1.0 && now_ms >= self.report_ms {
            self.report_ms = now_ms + REPORT_INTERVAL_MS;
            let message = PeerMessage::Overload {
                cell,
                shed_permille: (1000.0 * (1.0 - self.controller.admitted_share)) as u16,
            };
            let members = context.membership.stations().iter();
            (self.relays).extend(members.map(|station| (*station, now_ms)));
            (self.relays.keys()).for_each(|relay| actions.send_to_station(*relay, &message));
        }
    }

    /// Ages the rates, and returns their mean without the `k` highest, whose origins may be captured.
    fn update_rates(&mut self, quorum: Quorum) -> f64 {
        let mut rates = self.origin_rates;
        (self.origin_rates.iter_mut()).for_each(|rate| *rate -= *rate / RATE_AVERAGE_S);
        rates.sort_unstable_by(|left, right| right.total_cmp(left));
        let rates = &rates[quorum.k.into()..quorum.slot_count()];
        rates.iter().sum::<f64>() / rates.len() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: f64 = 1500.0;

    /// A cell whose rate follows the share with a delay, and whose queue holds what exceeds [`CAPACITY`].
    #[derive(Default)]
    struct Model {
        controller: ShareController,
        rate: f64,
        queueing_ms: f64,
    }

    impl Model {
        /// Returns the mean share of [`CAPACITY`] that was used, and the mean queueing.
        fn run(&mut self, second_count: u32, offered_rate: f64, path_ms: u64) -> (f64, f64) {
            let (mut carried_share, mut mean_queueing_ms) = (0.0, 0.0);
            for _ in 0..second_count {
                let cell_share = self.controller.admitted_share;
                self.rate += (cell_share * offered_rate - self.rate) / 15.0;
                self.queueing_ms += 1000.0 * (self.rate / CAPACITY - 1.0);
                self.queueing_ms = self.queueing_ms.clamp(0.0, 8000.0);
                let rate = self.rate.min(CAPACITY);
                self.controller.update_share(Observation {
                    round_trip_ms: path_ms + self.queueing_ms as u64,
                    rate,
                    is_starting: false,
                    cell_share,
                });
                carried_share += rate / CAPACITY / f64::from(second_count);
                mean_queueing_ms += self.queueing_ms / f64::from(second_count);
            }
            (carried_share, mean_queueing_ms)
        }
    }

    #[test]
    fn share_settles_near_the_capacity_and_returns_within_a_minute() {
        for factor in [1.3, 4.0, 12.0] {
            let mut model = Model::default();
            model.run(30, 200.0, 400);
            model.run(180, factor * CAPACITY, 400);
            let (carried_share, queueing_ms) = model.run(1800, factor * CAPACITY, 400);
            assert!(
                carried_share > 0.85 && queueing_ms < MAX_QUEUEING_MS[1] as f64,
                "{factor}: {carried_share}, {queueing_ms} ms"
            );
            model.run(60, 200.0, 400);
            assert_eq!(model.controller.admitted_share, 1.0, "{factor}");
        }
    }

    #[test]
    fn longer_path_sheds_no_sensor_at_the_planned_load_and_none_for_long_above_it() {
        let mut model = Model::default();
        model.run(30, 200.0, 400);
        let (carried_share, _) = model.run(300, 0.9 * MIN_ORIGIN_RATE, 6000);
        assert!(carried_share * CAPACITY > 0.85 * MIN_ORIGIN_RATE);
        model.run(30, 1000.0, 400);
        model.run(600, 1000.0, 6000);
        assert_eq!(model.controller.admitted_share, 1.0);
    }
}
