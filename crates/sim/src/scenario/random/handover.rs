//! Schedules that hand a cell over from one bare quorum to another, where the quorum arguments have no slack.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Generator;
use crate::scenario::{Attack, Behaviour, FaultKind, Interval, Offset, SensorSelector};

const DURATION_MS: u64 = 70_000;

impl Generator {
    /// Cuts off `f - 1` honest members until a handover, and `f - 1` others after it. The two quorums
    /// then share the `k` captured members and one honest member, which fails at the handover.
    pub(super) fn add_handover(&mut self, members: &[usize]) {
        self.scenario.duration = Interval { ms: DURATION_MS };
        self.scenario.queries.point_rate = 0.7;
        let (captured, honest) = members.split_at(self.k);
        let (shared, others) = honest.split_at(1);
        let (absent_before, absent_after) = others.split_at(self.f - 1);
        let handover_ms = self.random.random_range(20_000..45_000);
        let after_ms = Some(self.random.random_range(10_000..DURATION_MS - handover_ms));
        let before_ms = self.random.random_range(2_000..handover_ms);
        self.add_station_fault(
            (handover_ms - before_ms, Some(before_ms)),
            absent_before,
            FaultKind::BackhaulOutage {},
        );

        let has_theft = self.random.random_ratio(1, 3);
        let mut behaviours = vec![Behaviour::OmitRows, Behaviour::HideDeclarations];
        let age = Interval {
            ms: self.random.random_range(0..8_000),
        };
        let failure = match self.random.random_range(0..if has_theft { 2 } else { 7 }) {
            0 => FaultKind::Crash {},
            1 => FaultKind::PowerLoss {
                torn: self.random.random(),
                after_disk_calls: None,
            },
            2 => FaultKind::EmptyDisk {},
            3 | 4 => FaultKind::Replace {},
            _ => FaultKind::OldDisk { age },
        };
        if matches!(failure, FaultKind::Crash {} | FaultKind::PowerLoss { .. }) {
            let extras = [
                Behaviour::SelectiveTestimony,
                Behaviour::LieAboutTimes,
                Behaviour::HostileSeals,
                Behaviour::InjectCandidates,
            ];
            behaviours.push(Behaviour::Equivocate);
            behaviours.extend(extras.choose_multiple(&mut self.random, 1));
        }
        self.add_station_fault(
            (0, Some(DURATION_MS)),
            captured,
            FaultKind::Capture { behaviours },
        );
        // A replacement needs a quorum without the retired station, so one member fewer is absent.
        let is_replacement = failure.is_succession();
        self.add_station_fault(
            (handover_ms, after_ms),
            &absent_after[usize::from(is_replacement)..],
            FaultKind::BackhaulOutage {},
        );
        let downtime_ms = (!is_replacement).then(|| self.random.random_range(1..2_000));
        if is_replacement {
            self.add_station_fault((handover_ms, None), shared, FaultKind::Crash {});
        }
        self.add_station_fault((handover_ms, downtime_ms), shared, failure);

        let sensor = self.choose_sensor();
        if has_theft {
            let attack = [Attack::Fork, Attack::Jump][self.random.random_range(0..2)];
            let theft_ms = handover_ms - self.random.random_range(0..12_000);
            self.add_sensor_fault(
                (theft_ms, Some(20_000)),
                sensor.clone(),
                FaultKind::Steal {
                    attack,
                    sends_runs: false,
                },
            );
        }
        if self.random.random() {
            let offset = Offset {
                ms: self.random.random_range(-20_000..3_000),
            };
            let declared_ms = handover_ms - self.random.random_range(300..6_000);
            self.add_sensor_fault((declared_ms, None), sensor, FaultKind::Declare { offset });
        }
        if self.random.random() {
            self.add_sensor_fault(
                (handover_ms, after_ms),
                SensorSelector::default(),
                FaultKind::Jam {
                    releases_frames: false,
                },
            );
        }
    }
}
