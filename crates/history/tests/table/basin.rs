//! A seeded cell with an archive: signed seals and checkpoints with late, uncertified and forked readings,
//! and records. Its expected answers come from the verdict function over all evidence at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use pastnet_archive::{Archive, Checkpoint, CheckpointId, CheckpointPage};
use pastnet_evidence::read::{Listing, Selection, SensorRange, Summary, SummaryBody};
use pastnet_evidence::test_support::{
    CELL, START_MS, TestCell, TestReading, create_sensor, encode_leaf,
};
use pastnet_evidence::*;
use pastnet_history::{HistoryWriter, ManifestKey, UpdateOutcome};
use pastnet_protocol::{ClockError, Decimal, Payload, SensorId, StationId};
use pastnet_rows::DAY_MS;
use pastnet_storage::{Segment, SegmentReader};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Runtime;

pub const PERIOD_MS: u64 = 1_800_000;
pub const GAUGE: SensorId = SensorId::new(CELL, 8);
pub const METER: SensorId = SensorId::new(CELL, 9);
pub const COUNTER: SensorId = SensorId::new(CELL, 10);
/// It replaces [`METER`] after [`REPLACEMENT_MS`].
pub const SUCCESSOR: SensorId = SensorId::new(CELL, 11);
pub const SENSORS: [SensorId; 4] = [GAUGE, METER, COUNTER, SUCCESSOR];
const REPLACEMENT_MS: u64 = START_MS + 20 * DAY_MS;

#[derive(Clone, Default)]
struct Device {
    next_index: u32,
    /// No station has them yet.
    withheld: Vec<TestReading>,
    /// They await [`Basin::deliver_buffer`].
    buffered: Vec<TestReading>,
    /// The stations list them, with a marker or with the time of their `testimony`.
    unsealed: Vec<TestReading>,
    testimony: Vec<Excerpt>,
    seals: Vec<Excerpt>,
}

pub struct Basin {
    pub cell: TestCell,
    pub archive: Archive,
    pub now_ms: u64,
    /// The end of the checkpoints.
    pub covered_ms: u64,
    pub random: ChaCha8Rng,
    /// Whether readings can be withheld, uncertified or forked.
    pub has_faults: bool,
    pub has_unknown_clocks: bool,
    /// It keeps its readings in its buffer.
    pub jammed_sensor: Option<SensorId>,
    /// By how much a timestamp exceeds a multiple of the sample period.
    pub phase_ms: u64,
    devices: BTreeMap<SensorId, Device>,
    withdrawable: Vec<Record>,
    runtime: Runtime,
}

pub fn define_sensor(name: &str, site: &str, variables: &[(&str, &str)]) -> Sensor {
    let variables = variables.iter().map(|(name, unit)| Variable {
        name: name.to_string(),
        unit: unit.to_string(),
    });
    Sensor {
        site: site.to_owned(),
        variables: variables.collect(),
        sample_period_ms: PERIOD_MS,
        attributes: [("right_m3".to_owned(), (name.len() * 10_000).to_string())].into(),
        ..create_sensor(name)
    }
}

/// Returns a thief's reading with the index and the timestamp of `reading`.
fn create_rival(reading: &TestReading) -> TestReading {
    reading
        .clone()
        .with_values(&[Some(Decimal::new(666_666, 3))])
        .with_received_s(UNCERTIFIED)
}

impl Basin {
    pub fn new(directory: &Path, seed: u64) -> Self {
        let mut cell = TestCell::new(seed as u8);
        let successor = Sensor {
            installed_at_ms: REPLACEMENT_MS,
            predecessor: Some(METER),
            ..define_sensor("successor", "ditch", &[("discharge", "l/s")])
        };
        let sensors = [
            define_sensor("gauge", "weir", &[("stage", "m"), ("temperature", "degC")]),
            define_sensor("meter", "ditch", &[("discharge", "cfs")]),
            define_sensor("=counter", "o'pump, \"north\"", &[("volume", "gal")]),
            successor,
        ];
        cell.add_root_record(RecordBody::Sensors(SensorBatch::new(GAUGE, sensors)));
        if seed % 2 == 1 {
            cell.add_root_record(RecordBody::TimeZone("America/Denver".to_owned()));
        }
        Self {
            archive: Archive::open(directory.to_str().unwrap(), cell.registry.fingerprint())
                .unwrap(),
            cell,
            now_ms: START_MS,
            covered_ms: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            has_faults: true,
            has_unknown_clocks: true,
            jammed_sensor: None,
            phase_ms: 777,
            devices: SENSORS.map(|sensor| (sensor, Device::default())).into(),
            withdrawable: Vec::new(),
            runtime: tokio::runtime::Builder::new_current_thread()
                .build()
                .unwrap(),
        }
    }

    pub fn create_key(&self, secret: &str) -> ManifestKey {
        ManifestKey::new(secret.as_bytes(), &self.cell.registry.fingerprint())
    }

    pub fn create_writer(&self, secret: &str) -> HistoryWriter {
        HistoryWriter::new(self.archive.clone(), self.create_key(secret)).unwrap()
    }

    /// Updates until `writer` has no backlog.
    pub fn update_table(&self, writer: &mut HistoryWriter) -> UpdateOutcome {
        let registry = Arc::new(self.cell.registry.clone());
        let mut outcomes = std::iter::repeat_with(|| {
            writer
                .update(&|| registry.clone(), self.now_ms, Some(0))
                .unwrap()
        });
        outcomes.find(|it| !it.has_backlog).unwrap()
    }

    fn take_reading(&mut self, sensor: SensorId, timestamp_ms: u64) -> TestReading {
        let (random, device) = (&mut self.random, self.devices.get_mut(&sensor).unwrap());
        let (index, mut values) = (
            device.next_index,
            vec![Some(Decimal::new(random.random_range(-20..1100), 2))],
        );
        device.next_index += 1;
        match (sensor, random.random_range(0..100)) {
            (_, 0) => values.clear(),
            (_, 1) => values[0] = None,
            (COUNTER, 2) => values[0] = Some(Decimal::new(7, 0)),
            (COUNTER, _) => {
                values[0] = Some(Decimal::new(
                    i64::from(index) * 50 + random.random_range(0..50),
                    1,
                ))
            }
            (GAUGE, 2) => values.extend([None, Some(Decimal::new(5, 0))]),
            (GAUGE, 3) => values.push(Some(Decimal::new(
                random.random(),
                random.random_range(0..39),
            ))),
            (GAUGE, 4..) => values.push(Some(Decimal::new(
                random.random_range(-99_999..99_999),
                random.random_range(0..23),
            ))),
            _ => {}
        }
        let clock_error = if random.random_ratio(1, 40) && self.has_unknown_clocks {
            ClockError::UNKNOWN
        } else {
            ClockError::from_ms(4000)
        };
        let payload =
            Payload::encode(clock_error, u32::from(random.random_ratio(1, 50)), &values).unwrap();
        let received_s = (timestamp_ms / 1000) as u32 + random.random_range(0..60);
        TestReading {
            index,
            timestamp_ms,
            payload: payload.to_vec(),
            received_s,
        }
    }

    fn sign_testimony(&self, sensor: SensorId, reading: &TestReading) -> Vec<Excerpt> {
        let leaf = encode_leaf(sensor, std::slice::from_ref(reading));
        let tree = MerkleTree::from_leaf_hashes(vec![hash_leaf(&leaf)]);
        let statement = Statement::from_tree(StatementKind::Testimony, CELL, &tree);
        let digest = statement.digest(&self.cell.registry.fingerprint());
        let sign = |signer: &Signer| Excerpt {
            statement,
            signatures: vec![signer.sign(&digest)],
            leaf_index: 0,
            leaf: leaf.clone(),
            proof: Vec::new(),
        };
        self.cell.signers[..5].iter().map(sign).collect()
    }

    fn store_seal(&mut self, readings: &BTreeMap<SensorId, Vec<TestReading>>) {
        let leaves = Vec::from_iter(readings.iter().map(|(sensor, it)| encode_leaf(*sensor, it)));
        let mut segment = Segment::build(CELL, &leaves).unwrap();
        let digest = segment
            .statement()
            .digest(&self.cell.registry.fingerprint());
        let signers = self.cell.signers[..7]
            .iter()
            .cycle()
            .skip(self.random.random_range(0..7));
        segment.set_signatures(signers.take(5).map(|it| it.sign(&digest)).collect());
        self.runtime
            .block_on(self.archive.save_segment(CELL, &segment))
            .unwrap();
        let bytes = segment.to_bytes();
        for sensor in readings.keys() {
            let excerpt = SegmentReader::from_bytes(&bytes)
                .unwrap()
                .read_excerpt(*sensor);
            self.devices
                .get_mut(sensor)
                .unwrap()
                .seals
                .extend(excerpt.unwrap());
        }
    }

    fn create_listing(&self, range: SensorRange) -> (Listing, Vec<Excerpt>) {
        let device = self.devices.get(&range.sensor).cloned().unwrap_or_default();
        let is_in_range = |it: &&Excerpt| {
            list_leaf_entries(&it.leaf).any(|(reading, _)| range.contains(reading.timestamp_ms))
        };
        let unsealed = device
            .unsealed
            .iter()
            .filter(|it| range.contains(it.timestamp_ms));
        let listing = Listing {
            unsealed: encode_leaf(range.sensor, &Vec::from_iter(unsealed.cloned())),
            sealed: device
                .seals
                .iter()
                .filter(is_in_range)
                .map(|it| hash_leaf(&it.leaf))
                .collect(),
        };
        (
            listing,
            device
                .testimony
                .iter()
                .filter(is_in_range)
                .cloned()
                .collect(),
        )
    }

    fn store_checkpoint(&self, sensors: &[SensorId], range_ms: Range<u64>) {
        let ranges = Vec::from_iter(
            sensors
                .iter()
                .map(|it| SensorRange::new(*it, range_ms.start, range_ms.end)),
        );
        let (listings, testimony): (_, Vec<_>) =
            ranges.iter().map(|it| self.create_listing(*it)).unzip();
        let (selection, registry) = (
            Selection {
                cell: CELL,
                sensors: ranges.clone(),
            },
            &self.cell.registry,
        );
        let body = SummaryBody {
            nonce: [7; 16],
            complete: selection.get_end_cursor(),
            selection,
            as_of_ms: self.now_ms,
            record_ids: registry.list_relevant_record_ids(CELL, sensors),
            listings,
        };
        let sign = |signer: &Signer| Summary {
            signature: signer.sign(&body.digest(&registry.fingerprint())),
            body: body.clone(),
        };
        let summaries = self.cell.signers[2..7].iter().map(sign).collect();
        let pages = vec![CheckpointPage {
            ranges,
            summaries,
            testimony: testimony.concat().into(),
        }];
        let seal_root = hash_leaf(&sensors[0].0.to_be_bytes());
        let id = CheckpointId {
            first_ms: range_ms.start,
            last_ms: range_ms.end - 1,
            seal_root,
            as_of_ms: self.now_ms,
        };
        self.runtime
            .block_on(self.archive.save_registry(registry))
            .unwrap();
        (self.runtime.block_on(
            self.archive
                .save_checkpoint(CELL, &id, &Checkpoint { pages }),
        ))
        .unwrap();
    }

    /// Keeps `reading` out of the next seal, or adds a rival. Returns whether it is sealed now.
    fn apply_fault(&mut self, sensor: SensorId, reading: &TestReading) -> bool {
        let choice = self.random.random_range(0..150);
        let testimony = if choice == 3 {
            self.sign_testimony(sensor, reading)
        } else {
            Vec::new()
        };
        let device = self.devices.get_mut(&sensor).unwrap();
        match choice {
            0 => device.withheld.push(reading.clone()),
            1 => device
                .unsealed
                .push(reading.clone().with_received_s(UNCERTIFIED)),
            2 => device
                .unsealed
                .push(reading.clone().with_received_s(WITNESS_MISMATCH)),
            3 => {
                device.unsealed.push(reading.clone());
                device.testimony.extend(testimony);
            }
            4 => device.unsealed.push(create_rival(reading)),
            _ => {}
        }
        choice > 3
    }

    /// Takes the readings of `period_count` sample periods, and archives a seal and its checkpoints.
    pub fn advance(&mut self, period_count: u64) {
        let start_ms = self.covered_ms.max(START_MS);
        let end_ms = start_ms + period_count * PERIOD_MS;
        self.now_ms = self.now_ms.max(end_ms) + 120_000;
        self.cell.evolve_keys(self.now_ms);
        let (mut sealed, mut late) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for sensor in SENSORS {
            let device = self.devices.get_mut(&sensor).unwrap();
            let is_sealable =
                |it: &TestReading| it.received_s == UNCERTIFIED && *it != create_rival(it);
            let mut arrived = Vec::from_iter(
                device
                    .withheld
                    .extract_if(.., |_| self.random.random_ratio(1, 4)),
            );
            arrived.extend(
                device
                    .unsealed
                    .extract_if(.., |it| is_sealable(it) && self.random.random_ratio(1, 4)),
            );
            // A second seal of a reading lowers its receive time.
            if let Some(seal) = device
                .seals
                .last()
                .filter(|_| self.has_faults && self.random.random_ratio(1, 6))
            {
                let (it, received_s) = list_leaf_entries(&seal.leaf).last().unwrap();
                let reading = TestReading {
                    index: it.index,
                    timestamp_ms: it.timestamp_ms,
                    payload: it.payload.to_vec(),
                    received_s: received_s - 1,
                };
                late.push((sensor, reading.timestamp_ms));
                sealed.entry(sensor).or_default().push(reading);
            }
            for reading in arrived {
                late.push((sensor, reading.timestamp_ms));
                (sealed.entry(sensor).or_default())
                    .push(reading.with_received_s((self.now_ms / 1000 - 60) as u32));
            }
            let is_silent = self.has_faults && self.random.random_ratio(1, 8);
            for time_ms in (start_ms..end_ms).step_by(PERIOD_MS as usize) {
                if is_silent || sensor == [METER, SUCCESSOR][usize::from(time_ms < REPLACEMENT_MS)]
                {
                    continue;
                }
                for _ in 0..1 + u32::from(self.random.random_ratio(1, 60)) {
                    let reading = self.take_reading(sensor, time_ms + self.phase_ms);
                    if self.jammed_sensor == Some(sensor) {
                        (self.devices.get_mut(&sensor).unwrap().buffered).push(reading);
                    } else if !self.has_faults || self.apply_fault(sensor, &reading) {
                        sealed.entry(sensor).or_default().push(reading);
                    }
                }
            }
        }
        if !sealed.is_empty() {
            self.store_seal(&sealed);
        }
        for (sensor, time_ms) in late {
            self.store_checkpoint(&[sensor], time_ms..time_ms + 1);
        }
        let sensors = Vec::from_iter(self.cell.registry.list_cell_sensors(CELL).map(|it| it.0));
        self.store_checkpoint(&sensors, self.covered_ms..end_ms);
        self.covered_ms = end_ms;
    }

    /// Archives a checkpoint of `period_count` sample periods without readings.
    pub fn skip_periods(&mut self, period_count: u64) {
        let end_ms = self.covered_ms.max(START_MS) + period_count * PERIOD_MS;
        self.now_ms = end_ms + 120_000;
        self.cell.evolve_keys(self.now_ms);
        let sensors = Vec::from_iter(self.cell.registry.list_cell_sensors(CELL).map(|it| it.0));
        self.store_checkpoint(&sensors, self.covered_ms..end_ms);
        self.covered_ms = end_ms;
    }

    /// Ends the jam, and archives a seal of the buffered readings. Returns their number. The seal gets a checkpoint
    /// only with `as_of_ms`.
    pub fn deliver_buffer(&mut self, as_of_ms: Option<u64>) -> usize {
        let sensor = self.jammed_sensor.take().unwrap();
        let buffered = std::mem::take(&mut self.devices.get_mut(&sensor).unwrap().buffered);
        let range_ms = buffered[0].timestamp_ms..buffered.last().unwrap().timestamp_ms + 1;
        let (count, received_s) = (buffered.len(), (self.now_ms / 1000) as u32);
        let readings = buffered
            .into_iter()
            .map(|it| it.with_received_s(received_s));
        self.store_seal(&[(sensor, readings.collect())].into());
        if let Some(as_of_ms) = as_of_ms {
            let now_ms = std::mem::replace(&mut self.now_ms, as_of_ms);
            self.store_checkpoint(&[sensor], range_ms);
            self.now_ms = now_ms;
        }
        count
    }

    /// Lets the stations list the buffered readings without a certificate, as those of a destroyed sensor.
    pub fn list_buffer_as_uncertified(&mut self) {
        let sensor = self.jammed_sensor.take().unwrap();
        let device = self.devices.get_mut(&sensor).unwrap();
        let time_ms = device.buffered[0].timestamp_ms;
        let readings = device.buffered.drain(..);
        (device.unsealed).extend(readings.map(|it| it.with_received_s(UNCERTIFIED)));
        self.now_ms += 1;
        self.store_checkpoint(&[sensor], time_ms..self.covered_ms);
    }

    pub fn declare(&mut self, subject: Subject, at_ms: u64) -> Record {
        let declaration = Declaration {
            subject,
            at_ms,
            reason: "test".to_owned(),
        };
        self.cell
            .add_operator_record(RecordBody::Declaration(declaration))
    }

    pub fn add_entry(
        &mut self,
        sensor: SensorId,
        variable: &str,
        range_ms: Range<u64>,
        effect: SeriesEffect,
    ) -> Record {
        let site = self.cell.registry.get_sensor(sensor).unwrap().site.clone();
        let sensors = self.cell.registry.list_site_sensors(&site);
        let to_ms = Some(range_ms.end).filter(|it| *it < u64::MAX);
        let entry = SeriesEntry {
            site,
            variable: variable.to_owned(),
            from_ms: range_ms.start,
            to_ms,
            effect,
            reason: "test".to_owned(),
        };
        let record = (self.cell).add_operator_record(RecordBody::Series(SeriesRecord {
            sensors,
            entry: Some(entry),
        }));
        self.cell.attest_record(&record, self.now_ms);
        record
    }

    /// Adds a declaration, a withdrawal, a rating or an annotation for some past time.
    pub fn add_random_record(&mut self) {
        self.now_ms += 1;
        self.cell.evolve_keys(self.now_ms);
        let from_ms = self.random.random_range(START_MS..self.covered_ms);
        let range_ms = from_ms..from_ms + self.random.random_range(1..5 * DAY_MS);
        let number = Decimal::new(self.random.random_range(1..300), 2);
        let (sensor, variable) = [(GAUGE, "stage"), (METER, "discharge"), (COUNTER, "volume")]
            [self.random.random_range(0..3)];
        let records = match self.random.random_range(0..10) {
            0 => vec![self.declare(Subject::Sensors(vec![sensor]), from_ms)],
            1 => {
                let first = self.random.random_range(0..5);
                let subjects = (first..first + 3).map(|it| Subject::Station {
                    station: StationId(it),
                    last_proven_period: None,
                });
                subjects
                    .map(|subject| self.declare(subject, from_ms))
                    .collect()
            }
            2 | 3 if !self.withdrawable.is_empty() => {
                let record = self
                    .withdrawable
                    .remove(self.random.random_range(0..self.withdrawable.len()));
                match (record.get_body(), record.get_series_entry()) {
                    (RecordBody::Series(series), Some(entry)) => {
                        let range_ms = entry.from_ms..entry.to_ms.unwrap_or(u64::MAX);
                        self.add_entry(
                            series.sensors[0],
                            &entry.variable,
                            range_ms,
                            SeriesEffect::Withdrawal(record.id()),
                        )
                    }
                    _ => self.cell.withdraw_declaration(&record),
                };
                Vec::new()
            }
            2..=5 => {
                let points = [
                    (Decimal::new(1, 1), Decimal::new(1, 2)),
                    (Decimal::new(10, 0), number),
                ]
                .into();
                let (variable, unit, stage_unit) = ("discharge".into(), "m3/s".into(), "m".into());
                let rating = Rating {
                    variable,
                    unit,
                    stage_unit,
                    source: String::new(),
                    curve: Curve::Linear { points },
                };
                vec![self.add_entry(
                    GAUGE,
                    "stage",
                    from_ms..u64::MAX,
                    SeriesEffect::Rating(rating),
                )]
            }
            6 => vec![self.add_entry(GAUGE, "stage", range_ms, SeriesEffect::Shift(number))],
            7 => vec![self.add_entry(sensor, variable, range_ms, SeriesEffect::Exclude)],
            8 => vec![self.add_entry(sensor, variable, range_ms, SeriesEffect::Offset(number))],
            _ => vec![self.add_entry(
                sensor,
                variable,
                range_ms,
                SeriesEffect::Flag("ice".to_owned()),
            )],
        };
        self.withdrawable.extend(records);
    }

    /// Advances by up to five days, and adds up to two records.
    pub fn run_random_step(&mut self) {
        let period_count = self.random.random_range(1..240);
        self.advance(period_count);
        (0..self.random.random_range(0..3)).for_each(|_| self.add_random_record());
    }

    /// Returns the end of the time that the table must have.
    pub fn get_closed_until_ms(&self) -> u64 {
        self.covered_ms / DAY_MS * DAY_MS
    }

    /// Returns what a query of the closed time gives now, by time.
    pub fn query_readings(&self, sensor: SensorId) -> Vec<Reading> {
        self.query_readings_until(sensor, self.get_closed_until_ms())
    }

    pub fn query_readings_until(&self, sensor: SensorId, to_ms: u64) -> Vec<Reading> {
        let (registry, device) = (&self.cell.registry, &self.devices[&sensor]);
        let (listing, _) = self.create_listing(SensorRange::new(sensor, 0, u64::MAX));
        let listings = Vec::from_iter((2..7).map(|it| SlotListing {
            slot: SlotId(it),
            station: StationId(it.into()),
            as_of_ms: self.now_ms,
            listing: &listing,
        }));
        let excerpts = verify_excerpts(
            registry,
            &mut SignatureVerifier::default(),
            [&device.seals[..], &device.testimony].concat(),
        );
        let excerpts = Vec::from_iter(excerpts.iter().map(|it| it.as_ref().unwrap()));
        let evaluation = evaluate_sensor(
            registry,
            SensorRange::new(sensor, 0, to_ms),
            &listings,
            &excerpts,
        );
        assert!(evaluation.has_quorum);
        let mut readings = evaluation.readings;
        readings.sort_by_key(|it| it.timestamp_ms);
        readings
    }
}
