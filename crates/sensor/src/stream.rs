//! The blocks that were sent without asking for an ack, and the repetition of their frames while the
//! radio loses some. See `journal/cumulative-acks.md`.

use core::ops::Range;

/// After a loss this many frames are sent twice.
const FIRST_REPEAT_COUNT: u8 = 64;
/// The same after a loss that follows another, during the repetitions or within [`ALERT_FRAMES`].
const SUSTAINED_REPEAT_COUNT: u8 = u8::MAX - ALERT_FRAMES;
const ALERT_FRAMES: u8 = 32;
/// A frame that follows another sooner could overtake it, and cause a false gap report.
pub(crate) const MIN_FRAME_INTERVAL_MS: u64 = 5_000;
const RECORDED_ORIGINS: u32 = u32::BITS / 4;
/// A block has been acked since the restart.
pub(crate) const HAS_ACKED_BLOCK: u8 = 1;
/// An ack has arrived, and requests have not been failing since.
pub(crate) const HAS_RECENT_ACK: u8 = 2;
/// The sensor takes no reading until `next_sample_ms`, because of a key proof.
pub(crate) const IS_PAUSED: u8 = 4;
/// The last sample was thinned, or none has been taken since the restart.
pub(crate) const IS_THINNING: u8 = 8;
/// The bits of `Stream::flags` from this one upwards count the requests for which a receipt is recent.
const RECEIPT_CREDIT_SHIFT: u32 = 4;
/// With 40% loss each way, this many requests in a row get no receipt once in a thousand times.
const RECEIPT_CREDIT: u8 = 15;

/// What a repetition needs besides the sensor's other state.
#[derive(Clone, Copy)]
pub(crate) enum NewestFrame {
    Streamed {
        block_count: u8,
    },
    Request {
        is_retry: bool,
        is_retransmission: bool,
    },
}

#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Stream {
    /// The buffered blocks before this index are streamed: unacked, but assumed to be saved.
    pub end_index: u32,
    /// The origins of the last streamed blocks, four bits each, with the newest in the low bits.
    origins: u32,
    /// The local time at which to repeat `newest_frame`, or `u64::MAX`.
    pub repeat_at: u64,
    /// Counts streamed frames down after a loss. Those above [`ALERT_FRAMES`] are repeated.
    loss_countdown: u8,
    pub newest_frame: NewestFrame,
    /// The local time of the last reading off the grid, in seconds modulo 2^16.
    burst_reading_s: u16,
    /// One byte for the flags and the receipt credit, because the sensor's state is at its size limit.
    flags: u8,
}

impl Stream {
    pub const EMPTY: Self = Self {
        end_index: 0,
        origins: 0,
        repeat_at: u64::MAX,
        loss_countdown: 0,
        newest_frame: NewestFrame::Streamed { block_count: 0 },
        burst_reading_s: u16::MAX / 2,
        flags: IS_THINNING,
    };

    pub fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn set_flag(&mut self, flag: u8, is_set: bool) {
        self.flags = self.flags & !flag | (flag * u8::from(is_set));
    }

    /// Whether one of the last [`RECEIPT_CREDIT`] requests got a custody receipt.
    pub fn has_recent_receipt(&self) -> bool {
        self.flags >> RECEIPT_CREDIT_SHIFT > 0
    }

    pub fn set_recent_receipt(&mut self, is_recent: bool) {
        let credit = RECEIPT_CREDIT * u8::from(is_recent);
        self.flags =
            self.flags & ((1 << RECEIPT_CREDIT_SHIFT) - 1) | credit << RECEIPT_CREDIT_SHIFT;
    }

    pub fn record_request(&mut self) {
        self.flags -= u8::from(self.has_recent_receipt()) << RECEIPT_CREDIT_SHIFT;
    }

    /// Records the frame of the blocks at `indices`, to be repeated at `repeat_at` while losses last.
    pub fn push(&mut self, indices: Range<u32>, origin: u8, repeat_at: u64) {
        let block_count = indices.len() as u8;
        self.schedule_repetition(NewestFrame::Streamed { block_count }, repeat_at);
        self.end_index = indices.end;
        self.origins = indices.fold(self.origins, |origins, _| origins << 4 | u32::from(origin));
        self.loss_countdown = self.loss_countdown.saturating_sub(1);
    }

    /// Whether a loss is so recent that frames are repeated.
    pub fn is_lossy(&self) -> bool {
        self.loss_countdown > ALERT_FRAMES
    }

    /// Makes `frame` the newest, to be repeated at `repeat_at` while losses last.
    pub fn schedule_repetition(&mut self, frame: NewestFrame, repeat_at: u64) {
        self.repeat_at = if self.is_lossy() { repeat_at } else { u64::MAX };
        self.newest_frame = frame;
    }

    /// Records a reading off the grid. Returns whether it closely follows another.
    pub fn record_burst_reading(&mut self, now: u64) -> bool {
        let now_s = (now / 1000) as u16;
        let elapsed_s = now_s.wrapping_sub(self.burst_reading_s);
        self.burst_reading_s = now_s;
        u64::from(elapsed_s) * 1000 < MIN_FRAME_INTERVAL_MS
    }

    /// The origin of the streamed block at `index`, if that is recent enough to be known.
    pub fn get_origin(&self, index: u32) -> Option<u8> {
        let age = self.end_index.checked_sub(index)?.checked_sub(1)?;
        (age < RECORDED_ORIGINS).then(|| (self.origins >> (4 * age)) as u8 & 0x0f)
    }

    /// Counts the blocks before `end_index` as streamed, through origins that are not recorded.
    pub fn extend(&mut self, end_index: u32) {
        self.end_index = self.end_index.max(end_index);
    }

    /// Makes the blocks from `index` on due for retransmission.
    pub fn truncate(&mut self, index: u32) {
        let removed_count = self.end_index.saturating_sub(index).min(RECORDED_ORIGINS);
        self.origins = self.origins.unbounded_shr(4 * removed_count);
        self.end_index = self.end_index.min(index);
        self.repeat_at = u64::MAX;
    }

    pub fn record_loss(&mut self) {
        self.loss_countdown = ALERT_FRAMES
            + match self.loss_countdown {
                0 => FIRST_REPEAT_COUNT,
                _ => SUSTAINED_REPEAT_COUNT,
            };
    }
}
