//! The Prometheus text exposition of a [`StationReport`]. All label values are numbers.

use pastnet_notary::{PeerStatus, SlotStatus};
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};

use crate::report::StationReport;

/// A name, a help text and an accessor. Names that end in `_total` are counters.
type Metric<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

fn convert_count(count: impl Into<u64>) -> Option<f64> {
    Some(count.into() as f64)
}

fn convert_milliseconds(milliseconds: Option<u64>) -> Option<f64> {
    Some(milliseconds? as f64 / 1000.0)
}

#[rustfmt::skip]
const STATION_METRICS: &[Metric<StationReport>] = &[
    ("process_cpu_seconds_total", "User and system CPU time.", |report| Some(report.process.cpu_seconds)),
    ("process_resident_memory_bytes", "Resident memory.", |report| convert_count(report.process.resident_bytes)),
    ("process_open_fds", "Open file descriptors.", |report| convert_count(report.process.open_descriptors)),
    ("pastnet_uptime_seconds", "Time since the start.", |report| convert_milliseconds(Some(report.uptime_ms))),
    ("pastnet_key_period", "Unix hour of the signing key.", |report| convert_count(report.status.key_period)),
    ("pastnet_disk_available_bytes", "Free space for the data directory.", |report| convert_count(report.status.disk_available_bytes?)),
    ("pastnet_fsyncs_total", "File and directory synchronizations.", |report| convert_count(report.process.fsyncs)),
    ("pastnet_fsync_seconds_total", "Time in synchronizations.", |report| Some(report.process.fsync_seconds)),
    ("pastnet_loop_iterations_total", "Event loop iterations.", |report| convert_count(report.loop_iterations)),
    ("pastnet_radio_received_datagrams_total", "Datagrams received.", |report| convert_count(report.radio.received_datagrams)),
    ("pastnet_radio_received_bytes_total", "Datagram payload received.", |report| convert_count(report.radio.received_bytes)),
    ("pastnet_radio_sent_datagrams_total", "Datagrams sent.", |report| convert_count(report.radio.sent_datagrams)),
    ("pastnet_radio_sent_bytes_total", "Datagram payload sent.", |report| convert_count(report.radio.sent_bytes)),
    ("pastnet_radio_failed_sends_total", "Datagrams that the socket refused.", |report| convert_count(report.radio.failed_sends)),
    ("pastnet_lora_ignored_packets_total", "Packets of a forwarder that are damaged, foreign or not 125 kHz LoRa.", |report| convert_count(report.status.relay.lora.ignored_packets)),
    ("pastnet_lora_refused_replies_total", "Replies that no concentrator could transmit.", |report| convert_count(report.status.relay.lora.refused_replies)),
    ("pastnet_lora_power_warnings_total", "Replies that a concentrator sent at another power.", |report| convert_count(report.status.relay.lora.power_warnings)),
    ("pastnet_lora_problem", "1 if the last reply was refused or sent at another power.", |report| convert_count(report.status.relay.lora.problem.is_some())),
    ("pastnet_backhaul_sent_bytes_total", "Bytes sent to peers, with IP headers.", |report| convert_count(report.backhaul.peer_wire_bytes)),
    ("pastnet_backhaul_sent_segments_total", "TCP segments sent to peers.", |report| convert_count(report.backhaul.peer_segments)),
    ("pastnet_backhaul_message_bytes_total", "Message bytes for peers.", |report| convert_count(report.backhaul.peer_message_bytes)),
    ("pastnet_backhaul_dropped_messages_total", "Messages refused by a full queue.", |report| convert_count(report.backhaul.dropped_messages)),
    ("pastnet_backhaul_failed_dials_total", "Failed connection attempts.", |report| convert_count(report.backhaul.failed_dials)),
    ("pastnet_backhaul_connections", "Connected peers.", |report| convert_count(report.backhaul.peer_connections)),
    ("pastnet_backhaul_queued_bytes", "Bytes in connection queues.", |report| convert_count(report.backhaul.queued_bytes)),
    ("pastnet_reader_connections", "Connected readers.", |report| convert_count(report.backhaul.reader_connections)),
    ("pastnet_reader_requests_total", "Reader requests.", |report| convert_count(report.reader_requests)),
    ("pastnet_reader_sent_bytes_total", "Bytes sent to readers, with IP headers.", |report| convert_count(report.backhaul.reader_wire_bytes)),
    ("pastnet_time_unconfirmed", "1 while the clock awaits `pastnet confirm-time`.", |report| convert_count(report.status.awaits_time_confirmation)),
    ("pastnet_relay_forwarded_frames_total", "Frames forwarded to an origin.", |report| convert_count(report.status.relay.forwarded_frames)),
    ("pastnet_relay_invalid_frames_total", "Malformed or rejected frames.", |report| convert_count(report.status.relay.invalid_frames)),
    ("pastnet_relay_dropped_frames_total", "Frames dropped at a limit.", |report| convert_count(report.status.relay.dropped_frames)),
    ("pastnet_relay_timed_out_frames_total", "Frames without a reply.", |report| convert_count(report.status.relay.timed_out_frames)),
    ("pastnet_relay_spooled_frames", "Frames in the spool.", |report| convert_count(report.status.relay.spooled_frames)),
    ("pastnet_relay_spool_bytes", "Size of the spool on disk.", |report| convert_count(report.status.relay.spool_bytes)),
    ("pastnet_relay_spool_capacity_bytes", "The spool's share of the disk.", |report| convert_count(report.status.relay.spool_capacity_bytes?)),
    ("pastnet_relay_spool_remaining_seconds", "Further outage for which the spool takes all frames.", |report| Some(report.status.relay.spool_hours? * 3600.0)),
];

#[rustfmt::skip]
const SLOT_METRICS: &[Metric<SlotStatus>] = &[
    ("pastnet_slot_caught_up", "1 if the notary has caught up.", |slot| convert_count(slot.is_caught_up)),
    ("pastnet_slot_disk_intact", "0 if the disk is stale, empty or damaged.", |slot| convert_count(slot.is_disk_intact)),
    ("pastnet_slot_clock_confirmed", "1 if a quorum's clocks agree.", |slot| convert_count(slot.is_clock_confirmed)),
    ("pastnet_slot_link_saturated", "1 if messages to all peers queue for over 1 s.", |slot| convert_count(slot.is_link_saturated)),
    ("pastnet_slot_stored_blocks_total", "Blocks stored.", |slot| convert_count(slot.stored_blocks)),
    ("pastnet_slot_refused_frames_total", "Frames that got no share.", |slot| convert_count(slot.refused_frames)),
    ("pastnet_slot_acked_frames_total", "Frames acknowledged as origin.", |slot| convert_count(slot.acked_frames)),
    ("pastnet_slot_vouched_readings_total", "Readings vouched for.", |slot| convert_count(slot.vouched_readings)),
    ("pastnet_slot_certified_readings_total", "Readings certified.", |slot| convert_count(slot.certified_readings)),
    ("pastnet_slot_sealed_readings_total", "Readings sealed.", |slot| convert_count(slot.sealed_readings)),
    ("pastnet_slot_repaired_blocks_total", "Blocks pulled from peers.", |slot| convert_count(slot.repaired_blocks)),
    ("pastnet_slot_skipped_samples_total", "Samples that sensors skipped.", |slot| convert_count(slot.skipped_samples)),
    ("pastnet_slot_commits_total", "Log commits.", |slot| convert_count(slot.commits)),
    ("pastnet_slot_unsealed_readings", "Readings held in memory.", |slot| convert_count(slot.unsealed_readings)),
    ("pastnet_slot_uncertified_readings", "Readings without a certificate.", |slot| convert_count(slot.uncertified_readings)),
    ("pastnet_slot_oldest_uncertified_timestamp_seconds", "Earliest reading without a certificate.", |slot| convert_milliseconds(slot.oldest_uncertified_ms)),
    ("pastnet_slot_last_seal_timestamp_seconds", "When a seal was last stored.", |slot| convert_milliseconds(slot.last_seal_ms)),
    ("pastnet_slot_damaged_segments", "Corrupt segments that await repair.", |slot| convert_count(slot.damaged_segments)),
    ("pastnet_slot_unreviewed_sensors", "Sensors that the cell has declared and no operator has reviewed.", |slot| convert_count(slot.unreviewed_sensors)),
    ("pastnet_slot_log_bytes", "Size of the write-ahead log.", |slot| convert_count(slot.log_bytes)),
];

#[rustfmt::skip]
const PEER_METRICS: &[Metric<PeerStatus>] = &[
    ("pastnet_peer_silence_seconds", "Time since the peer's last heartbeat.", |peer| convert_milliseconds(peer.silence_ms)),
    ("pastnet_peer_round_trip_seconds", "The latest round trip of a heartbeat.", |peer| convert_milliseconds(peer.round_trip_ms)),
    ("pastnet_peer_clock_offset_seconds", "The peer's clock minus this station's.", |peer| Some(peer.clock_offset_ms? as f64 / 1000.0)),
    ("pastnet_peer_invalid_messages_total", "Malformed or badly signed messages.", |peer| convert_count(peer.invalid_messages)),
    ("pastnet_peer_false_testimony", "1 if the peer has signed an impossible receive time.", |peer| convert_count(peer.false_testimony.is_some())),
    ("pastnet_peer_unsupported_candidates", "Candidates without a witness.", |peer| convert_count(peer.unsupported_candidates)),
];

/// Returns the exposition in text format 0.0.4.
pub(crate) fn encode_metrics(report: &StationReport) -> String {
    let (mut slots, mut peers) = (Vec::new(), Vec::new());
    for slot in &report.status.slots {
        slots.push(([slot.cell.to_string()], slot));
        let get_labels = |peer: &PeerStatus| [slot.cell.to_string(), peer.station.to_string()];
        peers.extend(slot.peers.iter().map(|peer| (get_labels(peer), peer)));
    }
    let registry = Registry::new();
    register_metrics(&registry, STATION_METRICS, [], &[([], report)])
        .and_then(|()| register_metrics(&registry, SLOT_METRICS, ["cell"], &slots))
        .and_then(|()| register_metrics(&registry, PEER_METRICS, ["cell", "peer"], &peers))
        .and_then(|()| TextEncoder.encode_to_string(&registry.gather()))
        .expect("the metrics have valid and distinct names")
}

/// Registers `metrics` with a sample for each of `sources`, which have a value for each of `label_names`.
fn register_metrics<T, const N: usize>(
    registry: &Registry,
    metrics: &[Metric<T>],
    label_names: [&str; N],
    sources: &[([String; N], &T)],
) -> prometheus::Result<()> {
    for &(name, help, get_value) in metrics {
        let samples =
            (sources.iter()).filter_map(|(labels, source)| Some((labels, get_value(source)?)));
        if name.ends_with("_total") {
            let counters = CounterVec::new(Opts::new(name, help), &label_names)?;
            samples.for_each(|(labels, value)| counters.with_label_values(labels).inc_by(value));
            registry.register(Box::new(counters))?;
        } else {
            let gauges = GaugeVec::new(Opts::new(name, help), &label_names)?;
            samples.for_each(|(labels, value)| gauges.with_label_values(labels).set(value));
            registry.register(Box::new(gauges))?;
        }
    }
    Ok(())
}
