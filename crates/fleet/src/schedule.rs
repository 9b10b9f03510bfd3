//! The driver's state of one device during a run.

use pastnet_sensor::Sensor;

use crate::Pace;
use crate::device::Device;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Phase {
    Measuring,
    /// Closes its windows at [`Schedule::next_action_at`].
    Stopping,
    Closing,
    Drained,
}

pub(crate) struct Schedule {
    pub pace: Pace,
    pub phase: Phase,
    /// The time of the next burst, or of closing.
    pub next_action_at: u64,
    /// The time of the device's valid entry in the worker's timer heap.
    pub timer_at: u64,
    /// The device's contribution to the worker's count of unacked blocks.
    pub block_count: u32,
    pub is_touched: bool,
    pub is_waiting_for_turn: bool,
}

impl Schedule {
    /// The schedule of a run that starts at `now`. The device starts as touched.
    pub fn new(device: &Device, pace: Pace, now: u64) -> Self {
        let phase_ms = match pace {
            Pace::Bursts { interval_ms, .. } => device.info.id.get_phase_ms() % interval_ms.max(1),
            _ => 0,
        };
        Self {
            pace,
            phase: Phase::Measuring,
            next_action_at: now + phase_ms,
            timer_at: u64::MAX,
            block_count: 0,
            is_touched: true,
            is_waiting_for_turn: false,
        }
    }

    /// The time at which the device next closes its windows, or measures if that is before `end_at`.
    pub fn get_next_action_time(&self, sensor: &Sensor, end_at: u64) -> u64 {
        let measure_at = match (self.phase, self.pace) {
            (Phase::Stopping, _) => return self.next_action_at,
            (Phase::Measuring, Pace::Grid) => sensor.get_next_sample_time(),
            (Phase::Measuring, Pace::Bursts { .. }) => Some(self.next_action_at),
            _ => None,
        };
        measure_at.filter(|&time| time < end_at).unwrap_or(u64::MAX)
    }

    /// Whether the device saturates and has room for another reading.
    pub fn can_saturate(&self, device: &Device) -> bool {
        self.phase == Phase::Measuring
            && matches!(self.pace, Pace::Saturate { .. })
            && device.sensor.can_take_reading(device.info.channel_count)
    }
}
