//! Bounds for the steps of which a period has only a part. No reading says how their volume divides.

use std::ops::Range;

use pastnet_protocol::SensorId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::counter::{Certainty, Step};
use crate::ranges::collect_ranges;
use crate::volume::{Flow, Volume};

/// The part of a period that a step of over a hold has. Volumes are those of the whole step, as
/// fixed-point numbers in units of `nanolitres`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CutStep {
    /// These two identify the step.
    pub range_ms: Range<u64>,
    pub sensor: SensorId,
    pub counted_ms: u64,
    /// The part of `counted_ms` that is covered in a period with the whole step.
    pub covered_ms: Vec<Range<u64>>,
    /// Whether only the cut makes it an exception.
    pub is_exception: bool,
    nanolitres: u128,
    volume: i128,
    provisional_volume: i128,
    /// `volume` if there is no bound.
    maximum: i128,
    backflow: i128,
}

impl CutStep {
    /// Returns it without any counted time, or `None` if every part of `step` has the volume 0.
    pub fn new(step: &Step, sensor: SensorId, nanolitres: u128) -> Option<Self> {
        let is_idle = step.volume == 0 && step.backflow == 0;
        let maximum = step.get_maximum().unwrap_or(step.volume);
        (!is_idle || maximum != 0).then(|| Self {
            range_ms: step.from.timestamp_ms..step.to.timestamp_ms,
            sensor,
            counted_ms: 0,
            covered_ms: Vec::new(),
            is_exception: !is_idle
                && matches!(step.certainty, Certainty::Exact | Certainty::Accepted),
            nanolitres,
            volume: step.volume,
            provisional_volume: step.get_provisional_volume(),
            maximum,
            backflow: step.backflow,
        })
    }

    fn get_duration_ms(&self) -> u64 {
        self.range_ms.end - self.range_ms.start
    }

    fn add_share(&self, sum: &mut Volume, increase: i128, counted_ms: u64) {
        let flow = Flow::Step {
            increase,
            nanolitres: self.nanolitres,
            duration_ms: self.get_duration_ms(),
        };
        sum.add_flow(&flow, counted_ms);
    }

    /// Replaces, in `sum`, its share by time of `whole` with `bound`.
    fn replace_share(&self, sum: &mut Volume, whole: i128, bound: i128) {
        self.add_share(sum, -whole, self.counted_ms);
        self.add_share(sum, bound, self.get_duration_ms());
    }
}

/// A period's least volume with each step shared by time, which adds up over periods, and the steps that it cuts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProratedVolume {
    pub volume: Volume,
    /// Ascending by their starts and sensors.
    pub(crate) cut_steps: Vec<CutStep>,
}

impl ProratedVolume {
    /// Adds a further part of a step, whose share is already in `volume`. A step that is then whole is no longer cut.
    pub(crate) fn add_part(&mut self, part: &CutStep) {
        let get_key = |step: &CutStep| (step.range_ms.start, step.sensor);
        let index = match self.cut_steps.binary_search_by_key(&get_key(part), get_key) {
            Ok(index) => {
                let step = &mut self.cut_steps[index];
                step.counted_ms += part.counted_ms;
                let covered_ms = step.covered_ms.iter().chain(&part.covered_ms).cloned();
                step.covered_ms = collect_ranges(covered_ms).into_iter().collect();
                index
            }
            Err(index) => {
                self.cut_steps.insert(index, part.clone());
                index
            }
        };
        if self.cut_steps[index].counted_ms == part.get_duration_ms() {
            self.cut_steps.remove(index);
        }
    }

    /// Adds that of another period.
    pub(crate) fn add_period(&mut self, other: &Self) {
        self.volume.add_volume(&other.volume);
        other.cut_steps.iter().for_each(|part| self.add_part(part));
    }

    /// Sets the covered time of each cut step from `covered_ms`, which takes no step for cut.
    pub(crate) fn set_coverage(&mut self, covered_ms: &RangeSet<u64>, period_ms: &Range<u64>) {
        for step in &mut self.cut_steps {
            let part_ms =
                collect_ranges([pastnet_rows::intersect_ranges(&step.range_ms, period_ms)]);
            let overlapping_ms = part_ms.iter().flat_map(|it| covered_ms.overlapping(it));
            step.covered_ms = (&collect_ranges(overlapping_ms.cloned()) & &part_ms)
                .into_iter()
                .collect();
        }
    }

    /// Returns the number of exceptions that the cuts cause, and the covered time that they remove.
    pub(crate) fn measure_exceptions(&self) -> (usize, u64) {
        let steps = self.cut_steps.iter().filter(|step| step.is_exception);
        let lost_ms = collect_ranges(steps.clone().flat_map(|step| step.covered_ms.clone()));
        (
            steps.count(),
            lost_ms.iter().map(|it| it.end - it.start).sum(),
        )
    }

    /// Returns whether a cut step whose volume is not certain to be 0 encloses `time_ms`.
    pub fn is_cut_at(&self, time_ms: u64) -> bool {
        (self.cut_steps.iter()).any(|it| it.range_ms.start < time_ms && time_ms < it.range_ms.end)
    }

    /// Returns the least volume that the readings allow.
    pub fn compute_total(&self) -> Volume {
        let mut sum = self.volume.clone();
        for step in &self.cut_steps {
            step.replace_share(&mut sum, step.volume, -step.backflow);
        }
        sum
    }

    /// Returns [`Self::compute_total`] without `provisional`, the prorated volume that later readings can remove.
    pub(crate) fn compute_minimum(&self, provisional: &Volume) -> Volume {
        let mut sum = self.compute_total();
        sum.subtract_volume(provisional);
        for step in &self.cut_steps {
            step.add_share(&mut sum, step.provisional_volume, step.counted_ms);
        }
        sum
    }

    /// Returns the greatest volume. `excess` is the prorated difference between the steps' greatest and least volumes.
    pub(crate) fn compute_maximum(&self, excess: &Volume) -> Volume {
        let mut sum = self.volume.clone();
        sum.add_volume(excess);
        for step in &self.cut_steps {
            step.replace_share(
                &mut sum,
                step.maximum,
                step.maximum.saturating_add(step.backflow),
            );
        }
        sum
    }
}
