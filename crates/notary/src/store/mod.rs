//! The stored state of one slot: its log and segments, and the ledger and testimony index that
//! they rebuild.

pub mod checkpoint;
mod compression;
mod evidence;
mod evidence_table;
mod incomplete_seals;
pub mod rebuild;
mod record;
pub mod replay;
pub mod seals;

use std::cell::Cell;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Excerpt, Registry, SignatureVerifier, SlotId, Tenure};
use pastnet_protocol::{CellId, SlotSecret, StationId};
use pastnet_storage::{Location, Log, SegmentStore, get_segment_directory};

use self::compression::RecordCompressor;
pub use self::compression::read_record;
pub use self::evidence::create_statement;
pub use self::evidence_table::EvidenceTable;
use self::incomplete_seals::IncompleteSeals;
pub use self::record::{LogRecord, push_stored_block};
use self::seals::StoredSeal;
use crate::Result;
use crate::context::Membership;
use crate::ledger::{Horizon, Ledger, Rules};
use crate::marks::{MarkStore, skip_lost_sequences};
use crate::replacement::{Fence, KeyProofFile, RecentStatements, VoidedProofFile, VoidedProofs};
use crate::station::Station;

pub struct Store {
    ledger: Ledger,
    log: Log,
    compressor: RecordCompressor,
    segments: SegmentStore,
    incomplete_seals: IncompleteSeals,
    /// The last seal of certified readings.
    last_seal: Option<StoredSeal>,
    /// Seal records in the log, each of which costs a segment's decoding at start-up.
    logged_seal_count: usize,
    /// Those of them whose segments the replay could not read.
    unapplied_seal_ids: Vec<SegmentId>,
    evidence: EvidenceTable,
    statements: RecentStatements,
    verifier: SignatureVerifier,
    /// By slot, the first testimony since the start that proves its signer to misbehave.
    false_testimony: [Option<Excerpt>; pastnet_protocol::MAX_SLOTS],
    marks: MarkStore,
    /// `None` unless this station is a successor.
    key_proof_file: Option<KeyProofFile>,
    /// The size of the log after the last checkpoint.
    checkpoint_bytes: u64,
    /// The monotonic time of the last checkpoint, or else of the replay.
    checkpoint_ms: u64,
    is_stale: bool,
    voided_file: VoidedProofFile,
    pub fence: Fence,
    /// Set when a log record proves unreadable, so that the notary must recover and catch up again.
    needs_reopen: Cell<bool>,
    /// True once a catch-up has completed in this process, after which the disk cannot be an old copy.
    has_caught_up: bool,
    /// The log's sequence at the last [`Self::commit`].
    committed_sequence: u64,
    commit_count: u64,
}

impl Store {
    /// Opens the files of the slot of `tenure`. Returns the locations of the log records to replay.
    pub fn open(
        station: &Station,
        membership: Membership,
        tenure: &Tenure,
        secret: SlotSecret,
    ) -> Result<(Self, Vec<Location>)> {
        let (cell, parameters) = (membership.cell, station.registry().parameters());
        let rules = Rules {
            cell,
            slot: tenure.slot,
            quorum: parameters.quorum,
            clock_tolerance_ms: parameters.clock_tolerance_ms,
            witness_retention_ms: parameters.witness_retention_ms,
            tenure_start_ms: tenure.get_first_timestamp_ms(),
            packing_age_ms: station.config.tuning.packing_age_ms,
        };
        let (directory, mut locations) = (format!("cell-{}/log", cell.0), Vec::new());
        let (log, recovery) = Log::open(station.data.clone(), &directory, |location, _| {
            locations.push(location)
        })?;
        let mark = station.keys.marks.get_slot_mark(cell);
        let (voided_file, is_file_damaged) =
            VoidedProofFile::open(station.data.clone(), station.keys.file_system.clone(), cell)?;
        let is_stale = recovery.is_damaged
            || is_file_damaged
            || mark.map_or(tenure.generation > 0, |mark| {
                mark.is_stale || log.sequence() < mark.sequence
            });
        let mut store = Self {
            committed_sequence: log.sequence(),
            ledger: Ledger::new(rules, secret, station.registry()),
            log,
            compressor: RecordCompressor::new(),
            segments: SegmentStore::open(station.data.clone(), &get_segment_directory(cell)),
            incomplete_seals: IncompleteSeals::default(),
            last_seal: None,
            logged_seal_count: 0,
            unapplied_seal_ids: Vec::new(),
            checkpoint_bytes: 0,
            checkpoint_ms: 0,
            evidence: EvidenceTable::default(),
            statements: RecentStatements::open(station.data.clone(), membership)?,
            verifier: SignatureVerifier::default(),
            false_testimony: Default::default(),
            marks: station.keys.marks.clone(),
            key_proof_file: (tenure.generation > 0).then(|| station.keys.open_key_proof_file(cell)),
            is_stale: !voided_file.proofs.is_empty(),
            voided_file,
            fence: Fence::default(),
            needs_reopen: Cell::new(false),
            has_caught_up: false,
            commit_count: 0,
        };
        if is_stale {
            store.mark_stale()?;
        }
        if let Some(mark) = mark {
            skip_lost_sequences(&mut store.log, mark.sequence)?;
        }
        // A crash can leave records beyond the mark, and this process confirms them without a write.
        store.commit()?;
        Ok((store, locations))
    }

    fn cell(&self) -> CellId {
        self.ledger.rules().cell
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The caller logs each change that a replay must repeat.
    pub fn ledger_mut(&mut self) -> &mut Ledger {
        &mut self.ledger
    }

    /// Like [`Self::ledger_mut`], with the segments for lookups of pruned readings.
    pub fn split_ledger(&mut self) -> (&mut Ledger, &SegmentStore) {
        (&mut self.ledger, &self.segments)
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn set_log_compression(&mut self, is_compressing: bool) {
        self.compressor.is_enabled = is_compressing;
    }

    pub fn segments(&self) -> &SegmentStore {
        &self.segments
    }

    pub fn incomplete_seals(&self) -> &IncompleteSeals {
        &self.incomplete_seals
    }

    pub fn evidence(&self) -> &EvidenceTable {
        &self.evidence
    }

    pub fn statements(&self) -> &RecentStatements {
        &self.statements
    }

    /// A stale disk lifts the [`Fence`] when it is opened, so that its copies start again without it.
    pub fn needs_reopen(&self) -> bool {
        self.needs_reopen.get() || (self.is_stale && !self.fence.is_fully_lifted())
    }

    pub fn request_reopen(&self) {
        self.needs_reopen.set(true);
    }

    /// Returns true if no further signature of `station` may be stored.
    pub fn is_fenced(&self, registry: &Registry, station: StationId) -> bool {
        registry.is_station_retiring(self.cell(), station)
            && !(self.is_stale && self.fence.is_lifted_for(station))
    }

    /// Checks the next segment, and compares the next directory with the catalog.
    pub fn scrub_segments(&mut self) -> std::io::Result<()> {
        self.segments.scrub_next()?;
        // During a refill only `Rebuild` adds a file to the catalog, after verifying it.
        if !self.is_refilling() {
            self.segments.audit_next_partition()?;
        }
        Ok(())
    }

    /// Returns true if the seal `id` was stored on this disk, and the ledger still has its effects.
    pub fn has_applied_seal(&self, id: &SegmentId) -> bool {
        !self.is_refilling()
            && !self.unapplied_seal_ids.contains(id)
            && self.segments.is_in_catalog(id).unwrap_or(false)
    }

    pub fn get_false_testimony(&self, slot: SlotId) -> Option<&Excerpt> {
        self.false_testimony[slot].as_ref()
    }

    pub fn last_seal(&self) -> Option<StoredSeal> {
        self.last_seal
    }

    pub fn commit_count(&self) -> u64 {
        self.commit_count
    }

    /// Buffers `record` until the next commit.
    pub fn append_record(&mut self, record: &LogRecord<'_>) -> Location {
        self.append_change_mark();
        self.compressor.append(&mut self.log, &record.encode())
    }

    /// A mark waits for the next record, so that polls alone cause no write.
    fn append_change_mark(&mut self) {
        if let Some(mark) = self.ledger.change_log_mut().take_unlogged_mark() {
            (self.compressor).append(&mut self.log, &LogRecord::ChangeMark(mark).encode());
        }
    }

    /// Returns true if every record is durable and covered by the mark.
    pub fn is_committed(&self) -> bool {
        self.committed_sequence == self.log.sequence()
    }

    /// Makes the log durable and raises its mark.
    pub fn commit(&mut self) -> Result<()> {
        if self.log.is_dirty() {
            self.log.commit()?;
            self.commit_count += 1;
        }
        self.committed_sequence = self.log.sequence();
        self.evidence.mark_committed();
        (self.marks).record_commit(Some(self.cell()), self.log.sequence())
    }

    /// Must precede every message that shows stored testimony or relies on it, since this station's
    /// own may not be durable yet.
    pub fn commit_testimony(&mut self) -> Result<()> {
        match self.evidence.has_uncommitted() {
            true => self.commit(),
            false => Ok(()),
        }
    }

    /// Must precede the pruning of this station's testimony, which also restores the key proofs.
    fn save_key_proofs(&mut self) -> Result<()> {
        (self.key_proof_file.iter_mut())
            .try_for_each(|file| file.save_proofs(&self.ledger.list_key_proofs()))
    }

    /// Returns true while the disk is known to lack something that it once held.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Returns true while the disk is stale or lacks its old seals.
    pub fn is_refilling(&self) -> bool {
        self.is_stale || self.get_horizon_ms() > 0
    }

    /// Returns the timestamp before which the disk may lack seals, or 0.
    pub fn get_horizon_ms(&self) -> u64 {
        self.ledger.horizon().from_ms
    }

    /// The next checkpoint logs `horizon`.
    pub fn set_horizon(&mut self, horizon: Horizon) {
        self.segments.set_horizon_ms(horizon.from_ms);
        self.ledger.set_horizon(horizon);
    }

    /// Returns true if `excerpt` is valid, with enough signatures that count.
    pub fn verify_excerpt(&mut self, registry: &Registry, excerpt: &Excerpt) -> bool {
        excerpt.verify(registry, &mut self.verifier).is_ok()
    }

    /// Records durably that the disk lost data, so that a restart cannot forget it.
    pub fn mark_stale(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_stale, true) {
            tracing::warn!(
                cell = self.cell().0,
                "the data directory is empty, old or damaged; copying from a quorum of intact peers"
            );
        }
        (self.marks).update_slot_mark(self.cell(), |mark| mark.is_stale = true)
    }

    /// Records durably that a replacement has voided `proofs`, if there are any.
    fn record_voided_proofs(&mut self, proofs: VoidedProofs) -> Result<()> {
        if proofs.is_empty() {
            return Ok(());
        }
        tracing::warn!(
            cell = self.cell().0,
            "a replacement has voided stored proofs; copying others, or else from a quorum of intact peers"
        );
        self.is_stale = true;
        self.voided_file.add_proofs(proofs)
    }

    /// Returns the proofs that replacements have voided, if the stale disk has lost nothing else.
    pub fn get_only_loss(&self) -> Option<&VoidedProofs> {
        let mark = self.marks.get_slot_mark(self.cell())?;
        Some(&self.voided_file.proofs).filter(|proofs| !mark.is_stale && !proofs.is_empty())
    }

    /// Commits, and records durably that the disk lacks nothing.
    pub fn mark_caught_up(&mut self) -> Result<()> {
        self.commit()?;
        if self.is_stale {
            self.voided_file.remove_file()?;
        }
        (self.is_stale, self.has_caught_up) = (false, true);
        self.marks.update_slot_mark(self.cell(), |mark| {
            (mark.is_stale, mark.has_served) = (false, true)
        })
    }

    /// Records that the previous store of this slot was caught up in this process.
    pub fn inherit_catch_up(&mut self) {
        self.has_caught_up = true;
    }

    /// Returns true if this station has ever completed a catch-up in the cell.
    pub fn has_served(&self) -> bool {
        (self.marks.get_slot_mark(self.cell())).is_some_and(|mark| mark.has_served)
    }
}
