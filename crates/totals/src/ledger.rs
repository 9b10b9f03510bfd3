//! The rows from which a reader of the report can add up a counter's total.

use pastnet_protocol::Decimal;
use serde::Serialize;

use crate::VolumeUnit;
use crate::counter::{Certainty, CounterFacts, ExceptionKind, Sample, Step};
use crate::device::Device;
use crate::fixed::{convert_to_fixed, format_fixed, format_litres};
use crate::volume::{Flow, Volume};

/// Later rows are omitted.
const MAX_ROW_COUNT: usize = 500;
/// Later steps across a gap join the row around them, whose difference includes them.
const MAX_GAP_ROW_COUNT: usize = 25;

/// One step, or consecutive plain differences that all count, or of which none does.
struct Run {
    step: Step,
    counted_ms: u64,
    is_cut: bool,
    is_excluded: bool,
    is_gap: bool,
    /// A further difference that ends by this time can join it.
    open_until_ms: u64,
}

/// Merges a counter's steps into runs.
#[derive(Default)]
pub(super) struct LedgerBuilder {
    /// The times at which a run ends, ascending, from the start to the end of the totals.
    boundaries_ms: Vec<u64>,
    runs: Vec<Run>,
    gap_row_count: usize,
    is_truncated: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Ledger {
    /// By device, from the oldest, and then by time.
    rows: Vec<LedgerRow>,
    is_truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct LedgerRow {
    sensor: String,
    from: Sample,
    to: Sample,
    exception: Option<ExceptionKind>,
    is_accepted: bool,
    is_estimated: bool,
    is_excluded: bool,
    /// Whether it is one step that lasts longer than a hold.
    is_gap: bool,
    /// Whether it lasts longer than a hold and only a part of it counts, so that `volume` is a lower bound.
    is_cut: bool,
    has_reset: bool,
    /// The number of glitches and blank readings between `from` and `to`.
    omitted_count: u64,
    /// The stated last and first value of the only meter change between them.
    meter_change: Option<(Decimal, Decimal)>,
    /// In `unit`, which is the register's: the row's volume, and the part of it that rollovers add.
    increase: String,
    rollover_term: Option<String>,
    unit: String,
    unit_litres: String,
    counted_ms: u64,
    /// In the total's unit: all of `increase`, and the share that counts.
    whole_volume: String,
    volume: String,
}

impl LedgerBuilder {
    pub fn new(boundaries_ms: Vec<u64>) -> Self {
        Self {
            boundaries_ms,
            ..Self::default()
        }
    }

    /// Adds the next `step`, which ends at `device`, overlaps the totals, and of which `counted_ms` count.
    pub fn add_step(
        &mut self,
        device: &Device,
        step: Step,
        (counted_ms, is_cut): (u64, bool),
        is_excluded: bool,
    ) {
        let (from_ms, to_ms) = (step.from.timestamp_ms, step.to.timestamp_ms);
        let is_gap = to_ms - from_ms > device.max_hold_ms
            && step.omitted_count == 0
            && self.gap_row_count < MAX_GAP_ROW_COUNT;
        let can_merge = step.certainty == Certainty::Exact
            && !step.has_reset
            && step.volume == step.to.get_value() - step.from.get_value()
            && step.from.device_index == step.to.device_index
            && !is_gap
            && [0, to_ms - from_ms].contains(&counted_ms);
        if let Some(run) = self.runs.last_mut()
            && can_merge
            && to_ms <= run.open_until_ms
            && run.step.to == step.from
            && (run.is_excluded, run.counted_ms == 0) == (is_excluded, counted_ms == 0)
        {
            run.step.to = step.to;
            run.step.volume += step.volume;
            run.step.omitted_count += step.omitted_count;
            run.counted_ms += counted_ms;
        } else if self.runs.len() == MAX_ROW_COUNT {
            self.is_truncated = true;
        } else {
            let index = self
                .boundaries_ms
                .partition_point(|time_ms| *time_ms <= from_ms);
            self.gap_row_count += usize::from(is_gap);
            self.runs.push(Run {
                step,
                counted_ms,
                is_cut,
                is_excluded,
                is_gap,
                open_until_ms: if can_merge {
                    self.boundaries_ms[index]
                } else {
                    0
                },
            });
        }
    }

    /// `facts` has those of each of `devices`.
    pub fn create_ledger(
        &self,
        devices: &[Device],
        facts: &[CounterFacts],
        unit: VolumeUnit,
    ) -> Ledger {
        let mut runs = Vec::from_iter(&self.runs);
        runs.sort_by_key(|run| std::cmp::Reverse(run.step.to.device_index));
        let create_row = |run: &Run| {
            let index = run.step.to.device_index;
            run.create_row(&devices[index], &facts[index], unit)
        };
        Ledger {
            rows: runs.into_iter().map(create_row).collect(),
            is_truncated: self.is_truncated,
        }
    }
}

impl Run {
    fn create_row(&self, device: &Device, facts: &CounterFacts, unit: VolumeUnit) -> LedgerRow {
        let Step {
            from,
            to,
            volume,
            certainty,
            has_reset,
            omitted_count,
            backflow,
            ..
        } = self.step;
        let span = &device.spans[to.span_index];
        let meter_change = facts.get_stated_values(&from, &to);
        let exchanged = meter_change.map_or(0, |(last, first)| {
            convert_to_fixed(last) - convert_to_fixed(first)
        });
        let rollover_term = volume - (to.get_value() - from.get_value() + exchanged);
        let flow = Flow::Step {
            increase: volume,
            nanolitres: span.unit_size,
            duration_ms: to.timestamp_ms - from.timestamp_ms,
        };
        LedgerRow {
            sensor: device.name.clone(),
            from,
            to,
            exception: match certainty {
                Certainty::Exception { kind, .. } => Some(kind),
                _ => None,
            },
            is_accepted: certainty == Certainty::Accepted,
            is_estimated: matches!(certainty, Certainty::Estimated { .. }),
            is_excluded: self.is_excluded,
            is_gap: self.is_gap,
            is_cut: self.is_cut,
            has_reset,
            omitted_count,
            meter_change,
            increase: format_fixed(volume),
            rollover_term: (certainty == Certainty::Exact && !has_reset && rollover_term != 0)
                .then(|| format_fixed(rollover_term)),
            unit: span.variable.unit.clone(),
            unit_litres: format_litres(span.unit_size),
            counted_ms: self.counted_ms,
            whole_volume: Volume::format_fixed(volume, span.unit_size, unit),
            volume: match self.is_cut {
                true => Volume::format_fixed(-backflow, span.unit_size, unit),
                false => flow.format_volume(self.counted_ms, unit),
            },
        }
    }
}
