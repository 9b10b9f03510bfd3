//! One sensor device: the production state machine with a drifting clock, a flash and a power supply.

use anyhow::Result;
use pastnet_protocol::{Decimal, Frame, MAX_FRAME_BYTES, StationId};
use pastnet_sensor::{Error, MAX_STATE_BYTES, RequestTimer, Sensor, TakenReading};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::firmware::{Firmware, load_firmware};
use crate::history::{Event, Reading, Rule};
use crate::recorder::Recorder;
use crate::topology::SensorPlan;

const PARTS_PER_MILLION: i128 = 1_000_000;
/// A sensor keeps a time key this long for a sample that is due.
const MAX_KEY_ERASURE_DELAY_MS: u64 = 1_100;
/// A new sensor has no time to date a sample with. Its wait counts as skipped samples from this long after
/// its first boot, or from one sample period after it if that is later.
const INSTALLATION_MS: u64 = 30_000;

/// The means by which a device acts on the world.
pub struct Environment<'a> {
    pub recorder: &'a Recorder,
    pub random: &'a mut ChaCha8Rng,
    /// The packets to transmit: a device's to every audible station, a thief's to the named one.
    pub frames: &'a mut Vec<(Option<StationId>, Vec<u8>)>,
}

pub struct Device {
    pub plan: SensorPlan,
    /// `None` while the power is off.
    sensor: Option<Box<dyn Firmware>>,
    flash: Vec<u8>,
    /// The true time of the last boot, and the time that the local clock showed then.
    boot_ms: u64,
    local_boot_ms: u64,
    /// Local milliseconds per million true ones.
    clock_rate: i128,
    /// Sampling stops and the windows close at this true time.
    end_ms: u64,
    is_closed: bool,
    /// Power fails instead of the write or transmission after this many more.
    pub steps_until_power_loss: Option<u32>,
    pub is_destroyed: bool,
    /// Readings that are lost if power fails before the next write.
    unpersisted: Vec<Reading>,
    request_timer: RequestTimer,
    level: i64,
    /// The true time before which no sample counts as missed in a wait.
    sampled_until_ms: u64,
    /// Whether the firmware schedules no sample, because it waits for keys or the time.
    is_waiting: bool,
    /// The timestamp of the last persisted reading.
    pub last_timestamp_ms: u64,
    /// The time, by the sensor's own clock, before whose key period all time keys must be erased.
    pub erased_until_ms: u64,
}

impl Device {
    /// Creates a device whose power is off.
    pub fn new(plan: SensorPlan, mut sensor: Sensor, end_ms: u64, random: &mut ChaCha8Rng) -> Self {
        let max_drift_ppm = i128::from(plan.class.max_drift_ppm);
        Self {
            plan,
            sensor: None,
            flash: save_state(&mut sensor),
            boot_ms: 0,
            local_boot_ms: 0,
            clock_rate: PARTS_PER_MILLION + random.random_range(-max_drift_ppm..=max_drift_ppm),
            end_ms,
            is_closed: false,
            steps_until_power_loss: None,
            is_destroyed: false,
            unpersisted: Vec::new(),
            request_timer: RequestTimer::default(),
            level: random.random_range(0..5000),
            sampled_until_ms: 0,
            is_waiting: false,
            last_timestamp_ms: 0,
            erased_until_ms: 0,
        }
    }

    /// Returns the state that a thief finds in the flash.
    pub fn read_flash(&self) -> Result<Sensor, Error> {
        Sensor::load_state(&self.flash)
    }

    /// Boots from the flash, unless the device is running or destroyed. Its only clock, from which
    /// it also takes its monotonic time, shows `local_ms`.
    pub fn power_on(&mut self, now_ms: u64, local_ms: u64) -> Result<()> {
        self.steps_until_power_loss = None;
        if self.sensor.is_none() && !self.is_destroyed {
            let sensor = load_firmware(&self.flash, &self.plan.class)?;
            self.local_boot_ms = local_ms;
            let installation_ms = INSTALLATION_MS.max(self.plan.class.sample_period.ms);
            self.sampled_until_ms = now_ms + installation_ms * u64::from(self.boot_ms == 0);
            self.is_waiting = sensor.get_next_sample_time().is_none();
            (self.sensor, self.boot_ms, self.is_closed) = (Some(sensor), now_ms, false);
        }
        Ok(())
    }

    pub fn power_off(&mut self) {
        self.sensor = None;
        self.unpersisted.clear();
    }

    /// Returns whether the device has nothing more to deliver.
    pub fn is_drained(&self) -> bool {
        self.is_destroyed
            || self
                .sensor
                .as_ref()
                .is_some_and(|sensor| self.is_closed && sensor.is_drained())
    }

    /// Returns the true time at which to call [`Self::handle_timeout`].
    pub fn get_next_timeout(&self) -> u64 {
        let Some(sensor) = &self.sensor else {
            return u64::MAX;
        };
        let timeout_ms = self.to_true_time(sensor.get_next_timeout());
        if self.is_closed {
            return timeout_ms;
        }
        let sample_ms = sensor
            .get_next_sample_time()
            .map_or(u64::MAX, |local_ms| self.to_true_time(local_ms));
        timeout_ms.min(sample_ms).min(self.end_ms)
    }

    pub fn handle_timeout(&mut self, now_ms: u64, environment: &mut Environment<'_>) {
        self.record_missed_samples(now_ms, environment.recorder);
        let local_ms = self.to_local_time(now_ms);
        let is_sample_due = |sensor: &dyn Firmware| {
            sensor
                .get_next_sample_time()
                .is_some_and(|due_ms| due_ms <= local_ms)
        };
        if now_ms < self.end_ms && self.sensor.as_deref().is_some_and(is_sample_due) {
            self.take_measurement(now_ms, <dyn Firmware>::take_sample, environment);
            let next_ms = now_ms + self.plan.class.sample_period.ms / 2;
            self.sampled_until_ms = self.sampled_until_ms.max(next_ms);
        }
        let Some(sensor) = &mut self.sensor else {
            return;
        };
        if now_ms >= self.end_ms && !std::mem::replace(&mut self.is_closed, true) {
            sensor.close_windows(local_ms);
        }
        sensor.handle_timeout(local_ms);
        let clock_ms = sensor.get_wall_ms(local_ms).unwrap_or(0);
        self.flush(now_ms, environment);
        if self.sensor.is_some() {
            self.erased_until_ms = self
                .erased_until_ms
                .max(clock_ms.saturating_sub(MAX_KEY_ERASURE_DELAY_MS));
        }
    }

    pub fn handle_reply(
        &mut self,
        now_ms: u64,
        datagram: &[u8],
        environment: &mut Environment<'_>,
    ) {
        let local_ms = self.to_local_time(now_ms);
        let Some(sensor) = &mut self.sensor else {
            return;
        };
        let key_epoch = sensor.key_epoch();
        let outcome = sensor.handle_datagram(local_ms, datagram, &mut |index| {
            environment.recorder.record_event(Event::Acked {
                sensor: self.plan.name.clone(),
                index,
                requested_at_ms: self.request_timer.get_request_time(index),
                at_ms: now_ms,
            });
        });
        tracing::trace!(target: "radio", "{} <- {outcome:?}: {:02x?}", self.plan.name, datagram);
        if sensor.key_epoch() > key_epoch {
            environment.recorder.record_event(Event::Rekeyed {
                sensor: self.plan.name.clone(),
                at_ms: now_ms,
            });
        }
        self.flush(now_ms, environment);
    }

    /// Takes up to `count` readings off the grid, as many as the buffer holds.
    pub fn take_burst(&mut self, now_ms: u64, count: u32, environment: &mut Environment<'_>) {
        for _ in 0..count {
            if !self.is_closed
                && self
                    .sensor
                    .as_ref()
                    .is_some_and(|sensor| sensor.can_take_reading(self.plan.class.channels))
            {
                self.take_measurement(now_ms, <dyn Firmware>::take_reading, environment);
            }
        }
        self.flush(now_ms, environment);
    }

    fn take_measurement(
        &mut self,
        now_ms: u64,
        take: impl FnOnce(
            &mut (dyn Firmware + 'static),
            u64,
            &[Option<Decimal>],
        ) -> Result<TakenReading, Error>,
        Environment {
            recorder, random, ..
        }: &mut Environment<'_>,
    ) {
        let local_ms = self.to_local_time(now_ms);
        let Some(sensor) = &mut self.sensor else {
            return;
        };
        self.level += random.random_range(-3..=3);
        let values: Vec<_> = (0..self.plan.class.channels as i64)
            .map(|channel| {
                (!random.random_ratio(1, 50)).then(|| Decimal::new(self.level - 700 * channel, 2))
            })
            .collect();
        let name = self.plan.name.clone();
        let first_buffered_index = sensor.get_first_buffered_index();
        let result = take(sensor.as_mut(), local_ms, &values);
        let evicted_indices = first_buffered_index..sensor.get_first_buffered_index();
        for index in evicted_indices.filter(|index| !sensor.is_retained(*index)) {
            recorder.record_event(Event::Evicted {
                sensor: name.clone(),
                index,
                at_ms: now_ms,
            });
        }
        match result {
            Ok(TakenReading {
                index,
                timestamp_ms,
            }) => {
                let values = values
                    .iter()
                    .map(|value| value.map(|value| value.to_string()))
                    .collect();
                self.unpersisted.push(Reading {
                    sensor: name,
                    index,
                    timestamp_ms,
                    values,
                    at_ms: now_ms,
                });
            }
            Err(Error::BufferFull) => recorder.record_event(Event::Skipped {
                sensor: name,
                at_ms: now_ms,
            }),
            Err(error) => recorder.record_violation(
                Rule::Liveness,
                format!("{name} refused a due sample: {error}"),
                now_ms,
            ),
        }
    }

    /// Records a skipped sample for each point of the grid that has passed while the firmware waited.
    fn record_missed_samples(&mut self, now_ms: u64, recorder: &Recorder) {
        let Some(sensor) = &self.sensor else {
            return;
        };
        let due_ms = sensor.get_next_sample_time();
        if !std::mem::replace(&mut self.is_waiting, due_ms.is_none()) {
            self.sampled_until_ms = self.sampled_until_ms.max(now_ms);
            return;
        }
        let period_ms = self.plan.class.sample_period.ms;
        // A sample that is taken late stands for the last point.
        let may_be_late = due_ms.is_none_or(|due_ms| due_ms <= self.to_local_time(now_ms));
        let until_ms = match now_ms < self.end_ms {
            true => now_ms.saturating_sub(period_ms * u64::from(may_be_late)),
            false => self.end_ms,
        };
        let phase_ms = self.plan.id.get_phase_ms() % period_ms;
        let first_ms = (self.sampled_until_ms - phase_ms).next_multiple_of(period_ms) + phase_ms;
        for at_ms in (first_ms..until_ms).step_by(period_ms as usize) {
            let sensor = self.plan.name.clone();
            recorder.record_event(Event::Skipped { sensor, at_ms });
            self.sampled_until_ms = at_ms + 1;
        }
    }

    /// Persists and transmits until the sensor is idle or its power fails.
    fn flush(&mut self, now_ms: u64, environment: &mut Environment<'_>) {
        self.record_missed_samples(now_ms, environment.recorder);
        let local_ms = self.to_local_time(now_ms);
        let mut frame = [0; MAX_FRAME_BYTES];
        while let Some(sensor) = &mut self.sensor {
            let transmission = sensor.poll_transmit(local_ms, &mut frame);
            if transmission.is_none() && !sensor.needs_persist() {
                return;
            }
            match &mut self.steps_until_power_loss {
                Some(0) => return self.power_off(),
                Some(step_count) => *step_count -= 1,
                None => {}
            }
            if let Some(transmission) = transmission {
                self.request_timer
                    .record_transmission(&transmission, now_ms);
                let frame = &frame[..transmission.length];
                tracing::trace!(target: "radio", "{} -> {}", self.plan.name, describe_frame(frame));
                sensor.split_frame(frame, &mut |packet| {
                    environment.frames.push((None, packet.to_vec()))
                });
                continue;
            }
            self.flash = save_state(sensor.as_mut());
            for reading in self.unpersisted.drain(..) {
                self.last_timestamp_ms = reading.timestamp_ms;
                let deferral = sensor.is_deferred(reading.index).then(|| Event::Deferred {
                    sensor: reading.sensor.clone(),
                    index: reading.index,
                    at_ms: now_ms,
                });
                for event in [Event::Taken(reading)].into_iter().chain(deferral) {
                    environment.recorder.record_event(event);
                }
            }
        }
    }

    fn to_local_time(&self, true_ms: u64) -> u64 {
        (i128::from(true_ms.saturating_sub(self.boot_ms)) * self.clock_rate / PARTS_PER_MILLION)
            as u64
            + self.local_boot_ms
    }

    fn to_true_time(&self, local_ms: u64) -> u64 {
        let local_ms = local_ms.saturating_sub(self.local_boot_ms);
        let elapsed_ms =
            (i128::from(local_ms) * PARTS_PER_MILLION + self.clock_rate - 1) / self.clock_rate;
        self.boot_ms
            .saturating_add(u64::try_from(elapsed_ms).unwrap_or(u64::MAX))
    }
}

fn describe_frame(bytes: &[u8]) -> String {
    let frame = Frame::parse(bytes).expect("a sensor's frame is well-formed");
    let (index, link_tag, header) = (frame.first_index(), frame.link_tag(), frame.header());
    format!(
        "{} bytes from {index:?}, {link_tag:02x?}: {header:?}",
        bytes.len()
    )
}

fn save_state(sensor: &mut dyn Firmware) -> Vec<u8> {
    let mut bytes = [0; MAX_STATE_BYTES];
    let length = sensor.save_state(&mut bytes);
    bytes[..length].to_vec()
}
