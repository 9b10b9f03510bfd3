//! Key chains, witnesses and the radio codec, shared by sensors and stations.
//!
//! The crate needs neither `std` nor an allocator. `docs/spec/radio-protocol.md` specifies every byte.
#![no_std]

mod batch;
mod block_cursor;
pub mod bytes;
pub mod chain;
mod custody;
mod decimal;
mod encryption;
mod error;
mod fragment;
mod frame;
mod frame_writer;
mod hash;
mod id;
mod keys;
pub mod lora;
mod payload;
mod quorum;
mod range;
mod reading;
mod rekey;
mod reply;
mod run;
mod traffic;
mod window;
mod wire;
mod witness;

pub use batch::{TagJob, compute_digests, compute_shares, compute_tags};
pub use chain::{KEY_PERIOD_MS, MAX_TIMESTAMP_MS, get_time_period};
pub use custody::{CustodyKey, ReceiptTag};
pub use decimal::{Decimal, MAX_SCALE};
pub use encryption::{ValueKey, ValueSecret};
pub use error::{Error, Result};
pub use fragment::{
    Fragment, MAX_FRAGMENT_BYTES, MAX_FRAGMENTED_BYTES, REASSEMBLY_HEADER_BYTES, identify_uplink,
    split_datagram,
};
pub use frame::{AckRequest, Frame, FrameDigest, FrameHeader, FrameMode, LinkTag, MAX_FRAME_BYTES};
pub use frame_writer::{EncodedFrame, FrameWriter};
pub use id::{CellId, SensorId, StationId};
pub use keys::{Key, LinkKey, SlotKeys, SlotSecret};
pub use payload::{
    ClockError, MAX_CHANNELS, MAX_PAYLOAD_BYTES, Payload, PayloadBuffer, TAMPER_MARK, Values,
    count_skipped_samples, get_clock_error_ms, is_premature_receipt, is_tamper_payload,
};
pub use quorum::{MAX_SLOTS, Quorum};
pub use range::{BlockDigest, BlockRange, GapCheck, MAX_RANGE_BLOCKS, RangeDigest};
pub use reading::{BlockRef, ReadingRef};
pub use rekey::{
    REKEY_MESSAGE_BYTES, RekeyChain, RekeySecret, VALUE_REKEY_MESSAGE_BYTES, get_rekey_epoch,
    seal_rekey, seal_value_rekey,
};
pub use reply::{
    Ack, MAX_REPLY_BYTES, Reply, ReplyBody, SHARE_BYTES, STATED_TIME_UNIT_MS, Share, compute_share,
    encode_ack, encode_custody_receipt, encode_gap_report, encode_negative_ack,
    encode_tagged_receipt,
};
pub use run::{MAX_RUN_BYTES, Run, RunExtension};
pub use traffic::TrafficClass;
pub use window::{
    MAX_WINDOW_LENGTH, MAX_WITNESS_LENGTH, MIN_WITNESS_LENGTH, WindowLayout,
    get_default_window_length, get_long_window_length,
};
pub use wire::CompactHeader;
pub use witness::{WitnessCursor, compute_slot_tags};
