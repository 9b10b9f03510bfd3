//! Continues the rating and the shift that a temporary one interrupts, since a superseded record never
//! applies again.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use pastnet_evidence::{Record, Registry, SeriesEffect, SeriesEntry, SeriesTarget};
use pastnet_rows::format_timestamp;
use pastnet_rows::succession::{Succession, can_supersede, get_stated_range_ms};

use super::SiteDirectory;
use super::records::{SiteRecords, describe_record};

/// The reason of a continuation is this, the start of the original's id, and the original's reason.
const REASON_PREFIX: &str = "Continues record ";

fn format_reason_start(original: &Record) -> String {
    format!("{REASON_PREFIX}{}", hex::encode(&original.id()[..6]))
}

/// Returns the copy of `record`, which has `entry`, from `from_ms` on.
fn create_continuation(record: &Record, entry: &SeriesEntry, from_ms: u64) -> SeriesEntry {
    let reason = match entry.reason.starts_with(REASON_PREFIX) {
        true => entry.reason.clone(),
        false => format!("{}: {}", format_reason_start(record), entry.reason),
    };
    SeriesEntry {
        from_ms,
        reason,
        ..entry.clone()
    }
}

/// Returns the first record in force at the site of `original` that continues it and satisfies `is_selected`.
fn find_continuation<'a>(
    records: &SiteRecords<'a>,
    original: &Record,
    is_selected: impl Fn(&SeriesEntry) -> bool,
) -> Option<(&'a Record, &'a SeriesEntry)> {
    let reason_start = format_reason_start(original);
    (records
        .list_records()
        .map(|(record, target)| (record, target.entry)))
    .find(|(_, entry)| entry.reason.starts_with(&reason_start) && is_selected(entry))
}

/// Returns the ratings and shifts that apply to `sensor` at `time_ms`.
fn list_running_records(
    registry: &Registry,
    sensor: pastnet_protocol::SensorId,
    time_ms: u64,
) -> Vec<(&Record, SeriesTarget<'_>)> {
    let succession = Succession::new(registry, sensor);
    let running =
        (succession.list_applied_ranges()).filter(|(_, range_ms)| range_ms.contains(&time_ms));
    Vec::from_iter(running.filter_map(|(id, _)| {
        let record = registry.get_record(&id)?;
        Some((record, registry.get_series_target(record)?))
    }))
}

impl SiteDirectory<'_> {
    /// Returns the entries that keep the rows from the end of `entry` on as they are, in the order in which they
    /// are signed before it. Fails if the continuation of a record that `entry` supersedes would end `entry`,
    /// or if that of a shift would apply to a rating which has ended the shift.
    pub fn plan_continuations(&self, entry: &SeriesEntry) -> Result<Vec<SeriesEntry>> {
        let site_id = (self.find_site_id(&entry.site))
            .with_context(|| format!("site {:?} is not in the registry", entry.site))?;
        let target = SeriesTarget {
            site_id,
            variable_id: self.find_variable_id(site_id, &entry.variable),
            ..SeriesTarget::from_entry(entry)
        };
        let (records, range_ms) = (SiteRecords::new(self, site_id), get_stated_range_ms(entry));
        let is_inside = |it: &SeriesEntry| range_ms.start < it.from_ms && it.from_ms < range_ms.end;
        for (record, _) in records
            .list_records()
            .filter(|(_, it)| can_supersede(&target, it))
        {
            if let Some((continuation, other)) = find_continuation(&records, record, is_inside) {
                bail!(
                    "the {} continues an earlier record from {}, and would apply instead of the new one; \
                     `pastnet withdraw` it and the temporary record that ends then, and add that one again afterwards",
                    describe_record(continuation, other),
                    format_timestamp(other.from_ms)
                );
            }
        }
        let Some(to_ms) = entry.to_ms else {
            return Ok(Vec::new());
        };
        let mut continuations = BTreeMap::new();
        for placement in self.list_placements(site_id) {
            let applied = list_running_records(self.registry, placement.sensor, to_ms);
            let mut running = applied.clone();
            running.retain(|(_, it)| it.entry.from_ms < to_ms);
            let is_rating =
                |it: &SeriesTarget<'_>| matches!(it.entry.effect, SeriesEffect::Rating(_));
            let rating = running
                .iter()
                .find(|(_, it)| is_rating(it) && can_supersede(&target, it));
            // The continuation of a rating ends every shift of its stage.
            let continued =
                rating.map(|(record, it)| (create_continuation(record, it.entry, to_ms), it));
            let continued = continued
                .as_ref()
                .map(|(entry, it)| SeriesTarget { entry, ..**it });
            for (record, other) in &running {
                let is_ended = (continued.iter()).any(|it| can_supersede(it, other))
                    && rating.is_some_and(|(_, it)| it.entry.from_ms <= other.entry.from_ms)
                    || can_supersede(&target, other) && !is_rating(&target);
                if is_ended && let Some((site, variable)) = other.find_names(placement.description)
                {
                    let unshifted = (applied.iter()).find(|(_, it)| {
                        !is_rating(other) && is_rating(it) && can_supersede(it, other)
                    });
                    if let Some((later_record, later)) = unshifted {
                        bail!(
                            "the {} would have to be continued from --to, and would then also apply to the later {}; \
                             nothing was signed. Leave out --to, and then sign the ratings and shifts that apply from {}",
                            describe_record(record, other.entry),
                            describe_record(later_record, later.entry),
                            format_timestamp(to_ms)
                        );
                    }
                    let continuation = SeriesEntry {
                        site: site.to_owned(),
                        variable: variable.to_owned(),
                        ..create_continuation(record, other.entry, to_ms)
                    };
                    continuations.insert((is_rating(other), record.id()), continuation);
                }
            }
        }
        Ok(continuations.into_values().collect())
    }

    /// Fails if a continuation of `record` is in force, and so would outlast its withdrawal.
    pub(super) fn require_no_continuation(&self, record: &Record) -> Result<()> {
        if let Some(target) = self.registry.get_series_target(record)
            && let Some((continuation, entry)) =
                find_continuation(&SiteRecords::new(self, target.site_id), record, |_| true)
        {
            bail!(
                "the {} continues this record from {}; `pastnet withdraw` that one first",
                describe_record(continuation, entry),
                format_timestamp(entry.from_ms)
            );
        }
        Ok(())
    }
}
