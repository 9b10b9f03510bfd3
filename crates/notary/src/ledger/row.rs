//! One candidate block in memory, with the testimony that supports its reading.
//!
//! A notary holds an hour of rows, so the layout is packed into 64 bytes.

use std::cmp::Ordering;

use pastnet_evidence::{ReceiveTime, SlotId, SlotSet, SlotTimes, compute_quorum_time_s};
use pastnet_protocol::{MAX_SLOTS, Quorum, ReadingRef, WindowLayout};
use serde::{Deserialize, Serialize};

use super::ClosedRange;

/// The peer and the path by which a candidate arrived. Each has its own quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// The slot forwarded the sensor's frame as its origin.
    Origin(SlotId),
    /// The slot offered the block during repair or catch-up.
    Repair(SlotId),
    /// The slot's testimony or seal named the reading.
    Testimony(SlotId),
}

impl Source {
    /// Returns the peer's slot.
    pub fn get_slot(self) -> SlotId {
        let (Self::Origin(slot) | Self::Repair(slot) | Self::Testimony(slot)) = self;
        slot
    }
}

/// Bits of [`Row::flags`].
pub mod flag {
    /// The row has the block's witnesses. A row made from testimony has only the reading.
    pub const HAS_WITNESSES: u8 = 1;
    /// The preceding row has the same reading with other witnesses, and holds its testimony.
    pub const VARIANT: u8 = 1 << 1;
    /// The row counts against its source's quota.
    pub const USES_QUOTA: u8 = 1 << 2;
    /// The row's witnesses are only this slot's, if one is due, and a zero byte that marks them as partial.
    pub const PARTIAL: u8 = 1 << 3;
    /// This station vouched for the reading.
    pub const VOUCHED: u8 = 1 << 4;
    /// An earlier holder of this slot vouched for the reading, or `k + 1` slots did before it expired.
    pub const INHERITED: u8 = 1 << 5;
    /// The reading is in a sealed segment. The row remains only to complete an adjacent window.
    pub const SEALED: u8 = 1 << 6;
    /// The reading is in an uncertified seal. The row remains only while it can be certified.
    pub const IN_UNCERTIFIED_SEAL: u8 = 1 << 7;
}

/// A time as testimony states it, and raised to the bound of that testimony's key period.
pub type Signed<T> = [T; 2];

/// A candidate for one index of one sensor.
#[derive(Clone, Debug)]
pub struct Row {
    pub index: u32,
    /// The Unix second at which the row was stored, or 0 if the clock was unconfirmed.
    pub stored_s: u32,
    pub timestamp_ms: u64,
    bytes: Bytes,
    times: ReceiveTimes,
    /// The slots that testified for the reading.
    pub attested: SlotSet,
    /// The subset of `attested` whose signatures precede any declared capture of their station.
    pub(super) trusted: SlotSet,
    pub source: Source,
    pub(super) flags: u8,
}

const _: () = assert!(size_of::<Row>() <= 64);

impl Row {
    /// Creates a row without testimony. `witnesses` is `None` if only the reading is known.
    #[inline]
    pub fn new(
        reading: ReadingRef<'_>,
        witnesses: Option<&[u8]>,
        source: Source,
        stored_s: u32,
    ) -> Self {
        Self {
            index: reading.index,
            stored_s,
            timestamp_ms: reading.timestamp_ms,
            bytes: Bytes::new(reading.payload, witnesses.unwrap_or_default()),
            times: ReceiveTimes::EMPTY,
            attested: SlotSet::EMPTY,
            trusted: SlotSet::EMPTY,
            source,
            flags: witnesses.map_or(0, |_| flag::HAS_WITNESSES),
        }
    }

    #[inline]
    pub fn reading(&self) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index,
            timestamp_ms: self.timestamp_ms,
            payload: self.bytes.split().0,
        }
    }

    #[inline]
    pub fn witnesses(&self) -> Option<&[u8]> {
        self.has(flag::HAS_WITNESSES).then(|| self.bytes.split().1)
    }

    /// Returns true if any of `flags` is set.
    #[inline]
    pub fn has(&self, flags: u8) -> bool {
        self.flags & flags != 0
    }

    /// Takes the witnesses and storage time of `block`, which has the same reading.
    pub(super) fn adopt_block(&mut self, block: &Row) {
        self.bytes = block.bytes.clone();
        self.stored_s = block.stored_s;
        self.flags =
            self.flags & !flag::PARTIAL | block.flags & (flag::HAS_WITNESSES | flag::PARTIAL);
    }

    /// Sets [`flag::PARTIAL`] if the witnesses have a length that no whole block of `layout` has.
    #[inline]
    pub fn with_partial_flag(mut self, layout: &WindowLayout) -> Self {
        let length = self.bytes.split().1.len();
        if length == 1 || length == usize::from(layout.witness_length) + 1 {
            self.flags |= flag::PARTIAL;
        }
        self
    }

    /// Returns the indices and timestamps that `rows` span. They ascend, and are at least one.
    pub(super) fn get_span(rows: &[Row]) -> ClosedRange {
        let timestamps = rows.iter().map(|row| row.timestamp_ms);
        ClosedRange {
            first_index: rows[0].index,
            last_index: rows[rows.len() - 1].index,
            first_ms: timestamps.clone().fold(u64::MAX, u64::min),
            last_ms: timestamps.fold(0, u64::max),
        }
    }

    /// Returns true if one sensor cannot have taken both this reading and `other`.
    pub fn contradicts(&self, other: ReadingRef<'_>) -> bool {
        match self.index.cmp(&other.index) {
            Ordering::Equal => self.reading() != other,
            order => self.timestamp_ms.cmp(&other.timestamp_ms) == order.reverse(),
        }
    }

    /// Returns the times that `slot` signed for the reading.
    #[inline]
    pub fn get_slot_times(&self, slot: SlotId) -> Option<Signed<SlotTimes>> {
        let times = self.attested.contains(slot).then(|| self.times.get(slot))?;
        Some(times.map(|[earliest_s, undeclared_s]| SlotTimes {
            earliest_s,
            undeclared_s: self.trusted.contains(slot).then_some(undeclared_s),
        }))
    }

    /// Iterates over the times of each slot in `attested`.
    #[inline]
    pub(super) fn list_slot_times(&self) -> impl Iterator<Item = Signed<SlotTimes>> {
        (self.attested.iter()).filter_map(|slot| self.get_slot_times(slot))
    }

    /// Returns true if the row holds different times of one slot.
    pub fn has_repeated_testimony(&self) -> bool {
        let differs = |times: SlotTimes| times.undeclared_s > Some(times.earliest_s);
        matches!(self.times, ReceiveTimes::Wide(_)) && self.list_slot_times().flatten().any(differs)
    }

    /// Returns true if testimony of `slot` with `times_s` would change the row.
    #[inline]
    pub fn is_improved_by(&self, slot: SlotId, times_s: Signed<u32>, is_trusted: bool) -> bool {
        let is_earlier = |(held, received_s): (SlotTimes, u32)| {
            SlotTimes::extend(Some(held), received_s, !is_trusted) != held
        };
        (self.get_slot_times(slot)).is_none_or(|held| held.into_iter().zip(times_s).any(is_earlier))
    }

    /// Records testimony of `slot`, extending its [`SlotTimes`] if it testified before.
    #[inline(always)]
    pub fn add_testimony(&mut self, slot: SlotId, times_s: Signed<u32>, is_trusted: bool) {
        let [stated_s, bounded_s] = times_s;
        match self.attested.contains(slot) {
            false => (self.times).set(slot, [[stated_s; 2], [bounded_s; 2]], self.attested),
            true => self.add_repeated_testimony(slot, times_s, is_trusted),
        }
        self.attested.insert(slot);
        if is_trusted {
            self.trusted.insert(slot);
        }
    }

    #[cold]
    fn add_repeated_testimony(&mut self, slot: SlotId, times_s: Signed<u32>, is_trusted: bool) {
        let held = self.get_slot_times(slot);
        let extend = |kind: usize| {
            let times = SlotTimes::extend(held.map(|held| held[kind]), times_s[kind], !is_trusted);
            [
                times.earliest_s,
                times.undeclared_s.unwrap_or(times.earliest_s),
            ]
        };
        (self.times).set(slot, std::array::from_fn(extend), self.attested);
    }

    /// Marks the reading as sealed and forgets its testimony, which is about to be pruned.
    pub(super) fn mark_sealed(&mut self) {
        self.flags = (self.flags | flag::SEALED) & !flag::VOUCHED;
        (self.attested, self.trusted, self.times) =
            (SlotSet::EMPTY, SlotSet::EMPTY, ReceiveTimes::EMPTY);
    }

    /// Returns true if `q` slots testified for the reading.
    #[inline]
    pub fn is_certified(&self, quorum: Quorum) -> bool {
        self.attested.len() >= quorum.size()
    }

    /// Returns true if the reading is certified or sealed.
    #[inline]
    pub fn is_settled(&self, quorum: Quorum) -> bool {
        self.has(flag::SEALED) || self.is_certified(quorum)
    }

    /// Returns true if the reading is known only from the testimony of at most `k` other slots. This
    /// notary returned no share for it, so it need not list, pass on or keep it.
    #[inline]
    pub fn is_unsupported_testimony(&self) -> bool {
        matches!(self.source, Source::Testimony(_))
            && self.flags & (flag::USES_QUOTA | flag::INHERITED) == flag::USES_QUOTA
    }

    /// Returns true if dropping the row, while it has no certificate, could lose an acknowledged reading.
    pub(super) fn needs_uncertified_seal(&self) -> bool {
        !self.has(flag::IN_UNCERTIFIED_SEAL) && !self.is_unsupported_testimony()
    }

    /// Returns true if this station vouched for the reading, and it is neither certified nor sealed.
    #[inline]
    pub fn is_open_vouch(&self, quorum: Quorum) -> bool {
        self.has(flag::VOUCHED) && !self.is_settled(quorum)
    }

    /// Returns the receive time of the certificate, if there is one.
    #[inline]
    pub fn get_receive_time(&self, quorum: Quorum) -> Option<ReceiveTime> {
        match self.times {
            _ if !self.is_certified(quorum) => None,
            // A seal calls this several times per row, and usually all `offsets` are 0.
            ReceiveTimes::Narrow(base_s, offsets)
                if offsets == [0; NARROW_SLOTS] && self.trusted == self.attested =>
            {
                let time = Some(ReceiveTime::from_unanimous_time(base_s));
                debug_assert_eq!(time, self.compute_receive_time(quorum));
                time
            }
            _ => self.compute_receive_time(quorum),
        }
    }

    #[inline(never)]
    fn compute_receive_time(&self, quorum: Quorum) -> Option<ReceiveTime> {
        let slots = self.attested.iter().zip(self.list_slot_times());
        let quorum_s = match self.times {
            ReceiveTimes::Narrow(..) => u32::MAX,
            _ => compute_quorum_time_s(
                quorum,
                slots.map(|(slot, [stated, _])| (slot, stated.earliest_s)),
            ),
        };
        let limit = |(stated_s, bounded_s): (u32, u32)| stated_s.max(quorum_s).min(bounded_s);
        let slot_times = self.list_slot_times().map(|[stated, bounded]| SlotTimes {
            earliest_s: limit((stated.earliest_s, bounded.earliest_s)),
            undeclared_s: stated.undeclared_s.zip(bounded.undeclared_s).map(limit),
        });
        ReceiveTime::compute(quorum, slot_times)
    }

    /// Returns the certificate's `received_at`.
    #[inline]
    pub fn get_certified_time(&self, quorum: Quorum) -> Option<u32> {
        Some(self.get_receive_time(quorum)?.get_received_s())
    }

    /// Returns the certificate's `received_at` if `k + 1` undeclared stations signed it. Sealing
    /// any other certificate would give fresh signatures to the claims of captured stations.
    #[inline]
    pub fn get_sealable_time(&self, quorum: Quorum) -> Option<u32> {
        self.get_receive_time(quorum)?.trusted_s
    }

    /// Returns true if a declaration has raised or voided the certificate's `received_at`.
    #[inline]
    pub fn is_raised(&self, quorum: Quorum) -> bool {
        self.get_receive_time(quorum)
            .is_some_and(|time| time.trusted_s != Some(time.signed_s))
    }
}

const INLINE_BYTES: usize = 21;

/// A payload followed by witnesses. A single-channel block needs no allocation.
#[derive(Clone, Debug)]
enum Bytes {
    /// The lengths of the payload and of both parts, and the parts.
    Inline(u8, u8, [u8; INLINE_BYTES]),
    /// The length of the payload, and both parts.
    Heap(u32, Box<[u8]>),
}

impl Bytes {
    #[inline]
    fn new(payload: &[u8], witnesses: &[u8]) -> Self {
        let length = payload.len() + witnesses.len();
        if length > INLINE_BYTES {
            return Self::Heap(payload.len() as u32, [payload, witnesses].concat().into());
        }
        let mut bytes = [0; INLINE_BYTES];
        copy_short_bytes(&mut bytes[..payload.len()], payload);
        copy_short_bytes(&mut bytes[payload.len()..length], witnesses);
        Self::Inline(payload.len() as u8, length as u8, bytes)
    }

    #[inline]
    fn split(&self) -> (&[u8], &[u8]) {
        match self {
            Self::Inline(middle, end, bytes) => bytes[..*end as usize].split_at(*middle as usize),
            Self::Heap(middle, bytes) => bytes.split_at(*middle as usize),
        }
    }
}

/// Like `copy_from_slice`, with two overlapping moves instead of a call for the usual lengths.
#[inline(always)]
fn copy_short_bytes(destination: &mut [u8], source: &[u8]) {
    #[inline(always)]
    fn copy_ends<const N: usize>(destination: &mut [u8], source: &[u8]) {
        let offset = source.len() - N;
        destination[..N].copy_from_slice(&source[..N]);
        destination[offset..][..N].copy_from_slice(&source[offset..][..N]);
    }
    match source.len() {
        2..=4 => copy_ends::<2>(destination, source),
        8..=16 => copy_ends::<8>(destination, source),
        _ => destination.copy_from_slice(source),
    }
}

const NARROW_SLOTS: usize = 11;

/// Each attesting slot's earliest receive time, and its earliest undeclared one.
#[derive(Clone, Debug)]
enum ReceiveTimes {
    /// A base time, and each slot's one offset from it. Honest times lie within a minute of each other.
    Narrow(u32, [i8; NARROW_SLOTS]),
    Wide(Box<[Signed<[u32; 2]>; MAX_SLOTS]>),
}

impl ReceiveTimes {
    const EMPTY: Self = Self::Narrow(0, [0; NARROW_SLOTS]);

    #[inline]
    fn get(&self, slot: SlotId) -> Signed<[u32; 2]> {
        match self {
            Self::Narrow(base_s, offsets) => {
                [[base_s.wrapping_add_signed(offsets[slot].into()); 2]; 2]
            }
            Self::Wide(times) => times[slot],
        }
    }

    /// Sets the times of `slot`. `present` holds the slots that already have some.
    #[inline(always)]
    fn set(&mut self, slot: SlotId, times_s: Signed<[u32; 2]>, present: SlotSet) {
        // A comparison of the arrays would store them and reload them at other offsets, which stalls the core.
        let [[first_s, second_s], [third_s, fourth_s]] = times_s;
        let is_single_time = (first_s ^ second_s) | (first_s ^ third_s) | (first_s ^ fourth_s) == 0;
        if let Self::Narrow(base_s, offsets) = self {
            if present.is_empty() {
                *base_s = first_s;
            }
            let offset = i8::try_from(i64::from(first_s) - i64::from(*base_s));
            match (offset, offsets.get_mut(usize::from(slot))) {
                (Ok(offset), Some(entry)) if is_single_time => {
                    return *entry = offset;
                }
                _ => self.widen(present),
            }
        }
        if let Self::Wide(times) = self {
            times[slot] = times_s;
        }
    }

    #[cold]
    fn widen(&mut self, present: SlotSet) {
        let mut times = Box::new([[[0; 2]; 2]; MAX_SLOTS]);
        (present.iter()).for_each(|slot| times[slot] = self.get(slot));
        *self = Self::Wide(times);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUORUM: Quorum = Quorum { f: 3, k: 2 };

    fn create_row() -> Row {
        Row::new(
            ReadingRef {
                index: 1,
                timestamp_ms: 1000,
                payload: &[1, 2],
            },
            None,
            Source::Testimony(SlotId(0)),
            0,
        )
    }

    #[test]
    fn two_early_times_cannot_move_the_certified_time() {
        let mut row = create_row();
        for (slot, received_s) in [(0, 5000), (1, 1), (2, 2), (3, 5002)] {
            row.add_testimony(SlotId(slot), [received_s; 2], true);
        }
        assert_eq!(row.get_certified_time(QUORUM), None);
        row.add_testimony(SlotId(4), [5001; 2], true);
        assert_eq!(row.get_certified_time(QUORUM), Some(5000));
    }

    #[test]
    fn repeated_testimony_of_one_slot_counts_once_with_its_earliest_time() {
        let mut row = create_row();
        for received_s in [30, 10, 20, 40, 50] {
            row.add_testimony(SlotId(6), [received_s; 2], true);
        }
        assert!(!row.is_certified(QUORUM));
        assert!(!row.is_improved_by(SlotId(6), [10; 2], true));
        assert!(row.is_improved_by(SlotId(6), [9; 2], true));
    }

    #[test]
    fn certificate_with_only_k_undeclared_signers_is_not_sealable() {
        let mut row = create_row();
        for slot in 0..5 {
            row.add_testimony(SlotId(slot), [100 + u32::from(slot); 2], slot >= 3);
        }
        assert_eq!(row.get_certified_time(QUORUM), Some(102));
        assert_eq!(row.get_sealable_time(QUORUM), None);
    }

    #[test]
    fn declared_testimony_does_not_lower_the_undeclared_time_of_its_slot() {
        let mut row = create_row();
        (0..7).for_each(|slot| row.add_testimony(SlotId(slot), [90; 2], true));
        (0..3).for_each(|slot| row.add_testimony(SlotId(slot), [70; 2], false));
        assert_eq!(row.get_sealable_time(QUORUM), Some(90));
        assert!(row.is_raised(QUORUM) && row.is_improved_by(SlotId(0), [80; 2], true));
    }

    #[test]
    fn key_period_raises_no_time_above_that_of_a_quorum() {
        let mut row = create_row();
        (0..4).for_each(|slot| row.add_testimony(SlotId(slot), [10 + u32::from(slot), 9000], true));
        row.add_testimony(SlotId(4), [9500; 2], true);
        assert_eq!(row.get_sealable_time(QUORUM), Some(9000));
        assert!(row.is_improved_by(SlotId(0), [9, 9000], true));
        row.add_testimony(SlotId(5), [20, 9000], true);
        assert_eq!(row.get_sealable_time(QUORUM), Some(20));
    }

    #[test]
    fn long_block_keeps_its_payload_and_witnesses() {
        let reading = ReadingRef {
            index: 0,
            timestamp_ms: 0,
            payload: &[7; 40],
        };
        let row = Row::new(reading, Some(&[9; 56]), Source::Origin(SlotId(1)), 0);
        assert_eq!(row.reading(), reading);
        assert_eq!(row.witnesses(), Some(&[9; 56][..]));
    }
}
