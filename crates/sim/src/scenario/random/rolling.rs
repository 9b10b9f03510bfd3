//! Schedules that take a cell's disks or stations away one at a time, after honest slots have seen
//! different sides of a deadline or the cell has declared a sensor. No verdict may lapse meanwhile.

use rand::Rng;
use rand::seq::SliceRandom;

use super::Generator;
use crate::scenario::{Attack, FaultKind, Interval, Offset};

/// The time from one loss to the next, in which the station catches up from an undisturbed cell.
/// A second loss before that would exceed the fault budget.
const STEP_MS: u64 = 60_000;
/// A replacement also waits for the rekeys and the windows of the previous one.
const REPLACEMENT_STEP_MS: u64 = 100_000;
/// A replacement waits this long for a sensor that fell silent, at its last index, before its rekey.
const SILENT_SENSOR_WAIT_MS: u64 = 600_000;

impl Generator {
    pub(super) fn add_rolling_losses(&mut self) {
        let member_count = 2 * self.f + self.k - 1;
        self.scenario.deployment.stations = member_count;
        let mut members = Vec::from_iter(0..member_count);
        members.shuffle(&mut self.random);
        let split_end_ms = self.add_split(&members);
        members.shuffle(&mut self.random);
        let is_replacement = self.random.random();
        let mut start_ms = split_end_ms + STEP_MS;
        for member in &members[..self.random.random_range(self.k + 1..=member_count)] {
            let (kind, downtime_ms, step_ms) = match is_replacement {
                true => (FaultKind::Replace {}, None, REPLACEMENT_STEP_MS),
                false => (FaultKind::EmptyDisk {}, Some(1_000), STEP_MS),
            };
            self.add_station_fault((start_ms, downtime_ms), &[*member], kind);
            start_ms += step_ms;
        }
        if is_replacement {
            self.scenario.settle_timeout.ms += SILENT_SENSOR_WAIT_MS;
        }
        self.scenario.duration = Interval { ms: start_ms };
        self.scenario.queries.sweep_interval = Interval::from_seconds(20);
    }

    /// Delays some `members` around a theft, a compromise time or an end of service, and possibly
    /// beyond the delivery limit. Returns when all that has ended.
    fn add_split(&mut self, members: &[usize]) -> u64 {
        let start_ms = self.random.random_range(20_000..40_000);
        let mut end_ms = start_ms;
        for member in &members[..self.random.random_range(0..members.len())] {
            let duration_ms = self.random.random_range(1_000..70_000);
            let kind = match self.random.random() {
                true => FaultKind::Pause {},
                false => FaultKind::BackhaulOutage {},
            };
            self.add_station_fault((start_ms, Some(duration_ms)), &[*member], kind);
            end_ms = end_ms.max(start_ms + duration_ms);
        }
        let (sensor, at_ms) = (
            self.choose_sensor(),
            self.random.random_range(start_ms..=end_ms),
        );
        match self.random.random_range(0..4) {
            0 => self.add_sensor_fault((at_ms, None), sensor, FaultKind::Retire {}),
            1 => {
                // Before or after the losses.
                let delay_ms = self.random.random_range(0..3 * STEP_MS);
                let offset = Offset {
                    ms: -(delay_ms as i64),
                };
                self.add_sensor_fault(
                    (at_ms + delay_ms, None),
                    sensor,
                    FaultKind::Declare { offset },
                );
            }
            _ => {
                let offset = Offset {
                    ms: self.random.random_range(-30_000..30_000),
                };
                let kind = match self.random.random() {
                    true => FaultKind::Steal {
                        attack: Attack::Fork,
                        sends_runs: false,
                    },
                    false => FaultKind::Clone { offset },
                };
                self.add_sensor_fault((at_ms, Some(STEP_MS)), sensor, kind);
                end_ms = end_ms.max(at_ms + STEP_MS);
            }
        }
        end_ms
    }
}
