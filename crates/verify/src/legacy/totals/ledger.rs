//! The rows from which a reader of the report can add up a counter's total.

use std::ops::Range;

use pastnet_protocol::Decimal;
use serde::Serialize;

use super::counter::{RegisterRules, Sample, Step, StepKind, convert_to_fixed};
use super::device::Device;
use pastnet_totals::VolumeUnit;
use pastnet_totals::fixed::{format_fixed, format_litres};
use pastnet_totals::volume::{Flow, Volume};

/// Later rows are omitted.
const MAX_ROW_COUNT: usize = 500;
/// Later steps across a gap join the row around them, whose difference includes them.
const MAX_GAP_ROW_COUNT: usize = 25;

/// One step, or consecutive increases that all count, or of which none does.
struct Run {
    device_index: usize,
    step: Step,
    counted_ms: u64,
    is_excluded: bool,
    is_gap: bool,
    /// A further increase that ends by this time can join it.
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Ledger {
    /// By device, from the oldest, and then by time.
    rows: Vec<LedgerRow>,
    is_truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct LedgerRow {
    sensor: String,
    kind: StepKind,
    from: Sample,
    to: Sample,
    is_excluded: bool,
    /// Whether the readings are consecutive, and more than a hold apart.
    is_gap: bool,
    /// The stated last and first value of the only meter change between them.
    meter_change: Option<(Decimal, Decimal)>,
    /// The modulus, once for each rollover.
    moduli: Vec<Decimal>,
    /// In `unit`, which is the register's. `None` if the row has no volume.
    increase: Option<String>,
    /// What an excluded row would add as a whole, in the total's unit.
    excluded_volume: Option<String>,
    unit: String,
    unit_litres: String,
    counted_ms: u64,
    /// The share of `increase` that counts, in the total's unit.
    volume: String,
}

impl LedgerBuilder {
    pub fn new(boundaries_ms: Vec<u64>) -> Self {
        Self {
            boundaries_ms,
            ..Self::default()
        }
    }

    /// Adds the next `step` of a device, of which `counted_ms` count.
    #[inline]
    pub fn add_step(
        &mut self,
        (device_index, device): (usize, &Device),
        step: Step,
        counted_ms: u64,
        is_excluded: bool,
    ) {
        let range_ms = step.from.timestamp_ms..step.to.timestamp_ms;
        let duration_ms = range_ms.end - range_ms.start;
        let is_gap = duration_ms > device.max_hold_ms && self.gap_row_count < MAX_GAP_ROW_COUNT;
        let can_merge = matches!(step.kind, StepKind::Increase | StepKind::Zero)
            && !is_gap
            && [0, duration_ms].contains(&counted_ms);
        if let Some(run) = self.runs.last_mut()
            && can_merge
            && run.step.kind == step.kind
            && range_ms.end <= run.open_until_ms
            && (run.device_index, run.step.to.timestamp_ms) == (device_index, range_ms.start)
            && (run.is_excluded, run.counted_ms == 0) == (is_excluded, counted_ms == 0)
        {
            run.step.to = step.to;
            run.step.increase =
                (run.step.increase.zip(step.increase)).map(|(sum, term)| sum + term);
            run.counted_ms += counted_ms;
        } else if !matches!(step.kind, StepKind::Dropout | StepKind::Spike)
            && let Some(boundary_ms) = self.find_next_boundary(&range_ms)
        {
            self.is_truncated |= self.runs.len() == MAX_ROW_COUNT;
            if !self.is_truncated {
                self.gap_row_count += usize::from(is_gap);
                self.runs.push(Run {
                    device_index,
                    step,
                    counted_ms,
                    is_excluded,
                    is_gap,
                    open_until_ms: if can_merge { boundary_ms } else { 0 },
                });
            }
        }
    }

    /// Returns the first boundary after the start of `range_ms`, unless that range is outside the totals.
    fn find_next_boundary(&self, range_ms: &Range<u64>) -> Option<u64> {
        let index = (self.boundaries_ms).partition_point(|time_ms| *time_ms <= range_ms.start);
        (self.boundaries_ms.get(index).copied()).filter(|_| self.boundaries_ms[0] < range_ms.end)
    }

    pub fn create_ledger<'a>(
        &self,
        devices: &'a [Device],
        get_rules: impl Fn(&'a Device) -> &'a RegisterRules,
        unit: VolumeUnit,
    ) -> Ledger {
        let mut runs = Vec::from_iter(&self.runs);
        runs.sort_by_key(|run| std::cmp::Reverse(run.device_index));
        let create_row = |run: &Run| {
            let device = &devices[run.device_index];
            run.create_row(device, get_rules(device), unit)
        };
        Ledger {
            rows: runs.into_iter().map(create_row).collect(),
            is_truncated: self.is_truncated,
        }
    }
}

impl Run {
    fn create_row(&self, device: &Device, rules: &RegisterRules, unit: VolumeUnit) -> LedgerRow {
        let Step {
            kind,
            from,
            to,
            increase,
        } = self.step;
        let span = &device.spans[to.span_index];
        let meter_change = rules.get_stated_values(&from, &to);
        let differences = match meter_change {
            Some((last, first)) => vec![(from.value, last), (first, to.value)],
            None => vec![(from.value, to.value)],
        };
        let rollovers = (differences.into_iter())
            .filter(|(start, end)| convert_to_fixed(*end) < convert_to_fixed(*start));
        let flow = Flow::Step {
            increase: increase.unwrap_or(0),
            nanolitres: span.unit_size,
            duration_ms: to.timestamp_ms - from.timestamp_ms,
        };
        let format_volume = |duration_ms| {
            let mut volume = Volume::default();
            volume.add_flow(&flow, duration_ms);
            Volume::format_sum([&volume], unit)
        };
        LedgerRow {
            sensor: device.name.clone(),
            kind,
            from,
            to,
            is_excluded: self.is_excluded,
            is_gap: self.is_gap,
            meter_change,
            moduli: (rollovers.filter_map(|_| rules.get_modulus(to.timestamp_ms))).collect(),
            increase: increase.filter(|_| !self.is_excluded).map(format_fixed),
            excluded_volume: (self.is_excluded && increase.is_some())
                .then(|| format_volume(to.timestamp_ms - from.timestamp_ms)),
            unit: span.variable.unit.clone(),
            unit_litres: format_litres(span.unit_size),
            counted_ms: self.counted_ms,
            volume: format_volume(self.counted_ms),
        }
    }
}

/// Two consecutive readings of a counter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CounterStep {
    pub sensor: String,
    pub kind: StepKind,
    pub from: Sample,
    pub to: Sample,
    /// In `unit`, which is the register's. `None` if the step has no volume.
    pub increase: Option<String>,
    pub unit: String,
    pub modulus: Option<Decimal>,
}

impl CounterStep {
    /// `steps` have the index of their device in `devices`.
    pub(super) fn list_all(steps: &[(usize, Step)], devices: &[Device]) -> Vec<Self> {
        let mut steps = Vec::from_iter(steps.iter().map(|(index, step)| {
            let device = &devices[*index];
            Self {
                sensor: device.name.clone(),
                kind: step.kind,
                from: step.from,
                to: step.to,
                increase: step.increase.map(format_fixed),
                unit: device.spans[step.to.span_index].variable.unit.clone(),
                modulus: device.limits.register.get_modulus(step.to.timestamp_ms),
            }
        }));
        steps.sort_by_key(|step| step.to.timestamp_ms);
        steps
    }
}
