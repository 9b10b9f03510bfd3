//! The asynchronous request client for readers.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use pastnet_protocol::TrafficClass;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::framing::{MessageQueue, MessageReader};
use crate::socket::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT, configure_stream};
use crate::{Endpoint, MAX_MESSAGE_BYTES, RequestNumber, TransportError, TransportKey};

/// Callers wait while this many requests for one station are unsent.
const MAX_UNSENT_REQUESTS: usize = 64;
/// How soon a station learns that the caller of a request has left.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(250);
const IO_CHUNK_BYTES: usize = 16 << 10;
/// A request fails once its connection has needed [`STALL_WINDOW`] for this many bytes. Progress frames stay far
/// below that, and a turn on the busiest uplink exceeds it.
const MIN_WINDOW_BYTES: usize = 1024;
const STALL_WINDOW: Duration = Duration::from_secs(120);

type ResponseSender = oneshot::Sender<Result<Vec<u8>, TransportError>>;
type PendingResponses = Mutex<HashMap<RequestNumber, ResponseSender>>;

/// The flags of a [`RequestNumber`] that the station schedules by.
#[derive(Clone, Copy, Default)]
struct Priority {
    is_follower: bool,
    is_recent: bool,
}

struct QueuedRequest {
    message: Vec<u8>,
    priority: Priority,
    response: ResponseSender,
}

/// The handles of the task that serves one connection.
#[derive(Clone)]
struct ConnectionHandle {
    requests: mpsc::Sender<QueuedRequest>,
    /// The bytes that the connection has carried. It changes with any progress.
    progress: watch::Receiver<usize>,
}

/// Sends requests to stations over one multiplexed connection each, opened on demand.
///
/// Clones share the connections, which close when the last clone is dropped.
#[derive(Clone)]
pub struct RequestClient {
    key: TransportKey,
    priority: Priority,
    connections: Arc<Mutex<HashMap<Endpoint, ConnectionHandle>>>,
}

impl RequestClient {
    /// Creates a client that authenticates with a reader key. It needs no runtime until used.
    pub fn new(key: TransportKey) -> Self {
        Self {
            key,
            priority: Priority::default(),
            connections: Arc::default(),
        }
    }

    /// Returns a client on the same connections whose requests are those of a follower if
    /// `is_follower`. A station answers them ahead of its repairs and of one-off reads.
    pub fn with_priority(&self, is_follower: bool) -> Self {
        let mut client = self.clone();
        client.priority.is_follower = is_follower;
        client
    }

    /// Returns this client with requests that only read recent readings if `is_recent`. A station
    /// answers them ahead of the other one-off reads.
    pub fn with_recency(mut self, is_recent: bool) -> Self {
        self.priority.is_recent = is_recent;
        self
    }

    /// Sends `message` and returns the response. Must run on a tokio runtime; cancellation-safe.
    ///
    /// It fails after `idle_timeout` without any progress of the connection, or after two minutes
    /// with almost none, however long the response takes in all. A request that fails on a reused connection is sent once more on a
    /// new one, so it must be idempotent.
    pub async fn send_request(
        &self,
        endpoint: &Endpoint,
        message: &[u8],
        idle_timeout: Duration,
    ) -> Result<Vec<u8>, TransportError> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(TransportError::MessageTooLarge {
                length: message.len(),
            });
        }
        let (connection, is_reused) = self.get_connection(endpoint);
        match submit_request(endpoint, connection, (message, self.priority), idle_timeout).await {
            Err(TransportError::Connection { .. }) if is_reused => {
                let (connection, _) = self.get_connection(endpoint);
                submit_request(endpoint, connection, (message, self.priority), idle_timeout).await
            }
            result => result,
        }
    }

    /// Returns the endpoint's connection, and whether it already existed.
    fn get_connection(&self, endpoint: &Endpoint) -> (ConnectionHandle, bool) {
        let mut connections = lock_mutex(&self.connections);
        if let Some(handle) = connections
            .get(endpoint)
            .filter(|handle| !handle.requests.is_closed())
        {
            return (handle.clone(), true);
        }
        let (requests, receiver) = mpsc::channel(MAX_UNSENT_REQUESTS);
        let (reporter, progress) = watch::channel(0);
        tokio::spawn(run_connection(
            self.key.clone(),
            endpoint.clone(),
            receiver,
            reporter,
        ));
        let handle = ConnectionHandle { requests, progress };
        connections.insert(endpoint.clone(), handle.clone());
        (handle, false)
    }
}

impl std::fmt::Debug for RequestClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("RequestClient")
            .field("key", &self.key)
            .finish_non_exhaustive()
    }
}

async fn submit_request(
    endpoint: &Endpoint,
    ConnectionHandle { requests, progress }: ConnectionHandle,
    (message, priority): (&[u8], Priority),
    idle_timeout: Duration,
) -> Result<Vec<u8>, TransportError> {
    let (response, receiver) = oneshot::channel();
    let message = message.to_vec();
    let exchange = async {
        // A failed send drops `response`, which the receiver reports.
        drop(
            requests
                .send(QueuedRequest {
                    message,
                    priority,
                    response,
                })
                .await,
        );
        receiver.await.ok()
    };
    let result = tokio::select! {
        biased;
        result = exchange => result,
        error = wait_until_stalled(endpoint, progress, idle_timeout) => error.map(Err),
    };
    result.unwrap_or_else(|| {
        Err(TransportError::from_io(
            endpoint,
            &ErrorKind::ConnectionAborted.into(),
        ))
    })
}

/// Returns the error of a request once `progress` is too slow, or `None` once the connection's task has ended.
async fn wait_until_stalled(
    endpoint: &Endpoint,
    mut progress: watch::Receiver<usize>,
    idle_timeout: Duration,
) -> Option<TransportError> {
    let (mut window_start, mut initial_bytes) = (Instant::now(), *progress.borrow());
    loop {
        let Ok(result) = tokio::time::timeout(idle_timeout, progress.changed()).await else {
            return Some(TransportError::Timeout {
                address: endpoint.addresses.join(" or "),
                timeout: idle_timeout,
            });
        };
        result.ok()?;
        let byte_count = progress.borrow().wrapping_sub(initial_bytes);
        if byte_count >= MIN_WINDOW_BYTES {
            (window_start, initial_bytes) =
                (Instant::now(), initial_bytes.wrapping_add(byte_count));
        } else if window_start.elapsed() >= STALL_WINDOW {
            return Some(TransportError::Stalled {
                address: endpoint.addresses.join(" or "),
                byte_count,
                window: STALL_WINDOW,
            });
        }
    }
}

fn report_bytes(progress: &watch::Sender<usize>, byte_count: usize) {
    progress.send_modify(|total| *total = total.wrapping_add(byte_count));
}

/// Serves one connection until it fails, then fails every request that it holds.
async fn run_connection(
    key: TransportKey,
    endpoint: Endpoint,
    mut requests: mpsc::Receiver<QueuedRequest>,
    progress: watch::Sender<usize>,
) {
    let pending = PendingResponses::default();
    let result = async {
        let stream = open_stream(&key, &endpoint).await?;
        report_bytes(&progress, 0);
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            // Reading first reports a refusal by its alert and not by a failed write.
            biased;
            Err(error) = read_responses(reader, &pending, &progress) => Err(error),
            result = write_requests(writer, &mut requests, &pending, &progress) => result,
        }
    }
    .await;
    let Err(error) = result else {
        return;
    };
    let error = TransportError::from_io(&endpoint, &error);
    requests.close();
    let unsent = std::iter::from_fn(|| requests.try_recv().ok()).map(|request| request.response);
    for response in std::mem::take(&mut *lock_mutex(&pending))
        .into_values()
        .chain(unsent)
    {
        // The caller may have timed out.
        let _ = response.send(Err(error.clone()));
    }
}

/// Dials all addresses at once, and keeps the first connection whose handshake succeeds.
async fn open_stream(
    key: &TransportKey,
    endpoint: &Endpoint,
) -> io::Result<tokio_rustls::client::TlsStream<TcpStream>> {
    if endpoint.addresses.is_empty() {
        return Err(io::Error::other("the station has no backhaul address"));
    }
    let connector = &TlsConnector::from(key.build_client_config(endpoint.public_key));
    let dial_address = async |address: &String| {
        let socket = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        configure_stream((&socket).into())?;
        let handshake = connector.connect(socket.peer_addr()?.ip().into(), socket);
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
    };
    let mut dials = Vec::new();
    for address in &endpoint.addresses {
        dials.push(Box::pin(dial_address(address)));
    }
    Ok(futures::future::select_ok(dials).await?.0)
}

async fn write_requests(
    mut writer: impl AsyncWrite + Unpin,
    requests: &mut mpsc::Receiver<QueuedRequest>,
    pending: &PendingResponses,
    progress: &watch::Sender<usize>,
) -> io::Result<()> {
    let (mut sequence, mut batch) = (0u32, Vec::new());
    loop {
        let is_awaiting = !lock_mutex(pending).is_empty();
        tokio::select! {
            request_count = requests.recv_many(&mut batch, MAX_UNSENT_REQUESTS) => {
                if request_count == 0 {
                    return Ok(());
                }
            }
            () = tokio::time::sleep(CANCELLATION_INTERVAL), if is_awaiting => {}
        }
        let mut frames = MessageQueue::default();
        {
            let mut pending = lock_mutex(pending);
            for (number, _) in pending.extract_if(|_, response| response.is_closed()) {
                frames.push_numbered_message(TrafficClass::Save, number.to_cancellation(), &[]);
            }
            for request in batch
                .drain(..)
                .filter(|request| !request.response.is_closed())
            {
                sequence = sequence.wrapping_add(1);
                let request_number = RequestNumber::new(sequence, request.priority.is_follower)
                    .with_recency(request.priority.is_recent);
                frames.push_numbered_message(TrafficClass::Save, request_number, &request.message);
                pending.insert(request_number, request.response);
            }
        }
        let chunks = frames
            .pop_frames(TrafficClass::Save, usize::MAX)
            .chunks(IO_CHUNK_BYTES);
        for (index, chunk) in chunks.enumerate() {
            // The kernel accepts a short request even if the station is dead.
            if index > 0 {
                report_bytes(progress, IO_CHUNK_BYTES);
            }
            writer.write_all(chunk).await?;
        }
        writer.flush().await?;
    }
}

async fn read_responses(
    mut reader: impl AsyncRead + Unpin,
    pending: &PendingResponses,
    progress: &watch::Sender<usize>,
) -> io::Result<Infallible> {
    let mut frames = MessageReader::default();
    let mut buffer = vec![0; IO_CHUNK_BYTES];
    loop {
        let byte_count = reader.read(&mut buffer).await?;
        if byte_count == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        report_bytes(progress, byte_count);
        frames.push_bytes(&buffer[..byte_count]);
        while let Some((request_number, message)) = frames.pop_numbered_message()? {
            if let Some(response) = lock_mutex(pending).remove(&request_number) {
                // The caller may have timed out.
                let _ = response.send(Ok(message));
            }
        }
        frames.release_memory();
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the lock is never held across a panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the error of a request whose connection carries `byte_count` bytes every 2 s for a day, and its time.
    async fn run_transfer(byte_count: usize) -> (Option<TransportError>, Duration) {
        let ((reporter, progress), started_at) = (watch::channel(0), Instant::now());
        tokio::spawn(async move {
            for _ in 0..43_200 {
                tokio::time::sleep(Duration::from_secs(2)).await;
                report_bytes(&reporter, byte_count);
            }
        });
        let endpoint = Endpoint {
            addresses: Vec::new(),
            public_key: Default::default(),
        };
        let error = wait_until_stalled(&endpoint, progress, Duration::from_secs(10)).await;
        (error, started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn progress_frames_do_not_keep_a_request_alive_but_a_slow_response_does() {
        let (error, duration) = run_transfer(crate::framing::PROGRESS_FRAME.len()).await;
        assert!(matches!(error, Some(TransportError::Stalled { .. })));
        assert_eq!(duration, STALL_WINDOW);
        assert!(run_transfer(100).await.0.is_none());
    }
}
