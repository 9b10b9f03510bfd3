//! The HTTP client of the readiness probes.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

const MAX_RESPONSE_BYTES: u64 = 4 << 20;
const MAX_HEADERS: usize = 64;

/// Sends `GET path` to a server of this deployment and returns the body of a 200 response.
pub(crate) fn fetch_body(address: SocketAddr, path: &str, timeout: Duration) -> Result<Vec<u8>> {
    let mut socket = std::net::TcpStream::connect_timeout(&address, timeout)
        .with_context(|| format!("cannot connect to {address}"))?;
    socket.set_read_timeout(Some(timeout))?;
    socket.write_all(format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes())?;
    let mut bytes = Vec::new();
    socket
        .take(MAX_RESPONSE_BYTES)
        .read_to_end(&mut bytes)
        .with_context(|| format!("no response from {address} within {timeout:?}"))?;
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(header_length) = response.parse(&bytes)? else {
        anyhow::bail!("{address} closed the connection without a response");
    };
    ensure!(
        response.code == Some(200),
        "{address} answered GET {path} with {:?}",
        response.code
    );
    Ok(bytes.split_off(header_length))
}
