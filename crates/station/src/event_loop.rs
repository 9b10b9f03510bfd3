//! The single-threaded event loop of a station.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::forwarder::Forwarders;
use anyhow::{Context, Result};
use mio::{Events, Poll, Token};
use pastnet_evidence::read::LoraStatus;
use pastnet_evidence::{RecordBody, Registry, Scope, TransportPeer};
use pastnet_notary::message::get_traffic_class;
use pastnet_notary::{FatalError, Input, Output, StationLogic};
use pastnet_protocol::{StationId, TrafficClass};
use pastnet_storage::LoraSettings;
use pastnet_transport::{Backhaul, Directory, Endpoint, FIRST_BACKHAUL_TOKEN, TransportKey};

use crate::Clock;
use crate::http::{HttpResponse, HttpServer};
use crate::huge_pages::HugePageSwitch;
use crate::listening::{ListenAddresses, bind_first_address};
use crate::prometheus::encode_metrics;
use crate::radio::Radio;
use crate::report::{ProcessUsage, REPORT_PATH, StationReport};

const RADIO_TOKEN: Token = Token(0);
/// The metrics server uses the tokens from here to [`FIRST_BACKHAUL_TOKEN`].
const FIRST_HTTP_TOKEN: Token = Token(1);
/// An iteration stops reading the radio after this many datagrams or bytes.
const RADIO_QUANTUM_DATAGRAMS: u64 = 512;
const RADIO_QUANTUM_BYTES: u64 = 64 << 10;
/// An iteration starts no further reader request after this time.
const READER_QUANTUM: Duration = Duration::from_millis(2);
/// After a stop request the radio is ignored, and frames in progress get this long to finish.
const DRAIN_TIME: Duration = Duration::from_millis(300);

/// The identity and the listening addresses of a station.
#[derive(Clone, Debug)]
pub struct RuntimeConfig {
    pub station: StationId,
    pub transport_key: TransportKey,
    pub addresses: ListenAddresses,
    /// See [`pastnet_notary::Tuning::batch_window_ms`].
    pub batch_window_ms: u64,
    pub lora: Option<LoraSettings>,
}

/// Connects a [`StationLogic`] to its sockets and its clock.
pub struct Runtime<L, C> {
    logic: L,
    clock: C,
    poll: Poll,
    radio: Radio,
    backhaul: Backhaul,
    http: HttpServer,
    huge_pages: HugePageSwitch,
    /// The bytes of all received messages of [`TrafficClass::Save`].
    save_class_bytes: u64,
    /// Whether deferrable peers are read only before a timeout of the logic.
    is_deferring: bool,
    /// The registry's size when the backhaul's directory was built.
    directory_record_count: Option<usize>,
    /// While ingest has a backlog, readers wait until this time.
    readers_resume_at: Instant,
    started_at: Instant,
    iteration_count: u64,
    request_count: u64,
}

impl<L: StationLogic, C: Clock> Runtime<L, C> {
    /// Binds the listening sockets.
    pub fn bind(config: RuntimeConfig, logic: L, clock: C) -> Result<Self> {
        let poll = Poll::new().context("cannot create the event queue")?;
        let registry = poll.registry();
        let addresses = config.addresses;
        let mut radio = bind_first_address("radio", &mut addresses.radio.into_iter(), |address| {
            Radio::bind(address, config.batch_window_ms, registry, RADIO_TOKEN)
        })?;
        radio.forwarders =
            Forwarders::new(config.lora).context("[lora] in station.toml is invalid")?;
        let mut candidates = addresses.backhaul.into_iter();
        let mut backhaul = bind_first_address("backhaul", &mut candidates, |address| {
            Backhaul::bind(
                address,
                config.station.0,
                config.transport_key.clone(),
                registry,
            )
        })?;
        while bind_first_address("backhaul", &mut candidates, |it| backhaul.add_listener(it))
            .is_ok()
        {}
        let http = bind_first_address("metrics", &mut addresses.metrics.into_iter(), |address| {
            HttpServer::bind(address, registry, FIRST_HTTP_TOKEN)
        })?;
        Ok(Self {
            logic,
            clock,
            poll,
            radio,
            backhaul,
            http,
            huge_pages: HugePageSwitch::default(),
            save_class_bytes: 0,
            is_deferring: false,
            directory_record_count: None,
            readers_resume_at: Instant::now(),
            started_at: Instant::now(),
            iteration_count: 0,
            request_count: 0,
        })
    }

    /// Serves until `is_stopping` is set, which is noticed within a second, or the logic fails.
    pub fn run(mut self, is_stopping: &AtomicBool) -> Result<()> {
        let mut events = Events::with_capacity(256);
        let mut stop_deadline: Option<Instant> = None;
        loop {
            self.refresh_directory();
            self.perform_outputs();
            self.radio.flush_datagrams();
            let now = Instant::now();
            self.backhaul.flush_output(now);
            self.is_deferring = self.logic.is_collecting_batch();
            self.backhaul
                .set_deferring(self.is_deferring)
                .context("cannot configure the event queue")?;
            self.radio
                .update_polling(self.poll.registry(), now)
                .context("cannot configure the event queue")?;
            let frame_bytes = self.radio.counters.received_bytes + self.save_class_bytes;
            self.huge_pages.check_load(now, frame_bytes);
            let mut timeout = self.get_poll_timeout(now);
            if is_stopping.load(Ordering::Relaxed) {
                let deadline = *stop_deadline.get_or_insert(now + DRAIN_TIME);
                if now >= deadline {
                    return Ok(());
                }
                timeout = timeout.min(deadline - now);
            }
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.context("cannot wait for events")?,
            }
            self.iteration_count += 1;
            for event in &events {
                match event.token() {
                    RADIO_TOKEN => self.radio.socket.is_readable = true,
                    token if token >= FIRST_BACKHAUL_TOKEN => self.backhaul.handle_event(event),
                    // `pastnet up` must not take a station that is stopping for one that serves.
                    _ if is_stopping.load(Ordering::Relaxed) => {}
                    token => self.serve_http(token),
                }
            }
            // A polled radio is also read before each timeout, so that no frame misses the end of a window.
            if let Some(timeout) = self.radio.get_poll_timeout(Instant::now()) {
                self.radio.socket.is_readable |= timeout.is_zero() || self.is_timeout_due();
            }
            self.radio.socket.is_readable &= stop_deadline.is_none();
            self.process_inputs()?;
        }
    }

    fn is_timeout_due(&self) -> bool {
        self.clock.get_now().monotonic_ms >= self.logic.get_next_timeout()
    }

    fn get_poll_timeout(&self, now: Instant) -> Duration {
        if self.radio.socket.is_readable {
            return Duration::ZERO;
        }
        let logic_timeout_ms = self
            .logic
            .get_next_timeout()
            .saturating_sub(self.clock.get_now().monotonic_ms);
        self.backhaul
            .get_poll_timeout(now)
            .min(Duration::from_millis(logic_timeout_ms))
            .min(self.radio.get_poll_timeout(now).unwrap_or(Duration::MAX))
    }

    /// Gives each peer, the radio and the readers one quantum. The clock is read after the bytes,
    /// so that a pause of the process cannot make a receive time too early.
    fn process_inputs(&mut self) -> Result<(), FatalError> {
        self.process_messages()?;
        while let Some(peer) = self.backhaul.poll_unreachable_peer() {
            let station = StationId(peer);
            self.logic
                .handle_input(self.clock.get_now(), Input::Unreachable { station })?;
        }
        self.process_datagrams()?;
        if self.is_timeout_due() {
            if self.is_deferring {
                self.backhaul.poll_deferred_peers();
                self.process_messages()?;
            }
            self.logic
                .handle_input(self.clock.get_now(), Input::Timeout)?;
        }
        self.process_requests()
    }

    fn process_messages(&mut self) -> Result<(), FatalError> {
        let (mut result, mut senders) = (Ok(()), Vec::new());
        let mut latest_read = None;
        self.backhaul.receive_messages(|peer, message| {
            // All messages of one peer in a round are read from its socket before the first is passed on.
            let now = match latest_read {
                Some((sender, now)) if sender == peer => now,
                _ => {
                    senders.extend(self.is_deferring.then_some(peer));
                    latest_read.insert((peer, self.clock.get_now())).1
                }
            };
            if get_traffic_class(message) == TrafficClass::Save {
                self.save_class_bytes += message.len() as u64;
            }
            if result.is_ok() {
                let input = Input::Peer {
                    station: StationId(peer),
                    message,
                };
                result = self.logic.handle_input(now, input);
            }
        });
        for peer in senders {
            let is_deferrable = self.logic.is_peer_deferrable(StationId(peer));
            self.backhaul.set_deferrable(peer, is_deferrable);
        }
        result
    }

    fn process_datagrams(&mut self) -> Result<(), FatalError> {
        let start = self.radio.counters;
        while self.radio.socket.is_readable
            && self.radio.counters.received_datagrams - start.received_datagrams
                < RADIO_QUANTUM_DATAGRAMS
            && self.radio.counters.received_bytes - start.received_bytes < RADIO_QUANTUM_BYTES
        {
            let use_frame = |now, source, datagram: &[u8]| {
                self.logic
                    .handle_input(now, Input::Radio { source, datagram })
            };
            if !self.radio.receive_frames(&self.clock, use_frame)? {
                break;
            }
        }
        Ok(())
    }

    /// Serves readers for one quantum. Under an ingest backlog they get at most half of the time.
    fn process_requests(&mut self) -> Result<(), FatalError> {
        let started_at = Instant::now();
        let has_backlog = self.radio.socket.is_readable || self.backhaul.has_unread_messages();
        if has_backlog && started_at < self.readers_resume_at {
            return Ok(());
        }
        while let Some(request) = self.backhaul.poll_request() {
            self.request_count += 1;
            self.logic.set_lora_status(self.get_lora_status());
            let input = Input::Request {
                request_id: request.request_id,
                message: &request.message,
            };
            self.logic.handle_input(self.clock.get_now(), input)?;
            self.perform_outputs();
            let elapsed = started_at.elapsed();
            self.readers_resume_at = started_at + 2 * elapsed;
            if elapsed >= READER_QUANTUM {
                break;
            }
        }
        Ok(())
    }

    fn perform_outputs(&mut self) {
        while let Some(output) = self.logic.poll_output() {
            match output {
                Output::Radio {
                    destination,
                    datagram,
                } => self.radio.queue_reply(&self.clock, destination, &datagram),
                Output::Peer { station, message } => {
                    if self.backhaul.is_deferrable(station.0)
                        && !self.logic.is_peer_deferrable(station)
                    {
                        self.backhaul.set_deferrable(station.0, false);
                    }
                    self.backhaul
                        .send_message(station.0, get_traffic_class(&message), &message)
                }
                Output::Disconnect { station } => self.backhaul.disconnect_peer(station.0),
                Output::Response {
                    request_id,
                    message,
                } => self.backhaul.send_response(request_id, &message),
            }
        }
    }

    fn refresh_directory(&mut self) {
        let registry = self.logic.get_registry();
        if self.directory_record_count.replace(registry.len()) != Some(registry.len()) {
            self.backhaul.set_directory(build_directory(registry));
        }
    }

    fn serve_http(&mut self, token: Token) {
        let Some(path) = self.http.poll_request(token, self.poll.registry()) else {
            return;
        };
        let response = match path.as_str() {
            "/metrics" => HttpResponse {
                status: "200 OK",
                content_type: "text/plain; version=0.0.4",
                body: encode_metrics(&self.build_report()),
            },
            REPORT_PATH => HttpResponse {
                status: "200 OK",
                content_type: "application/json",
                body: serde_json::to_string(&self.build_report())
                    .expect("a report has only string keys"),
            },
            _ => HttpResponse {
                status: "404 Not Found",
                content_type: "text/plain",
                body: format!("expected GET /metrics or GET {REPORT_PATH}\n"),
            },
        };
        self.http.send_response(token, &response);
    }

    fn get_lora_status(&self) -> LoraStatus {
        self.radio
            .forwarders
            .get_status(self.clock.get_now().monotonic_ms)
    }

    fn build_report(&self) -> StationReport {
        let mut status = self.logic.get_status(self.clock.get_now());
        status.relay.lora = self.get_lora_status();
        // The endpoint is unauthenticated, so it discloses nothing about single sensors.
        status
            .slots
            .iter_mut()
            .for_each(|slot| slot.last_reading_s = Vec::new());
        StationReport {
            pid: std::process::id(),
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            loop_iterations: self.iteration_count,
            reader_requests: self.request_count,
            process: ProcessUsage::measure(),
            radio: self.radio.counters,
            backhaul: self.backhaul.collect_counters(),
            status,
        }
    }
}

/// Lists the transport keys that the registry currently admits.
fn build_directory(registry: &Registry) -> Directory {
    let mut directory = Directory::default();
    for station in registry.list_stations() {
        let public_key = station.transport_key;
        if registry.find_transport_peer(&public_key) == Some(TransportPeer::Station(station.id)) {
            directory.insert_station(
                station.id.0,
                Endpoint {
                    addresses: station.backhaul_addresses.clone(),
                    public_key,
                },
            );
            directory
                .set_fallback_addresses(station.id.0, registry.list_backhaul_fallbacks(station));
        }
    }
    for record in registry.list_scope_records(Scope::Global) {
        if let RecordBody::Reader(reader) = record.get_body()
            && registry.find_transport_peer(&reader.key) == Some(TransportPeer::Reader)
        {
            directory.insert_reader(reader.key);
        }
    }
    directory
}
