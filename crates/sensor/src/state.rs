//! The stored form of a sensor: a version byte, varint fields, the rekey key, any value key, the used part of its
//! memory, and a CRC-32C that detects torn writes.

use crc::{CRC_32_ISCSI, Crc};
use pastnet_protocol::bytes::{ByteReader, ByteWriter};
use pastnet_protocol::{Key, MAX_TIMESTAMP_MS, Quorum, RekeyChain, SensorId, ValueKey};

use crate::buffer::{Buffer, Context, U48};
use crate::memory::{ENCRYPTION_BYTES, MEMORY_BYTES, get_secret_bytes};
use crate::runs::{Runs, validate_runs};
use crate::tamper::TamperState;
use crate::{Error, Result, Sensor, SensorConfig};

/// The limit on both the size of a [`Sensor`] in memory and its stored form.
pub const MAX_STATE_BYTES: usize = 4_096;

const VERSION: u8 = 6;
/// Lacks the last field, `is_time_proved`. A state has this or an earlier version while [`implies_time_proof`] gives that.
const RUN_VERSION: u8 = 5;
/// A state that also needs none of the [`RUN_FIELD_COUNT`] fields before that, such as a new one without a value key, has this version,
/// so that released firmware loads it. Version 2 also lacks the field before them, and version 1 the two
/// before that and the last four settings.
const RELEASED_VERSION: u8 = 3;
/// Version 3 in [`TamperState::RelativeService`].
const RELATIVE_SERVICE_VERSION: u8 = 4;
const FIELD_COUNT: usize = 38;
const RUN_FIELD_COUNT: usize = 7;
const CHECKSUM_BYTES: usize = 4;
const _: () = assert!(1 + FIELD_COUNT * 10 + 16 + MEMORY_BYTES + CHECKSUM_BYTES <= MAX_STATE_BYTES);
/// Each stored state reserves this many attempt counter values, so a retransmission needs no write.
const ATTEMPT_RESERVATION: u8 = 32;

static CHECKSUM: Crc<u32> = Crc::<u32>::new(&CRC_32_ISCSI);

impl Sensor {
    /// Whether the state must be saved before the next transmission.
    pub fn needs_persist(&self) -> bool {
        self.is_dirty || self.reserved_attempt_count == 0
    }

    /// The number of times that this state has been saved. Of two stored copies the one with the
    /// larger count is the newer.
    pub fn save_count(&self) -> u64 {
        self.save_count.get()
    }

    /// Clears [`Self::needs_persist`] without saving, for a sensor that is never restarted.
    pub fn skip_persist(&mut self) {
        self.is_dirty = false;
        self.reserved_attempt_count = ATTEMPT_RESERVATION;
    }

    /// Writes the state to `output`, returns its length, and clears [`Self::needs_persist`]. The
    /// caller makes it durable before it sends another frame, and erases the previous copy, which
    /// holds keys that the sensor has erased.
    pub fn save_state(&mut self, output: &mut [u8; MAX_STATE_BYTES]) -> usize {
        let mut writer = ByteWriter::new(output);
        self.stream_state(|bytes| writer.write_bytes(bytes));
        writer.offset()
    }

    /// Like [`Self::save_state`] without a buffer: passes the state to `write_bytes` in pieces.
    pub fn stream_state(&mut self, mut write_bytes: impl FnMut(&[u8])) {
        self.skip_persist();
        self.save_count = U48::new(self.save_count() + 1);
        let (config, front) = (&self.config, &self.buffer.front);
        let fields: [u64; FIELD_COUNT] = [
            config.sensor.0.into(),
            config.quorum.f.into(),
            config.quorum.k.into(),
            config.window_length.into(),
            config.witness_length.into(),
            config.sample_period_ms,
            config.clock_tolerance_ms.into(),
            config.drift_ppm.into(),
            config.relay_count.into(),
            config.min_blocks_per_frame.into(),
            config.max_blocks_per_frame.into(),
            config.max_frame_bytes.into(),
            config.erases_keys_ahead.into(),
            config.blocks_per_ack.into(),
            config.spreading_factor.into(),
            config.duty_cycle_permille.into(),
            config.has_tamper_input.into(),
            front.next_index.into(),
            front.timestamp_ms.get(),
            front.interval_ms.get(),
            front.first_byte.into(),
            self.time_period.into(),
            self.skipped_count.into(),
            self.open_block_count.into(),
            self.save_count(),
            self.attempt.get() + u64::from(ATTEMPT_RESERVATION),
            self.rekey_chain.key_epoch.into(),
            self.service_end_period.into(),
            self.is_tampered().into(),
            front.is_deferring.into(),
            (self.tamper_state == TamperState::RelativeService).into(),
            self.runs.used_bytes.into(),
            self.runs.unproven_end_index.into(),
            self.runs.best_effort_end_index.into(),
            self.has_unretained_blocks.into(),
            self.unproved_key_slots.into(),
            self.has_value_key.into(),
            self.is_time_proved.into(),
        ];
        let used_bytes = get_secret_bytes(&config.layout()) + self.get_used_bytes();
        let mut header = [0; 1 + FIELD_COUNT * 10];
        let mut writer = ByteWriter::new(&mut header);
        let fits_released_version = self.is_drained()
            && !self.has_value_key
            && self.runs.unproven_end_index <= self.next_index()
            && self.tamper_state != TamperState::RelativeService
            && self.unproved_key_slots == self.get_initial_unproved_slots();
        let (version, field_count) = match fits_released_version {
            _ if self.is_time_proved != implies_time_proof(&self.buffer) => (VERSION, FIELD_COUNT),
            true => (RELEASED_VERSION, FIELD_COUNT - 1 - RUN_FIELD_COUNT),
            false => (RUN_VERSION, FIELD_COUNT - 1),
        };
        writer.write_u8(version);
        (fields[..field_count].iter()).for_each(|field| writer.write_varint(*field));
        let mut checksum = CHECKSUM.digest();
        for bytes in [
            writer.written(),
            &self.rekey_chain.key,
            &self.memory.get_value_key()[..size_of::<Key>() * usize::from(self.has_value_key)],
            &self.memory.0[..used_bytes],
        ] {
            checksum.update(bytes);
            write_bytes(bytes);
        }
        write_bytes(&checksum.finalize().to_le_bytes());
    }

    /// Restores a sensor after a restart. Its clock is unknown and all buffered blocks are due.
    pub fn load_state(bytes: &[u8]) -> Result<Self> {
        let mut sensor = Self::BLANK;
        sensor.restore_state(bytes)?;
        Ok(sensor)
    }

    /// Like [`Self::load_state`] in place, for a device whose stack cannot hold a second sensor.
    /// On `Err` the sensor is unchanged.
    pub fn restore_state(&mut self, bytes: &[u8]) -> Result<()> {
        let (bytes, checksum) = bytes.split_last_chunk().ok_or(Error::CorruptState)?;
        match bytes.split_first() {
            _ if CHECKSUM.checksum(bytes).to_le_bytes() != *checksum => Err(Error::CorruptState),
            Some((&version @ 1..=VERSION, fields)) => self
                .read_fields(ByteReader::new(fields), version)
                .map_err(|_| Error::CorruptState),
            Some((&version, _)) => Err(Error::UnsupportedStateVersion(version)),
            None => Err(Error::CorruptState),
        }
    }

    fn read_fields(&mut self, mut reader: ByteReader<'_>, version: u8) -> Result<()> {
        let config = read_config(&mut reader, version)?;
        let mut front = Context {
            next_index: reader.read_varint()?,
            timestamp_ms: U48::new(reader.read_varint()?),
            interval_ms: U48::new(reader.read_varint()?),
            first_byte: reader.read_varint()?,
            is_deferring: false,
        };
        let time_period = reader.read_varint()?;
        let skipped_count = reader.read_varint()?;
        let open_block_count = reader.read_varint()?;
        let save_count = reader.read_varint()?;
        let attempt = reader.read_varint()?;
        let key_epoch = reader.read_varint()?;
        let (service_end_period, is_tampered) = match version {
            1 => (0, false),
            _ => (reader.read_varint()?, reader.read_u8()? != 0),
        };
        front.is_deferring = version >= 3 && reader.read_u8()? != 0;
        let mut runs = Runs {
            first_evicted_index: 0,
            ..Runs::EMPTY
        };
        let mut is_service_relative = version == RELATIVE_SERVICE_VERSION;
        let (mut added_fields, mut has_value_key) = (None, false);
        if version >= RUN_VERSION {
            is_service_relative = reader.read_u8()? != 0;
            runs.used_bytes = reader.read_varint()?;
            runs.unproven_end_index = reader.read_varint()?;
            runs.best_effort_end_index = reader.read_varint()?;
            added_fields = Some((reader.read_u8()? != 0, reader.read_varint()?));
            has_value_key = reader.read_u8()? != 0;
        }
        let time_proof_byte = (version == VERSION).then(|| reader.read_u8()).transpose()?;
        let rekey_chain = RekeyChain {
            key_epoch,
            key: reader.read_array()?,
        };
        let value_key = (has_value_key.then(|| reader.read_array().map(ValueKey))).transpose()?;
        let memory = reader.remaining();
        reader.read_bytes(get_secret_bytes(&config.layout()))?;
        let run_bytes = reader.read_bytes(runs.used_bytes.into())?;
        let buffer = Buffer::restore(front, reader.remaining(), &config.layout())
            .filter(|buffer| {
                memory.len() <= MEMORY_BYTES - ENCRYPTION_BYTES * usize::from(has_value_key)
                    && validate_runs(run_bytes, config.layout())
                    && buffer.back.timestamp_ms.get() <= MAX_TIMESTAMP_MS
            })
            .ok_or(Error::CorruptState)?;
        self.reset(config, buffer, rekey_chain);
        self.memory.0[..memory.len()].copy_from_slice(memory);
        self.time_period = time_period;
        self.is_time_proved = time_proof_byte.map_or(implies_time_proof(&buffer), |it| it != 0);
        self.skipped_count = skipped_count;
        self.open_block_count = open_block_count;
        self.save_count = U48::new(save_count);
        self.attempt = U48::new(attempt);
        if let Some(key) = &value_key {
            self.store_value_key(key);
        }
        self.service_end_period = service_end_period;
        self.tamper_state = match (is_tampered, is_service_relative) {
            (true, _) => TamperState::Tampered,
            (false, true) => TamperState::RelativeService,
            (false, false) => TamperState::Intact,
        };
        self.runs = runs;
        (self.has_unretained_blocks, self.unproved_key_slots) =
            added_fields.unwrap_or_else(|| (!self.is_drained(), self.get_initial_unproved_slots()));
        if !self.has_unproven_runs() {
            self.runs.first_evicted_index = u32::MAX;
        }
        // The open run may lack the tags of slots that had no time proof.
        if self.unproved_key_slots != 0 {
            self.close_run();
        }
        Ok(())
    }
}

/// Whether the sensor has taken a reading, which usually follows an ack.
fn implies_time_proof(buffer: &Buffer) -> bool {
    buffer.back.timestamp_ms.get() != 0
}

fn read_config(reader: &mut ByteReader<'_>, version: u8) -> Result<SensorConfig> {
    let mut config = SensorConfig {
        sensor: SensorId(reader.read_varint()?),
        quorum: Quorum::new(reader.read_varint()?, reader.read_varint()?)?,
        window_length: reader.read_varint()?,
        witness_length: reader.read_varint()?,
        sample_period_ms: reader.read_varint()?,
        clock_tolerance_ms: reader.read_varint()?,
        drift_ppm: reader.read_varint()?,
        relay_count: reader.read_varint()?,
        min_blocks_per_frame: reader.read_varint()?,
        max_blocks_per_frame: reader.read_varint()?,
        max_frame_bytes: reader.read_varint()?,
        erases_keys_ahead: reader.read_u8()? != 0,
        blocks_per_ack: 1,
        spreading_factor: 0,
        duty_cycle_permille: 0,
        has_tamper_input: false,
    };
    if version == 1 {
        let defaults = SensorConfig::new(config.sensor, config.quorum, config.sample_period_ms);
        config.blocks_per_ack = defaults.blocks_per_ack;
    } else {
        config.blocks_per_ack = reader.read_varint()?;
        config.spreading_factor = reader.read_varint()?;
        config.duty_cycle_permille = reader.read_varint()?;
        config.has_tamper_input = reader.read_u8()? != 0;
    }
    config.validate()?;
    Ok(config)
}
