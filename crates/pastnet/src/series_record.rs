//! What the commands on ratings and annotations share.

use std::collections::BTreeSet;

use anstream::println;
use anyhow::{Context, Result, ensure};
use pastnet_admin::Session;
use pastnet_client::rows::succession::{Succession, is_rating_or_shift};
use pastnet_client::rows::{ChannelSpan, SensorSeries, format_timestamp, intersect_ranges};
use pastnet_deployment::{Deployment, SiteDirectory};
use pastnet_evidence::{Curve, Record, Registry, SeriesEffect, SeriesEntry, validate_flag};
use pastnet_protocol::SensorId;

use crate::arguments::{TypedTime, parse_reason};
use crate::confirmation::require_confirmation;
use crate::exhibit_list::print_exhibits;
use crate::record_id::format_short_id;

fn describe_curve(curve: &Curve) -> String {
    let (interpolation, points) = match curve {
        Curve::Linear { points } => ("linear", points),
        Curve::Logarithmic { points, .. } => ("logarithmic", points),
        Curve::Power {
            coefficient,
            exponent,
            offset,
            max_stage,
        } => return format!("{coefficient} (stage - {offset})^{exponent} up to stage {max_stage}"),
    };
    let stages = Vec::from_iter(
        [points.first(), points.last()]
            .into_iter()
            .flatten()
            .map(|point| point.0.to_string()),
    );
    format!(
        "{} points, {interpolation}, for stages {}",
        points.len(),
        stages.join(" to ")
    )
}

/// Returns one line for people.
pub fn describe_entry(entry: &SeriesEntry) -> String {
    let effect = match &entry.effect {
        SeriesEffect::Rating(rating) => format!(
            "rating for {:?} in {:?} ({} {})",
            rating.variable,
            rating.unit,
            describe_curve(&rating.curve),
            rating.stage_unit.escape_debug(),
        ),
        SeriesEffect::Shift(shift) => format!("shift of {shift}"),
        SeriesEffect::Flag(text) => format!("flag {text:?}"),
        SeriesEffect::Exclude => "exclusion".to_owned(),
        SeriesEffect::Offset(offset) => format!("offset of {offset}"),
        SeriesEffect::MeterChange {
            last: Some(last),
            first: Some(first),
        } => {
            format!("meter change ({last} to {first})")
        }
        SeriesEffect::MeterChange { .. } => "meter change".to_owned(),
        SeriesEffect::Counter(effect) => effect.to_string(),
        SeriesEffect::Withdrawal(id) => return format!("withdrawal of {}", format_short_id(id)),
    };
    let end = (entry.to_ms).map(|to_ms| format!(" to {}", format_timestamp(to_ms)));
    format!(
        "{effect} on {:?} at site {:?} from {}{}",
        entry.variable,
        entry.site,
        format_timestamp(entry.from_ms),
        end.unwrap_or_default()
    )
}

/// The options that every rating, shift and annotation has.
#[derive(clap::Args)]
pub struct SeriesArguments {
    /// The site, with all its devices
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    pub site: String,
    /// The variable; for a rating or a shift, the stage
    #[arg(long, value_name = "NAME")]
    pub variable: String,
    /// The first timestamp that it applies to: RFC 3339, a local date or time, or `now`
    #[arg(long, value_name = "TIME")]
    pub from: TypedTime,
    /// The end of those timestamps, excluded
    #[arg(long, value_name = "TIME")]
    pub to: Option<TypedTime>,
    /// Why; it becomes part of the permanent record
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    pub reason: String,
}

impl SeriesArguments {
    /// Returns the entry with `effect`. Fails unless the site has the variable in the range.
    pub fn create_entry(&self, registry: &Registry, effect: SeriesEffect) -> Result<SeriesEntry> {
        let (from_ms, to_ms) = self.resolve_times(registry)?;
        self.list_units(registry)?;
        if let SeriesEffect::Flag(text) = &effect {
            validate_flag(text).map_err(anyhow::Error::msg)?;
        }
        Ok(SeriesEntry {
            site: self.site.clone(),
            variable: self.variable.clone(),
            from_ms,
            to_ms,
            effect,
            reason: self.reason.clone(),
        })
    }

    /// Returns the spans of the site's measured and derived variables that overlap the range.
    pub fn list_spans<'a>(&self, registry: &'a Registry) -> Result<Vec<ChannelSpan<'a>>> {
        let (from_ms, to_ms) = self.resolve_times(registry)?;
        let range_ms = from_ms..to_ms.unwrap_or(u64::MAX);
        let devices = registry.list_site_sensors(&self.site).into_iter();
        let spans = devices.flat_map(|device| SensorSeries::new(registry, device).list_spans());
        Ok(Vec::from_iter(spans.filter(|span| {
            span.site == self.site && !intersect_ranges(&span.range_ms, &range_ms).is_empty()
        })))
    }

    /// Returns the units that the variable has in the range: one or more.
    pub fn list_units(&self, registry: &Registry) -> Result<BTreeSet<String>> {
        let spans = self.list_spans(registry)?;
        let variables = || spans.iter().map(|span| &span.variable);
        let matching = variables().filter(|variable| variable.name == self.variable);
        let units = BTreeSet::from_iter(matching.map(|variable| variable.unit.clone()));
        ensure!(
            !units.is_empty(),
            "site {:?} has no variable {:?} in this range; it has {:?}",
            self.site,
            self.variable,
            BTreeSet::from_iter(variables().map(|variable| &variable.name))
        );
        Ok(units)
    }

    pub fn resolve_times(&self, registry: &Registry) -> Result<(u64, Option<u64>)> {
        let resolve_time = |time: TypedTime| {
            (time.resolve_ms(registry.get_time_zone())).map_err(anyhow::Error::msg)
        };
        let from_ms = resolve_time(self.from).context("from")?;
        let to_ms = self.to.map(resolve_time).transpose().context("to")?;
        ensure!(
            to_ms.is_none_or(|to_ms| from_ms < to_ms),
            "the range must end after its start"
        );
        Ok((from_ms, to_ms))
    }
}

/// Opens a session that has the current records of `sites`.
pub fn open_session(deployment: &Deployment, sites: &[&str]) -> Result<Session> {
    let session = Session::open(deployment)?;
    session.refresh_sites(sites)?;
    Ok(session)
}

/// Asks for confirmation, and then fetches the records that `sites` have got meanwhile.
fn confirm_entries(session: &Session, sites: &[&str], is_confirmed: bool) -> Result<()> {
    if is_confirmed {
        return Ok(());
    }
    require_confirmation("Sign and send it?", false)?;
    session.refresh_sites(sites)
}

/// Returns the entries that continue the ratings and shifts which `entries` interrupt.
fn plan_continuations(registry: &Registry, entries: &[SeriesEntry]) -> Result<Vec<SeriesEntry>> {
    let mut continuations = Vec::new();
    for entry in entries.iter().filter(|it| is_rating_or_shift(&it.effect)) {
        continuations.extend(SiteDirectory::new(registry).plan_continuations(entry)?);
    }
    Ok(continuations)
}

/// Previews `entries` with their continuations, signs them after a confirmation, and prints the ids of
/// their records last.
pub fn submit_entries(
    deployment: &Deployment,
    session: &Session,
    entries: &[SeriesEntry],
    device: Option<SensorId>,
    is_confirmed: bool,
) -> Result<()> {
    let continuations = plan_continuations(&session.get_registry(), entries)?;
    entries
        .iter()
        .for_each(|entry| eprintln!("Requested: {}.", describe_entry(entry)));
    for entry in &continuations {
        eprintln!(
            "Also signed, so that later rows stay as they are: {}: {:?}.",
            describe_entry(entry),
            entry.reason
        );
    }
    let sites = Vec::from_iter(entries.iter().map(|entry| entry.site.as_str()));
    confirm_entries(session, &sites, is_confirmed)?;
    let previous = session.get_registry();
    ensure!(
        plan_continuations(&previous, entries)? == continuations,
        "the site's ratings or shifts have changed since the preview, so nothing was signed; repeat the command"
    );
    // Without the requested entry, a continuation changes no value.
    let entries = [&continuations, entries].concat();
    let records = session.add_series_entries(&entries, device)?;
    let skipped_count = entries.len() - records.len();
    if skipped_count > 0 {
        eprintln!("{skipped_count} had already been added.");
    }
    print_records(deployment, [&previous, &session.get_registry()], &records);
    Ok(())
}

/// Describes each end of a rating or shift at the sites of `records` that `current` has and `previous` lacks.
fn describe_new_ends([previous, current]: [&Registry; 2], records: &[Record]) -> BTreeSet<String> {
    let entries = records.iter().filter_map(Record::get_series_entry);
    let sites = BTreeSet::from_iter(entries.map(|entry| &entry.site));
    let mut descriptions = BTreeSet::new();
    for sensor in sites
        .into_iter()
        .flat_map(|site| current.list_site_sensors(site))
    {
        let [old, new] = [previous, current].map(|it| Succession::new(it, sensor));
        descriptions.extend(new.list_applied_ranges().filter_map(|(id, _)| {
            let (end_ms, successor) = new
                .find_end(&id)
                .filter(|end| old.find_end(&id) != Some(*end))?;
            Some(format!(
                "Record {} now ends record {} at {}.",
                format_short_id(&successor),
                format_short_id(&id),
                format_timestamp(end_ms)
            ))
        }));
    }
    descriptions
}

/// Names the records that the series `records` end and the exhibits that they affect, and prints their ids.
/// `registries` are those from before and after them.
pub fn print_records(deployment: &Deployment, registries: [&Registry; 2], records: &[Record]) {
    (describe_new_ends(registries, records).iter()).for_each(|text| eprintln!("{text}"));
    print_exhibits(deployment, |exhibit| exhibit.has_series_change(registries));
    (records.iter()).for_each(|record| println!("{}", hex::encode(record.id())));
}
