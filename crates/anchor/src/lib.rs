//! RFC 3161 timestamp requests and tokens, without IO.
//!
//! A token proves that a SHA-256 digest existed at a time, to anyone who trusts the authority's root certificate.

mod asn1;
mod batch;
mod ecdsa_sha512;
mod policies;
mod request;
mod token;
mod verification;

pub use batch::DigestBatch;
pub use request::TimestampRequest;
pub use token::Token;
pub use verification::TrustedRoots;

/// The largest response or token that is parsed. Real tokens have 1 to 8 KiB.
pub const MAX_TOKEN_BYTES: usize = 64 * 1024;

/// Why a response or token was rejected.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum AnchorError {
    #[error("malformed timestamp token: {0}")]
    Malformed(String),
    #[error("the timestamp authority rejected the request with PKIStatus {0}")]
    Rejected(u8),
    #[error("the token's {0} differs from the request's")]
    RequestMismatch(&'static str),
    #[error("unsupported algorithm {0} in the timestamp token")]
    UnsupportedAlgorithm(String),
    #[error("the timestamp token's signature is invalid")]
    InvalidSignature,
    #[error("the timestamp authority's certificate is not trusted: {0}")]
    UntrustedCertificate(String),
    #[error("invalid root certificate file: {0}")]
    InvalidRoots(String),
}

impl From<der::Error> for AnchorError {
    fn from(error: der::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}
