//! The in-memory state of one notary slot: candidates, vouches and certificates of unsealed readings.
//!
//! The ledger performs no IO. Its owner logs each change and rebuilds it from the log at start-up.
//! Each module of [`series`] holds one algorithm, with the methods of [`Ledger`] that run it.

mod change_log;
mod closed;
mod cursors;
mod quota;
mod references;
mod reputation;
mod row;
mod search;
mod series;
mod value_keys;

use pastnet_evidence::{Registry, SlotId, SlotSet};
use pastnet_protocol::{
    CellId, Quorum, SensorId, SlotSecret, ValueSecret, WindowLayout, get_clock_error_ms,
    is_premature_receipt,
};

pub use self::change_log::ChangeLog;
pub use self::closed::ClosedRange;
use self::quota::Quotas;
use self::reputation::Reputation;
pub use self::row::Source;
pub(crate) use self::row::{Row, flag};
pub(crate) use self::series::Series;
pub(crate) use self::series::admission::Admission;
use self::series::closed_indices::RecordedIndices;
pub use self::series::compact::encode_compact_leaves;
use self::series::forks::AlarmQueues;
pub(crate) use self::series::forks::{PROOF_BITS, SuspectWindow};
pub use self::series::horizon::Horizon;
pub(crate) use self::series::inheritance::{EarlierSecret, InheritedState};
pub use self::series::key_proof::ConditionalKeyProofs;
pub(crate) use self::series::observations::Observation;
pub(crate) use self::series::orphans::OrphanAction;
pub(crate) use self::series::prefetch::RowAccess;
pub use self::series::repair::IndexRange;
pub(crate) use self::series::repair::RepairBudget;
pub(crate) use self::series::resolved::{
    MAX_TESTIMONY_BYTES, MAX_TESTIMONY_READINGS, ResolvedLeaves,
};
use self::series::runs::RunBudget;
pub(crate) use self::series::runs::list_run_rows;
pub(crate) use self::series::stretches::StretchOutcome;
pub(crate) use self::series::testimony::SignerScope;
use self::series::unattested::UnattestedDeadlines;
pub(crate) use self::series::uncertified::{FORK_MARKER, encode_uncertified_leaves};
use self::series::vouch::UnsignedVouches;
use self::series::window_budget::WindowBudget;

/// The time of a change to the ledger.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Arrival {
    pub monotonic_ms: u64,
    /// The Unix second, or 0 unless a quorum's clocks agree with this station's.
    pub stored_s: u32,
}

/// The parameters that every ledger operation needs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rules {
    pub cell: CellId,
    pub slot: SlotId,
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
        !is_premature_receipt(row.timestamp_ms, received_s)
            || get_clock_error_ms(row.reading().payload)
                .is_some_and(|error_ms| row.timestamp_ms <= latest_ms.saturating_add(error_ms))
    }

    /// Returns true if `row` was stored so early that it cannot carry its timestamp.
    pub fn is_premature(&self, row: &Row) -> bool {
        row.stored_s != 0 && !self.is_dated_by(row, row.stored_s)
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
    inherited: InheritedState,
    conditional_proofs: ConditionalKeyProofs,
    horizon: Horizon,
    recorded_indices: RecordedIndices,
    unattested_deadlines: UnattestedDeadlines,
    /// The time of the rows being inserted. Each method of [`Ledger`] that can insert one sets it.
    arrival: Arrival,
    counters: Counters,
    quotas: Quotas,
    reputation: Reputation,
    run_budget: RunBudget,
    window_budget: WindowBudget,
    row_count: usize,
    /// Those of them that are sealed and packed, as of the last pruning.
    packed_edge_count: usize,
    /// Rows with a certificate and no seal.
    certified_count: usize,
    /// The further raised certificates that a seal may leave in memory.
    raised_quota: usize,
    /// Numbers of the sensors with changed windows.
    changed_series: Vec<u32>,
    unsigned: UnsignedVouches,
    alarms: AlarmQueues,
    change_log: ChangeLog,
    /// Numbers of the sensors whose uncertified readings the next batch of changes must compare.
    touched_series: Vec<u32>,
    /// The expiry of the earlier timestamps is in `change_log`.
    logged_expiry_ms: u64,
    /// True once over `k` stations are declared, so that the signers of a seal can decide a verdict.
    needs_proofs: bool,
}

/// The unsealed readings of one cell, as one slot knows them.
///
/// A sensor has a series once the registry, a stored seal or the slot's log names it. So what the disk holds
/// never depends on the order of records and seals. Any other input for a sensor without one changes nothing.
pub(crate) struct Ledger {
    /// Indexed by sensor number.
    series: Vec<Series>,
    /// The layout of a series without a definition.
    default_layout: WindowLayout,
    state: CellState,
    /// Indexed by key epoch.
    value_secrets: Vec<ValueSecret>,
}

impl Ledger {
    pub fn new(rules: Rules, secret: SlotSecret, registry: &Registry) -> Self {
        let state = CellState {
            rules,
            secret,
            inherited: InheritedState::default(),
            conditional_proofs: ConditionalKeyProofs::default(),
            horizon: Horizon::default(),
            recorded_indices: RecordedIndices::default(),
            unattested_deadlines: UnattestedDeadlines::default(),
            arrival: Arrival::default(),
            counters: Counters::default(),
            quotas: Quotas::default(),
            reputation: Reputation::default(),
            run_budget: RunBudget::default(),
            window_budget: WindowBudget::default(),
            row_count: 0,
            packed_edge_count: 0,
            certified_count: 0,
            raised_quota: 0,
            changed_series: Vec::new(),
            unsigned: UnsignedVouches::default(),
            alarms: AlarmQueues::default(),
            change_log: ChangeLog::default(),
            touched_series: Vec::new(),
            logged_expiry_ms: 0,
            needs_proofs: false,
        };
        let mut ledger = Self {
            series: Vec::new(),
            default_layout: WindowLayout {
                slot_count: rules.quorum.slot_count() as u8,
                window_length: 1,
                witness_length: registry.parameters().witness_length,
            },
            state,
            value_secrets: Vec::new(),
        };
        ledger.update_sensors(registry);
        ledger
    }

    /// Creates a series for each sensor that `registry` has gained, and applies changed definitions
    /// and new value secrets. Returns false if rows were stored under another window length, so that
    /// the ledger must be rebuilt.
    pub fn update_sensors(&mut self, registry: &Registry) -> bool {
        let CellState { rules, secret, .. } = &self.state;
        self.value_secrets = registry.unwrap_value_secrets(rules.cell, secret);
        self.extend_series(registry.get_next_sensor_number(rules.cell));
        self.load_closed_indices(registry);
        self.load_unattested_deadlines(registry);
        let mut is_valid = true;
        for series in &mut self.series {
            let window_length = series.layout().window_length;
            series.update_definition(registry);
            is_valid &= series.layout().window_length == window_length || series.count_rows() == 0;
        }
        is_valid
    }

    /// Gives `sensor` a series, which has no definition until the registry has one. The caller has it from a
    /// stored seal or from the slot's log, so an honest member's registry has had its number.
    pub fn add_stored_sensor(&mut self, sensor: SensorId) {
        if sensor.cell() == self.rules().cell {
            self.extend_series(sensor.number() + 1);
        }
    }

    fn extend_series(&mut self, sensor_count: u32) {
        let CellState { rules, secret, .. } = &self.state;
        let new_series = (self.series.len() as u32..sensor_count)
            .map(|number| SensorId::new(rules.cell, number))
            .map(|sensor| {
                Series::new_undefined(sensor, self.default_layout, secret.derive_link_key(sensor))
            });
        self.series.extend(new_series);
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

    /// Returns the slots whose candidates have been refuted most often lately.
    pub fn get_suspected_slots(&self) -> SlotSet {
        self.state.reputation.suspected_slots
    }

    /// Returns the number of candidates from `slot` that nothing supports.
    pub fn count_unsupported(&self, slot: SlotId) -> u64 {
        self.state.quotas.count_usage(slot)
    }

    /// Renews each slot's quota for repeated testimony, once the log has been compacted.
    pub fn reset_repetitions(&mut self) {
        self.state.quotas.repeated = Default::default();
    }

    /// Returns every series, by sensor number.
    pub fn list_series(&self) -> &[Series] {
        &self.series
    }

    pub fn get_series(&self, sensor: SensorId) -> Option<&Series> {
        (self.series.get(sensor.number() as usize)).filter(|_| sensor.cell() == self.rules().cell)
    }

    fn update_series<T>(
        &mut self,
        sensor: SensorId,
        update: impl FnOnce(&mut Series, &mut CellState) -> T,
    ) -> Option<T> {
        let series = self.series.get_mut(sensor.number() as usize)?;
        (sensor.cell() == self.state.rules.cell).then(|| update(series, &mut self.state))
    }
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{CELL, SENSOR, START_MS, TestCell};
    use pastnet_evidence::{LeafRef, encode_leaf_entries};
    use pastnet_protocol::{MAX_WINDOW_LENGTH, ReadingRef};

    use super::*;

    #[test]
    fn series_without_a_definition_keeps_the_longest_window_and_is_rebuilt_for_its_own() {
        let registry = TestCell::new(1).registry;
        let rules = Rules {
            cell: CELL,
            slot: SlotId(0),
            quorum: registry.parameters().quorum,
            clock_tolerance_ms: 0,
            witness_retention_ms: 0,
            tenure_start_ms: 0,
            packing_age_ms: 0,
        };
        let empty_registry = Registry::new(registry.fingerprint());
        let mut ledger = Ledger::new(rules, SlotSecret([7; 32]), &empty_registry);
        let create_entry = |index| {
            let reading = ReadingRef {
                index,
                timestamp_ms: START_MS + u64::from(index),
                payload: &[0x5c],
            };
            (reading, (START_MS / 1000) as u32)
        };
        let leaf = encode_leaf_entries(SENSOR, (0..20).map(create_entry));
        ledger.mark_sealed(&LeafRef::parse(&leaf).unwrap());
        ledger.prune_sealed();
        assert_eq!(ledger.row_count(), MAX_WINDOW_LENGTH - 1);
        assert!(ledger.update_sensors(&empty_registry));
        assert!(!ledger.update_sensors(&registry));
        ledger.prune_sealed();
        let layout = ledger.get_series(SENSOR).unwrap().layout();
        assert_eq!(ledger.row_count(), usize::from(layout.window_length) - 1);
        assert!(ledger.update_sensors(&registry));
    }
}
