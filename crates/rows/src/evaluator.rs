//! The value, the corrected value and the qualifier of a row, from the records that apply to it.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use num_bigint::BigInt;
use num_integer::Integer;
use pastnet_evidence::{
    Hash, QUALIFIER_SEPARATOR, QUALIFIER_WORDS, Rating, SeriesEffect, Variable,
};
use pastnet_protocol::Decimal;

use crate::rating::{RatingFunction, RatingSide, are_units_equal};
use crate::sensor_series::EffectiveEntry;
use crate::series::merge_ranges;

/// Covers 160 ft in steps of 0.01 ft.
const MAX_CACHED_STAGES: usize = 16_384;

/// A number, or the reason why there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Number(Decimal),
    /// The sensor reported no value.
    Missing,
    OutsideRating,
    /// Only a corrected value is excluded.
    Excluded,
    /// The sum with the offsets is too large for a [`Decimal`].
    Overflow,
}

impl Outcome {
    pub fn to_decimal(self) -> Option<Decimal> {
        match self {
            Self::Number(number) => Some(number),
            _ => None,
        }
    }

    fn add_offset(self, offset: Option<&ExactSum>) -> Self {
        match (self, offset) {
            (Self::Number(number), Some(offset)) => {
                offset.add_to(number).map_or(Self::Overflow, Self::Number)
            }
            _ => self,
        }
    }
}

/// The numbers of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Evaluation {
    /// It depends on the rating and the shift, but on no annotation.
    pub value: Outcome,
    pub corrected: Outcome,
}

/// What the records do to the rows of one variable in `range_ms`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Adjustments<'a> {
    /// No record starts or ends inside it.
    pub range_ms: Range<u64>,
    pub is_excluded: bool,
    /// The rating of a derived variable, and the id of its record.
    pub rating: Option<(Hash, &'a Rating)>,
    pub shift: Option<Decimal>,
    /// Whether `shift` is in another unit than the stage.
    pub is_shift_unusable: bool,
    /// The offsets of a derived variable's stage.
    pub stage_offsets: Vec<Decimal>,
    /// The offsets of the variable itself.
    pub offsets: Vec<Decimal>,
    /// Distinct, in stored order.
    pub flags: Vec<&'a str>,
}

impl Adjustments<'_> {
    /// Returns whether `other` gives each reading the same corrected value, whichever records it is from.
    pub fn has_same_effect(&self, other: &Self) -> bool {
        let are_equal = |left: &[Decimal], right: &[Decimal]| {
            let [left, right] = [left, right].map(|numbers| {
                let mut numbers = Vec::from_iter(numbers.iter().filter(|it| it.mantissa != 0));
                numbers.sort_by(|left, right| left.compare(**right));
                numbers
            });
            left.len() == right.len()
                && (left.iter().zip(right)).all(|(left, right)| left.compare(*right).is_eq())
        };
        self.is_excluded == other.is_excluded
            && (self.is_excluded
                || self.rating.map(|(_, rating)| rating) == other.rating.map(|(_, rating)| rating)
                    && are_equal(self.shift.as_slice(), other.shift.as_slice())
                    && are_equal(&self.stage_offsets, &other.stage_offsets)
                    && are_equal(&self.offsets, &other.offsets))
    }

    /// Appends the `qualifier` of a row with `evaluation` to the empty `text`.
    pub fn write_qualifier(&self, evaluation: Evaluation, text: &mut String) {
        let has_outcome = |outcome| evaluation.value == outcome || evaluation.corrected == outcome;
        let conditions = [
            self.is_excluded,
            !(self.offsets.is_empty() && self.stage_offsets.is_empty()),
            self.shift.is_some(),
            has_outcome(Outcome::OutsideRating),
            has_outcome(Outcome::Overflow),
        ];
        let words = (QUALIFIER_WORDS.iter().zip(conditions))
            .filter_map(|(word, is_included)| is_included.then_some(word));
        for (index, word) in words.chain(&self.flags).enumerate() {
            if index > 0 {
                text.push(QUALIFIER_SEPARATOR);
            }
            text.push_str(word);
        }
    }
}

/// Evaluates the rows of one [`crate::ChannelSpan`]. Timestamps can come in any order. Each one
/// outside the previous [`Adjustments::range_ms`] costs a pass over the variable's records.
pub struct ChannelEvaluator<'a> {
    /// Those of the variable and of its stage, in stored order.
    entries: Vec<EffectiveEntry<'a>>,
    /// The shifts and offsets in another unit than their variable's. Such an offset excludes its rows, and
    /// such a shift leaves no stage inside the rating.
    other_unit_ids: HashSet<Hash>,
    stage: Option<&'a Variable>,
    /// See [`crate::SensorSeries::with_version_4_rules`].
    resumes_superseded: bool,
    adjustments: Adjustments<'a>,
    stage_offset: Option<ExactSum>,
    offset: Option<ExactSum>,
    function: Option<RatingFunction<'a>>,
    /// The results of `function`, by stage.
    discharges: HashMap<Decimal, Option<Decimal>>,
}

impl<'a> ChannelEvaluator<'a> {
    /// Selects from `entries` those that concern `variable`, in `unit`, at `site`. `stage` is the measured
    /// variable that it is derived from. `get_unit` returns the unit that a record states.
    pub(crate) fn new(
        entries: &[EffectiveEntry<'a>],
        (site, variable, unit): (&str, &str, &str),
        stage: Option<&'a Variable>,
        get_unit: impl Fn(&Hash) -> Option<&'a str>,
        resumes_superseded: bool,
    ) -> Self {
        let is_relevant = |EffectiveEntry { entry, .. }: &&EffectiveEntry<'a>| {
            let is_of_stage = stage.is_some_and(|stage| stage.name == entry.variable);
            entry.site == site
                && match &entry.effect {
                    SeriesEffect::Rating(rating) => is_of_stage && rating.variable == variable,
                    SeriesEffect::Shift(_) => is_of_stage,
                    SeriesEffect::Flag(_) | SeriesEffect::Exclude | SeriesEffect::Offset(_) => {
                        is_of_stage || entry.variable == variable
                    }
                    _ => false,
                }
        };
        let entries = Vec::from_iter(entries.iter().filter(is_relevant).copied());
        let has_other_unit = |item: &&EffectiveEntry<'a>| {
            let subject = stage.filter(|stage| stage.name == item.entry.variable);
            matches!(
                item.entry.effect,
                SeriesEffect::Shift(_) | SeriesEffect::Offset(_)
            ) && get_unit(&item.id)
                .is_some_and(|own| !are_units_equal(own, subject.map_or(unit, |stage| &stage.unit)))
        };
        Self {
            other_unit_ids: entries
                .iter()
                .filter(has_other_unit)
                .map(|item| item.id)
                .collect(),
            entries,
            stage,
            resumes_superseded,
            adjustments: Adjustments::default(),
            stage_offset: None,
            offset: None,
            function: None,
            discharges: HashMap::new(),
        }
    }

    /// Evaluates the row of a reading whose payload has `raw` in the span's channel.
    #[inline]
    pub fn evaluate(&mut self, timestamp_ms: u64, raw: Option<Decimal>) -> Evaluation {
        let is_excluded = self.get_adjustments(timestamp_ms).is_excluded;
        let raw = raw.map_or(Outcome::Missing, Outcome::Number);
        let value = self.apply_rating(raw);
        let corrected = match &self.stage_offset {
            _ if is_excluded => Outcome::Excluded,
            None => value,
            Some(offset) => self.apply_rating(raw.add_offset(Some(offset))),
        };
        Evaluation {
            value,
            corrected: corrected.add_offset(self.offset.as_ref()),
        }
    }

    #[inline]
    pub fn get_adjustments(&mut self, timestamp_ms: u64) -> &Adjustments<'a> {
        if !self.adjustments.range_ms.contains(&timestamp_ms) {
            self.select_adjustments(timestamp_ms);
        }
        &self.adjustments
    }

    /// Returns the side of `raw`, whose corrected value the last [`Self::evaluate`] found outside the
    /// rating. `None` if the stage's unit cannot be converted to the rating's.
    pub fn find_rating_side(&self, raw: Decimal) -> Option<RatingSide> {
        let stage = Outcome::Number(raw).add_offset(self.stage_offset.as_ref());
        Some(self.function.as_ref()?.find_side(stage.to_decimal()?))
    }

    /// Returns the timestamps whose rows are excluded, also outside the span. The ranges ascend, and
    /// do not adjoin.
    pub fn list_excluded_ranges(&self) -> Vec<Range<u64>> {
        let exclusions = self.entries.iter().filter(|item| self.is_exclusion(item));
        merge_ranges(exclusions.map(EffectiveEntry::get_range_ms))
    }

    fn is_exclusion(&self, item: &EffectiveEntry<'_>) -> bool {
        match item.entry.effect {
            SeriesEffect::Offset(_) => self.other_unit_ids.contains(&item.id),
            _ => item.entry.effect == SeriesEffect::Exclude,
        }
    }

    fn apply_rating(&mut self, raw: Outcome) -> Outcome {
        let (Outcome::Number(stage), Some(_)) = (raw, self.stage) else {
            return raw;
        };
        let Some(function) = &mut self.function else {
            return Outcome::OutsideRating;
        };
        if self.discharges.len() == MAX_CACHED_STAGES {
            self.discharges.clear();
        }
        (self.discharges.entry(stage))
            .or_insert_with(|| function.compute_discharge(stage))
            .map_or(Outcome::OutsideRating, Outcome::Number)
    }

    fn select_adjustments(&mut self, timestamp_ms: u64) {
        let adjustments = self.compute_adjustments(timestamp_ms);
        let get_key = |adjustments: &Adjustments<'a>| {
            let rating = adjustments
                .rating
                .map(|(_, rating)| std::ptr::from_ref(rating));
            (rating, adjustments.shift, adjustments.is_shift_unusable)
        };
        if get_key(&adjustments) != get_key(&self.adjustments) {
            self.discharges.clear();
            self.function = (adjustments.rating.zip(self.stage))
                .filter(|_| !adjustments.is_shift_unusable)
                .and_then(|((_, rating), stage)| {
                    RatingFunction::new(rating, adjustments.shift, &stage.unit)
                });
        }
        self.stage_offset = ExactSum::new(&adjustments.stage_offsets);
        self.offset = ExactSum::new(&adjustments.offsets);
        self.adjustments = adjustments;
    }

    fn compute_adjustments(&self, timestamp_ms: u64) -> Adjustments<'a> {
        let mut adjustments = Adjustments::default();
        let (mut start_ms, mut end_ms) = (0, u64::MAX);
        // `None` is before every time, and a later entry wins a tie.
        let (mut rating_from_ms, mut shift_from_ms) = (None, None);
        let mut seen_flags = std::collections::BTreeSet::new();
        for item in &self.entries {
            let (entry, range_ms) = (item.entry, item.get_range_ms());
            for boundary_ms in [range_ms.start, range_ms.end] {
                match boundary_ms <= timestamp_ms {
                    true => start_ms = start_ms.max(boundary_ms),
                    false => end_ms = end_ms.min(boundary_ms),
                }
            }
            let has_ended = range_ms.end <= timestamp_ms;
            if timestamp_ms < range_ms.start || (has_ended && self.resumes_superseded) {
                continue;
            }
            let from_ms = Some(entry.from_ms);
            match &entry.effect {
                SeriesEffect::Rating(rating) if from_ms >= rating_from_ms => {
                    rating_from_ms = from_ms;
                    adjustments.rating = (!has_ended).then_some((item.id, rating));
                }
                SeriesEffect::Shift(shift) if from_ms >= shift_from_ms => {
                    (shift_from_ms, adjustments.shift) = (from_ms, (!has_ended).then_some(*shift));
                    adjustments.is_shift_unusable = self.other_unit_ids.contains(&item.id);
                }
                _ if has_ended => {}
                SeriesEffect::Flag(text) if seen_flags.insert(text) => adjustments.flags.push(text),
                _ if self.is_exclusion(item) => adjustments.is_excluded = true,
                SeriesEffect::Offset(offset) => {
                    match self.stage.is_some_and(|stage| stage.name == entry.variable) {
                        true => adjustments.stage_offsets.push(*offset),
                        false => adjustments.offsets.push(*offset),
                    }
                }
                _ => {}
            }
        }
        adjustments
            .shift
            .take_if(|_| shift_from_ms < rating_from_ms);
        adjustments.is_shift_unusable &= adjustments.shift.is_some();
        adjustments.range_ms = start_ms..end_ms;
        adjustments
    }
}

/// A sum of decimals, with the greatest of their scales.
struct ExactSum {
    mantissa: BigInt,
    scale: u8,
}

impl ExactSum {
    /// Returns `None` if there are no `terms`.
    fn new(terms: &[Decimal]) -> Option<Self> {
        let scale = terms.iter().map(|term| term.scale).max()?;
        let mantissas = (terms.iter())
            .map(|term| BigInt::from(10).pow((scale - term.scale).into()) * term.mantissa);
        Some(Self {
            mantissa: mantissas.sum(),
            scale,
        })
    }

    /// Returns the sum with `number`, without the decimal places that do not fit.
    fn add_to(&self, number: Decimal) -> Option<Decimal> {
        let mut scale = self.scale.max(number.scale);
        let rescale = |mantissa: i64, from_scale: u8| {
            mantissa.checked_mul(10i64.checked_pow((scale - from_scale).into())?)
        };
        let add_without_allocation = || {
            let offset = rescale(i64::try_from(&self.mantissa).ok()?, self.scale)?;
            offset.checked_add(rescale(number.mantissa, number.scale)?)
        };
        if let Some(mantissa) = add_without_allocation() {
            return Some(Decimal::new(mantissa, scale));
        }
        let ten = BigInt::from(10);
        let mut sum = ten.pow((scale - self.scale).into()) * &self.mantissa
            + ten.pow((scale - number.scale).into()) * number.mantissa;
        loop {
            if let Ok(mantissa) = i64::try_from(&sum) {
                return Some(Decimal::new(mantissa, scale));
            }
            scale = scale.checked_sub(1)?;
            sum = sum.div_floor(&ten);
        }
    }
}
