//! The sites of `benchmarks/season.sh`: 20 with a rate, 20 with a stage and 20 with a counter.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use pastnet_deployment::{ChangeBuilder, Deployment, DeploymentEditor, SensorSpec};
use pastnet_evidence::Variable;
use pastnet_fleet::generate_value;
use pastnet_protocol::{CellId, Decimal, SensorId};
use rayon::prelude::*;

use crate::device::{Device, Source};
use crate::plan::Plan;

const GROUP_SIZE: u32 = 20;
pub const SITE_COUNT: u32 = 3 * GROUP_SIZE;
/// The first site of each group. Its sensor is replaced in the middle of the season.
const REPLACED_SITES: [u32; 3] = [0, GROUP_SIZE, 2 * GROUP_SIZE];
/// Its register restarts at 60% of the season.
const RESET_SITE: u32 = 2 * GROUP_SIZE + 1;
/// Its register shows 0 for an hour at 30% of the season.
const DROPOUT_SITE: u32 = 2 * GROUP_SIZE + 2;
const ROLLOVER_GALLONS: i64 = 10_000_000;
const DAY_S: i64 = 86_400;

/// One device at the site with the number `site`.
#[derive(Clone, Copy)]
pub struct Gauge {
    pub site: u32,
    pub is_successor: bool,
    pub day_count: u32,
}

/// Gives `sensor` the variable of the site with the number `site`.
pub fn describe_sensor(sensor: &mut SensorSpec, site: u32) {
    let (name, unit) = match site / GROUP_SIZE {
        0 => ("discharge", ["cfs", "m3/s", "l/s"][site as usize % 3]),
        1 => ("stage", ["ft", "m"][site as usize % 2]),
        _ => {
            let modulus = ROLLOVER_GALLONS.to_string();
            sensor.attributes = [("counter rollover".to_owned(), modulus)].into();
            ("volume", "gal")
        }
    };
    let (name, unit) = (name.to_owned(), unit.to_owned());
    sensor.variables = [Variable { name, unit }].into();
}

/// Replaces the sensors of [`REPLACED_SITES`] halfway. `pastnet publish` sends that to the stations.
pub fn commit_replacements(plan: &Plan, deployment: &Deployment) -> Result<()> {
    let (coverage, key) = (deployment.load_coverage()?, deployment.load_root_key()?);
    let at_ms = plan.get_hour_start_ms(plan.hour_count / 2);
    let mut builder = ChangeBuilder::new(deployment.load_registry()?, coverage, key, at_ms);
    for (number, site) in (plan.site_count + plan.live_count..).zip(REPLACED_SITES) {
        builder.replace_sensor(SensorId::new(CellId(0), site), &format!("sensor-{number}"))?;
    }
    DeploymentEditor::open(deployment)?.commit(&builder.finish())
}

/// Writes the raw values of those of `devices` that belong to the season into `directory`.
pub fn write_raw_values(plan: &Plan, directory: &Path, devices: &[Device<'_>]) -> Result<()> {
    fs::create_dir_all(directory)?;
    devices.par_iter().try_for_each(|device| {
        let Source::Season(gauge) = device.source else {
            return Ok(());
        };
        let name = format!("site-{}.{}", gauge.site, u8::from(gauge.is_successor));
        let mut file = BufWriter::new(File::create(directory.join(name))?);
        let mut readings = Vec::new();
        for hour in 0..plan.hour_count {
            device.generate_readings(hour, &mut readings);
            for reading in &readings {
                file.write_all(&reading.timestamp_ms.to_le_bytes())?;
                file.write_all(&reading.value.mantissa.to_le_bytes())?;
            }
        }
        Ok(file.flush()?)
    })
}

impl Gauge {
    /// Each site has outages of two hours. A replaced device overlaps its successor for three.
    pub fn is_silent(self, hour: u32) -> bool {
        let replacement_hour = self.day_count * 12;
        let is_absent = match self.is_successor {
            true => hour < replacement_hour,
            false => REPLACED_SITES.contains(&self.site) && hour >= replacement_hour + 3,
        };
        is_absent || (hour + 31 * (self.site % GROUP_SIZE)) % 499 < 2
    }

    /// Returns the value of the reading `index`, which is `elapsed_s` into the season.
    pub fn generate_value(self, sensor: SensorId, index: u32, elapsed_s: i64) -> Decimal {
        let rate = generate_value(sensor, index, 0);
        match self.site / GROUP_SIZE {
            0 => rate,
            1 => self.generate_stage(elapsed_s, rate.mantissa % 7),
            _ => self.generate_register(elapsed_s),
        }
    }

    /// A flood that peaks at 6.4 ft or 2 m in the middle of the season, a daily wave, and `noise`.
    fn generate_stage(self, elapsed_s: i64, noise: i64) -> Decimal {
        let half_s = i64::from(self.day_count) * DAY_S / 2;
        let flood = 5000 - 5000 * (elapsed_s - half_s).abs() / half_s;
        let wave = (elapsed_s % DAY_S - DAY_S / 2).abs() / 100;
        let thousandths_ft = 20 * i64::from(self.site) + 200 + flood + wave;
        let stage = [thousandths_ft, thousandths_ft * 3048 / 10_000][self.site as usize % 2];
        Decimal::new(stage + noise, 3)
    }

    /// A pump that runs for 16 hours a day. Each register rolls over at 40% of the season, and
    /// shows an odd number of tenths, so that only a dropout is 0.
    fn generate_register(self, elapsed_s: i64) -> Decimal {
        const RUN_S: i64 = 16 * 3600;
        let compute_time_s = |percent: i64| i64::from(self.day_count) * DAY_S * percent / 100;
        let compute_pumped = |time_s: i64| {
            2 * i64::from(self.site - 30) * (time_s / DAY_S * RUN_S + (time_s % DAY_S).min(RUN_S))
        };
        let dropout_s = compute_time_s(30)..compute_time_s(30) + 3600;
        if self.site == DROPOUT_SITE && dropout_s.contains(&elapsed_s) {
            return Decimal::new(0, 1);
        }
        let zero_percent = match self.site {
            RESET_SITE if elapsed_s >= compute_time_s(60) => 60,
            _ if self.is_successor => 50,
            _ => 40,
        };
        let tenths = compute_pumped(elapsed_s) - compute_pumped(compute_time_s(zero_percent)) + 1;
        Decimal::new(tenths.rem_euclid(10 * ROLLOVER_GALLONS), 1)
    }
}
