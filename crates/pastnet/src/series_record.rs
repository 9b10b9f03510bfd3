//! What the commands on ratings and annotations share.

use std::collections::BTreeSet;

use anstream::println;
use anyhow::{Context, Result, ensure};
use pastnet_admin::Session;
use pastnet_client::rows::{ChannelSpan, SensorSeries, format_timestamp, intersect_ranges};
use pastnet_deployment::Deployment;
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

    fn resolve_times(&self, registry: &Registry) -> Result<(u64, Option<u64>)> {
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

/// Previews `entries`, signs them after a confirmation, and prints the ids of their records last.
pub fn submit_entries(
    deployment: &Deployment,
    session: &Session,
    entries: &[SeriesEntry],
    device: Option<SensorId>,
    is_confirmed: bool,
) -> Result<()> {
    entries
        .iter()
        .for_each(|entry| eprintln!("Requested: {}.", describe_entry(entry)));
    let sites = Vec::from_iter(entries.iter().map(|entry| entry.site.as_str()));
    confirm_entries(session, &sites, is_confirmed)?;
    let records = session.add_series_entries(entries, device)?;
    let skipped_count = entries.len() - records.len();
    if skipped_count > 0 {
        eprintln!("{skipped_count} had already been added.");
    }
    print_records(deployment, &session.get_registry(), &records);
    Ok(())
}

/// Names the exhibits that the series `records` affect, and prints the records' ids.
pub fn print_records(deployment: &Deployment, registry: &Registry, records: &[Record]) {
    print_exhibits(deployment, |exhibit| {
        let mut targets = records
            .iter()
            .filter_map(|record| registry.get_series_target(record));
        targets.any(|target| exhibit.overlaps_series_record(registry, &target))
    });
    (records.iter()).for_each(|record| println!("{}", hex::encode(record.id())));
}
