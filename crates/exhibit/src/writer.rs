//! Writes an exhibit from pages of evidence.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{self, File};
use std::io::{BufReader, BufWriter, ErrorKind, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Hash, Record, Registry, RootFingerprint, encode_records};
use pastnet_protocol::SensorId;
use pastnet_verify::format::*;
use pastnet_verify::{Findings, Header, MAX_WHOLE_FILE_BYTES, write_derived_files};
use tempfile::TempDir;

use crate::LogSubjects;
use crate::disclosure::{Contents, SiteRecipient, warn_of_disclosure};
use crate::records::select_records;

/// The content of each of [`ENCLOSED_FILES`].
const ENCLOSED_TEXTS: [&str; ENCLOSED_FILES.len()] = [
    include_str!("../../../verifier/verify_exhibit.py"),
    include_str!("../../../docs/spec/exhibit-format.md"),
    include_str!("../../../docs/spec/evidence-format.md"),
    include_str!("../../../docs/spec/verdicts.md"),
    include_str!("../../../verifier/exhibit_encoding.py"),
    include_str!("../../../verifier/exhibit_registry.py"),
    include_str!("../../../verifier/exhibit_verdicts.py"),
    include_str!("../../../verifier/exhibit_frozen_verdicts.py"),
    include_str!("../../../verifier/exhibit_totals.py"),
    include_str!("../../../docs/spec/series-format.md"),
    include_str!("../../../verifier/exhibit_series.py"),
    include_str!("../../../verifier/exhibit_counter.py"),
    include_str!("../../../verifier/exhibit_schema.py"),
    include_str!("../../../verifier/exhibit_renewal.py"),
    include_str!("../../../verifier/exhibit_frozen_counter.py"),
    include_str!("../../../docs/spec/counters.md"),
    include_str!("../../../docs/spec/counter-definitions.md"),
    include_str!("../../../docs/spec/counter-guide.md"),
    include_str!("../../../verifier/exhibit_sites.py"),
    include_str!("../../../verifier/exhibit_units.py"),
    include_str!("../../../verifier/exhibit_report.py"),
    include_str!("../../../verifier/exhibit_tokens.py"),
    include_str!("../../../verifier/exhibit_voided.py"),
    include_str!("../../../docs/spec/report-format.md"),
    include_str!("../../../verifier/exhibit_pages.py"),
    include_str!("../../../verifier/exhibit_log.py"),
    include_str!("../../../verifier/exhibit_log_proof.py"),
    include_str!("../../../verifier/exhibit_log_records.py"),
    include_str!("../../../verifier/exhibit_policy.py"),
    include_str!("../../../docs/spec/log-format.md"),
    include_str!("../../../docs/spec/policy-format.md"),
];

type FileEncoder = EvidenceEncoder<BufWriter<File>>;

/// Builds an exhibit in a temporary directory beside the output directory, which appears only
/// once the exhibit is complete. Dropping the writer removes everything.
pub struct ExhibitWriter {
    output_directory: PathBuf,
    temporary_directory: TempDir,
    evidence: FileEncoder,
    /// The sensors whose pages are being written. Interleaved pages wait in a file for each sensor.
    open_sensors: BTreeMap<SensorId, (SensorRange, Option<FileEncoder>)>,
    ranges: Vec<SensorRange>,
    subjects: LogSubjects,
    absences: Vec<SensorRange>,
    listed_record_ids: BTreeSet<Hash>,
    /// For each sensor, the record ids that all summaries of its last page name.
    common_record_ids: BTreeMap<SensorId, Vec<Hash>>,
    contents: Contents,
    may_disclose: bool,
}

impl ExhibitWriter {
    /// Starts an exhibit for `output_directory`, which must be absent or empty. See
    /// [`crate::ExhibitRequest::may_disclose`].
    pub fn create(output_directory: &Path, may_disclose: bool) -> Result<Self> {
        let output_directory = std::path::absolute(output_directory)?;
        let name = output_directory.display();
        match fs::read_dir(&output_directory).map(|mut entries| entries.next()) {
            Ok(Some(_)) => bail!("the output directory {name} is not empty"),
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(error)
                    .with_context(|| format!("cannot use {name} as the output directory"));
            }
            _ => {}
        }
        let parent = output_directory
            .parent()
            .context("the output directory has no parent")?;
        let temporary_directory = fs::create_dir_all(parent)
            .and_then(|()| {
                tempfile::Builder::new()
                    .prefix(".exhibit-")
                    .tempdir_in(parent)
            })
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let evidence = File::create(temporary_directory.path().join(EVIDENCE_FILE))?;
        Ok(Self {
            output_directory,
            temporary_directory,
            evidence: EvidenceEncoder::new(BufWriter::new(evidence))?,
            open_sensors: BTreeMap::new(),
            ranges: Vec::new(),
            subjects: LogSubjects::default(),
            absences: Vec::new(),
            listed_record_ids: BTreeSet::new(),
            common_record_ids: BTreeMap::new(),
            contents: Contents::default(),
            may_disclose,
        })
    }

    /// Appends a page. A sensor's pages must follow each other and adjoin in time.
    pub fn write_page(&mut self, page: EvidencePage) -> Result<()> {
        if !self.open_sensors.contains_key(&page.range.sensor) {
            self.end_sensors()?;
        }
        self.add_page(page, false)
    }

    /// If the last page is of `sensor`, adds the time from its end until `resumed_ms` to [`Header::absences`].
    pub fn skip_absence(&mut self, sensor: SensorId, resumed_ms: u64) {
        if let Some((range, _)) = self.open_sensors.get_mut(&sensor)
            && range.to_ms < resumed_ms
        {
            (self.absences).push(SensorRange::new(sensor, range.to_ms, resumed_ms));
            range.to_ms = resumed_ms;
        }
    }

    /// Like [`Self::write_page`], but the pages of several sensors may alternate until
    /// [`Self::end_sensors`].
    pub fn write_interleaved_page(&mut self, page: EvidencePage) -> Result<()> {
        self.add_page(page, true)
    }

    fn add_page(&mut self, page: EvidencePage, is_interleaved: bool) -> Result<()> {
        let (range, spool) = match self.open_sensors.entry(page.range.sensor) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let create_spool = || {
                    let file = tempfile::tempfile_in(self.temporary_directory.path())?;
                    let mut spool = EvidenceEncoder::new(BufWriter::new(file))?;
                    spool.limit_table_size(0);
                    anyhow::Ok(spool)
                };
                let range = SensorRange {
                    to_ms: page.range.from_ms,
                    ..page.range
                };
                entry.insert((range, is_interleaved.then(create_spool).transpose()?))
            }
        };
        ensure!(
            range.to_ms == page.range.from_ms,
            "page {:?} does not continue {range:?}",
            page.range
        );
        range.to_ms = page.range.to_ms;
        self.subjects.add_page(&page);
        self.contents.add_page(&page);
        (self.listed_record_ids)
            .extend((page.summaries.iter()).flat_map(|summary| &summary.record_ids));
        let mut lists = page.summaries.iter().map(|summary| &summary.record_ids);
        let mut common_ids = lists.next().cloned().unwrap_or_default();
        for list in lists {
            if *list != common_ids {
                let ids = BTreeSet::from_iter(list);
                common_ids.retain(|id| ids.contains(id));
            }
        }
        self.common_record_ids.insert(page.range.sensor, common_ids);
        (spool
            .as_mut()
            .unwrap_or(&mut self.evidence)
            .write_page(page))
        .with_context(|| format!("cannot write {EVIDENCE_FILE}"))
    }

    /// Returns, ascending, the sensors of the pages and the devices of `sites` that have a record in
    /// `registry` which a summary of their last page lacks, the remote homes of their sites' records, and the moved devices.
    /// They need [`Header::record_pages`].
    pub fn list_unconfirmed_sensors(&self, registry: &Registry, sites: &[String]) -> Vec<SensorId> {
        let devices = sites
            .iter()
            .flat_map(|site| registry.list_site_devices(site));
        let sensors = BTreeSet::from_iter(devices.chain(self.common_record_ids.keys().copied()));
        let is_unconfirmed = |sensor: &SensorId| {
            let common_ids =
                BTreeSet::from_iter(self.common_record_ids.get(sensor).into_iter().flatten());
            let relevant_ids = registry.list_relevant_record_ids(sensor.cell(), &[*sensor]);
            relevant_ids.iter().any(|id| !common_ids.contains(id))
        };
        let homes = sensors
            .iter()
            .flat_map(|sensor| registry.list_remote_homes(*sensor));
        let unconfirmed = sensors.iter().copied().filter(is_unconfirmed);
        let moved = sites.iter().flat_map(|site| {
            let devices = registry.list_site_devices(site).into_iter();
            devices.filter(move |id| registry.get_site_extent_ms(*id, &[site]) != (0..u64::MAX))
        });
        Vec::from_iter(BTreeSet::from_iter(unconfirmed.chain(homes).chain(moved)))
    }

    /// Appends the pages that were written since the last call to the evidence, by sensor.
    pub fn end_sensors(&mut self) -> Result<()> {
        for (range, spool) in std::mem::take(&mut self.open_sensors).into_values() {
            let append_spool = |spool: FileEncoder| {
                let mut file = spool.finish()?.into_inner()?;
                file.rewind()?;
                EvidenceDecoder::new(BufReader::new(file))?
                    .try_for_each(|page| self.evidence.write_page(page?))
            };
            (spool.map(append_spool).transpose())
                .with_context(|| format!("cannot write {EVIDENCE_FILE}"))?;
            self.ranges.push(range);
        }
        Ok(())
    }

    /// Completes the exhibit without a log proof. See [`Self::add_records`].
    pub fn finish(self, registry: &Registry, header: Header) -> Result<Findings> {
        self.add_records(registry, header)?.finish(Vec::new())
    }

    /// Adds `header` with the pages' ranges, and the records. `registry` must hold every record that a summary lists.
    pub(crate) fn add_records(
        mut self,
        registry: &Registry,
        header: Header,
    ) -> Result<UnprovedExhibit> {
        self.end_sensors()?;
        ensure!(
            !self.ranges.is_empty(),
            "there is no evidence for the requested sensors and range"
        );
        (self.evidence.finish()).with_context(|| format!("cannot write {EVIDENCE_FILE}"))?;
        let directory = self.temporary_directory.path();
        let header = Header {
            version: VERSION,
            ranges: self.ranges,
            absences: self.absences,
            omitted_corrections: (registry.get_omitted_corrections().iter())
                .map(hex::encode)
                .collect(),
            ..header
        };
        // Without a site's later devices, a verifier could not tell that they are later.
        let mut sensors = header.list_sensors();
        sensors.extend(
            header
                .sites
                .iter()
                .flat_map(|site| registry.list_site_devices(site)),
        );
        let void_devices = (header.sites.iter())
            .flat_map(|site| registry.list_void_site_devices(site).into_keys());
        sensors.extend(void_devices.filter(|id| registry.was_sensor_defined(*id)));
        // The page that proves a sensor undefined needs the members of its cell.
        let page_sensors = header.record_pages.iter().map(|page| page.range.sensor);
        sensors.extend(page_sensors.filter(|id| registry.get_sensor(*id).is_none()));
        let void_amendments =
            (header.sites.iter()).flat_map(|site| registry.list_void_site_amendments(site));
        sensors.extend(void_amendments.map(|(id, ..)| id));
        let record_summaries = (header.record_pages.iter().chain(&header.voided_pages))
            .flat_map(|page| &page.summaries);
        (self.listed_record_ids).extend(record_summaries.flat_map(|summary| &summary.record_ids));
        let site_ids = header.list_site_ids(registry);
        let records = select_records(
            registry,
            self.listed_record_ids,
            &sensors,
            self.may_disclose,
        )?;
        let records = Registry::withhold_other_sites(records, &site_ids)?;
        for id in registry.get_omitted_corrections() {
            ensure!(
                records.iter().any(|record| record.id() == *id),
                "the omitted correction {:.12} concerns no device of this exhibit",
                hex::encode(id)
            );
        }
        if !self.may_disclose {
            self.contents.add_records(&records);
            (header.voided_pages.iter()).for_each(|page| self.contents.add_page(page));
            let recipient =
                SiteRecipient::new(registry, &site_ids, &header.sites, &header.list_sensors());
            self.contents.check(registry, &recipient)?;
        }
        fs::write(directory.join(REGISTRY_FILE), encode_records(&records))?;
        fs::write(
            directory.join(HEADER_FILE),
            serde_json::to_string_pretty(&header)? + "\n",
        )?;
        for (name, text) in ENCLOSED_FILES.into_iter().zip(ENCLOSED_TEXTS) {
            fs::write(directory.join(name), text)?;
        }
        self.subjects.ranges =
            Vec::from_iter((header.ranges.iter()).flat_map(|it| header.remove_absences(*it)));
        self.subjects.record_ids = records.iter().map(Record::id).collect();
        Ok(UnprovedExhibit {
            output_directory: self.output_directory,
            temporary_directory: self.temporary_directory,
            fingerprint: registry.fingerprint(),
            subjects: self.subjects,
        })
    }
}

/// An exhibit that has its evidence and records, and lacks its log proof and the derived files.
pub(crate) struct UnprovedExhibit {
    output_directory: PathBuf,
    temporary_directory: TempDir,
    pub fingerprint: RootFingerprint,
    pub subjects: LogSubjects,
}

impl UnprovedExhibit {
    /// Adds those files, and moves the exhibit to the output directory. All verdicts are computed here,
    /// under the exhibit's records, and every signature is checked.
    pub fn finish(self, log_proof: Vec<LogProofItem>) -> Result<Findings> {
        let (directory, mut bytes) = (self.temporary_directory.path(), encode_log_proof(log_proof));
        if bytes.len() as u64 > MAX_WHOLE_FILE_BYTES {
            tracing::warn!(
                "the exhibit omits its cosignatures, which exceed {MAX_WHOLE_FILE_BYTES} bytes; \
                 for `verify --policy`, select fewer cells or a shorter range"
            );
            bytes = encode_log_proof([]);
        }
        fs::write(directory.join(LOG_PROOF_FILE), bytes)?;
        let findings = write_derived_files(directory, self.fingerprint)?;
        warn_of_disclosure(&findings.disclosed_attributes);

        for entry in fs::read_dir(directory)? {
            File::open(entry?.path())?.sync_all()?;
        }
        fs::rename(directory, &self.output_directory).with_context(|| {
            format!(
                "cannot move the exhibit to {}",
                self.output_directory.display()
            )
        })?;
        Ok(findings)
    }
}
