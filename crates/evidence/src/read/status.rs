//! Health figures and counters that a station reports about itself. Only `false_testimony` is evidence.

use serde::{Deserialize, Serialize};

/// A member with a longer round trip is reported as slow. A satellite link takes 1.2 s.
pub const SLOW_ROUND_TRIP_MS: u64 = 2000;

/// The state of one station.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// The version of the station's program; empty before it reported one.
    pub release: String,
    /// The station's wall clock, in Unix milliseconds.
    pub wall_ms: u64,
    /// The key period (Unix hour) of the current signing key.
    pub key_period: u32,
    /// True while the station acks and signs nothing, because its clock is over 7 days after its last
    /// key period or before it, and neither an operator nor `k + 1` peers have confirmed that.
    pub awaits_time_confirmation: bool,
    /// True while the station acks nothing for lack of space.
    pub is_disk_full: bool,
    /// The space that the data directory can take until then, if it is known.
    pub disk_available_bytes: Option<u64>,
    /// True once the station holds its own revocation, and has erased its slot secrets.
    pub has_erased_secrets: bool,
    pub relay: RelayStatus,
    pub slots: Vec<SlotStatus>,
}

/// Relay counters since the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RelayStatus {
    pub forwarded_frames: u64,
    /// Frames that were malformed, named an unknown cell, or were rejected by their origin.
    pub invalid_frames: u64,
    /// Frames dropped because too many were awaiting a reply, or because the spool was full.
    pub dropped_frames: u64,
    pub timed_out_frames: u64,
    /// Frames in the spool now.
    pub spooled_frames: u64,
    /// The size of the spool on disk.
    pub spool_bytes: u64,
    /// The spool's share of the disk, if the free space is known.
    pub spool_capacity_bytes: Option<u64>,
    /// The further hours of an outage for which the spool would take all frames that the radio has
    /// lately heard. `None` without such frames.
    pub spool_hours: Option<f64>,
    pub lora: LoraStatus,
}

/// What the station's packet forwarders have reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LoraStatus {
    pub ignored_packets: u64,
    pub refused_replies: u64,
    pub power_warnings: u64,
    /// That of the last reply, if it was recent. The station's log has the cause.
    pub problem: Option<LoraProblem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoraProblem {
    CannotAnswer,
    PowerChanged,
}

/// The state of one notary slot. Counters cover the time since the slot was opened.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SlotStatus {
    pub cell: u16,
    pub slot: u8,
    /// False until the notary may vouch, sign and answer readers.
    pub is_caught_up: bool,
    /// False while the disk is known to be stale, empty or damaged.
    pub is_disk_intact: bool,
    /// The Unix millisecond before which the disk still lacks seals after a refill, or 0.
    pub horizon_ms: u64,
    /// True while a quorum's clocks agree with this station's.
    pub is_clock_confirmed: bool,
    /// True if round trips prove that most peers' clocks differ from this station's.
    pub is_clock_refuted: bool,
    /// True if the round trips to all peers have grown by over a second.
    pub is_link_saturated: bool,
    pub stored_blocks: u64,
    pub refused_frames: u64,
    pub acked_frames: u64,
    pub vouched_readings: u64,
    pub certified_readings: u64,
    pub sealed_readings: u64,
    pub repaired_blocks: u64,
    pub fetched_testimonies: u64,
    /// Samples that sensors reported as skipped, in readings that this notary vouched for.
    pub skipped_samples: u64,
    pub commits: u64,
    /// Readings held in memory now.
    pub unsealed_readings: u64,
    /// Of those, the readings that have no certificate.
    pub uncertified_readings: u64,
    /// Of those, the sealed readings whose earlier certificate would change their verdict. They are
    /// The earliest timestamp of a reading without a certificate.
    pub oldest_uncertified_ms: Option<u64>,
    /// When this notary last stored a sealed segment, in Unix milliseconds.
    pub last_seal_ms: Option<u64>,
    /// Segments found corrupt that no peer has replaced yet.
    pub damaged_segments: u64,
    pub log_bytes: u64,
    /// Sensors that the cell has declared by itself, and that no operator has declared or cleared.
    pub unreviewed_sensors: u64,
    /// At a successor, the sensors heard in the last ten minutes that have sent it no valid witness.
    pub sensors_awaiting_rekey: u64,
    /// The numbers of the sensors that have sent readings far faster than their sample period in the last day.
    pub off_schedule_sensors: Vec<u32>,
    pub peers: Vec<PeerStatus>,
    /// For each sensor of the cell, by number: the Unix second of its latest vouched or certified
    /// reading, or 0.
    pub last_reading_s: Vec<u32>,
}

/// What a notary has observed of another slot of its cell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PeerStatus {
    pub station: u16,
    /// The time since the last heartbeat, if there was one.
    pub silence_ms: Option<u64>,
    /// The shorter of the last two round trips of a heartbeat.
    pub round_trip_ms: Option<u64>,
    /// The peer's clock minus this station's, as far as round trips prove it.
    pub clock_offset_ms: Option<i64>,
    /// Messages from the peer that were malformed or carried an invalid signature.
    pub invalid_messages: u64,
    /// Candidates from the peer that no witness or testimony supports yet.
    pub unsupported_candidates: u64,
    /// The numbers of the sensors of which the peer, as origin, forwarded unsealed blocks that are
    /// refuted or fail their witness.
    pub refuted_sensors: Vec<u32>,
    /// Testimony of the peer, for [`crate::Excerpt::find_false_signer`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub false_testimony: Option<crate::Excerpt>,
}
