//! The event loop of one thread: receive, sample, persist as a group, transmit.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_protocol::{Decimal, MAX_FRAME_BYTES, Reply, SensorId};
use pastnet_sensor::{Error, ReplyOutcome, Sensor};

use crate::acked_indices::AckKind;
use crate::clock::{add_duration, get_now};
use crate::device::Device;
use crate::radio::Radio;
use crate::recorder::Recorder;
use crate::schedule::{Phase, Schedule};
use crate::store::StateLog;
use crate::{AckedReading, Pace, RunOptions, RunReport, Workload};

/// Timers fire on multiples of this, which bounds the rate of group commits.
const TICK_MS: u64 = 10;
/// Limits on the work of one iteration, so that neither direction starves the other.
const MAX_RECEIVE_BATCH: usize = 4_096;
const MAX_SATURATION_BATCH: usize = 256;
/// The sensors of a fleet start, and close their windows, at this rate or over `MAX_SPREAD_MS`.
const SPREAD_SENSORS_PER_S: u64 = 100;
const MAX_SPREAD_MS: u64 = 10_000;
/// A sensor waits this long plus the run's duration for the cell to prove the time, unless it samples
/// on its grid without end.
const MIN_SYNCHRONIZATION_WAIT_MS: u64 = 60_000;

/// What the workers of one run share.
pub(crate) struct RunContext<'a> {
    options: &'a RunOptions,
    worker_count: usize,
    /// Ends all workers after an error in one.
    pub has_failed: AtomicBool,
}

impl<'a> RunContext<'a> {
    pub fn new(options: &'a RunOptions, worker_count: usize) -> Self {
        Self {
            options,
            worker_count,
            has_failed: AtomicBool::new(false),
        }
    }
}

pub(crate) struct Worker<'a, W> {
    context: &'a RunContext<'a>,
    devices: &'a mut [Device],
    /// The ids of `devices`, sorted, apart from them for a cache-friendly search.
    sensors: Vec<SensorId>,
    schedules: Vec<Schedule>,
    recorder: Recorder<'a, W>,
    /// `None` discards the states.
    log: Option<StateLog>,
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    /// Saturating devices with room in their buffers.
    turns: VecDeque<usize>,
    /// Devices that had an input in this iteration.
    touched: Vec<usize>,
    values: Vec<Option<Decimal>>,
    /// The time over which the sensors start and close their windows.
    spread_ms: u64,
    /// When the last of the stopped devices closes its windows.
    last_closing_at: u64,
    measuring_count: usize,
    undrained_count: usize,
    /// Of the saturating devices.
    unacked_block_count: usize,
    report: RunReport,
}

impl<'a, W: Workload> Worker<'a, W> {
    pub fn new(
        devices: &'a mut [Device],
        log: Option<StateLog>,
        workload: &'a mut W,
        context: &'a RunContext<'a>,
    ) -> Result<Self> {
        let options = context.options;
        let (now, device_count) = (get_now(), devices.len() as u64);
        let spread_ms = (device_count * context.worker_count as u64 * 1000 / SPREAD_SENSORS_PER_S)
            .min(MAX_SPREAD_MS * u64::from(!options.starts_at_once));
        let start_device = |(device, index): (&Device, u64)| {
            let pace = if device.is_idle || options.duration == Some(Duration::ZERO) {
                Pace::Idle
            } else {
                workload.get_pace(&device.info)
            };
            Schedule::new(device, pace, now, spread_ms * index / device_count)
        };
        Ok(Self {
            context,
            schedules: devices.iter().zip(0..).map(start_device).collect(),
            sensors: devices.iter().map(|device| device.info.id).collect(),
            recorder: Recorder::new(workload, options.history.as_deref(), devices)?,
            log,
            timers: BinaryHeap::new(),
            turns: VecDeque::new(),
            touched: (0..devices.len()).collect(),
            values: Vec::new(),
            spread_ms,
            last_closing_at: now,
            measuring_count: devices.len(),
            undrained_count: devices.len(),
            unacked_block_count: 0,
            report: RunReport {
                sensor_count: devices.len() as u64,
                ..RunReport::default()
            },
            devices,
        })
    }

    pub fn run(mut self) -> Result<RunReport> {
        let relays = self.devices.iter().flat_map(|device| &device.relays);
        let mut radio = Radio::bind(relays, self.context.options.radio_loss)?;
        let mut drain_deadline = u64::MAX;
        while self.undrained_count > 0 && !self.context.has_failed.load(Ordering::Relaxed) {
            radio.receive_replies(MAX_RECEIVE_BATCH, |datagram| self.handle_reply(datagram));
            let now = get_now();
            self.fire_timers(now)?;
            if self.measuring_count > 0 && self.context.options.stop.load(Ordering::Relaxed) {
                self.stop_all(now)?;
            }
            self.run_saturation_turns(now)?;
            self.persist_states()?;
            self.transmit_frames(&mut radio);
            if self.measuring_count == 0 {
                drain_deadline =
                    add_duration(self.last_closing_at, self.context.options.drain_timeout);
            }
            if now >= drain_deadline {
                break;
            }
            if let Some(log) = &mut self.log {
                log.rotate_if_due(self.devices)?;
            }
            radio.wait(self.get_wait_time(drain_deadline))?;
        }
        self.report.undrained_sensor_count = self.undrained_count as u64;
        self.report.unacked_block_count = (self.schedules.iter())
            .map(|schedule| u64::from(schedule.block_count))
            .sum();
        if let Some(log) = self.log {
            log.finish(self.devices)?;
        }
        Ok(self.report)
    }

    fn get_wait_time(&self, deadline: u64) -> Duration {
        if self.undrained_count == 0 || !self.touched.is_empty() || self.has_turn() {
            return Duration::ZERO;
        }
        // The stop flag is polled. A process with one sensor is woken by its signal instead.
        let max_wait_ms = if self.devices.len() == 1 { 1_000 } else { 100 };
        let timer_at = self
            .timers
            .peek()
            .map_or(u64::MAX, |Reverse((timer_at, _))| *timer_at);
        let wait_ms = timer_at
            .min(deadline)
            .saturating_sub(get_now())
            .min(max_wait_ms);
        Duration::from_millis(wait_ms)
    }

    fn mark_touched(&mut self, device_index: usize) {
        if !std::mem::replace(&mut self.schedules[device_index].is_touched, true) {
            self.touched.push(device_index);
        }
    }

    fn handle_reply(&mut self, datagram: &[u8]) {
        let Some(device_index) = (Reply::parse(datagram).ok())
            .and_then(|reply| self.sensors.binary_search(&reply.sensor).ok())
        else {
            return;
        };
        let (device, at_ms) = (&mut self.devices[device_index], get_wall_time_ms());
        let outcome = device.sensor.handle_datagram(get_now(), datagram, |index| {
            match self.schedules[device_index].acked_indices.insert(index) {
                AckKind::ThisRun => self.report.acked_count += 1,
                AckKind::EarlierRun => self.report.earlier_acked_count += 1,
                AckKind::Duplicate => return,
            }
            let requested_at_ms = self.schedules[device_index]
                .request_timer
                .get_request_time(index);
            self.recorder.report_ack(
                &device.info,
                AckedReading {
                    index,
                    requested_at_ms,
                    at_ms,
                },
            );
        });
        self.report.reply_count += 1;
        self.report.reply_bytes += datagram.len() as u64;
        match outcome {
            ReplyOutcome::InvalidAck => self.report.invalid_ack_count += 1,
            ReplyOutcome::CustodyReceipt => self.report.custody_receipt_count += 1,
            ReplyOutcome::Rekeyed => self.report.rekey_count += 1,
            ReplyOutcome::NegativeAck => self.report.negative_ack_count += 1,
            ReplyOutcome::GapReport => self.report.gap_report_count += 1,
            ReplyOutcome::Acked | ReplyOutcome::Fragment | ReplyOutcome::Ignored => {}
        }
        self.update_block_count(device_index);
        self.mark_touched(device_index);
    }

    fn update_block_count(&mut self, device_index: usize) {
        let block_count = self.devices[device_index].sensor.buffered_block_count();
        let previous_count =
            std::mem::replace(&mut self.schedules[device_index].block_count, block_count);
        // The blocks that other sensors stream stay unacked for minutes, and are no load.
        if matches!(self.schedules[device_index].pace, Pace::Saturate { .. }) {
            self.unacked_block_count =
                self.unacked_block_count + block_count as usize - previous_count as usize;
        }
    }

    fn get_next_action_time(&self, device_index: usize) -> u64 {
        self.schedules[device_index].get_next_action_time(&self.devices[device_index].sensor)
    }

    fn fire_timers(&mut self, now: u64) -> Result<()> {
        while let Some(&Reverse((timer_at, device_index))) =
            self.timers.peek().filter(|timer| timer.0.0 <= now)
        {
            self.timers.pop();
            if self.schedules[device_index].timer_at == timer_at {
                self.schedules[device_index].timer_at = u64::MAX;
                self.perform_due_actions(device_index, now)?;
                self.devices[device_index].sensor.handle_timeout(now);
                self.mark_touched(device_index);
            }
        }
        Ok(())
    }

    fn perform_due_actions(&mut self, device_index: usize, now: u64) -> Result<()> {
        while self.get_next_action_time(device_index) <= now {
            let schedule = &mut self.schedules[device_index];
            let sensor = &self.devices[device_index].sensor;
            match (schedule.phase, schedule.pace) {
                (Phase::Starting, pace) => {
                    let options = self.context.options;
                    schedule.phase = Phase::Synchronizing;
                    schedule.next_action_at = match (pace, options.duration) {
                        (Pace::Grid, None) => u64::MAX,
                        (_, duration) => add_duration(
                            now + MIN_SYNCHRONIZATION_WAIT_MS,
                            duration.unwrap_or_default(),
                        ),
                    };
                }
                (Phase::Synchronizing, _) => {
                    self.report.unsynchronized_sensor_count += 1;
                    self.stop_device(device_index, now);
                }
                (Phase::Measuring, _) if schedule.get_next_reading_time(sensor).is_none() => {
                    self.stop_device(device_index, now);
                }
                (Phase::Stopping, _) => {
                    schedule.phase = Phase::Closing;
                    self.devices[device_index].sensor.close_windows(now);
                }
                (
                    _,
                    Pace::Bursts {
                        interval_ms,
                        reading_count,
                    },
                ) => {
                    schedule.next_action_at += interval_ms.max(1);
                    for _ in 0..reading_count {
                        self.take_reading(device_index, now)?;
                    }
                }
                _ => self.take_reading(device_index, now)?,
            }
        }
        Ok(())
    }

    fn has_turn(&self) -> bool {
        let max_block_count = self.context.options.max_unacked_blocks / self.context.worker_count;
        !self.turns.is_empty() && self.unacked_block_count < max_block_count.max(1)
    }

    fn run_saturation_turns(&mut self, now: u64) -> Result<()> {
        for _ in 0..MAX_SATURATION_BATCH {
            let Some(device_index) = self.has_turn().then(|| self.turns.pop_front()).flatten()
            else {
                break;
            };
            self.schedules[device_index].is_waiting_for_turn = false;
            if let Pace::Saturate { readings_per_turn } = self.schedules[device_index].pace {
                for _ in 0..readings_per_turn.max(1) {
                    if !self.schedules[device_index].can_saturate(&self.devices[device_index]) {
                        break;
                    }
                    self.take_reading(device_index, now)?;
                }
            }
            self.update_block_count(device_index);
            self.mark_touched(device_index);
        }
        Ok(())
    }

    /// Takes one reading of the device at `device_index`, unless its source has ended.
    fn take_reading(&mut self, device_index: usize, now: u64) -> Result<()> {
        let (schedule, device) = (
            &self.schedules[device_index],
            &mut self.devices[device_index],
        );
        if schedule.phase != Phase::Measuring {
            return Ok(());
        }
        self.values.clear();
        if !self.recorder.workload.read_values(
            &device.info,
            device.sensor.next_index(),
            &mut self.values,
        ) {
            self.stop_device(device_index, now);
            return Ok(());
        }
        ensure!(
            self.values.len() == device.info.channel_count,
            "a reading of sensor {:?} has {} values; expected {}",
            device.info.name,
            self.values.len(),
            device.info.channel_count
        );
        let get_front_index = |sensor: &Sensor| sensor.next_index() - sensor.buffered_block_count();
        let front_index = get_front_index(&device.sensor);
        let result = match schedule.pace {
            Pace::Grid => device.sensor.take_sample(now, &self.values),
            _ => device.sensor.take_reading(now, &self.values),
        };
        match result {
            Ok(reading) => {
                let evicted_indices = (front_index..get_front_index(&device.sensor))
                    .filter(|index| !device.sensor.is_retained(*index));
                self.report.evicted_count += evicted_indices.count() as u64;
                self.report.taken_count += 1;
                self.recorder
                    .queue_reading(device_index, reading, &self.values);
            }
            Err(Error::BufferFull | Error::Synchronizing) => self.report.skipped_count += 1,
            Err(Error::Exhausted) => self.stop_device(device_index, now),
            Err(error) => {
                return Err(error).with_context(|| format!("sensor {:?}", device.info.name));
            }
        }
        Ok(())
    }

    fn stop_device(&mut self, device_index: usize, now: u64) {
        let schedule = &mut self.schedules[device_index];
        if schedule.phase <= Phase::Measuring {
            // No window closes later than the next sample would have closed it.
            let next_sample_at = (self.devices[device_index].sensor.get_next_sample_time())
                .filter(|_| matches!(schedule.pace, Pace::Grid));
            let closing_at = next_sample_at
                .filter(|&time| time <= now + self.spread_ms)
                .map_or(now + schedule.offset_ms, |time| time.max(now));
            self.last_closing_at = self.last_closing_at.max(closing_at);
            (schedule.phase, schedule.next_action_at) = (Phase::Stopping, closing_at);
            self.measuring_count -= 1;
            self.mark_touched(device_index);
        }
    }

    /// Ends all readings.
    fn stop_all(&mut self, now: u64) -> Result<()> {
        for device_index in 0..self.devices.len() {
            // A sample before the end may still wait for its tick.
            self.perform_due_actions(device_index, now)?;
            self.stop_device(device_index, now);
        }
        Ok(())
    }

    fn persist_states(&mut self) -> Result<()> {
        // The new states lack the acked readings, so a later run could not repeat their events.
        self.recorder.flush_history()?;
        let at_ms = get_wall_time_ms();
        for &device_index in &self.touched {
            let sensor = &mut self.devices[device_index].sensor;
            match &mut self.log {
                _ if !sensor.needs_persist() => {}
                Some(log) => log.save_state(device_index, sensor)?,
                None => sensor.skip_persist(),
            }
        }
        self.log.as_mut().map_or(Ok(()), StateLog::commit)?;
        self.recorder.report_persisted(self.devices, at_ms)
    }

    fn transmit_frames(&mut self, radio: &mut Radio) {
        let mut touched = std::mem::take(&mut self.touched);
        let (mut frame, at_ms) = ([0; MAX_FRAME_BYTES], get_wall_time_ms());
        for device_index in touched.drain(..) {
            let (device, now) = (&mut self.devices[device_index], get_now());
            while self.schedules[device_index].phase != Phase::Starting
                && let Some(transmission) = device.sensor.poll_transmit(now, &mut frame)
            {
                device
                    .sensor
                    .split_frame(&frame[..transmission.length], |packet| {
                        radio.queue_broadcast(packet, &device.relays);
                        self.report.frame_count += 1;
                        self.report.frame_bytes += packet.len() as u64;
                    });
                (self.schedules[device_index].request_timer)
                    .record_transmission(&transmission, at_ms);
                self.report.retransmission_count += u64::from(transmission.is_retransmission);
            }
            self.schedules[device_index].is_touched = false;
            self.reschedule_device(device_index, now);
        }
        if self.touched.is_empty() {
            self.touched = touched;
        }
        radio.flush_frames();
    }

    fn reschedule_device(&mut self, device_index: usize, now: u64) {
        self.update_block_count(device_index);
        let sensor = &self.devices[device_index].sensor;
        let (needs_persist, is_exhausted) = (sensor.needs_persist(), sensor.is_exhausted());
        let schedule = &mut self.schedules[device_index];
        if schedule.phase == Phase::Synchronizing && !sensor.is_synchronizing() {
            let duration = self.context.options.duration;
            let end_at = duration.map_or(u64::MAX, |duration| add_duration(now, duration));
            schedule.start_measuring(&self.devices[device_index], now, end_at);
        }
        if schedule.phase == Phase::Closing && sensor.is_drained() {
            schedule.phase = Phase::Drained;
            self.undrained_count -= 1;
        }
        if schedule.pace == Pace::Idle || is_exhausted {
            self.stop_device(device_index, now);
        }
        if needs_persist {
            self.mark_touched(device_index);
        }
        if !self.schedules[device_index].is_waiting_for_turn
            && self.schedules[device_index].can_saturate(&self.devices[device_index])
        {
            self.schedules[device_index].is_waiting_for_turn = true;
            self.turns.push_back(device_index);
        }
        let due_at = self.devices[device_index]
            .sensor
            .get_next_timeout()
            .min(self.get_next_action_time(device_index));
        let timer_at = due_at.checked_next_multiple_of(TICK_MS).unwrap_or(u64::MAX);
        if timer_at < self.schedules[device_index].timer_at {
            self.schedules[device_index].timer_at = timer_at;
            self.timers.push(Reverse((timer_at, device_index)));
        }
    }
}
