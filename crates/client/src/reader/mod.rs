//! The quorum reader of one cell.
//!
//! A query starts as one [`PageFetch`] per 1,024 sensors. A fetch that is too large for the
//! stations' responses narrows itself and leaves the remainder to a new fetch, which starts at
//! once, so that several pages are in flight.

mod evidence_pool;
mod evidence_transfer;
mod extent;
mod page_evaluation;
mod page_fetch;
mod slot;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pastnet_evidence::read::{MAX_LEASE_MS, MAX_SELECTION_SENSORS, Selection, SensorRange};
use pastnet_evidence::{Registry, SignatureVerifier};
use pastnet_protocol::{CellId, StationId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub(crate) use self::evidence_pool::estimate_transfer_ms;
pub(crate) use self::evidence_transfer::{EvidenceTransfer, MAX_EVIDENCE_BYTES};
use self::page_fetch::PageFetch;
use crate::operation::{RequestTable, decode_outcome};
use crate::registry::RegistryView;
use crate::{ClientError, Operation, OutgoingRequest, Page, Query, ReaderOptions};

/// A page with fewer decided readings is short if at most `k` stations asked for its size.
const SHORT_PAGE_READINGS: usize = 256;
/// After this many consecutive short pages, the stations that force them count as failed.
const MAX_SHORT_PAGES: u32 = 8;
/// Without a quorum nothing bounds a hostile station's page count, so the read ends after these.
const MAX_PAGES_WITHOUT_QUORUM: u32 = 256;
/// The number of times that one page's registry records are checked again before it fails.
const MAX_REGISTRY_CHECKS: u32 = 5;
/// The limits of [`CellReader::count_merged_fetches`], which bound the memory of a read.
const MAX_MERGED_FETCHES: usize = 32;
const MAX_MERGED_READINGS: usize = 500_000;

/// How one station has behaved in a read.
#[derive(Clone, Copy, Default)]
struct StationRecord {
    /// How often it failed or was overtaken as a source of evidence.
    penalty: u32,
    /// The failures since its last valid summary.
    failure_streak: u32,
    has_answered: bool,
}

impl StationRecord {
    /// A station that has answered gets one more attempt, since connections break now and then.
    fn is_failing(&self) -> bool {
        self.failure_streak > u32::from(self.has_answered)
    }
}

/// The state that the fetches of one reader share.
struct Session {
    now_ms: u64,
    view: RegistryView,
    options: ReaderOptions,
    keep_evidence: bool,
    requests: RequestTable<()>,
    verifier: SignatureVerifier,
    random: ChaCha20Rng,
    stations: BTreeMap<StationId, StationRecord>,
    /// The lease that registry checks ask for.
    lease_ms: u64,
    short_page_count: u32,
    has_lost_quorum: bool,
}

impl Session {
    fn get_registry(&self) -> &Registry {
        &self.view.0
    }

    fn create_nonce(&mut self) -> [u8; 16] {
        self.random.random()
    }
}

/// Reads the sensors of one cell, trusting no single station.
///
/// It asks all slots for a signed summary and continues with the first `q`. It takes the evidence
/// from one slot, and from others if that one is slow or incomplete. A summary counts only when
/// everything that it lists has been delivered and verified.
pub struct CellReader {
    session: Session,
    /// The remaining ranges in query order. Those of the next page and `pipeline_depth - 1` more are being fetched.
    fetches: VecDeque<PageFetch>,
    /// A fetch of empty ranges, which renews the registry records of the pages that have waited.
    registry_check: Option<PageFetch>,
    registry_check_count: u32,
    pages_without_quorum: u32,
    /// Returned after the last page.
    error: Option<ClientError>,
    is_index_ordered: bool,
}

impl CellReader {
    /// Starts a read of those sensors of `query` that belong to `cell`. `nonce_seed` must be secret
    /// and never reused.
    pub fn new(
        registry: Arc<Registry>,
        cell: CellId,
        query: Query,
        options: ReaderOptions,
        nonce_seed: [u8; 32],
    ) -> Self {
        let error = registry
            .get_members(cell)
            .is_none()
            .then_some(ClientError::UnknownCell(cell));
        let ranges = if error.is_none() {
            query.list_ranges(cell)
        } else {
            Vec::new()
        };
        let create_fetch = |ranges: &[SensorRange]| {
            PageFetch::new(Selection {
                cell,
                sensors: ranges.to_vec(),
            })
        };
        Self {
            session: Session {
                now_ms: 0,
                view: RegistryView(registry),
                options,
                keep_evidence: query.keep_evidence,
                requests: RequestTable::new(),
                verifier: SignatureVerifier::default(),
                random: ChaCha20Rng::from_seed(nonce_seed),
                stations: BTreeMap::new(),
                lease_ms: 0,
                short_page_count: 0,
                has_lost_quorum: false,
            },
            fetches: ranges
                .chunks(MAX_SELECTION_SENSORS)
                .map(create_fetch)
                .collect(),
            registry_check: None,
            registry_check_count: 0,
            pages_without_quorum: 0,
            error,
            // A summary proves the range of one fetch.
            is_index_ordered: query.is_index_ordered && !query.keep_evidence,
        }
    }

    /// Returns the next page if it is ready, and after the last page an error if any page lacked a
    /// quorum. A page's registry records are at most `max_summary_age_ms` old, or leased, at the time
    /// last given to the reader, so call [`Operation::handle_timeout`] first. This call can queue requests.
    pub fn poll_page(&mut self) -> Option<Result<Page, ClientError>> {
        if self.fetches.is_empty() {
            return self.error.take().map(Err);
        }
        let mut merged_count = self.count_merged_fetches();
        let merged = self.fetches.iter().take(merged_count);
        // `None`, for an incomplete fetch, is the least.
        let checked_at_ms = merged.map(PageFetch::get_registry_check_time).min()??;
        let fetch = &mut self.fetches[0];
        let is_stale =
            self.session.now_ms > checked_at_ms + self.session.options.max_summary_age_ms;
        if is_stale && fetch.get_error().is_none() {
            if self.registry_check.is_some() {
                return None;
            }
            if self.registry_check_count < MAX_REGISTRY_CHECKS {
                self.registry_check_count += 1;
                // A check without a lease would be stale when it arrives.
                if 2 * fetch.get_latency_ms() > self.session.options.max_summary_age_ms {
                    self.session.lease_ms = self.session.lease_ms.max(2 * fetch.get_latency_ms());
                }
                self.registry_check = Some(self.create_registry_check());
                self.advance_fetches();
                return None;
            }
            fetch.set_error(
                fetch.create_error(&self.session, "its responses are too slow to be fresh"),
            );
            merged_count = 1;
        }
        let mut page = self.take_front_page()?;
        for _ in 1..merged_count {
            page.append_page(self.take_front_page()?);
        }
        self.advance_fetches();
        Some(Ok(page))
    }

    /// Returns whether [`Self::poll_page`] has nothing more to return.
    pub fn is_finished(&self) -> bool {
        self.fetches.is_empty() && self.error.is_none()
    }

    /// Returns how many of the first fetches make up the next page. Fetches split a sensor's range by
    /// time, and the readings of a fork do not ascend in both index and time. The parts of a declared
    /// sensor are therefore returned together, in index order. The result ends with the first incomplete fetch.
    fn count_merged_fetches(&self) -> usize {
        if !self.is_index_ordered {
            return 1;
        }
        let (mut reading_count, mut short_count) = (0, self.session.short_page_count);
        let is_merged = |(fetch, next): &(&PageFetch, &PageFetch)| {
            reading_count += fetch.count_readings();
            short_count += u32::from(is_short_fetch(fetch));
            let registry = self.session.get_registry();
            let ends = (fetch.selection.sensors.last()).zip(next.selection.sensors.first());
            ends.is_some_and(|(last, first)| {
                last.sensor == first.sensor && registry.get_compromise_time_ms(last.sensor).is_some()
            })
                && fetch.get_registry_check_time().is_some()
                && reading_count < MAX_MERGED_READINGS
                // The wait for slow stations grows only once short pages are taken, and must
                // reach its maximum before they end the read.
                && short_count <= MAX_SHORT_PAGES - 3
                && fetch.get_error().or(next.get_error()).is_none()
        };
        let pairs = self.fetches.iter().zip(self.fetches.iter().skip(1));
        1 + (pairs.take(MAX_MERGED_FETCHES - 1).take_while(is_merged)).count()
    }

    /// Returns a fetch that lists no readings, but the registry records of the first pages.
    fn create_registry_check(&self) -> PageFetch {
        let ranges = self
            .fetches
            .iter()
            .flat_map(|fetch| &fetch.selection.sensors);
        let mut sensors: Vec<SensorRange> = (ranges
            .take(MAX_SELECTION_SENSORS + MAX_MERGED_FETCHES))
        .map(|range| SensorRange {
            from_ms: 0,
            to_ms: 0,
            ..*range
        })
        .collect();
        sensors.dedup();
        sensors.truncate(MAX_SELECTION_SENSORS);
        let cell = self.fetches[0].selection.cell;
        PageFetch::new(Selection { cell, sensors })
            .with_lease(self.session.lease_ms.min(MAX_LEASE_MS))
    }

    fn take_front_page(&mut self) -> Option<Page> {
        let fetch = self.fetches.pop_front()?;
        (self.registry_check, self.registry_check_count) = (None, 0);
        if let Some(error) = fetch.get_error() {
            self.error.get_or_insert_with(|| error.clone());
            self.pages_without_quorum += 1;
            if self.pages_without_quorum >= MAX_PAGES_WITHOUT_QUORUM || !fetch.has_summaries() {
                self.fetches.clear();
            }
        }
        if !is_short_fetch(&fetch) {
            self.session.short_page_count = 0;
        } else if self.session.short_page_count < MAX_SHORT_PAGES {
            self.session.short_page_count += 1;
        } else {
            self.error = Some(fetch.create_error(
                &self.session,
                "it is needed for a quorum of full-size pages",
            ));
            self.fetches.clear();
        }
        Some(fetch.into_page(&self.session))
    }

    fn handle_outcome(&mut self, request_id: u64, response: Option<&[u8]>) {
        let active = self.fetches.iter_mut().chain(&mut self.registry_check);
        let mut slots = active.filter_map(|fetch| Some((fetch.find_request(request_id)?, fetch)));
        if let Some((slot_index, fetch)) = slots.next() {
            fetch.handle_outcome(&mut self.session, slot_index, decode_outcome(response));
        }
    }

    fn advance_fetches(&mut self) {
        if let Some(check) = &mut self.registry_check {
            // Empty ranges fit any response, so a remainder can only come from hostile stations.
            let is_incomplete = check.advance(&mut self.session).is_some();
            if let Some(checked_at_ms) =
                (check.get_registry_check_time()).or(is_incomplete.then_some(0))
            {
                let last_sensor = check.selection.sensors.last().map(|range| range.sensor);
                let checked = (self.fetches.iter_mut()).take_while(|fetch| {
                    fetch.selection.sensors.last().map(|range| range.sensor) <= last_sensor
                });
                match check.get_error() {
                    Some(error) => (self.fetches.iter_mut().take(1))
                        .for_each(|front| front.set_error(error.clone())),
                    None => checked.for_each(|fetch| fetch.set_registry_check_time(checked_at_ms)),
                }
                let age_ms = self.session.now_ms.saturating_sub(checked_at_ms);
                if age_ms > self.session.options.max_summary_age_ms {
                    self.session.lease_ms = 2 * self.session.lease_ms.max(age_ms).min(MAX_LEASE_MS);
                }
                self.registry_check = None;
            }
        }
        let mut index = 0;
        while index < self.fetches.len() {
            let depth = self.session.options.pipeline_depth.max(1);
            if (self.fetches[index].is_started() || index + 1 < self.count_merged_fetches() + depth)
                && let Some(remainder) = self.fetches[index].advance(&mut self.session)
            {
                self.fetches.insert(index + 1, PageFetch::new(remainder));
            }
            index += 1;
        }
    }
}

fn is_short_fetch(fetch: &PageFetch) -> bool {
    fetch.has_uncorroborated_end() && fetch.count_decided_readings() < SHORT_PAGE_READINGS
}

impl Operation for CellReader {
    fn handle_response(&mut self, now_ms: u64, request_id: u64, response: Option<&[u8]>) {
        self.session.now_ms = now_ms;
        if self.session.requests.remove(request_id).is_some() {
            self.handle_outcome(request_id, response);
        }
        self.handle_timeout(now_ms);
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        self.session.now_ms = now_ms;
        self.advance_fetches();
    }

    fn get_registry(&self) -> &Arc<Registry> {
        &self.session.view.0
    }

    fn poll_request(&mut self) -> Option<OutgoingRequest> {
        self.session.requests.poll_request()
    }

    fn get_next_timeout(&self) -> Option<u64> {
        let fetches = self.fetches.iter().chain(&self.registry_check);
        let timeouts = fetches.filter_map(PageFetch::get_next_timeout);
        timeouts.min().filter(|_| !self.fetches.is_empty())
    }
}
