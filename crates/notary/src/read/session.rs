//! The sessions of followers, which get the change log, and their summaries as differences.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use pastnet_evidence::read::{
    Announcement, Change, ChangeKind, ChangeReport, Listing, ListingRef, MAX_SESSION_BYTES,
    MAX_SESSION_RANGES, MirroredRange, RecordBuckets, Refusal, SensorRange, SummaryMirror,
    SummaryPoll, SummaryUpdate, TestimonyId, UpdateWriter, list_session_record_ids,
    merge_listed_leaves,
};
use pastnet_evidence::{Hash, hash_leaf, list_leaf_entries};
use pastnet_protocol::SensorId;
use pastnet_storage::{Leaf, SegmentScan};

use super::SUMMARY_BUDGET_BYTES;
use crate::context::{Context, SlotIo};
use crate::ledger::ChangeLog;
use crate::message::Evidence;
use crate::packed::iterate_items;
use crate::store::LogRecord;

/// A further session replaces the one that was polled least recently.
const MAX_SESSIONS: usize = 8;
/// A session that has not been polled for this long is dropped when another one is.
const SESSION_TIMEOUT_MS: u64 = 120_000;
/// A listing ends after about this many unsealed readings, or this many sealed leaves.
const MAX_LISTED_READINGS: usize = 256;
const MAX_LISTED_SEALS: usize = 8;
/// The size of [`StoredLeaves`] after which the scan of one range ends.
const MAX_STORED_BYTES: usize = 64 << 10;
/// One update extends the coverage of history by about this many bytes of listings, so that it does
/// not delay the recent ranges.
const MAX_GROWTH_BYTES: usize = 64 << 10;
/// The leaves of testimony that one update carries. It announces the rest.
const MAX_TESTIMONY_BYTES: usize = 512 << 10;
/// Another slot's testimony with more readings of this age is only sent on request. No listing shortens
/// them, so a copy from every slot would take most of the links while a backlog drains.
const MAX_FORWARDED_OLD_READINGS: usize = 256;
const OLD_READING_MS: u64 = 120_000;
const MAX_ANNOUNCEMENTS: usize = 4096;
/// A new session announces the testimony of about this much time, which covers the open windows.
const ANNOUNCED_HISTORY_MS: u64 = 70_000;

/// The sessions of one slot, by `session_id`.
#[derive(Default)]
pub struct Sessions(BTreeMap<u64, Session>);

#[derive(Default)]
struct Session {
    next_sequence: u32,
    polled_ms: u64,
    mirror: SummaryMirror<StoredLeaves>,
    sent_record_ids: BTreeSet<Hash>,
    registry_length: usize,
    /// The earliest timestamp of the segments that were added since the previous update.
    added_from_ms: u64,
    /// The number of the first testimony that has been neither sent nor announced.
    next_number: u32,
    /// The sequence of the change log up to which it has been reported, or `None` before any report.
    reported_sequence: Option<u64>,
}

/// What the segments hold of one range. They are read again only after a segment is added.
#[derive(Default)]
struct StoredLeaves {
    /// The segments have been read for the timestamps before this one.
    until_ms: u64,
    /// The first timestamp, last timestamp and hash of each sealed leaf.
    sealed: BTreeSet<(u64, u64, Hash)>,
    /// A leaf of the sealed readings that stay listed one by one, which spares the follower their seal.
    relisted: Vec<u8>,
    uncertified: Vec<Leaf>,
    /// The start of the range when it was last listed up to its end.
    listed_from_ms: Option<u64>,
}

impl StoredLeaves {
    fn get_size_bytes(&self) -> usize {
        let uncertified =
            (self.uncertified.iter()).map(|leaf| size_of_val(leaf) + leaf.bytes.len());
        let sealed_bytes = self.sealed.len() * size_of::<(u64, u64, Hash)>();
        sealed_bytes + self.relisted.len() + uncertified.sum::<usize>()
    }

    /// Returns the timestamp before which `MAX_LISTED_SEALS` sealed leaves start after `from_ms`.
    fn get_limit_ms(&self, from_ms: u64) -> u64 {
        let starts_ms = self.sealed.iter().map(|(first_ms, ..)| *first_ms);
        let mut later_ms = starts_ms.filter(|first_ms| *first_ms > from_ms);
        later_ms.nth(MAX_LISTED_SEALS).unwrap_or(u64::MAX)
    }
}

/// Lists the ranges of one update.
struct RangeLister<'a> {
    io: &'a SlotIo<'a>,
    /// Started on first use, because that lists a directory.
    scan: Option<SegmentScan<'a>>,
    /// [`crate::ledger::Ledger::get_closed_span_ms`], once a scan has needed it.
    closed_ms: Option<Range<u64>>,
    /// As in [`Session`].
    added_from_ms: u64,
    /// The sensors with a change since the previous update, ascending.
    changed_sensors: Vec<SensorId>,
    growth_bytes: usize,
    /// The bytes of the recent ranges and of history. Each kind has half of `MAX_SESSION_BYTES`.
    session_bytes: [usize; 2],
}

impl RangeLister<'_> {
    /// Like [`Self::list_range`], but returns `None` if the listing cannot have changed.
    fn update_range(
        &mut self,
        range: &mut MirroredRange<StoredLeaves>,
        listed: ListingRef<'_>,
    ) -> Option<(u64, Listing)> {
        let requested = range.get_requested_range();
        if range.state.listed_from_ms == Some(requested.from_ms)
            && requested.to_ms <= self.added_from_ms
            && self
                .changed_sensors
                .binary_search(&requested.sensor)
                .is_err()
        {
            let is_history = requested.is_history(self.io.context.get_as_of_ms());
            if self.charge_bytes(is_history, &range.state, listed) {
                return None;
            }
        }
        let (until_ms, listing) = self.list_range(range, listed);
        range.state.listed_from_ms = (until_ms == requested.to_ms).then_some(requested.from_ms);
        Some((until_ms, listing))
    }

    /// Adds a range to `session_bytes`. Returns false if it does not fit.
    fn charge_bytes(
        &mut self,
        is_history: bool,
        stored: &StoredLeaves,
        listing: ListingRef<'_>,
    ) -> bool {
        let used_bytes = &mut self.session_bytes[usize::from(is_history)];
        let max_bytes = MAX_SESSION_BYTES / 2 - MAX_SESSION_RANGES * size_of::<SensorId>();
        let total_bytes = *used_bytes + stored.get_size_bytes() + listing.get_size_bytes();
        if total_bytes <= max_bytes {
            *used_bytes = total_bytes;
        }
        total_bytes <= max_bytes
    }

    /// Returns the end of the covered prefix and its listing. An unreadable segment leaves it empty.
    fn list_range(
        &mut self,
        range: &mut MirroredRange<StoredLeaves>,
        listed: ListingRef<'_>,
    ) -> (u64, Listing) {
        let (previous, mut limit) = (range.get_covered_range(), range.get_requested_range());
        let is_history = limit.is_history(self.io.context.get_as_of_ms());
        if is_history && self.growth_bytes > MAX_GROWTH_BYTES {
            limit.to_ms = previous.to_ms;
        }
        let scanned = self.scan_segments(limit, &mut range.state, listed).ok();
        let prefix = scanned.and_then(|()| self.list_prefix(limit, &range.state));
        let create_empty = || (limit.from_ms, Listing::new_empty(limit.sensor));
        let (until_ms, listing) = prefix.unwrap_or_else(create_empty);
        if !self.charge_bytes(is_history, &range.state, listing.as_listing_ref()) {
            range.state = StoredLeaves::default();
            return create_empty();
        }
        if is_history && until_ms > previous.to_ms {
            self.growth_bytes += listing.get_size_bytes();
        }
        (until_ms, listing)
    }

    fn list_prefix(&self, mut range: SensorRange, stored: &StoredLeaves) -> Option<(u64, Listing)> {
        self.io.store.ledger().prefetch_next_listings(range.sensor);
        range.to_ms = (range.to_ms.min(stored.until_ms)).min(stored.get_limit_ms(range.from_ms));
        if range.from_ms >= range.to_ms {
            return None;
        }
        let list_entries = |range| match self.io.list_unsealed(range, &stored.uncertified) {
            unsealed if stored.relisted.is_empty() => unsealed,
            unsealed => merge_listed_leaves(range, [&unsealed, &stored.relisted]),
        };
        let mut unsealed = list_entries(range);
        // An entry takes at least 5 bytes.
        if unsealed.len() > 5 * MAX_LISTED_READINGS {
            let entries = list_leaf_entries(&unsealed);
            let mut times_ms: Vec<u64> = entries.map(|(reading, _)| reading.timestamp_ms).collect();
            times_ms.sort_unstable();
            if let Some(time_ms) = times_ms.get(MAX_LISTED_READINGS) {
                range.to_ms = time_ms + 1;
                unsealed = list_entries(range);
            }
        }
        let sealed = (stored.sealed.iter()).filter(|(first_ms, ..)| *first_ms < range.to_ms);
        let sealed = sealed.map(|(.., hash)| *hash).collect();
        let mut listing = Listing { unsealed, sealed };
        if !listing.is_enclosed(range) {
            listing = self.io.add_contradictions(range, listing).ok()?;
        }
        Some((range.to_ms, listing))
    }

    /// Extends `stored` towards the end of `range`, as far as the budget allows.
    fn scan_segments(
        &mut self,
        range: SensorRange,
        stored: &mut StoredLeaves,
        listed: ListingRef<'_>,
    ) -> io::Result<()> {
        stored.until_ms = (stored.until_ms.min(self.added_from_ms)).max(range.from_ms);
        (stored.sealed).retain(|(_, last_ms, _)| *last_ms >= range.from_ms);
        (stored.uncertified).retain(|leaf| leaf.last_ms >= range.from_ms);
        if list_leaf_entries(&stored.relisted).all(|(row, _)| row.timestamp_ms < range.from_ms) {
            stored.relisted = Vec::new();
        }
        if stored.until_ms >= range.to_ms {
            return Ok(());
        }
        let is_full = stored.get_limit_ms(range.from_ms) < stored.until_ms
            || stored.get_size_bytes() > MAX_STORED_BYTES;
        let segments = self.io.store.segments();
        let scan = match &mut self.scan {
            Some(scan) => scan,
            empty => empty.insert(
                segments
                    .begin_scan(SUMMARY_BUDGET_BYTES)?
                    .exclude_testimony_cost(),
            ),
        };
        let is_history = range.is_history(self.io.context.get_as_of_ms());
        if is_full && stored.until_ms > range.from_ms || is_history && scan.is_exhausted() {
            return Ok(());
        }
        let ledger = self.io.store.ledger();
        let closed_ms = (self.closed_ms).get_or_insert_with(|| ledger.get_closed_span_ms());
        scan.set_skipped_spans(ledger.list_silent_spans(range.sensor, closed_ms));
        let page =
            scan.find_leaves(SensorRange::new(range.sensor, stored.until_ms, range.to_ms))?;
        for leaf in page.sealed {
            if leaf.first_ms <= range.from_ms && listed.has_readings(range, &leaf.bytes) {
                stored.relisted = merge_listed_leaves(range, [&stored.relisted, &leaf.bytes]);
            } else {
                (stored.sealed).insert((leaf.first_ms, leaf.last_ms, hash_leaf(&leaf.bytes)));
            }
        }
        for leaf in page.uncertified {
            (stored.uncertified).retain(|other| other.bytes != leaf.bytes);
            stored.uncertified.push(leaf);
        }
        stored.until_ms = page.until_ms;
        Ok(())
    }
}

impl Sessions {
    /// Answers `poll`. The slot must have caught up, and its testimony must be committed. An error
    /// ends the session.
    pub fn handle_poll(
        &mut self,
        io: &mut SlotIo<'_>,
        poll: &SummaryPoll,
    ) -> Result<SummaryUpdate, Refusal> {
        io.store.ledger_mut().close_change_batch();
        let io = &*io;
        let SlotIo { context, store, .. } = io;
        let now_ms = context.now.monotonic_ms;
        let added_from_ms = (store.segments().take_earliest_added_time_ms()).unwrap_or(u64::MAX);
        self.0.retain(|_, session| {
            session.added_from_ms = session.added_from_ms.min(added_from_ms);
            now_ms < session.polled_ms + SESSION_TIMEOUT_MS
        });
        let mut session = match (self.0.remove(&poll.session_id), poll.sequence) {
            (_, 0) => Session::new(io, poll),
            (Some(session), sequence) if sequence == session.next_sequence => session,
            _ => return Err(Refusal::UnknownSession),
        };
        (session.next_sequence, session.polled_ms) = (poll.sequence.wrapping_add(1), now_ms);
        (session.mirror)
            .apply_range_changes(context.membership.cell, &poll.ranges)
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        let shared_buckets = session.share_record_ids(context, poll);
        let record_ids = session.list_new_record_ids(context);
        let mut report = session.create_report(store.ledger().change_log());
        let mut changed_sensors =
            Vec::from_iter(report.changes.iter().map(|change| change.range.sensor));
        changed_sensors.sort();
        let mut lister = RangeLister {
            io,
            changed_sensors,
            scan: None,
            closed_ms: None,
            added_from_ms: std::mem::replace(&mut session.added_from_ms, u64::MAX),
            growth_bytes: 0,
            session_bytes: [0; 2],
        };
        let (mirror, next_number) = (&mut session.mirror, &mut session.next_number);
        let mut writer = mirror.start_update(|range, listed| lister.update_range(range, listed));
        remove_listed_changes(&mut report.changes, writer.get_mirror());
        let announcements = add_testimony(io, poll, next_number, &mut writer);
        let mut update = writer.finish(
            &context.registry.fingerprint(),
            (&poll.nonce, context.get_as_of_ms(), record_ids),
            (announcements, report),
            |digest| context.signer.sign(digest),
        );
        update.shared_buckets = shared_buckets;
        let oldest = self.0.iter().min_by_key(|(_, session)| session.polled_ms);
        if let Some((&session_id, _)) = oldest.filter(|_| self.0.len() >= MAX_SESSIONS) {
            self.0.remove(&session_id);
        }
        self.0.insert(poll.session_id, session);
        Ok(update)
    }
}

impl Session {
    fn new(SlotIo { context, store, .. }: &SlotIo<'_>, poll: &SummaryPoll) -> Self {
        let change_log = store.ledger().change_log();
        let interval_ms = context.parameters().testimony_interval_ms.max(1);
        let interval_count = (ANNOUNCED_HISTORY_MS / interval_ms) as usize + 1;
        let count = MAX_ANNOUNCEMENTS.min(interval_count * context.membership.slot_count());
        Self {
            next_number: (store.evidence().committed_count()).saturating_sub(count as u32),
            reported_sequence: (poll.cursor).and_then(|cursor| change_log.find_sequence(cursor)),
            ..Self::default()
        }
    }

    fn create_report(&mut self, change_log: &ChangeLog) -> ChangeReport {
        let cursor = change_log.get_cursor();
        let sequence = self.reported_sequence.replace(cursor.sequence);
        let mut changes = change_log.list_changes(sequence.unwrap_or(0));
        changes.retain(|change| sequence.is_some() || change.kind != ChangeKind::Added);
        ChangeReport {
            cursor,
            is_reset: sequence.is_none(),
            changes,
        }
    }

    /// In the first poll, names the records that the follower has too. Returns their buckets.
    fn share_record_ids(&mut self, context: &Context<'_>, poll: &SummaryPoll) -> Vec<u8> {
        if poll.sequence != 0 || poll.record_digests.is_empty() {
            return Vec::new();
        }
        let ids = list_session_record_ids(context.registry, context.membership.cell);
        let buckets = RecordBuckets::new(ids, Some(poll.record_digests.len()));
        let shared_buckets = buckets.find_shared_buckets(&poll.record_digests);
        let shared_ids = buckets.list_ids(&shared_buckets);
        self.mirror.add_record_ids(&shared_ids);
        self.sent_record_ids.extend(shared_ids);
        shared_buckets
    }

    fn list_new_record_ids(&mut self, context: &Context<'_>) -> Vec<Hash> {
        let registry = context.registry;
        if std::mem::replace(&mut self.registry_length, registry.len()) == registry.len() {
            return Vec::new();
        }
        let ids = list_session_record_ids(registry, context.membership.cell).into_iter();
        ids.filter(|id| self.sent_record_ids.insert(*id)).collect()
    }
}

/// Removes from the added readings of `changes` what the listing of a sensor's last range shows.
fn remove_listed_changes(changes: &mut Vec<Change>, mirror: &SummaryMirror<StoredLeaves>) {
    changes.retain_mut(|Change { kind, range }| {
        let tail =
            (mirror.find_range(range.sensor, u64::MAX)).map(MirroredRange::get_covered_range);
        if let Some(tail) = tail.filter(|tail| *kind == ChangeKind::Added && tail.to_ms == u64::MAX)
        {
            range.to_ms = range.to_ms.min(tail.from_ms);
        }
        range.from_ms < range.to_ms
    });
}

/// Returns true if the packed `leaves` of a testimony have over [`MAX_FORWARDED_OLD_READINGS`] old readings.
fn has_backlog(leaves: &[u8], now_ms: u64) -> bool {
    let entries = iterate_items(leaves).flat_map(list_leaf_entries);
    let mut old =
        entries.filter(|(reading, _)| reading.timestamp_ms.saturating_add(OLD_READING_MS) < now_ms);
    old.nth(MAX_FORWARDED_OLD_READINGS).is_some()
}

/// Adds the whole testimony that `poll` asks for, and returns the announcements of the other
/// testimony from `next_number` on.
fn add_testimony(
    SlotIo { context, store, .. }: &SlotIo<'_>,
    poll: &SummaryPoll,
    next_number: &mut u32,
    writer: &mut UpdateWriter<'_, StoredLeaves>,
) -> Vec<Announcement> {
    let requested = (poll.requested_numbers.iter().take(MAX_ANNOUNCEMENTS)).filter_map(|&number| {
        let first = store.evidence().list_ids(number).next();
        first.filter(|(first_number, _)| *first_number == number && number < *next_number)
    });
    let requested: BTreeMap<_, _> = requested.collect();
    let first_new_number = *next_number;
    let new = (store.evidence().list_ids(first_new_number)).take(MAX_ANNOUNCEMENTS);
    let (mut announcements, mut sent_bytes) = (Vec::new(), 0);
    for (number, id) in requested.into_iter().chain(new) {
        *next_number = (number + 1).max(*next_number);
        if id.leaf_index.is_some() {
            continue;
        }
        let tenure = (context.registry).get_tenure(context.membership.cell, id.signer);
        let is_pushed = tenure.is_some_and(|tenure| poll.pushed_slots >> tenure.slot.0 & 1 == 1);
        let is_new = number >= first_new_number;
        let announcement = Announcement {
            number,
            id: TestimonyId::new(id.signer, &id.root_prefix),
        };
        if sent_bytes > MAX_TESTIMONY_BYTES || is_new && !is_pushed {
            announcements.push(announcement);
        } else if let Some(bytes) = store.read_evidence(number)
            && let Some(LogRecord::Evidence(Evidence::Whole(_, signature, leaves))) =
                LogRecord::decode(&bytes)
        {
            let is_own = id.signer == context.membership.get_own_station();
            if is_new && !is_own && has_backlog(leaves, context.get_as_of_ms()) {
                announcements.push(announcement);
                continue;
            }
            sent_bytes += bytes.len();
            writer.add_testimony(signature, iterate_items(leaves));
        }
    }
    announcements
}
