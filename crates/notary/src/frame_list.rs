//! A relay's packed list of frames for an origin, in which a compact header is a difference from the previous one.
//!
//! An item is a frame, or a short form whose first two bits are 0, which no frame's are: 14 bits
//! big-endian of `has_tick_step << 13 | sensor number`, the tick step if there is one and the index
//! step as zigzag varints, and the rest of the frame. Its kind, origin, cell and key epoch are those of
//! the previous compact frame.

use pastnet_evidence::push_varint;
use pastnet_protocol::CompactHeader;
use pastnet_protocol::bytes::{ByteReader, decode_zigzag, encode_zigzag};

use crate::packed::{iterate_items, push_item};

/// The most frames in one list.
pub const MAX_LIST_FRAMES: usize = 4096;
const TICK_STEP_FLAG: u16 = 1 << 13;

/// Shortens the packed list `frames`, whose items are valid frames.
pub fn compress_frames(frames: &[u8]) -> Vec<u8> {
    let (mut list, mut item) = (Vec::with_capacity(frames.len()), Vec::new());
    let mut reference: Option<CompactHeader> = None;
    for frame in iterate_items(frames) {
        let Some((header, rest)) = CompactHeader::split(frame) else {
            push_item(&mut list, frame);
            continue;
        };
        let get_common =
            |header: &CompactHeader| (header.first_byte, header.cell, header.key_epoch);
        let Some(previous) = (reference.replace(header))
            .filter(|previous| get_common(previous) == get_common(&header))
        else {
            push_item(&mut list, frame);
            continue;
        };
        let encode_step = |new: u32, old: u32| encode_zigzag(i64::from(new) - i64::from(old));
        let has_tick_step = header.tick != previous.tick;
        item.clear();
        let flag = u16::from(has_tick_step) * TICK_STEP_FLAG;
        item.extend((header.sensor_number as u16 | flag).to_be_bytes());
        if has_tick_step {
            push_varint(&mut item, encode_step(header.tick, previous.tick));
        }
        push_varint(&mut item, encode_step(header.index, previous.index));
        item.extend_from_slice(rest);
        push_item(&mut list, &item);
    }
    list
}

/// Returns the packed list of whole frames, or `None` if `list` is malformed or too long.
pub fn expand_frames(list: &[u8]) -> Option<Vec<u8>> {
    let (mut frames, mut frame) = (Vec::with_capacity(2 * list.len()), Vec::new());
    let mut reference = None;
    let mut items = iterate_items(list);
    for item in items.by_ref().take(MAX_LIST_FRAMES) {
        if item.first()? >> 6 != 0 {
            reference = CompactHeader::split(item)
                .map(|(header, _)| header)
                .or(reference);
            push_item(&mut frames, item);
            continue;
        }
        let (header, mut reader) = (reference.as_mut()?, ByteReader::new(item));
        let prefix = u16::from_be_bytes(reader.read_array().ok()?);
        let mut apply_step = |old: u32| {
            let step = decode_zigzag(reader.read_varint().ok()?);
            u32::try_from(step.checked_add(old.into())?).ok()
        };
        if prefix & TICK_STEP_FLAG != 0 {
            header.tick = apply_step(header.tick)?;
        }
        header.index = apply_step(header.index)?;
        header.sensor_number = (prefix & !TICK_STEP_FLAG).into();
        frame.clear();
        frame.extend(header.encode()?);
        frame.extend_from_slice(reader.remaining());
        push_item(&mut frames, &frame);
    }
    items.next().is_none().then_some(frames)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAMED: u8 = 0x83;
    const UNICAST: u8 = 0x43;

    fn encode_list(headers: &[(u8, u32, u32, u32)]) -> Vec<u8> {
        let mut list = Vec::new();
        for &(first_byte, sensor_number, index, tick) in headers {
            let header = CompactHeader {
                first_byte,
                cell: 5,
                sensor_number,
                key_epoch: 0,
                index,
                tick,
            };
            let parts: [&[u8]; 4] = [&header.encode().unwrap(), &[9], &[7; 14], &[9; 4]];
            push_item(&mut list, &parts.concat());
        }
        list
    }

    #[test]
    fn every_byte_is_restored() {
        let headers = [
            (STREAMED, 1, 500, 1000),
            (STREAMED, 8191, 501, 1000),
            (STREAMED, 0, (1 << 25) - 1, 0),
            (UNICAST, 2, 0, (1 << 28) - 1),
            (UNICAST, 3, 7, 5),
        ];
        let general_frame = [4, 0x63, 1, 2, 3];
        let frames = [&general_frame, &encode_list(&headers)[..]].concat();
        assert_eq!(expand_frames(&compress_frames(&frames)), Some(frames));
    }

    #[test]
    fn further_streamed_frame_costs_four_bytes_besides_its_block_and_tags() {
        let frames = encode_list(&[(STREAMED, 1, 500, 1000), (STREAMED, 700, 490, 1000)]);
        assert_eq!(compress_frames(&frames).len(), 31 + 4 + 19);
    }

    #[test]
    fn short_form_needs_a_reference_and_fields_in_range() {
        let first = encode_list(&[(STREAMED, 1, 0, 0)]);
        for (prefix, item) in [
            (&[][..], &[0, 1, 0][..]),
            (&first, &[0, 1, 1]),
            (&first, &[0]),
            (&first, &[]),
        ] {
            let mut list = prefix.to_vec();
            push_item(&mut list, item);
            assert_eq!(expand_frames(&list), None);
        }
        assert_eq!(expand_frames(&first.repeat(MAX_LIST_FRAMES + 1)), None);
    }
}
