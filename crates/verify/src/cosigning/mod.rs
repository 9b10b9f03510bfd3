//! The checks of `--policy` and `--log`, which `docs/spec/policy-format.md` specifies. They hold against
//! whoever has the root key, the log's key and every station. They use no clock, thread or file.

mod completeness;
mod proof;
mod readings;
mod records;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result};
use pastnet_evidence::Registry;
use pastnet_evidence::read::SensorRange;
use pastnet_log::Policy;
use pastnet_protocol::SensorId;
use pastnet_rows::format_timestamp;
use serde::Serialize;

use self::completeness::LogChecker;
pub use self::completeness::LogFindings;
use self::proof::LogProof;
pub(crate) use self::readings::CosignedPages;
pub use self::readings::{CosignedRows, RowTally};
pub use self::records::LaterRecord;
pub(crate) use self::records::list_late_corrections;
use self::records::{RecordChecker, RecordSelector};
pub(crate) use self::text::{describe_cosigning, describe_limits};
use crate::files::ExhibitFiles;
use crate::format::LOG_PROOF_FILE;
use crate::{Findings, Header, Requirements};

/// Returns the file of a log at a relative path, or `None` if it does not exist.
pub type LogSource = dyn Fn(&str) -> Result<Option<Vec<u8>>> + Send + Sync;

/// Whom the recipient trusts instead of the observatory.
pub struct PolicyOptions {
    pub policy: Policy,
    /// Without it, an omission is not detected.
    pub log: Option<Box<LogSource>>,
    /// The recipient's clock, for the age of the log's tree head.
    pub now_ms: u64,
}

/// What the cosignatures prove about an exhibit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CosigningFindings {
    pub log_origin: String,
    pub log_start_ms: Option<u64>,
    pub max_logging_delay_ms: u64,
    pub rows: CosignedRows,
    pub later_records: Vec<LaterRecord>,
    /// Absent unless the exhibit was compared with the log.
    pub log: Option<LogFindings>,
    /// Why the policy does not accept the exhibit.
    pub objections: Vec<String>,
}

/// Returns the time by which `policy` requires whatever dates from `time_ms` to be cosigned.
#[inline]
fn compute_deadline_ms(policy: &Policy, time_ms: u64) -> u64 {
    (time_ms.max(policy.start_ms.unwrap_or(0))).saturating_add(policy.max_logging_delay_ms)
}

/// An exhibit's valid log proof, with what it is checked against.
pub(crate) struct PolicyChecker<'a> {
    policy: &'a Policy,
    log: Option<&'a LogSource>,
    now_ms: u64,
    registry: &'a Registry,
    header: &'a Header,
    ranges: BTreeMap<SensorId, SensorRange>,
    proof: LogProof,
}

/// The results of the pages, by sensor.
#[derive(Default)]
pub(crate) struct CosignedSensors(BTreeMap<SensorId, CosignedPages>);

impl CosignedSensors {
    pub fn add_page(&mut self, sensor: SensorId, page: &CosignedPages) {
        self.0.entry(sensor).or_default().merge(page);
    }
}

impl<'a> PolicyChecker<'a> {
    pub fn new(
        options: &'a PolicyOptions,
        registry: &'a Registry,
        header: &'a Header,
        files: &ExhibitFiles,
    ) -> Result<Self> {
        let parse =
            |bytes: Vec<u8>| LogProof::parse(&bytes, &options.policy, &registry.fingerprint());
        let proof_file = (header.version > 5).then(|| files.read_file(LOG_PROOF_FILE));
        let proof = proof_file.transpose()?.map(parse).transpose();
        Ok(Self {
            policy: &options.policy,
            log: options.log.as_deref(),
            now_ms: options.now_ms,
            registry,
            header,
            ranges: header.ranges.iter().map(|it| (it.sensor, *it)).collect(),
            proof: (proof.with_context(|| format!("{LOG_PROOF_FILE} is invalid"))?)
                .unwrap_or_default(),
        })
    }

    /// Returns the time by which whatever dates from `time_ms` must have been cosigned.
    #[inline]
    fn get_deadline_ms(&self, time_ms: u64) -> u64 {
        compute_deadline_ms(self.policy, time_ms)
    }

    fn get_sensor_name(&self, sensor: SensorId) -> &str {
        (self.registry.get_sensor(sensor)).map_or("", |definition| &definition.name)
    }

    /// Returns the time from the start to the end of the exhibit.
    fn get_period_ms(&self, as_of_ms: u64, requirements: &Requirements) -> Range<u64> {
        let totals_ms = (self.header.totals.as_ref()).map(|totals| totals.get_range_ms().start);
        let starts_ms = [totals_ms, requirements.from_ms].into_iter().flatten();
        let extent_ms = self.header.get_extent_ms();
        starts_ms.fold(extent_ms.start, u64::min)..extent_ms.end.min(as_of_ms)
    }

    /// Describes each site and single sensor that did not exist in the exhibit's period. The log has no names,
    /// so a new device could take the name of the one in dispute, whose entries would then not be missed.
    fn list_new_subjects(
        &self,
        end_ms: u64,
        sites: &BTreeSet<&String>,
        requirements: &Requirements,
    ) -> Vec<String> {
        let totals_ms = (self.header.totals.as_ref()).map(|totals| totals.get_range_ms().end);
        let end_ms = [totals_ms, requirements.to_ms]
            .into_iter()
            .flatten()
            .fold(end_ms, u64::min);
        let registry = self.registry;
        let was_installed = |id: &SensorId| {
            registry
                .get_sensor(*id)
                .is_some_and(|it| it.installed_at_ms < end_ms)
        };
        let (mut single_sensors, mut subjects) = (self.ranges.clone(), Vec::new());
        for site in sites {
            let devices = registry.list_site_sensors(site);
            let was_at_site =
                |id: &SensorId| registry.get_site_extent_ms(*id, &[site]).start < end_ms;
            if !(devices.iter())
                .any(|id| self.ranges.contains_key(id) && was_installed(id) && was_at_site(id))
            {
                subjects.push(format!("site {site:?}"));
            }
            single_sensors.retain(|id, _| {
                !devices.contains(id)
                    || requirements
                        .sensors
                        .iter()
                        .any(|it| it == self.get_sensor_name(*id))
            });
        }
        let new_sensors = single_sensors.into_keys().filter(|id| !was_installed(id));
        subjects.extend(new_sensors.map(|id| format!("sensor {:?}", self.get_sensor_name(id))));
        let describe_subject = |subject| {
            format!(
                "the records do not show that {subject} existed before {}, so another may have had its name",
                format_timestamp(end_ms)
            )
        };
        subjects.into_iter().map(describe_subject).collect()
    }

    /// Checks the records and the log, after all pages have given `sensors` and `findings`.
    pub fn finish(
        &self,
        CosignedSensors(sensors): &CosignedSensors,
        findings: &Findings,
        newer_registry: &Registry,
        requirements: &Requirements,
    ) -> Result<CosigningFindings> {
        let (mut rows, mut objections) = (CosignedRows::default(), Vec::new());
        for (sensor, pages) in sensors {
            rows.merge(&pages.rows);
            objections.extend(text::list_row_objections(
                self.get_sensor_name(*sensor),
                pages,
            ));
        }

        // The maker signs the summaries, so an early one must not excuse an omission among later evidence.
        let as_of_times_ms = findings.sensors.iter().map(|sensor| sensor.latest_as_of_ms);
        let as_of_ms = as_of_times_ms.fold(rows.find_verified_end_ms(), u64::max);

        // Only the log can prove the newer records.
        let registry = self.log.map_or(self.registry, |_| newer_registry);
        let sites = BTreeSet::from_iter(self.header.sites.iter().chain(&requirements.sites));
        let selector = RecordSelector::new(registry, &self.header.list_sensors(), &sites);
        let (mut logged, mut log) = (self.proof.records.clone(), None);
        if let Some(source) = self.log {
            let complete_ranges = self.ranges.values().filter_map(|range| {
                let range_ms = range.from_ms..range.to_ms.min(as_of_ms);
                Some((range.sensor, (range_ms, sensors.get(&range.sensor)?)))
            });
            log = LogChecker::open(self, source)?.check_completeness(
                &complete_ranges.collect(),
                &selector,
                &mut logged,
                &mut objections,
            )?;
        }
        if let Some((log, required_ms)) = log.as_ref().zip(requirements.as_of_ms)
            && log.current_at_ms < required_ms
        {
            objections.push(format!(
                "this copy of the log is cosigned only as of {}, which is before --as-of; use a current copy",
                format_timestamp(log.current_at_ms)
            ));
        }
        let first_verified_ms = (sensors.iter())
            .filter_map(|(sensor, pages)| Some((*sensor, pages.rows.find_first_verified_ms()?)));
        let records = RecordChecker {
            checker: self,
            selector: &selector,
            logged: &logged,
            first_verified_ms: first_verified_ms.collect(),
            period_ms: self.get_period_ms(as_of_ms, requirements),
        };
        objections.extend(records.list_objections());
        objections.extend(self.list_new_subjects(records.period_ms.end, &sites, requirements));
        if self.proof.heads.is_empty() {
            objections = vec![format!(
                "it has no tree head of the log {:?} that the policy's quorum cosigned",
                self.policy.log.get_name()
            )];
        }
        Ok(CosigningFindings {
            log_origin: self.policy.log.get_name().to_owned(),
            log_start_ms: self.policy.start_ms,
            max_logging_delay_ms: self.policy.max_logging_delay_ms,
            rows,
            later_records: records.list_later_records(),
            log,
            objections,
        })
    }
}
