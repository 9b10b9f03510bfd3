//! Cells are upgraded one by one, so the messages between cells must keep the bytes that release 0.5.0
//! sends and accepts. Its code encoded the values below for the golden file.

use pastnet_evidence::Scope;
use pastnet_protocol::CompactHeader;

use super::*;
use crate::frame_list::{compress_frames, expand_frames};
use crate::packed::push_item;

const GOLDEN: &str = include_str!("../../tests/golden/relay-messages-0.5.0.txt");
const DATA: &[u8] = &[0xaa, 0xbb, 0xcc];

fn read_golden_bytes(name: &str) -> Vec<u8> {
    let digits = (GOLDEN.lines())
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
        .unwrap_or_else(|| panic!("the golden file has no line {name:?}"));
    let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
    (0..digits.len()).step_by(2).map(parse_byte).collect()
}

#[rustfmt::skip]
fn list_messages() -> Vec<(&'static str, PeerMessage<'static>)> {
    use PeerMessage::*;
    let (cell, token, sensor) = (CellId(2), 300, SensorId(0x20_0007));
    let create_hint = |hint| Hint { link_tag: [1, 2, 3, 4], hint };
    let create_sync = |body| {
        Registry(RegistryMessage::Sync(SyncMessage { set: SetKind::Records, token: 70_000, body }))
    };
    let filter = encode_value(&vec![Scope::Global, Scope::Cell(cell)]);
    let query = Query { filter, from_key: 9, peer: None };
    vec![
        ("forward", Forward { token, frame: DATA }),
        ("saved", Saved { token, window_index: Some(1), ack: DATA }),
        ("rejected", Rejected { token }),
        ("downlink", Downlink { token, datagram: DATA }),
        ("duplicate", Duplicate { token }),
        ("heard", Heard { cell, frames: DATA, link_tags: &[1, 2, 3, 4] }),
        ("hint_pull", create_hint(RelayHint::Pull)),
        ("hint_standby", create_hint(RelayHint::Standby(true))),
        ("hint_reply", create_hint(RelayHint::Reply(DATA))),
        ("backlog", Backlog { token, frame: DATA }),
        ("deferred", Deferred { token }),
        ("spooled", Spooled { cell, token, frames: DATA }),
        ("orphaned", Orphaned { cell, token, frames: DATA }),
        ("misdirected", Misdirected { token }),
        ("custody_key_request", CustodyKeyRequest(vec![sensor])),
        ("custody_keys", CustodyKeys(vec![(sensor, [7; 16])])),
        ("registry_digest", Registry(RegistryMessage::Digest(u64::MAX / 3, true))),
        ("registry_list", create_sync(SyncBody::List(query, vec![(5, [6; 16])]))),
        ("registry_ids", create_sync(SyncBody::Ids { ids: DATA.to_vec(), next_key: Some(8) })),
        ("registry_get", create_sync(SyncBody::Get(DATA.to_vec()))),
        ("registry_items", create_sync(SyncBody::Items(DATA.to_vec()))),
    ]
}

/// Returns packed frames that take each form of an item in a frame list.
fn create_frames() -> Vec<u8> {
    let mut frames = vec![4, 0x63, 1, 2, 3];
    for (first_byte, sensor_number, index, tick) in [
        (0x83, 1, 500, 1000),
        (0x83, 8191, 501, 1000),
        (0x83, 0, 20, 3),
        (0x43, 2, 7, 5),
    ] {
        let header = CompactHeader {
            first_byte,
            cell: 5,
            sensor_number,
            key_epoch: 0,
            index,
            tick,
        };
        push_item(
            &mut frames,
            &[&header.encode().unwrap()[..], &[7; 80]].concat(),
        );
    }
    frames
}

#[test]
fn messages_have_the_bytes_of_release_0_5_in_both_directions() {
    for (name, message) in list_messages() {
        let bytes = read_golden_bytes(name);
        assert_eq!(message.encode(), bytes, "the encoding of {name}");
        let decoded = PeerMessage::decode(&bytes);
        assert_eq!(format!("{decoded:?}"), format!("{:?}", Some(message)));
    }
}

#[test]
fn frame_lists_have_the_bytes_of_release_0_5_in_both_directions() {
    let (frames, list) = (create_frames(), read_golden_bytes("frame_list"));
    assert_eq!(compress_frames(&frames), list);
    assert_eq!(expand_frames(&list).as_ref(), Some(&frames));
    // Another version of zstd may compress to other bytes, so only the container is compared.
    let bulk_form = read_golden_bytes("bulk_form");
    assert_eq!(expand_backlog(&bulk_form).as_ref(), Some(&frames));
    let compressed = compress_backlog(&frames);
    assert_eq!(compressed[0], bulk_form[0]);
    assert_eq!(decompress(&compressed, MAX_LIST_BYTES), Some(list));
}
