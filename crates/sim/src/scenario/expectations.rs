//! Limits on yield and latency that a scenario states in addition to the promises.

use serde::{Deserialize, Serialize};

use super::Interval;
use crate::checker::{Delay, Report};
use crate::station::Traffic;

/// The `[expect]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectations {
    /// The least share of samples seen verified within 60 s, over honest sensors that hear a healthy relay.
    pub min_timely_percent: Option<f64>,
    /// The same for certificates, whether or not a reader has seen them.
    pub min_certified_percent: Option<f64>,
    /// The least share verified within two sample periods, over all honest sensors.
    pub min_two_period_percent: Option<f64>,
    /// The most readings and samples that honest sensors may lose or skip.
    pub max_lost: Option<u64>,
    /// The most samples that honest sensors may skip, for a full buffer or while they wait for keys or the time.
    pub max_skipped: Option<u64>,
    /// The most readings of honest sensors that may never verify, whatever the reason.
    pub max_unverified: Option<u64>,
    /// Over honest sensors that hear a healthy relay.
    pub max_ack_p99: Option<Interval>,
    pub max_certification_p99: Option<Interval>,
    pub max_verification_p99: Option<Interval>,
    /// The longest time from the start of a sensor's declaration to an answer with a tainted row.
    pub max_taint_delay: Option<Interval>,
    /// The bytes of the stations' responses to sweeps, per reading.
    pub max_read_bytes_per_reading: Option<f64>,
    /// The bytes between stations after the warm-up, per reading. Only the simulator measures it, so
    /// any other run misses it.
    pub max_backhaul_bytes_per_reading: Option<f64>,
    /// The least number of point queries with a complete answer.
    pub min_point_queries: Option<u64>,
    /// The largest share of point queries that the driver skips, among the skipped and the answered.
    pub max_skipped_query_percent: Option<f64>,
    /// Over the point queries that were started.
    pub max_point_query_p99: Option<Interval>,
    /// The longest time between two consecutive readings of an honest sensor.
    pub max_gap: Option<Interval>,
    /// The largest radio packet.
    pub max_packet_bytes: Option<u64>,
    /// Radio packets, and their bytes in both directions, per honest reading.
    pub max_uplinks_per_reading: Option<f64>,
    pub max_downlinks_per_reading: Option<f64>,
    pub max_radio_bytes_per_reading: Option<f64>,
    /// The least number of queries by a reader that was cut off from a quorum.
    pub min_cut_off_queries: Option<u64>,
    /// By when every honest reading taken before `at` is seen verified.
    pub backlog: Option<Deadline>,
    /// From when 99.9% of each minute's honest samples are seen verified within 60 s.
    pub timely_again: Option<Deadline>,
    /// The largest ratio of a station resource's peak in the last third of the run to that in the first.
    pub max_usage_growth: Option<f64>,
    /// Whether every honest station must have sealed and pruned its certified readings before the
    /// final queries.
    pub is_sealed: bool,
}

/// The time `within` after `at`, which counts from the start of the run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deadline {
    pub at: Interval,
    pub within: Interval,
}

impl Expectations {
    /// Describes each expectation that `report` misses.
    pub fn list_misses(&self, report: &Report) -> Vec<String> {
        let (all, healthy) = (&report.all_sensors, &report.sensors_with_healthy_relay);
        let to_float = |count: Option<u64>| count.map(|count| count as f64);
        let [uplinks, downlinks, radio_bytes] = report.get_radio_cost();
        let (queries, lost_count) = (&report.queries, all.lost + all.unread + all.skipped);
        let point_count = (queries.skipped_points + queries.answered_points).max(1);
        #[rustfmt::skip]
        let minimums = [
            ("min_timely_percent", self.min_timely_percent, healthy.to_percent(healthy.verified_within_60s + healthy.retired_within_60s)),
            ("min_certified_percent", self.min_certified_percent, healthy.to_percent(healthy.certified_within_60s)),
            ("min_two_period_percent", self.min_two_period_percent, all.to_percent(all.verified_within_two_periods)),
            ("min_cut_off_queries", to_float(self.min_cut_off_queries), queries.cut_off as f64),
            ("min_point_queries", to_float(self.min_point_queries), queries.answered_points as f64),
        ];
        #[rustfmt::skip]
        let maximums = [
            ("max_lost", to_float(self.max_lost), lost_count as f64),
            ("max_skipped", to_float(self.max_skipped), all.skipped as f64),
            ("max_unverified", to_float(self.max_unverified), (all.taken - all.verified) as f64),
            ("max_skipped_query_percent", self.max_skipped_query_percent, 100.0 * queries.skipped_points as f64 / point_count as f64),
            ("max_packet_bytes", to_float(self.max_packet_bytes), report.radio.max_packet_bytes as f64),
            ("max_uplinks_per_reading", self.max_uplinks_per_reading, uplinks),
            ("max_downlinks_per_reading", self.max_downlinks_per_reading, downlinks),
            ("max_radio_bytes_per_reading", self.max_radio_bytes_per_reading, radio_bytes),
            ("max_read_bytes_per_reading", self.max_read_bytes_per_reading, report.read_bytes_per_reading),
            ("max_backhaul_bytes_per_reading", self.max_backhaul_bytes_per_reading, report.backhaul.as_ref().map_or(f64::NAN, Traffic::get_bytes_per_reading)),
        ];
        let get_limit = |deadline: Option<Deadline>| deadline.map(|deadline| deadline.within);
        let ack_p99 = (healthy.acked > 0).then_some(report.ack_latency_with_healthy_relay.p99_ms);
        #[rustfmt::skip]
        let delays = [
            ("max_gap", self.max_gap, Some(Delay(report.max_gap_ms))),
            ("max_ack_p99", self.max_ack_p99, ack_p99),
            ("max_certification_p99", self.max_certification_p99, Some(report.certification_latency.p99_ms)),
            ("max_verification_p99", self.max_verification_p99, Some(report.verification_latency.p99_ms)),
            ("max_point_query_p99", self.max_point_query_p99, Some(report.point_query_latency.p99_ms)),
            ("max_taint_delay", self.max_taint_delay, report.taint_latency.as_ref().map(|latency| latency.max_ms)),
            ("backlog", get_limit(self.backlog), self.get_backlog_delay(report)),
            ("timely_again", get_limit(self.timely_again), self.get_recovery_delay(report)),
        ];
        let mut misses = self.list_usage_misses(report);
        let round_value = |value: f64| (value * 1e4).round() / 1e4;
        for (key, minimum, value) in minimums {
            if let Some(minimum) = minimum.filter(|minimum| value < *minimum) {
                misses.push(format!(
                    "{key}: {}, expected at least {minimum}",
                    round_value(value)
                ));
            }
        }
        for (key, maximum, value) in maximums {
            if maximum.is_some() && value.is_nan() {
                misses.push(format!(
                    "{key}: not measured, expected a run with --simulate"
                ));
            } else if let Some(maximum) = maximum.filter(|maximum| value > *maximum) {
                misses.push(format!(
                    "{key}: {}, expected at most {maximum}",
                    round_value(value)
                ));
            }
        }
        for (key, limit, delay) in delays {
            let (limit, delay) = (
                limit.map(|limit| Delay(limit.ms)),
                delay.unwrap_or(Delay::NEVER),
            );
            if let Some(limit) = limit.filter(|limit| delay > *limit) {
                misses.push(format!("{key}: {delay}, expected at most {limit}"));
            }
        }
        misses
    }

    fn list_usage_misses(&self, report: &Report) -> Vec<String> {
        let Some(maximum) = self.max_usage_growth else {
            return Vec::new();
        };
        let [first, .., last] = &report.peak_usage[..] else {
            let sample_count = report.peak_usage.len();
            return vec![format!(
                "max_usage_growth: {sample_count} usage samples, expected at least 2"
            )];
        };
        [
            ("resident_bytes", first.resident_bytes, last.resident_bytes),
            ("open_descriptors", first.open_descriptors, last.open_descriptors),
            ("unsealed_readings", first.unsealed_readings, last.unsealed_readings),
            ("log_bytes", first.log_bytes, last.log_bytes),
        ]
        .into_iter()
        .filter(|(_, before, after)| *after as f64 > *before as f64 * maximum)
        .map(|(name, before, after)| {
            format!("max_usage_growth: {name} grew from {before} to {after}, expected a factor of at most {maximum}")
        })
        .collect()
    }

    /// Returns how long after `backlog.at` the backlog was seen, if `backlog` is set.
    pub fn get_backlog_delay(&self, report: &Report) -> Option<Delay> {
        let at_ms = report.started_ms + self.backlog?.at.ms;
        Some(report.timeliness.get_backlog_delay(at_ms))
    }

    /// Returns how long after `timely_again.at` new readings were timely, if `timely_again` is set.
    pub fn get_recovery_delay(&self, report: &Report) -> Option<Delay> {
        let at_ms = report.started_ms + self.timely_again?.at.ms;
        Some(report.timeliness.get_recovery_delay(at_ms))
    }
}
