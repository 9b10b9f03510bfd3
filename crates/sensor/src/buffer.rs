//! The queue of the unacked blocks, in index order.
//!
//! An entry is a header byte, the fields that differ from the previous entry's (the timestamp
//! interval and the payload's first byte), the rest of the payload, and the witnesses. A regular
//! reading with a 2-byte value therefore takes 3 bytes plus its witnesses. Only the state of
//! firmware up to release 0.5 has deferred witnesses, which are not stored.
//!
//! An entry can end with a *gap*, which stands for the following readings that only a run holds.

use pastnet_protocol::bytes::{ByteReader, ByteWriter, get_varint_length};
use pastnet_protocol::{
    BlockRef, MAX_PAYLOAD_BYTES, MAX_SLOTS, MAX_WITNESS_LENGTH, Payload, ReadingRef, WindowLayout,
};

pub(crate) const FLAG_ACKED: u8 = 0x80;
pub(crate) const FLAG_IN_CUSTODY: u8 = 0x40;
/// The most bytes of an entry besides its payload and witnesses.
pub(crate) const MAX_ENTRY_HEADER_BYTES: usize = 11;
const FLAG_INTERVAL: u8 = 0x20;
const FLAG_FIRST_BYTE: u8 = 0x10;
/// The header's low nibble is the length of the rest of the payload; this value means that a
/// length byte follows.
const LONG_LENGTH: u8 = 0x0f;
/// Precedes the length byte of an entry from which on [`Context::is_deferring`] is inverted.
const DEFERRAL_MARK: u8 = 0xff;
/// Starts a gap, as no entry can. The next index (4) and the last omitted timestamp (6) follow.
const GAP_PREFIX: [u8; 2] = [LONG_LENGTH, 0xfe];
pub(crate) const GAP_BYTES: usize = GAP_PREFIX.len() + 4 + size_of::<U48>();
const _: () = assert!(MAX_PAYLOAD_BYTES < GAP_PREFIX[1] as usize);
static DEFERRED_WITNESSES: [u8; MAX_SLOTS * MAX_WITNESS_LENGTH] = [0; _];

/// A timestamp, an interval or a counter in 48 bits, because the sensor's state is at its size limit.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct U48([u8; 6]);

impl U48 {
    /// Limits `value` to 2^48 - 1, which is above every valid timestamp.
    pub const fn new(value: u64) -> Self {
        let [a, b, c, d, e, f, ..] =
            (if value >> 48 == 0 { value } else { u64::MAX }).to_le_bytes();
        Self([a, b, c, d, e, f])
    }

    pub fn get(self) -> u64 {
        let [a, b, c, d, e, f] = self.0;
        u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
    }
}

/// The fields that the next entry is encoded against.
#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Context {
    pub next_index: u32,
    pub timestamp_ms: U48,
    pub interval_ms: U48,
    pub first_byte: u8,
    /// Whether witnesses are deferred wherever [`WindowLayout::can_defer`].
    pub is_deferring: bool,
}

impl Context {
    /// The context of a sensor that has no block yet.
    pub const fn new(next_index: u32) -> Self {
        Self {
            next_index,
            timestamp_ms: U48::new(0),
            interval_ms: U48::new(0),
            first_byte: 0,
            is_deferring: false,
        }
    }
}

/// The bookkeeping of the queue. Its bytes are in [`crate::memory::Memory`].
#[derive(Clone, Copy)]
pub(crate) struct Buffer {
    /// The context before the oldest entry.
    pub front: Context,
    /// The context after the newest entry.
    pub back: Context,
    pub used_bytes: u16,
}

/// A decoded entry.
#[derive(Clone, Copy)]
pub(crate) struct BufferEntry<'a> {
    pub index: u32,
    flags: u8,
    pub timestamp_ms: u64,
    /// The time since the previous block.
    pub interval_ms: u64,
    first_byte: u8,
    payload_tail: &'a [u8],
    witnesses: &'a [u8],
    pub is_deferred: bool,
}

impl<'a> BufferEntry<'a> {
    pub fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn has_values(&self) -> bool {
        !self.payload_tail.is_empty()
            || Payload::decode(&[self.first_byte]).is_ok_and(|payload| !payload.is_closing())
    }

    /// Joins the payload in `scratch`.
    pub fn to_block<'b>(self, scratch: &'b mut [u8; MAX_PAYLOAD_BYTES]) -> BlockRef<'b>
    where
        'a: 'b,
    {
        let payload = &mut scratch[..=self.payload_tail.len()];
        payload[0] = self.first_byte;
        payload[1..].copy_from_slice(self.payload_tail);
        BlockRef {
            reading: ReadingRef {
                index: self.index,
                timestamp_ms: self.timestamp_ms,
                payload,
            },
            witnesses: self.witnesses,
        }
    }
}

/// The unacked blocks that may leave the queue to make space.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Eviction {
    Never,
    /// Those in custody, any before the first index, and any from the second on.
    InCustodyOrOutside(u32, u32),
}

impl Eviction {
    fn allows(self, entry: &BufferEntry<'_>) -> bool {
        matches!(self, Self::InCustodyOrOutside(start, end)
            if entry.has_flag(FLAG_IN_CUSTODY) || !(start..end).contains(&entry.index))
    }
}

/// An offset between two entries.
#[derive(Clone, Copy)]
struct Cursor {
    context: Context,
    offset: usize,
}

impl Cursor {
    /// Decodes the next entry of `bytes`. Returns `None`, without moving, at the end or if the
    /// entry is malformed.
    #[inline]
    fn read_entry<'a>(
        &mut self,
        bytes: &'a [u8],
        layout: &WindowLayout,
    ) -> Option<BufferEntry<'a>> {
        let mut reader = ByteReader::new(&bytes[self.offset..]);
        let mut context = self.context;
        let flags = reader.read_u8().ok()?;
        if flags & FLAG_INTERVAL != 0 {
            context.interval_ms = U48::new(reader.read_varint().ok()?);
        }
        if flags & FLAG_FIRST_BYTE != 0 {
            context.first_byte = reader.read_u8().ok()?;
        }
        let tail_length = match flags & LONG_LENGTH {
            LONG_LENGTH => match reader.read_u8().ok()? {
                DEFERRAL_MARK => {
                    context.is_deferring ^= true;
                    reader.read_u8().ok()?
                }
                length => length,
            },
            length => length,
        };
        if usize::from(tail_length) >= MAX_PAYLOAD_BYTES {
            return None;
        }
        let index = context.next_index;
        context.next_index = index.checked_add(1)?;
        context.timestamp_ms = U48::new(context.timestamp_ms.get() + context.interval_ms.get());
        let witness_bytes = layout.get_witness_bytes(index);
        let is_deferred = context.is_deferring && layout.can_defer(index);
        let entry = BufferEntry {
            is_deferred,
            index,
            flags,
            timestamp_ms: context.timestamp_ms.get(),
            interval_ms: context.interval_ms.get(),
            first_byte: context.first_byte,
            payload_tail: reader.read_bytes(tail_length.into()).ok()?,
            witnesses: match is_deferred {
                true => &DEFERRED_WITNESSES[..witness_bytes],
                false => reader.read_bytes(witness_bytes).ok()?,
            },
        };
        if reader.remaining().starts_with(&GAP_PREFIX) {
            reader.read_bytes(GAP_PREFIX.len()).ok()?;
            context.next_index = (reader.read_u32().ok()).filter(|next| *next > index + 1)?;
            context.timestamp_ms = Some(U48(reader.read_array().ok()?))
                .filter(|omitted| omitted.get() >= entry.timestamp_ms)?;
        }
        self.context = context;
        self.offset = bytes.len() - reader.remaining().len();
        Some(entry)
    }
}

impl Buffer {
    pub const fn new(front: Context) -> Self {
        Self {
            front,
            back: front,
            used_bytes: 0,
        }
    }

    /// Rebuilds the bookkeeping of stored `bytes`, or returns `None` if they are malformed.
    pub fn restore(front: Context, bytes: &[u8], layout: &WindowLayout) -> Option<Self> {
        let mut cursor = Self::new(front).get_front_cursor();
        while cursor.read_entry(bytes, layout).is_some() {}
        (cursor.offset == bytes.len()).then_some(Self {
            front,
            back: cursor.context,
            used_bytes: bytes.len() as u16,
        })
    }

    /// The number of indices from the oldest entry on, with those in gaps.
    pub fn block_count(&self) -> u32 {
        self.back.next_index - self.front.next_index
    }

    fn get_front_cursor(&self) -> Cursor {
        Cursor {
            context: self.front,
            offset: 0,
        }
    }

    /// The entries from the oldest to the newest.
    pub fn iter<'a>(
        &self,
        memory: &'a [u8],
        layout: WindowLayout,
    ) -> impl Iterator<Item = BufferEntry<'a>> + Clone + use<'a> {
        let bytes = &memory[..self.used_bytes.into()];
        let mut cursor = self.get_front_cursor();
        core::iter::from_fn(move || cursor.read_entry(bytes, &layout))
    }

    /// The size of the entry that [`Self::push`] would write for `reading`.
    pub fn get_entry_bytes(&self, reading: &ReadingRef<'_>, layout: &WindowLayout) -> usize {
        let has_mark = self.back.is_deferring;
        let interval_ms = reading.timestamp_ms - self.back.timestamp_ms.get();
        usize::from(interval_ms != self.back.interval_ms.get()) * get_varint_length(interval_ms)
            + usize::from(reading.payload[0] != self.back.first_byte)
            + usize::from(has_mark)
            + usize::from(has_mark || reading.payload.len() > LONG_LENGTH.into())
            + reading.payload.len()
            + layout.get_witness_bytes(reading.index)
    }

    /// Appends the block with the next index. It must fit, and its timestamp must not be earlier
    /// than the newest entry's.
    pub fn push(&mut self, memory: &mut [u8], block: BlockRef<'_>) {
        let payload_tail = &block.reading.payload[1..];
        let context = Context {
            next_index: block.reading.index + 1,
            timestamp_ms: U48::new(block.reading.timestamp_ms),
            interval_ms: U48::new(block.reading.timestamp_ms - self.back.timestamp_ms.get()),
            first_byte: block.reading.payload[0],
            is_deferring: false,
        };
        let has_interval = context.interval_ms != self.back.interval_ms;
        let has_first_byte = context.first_byte != self.back.first_byte;
        let has_mark = self.back.is_deferring;
        let short_length = match has_mark {
            true => LONG_LENGTH,
            false => LONG_LENGTH.min(payload_tail.len() as u8),
        };
        let flags =
            FLAG_INTERVAL * u8::from(has_interval) + FLAG_FIRST_BYTE * u8::from(has_first_byte);
        let mut writer = ByteWriter::new(&mut memory[self.used_bytes.into()..]);
        writer.write_u8(flags | short_length);
        if has_interval {
            writer.write_varint(context.interval_ms.get());
        }
        if has_first_byte {
            writer.write_u8(context.first_byte);
        }
        if has_mark {
            writer.write_u8(DEFERRAL_MARK);
        }
        if short_length == LONG_LENGTH {
            writer.write_u8(payload_tail.len() as u8);
        }
        writer.write_bytes(payload_tail);
        writer.write_bytes(block.witnesses);
        self.used_bytes += writer.offset() as u16;
        self.back = context;
    }

    /// Returns the end and the first index of the gap that follows the entries which fit in `max_bytes` with it.
    fn find_final_gap(
        &self,
        memory: &[u8],
        layout: &WindowLayout,
        max_bytes: usize,
    ) -> (Cursor, u32) {
        let mut cursor = self.get_front_cursor();
        let (mut kept, mut gap_index) = (cursor, self.front.next_index);
        while let Some(entry) = cursor.read_entry(&memory[..self.used_bytes.into()], layout) {
            let has_gap = entry.index + 1 < cursor.context.next_index;
            let offset = cursor.offset + GAP_BYTES * usize::from(!has_gap);
            if offset > max_bytes {
                break;
            }
            (kept, gap_index) = (Cursor { offset, ..cursor }, entry.index + 1);
        }
        (kept, gap_index)
    }

    /// The first index whose block [`Self::omit`] would evict or leave out.
    pub fn find_first_omitted_index(
        &self,
        memory: &[u8],
        layout: &WindowLayout,
        max_bytes: usize,
    ) -> u32 {
        self.find_final_gap(memory, layout, max_bytes)
            .0
            .context
            .next_index
    }

    /// Like [`Self::push`], but stores only that `reading` has been taken. Evicts the newest entries until the
    /// queue has at most `max_bytes`, and returns the first index of its final gap.
    pub fn omit(
        &mut self,
        memory: &mut [u8],
        layout: &WindowLayout,
        (reading, max_bytes): (&ReadingRef<'_>, usize),
    ) -> u32 {
        let used_bytes = usize::from(self.used_bytes);
        let (kept, gap_index) = self.find_final_gap(memory, layout, max_bytes);
        memory[kept.offset.min(used_bytes)..used_bytes].fill(0);
        (self.back, self.used_bytes) = (kept.context, kept.offset as u16);
        self.back.next_index = reading.index + 1;
        self.back.timestamp_ms = U48::new(reading.timestamp_ms);
        match kept.offset.checked_sub(GAP_BYTES) {
            Some(gap_offset) => {
                let mut writer = ByteWriter::new(&mut memory[gap_offset..]);
                writer.write_bytes(&GAP_PREFIX);
                writer.write_bytes(&{ self.back.next_index }.to_le_bytes());
                writer.write_bytes(&self.back.timestamp_ms.0);
            }
            None => self.front = self.back,
        }
        gap_index
    }

    /// Sets `flag` on the entries in `indices`, and calls `on_change` for each that lacked it.
    pub fn set_flag(
        &self,
        memory: &mut [u8],
        layout: &WindowLayout,
        (indices, flag): (core::ops::Range<u32>, u8),
        mut on_change: impl FnMut(&BufferEntry<'_>),
    ) {
        let bytes = &mut memory[..self.used_bytes.into()];
        let mut cursor = self.get_front_cursor();
        while cursor.context.next_index < indices.end {
            let header_offset = cursor.offset;
            let Some(entry) = cursor.read_entry(bytes, layout) else {
                return;
            };
            if entry.index >= indices.start && !entry.has_flag(flag) {
                on_change(&entry);
                bytes[header_offset] |= flag;
            }
        }
    }

    /// The bytes that [`Self::release`] cannot free with `eviction`.
    pub fn count_kept_bytes(
        &self,
        memory: &[u8],
        layout: &WindowLayout,
        eviction: Eviction,
    ) -> usize {
        let bytes = &memory[..self.used_bytes.into()];
        let (mut cursor, mut offset) = (self.get_front_cursor(), 0);
        while (cursor.read_entry(bytes, layout))
            .is_some_and(|entry| entry.has_flag(FLAG_ACKED) || eviction.allows(&entry))
        {
            offset = cursor.offset;
        }
        bytes.len() - offset
    }

    /// Removes the oldest entries while they are acked, and those that `eviction` allows until
    /// `missing_bytes` are freed. Returns the indices from the first to the last evicted block, or `None`
    /// without a change if that does not free enough.
    pub fn release(
        &mut self,
        memory: &mut [u8],
        layout: &WindowLayout,
        (missing_bytes, eviction): (usize, Eviction),
    ) -> Option<core::ops::Range<u32>> {
        let used_bytes = usize::from(self.used_bytes);
        let mut cursor = self.get_front_cursor();
        let (mut new_front, mut evicted_indices) = (cursor, self.front.next_index..0);
        while let Some(entry) = cursor.read_entry(&memory[..used_bytes], layout) {
            if !entry.has_flag(FLAG_ACKED) {
                if !eviction.allows(&entry) || new_front.offset >= missing_bytes {
                    break;
                }
                evicted_indices.end = entry.index + 1;
            }
            new_front = cursor;
        }
        if new_front.offset < missing_bytes {
            return None;
        }
        if new_front.offset > 0 {
            let retained_bytes = used_bytes - new_front.offset;
            memory.copy_within(new_front.offset..used_bytes, 0);
            memory[retained_bytes..used_bytes].fill(0);
            self.front = new_front.context;
            self.used_bytes = retained_bytes as u16;
        }
        Some(evicted_indices)
    }
}
