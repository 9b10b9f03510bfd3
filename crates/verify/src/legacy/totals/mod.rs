//! The totals of exhibit versions 2 to 5.

mod counter;
mod device;
mod dropouts;
mod ledger;
mod levels;
mod plausibility;
mod site;
mod sums;
mod track;

use serde::Serialize;

use self::ledger::{CounterStep, Ledger};
pub(crate) use self::site::SiteIntegrator;

/// The definition of totals that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TotalsRules {
    /// A site is one meter, and only time and the next reading end a hold.
    Version2,
    /// Meters and ends of service, without series records and counters.
    Version3,
    /// Every rise of a counter counts, and a superseded rating or shift can apply again.
    Version4,
    /// A classifier judges each step of a counter by the readings around it.
    Version5,
}

impl TotalsRules {
    /// Returns `None` if exhibits of `version` use the present rules.
    pub fn from_exhibit_version(version: u32) -> Option<Self> {
        match version {
            ..3 => Some(Self::Version2),
            3 => Some(Self::Version3),
            4 => Some(Self::Version4),
            5 => Some(Self::Version5),
            _ => None,
        }
    }

    /// Returns how many of the present columns `totals.csv` has.
    pub fn count_columns(self) -> usize {
        match self {
            Self::Version2 => 11,
            Self::Version3 => 12,
            Self::Version4 | Self::Version5 => 16,
        }
    }
}

/// What the report templates of versions 4 and 5 print about a counter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct CounterExplanation {
    /// The first positive increase and the steps of other kinds, at most 1,000, by time.
    counter_steps: Vec<CounterStep>,
    /// Both have no rows for a rate. The second is `None` if that total is refused or cannot differ.
    ledger: Ledger,
    unannotated_ledger: Option<Ledger>,
}
