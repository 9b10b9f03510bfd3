//! The asynchronous request client for readers.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio_rustls::TlsConnector;

use crate::framing::FrameBuffer;
use crate::socket::configure_stream;
use crate::{Endpoint, MAX_MESSAGE_BYTES, TransportError, TransportKey};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Callers wait while this many requests for one station are unsent.
const MAX_UNSENT_REQUESTS: usize = 64;
const READ_BUFFER_BYTES: usize = 16 << 10;

type ResponseSender = oneshot::Sender<Result<Vec<u8>, TransportError>>;
type PendingResponses = Mutex<HashMap<u32, ResponseSender>>;

struct QueuedRequest {
    message: Vec<u8>,
    response: ResponseSender,
}

/// Sends requests to stations over one multiplexed connection each, opened on demand.
///
/// Clones share the connections, which close when the last clone is dropped.
#[derive(Clone)]
pub struct RequestClient {
    key: TransportKey,
    connections: Arc<Mutex<HashMap<Endpoint, mpsc::Sender<QueuedRequest>>>>,
}

impl RequestClient {
    /// Creates a client that authenticates with a reader key. It needs no runtime until used.
    pub fn new(key: TransportKey) -> Self {
        Self {
            key,
            connections: Arc::default(),
        }
    }

    /// Sends `message` and returns the response. Must run on a tokio runtime; cancellation-safe.
    ///
    /// A request that fails on a reused connection is sent once more on a new one, so it must be
    /// idempotent.
    pub async fn send_request(
        &self,
        endpoint: &Endpoint,
        message: &[u8],
        timeout: Duration,
    ) -> Result<Vec<u8>, TransportError> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(TransportError::MessageTooLarge {
                length: message.len(),
            });
        }
        let address = endpoint.address;
        let exchange = async {
            let (connection, is_reused) = self.get_connection(endpoint);
            match submit_request(endpoint, &connection, message).await {
                Err(TransportError::Connection { .. }) if is_reused => {
                    submit_request(endpoint, &self.get_connection(endpoint).0, message).await
                }
                result => result,
            }
        };
        let result = tokio::time::timeout(timeout, exchange).await;
        result.unwrap_or(Err(TransportError::Timeout { address, timeout }))
    }

    /// Returns the request queue of the endpoint's connection, and whether it already existed.
    fn get_connection(&self, endpoint: &Endpoint) -> (mpsc::Sender<QueuedRequest>, bool) {
        let mut connections = lock_mutex(&self.connections);
        if let Some(sender) = connections
            .get(endpoint)
            .filter(|sender| !sender.is_closed())
        {
            return (sender.clone(), true);
        }
        let (sender, receiver) = mpsc::channel(MAX_UNSENT_REQUESTS);
        tokio::spawn(run_connection(self.key.clone(), *endpoint, receiver));
        connections.insert(*endpoint, sender.clone());
        (sender, false)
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
    connection: &mpsc::Sender<QueuedRequest>,
    message: &[u8],
) -> Result<Vec<u8>, TransportError> {
    let (response, receiver) = oneshot::channel();
    // A failed send drops `response`, which the receiver reports.
    drop(
        connection
            .send(QueuedRequest {
                message: message.to_vec(),
                response,
            })
            .await,
    );
    receiver.await.unwrap_or_else(|_| {
        Err(TransportError::from_io(
            endpoint.address,
            &ErrorKind::ConnectionAborted.into(),
        ))
    })
}

/// Serves one connection until it fails, then fails every request that it holds.
async fn run_connection(
    key: TransportKey,
    endpoint: Endpoint,
    mut requests: mpsc::Receiver<QueuedRequest>,
) {
    let pending = PendingResponses::default();
    let result = async {
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, open_stream(&key, &endpoint)).await??;
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            // Reading first reports a refusal by its alert and not by a failed write.
            biased;
            Err(error) = read_responses(reader, &pending) => Err(error),
            result = write_requests(writer, &mut requests, &pending) => result,
        }
    }
    .await;
    let Err(error) = result else {
        return;
    };
    let error = TransportError::from_io(endpoint.address, &error);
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

async fn open_stream(
    key: &TransportKey,
    endpoint: &Endpoint,
) -> io::Result<tokio_rustls::client::TlsStream<TcpStream>> {
    let socket = TcpStream::connect(endpoint.address).await?;
    configure_stream((&socket).into())?;
    let connector = TlsConnector::from(key.build_client_config(endpoint.public_key));
    connector
        .connect(endpoint.address.ip().into(), socket)
        .await
}

async fn write_requests(
    mut writer: impl AsyncWrite + Unpin,
    requests: &mut mpsc::Receiver<QueuedRequest>,
    pending: &PendingResponses,
) -> io::Result<()> {
    let mut request_number = 0u32;
    let mut batch = Vec::new();
    while requests.recv_many(&mut batch, MAX_UNSENT_REQUESTS).await > 0 {
        let mut frames = FrameBuffer::default();
        {
            let mut pending = lock_mutex(pending);
            pending.retain(|_, response| !response.is_closed());
            for request in batch
                .drain(..)
                .filter(|request| !request.response.is_closed())
            {
                request_number = request_number.wrapping_add(1);
                frames.push_frame(&[&request_number.to_le_bytes(), &request.message]);
                pending.insert(request_number, request.response);
            }
        }
        writer.write_all(frames.as_slice()).await?;
        writer.flush().await?;
    }
    Ok(())
}

async fn read_responses(
    mut reader: impl AsyncRead + Unpin,
    pending: &PendingResponses,
) -> io::Result<Infallible> {
    let mut frames = FrameBuffer::default();
    let mut buffer = vec![0; READ_BUFFER_BYTES];
    loop {
        let byte_count = reader.read(&mut buffer).await?;
        if byte_count == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        frames.push_bytes(&buffer[..byte_count]);
        while let Some((request_number, message)) = frames.pop_numbered_frame()? {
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
