//! How a corrected rule or newer records change an exhibit's totals and labels.

use std::fmt;

use anyhow::Result;
use pastnet_evidence::{FieldValue, Registry, SensorChange};
use pastnet_rows::format_timestamp;
use serde::Serialize;

use crate::page_check::CheckedPage;
use crate::totals::{SiteIntegrator, SiteTotals, Total, TotalsRequest, is_totals_attribute};
use crate::{ChangeCause, SensorFindings};

/// A site whose total or coverage in some period is no longer the exhibit's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TotalChange {
    pub cause: ChangeCause,
    pub site: String,
    /// The total and coverage of the whole range, or why there is none.
    pub previous: String,
    pub current: String,
}

impl fmt::Display for TotalChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            cause,
            site,
            previous,
            current,
        } = self;
        write!(
            formatter,
            "under {cause}, the total of site {site:?} changes "
        )?;
        match previous == current {
            true => write!(formatter, "in some periods, and stays {current} in all"),
            false => write!(formatter, "from {previous} to {current}"),
        }
    }
}

/// Computes one site's totals again under the present rules, once for each cause.
pub(crate) struct TotalsRecalculation<'a>(Vec<(ChangeCause, Result<SiteIntegrator<'a>>)>);

impl<'a> TotalsRecalculation<'a> {
    /// `registries` ascend by cause, and each includes the earlier ones.
    pub fn new(
        registries: &[(ChangeCause, &'a Registry)],
        site: &str,
        request: &TotalsRequest,
    ) -> Self {
        let integrators = (registries.iter())
            .map(|(cause, registry)| (*cause, SiteIntegrator::new(registry, site, request)));
        Self(integrators.collect())
    }

    pub fn add_page(&mut self, page: &CheckedPage) {
        for (cause, result) in &mut self.0 {
            let reevaluation = (page.reevaluations.iter()).rfind(|(other, _)| other <= cause);
            let readings = reevaluation.map_or(&page.readings, |(_, readings)| readings);
            if let Ok(integrator) = result
                && let Err(error) = integrator.add_page(page.range, page.as_of_ms, readings)
            {
                *result = Err(error);
            }
        }
    }

    /// Compares each result with the one before it, and the first with `stated`.
    pub fn list_changes(self, stated: &SiteTotals) -> Vec<TotalChange> {
        // Version 2 prints 0 for a period without coverage, which is no change of substance.
        let list_figures = |totals: &SiteTotals| {
            let covered = totals
                .periods
                .iter()
                .filter(|period| period.covered_ms + period.partial_ms > 0);
            Vec::from_iter(covered.map(
                |Total {
                     from_ms,
                     total,
                     total_without_annotations,
                     covered_ms,
                     ..
                 }| {
                    (
                        *from_ms,
                        total.clone(),
                        total_without_annotations.clone(),
                        *covered_ms,
                    )
                },
            ))
        };
        let (mut changes, mut previous) =
            (Vec::new(), (Some(list_figures(stated)), stated.to_string()));
        for (cause, integrator) in self.0 {
            let current = match integrator.and_then(SiteIntegrator::finish) {
                Ok(totals) => (Some(list_figures(&totals)), totals.to_string()),
                Err(error) => (None, format!("none ({error:#})")),
            };
            changes.extend((current.0 != previous.0).then(|| TotalChange {
                cause,
                site: stated.site.clone(),
                previous: previous.1,
                current: current.1.clone(),
            }));
            previous = current;
        }
        changes
    }
}

/// An amendment of a field on which the labels of rows, and totals, depend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LabelChange {
    pub sensor: String,
    pub record_id: String,
    pub field: String,
    pub old_value: String,
    pub new_value: String,
    /// The first timestamp that `new_value` describes.
    pub from_ms: u64,
    /// Whether only the newer records have it, so that the exhibit does not apply it.
    pub is_newer: bool,
}

impl fmt::Display for LabelChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "amendment {:.12} changes the {} of sensor {:?} from {:?} to {:?} for ",
            self.record_id,
            self.field.escape_debug(),
            self.sensor,
            self.old_value,
            self.new_value
        )?;
        match self.from_ms {
            0 => formatter.write_str("all readings"),
            from_ms => write!(formatter, "readings from {}", format_timestamp(from_ms)),
        }
    }
}

/// Lists the amendments in `newer` that apply before the exhibit of `sensor` ends. `registry` is the
/// exhibit's own.
pub(crate) fn list_label_changes(
    sensor: &SensorFindings,
    registry: &Registry,
    newer: &Registry,
) -> Vec<LabelChange> {
    let is_relevant = |change: &&SensorChange| {
        change.from_ms < sensor.complete_until_ms
            && match &change.new_value {
                FieldValue::Coordinates(_) => false,
                FieldValue::Attribute(name, _) => is_totals_attribute(name),
                _ => true,
            }
    };
    let describe_change = |change: &SensorChange| LabelChange {
        sensor: sensor.sensor.clone(),
        record_id: hex::encode(change.record.id()),
        field: change.new_value.format_field(),
        old_value: change.old_value.format_value(),
        new_value: change.new_value.format_value(),
        from_ms: change.from_ms,
        is_newer: (registry.list_sensor_changes(sensor.id).iter())
            .all(|own| (own.record.id(), own.from_ms) != (change.record.id(), change.from_ms)),
    };
    let changes = newer.list_sensor_changes(sensor.id).iter();
    changes.filter(is_relevant).map(describe_change).collect()
}
