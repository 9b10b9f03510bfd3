//! What a verified exhibit shows, apart from its rows.

mod period_rows;
mod reading_times;
mod sensor;
mod skipped_indices;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Reading, Record, RecordBody, Registry, RootFingerprint, collect_spare_attributes,
    get_period_start_ms,
};
use pastnet_protocol::{CellId, Payload, ReadingRef, SensorId};
use pastnet_rows::format_timestamp;
use serde::Serialize;

pub(crate) use self::period_rows::RowCounts;
pub(crate) use self::reading_times::ReadingExtent;
use self::sensor::SensorAccumulator;
pub use self::sensor::{ChangeCause, SensorFindings, VerdictChange};
pub use self::skipped_indices::CERTIFICATION_DELAY_MS;
use crate::anchors::Anchors;
use crate::cosigning::CosigningFindings;
use crate::format::VERSION;
use crate::legacy::totals::CounterExplanation;
use crate::page_check::CheckedPage;
use crate::publication::list_unlisted_records;
use crate::record_status::{ListedIds, RecordStatus, list_record_statuses};
use crate::records_file::collect_listed_ids;
use crate::renewal::find_voided_range;
use crate::series_records::{EndedRecord, list_ended_records};
use crate::totals::SiteTotals;
use crate::{Header, LabelChange, OtherRatingTotals, TotalChange, VoidedDevice, VoidedRecord};

/// Why an omission cannot be excluded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Incompleteness {
    UntrustedSummaries { cell: CellId },
    Recovery { cell: CellId, at_ms: u64 },
}

/// Version 1 reports contain this text.
impl fmt::Display for Incompleteness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::UntrustedSummaries { cell } => write!(
                formatter,
                "at most k of the summaries of cell {} were signed with keys that predate a declared capture or a retirement",
                cell.0
            ),
            Self::Recovery { cell, at_ms } => write!(
                formatter,
                "cell {} lost its quorum and was recovered at {}; earlier readings may be missing",
                cell.0,
                format_timestamp(at_ms)
            ),
        }
    }
}

/// The findings of an exhibit whose rows all match their evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Findings {
    /// Identifies the header, the evidence and the records, from which all else is derived.
    pub exhibit_id: String,
    pub root_fingerprint: RootFingerprint,
    /// Every reading that was acknowledged before this time is included.
    pub as_of_ms: u64,
    /// Every declaration that was acknowledged before this time is applied.
    pub declarations_as_of_ms: u64,
    /// The same for the newer records, if a quorum signed it.
    pub records_as_of_ms: Option<u64>,
    /// The devices of `sites` whose evidence may lack the time that they were at other sites, each with
    /// the time from its first to its last at those.
    #[serde(skip)]
    pub(crate) moved_devices: BTreeMap<SensorId, std::ops::Range<u64>>,
    /// See [`describe_spare_attributes`].
    #[serde(skip)]
    pub disclosed_attributes: Vec<(String, String)>,
    /// The start of the first and the end of the last key period of the readings' signatures.
    pub key_periods_ms: Option<(u64, u64)>,
    pub anchors: Anchors,
    /// Absent without a policy.
    pub cosigning: Option<CosigningFindings>,
    /// Why an omission cannot be excluded. Empty if completeness is proven.
    pub completeness_warnings: BTreeSet<String>,
    /// The requested checks that could not be completed.
    pub warnings: Vec<String>,
    /// The sensors whose rows the newer records give another site, name, variable or unit.
    pub relabelled_sensors: Vec<String>,
    pub amendments: Vec<LabelChange>,
    /// What the corrections of the past that no row or total applies would change.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub omitted_corrections: Vec<String>,
    /// How the newer records change the ratings, shifts and annotations of the rows.
    pub series_changes: BTreeSet<String>,
    /// By sensor name, each compromise time that only the newer records have and that changes a verified row.
    pub new_compromise_times_ms: BTreeMap<String, u64>,
    /// The ratings and shifts that a later one has ended.
    pub ended_records: BTreeSet<EndedRecord>,
    /// See [`Header::list_site_ids`].
    #[serde(skip)]
    pub site_ids: BTreeSet<String>,
    /// The exhibit's series records that are inactive or unlisted.
    pub record_statuses: BTreeSet<RecordStatus>,
    /// The series records, also among the newer records, whose effect no signed list confirms.
    pub unconfirmed_records: BTreeSet<RecordStatus>,
    /// The other records that affect a result and that no signed list names.
    pub unlisted_records: BTreeSet<String>,
    /// How a corrected rule changes the rows, the gaps or the claimed coverage.
    pub corrections: BTreeSet<String>,
    /// The evidence that a range, a total or a site depends on and that the exhibit lacks.
    pub missing_evidence: Vec<String>,
    /// The devices of the exhibit's sites whose definitions are void.
    pub voided_devices: Vec<VoidedDevice>,
    /// The void amendments of those sites' devices.
    pub voided_amendments: Vec<VoidedRecord>,
    /// The rows that ratings derive. The other row counts do not include them.
    pub derived_row_count: u64,
    pub sensors: Vec<SensorFindings>,
    pub totals: Vec<SiteTotals>,
    /// By site, if the exhibit has an earlier version.
    #[serde(skip)]
    pub(crate) legacy_explanations: BTreeMap<String, CounterExplanation>,
    pub total_changes: Vec<TotalChange>,
    /// The sites at which a corrected rule changes only a counter's totals without annotations.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unannotated_change_sites: Vec<String>,
    /// The sites whose total an earlier version states without saying that later readings can change it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub provisional_sites: Vec<String>,
    /// The sites whose upper bound an earlier version states without allowing for a restart at a glitch.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub possible_restart_sites: Vec<String>,
    pub other_rating_totals: Vec<OtherRatingTotals>,
    /// The ids of the activations whose time no cell attests and no migration lists.
    pub unattested_activations: Vec<String>,
    /// The causes of `completeness_warnings` that hold without newer records.
    #[serde(skip)]
    pub(crate) incompleteness: BTreeSet<Incompleteness>,
    #[serde(skip)]
    pub(crate) listed_record_ids: ListedIds,
    /// The ranges whose signatures the newer records void, and that they do not renew.
    #[serde(skip)]
    pub voided_ranges: Vec<SensorRange>,
    /// Whether the newer records stand in for some of the exhibit's summaries, whose lists of
    /// records then confirm nothing.
    #[serde(skip)]
    pub(crate) has_superseded_summaries: bool,
}

/// Returns, by id, the name of each device whose spare attributes `records` show, with their names and values.
pub fn describe_spare_attributes<'a>(
    registry: &Registry,
    records: impl IntoIterator<Item = &'a Record>,
) -> Vec<(String, String)> {
    Vec::from_iter(
        collect_spare_attributes(records)
            .into_iter()
            .map(|(id, attributes)| {
                let pairs = attributes
                    .iter()
                    .map(|(name, value)| format!("{name}: {value}"));
                let name =
                    (registry.get_sensor(id)).map_or(format!("#{}", id.0), |it| it.name.clone());
                (name, Vec::from_iter(pairs).join("; "))
            }),
    )
}

impl Findings {
    /// Returns the number of rows.
    pub fn count_rows(&self) -> u64 {
        let counts = (self.sensors.iter()).flat_map(|sensor| sensor.row_counts.values());
        counts.sum::<u64>() + self.derived_row_count
    }

    /// Returns the time by which no saved reading is omitted. It precedes `as_of_ms` if newer records
    /// stand in for summaries, because they cannot tell which readings were still in flight then.
    pub fn get_proven_as_of_ms(&self) -> u64 {
        let margin_ms = CERTIFICATION_DELAY_MS * u64::from(self.has_superseded_summaries);
        self.as_of_ms.saturating_sub(margin_ms)
    }

    /// Returns the time until which the exhibit or the newer records have every declaration and correction.
    pub fn get_checked_until_ms(&self) -> u64 {
        (self.declarations_as_of_ms).max(self.records_as_of_ms.unwrap_or(0))
    }

    /// Returns each reason for which the exhibit is not accepted although its rows match its evidence.
    pub fn list_objections(&self) -> Vec<String> {
        let mut objections =
            Vec::from_iter(self.new_compromise_times_ms.iter().map(|(name, time_ms)| {
                format!(
                    "sensor {name:?} has been declared stolen or tampered with from {}",
                    format_timestamp(*time_ms)
                )
            }));
        for sensor in &self.sensors {
            let changes = sensor.changes.iter().filter(|change| change.was_verified);
            objections.extend(changes.map(|change| {
                format!(
                    "under {}, {} verified rows of sensor {:?} are {}",
                    change.cause, change.row_count, sensor.sensor, change.current
                )
            }));
        }
        objections.extend(self.total_changes.iter().map(ToString::to_string));
        objections.extend(self.corrections.iter().cloned());
        objections.extend((self.relabelled_sensors.iter()).map(|name| {
            format!("the site, name, variable or unit of sensor {name:?} has been amended")
        }));
        objections.extend(self.series_changes.iter().cloned());
        if !objections.is_empty() {
            let newer = self.amendments.iter().filter(|change| change.is_newer);
            objections.extend(newer.map(ToString::to_string));
        }
        objections.extend(
            (self.completeness_warnings.iter())
                .map(|text| format!("completeness is unproven: {text}")),
        );
        objections.extend(self.list_missing_proofs());
        if !objections.is_empty() && !self.voided_ranges.is_empty() {
            objections.push(
                "the newer records void some of the signatures; unless `pastnet records` has already had the \
                 exhibit's path or id, repeat it with that, which adds the stations' current proofs of those times"
                    .to_owned(),
            );
        }
        objections.extend(
            self.cosigning
                .iter()
                .flat_map(|it| it.objections.iter().cloned()),
        );
        objections.extend(self.warnings.iter().cloned());
        objections
    }

    /// Returns the objections to the records and the evidence that the exhibit's maker chose.
    pub fn list_missing_proofs(&self) -> Vec<String> {
        let unlisted = self.unlisted_records.iter().map(|record| {
            format!(
                "the stations' summaries do not confirm the {record}, so it may be unpublished; pass the \
                 current output of `pastnet records` to --records, or use a new exhibit"
            )
        });
        (self.describe_unconfirmed_records().into_iter())
            .chain(unlisted)
            .chain(self.missing_evidence.iter().cloned())
            .collect()
    }

    /// Returns an objection if the exhibit's maker was free to choose some of its series records.
    fn describe_unconfirmed_records(&self) -> Option<String> {
        let count =
            BTreeSet::from_iter(self.unconfirmed_records.iter().map(|status| &status.id)).len();
        (count > 0).then(|| format!(
            "the stations' summaries do not confirm {count} of the ratings and annotations, so others that \
             change a total may be left out; pass the current output of `pastnet records` to --records, or \
             use a new exhibit"
        ))
    }

    /// Sets `unconfirmed_records` and `unlisted_records` to those of `registry` that neither the
    /// exhibit's pages nor `later_listed_ids` confirm. No device of `sites` may be left out.
    pub(crate) fn confirm_records<'a>(
        &mut self,
        registry: &Registry,
        sites: impl IntoIterator<Item = &'a String>,
        later_listed_ids: ListedIds,
    ) {
        if self.has_superseded_summaries {
            self.listed_record_ids.clear();
        }
        self.listed_record_ids.extend(later_listed_ids);
        self.unlisted_records =
            list_unlisted_records(registry, &self.sensors, sites, &self.listed_record_ids);
        self.unconfirmed_records =
            list_record_statuses(registry, &self.sensors, &self.listed_record_ids, VERSION);
        self.unconfirmed_records
            .retain(RecordStatus::is_unconfirmed);
    }

    /// Returns the sensor whose range starts last after both its installation and the start of the
    /// period, which is that of the totals, or else the first time at which a sensor is covered.
    pub(crate) fn find_late_sensor(&self) -> Option<&SensorFindings> {
        let starts_ms =
            (self.sensors.iter()).map(|sensor| sensor.from_ms.max(sensor.installed_at_ms));
        let start_ms =
            (self.totals.first().map(|totals| totals.whole.from_ms)).or(starts_ms.min())?;
        (self.sensors.iter())
            .filter(|sensor| sensor.from_ms > start_ms.max(sensor.installed_at_ms))
            .max_by_key(|sensor| sensor.from_ms)
    }

    pub fn is_conclusive(&self) -> bool {
        self.list_objections().is_empty()
    }
}

/// Returns when the recovery of `cell` with `at_ms` was signed, or `at_ms` if that is earlier.
fn find_recovery_date_ms(registry: &Registry, cell: CellId, at_ms: u64) -> u64 {
    let records = registry.list_records().filter(|record| {
        matches!(record.get_body(), RecordBody::Recovery(it) if (it.cell, it.at_ms) == (cell, at_ms))
    });
    records.map(Record::get_issued_at_ms).fold(at_ms, u64::min)
}

/// Returns the number of rows that `reading` has unless it is omitted.
#[inline]
pub(crate) fn count_values(reading: &Reading) -> u64 {
    count_payload_values(&reading.payload)
}

#[inline]
pub(crate) fn count_payload_values(payload: &[u8]) -> u64 {
    Payload::decode(payload).map_or(0, |payload| payload.values().len() as u64)
}

/// Returns the index of `reading` in `readings`, trying `likely_index` before a search.
#[inline]
pub(crate) fn find_reading(
    readings: &[Reading],
    reading: ReadingRef<'_>,
    likely_index: usize,
) -> Option<usize> {
    match readings.get(likely_index) {
        Some(candidate) if candidate.as_reading_ref() == reading => Some(likely_index),
        _ => Reading::find_index(readings, reading),
    }
}

/// Accumulates [`Findings`] from pages that tile the ranges.
pub(crate) struct FindingsBuilder<'a> {
    registry: &'a Registry,
    header: &'a Header,
    sensors: Vec<SensorAccumulator<'a>>,
    sensor_indices: BTreeMap<SensorId, usize>,
    findings: Findings,
}

impl<'a> FindingsBuilder<'a> {
    pub fn new(registry: &'a Registry, header: &'a Header) -> Result<Self> {
        let ranges = &header.ranges;
        let findings = Findings {
            exhibit_id: String::new(),
            root_fingerprint: registry.fingerprint(),
            as_of_ms: u64::MAX,
            declarations_as_of_ms: u64::MAX,
            records_as_of_ms: None,
            moved_devices: BTreeMap::new(),
            disclosed_attributes: describe_spare_attributes(registry, registry.list_records()),
            key_periods_ms: None,
            anchors: Anchors::default(),
            cosigning: None,
            completeness_warnings: BTreeSet::new(),
            warnings: Vec::new(),
            relabelled_sensors: Vec::new(),
            sensors: Vec::new(),
            amendments: Vec::new(),
            omitted_corrections: Vec::new(),
            series_changes: BTreeSet::new(),
            new_compromise_times_ms: BTreeMap::new(),
            ended_records: BTreeSet::new(),
            site_ids: header.list_site_ids(registry),
            record_statuses: BTreeSet::new(),
            unconfirmed_records: BTreeSet::new(),
            unlisted_records: BTreeSet::new(),
            corrections: BTreeSet::new(),
            missing_evidence: Vec::new(),
            listed_record_ids: collect_listed_ids(registry, &header.record_pages),
            voided_devices: Vec::new(),
            voided_amendments: Vec::new(),
            derived_row_count: 0,
            totals: Vec::new(),
            legacy_explanations: BTreeMap::new(),
            total_changes: Vec::new(),
            unannotated_change_sites: Vec::new(),
            provisional_sites: Vec::new(),
            possible_restart_sites: Vec::new(),
            other_rating_totals: Vec::new(),
            unattested_activations: Vec::new(),
            incompleteness: BTreeSet::new(),
            voided_ranges: Vec::new(),
            has_superseded_summaries: false,
        };
        let period_ms =
            (header.totals.as_ref()).map_or(0..u64::MAX, |totals| totals.get_range_ms());
        let sensors = ranges
            .iter()
            .map(|range| SensorAccumulator::new(registry, range, period_ms.clone()));
        Ok(Self {
            registry,
            header,
            sensors: sensors.collect::<Result<_>>()?,
            sensor_indices: ranges.iter().map(|range| range.sensor).zip(0..).collect(),
            findings,
        })
    }

    pub fn add_page(&mut self, page: &CheckedPage) {
        let findings = &mut self.findings;
        findings.as_of_ms = findings.as_of_ms.min(page.as_of_ms);
        findings.anchors.merge(&page.anchors);
        if let Some(periods) = &page.key_periods {
            let start_ms = get_period_start_ms(*periods.start());
            let end_ms = get_period_start_ms(periods.end().saturating_add(1));
            let (earliest_ms, latest_ms) = findings.key_periods_ms.unwrap_or((start_ms, end_ms));
            findings.key_periods_ms = Some((earliest_ms.min(start_ms), latest_ms.max(end_ms)));
        }
        findings.voided_ranges.extend(find_voided_range(page));
        findings.has_superseded_summaries |= page.is_renewed;
        let cell = page.range.sensor.cell();
        let untrusted = Incompleteness::UntrustedSummaries { cell };
        if !page.has_trusted_summaries {
            findings.incompleteness.insert(untrusted);
        }
        if !page.still_has_trusted_summaries {
            findings.completeness_warnings.insert(untrusted.to_string());
        }
        let times_ms = (self.registry.list_recoveries(cell)).map(|recovery| recovery.at_ms);
        for (at_ms, &is_earlier) in times_ms.zip(&page.precedes_recoveries) {
            if at_ms > page.range.from_ms && !(is_earlier && self.header.version >= 5) {
                // `at_ms` includes the greatest error of the signer's clock. Earlier reports contain it.
                let at_ms = match self.header.version {
                    ..6 => at_ms,
                    _ => find_recovery_date_ms(self.registry, cell, at_ms),
                };
                let recovery = Incompleteness::Recovery { cell, at_ms };
                findings.incompleteness.insert(recovery);
                findings.completeness_warnings.insert(recovery.to_string());
            }
        }
        (findings.listed_record_ids).extend(
            page.listed_record_ids
                .iter()
                .map(|id| (page.range.sensor, *id)),
        );
        let sensor = &mut self.sensors[self.sensor_indices[&page.range.sensor]];
        sensor.add_page(page, self.header.version);
        if let Some(reading) = sensor.skipped_indices.add_page(page)
            && reading.timestamp_ms < sensor.findings.complete_until_ms
        {
            findings.missing_evidence.push(format!(
                "sensor {:?} lacks the reading before index {} of {}, and the summaries for that time were signed \
                 while it could be on its way; use a new exhibit from the stations",
                sensor.findings.sensor,
                reading.index,
                format_timestamp(reading.timestamp_ms)
            ));
        }
        findings.corrections.extend(page.has_corrected_rows.then(|| {
            format!(
                "under a corrected rule, the derived rows of sensor {:?} change, because a superseded rating or shift does not apply again",
                sensor.findings.sensor
            )
        }));
    }

    pub fn finish(mut self, exhibit_id: String) -> Findings {
        let as_of_times_ms = self
            .sensors
            .iter()
            .map(|sensor| sensor.findings.latest_as_of_ms);
        let declarations_as_of_ms = as_of_times_ms.min().unwrap_or(0);
        let sensors = sensor::finish_sensors(
            self.sensors,
            self.header.version,
            &mut self.findings.corrections,
        );
        let record_statuses = list_record_statuses(
            self.registry,
            &sensors,
            &self.findings.listed_record_ids,
            self.header.version,
        );
        let unconfirmed = (record_statuses.iter()).filter(|status| status.is_unconfirmed());
        let ended_records = list_ended_records(self.registry, &sensors);
        let misstated = ended_records
            .iter()
            .filter(|it| it.is_successor_outside && (5..7).contains(&self.header.version));
        self.findings.corrections.extend(misstated.map(|record| {
            format!("the report lists a record as in force, and omits the one that has ended it: {record}")
        }));
        Findings {
            exhibit_id,
            ended_records,
            declarations_as_of_ms,
            unconfirmed_records: unconfirmed.cloned().collect(),
            unlisted_records: list_unlisted_records(
                self.registry,
                &sensors,
                &self.header.sites,
                &self.findings.listed_record_ids,
            ),
            record_statuses,
            sensors,
            ..self.findings
        }
    }
}
