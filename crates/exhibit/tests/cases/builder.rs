//! Builds exhibits from a [`TestCell`] and tampers with them.

use std::fs;
use std::io::{Cursor, Write};
use std::ops::Range;
use std::path::Path;

use ed25519_dalek::{Signer, SigningKey};
use pastnet_evidence::read::{Listing, Selection, SensorRange, Summary, SummaryBody};
use pastnet_evidence::test_support::*;
use pastnet_evidence::{
    Amendment, Declaration, Device, EndOfService, Excerpt, FieldValue, KEY_PERIOD_MS, MerkleTree,
    RecordBody, RootFingerprint, SensorAmendment, Statement, StatementKind, Subject,
    get_period_start_ms, hash_leaf,
};
use pastnet_exhibit::ExhibitWriter;
use pastnet_protocol::SensorId;
use pastnet_verify::format::{
    EVIDENCE_FILE, EvidenceDecoder, EvidenceEncoder, EvidencePage, JSON_EVIDENCE_FILE, VERSION,
};
use pastnet_verify::{Findings, Header, RecordsFile, write_manifest};
use rand::Rng;
use sha2::{Digest, Sha256};

pub const DAY_MS: u64 = 86_400_000;
/// The exhibit of [`History`] has one page for each day.
pub const DAY_COUNT: u32 = 3;
pub const READINGS_PER_DAY: u32 = 24;
pub const END_MS: u64 = START_MS + DAY_COUNT as u64 * DAY_MS;

/// Returns the hourly readings of `day`.
pub fn create_day_readings(day: u32) -> Vec<TestReading> {
    let indices = day * READINGS_PER_DAY..(day + 1) * READINGS_PER_DAY;
    indices
        .map(|index| TestReading::at_time(index, START_MS + u64::from(index) * KEY_PERIOD_MS))
        .collect()
}

/// Returns the page over `times_ms` in which stations 0 to 4 all give `listing`.
pub fn create_page(
    cell: &TestCell,
    times_ms: Range<u64>,
    as_of_ms: u64,
    listing: &Listing,
    excerpts: Vec<Excerpt>,
) -> EvidencePage {
    let summaries =
        (0..5).map(|station| cell.sign_summary(station, times_ms.clone(), as_of_ms, listing));
    EvidencePage {
        range: SensorRange {
            sensor: SENSOR,
            from_ms: times_ms.start,
            to_ms: times_ms.end,
        },
        summaries: summaries
            .flat_map(|summary| summary.extract_excerpts(|range| range.sensor == SENSOR))
            .collect(),
        excerpts: excerpts.into_iter().map(Into::into).collect(),
    }
}

/// Returns the page of any sensor of the cell, in which `sealed` are in one seal and stations 0 to 4
/// also list `unsealed`.
pub fn create_sensor_page(
    cell: &TestCell,
    range: SensorRange,
    as_of_ms: u64,
    sealed: &[TestReading],
    unsealed: &[TestReading],
) -> EvidencePage {
    let fingerprint = cell.registry.fingerprint();
    let leaf = encode_leaf(range.sensor, sealed);
    let tree = MerkleTree::from_leaf_hashes(vec![hash_leaf(&leaf)]);
    let statement = Statement::from_tree(StatementKind::Seal, CELL, &tree);
    let selection = Selection {
        cell: range.sensor.cell(),
        sensors: vec![range],
    };
    let body = SummaryBody {
        nonce: [7; 16],
        complete: selection.get_end_cursor(),
        selection,
        as_of_ms,
        record_ids: cell
            .registry
            .list_relevant_record_ids(range.sensor.cell(), &[range.sensor]),
        listings: vec![Listing {
            unsealed: encode_leaf(range.sensor, unsealed),
            sealed: Vec::from_iter((!sealed.is_empty()).then(|| hash_leaf(&leaf))),
        }],
    };
    let sign = |digest| {
        cell.signers[..5]
            .iter()
            .map(move |signer| signer.sign(&digest))
    };
    let summaries = sign(body.digest(&fingerprint)).map(|signature| Summary {
        body: body.clone(),
        signature,
    });
    let seal = Excerpt {
        statement,
        signatures: sign(statement.digest(&fingerprint)).collect(),
        leaf_index: 0,
        leaf,
        proof: Vec::new(),
    };
    EvidencePage {
        range,
        summaries: summaries
            .flat_map(|summary| summary.extract_excerpts(|_| true))
            .collect(),
        excerpts: Vec::from_iter((!sealed.is_empty()).then(|| seal.into())),
    }
}

/// Returns what `pastnet records` writes for `sensors` at the start of the keys' period.
pub fn create_records_file(cell: &TestCell, sensors: &[SensorId]) -> RecordsFile {
    let as_of_ms = get_period_start_ms(cell.signers[0].period());
    let create_empty_page = |&sensor| {
        let range = SensorRange {
            sensor,
            from_ms: 0,
            to_ms: 1,
        };
        create_sensor_page(cell, range, as_of_ms, &[], &[])
    };
    RecordsFile {
        records: cell.registry.disclose_records([], sensors).unwrap(),
        pages: sensors.iter().map(create_empty_page).collect(),
        evidence: Vec::new(),
    }
}

pub fn try_write_exhibit(
    directory: &Path,
    cell: &TestCell,
    header: Header,
    pages: Vec<EvidencePage>,
) -> anyhow::Result<Findings> {
    // A `series` of another site cannot be withheld.
    let may_disclose =
        (cell.registry.list_records()).any(|it| matches!(it.get_body(), RecordBody::Series(_)));
    try_write_exhibit_with(directory, cell, header, pages, may_disclose)
}

/// Like [`try_write_exhibit`], with `--disclose` if `may_disclose`.
pub fn try_write_exhibit_with(
    directory: &Path,
    cell: &TestCell,
    header: Header,
    pages: Vec<EvidencePage>,
    may_disclose: bool,
) -> anyhow::Result<Findings> {
    let mut writer = ExhibitWriter::create(directory, may_disclose)?;
    for page in pages {
        writer.skip_absence(page.range.sensor, page.range.from_ms);
        writer.write_page(page)?;
    }
    writer.finish(&cell.registry, header)
}

/// Writes the exhibit of `pages` under the registry of `cell`.
pub fn write_exhibit(directory: &Path, cell: &TestCell, pages: Vec<EvidencePage>) -> Findings {
    try_write_exhibit(directory, cell, Header::default(), pages).unwrap()
}

/// Three days of an hourly sensor, each sealed at its end.
#[derive(Clone)]
pub struct History {
    pub cell: TestCell,
    /// By day.
    pub seals: Vec<Vec<Excerpt>>,
}

impl History {
    pub fn new(seed: u8) -> Self {
        let mut cell = TestCell::new(seed);
        let sensor = pastnet_evidence::Sensor {
            sample_period_ms: KEY_PERIOD_MS,
            ..create_sensor("sensor-5")
        };
        redefine_sensor(&mut cell, sensor);
        let seal_day = |day| {
            cell.evolve_keys(START_MS + u64::from(day + 1) * DAY_MS - 1);
            vec![cell.sign_seal(0..5, &create_day_readings(day))]
        };
        let seals = (0..DAY_COUNT).map(seal_day).collect();
        cell.evolve_keys(END_MS);
        Self { cell, seals }
    }

    /// Adds a fork declaration that `stations` signed with their keys in `signing_cell`.
    pub fn declare_fork(
        &mut self,
        mut signing_cell: TestCell,
        stations: std::ops::Range<usize>,
        at_ms: u64,
    ) -> pastnet_evidence::Record {
        let record = signing_cell.add_fork_declaration(stations, 0, at_ms);
        self.cell.registry.insert_all(vec![record.clone()]).unwrap();
        record
    }

    /// Signs all seals again with the present keys.
    pub fn sign_again(&mut self) {
        self.seals = (0..DAY_COUNT)
            .map(|day| vec![self.cell.sign_seal(0..7, &create_day_readings(day))])
            .collect();
    }

    pub fn list_pages(&self) -> Vec<EvidencePage> {
        let as_of_ms = get_period_start_ms(self.cell.signers[0].period());
        let create_day_page = |(day, seals): (u64, &Vec<Excerpt>)| {
            let from_ms = START_MS + day * DAY_MS;
            create_page(
                &self.cell,
                from_ms..from_ms + DAY_MS,
                as_of_ms,
                &create_listing(&[], seals),
                seals.clone(),
            )
        };
        (0..).zip(&self.seals).map(create_day_page).collect()
    }

    /// Returns the pages with the second day's replaced by genuine summaries from before that day.
    pub fn list_pages_with_early_summaries(&self) -> Vec<EvidencePage> {
        let (mut pages, from_ms) = (self.list_pages(), START_MS + DAY_MS);
        pages[1] = create_page(
            &self.cell,
            from_ms..from_ms + DAY_MS,
            from_ms,
            &create_listing(&[], &[]),
            Vec::new(),
        );
        pages
    }

    pub fn write(&self, directory: &Path) -> Findings {
        write_exhibit(directory, &self.cell, self.list_pages())
    }
}

/// Gives [`SENSOR`] a later root-signed definition.
pub fn redefine_sensor(cell: &mut TestCell, sensor: pastnet_evidence::Sensor) {
    let batch = pastnet_evidence::SensorBatch::new(SENSOR, vec![sensor]);
    cell.add_root_record(RecordBody::Sensors(batch));
}

/// Amends `sensor` from `corrected_from_ms`, or else from [`END_MS`], at which the cell stores it.
pub fn amend_sensor(
    cell: &mut TestCell,
    sensor: SensorId,
    corrected_from_ms: Option<u64>,
    value: FieldValue,
) {
    let record = cell.add_root_record(create_amendment(sensor, corrected_from_ms, value));
    cell.activate_record(&record, END_MS);
}

pub fn create_amendment(
    sensor: SensorId,
    corrected_from_ms: Option<u64>,
    value: FieldValue,
) -> RecordBody {
    RecordBody::Amendment(Amendment {
        sensors: vec![SensorAmendment {
            sensor,
            changes: vec![value],
        }],
        corrected_from_ms,
        reason: "typing error".to_owned(),
    })
}

/// Declares `sensor` compromised from `at_ms` if `is_stolen`, and otherwise ends its service then.
pub fn add_service_record(
    cell: &mut TestCell,
    sensor: SensorId,
    (is_stolen, at_ms): (bool, u64),
    random: &mut impl Rng,
) {
    let reason = "test".to_owned();
    if is_stolen {
        let subject = Subject::Sensors(vec![sensor]);
        cell.add_operator_record(RecordBody::Declaration(Declaration {
            subject,
            at_ms,
            reason,
        }));
    } else {
        let device = Device::Sensor(sensor);
        let end = cell.add_operator_record(RecordBody::EndOfService(EndOfService {
            device,
            at_ms,
            reason,
        }));
        cell.activate_record(&end, at_ms + random.random_range(0..3) * KEY_PERIOD_MS);
    }
}

/// Returns the line of an operator's record of `kind`, however malformed. `members` are those of its
/// skeleton before the body, and `values` the JSON texts of its entries.
pub fn sign_record_text(cell: &TestCell, members: &str, kind: &str, values: &[String]) -> String {
    let prefix = format!(r#"{{{members},"body":{{"{kind}":["#);
    let salt = "0".repeat(32);
    let entries = Vec::from_iter(
        (values.iter()).map(|value| format!(r#"{{"salt":"{salt}","value":{value}}}"#)),
    );
    let hash_parts = |parts: &[&[u8]]| Sha256::digest(parts.concat()).to_vec();
    let entry_digests = Vec::from_iter(
        (entries.iter()).flat_map(|entry| hash_parts(&[b"pastnet/entry/v2", entry.as_bytes()])),
    );
    let signer = cell.operator_key.get_public_key();
    let id = hash_parts(&[
        b"pastnet/record-id/v2",
        &signer,
        &hash_parts(&[prefix.as_bytes(), b"]}}"]),
        &entry_digests,
    ]);
    let digest = hash_parts(&[b"pastnet/record/v1", &cell.registry.fingerprint().0, &id]);
    let key = SigningKey::from_bytes(&cell.operator_key.to_seed());
    let (signer, signature) = (
        hex::encode(signer),
        hex::encode(key.sign(&digest).to_bytes()),
    );
    let entries = Vec::from_iter(entries.iter().map(|entry| format!("\t{entry}"))).join(",");
    format!("{signer} {signature} {prefix}{entries}]}}}}")
}

/// Replaces the directory `path` with a ZIP file that has its files under `exhibit/`.
pub fn replace_with_zip(path: &Path) {
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
        let name = format!("exhibit/{}", entry.file_name().display());
        zip.start_file(name, zip::write::SimpleFileOptions::default())
            .unwrap();
        zip.write_all(&fs::read(entry.path()).unwrap()).unwrap();
    }
    fs::remove_dir_all(path).unwrap();
    fs::write(path, zip.finish().unwrap().into_inner()).unwrap();
}

/// Returns the template of the golden exhibit `zip_name`.
pub fn read_released_template(zip_name: &str) -> String {
    let file = std::fs::File::open(Path::new(super::GOLDEN_DIRECTORY).join(zip_name)).unwrap();
    let mut zip = zip::ZipArchive::new(file).unwrap();
    let name = (zip.file_names().flatten()).find(|name| name.ends_with("report.template"));
    let name = name.unwrap().to_string();
    std::io::read_to_string(zip.by_name(&name).unwrap()).unwrap()
}

/// Derives the rows, the totals, the report and the manifest again.
pub fn rederive_exhibit(directory: &Path, root: RootFingerprint) -> anyhow::Result<Findings> {
    let findings = match pastnet_verify::read_header(directory)?.version {
        ..6 => pastnet_verify::write_derived_files_with(
            directory,
            root,
            &read_released_template("v5-gauge.zip"),
        )?,
        6 => pastnet_verify::write_derived_files_with(
            directory,
            root,
            &read_released_template("v6-stage.zip"),
        )?,
        _ => pastnet_verify::write_derived_files(directory, root)?,
    };
    write_manifest(directory, &pastnet_verify::read_header(directory)?)?;
    Ok(findings)
}

/// Makes the exhibit one of the earlier `version`, as its maker can.
pub fn convert_to_version(directory: &Path, root: RootFingerprint, version: u32) {
    let [old, new] = [VERSION, version].map(|it| format!(r#""version": {it}"#));
    replace_text(directory, "exhibit.json", &old, &new);
    rederive_exhibit(directory, root).unwrap();
}

pub fn convert_to_version_4(directory: &Path, root: RootFingerprint) {
    convert_to_version(directory, root, 4);
}

/// Makes the exhibit one of version 5, whose evidence is JSON.
pub fn convert_to_version_5(directory: &Path, root: RootFingerprint) {
    convert_to_version(directory, root, 5);
}

/// Changes the lines of the file `name` and redoes the manifest.
pub fn edit_lines(directory: &Path, name: &str, edit: impl FnOnce(&mut Vec<String>)) {
    let path = directory.join(name);
    let original = fs::read_to_string(&path).unwrap();
    let mut lines: Vec<String> = original.lines().map(str::to_owned).collect();
    edit(&mut lines);
    let edited: String = lines.iter().flat_map(|line| [line, "\n"]).collect();
    assert_ne!(edited, original, "the edit of {name} changed nothing");
    fs::write(path, edited).unwrap();
    rewrite_manifest(directory);
}

/// Redoes the manifest. An exhibit whose version was lowered first gets that version's encoding of the evidence.
pub fn rewrite_manifest(directory: &Path) {
    let header: Header =
        serde_json::from_slice(&fs::read(directory.join("exhibit.json")).unwrap()).unwrap();
    if header.version < 6 && directory.join(EVIDENCE_FILE).exists() {
        let lines = read_pages(directory)
            .into_iter()
            .flat_map(EvidencePage::into_line);
        fs::write(directory.join(JSON_EVIDENCE_FILE), Vec::from_iter(lines)).unwrap();
        fs::remove_file(directory.join(EVIDENCE_FILE)).unwrap();
    }
    write_manifest(directory, &header).unwrap();
}

/// Replaces every `old` in the file `name` and redoes the manifest.
pub fn replace_text(directory: &Path, name: &str, old: &str, new: &str) {
    edit_lines(directory, name, |lines| {
        lines
            .iter_mut()
            .for_each(|line| *line = line.replace(old, new))
    });
}

pub fn read_pages(directory: &Path) -> Vec<EvidencePage> {
    let bytes = fs::read(directory.join(EVIDENCE_FILE)).unwrap();
    (EvidenceDecoder::new(&bytes[..])
        .unwrap()
        .map(Result::unwrap))
    .collect()
}

pub fn encode_pages(pages: Vec<EvidencePage>) -> Vec<u8> {
    let mut encoder = EvidenceEncoder::new(Vec::new()).unwrap();
    pages
        .into_iter()
        .for_each(|page| encoder.write_page(page).unwrap());
    encoder.finish().unwrap()
}

/// Changes the bytes of the evidence and redoes the manifest.
pub fn edit_evidence(directory: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let original = fs::read(directory.join(EVIDENCE_FILE)).unwrap();
    let mut edited = original.clone();
    edit(&mut edited);
    assert_ne!(edited, original, "the edit of the evidence changed nothing");
    fs::write(directory.join(EVIDENCE_FILE), edited).unwrap();
    rewrite_manifest(directory);
}

/// Changes the pages of evidence and redoes the manifest.
pub fn edit_pages(directory: &Path, edit: impl FnOnce(&mut Vec<EvidencePage>)) {
    let mut pages = read_pages(directory);
    edit(&mut pages);
    edit_evidence(directory, |bytes| *bytes = encode_pages(pages));
}
