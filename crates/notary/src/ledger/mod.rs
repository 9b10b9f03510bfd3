//! The in-memory state of one notary slot: candidates, vouches and certificates of unsealed readings.
//!
//! The ledger performs no IO. Its owner logs each change and rebuilds it from the log at start-up.
//! [`Ledger`] selects the sensors; the modules of [`series`] hold and document the algorithms.

mod closed;
mod cursors;
mod quota;
mod references;
mod reputation;
mod row;
mod search;
mod series;

use std::collections::BTreeMap;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{LeafRef, LeafWriter, Registry};
use pastnet_protocol::{
    BlockRef, CellId, MAX_SLOTS, Quorum, SensorId, SlotSecret, WindowLayout, get_clock_error_ms,
};

pub use self::closed::ClosedRange;
use self::quota::Quotas;
pub use self::row::Source;
pub(crate) use self::row::{Row, flag};
pub(crate) use self::series::admission::Admission;
pub use self::series::compact::encode_compact_leaves;
pub(crate) use self::series::prefetch::RowAccess;
pub use self::series::repair::IndexRange;
pub(crate) use self::series::repair::RepairBudget;
pub(crate) use self::series::resolved::{
    MAX_TESTIMONY_BYTES, MAX_TESTIMONY_READINGS, ResolvedLeaves,
};
pub(crate) use self::series::suspects::{PROOF_BITS, SuspectReading, SuspectWindow};
pub(crate) use self::series::testimony::Attester;
pub(crate) use self::series::uncertified::{FORK_MARKER, encode_uncertified_leaves};
pub(crate) use self::series::{Series, SeriesView};
use self::series::{admission, prefetch, repair, vouch};

/// The time of a change to the ledger.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub monotonic_ms: u64,
    /// The Unix second, or 0 unless a quorum's clocks agree with this station's.
    pub stored_s: u32,
}

/// The parameters that every ledger operation needs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rules {
    pub cell: CellId,
    pub slot: u8,
    pub quorum: Quorum,
    pub clock_tolerance_ms: u64,
    pub witness_retention_ms: u64,
    /// The earliest timestamp that this station may testify for.
    pub tenure_start_ms: u64,
    pub packing_age_ms: u64,
}

impl Rules {
    /// Returns true if a reading received in the second `received_s` can carry the row's timestamp.
    pub fn is_dated_by(&self, row: &Row, received_s: u32) -> bool {
        let latest_ms = (u64::from(received_s) + 1) * 1000 + self.clock_tolerance_ms;
        row.timestamp_ms <= latest_ms
            || get_clock_error_ms(row.reading().payload)
                .is_none_or(|error_ms| row.timestamp_ms <= latest_ms.saturating_add(error_ms))
    }

    /// Returns true if `row` excludes every other reading at its index, and orders those around it.
    fn is_binding(&self, row: &Row) -> bool {
        row.has(flag::VOUCHED | flag::INHERITED) || row.is_settled(self.quorum)
    }
}

/// Counters since the ledger was created.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counters {
    pub stored_blocks: u64,
    pub vouched_readings: u64,
    pub certified_readings: u64,
    /// Entries of this station's own testimony that changed a row at an index that is not closed.
    pub open_own_entries: u64,
    pub sealed_readings: u64,
    pub skipped_samples: u64,
}

/// What the series of a cell have in common, and the totals that each change keeps in step.
pub(crate) struct CellState {
    rules: Rules,
    secret: SlotSecret,
    counters: Counters,
    quotas: Quotas,
    reputation: reputation::Reputation,
    series_count: usize,
    row_count: usize,
    /// Rows with a certificate and no seal.
    certified_count: usize,
    /// The further raised certificates that a seal may leave in memory.
    raised_quota: usize,
    unsigned_vouch_count: usize,
    oldest_vouch_ms: u64,
    /// Numbers of the sensors with changed windows.
    changed_series: Vec<u32>,
    /// Numbers of the sensors with unsigned vouches.
    unsigned_series: Vec<u32>,
    suspects: BTreeMap<SensorId, Vec<SuspectWindow>>,
    /// A valid window at closed indices, for each sensor that is not known to have forked.
    possible_forks: BTreeMap<SensorId, Vec<SuspectReading>>,
    /// The sensor and index of each slot's latest block at a closed index.
    closed_arrivals: BTreeMap<u8, (SensorId, u32)>,
    /// The latest conflicts that were pruned, by the slot of their source.
    cached_conflicts: [Vec<(SensorId, Row)>; MAX_SLOTS],
    /// The index and timestamp of each newly certified tamper reading.
    tamper_readings: BTreeMap<SensorId, (u32, u64)>,
}

impl CellState {
    fn find_number(&self, sensor: SensorId) -> Option<usize> {
        Some(sensor.number() as usize)
            .filter(|number| sensor.cell() == self.rules.cell && *number < self.series_count)
    }
}

/// The unsealed readings of one cell, as one slot knows them. An unknown sensor changes nothing.
pub(crate) struct Ledger {
    /// Indexed by sensor number.
    series: Vec<Series>,
    state: CellState,
}

impl Ledger {
    pub fn new(rules: Rules, secret: SlotSecret, registry: &Registry) -> Self {
        let state = CellState {
            rules,
            secret,
            counters: Counters::default(),
            quotas: Quotas::default(),
            reputation: Default::default(),
            series_count: 0,
            row_count: 0,
            certified_count: 0,
            raised_quota: 0,
            unsigned_vouch_count: 0,
            oldest_vouch_ms: u64::MAX,
            changed_series: Vec::new(),
            unsigned_series: Vec::new(),
            suspects: Default::default(),
            possible_forks: BTreeMap::new(),
            closed_arrivals: BTreeMap::new(),
            cached_conflicts: Default::default(),
            tamper_readings: BTreeMap::new(),
        };
        let mut ledger = Self {
            series: Vec::new(),
            state,
        };
        ledger.update_sensors(registry);
        ledger
    }

    /// Creates a series for each sensor that `registry` has gained, and applies changed definitions.
    pub fn update_sensors(&mut self, registry: &Registry) {
        let CellState { rules, secret, .. } = &self.state;
        let layout = WindowLayout {
            slot_count: rules.quorum.slot_count() as u8,
            window_length: 1,
            witness_length: registry.parameters().witness_length,
        };
        let new_sensors = (self.series.len() as u32..registry.get_next_sensor_number(rules.cell))
            .map(|number| SensorId::new(rules.cell, number));
        (self.series).extend(
            new_sensors.map(|sensor| Series::new(sensor, layout, secret.derive_link_key(sensor))),
        );
        self.state.series_count = self.series.len();
        (self.series.iter_mut()).for_each(|series| series.update_definition(registry));
    }

    pub fn rules(&self) -> &Rules {
        &self.state.rules
    }

    pub fn counters(&self) -> &Counters {
        &self.state.counters
    }

    pub fn reset_counters(&mut self) {
        self.state.counters = Counters::default();
    }

    pub fn row_count(&self) -> usize {
        self.state.row_count
    }

    /// Returns the number of certified readings that await a seal.
    pub fn certified_count(&self) -> usize {
        self.state.certified_count
    }

    pub fn get_series(&self, sensor: SensorId) -> Option<&Series> {
        self.series.get(self.state.find_number(sensor)?)
    }

    /// See [`Series::list_block_candidates`]. Also returns `None` for an unknown sensor.
    pub fn list_block_candidates(
        &self,
        sensor: SensorId,
        index: u32,
    ) -> Option<impl Iterator<Item = (u8, BlockRef<'_>)>> {
        self.get_series(sensor)?
            .list_block_candidates(index, self.rules().quorum)
    }

    /// Returns the slots whose candidates have been refuted most often lately.
    pub fn get_suspected_slots(&self) -> crate::slots::SlotSet {
        self.state.reputation.suspected_slots
    }

    /// Returns every series, by sensor number.
    pub fn list_series(&self) -> &[Series] {
        &self.series
    }

    fn update_series<T>(
        &mut self,
        sensor: SensorId,
        update: impl FnOnce(&mut Series, &mut CellState) -> T,
    ) -> Option<T> {
        let series = &mut self.series[self.state.find_number(sensor)?];
        Some(update(series, &mut self.state))
    }

    #[inline]
    pub fn prefetch_ahead(
        &self,
        row_offset: usize,
        get_access: impl Fn(usize) -> Option<RowAccess>,
    ) {
        prefetch::prefetch_ahead(&self.series, row_offset, get_access);
    }

    // Blocks and repair.

    pub fn admit_blocks(
        &mut self,
        sensor: SensorId,
        blocks: &mut Vec<Row>,
        max_per_index: usize,
        monotonic_ms: u64,
    ) -> Admission {
        let admission = self.update_series(sensor, |series, state| {
            admission::admit_blocks(series, state, blocks, max_per_index, monotonic_ms)
        });
        blocks.clear();
        admission.unwrap_or(Admission::Refused)
    }

    pub fn restore_blocks(
        &mut self,
        sensor: SensorId,
        blocks: &mut Vec<Row>,
        max_per_index: usize,
        monotonic_ms: u64,
    ) {
        self.update_series(sensor, |series, state| {
            admission::restore_blocks(series, state, blocks, max_per_index, monotonic_ms)
        });
        blocks.clear();
    }

    /// Gives each reading of `leaf`, from a version 1 `.unsigned` file, a row that awaits a seal.
    /// Returns those rows.
    pub fn restore_legacy_leaf(&mut self, leaf: &LeafRef<'_>) -> Vec<Row> {
        let source = Source::Repair(self.rules().slot);
        let create_row = |(reading, _)| Row::new(reading, None, source, 0);
        let rows: Vec<Row> = leaf.iter().map(create_row).collect();
        for row in &rows {
            self.restore_blocks(leaf.sensor(), &mut vec![row.clone()], MAX_SLOTS, 0);
        }
        rows
    }

    pub fn collect_repairs(
        &mut self,
        monotonic_ms: u64,
        transit_ms: u64,
        limits: (usize, &mut RepairBudget),
    ) -> Vec<(IndexRange, bool)> {
        repair::collect_repairs(
            &mut self.series,
            &mut self.state,
            monotonic_ms,
            transit_ms,
            limits,
        )
    }

    /// Returns the unpacked rows in `range`.
    pub fn list_window_rows(&self, range: IndexRange) -> &[Row] {
        (self.get_series(range.sensor)).map_or(&[], |series| repair::list_rows(series, range))
    }

    pub fn list_offers(&self, range: IndexRange) -> Vec<&Row> {
        (self.get_series(range.sensor)).map_or(Vec::new(), |series| {
            repair::list_offers(series, self.rules(), range)
        })
    }

    pub fn list_gaps(&self, series: &Series, limit: usize) -> Vec<(u32, u32)> {
        repair::list_gaps(series, limit)
    }

    pub fn list_unsettled_rows<'a>(&self, series: &'a Series) -> impl Iterator<Item = &'a Row> {
        repair::list_unsettled_rows(series, self.state.rules)
    }

    /// Returns true if `slot` has more than half of its repair quotas for `sensor` left.
    pub fn has_spare_repair_capacity(&self, slot: u8, sensor: SensorId) -> bool {
        (self.get_series(sensor)).is_some_and(|series| {
            self.state
                .quotas
                .has_repair_capacity(slot, series.usage(), 2)
        })
    }

    /// Returns the number of candidates from `slot` that nothing supports.
    pub fn count_unsupported(&self, slot: u8) -> u64 {
        self.state.quotas.count_usage(slot)
    }

    // Vouches and testimony.

    pub fn vouch_changed_windows(&mut self, wall_ms: u64) {
        vouch::vouch_changed_windows(&mut self.series, &mut self.state, wall_ms);
    }

    pub fn has_unsigned_vouches(&self) -> bool {
        self.state.unsigned_vouch_count > 0
    }

    /// Returns the earliest timestamp of the readings, other than a backlog's, that were vouched
    /// for without a certificate since the last [`Self::take_vouches`], or `u64::MAX`.
    pub fn oldest_vouch_ms(&self) -> u64 {
        self.state.oldest_vouch_ms
    }

    // Reads.

    pub fn view_range(&self, range: SensorRange) -> Option<SeriesView<'_>> {
        let series = self.get_series(range.sensor)?;
        Some(series.view_timestamps(range.from_ms, range.to_ms))
    }

    /// Returns a leaf of the unsealed readings in `range`, each with its certificate's time or a marker.
    pub fn list_unsealed(&self, range: SensorRange) -> Vec<u8> {
        let mut leaf = LeafWriter::new(range.sensor);
        if let Some(view) = self.view_range(range) {
            view.list_unsealed(range, self.rules(), &mut leaf);
        }
        leaf.finish()
    }

    /// Iterates over the timestamps that each sensor's closed indices span, from `from_ms` of `sensor` on.
    pub fn list_closed_spans(
        &self,
        sensor: SensorId,
        from_ms: u64,
    ) -> impl Iterator<Item = SensorRange> {
        (self
            .series
            .iter()
            .filter(move |series| series.sensor() >= sensor))
        .filter_map(move |series| {
            let last_ms = series
                .closed_ranges()
                .iter()
                .map(|range| range.last_ms)
                .max()?;
            Some(SensorRange {
                sensor: series.sensor(),
                from_ms: if series.sensor() == sensor {
                    from_ms
                } else {
                    0
                },
                to_ms: last_ms.saturating_add(1),
            })
        })
        .filter(|range| range.from_ms < range.to_ms)
    }

    pub fn limit_range(&self, range: SensorRange, budget_bytes: usize) -> (u64, usize) {
        (self.view_range(range)).map_or((range.to_ms, 0), |view| {
            view.limit_range(range, self.rules().quorum, budget_bytes)
        })
    }

    // Seals and checkpoints.

    /// Restores a sensor's closed ranges and sealed rows from a checkpoint.
    pub fn restore_closed(
        &mut self,
        sensor: SensorId,
        ranges: &[ClosedRange],
        sealed_readings: &[u8],
    ) {
        if let Ok(leaf) = LeafRef::parse(sealed_readings) {
            self.mark_sealed(&leaf);
        }
        self.update_series(sensor, |series, _| series.restore_closed(ranges));
    }

    pub fn mark_forked(&mut self, sensor: SensorId) {
        self.update_series(sensor, |series, _| series.mark_forked());
    }

    /// Removes and returns a window that shows a fork if a sealed reading contradicts it. It can
    /// also be a second copy of readings whose segment is unreadable, or that have expired.
    pub fn pop_possible_fork(&mut self) -> Option<(SensorId, Vec<SuspectReading>)> {
        self.state.possible_forks.pop_first()
    }

    /// Removes and returns windows of one sensor that may prove a fork.
    pub fn pop_suspect(&mut self) -> Option<(SensorId, Vec<SuspectWindow>)> {
        self.state.suspects.pop_first()
    }

    /// Removes and returns a sensor with the index and timestamp of its certified tamper reading.
    pub fn pop_tamper_reading(&mut self) -> Option<(SensorId, (u32, u64))> {
        self.state.tamper_readings.pop_first()
    }

    /// Returns, for each stored testimony that some row still needs, the sensors that need it.
    pub fn list_needed_evidence(&self) -> BTreeMap<u32, Vec<SensorId>> {
        let mut needed = BTreeMap::<u32, Vec<SensorId>>::new();
        for series in &self.series {
            for number in series.list_needed_evidence() {
                needed.entry(number).or_default().push(series.sensor());
            }
        }
        needed
    }

    /// Points the reference of `sensor` to testimony `old_number` at its excerpt `new_number`.
    pub fn renumber_evidence(&mut self, sensor: SensorId, old_number: u32, new_number: u32) {
        self.update_series(sensor, |series, _| {
            series.renumber_evidence(old_number, new_number)
        });
    }

    /// Renews each slot's quota for repeated testimony, once the log has been compacted.
    pub fn reset_repetitions(&mut self) {
        self.state.quotas.reset_repetitions();
    }
}
