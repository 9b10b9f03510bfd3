//! Forged blocks and frames, as thieves and captured stations make them.

use pastnet_deployment::create_sensor_config;
use pastnet_evidence::Registry;
use pastnet_protocol::{
    BlockRef, ClockError, Decimal, Frame, FrameHeader, FrameMode, FrameWriter, LinkKey,
    MAX_FRAME_BYTES, Payload, ReadingRef, Run, RunExtension, SensorId, WindowLayout,
};

/// The clock error that forged readings claim.
const CLAIMED_CLOCK_ERROR_MS: u64 = 4_096;
/// Forged values lie below this mantissa, and genuine ones above.
const FIRST_FORGED_MANTISSA: i64 = -1_000_000;

/// A reading that owns its payload.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct OwnedReading {
    pub index: u32,
    pub timestamp_ms: u64,
    pub payload: Vec<u8>,
}

impl OwnedReading {
    /// Returns a reading with a value that no sensor measures, and that differs for each `variant`.
    pub fn forge(index: u32, timestamp_ms: u64, variant: u16) -> Self {
        let value = Decimal::new(FIRST_FORGED_MANTISSA - i64::from(variant), 2);
        let payload = Payload::encode(
            ClockError::from_ms(CLAIMED_CLOCK_ERROR_MS),
            0,
            &[Some(value)],
        );
        Self {
            index,
            timestamp_ms,
            payload: payload
                .expect("one small value is a valid payload")
                .to_vec(),
        }
    }

    /// Returns whether this is a result of [`Self::forge`].
    pub fn is_forged(&self) -> bool {
        Payload::decode(&self.payload).is_ok_and(|payload| {
            payload
                .values()
                .flatten()
                .any(|value| value.mantissa <= FIRST_FORGED_MANTISSA)
        })
    }

    pub fn as_reading(&self) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index,
            timestamp_ms: self.timestamp_ms,
            payload: &self.payload,
        }
    }
}

impl From<ReadingRef<'_>> for OwnedReading {
    fn from(reading: ReadingRef<'_>) -> Self {
        Self {
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            payload: reading.payload.to_vec(),
        }
    }
}

/// A reading with the witnesses that are due at its index.
#[derive(Clone)]
pub struct OwnedBlock {
    pub reading: OwnedReading,
    pub witnesses: Vec<u8>,
}

/// Encodes `blocks` in as few frames as possible, addressed to the slot `origin`, which has `link_key`.
pub fn encode_frames(
    sensor: SensorId,
    key_epoch: u16,
    origin: u8,
    link_key: &LinkKey,
    mode: FrameMode,
    blocks: &[OwnedBlock],
) -> Vec<Vec<u8>> {
    let header = FrameHeader {
        mode,
        ..create_request_header(sensor, key_epoch, origin)
    };
    let mut frames = Vec::new();
    let mut remaining = blocks.iter().peekable();
    while remaining.peek().is_some() {
        let mut bytes = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(&mut bytes, header);
        while remaining
            .next_if(|block| {
                writer.push(BlockRef {
                    reading: block.reading.as_reading(),
                    witnesses: &block.witnesses,
                })
            })
            .is_some()
        {}
        let length = writer.finish(link_key).length;
        frames.push(bytes[..length].to_vec());
    }
    frames
}

/// Encodes the longest prefix of `readings` that fits in a run, as a frame with `header`. `get_tag` gives
/// the tag of a reading for a slot. Returns `None` if there is no reading.
pub fn encode_run_frame<'a>(
    header: FrameHeader,
    link_key: &LinkKey,
    layout: &WindowLayout,
    readings: impl IntoIterator<Item = &'a OwnedReading>,
    mut get_tag: impl FnMut(u8, &OwnedReading) -> u128,
) -> Option<Vec<u8>> {
    let mut run = Vec::new();
    for reading in readings {
        let extension = match Run::parse_header(&run, layout) {
            Ok(run) => run.encode_extension(&reading.as_reading(), |_| 0),
            Err(_) => Some(RunExtension::start_run(&reading.as_reading(), layout)),
        };
        let Some(extension) = extension else { break };
        run.resize(extension.get_run_length(), 0);
        let offset = extension.apply(&mut run);
        let witnesses = run[offset..].chunks_mut(layout.witness_length.into());
        for (slot, witness) in (0..layout.slot_count).zip(witnesses) {
            let tag = get_tag(slot, reading).to_le_bytes();
            (witness.iter_mut().zip(tag)).for_each(|(byte, tag_byte)| *byte ^= tag_byte);
        }
    }
    let (mut bytes, run) = ([0; MAX_FRAME_BYTES], Run::parse(&run, layout).ok()?);
    let length = FrameWriter::write_run(&mut bytes, header, &run, link_key).length;
    Some(bytes[..length].to_vec())
}

/// Returns the header of a request to the slot `origin`.
pub fn create_request_header(sensor: SensorId, key_epoch: u16, origin: u8) -> FrameHeader {
    FrameHeader {
        sensor,
        origin,
        key_epoch,
        mode: FrameMode::Request(Default::default()),
        ..FrameHeader::default()
    }
}

/// Decodes a frame of a sensor that `registry` defines, without checking its link tag. The payloads of an
/// encrypted frame are ciphertext.
pub fn decode_frame<'a>(
    registry: &Registry,
    datagram: &'a [u8],
) -> Option<(Frame<'a>, WindowLayout, Vec<OwnedBlock>)> {
    let frame = Frame::parse(datagram).ok()?;
    let layout = create_sensor_config(registry, frame.sensor())
        .ok()?
        .layout();
    let mut blocks = Vec::new();
    let add_block = |block: BlockRef<'_>| {
        blocks.push(OwnedBlock {
            reading: block.reading.into(),
            witnesses: block.witnesses.to_vec(),
        })
    };
    match frame.is_encrypted() {
        true => frame.split_blocks(&layout, add_block).ok()?,
        false => frame.decode_blocks(&layout, add_block).ok()?,
    }
    Some((frame, layout, blocks))
}
