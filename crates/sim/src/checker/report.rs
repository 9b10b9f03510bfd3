//! The result of a check: violations, yield and latency.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::latency::{Delay, Percentiles, Timeliness, VERIFICATION_DEADLINE};
use super::sensor_log::SensorLog;
use crate::history::{RadioTraffic, Rule, Setup, Usage};
use crate::station::Traffic;

/// The number of violations of each rule that a report describes; the rest are only counted.
const MAX_EXAMPLES_PER_RULE: u64 = 5;

/// One broken rule.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub rule: Rule,
    pub detail: String,
    pub at_ms: u64,
}

#[derive(Default)]
pub(super) struct Violations {
    pub counts: BTreeMap<Rule, u64>,
    examples: Vec<Violation>,
}

impl Violations {
    pub fn add(&mut self, rule: Rule, at_ms: u64, describe: impl FnOnce() -> String) {
        let count = self.counts.entry(rule).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_RULE {
            self.examples.push(Violation {
                rule,
                detail: describe(),
                at_ms,
            });
        }
    }
}

/// Counts of queries, one per sensor asked for, and of their rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct QueryCounts {
    pub total: u64,
    pub incomplete: u64,
    pub cut_off: u64,
    pub rows: u64,
    /// Point queries with a complete answer.
    pub answered_points: u64,
    /// Point queries that the driver omitted, because too many were open.
    pub skipped_points: u64,
    /// The bytes of the stations' responses to sweeps.
    pub sweep_bytes: u64,
}

/// What became of the readings of a set of sensors.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Yield {
    pub sensors: u64,
    pub taken: u64,
    pub acked: u64,
    pub verified: u64,
    /// Readings that had a certificate at most 60 s after they were taken. Without `certified` events,
    /// only a query shows that.
    pub certified_within_60s: u64,
    /// Readings that a sweep reported verified at most 60 s after they were taken.
    pub verified_within_60s: u64,
    /// The same within two sample periods, taken as the shortest interval between two readings.
    pub verified_within_two_periods: u64,
    /// Readings that never verified, and that a sweep reported `retired` at most 60 s after they were
    /// taken. [`Rule::Soundness`] requires an end of service that covers each.
    pub retired_within_60s: u64,
    /// Readings that a final query with a quorum did not return.
    pub lost: u64,
    /// Readings that no final query returned, for lack of a quorum. They may still be stored.
    pub unread: u64,
    /// Samples not taken because the sensor's buffer was full.
    pub skipped: u64,
}

impl Yield {
    /// Returns `count` as a percentage of the taken and the skipped samples, or 0 without samples.
    pub fn to_percent(&self, count: u64) -> f64 {
        100.0 * count as f64 / (self.taken + self.skipped).max(1) as f64
    }

    fn add_sensor(&mut self, log: &SensorLog) {
        self.sensors += 1;
        self.skipped += log.skipped_ms.len() as u64;
        let period_ms = log.list_gaps_ms().min().unwrap_or(0);
        for taken in &log.taken {
            let seen_delay = Delay::between(taken.taken_ms, taken.seen_ms);
            self.taken += 1;
            self.acked += u64::from(taken.acked_ms.is_some());
            self.verified += u64::from(taken.is_verified);
            self.certified_within_60s +=
                u64::from(log.get_certification_delay(taken) <= VERIFICATION_DEADLINE);
            self.verified_within_60s += u64::from(seen_delay <= VERIFICATION_DEADLINE);
            self.verified_within_two_periods += u64::from(seen_delay <= Delay(2 * period_ms));
            let retired_delay = Delay::between(taken.taken_ms, taken.seen_retired_ms);
            self.retired_within_60s +=
                u64::from(!taken.is_verified && retired_delay <= VERIFICATION_DEADLINE);
            self.lost += u64::from(!taken.is_stored && log.is_final_query_complete);
            self.unread += u64::from(!taken.is_stored && !log.is_final_query_complete);
        }
    }
}

/// The result of checking a history.
///
/// Yield and latency cover honest sensors: those that were neither stolen nor declared.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub started_ms: u64,
    pub duration_ms: u64,
    pub violation_counts: BTreeMap<Rule, u64>,
    /// The first violations of each rule.
    pub violations: Vec<Violation>,
    pub all_sensors: Yield,
    pub sensors_with_healthy_relay: Yield,
    /// From the first frame that asks for a reading's ack, or its taking if that is unsent, to the ack.
    pub ack_latency: Percentiles,
    pub ack_latency_with_healthy_relay: Percentiles,
    /// From a sample to its certificate. Skipped samples and uncertified readings count as infinite.
    pub certification_latency: Percentiles,
    /// Likewise to the end of the first sweep that reported it verified.
    pub verification_latency: Percentiles,
    /// From the start of a sensor's first declaration to a tainted row; `None` without declarations.
    pub taint_latency: Option<Percentiles>,
    /// The bytes of the responses to sweeps per reading of any sensor.
    pub read_bytes_per_reading: f64,
    /// The longest time between the timestamps of two consecutive readings of a sensor.
    pub max_gap_ms: u64,
    pub radio: RadioTraffic,
    /// Only the simulator measures it.
    #[serde(skip)]
    pub backhaul: Option<Traffic>,
    pub forged_count: u64,
    /// Forged readings that verified legitimately: after the theft and before its declaration.
    pub forged_verified_count: u64,
    pub queries: QueryCounts,
    /// Over the point queries that were started; one that failed counts as never.
    pub point_query_latency: Percentiles,
    /// The peak resource use of one station in each third of the run. A simulation samples it
    /// only for `max_usage_growth`, and has no memory or descriptors.
    pub peak_usage: Vec<Usage>,
    #[serde(skip)]
    pub timeliness: Timeliness,
}

impl Report {
    pub(super) fn new<'a>(
        setup: &Setup,
        end_ms: u64,
        logs: impl Iterator<Item = &'a SensorLog>,
        violations: Violations,
        queries: QueryCounts,
        usage: &[Usage],
        radio: RadioTraffic,
    ) -> Self {
        let mut report = Self {
            started_ms: setup.at_ms,
            duration_ms: end_ms.saturating_sub(setup.at_ms),
            violation_counts: violations.counts,
            violations: violations.examples,
            all_sensors: Yield::default(),
            sensors_with_healthy_relay: Yield::default(),
            ack_latency: Percentiles::default(),
            ack_latency_with_healthy_relay: Percentiles::default(),
            certification_latency: Percentiles::default(),
            verification_latency: Percentiles::default(),
            taint_latency: None,
            read_bytes_per_reading: 0.0,
            max_gap_ms: 0,
            radio,
            backhaul: None,
            forged_count: 0,
            forged_verified_count: 0,
            queries,
            point_query_latency: Percentiles::default(),
            peak_usage: usage
                .chunks(usage.len().div_ceil(3).max(1))
                .map(find_peak_usage)
                .collect(),
            timeliness: Timeliness::default(),
        };
        let [
            mut ack_delays,
            mut healthy_ack_delays,
            mut certification_delays,
            mut verification_delays,
            mut taint_delays,
        ] = [const { Vec::new() }; 5];
        let mut reading_count = 0;
        for log in logs {
            reading_count += log.taken.len();
            taint_delays.extend(log.get_taint_delay());
            report.forged_count += log.forged.len() as u64;
            report.forged_verified_count += log
                .forged
                .keys()
                .filter_map(|key| log.get_first_verified_ms(*key))
                .count() as u64;
            if log.theft.is_some() || log.is_declared {
                continue;
            }
            report.all_sensors.add_sensor(log);
            report.max_gap_ms = log.list_gaps_ms().fold(report.max_gap_ms, u64::max);
            if log.facts.has_healthy_relay {
                report.sensors_with_healthy_relay.add_sensor(log);
            }
            for &skipped_ms in &log.skipped_ms {
                report.timeliness.add_sample(skipped_ms, None);
                if skipped_ms >= setup.warm_up_end_ms {
                    certification_delays.push(Delay::NEVER);
                    verification_delays.push(Delay::NEVER);
                }
            }
            for taken in &log.taken {
                (report.timeliness).add_sample(taken.taken_ms, Some(taken.seen_ms));
                if taken.taken_ms < setup.warm_up_end_ms {
                    continue;
                }
                let requested_ms = taken.requested_ms.max(taken.taken_ms);
                let ack_delay = (taken.acked_ms).map(|at_ms| Delay::between(requested_ms, at_ms));
                ack_delays.extend(ack_delay);
                healthy_ack_delays.extend(ack_delay.filter(|_| log.facts.has_healthy_relay));
                certification_delays.push(log.get_certification_delay(taken));
                verification_delays.push(Delay::between(taken.taken_ms, taken.seen_ms));
            }
        }
        report.ack_latency = Percentiles::from_samples(ack_delays);
        report.ack_latency_with_healthy_relay = Percentiles::from_samples(healthy_ack_delays);
        report.certification_latency = Percentiles::from_samples(certification_delays);
        report.verification_latency = Percentiles::from_samples(verification_delays);
        report.taint_latency =
            (!taint_delays.is_empty()).then(|| Percentiles::from_samples(taint_delays));
        report.read_bytes_per_reading =
            report.queries.sweep_bytes as f64 / reading_count.max(1) as f64;
        report
    }
}

fn find_peak_usage(samples: &[Usage]) -> Usage {
    samples.iter().fold(Usage::default(), |peak, sample| Usage {
        resident_bytes: peak.resident_bytes.max(sample.resident_bytes),
        open_descriptors: peak.open_descriptors.max(sample.open_descriptors),
        unsealed_readings: peak.unsealed_readings.max(sample.unsealed_readings),
        log_bytes: peak.log_bytes.max(sample.log_bytes),
        at_ms: sample.at_ms,
    })
}

impl fmt::Display for Yield {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            sensors,
            taken,
            acked,
            verified,
            lost,
            unread,
            skipped,
            ..
        } = self;
        write!(
            formatter,
            "{:.4}% seen and {:.4}% certified within 60 s; {sensors} sensors, {taken} taken, {acked} acked, {verified} verified, {lost} lost, {unread} unread, {skipped} skipped",
            self.to_percent(self.verified_within_60s),
            self.to_percent(self.certified_within_60s)
        )
    }
}

impl Report {
    /// Returns the uplinks, the downlinks and the radio bytes per honest reading.
    pub fn get_radio_cost(&self) -> [f64; 3] {
        [
            self.radio.uplink_count,
            self.radio.downlink_count,
            self.radio.bytes,
        ]
        .map(|total| total as f64 / self.all_sensors.taken.max(1) as f64)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let QueryCounts {
            total,
            incomplete,
            cut_off,
            rows,
            answered_points,
            skipped_points,
            ..
        } = self.queries;
        writeln!(
            formatter,
            "duration              {:.1} s",
            self.duration_ms as f64 / 1000.0
        )?;
        writeln!(formatter, "honest sensors        {}", self.all_sensors)?;
        writeln!(
            formatter,
            "with a healthy relay  {}",
            self.sensors_with_healthy_relay
        )?;
        writeln!(formatter, "ack latency           {}", self.ack_latency)?;
        writeln!(
            formatter,
            "with a healthy relay  {}",
            self.ack_latency_with_healthy_relay
        )?;
        writeln!(
            formatter,
            "certified after       {}",
            self.certification_latency
        )?;
        writeln!(
            formatter,
            "seen after            {}",
            self.verification_latency
        )?;
        if let Some(latency) = &self.taint_latency {
            writeln!(formatter, "taint seen after      {latency}")?;
        }
        let [uplinks, downlinks, bytes] = self.get_radio_cost();
        writeln!(
            formatter,
            "radio per reading     {uplinks:.3} uplinks, {downlinks:.3} downlinks, {bytes:.1} B; largest packet {} B, longest gap {} s; {:.3}% verified within two periods",
            self.radio.max_packet_bytes,
            self.max_gap_ms / 1000,
            (self.all_sensors).to_percent(self.all_sensors.verified_within_two_periods)
        )?;
        if let Some(traffic) = &self.backhaul {
            writeln!(formatter, "backhaul per reading  {traffic}")?;
        }
        writeln!(
            formatter,
            "forged readings       {} sent, {} verified between a theft and its declaration",
            self.forged_count, self.forged_verified_count
        )?;
        writeln!(
            formatter,
            "queries               {total}, {incomplete} without a quorum, {cut_off} cut off; {rows} rows; {answered_points} point queries answered (p99 {}), {skipped_points} skipped; sweeps read {:.1} B per reading",
            self.point_query_latency.p99_ms, self.read_bytes_per_reading
        )?;
        for usage in &self.peak_usage {
            writeln!(
                formatter,
                "station peak to {:>4} s {:.1} MB resident, {} descriptors, {} unsealed readings, {:.1} MB of log",
                usage.at_ms.saturating_sub(self.started_ms) / 1000,
                usage.resident_bytes as f64 / 1e6,
                usage.open_descriptors,
                usage.unsealed_readings,
                usage.log_bytes as f64 / 1e6
            )?;
        }
        write!(
            formatter,
            "violations            {}",
            self.violation_counts.values().sum::<u64>()
        )?;
        for (rule, count) in &self.violation_counts {
            write!(formatter, "\n  {rule:?}: {count}")?;
            for violation in self
                .violations
                .iter()
                .filter(|violation| violation.rule == *rule)
            {
                let offset_s = violation.at_ms.saturating_sub(self.started_ms) as f64 / 1000.0;
                write!(formatter, "\n    at {offset_s:.3} s: {}", violation.detail)?;
            }
        }
        Ok(())
    }
}
