//! An observatory with all its keys, its archive and a log whose cosigners state the true time.

use std::fs;
use std::ops::Range;
use std::path::Path;

use pastnet_archive::Archive;
use pastnet_evidence::read::{Listing, Selection, SensorRange, Summary, SummaryBody};
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Excerpt, MerkleTree, Record, RecordBody, Registry, RootFingerprint, Sensor, SensorBatch,
    SeriesEffect, SeriesEntry, SeriesRecord, Site, SiteList, Statement, StatementKind, Variable,
    decode_records, hash_leaf, list_leaf_entries,
};
use pastnet_exhibit::{LogSubjects, collect_log_proof};
use pastnet_log::test_support::MemoryLog;
use pastnet_log::{Entry, RecordEntry, SealEntry};
use pastnet_protocol::{CellId, SensorId};
use pastnet_storage::Segment;
use pastnet_verify::Header;
use pastnet_verify::format::{
    EvidencePage, LOG_PROOF_FILE, LogProofItem, REGISTRY_FILE, encode_log_proof,
};
use pastnet_verify::totals::{TotalKind, TotalsRequest};

use crate::cases::builder::*;
use crate::cases::sites::HOUR_MS;

/// The two meters of the site `weir`. The operator key has defined the second.
pub const METER: SensorId = SensorId::new(CELL, 20);
pub const SECOND_METER: SensorId = SensorId::new(CELL, 21);
pub const SEAL_HOURS: u32 = 6;
pub const HOUR_COUNT: u32 = 72;
/// The insider acts nine days after the policy's logging delay of the last reading has ended.
pub const ATTACK_MS: u64 = END_MS + 10 * DAY_MS;
/// With these, the log has several bundles.
const OTHER_SEALS_PER_HEAD: u8 = 50;

pub fn get_time_ms(hour: u32) -> u64 {
    START_MS + u64::from(hour) * HOUR_MS
}

/// Returns hourly readings of `value` m3/s.
pub fn create_flow(hours: Range<u32>, value: &str) -> Vec<TestReading> {
    let create_reading =
        |hour| TestReading::at_time(hour, get_time_ms(hour)).with_values(&[value.parse().ok()]);
    hours.map(create_reading).collect()
}

pub fn define_meter(name: &str) -> Sensor {
    Sensor {
        site: "weir".to_owned(),
        variables: [Variable {
            name: "flow".to_owned(),
            unit: "m3/s".to_owned(),
        }]
        .into(),
        sample_period_ms: HOUR_MS,
        attributes: [("parallel meter".to_owned(), "yes".to_owned())].into(),
        ..create_sensor(name)
    }
}

#[derive(Clone)]
pub struct Observatory {
    pub cell: TestCell,
    pub log: MemoryLog,
    pub now_ms: u64,
    /// The leaves of the seals that the stations show.
    pub excerpts: Vec<Excerpt>,
    /// The entries that the next tree head adds.
    pub pending_entries: Vec<Entry>,
    /// Every seal that was ever made, as the archive has it.
    pub segments: Vec<Segment>,
    pub sensors: Vec<SensorId>,
    pub period_ms: Range<u64>,
}

impl Observatory {
    /// Returns the observatory at [`START_MS`], with its records pending.
    pub fn create_empty() -> Self {
        let mut cell = TestCell::new(1);
        cell.migrate_registry(&[]);
        let define = |id, name| RecordBody::Sensors(SensorBatch::new(id, vec![define_meter(name)]));
        cell.add_root_record(define(METER, "meter"));
        cell.add_operator_record(define(SECOND_METER, "second-meter"));
        let sites = vec![Site {
            devices: vec![METER, SECOND_METER],
            name: "weir".to_owned(),
        }];
        cell.add_operator_record(RecordBody::Sites(SiteList { cell: CELL, sites }));
        let entries = cell.registry.list_records().map(RecordEntry::from_record);
        Self {
            log: MemoryLog::new(cell.registry.fingerprint()),
            now_ms: START_MS,
            excerpts: Vec::new(),
            pending_entries: entries.map(Entry::Record).collect(),
            segments: Vec::new(),
            sensors: vec![SECOND_METER, METER],
            period_ms: START_MS..END_MS,
            cell,
        }
    }

    /// Seals the true readings of `hours`, 1 and 2 m3/s, and logs each seal at once if `is_logged`.
    pub fn run_hours(&mut self, hours: Range<u32>, is_logged: bool) {
        for first_hour in hours.step_by(SEAL_HOURS as usize) {
            let hours = first_hour..first_hour + SEAL_HOURS;
            if is_logged {
                self.log_entries();
            }
            self.advance_time(get_time_ms(hours.end));
            let leaves = [(METER, "1"), (SECOND_METER, "2")];
            self.add_seal(&leaves.map(|(id, value)| (id, create_flow(hours.clone(), value))));
        }
        if is_logged {
            self.log_entries();
        }
    }

    /// Returns the honest history of three days, at [`ATTACK_MS`].
    pub fn new() -> Self {
        let mut observatory = Self::create_empty();
        observatory.run_hours(0..HOUR_COUNT, true);
        observatory.wait_for_attack();
        observatory
    }

    pub fn wait_for_attack(&mut self) {
        self.advance_time(ATTACK_MS);
        self.log_entries();
    }

    pub fn advance_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.cell.evolve_keys(now_ms);
    }

    pub fn get_root(&self) -> RootFingerprint {
        self.cell.registry.fingerprint()
    }

    /// Appends the pending entries between seals of another cell, and has the tree head cosigned.
    pub fn log_entries(&mut self) {
        let other_sensor = SensorId::new(CellId(2), 0);
        let leaves = [encode_leaf(
            other_sensor,
            &[TestReading::at_time(0, self.now_ms)],
        )];
        let mut entries = Vec::from_iter((0..OTHER_SEALS_PER_HEAD).map(|number| {
            Entry::Seal(SealEntry::from_leaves(
                other_sensor.cell(),
                [number; 32],
                &leaves,
            ))
        }));
        entries.splice(7..7, self.pending_entries.drain(..));
        self.log.append(&entries, self.now_ms + 60_000);
    }

    /// Signs `statement` with the present keys of the first five members.
    pub fn sign_statement(&self, statement: &Statement) -> Vec<pastnet_evidence::Signature> {
        self.sign_digest(&statement.digest(&self.get_root()))
    }

    fn sign_digest(&self, digest: &[u8; 32]) -> Vec<pastnet_evidence::Signature> {
        let members = &self.cell.registry.get_members(CELL).unwrap()[..5];
        let signers = (members.iter()).map(|it| &self.cell.signers[usize::from(it.station.0)]);
        signers.map(|signer| signer.sign(digest)).collect()
    }

    /// Makes a seal with one leaf for each of `readings`, and its pending entry.
    pub fn add_seal(&mut self, readings: &[(SensorId, Vec<TestReading>)]) {
        let leaves = Vec::from_iter(readings.iter().map(|(id, it)| encode_leaf(*id, it)));
        let tree = MerkleTree::from_leaf_hashes(leaves.iter().map(|it| hash_leaf(it)).collect());
        let statement = Statement::from_tree(StatementKind::Seal, CELL, &tree);
        let signatures = self.sign_statement(&statement);
        let digest = statement.digest(&self.get_root());
        let commitment = self.log.key.derive_salter().compute_commitment(&digest);
        (self.pending_entries).push(Entry::Seal(SealEntry::from_leaves(
            CELL, commitment, &leaves,
        )));
        if let Ok(mut segment) = Segment::build(CELL, &leaves) {
            segment.set_signatures(signatures.clone());
            self.segments.push(segment);
        }
        (self.excerpts).extend((0..).zip(leaves).map(|(leaf_index, leaf)| Excerpt {
            statement,
            signatures: signatures.clone(),
            leaf_index,
            leaf,
            proof: tree.prove(leaf_index as usize),
        }));
    }

    /// Makes the stations hide the leaves of [`METER`] that have a reading in `hours`.
    pub fn remove_leaves(&mut self, hours: Range<u32>) {
        let range = SensorRange::new(METER, get_time_ms(hours.start), get_time_ms(hours.end));
        self.excerpts
            .retain(|excerpt| !overlaps_range(excerpt, range));
    }

    /// Inserts `record`, with a pending entry.
    pub fn insert_record(&mut self, record: Record) -> Record {
        self.cell.registry.insert_all(vec![record.clone()]).unwrap();
        (self.pending_entries).push(Entry::Record(RecordEntry::from_record(&record)));
        record
    }

    pub fn add_root_record(&mut self, body: RecordBody) -> Record {
        let record = (self.cell.root_key).sign_record(&self.get_root(), self.now_ms, body);
        self.insert_record(record.unwrap())
    }

    pub fn add_operator_record(&mut self, issued_at_ms: u64, body: RecordBody) -> Record {
        let record = (self.cell.operator_key).sign_record(&self.get_root(), issued_at_ms, body);
        self.insert_record(record.unwrap())
    }

    /// Adds a series record of both meters over `hours`, without an attestation.
    pub fn add_series_record(
        &mut self,
        issued_at_ms: u64,
        hours: Range<u32>,
        effect: SeriesEffect,
    ) -> Record {
        let entry = SeriesEntry {
            site: "weir".to_owned(),
            variable: "flow".to_owned(),
            from_ms: get_time_ms(hours.start),
            to_ms: Some(get_time_ms(hours.end)),
            effect,
            reason: "survey".to_owned(),
        };
        let body = RecordBody::Series(SeriesRecord {
            sensors: vec![METER, SECOND_METER],
            entry: Some(entry),
        });
        self.add_operator_record(issued_at_ms, body)
    }

    pub fn attest_record(&mut self, record: &Record) -> Record {
        self.insert_record(self.cell.sign_both_rounds(record, self.now_ms))
    }

    /// Makes the stations hide the records for which `is_hidden` is true.
    pub fn remove_records(&mut self, is_hidden: impl Fn(&Record) -> bool) {
        let records = self
            .cell
            .registry
            .list_records()
            .filter(|it| !is_hidden(it));
        self.cell.registry =
            Registry::from_records(self.get_root(), records.cloned().collect()).unwrap();
    }

    /// Returns the page of `range` with summaries of now, which list the shown seals and `unsealed`.
    pub fn create_page(&self, range: SensorRange, unsealed: &[TestReading]) -> EvidencePage {
        let excerpts = self.excerpts.iter().filter(|it| overlaps_range(it, range));
        let selection = Selection {
            cell: CELL,
            sensors: vec![range],
        };
        let body = SummaryBody {
            nonce: [7; 16],
            complete: selection.get_end_cursor(),
            selection,
            as_of_ms: self.now_ms,
            record_ids: (self.cell.registry).list_relevant_record_ids(CELL, &[range.sensor]),
            listings: vec![Listing {
                unsealed: encode_leaf(range.sensor, unsealed),
                sealed: excerpts.clone().map(|it| hash_leaf(&it.leaf)).collect(),
            }],
        };
        let signatures = self.sign_digest(&body.digest(&self.get_root())).into_iter();
        let summaries = signatures.flat_map(|signature| {
            let body = body.clone();
            Vec::from_iter(Summary { body, signature }.extract_excerpts(|_| true))
        });
        EvidencePage {
            range,
            summaries: summaries.collect(),
            excerpts: excerpts.cloned().map(Into::into).collect(),
        }
    }

    /// Returns two pages of each sensor. Their boundary is inside a seal.
    pub fn list_pages(&self) -> Vec<EvidencePage> {
        let times_ms = [
            self.period_ms.start - 2 * HOUR_MS,
            get_time_ms(33),
            self.period_ms.end,
        ];
        let ranges = self.sensors.iter().flat_map(|sensor| {
            (times_ms.windows(2))
                .map(|times_ms| SensorRange::new(*sensor, times_ms[0], times_ms[1]))
        });
        ranges.map(|range| self.create_page(range, &[])).collect()
    }

    /// Writes the exhibit of the site's total from `pages`, with no log proof.
    pub fn write_exhibit(&self, directory: &Path, pages: Vec<EvidencePage>) {
        let other_devices = [METER, SECOND_METER]
            .into_iter()
            .filter(|id| !self.sensors.contains(id));
        let create_page = |id| self.create_page(SensorRange::new(id, u64::MAX - 1, u64::MAX), &[]);
        let registry = &self.cell.registry;
        let is_void = |id: &SensorId| registry.list_void_site_devices("weir").contains_key(id);
        let create_voided_page = |id| self.create_page(SensorRange::new(id, START_MS, END_MS), &[]);
        let header = Header {
            sites: vec!["weir".to_owned()],
            totals: Some(TotalsRequest {
                variable: "flow".to_owned(),
                kind: TotalKind::Rate,
                unit: Default::default(),
                boundaries_ms: vec![self.period_ms.start, self.period_ms.end],
            }),
            record_pages: (other_devices
                .clone()
                .filter(|id| registry.was_sensor_defined(*id)))
            .map(create_page)
            .collect(),
            voided_pages: (other_devices.filter(is_void))
                .filter(|id| {
                    registry
                        .list_records()
                        .any(|it| !registry.is_record_effective(it))
                        && registry.was_sensor_defined(*id)
                })
                .map(create_voided_page)
                .collect(),
            ..Header::default()
        };
        // A seal holds several hours, and so can have a moved meter's readings of another site.
        try_write_exhibit_with(directory, &self.cell, header, pages, true).unwrap();
    }

    /// Writes the archive with the log into `directory`, and returns the exporter's proof for `exhibit`.
    pub fn collect_proof(&self, exhibit: &Path, directory: &Path) -> Vec<LogProofItem> {
        let (root, mut subjects) = (self.get_root(), LogSubjects::default());
        let archive_directory = directory.join(Archive::format_prefix(root));
        write_log(&self.log, &archive_directory.join("log"));
        let archive = Archive::open_without_sync(directory.to_str().unwrap(), root).unwrap();
        read_pages(exhibit)
            .iter()
            .for_each(|page| subjects.add_page(page));
        let header = pastnet_verify::read_header(exhibit).unwrap();
        subjects.ranges =
            Vec::from_iter((header.ranges.iter()).flat_map(|it| header.remove_absences(*it)));
        let records = decode_records(&fs::read(exhibit.join(REGISTRY_FILE)).unwrap()).unwrap();
        subjects.record_ids = records.iter().map(Record::id).collect();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        runtime.unwrap().block_on(async {
            archive
                .save_seal_salter(self.log.key.derive_salter())
                .await
                .unwrap();
            for segment in &self.segments {
                archive.save_segment(CELL, segment).await.unwrap();
            }
            collect_log_proof(&archive, root, &subjects).await.unwrap()
        })
    }
}

fn overlaps_range(excerpt: &Excerpt, range: SensorRange) -> bool {
    excerpt.get_sensor() == Some(range.sensor)
        && list_leaf_entries(&excerpt.leaf).any(|(reading, _)| range.contains(reading.timestamp_ms))
}

pub fn write_log(log: &MemoryLog, directory: &Path) {
    for (path, bytes) in &log.files {
        let path = directory.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}

pub fn write_proof(exhibit: &Path, items: Vec<LogProofItem>) {
    fs::write(exhibit.join(LOG_PROOF_FILE), encode_log_proof(items)).unwrap();
    rewrite_manifest(exhibit);
}
