//! The runs in which a sensor retains readings until a quorum has acked them or their blocks.
//!
//! Only acks release a run, and only acks and the time decide which readings join one. No custody
//! receipt therefore costs a retained reading. See `journal/retained-runs.md`.
//!
//! The runs precede the block queue in the buffer. Each has a 2-byte prefix of its length and flags.

use core::ops::Range;

use pastnet_protocol::{MAX_RUN_BYTES, ReadingRef, Run, RunExtension, WindowLayout};

use crate::Sensor;

pub(crate) const PREFIX_BYTES: usize = 2;
/// The run takes no further reading.
const IS_CLOSED: u16 = 1 << 15;
/// The run has a valid witness for every slot's present keys.
const PROVES_KEYS: u16 = 1 << 14;
const LENGTH_MASK: u16 = PROVES_KEYS - 1;
/// Neither an ack nor the radio's limit closes a run with fewer readings, whose witnesses would cost
/// more than those of its blocks.
const MIN_READINGS: usize = 8;
/// The header and the link tag of a run's frame.
const FRAME_OVERHEAD_BYTES: usize = 22;
/// With 7 slots, a run with this many bytes besides its witnesses takes four fragments.
const MIN_READING_BYTES: usize = 98;

/// The bookkeeping of the runs. Their bytes are in [`crate::memory::Memory`].
#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Runs {
    pub used_bytes: u16,
    /// The blocks' witnesses may not cover the readings before this index, after an eviction or a rekey.
    pub unproven_end_index: u32,
    /// The first block that was evicted without an ack, or `u32::MAX`. It is not stored.
    pub first_evicted_index: u32,
    /// The blocks from this index on hold no unretained reading, and no witness of one.
    pub best_effort_end_index: u32,
}

impl Runs {
    pub const EMPTY: Self = Self {
        used_bytes: 0,
        unproven_end_index: 0,
        first_evicted_index: u32::MAX,
        best_effort_end_index: 0,
    };
}

pub(crate) struct StoredRun<'a> {
    pub run: Run<'a>,
    /// The offset of the prefix.
    offset: usize,
    flags: u16,
}

impl StoredRun<'_> {
    pub fn first_index(&self) -> u32 {
        self.run.first_reading().index
    }

    pub fn proves_keys(&self) -> bool {
        self.flags & PROVES_KEYS != 0
    }

    fn get_byte_range(&self) -> Range<usize> {
        self.offset..self.offset + PREFIX_BYTES + self.run.as_bytes().len()
    }
}

/// Iterates over the runs in `bytes` from the oldest, until their end or a malformed one.
fn iter_runs(bytes: &[u8], layout: WindowLayout) -> impl Iterator<Item = StoredRun<'_>> {
    let mut offset = 0;
    core::iter::from_fn(move || {
        let (prefix, rest) = bytes[offset..].split_first_chunk()?;
        let flags = u16::from_le_bytes(*prefix);
        let run = Run::parse_header(rest.get(..usize::from(flags & LENGTH_MASK))?, &layout).ok()?;
        let stored = StoredRun { run, offset, flags };
        offset = stored.get_byte_range().end;
        Some(stored)
    })
}

/// Whether the stored `bytes` are well-formed runs.
pub(crate) fn validate_runs(bytes: &[u8], layout: WindowLayout) -> bool {
    let runs = iter_runs(bytes, layout)
        .take_while(|stored| Run::parse(stored.run.as_bytes(), &layout).is_ok());
    runs.last().map_or(0, |stored| stored.get_byte_range().end) == bytes.len()
}

/// A reading that is encoded for the runs, and not stored yet.
pub(crate) struct Retention {
    extension: RunExtension,
    /// The offset of the prefix of the reading's run.
    offset: usize,
}

impl Retention {
    /// The size of all runs with the reading.
    pub fn get_used_bytes(&self) -> usize {
        self.offset + PREFIX_BYTES + self.extension.get_run_length()
    }
}

impl Sensor {
    pub(crate) fn iter_runs(&self) -> impl Iterator<Item = StoredRun<'_>> {
        let layout = self.config.layout();
        let bytes = &self.memory.split(&layout).buffer[..self.runs.used_bytes.into()];
        iter_runs(bytes, layout)
    }

    /// Whether a run holds the reading at `index`, which no custody receipt can then delete.
    pub fn is_retained(&self, index: u32) -> bool {
        let mut is_found = false;
        if let Some(stored) = (self
            .iter_runs()
            .filter(|stored| stored.first_index() <= index))
        .last()
        {
            (stored.run).for_each_reading(|reading| is_found |= reading.index == index);
        }
        is_found
    }

    /// The first index that no run holds, among those for which the queue may have witnesses.
    pub(crate) fn find_first_unretained_index(&self) -> u32 {
        let mut index = (self.buffer.front.next_index).saturating_sub(self.get_window_reach());
        for stored in self.iter_runs() {
            (stored.run).for_each_reading(|reading| index += u32::from(reading.index == index));
        }
        index
    }

    /// The size up to which a run fits in one packet, or else in few fragments.
    pub(crate) fn get_max_run_bytes(&self) -> usize {
        (usize::from(self.config.max_frame_bytes).saturating_sub(FRAME_OVERHEAD_BYTES))
            .max(self.config.layout().get_all_witness_bytes() + MIN_READING_BYTES)
            .min(MAX_RUN_BYTES)
    }

    /// The bits for the count of the samples that `interval_ms` can omit. They are spent whether or not
    /// those samples were taken, so that receipts do not change the size of a run.
    pub(crate) fn get_step_bits(&self, interval_ms: u64) -> u32 {
        let omitted_count = (interval_ms / self.config.sample_period_ms).saturating_sub(1);
        u64::BITS - omitted_count.leading_zeros()
    }

    /// Encodes `reading` for the open run, or else for a new one.
    pub(crate) fn prepare_retention(&self, reading: &ReadingRef<'_>) -> Retention {
        let extend = |stored: StoredRun<'_>| {
            let run = (stored.flags & IS_CLOSED == 0).then_some(stored.run)?;
            let extension = run.encode_extension(reading, |ms| self.get_step_bits(ms))?;
            let offset = stored.offset;
            (extension.get_run_length() <= self.get_max_run_bytes()
                || run.reading_count() < MIN_READINGS)
                .then_some(Retention { extension, offset })
        };
        (self.iter_runs().last().and_then(extend)).unwrap_or_else(|| Retention {
            extension: RunExtension::start_run(reading, &self.config.layout()),
            offset: self.runs.used_bytes.into(),
        })
    }

    /// Stores the reading of `retention`, which must fit. Returns the offset of its run's witnesses in
    /// the buffer.
    pub(crate) fn store_retention(&mut self, retention: &Retention) -> usize {
        let Retention { extension, offset } = retention;
        let proves_keys = self.needs_key_proof_run();
        if extension.starts_run() {
            self.close_run();
        }
        let (old_end, new_end) = (self.runs.used_bytes.into(), retention.get_used_bytes());
        let buffer = self.memory.split_mut(&self.config.layout()).buffer;
        buffer.copy_within(
            old_end..old_end + usize::from(self.buffer.used_bytes),
            new_end,
        );
        buffer[old_end..new_end].fill(0);
        self.runs.used_bytes = new_end as u16;
        let witness_offset = extension.apply(&mut buffer[offset + PREFIX_BYTES..new_end]);
        let added_flags = PROVES_KEYS * u16::from(proves_keys && extension.starts_run());
        self.update_prefix(*offset, |prefix| {
            prefix & !LENGTH_MASK | added_flags | extension.get_run_length() as u16
        });
        offset + PREFIX_BYTES + witness_offset
    }

    fn update_prefix(&mut self, offset: usize, update: impl FnOnce(u16) -> u16) {
        let prefix = &mut self.memory.split_mut(&self.config.layout()).buffer[offset..];
        let value = update(u16::from_le_bytes([prefix[0], prefix[1]]));
        prefix[..PREFIX_BYTES].copy_from_slice(&value.to_le_bytes());
    }

    /// Makes the next retained reading start a new run.
    pub(crate) fn close_run(&mut self) {
        if let Some(offset) = self.iter_runs().last().map(|stored| stored.offset) {
            self.update_prefix(offset, |prefix| prefix | IS_CLOSED);
        }
    }

    /// Records that the keys have changed since any run was started.
    pub(crate) fn revoke_key_proof_run(&mut self) {
        let offset = (self.iter_runs().find(StoredRun::proves_keys)).map(|stored| stored.offset);
        if let Some(offset) = offset {
            self.update_prefix(offset, |prefix| prefix & !PROVES_KEYS);
        }
    }

    /// Records that the windows which hold a block before `end_index` may lack blocks or mix keys.
    pub(crate) fn distrust_windows(&mut self, end_index: u32) {
        let unproven_end_index = end_index.saturating_add(self.get_window_reach());
        self.runs.unproven_end_index = unproven_end_index.max(self.runs.unproven_end_index);
    }

    /// The greatest distance between two indices of one window.
    fn get_window_reach(&self) -> u32 {
        u32::from(self.config.window_length) - 1
    }

    fn needs_own_ack(&self, stored: &StoredRun<'_>) -> bool {
        stored.first_index() < self.runs.unproven_end_index
    }

    pub(crate) fn has_unproven_runs(&self) -> bool {
        (self.iter_runs().next()).is_some_and(|oldest| self.needs_own_ack(&oldest))
    }

    /// The first index of the run to send next. A run of readings waits until its blocks have left the
    /// queue, so that each reading is reported as acked by exactly one of the two.
    pub(crate) fn find_due_run(&self) -> Option<u32> {
        let front_index = self.buffer.front.next_index;
        let is_due =
            |stored: &StoredRun<'_>| self.needs_own_ack(stored) && stored.flags & IS_CLOSED != 0;
        let key_proof = (self.iter_runs().filter(is_due))
            .find(|stored| stored.proves_keys() && !stored.run.first_reading().has_values());
        let oldest = || {
            (self.iter_runs().next())
                .filter(|oldest| is_due(oldest) && oldest.run.find_last_reading().0 < front_index)
        };
        key_proof.or_else(oldest).map(|stored| stored.first_index())
    }

    /// Releases the run that starts at `first_index` after its ack, and calls `on_acked` for its readings
    /// whose blocks were evicted.
    pub(crate) fn release_acked_run(&mut self, first_index: u32, mut on_acked: impl FnMut(u32)) {
        let evicted_indices = self.runs.first_evicted_index
            ..(self.runs.unproven_end_index).saturating_sub(self.get_window_reach());
        let is_acked = |stored: &StoredRun<'_>| stored.first_index() == first_index;
        if let Some(stored) = self.iter_runs().find(is_acked) {
            stored.run.for_each_reading(|reading| {
                if evicted_indices.contains(&reading.index) && reading.has_values() {
                    on_acked(reading.index);
                }
            });
        }
        self.remove_run(|_, stored| is_acked(stored));
        if !self.has_unproven_runs() {
            self.runs.first_evicted_index = u32::MAX;
        }
    }

    /// After an ack, releases the runs whose windows are all acked as blocks, and closes the open run if
    /// that lets a later ack release enough.
    pub(crate) fn release_redundant_runs(&mut self) {
        let end_index = (self.buffer.front.next_index).saturating_sub(self.get_window_reach());
        while self.remove_run(|sensor, stored| {
            !sensor.needs_own_ack(stored)
                && stored.first_index() < end_index
                && stored.run.find_last_reading().0 < end_index
        }) {
            self.has_unretained_blocks = false;
        }
        let is_complete = |open: StoredRun<'_>| {
            (open.run.reading_count() >= MIN_READINGS && open.first_index() < end_index)
                || self.needs_own_ack(&open)
        };
        if self.iter_runs().last().is_some_and(is_complete) {
            self.close_run();
        }
    }

    /// Removes the oldest run for which `is_removed` holds. Returns whether there was one.
    fn remove_run(&mut self, is_removed: impl Fn(&Self, &StoredRun<'_>) -> bool) -> bool {
        let Some(stored) = self.iter_runs().find(|stored| is_removed(self, stored)) else {
            return false;
        };
        let (range, proves_keys) = (stored.get_byte_range(), stored.proves_keys());
        let end = self.get_used_bytes();
        let buffer = self.memory.split_mut(&self.config.layout()).buffer;
        buffer.copy_within(range.end..end, range.start);
        buffer[end - range.len()..end].fill(0);
        self.runs.used_bytes -= range.len() as u16;
        if proves_keys {
            (self.unproved_key_slots, self.is_dirty) = (0, true);
        }
        true
    }
}
