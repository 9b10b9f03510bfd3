//! Encoding of frames.

use crate::bytes::{ByteWriter, get_varint_length};
use crate::wire::{self, Kind, compact};
use crate::{
    AckRequest, BlockRef, FrameDigest, FrameHeader, FrameMode, LinkKey, LinkTag, MAX_FRAME_BYTES,
    Run,
};

/// The result of [`FrameWriter::finish`].
#[derive(Clone, Copy, Debug)]
pub struct EncodedFrame {
    /// The frame is this many bytes at the start of the output buffer.
    pub length: usize,
    pub digest: FrameDigest,
    pub link_tag: LinkTag,
}

impl EncodedFrame {
    /// Overwrites the last bytes of `frame` with the link tag of the others.
    pub(crate) fn write_link_tag(frame: &mut [u8], link_key: &LinkKey) -> Self {
        let length = frame.len();
        let (body, tag_bytes) = frame.split_at_mut(length - size_of::<LinkTag>());
        let digest = FrameDigest::compute(body);
        let link_tag = digest.compute_link_tag(link_key);
        tag_bytes.copy_from_slice(&link_tag);
        Self {
            length,
            digest,
            link_tag,
        }
    }
}

/// Writes one frame, in the shortest layout that fits its contents.
pub struct FrameWriter<'a> {
    output: &'a mut [u8; MAX_FRAME_BYTES],
    header: FrameHeader,
    is_version_3: bool,
    length: usize,
    max_length: usize,
    block_count: usize,
    /// The index, timestamp, timestamp interval and payload offset of the last block.
    index: u32,
    timestamp_ms: u64,
    interval_ms: u64,
    payload_offset: usize,
}

impl<'a> FrameWriter<'a> {
    pub fn new(output: &'a mut [u8; MAX_FRAME_BYTES], header: FrameHeader) -> Self {
        let kind = match header.mode {
            FrameMode::Unicast => Kind::GeneralFrame,
            FrameMode::Streamed(_) | FrameMode::Request(_) => Kind::GeneralBroadcastFrame,
        };
        Self::start(output, header, kind, &[])
    }

    /// Starts a frame of version 3, whose `header.mode` must be a broadcast one.
    pub fn new_version_3(output: &'a mut [u8; MAX_FRAME_BYTES], header: FrameHeader) -> Self {
        Self::start(output, header, Kind::GeneralFrame3, &[0])
    }

    /// Writes a whole frame with `run`. `header.mode` must be a broadcast one, without a range.
    pub fn write_run(
        output: &'a mut [u8; MAX_FRAME_BYTES],
        header: FrameHeader,
        run: &Run<'_>,
        link_key: &LinkKey,
    ) -> EncodedFrame {
        let mut writer = Self::start(output, header, Kind::GeneralFrame3, &[wire::OPTION_RUN]);
        ByteWriter::new(&mut writer.output[writer.length..]).write_bytes(run.as_bytes());
        writer.length += run.as_bytes().len();
        writer.finish(link_key)
    }

    fn start(
        output: &'a mut [u8; MAX_FRAME_BYTES],
        header: FrameHeader,
        kind: Kind,
        options: &[u8],
    ) -> Self {
        let mut writer = ByteWriter::new(output);
        writer.write_u8(wire::encode_first_byte(kind, header.origin));
        writer.write_bytes(&header.sensor.0.to_le_bytes());
        writer.write_bytes(options);
        write_optional_fields(&mut writer, &header);
        Self {
            length: writer.offset(),
            output,
            header,
            is_version_3: kind == Kind::GeneralFrame3,
            max_length: MAX_FRAME_BYTES,
            block_count: 0,
            index: 0,
            timestamp_ms: 0,
            interval_ms: 0,
            payload_offset: 0,
        }
    }

    /// Limits the frame to `max_length` bytes. The first block is exempt, so no block is unsendable.
    pub fn set_max_length(&mut self, max_length: usize) {
        self.max_length = max_length.min(MAX_FRAME_BYTES);
    }

    /// Appends `block`. Returns `false` and changes nothing if it does not fit, its index does not
    /// follow the previous block's, or its timestamp is earlier.
    pub fn push(&mut self, block: BlockRef<'_>) -> bool {
        let reading = block.reading;
        let is_first = self.block_count == 0;
        let (interval_ms, prefix_length, max_length) = if is_first {
            let prefix_length =
                get_varint_length(reading.index.into()) + get_varint_length(reading.timestamp_ms);
            (0, prefix_length, MAX_FRAME_BYTES)
        } else if self.index.checked_add(1) == Some(reading.index)
            && reading.timestamp_ms >= self.timestamp_ms
        {
            (reading.timestamp_ms - self.timestamp_ms, 0, self.max_length)
        } else {
            return false;
        };
        let has_interval = interval_ms != self.interval_ms;
        let descriptor = (reading.payload.len() as u64) << 1 | u64::from(has_interval);
        let block_length = prefix_length
            + get_varint_length(descriptor)
            + usize::from(has_interval) * get_varint_length(interval_ms)
            + reading.payload.len()
            + block.witnesses.len();
        if self.length + block_length + size_of::<LinkTag>() > max_length {
            return false;
        }
        let mut writer = ByteWriter::new(&mut self.output[self.length..]);
        if is_first {
            writer.write_varint(reading.index.into());
            writer.write_varint(reading.timestamp_ms);
        }
        writer.write_varint(descriptor);
        if has_interval {
            writer.write_varint(interval_ms);
        }
        self.payload_offset = self.length + writer.offset();
        writer.write_bytes(reading.payload);
        writer.write_bytes(block.witnesses);
        self.length += block_length;
        self.block_count += 1;
        (self.index, self.timestamp_ms) = (reading.index, reading.timestamp_ms);
        self.interval_ms = interval_ms;
        true
    }

    /// Appends the link tag under the origin's `link_key`.
    pub fn finish(mut self, link_key: &LinkKey) -> EncodedFrame {
        self.convert_to_compact();
        let length = self.length + size_of::<LinkTag>();
        EncodedFrame::write_link_tag(&mut self.output[..length], link_key)
    }

    /// Rewrites the frame in the compact layout if that can express it. The compact header is
    /// always the shorter one: the general header has at least 14 bytes for such a timestamp.
    fn convert_to_compact(&mut self) {
        let header = &self.header;
        let has_share_options = header.excluded_slots != 0 || header.requests_individual_shares;
        if self.block_count != 1 || (header.mode == FrameMode::Unicast && has_share_options) {
            return;
        }
        let Some(packed) = compact::pack(&compact::Fields {
            sensor: header.sensor,
            key_epoch: header.key_epoch,
            index: self.index,
            timestamp_ms: self.timestamp_ms,
        }) else {
            return;
        };
        let kind = match (header.mode, header.attempt) {
            (FrameMode::Unicast, 0) => Kind::CompactFrame,
            (FrameMode::Unicast, _) => Kind::CompactRetransmission,
            (FrameMode::Streamed(_), _) if self.is_version_3 => Kind::CompactStreamedFrame3,
            (FrameMode::Streamed(_), _) => Kind::CompactStreamedFrame,
            (FrameMode::Request(_), _) if self.is_version_3 => Kind::CompactRequest3,
            (FrameMode::Request(_), _) => Kind::CompactRequest,
        };
        let mut writer = ByteWriter::new(self.output);
        writer.write_u8(wire::encode_first_byte(kind, header.origin));
        writer.write_bytes(&packed);
        match header.mode {
            FrameMode::Unicast if header.attempt == 0 => {}
            FrameMode::Unicast => writer.write_varint(header.attempt),
            FrameMode::Streamed(check) => writer.write_u8(check.0),
            FrameMode::Request(_) => {
                // The packed header holds the key epoch.
                let header = FrameHeader {
                    key_epoch: 0,
                    ..*header
                };
                write_optional_fields(&mut writer, &header);
            }
        }
        let header_length = writer.offset();
        self.output
            .copy_within(self.payload_offset..self.length, header_length);
        self.length -= self.payload_offset - header_length;
    }
}

/// Writes the flags and the fields that they announce. A streamed frame has only a key epoch.
fn write_optional_fields(writer: &mut ByteWriter<'_>, header: &FrameHeader) {
    let request = match header.mode {
        FrameMode::Unicast => AckRequest::default(),
        FrameMode::Request(request) => request,
        FrameMode::Streamed(check) => {
            let has_epoch = header.key_epoch != 0;
            writer.write_u8(wire::FLAG_STREAMED + wire::FLAG_KEY_EPOCH * u8::from(has_epoch));
            if has_epoch {
                writer.write_varint(header.key_epoch.into());
            }
            return writer.write_u8(check.0);
        }
    };
    let varints = [
        (wire::FLAG_EXCLUDED_SLOTS, header.excluded_slots.into()),
        (wire::FLAG_KEY_EPOCH, header.key_epoch.into()),
        (wire::FLAG_ATTEMPT, header.attempt),
    ];
    let switches = [
        (
            wire::FLAG_INDIVIDUAL_SHARES,
            header.requests_individual_shares,
        ),
        (wire::FLAG_RANGE, request.range.is_some()),
        (wire::FLAG_RETRY, request.is_retry),
        (wire::FLAG_FRAGMENTED_REPLIES, request.needs_fragments),
    ];
    let is_present = |&(flag, value): &(u8, u64)| {
        value != 0 || (flag == wire::FLAG_EXCLUDED_SLOTS && request.needs_receipt_tag)
    };
    let flags = (varints.iter().map(|field| (field.0, is_present(field)))).chain(switches);
    writer.write_u8(flags.map(|(flag, is_set)| flag * u8::from(is_set)).sum());
    for (_, value) in varints.into_iter().filter(is_present) {
        writer.write_varint(value);
    }
    if let Some(range) = request.range {
        writer.write_u8(range.block_count);
        writer.write_bytes(&range.selector);
    }
}
