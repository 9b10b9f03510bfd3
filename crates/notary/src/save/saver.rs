//! Every slot's side of a save: stores a batch, commits, and only then returns its shares.

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{SlotId, is_certified};
use pastnet_protocol::{
    Frame, FrameDigest, MAX_SLOTS, RangeDigest, Run, Share, StationId, WindowLayout,
    compute_digests, compute_shares,
};
use pastnet_storage::Leaf;

use super::backlog_gate::{BacklogGate, HOLD_QUARTERS, REFUSAL_QUARTERS, has_spooled_capacity};
use super::outside_relay::{PlainSensors, is_member};
use super::pacing::Pacing;
use super::rekey::Rekeys;
use super::split::decode_saved_blocks;
use super::streamed::StreamedBlocks;
use super::{MIN_CHALLENGE, SPOOL_REFUSAL};
use crate::backlog::{BlockState, CERTIFICATE_WAIT_S};
use crate::clock::MAX_CLOCK_OFFSET_MS;
use crate::context::{Actions, Context, SlotIo};
use crate::ledger::{Admission, Arrival, Ledger, Row, RowAccess, Series, Source, list_run_rows};
use crate::message::{CellMessage, SaveBatch};
use crate::packed::{iterate_items, push_item};
use crate::store::{LogRecord, Store, push_stored_block};
use crate::{Now, Result};

/// An honest sensor has one block per index, so an origin needs to supply only one.
pub const MAX_PER_ORIGIN_AND_INDEX: usize = 1;
/// The decoded segment bytes per second and origin, for frames that repeat sealed indices. A cell has
/// this for each started multiple of [`LOOKUP_SENSOR_COUNT`] sensors.
const LOOKUP_BYTES_PER_SECOND: usize = 2 << 20;
const LOOKUP_SENSOR_COUNT: usize = 4096;
/// Spooled frames have their own budget after those of the origins, so that they delay no ack.
const SPOOL_BUDGET_INDEX: SlotId = SlotId(MAX_SLOTS as u8);
/// The decoding budget of one lookup.
const LOOKUP_BUDGET_BYTES: usize = 1 << 20;
/// The least cost of one lookup, also if it fails or finds no segment.
const MIN_LOOKUP_BYTES: usize = 512;
/// How long after its stated time a frame without a challenge still gets a share.
const MAX_LATENESS_MS: u64 = 30_000;
/// The batches of one origin that may wait for their stated times.
const MAX_EARLY_BATCHES: usize = 128;
/// The rows that are prefetched for a frame that later ones have overtaken, because its insertion moves them.
const OVERTAKING_ROW_COUNT: usize = 8;
/// Uncommitted log bytes at which a commit no longer waits.
const MAX_UNCOMMITTED_BYTES: usize = 4 << 20;

/// An encoded [`CellMessage::Shares`] that waits for the commit, and then for its stated time.
struct HeldShares {
    origin: SlotId,
    release_ms: u64,
    is_committed: bool,
    message: Vec<u8>,
}

#[derive(Default)]
pub struct Saver {
    pub rekeys: Rekeys,
    pub pacing: Pacing,
    pub backlog_gate: BacklogGate,
    pub plain_sensors: PlainSensors,
    held_shares: Vec<HeldShares>,
    pub streamed_blocks: StreamedBlocks,
    lookup_bytes: [usize; MAX_SLOTS + 1],
    /// The leaves that this second's lookups found for the last spooled sensor, whose frames are adjacent.
    spool_leaves: Vec<Leaf>,
    /// The decoded blocks of the current frame.
    blocks: Vec<Row>,
}

impl Saver {
    /// Runs once a second.
    pub fn run_maintenance(&mut self) {
        self.lookup_bytes = Default::default();
        self.spool_leaves.clear();
        self.pacing.start_second();
    }

    /// Stores the frames of `batch`, and holds their shares until [`Self::release_shares`].
    pub fn handle_save(&mut self, io: &mut SlotIo<'_>, batch: SaveBatch<'_>) -> Result<()> {
        let origin = io.context.sender;
        let (context, store, actions) = (io.context, &mut *io.store, &mut *io.actions);
        let Some(frames) = &batch.expand_frames() else {
            actions.report_invalid(origin);
            return Ok(());
        };
        let stated_time_ms = batch.stated_time_ms;
        let arrival = context.get_arrival();
        // A share proves that the stated time has come, so an early one is held until then. The share
        // of a challenge also proves that the frame existed by that time.
        let (wall_ms, tolerance_ms) =
            (context.now.wall_ms, context.parameters().clock_tolerance_ms);
        let hold_ms = stated_time_ms.saturating_sub(wall_ms + tolerance_ms);
        let held = self.held_shares.iter().filter(|held| held.origin == origin);
        let may_share = context.is_clock_plausible
            && hold_ms <= MAX_CLOCK_OFFSET_MS
            && (hold_ms == 0 || held.count() < MAX_EARLY_BATCHES);
        let gives_share = |frame: &Frame<'_>| {
            let max_lateness_ms = match frame.header().attempt {
                MIN_CHALLENGE.. => tolerance_ms,
                _ => MAX_LATENESS_MS,
            };
            may_share && wall_ms.saturating_sub(stated_time_ms) <= max_lateness_ms
        };
        let is_allowed = |frame: &&Frame<'_>| {
            frame.origin() == origin.0 || (batch.is_backlog() && !frame.requests_ack())
        };
        let mut parsed = Vec::with_capacity(iterate_items(frames).count());
        parsed.extend(iterate_items(frames).map(Frame::parse));
        let get_access = |frame_index: usize| {
            let frame = parsed.get(frame_index)?.as_ref().ok()?;
            Some(RowAccess {
                series_number: frame.sensor().number() as usize,
                first_index: frame.first_index(),
                row_count: OVERTAKING_ROW_COUNT,
            })
        };
        let (mut confirmed, mut refused) = (Vec::with_capacity(parsed.len()), Vec::<u16>::new());
        let mut stored_frames = Vec::with_capacity(parsed.len());
        let mut window_lengths = Vec::with_capacity(parsed.len());
        let (mut request_count, mut ranges, mut has_refused_spooled) = (0, Vec::new(), false);
        for (frame_index, frame) in parsed.iter().enumerate() {
            let frame = frame.as_ref().ok().filter(is_allowed);
            store.ledger().prefetch_ahead(frame_index, get_access);
            let is_request = frame.is_none_or(|frame| frame.requests_ack());
            let request_index = is_request.then_some(request_count);
            request_count += u16::from(is_request);
            let is_spooled = batch.is_backlog() && !is_request;
            if let Some(frame) = frame.filter(|frame| frame.origin() != origin.0) {
                has_refused_spooled |= !self.store_orphaned_frame(store, frame, origin, arrival);
                continue;
            }
            let frame = frame.filter(|it| {
                !is_spooled || has_spooled_capacity(store.ledger(), it, REFUSAL_QUARTERS)
            });
            let admission = frame.map_or(Admission::Refused, |frame| {
                self.admit_frame(store, frame, arrival)
            });
            let accepted = frame
                .filter(|_| admission != Admission::Refused)
                .and_then(|frame| Some((store.ledger().get_series(frame.sensor())?, frame)));
            let Some((series, frame)) = accepted else {
                actions.status.refused_frames += 1;
                refused.extend(request_index);
                has_refused_spooled |= is_spooled;
                continue;
            };
            if admission == Admission::Stored {
                stored_frames.push(frame);
                window_lengths.push(series.layout().window_length);
            }
            if is_spooled {
                continue;
            }
            (self.streamed_blocks).record_frame(frame, (&series.layout(), context.membership.slot));
            if !frame.requests_ack() {
                continue;
            }
            let range = (frame.ack_request().range)
                .map(|range| self.streamed_blocks.find_range(frame, range))
                .map(|found| found.filter(|found| found.is_provable(store.ledger(), series)));
            // The ack of a challenge can follow the rekey message that makes this share checkable.
            if gives_share(frame)
                && (self.rekeys.has_own_keys(frame) || frame.header().attempt >= MIN_CHALLENGE)
                && range != Some(None)
                && store.ledger_mut().check_frame_run(frame, wall_ms)
            {
                ranges.extend(range.flatten().map(|found| (confirmed.len(), found.digest)));
                confirmed.push(frame);
            } else {
                refused.extend(request_index);
            }
        }
        store.set_log_compression(!self.pacing.is_busy());
        if !window_lengths.is_empty() {
            let mut list = Vec::new();
            if stored_frames.len() < parsed.len() {
                (stored_frames.iter()).for_each(|frame| push_item(&mut list, frame.as_bytes()));
            }
            store.append_record(&LogRecord::Frames {
                stored_s: arrival.stored_s,
                window_lengths: &window_lengths,
                frames: if list.is_empty() { frames } else { &list },
            });
        }
        refused.extend(has_refused_spooled.then_some(SPOOL_REFUSAL));
        let shares = Self::create_shares(store.ledger(), &confirmed, &ranges, stated_time_ms);
        let message = actions.encode_message(CellMessage::Shares {
            batch: batch.number,
            refused,
            shares: shares.as_flattened(),
        });
        self.pacing.record_batch(origin, parsed.len(), frames.len());
        if store.log().uncommitted_bytes() >= MAX_UNCOMMITTED_BYTES {
            store.commit()?;
        }
        if confirmed.is_empty() && !batch.is_backlog() {
            // `message` has no share, so it needs no commit. It only paces the origin.
            if stated_time_ms != SaveBatch::UNANSWERED {
                actions.send_encoded(origin, message);
            }
            actions.schedule_commit(context.parameters().testimony_interval_ms);
        } else {
            self.held_shares.push(HeldShares {
                is_committed: false,
                origin,
                release_ms: context.now.monotonic_ms + hold_ms,
                message,
            });
            // The batches of one window arrive within `spread_ms`, and share one commit.
            let spread_ms = (context.delays.round_trip_ms).min(context.tuning.batch_window_ms) / 8;
            let delay_ms = context.tuning.commit_delay_ms.max(spread_ms);
            actions.schedule_commit(delay_ms * u64::from(self.pacing.expects_other_origins()));
        }
        Ok(())
    }

    /// Returns the monotonic time at which [`Self::release_shares`] has work.
    pub fn get_next_timeout(&self) -> u64 {
        let committed = self.held_shares.iter().filter(|held| held.is_committed);
        committed.fold(u64::MAX, |next_ms, held| held.release_ms.min(next_ms))
    }

    /// Records that the blocks of all held shares are durable.
    pub fn mark_committed(&mut self) {
        (self.held_shares.iter_mut()).for_each(|held| held.is_committed = true);
    }

    /// Sends the shares whose blocks are durable and whose stated time has come.
    pub fn release_shares(&mut self, now: Now, actions: &mut Actions) {
        let is_due =
            |held: &mut HeldShares| held.is_committed && held.release_ms <= now.monotonic_ms;
        for held in self.held_shares.extract_if(.., is_due) {
            actions.send_encoded(held.origin, held.message);
        }
    }

    /// Returns the share of each of `frames`, whose sensors are known. `ranges` has the digest of
    /// each range, with the index of its frame.
    fn create_shares(
        ledger: &Ledger,
        frames: &[&Frame<'_>],
        ranges: &[(usize, RangeDigest)],
        stated_time_ms: u64,
    ) -> Vec<Share> {
        let mut digests = vec![FrameDigest([0; 16]); frames.len()];
        compute_digests(frames, &mut digests);
        for &(index, range) in ranges {
            digests[index] = range.bind_frame(&digests[index]);
        }
        let link_keys = frames
            .iter()
            .map(|frame| ledger.list_series()[frame.sensor().number() as usize].link_key());
        let jobs = Vec::from_iter(link_keys.zip(digests));
        let mut shares = vec![Share::default(); frames.len()];
        compute_shares(&jobs, stated_time_ms, &mut shares);
        shares
    }

    /// Replays a logged frame, which has its own `window_length`. Returns false if its sensor is unknown.
    pub fn restore_frame(
        &mut self,
        store: &mut Store,
        frame: &Frame<'_>,
        window_length: u8,
        arrival: Arrival,
    ) -> bool {
        let (sensor, now_ms) = (frame.sensor(), arrival.monotonic_ms);
        let Some(series) = store.ledger().get_series(sensor) else {
            return false;
        };
        let mut layout = series.layout();
        layout.window_length = window_length;
        let is_valid = self.decode_frame(store, frame, layout, arrival.stored_s);
        if is_valid {
            self.drop_sealed_blocks(store, series, None);
            self.attach_run(store.ledger(), series, frame);
            store.ledger_mut().record_frame_version(frame);
            self.plain_sensors.record_frame(frame);
            (store.ledger_mut()).admit_blocks(sensor, &mut self.blocks, None, now_ms);
        }
        is_valid
    }

    /// Returns what this slot holds of the blocks of the spooled `frame`, which need not be authentic, or
    /// `None` if that must wait for the next second's budget.
    pub fn find_block_state(
        &mut self,
        store: &Store,
        frame: &Frame<'_>,
        now: Now,
    ) -> Option<BlockState> {
        let (ledger, sensor) = (store.ledger(), frame.sensor());
        self.backlog_gate.update_sensors(ledger, now.wall_ms);
        if !(self.backlog_gate.admits_frame(ledger, frame)
            && has_spooled_capacity(ledger, frame, HOLD_QUARTERS))
        {
            return Some(BlockState::Halted);
        }
        let plain_bytes = ledger.decrypt_frame(frame);
        let frame = &Frame::parse(&plain_bytes).unwrap_or(*frame);
        let series = ledger.get_series(sensor);
        let Some(series) =
            series.filter(|series| self.decode_frame(store, frame, series.layout(), 0))
        else {
            return Some(BlockState::Missing);
        };
        self.drop_sealed_blocks(store, series, Some(SPOOL_BUDGET_INDEX))
            .then_some(())?;
        let (Some(first), Some(last)) = (self.blocks.first(), self.blocks.last()) else {
            return Some(BlockState::Certified);
        };
        let view = series.view_indices(first.index, last.index);
        let is_recent = |row: &Row| {
            (now.wall_ms / 1000).abs_diff(row.stored_s.into()) < CERTIFICATE_WAIT_S.into()
        };
        let quorum = ledger.rules().quorum;
        let get_state = |block: &Row| match view.find_unsealed_row(block.reading()) {
            _ if view.is_block_redundant(block.reading(), quorum) => BlockState::Certified,
            Some(row) if is_recent(row) => BlockState::Stored,
            Some(_) => BlockState::Uncertified,
            None => BlockState::Missing,
        };
        self.blocks.iter().map(get_state).min()
    }

    /// Returns true if the spooled `frame` of `relay` would add nothing, and `relay` may learn that.
    pub fn is_redundant_frame(
        &mut self,
        (context, store): (&Context<'_>, &Store),
        relay: StationId,
        frame: &Frame<'_>,
    ) -> bool {
        let ledger = store.ledger();
        self.backlog_gate
            .update_sensors(ledger, context.now.wall_ms);
        let is_authentic = || {
            frame.origin() == context.membership.slot.0
                && self.rekeys.has_own_keys(frame)
                && (ledger.get_series(frame.sensor()))
                    .is_some_and(|series| frame.verify_link_tag(series.link_key()))
        };
        (is_member(context, relay) || is_authentic())
            && self.find_block_state(store, frame, context.now) == Some(BlockState::Certified)
    }

    fn admit_frame(&mut self, store: &mut Store, frame: &Frame<'_>, arrival: Arrival) -> Admission {
        let (sensor, now_ms) = (frame.sensor(), arrival.monotonic_ms);
        let is_valid = store.ledger().get_series(sensor).is_some_and(|series| {
            series.is_defined()
                && self.decode_frame(store, frame, series.layout(), arrival.stored_s)
                && self.drop_sealed_blocks(store, series, Some(SlotId(frame.origin())))
        });
        if let Some(series) = store.ledger().get_series(sensor).filter(|_| is_valid) {
            self.attach_run(store.ledger(), series, frame);
            self.plain_sensors.record_frame(frame);
        }
        if is_valid && frame.is_version_3() {
            store.ledger_mut().record_frame_version(frame);
            let mut record = Vec::new();
            for row in store
                .ledger_mut()
                .complete_partial_rows(sensor, &self.blocks)
            {
                push_stored_block(&mut record, sensor, &row);
            }
            if !record.is_empty() {
                store.append_record(&LogRecord::Blocks(&record));
            }
        }
        let limit = Some(MAX_PER_ORIGIN_AND_INDEX);
        match is_valid {
            true => (store.ledger_mut()).admit_blocks(sensor, &mut self.blocks, limit, now_ms),
            false => Admission::Refused,
        }
    }

    /// Stores and logs the blocks of a `frame` that the substitute `sender` could not authenticate. They
    /// count as its repairs, so a forgery takes no origin's quota and incriminates none. Returns false
    /// if they are refused.
    fn store_orphaned_frame(
        &mut self,
        store: &mut Store,
        frame: &Frame<'_>,
        sender: SlotId,
        arrival: Arrival,
    ) -> bool {
        let (ledger, sensor) = (store.ledger(), frame.sensor());
        let is_valid = ledger.get_series(sensor).is_some_and(|series| {
            series.is_defined()
                && ledger.has_spare_repair_capacity(sender, sensor)
                && self.decode_frame(store, frame, series.layout(), arrival.stored_s)
                && self.drop_sealed_blocks(store, series, Some(sender))
        });
        if !is_valid {
            return false;
        }
        let mut record = Vec::new();
        for block in &mut self.blocks {
            block.source = Source::Repair(sender);
            push_stored_block(&mut record, sensor, block);
        }
        // The limit of repairs, because `sender` may have passed on the blocks of `k` captured origins.
        let limit = Some(usize::from(store.ledger().rules().quorum.k) + 1);
        let now_ms = arrival.monotonic_ms;
        let admission = (store.ledger_mut()).admit_blocks(sensor, &mut self.blocks, limit, now_ms);
        if admission == Admission::Stored {
            store.append_record(&LogRecord::Blocks(&record));
        }
        admission != Admission::Refused
    }

    /// Fills `self.blocks`. Returns false if `frame` is malformed.
    fn decode_frame(
        &mut self,
        store: &Store,
        frame: &Frame<'_>,
        layout: WindowLayout,
        stored_s: u32,
    ) -> bool {
        let source = Source::Origin(SlotId(frame.origin()));
        self.blocks.clear();
        if let Some(bytes) = frame.run_bytes() {
            let run = Run::parse(bytes, &layout).ok();
            (self.blocks).extend(
                run.iter()
                    .flat_map(|run| list_run_rows(run, source, stored_s)),
            );
            return run.is_some() && frame.origin() < layout.slot_count;
        }
        decode_saved_blocks(frame, (&layout, store.ledger().rules().slot), |block| {
            let row = Row::new(block.reading, Some(block.witnesses), source, stored_s);
            self.blocks.push(row.with_partial_flag(&layout))
        })
    }

    /// Makes one of `self.blocks` the carrier of the run in `frame`, if that has one.
    fn attach_run(&mut self, ledger: &Ledger, series: &Series, frame: &Frame<'_>) {
        if let Some(Ok(run)) =
            (frame.run_bytes()).map(|bytes| Run::parse_header(bytes, &series.layout()))
        {
            series.attach_run(&run, &mut self.blocks, ledger.rules());
        }
    }

    /// Removes the decoded blocks whose readings were pruned into a segment. Returns false if that
    /// needs a lookup and `slot` has no budget for it. Replay has no slot, and trusts only certified seals,
    /// because an uncertified seal from just before a kill may not be durable.
    fn drop_sealed_blocks(&mut self, store: &Store, series: &Series, slot: Option<SlotId>) -> bool {
        let (ledger, segments, sensor) = (store.ledger(), store.segments(), series.sensor());
        let is_pruned = |block: &Row| series.is_pruned(block.reading());
        let drop_blocks = |blocks: &mut Vec<Row>, leaves: &[Leaf]| {
            for leaf in leaves {
                let mut sealed = (leaf.list_entries())
                    .filter(|(_, received_s)| slot.is_some() || is_certified(*received_s))
                    .map(|(reading, _)| reading)
                    .peekable();
                blocks.retain(|block| {
                    while (sealed.next_if(|reading| *reading < block.reading())).is_some() {}
                    !(is_pruned(block) && sealed.peek() == Some(&block.reading()))
                });
            }
        };
        let is_spooled = slot == Some(SPOOL_BUDGET_INDEX);
        if is_spooled {
            self.spool_leaves.retain(|leaf| leaf.sensor == sensor);
            drop_blocks(&mut self.blocks, &self.spool_leaves);
        }
        let pruned = self.blocks.iter().filter(|block| is_pruned(block));
        let Some(range) = SensorRange::from_timestamps(sensor, pruned.map(|row| row.timestamp_ms))
        else {
            return true;
        };
        let spent_bytes = slot.map(|slot| &mut self.lookup_bytes[slot]);
        let budget_count = ledger.list_series().len().div_ceil(LOOKUP_SENSOR_COUNT);
        if spent_bytes.as_deref() >= Some(&(budget_count * LOOKUP_BYTES_PER_SECOND)) {
            return false;
        }
        // If `find_leaves_cached` fails or exhausts its budget, the reading is stored a second time.
        let (page, cost_bytes) =
            (segments.find_leaves_cached(range, LOOKUP_BUDGET_BYTES)).unwrap_or_default();
        if let Some(spent_bytes) = spent_bytes {
            *spent_bytes += cost_bytes.max(MIN_LOOKUP_BYTES);
        }
        // A run can span days of segments. Its readings at closed indices are sealed unless a thief forked them.
        (self.blocks).retain(|block| {
            block.witnesses().is_some() || block.timestamp_ms < page.until_ms || !is_pruned(block)
        });
        let mut leaves = page.sealed;
        leaves.extend(page.uncertified);
        drop_blocks(&mut self.blocks, &leaves);
        if is_spooled {
            self.spool_leaves.extend(leaves);
        }
        true
    }
}
