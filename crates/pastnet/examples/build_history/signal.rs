//! The values of an aged deployment: seasons, daily cycles, weather and instrument noise.

use std::f64::consts::TAU;

use pastnet_deployment::SensorSpec;
use pastnet_evidence::{Curve, Rating, Variable};
use pastnet_protocol::Decimal;
use serde::Serialize;

use crate::plan::HOUR_MS;

/// The modulus of a register, in tenths of a gallon.
pub const ROLLOVER_TENTHS: i64 = 1_000_000_000;
/// The discharge, in hundredths of a cfs, at each whole foot of stage from 0.
pub const RATING_TABLE: [i64; 11] = [
    0, 975, 4_810, 12_260, 23_800, 39_845, 60_700, 86_630, 117_850, 154_575, 197_000,
];
/// A site has no power in the first [`OUTAGE_HOURS`] of this many.
const OUTAGE_CYCLE_HOURS: u32 = 499;
const OUTAGE_HOURS: u32 = 2;
const YEAR_HOURS: f64 = 8766.0;
/// The daily running time of a pump.
const PUMP_HOURS: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// In hundredths of a cfs.
    Rate,
    /// In hundredths of a foot.
    Stage,
    /// In tenths of a gallon.
    Counter,
}

impl Kind {
    pub fn from_site(site: u32) -> Self {
        [Self::Rate, Self::Stage, Self::Counter][site as usize % 3]
    }

    pub fn get_variable(self) -> Variable {
        let (name, unit) = match self {
            Self::Rate => ("discharge", "cfs"),
            Self::Stage => ("stage", "ft"),
            Self::Counter => ("volume", "gal"),
        };
        let (name, unit) = (name.to_owned(), unit.to_owned());
        Variable { name, unit }
    }

    pub fn describe_sensor(self, sensor: &mut SensorSpec) {
        sensor.variables = [self.get_variable()].into();
        if self == Self::Counter {
            let modulus = (ROLLOVER_TENTHS / 10).to_string();
            sensor.attributes = [("counter rollover".to_owned(), modulus)].into();
        }
    }
}

pub fn create_rating() -> Rating {
    let create_point = |(feet, flow)| (Decimal::new(feet, 0), Decimal::new(flow, 2));
    Rating {
        variable: "discharge".to_owned(),
        unit: "cfs".to_owned(),
        stage_unit: "ft".to_owned(),
        source: "generated".to_owned(),
        curve: Curve::Linear {
            points: (0..).zip(RATING_TABLE).map(create_point).collect(),
        },
    }
}

/// The finalizer of SplitMix64.
pub fn mix_bits(seed: u64) -> u64 {
    let bits = (seed ^ seed >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ bits >> 31
}

/// What one device of `site` measures.
#[derive(Clone, Copy)]
pub struct Signal {
    pub site: u32,
    is_successor: bool,
}

/// The mantissas at the start and at the end of an hour.
pub struct HourCurve {
    kind: Kind,
    start: i64,
    end: i64,
}

impl Signal {
    pub fn new(site: u32, is_successor: bool) -> Self {
        Self { site, is_successor }
    }

    /// Returns the hours since an outage began, had the cycle started before hour 0.
    fn shift_hour(self, hour: u32) -> u32 {
        hour + OUTAGE_HOURS + 31 * self.site % OUTAGE_CYCLE_HOURS
    }

    pub fn is_off(self, hour: u32) -> bool {
        self.shift_hour(hour) % OUTAGE_CYCLE_HOURS < OUTAGE_HOURS
    }

    /// Returns the number of hours before `hour` without an outage.
    pub fn count_powered_hours(self, hour: u32) -> u32 {
        let count_off_hours = |hour: u32| {
            let shifted = self.shift_hour(hour);
            shifted / OUTAGE_CYCLE_HOURS * OUTAGE_HOURS
                + (shifted % OUTAGE_CYCLE_HOURS).min(OUTAGE_HOURS)
        };
        hour + count_off_hours(0) - count_off_hours(hour)
    }

    /// Returns a number in `0.0..1.0` that depends only on the site and `key`.
    fn draw_fraction(self, key: u64) -> f64 {
        (mix_bits(u64::from(self.site + 1) << 32 | key) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns the flow in `0.0..1.0` at the Unix hour `hour`: a peak in June, weather that changes every
    /// three days, and a daily wave.
    fn compute_level(self, hour: u64) -> f64 {
        let season = (1.0 + (TAU * (hour as f64 / YEAR_HOURS - 0.43)).cos()) / 2.0;
        let [before, after] = [hour / 72, hour / 72 + 1].map(|key| self.draw_fraction(key).powi(3));
        let weather = before + (after - before) * (hour % 72) as f64 / 72.0;
        let wave = (1.0 + (TAU * (hour % 24) as f64 / 24.0).sin()) / 2.0;
        0.05 + 0.55 * season * season + 0.3 * weather + 0.05 * wave
    }

    /// Returns the mantissa at the Unix hour `hour`, without noise and rollovers.
    fn compute_mantissa(self, hour: u64) -> i64 {
        let size = self.draw_fraction(0);
        match Kind::from_site(self.site) {
            // A few sites carry far more than the rest.
            Kind::Rate => (self.compute_level(hour) * 500.0 * 100f64.powf(size)) as i64,
            Kind::Stage => (100.0 + self.compute_level(hour) * (200.0 + 600.0 * size)) as i64,
            Kind::Counter => {
                let pumped_hours = (hour / 24 * PUMP_HOURS + (hour % 24).min(PUMP_HOURS)) as f64;
                let radian_hours = YEAR_HOURS * PUMP_HOURS as f64 / 24.0 / TAU;
                let seasonal_hours = 0.9 * radian_hours * (pumped_hours / radian_hours).sin();
                let hourly_tenths = (50.0 + 450.0 * size) * 600.0;
                let register_offset = i64::from(self.is_successor) * ROLLOVER_TENTHS / 3;
                ((pumped_hours - seasonal_hours) * hourly_tenths) as i64 + register_offset
            }
        }
    }

    pub fn create_curve(self, start_ms: u64) -> HourCurve {
        HourCurve {
            kind: Kind::from_site(self.site),
            start: self.compute_mantissa(start_ms / HOUR_MS),
            end: self.compute_mantissa(start_ms / HOUR_MS + 1),
        }
    }
}

impl HourCurve {
    /// Returns the value `elapsed_ms` into the hour, for a sample period of `period_ms` and random `noise`.
    pub fn compute_value(&self, elapsed_ms: u64, period_ms: u64, noise: u64) -> Decimal {
        let compute_rise = |time_ms: u64| (self.end - self.start) * time_ms as i64 / HOUR_MS as i64;
        let mantissa = self.start + compute_rise(elapsed_ms);
        let deviation = (noise & 3) as i64 - (noise >> 2 & 3) as i64;
        match self.kind {
            Kind::Rate => Decimal::new(mantissa + deviation, 2),
            Kind::Stage => Decimal::new(mantissa + deviation / 2, 2),
            // The register never decreases, and is odd, because 0 would be a blank reading.
            Kind::Counter => {
                let jitter = deviation * compute_rise(period_ms) / 256;
                let tenths = (mantissa + jitter).clamp(self.start, self.end);
                Decimal::new((tenths % ROLLOVER_TENTHS) | 1, 1)
            }
        }
    }
}
