//! One cell with all its keys, for tests that need genuine or forged evidence without stations.

use std::net::SocketAddr;
use std::ops::Range;

use pastnet_protocol::{CellId, ClockError, Decimal, Payload, ReadingRef, SensorId, StationId};

use crate::hash::hash_parts;
use crate::read::{Listing, Selection, SensorRange, Summary, SummaryBody};
use crate::*;

/// 2027-01-15T08:00:00Z, the start of a key period.
pub const START_MS: u64 = 1_800_000_000_000;
pub const SAMPLE_PERIOD_MS: u64 = 10_000;
pub const CELL: CellId = CellId(1);
/// The sensor that the evidence is about. The sensors before and after it are its neighbours in
/// every Merkle tree.
pub const SENSOR: SensorId = SensorId::new(CELL, 5);
/// Stations 0 to 6 hold slots 0 to 6. The others can replace them.
pub const STATION_COUNT: u16 = 9;
/// The value of the neighbours' readings.
pub const NEIGHBOUR_MANTISSA: i64 = 0x1234_5678_9abc;

/// An owned reading with the `received_s` that a leaf states for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TestReading {
    pub index: u32,
    pub timestamp_ms: u64,
    pub payload: Vec<u8>,
    pub received_s: u32,
}

impl TestReading {
    /// Returns reading `index` of the grid from [`START_MS`], received one second later.
    pub fn new(index: u32) -> Self {
        Self::at_time(index, START_MS + u64::from(index) * SAMPLE_PERIOD_MS)
    }

    /// Returns reading `index` with `timestamp_ms`, received one second later.
    pub fn at_time(index: u32, timestamp_ms: u64) -> Self {
        let received_s = (timestamp_ms / 1000 + 1) as u32;
        let mantissa = (i64::from(index) % 200 - 100).abs() - 20;
        Self {
            index,
            timestamp_ms,
            payload: Vec::new(),
            received_s,
        }
        .with_values(&[Some(Decimal::new(mantissa, 2))])
    }

    /// Replaces the payload.
    pub fn with_values(self, values: &[Option<Decimal>]) -> Self {
        let payload =
            Payload::encode(ClockError::from_ms(4000), 0, values).expect("values fit a payload");
        Self {
            payload: payload.to_vec(),
            ..self
        }
    }

    /// Replaces `received_s`.
    pub fn with_received_s(self, received_s: u32) -> Self {
        Self { received_s, ..self }
    }
}

/// Returns the grid readings with `indices`.
pub fn create_readings(indices: Range<u32>) -> Vec<TestReading> {
    indices.map(TestReading::new).collect()
}

/// Returns the leaf of `readings`, in any order.
pub fn encode_leaf(sensor: SensorId, readings: &[TestReading]) -> Vec<u8> {
    let mut sorted: Vec<&TestReading> = readings.iter().collect();
    sorted.sort();
    let mut writer = LeafWriter::new(sensor);
    for TestReading {
        index,
        timestamp_ms,
        payload,
        received_s,
    } in sorted
    {
        writer.push(
            ReadingRef {
                index: *index,
                timestamp_ms: *timestamp_ms,
                payload,
            },
            *received_s,
        );
    }
    writer.finish()
}

/// Returns a listing of [`SENSOR`] with the readings `unsealed` and the leaves of `seals`.
pub fn create_listing(unsealed: &[TestReading], seals: &[Excerpt]) -> Listing {
    Listing {
        unsealed: encode_leaf(SENSOR, unsealed),
        sealed: seals.iter().map(|seal| hash_leaf(&seal.leaf)).collect(),
    }
}

/// Returns the definition of a sensor with one variable.
pub fn create_sensor(name: &str) -> Sensor {
    Sensor {
        name: name.to_owned(),
        site: format!("site of {name}"),
        coordinates: Some(Coordinates {
            latitude: 40.25,
            longitude: -74.5,
        }),
        variables: [Variable {
            name: "stage".to_owned(),
            unit: "m".to_owned(),
        }]
        .into(),
        sample_period_ms: SAMPLE_PERIOD_MS,
        window_length: 5,
        installed_at_ms: START_MS,
        predecessor: None,
        ids: Default::default(),
        attributes: Attributes::new(),
    }
}

/// Returns the unattested statement that the cell had stored `record` by `at_ms`.
pub fn create_activation(record: &Record, at_ms: u64) -> RecordBody {
    RecordBody::Activation(Activation {
        record: record.id(),
        scope: record.scope(),
        at_ms,
    })
}

fn encode_neighbour_leaf(sensor: SensorId) -> Vec<u8> {
    encode_leaf(
        sensor,
        &[TestReading::new(0).with_values(&[Some(Decimal::new(NEIGHBOUR_MANTISSA, 0))])],
    )
}

/// A deployment of one cell with the default parameters. A clone holds stolen copies of the keys.
#[derive(Clone, Debug)]
pub struct TestCell {
    pub root_key: RecordKey,
    pub operator_key: RecordKey,
    pub registry: Registry,
    /// By station id.
    pub signers: Vec<Signer>,
}

impl TestCell {
    /// Derives the deployment from `seed`, with keys in the period of [`START_MS`].
    pub fn new(seed: u8) -> Self {
        let derive_seed =
            |purpose: &[u8], number: u16| hash_parts(&[&[seed], purpose, &number.to_be_bytes()]);
        let root_key = RecordKey::from_seed(&derive_seed(b"root", 0));
        let operator_key = RecordKey::from_seed(&derive_seed(b"operator", 0));
        let signers: Vec<Signer> = (0..STATION_COUNT)
            .map(|id| {
                Signer::generate(
                    StationId(id),
                    &derive_seed(b"signer", id),
                    get_key_period(START_MS),
                )
            })
            .collect();
        let define_station = |signer: &Signer| {
            let (id, address) = (signer.get_station(), SocketAddr::from(([127, 0, 0, 1], 0)));
            Station {
                id,
                name: format!("station-{}", id.0),
                region: format!("region-{}", id.0),
                coordinates: None,
                radio_address: address,
                backhaul_addresses: vec![address.to_string()],
                metrics_address: address,
                transport_key: derive_seed(b"transport", id.0),
                signing_root: signer.get_signing_root(),
                reliability: None,
                attributes: Attributes::new(),
            }
        };
        let bodies = [
            RecordBody::Parameters(Parameters::default()),
            RecordBody::Stations(signers.iter().map(define_station).collect()),
            RecordBody::Cells(vec![Cell {
                id: CELL,
                stations: (0..7).map(StationId).collect(),
            }]),
            RecordBody::Operator(NamedKey {
                name: "operator".to_owned(),
                key: operator_key.get_public_key(),
            }),
            RecordBody::Sensors(SensorBatch::new(
                SensorId::new(CELL, 0),
                (0..8).map(|number| create_sensor(&format!("sensor-{number}"))),
            )),
        ];
        let registry = Registry::new(root_key.get_fingerprint());
        let mut cell = Self {
            root_key,
            operator_key,
            registry,
            signers,
        };
        for body in bodies {
            cell.add_root_record(body);
        }
        cell
    }

    /// Signs `body` with `key`, as issued after all records of the registry.
    pub fn sign_record(&self, key: &RecordKey, body: RecordBody) -> Record {
        let issued_at_ms = START_MS + self.registry.len() as u64;
        key.sign_record(&self.registry.fingerprint(), issued_at_ms, body)
            .expect("body is well-formed")
    }

    /// Signs `body` with the root key and inserts it.
    pub fn add_root_record(&mut self, body: RecordBody) -> Record {
        self.insert_record(self.sign_record(&self.root_key, body))
    }

    /// Like [`Self::add_root_record`], with spare attributes that no copy can withhold.
    pub fn add_record_with_inline_attributes(&mut self, body: RecordBody) -> Record {
        let issued_at_ms = START_MS + self.registry.len() as u64;
        let record = (self.root_key).sign_with_inline_attributes(
            &self.registry.fingerprint(),
            issued_at_ms,
            body,
        );
        self.insert_record(record.expect("body is well-formed"))
    }

    /// Signs `body` with the operator key and inserts it.
    pub fn add_operator_record(&mut self, body: RecordBody) -> Record {
        self.insert_record(self.sign_record(&self.operator_key, body))
    }

    fn insert_record(&mut self, record: Record) -> Record {
        self.registry
            .insert_all(vec![record.clone()])
            .expect("record is authorized");
        record
    }

    fn declare_subject(&mut self, subject: Subject, at_ms: u64) -> Record {
        self.add_operator_record(RecordBody::Declaration(Declaration {
            subject,
            at_ms,
            reason: "seal broken".to_owned(),
        }))
    }

    /// Declares [`SENSOR`] compromised from `at_ms`.
    pub fn declare_sensor(&mut self, at_ms: u64) -> Record {
        self.declare_subject(Subject::Sensors(vec![SENSOR]), at_ms)
    }

    /// Declares `stations` captured from `at_ms`.
    pub fn declare_stations(
        &mut self,
        stations: Range<u16>,
        at_ms: u64,
        last_proven_period: Option<u32>,
    ) -> Vec<Record> {
        let declare_station = |station| {
            let subject = Subject::Station {
                station,
                last_proven_period,
            };
            self.declare_subject(subject, at_ms)
        };
        stations.map(StationId).map(declare_station).collect()
    }

    /// Returns the proof by `stations` that [`SENSOR`] forked just after `since_ms`.
    pub fn sign_fork_proof(
        &self,
        stations: Range<usize>,
        since_ms: u64,
        at_ms: u64,
    ) -> CompromiseProof {
        let (fingerprint, cause) = (self.registry.fingerprint(), CompromiseCause::Fork);
        let claim = CompromiseClaim {
            sensor: SENSOR,
            cause,
            since_ms,
            at_ms,
        };
        let (index, dated_ms) = (7, since_ms.max(START_MS) + 1);
        let digest = Finding::compute_digest(&fingerprint, (SENSOR, cause), index, dated_ms);
        let signers = self.signers[stations].iter();
        CompromiseProof {
            claim,
            findings: signers
                .map(|signer| Finding {
                    index,
                    dated_ms,
                    signature: signer.sign(&digest),
                })
                .collect(),
        }
    }

    /// Returns the endorsements of `claim` by `stations`.
    pub fn endorse_claim(&self, stations: Range<usize>, claim: &impl Claim) -> Vec<Signature> {
        let digest = compute_endorsement_digest(&self.registry.fingerprint(), &claim.compute_id());
        Vec::from_iter(
            self.signers[stations]
                .iter()
                .map(|signer| signer.sign(&digest)),
        )
    }

    /// Inserts the record of [`Self::sign_fork_proof`].
    pub fn add_fork_declaration(
        &mut self,
        stations: Range<usize>,
        since_ms: u64,
        at_ms: u64,
    ) -> Record {
        let proof = self.sign_fork_proof(stations.clone(), since_ms, at_ms);
        let endorsements = self.endorse_claim(stations, &proof.claim);
        self.insert_record(
            proof
                .create_record(endorsements)
                .expect("the proof is well-formed"),
        )
    }

    /// Returns the proposal by `stations` that they stored `record` before `at_ms`.
    pub fn sign_proposal(&self, stations: Range<usize>, record: &Record, at_ms: u64) -> Proposal {
        let claim = Attestation {
            cell: CELL,
            at_ms,
            records: vec![record.id()],
        };
        Proposal {
            endorsements: self.endorse_claim(stations, &RoundClaim::First(&claim)),
            claim,
        }
    }

    /// Returns the attestation in which `stations` give the records of `proposal` the time `at_ms`.
    pub fn sign_second_round(
        &self,
        stations: Range<usize>,
        proposal: Proposal,
        at_ms: u64,
    ) -> Record {
        let claim = Attestation {
            at_ms,
            ..proposal.claim.clone()
        };
        let endorsements = self.endorse_claim(stations, &RoundClaim::Second(&claim));
        (proposal.create_record(claim, endorsements)).expect("the attestation is well-formed")
    }

    /// Returns an attestation of two rounds by the fewest stations.
    pub fn sign_both_rounds(&self, record: &Record, at_ms: u64) -> Record {
        self.sign_second_round(0..3, self.sign_proposal(0..5, record, at_ms), at_ms)
    }

    /// Returns the attestation of version 3 by `stations` that they stored `record` before `at_ms`.
    pub fn sign_attestation(&self, stations: Range<usize>, record: &Record, at_ms: u64) -> Record {
        let attestation = Attestation {
            cell: CELL,
            at_ms,
            records: vec![record.id()],
        };
        let endorsements = self.endorse_claim(stations, &attestation);
        (attestation.create_record(endorsements)).expect("the attestation is well-formed")
    }

    /// Inserts the result of [`Self::sign_attestation`] for the first `q` stations.
    pub fn attest_record(&mut self, record: &Record, at_ms: u64) -> Record {
        self.insert_record(self.sign_attestation(0..5, record, at_ms))
    }

    /// Adds a complete confirmation of the definition of [`CELL`] and of `definitions`, as `migrate` does.
    pub fn confirm_definitions(&mut self, definitions: &[&Record]) -> Record {
        let records = definitions
            .iter()
            .copied()
            .chain(self.registry.get_cell_definition(CELL));
        self.add_root_record(RecordBody::Confirmation(Confirmation {
            records: records.map(Record::id).collect(),
            is_complete: true,
        }))
    }

    /// Ends the rules of release 0.2, except for `listed`.
    pub fn migrate_registry(&mut self, listed: &[&Record]) -> Record {
        self.add_root_record(RecordBody::Migration(Migration {
            listed_records: listed.iter().map(|record| record.id()).collect(),
        }))
    }

    /// Dates `record` with the root key. That counts only until [`Self::migrate_registry`].
    pub fn activate_record(&mut self, record: &Record, at_ms: u64) -> Record {
        self.add_root_record(create_activation(record, at_ms))
    }

    /// Withdraws `declaration` with the operator key.
    pub fn withdraw_declaration(&mut self, declaration: &Record) -> Record {
        let withdrawal = Withdrawal {
            declaration: declaration.id(),
            scope: declaration.scope(),
            reason: "false alarm".to_owned(),
        };
        self.add_operator_record(RecordBody::Withdrawal(withdrawal))
    }

    /// Revokes the operator key, except for `retained_records`.
    pub fn revoke_operator(&mut self, retained_records: &[&Record]) -> Record {
        self.add_root_record(RecordBody::Revocation(Revocation {
            key: self.operator_key.get_public_key(),
            reason: "key stolen".to_owned(),
            retained_records: retained_records.iter().map(|record| record.id()).collect(),
            ..Revocation::default()
        }))
    }

    /// Returns the change that gives `slot` to `station` at `since_ms`, for a holder that last
    /// signed in its signer's present period.
    pub fn create_change(
        &self,
        slot: u8,
        station: u16,
        since_ms: u64,
        listed: &[&Excerpt],
    ) -> SlotChange {
        let member = self
            .registry
            .get_members(CELL)
            .expect("the cell has members")[usize::from(slot)];
        SlotChange {
            slot: SlotId(slot),
            generation: member.generation + 1,
            station: StationId(station),
            since_ms,
            last_proven_period: self.signers[usize::from(member.station.0)].period(),
            root_list_ids: Vec::new(),
            inheritance: None,
            last_summary_period: None,
            is_disk_erased: false,
            listed_by: Vec::new(),
            listed_records: Vec::new(),
            listed_roots: listed
                .iter()
                .map(|excerpt| excerpt.statement.root)
                .collect(),
        }
    }

    /// Inserts a replacement with the result of [`Self::create_change`].
    pub fn replace_station(
        &mut self,
        slot: u8,
        station: u16,
        since_ms: u64,
        listed: &[&Excerpt],
    ) -> Record {
        let change = self.create_change(slot, station, since_ms, listed);
        self.add_root_record(RecordBody::Replacement(Replacement {
            cell: CELL,
            change,
            reason: "flooded".to_owned(),
        }))
    }

    /// Evolves all signers to the period of `wall_ms`.
    pub fn evolve_keys(&mut self, wall_ms: u64) {
        for signer in &mut self.signers {
            signer
                .evolve_to(get_key_period(wall_ms))
                .expect("wall_ms is not in an earlier period");
        }
    }

    fn sign_statement(
        &self,
        kind: StatementKind,
        stations: impl IntoIterator<Item = u16>,
        readings: &[TestReading],
    ) -> Excerpt {
        let leaves = [
            encode_neighbour_leaf(SensorId(SENSOR.0 - 1)),
            encode_leaf(SENSOR, readings),
            encode_neighbour_leaf(SensorId(SENSOR.0 + 1)),
        ];
        let tree =
            MerkleTree::from_leaf_hashes(leaves.iter().map(|leaf| hash_leaf(leaf)).collect());
        let statement = Statement::from_tree(kind, CELL, &tree);
        let digest = statement.digest(&self.registry.fingerprint());
        let signatures = stations
            .into_iter()
            .map(|station| self.signers[usize::from(station)].sign(&digest))
            .collect();
        let [_, leaf, _] = leaves;
        Excerpt {
            statement,
            signatures,
            leaf_index: 1,
            leaf,
            proof: tree.prove(1),
        }
    }

    /// Returns [`SENSOR`]'s excerpt of a seal that `stations` signed.
    pub fn sign_seal(
        &self,
        stations: impl IntoIterator<Item = u16>,
        readings: &[TestReading],
    ) -> Excerpt {
        self.sign_statement(StatementKind::Seal, stations, readings)
    }

    /// Returns [`SENSOR`]'s excerpt of one testimony by each of `stations`.
    pub fn sign_testimony(
        &self,
        stations: impl IntoIterator<Item = u16>,
        readings: &[TestReading],
    ) -> Vec<Excerpt> {
        stations
            .into_iter()
            .map(|station| self.sign_statement(StatementKind::Testimony, [station], readings))
            .collect()
    }

    /// Returns the summary by `station` of [`SENSOR`] and the next sensor over `times_ms`.
    pub fn sign_summary(
        &self,
        station: u16,
        times_ms: Range<u64>,
        as_of_ms: u64,
        listing: &Listing,
    ) -> Summary {
        let sensors = [SENSOR, SensorId(SENSOR.0 + 1)];
        let ranges = sensors.map(|sensor| SensorRange {
            sensor,
            from_ms: times_ms.start,
            to_ms: times_ms.end,
        });
        let selection = Selection {
            cell: CELL,
            sensors: ranges.to_vec(),
        };
        let body = SummaryBody {
            nonce: [7; 16],
            complete: selection.get_end_cursor(),
            selection,
            as_of_ms,
            record_ids: self.registry.list_relevant_record_ids(CELL, &sensors),
            listings: vec![
                listing.clone(),
                Listing {
                    unsealed: encode_neighbour_leaf(sensors[1]),
                    sealed: Vec::new(),
                },
            ],
        };
        let signature =
            self.signers[usize::from(station)].sign(&body.digest(&self.registry.fingerprint()));
        Summary { body, signature }
    }
}
