//! The driver, flash memory and radio of the sensor under test.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use pastnet_protocol::{
    CellId, Decimal, Frame, FrameDigest, MAX_FRAME_BYTES, Quorum, RekeySecret, SensorId,
    split_datagram,
};
use pastnet_sensor::{
    CellSecrets, Error, MAX_STATE_BYTES, RequestTimer, Sensor, SensorConfig, TakenReading,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cell::MockCell;

/// 2027-01-15T08:00:00Z.
pub const START_MS: u64 = 1_800_000_000_000;
pub const REKEY_SECRET: RekeySecret = RekeySecret([0xaa; 32]);
/// What a slow origin adds to a round trip.
pub const SLOW_STATION_DELAY_MS: u64 = 3_000;
/// The blocks that a sensor of [`create_config`] streams before each request, and the time they span.
pub const STREAMED_BLOCKS: u32 = super::BLOCKS_PER_ACK as u32 - 1;
pub const STREAM_MS: u64 = STREAMED_BLOCKS as u64 * 10_000;

/// A sensor in the ack mode under test.
pub fn create_config() -> SensorConfig {
    SensorConfig {
        relay_count: 3,
        blocks_per_ack: super::BLOCKS_PER_ACK,
        ..SensorConfig::new(SensorId::new(CellId(42), 917), Quorum::default(), 10_000)
    }
}

/// A sensor with the default number of blocks per ack.
pub fn create_streaming_config() -> SensorConfig {
    SensorConfig {
        relay_count: 3,
        ..SensorConfig::new(create_config().sensor, Quorum::default(), 10_000)
    }
}

/// A value that takes two bytes.
pub fn get_value(index: u32) -> Option<Decimal> {
    Some(Decimal::new(i64::from(1_000 + index % 1_000), 2))
}

/// Creates `count` sensors, each with its own seed, cell and sampling phase.
pub fn create_harnesses(count: u32) -> impl Iterator<Item = Harness> {
    (0..count).map(move |seed| {
        let config = SensorConfig {
            sensor: SensorId::new(CellId((seed % 43) as u16), seed),
            ..create_config()
        };
        let mut harness = Harness::with_config(config, 0);
        harness.rng = SmallRng::seed_from_u64(seed.into());
        harness
    })
}

pub type ValueSource = fn(u64) -> Vec<Option<Decimal>>;

pub struct Harness {
    pub sensor: Sensor,
    pub cell: MockCell,
    pub rng: SmallRng,
    pub wall_ms: u64,
    pub is_sampling: bool,
    /// The values of the sample at a Unix time, instead of [`get_value`].
    pub read_values: Option<ValueSource>,
    pub loss: f64,
    pub reply_delay_ms: u64,
    /// The rate error of the sensor's monotonic clock.
    pub drift_ppm: u64,
    /// The probability of a power loss before and after each state write and transmission.
    pub power_loss: f64,
    /// The readings that were persisted.
    pub taken: BTreeMap<u32, TakenReading>,
    pub acked: BTreeSet<u32>,
    /// The true time to each ack from taking its reading, or from its request if it was streamed.
    pub ack_delays_ms: Vec<u64>,
    pub skipped_count: u32,
    pub frames: Vec<Vec<u8>>,
    /// The time and the length of each packet that the sensor sent, and the lengths of the replies.
    pub packets: Vec<(u64, usize)>,
    pub reply_lengths: Vec<usize>,
    pub flash: Vec<u8>,
    first_index: u32,
    boot_ms: u64,
    request_timer: RequestTimer,
    unpersisted: Vec<TakenReading>,
    taken_at_ms: BTreeMap<u32, u64>,
    replies: BTreeSet<(u64, Vec<u8>)>,
    requests: HashSet<FrameDigest>,
    /// When the last frame was sent, if it was a new request and no restart has followed.
    new_request_ms: Option<u64>,
}

impl Harness {
    pub fn new() -> Self {
        Self::with_config(create_config(), 0)
    }

    pub fn with_config(config: SensorConfig, first_index: u32) -> Self {
        let cell = MockCell::new(config);
        let secrets = CellSecrets {
            slot_secrets: &cell.secrets,
            rekey_secret: &REKEY_SECRET,
            key_epoch: 0,
        };
        let mut harness = Self {
            sensor: Sensor::provision(config, &secrets, first_index, START_MS).unwrap(),
            cell,
            rng: SmallRng::seed_from_u64(0),
            wall_ms: START_MS,
            is_sampling: true,
            read_values: None,
            loss: 0.0,
            reply_delay_ms: 120,
            drift_ppm: 0,
            power_loss: 0.0,
            taken: BTreeMap::new(),
            acked: BTreeSet::new(),
            ack_delays_ms: Vec::new(),
            taken_at_ms: BTreeMap::new(),
            skipped_count: 0,
            frames: Vec::new(),
            packets: Vec::new(),
            reply_lengths: Vec::new(),
            flash: Vec::new(),
            first_index,
            boot_ms: START_MS,
            request_timer: RequestTimer::default(),
            unpersisted: Vec::new(),
            replies: BTreeSet::new(),
            requests: HashSet::new(),
            new_request_ms: None,
        };
        harness.persist_state();
        harness
    }

    /// The sensor's monotonic time.
    pub fn get_now(&self) -> u64 {
        (self.wall_ms - self.boot_ms) * (1_000_000 + self.drift_ppm) / 1_000_000
    }

    fn to_wall_ms(&self, local_time: u64) -> u64 {
        (local_time
            .saturating_mul(1_000_000)
            .div_ceil(1_000_000 + self.drift_ppm))
        .saturating_add(self.boot_ms)
    }

    /// Restarts the sensor from its flash after `downtime_ms`.
    pub fn restart(&mut self, downtime_ms: u64) {
        self.sensor = Sensor::load_state(&self.flash).unwrap();
        self.unpersisted.clear();
        self.new_request_ms = None;
        self.wall_ms += downtime_ms;
        self.boot_ms = self.wall_ms;
    }

    fn inject_random_power_loss(&mut self) {
        if self.rng.random_bool(self.power_loss) {
            let downtime_ms = self.rng.random_range(0..30_000);
            self.restart(downtime_ms);
        }
    }

    fn persist_state(&mut self) {
        let mut bytes = [0; MAX_STATE_BYTES];
        let length = self.sensor.save_state(&mut bytes);
        self.flash = bytes[..length].to_vec();
        self.taken.extend(
            self.unpersisted
                .drain(..)
                .map(|reading| (reading.index, reading)),
        );
    }

    /// Takes an unscheduled reading.
    pub fn take_reading(&mut self, values: &[Option<Decimal>]) -> Result<TakenReading, Error> {
        let reading = self.sensor.take_reading(self.get_now(), values)?;
        self.record_reading(reading);
        Ok(reading)
    }

    fn record_reading(&mut self, reading: TakenReading) {
        self.unpersisted.push(reading);
        self.taken_at_ms.insert(reading.index, self.wall_ms);
    }

    /// Opens the enclosure, and returns the index of the event if the sensor recorded one.
    pub fn report_tamper(&mut self) -> Option<u32> {
        let next_index = self.sensor.next_index();
        self.sensor.report_tamper(self.get_now(), 16).unwrap();
        let window_length = u32::from(self.sensor.config().window_length);
        (self.sensor.next_index() > next_index).then(|| self.sensor.next_index() - window_length)
    }

    pub fn deliver_datagram(&mut self, datagram: &[u8]) -> pastnet_sensor::ReplyOutcome {
        self.sensor
            .handle_datagram(self.get_now(), datagram, |index| {
                assert!(
                    self.cell.readings.contains_key(&index),
                    "index {index} is acked but not stored"
                );
                self.acked.insert(index);
                let start_ms = (self.request_timer.get_request_time(index))
                    .or(self.taken_at_ms.get(&index).copied());
                (self.ack_delays_ms).extend(start_ms.map(|ms| self.wall_ms - ms));
            })
    }

    /// Panics if `frame` is an earlier request, other than one copy of the last frame within 2 s.
    fn record_frame(&mut self, frame: &[u8]) {
        let parsed = Frame::parse(frame).unwrap();
        let is_request = parsed.requests_ack();
        let is_new_request = is_request && self.requests.insert(parsed.digest());
        let is_prompt_copy = self.frames.last().is_some_and(|last| last == frame)
            && (self.new_request_ms).is_some_and(|sent_ms| self.wall_ms < sent_ms + 2_000);
        assert!(
            !is_request || is_new_request || is_prompt_copy,
            "a request was reused"
        );
        self.new_request_ms = is_new_request.then_some(self.wall_ms);
        self.frames.push(frame.to_vec());
    }

    /// Persists and transmits all that is due.
    fn flush_frames(&mut self) {
        let mut frame = [0; MAX_FRAME_BYTES];
        loop {
            if self.sensor.needs_persist() {
                self.inject_random_power_loss();
                self.persist_state();
                self.inject_random_power_loss();
                continue;
            }
            let Some(transmission) = self.sensor.poll_transmit(self.get_now(), &mut frame) else {
                return;
            };
            self.request_timer
                .record_transmission(&transmission, self.wall_ms);
            let frame = &frame[..transmission.length];
            self.record_frame(frame);
            let mut is_lost = false;
            self.sensor.split_frame(frame, |packet| {
                self.packets.push((self.wall_ms, packet.len()));
                is_lost |= self.rng.random_bool(self.loss);
            });
            if !is_lost && let Some(reply) = self.cell.handle_frame(self.wall_ms, frame) {
                let frame = Frame::parse(frame).unwrap();
                let is_slow = u64::from(self.cell.slow_slots >> frame.origin() & 1);
                let due_ms = self.wall_ms + self.reply_delay_ms + is_slow * SLOW_STATION_DELAY_MS;
                let max_bytes = if frame.ack_request().needs_fragments {
                    51
                } else {
                    MAX_FRAME_BYTES
                };
                split_datagram(frame.sensor(), &reply, max_bytes, |packet| {
                    self.reply_lengths.push(packet.len());
                    if !self.rng.random_bool(self.loss) {
                        self.replies.insert((due_ms, packet.to_vec()));
                    }
                });
            }
            self.inject_random_power_loss();
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.wall_ms + duration_ms;
        let mut steps_at_this_time = 0;
        loop {
            self.flush_frames();
            let sample_time = self
                .sensor
                .get_next_sample_time()
                .filter(|_| self.is_sampling);
            let timeout = self
                .sensor
                .get_next_timeout()
                .min(sample_time.unwrap_or(u64::MAX));
            let reply_ms = self.replies.first().map_or(u64::MAX, |(time, _)| *time);
            let next_ms = self.to_wall_ms(timeout).min(reply_ms).max(self.wall_ms);
            if next_ms > end_ms {
                self.wall_ms = self.wall_ms.max(end_ms);
                return;
            }
            steps_at_this_time = if next_ms == self.wall_ms {
                steps_at_this_time + 1
            } else {
                0
            };
            assert!(
                steps_at_this_time < 100,
                "the sensor's timeout does not advance"
            );
            self.wall_ms = next_ms;
            if reply_ms <= next_ms {
                let (_, reply) = self.replies.pop_first().unwrap();
                self.deliver_datagram(&reply);
                continue;
            }
            let now = self.get_now();
            self.sensor.handle_timeout(now);
            if sample_time.is_some_and(|time| time <= now) {
                let values = (self.read_values).map_or_else(
                    || vec![get_value(self.sensor.next_index())],
                    |read| read(self.wall_ms),
                );
                match self.sensor.take_sample(now, &values) {
                    Ok(reading) => self.record_reading(reading),
                    Err(Error::BufferFull) => self.skipped_count += 1,
                    Err(error) => panic!("{error}"),
                }
            }
        }
    }

    /// Stops sampling, closes the windows, and asserts that the sensor drains within two minutes.
    pub fn shut_down(&mut self) {
        self.is_sampling = false;
        self.sensor.close_windows(self.get_now());
        self.run_for(120_000);
        assert!(self.sensor.is_drained());
    }

    /// For each reading, the time from its timestamp until a quorum of the healthy slots could
    /// vouch for it. Panics if one never could.
    pub fn list_verification_delays(&self) -> Vec<u64> {
        let faulty_slots = self.cell.dead_slots | self.cell.corrupt_slots;
        let vouch_times: Vec<_> = (0..self.cell.secrets.len() as u8)
            .filter(|slot| faulty_slots >> slot & 1 == 0)
            .map(|slot| self.cell.list_vouch_times(slot, self.first_index))
            .collect();
        let get_delay = |reading: &TakenReading| {
            assert_eq!(self.cell.readings[&reading.index].0, reading.timestamp_ms);
            let mut times: Vec<_> = vouch_times
                .iter()
                .filter_map(|times| times.get(&reading.index))
                .collect();
            times.sort();
            let time = times.get(self.cell.config.quorum.size() - 1);
            time.unwrap_or_else(|| panic!("index {} lacks witnesses", reading.index))
                .saturating_sub(reading.timestamp_ms)
        };
        self.taken.values().map(get_delay).collect()
    }

    /// Shuts down and asserts that every persisted reading is acked and has a quorum of witnesses.
    pub fn assert_all_verified(&mut self) {
        self.shut_down();
        assert!(!self.list_verification_delays().is_empty());
        assert!(self.acked.iter().eq(self.taken.keys()));
    }
}
