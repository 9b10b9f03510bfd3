//! The driver's state of one device during a run.

use pastnet_sensor::{RequestTimer, Sensor};

use crate::Pace;
use crate::acked_indices::AckedIndices;
use crate::device::Device;

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Phase {
    /// Sends its first frame at [`Schedule::next_action_at`].
    Starting,
    /// Waits for the cell to prove the time, until [`Schedule::next_action_at`].
    Synchronizing,
    Measuring,
    /// Closes its windows at [`Schedule::next_action_at`].
    Stopping,
    Closing,
    Drained,
}

pub(crate) struct Schedule {
    pub pace: Pace,
    pub phase: Phase,
    /// The time of the start, of the next burst, or of closing.
    pub next_action_at: u64,
    /// Delays the start and the closing, so that the sensors of a large fleet take turns.
    pub offset_ms: u64,
    /// When the readings end.
    pub end_at: u64,
    /// The time of the device's valid entry in the worker's timer heap.
    pub timer_at: u64,
    /// The device's contribution to the worker's count of unacked blocks.
    pub block_count: u32,
    pub acked_indices: AckedIndices,
    pub request_timer: RequestTimer,
    pub is_touched: bool,
    pub is_waiting_for_turn: bool,
}

impl Schedule {
    /// The schedule of a run that starts at `now`. The device starts as touched.
    pub fn new(device: &Device, pace: Pace, now: u64, offset_ms: u64) -> Self {
        Self {
            pace,
            phase: Phase::Starting,
            next_action_at: now + offset_ms * u64::from(device.sensor.is_synchronizing()),
            offset_ms,
            end_at: u64::MAX,
            timer_at: u64::MAX,
            block_count: 0,
            acked_indices: AckedIndices::new(device.sensor.next_index()),
            request_timer: RequestTimer::default(),
            is_touched: true,
            is_waiting_for_turn: false,
        }
    }

    /// Takes readings from `now` until `end_at`.
    pub fn start_measuring(&mut self, device: &Device, now: u64, end_at: u64) {
        (self.phase, self.end_at) = (Phase::Measuring, end_at);
        if let Pace::Bursts { interval_ms, .. } = self.pace {
            self.next_action_at = now + device.info.id.get_phase_ms() % interval_ms.max(1);
        }
    }

    /// The time of the next reading or burst, if that is before the end.
    pub fn get_next_reading_time(&self, sensor: &Sensor) -> Option<u64> {
        let reading_at = match (self.phase, self.pace) {
            (Phase::Measuring, Pace::Grid) => sensor.get_next_sample_time(),
            (Phase::Measuring, Pace::Bursts { .. }) => Some(self.next_action_at),
            _ => None,
        };
        reading_at.filter(|&time| time < self.end_at)
    }

    /// The time at which the device next starts, measures, stops or closes its windows.
    pub fn get_next_action_time(&self, sensor: &Sensor) -> u64 {
        match self.phase {
            Phase::Starting | Phase::Synchronizing | Phase::Stopping => self.next_action_at,
            Phase::Measuring => self.get_next_reading_time(sensor).unwrap_or(self.end_at),
            Phase::Closing | Phase::Drained => u64::MAX,
        }
    }

    /// Whether the device saturates and has room for another reading.
    pub fn can_saturate(&self, device: &Device) -> bool {
        self.phase == Phase::Measuring
            && matches!(self.pace, Pace::Saturate { .. })
            && device.sensor.can_take_reading(device.info.channel_count)
    }
}
