//! How a corrected rule or newer records change an exhibit's totals and labels.

use std::borrow::Cow;
use std::fmt;

use anyhow::Result;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{FieldValue, Registry, SensorChange};
use pastnet_rows::format_timestamp;
use serde::Serialize;

use crate::page_check::CheckedPage;
use crate::totals::{
    SiteIntegrator, SiteTotals, Total, TotalKind, TotalsRequest, is_totals_attribute,
};
use crate::{ChangeCause, Findings, SensorFindings};

/// A site whose total or coverage in some period is no longer the exhibit's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TotalChange {
    pub cause: ChangeCause,
    pub site: String,
    /// The total and coverage of the whole range, or why there is none.
    pub previous: String,
    /// `None` if the exhibit lacks the margin on which the present rules decide a counter's total.
    pub current: Option<String>,
}

impl fmt::Display for TotalChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            cause,
            site,
            previous,
            current,
        } = self;
        let Some(current) = current else {
            return write!(
                formatter,
                "under {cause}, the total of site {site:?}, {previous}, cannot be confirmed without \
                 the readings of four days around the period; use a new exhibit"
            );
        };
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

    /// Compares each result with the one before it, and the first with `stated`, which is of an exhibit
    /// of `version`. `has_evidence` returns whether the exhibit has all readings of a range.
    pub fn add_changes(
        self,
        (stated, version): (&SiteTotals, u32),
        has_evidence: impl Fn(SensorRange) -> bool,
        findings: &mut Findings,
    ) {
        let (changes, mut previous) = (&mut findings.total_changes, Ok(Cow::Borrowed(stated)));
        // It stays set, because newer records add no readings to the exhibit.
        let mut lacks_margin = false;
        let mut has_unannotated_change = false;
        for (cause, integrator) in self.0 {
            // An earlier version has a shorter margin. Its annotations may correct the very glitch
            // that changes the total without annotations, and the claimed total then stands.
            let is_counter_rule =
                cause == ChangeCause::CorrectedRule && stated.kind == TotalKind::Counter;
            lacks_margin |= is_counter_rule
                && version < 6
                && (integrator.as_ref())
                    .is_ok_and(|it| !it.list_ranges().into_iter().all(&has_evidence));
            let current = (integrator.and_then(SiteIntegrator::finish)).map(Cow::Owned);
            let [previous_text, text] = [&previous, &current].map(|result| match result {
                Ok(totals) => totals.to_string(),
                Err(error) => format!("none ({error:#})"),
            });
            let is_changed = match (&previous, &current) {
                (Ok(previous), Ok(current)) if is_counter_rule => {
                    let mut periods = previous.periods.iter().zip(&current.periods);
                    let is_confirmed = if version < 6 {
                        is_within_bounds
                    } else {
                        has_same_bounds
                    };
                    let is_allowed = periods.clone().all(|(old, new)| is_confirmed(old, new));
                    (findings.provisional_sites).extend(
                        (version == 6 && current.whole.is_provisional).then(|| stated.site.clone()),
                    );
                    (findings.possible_restart_sites)
                        .extend((current.whole.can_hide_restart).then(|| stated.site.clone()));
                    has_unannotated_change |= is_allowed
                        && periods.any(|(old, new)| {
                            parse_volume(&old.total_without_annotations)
                                != parse_volume(&new.total_without_annotations)
                        });
                    !is_allowed
                }
                (Ok(previous), Ok(current)) => {
                    list_figures(previous, cause) != list_figures(current, cause)
                }
                _ => previous.is_ok() != current.is_ok(),
            };
            changes.extend(is_changed.then(|| TotalChange {
                cause,
                site: stated.site.clone(),
                previous: match lacks_margin {
                    true => stated.to_string(),
                    false => previous_text,
                },
                current: (!lacks_margin).then_some(text),
            }));
            previous = current;
        }
        (findings.unannotated_change_sites)
            .extend(has_unannotated_change.then(|| stated.site.clone()));
    }
}

/// The start of a period, some of its volumes, and its covered time.
type Figures<'a> = (u64, [Option<&'a str>; 4], u64);

/// Returns the figures of each period that has a value. Version 2 prints 0 for the others, which is
/// no change of substance. Nor is it that a rate's upper bound of version 6 leaves out the gaps, as its report says.
fn list_figures(totals: &SiteTotals, cause: ChangeCause) -> Vec<Figures<'_>> {
    let periods = (totals.periods.iter()).filter(|it| {
        it.covered_ms + it.partial_ms > 0
            || it.exception_count > 0
            || it.estimated.is_some()
            || (totals.kind == TotalKind::Counter && it.total_without_annotations.is_some())
    });
    Vec::from_iter(periods.map(|it| {
        let volumes = [
            &it.total,
            &it.total_without_annotations,
            if cause == ChangeCause::CorrectedRule {
                &None
            } else {
                &it.total_max
            },
            &it.estimated,
        ];
        (it.from_ms, volumes.map(Option::as_deref), it.covered_ms)
    }))
}

/// An absent volume is 0.
fn parse_volume(volume: &Option<String>) -> f64 {
    volume
        .as_ref()
        .and_then(|text| text.parse().ok())
        .unwrap_or(0.0)
}

/// Returns whether the `new` total of a counter allows the `old` one. A greater volume needs an exception
/// other than a cut step, must be within the bounds, and must not claim that the time of an exception is covered.
fn is_within_bounds(old: &Total, new: &Total) -> bool {
    let [volume, minimum, maximum] = [&old.total, &new.total, &new.total_max].map(parse_volume);
    let is_unbounded = new.total.is_some() && new.total_max.is_none();
    volume == minimum
        || (minimum < volume
            && new.count_lasting_exceptions() > 0
            && (is_unbounded || volume <= maximum)
            && old.covered_ms <= new.covered_ms)
}

/// Returns whether the `new` total of a counter confirms the `old` one of version 6, which took the
/// greatest volume of an estimated exception for 0.
fn has_same_bounds(old: &Total, new: &Total) -> bool {
    old.total == new.total
        && old.exception_count >= new.exception_count
        && (old.estimated.is_none() || old.total_max == new.total_max)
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

/// Describes each correction that `registry` omits, with what it would change for `sensors`.
pub(crate) fn describe_omitted_corrections(
    registry: &Registry,
    sensors: &[SensorFindings],
) -> Vec<String> {
    if registry.get_omitted_corrections().is_empty() {
        return Vec::new();
    }
    let mut corrected = registry.clone();
    corrected.set_omitted_corrections(Default::default());
    let changes = Vec::from_iter(
        (sensors.iter()).flat_map(|it| list_label_changes(it, registry, &corrected)),
    );
    Vec::from_iter(
        registry
            .get_omitted_corrections()
            .iter()
            .map(hex::encode)
            .flat_map(|id| {
                let own = changes.iter().filter(|change| change.record_id == id);
                let texts = Vec::from_iter(own.map(ToString::to_string));
                match texts.is_empty() {
                    true => vec![format!("amendment {id:.12}")],
                    false => texts,
                }
            }),
    )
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
