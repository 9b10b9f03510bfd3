//! Derives an exhibit's rows, totals and report from its evidence, to compare or to write them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use pastnet_anchor::TrustedRoots;
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{
    Rating, Record, RecordBody, Registry, RootFingerprint, SeriesEffect, SeriesEntry,
    decode_records,
};
use pastnet_protocol::SensorId;
use pastnet_rows::format_timestamp;
use sha2::{Digest, Sha256};

use crate::Header;
use crate::comparer::Comparer;
use crate::cosigning::{CosignedSensors, PolicyChecker, PolicyOptions, list_late_corrections};
use crate::evidence_file::check_pages;
use crate::file_system::{FileSystem, LocalFileSystem};
use crate::files::{ExhibitFiles, InputMismatch, Unreadable};
use crate::findings::{ChangeCause, Findings, FindingsBuilder, Incompleteness, SensorFindings};
use crate::format::*;
use crate::hashing_writer::HashingWriter;
use crate::integrator::{Integrator, format_totals_file};
use crate::legacy::verdicts::Rules;
use crate::legacy::version1;
use crate::manifest::{check_manifest, complete_manifest};
use crate::other_rating::{self, OtherRatingIntegrator};
use crate::page_check::{PageChecker, has_trusted_summaries};
use crate::records_file::{RecordsFile, collect_listed_ids, find_as_of_ms, list_as_of_times};
use crate::renewal::Renewals;
use crate::report::{self, Plots, Template};
use crate::requirements::{
    Requirements, check_site, check_total_range, cut_to_site, list_missing_margins,
    list_omitted_devices,
};
use crate::series_records::list_series_changes;
use crate::total_changes::{TotalsRecalculation, describe_omitted_corrections, list_label_changes};
use crate::voided::{check_voided_devices, list_voided_amendments, list_voided_omissions};

/// Inputs to [`verify_exhibit`] that come from outside the exhibit.
#[derive(Default)]
pub struct VerifyOptions {
    /// Records under which the verdicts are computed a second time.
    pub records_files: Vec<RecordsFile>,
    /// Without these, timestamp tokens are only counted.
    pub timestamp_roots: Option<TrustedRoots>,
    /// A rating under which the totals of the required sites, or of all, are computed a second time.
    /// An empty unit stands for that of a site's own rating.
    pub other_rating: Option<Rating>,
    pub requirements: Requirements,
    /// Without it, the exhibit's log proof is not checked.
    pub policy: Option<PolicyOptions>,
}

/// An exhibit whose header and records are valid.
struct Exhibit {
    files: ExhibitFiles,
    header: Header,
    registry: Registry,
    /// The latest as-of time of each sensor's trusted record pages.
    record_times_ms: BTreeMap<SensorId, u64>,
}

/// What the evidence supports, apart from the rows.
struct Derived<'a> {
    findings: Findings,
    plots: Plots<'a>,
    version1_report: Option<String>,
    cosigned: CosignedSensors,
}

fn parse_header(files: &ExhibitFiles) -> Result<Header> {
    Header::parse(&files.read_file(HEADER_FILE)?).context(HEADER_FILE)
}

/// Returns what the exhibit at `path` claims to cover, without verifying it.
pub fn read_header(path: &Path) -> Result<Header> {
    parse_header(&ExhibitFiles::open(&LocalFileSystem, path)?)
}

/// Returns the records of the exhibit at `path`, after checking their signatures but not its evidence.
pub fn read_registry(path: &Path, fingerprint: RootFingerprint) -> Result<Registry> {
    Ok(Exhibit::open(&LocalFileSystem, path, fingerprint)?.registry)
}

impl Exhibit {
    fn open(
        file_system: &'static dyn FileSystem,
        path: &Path,
        fingerprint: RootFingerprint,
    ) -> Result<Self> {
        let files = ExhibitFiles::open(file_system, path)?;
        let header = parse_header(&files)?;
        let mut registry = decode_records(&files.read_file(REGISTRY_FILE)?)
            .and_then(|records| Registry::from_disclosed_records(fingerprint, records))
            .with_context(|| {
                format!(
                    "{REGISTRY_FILE} is not a valid registry of root fingerprint {fingerprint} \
                     (the fingerprint is wrong, or the exhibit is altered or of another deployment)"
                )
            })?;
        header.configure_registry(&mut registry)?;
        registry
            .check_disclosure(&header.list_sensors())
            .and_then(|()| registry.check_site_disclosure(&header.list_site_ids(&registry)))
            .context(REGISTRY_FILE)?;
        if let Some(record) =
            (registry.list_unattested_activations().next()).filter(|_| header.version > 2)
        {
            anyhow::bail!(
                "the time of activation {} rests on an operator key alone; the holder of the root key must run `pastnet migrate` before this exhibit is made",
                hex::encode(record.id())
            );
        }
        // The maker chooses the version, and the frozen rules ignore what these records restrict.
        let mut tenures =
            (registry.list_cells().into_iter()).flat_map(|it| registry.list_tenures(it));
        let has_later_rules = registry.is_migrated()
            || tenures.any(|tenure| tenure.inheritance.is_some())
            || (registry.list_delivery_limits()).any(|(_, limit)| limit.keeps_overdue);
        ensure!(
            header.version > 2 || !has_later_rules,
            "exhibit version {} predates a migration, an inherited secret or a keeps_overdue limit in {REGISTRY_FILE}",
            header.version
        );
        let is_series = |record: &Record| matches!(record.get_body(), RecordBody::Series(_));
        ensure!(
            header.version > 3 || !registry.list_records().any(is_series),
            "exhibit version {} predates the ratings and annotations in {REGISTRY_FILE}",
            header.version
        );
        let is_of_counter = |record: &Record| {
            (record.get_series_entry())
                .is_some_and(|it| matches!(it.effect, SeriesEffect::Counter(_)))
        };
        ensure!(
            header.version > 5 || !registry.list_records().any(is_of_counter),
            "exhibit version {} predates the annotations of counters in {REGISTRY_FILE}",
            header.version
        );
        let is_of_site = |record: &Record| {
            matches!(
                record.get_body(),
                RecordBody::SiteSeries(_) | RecordBody::SiteLink(_)
            )
        };
        ensure!(
            header.version > 5 || !registry.list_records().any(is_of_site),
            "exhibit version {} predates the site records in {REGISTRY_FILE}",
            header.version
        );
        ensure!(
            header.version > 5 || (registry.list_records()).all(|it| it.get_proposal().is_none()),
            "exhibit version {} predates the attestations of two rounds in {REGISTRY_FILE}",
            header.version
        );
        ensure!(
            header.version > 6
                || !(registry.list_records()).any(|it| is_of_site(it) && it.get_version() > 7),
            "exhibit version {} predates the site digests in {REGISTRY_FILE}",
            header.version
        );
        header.check_absences(&registry)?;
        for site in &header.sites {
            check_site(
                &registry,
                &header.ranges,
                site,
                header.get_extent_ms(),
                |_| header.version > 5,
            )?;
        }
        let record_times_ms = list_as_of_times(&registry, &header.record_pages)
            .with_context(|| format!("the record pages of {HEADER_FILE} are invalid"))?;
        Ok(Self {
            files,
            header,
            registry,
            record_times_ms,
        })
    }

    /// Returns the part of `range` that an exhibit of `site` needs.
    fn cut_range(&self, range: SensorRange, site: &str) -> SensorRange {
        match self.header.version {
            ..6 => range,
            _ => cut_to_site(&self.registry, range, site),
        }
    }

    /// Returns for each site with totals their integrator, and their recalculation under a corrected
    /// rule and under `newer_registry`.
    fn create_integrators<'a>(
        &'a self,
        newer_registry: Option<&'a Registry>,
    ) -> Result<Vec<(Integrator<'a>, TotalsRecalculation<'a>)>> {
        let (registry, header) = (&self.registry, &self.header);
        let mut registries = Vec::from_iter(
            [2, 4, 5, 6]
                .contains(&header.version)
                .then_some((ChangeCause::CorrectedRule, registry)),
        );
        registries.extend(newer_registry.map(|newer| (ChangeCause::NewerRecords, newer)));
        let mut integrators = Vec::new();
        if let Some(request) = &header.totals {
            for site in &header.sites {
                let integrator = Integrator::new(registry, site, request, header.version)?;
                for needed in integrator.list_needed_ranges() {
                    check_total_range(registry, &header.ranges, self.cut_range(needed, site))?;
                }
                integrators.push((
                    integrator,
                    TotalsRecalculation::new(&registries, site, request),
                ));
            }
        }
        Ok(integrators)
    }

    /// Returns an entry with `rating` for each site with totals that a rating derives, among
    /// `selected_sites` unless that is empty.
    fn list_other_ratings(&self, rating: &Rating, selected_sites: &[String]) -> Vec<SeriesEntry> {
        let sites = (self.header.sites.iter())
            .filter(|site| selected_sites.is_empty() || selected_sites.contains(site));
        let create_entry = |site: &String| {
            other_rating::create_entry(&self.registry, site, self.header.totals.as_ref()?, rating)
        };
        sites.filter_map(create_entry).collect()
    }

    /// Checks every page and writes its rows to `output`.
    fn derive_rows(
        &self,
        newer_records: Option<(&Registry, &Renewals)>,
        timestamp_roots: Option<&TrustedRoots>,
        policy: Option<&PolicyChecker<'_>>,
        other_ratings: &[SeriesEntry],
        output: impl Write,
    ) -> Result<Derived<'_>> {
        let (registry, header) = (&self.registry, &self.header);
        let (newer_registry, renewals) = newer_records.unzip();
        let checker = PageChecker {
            registry,
            newer_registry,
            renewals,
            timestamp_roots,
            policy,
            version: header.version,
            frozen_rules: match header.version {
                1 => Some(Rules::Version1),
                2 => Some(Rules::Version2),
                _ => None,
            },
        };
        let mut findings = FindingsBuilder::new(registry, header)?;
        let mut integrators = self.create_integrators(newer_registry)?;
        let mut other_integrators = Vec::from_iter(other_ratings.iter().filter_map(|entry| {
            Some(OtherRatingIntegrator::new(
                registry,
                entry,
                header.totals.as_ref()?,
            ))
        }));
        let (mut plots, mut cosigned) = (Plots::default(), CosignedSensors::default());
        let mut version1_report = (header.version == 1).then(version1::Report::default);
        let row_count = check_pages(&self.files, checker, header, output, |page| {
            let update_findings = || {
                findings.add_page(page);
                cosigned.add_page(page.range.sensor, &page.cosigned);
                let certified = (page.readings.iter()).filter(|reading| reading.is_certified());
                match &mut version1_report {
                    Some(report) => report.add_page(registry, page),
                    None => {
                        plots.add_readings(registry, header.version, page.range.sensor, certified)
                    }
                }
            };
            let update_totals = || {
                for (integrator, recalculation) in &mut integrators {
                    integrator.add_page(page)?;
                    recalculation.add_page(page);
                }
                for integrator in &mut other_integrators {
                    integrator.add_page(page);
                }
                Ok(())
            };
            rayon::join(update_totals, update_findings).0
        })?;
        let mut findings = findings.finish(self.compute_id()?);
        findings.check_dependent_sensors(
            [registry, newer_registry.unwrap_or(registry)],
            header,
            &self.record_times_ms,
        );
        findings.voided_devices = check_voided_devices(registry, header, findings.as_of_ms)?;
        findings.voided_amendments = (header.sites.iter())
            .flat_map(|site| list_voided_amendments(registry, site))
            .collect();
        let omissions = list_voided_omissions(registry, header, &findings);
        findings.missing_evidence.extend(omissions);
        findings.derived_row_count = row_count.saturating_sub(findings.count_rows());
        for ((mut integrator, recalculation), site) in integrators.into_iter().zip(&header.sites) {
            let cut_range = |range| self.cut_range(range, site);
            if let Err(error) = integrator.check_adjustments(registry) {
                (findings.missing_evidence).push(format!("{error}, and use a new exhibit"));
            }
            (findings.missing_evidence).extend(list_missing_margins(
                registry,
                &header.ranges,
                &integrator,
                cut_range,
            ));
            let (totals, counter_explanation) = integrator.finish()?;
            (findings.legacy_explanations)
                .extend(counter_explanation.map(|it| (totals.site.clone(), it)));
            (findings.missing_evidence).extend(totals.counter.lacks_readings().then(|| format!(
"the total of site {:?} depends on readings outside the evidence; use a new exhibit from the stations", totals.site)));
            let has_evidence =
                |range| check_total_range(registry, &header.ranges, cut_range(range)).is_ok();
            recalculation.add_changes((&totals, header.version), has_evidence, &mut findings);
            findings.totals.push(totals);
        }
        findings.other_rating_totals = (other_integrators
            .into_iter()
            .map(OtherRatingIntegrator::finish))
        .collect();
        let newer_registry = newer_registry.unwrap_or(registry);
        for site in &header.sites {
            (findings.missing_evidence).extend(list_omitted_devices(
                newer_registry,
                &findings.sensors,
                site,
            ));
        }
        for page in &header.record_pages {
            if has_trusted_summaries(newer_registry, page.range, &page.summaries) {
                continue;
            }
            if newer_records.is_some() {
                findings.has_superseded_summaries = true;
            } else {
                let cell = page.range.sensor.cell();
                (findings.completeness_warnings)
                    .insert(Incompleteness::UntrustedSummaries { cell }.to_string());
            }
        }
        if let Some(sensor) = findings
            .find_late_sensor()
            .filter(|_| (2..5).contains(&header.version))
        {
            findings.corrections.insert(format!(
                "the report claims the whole period, but the evidence of sensor {:?} starts only at {}",
                sensor.sensor,
                format_timestamp(sensor.from_ms)
            ));
        }
        findings.unattested_activations = (newer_registry.list_unattested_activations())
            .map(|record| hex::encode(record.id()))
            .collect();
        findings.amendments = (findings.sensors.iter())
            .flat_map(|sensor| list_label_changes(sensor, registry, newer_registry))
            .collect();
        findings.omitted_corrections =
            describe_omitted_corrections(newer_registry, &findings.sensors);
        self.compare_series_order(&mut findings);
        for sensor in findings.sensors.iter().filter(|_| newer_records.is_some()) {
            let compromise_time_ms =
                (newer_registry.get_compromise_time_ms(sensor.id)).filter(|it| {
                    Some(*it) != sensor.compromise_time_ms
                        && sensor.changes.iter().any(|it| it.was_verified)
                });
            (findings.new_compromise_times_ms)
                .extend(compromise_time_ms.map(|it| (sensor.sensor.clone(), it)));
            let complete = SensorRange::new(sensor.id, sensor.from_ms, sensor.complete_until_ms);
            for range in header.remove_absences(complete) {
                (findings.series_changes)
                    .extend(list_series_changes([registry, newer_registry], range));
            }
        }
        Ok(Derived {
            version1_report: version1_report.map(|report| report.render(registry, &findings)),
            findings,
            plots,
            cosigned,
        })
    }

    /// Adds a correction for each sensor whose series records have another effect in the present stored order.
    fn compare_series_order(&self, findings: &mut Findings) {
        if !(4..7).contains(&self.header.version) {
            return;
        }
        let mut present = self.registry.clone();
        present.use_series_issue_times(false);
        let is_changed = |sensor: &&SensorFindings| {
            let complete = SensorRange::new(sensor.id, sensor.from_ms, sensor.complete_until_ms);
            (self.header.remove_absences(complete).into_iter())
                .any(|range| !list_series_changes([&self.registry, &present], range).is_empty())
        };
        (findings.corrections).extend(findings.sensors.iter().filter(is_changed).map(|sensor| {
            format!(
                "under a corrected rule, a record of sensor {:?} that was dated in the future no longer outranks later ones",
                sensor.sensor
            )
        }));
    }

    fn compute_id(&self) -> Result<String> {
        let mut hasher = Sha256::new_with_prefix(b"pastnet/exhibit-id/v1");
        for name in [
            HEADER_FILE,
            REGISTRY_FILE,
            get_evidence_file(self.header.version),
        ] {
            hasher.update(self.files.get_hash(name)?);
        }
        let groups: Vec<String> = hasher.finalize()[..16].chunks(4).map(hex::encode).collect();
        Ok(groups.join("-"))
    }

    /// Passes a sink to `write` that fails unless it gets exactly the bytes of the file `name`.
    fn compare_file<T>(
        &self,
        name: &'static str,
        write: impl FnOnce(&mut dyn Write) -> Result<T>,
    ) -> Result<T> {
        self.files.stream_file(name, |input| {
            let mut comparer = Comparer::new(name, input);
            let output = write(&mut comparer)?;
            comparer.finish()?;
            Ok(output)
        })
    }

    fn compare_text(&self, name: &'static str, expected: &str) -> Result<()> {
        self.compare_file(name, |output| Ok(output.write_all(expected.as_bytes())?))
    }

    /// Compares the totals and the report. Returns a warning if the report cannot be compared, and
    /// adds what it misstates to the findings' corrections.
    fn check_summary_files(&self, derived: &mut Derived) -> Result<Option<String>> {
        if self.header.totals.is_some() {
            let totals = format_totals_file(&derived.findings.totals, &self.header);
            self.compare_text(TOTALS_FILE, &totals)?;
        } else {
            ensure!(
                !self.files.has_file(TOTALS_FILE)?,
                "{TOTALS_FILE} is not part of the exhibit, which has no totals; no evidence supports that file"
            );
        }
        let expected = match &derived.version1_report {
            Some(report) => report,
            None => match Template::accept(self.files.read_file(TEMPLATE_FILE)?) {
                Some(template) => {
                    ensure!(
                        template.can_describe(self.header.version),
                        "{TEMPLATE_FILE} is that of exhibit version {}, and cannot describe version {}",
                        template.exhibit_version,
                        self.header.version
                    );
                    let misstatements = template.list_misstatements(
                        &self.registry,
                        &self.header,
                        &derived.findings,
                    );
                    derived.findings.corrections.extend(misstatements);
                    &self.render_report(&template.text, derived)?
                }
                None => {
                    return Ok(Some(format!(
                        "{REPORT_FILE} was not checked, so do not rely on it: {TEMPLATE_FILE} is altered or \
                         is from a later release than this verifier"
                    )));
                }
            },
        };
        ensure!(
            self.files.read_file(REPORT_FILE)? == expected.as_bytes(),
            "{REPORT_FILE} does not match the evidence"
        );
        Ok(None)
    }

    fn render_report(&self, template: &str, derived: &Derived) -> Result<String> {
        report::render_report(
            template,
            &self.registry,
            &self.header,
            &derived.findings,
            &derived.plots,
        )
    }
}

/// Derives and writes the rows, totals, report and manifest of the exhibit in `directory`, which has all
/// its other files.
pub fn write_derived_files(directory: &Path, fingerprint: RootFingerprint) -> Result<Findings> {
    write_derived_files_with(directory, fingerprint, report::TEMPLATE)
}

/// Like [`write_derived_files`], with the report of `template`.
pub fn write_derived_files_with(
    directory: &Path,
    fingerprint: RootFingerprint,
    template: &str,
) -> Result<Findings> {
    let exhibit = Exhibit::open(&LocalFileSystem, directory, fingerprint)?;
    let file = HashingWriter::new(File::create(directory.join(READINGS_FILE))?);
    let mut rows = BufWriter::with_capacity(1 << 20, file);
    let derived = exhibit.derive_rows(None, None, None, &[], &mut rows)?;
    let file = rows.into_inner().map_err(io::IntoInnerError::into_error)?;
    exhibit.files.set_hash(READINGS_FILE, file.finish());
    let write_file =
        |name: &str, text: &str| -> io::Result<()> { fs::write(directory.join(name), text) };
    if exhibit.header.totals.is_some() {
        write_file(
            TOTALS_FILE,
            &format_totals_file(&derived.findings.totals, &exhibit.header),
        )?;
    }
    write_file(TEMPLATE_FILE, template)?;
    write_file(REPORT_FILE, &exhibit.render_report(template, &derived)?)?;
    complete_manifest(directory, &exhibit.files, &exhibit.header)?;
    Ok(derived.findings)
}

/// Returns the charts, tables and calculations of the exhibit at `path` as HTML, from its evidence. Before
/// version 6 they are its own report, so the caller must have verified that.
pub fn render_details(path: &Path, fingerprint: RootFingerprint) -> Result<String> {
    let exhibit = Exhibit::open(&LocalFileSystem, path, fingerprint)?;
    if exhibit.header.version < 6 {
        return Ok(String::from_utf8(exhibit.files.read_file(REPORT_FILE)?)?);
    }
    let derived = exhibit.derive_rows(None, None, None, &[], io::sink())?;
    exhibit.render_report(report::DETAILS_TEMPLATE, &derived)
}

/// Checks that the exhibit at `path` has exactly the rows, verdicts, totals and report that its
/// evidence supports under the root key `fingerprint`. An error that is no [`crate::Unreadable`]
/// rejects the exhibit. The caller must also consider [`Findings::is_conclusive`].
pub fn verify_exhibit(
    path: &Path,
    fingerprint: RootFingerprint,
    options: VerifyOptions,
) -> Result<Findings> {
    Ok(verify_exhibit_in(&LocalFileSystem, path, fingerprint, options)?.0)
}

/// Like [`verify_exhibit`], with `path` in `file_system`. Also returns the files that were read.
pub(crate) fn verify_exhibit_in(
    file_system: &'static dyn FileSystem,
    path: &Path,
    fingerprint: RootFingerprint,
    options: VerifyOptions,
) -> Result<(Findings, ExhibitFiles)> {
    let exhibit = Exhibit::open(file_system, path, fingerprint)?;
    let ranges = &exhibit.header.ranges;
    let has_records = !options.records_files.is_empty();
    let (mut records, mut pages, mut evidence) = (Vec::new(), Vec::new(), Vec::new());
    for file in options.records_files {
        records.extend(file.records);
        pages.extend(file.pages);
        evidence.extend(file.evidence);
    }
    ensure!(
        (records
            .iter()
            .filter(|it| matches!(it.get_body(), RecordBody::Parameters(_))))
        .all(|record| exhibit.registry.is_root_key(record.get_signer())),
        Unreadable(format!(
            "the newer records are of another deployment than root fingerprint {fingerprint}"
        ))
    );
    let add_records = || {
        let records = exhibit.registry.list_records().cloned().chain(records);
        let mut registry = Registry::from_disclosed_records(fingerprint, records.collect())?;
        let mut omitted_ids = exhibit.registry.get_omitted_corrections().clone();
        if let Some(options) = options.policy.as_ref().filter(|it| it.log.is_some()) {
            let late_ids = list_late_corrections(&options.policy, &registry);
            omitted_ids.extend(late_ids.filter(|id| exhibit.registry.get_record(id).is_none()));
        }
        registry.set_omitted_corrections(omitted_ids);
        let site_ids = exhibit.header.list_site_ids(&exhibit.registry);
        (registry.check_disclosure(&exhibit.header.list_sensors()))
            .and_then(|()| registry.check_site_disclosure(&site_ids))
            .map_err(|error| {
                Unreadable(format!(
                    "{error}; use the output of `pastnet records` for the whole exhibit"
                ))
            })?;
        let as_of_ms = find_as_of_ms(
            &registry,
            &pages,
            ranges,
            exhibit
                .header
                .sites
                .iter()
                .chain(&options.requirements.sites),
        )?;
        anyhow::Ok((registry, as_of_ms))
    };
    let (newer_registry, records_as_of_ms) =
        add_records().context("the newer records are invalid")?;
    let renewals = Renewals::new(&newer_registry, evidence);
    pages.retain(|page| has_trusted_summaries(&newer_registry, page.range, &page.summaries));

    let other_ratings = (options.other_rating.as_ref()).map_or(Vec::new(), |rating| {
        exhibit.list_other_ratings(rating, &options.requirements.sites)
    });
    let policy = (options.policy.as_ref())
        .map(|options| {
            PolicyChecker::new(options, &exhibit.registry, &exhibit.header, &exhibit.files)
        })
        .transpose()?;
    let mut derived = exhibit.compare_file(READINGS_FILE, |output| {
        let newer_records = Some((&newer_registry, &renewals))
            .filter(|_| newer_registry.len() > exhibit.registry.len());
        exhibit.derive_rows(
            newer_records,
            options.timestamp_roots.as_ref(),
            policy.as_ref(),
            &other_ratings,
            output,
        )
    })?;
    let report_warning = exhibit.check_summary_files(&mut derived)?;
    check_manifest(&exhibit.files, &exhibit.header)?;

    let mut findings = derived.findings;
    findings.records_as_of_ms = records_as_of_ms;
    findings.confirm_records(
        &newer_registry,
        exhibit
            .header
            .sites
            .iter()
            .chain(&options.requirements.sites),
        collect_listed_ids(&newer_registry, &pages),
    );
    (options
        .requirements
        .check(&newer_registry, ranges, &findings))
    .map_err(|error| describe_mismatch(error, &findings))?;
    findings.cosigning = policy
        .map(|it| {
            it.finish(
                &derived.cosigned,
                &findings,
                &newer_registry,
                &options.requirements,
            )
        })
        .transpose()?;
    let warnings = [
        report_warning,
        (findings.cosigning.is_none() && !findings.omitted_corrections.is_empty()).then(|| {
            "it omits a correction of the past, which only --policy can show to be late".to_owned()
        }),
        (options.other_rating.is_some() && other_ratings.is_empty()).then(|| {
            "--rating was not applied, because no rating derives the totals of a selected site"
                .to_owned()
        }),
        describe_stale_records(&findings).filter(|_| has_records),
        (options.requirements).describe_open_gap(&newer_registry, &findings),
        describe_missing_tokens(&findings).filter(|_| options.timestamp_roots.is_some()),
        (exhibit.header.version == 1 && !options.requirements.sites.is_empty()).then(|| {
            "a version 1 exhibit cannot prove that it has every device of a site".to_owned()
        }),
    ];
    findings.warnings.extend(warnings.into_iter().flatten());
    let relabelled = (findings.sensors.iter())
        .filter(|sensor| is_relabelled(sensor, &exhibit.registry, &newer_registry));
    findings.relabelled_sensors = relabelled.map(|sensor| sensor.sensor.clone()).collect();
    Ok((findings, exhibit.files))
}

/// Adds the sites of the exhibit to `error`, which is an unmet requirement, since a name may be mistyped.
fn describe_mismatch(error: anyhow::Error, findings: &Findings) -> InputMismatch {
    let sites = BTreeSet::from_iter(findings.sensors.iter().flat_map(|it| &it.range_sites));
    let names = report::shorten_list(sites.iter().map(|it| format!("{it:?}")), sites.len() as u64);
    InputMismatch(format!(
        "{error:#}. Its rows match its evidence, and are of the sites {}",
        Vec::from_iter(names).join(", ")
    ))
}

/// Returns whether `newer` gives a covered time of `sensor` another site, name, variable or unit.
fn is_relabelled(sensor: &SensorFindings, registry: &Registry, newer: &Registry) -> bool {
    let get_labels = |registry: &Registry, time_ms| {
        let definition = registry.get_sensor_at(sensor.id, time_ms)?;
        Some((
            (definition.site.clone(), definition.get_site_id().to_owned()),
            definition.name.clone(),
            definition.variables.clone(),
        ))
    };
    (registry
        .list_sensor_versions(sensor.id)
        .chain(newer.list_sensor_versions(sensor.id)))
    .map(|(from_ms, _)| from_ms.max(sensor.from_ms))
    .filter(|time_ms| *time_ms < sensor.complete_until_ms)
    .any(|time_ms| get_labels(registry, time_ms) != get_labels(newer, time_ms))
}

fn describe_stale_records(findings: &Findings) -> Option<String> {
    let cause = match findings.records_as_of_ms {
        None => "have no signed as-of time for every sensor of the exhibit and device of its sites"
            .to_owned(),
        Some(as_of_ms) if as_of_ms < findings.declarations_as_of_ms => {
            format!(
                "are as of {}, which is before the exhibit",
                format_timestamp(as_of_ms)
            )
        }
        Some(_) => return None,
    };
    Some(format!(
        "the newer records {cause}, so later declarations may be missing; use the current output of `pastnet records`"
    ))
}

fn describe_missing_tokens(findings: &Findings) -> Option<String> {
    let (count, verified_count) = (
        findings.anchors.row_count,
        findings.anchors.verified_row_count,
    );
    (count < verified_count.max(1)).then(|| {
        format!("only {count} of {verified_count} verified rows have a valid token from a trusted timestamp authority")
    })
}
