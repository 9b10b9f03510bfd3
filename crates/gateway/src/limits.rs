//! The limits on requests, which `docs/spec/api.md` lists.

use std::time::Duration;

pub const MAX_CONNECTIONS: usize = 1024;
pub const MAX_URL_BYTES: usize = 32 * 1024;
/// The size at which a connection stops buffering one request. No endpoint reads a request body.
pub const MAX_HEADER_BYTES: usize = 64 * 1024;
/// For the TLS handshake, for each request's headers, and for an idle connection.
pub const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// From a request until its response headers.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a response waits for a client that does not read.
pub const SEND_TIMEOUT: Duration = Duration::from_secs(60);

/// Concurrent requests that read readings.
pub const MAX_READS: usize = 64;
/// Of those, the requests that expect more than [`BULK_READING_COUNT`] readings, exports and exhibits.
pub const MAX_BULK_READS: usize = 4;
pub const BULK_READING_COUNT: u64 = 200_000;
/// How long a request waits for a permit before it gets status 429.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// The sensors of an exhibit or of its records, and the readings that they can have taken in the range: 15
/// years of one 10 s sensor.
pub const MAX_SENSORS: usize = 1024;
pub const MAX_EXPECTED_READINGS: u64 = 50_000_000;
/// Items in a page.
pub const MAX_PAGE_SIZE: usize = 100_000;
