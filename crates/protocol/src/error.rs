//! The error type of this crate.

/// The reason why a parameter, a number or a byte string was rejected.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("invalid quorum f={f}, k={k}: expected f >= k + 1 and 2f + k - 1 <= 16 slots")]
    InvalidQuorum { f: u8, k: u8 },
    #[error(
        "invalid window layout: expected slot_count 1..=16, window_length 1..=7 and witness_length 4..=16"
    )]
    InvalidLayout,
    #[error("not a decimal number")]
    InvalidDecimal,
    #[error(
        "decimal out of range: the digits must fit 64 signed bits, with at most 38 decimal places"
    )]
    DecimalOutOfRange,
    #[error("a reading has at most 16 channels")]
    TooManyChannels,
    #[error("input is truncated")]
    Truncated,
    #[error("input is malformed or not canonical")]
    Malformed,
    #[error("unsupported format version {0}")]
    UnsupportedVersion(u8),
    #[error("a reading is behind the witness cursor or out of range")]
    UnreachableReading,
    #[error("authentication failed")]
    AuthenticationFailed,
}

/// A result with this crate's [`Error`].
pub type Result<T> = core::result::Result<T, Error>;
