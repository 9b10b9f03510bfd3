//! The figures of a run.

use std::fmt;

use pastnet_fleet::RunReport;
use pastnet_station::report::StationReport;
use serde::Serialize;

use super::audit::Audit;
use super::cluster::{BenchCluster, Snapshot};
use super::latency::Percentiles;
use super::observer::Verification;
use super::{BenchOptions, Load, LoadOutcome};

/// The result of [`super::run_benchmark`]. Field names are the stable JSON keys.
#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    /// Every reading was acked or evicted with a custody receipt, and is verified exactly as taken.
    pub is_correct: bool,
    pub options: BenchOptions,
    pub fleet: RunReport,
    pub audit: Audit,
    /// Verified readings over the time from the start of the load to the last ack of a reading.
    pub readings_per_second: f64,
    /// Verified readings over the CPU time of all stations until the last certificate.
    pub readings_per_station_cpu_second: f64,
    /// The share of the stored readings that was sealed within that CPU time.
    pub sealed_share: f64,
    /// Of the observed sensors' readings.
    pub share_verified_within_60s: Option<f64>,
    pub verification_latency_ms: Option<Percentiles>,
    pub ack_latency_ms: Option<Percentiles>,
    /// At saturation, of the sensors that sample every 10 s.
    pub quiet_ack_latency_ms: Option<Percentiles>,
    /// Of the readings in progress at the kill, or taken in the 10 s after it.
    pub ack_latency_after_kill_ms: Option<Percentiles>,
    /// Of the same readings. Their p99 jumps to a retransmission timeout when this reaches 0.01.
    pub share_acked_later_than_250ms_after_kill: Option<f64>,
    /// UDP payload, retransmissions and closing blocks included.
    pub radio_uplink_bytes_per_reading: f64,
    pub radio_downlink_bytes_per_reading: f64,
    /// The highest peak of any station before the audit, in 10^6 bytes.
    pub max_resident_mb: f64,
    pub mean_resident_mb: f64,
    pub generator_cores: f64,
    pub provisioning_s: f64,
    pub start_s: f64,
    #[serde(flatten)]
    pub rates: SteadyRates,
}

/// Figures for the time from the end of the warm-up to the end of the load.
#[derive(Clone, Debug, Serialize)]
pub struct SteadyRates {
    pub station_cores: f64,
    pub mean_fsyncs_per_second: f64,
    pub max_fsyncs_per_second: f64,
    /// Sent by all stations, with TLS, TCP and IPv4 headers and pure acknowledgements.
    pub backhaul_bytes_per_reading: f64,
    pub backhaul_message_bytes_per_reading: f64,
    pub backhaul_packets_per_reading: f64,
    pub wakeups_per_reading: f64,
    pub dropped_peer_messages: f64,
}

impl SteadyRates {
    fn new(load: &LoadOutcome) -> Self {
        let (first, last) = (&load.warmed_up, &load.finished);
        let seconds = (last.at_ms - first.at_ms) as f64 / 1000.0;
        let reading_count = load.recorder.count_taken(first.at_ms, last.at_ms) as f64;
        let get_increase = |get_counter: fn(&StationReport) -> f64| {
            last.sum_counter(get_counter) - first.sum_counter(get_counter)
        };
        let report_pairs = first.reports.values().zip(last.reports.values());
        let max_fsyncs = report_pairs
            .map(|(first, last)| last.process.fsyncs - first.process.fsyncs)
            .max();
        Self {
            station_cores: get_increase(|report| report.process.cpu_seconds) / seconds,
            mean_fsyncs_per_second: get_increase(|report| report.process.fsyncs as f64)
                / seconds
                / last.reports.len() as f64,
            max_fsyncs_per_second: max_fsyncs.unwrap_or(0) as f64 / seconds,
            backhaul_bytes_per_reading: get_increase(|report| {
                report.backhaul.peer_wire_bytes as f64
            }) / reading_count,
            backhaul_message_bytes_per_reading: get_increase(|report| {
                report.backhaul.peer_message_bytes as f64
            }) / reading_count,
            backhaul_packets_per_reading: get_increase(|report| {
                report.backhaul.peer_segments as f64
            }) / reading_count,
            wakeups_per_reading: get_increase(|report| report.loop_iterations as f64)
                / reading_count,
            dropped_peer_messages: get_increase(|report| report.backhaul.dropped_messages as f64),
        }
    }
}

impl BenchReport {
    pub(super) fn new(
        options: &BenchOptions,
        cluster: &BenchCluster,
        load: &LoadOutcome,
        settled: &Snapshot,
        verification: &Verification,
        audit: Audit,
    ) -> Self {
        let (fleet, recorder) = (load.fleet, &load.recorder);
        let get_cpu_seconds = |report: &StationReport| report.process.cpu_seconds;
        let cpu_seconds =
            settled.sum_counter(get_cpu_seconds) - load.initial.sum_counter(get_cpu_seconds);
        let slots = settled
            .reports
            .values()
            .flat_map(|report| &report.status.slots);
        let sealed_count: u64 = slots.clone().map(|slot| slot.sealed_readings).sum();
        let certified_count: u64 = slots.map(|slot| slot.certified_readings).sum();
        let peaks_mb = settled
            .reports
            .values()
            .map(|report| report.process.peak_resident_bytes as f64 / 1e6);
        let ack_seconds = recorder.last_ack_ms.saturating_sub(recorder.start_ms) as f64 / 1000.0;
        Self {
            is_correct: fleet.taken_count > 0
                && audit.verified == fleet.taken_count
                && fleet.acked_count + fleet.evicted_count >= fleet.taken_count
                && audit.wrong == 0,
            options: options.clone(),
            fleet,
            audit,
            readings_per_second: audit.verified as f64
                / ack_seconds.max(options.duration.as_secs_f64()),
            readings_per_station_cpu_second: audit.verified as f64 / cpu_seconds,
            sealed_share: sealed_count as f64 / certified_count as f64,
            share_verified_within_60s: (verification.reading_count > 0).then(|| {
                verification.within_deadline_count as f64 / verification.reading_count as f64
            }),
            verification_latency_ms: verification.latency.compute_percentiles(),
            ack_latency_ms: recorder.ack_latency.compute_percentiles(),
            quiet_ack_latency_ms: recorder
                .quiet_ack_latency
                .compute_percentiles()
                .filter(|_| options.load == Load::Saturated),
            ack_latency_after_kill_ms: recorder
                .ack_latency_after_kill
                .compute_percentiles()
                .filter(|_| options.killed_station_count > 0),
            share_acked_later_than_250ms_after_kill: recorder
                .ack_latency_after_kill
                .compute_share_above(250)
                .filter(|_| options.killed_station_count > 0),
            radio_uplink_bytes_per_reading: fleet.frame_bytes as f64 / fleet.taken_count as f64,
            radio_downlink_bytes_per_reading: fleet.reply_bytes as f64 / fleet.taken_count as f64,
            max_resident_mb: peaks_mb.clone().fold(0.0, f64::max),
            mean_resident_mb: peaks_mb.sum::<f64>() / settled.reports.len() as f64,
            generator_cores: load.generator_cpu_seconds / load.elapsed.as_secs_f64(),
            provisioning_s: cluster.provisioning_time.as_secs_f64(),
            start_s: cluster.start_time.as_secs_f64(),
            rates: SteadyRates::new(load),
        }
    }
}

impl fmt::Display for BenchReport {
    #[rustfmt::skip]
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fleet, audit, rates, .. } = self;
        let mut write_line = |label: &str, value: String| writeln!(formatter, "{label:<36}{value}");
        write_line("Readings", format!("{} taken, {} acked, {} samples skipped, {} sensors undrained", fleet.taken_count, fleet.acked_count, fleet.skipped_count, fleet.undrained_sensor_count))?;
        write_line("Audit", format!("{} verified, {} unverified, {} lost, {} unread, {} wrong ({:.1} s)", audit.verified, audit.unverified, audit.lost, audit.unread, audit.wrong, audit.duration_s))?;
        if let (Some(share), Some(latency)) = (self.share_verified_within_60s, self.verification_latency_ms) {
            write_line("Verified within 60 s", format!("{:.3}% of {} observed", share * 100.0, latency.count))?;
        }
        for (label, percentiles) in [
            ("Verification latency, ms", self.verification_latency_ms),
            ("Ack latency, ms", self.ack_latency_ms),
            ("Ack latency of quiet sensors, ms", self.quiet_ack_latency_ms),
            ("Ack latency after the kill, ms", self.ack_latency_after_kill_ms),
        ] {
            percentiles.map_or(Ok(()), |percentiles| write_line(label, percentiles.to_string()))?;
        }
        if let Some(share) = self.share_acked_later_than_250ms_after_kill {
            write_line("Acks over 250 ms after the kill", format!("{:.2}%", share * 100.0))?;
        }
        write_line("Readings/s", format!("{:.0}", self.readings_per_second))?;
        write_line("Readings per station CPU-second", format!("{:.0} ({:.0}% sealed)", self.readings_per_station_cpu_second, self.sealed_share * 100.0))?;
        write_line("Cores", format!("{:.2} stations, {:.2} generator and reader", rates.station_cores, self.generator_cores))?;
        write_line("fsyncs/s per station", format!("{:.1} mean, {:.1} max", rates.mean_fsyncs_per_second, rates.max_fsyncs_per_second))?;
        write_line("Peak resident MB per station", format!("{:.1} mean, {:.1} max", self.mean_resident_mb, self.max_resident_mb))?;
        write_line("Radio bytes per reading", format!("{:.1} up, {:.1} down, {} retransmissions", self.radio_uplink_bytes_per_reading, self.radio_downlink_bytes_per_reading, fleet.retransmission_count))?;
        write_line("Backhaul bytes per reading", format!("{:.0} with IP headers, {:.0} of messages, {:.2} packets", rates.backhaul_bytes_per_reading, rates.backhaul_message_bytes_per_reading, rates.backhaul_packets_per_reading))?;
        write_line("Wake-ups per reading", format!("{:.2}", rates.wakeups_per_reading))?;
        write_line("Provisioning, start", format!("{:.1} s, {:.1} s", self.provisioning_s, self.start_s))
    }
}
