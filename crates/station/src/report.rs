//! A station's counters and resource usage, as served on its metrics address.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use pastnet_evidence::read::Status;
pub use pastnet_transport::BackhaulCounters;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The HTTP path of the JSON form of [`StationReport`].
pub const REPORT_PATH: &str = "/report";

/// Everything that a station process measures. Counters cover the time since its start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StationReport {
    pub pid: u32,
    pub uptime_ms: u64,
    /// Returns from the wait for events.
    pub loop_iterations: u64,
    pub reader_requests: u64,
    pub process: ProcessUsage,
    pub radio: RadioCounters,
    pub backhaul: BackhaulCounters,
    /// Without `last_reading_s`.
    pub status: Status,
}

/// UDP datagrams and their payload bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RadioCounters {
    pub received_datagrams: u64,
    pub received_bytes: u64,
    pub sent_datagrams: u64,
    pub sent_bytes: u64,
    pub failed_sends: u64,
}

/// The resources of this process. Memory and descriptors are 0 on systems without `/proc`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ProcessUsage {
    /// User and system time.
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
    pub open_descriptors: u64,
    /// Synchronizations of files and directories.
    pub fsyncs: u64,
    /// The time that they took.
    pub fsync_seconds: f64,
}

impl ProcessUsage {
    /// Measures the calling process.
    pub fn measure() -> Self {
        Self {
            cpu_seconds: read_cpu_seconds(),
            resident_bytes: read_memory_bytes("VmRSS:"),
            peak_resident_bytes: read_memory_bytes("VmHWM:"),
            open_descriptors: std::fs::read_dir("/proc/self/fd").map_or(0, Iterator::count) as u64,
            fsyncs: pastnet_storage::get_os_sync_count(),
            fsync_seconds: pastnet_storage::get_os_sync_time().as_secs_f64(),
        }
    }
}

/// Returns the user and system time of the calling process.
pub fn read_cpu_seconds() -> f64 {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9
}

/// Returns a memory figure of `/proc/self/status`, or 0.
pub fn read_memory_bytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = status.lines().find_map(|line| line.strip_prefix(field));
    let kibibytes = value.and_then(|value| value.trim().strip_suffix(" kB")?.parse::<u64>().ok());
    kibibytes.unwrap_or(0) * 1024
}

impl StationReport {
    /// Fetches the report of the station with this metrics address.
    pub fn fetch(metrics_address: SocketAddr, timeout: Duration) -> Result<Self> {
        let body = crate::http_client::fetch_body(metrics_address, REPORT_PATH, timeout)?;
        serde_json::from_slice(&body)
            .with_context(|| format!("invalid report from {metrics_address}"))
    }

    /// Returns whether only an operator's confirmation of the time keeps the station from serving.
    pub fn is_awaiting_time(&self) -> bool {
        self.status.awaits_time_confirmation
            && self.status.slots.iter().all(|slot| slot.is_caught_up)
    }

    /// Returns whether every slot of the station vouches and answers readers.
    pub fn is_serving(&self) -> bool {
        self.status
            .slots
            .iter()
            .all(|slot| slot.is_caught_up && slot.is_clock_confirmed)
    }
}
