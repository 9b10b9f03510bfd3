//! Ratings, shifts and annotations of a site's series. They affect no raw value and no verdict.

use std::cmp::Ordering;

use pastnet_protocol::{Decimal, SensorId};
use serde::{Deserialize, Serialize};

use super::CounterEffect;
use crate::Hash;

/// The most points of a rating: 0.01 ft steps over 200 ft.
pub const MAX_RATING_POINTS: usize = 20_000;
/// The words of a qualifier that are not flags, in their order.
pub const QUALIFIER_WORDS: [&str; 5] = [
    "excluded",
    "offset",
    "shifted",
    "outside_rating",
    "overflow",
];
/// Joins the words and flags of a qualifier.
pub const QUALIFIER_SEPARATOR: char = ';';

/// States how the readings of `sensors`, which are of one cell, are to be interpreted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeriesRecord {
    pub sensors: Vec<SensorId>,
    /// `None` if the entry is withheld.
    #[serde(skip)]
    pub entry: Option<SeriesEntry>,
}

/// Applies to the readings that have `site` and `variable` and a timestamp in `from_ms..to_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeriesEntry {
    pub site: String,
    pub variable: String,
    pub from_ms: u64,
    /// `None` for no end.
    pub to_ms: Option<u64>,
    pub effect: SeriesEffect,
    pub reason: String,
}

/// What a [`SeriesEntry`] does to the readings that it applies to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum SeriesEffect {
    Rating(Rating),
    /// Added to the stage before a rating is applied, in the stage variable's unit.
    Shift(Decimal),
    Flag(String),
    Exclude,
    /// Added to the corrected value.
    Offset(Decimal),
    /// A counter's register was exchanged at `from_ms`.
    MeterChange {
        /// The old register's last value.
        last: Option<Decimal>,
        /// The new register's first value.
        first: Option<Decimal>,
    },
    Counter(CounterEffect),
    /// Cancels the series record with this id.
    Withdrawal(#[serde(with = "hex")] Hash),
}

/// Derives `variable`, in `unit`, from a stage in `stage_unit`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rating {
    pub variable: String,
    pub unit: String,
    pub stage_unit: String,
    /// The signer's description of where the curve is from.
    pub source: String,
    pub curve: Curve,
}

/// Discharge as a function of stage. `points` are `(stage, discharge)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Curve {
    Linear {
        points: Vec<(Decimal, Decimal)>,
    },
    Logarithmic {
        points: Vec<(Decimal, Decimal)>,
        /// Each is the stage from which it applies, and the offset.
        offsets: Vec<(Decimal, Decimal)>,
    },
    /// `coefficient * (stage - offset) ^ exponent` up to `max_stage`, and 0 at or below `offset`.
    Power {
        coefficient: Decimal,
        exponent: Decimal,
        offset: Decimal,
        max_stage: Decimal,
    },
}

/// Returns an error if a qualifier with the flag `text` would be ambiguous.
pub fn validate_flag(text: &str) -> Result<(), String> {
    if text.is_empty() || text.contains(QUALIFIER_SEPARATOR) || QUALIFIER_WORDS.contains(&text) {
        return Err(format!(
            "flag is {text:?}; expected a text without {QUALIFIER_SEPARATOR:?} other than {}",
            QUALIFIER_WORDS.join(", ")
        ));
    }
    Ok(())
}

fn require_ascending_stages(name: &str, pairs: &[(Decimal, Decimal)]) -> Result<(), String> {
    let is_unordered = |pair: &&[(Decimal, Decimal)]| pair[0].0.compare(pair[1].0).is_ge();
    match pairs.windows(2).find(is_unordered) {
        Some(pair) => Err(format!(
            "the stages of the {name} must ascend, but {} follows {}",
            pair[1].0, pair[0].0
        )),
        None if pairs.len() > MAX_RATING_POINTS => Err(format!(
            "there are {} {name}; the limit is {MAX_RATING_POINTS}",
            pairs.len()
        )),
        None => Ok(()),
    }
}

fn validate_points(points: &[(Decimal, Decimal)]) -> Result<(), String> {
    if points.len() < 2 {
        return Err(format!(
            "there are {} points; expected 2 or more",
            points.len()
        ));
    }
    match points.iter().find(|(_, discharge)| discharge.mantissa < 0) {
        Some((stage, discharge)) => Err(format!(
            "the discharge at stage {stage} is {discharge}; expected 0 or more"
        )),
        None => require_ascending_stages("points", points),
    }
}

impl Rating {
    /// Returns a message that names the first unusable value.
    pub fn validate(&self) -> Result<(), String> {
        if self.variable.is_empty() {
            return Err("the derived variable has no name".to_owned());
        }
        match &self.curve {
            Curve::Linear { points } => validate_points(points),
            Curve::Logarithmic { points, offsets } => {
                validate_points(points).and(require_ascending_stages("offsets", offsets))
            }
            Curve::Power {
                coefficient,
                exponent,
                offset,
                max_stage,
            } => {
                let is_exponent_valid =
                    exponent.mantissa > 0 && exponent.compare(Decimal::new(10, 0)).is_le();
                if coefficient.mantissa <= 0 {
                    Err(format!("coefficient is {coefficient}; expected above 0"))
                } else if !is_exponent_valid {
                    Err(format!(
                        "exponent is {exponent}; expected above 0 and at most 10"
                    ))
                } else if max_stage.compare(*offset) != Ordering::Greater {
                    Err(format!(
                        "max_stage is {max_stage}; expected above the offset {offset}"
                    ))
                } else {
                    Ok(())
                }
            }
        }
    }
}

impl SeriesEntry {
    pub(super) fn validate(&self) -> Result<(), String> {
        match (&self.effect, self.to_ms) {
            (_, Some(to_ms)) if to_ms <= self.from_ms => Err(format!(
                "to_ms is {to_ms}; expected a time after from_ms {}",
                self.from_ms
            )),
            (SeriesEffect::Rating(rating), _) if rating.variable == self.variable => Err(format!(
                "the rating derives {:?} from itself",
                self.variable
            )),
            (SeriesEffect::Rating(rating), _) => rating.validate(),
            (SeriesEffect::Counter(effect), to_ms) => effect.validate(to_ms.is_some()),
            (SeriesEffect::Flag(text), _) => validate_flag(text),
            _ => Ok(()),
        }
    }
}
