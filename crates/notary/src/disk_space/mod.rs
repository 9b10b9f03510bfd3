//! What a station stops storing as its disk fills, so that it can go on with everything else.

mod reserve;

use std::sync::Arc;

use pastnet_evidence::{Excerpt, Record, RecordBody};
use pastnet_storage::FileSystem;

use self::reserve::ReservingFileSystem;
use crate::message::CellMessage;
use crate::sync::SyncBody;

/// The free space below which a station saves no frame. It exceeds a checkpoint and a seal.
pub const MIN_FREE_DISK_BYTES: u64 = 64 << 20;
/// The free space from which it saves frames again. The difference keeps it from alternating.
const RESUMING_FREE_BYTES: u64 = MIN_FREE_DISK_BYTES + (8 << 20);
/// The part of that margin that the spool may take. It counts as free for saves, because only they empty the spool.
pub const SPOOL_MARGIN_BYTES: u64 = MIN_FREE_DISK_BYTES / 4;
/// The free space below which it stores only records.
pub const EXHAUSTED_DISK_BYTES: u64 = MIN_FREE_DISK_BYTES / 2;
pub const FULL_DISK_REASON: &str = "the station's disk is full";
/// Holds a commit of a checkpoint, or over a thousand declarations.
pub const DATA_RESERVE_BYTES: u64 = 2 << 20;
/// Holds several copies of the signing key.
const KEYS_RESERVE_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskState {
    #[default]
    Available,
    /// The station saves no frame, and so acks none. It still certifies and seals what its cell holds.
    Full,
    /// It stores nothing of its cells but records and write-backs either. To its peers it is a member that misses messages.
    Exhausted,
}

impl DiskState {
    /// Returns false if `message` is to be dropped, because handling it can take space. Unlike a refusal,
    /// a lost message makes no relay give up a frame.
    pub(crate) fn admits_message(self, message: &CellMessage<'_>) -> bool {
        match message {
            CellMessage::Save(_) => self == Self::Available,
            CellMessage::Testimony(_) | CellMessage::Seal(_) => self != Self::Exhausted,
            CellMessage::Sync(message) => {
                self != Self::Exhausted
                    || matches!(message.body, SyncBody::List(..) | SyncBody::Get(_))
            }
            CellMessage::Shares { .. }
            | CellMessage::Heartbeat(_)
            | CellMessage::Alarms(_)
            | CellMessage::Suspicion(..)
            | CellMessage::Endorsement(_)
            | CellMessage::Proposal(_) => true,
        }
    }

    fn find_next(self, free_bytes: u64, spool_bytes: u64, is_reserve_whole: bool) -> Self {
        match (
            self,
            free_bytes.saturating_add(spool_bytes.min(SPOOL_MARGIN_BYTES)),
        ) {
            _ if !is_reserve_whole || free_bytes < EXHAUSTED_DISK_BYTES => Self::Exhausted,
            (Self::Exhausted, ..RESUMING_FREE_BYTES) => Self::Exhausted,
            (_, ..MIN_FREE_DISK_BYTES) | (Self::Full, ..RESUMING_FREE_BYTES) => Self::Full,
            _ => Self::Available,
        }
    }
}

/// The two directories of a station, each with reserved space, and the state of the data's disk.
pub(crate) struct DiskSpace {
    keys: Arc<ReservingFileSystem>,
    data: Arc<ReservingFileSystem>,
    state: DiskState,
}

impl DiskSpace {
    /// The state is [`DiskState::Available`] until [`Self::measure_disks`].
    pub fn open(keys: Arc<dyn FileSystem>, data: Arc<dyn FileSystem>) -> Self {
        let space = Self {
            keys: Arc::new(ReservingFileSystem::open(keys, KEYS_RESERVE_BYTES, 0)),
            data: Arc::new(ReservingFileSystem::open(
                data,
                DATA_RESERVE_BYTES,
                MIN_FREE_DISK_BYTES,
            )),
            state: DiskState::Available,
        };
        space.keys.restore_reserve();
        space.data.restore_reserve();
        space
    }

    /// Returns the keys directory and the data directory, through which every write must go.
    pub fn get_directories(&self) -> (Arc<dyn FileSystem>, Arc<dyn FileSystem>) {
        (self.keys.clone(), self.data.clone())
    }

    /// Returns the state of the last measurement, unless a write has since found the disk full.
    pub fn get_state(&self) -> DiskState {
        match self.data.was_reserve_used() {
            true => DiskState::Exhausted,
            false => self.state,
        }
    }

    /// Runs once a second. Returns true if the disk has just ceased to be exhausted.
    pub fn measure_disks(&mut self, spool_bytes: u64) -> bool {
        let previous = self.get_state();
        self.keys.restore_reserve();
        let is_reserve_whole = self.data.restore_reserve();
        let free_bytes = self.data.get_free_bytes().unwrap_or(u64::MAX);
        let next = previous.find_next(free_bytes, spool_bytes, is_reserve_whole);
        match (std::mem::replace(&mut self.state, next) == next, next) {
            (true, _) => {}
            (_, DiskState::Available) => tracing::info!("the disk has space again; acking resumes"),
            (_, state) => tracing::error!(
                ?state,
                free_bytes,
                "the disk is full, so the station acks nothing until {} MiB are free",
                RESUMING_FREE_BYTES >> 20
            ),
        }
        previous == DiskState::Exhausted && next != DiskState::Exhausted
    }

    /// Returns what records and write-backs may take now. Half of the reserve is only for the records that
    /// limit a compromise, and its last quarter is for the station's own files.
    pub fn get_space_limit(&self) -> SpaceLimit {
        let free_bytes = self.data.get_free_bytes().unwrap_or(u64::MAX);
        let spare_bytes = free_bytes.saturating_add(self.data.get_reserved_bytes());
        SpaceLimit {
            urgent_bytes: spare_bytes.saturating_sub(DATA_RESERVE_BYTES / 4),
            other_bytes: spare_bytes.saturating_sub(DATA_RESERVE_BYTES * 3 / 4),
        }
    }
}

/// The bytes that new records and write-backs may take.
#[derive(Clone, Copy)]
pub(crate) struct SpaceLimit {
    urgent_bytes: u64,
    other_bytes: u64,
}

impl SpaceLimit {
    pub const NONE: Self = Self {
        urgent_bytes: u64::MAX,
        other_bytes: u64::MAX,
    };

    /// Returns whether `record` fits, and then deducts it.
    pub fn admit_record(&mut self, record: &Record) -> bool {
        use RecordBody::{Declaration, Operator, RecordList, Revocation};
        // A line has the signer and the signature in hexadecimal, and three separators.
        let byte_count = record.get_content().len() as u64 + 195;
        let is_urgent = matches!(
            record.get_body(),
            Declaration(_) | Operator(_) | RecordList(_) | Revocation(_)
        );
        self.admit_bytes(byte_count, is_urgent)
    }

    /// Returns whether a reader's write-back fits, and then deducts it. Without it, the readings that were
    /// in flight when several disks filled could not be read.
    pub fn admit_excerpts(&mut self, excerpts: &[Excerpt]) -> bool {
        let byte_count = postcard::experimental::serialized_size(excerpts);
        self.admit_bytes(byte_count.unwrap_or(usize::MAX) as u64, false)
    }

    fn admit_bytes(&mut self, byte_count: u64, is_urgent: bool) -> bool {
        let fits = byte_count
            <= if is_urgent {
                self.urgent_bytes
            } else {
                self.other_bytes
            };
        if fits {
            self.urgent_bytes = self.urgent_bytes.saturating_sub(byte_count);
            self.other_bytes = self.other_bytes.saturating_sub(byte_count);
        }
        fits
    }
}
