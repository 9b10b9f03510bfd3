//! Decoding of frames, the datagrams that sensors send. It needs no receiver state, because a
//! relay can spool a frame for hours.

use subtle::ConstantTimeEq;

use crate::block_cursor::BlockCursor;
use crate::bytes::ByteReader;
use crate::hash::{Block, Purpose, copy_prefix, hash_fields};
use crate::wire::{self, Kind, compact};
use crate::{
    BlockRange, BlockRef, Error, GapCheck, LinkKey, Payload, Result, SensorId, WindowLayout,
};

/// The largest frame.
pub const MAX_FRAME_BYTES: usize = 1200;

/// Authenticates a frame to its origin. Replies quote it to name the attempt that they answer.
pub type LinkTag = [u8; 4];

/// The hash of a frame without its link tag. 128 bits suffice because an ack relies on second
/// preimage resistance only; do not use it where a collision matters.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct FrameDigest(pub [u8; 16]);

/// Separates the digests of padded frames from those of 64-byte frames.
pub(crate) const SHORT_FRAME_KEY: &[u8; 32] = b"pastnet short frame digest, v. 1";

/// Pads a frame that is shorter than a block, since multi-buffer hashing needs whole blocks.
#[inline]
pub(crate) fn pad_short_frame(authenticated_bytes: &[u8]) -> Option<Block> {
    let mut block = [0; 64];
    block[..63]
        .get_mut(..authenticated_bytes.len())?
        .copy_from_slice(authenticated_bytes);
    block[63] = authenticated_bytes.len() as u8;
    Some(block)
}

impl FrameDigest {
    pub(crate) fn compute(authenticated_bytes: &[u8]) -> Self {
        let hash = match pad_short_frame(authenticated_bytes) {
            Some(block) => blake3::keyed_hash(SHORT_FRAME_KEY, &block),
            None => blake3::hash(authenticated_bytes),
        };
        Self(copy_prefix(hash.as_bytes()))
    }

    /// What the custody receipt of a frame of version 3 quotes. It differs if any byte of the frame does.
    pub fn get_receipt_code(&self, link_tag: LinkTag) -> LinkTag {
        core::array::from_fn(|offset| self.0[offset] ^ link_tag[offset])
    }

    pub(crate) fn compute_link_tag(&self, link_key: &LinkKey) -> LinkTag {
        copy_prefix(&hash_fields(&link_key.0, Purpose::LinkTag, &[&self.0]))
    }
}

/// The fields of a frame other than its blocks.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct FrameHeader {
    pub sensor: SensorId,
    /// The slot that checks the link tag and collects the shares.
    pub origin: u8,
    /// Makes the frame unique: 0 if its first block was never sent before, otherwise a
    /// value that the sensor never uses again. Any frame may carry a challenge instead.
    pub attempt: u64,
    /// Bitmap of the slots whose shares the origin must leave out.
    pub excluded_slots: u16,
    pub requests_individual_shares: bool,
    /// The number of rekey messages that the sensor has applied.
    pub key_epoch: u16,
    pub mode: FrameMode,
}

/// Who receives a frame, and whether it is answered.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum FrameMode {
    /// Version 1: for one relay, and asks for an ack.
    #[default]
    Unicast,
    /// For every audible station, without an ack. A later [`AckRequest::range`] covers its blocks.
    Streamed(GapCheck),
    /// For every audible station, and asks for an ack.
    Request(AckRequest),
}

/// The options of a broadcast frame that asks for an ack.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct AckRequest {
    /// The streamed blocks before the frame's first that the ack must also cover.
    pub range: Option<BlockRange>,
    /// The previous request got no ack, so every relay forwards this one and any may answer.
    pub is_retry: bool,
    /// A reply above [`crate::MAX_FRAGMENT_BYTES`] must be split into fragments.
    pub needs_fragments: bool,
    /// A custody receipt must have a [`crate::ReceiptTag`]. It is encoded as an empty bitmap of excluded
    /// slots, which earlier stations accept, so a frame that excludes a slot cannot set it.
    pub needs_receipt_tag: bool,
}

/// A frame whose header has been parsed. Nothing in it is authenticated yet.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    header: FrameHeader,
    bytes: &'a [u8],
    link_tag: LinkTag,
    /// The index and timestamp of the only block of a compact frame.
    compact_block: Option<(u32, u64)>,
    is_run: bool,
    is_encrypted: bool,
    body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Parses the header, which needs no [`WindowLayout`].
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        if bytes.len() > MAX_FRAME_BYTES {
            return Err(Error::Malformed);
        }
        let (authenticated_bytes, &link_tag) = bytes.split_last_chunk().ok_or(Error::Truncated)?;
        let mut reader = ByteReader::new(authenticated_bytes);
        let (kind, origin) = wire::decode_first_byte(reader.read_u8()?)?;
        let mut header = FrameHeader {
            origin,
            ..FrameHeader::default()
        };
        let (mut compact_block, mut options) = (None, 0);
        if matches!(
            kind,
            Kind::GeneralFrame | Kind::GeneralBroadcastFrame | Kind::GeneralFrame3
        ) {
            header.sensor = SensorId(reader.read_u32()?);
            if kind == Kind::GeneralFrame3 {
                options = reader.read_u8()?;
            }
        } else {
            let fields = compact::unpack(reader.read_array()?);
            (header.sensor, header.key_epoch) = (fields.sensor, fields.key_epoch);
            compact_block = Some((fields.index, fields.timestamp_ms));
        }
        match kind {
            Kind::CompactFrame => {}
            Kind::CompactRetransmission => header.attempt = reader.read_varint()?,
            Kind::CompactStreamedFrame
            | Kind::CompactStreamedFrame3
            | Kind::EncryptedStreamedFrame => {
                header.mode = FrameMode::Streamed(GapCheck(reader.read_u8()?));
            }
            Kind::GeneralFrame
            | Kind::CompactRequest
            | Kind::GeneralBroadcastFrame
            | Kind::CompactRequest3
            | Kind::GeneralFrame3 => {
                read_optional_fields(&mut reader, kind, &mut header)?;
            }
            Kind::Reply | Kind::Fragment => return Err(Error::Malformed),
        }
        let is_encrypted = match kind {
            Kind::CompactRequest3 => bytes[1 + compact::HEADER_BYTES] & wire::FLAG_ENCRYPTED != 0,
            _ => kind == Kind::EncryptedStreamedFrame || options & wire::OPTION_ENCRYPTED != 0,
        };
        options &= !wire::OPTION_ENCRYPTED;
        let is_run = options == wire::OPTION_RUN;
        let has_range =
            matches!(header.mode, FrameMode::Request(request) if request.range.is_some());
        if options != 0 && (!is_run || has_range || reader.is_empty()) {
            return Err(Error::Malformed);
        }
        Ok(Self {
            is_run,
            is_encrypted,
            header,
            bytes,
            link_tag,
            compact_block,
            body: reader.remaining(),
        })
    }

    /// The whole datagram.
    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn header(&self) -> &FrameHeader {
        &self.header
    }

    pub fn sensor(&self) -> SensorId {
        self.header.sensor
    }

    /// The addressed slot. It is below 16, but not necessarily below the cell's slot count.
    pub fn origin(&self) -> u8 {
        self.header.origin
    }

    pub fn excluded_slots(&self) -> u16 {
        self.header.excluded_slots
    }

    pub fn requests_individual_shares(&self) -> bool {
        self.header.requests_individual_shares
    }

    pub fn key_epoch(&self) -> u16 {
        self.header.key_epoch
    }

    pub fn link_tag(&self) -> LinkTag {
        self.link_tag
    }

    pub fn mode(&self) -> FrameMode {
        self.header.mode
    }

    /// Whether the frame's custody receipt covers its digest, so that a relay need not doubt its fragments.
    pub fn is_version_3(&self) -> bool {
        self.bytes[0] >> 6 == 3
    }

    /// Whether the frame's readings need [`crate::ValueKey::decrypt_frame`].
    pub fn is_encrypted(&self) -> bool {
        self.is_encrypted
    }

    /// The bytes for [`crate::Run::parse`], if the frame holds a run instead of blocks. They are
    /// ciphertext if the frame [`Self::is_encrypted`].
    pub fn run_bytes(&self) -> Option<&'a [u8]> {
        self.is_run.then_some(self.body)
    }

    pub fn requests_ack(&self) -> bool {
        !matches!(self.header.mode, FrameMode::Streamed(_))
    }

    /// The options of the request, which are the defaults for any other [`FrameMode`].
    pub fn ack_request(&self) -> AckRequest {
        match self.header.mode {
            FrameMode::Request(request) => request,
            FrameMode::Unicast | FrameMode::Streamed(_) => AckRequest::default(),
        }
    }

    /// The index of the first block, which needs no [`WindowLayout`].
    #[inline]
    pub fn first_index(&self) -> Option<u32> {
        match self.compact_block {
            Some((index, _)) => Some(index),
            None if self.is_run => ByteReader::new(self.body).read_u32().ok(),
            None => ByteReader::new(self.body).read_varint().ok(),
        }
    }

    /// The timestamp of the first block, which needs no [`WindowLayout`].
    pub fn first_timestamp_ms(&self) -> Option<u64> {
        if let Some((_, timestamp_ms)) = self.compact_block {
            return Some(timestamp_ms);
        }
        let mut reader = ByteReader::new(self.body);
        if self.is_run {
            return reader.read_u32().and_then(|_| reader.read_varint()).ok();
        }
        let [_, base_ms, descriptor] = [(); 3].map(|()| reader.read_varint::<u64>().ok());
        match descriptor? & 1 {
            0 => base_ms,
            _ => Some(base_ms?.saturating_add(reader.read_varint().ok()?)),
        }
    }

    /// The encoded blocks. With [`Self::first_index`] and [`Self::first_timestamp_ms`] they identify the
    /// frame's blocks without a [`WindowLayout`].
    pub fn block_bytes(&self) -> &'a [u8] {
        self.body
    }

    /// Whether the frame has no block and only synchronizes the sensor's clock.
    pub fn is_empty(&self) -> bool {
        self.compact_block.is_none() && self.body.is_empty()
    }

    /// Hashes the frame on every call.
    pub fn digest(&self) -> FrameDigest {
        FrameDigest::compute(self.authenticated_bytes())
    }

    pub(crate) fn authenticated_bytes(&self) -> &'a [u8] {
        &self.bytes[..self.bytes.len() - size_of::<LinkTag>()]
    }

    /// Checks the link tag in constant time.
    pub fn verify_link_tag(&self, link_key: &LinkKey) -> bool {
        self.verify_link_tag_with_digest(link_key, &self.digest())
    }

    /// Like [`Self::verify_link_tag`], reusing the result of [`Self::digest`].
    pub fn verify_link_tag_with_digest(&self, link_key: &LinkKey, digest: &FrameDigest) -> bool {
        let expected = u32::from_le_bytes(digest.compute_link_tag(link_key));
        expected.ct_eq(&u32::from_le_bytes(self.link_tag)).into()
    }

    /// Calls `use_block` for each block. Indices are consecutive, timestamps do not decrease and
    /// are at most [`crate::MAX_TIMESTAMP_MS`], and payloads are valid. On `Err` the caller discards the
    /// blocks that it has already received. A frame that is encrypted or has [`Self::run_bytes`] fails.
    #[inline]
    pub fn decode_blocks(
        &self,
        layout: &WindowLayout,
        mut use_block: impl FnMut(BlockRef<'a>),
    ) -> Result<()> {
        if self.is_encrypted {
            return Err(Error::Malformed);
        }
        let mut cursor = self.start_blocks(layout)?;
        while let Some(block) = cursor.read_block(self.body, layout)? {
            Payload::decode(block.reading.payload)?;
            use_block(block);
        }
        Ok(())
    }

    /// Like [`Self::decode_blocks`], but does not examine the payloads, which may be encrypted.
    pub fn split_blocks(
        &self,
        layout: &WindowLayout,
        mut use_block: impl FnMut(BlockRef<'a>),
    ) -> Result<()> {
        let mut cursor = self.start_blocks(layout)?;
        while let Some(block) = cursor.read_block(self.body, layout)? {
            use_block(block);
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn start_blocks(&self, layout: &WindowLayout) -> Result<BlockCursor> {
        layout.validate()?;
        if self.header.origin >= layout.slot_count || self.is_run {
            return Err(Error::Malformed);
        }
        Ok(BlockCursor::new(self.compact_block))
    }
}

#[inline(always)]
fn read_optional_fields(
    reader: &mut ByteReader<'_>,
    kind: Kind,
    header: &mut FrameHeader,
) -> Result<()> {
    let flags = reader.read_u8()?;
    let allowed_flags = match kind {
        Kind::GeneralFrame => wire::FLAG_RANGE - 1,
        Kind::CompactRequest => !(wire::FLAG_KEY_EPOCH | wire::FLAG_STREAMED),
        Kind::CompactRequest3 => !wire::FLAG_STREAMED,
        _ if flags & wire::FLAG_STREAMED != 0 => wire::FLAG_KEY_EPOCH | wire::FLAG_STREAMED,
        _ => u8::MAX,
    };
    if flags & !allowed_flags != 0 {
        return Err(Error::Malformed);
    }
    header.requests_individual_shares = flags & wire::FLAG_INDIVIDUAL_SHARES != 0;
    if flags & wire::FLAG_EXCLUDED_SLOTS != 0 {
        header.excluded_slots = reader.read_varint()?;
    }
    if flags & wire::FLAG_KEY_EPOCH != 0 && kind != Kind::CompactRequest3 {
        header.key_epoch = reader.read_varint()?;
    }
    if flags & wire::FLAG_ATTEMPT != 0 {
        header.attempt = reader.read_varint()?;
    }
    if flags & wire::FLAG_STREAMED != 0 {
        header.mode = FrameMode::Streamed(GapCheck(reader.read_u8()?));
    } else if kind != Kind::GeneralFrame {
        let has_range = flags & wire::FLAG_RANGE != 0;
        header.mode = FrameMode::Request(AckRequest {
            range: has_range.then(|| BlockRange::read(reader)).transpose()?,
            is_retry: flags & wire::FLAG_RETRY != 0,
            needs_fragments: flags & wire::FLAG_FRAGMENTED_REPLIES != 0,
            needs_receipt_tag: flags & wire::FLAG_EXCLUDED_SLOTS != 0 && header.excluded_slots == 0,
        });
    }
    Ok(())
}
