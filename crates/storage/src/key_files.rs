//! The names in a station's keys directory, which provisioning writes and the station reads.

use pastnet_evidence::SlotId;
use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_protocol::CellId;

use crate::FileSystem;

/// Not `confirmed-time`: releases up to 0.4.0 left that file in place after they had applied it.
const CONFIRMED_TIME_FILE: &str = "time-confirmation";
const TIME_FILE_VERSION: u8 = 1;

/// The file with [`pastnet_evidence::Signer::to_bytes`].
pub const SIGNER_FILE: &str = "signer";
/// The file with the registry records that the station was provisioned with.
pub const REGISTRY_FILE: &str = "registry";
/// The start of each [`get_slot_file_name`].
pub const SLOT_FILE_PREFIX: &str = "slot-";

/// Returns the name of the file with the secret of one slot and generation.
pub fn get_slot_file_name(cell: CellId, slot: SlotId, generation: u16) -> String {
    format!("{SLOT_FILE_PREFIX}{}-{slot}-{generation}", cell.0)
}

/// Confirms `time_ms` to the station with the directory `keys`, whether it is running or about to start.
pub fn write_confirmed_time(keys: &dyn FileSystem, time_ms: u64) -> std::io::Result<()> {
    write_time_file(keys, CONFIRMED_TIME_FILE, time_ms)
}

/// Durably removes and returns the time that [`write_confirmed_time`] wrote. It is true only when
/// written, so it must not apply to a clock that returns to that time later.
pub fn take_confirmed_time(keys: &dyn FileSystem) -> std::io::Result<Option<u64>> {
    let time_ms = read_time_file(keys, CONFIRMED_TIME_FILE)?;
    if time_ms.is_some() {
        keys.remove(CONFIRMED_TIME_FILE)?;
        keys.sync_directory("")?;
    }
    Ok(time_ms)
}

/// Replaces the file `name` with the version byte, then `time_ms` as a little-endian `u64`.
pub fn write_time_file(
    directory: &dyn FileSystem,
    name: &str,
    time_ms: u64,
) -> std::io::Result<()> {
    directory.replace_file(
        name,
        &encode_versioned(TIME_FILE_VERSION, &time_ms.to_le_bytes()),
    )
}

/// Reverses [`write_time_file`]. Returns `None` if the file is absent or malformed.
pub fn read_time_file(directory: &dyn FileSystem, name: &str) -> std::io::Result<Option<u64>> {
    let bytes = directory.read_file(name)?.unwrap_or_default();
    Ok(decode_versioned(TIME_FILE_VERSION, &bytes).map(u64::from_le_bytes))
}
