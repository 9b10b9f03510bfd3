//! The timing and the channels of a LoRa link, which sensors, stations and the planner must agree on.

use core::ops::RangeInclusive;

use crate::MAX_FRAGMENT_BYTES;

/// A sensor listens for a reply this long after the end of each packet. LoRaWAN's default of 1 s is
/// shorter than a save; 5 s is The Things Stack's default.
pub const RECEIVE_DELAYS_MS: [u64; 2] = [5_000, 6_000];
/// The spreading factors of the EU863-870 band at 125 kHz.
pub const SPREADING_FACTORS: RangeInclusive<u8> = 7..=12;

/// The largest application payload that LoRaWAN allows in that band at `spreading_factor`.
pub const fn get_max_packet_bytes(spreading_factor: u8) -> u16 {
    match spreading_factor {
        ..=8 => 222,
        9 => 115,
        10.. => 51,
    }
}

/// The time on air of a packet at 125 kHz, with coding rate 4/5, 8 preamble symbols, an explicit
/// header and a CRC. `spreading_factor` is one of [`SPREADING_FACTORS`].
pub fn get_airtime_us(spreading_factor: u8, packet_bytes: usize) -> u64 {
    let factor = u64::from(spreading_factor);
    // Symbols of 16 ms or more need the low data rate optimization.
    let bits_per_symbol = factor - 2 * u64::from(factor >= 11);
    let payload_bits = (8 * packet_bytes as u64 + 44).saturating_sub(4 * factor);
    let payload_symbols = 8 + 5 * payload_bits.div_ceil(4 * bits_per_symbol);
    // The preamble has 12.25 symbols, and a quarter symbol lasts 2^(factor + 1) us.
    (49 + 4 * payload_symbols) << (factor + 1)
}

/// A channel plan of the LoRaWAN Regional Parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(rename_all = "UPPERCASE")
)]
pub enum Region {
    Eu868,
    Us915,
    Au915,
}

impl Region {
    pub const ALL: [Self; 3] = [Self::Eu868, Self::Us915, Self::Au915];
    /// In US915 and AU915, the longest transmission on a 125 kHz channel.
    pub const MAX_DWELL_TIME_US: u64 = 400_000;

    pub const fn name(self) -> &'static str {
        match self {
            Self::Eu868 => "EU868",
            Self::Us915 => "US915",
            Self::Au915 => "AU915",
        }
    }

    /// The largest packet that a sensor may send, or `None` if that is less than a fragment.
    pub fn get_max_uplink_bytes(self, spreading_factor: u8) -> Option<u16> {
        let mut sizes = MAX_FRAGMENT_BYTES as u16..=get_max_packet_bytes(spreading_factor);
        sizes.rfind(|&bytes| {
            self == Self::Eu868
                || get_airtime_us(spreading_factor, bytes.into()) <= Self::MAX_DWELL_TIME_US
        })
    }

    /// The frequency of each receive window after an uplink on `uplink_hz`, if a station may use it.
    pub fn get_window_frequencies_hz(self, uplink_hz: u32) -> [Option<u32>; 2] {
        let first_channel_hz = match self {
            Self::Eu868 => {
                // The sub-bands from 865 to 868.6 MHz allow 1%, and that of 869.525 MHz 10%.
                return [
                    (865_000_000..868_600_000)
                        .contains(&uplink_hz)
                        .then_some(uplink_hz),
                    (863_000_000..870_000_000)
                        .contains(&uplink_hz)
                        .then_some(869_525_000),
                ];
            }
            Self::Us915 => 902_300_000,
            Self::Au915 => 915_200_000,
        };
        // 64 uplink channels lie 200 kHz apart. A forwarder may round their frequencies.
        let channel = uplink_hz.wrapping_sub(first_channel_hz - 100_000) / 200_000;
        [channel % 8, 0].map(|index| (channel < 64).then_some(923_300_000 + 600_000 * index))
    }

    pub const fn get_downlink_bandwidth_khz(self) -> u16 {
        match self {
            Self::Eu868 => 125,
            Self::Us915 | Self::Au915 => 500,
        }
    }

    /// The legal duty cycle of a station in each receive window.
    pub const fn get_duty_cycles_permille(self) -> [u16; 2] {
        match self {
            Self::Eu868 => [10, 100],
            Self::Us915 | Self::Au915 => [1000; 2],
        }
    }

    /// The highest power of a station in each receive window, as EIRP.
    pub const fn get_max_powers_dbm(self) -> [u8; 2] {
        match self {
            Self::Eu868 => [16, 27],
            Self::Us915 | Self::Au915 => [30; 2],
        }
    }

    /// With 26 dBm, Semtech's stock power tables have an entry for antennas of 0, 3 and 6 dBi.
    pub const fn get_default_power_dbm(self) -> u8 {
        match self {
            Self::Eu868 => 14,
            Self::Us915 | Self::Au915 => 26,
        }
    }
}

/// Keeps a transmitter's airtime in every hour within its duty cycle. It is a token bucket that
/// fills at [`Self::SUSTAINED_PERCENT`] of the limit; the rest allows for a full bucket and for one
/// transmission of up to 4.8 s at a limit of 1%.
#[derive(Clone, Copy, Debug, Default)]
pub struct DutyCycle {
    /// The time at which the bucket is full again.
    full_at_ms: u64,
}

impl DutyCycle {
    /// The share of the limit that a transmitter can use without end.
    pub const SUSTAINED_PERCENT: u64 = 80;
    /// The time in which an empty bucket fills.
    const REFILL_MS: u64 = 300_000;

    /// A full bucket.
    pub const fn new() -> Self {
        Self { full_at_ms: 0 }
    }

    /// The earliest time of the next transmission.
    pub fn get_next_time_ms(self) -> u64 {
        self.full_at_ms.saturating_sub(Self::REFILL_MS)
    }

    /// Whether the bucket is at least half full, so that an optional transmission delays no other.
    pub fn has_spare_airtime(self, now_ms: u64) -> bool {
        self.full_at_ms <= now_ms + Self::REFILL_MS / 2
    }

    /// Charges a transmission under a limit of `limit_permille`, which is not 0.
    pub fn record_transmission(&mut self, now_ms: u64, airtime_us: u64, limit_permille: u16) {
        let cost_ms =
            (airtime_us * 100).div_ceil(u64::from(limit_permille) * Self::SUSTAINED_PERCENT);
        self.full_at_ms = self.full_at_ms.max(now_ms) + cost_ms;
    }
}
