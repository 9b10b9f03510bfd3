//! Errors of the reader-side client.

use std::io;
use std::time::Duration;

use crate::{Endpoint, MAX_MESSAGE_BYTES};

/// Why a request got no response. The station may or may not have processed the request.
#[derive(Debug, Clone, thiserror::Error)]
pub enum TransportError {
    /// The connection could not be established, or it failed before the response arrived.
    #[error("connection to {address} failed: {cause}")]
    Connection { address: String, cause: String },
    /// The station does not accept this reader's key.
    #[error("{address} refused this reader key: it is not certified, or it was revoked")]
    KeyRefused { address: String },
    /// The remote process did not present the pinned key.
    #[error("{address} presented a transport key other than the one in the registry")]
    UnexpectedKey { address: String },
    /// No byte arrived from the station within the timeout.
    #[error("no response from {address} within {timeout:?}")]
    Timeout { address: String, timeout: Duration },
    /// The connection carried almost nothing while the response was awaited.
    #[error(
        "no response from {address}, whose connection carried {byte_count} bytes in {window:?}"
    )]
    Stalled {
        address: String,
        byte_count: usize,
        window: Duration,
    },
    /// The request exceeds [`MAX_MESSAGE_BYTES`].
    #[error("message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    MessageTooLarge { length: usize },
}

impl TransportError {
    pub(crate) fn from_io(endpoint: &Endpoint, error: &io::Error) -> Self {
        let address = endpoint.addresses.join(" or ");
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::AlertReceived(rustls::AlertDescription::AccessDenied)) => {
                Self::KeyRefused { address }
            }
            Some(rustls::Error::InvalidCertificate(_)) => Self::UnexpectedKey { address },
            _ => Self::Connection {
                address,
                cause: error.to_string(),
            },
        }
    }
}
