//! Segment files from a disk or a peer, and leaves that a captured sensor can get sealed.

#![no_main]

use libfuzzer_sys::fuzz_target;
use pastnet_evidence::LeafRef;
use pastnet_protocol::SensorId;
use pastnet_storage::{Leaf, Segment, SegmentReader};

const PREFIX_BYTES: usize = 16;
const GROUP_ENTRY_BYTES: usize = 44;

/// Makes the checksums of a file with one group valid, as a hostile peer would.
fn repair_checksums(file: &mut [u8]) -> Option<()> {
    let (prefix, content) = file.split_first_chunk_mut::<PREFIX_BYTES>()?;
    let header_length = u32::from_le_bytes(*prefix[8..].first_chunk()?);
    let (header, body) = content.split_at_mut_checked(header_length as usize)?;
    let entry = header.last_chunk_mut::<GROUP_ENTRY_BYTES>()?;
    entry[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
    entry[8..12].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    prefix[12..].copy_from_slice(&crc32fast::hash(header).to_le_bytes());
    Some(())
}

fn read_file(file: &[u8]) {
    let _ = Leaf::decompress_series(SensorId(0), file);
    if let Ok(mut reader) = SegmentReader::from_bytes(file) {
        let _ = (
            reader.read_excerpt(SensorId(u32::MAX)),
            reader.verify_checksums(),
        );
        let _ = Segment::parse(file);
    }
}

// The input is a file, or else a leaf whose segment is read with the given byte changes.
fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let (changes, data) = input;
    let mut file = data.to_vec();
    if let Ok(leaf) = LeafRef::parse(data)
        && let Ok(segment) = Segment::build(leaf.sensor().cell(), &[data])
    {
        file = segment.to_bytes();
        assert_eq!(Segment::parse(&file).unwrap().1, [data]);
        let mut series = Vec::new();
        Leaf::compress_series(&[data, data], &mut series).unwrap();
        let leaves = Leaf::decompress_series(leaf.sensor(), &series).unwrap();
        assert!(leaves.iter().map(|leaf| &leaf.bytes).eq([data, data]));
        for (offset, byte) in changes {
            let length = file.len();
            file[length - 1 - usize::from(offset) % length] = byte;
        }
    }
    read_file(&file);
    if repair_checksums(&mut file).is_some() {
        read_file(&file);
    }
});
