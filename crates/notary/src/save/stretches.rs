//! A slot's side of a bulk drain: takes stretches, and answers which readings have certificates.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;

use pastnet_evidence::is_certified;
use pastnet_evidence::read::SensorRange;
use pastnet_protocol::{ReadingRef, SensorId, StationId, ValueKey};

use super::outside_relay::{PlainSensors, is_member};
use crate::context::{Actions, SlotIo};
use crate::disk_space::DiskState;
use crate::ledger::{Series, StretchOutcome};
use crate::message::PeerMessage;
use crate::store::Store;
use crate::stretch::{
    CLAIM_MS, CLAIMED_FLAG, Coverage, CoverageQuery, MAX_STRETCH_READINGS,
    MIN_STRETCH_WITNESS_BYTES, Stretch, StretchList, contains_index, decode_list, encode_list,
    get_arbiter, hash_readings, hash_witnesses, transform_payloads,
};

/// The work per second and relay that leads to no vouch. A unit is a chain step, or about the same time.
const MAX_WORK_PER_SECOND: u64 = 1 << 20;
/// The work of one message, of one query, and of one reading in either.
const MESSAGE_WORK: u64 = 4096;
const QUERY_WORK: u64 = 256;
const READING_WORK: u64 = 2;
/// That of encrypting or decrypting one payload.
const CIPHER_WORK: u64 = 4;
/// The decoded segment bytes of one query, and those that count as one unit of work.
const LOOKUP_BUDGET_BYTES: usize = 4 << 20;
const LOOKUP_BYTES_PER_WORK: usize = 16;
/// How long an answer waits for others to share its commit.
const COMMIT_DELAY_MS: u64 = 250;
/// A relay's further queries are dropped while this many messages, or bytes, wait for its work budget.
const MAX_QUEUED_MESSAGES: usize = 96;
const MAX_QUEUED_BYTES: usize = 64 << 10;

/// A [`PeerMessage::CoverageQueries`], with the answers to its first queries.
struct QueryMessage {
    token: u16,
    queries: Vec<u8>,
    coverages: Vec<Coverage>,
}

/// The relay that has first asked about `indices` of a sensor.
struct Claim {
    relay: StationId,
    indices: Range<u32>,
    expiry_ms: u64,
}

#[derive(Default)]
pub struct StretchReceiver {
    /// By the numbers of the sensors whose arbiter this slot is.
    claims: HashMap<u32, Claim>,
    /// The work of each relay in the present second.
    work: HashMap<StationId, u64>,
    /// The messages that wait for work budget. A dropped one would stop its relay until the answer's timeout.
    queued: BTreeMap<StationId, VecDeque<QueryMessage>>,
    /// Encoded answers that wait for the commit.
    held: Vec<(StationId, Vec<u8>)>,
}

impl StretchReceiver {
    /// Runs once a second. A relay's excess counts against the following seconds.
    pub fn run_maintenance(&mut self, io: &mut SlotIo<'_>) {
        self.work.retain(|_, work| {
            *work = work.saturating_sub(MAX_WORK_PER_SECOND);
            *work > 0
        });
        for relay in Vec::from_iter(self.queued.keys().copied()) {
            self.answer_queued_messages(io, relay);
        }
    }

    /// Vouches for the valid ones of the stretches in `list`. Returns true if that added a vouch.
    pub fn handle_stretches(
        &mut self,
        io: &mut SlotIo<'_>,
        (relay, token): (StationId, u16),
        list: &StretchList,
        plain_sensors: &PlainSensors,
    ) -> bool {
        let (context, work) = (io.context, self.work.entry(relay).or_default());
        (io.actions).send_to_station(relay, &PeerMessage::StretchesTaken { token });
        let witness_length = context.parameters().witness_length;
        // Queries stop at half of this, so a relay's own queries cannot void its stretches.
        let max_work = 2 * MAX_WORK_PER_SECOND;
        if !context.is_ready() || witness_length < MIN_STRETCH_WITNESS_BYTES || *work >= max_work {
            return false;
        }
        let (mut payloads, mut cursor, mut has_vouched) = (Vec::new(), None, false);
        let stretches = list.decode(witness_length, &mut payloads);
        *work += MESSAGE_WORK
            + stretches
                .as_ref()
                .map_or(MAX_STRETCH_READINGS as u64, |_| 0);
        let time = (context.get_arrival(), context.now.wall_ms);
        let mut plain_payloads = Vec::new();
        for stretch in stretches.into_iter().flatten() {
            let mut stretch: Stretch<'_> = stretch;
            let ledger = io.store.ledger();
            let last_ms = (stretch.readings.iter()).fold(0, |last, it| it.timestamp_ms.max(last));
            // A certificate would tell the relay that its guessed values fit a witness that it has heard.
            let is_comparable = |sensor: &SensorId| {
                let form = (stretch.key_epoch, last_ms);
                plain_sensors.may_compare_readings(context, (relay, *sensor), form)
            };
            let series = ledger.list_series().get(stretch.sensor_number as usize);
            let Some(sensor) = series.map(Series::sensor).filter(is_comparable) else {
                *work += READING_WORK * stretch.readings.len() as u64;
                continue;
            };
            if let Some(key_epoch) = stretch.key_epoch {
                *work += CIPHER_WORK * stretch.readings.len() as u64;
                let Some(key) = ledger.find_value_key(sensor, key_epoch) else {
                    continue;
                };
                stretch.readings = transform_payloads(
                    &stretch.readings,
                    &mut plain_payloads,
                    |index, timestamp_ms, payload| {
                        key.decrypt_payload(index, timestamp_ms, payload)
                    },
                );
            }
            match (io.store.ledger_mut()).vouch_stretch(&stretch, &mut cursor, time) {
                StretchOutcome::Vouched => has_vouched = true,
                StretchOutcome::Skipped => *work += READING_WORK * stretch.readings.len() as u64,
                StretchOutcome::Failed(step_count) => *work += step_count,
            }
            if *work >= max_work {
                break;
            }
        }
        has_vouched
    }

    /// Answers the encoded `queries` after the next commit, or later if `relay` has used its work budget. The
    /// relay repeats those that get no answer.
    pub fn handle_queries(
        &mut self,
        io: &mut SlotIo<'_>,
        (relay, token): (StationId, u16),
        queries: &[u8],
    ) {
        let queue = self.queued.entry(relay).or_default();
        let queued_bytes: usize = queue.iter().map(|message| message.queries.len()).sum();
        if queue.len() < MAX_QUEUED_MESSAGES && queued_bytes < MAX_QUEUED_BYTES {
            queue.push_back(QueryMessage {
                token,
                queries: queries.to_vec(),
                coverages: Vec::new(),
            });
        }
        self.answer_queued_messages(io, relay);
    }

    fn answer_queued_messages(&mut self, io: &mut SlotIo<'_>, relay: StationId) {
        let mut queue = self.queued.remove(&relay).unwrap_or_default();
        if !io.context.is_ready() || io.context.disk_state != DiskState::Available {
            return;
        }
        while let Some(message) = queue.front_mut() {
            if !self.answer_message(io, relay, message) {
                self.queued.insert(relay, queue);
                return;
            }
            queue.pop_front();
        }
    }

    /// Continues `message`. Returns false if the work budget of `relay` ends before its last query.
    fn answer_message(
        &mut self,
        io: &mut SlotIo<'_>,
        relay: StationId,
        message: &mut QueryMessage,
    ) -> bool {
        let work = self.work.entry(relay).or_default();
        if *work >= MAX_WORK_PER_SECOND {
            return false;
        }
        *work += MESSAGE_WORK;
        let (token, coverages) = (message.token, &mut message.coverages);
        let queries = decode_list::<CoverageQuery>(&message.queries).unwrap_or_default();
        for (query_count, query) in queries.into_iter().skip(coverages.len()).enumerate() {
            if query_count > 0 && *work >= MAX_WORK_PER_SECOND {
                return false;
            }
            *work += QUERY_WORK;
            let series = (io.store.ledger().list_series()).get(query.sensor_number as usize);
            let series = series.filter(|series| series.is_defined());
            let (membership, number) = (io.context.membership, query.sensor_number);
            let is_claimed = series.is_some()
                && get_arbiter(number, membership.slot_count()) == membership.slot
                && !claim_readings(&mut self.claims, relay, &query, io.context.now.monotonic_ms);
            let mut coverage = series.map_or_else(Coverage::default, |series| {
                let key = (query.key_epoch)
                    .and_then(|epoch| io.store.ledger().find_value_key(series.sensor(), epoch));
                let (query, digest) = match (key, query.key_epoch) {
                    _ if !is_member(io.context, relay) => (query, Digest::Witnesses),
                    (None, Some(_)) => (CoverageQuery::default(), Digest::Readings(None)),
                    (key, _) => (query, Digest::Readings(key)),
                };
                compute_coverage(io.store, series, &query, digest, work)
            });
            coverage.window_length |= CLAIMED_FLAG * u8::from(is_claimed);
            coverages.push(coverage);
        }
        let message = PeerMessage::Coverage {
            token,
            is_busy: io.store.ledger().is_busy_with_backlog(),
            coverages: &encode_list(coverages),
        };
        self.held.push((relay, message.encode()));
        io.actions.schedule_commit(COMMIT_DELAY_MS);
        true
    }

    /// Sends the answers. The log must be committed.
    pub fn release_answers(&mut self, actions: &mut Actions) {
        actions.messages.append(&mut self.held);
    }
}

/// Records that `relay` holds the readings of `query`. Returns false if another relay has a claim to some of them.
fn claim_readings(
    claims: &mut HashMap<u32, Claim>,
    relay: StationId,
    query: &CoverageQuery,
    now_ms: u64,
) -> bool {
    let held = query.held.to_ranges();
    let Some((first, last)) = held.first().zip(held.last()) else {
        return true;
    };
    let is_overlapping = |claim: &&Claim| {
        now_ms < claim.expiry_ms
            && claim.indices.start < last.end
            && first.start < claim.indices.end
    };
    if let Some(claim) = claims.get(&query.sensor_number).filter(is_overlapping) {
        return claim.relay == relay;
    }
    let claim = Claim {
        relay,
        indices: first.start..last.end,
        expiry_ms: now_ms + CLAIM_MS,
    };
    claims.insert(query.sensor_number, claim);
    true
}

/// What [`Coverage::digest`] is computed from.
enum Digest {
    /// The readings, encrypted with the key if there is one. Anyone can search such a digest.
    Readings(Option<ValueKey>),
    Witnesses,
}

fn compute_coverage(
    store: &Store,
    series: &Series,
    query: &CoverageQuery,
    digest: Digest,
    work: &mut u64,
) -> Coverage {
    let (layout, quorum) = (series.layout(), store.ledger().rules().quorum);
    let mut coverage = Coverage {
        window_length: layout.window_length,
        digest: hash_readings([]),
        ..Coverage::default()
    };
    let held = query.held.to_ranges();
    let (Some(first), Some(last)) = (held.first(), held.last()) else {
        return coverage;
    };
    let first_index = (first.start).saturating_sub(u32::from(layout.get_max_window_length()) - 1);
    coverage.settled = series.list_settled_indices(first_index..last.end, quorum.size());
    let view = series.view_indices(first.start, last.end);
    let rows = view.get_rows(first.start, last.end);
    let has_closed_index = series.closed_ranges().iter().any(|closed| {
        let next = held.get(held.partition_point(|range| range.end <= closed.first_index));
        next.is_some_and(|range| range.start <= closed.last_index)
    });
    let range = SensorRange {
        sensor: series.sensor(),
        from_ms: query.first_ms,
        to_ms: (query.first_ms).saturating_add(query.span_ms.saturating_add(1)),
    };
    // After a failure the digest differs, and the relay sends its frames.
    let lookup = has_closed_index.then(|| {
        store
            .segments()
            .find_leaves_cached(range, LOOKUP_BUDGET_BYTES)
    });
    let (page, cost_bytes) = lookup.and_then(Result::ok).unwrap_or_default();
    *work += (cost_bytes / LOOKUP_BYTES_PER_WORK) as u64 + READING_WORK * rows.len() as u64;
    let sealed = (page.sealed.iter().flat_map(|leaf| leaf.list_entries()))
        .filter(|(reading, received_s)| {
            is_certified(*received_s) && series.is_closed(reading.index)
        })
        .map(|(reading, _)| reading);
    let certified = (rows.iter().filter(|row| row.is_settled(quorum))).map(|row| row.reading());
    let readings: BTreeMap<u32, ReadingRef<'_>> = (sealed.chain(certified))
        .map(|reading| (reading.index, reading))
        .collect();
    coverage.digest = match digest {
        Digest::Readings(key) => {
            let is_held = |reading: &ReadingRef<'_>| contains_index(&held, reading.index);
            let mut readings = Vec::from_iter(readings.into_values().filter(is_held));
            let mut buffer = Vec::new();
            if let Some(key) = key {
                *work += CIPHER_WORK * readings.len() as u64;
                readings = transform_payloads(&readings, &mut buffer, |index, time_ms, payload| {
                    key.encrypt_payload(index, time_ms, payload)
                });
            }
            hash_readings(readings)
        }
        Digest::Witnesses => {
            let slot = store.ledger().rules().slot.0;
            let windows =
                query.list_compared_windows((layout, slot), &coverage.settled.to_ranges());
            // The substitute for a reading outside the query's times gives a digest like any other.
            let mut timestamp_ms = 0;
            let compared = Vec::from_iter(windows.iter().cloned().flatten().map(|index| {
                let reading = readings.get(&index).copied().unwrap_or(ReadingRef {
                    index,
                    timestamp_ms,
                    payload: &[],
                });
                timestamp_ms = reading.timestamp_ms;
                reading
            }));
            let lengths = windows.iter().map(|window| window.len());
            let (witnesses, step_count) =
                (store.ledger()).compute_witnesses(series, &compared, lengths);
            let held_count: usize = held.iter().map(|range| range.len()).sum();
            *work += step_count + held_count.min(MAX_STRETCH_READINGS) as u64;
            witnesses.map_or([0; 8], |witnesses| hash_witnesses(query, &witnesses))
        }
    };
    coverage
}
