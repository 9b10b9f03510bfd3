//! The asynchronous handle that commands and the gateway use.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{ReaderStore, Record, Registry};
use pastnet_protocol::{CellId, StationId};
use pastnet_transport::{Endpoint, RequestClient, TransportKey};

use crate::driver::Driver;
use crate::{
    ClientError, Operation, PageStream, Query, ReaderOptions, RegistryWriter, StationFailure,
};

/// How long an acknowledged write still waits for the stations outside its quorums.
const WRITE_LINGER: Duration = Duration::from_millis(300);
/// Stations answer a query that starts at most this long ago ahead of the other one-off reads.
const MAX_RECENT_QUERY_AGE: Duration = Duration::from_secs(300);

/// Reads readings and reads and writes the registry. Clones share the connections and the
/// registry, which grows with the records that any operation learns. Needs a tokio runtime.
#[derive(Clone)]
pub struct Client {
    registry: Arc<Mutex<Arc<Registry>>>,
    transport: RequestClient,
    options: ReaderOptions,
    save_records: Arc<SaveRecords>,
}

type SaveRecords = dyn Fn(&[Record]) + Send + Sync;

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").finish_non_exhaustive()
    }
}

impl Client {
    /// Creates a client that stores no record. `registry` may be old, provided that `q` of the members that it names for
    /// a cell, or one that knows their successors, still answer.
    pub fn new(registry: impl Into<Arc<Registry>>, transport: RequestClient) -> Self {
        Self {
            registry: Arc::new(Mutex::new(registry.into())),
            transport,
            options: ReaderOptions::default(),
            save_records: Arc::new(|_| ()),
        }
    }

    /// Creates a client with the registry and the reader key of `store`. It saves each record that
    /// it learns there before it returns a result that rests on it, so that a later run does not
    /// accept retired stations. A save that fails is repeated with the next.
    pub fn open<S: ReaderStore + Clone>(store: &S) -> Result<Self, S::Error> {
        let key = TransportKey::from_seed(&*store.load_reader_key()?);
        let client = Self::new(store.load_registry()?, RequestClient::new(key));
        let (store, unsaved) = (store.clone(), Mutex::new(Vec::new()));
        let save_records = move |new_records: &[Record]| {
            let mut records = unsaved.lock().unwrap_or_else(PoisonError::into_inner);
            records.extend_from_slice(new_records);
            match store.save_records(&records) {
                Ok(()) => *records = Vec::new(),
                Err(error) => tracing::warn!(
                    "cannot store {} new registry records, so a later run may accept retired stations: {error:#}",
                    records.len()
                ),
            }
        };
        Ok(Self {
            save_records: Arc::new(save_records),
            ..client
        })
    }

    /// Returns a client on the same connections that has its own `registry` and stores no record.
    pub fn with_unstored_registry(&self, registry: Registry) -> Self {
        Self::new(registry, self.transport.clone()).with_options(self.options)
    }

    /// Returns this client with other timeouts and limits.
    pub fn with_options(self, options: ReaderOptions) -> Self {
        Self { options, ..self }
    }

    pub fn get_options(&self) -> &ReaderOptions {
        &self.options
    }

    /// Returns the records known so far, without asking a station.
    pub fn get_registry(&self) -> Arc<Registry> {
        Arc::clone(&self.lock_registry())
    }

    /// Returns the pages of `query`. Nothing is sent until the stream is polled.
    pub fn read(&self, query: Query) -> PageStream {
        let recent_since = SystemTime::now() - MAX_RECENT_QUERY_AGE;
        let is_recent = (recent_since.duration_since(UNIX_EPOCH))
            .is_ok_and(|since| u128::from(query.from_ms) >= since.as_millis());
        let mut client = self.clone();
        client.transport = client.transport.with_recency(is_recent);
        PageStream::new(client, &query)
    }

    /// Returns once `q` slots of every affected cell have stored `records` durably; see
    /// [`RegistryWriter`]. After an error the records may still take effect, and repeating the
    /// call is harmless.
    pub async fn write_records(&self, records: Vec<Record>) -> Result<(), ClientError> {
        let writer = RegistryWriter::with_options(self.get_registry(), records, self.options);
        self.run_writer(writer).await
    }

    async fn run_writer(&self, writer: RegistryWriter) -> Result<(), ClientError> {
        let driver = Driver::start(self.clone(), writer)
            .run_until(|writer| writer.poll_result().is_some())
            .await;
        driver
            .operation
            .poll_result()
            .expect("the operation has ended")?;
        self.merge_registry(driver.operation.get_registry());
        drop(
            tokio::time::timeout(WRITE_LINGER, driver.run_until(RegistryWriter::is_finished)).await,
        );
        Ok(())
    }

    /// Like [`Self::write_records`], but needs a quorum of `cells` only.
    pub async fn write_cell_records(
        &self,
        records: Vec<Record>,
        cells: &[CellId],
    ) -> Result<(), ClientError> {
        let writer = RegistryWriter::with_options(self.get_registry(), records, self.options);
        self.run_writer(writer.with_required_cells(cells)).await
    }

    /// Runs `operation` over this client's connections until `is_done` holds, and returns it.
    pub async fn run_operation<O: Operation + Send + 'static>(
        self,
        operation: O,
        is_done: impl Fn(&O) -> bool,
    ) -> O {
        let driver = Driver::start(self.clone(), operation);
        let operation = driver.run_until(is_done).await.operation;
        self.merge_registry(operation.get_registry());
        operation
    }

    /// Sends one request to one station. The response, which may be a refusal, is not verified.
    pub async fn request(
        &self,
        station: StationId,
        request: &Request,
    ) -> Result<Response, ClientError> {
        let registry = self.get_registry();
        let response = self
            .send_message(&registry, station, &request.encode(), false)
            .await?;
        Response::decode(&response).map_err(|error| create_request_error(&registry, station, error))
    }

    /// Calls [`Registry::set_omitted_corrections`] on the shared registry. No read may be in progress.
    pub fn set_omitted_corrections(&self, ids: std::collections::BTreeSet<pastnet_evidence::Hash>) {
        Arc::make_mut(&mut self.lock_registry()).set_omitted_corrections(ids);
    }

    /// Adds the records of `other` to the store and to the shared registry.
    pub fn merge_registry(&self, other: &Arc<Registry>) {
        let mut registry = self.lock_registry();
        if Arc::ptr_eq(&registry, other) {
            return;
        }
        let new_records = other
            .list_records()
            .filter(|record| registry.get_record(&record.id()).is_none());
        let new_records: Vec<Record> = new_records.cloned().collect();
        if !new_records.is_empty() {
            (self.save_records)(&new_records);
        }
        let is_held = |record: &Record| other.get_record(&record.id()).is_some();
        if registry.len() + new_records.len() == other.len() && registry.list_records().all(is_held)
        {
            *registry = Arc::clone(other);
        } else if !new_records.is_empty() {
            Arc::make_mut(&mut registry).insert_valid(new_records);
        }
    }

    pub(crate) async fn send_message(
        &self,
        registry: &Registry,
        station: StationId,
        message: &[u8],
        is_follower: bool,
    ) -> Result<Vec<u8>, ClientError> {
        let definition = registry
            .get_station(station)
            .ok_or(ClientError::UnknownStation(station))?;
        let mut addresses = definition.backhaul_addresses.clone();
        addresses.extend(registry.list_backhaul_fallbacks(definition));
        let endpoint = Endpoint {
            addresses,
            public_key: definition.transport_key,
        };
        let timeout = Duration::from_millis(self.options.request_timeout_ms);
        let transport = self.transport.with_priority(is_follower);
        let response = transport.send_request(&endpoint, message, timeout).await;
        tracing::trace!(
            station = station.0,
            request_bytes = message.len(),
            response_bytes = response.as_ref().map_or(0, Vec::len),
            "{:.300}",
            format!("{:?}", Request::decode(message))
        );
        response.map_err(|error| create_request_error(registry, station, error))
    }

    fn lock_registry(&self) -> MutexGuard<'_, Arc<Registry>> {
        self.registry.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn create_request_error(
    registry: &Registry,
    station: StationId,
    cause: impl ToString,
) -> ClientError {
    ClientError::Request(StationFailure::new(registry, station, &cause.to_string()))
}
