//! Writes an exhibit from pages of evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Hash, Registry, encode_records};
use pastnet_protocol::{CellId, SensorId};
use tempfile::TempDir;

use crate::evidence_file::EvidenceFile;
use crate::findings::Findings;
use crate::format::{
    EVIDENCE_FILE, EvidencePage, HEADER_FILE, Header, READINGS_FILE, REGISTRY_FILE, REPORT_FILE,
    VERSION,
};
use crate::manifest::write_manifest;

/// Builds an exhibit in a temporary directory beside the output directory, which appears only
/// once the exhibit is complete. Dropping the writer removes everything.
pub struct ExhibitWriter {
    output_directory: PathBuf,
    temporary_directory: TempDir,
    evidence: BufWriter<File>,
    ranges: Vec<SensorRange>,
    listed_record_ids: BTreeSet<Hash>,
}

impl ExhibitWriter {
    /// Starts an exhibit for `output_directory`, which must be absent or empty.
    pub fn create(output_directory: &Path) -> Result<Self> {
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
        let evidence = BufWriter::new(File::create(
            temporary_directory.path().join(EVIDENCE_FILE),
        )?);
        Ok(Self {
            output_directory,
            temporary_directory,
            evidence,
            ranges: Vec::new(),
            listed_record_ids: BTreeSet::new(),
        })
    }

    /// Appends a page. Sensors must ascend, and a sensor's pages must adjoin in time.
    pub fn write_page(&mut self, page: EvidencePage) -> Result<()> {
        match self.ranges.last_mut() {
            Some(range) if range.sensor >= page.range.sensor => {
                ensure!(
                    range.sensor == page.range.sensor && range.to_ms == page.range.from_ms,
                    "page {:?} does not continue {range:?}",
                    page.range
                );
                range.to_ms = page.range.to_ms;
            }
            _ => self.ranges.push(page.range),
        }
        self.listed_record_ids.extend(
            page.summaries
                .iter()
                .flat_map(|summary| &summary.record_ids),
        );
        self.evidence
            .write_all(&page.into_line())
            .with_context(|| format!("cannot write {EVIDENCE_FILE}"))
    }

    /// Adds the records, rows, report and manifest, and moves the exhibit to the output
    /// directory. `registry` must hold every record that a summary lists. All verdicts are
    /// computed here, under that one registry, and every signature is checked.
    pub fn finish(mut self, registry: &Registry) -> Result<Findings> {
        ensure!(
            !self.ranges.is_empty(),
            "there is no evidence for the requested sensors and range"
        );
        self.evidence.flush()?;
        let directory = self.temporary_directory.path();
        let registry = Arc::new(self.select_records(registry)?);
        fs::write(
            directory.join(REGISTRY_FILE),
            encode_records(registry.list_records()),
        )?;
        let header = Header {
            version: VERSION,
            ranges: self.ranges,
        };
        fs::write(
            directory.join(HEADER_FILE),
            serde_json::to_string_pretty(&header)? + "\n",
        )?;

        let evidence = EvidenceFile {
            directory,
            ranges: &header.ranges,
            registry: &registry,
            newer_registry: None,
            timestamp_roots: None,
        };
        let rows = File::create(directory.join(READINGS_FILE))?;
        let (findings, report, _) = evidence.derive_rows(rows)?;
        fs::write(directory.join(REPORT_FILE), report)?;
        write_manifest(directory)?;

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

    /// Returns the records that the summaries list, and those that affect the sensors or the
    /// other devices of their sites.
    fn select_records(&self, registry: &Registry) -> Result<Registry> {
        let mut sensors_by_cell: BTreeMap<CellId, Vec<SensorId>> = BTreeMap::new();
        for range in &self.ranges {
            let site = registry.get_sensor(range.sensor).map(|sensor| &sensor.site);
            for sensor in site
                .into_iter()
                .flat_map(|site| registry.list_site_sensors(site))
            {
                sensors_by_cell
                    .entry(sensor.cell())
                    .or_default()
                    .push(sensor);
            }
        }
        let mut ids = self.listed_record_ids.clone();
        for (cell, sensors) in sensors_by_cell {
            ids.extend(registry.list_relevant_record_ids(cell, &sensors));
        }
        let mut records = Vec::new();
        for id in &ids {
            let record = registry.get_record(id).with_context(|| {
                format!("a summary lists the unknown record {}", hex::encode(id))
            })?;
            records.extend(registry.list_dependencies(record));
            records.push(record.clone());
        }
        Ok(Registry::from_records(registry.fingerprint(), records)?)
    }
}
