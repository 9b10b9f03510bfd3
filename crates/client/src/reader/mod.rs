//! The quorum reader of one cell.
//!
//! A query starts as one [`PageFetch`] per 1,024 sensors. A fetch that is too large for the
//! stations' responses narrows itself and leaves the remainder to a new fetch, which starts at
//! once, so that several pages are in flight.

mod evidence_pool;
mod evidence_transfer;
mod extent;
mod first_pass;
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
use self::first_pass::FirstPass;
use self::page_fetch::PageFetch;
use crate::operation::{RequestTable, decode_outcome};
use crate::registry::RegistryView;
use crate::{ClientError, Operation, OutgoingRequest, Page, Query, ReaderOptions};

/// After this many consecutive short pages, the stations that force them count as failed.
const MAX_SHORT_PAGES: u32 = 8;
/// Without a quorum nothing bounds a hostile station's page count, so the read ends after these.
const MAX_PAGES_WITHOUT_QUORUM: u32 = 256;
/// The number of times that one page's registry records are checked again before it fails.
const MAX_REGISTRY_CHECKS: u32 = 5;

/// How one station has behaved in a read.
#[derive(Clone, Copy, Default)]
struct StationRecord {
    /// How often it failed or was overtaken as a source of evidence.
    penalty: u32,
    /// The failures since its last valid summary.
    failure_streak: u32,
    has_answered: bool,
    /// The readings that it has listed in the finished pages of the present first pass.
    uncertified_count: usize,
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

    /// Records the size of the complete `fetch`. Fails after too many short ones.
    fn count_finished_fetch(&mut self, fetch: &PageFetch) -> Result<(), ClientError> {
        for (station, count) in fetch.list_uncertified_counts() {
            self.stations.entry(station).or_default().uncertified_count += count;
        }
        if !fetch.is_short() {
            self.short_page_count = 0;
        } else if self.short_page_count < MAX_SHORT_PAGES {
            self.short_page_count += 1;
        } else {
            return Err(fetch.create_error(self, "it is needed for a quorum of full-size pages"));
        }
        Ok(())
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
    /// The ranges of the query, if their readings must be in index order.
    ordered_ranges: Vec<SensorRange>,
    /// That of the sensor whose pages are being returned, if it has several.
    first_pass: Option<FirstPass>,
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
            let sensors = ranges.to_vec();
            PageFetch::new(Selection { cell, sensors }, query.is_uncertified_only)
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
            ordered_ranges: match query.is_index_ordered && !query.keep_evidence {
                true => ranges,
                false => Vec::new(),
            },
            first_pass: None,
        }
    }

    /// Returns the next page if it is ready, and after the last page an error if any page lacked a
    /// quorum. A page's registry records are at most `max_summary_age_ms` old, or leased, at the time
    /// last given to the reader, so call [`Operation::handle_timeout`] first. This call can queue requests.
    pub fn poll_page(&mut self) -> Option<Result<Page, ClientError>> {
        if self.fetches.is_empty() {
            return self.error.take().map(Err);
        }
        let checked_at_ms = self.fetches[0].get_registry_check_time()?;
        if (self.first_pass.as_ref()).is_some_and(|pass| pass.fetch.is_some()) {
            return None;
        }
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
        }
        let mut page = self.take_front_page()?;
        if let Some(pass) = &mut self.first_pass
            && pass.merge_page(&mut page)
        {
            self.first_pass = None;
        }
        self.advance_fetches();
        Some(Ok(page))
    }

    /// Returns whether [`Self::poll_page`] has nothing more to return.
    pub fn is_finished(&self) -> bool {
        self.fetches.is_empty() && self.error.is_none()
    }

    /// Starts the first pass of the sensor within which the next page ends, and continues it.
    fn advance_first_pass(&mut self) {
        if self.first_pass.is_none()
            && let Some([front]) = self.fetches.front().map(|own| &own.selection.sensors[..])
            && let Ok(index) =
                (self.ordered_ranges).binary_search_by_key(&front.sensor, |range| range.sensor)
            && self.ordered_ranges[index] != *front
        {
            let range = self.ordered_ranges[index];
            self.first_pass = Some(FirstPass::new(&mut self.session, range));
        }
        if let Some(pass) = &mut self.first_pass
            && let Err(error) = pass.advance(&mut self.session)
        {
            self.error.get_or_insert(error);
        }
    }

    /// Returns a fetch that lists no readings, but the registry records of the first pages.
    fn create_registry_check(&self) -> PageFetch {
        let ranges = self
            .fetches
            .iter()
            .flat_map(|fetch| &fetch.selection.sensors);
        let mut sensors: Vec<SensorRange> = (ranges.take(2 * MAX_SELECTION_SENSORS))
            .map(|range| SensorRange {
                from_ms: 0,
                to_ms: 0,
                ..*range
            })
            .collect();
        sensors.dedup();
        sensors.truncate(MAX_SELECTION_SENSORS);
        let cell = self.fetches[0].selection.cell;
        PageFetch::new(Selection { cell, sensors }, false)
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
        if let Err(error) = self.session.count_finished_fetch(&fetch) {
            self.error = Some(error);
            self.fetches.clear();
        }
        Some(fetch.into_page(&self.session))
    }

    fn handle_outcome(&mut self, request_id: u64, response: Option<&[u8]>) {
        let active = (self.fetches.iter_mut().chain(&mut self.registry_check))
            .chain(self.first_pass.iter_mut().flat_map(|pass| &mut pass.fetch));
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
            if (self.fetches[index].is_started() || index < depth)
                && let Some(remainder) = self.fetches[index].advance(&mut self.session)
            {
                let fetch = PageFetch::new(remainder, self.fetches[index].is_uncertified_only);
                self.fetches.insert(index + 1, fetch);
            }
            index += 1;
        }
        self.advance_first_pass();
    }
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
        let fetches = (self.fetches.iter().chain(&self.registry_check))
            .chain(self.first_pass.iter().flat_map(|pass| &pass.fetch));
        let timeouts = fetches.filter_map(PageFetch::get_next_timeout);
        timeouts.min().filter(|_| !self.fetches.is_empty())
    }
}
