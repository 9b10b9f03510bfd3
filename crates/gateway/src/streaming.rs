//! Streams a response body from a blocking producer, so that a failure is always visible.
//!
//! The first [`BUFFERED_BYTES`] are held back. A failure within them becomes an error status. A later
//! one ends the connection without the final chunk, which HTTP clients report as an incomplete read.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Version, header};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use pastnet_replica::QuorumStatus;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::error::{ApiError, ApiResult};
use crate::limits;
use crate::quorum_status::create_attested_response;
use crate::state::ReadPermit;

const BUFFERED_BYTES: usize = 1 << 20;
pub const CHUNK_BYTES: usize = 256 << 10;
const QUEUE_LENGTH: usize = 8;
/// The number of rows that `all_rows=true` would add.
pub const OMITTED_ROWS_HEADER: HeaderName = HeaderName::from_static("pastnet-omitted-rows");

enum Message {
    Chunk(Bytes),
    QuorumStatus(QuorumStatus),
    End(ApiResult<HeaderMap>),
}

/// The producer's end of a response body. Writes fail once the client disconnects or stalls.
#[derive(Clone)]
pub struct BodyWriter {
    sender: mpsc::Sender<Message>,
    written_bytes: Arc<AtomicU64>,
}

impl BodyWriter {
    fn send_message(&self, message: Message) -> io::Result<()> {
        (Handle::current().block_on(self.sender.send_timeout(message, limits::SEND_TIMEOUT)))
            .map_err(|_| io::Error::new(io::ErrorKind::BrokenPipe, "the client stopped reading"))
    }

    /// Adds to what the status and the as-of header state. Once a status of 200 has been sent, a
    /// missing quorum aborts the response.
    pub fn report_quorum_status(&self, quorum_status: &QuorumStatus) -> io::Result<()> {
        self.send_message(Message::QuorumStatus(quorum_status.clone()))
    }

    /// Marks `quorum_status`, which has been reported, as sent if later reports cannot reach the headers.
    /// The producer calls this before it reads each part.
    pub fn mark_if_sent(&self, quorum_status: &mut QuorumStatus) {
        if self.written_bytes.load(Ordering::Relaxed) >= BUFFERED_BYTES as u64 {
            quorum_status.mark_sent();
        }
    }

    /// Runs `future` on the producer's thread, unless the client goes first.
    pub fn wait_for<T>(&self, future: impl Future<Output = T>) -> io::Result<T> {
        Handle::current().block_on(async {
            tokio::select! {
                output = future => Ok(output),
                () = self.sender.closed() => Err(io::ErrorKind::BrokenPipe.into()),
            }
        })
    }
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.send_message(Message::Chunk(Bytes::copy_from_slice(chunk)))?;
        (self.written_bytes).fetch_add(chunk.len() as u64, Ordering::Relaxed);
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the response with the body `parts`. One above [`BUFFERED_BYTES`] keeps `permit` until it has
/// been sent, so that the permits bound the memory of slow clients.
pub fn send_buffered_body(parts: Vec<Vec<u8>>, permit: ReadPermit) -> impl IntoResponse {
    let size_bytes: usize = parts.iter().map(Vec::len).sum();
    let permit = (size_bytes > BUFFERED_BYTES).then_some(permit);
    let split_part = |part: Vec<u8>| {
        let mut bytes = Bytes::from(part);
        std::iter::from_fn(move || {
            (!bytes.is_empty()).then(|| bytes.split_to(bytes.len().min(CHUNK_BYTES)))
        })
    };
    let chunks = parts.into_iter().flat_map(split_part).map(move |chunk| {
        let _permit = &permit;
        io::Result::Ok(chunk)
    });
    (
        [(header::CONTENT_LENGTH, size_bytes)],
        Body::from_stream(stream::iter(chunks)),
    )
}

/// Runs `produce` on a blocking thread and returns its output as the response to `request`. The
/// fields that it returns become headers, or trailers if the headers have been sent.
pub async fn stream_body(
    request: &Parts,
    produce: impl FnOnce(BodyWriter) -> ApiResult<HeaderMap> + Send + 'static,
) -> ApiResult {
    if request.method == Method::HEAD {
        // Without a Content-Length, clients such as DuckDB download once instead of requesting byte ranges.
        return Ok(Body::from_stream(stream::empty::<io::Result<Bytes>>()).into_response());
    }
    let (sender, mut receiver) = mpsc::channel(QUEUE_LENGTH);
    tokio::task::spawn_blocking(move || {
        let writer = BodyWriter {
            sender,
            written_bytes: Arc::default(),
        };
        let result = produce(writer.clone());
        // If this fails, the receiver sees a closed channel without `End` and aborts.
        let _ = writer.send_message(Message::End(result));
    });
    let (mut prefix, mut quorum_status) = (Vec::new(), QuorumStatus::default());
    while prefix.len() < BUFFERED_BYTES {
        match receiver
            .recv()
            .await
            .ok_or_else(|| ApiError::internal("the response producer stopped"))?
        {
            Message::Chunk(chunk) => prefix.extend_from_slice(&chunk),
            Message::QuorumStatus(part) => quorum_status.merge(&part),
            Message::End(result) => {
                return result
                    .map(|fields| create_attested_response(&quorum_status, (fields, prefix)));
            }
        }
    }
    if request.version == Version::HTTP_10 {
        let message = "a response above 1 MiB needs HTTP/1.1, because HTTP/1.0 cannot signal an incomplete body";
        return Err(ApiError::new(
            StatusCode::HTTP_VERSION_NOT_SUPPORTED,
            "http_version",
            message,
        ));
    }
    let has_quorum = quorum_status.has_quorum();
    let remainder = stream::try_unfold(Some(receiver), move |receiver| async move {
        let Some(mut receiver) = receiver else {
            return Ok(None);
        };
        let cause = match receiver.recv().await {
            Some(Message::Chunk(chunk)) => return Ok(Some((Frame::data(chunk), Some(receiver)))),
            Some(Message::QuorumStatus(part)) if part.has_quorum() || !has_quorum => {
                return Ok(Some((Frame::data(Bytes::new()), Some(receiver))));
            }
            Some(Message::End(Ok(fields))) => return Ok(Some((Frame::trailers(fields), None))),
            Some(Message::QuorumStatus(_)) => "a cell has no quorum".into(),
            Some(Message::End(Err(error))) => error.message,
            None => "the response producer stopped".into(),
        };
        tracing::warn!("response aborted: {cause}");
        Err(io::Error::other(cause))
    });
    let frames = stream::once(async { Ok(Frame::data(Bytes::from(prefix))) }).chain(remainder);
    let trailer = [(header::TRAILER, HeaderValue::from(OMITTED_ROWS_HEADER))];
    let body = Body::new(StreamBody::new(frames));
    Ok(create_attested_response(&quorum_status, (trailer, body)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the status and the body length, or `None` for an aborted body.
    async fn run_producer(
        version: Version,
        prefix_bytes: usize,
        finish: fn(BodyWriter) -> ApiResult<()>,
    ) -> (u16, Option<usize>) {
        let (request, ()) = axum::http::Request::builder()
            .version(version)
            .body(())
            .unwrap()
            .into_parts();
        let produce = move |mut writer: BodyWriter| {
            writer.write_all(&vec![0; prefix_bytes])?;
            finish(writer).map(|()| HeaderMap::new())
        };
        let response = stream_body(&request, produce).await.into_response();
        let status = response.status().as_u16();
        (
            status,
            axum::body::to_bytes(response.into_body(), usize::MAX)
                .await
                .ok()
                .map(|body| body.len()),
        )
    }

    #[tokio::test]
    async fn an_quorum_status_is_marked_as_sent_once_the_header_states_it() {
        let cell = pastnet_protocol::CellId(0);
        let (request, ()) = axum::http::Request::new(()).into_parts();
        let produce = move |mut writer: BodyWriter| {
            let (mut quorum_status, mut min_times_ms) = (QuorumStatus::default(), Vec::new());
            for (as_of_ms, size_bytes) in [(9, BUFFERED_BYTES - 1), (8, 1), (7, 1), (6, 0)] {
                writer.mark_if_sent(&mut quorum_status);
                min_times_ms.push(quorum_status.get_min_as_of_ms(cell) as u8);
                quorum_status.add_time(cell, Some(as_of_ms));
                writer.report_quorum_status(&quorum_status)?;
                writer.write_all(&vec![0; size_bytes])?;
            }
            writer.write_all(&min_times_ms)?;
            Ok(HeaderMap::new())
        };
        let response = stream_body(&request, produce).await.unwrap();
        assert_eq!(
            response.headers()[crate::quorum_status::CELLS_HEADER],
            "0=8"
        );
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
        assert_eq!(body.unwrap()[BUFFERED_BYTES + 1..], [0, 0, 8, 8]);
    }

    #[tokio::test]
    async fn a_failure_is_a_status_before_the_headers_and_an_abort_after_them() {
        let (version, large) = (Version::HTTP_11, 3 * BUFFERED_BYTES);
        let lose_quorum = |writer: BodyWriter| {
            let mut quorum_status = QuorumStatus::default();
            quorum_status.add_time(pastnet_protocol::CellId(0), None);
            Ok(writer.report_quorum_status(&quorum_status)?)
        };
        let fail = |_| Err(ApiError::internal("failure"));
        assert_eq!(run_producer(version, 10, |_| Ok(())).await, (200, Some(10)));
        assert_eq!(
            run_producer(version, large, |_| Ok(())).await,
            (200, Some(large))
        );
        assert_eq!(
            run_producer(version, 10, lose_quorum).await,
            (503, Some(10))
        );
        assert_eq!(run_producer(version, large, lose_quorum).await, (200, None));
        assert_eq!(run_producer(version, 10, fail).await.0, 500);
        assert_eq!(run_producer(version, large, fail).await, (200, None));
        assert_eq!(
            run_producer(Version::HTTP_10, large, |_| Ok(())).await.0,
            505
        );
    }
}
