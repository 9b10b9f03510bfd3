//! The names in a station's keys directory, which provisioning writes and the station reads.

use pastnet_protocol::CellId;

/// The file with [`pastnet_evidence::Signer::to_bytes`].
pub const SIGNER_FILE: &str = "signer";
/// The file with the registry records that the station was provisioned with.
pub const REGISTRY_FILE: &str = "registry";

/// Returns the name of the file with the secret of one slot and generation.
pub fn get_slot_file_name(cell: CellId, slot: u8, generation: u16) -> String {
    format!("slot-{}-{slot}-{generation}", cell.0)
}
