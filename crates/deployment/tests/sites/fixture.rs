//! Two cells that attest each change at once.

use std::sync::LazyLock;

use anyhow::Result;
use pastnet_deployment::{ChangeBuilder, Coverage, SensorAmendments, SiteAmendment};
use pastnet_evidence::test_support::{CELL, START_MS, TestCell, create_sensor};
use pastnet_evidence::{
    Attestation, Cell, Curve, FieldValue, NamedKey, Rating, Record, RecordBody, RecordKey,
    Registry, Scope, SensorBatch, SeriesEffect, SeriesEntry,
};
use pastnet_protocol::{CellId, SensorId, StationId};

pub const SITE: &str = "site of sensor-0";
pub const DEVICE: SensorId = SensorId::new(CELL, 0);
pub const REMOTE_CELL: CellId = CellId(CELL.0 + 1);
/// At the site `site of remote`.
pub const REMOTE_DEVICE: SensorId = SensorId::new(REMOTE_CELL, 0);
pub const HOUR_MS: u64 = 3_600_000;

static TEST_CELL: LazyLock<TestCell> = LazyLock::new(|| {
    let mut cell = TestCell::new(0);
    let stations = (0..7).map(StationId).collect();
    cell.add_root_record(RecordBody::Cells(vec![Cell {
        id: REMOTE_CELL,
        stations,
    }]));
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(
        REMOTE_DEVICE,
        [create_sensor("remote")],
    )));
    cell
});

/// Changes are a second apart.
pub struct Fixture {
    pub cell: TestCell,
    pub now_ms: u64,
}

impl Fixture {
    pub fn new() -> Self {
        Self {
            cell: TEST_CELL.clone(),
            now_ms: START_MS + 600_000,
        }
    }

    pub fn sign_change(
        &mut self,
        registry: &Registry,
        key: &RecordKey,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<Vec<Record>> {
        self.now_ms += 1000;
        let mut builder = ChangeBuilder::new(
            registry.clone(),
            Coverage::default(),
            key.clone(),
            self.now_ms,
        );
        build(&mut builder)?;
        Ok(builder.finish().records)
    }

    pub fn publish_records(&mut self, records: Vec<Record>) {
        self.cell.registry.insert_all(records.clone()).unwrap();
        for record in records
            .iter()
            .filter(|it| it.get_body().needs_stored_time())
        {
            let Scope::Cell(cell) = record.scope() else {
                panic!("{record:?} has no cell");
            };
            let attestation = Attestation {
                cell,
                at_ms: self.now_ms,
                records: vec![record.id()],
            };
            let endorsements = self.cell.endorse_claim(0..5, &attestation);
            let attestation = attestation.create_record(endorsements).unwrap();
            self.cell.registry.insert_all(vec![attestation]).unwrap();
        }
    }

    /// Publishes a change that a machine with `registry` has signed, and returns its records.
    pub fn apply_stale_change(
        &mut self,
        registry: &Registry,
        key: &RecordKey,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<Vec<Record>> {
        let records = self.sign_change(registry, key, build)?;
        self.publish_records(records.clone());
        Ok(records)
    }

    pub fn apply_change_with_key(
        &mut self,
        key: &RecordKey,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<()> {
        self.apply_stale_change(&self.cell.registry.clone(), key, build)
            .map(drop)
    }

    pub fn apply_change(
        &mut self,
        build: impl FnOnce(&mut ChangeBuilder) -> Result<()>,
    ) -> Result<()> {
        self.apply_change_with_key(&self.cell.operator_key.clone(), build)
    }

    pub fn add_entries(&mut self, entries: &[SeriesEntry]) {
        (self.apply_change(|builder| builder.add_series_entries(entries))).unwrap();
    }

    /// Returns the last record of `entry` that is in force for the first sensor that has one.
    pub fn find_record(&self, entry: &SeriesEntry) -> Record {
        let registry = &self.cell.registry;
        let mut records = (registry.list_sensors())
            .flat_map(|(sensor, _)| registry.list_series_records(sensor).into_iter().rev());
        let stored = records.find(|stored| stored.entry == entry && stored.withdrawal.is_none());
        stored.unwrap().record.clone()
    }

    pub fn withdraw_record(&mut self, record: &Record) -> Result<()> {
        self.apply_change(|builder| builder.withdraw_series_record(record, "wrong"))
    }

    pub fn withdraw_entry(&mut self, entry: &SeriesEntry) -> Result<()> {
        self.withdraw_record(&self.find_record(entry))
    }

    pub fn replace_sensor(&mut self, sensor: SensorId, name: &str) -> SensorId {
        (self.apply_change(|builder| builder.replace_sensor(sensor, name).map(drop))).unwrap();
        self.cell.registry.find_sensor(name).unwrap()
    }

    pub fn amend_sensors(
        &mut self,
        amendments: &SensorAmendments,
        keeps_records: bool,
    ) -> Result<()> {
        let plan =
            SiteAmendment::plan(&self.cell.registry, amendments, self.now_ms, keeps_records)?;
        self.apply_change_with_key(&self.cell.root_key.clone(), |builder| {
            builder.amend_sites(plan, "typo")
        })
    }

    pub fn amend_sensor(
        &mut self,
        sensor: SensorId,
        value: FieldValue,
        corrected_from_ms: Option<u64>,
        keeps_records: bool,
    ) -> Result<()> {
        self.amend_sensors(
            &[(corrected_from_ms, [(sensor, vec![value])].into())].into(),
            keeps_records,
        )
    }

    /// Gives each sensor its site for all times, with `--keep-records`.
    pub fn correct_sites(&mut self, sites: &[(SensorId, &str)]) {
        let sensors = sites
            .iter()
            .map(|(id, site)| (*id, vec![create_site(site)]));
        self.amend_sensors(&[(Some(0), sensors.collect())].into(), true)
            .unwrap();
    }

    pub fn issue_operator_key(&mut self) -> RecordKey {
        let number = self.cell.registry.len();
        let mut seed = [9; 32];
        seed[..8].copy_from_slice(&(number as u64).to_be_bytes());
        let key = RecordKey::from_seed(&seed);
        let (name, public_key) = (format!("key-{number}"), key.get_public_key());
        self.cell.add_root_record(RecordBody::Operator(NamedKey {
            name,
            key: public_key,
        }));
        key
    }

    pub fn revoke_key(&mut self, key: &RecordKey, is_retained: impl Fn(&Record) -> bool) {
        let result = self.apply_change_with_key(&self.cell.root_key.clone(), |builder| {
            builder.revoke_key(key.get_public_key(), is_retained, "stolen")?;
            builder.cancel_void_devices(&[])?;
            builder.link_all_sites(&[])
        });
        result.unwrap();
    }

    pub fn void_key(&mut self, key: &RecordKey) {
        self.revoke_key(key, |_| false);
    }

    /// Returns the entries that a reader applies to `sensor`, in stored order.
    pub fn list_entries(&self, sensor: SensorId) -> Vec<SeriesEntry> {
        list_entries(&self.cell.registry, sensor)
    }

    /// Like [`Self::list_entries`] for a verifier that has only the records that a maker cannot leave out.
    pub fn list_proven_entries(&self, sensor: SensorId) -> Vec<SeriesEntry> {
        let registry = &self.cell.registry;
        let remote_homes = (registry.list_linked_homes(sensor).into_iter())
            .filter(|it| it.cell() != sensor.cell());
        let ids = (remote_homes.chain([sensor]))
            .flat_map(|id| registry.list_relevant_record_ids(id.cell(), &[id]));
        let records = ids.map(|id| registry.get_record(&id).unwrap().clone());
        list_entries(
            &Registry::from_disclosed_records(registry.fingerprint(), records.collect()).unwrap(),
            sensor,
        )
    }
}

fn list_entries(registry: &Registry, sensor: SensorId) -> Vec<SeriesEntry> {
    let in_force = (registry.list_series_records(sensor).into_iter()).filter(|it| it.is_in_force());
    in_force.map(|stored| stored.entry.clone()).collect()
}

pub fn create_entry(effect: SeriesEffect) -> SeriesEntry {
    SeriesEntry {
        site: SITE.to_owned(),
        variable: "stage".to_owned(),
        from_ms: START_MS,
        to_ms: None,
        effect,
        reason: "survey".to_owned(),
    }
}

pub fn create_offset(text: &str) -> SeriesEntry {
    create_entry(SeriesEffect::Offset(text.parse().unwrap()))
}

pub fn create_shift(text: &str, from_ms: u64) -> SeriesEntry {
    SeriesEntry {
        from_ms,
        ..create_entry(SeriesEffect::Shift(text.parse().unwrap()))
    }
}

pub fn create_rating(coefficient: &str, stage_unit: &str) -> SeriesEntry {
    let parse_decimal = |text: &str| text.parse().unwrap();
    create_entry(SeriesEffect::Rating(Rating {
        variable: "discharge".to_owned(),
        unit: "m3/s".to_owned(),
        stage_unit: stage_unit.to_owned(),
        source: String::new(),
        curve: Curve::Power {
            coefficient: parse_decimal(coefficient),
            exponent: parse_decimal("1"),
            offset: parse_decimal("0"),
            max_stage: parse_decimal("9"),
        },
    }))
}

pub fn create_unit(unit: &str) -> FieldValue {
    FieldValue::Unit(0, unit.to_owned())
}

pub fn create_site(site: &str) -> FieldValue {
    FieldValue::Site(site.to_owned())
}

#[track_caller]
pub fn assert_refused(result: Result<()>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "{message}");
}
