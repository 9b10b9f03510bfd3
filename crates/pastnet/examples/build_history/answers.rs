//! Computes the expected answers from the generated readings and the plan. It shares no code with the
//! verdict function, the rows or the totals, and reads no seal and no series record.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

use anyhow::{Context, Result};
use pastnet_evidence::{SeriesEffect, SeriesEntry};
use pastnet_protocol::Decimal;
use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;

use crate::device::{Device, Reading, Source};
use crate::plan::{DAY_MS, Plan};
use crate::seals::History;
use crate::signal::{Kind, RATING_TABLE, ROLLOVER_TENTHS};

/// Sums are integers in units of `10^-SCALE`.
const SCALE: u8 = 12;
/// The devices whose rows are held in memory at once.
const BATCH_DEVICES: usize = 256;

/// One device in one UTC day.
#[derive(Default)]
struct Day {
    reading_count: u32,
    verified_count: u32,
    first_index: Option<u32>,
    /// Of all timestamps, since the start of the day.
    time_sum_ms: u64,
    /// Of the verified readings, without annotations.
    value_sum: i128,
    volume: i128,
    covered_ms: u64,
    /// Its parts of a counter's silences across midnight, as `FROM_MS:TO_MS:VOLUME:COVERED_MS`.
    silence_parts: Vec<String>,
}

#[derive(Serialize)]
struct Row<'a> {
    site: &'a str,
    sensor: &'a str,
    day: String,
    reading_count: u32,
    verified_count: u32,
    first_index: Option<u32>,
    time_sum_ms: u64,
    value_sum: String,
    volume: String,
    covered_ms: u64,
    silence_parts: String,
}

fn scale_value(value: Decimal) -> i128 {
    let mantissa = i128::from(value.mantissa);
    match SCALE.checked_sub(value.scale) {
        Some(places) => mantissa * 10i128.pow(places.into()),
        None => mantissa / 10i128.pow((value.scale - SCALE).into()),
    }
}

fn format_scaled(number: i128) -> String {
    let (unit, sign) = (10u128.pow(SCALE.into()), if number < 0 { "-" } else { "" });
    let (whole, fraction) = (number.unsigned_abs() / unit, number.unsigned_abs() % unit);
    let text = format!("{sign}{whole}.{fraction:0width$}", width = SCALE.into());
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// Returns what the total of `device` integrates, if it has one.
fn get_kind(device: &Device<'_>) -> Option<Kind> {
    match device.source {
        Source::Signal(signal) => Some(Kind::from_site(signal.site)),
        Source::Dated(series) if series.variable.unit == "cfs" => Some(Kind::Rate),
        _ => None,
    }
}

fn get_compromise_ms(plan: &Plan, device: &Device<'_>) -> Option<u64> {
    match device.source {
        Source::Signal(signal) if !device.is_successor => plan.get_compromise_ms(signal.site),
        _ => None,
    }
}

/// Adds up the readings of one device, in order.
struct Calculator {
    kind: Option<Kind>,
    hold_ms: u64,
    compromise_ms: u64,
    /// The compromise time or the end of service.
    end_ms: u64,
    /// Ascending; only shifts overlap.
    entries: Vec<SeriesEntry>,
    /// The number of `entries` that start at or before the previous reading.
    started_count: usize,
    previous: Option<Reading>,
    days: BTreeMap<u64, Day>,
}

impl Calculator {
    fn new(plan: &Plan, device: &Device<'_>) -> Self {
        let compromise_ms = get_compromise_ms(plan, device).unwrap_or(u64::MAX);
        let (mut entries, mut end_ms) = (Vec::new(), compromise_ms);
        if let Source::Signal(signal) = device.source {
            let rounds = 0..plan.round_count;
            entries.extend(rounds.filter_map(|round| plan.create_round_entry(signal.site, round)));
            if !device.is_successor {
                end_ms = end_ms.min(device.reporting_ms.end);
            }
        }
        Self {
            kind: get_kind(device),
            hold_ms: device.period_ms * 3 / 2,
            compromise_ms,
            end_ms,
            entries,
            started_count: 0,
            previous: None,
            days: BTreeMap::new(),
        }
    }

    fn add_reading(&mut self, reading: Reading) {
        let is_verified = u64::from(reading.received_s) * 1000 + 999 < self.compromise_ms;
        let day = self.days.entry(reading.timestamp_ms / DAY_MS).or_default();
        day.reading_count += 1;
        day.first_index.get_or_insert(reading.index);
        day.time_sum_ms += reading.timestamp_ms % DAY_MS;
        if is_verified {
            day.verified_count += 1;
            day.value_sum += scale_value(reading.value);
            self.finish_previous(Some(reading));
        }
    }

    /// Adds the volume from the previous verified reading until `next`.
    fn finish_previous(&mut self, next: Option<Reading>) {
        let (Some(previous), Some(kind)) = (std::mem::replace(&mut self.previous, next), self.kind)
        else {
            return;
        };
        let start_ms = previous.timestamp_ms;
        let upcoming = self.entries[self.started_count..].iter();
        self.started_count += upcoming.take_while(|it| it.from_ms <= start_ms).count();
        let (started, upcoming) = self.entries.split_at(self.started_count);
        let current = (started.last()).filter(|it| it.to_ms.is_none_or(|to_ms| start_ms < to_ms));
        let correction = match current.map(|entry| &entry.effect) {
            Some(SeriesEffect::Exclude) => return,
            Some(SeriesEffect::Shift(amount) | SeriesEffect::Offset(amount)) => amount.mantissa,
            _ => 0,
        };
        let next_ms = next.map_or(u64::MAX, |next| next.timestamp_ms);
        let exclusion_ms = (upcoming.iter().take_while(|it| it.from_ms <= next_ms))
            .find(|entry| entry.effect == SeriesEffect::Exclude)
            .map(|entry| entry.from_ms);
        let mantissa = previous.value.mantissa + correction;
        let flow = match (kind, next) {
            (Kind::Rate, _) => Decimal::new(mantissa, previous.value.scale),
            (Kind::Stage, _) => {
                let (feet, hundredths) = (mantissa as usize / 100, mantissa % 100);
                let (low, high) = (RATING_TABLE[feet], RATING_TABLE[feet + 1]);
                Decimal::new(100 * low + (high - low) * hundredths, 4)
            }
            (Kind::Counter, Some(next)) if exclusion_ms.is_none() => {
                let tenths = (next.value.mantissa - mantissa).rem_euclid(ROLLOVER_TENTHS);
                return self.spread_volume(start_ms..next_ms, scale_value(Decimal::new(tenths, 1)));
            }
            (Kind::Counter, _) => return,
        };
        let end_ms = (next_ms.min(start_ms + self.hold_ms).min(self.end_ms))
            .min(exclusion_ms.unwrap_or(u64::MAX));
        let volume = scale_value(flow) * i128::from(end_ms - start_ms) / 1000;
        self.spread_volume(start_ms..end_ms, volume);
    }

    /// Divides `volume` evenly among the days of `range_ms`.
    fn spread_volume(&mut self, mut range_ms: Range<u64>, mut volume: i128) {
        let Range { start, end } = range_ms;
        let is_silence = end - start > self.hold_ms && volume != 0;
        while !range_ms.is_empty() {
            let (day_index, duration_ms) = (range_ms.start / DAY_MS, range_ms.end - range_ms.start);
            let part_ms = duration_ms.min((day_index + 1) * DAY_MS - range_ms.start);
            let part = match part_ms == duration_ms {
                true => volume,
                false => volume * i128::from(part_ms) / i128::from(duration_ms),
            };
            let day = self.days.entry(day_index).or_default();
            (day.volume, day.covered_ms) = (day.volume + part, day.covered_ms + part_ms);
            if is_silence && part_ms < end - start {
                (day.silence_parts)
                    .push(format!("{start}:{end}:{}:{part_ms}", format_scaled(part)));
            }
            (range_ms.start, volume) = (range_ms.start + part_ms, volume - part);
        }
    }
}

fn compute_days(plan: &Plan, device: &Device<'_>) -> BTreeMap<u64, Day> {
    let (mut calculator, mut readings) = (Calculator::new(plan, device), Vec::new());
    for hour in 0..plan.hour_count {
        device.generate_readings(hour, &mut readings);
        readings.iter().for_each(|it| calculator.add_reading(*it));
    }
    calculator.finish_previous(None);
    calculator.days
}

/// Writes `history.json` and `days.csv` to the directory `answers` of the deployment.
pub fn write_answers(history: &History<'_>) -> Result<()> {
    let (plan, registry) = (history.plan, history.registry);
    let directory = history.deployment.get_directory().join("answers");
    fs::create_dir(&directory)?;
    let mut writer = csv::Writer::from_path(directory.join("days.csv"))?;
    let mut sensors = Vec::new();
    for devices in history.devices.chunks(BATCH_DEVICES) {
        let all_days = devices
            .par_iter()
            .with_max_len(1)
            .map(|it| compute_days(plan, it));
        for (device, days) in devices.iter().zip(all_days.collect::<Vec<_>>()) {
            let sensor = (registry.get_sensor(device.id)).context("the device has no record")?;
            sensors.push(json!({
                "sensor": sensor.name,
                "site": sensor.site,
                "cell": device.id.cell().0,
                "kind": get_kind(device),
                "variable": sensor.variables[0].name,
                "sample_period_ms": device.period_ms,
                "installed_at_ms": sensor.installed_at_ms,
                "compromise_ms": get_compromise_ms(plan, device),
                "reading_count": days.values().map(|day| day.reading_count).sum::<u32>(),
            }));
            for (day_index, day) in days {
                let start = jiff::Timestamp::from_millisecond((day_index * DAY_MS) as i64)?;
                writer.serialize(Row {
                    site: &sensor.site,
                    sensor: &sensor.name,
                    day: start.strftime("%F").to_string(),
                    reading_count: day.reading_count,
                    verified_count: day.verified_count,
                    first_index: day.first_index,
                    time_sum_ms: day.time_sum_ms,
                    value_sum: format_scaled(day.value_sum),
                    volume: format_scaled(day.volume),
                    covered_ms: day.covered_ms,
                    silence_parts: day.silence_parts.join(" "),
                })?;
            }
        }
    }
    writer.flush()?;
    let live_sensors = (plan.site_count..plan.site_count + plan.live_count).map(|number| {
        let name = format!("sensor-{number}");
        let cell = registry.find_sensor(&name).map(|id| id.cell().0);
        json!({ "sensor": name, "cell": cell })
    });
    let list_members = |cell| {
        let members = registry.get_members(cell).into_iter().flatten();
        Vec::from_iter(members.filter_map(|it| Some(&registry.get_station(it.station)?.name)))
    };
    let description = json!({
        "shape": plan.shape,
        "root_fingerprint": registry.fingerprint().to_string(),
        "created_ms": plan.created_ms,
        "from_ms": plan.from_ms,
        "to_ms": plan.get_end_ms(),
        "record_count": registry.len(),
        "cells": Vec::from_iter(registry.list_cells().into_iter().map(list_members)),
        "sensors": sensors,
        "live_sensors": Vec::from_iter(live_sensors),
    });
    Ok(fs::write(
        directory.join("history.json"),
        serde_json::to_vec_pretty(&description)?,
    )?)
}
