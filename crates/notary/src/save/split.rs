//! Split blocks, of which each slot gets the reading and only its own witness. See `journal/half-the-bytes.md`.
//!
//! The origin keeps the whole block, and the sensor keeps it until an ack proves that `q` slots hold the
//! certificates of all that its witnesses cover.

use pastnet_evidence::SlotId;
use pastnet_protocol::{
    BlockRef, CompactHeader, Frame, FrameMode, LinkTag, MAX_WITNESS_LENGTH, Payload, ReadingRef,
    WindowLayout,
};

/// Returns true if the sensor allows the origin to split the block of `frame`.
pub fn is_split(frame: &Frame<'_>) -> bool {
    frame.is_version_3()
        && matches!(frame.mode(), FrameMode::Streamed(check) if check.allows_split())
        && CompactHeader::split(frame.as_bytes()).is_some()
}

/// Writes the split `frame` for the peer `slot` to `output`. Returns `None` if it is malformed.
pub fn write_split_frame(
    frame: &Frame<'_>,
    (layout, slot): (&WindowLayout, SlotId),
    output: &mut Vec<u8>,
) -> Option<()> {
    let (index, body) = (frame.first_index()?, frame.block_bytes());
    let witnesses = &body[body.len().checked_sub(layout.get_witness_bytes(index))?..];
    let bytes = frame.as_bytes();
    output.clear();
    output.extend(&bytes[..bytes.len() - size_of::<LinkTag>() - witnesses.len()]);
    output.extend(
        layout
            .get_witness(slot.0, index, witnesses)
            .unwrap_or_default(),
    );
    output.extend(LinkTag::default());
    Some(())
}

/// Like [`Frame::decode_blocks`], for a `frame` as `slot` gets it from the origin. A split block has the
/// witnesses of a [partial row](crate::ledger::flag::PARTIAL). Returns false if `frame` is malformed.
pub fn decode_saved_blocks(
    frame: &Frame<'_>,
    (layout, slot): (&WindowLayout, SlotId),
    mut use_block: impl FnMut(BlockRef<'_>),
) -> bool {
    if !is_split(frame) || frame.origin() == slot.0 {
        return frame.decode_blocks(layout, use_block).is_ok();
    }
    let decode_block = || {
        let (index, body) = (frame.first_index()?, frame.block_bytes());
        let is_due = layout.get_due_slots(index).contains(&slot.0);
        let length = usize::from(layout.witness_length) * usize::from(is_due);
        let (payload, witness) = body.split_at(body.len().checked_sub(length)?);
        Payload::decode(payload).ok()?;
        let mut witnesses = [0; MAX_WITNESS_LENGTH + 1];
        witnesses[..length].copy_from_slice(witness);
        use_block(BlockRef {
            reading: ReadingRef {
                index,
                timestamp_ms: frame.first_timestamp_ms()?,
                payload,
            },
            witnesses: &witnesses[..length + 1],
        });
        Some(())
    };
    layout.validate().is_ok() && frame.origin() < layout.slot_count && { decode_block }().is_some()
}
