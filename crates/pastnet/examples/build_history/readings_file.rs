//! Sensors whose dated readings come from a CSV file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use pastnet_deployment::SensorSpec;
use pastnet_deployment::time::parse_time_ms;
use pastnet_evidence::Variable;
use serde::Deserialize;

use crate::device::Reading;
use crate::plan::HOUR_MS;

#[derive(Deserialize)]
struct Row {
    sensor: String,
    variable: String,
    unit: String,
    timestamp: String,
    value: String,
}

/// A sensor, which is also its own site.
pub struct DatedSeries {
    pub name: String,
    pub variable: Variable,
    readings: Vec<Reading>,
}

impl DatedSeries {
    /// Gives `sensor` the name and the variable, and the median interval as its sample period.
    pub fn describe_sensor(&self, sensor: &mut SensorSpec) {
        let pairs = self.readings.windows(2);
        let mut intervals_ms =
            Vec::from_iter(pairs.map(|it| it[1].timestamp_ms - it[0].timestamp_ms));
        intervals_ms.sort_unstable();
        sensor.sample_period_ms = *intervals_ms.get(intervals_ms.len() / 2).unwrap_or(&HOUR_MS);
        (sensor.name, sensor.site) = (self.name.clone(), self.name.clone());
        sensor.variables = [self.variable.clone()].into();
    }

    pub fn get_range(&self, range_ms: Range<u64>) -> &[Reading] {
        let find_index = |time_ms| (self.readings).partition_point(|it| it.timestamp_ms < time_ms);
        &self.readings[find_index(range_ms.start)..find_index(range_ms.end)]
    }

    fn add_row(&mut self, row: &Row, range_ms: &Range<u64>) -> Result<()> {
        let Variable { name, unit } = &self.variable;
        ensure!(
            (&row.variable, &row.unit) == (name, unit),
            "the variable is {:?} in {:?}; expected {name:?} in {unit:?}, as in the sensor's first row",
            row.variable,
            row.unit
        );
        let timestamp_ms = parse_time_ms(&row.timestamp).map_err(|cause| anyhow!(cause))?;
        let earliest_ms = (self.readings.last()).map_or(range_ms.start, |it| it.timestamp_ms + 1);
        ensure!(
            (earliest_ms..range_ms.end).contains(&timestamp_ms),
            "the timestamp is {}; expected one after the sensor's previous one, within the last --days \
             and before the present hour",
            row.timestamp
        );
        let value = (row.value.parse())
            .map_err(|_| anyhow!("the value is {:?}; expected a decimal", row.value))?;
        let index = self.readings.len() as u32;
        self.readings.push(Reading::new(index, timestamp_ms, value));
        Ok(())
    }
}

/// Reads the file at `path`, all of whose timestamps must be in `range_ms`.
pub fn load_dated_series(path: &Path, range_ms: Range<u64>) -> Result<Vec<DatedSeries>> {
    let mut reader =
        csv::Reader::from_path(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut all_series = BTreeMap::new();
    for (row, number) in reader.deserialize::<Row>().zip(1..) {
        let context = || format!("data row {number} of {} is invalid", path.display());
        let row = row.with_context(context)?;
        let series = (all_series.entry(row.sensor.clone())).or_insert_with(|| DatedSeries {
            name: row.sensor.clone(),
            variable: Variable {
                name: row.variable.clone(),
                unit: row.unit.clone(),
            },
            readings: Vec::new(),
        });
        series.add_row(&row, &range_ms).with_context(context)?;
    }
    ensure!(!all_series.is_empty(), "{} has no readings", path.display());
    Ok(all_series.into_values().collect())
}
