//! The disk space that a cell's seals take on each member.

use pastnet_evidence::Registry;
use pastnet_protocol::CellId;

const DAY_MS: f64 = 86_400_000.0;
/// Above the largest of the real series in `docs/internals/storage.md`.
const BYTES_PER_VALUE: f64 = 1.5;
/// A sensor's part of the index and its first reading, which has no predecessor to be compressed against.
const BYTES_PER_LEAF: f64 = 32.0;
/// The signatures, the directory entries and the unused part of the file's last block.
const BYTES_PER_SEAL: f64 = 8192.0;

/// Returns an upper estimate of the bytes by which the sensors in service make a member of `cell` grow in a day.
pub fn estimate_daily_disk_bytes(registry: &Registry, cell: CellId) -> f64 {
    let max_seal_count = DAY_MS / registry.parameters().seal_interval_ms as f64;
    let (mut reading_count, mut leaf_bytes) = (0.0, 0.0);
    for (id, sensor) in registry.list_cell_sensors(cell) {
        if !registry.is_sensor_retired(id) {
            let count = DAY_MS / sensor.sample_period_ms as f64;
            reading_count += count;
            leaf_bytes += count * sensor.variables.len() as f64 * BYTES_PER_VALUE
                + count.min(max_seal_count) * BYTES_PER_LEAF;
        }
    }
    leaf_bytes + max_seal_count.min(reading_count) * BYTES_PER_SEAL
}
