//! Reads the whole log, and finds the entries about an exhibit's devices that it lacks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as MapEntry;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use pastnet_evidence::hash_leaf;
use pastnet_evidence::read::SensorRange;
use pastnet_log::{
    CosignedTimes, Entry, Error, HEAD_PATH, LogScanner, RecordEntry, SealEntry, SignedHead,
    TILE_WIDTH, Tile, TileCache, TreeHead, decode_heads, format_heads_path, verify_inclusion,
};
use pastnet_protocol::SensorId;
use pastnet_rows::{format_timestamp, intersect_ranges};
use serde::Serialize;

use super::proof::LoggedRecords;
use super::readings::CosignedPages;
use super::records::{RecordSelector, get_kind_name};
use super::{LogSource, PolicyChecker};
use crate::Unreadable;

/// What a copy of the log shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LogFindings {
    /// The number of entries under its latest tree head with the policy's quorum.
    pub entry_count: u64,
    /// That quorum knew no further entry at this time.
    pub current_at_ms: u64,
    /// No further reading from before this time can be logged in time.
    pub final_until_ms: Option<u64>,
    /// The seals that the exhibit lacks and that were logged too late to count.
    pub ignored_seal_count: u64,
}

type CosignedHead = (TreeHead, CosignedTimes);

/// Reads the files of a log. Nothing in them is trusted.
pub(super) struct LogChecker<'a> {
    checker: &'a PolicyChecker<'a>,
    source: &'a LogSource,
    /// The log's latest tree head, with or without a quorum.
    latest: SignedHead,
    /// The tree heads with a quorum in each file that was read, ascending.
    head_files: BTreeMap<u64, Vec<CosignedHead>>,
}

/// The entries about an exhibit's devices that its log proof lacks.
#[derive(Default)]
struct FurtherEntries {
    /// The index of each, with its sensor and the overlap with that sensor's range.
    seals: Vec<(u64, SensorId, Range<u64>)>,
    missing_records: Vec<RecordEntry>,
    /// Those whose records the registry has.
    held_records: Vec<(u64, RecordEntry)>,
}

fn report_unreadable(cause: impl std::fmt::Display) -> Unreadable {
    Unreadable(format!("cannot read the log: {cause:#}"))
}

/// Returns the part of `range_ms` in which `seal` can hold readings of `sensor`, unless it is empty.
fn find_overlap_ms(
    seal: &SealEntry,
    sensor: SensorId,
    range_ms: &Range<u64>,
) -> Option<Range<u64>> {
    let groups = (seal.groups.iter()).filter(|group| group.sensors.contains(sensor.0));
    groups
        .map(|group| intersect_ranges(&(group.first_ms..group.last_ms.saturating_add(1)), range_ms))
        .filter(|overlap_ms| !overlap_ms.is_empty())
        .max_by_key(|overlap_ms| overlap_ms.end)
}

impl<'a> LogChecker<'a> {
    pub fn open(checker: &'a PolicyChecker<'a>, source: &'a LogSource) -> Result<Self> {
        let read_head = || {
            let bytes =
                source(HEAD_PATH)?.with_context(|| format!("it has no file {HEAD_PATH:?}"))?;
            let head = SignedHead::parse(bytes)?;
            head.verify_log_signature(&checker.policy.log)?;
            anyhow::Ok(head)
        };
        Ok(Self {
            checker,
            source,
            latest: read_head().map_err(report_unreadable)?,
            head_files: BTreeMap::new(),
        })
    }

    fn read_tile(&self, tile: Tile) -> Result<Vec<u8>, Unreadable> {
        for path in [tile.format_path(), tile.to_full().format_path()] {
            if let Some(bytes) = (self.source)(&path).map_err(report_unreadable)? {
                return Ok(bytes);
            }
        }
        Err(report_unreadable(format!(
            "it has no file {:?}",
            tile.format_path()
        )))
    }

    fn verify_head(&self, head: &SignedHead) -> Option<CosignedHead> {
        let times = self.checker.policy.verify(head).ok()?;
        (head.get_size() <= self.latest.get_size()).then(|| (head.get_head().clone(), times))
    }

    fn list_heads(&mut self, file_index: u64) -> Result<&[CosignedHead], Unreadable> {
        if let MapEntry::Vacant(_) = self.head_files.entry(file_index) {
            let bytes = (self.source)(&format_heads_path(file_index)).map_err(report_unreadable)?;
            let heads = decode_heads(&bytes.unwrap_or_default()).map_err(report_unreadable)?;
            let mut heads = Vec::from_iter(heads.iter().filter_map(|head| self.verify_head(head)));
            heads.sort_by_key(|(head, times)| (head.size, times.current_at_ms));
            self.head_files.insert(file_index, heads);
        }
        Ok(&self.head_files[&file_index])
    }

    /// Returns the last past tree head with a quorum that has at most `size` entries.
    fn find_last_head(&mut self, size: u64) -> Result<Option<CosignedHead>, Unreadable> {
        for file_index in (0..size.div_ceil(TILE_WIDTH)).rev() {
            let mut heads = self.list_heads(file_index)?.iter();
            if let Some(head) = heads.rfind(|(head, _)| head.size <= size) {
                return Ok(Some(head.clone()));
            }
        }
        Ok(None)
    }

    /// Returns the time by which a quorum had cosigned `entry`, which is under the tree head `current`.
    fn find_cosigned_ms(
        &mut self,
        index: u64,
        entry: &Entry,
        current: &CosignedHead,
    ) -> Result<u64> {
        let mut first = None;
        for file_index in index / TILE_WIDTH..current.0.size.div_ceil(TILE_WIDTH) {
            let mut heads = self.list_heads(file_index)?.iter();
            first = heads.find(|(head, _)| head.size > index).cloned();
            if first.is_some() {
                break;
            }
        }
        let (head, times) = first.unwrap_or(current.clone());
        let mut tiles = TileCache::new(self.latest.get_size());
        let proof = loop {
            match tiles.prove_inclusion(index, head.size) {
                Ok(proof) => break proof,
                Err(tile) => {
                    (tiles.insert_tile(tile, &self.read_tile(tile)?)).map_err(report_unreadable)?
                }
            }
        };
        verify_inclusion(hash_leaf(&entry.encode()), index, &head, &proof)
            .map_err(report_unreadable)?;
        Ok(times.existed_by_ms)
    }

    /// Passes each entry of the tree `current` to `add_entry`, and checks the exhibit's tree heads.
    fn scan_entries(
        &self,
        current: &TreeHead,
        mut add_entry: impl FnMut(u64, Entry),
    ) -> Result<()> {
        let scan = |earlier_heads: &[TreeHead], add_entry: &mut dyn FnMut(u64, Entry)| {
            let mut scanner = LogScanner::new(self.latest.get_head());
            let heads = earlier_heads
                .iter()
                .filter(|head| head.size <= current.size);
            heads
                .chain([current])
                .try_for_each(|head| scanner.expect_head(head))?;
            while let Some(tile) = scanner.list_bundles().next() {
                for (index, entry) in scanner.push_bundle(&self.read_tile(tile)?)? {
                    if index < current.size {
                        add_entry(index, entry);
                    }
                }
            }
            scanner.finish()?;
            anyhow::Ok(())
        };
        let Err(error) = scan(&self.checker.proof.heads, &mut add_entry) else {
            return Ok(());
        };
        // A damaged copy also contradicts the exhibit's tree heads, and is no fork.
        if let Some(Error::Inconsistent { size }) = error.downcast_ref()
            && scan(&[], &mut |_, _| {}).is_ok()
        {
            bail!(
                "the log has forked: the policy's quorum cosigned the exhibit's tree head of size {size}, \
                 and a log with other entries"
            );
        }
        match error.is::<Unreadable>() {
            true => Err(error),
            false => Err(report_unreadable(error).into()),
        }
    }

    /// Adds an objection for each fault, and to `logged` the records that only the log proves.
    /// `sensors` has each sensor's complete range. Returns `None` if no tree head has a quorum.
    pub fn check_completeness(
        mut self,
        sensors: &BTreeMap<SensorId, (Range<u64>, &CosignedPages)>,
        selector: &RecordSelector<'_>,
        logged: &mut LoggedRecords,
        objections: &mut Vec<String>,
    ) -> Result<Option<LogFindings>> {
        let (checker, policy) = (self.checker, self.checker.policy);
        let current = match self.verify_head(&self.latest) {
            None => self.find_last_head(self.latest.get_size())?,
            current => current,
        };
        let Some(current @ (head, times)) = &current else {
            objections.push("the log has no tree head with the policy's quorum".to_owned());
            return Ok(None);
        };
        objections.extend(
            policy
                .check_age(times, checker.now_ms)
                .err()
                .map(|it| it.to_string()),
        );
        if let Some(last) = checker.proof.heads.last().filter(|it| it.size > head.size) {
            objections.push(format!(
                "this copy of the log has {} entries and the exhibit's has {}; use a current copy",
                head.size, last.size
            ));
        }

        let end_ms = checker.ranges.values().map(|range| range.to_ms).max();
        let mut further = FurtherEntries::default();
        self.scan_entries(head, |index, entry| match entry {
            Entry::Seal(seal) if seal.is_certified => {
                let cell = SensorId::new(seal.cell, 0)..;
                let of_cell = sensors
                    .range(cell)
                    .take_while(|(id, _)| id.cell() == seal.cell);
                for (sensor, (range_ms, pages)) in of_cell {
                    let range = SensorRange::new(*sensor, range_ms.start, range_ms.end);
                    let mut parts = checker.header.remove_absences(range).into_iter().rev();
                    if let Some(overlap_ms) = parts
                        .find_map(|it| find_overlap_ms(&seal, *sensor, &(it.from_ms..it.to_ms)))
                        && !pages.leaves.contains_key(&index)
                    {
                        further.seals.push((index, *sensor, overlap_ms));
                    }
                }
            }
            Entry::Record(entry) if selector.holds_record(&entry) => {
                let record = selector.registry.get_record(&entry.id);
                if record.is_some_and(|record| logged.find_cosigned_ms(record).is_none()) {
                    further.held_records.push((index, entry));
                }
            }
            Entry::Record(entry)
                if selector.is_relevant(&entry)
                    && (!entry.is_series() || Some(entry.from_ms) < end_ms) =>
            {
                further.missing_records.push(entry);
            }
            _ => {}
        })?;

        for (index, entry) in further.held_records {
            let cosigned_ms =
                self.find_cosigned_ms(index, &Entry::Record(entry.clone()), current)?;
            logged.insert_entry(entry, cosigned_ms);
        }
        objections.extend(further.missing_records.iter().map(|entry| {
            format!(
                "it omits the logged {} {:.12}; pass the current output of `pastnet records` to --records, \
                 or use a new exhibit",
                get_kind_name(entry),
                hex::encode(entry.id)
            )
        }));
        let mut ignored_seal_count = 0;
        for (index, sensor, overlap_ms) in further.seals {
            let absent_at_ms = self.find_last_head(index)?.map(|it| it.1.current_at_ms);
            if absent_at_ms > Some(checker.get_deadline_ms(overlap_ms.end - 1)) {
                ignored_seal_count += 1;
                continue;
            }
            objections.push(format!(
                "it omits the logged seal {index}, which can hold readings of sensor {:?} from {} to {}; \
                 use a new exhibit",
                checker.get_sensor_name(sensor),
                format_timestamp(overlap_ms.start),
                format_timestamp(overlap_ms.end)
            ));
        }
        let final_until_ms = times.current_at_ms.checked_sub(policy.max_logging_delay_ms);
        Ok(Some(LogFindings {
            entry_count: head.size,
            current_at_ms: times.current_at_ms,
            final_until_ms: final_until_ms.filter(|time_ms| Some(*time_ms) > policy.start_ms),
            ignored_seal_count,
        }))
    }
}
