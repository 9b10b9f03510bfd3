//! The index of the registry file changes no loaded record, and lets no unchecked line in.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{ChangeBuilder, Deployment, DeploymentEditor, DeploymentSpec, SensorSpec};
use pastnet_evidence::{
    Declaration, Hash, ReaderStore, Record, RecordBody, Registry, Scope, Subject, decode_records,
    encode_records,
};
use pastnet_protocol::CellId;

struct Fixture {
    _directory: tempfile::TempDir,
    deployment: Deployment,
    registry_path: PathBuf,
    index_path: PathBuf,
}

fn list_ids(registry: &Registry) -> BTreeSet<Hash> {
    registry.list_records().map(Record::id).collect()
}

fn list_loaded_cells(registry: &Registry) -> Vec<CellId> {
    let mut cells = registry.list_cells();
    cells.retain(|cell| registry.list_scope_records(Scope::Cell(*cell)).count() > 0);
    cells
}

impl Fixture {
    /// Three cells, whose registry is large enough for an index.
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let spec = DeploymentSpec::generate(21, 3000);
        let deployment = Deployment::create(directory.path(), &spec).unwrap();
        deployment.load_registry().unwrap();
        let index_path = directory.path().join("registry.index");
        assert!(index_path.exists());
        Self {
            registry_path: directory.path().join("registry"),
            index_path,
            deployment,
            _directory: directory,
        }
    }

    fn load_selection(&self, sensors: &[&str], sites: &[&str]) -> anyhow::Result<Registry> {
        let own = |names: &[&str]| Vec::from_iter(names.iter().map(|it| it.to_string()));
        let store = (self.deployment.clone()).with_reader_selection(&own(sensors), &own(sites));
        ReaderStore::load_registry(&store)
    }

    /// Returns the registry of the file, read without an index.
    fn read_plainly(&self) -> Registry {
        let records = decode_records(&fs::read(&self.registry_path).unwrap()).unwrap();
        Registry::from_records(self.deployment.get_root_fingerprint(), records).unwrap()
    }

    fn sign_declaration(&self, name: &str, reason: &str) -> Record {
        let body = RecordBody::Declaration(Declaration {
            subject: Subject::Sensors(vec![
                self.deployment
                    .load_registry()
                    .unwrap()
                    .find_sensor(name)
                    .unwrap(),
            ]),
            at_ms: 1,
            reason: reason.to_owned(),
        });
        let key = self.deployment.load_operator_key().unwrap();
        (key.sign_record(&self.deployment.get_root_fingerprint(), 1, body)).unwrap()
    }

    fn replace_text(&self, from: &str, to: &str) {
        let text = fs::read_to_string(&self.registry_path).unwrap();
        assert!(text.contains(from));
        fs::write(&self.registry_path, text.replace(from, to)).unwrap();
    }
}

#[test]
fn selection_loads_only_its_cell_unless_a_name_is_unknown() {
    let fixture = Fixture::new();
    let whole = fixture.read_plainly();
    let cell = whole.find_sensor("sensor-7").unwrap().cell();
    let scopes = [Scope::Global, Scope::Cell(cell)].map(|scope| whole.list_record_ids(scope));
    for (sensors, sites) in [(&["sensor-7"][..], &[][..]), (&[], &["site-7"])] {
        let registry = fixture.load_selection(sensors, sites).unwrap();
        assert_eq!(list_ids(&registry), BTreeSet::from_iter(scopes.concat()));
    }
    for sensors in [&["sensor-7", "unknown"][..], &["site-7"], &[]] {
        let registry = fixture.load_selection(sensors, &[]).unwrap();
        assert_eq!(list_ids(&registry), list_ids(&whole));
    }
}

#[test]
fn selection_includes_the_cells_of_the_other_devices_of_its_site() {
    let fixture = Fixture::new();
    let (deployment, registry) = (&fixture.deployment, fixture.read_plainly());
    let cell = registry.find_sensor("sensor-7").unwrap().cell();
    let (_, distant) = (registry.list_sensors().find(|(id, _)| id.cell() != cell)).unwrap();
    let spec = SensorSpec {
        name: "second".to_owned(),
        site: "site-7".to_owned(),
        ..SensorSpec::from(distant)
    };
    let (coverage, key) = (deployment.load_coverage(), deployment.load_root_key());
    let mut builder = ChangeBuilder::new(
        registry,
        coverage.unwrap(),
        key.unwrap(),
        get_wall_time_ms(),
    );
    let second_cell = builder.add_sensors(&[spec]).unwrap()[0].cell();
    assert_ne!(second_cell, cell);
    (DeploymentEditor::open(deployment)
        .unwrap()
        .commit(&builder.finish()))
    .unwrap();
    deployment
        .list_unpublished_changes()
        .unwrap()
        .remove(0)
        .remove()
        .unwrap();
    let loaded = fixture.load_selection(&["sensor-7"], &[]).unwrap();
    assert_eq!(loaded.list_site_sensors("site-7").len(), 2);
    assert_eq!(list_loaded_cells(&loaded).len(), 2);
}

#[test]
fn appended_records_are_stored_once_and_loaded() {
    let fixture = Fixture::new();
    let records = ["sensor-7", "sensor-2999"].map(|name| fixture.sign_declaration(name, "stolen"));
    let expected = [
        fs::read(&fixture.registry_path).unwrap(),
        encode_records(&records),
    ]
    .concat();
    for count in [1, 2, 2] {
        fixture.deployment.save_records(&records[..count]).unwrap();
        let loaded = fixture.load_selection(&["sensor-7"], &[]).unwrap();
        assert!(loaded.get_record(&records[0].id()).is_some());
    }
    assert_eq!(fs::read(&fixture.registry_path).unwrap(), expected);
    let loaded = fixture.deployment.load_registry().unwrap();
    assert_eq!(list_ids(&loaded), list_ids(&fixture.read_plainly()));
}

#[test]
fn edited_line_is_refused_although_it_was_authorized() {
    let fixture = Fixture::new();
    let record = fixture.sign_declaration("sensor-7", "stolen");
    fixture.deployment.save_records(&[record]).unwrap();
    fixture.deployment.load_registry().unwrap();
    fixture.replace_text("stolen", "broken");
    for _ in 0..2 {
        let message = format!(
            "{:#}",
            fixture.load_selection(&["sensor-7"], &[]).unwrap_err()
        );
        assert!(message.contains("its signature is invalid"), "{message}");
    }
}

#[test]
fn appended_line_is_checked() {
    let fixture = Fixture::new();
    let record = fixture.sign_declaration("sensor-7", "stolen");
    let forged = Record::from_parts(
        *record.get_signer(),
        [1; 64],
        record.get_content().to_owned(),
    );
    fixture.deployment.save_records(&[forged.unwrap()]).unwrap();
    assert!(fixture.load_selection(&["sensor-7"], &[]).is_err());
}

#[test]
fn authorized_record_is_refused_without_its_signers_certificate() {
    let fixture = Fixture::new();
    let record = fixture.sign_declaration("sensor-7", "stolen");
    let id = record.id();
    fixture.deployment.save_records(&[record]).unwrap();
    let registry = fixture.deployment.load_registry().unwrap();
    assert!(registry.get_record(&id).is_some());
    let mut records = registry.list_records();
    let certificate = records.find(|it| matches!(it.get_body(), RecordBody::Operator(_)));
    fixture.replace_text(&String::from_utf8(encode_records(certificate)).unwrap(), "");
    for name in ["sensor-2999", "sensor-0", "sensor-1"] {
        // It may authorize the remaining global records again.
        let _ = fixture.load_selection(&[name], &[]);
    }
    let registry = fixture.load_selection(&["sensor-7"], &[]).unwrap();
    assert!(registry.get_record(&id).is_none());
}

#[test]
fn damaged_or_outdated_index_and_torn_append_change_no_record() {
    let fixture = Fixture::new();
    let old_index = fs::read(&fixture.index_path).unwrap();
    let record = fixture.sign_declaration("sensor-7", "stolen");
    fixture.deployment.save_records(&[record]).unwrap();
    let (expected, index) = (
        list_ids(&fixture.read_plainly()),
        fs::read(&fixture.index_path).unwrap(),
    );
    let flip_byte = |offset: usize| {
        let mut bytes = index.clone();
        bytes[offset] ^= 1;
        bytes
    };
    let damaged = (0..200).step_by(8).map(flip_byte);
    for bytes in damaged.chain([old_index, Vec::new(), index[..index.len() / 2].to_vec()]) {
        fs::write(&fixture.index_path, bytes).unwrap();
        assert_eq!(
            list_ids(&fixture.deployment.load_registry().unwrap()),
            expected
        );
    }
    let torn = [fs::read(&fixture.registry_path).unwrap(), b"0123".to_vec()].concat();
    fs::write(&fixture.registry_path, torn).unwrap();
    assert_eq!(
        list_ids(&fixture.deployment.load_registry().unwrap()),
        expected
    );
    let record = fixture.sign_declaration("sensor-8", "stolen");
    fixture.deployment.save_records(&[record]).unwrap();
    assert_eq!(fixture.read_plainly().len(), expected.len() + 1);
}
