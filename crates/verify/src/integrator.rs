//! Selects the definition of totals by the version of an exhibit.

use anyhow::Result;
use pastnet_evidence::Registry;
use pastnet_evidence::read::SensorRange;
use pastnet_totals::{Rules, SiteIntegrator, SiteTotals, TotalsRequest};

use crate::Header;
use crate::legacy::totals::{self as legacy, CounterExplanation, TotalsRules};
use crate::page_check::CheckedPage;

/// The columns of `totals.csv` in version 6.
const VERSION_6_COLUMN_COUNT: usize = 20;

/// Returns the rules under which [`SiteIntegrator`] computes a volume for an exhibit of `version`.
pub(crate) fn get_rules(version: u32) -> Rules {
    match version {
        ..=6 => Rules::Version6,
        _ => Rules::Current,
    }
}

/// Computes the totals that an exhibit states for one site. The methods are those of [`SiteIntegrator`].
pub(crate) enum Integrator<'a> {
    Current(Box<SiteIntegrator<'a>>),
    Legacy(Box<legacy::SiteIntegrator<'a>>),
}

impl<'a> Integrator<'a> {
    pub fn new(
        registry: &'a Registry,
        site: &str,
        request: &TotalsRequest,
        exhibit_version: u32,
    ) -> Result<Self> {
        Ok(match TotalsRules::from_exhibit_version(exhibit_version) {
            None => {
                let rules = get_rules(exhibit_version);
                Self::Current(SiteIntegrator::with_rules(registry, site, request, rules)?.into())
            }
            Some(rules) => {
                Self::Legacy(legacy::SiteIntegrator::new(registry, site, request, rules)?.into())
            }
        })
    }

    pub fn list_needed_ranges(&self) -> Vec<SensorRange> {
        match self {
            Self::Current(integrator) => integrator.list_needed_ranges(),
            Self::Legacy(integrator) => integrator.list_needed_ranges(),
        }
    }

    pub fn list_ranges(&self) -> Vec<SensorRange> {
        match self {
            Self::Current(integrator) => integrator.list_ranges(),
            Self::Legacy(integrator) => integrator.list_ranges(),
        }
    }

    pub fn add_page(&mut self, page: &CheckedPage) -> Result<()> {
        match self {
            Self::Current(integrator) => {
                integrator.add_page(page.range, page.as_of_ms, &page.readings)
            }
            Self::Legacy(integrator) => {
                integrator.add_page(page.range, page.as_of_ms, &page.readings)
            }
        }
    }

    pub fn check_adjustments(&mut self, registry: &Registry) -> Result<()> {
        match self {
            Self::Current(integrator) => integrator.check_adjustments(registry),
            Self::Legacy(integrator) => integrator.check_adjustments(registry),
        }
    }

    /// Also returns what only the templates of earlier versions print.
    pub fn finish(self) -> Result<(SiteTotals, Option<CounterExplanation>)> {
        match self {
            Self::Current(integrator) => Ok((integrator.finish()?, None)),
            Self::Legacy(integrator) => {
                (integrator.finish()).map(|(totals, explanation)| (totals, Some(explanation)))
            }
        }
    }
}

/// Returns the content of `totals.csv` in the exhibit with `header`.
pub(crate) fn format_totals_file(sites: &[SiteTotals], header: &Header) -> String {
    match TotalsRules::from_exhibit_version(header.version) {
        None if header.version == 6 => {
            pastnet_totals::format_csv_columns(sites, &header.time_zone, VERSION_6_COLUMN_COUNT)
        }
        None => pastnet_totals::format_csv(sites, &header.time_zone),
        Some(rules) => {
            pastnet_totals::format_csv_columns(sites, &header.time_zone, rules.count_columns())
        }
    }
}
