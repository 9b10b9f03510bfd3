//! The radio channel: loss, corruption, duplication, replay, delay and jamming.

use pastnet_protocol::{SensorId, StationId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::RunContext;
use crate::scenario::FaultKind;
use crate::schedule::Schedule;

/// The longest delay of a replayed datagram.
const MAX_REPLAY_DELAY_MS: u64 = 120_000;

/// A datagram in the air.
#[derive(Clone)]
pub struct Transmission {
    pub sensor: SensorId,
    /// The station that receives a frame; `None` for a reply to the sensor.
    pub receiver: Option<StationId>,
    pub datagram: Vec<u8>,
}

pub struct RadioChannel {
    context: RunContext,
    random: ChaCha8Rng,
    pub in_flight: Schedule<Transmission>,
}

impl RadioChannel {
    pub fn new(context: RunContext) -> Self {
        Self {
            random: context.timeline.create_random("radio", 0),
            context,
            in_flight: Schedule::default(),
        }
    }

    /// Applies the sensor's present radio conditions and schedules the copies that arrive.
    pub fn transmit(&mut self, now_ms: u64, mut transmission: Transmission) {
        let mut due_ms = now_ms;
        let mut conditions = vec![self.context.scenario.radio];
        for fault in self
            .context
            .timeline
            .list_sensor_faults(transmission.sensor, now_ms)
        {
            match fault.kind {
                FaultKind::Jam {
                    releases_frames: true,
                } => due_ms = due_ms.max(fault.end_ms),
                FaultKind::Jam {
                    releases_frames: false,
                } => return,
                FaultKind::Interference { radio } => conditions.push(radio),
                _ => {}
            }
        }
        let random = &mut self.random;
        for radio in conditions {
            let mut delay =
                |max_delay_ms| due_ms.saturating_add(random.random_range(0..=max_delay_ms));
            let copies = [
                (radio.duplication, delay(radio.max_delay.ms)),
                (radio.replay, delay(MAX_REPLAY_DELAY_MS)),
            ];
            due_ms = delay(radio.max_delay.ms);
            for (rate, copy_due_ms) in copies {
                if random.random_bool(rate) {
                    self.in_flight.push(copy_due_ms, transmission.clone());
                }
            }
            if random.random_bool(radio.loss) {
                return;
            }
            if random.random_bool(radio.corruption) {
                crate::invert_random_bit(&mut transmission.datagram, random);
            }
        }
        self.in_flight.push(due_ms, transmission);
    }
}
