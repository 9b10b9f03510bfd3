//! The totals under a rating that the recipient of an exhibit supplies.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use pastnet_evidence::{Curve, Rating, Registry, SeriesEffect, SeriesEntry};
use pastnet_protocol::Decimal;
use pastnet_rows::{EffectiveEntry, SensorSeries, intersect_ranges, normalize_rate_unit};
use pastnet_table::logger::DecimalSeparator;
use pastnet_table::{Interpolation, RatingOptions, read_rating};
use serde::Serialize;

use crate::Unreadable;
use crate::page_check::CheckedPage;
use crate::totals::{SiteIntegrator, SiteTotals, TotalsRequest};

#[derive(clap::Args)]
pub(crate) struct RatingArguments {
    /// Also compute the totals of each --site, or of every rated site, with this rating instead of
    /// the exhibit's ratings and shifts: a USGS file, or a table with the columns stage and discharge
    #[arg(long, value_name = "FILE")]
    rating: Option<PathBuf>,
    /// Its unit of discharge, unless the file states it [default: that of the site's rating]
    #[arg(long, value_name = "UNIT", requires = "rating")]
    unit: Option<String>,
    /// Its unit of stage, unless the file states it [default: that of the site's rating]
    #[arg(long, value_name = "UNIT", requires = "rating")]
    stage_unit: Option<String>,
    /// Between the points of its table: linear (the default) or logarithmic
    #[arg(long, value_name = "KIND", requires = "rating")]
    interpolation: Option<Interpolation>,
    /// Its stage of zero flow, for a logarithmic table [default: 0]
    #[arg(
        long,
        value_name = "NUMBER",
        requires = "rating",
        allow_hyphen_values = true
    )]
    offset: Option<Decimal>,
    /// Its numbers have a decimal comma
    #[arg(long, requires = "rating")]
    decimal_comma: bool,
}

impl RatingArguments {
    /// Returns the rating for [`crate::VerifyOptions::other_rating`].
    pub fn read_rating(self) -> Result<Option<Rating>, Unreadable> {
        let Some(path) = self.rating else {
            return Ok(None);
        };
        let mut options = RatingOptions {
            unit: self.unit,
            is_unit_optional: true,
            stage_unit: self.stage_unit,
            interpolation: self.interpolation,
            offset: self.offset,
            ..RatingOptions::default()
        };
        if self.decimal_comma {
            options.decimal_separator = DecimalSeparator::Comma;
        }
        let rating = read_rating(&path, &options);
        (rating.map(Some)).map_err(|error| Unreadable::new(&path, error))
    }
}

/// A site's totals under the recipient's rating.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OtherRatingTotals {
    pub site: String,
    /// The rating's kind and units, as it was applied.
    pub description: String,
    /// The totals, or why there are none.
    pub totals: Result<SiteTotals, String>,
}

impl fmt::Display for OtherRatingTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.totals {
            Ok(totals) => write!(formatter, "{totals}"),
            Err(error) => write!(formatter, "none ({error})"),
        }?;
        write!(formatter, "; {}", self.description)
    }
}

/// Returns the entries of `site` that apply in the range of `request`.
fn list_entries<'a>(
    registry: &'a Registry,
    site: &str,
    request: &TotalsRequest,
) -> Vec<&'a SeriesEntry> {
    let devices = registry.list_site_devices(site).into_iter();
    (devices.flat_map(|sensor| SensorSeries::new(registry, sensor).entries().to_vec()))
        .filter(|item| !intersect_ranges(&item.get_range_ms(), &request.get_range_ms()).is_empty())
        .map(|item| item.entry)
        .filter(|entry| entry.site == site)
        .collect()
}

/// Iterates over the ratings among `entries` that derive `variable`.
fn list_ratings<'a>(
    entries: &[&'a SeriesEntry],
    variable: &str,
) -> impl Iterator<Item = (&'a SeriesEntry, &'a Rating)> {
    entries.iter().filter_map(move |entry| match &entry.effect {
        SeriesEffect::Rating(rating) if rating.variable == variable => Some((*entry, rating)),
        _ => None,
    })
}

/// Fails if `other` would leave out a stage that the site rates, or give an offset another unit.
fn check_entry(registry: &Registry, other: &SeriesEntry, request: &TotalsRequest) -> Result<()> {
    let variable = &request.variable;
    let entries = list_entries(registry, &other.site, request);
    let has_offset = (entries.iter()).any(|entry| {
        entry.variable == *variable && matches!(entry.effect, SeriesEffect::Offset(_))
    });
    for (entry, own) in list_ratings(&entries, variable) {
        ensure!(
            entry.variable == other.variable,
            "the site derives {variable:?} from both {:?} and {:?}, and --rating replaces only one; \
             ask for an exhibit of a period with one",
            other.variable,
            entry.variable
        );
        let has_own_unit = |(_, rating): (_, &Rating)| {
            normalize_rate_unit(&rating.unit) == normalize_rate_unit(&own.unit)
        };
        ensure!(
            !has_offset || list_ratings(&[other], variable).all(has_own_unit),
            "{variable:?} has an offset in {:?}; convert the table of --rating to that unit",
            own.unit
        );
    }
    Ok(())
}

/// Returns an entry that applies `rating` at all times to the stage of the latest rating that derives
/// the variable of `request` at `site` in its range, if there is one. That also supplies the units that `rating` leaves empty.
pub(crate) fn create_entry(
    registry: &Registry,
    site: &str,
    request: &TotalsRequest,
    rating: &Rating,
) -> Option<SeriesEntry> {
    let variable = request.variable.as_str();
    let entries = list_entries(registry, site, request);
    let (entry, own) = list_ratings(&entries, variable).max_by_key(|(entry, _)| entry.from_ms)?;
    let select_unit =
        |given: &String, own: &String| if given.is_empty() { own } else { given }.clone();
    let effect = SeriesEffect::Rating(Rating {
        variable: variable.to_owned(),
        unit: select_unit(&rating.unit, &own.unit),
        stage_unit: select_unit(&rating.stage_unit, &own.stage_unit),
        ..rating.clone()
    });
    Some(SeriesEntry {
        from_ms: 0,
        to_ms: None,
        effect,
        ..entry.clone()
    })
}

/// Integrates one site under an entry from [`create_entry`].
pub(crate) struct OtherRatingIntegrator<'a> {
    entry: &'a SeriesEntry,
    integrator: Result<SiteIntegrator<'a>>,
}

impl<'a> OtherRatingIntegrator<'a> {
    pub fn new(registry: &'a Registry, entry: &'a SeriesEntry, request: &TotalsRequest) -> Self {
        let get_series = |sensor| {
            let mut entries = SensorSeries::new(registry, sensor).entries().to_vec();
            entries.retain(|item| {
                !matches!(
                    item.entry.effect,
                    SeriesEffect::Rating(_) | SeriesEffect::Shift(_)
                )
            });
            entries.push(EffectiveEntry {
                id: Default::default(),
                entry,
            });
            SensorSeries::with_entries(registry, sensor, entries)
        };
        let integrator = check_entry(registry, entry, request).and_then(|()| {
            SiteIntegrator::with_series(registry, &entry.site, request, &get_series)
        });
        Self { entry, integrator }
    }

    pub fn add_page(&mut self, page: &CheckedPage) {
        if let Ok(integrator) = &mut self.integrator
            && let Err(error) = integrator.add_page(page.range, page.as_of_ms, &page.readings)
        {
            self.integrator = Err(error);
        }
    }

    pub fn finish(self) -> OtherRatingTotals {
        let mut description = String::new();
        if let SeriesEffect::Rating(Rating {
            unit,
            stage_unit,
            curve,
            ..
        }) = &self.entry.effect
        {
            let kind = match curve {
                Curve::Linear { .. } => "linear",
                Curve::Logarithmic { .. } => "logarithmic",
                Curve::Power { .. } => "a formula",
            };
            description = format!(
                "{kind}, from {:?} in {stage_unit:?} to {unit:?}",
                self.entry.variable
            );
        }
        OtherRatingTotals {
            site: self.entry.site.clone(),
            description,
            totals: (self.integrator.and_then(SiteIntegrator::finish))
                .map_err(|error| format!("{error:#}")),
        }
    }
}
