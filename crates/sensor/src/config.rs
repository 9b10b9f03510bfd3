//! The settings that are stored with a sensor's state.

use pastnet_protocol::lora::{SPREADING_FACTORS, get_max_packet_bytes};
use pastnet_protocol::{
    MAX_FRAME_BYTES, MAX_RANGE_BLOCKS, MAX_REPLY_BYTES, Quorum, SensorId, WindowLayout,
    get_default_window_length,
};

use crate::{Error, Result};

/// The largest number of audible stations that a deployment lists for one sensor.
pub const MAX_RELAYS: usize = 8;
/// The longest run of streamed blocks that leaves room for a 20-minute jam and a thinned night.
const DEFAULT_BLOCKS_PER_ACK: u8 = 27;

/// `sensor`, `quorum`, `window_length` and `witness_length` must match the registry and never
/// change. [`crate::Sensor::reconfigure`] changes the other fields.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct SensorConfig {
    pub sensor: SensorId,
    pub quorum: Quorum,
    pub window_length: u8,
    pub witness_length: u8,
    pub sample_period_ms: u64,
    /// The bound on the error of the time in an ack.
    pub clock_tolerance_ms: u32,
    /// The bound on the rate error of the local monotonic clock.
    pub drift_ppm: u16,
    /// The number of audible stations, at least 1, for a driver that cannot broadcast.
    pub relay_count: u8,
    /// New blocks wait until this many share one frame and one ack. Values above 1 save airtime
    /// and delay the ack by as many sample periods.
    pub min_blocks_per_frame: u8,
    pub max_blocks_per_frame: u8,
    /// Every this many scheduled samples share one ack; 1 asks for an ack with every frame.
    pub blocks_per_ack: u8,
    /// The radio's limit. A frame with a single block may exceed it, and is then sent as fragments
    /// of 51 bytes.
    pub max_frame_bytes: u16,
    /// That of a LoRa radio, or 0 for a radio whose airtime does not matter.
    pub spreading_factor: u8,
    /// The limit on a LoRa radio's airtime in any hour, or 0 for none.
    pub duty_cycle_permille: u16,
    /// Advances the time chains to the next scheduled sample right after each sample, which saves
    /// a wake-up and a state write every 10 s. Off by default because closing the windows then
    /// waits for that sample's key period; turn it on for a battery-powered device that only
    /// samples on its grid. See `journal/sensor-state.md`.
    pub erases_keys_ahead: bool,
    /// Reserves about 190 bytes of the buffer for [`crate::Sensor::report_tamper`].
    pub has_tamper_input: bool,
}

/// A gap is reported with the next frame. Above a period of 10 s that is too late to verify within
/// 60 s, and below 5 s the previous frame may still be on its way.
const fn get_default_blocks_per_ack(sample_period_ms: u64) -> u8 {
    match sample_period_ms {
        5_000..=10_000 => DEFAULT_BLOCKS_PER_ACK,
        _ => 1,
    }
}

impl SensorConfig {
    /// The defaults for a sensor that hears one station.
    pub const fn new(sensor: SensorId, quorum: Quorum, sample_period_ms: u64) -> Self {
        Self {
            sensor,
            quorum,
            window_length: get_default_window_length(sample_period_ms),
            witness_length: 8,
            sample_period_ms,
            clock_tolerance_ms: 2_000,
            drift_ppm: 100,
            relay_count: 1,
            min_blocks_per_frame: 1,
            max_blocks_per_frame: u8::MAX,
            blocks_per_ack: get_default_blocks_per_ack(sample_period_ms),
            max_frame_bytes: MAX_FRAME_BYTES as u16,
            spreading_factor: 0,
            duty_cycle_permille: 0,
            erases_keys_ahead: false,
            has_tamper_input: false,
        }
    }

    /// These settings on a LoRa radio in the EU863-870 band, at a duty cycle of 1%.
    pub const fn with_lora(self, spreading_factor: u8) -> Self {
        Self {
            spreading_factor,
            duty_cycle_permille: 10,
            max_frame_bytes: get_max_packet_bytes(spreading_factor),
            ..self
        }
    }

    /// Whether a reply can exceed the radio's packets. A frame then holds only a few blocks.
    pub(crate) fn has_small_radio(&self) -> bool {
        usize::from(self.max_frame_bytes) < MAX_REPLY_BYTES
    }

    /// The schedule of this sensor's witnesses.
    pub fn layout(&self) -> WindowLayout {
        WindowLayout {
            slot_count: self.quorum.slot_count() as u8,
            window_length: self.window_length,
            witness_length: self.witness_length,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        Quorum::new(self.quorum.f, self.quorum.k)?;
        self.layout().validate()?;
        let problem = if !(1..=pastnet_protocol::MAX_TIMESTAMP_MS).contains(&self.sample_period_ms)
        {
            "sample_period_ms is out of range"
        } else if self.relay_count == 0 {
            "relay_count must be at least 1"
        } else if !(1..=self.max_blocks_per_frame).contains(&self.min_blocks_per_frame) {
            "min_blocks_per_frame must be from 1 to max_blocks_per_frame"
        } else if !(1..=MAX_RANGE_BLOCKS).contains(&self.blocks_per_ack) {
            "blocks_per_ack must be from 1 to 32"
        } else if self.spreading_factor != 0 && !SPREADING_FACTORS.contains(&self.spreading_factor)
        {
            "spreading_factor must be 0, or from 7 to 12"
        } else if self.duty_cycle_permille > 1000 * u16::from(self.spreading_factor != 0) {
            "duty_cycle_permille must be at most 1000, and needs a spreading_factor"
        } else {
            return Ok(());
        };
        Err(Error::InvalidConfig(problem))
    }
}
