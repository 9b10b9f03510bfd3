//! Collects the signed facts about a device's counter from its series records.

use anyhow::{Context, Result};
use pastnet_evidence::{CounterEffect, Quantity, Registry, SeriesEffect, StoredSeriesRecord};
use pastnet_protocol::SensorId;
use pastnet_rows::{EffectiveEntry, VolumeUnit, parse_rate};

use crate::counter::{CounterFacts, MaxFlow, MeterChange};
use crate::exceptions::Estimate;

/// Returns the entries in force for `variable` at `site` that apply to the counter of `sensor`, in stored order.
/// `predecessors` are the loggers before it, each with whether it read the same register.
pub(super) fn list_counter_entries<'a>(
    registry: &'a Registry,
    (site, variable): (&str, &str),
    sensor: SensorId,
    predecessors: &[(SensorId, bool)],
) -> Vec<EffectiveEntry<'a>> {
    let list_records = |id| {
        (registry.list_series_records(id).into_iter())
            .filter(|it| it.is_in_force() && it.entry.site == site && it.entry.variable == variable)
    };
    let mut records = Vec::from_iter(list_records(sensor));
    for &(id, has_same_register) in predecessors {
        for stored in list_records(id) {
            let is_equal = |other: &StoredSeriesRecord<'_>| {
                (other.entry.from_ms, &other.entry.effect)
                    == (stored.entry.from_ms, &stored.entry.effect)
            };
            let is_inherited = match stored.entry.effect {
                SeriesEffect::MeterChange { .. } => !records.iter().any(is_equal),
                SeriesEffect::Counter(_) => {
                    has_same_register
                        && records
                            .iter()
                            .all(|it| it.record.id() != stored.record.id())
                }
                _ => false,
            };
            records.extend(is_inherited.then_some(stored));
        }
    }
    records.sort_by_key(|it| (it.stored_ms, it.record.get_issued_at_ms(), it.record.id()));
    Vec::from_iter(records.iter().map(|stored| EffectiveEntry {
        id: stored.record.id(),
        entry: stored.entry,
    }))
}

/// Adds `entries`, which name the counter's site and variable, to `facts`. Returns their estimates.
/// Fails if one has an unknown unit.
pub(super) fn apply_counter_entries(
    registry: &Registry,
    entries: &[EffectiveEntry<'_>],
    facts: &mut CounterFacts,
) -> Result<Vec<Estimate>> {
    let mut estimates = Vec::new();
    for item in entries {
        let range_ms = item.get_range_ms();
        let effect = match &item.entry.effect {
            SeriesEffect::Counter(effect) => effect,
            SeriesEffect::MeterChange { last, first } => {
                facts.meter_changes.push(MeterChange {
                    at_ms: range_ms.start,
                    values: last.zip(*first),
                });
                continue;
            }
            // The start and the end of a register's offset are no flow.
            SeriesEffect::Offset(_) => {
                let ends_ms = [range_ms.start, range_ms.end];
                facts.meter_changes.extend(ends_ms.map(|at_ms| MeterChange {
                    at_ms,
                    values: None,
                }));
                continue;
            }
            _ => continue,
        };
        let describe_error = || {
            format!(
                "the {effect} has an unknown unit; withdraw record {}",
                hex::encode(item.id)
            )
        };
        match effect {
            CounterEffect::MaxFlow(Quantity { value, unit }) => {
                let size = parse_rate(unit).with_context(describe_error)?;
                facts
                    .max_flows
                    .push(MaxFlow::new(range_ms, *value, size, &facts.unit_sizes));
            }
            CounterEffect::ResetSchedule(schedule) => {
                facts.reset_schedules.push((range_ms, *schedule))
            }
            CounterEffect::Accept => facts.accepted_ms.insert(range_ms),
            CounterEffect::Drop => facts.dropped_ms.insert(range_ms),
            CounterEffect::Estimate(Quantity { value, unit }) => {
                let size = unit
                    .parse::<VolumeUnit>()
                    .ok()
                    .with_context(describe_error)?;
                let signer = registry
                    .get_record(&item.id)
                    .map(|record| record.get_signer());
                facts.estimated_ms.insert(range_ms.clone());
                estimates.push(Estimate {
                    record_id: hex::encode(item.id),
                    author: signer
                        .and_then(|key| registry.get_signer_name(key))
                        .unwrap_or_default()
                        .to_owned(),
                    reason: item.entry.reason.clone(),
                    range_ms,
                    value: *value,
                    unit: unit.clone(),
                    unit_size: size.nanolitres.into(),
                });
            }
        }
    }
    facts.meter_changes.sort_by_key(|change| change.at_ms);
    facts
        .max_flows
        .sort_by_key(|max_flow| max_flow.range_ms.start);
    Ok(estimates)
}
