//! Adds the steps of a site's registers to one of its two totals.

use std::ops::Range;

use pastnet_rows::intersect_ranges;

use crate::counter::{Certainty, CounterFacts, ExceptionKind, Register, Sample, Step, StepSink};
use crate::cut_steps::CutStep;
use crate::device::Device;
use crate::exceptions::CounterException;
use crate::ledger::{Ledger, LedgerBuilder};
use crate::ranges::append_range;
use crate::sums::{FlowSums, Uncertainty};
use crate::volume::{Flow, Volume};
use crate::{Rules, VolumeUnit};

/// The devices of a site, newest first, and the time until which each one's pages are complete.
#[derive(Clone, Copy)]
pub(super) struct SiteDevices<'a> {
    pub devices: &'a [Device],
    pub complete_until_ms: &'a [u64],
}

/// The readings of a register that are next to the range of the totals.
#[derive(Clone, Copy, Default)]
struct Extent {
    /// The start of the context of the last kept one that is not blank until the start of the range,
    /// and the end of the context of the first kept one from its end on.
    before_ms: Option<u64>,
    after_ms: Option<u64>,
    has_sample_after_start: bool,
}

/// What the steps have shown so far.
struct StepLog {
    is_annotated: bool,
    range_ms: Range<u64>,
    /// Those of the request.
    boundaries_ms: Vec<u64>,
    extent: Extent,
    /// Each is the sum of consecutive steps.
    exceptions: Vec<Step>,
    /// The steps that are exceptions only in the periods that cut them.
    cut_steps: Vec<Step>,
    /// The steps whose volume an exclusion removes.
    excluded_ms: Vec<Range<u64>>,
    ledger: LedgerBuilder,
}

pub(super) struct CounterTrack {
    /// These three are by device.
    facts: Vec<CounterFacts>,
    /// The samples of a logger that continues an older one's register, whose readings come later.
    deferred: Vec<Vec<Sample>>,
    dependencies_ms: Vec<Range<u64>>,
    register: Register,
    log: StepLog,
}

struct Sink<'a> {
    log: &'a mut StepLog,
    sums: &'a mut FlowSums,
    site: SiteDevices<'a>,
}

impl CounterTrack {
    pub fn new(
        is_annotated: bool,
        boundaries_ms: &[u64],
        devices: &[Device],
        ledger: LedgerBuilder,
    ) -> Self {
        Self {
            facts: (devices.iter())
                .map(|device| device.get_limits(is_annotated).counter.clone())
                .collect(),
            deferred: vec![Vec::new(); devices.len()],
            dependencies_ms: vec![0..0; devices.len()],
            register: Register::default(),
            log: StepLog {
                is_annotated,
                range_ms: boundaries_ms[0]..boundaries_ms[boundaries_ms.len() - 1],
                boundaries_ms: boundaries_ms.to_vec(),
                cut_steps: Vec::new(),
                extent: Extent::default(),
                exceptions: Vec::new(),
                excluded_ms: Vec::new(),
                ledger,
            },
        }
    }

    /// Adds the next `samples` of the device `index`.
    pub fn add_samples(
        &mut self,
        site: SiteDevices<'_>,
        sums: &mut FlowSums,
        index: usize,
        samples: &[Sample],
    ) {
        match Device::find_continued(site.devices, index) {
            Some(_) => self.deferred[index].extend(samples),
            None => self.feed_register(site, sums, index, samples),
        }
    }

    /// Leaves out those of `samples` from the first one of a continuing logger on.
    fn feed_register(
        &mut self,
        site: SiteDevices<'_>,
        sums: &mut FlowSums,
        index: usize,
        samples: &[Sample],
    ) {
        let end_ms = (Device::list_continuations(site.devices, index).skip(1))
            .filter_map(|later| Some(self.deferred[later].first()?.timestamp_ms))
            .fold(u64::MAX, u64::min);
        let mut sink = Sink {
            log: &mut self.log,
            sums,
            site,
        };
        for sample in samples.iter().filter(|sample| sample.timestamp_ms < end_ms) {
            sink.log.extent.has_sample_after_start |= sample.timestamp_ms > sink.log.range_ms.start;
            self.register.add_sample(&self.facts, *sample, &mut sink);
        }
    }

    /// Returns whether no further sample of the present register can change a total.
    pub fn is_decided(&self) -> bool {
        self.log.extent.after_ms.is_some()
    }

    /// Counts the remaining steps of the device `index`, and of the loggers that continue it.
    pub fn finish_device(&mut self, site: SiteDevices<'_>, sums: &mut FlowSums, index: usize) {
        if Device::find_continued(site.devices, index).is_some() {
            return;
        }
        for later in Device::list_continuations(site.devices, index).skip(1) {
            let samples = std::mem::take(&mut self.deferred[later]);
            self.feed_register(site, sums, later, &samples);
        }
        std::mem::take(&mut self.register).finish(
            &self.facts,
            &mut Sink {
                log: &mut self.log,
                sums,
                site,
            },
        );

        let (extent, range_ms) = (std::mem::take(&mut self.log.extent), &self.log.range_ms);
        let from_ms = match extent.before_ms {
            Some(time_ms) => time_ms,
            None if extent.has_sample_after_start => 0,
            None => range_ms.start,
        };
        let to_ms = extent.after_ms.unwrap_or(u64::MAX);
        let indices = Vec::from_iter(Device::list_continuations(site.devices, index));
        let get_usable_ms = |index: &usize| &site.devices[*index].usable_ms;
        if indices
            .iter()
            .any(|it| get_usable_ms(it).start < range_ms.end)
            && indices
                .iter()
                .any(|it| get_usable_ms(it).end > range_ms.start)
        {
            for index in indices {
                self.dependencies_ms[index] =
                    intersect_ranges(&(from_ms..to_ms), get_usable_ms(&index));
            }
        }
    }

    /// For each device: the timestamps of its readings on which the total depends.
    pub fn get_dependencies_ms(&self) -> &[Range<u64>] {
        &self.dependencies_ms
    }

    pub fn get_excluded_ms(&self) -> &[Range<u64>] {
        &self.log.excluded_ms
    }

    pub fn create_ledger(&self, devices: &[Device], unit: VolumeUnit) -> Ledger {
        self.log.ledger.create_ledger(devices, &self.facts, unit)
    }

    /// Returns the unresolved exceptions, by time, with their volumes in `unit`.
    pub fn list_exceptions(&self, devices: &[Device], unit: VolumeUnit) -> Vec<CounterException> {
        let describe_step = |step: &Step| {
            let (kind, minimum, maximum, accepted) = match step.certainty {
                Certainty::Exception {
                    kind,
                    maximum,
                    accepted,
                } => (kind, step.volume, maximum, Some(accepted)),
                _ => {
                    let maximum = (step.get_maximum()).map(|it| it.saturating_add(step.backflow));
                    (ExceptionKind::CutStep, -step.backflow, maximum, None)
                }
            };
            let device = &devices[step.to.device_index];
            let span = &device.spans[step.to.span_index];
            let format_volume = |fixed| Volume::format_fixed(fixed, span.unit_size, unit);
            CounterException {
                sensor: device.name.clone(),
                kind,
                from: step.from,
                to: step.to,
                register_unit: span.variable.unit.clone(),
                reading_count: step.omitted_count,
                minimum: format_volume(minimum),
                maximum: maximum.map(format_volume),
                accepted: accepted.map(format_volume),
            }
        };
        let steps = self.log.exceptions.iter().chain(&self.log.cut_steps);
        let mut exceptions = Vec::from_iter(steps.map(describe_step));
        exceptions.sort_by_key(|exception| exception.from.timestamp_ms);
        exceptions
    }
}

/// Returns the sum of two exceptions if they are of one kind and `second` continues `first`.
fn merge_exceptions(first: &Step, second: &Step) -> Option<Step> {
    let (
        Certainty::Exception {
            kind,
            maximum,
            accepted,
        },
        Certainty::Exception {
            kind: second_kind,
            maximum: second_maximum,
            accepted: second_accepted,
        },
    ) = (first.certainty, second.certainty)
    else {
        return None;
    };
    (kind == second_kind && first.to == second.from).then(|| Step {
        to: second.to,
        volume: first.volume.saturating_add(second.volume),
        certainty: Certainty::Exception {
            kind,
            maximum: (maximum.zip(second_maximum)).map(|(sum, term)| sum.saturating_add(term)),
            accepted: accepted.saturating_add(second_accepted),
        },
        omitted_count: first.omitted_count + 1 + second.omitted_count,
        ..*first
    })
}

impl StepSink for Sink<'_> {
    fn add_step(&mut self, mut step: Step) {
        let (from_ms, to_ms) = (step.from.timestamp_ms, step.to.timestamp_ms);
        let indices = [step.from.device_index, step.to.device_index];
        let counted_ms = from_ms
            ..indices
                .map(|it| self.site.complete_until_ms[it])
                .into_iter()
                .fold(to_ms, u64::min);
        if counted_ms.is_empty() || to_ms <= self.log.range_ms.start {
            return;
        }
        let device = &self.site.devices[step.to.device_index];
        let limits = device.get_limits(self.log.is_annotated);
        if limits.excluded_ms.overlaps(&(from_ms..to_ms)) {
            append_range(&mut self.log.excluded_ms, counted_ms);
            return self.log.ledger.add_step(device, step, (0, false), true);
        }
        let span = &device.spans[step.to.span_index];
        // No later reading follows the end of a channel, or of the last logger's service.
        step.is_provisional = step.is_provisional
            && span.range_ms.end == u64::MAX
            && (Device::list_continuations(self.site.devices, step.to.device_index).last())
                .is_some_and(|index| self.site.devices[index].usable_ms.end == u64::MAX);
        let create_flow = |increase| Flow::Step {
            increase,
            nanolitres: span.unit_size,
            duration_ms: to_ms - from_ms,
        };
        let excess = step.get_maximum().map(|maximum| maximum - step.volume);
        let can_be_cut =
            to_ms - from_ms > device.max_hold_ms && limits.counter.rules != Rules::Version6;
        let uncertainty = Uncertainty {
            is_uncovered: !matches!(step.certainty, Certainty::Exact | Certainty::Accepted),
            excess: excess.filter(|excess| *excess != 0).map(create_flow),
            is_unbounded: excess.is_none(),
            provisional: (step.is_provisional).then(|| create_flow(step.get_provisional_volume())),
            lacks_max_flow: step.limit.is_none(),
            can_hide_restart: step.can_hide_restart,
            cut_step: can_be_cut
                .then(|| CutStep::new(&step, device.id, span.unit_size))
                .flatten(),
        };
        self.sums
            .select_device(self.site.devices, step.to.device_index);
        let duration_ms =
            self.sums
                .add_flow(counted_ms, &create_flow(step.volume), Some(&uncertainty));
        let is_cut = uncertainty.cut_step.is_some() && (1..to_ms - from_ms).contains(&duration_ms);
        self.log
            .ledger
            .add_step(device, step, (duration_ms, is_cut), false);
        if duration_ms > 0 && uncertainty.cut_step.is_some_and(|it| it.is_exception) {
            let count_before = |time_ms| self.log.boundaries_ms.partition_point(|it| *it < time_ms);
            if is_cut || count_before(from_ms + 1) < count_before(to_ms) {
                self.log.cut_steps.push(step);
            }
        }
        if duration_ms > 0 && matches!(step.certainty, Certainty::Exception { .. }) {
            let exceptions = &mut self.log.exceptions;
            let merged = exceptions
                .last()
                .and_then(|last| merge_exceptions(last, &step));
            exceptions.truncate(exceptions.len() - usize::from(merged.is_some()));
            exceptions.push(merged.unwrap_or(step));
        }
    }

    fn add_decrease(&mut self, time_ms: u64) {
        self.sums.add_decrease(time_ms);
    }

    fn add_kept_reading(&mut self, time_ms: u64, is_blank: bool, context_ms: &Range<u64>) {
        let extent = &mut self.log.extent;
        if time_ms <= self.log.range_ms.start {
            if !is_blank {
                extent.before_ms = Some(context_ms.start);
            }
        } else if time_ms >= self.log.range_ms.end {
            extent.after_ms.get_or_insert(context_ms.end);
        }
    }
}
