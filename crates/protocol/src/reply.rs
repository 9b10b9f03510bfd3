//! Replies, the datagrams that sensors receive: acks, gap reports, custody receipts and rekey messages.

use subtle::ConstantTimeEq;

use crate::bytes::{ByteReader, ByteWriter};
use crate::hash::{
    Block, LANE_COUNT, Purpose, build_block, copy_prefix, erase_scratch, hash_blocks,
};
use crate::wire::{self, Kind};
use crate::{
    CustodyKey, Error, Fragment, Frame, FrameDigest, Key, LinkKey, LinkTag, MAX_SLOTS,
    REKEY_MESSAGE_BYTES, ReceiptTag, Result, SensorId, VALUE_REKEY_MESSAGE_BYTES,
};

/// The size of a [`Share`].
pub const SHARE_BYTES: usize = 8;
/// The resolution of the time that an origin states.
pub const STATED_TIME_UNIT_MS: u64 = 100;
/// The largest reply: an ack with an individual share of every slot.
pub const MAX_REPLY_BYTES: usize = 16 + MAX_SLOTS * SHARE_BYTES;
const _: () = assert!(VALUE_REKEY_MESSAGE_BYTES <= MAX_REPLY_BYTES);

const STATED_TIME_BYTES: usize = 5;
const TYPE_COMBINED_ACK: u8 = 0;
const TYPE_INDIVIDUAL_ACK: u8 = 1;
const TYPE_CUSTODY_RECEIPT: u8 = 2;
pub(crate) const TYPE_REKEY: u8 = 3;
const TYPE_GAP_REPORT: u8 = 4;
const TYPE_TAGGED_RECEIPT: u8 = 5;
pub(crate) const TYPE_VALUE_REKEY: u8 = 6;

/// One notary's statement that it has fsynced a frame and agrees with the stated time.
pub type Share = [u8; SHARE_BYTES];

/// The share of the slot with `link_key`. `stated_time_ms` is a multiple of
/// [`STATED_TIME_UNIT_MS`]; for any other value the sensor rejects the share.
pub fn compute_share(link_key: &LinkKey, digest: &FrameDigest, stated_time_ms: u64) -> Share {
    let mut outputs = [[0; 32]];
    hash_blocks(
        &[build_share_block(&link_key.0, digest, stated_time_ms)],
        1,
        &mut outputs,
    );
    copy_prefix(&outputs[0])
}

#[inline(always)]
pub(crate) fn build_share_block(
    link_key: &Key,
    digest: &FrameDigest,
    stated_time_ms: u64,
) -> Block {
    build_block(
        link_key,
        Purpose::Share,
        &[&digest.0, &stated_time_ms.to_le_bytes()],
    )
}

pub(crate) fn write_reply_header(writer: &mut ByteWriter<'_>, reply_type: u8, sensor: SensorId) {
    writer.write_u8(wire::encode_first_byte(Kind::Reply, reply_type));
    writer.write_bytes(&sensor.0.to_le_bytes());
}

/// Writes the ack of `frame` and returns its length. `shares` are `(slot, share)` pairs in any
/// order; of a repeated slot the last counts. They are combined unless the frame asks for
/// individual shares.
///
/// # Panics
/// If `output` is shorter than [`MAX_REPLY_BYTES`] or a slot is not below [`MAX_SLOTS`].
pub fn encode_ack(
    frame: &Frame<'_>,
    stated_time_ms: u64,
    shares: &[(u8, Share)],
    output: &mut [u8],
) -> usize {
    let mut slots = 0u16;
    let mut shares_by_slot = [None; MAX_SLOTS];
    for &(slot, share) in shares {
        shares_by_slot[usize::from(slot)] = Some(u64::from_le_bytes(share));
        slots |= 1 << slot;
    }
    let ordered_shares = shares_by_slot.into_iter().flatten();
    let is_individual = frame.requests_individual_shares();
    let reply_type = if is_individual {
        TYPE_INDIVIDUAL_ACK
    } else {
        TYPE_COMBINED_ACK
    };
    let mut writer = ByteWriter::new(output);
    write_reply_header(&mut writer, reply_type, frame.sensor());
    writer.write_bytes(&frame.link_tag());
    writer.write_bytes(&(stated_time_ms / STATED_TIME_UNIT_MS).to_le_bytes()[..STATED_TIME_BYTES]);
    writer.write_bytes(&slots.to_le_bytes());
    if is_individual {
        ordered_shares.for_each(|share| writer.write_bytes(&share.to_le_bytes()));
    } else {
        writer.write_bytes(
            &ordered_shares
                .fold(0, |xor, share| xor ^ share)
                .to_le_bytes(),
        );
    }
    writer.offset()
}

/// Writes the unauthenticated hint that a station has spooled `frame`, and returns its length.
///
/// # Panics
/// If `output` is shorter than [`MAX_REPLY_BYTES`].
pub fn encode_custody_receipt(frame: &Frame<'_>, output: &mut [u8]) -> usize {
    let mut writer = ByteWriter::new(output);
    write_reply_header(&mut writer, TYPE_CUSTODY_RECEIPT, frame.sensor());
    writer.write_bytes(&match frame.is_version_3() {
        true => frame.digest().get_receipt_code(frame.link_tag()),
        false => frame.link_tag(),
    });
    writer.offset()
}

/// Like [`encode_custody_receipt`] with a [`ReceiptTag`] under `key`, for a frame that asks for one.
pub fn encode_tagged_receipt(frame: &Frame<'_>, key: &CustodyKey, output: &mut [u8]) -> usize {
    let (mut writer, tag) = (
        ByteWriter::new(output),
        key.compute_tag(&frame.digest(), frame.link_tag()),
    );
    write_reply_header(&mut writer, TYPE_TAGGED_RECEIPT, frame.sensor());
    writer.write_bytes(&frame.link_tag());
    writer.write_u8(tag.slot);
    writer.write_bytes(&tag.mac);
    writer.offset()
}

/// Writes the unauthenticated hint that a relay cannot reach the origin of `frame`, and returns its
/// length. It is an individual ack without shares, which proves nothing to any sensor.
///
/// # Panics
/// If `output` is shorter than [`MAX_REPLY_BYTES`].
pub fn encode_negative_ack(frame: &Frame<'_>, output: &mut [u8]) -> usize {
    let mut writer = ByteWriter::new(output);
    write_reply_header(&mut writer, TYPE_INDIVIDUAL_ACK, frame.sensor());
    writer.write_bytes(&frame.link_tag());
    writer.write_bytes(&[0; STATED_TIME_BYTES]);
    writer.write_bytes(&0u16.to_le_bytes());
    writer.offset()
}

/// Returns the unauthenticated hint that the cell lacks the streamed block of `sensor` at `index`.
pub fn encode_gap_report(sensor: SensorId, index: u32) -> [u8; 9] {
    let mut report = [0; 9];
    let mut writer = ByteWriter::new(&mut report);
    write_reply_header(&mut writer, TYPE_GAP_REPORT, sensor);
    writer.write_bytes(&index.to_le_bytes());
    report
}

/// A parsed reply. Nothing in it is authenticated yet.
#[derive(Clone, Copy, Debug)]
pub struct Reply<'a> {
    pub sensor: SensorId,
    pub body: ReplyBody<'a>,
}

/// The type-specific part of a [`Reply`].
#[derive(Clone, Copy, Debug)]
pub enum ReplyBody<'a> {
    Ack(Ack<'a>),
    /// The frame's link tag, or in version 3 its [`FrameDigest::get_receipt_code`].
    CustodyReceipt(LinkTag),
    TaggedReceipt(LinkTag, ReceiptTag),
    /// The first index to retransmit.
    GapReport(u32),
    Fragment(Fragment<'a>),
    /// The whole datagram, for [`crate::RekeyChain::open`], or the start of one for
    /// [`crate::RekeyChain::open_with_value_key`].
    Rekey(&'a [u8; REKEY_MESSAGE_BYTES]),
}

/// The claim that the `slots` have saved the frame with `link_tag`.
#[derive(Clone, Copy, Debug)]
pub struct Ack<'a> {
    pub link_tag: LinkTag,
    pub stated_time_ms: u64,
    pub slots: u16,
    pub has_individual_shares: bool,
    shares: &'a [Share],
}

impl<'a> Reply<'a> {
    pub fn parse(datagram: &'a [u8]) -> Result<Self> {
        let mut reader = ByteReader::new(datagram);
        let (kind, reply_type) = wire::decode_first_byte(reader.read_u8()?)?;
        let sensor = SensorId(reader.read_u32()?);
        let four_bytes = reader.remaining().try_into().map_err(|_| Error::Malformed);
        let body = match reply_type {
            _ if kind != Kind::Reply => ReplyBody::Fragment(Fragment::parse(datagram)?),
            TYPE_COMBINED_ACK | TYPE_INDIVIDUAL_ACK => {
                ReplyBody::Ack(Ack::parse(reader, reply_type == TYPE_INDIVIDUAL_ACK)?)
            }
            TYPE_CUSTODY_RECEIPT => ReplyBody::CustodyReceipt(four_bytes?),
            TYPE_TAGGED_RECEIPT => {
                let (link_tag, slot) = (reader.read_array()?, reader.read_u8()?);
                let mac = reader
                    .remaining()
                    .try_into()
                    .map_err(|_| Error::Malformed)?;
                ReplyBody::TaggedReceipt(link_tag, ReceiptTag { slot, mac })
            }
            TYPE_GAP_REPORT => ReplyBody::GapReport(u32::from_le_bytes(four_bytes?)),
            TYPE_REKEY => ReplyBody::Rekey(datagram.try_into().map_err(|_| Error::Malformed)?),
            TYPE_VALUE_REKEY if datagram.len() == VALUE_REKEY_MESSAGE_BYTES => {
                ReplyBody::Rekey(datagram.first_chunk().ok_or(Error::Truncated)?)
            }
            _ => return Err(Error::Malformed),
        };
        Ok(Self { sensor, body })
    }
}

impl<'a> Ack<'a> {
    fn parse(mut reader: ByteReader<'a>, has_individual_shares: bool) -> Result<Self> {
        let link_tag = reader.read_array()?;
        let mut stated_time = [0; 8];
        stated_time[..STATED_TIME_BYTES].copy_from_slice(reader.read_bytes(STATED_TIME_BYTES)?);
        let slots = reader.read_u16()?;
        let share_count = if has_individual_shares {
            slots.count_ones() as usize
        } else {
            1
        };
        let (shares, excess) = reader.remaining().as_chunks();
        if shares.len() != share_count || !excess.is_empty() {
            return Err(Error::Malformed);
        }
        Ok(Self {
            link_tag,
            stated_time_ms: u64::from_le_bytes(stated_time) * STATED_TIME_UNIT_MS,
            slots,
            has_individual_shares,
            shares,
        })
    }

    /// Whether this ack has no share, as written by [`encode_negative_ack`].
    pub fn is_negative(&self) -> bool {
        self.shares.is_empty()
    }

    /// The bitmap of the slots whose shares are proven valid for the frame with `digest`. A
    /// combined ack proves all of its slots or none. `link_keys` has one key per slot.
    pub fn get_valid_slots(&self, link_keys: &[Key], digest: &FrameDigest) -> u16 {
        if u32::from(self.slots) >> link_keys.len() != 0 {
            return 0;
        }
        let mut listed_slots = (0..link_keys.len()).filter(|slot| self.slots >> slot & 1 != 0);
        let mut received_shares = self.shares.iter().map(|share| u64::from_le_bytes(*share));
        let mut blocks = [[0; 64]; LANE_COUNT];
        let mut outputs = [[0; 32]; LANE_COUNT];
        let (mut combined_share, mut valid_slots) = (0, 0);
        let mut remaining_count = self.slots.count_ones() as usize;
        while remaining_count > 0 {
            let lane_count = remaining_count.min(LANE_COUNT);
            for (block, slot) in blocks.iter_mut().zip(listed_slots.clone()) {
                *block = build_share_block(&link_keys[slot], digest, self.stated_time_ms);
            }
            hash_blocks(&blocks, lane_count, &mut outputs);
            for (output, slot) in outputs[..lane_count].iter().zip(&mut listed_slots) {
                let expected = u64::from_le_bytes(copy_prefix(output));
                combined_share ^= expected;
                if self.has_individual_shares && is_equal(received_shares.next(), expected) {
                    valid_slots |= 1 << slot;
                }
            }
            remaining_count -= lane_count;
        }
        erase_scratch(blocks.as_flattened_mut());
        if !self.has_individual_shares && is_equal(received_shares.next(), combined_share) {
            return self.slots;
        }
        valid_slots
    }
}

fn is_equal(received: Option<u64>, expected: u64) -> bool {
    received.is_some_and(|received| received.ct_eq(&expected).into())
}
