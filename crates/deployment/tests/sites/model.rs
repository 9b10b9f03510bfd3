//! Seeded commands of two machines with stale registries, against a model that has no ids, homes or links.

use std::collections::BTreeMap;

use pastnet_deployment::{SensorAmendments, SensorSpec, SiteAmendment};
use pastnet_evidence::test_support::{CELL, START_MS};
use pastnet_evidence::{
    FieldValue, Record, RecordKey, Registry, SeriesEffect, SeriesEntry, Variable,
};
use pastnet_protocol::SensorId;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const SEED_COUNT: u64 = 60;
const COMMAND_COUNT: usize = 40;

#[derive(Clone)]
struct Device {
    id: SensorId,
    /// The physical site.
    site: usize,
    site_name: String,
    variable_name: String,
}

#[derive(Clone)]
struct SiteRecord {
    record: Record,
    site: usize,
    entry: SeriesEntry,
    is_root: bool,
    withdrawals: Vec<Record>,
}

#[derive(Clone, Default)]
struct Model {
    /// From the oldest to the newest.
    devices: Vec<Device>,
    /// In stored order.
    records: Vec<SiteRecord>,
    void_records: Vec<Record>,
}

fn is_rating(entry: &SeriesEntry) -> bool {
    matches!(entry.effect, SeriesEffect::Rating(_))
}

impl Model {
    fn is_standing(&self, item: &SiteRecord) -> bool {
        !self.void_records.contains(&item.record)
            && item
                .withdrawals
                .iter()
                .all(|it| self.void_records.contains(it))
    }

    /// Returns whether one of `earlier` applies instead of `entry`.
    fn is_overridden(earlier: &[&SiteRecord], entry: &SeriesEntry, is_root: bool) -> bool {
        earlier.iter().any(|other| match is_rating(entry) {
            true => {
                !is_root
                    && other.is_root
                    && is_rating(&other.entry)
                    && other.entry.from_ms <= entry.from_ms
            }
            false => other.entry == *entry,
        })
    }

    fn list_in_force(&self, site: usize) -> Vec<&SiteRecord> {
        let mut in_force = Vec::new();
        for item in self
            .records
            .iter()
            .filter(|it| it.site == site && self.is_standing(it))
        {
            if !Self::is_overridden(&in_force, &item.entry, item.is_root) {
                in_force.push(item);
            }
        }
        in_force
    }

    fn list_entries(&self, device: &Device) -> Vec<SeriesEntry> {
        Vec::from_iter(
            self.list_in_force(device.site)
                .iter()
                .map(|item| device.name_entry(&item.entry)),
        )
    }
}

impl Device {
    fn name_entry(&self, entry: &SeriesEntry) -> SeriesEntry {
        SeriesEntry {
            site: self.site_name.clone(),
            variable: self.variable_name.clone(),
            ..entry.clone()
        }
    }
}

/// A machine plans with the registry and the model of its last refresh.
struct Machine {
    key: RecordKey,
    registry: Registry,
    model: Model,
}

struct Run {
    fixture: Fixture,
    model: Model,
    random: ChaCha8Rng,
    /// Gives unused names and sites.
    next_number: usize,
    /// The names that a rename has released, with their sites.
    released_names: Vec<(String, usize)>,
    /// The name that each site has got last. It keeps that without a device.
    last_names: BTreeMap<usize, String>,
}

impl Run {
    fn create_machine(&self, key: RecordKey) -> Machine {
        Machine {
            key,
            registry: self.fixture.cell.registry.clone(),
            model: self.model.clone(),
        }
    }

    fn create_name(&mut self) -> String {
        self.next_number += 1;
        format!("name-{}", self.next_number)
    }

    /// Returns a device under the names by which `machine` finds its site.
    fn choose_device(&mut self, machine: &Machine) -> Device {
        let devices = &machine.model.devices;
        let name = &devices.iter().choose(&mut self.random).unwrap().site_name;
        devices
            .iter()
            .find(|it| it.site_name == *name)
            .unwrap()
            .clone()
    }

    fn add_record(&mut self, machine: &Machine) {
        let (device, is_root) = (self.choose_device(machine), self.random.random_ratio(1, 8));
        let number = ["1", "2"][self.random.random_range(0..2)];
        let mut entry = if self.random.random() {
            create_rating(number, "m")
        } else {
            create_offset(number)
        };
        entry.from_ms = START_MS + self.random.random_range(0..2);
        let known = machine.model.list_in_force(device.site);
        let is_tied = |other: &&&SiteRecord| {
            other.entry == entry
                || is_rating(&entry)
                    && is_rating(&other.entry)
                    && other.entry.from_ms == entry.from_ms
        };
        let expected_count = match known.iter().rfind(is_tied) {
            Some(latest) if latest.entry == entry => Some(0),
            // An offset that differs from one in force only in its number.
            _ if !is_rating(&entry)
                && (known.iter())
                    .any(|it| !is_rating(&it.entry) && it.entry.from_ms == entry.from_ms) =>
            {
                None
            }
            _ if Model::is_overridden(&known, &entry, is_root) => None,
            _ => Some(1),
        };
        let key = if is_root {
            self.fixture.cell.root_key.clone()
        } else {
            machine.key.clone()
        };
        let entries = [device.name_entry(&entry)];
        let result = (self.fixture).apply_stale_change(&machine.registry, &key, |it| {
            it.add_series_entries(&entries)
        });
        let mut records = result.ok();
        records
            .iter_mut()
            .for_each(|records| records.retain(|it| it.get_series_entry().is_some()));
        assert_eq!(records.as_ref().map(Vec::len), expected_count);
        if let Some(record) = records.and_then(|mut records| records.pop()) {
            let withdrawals = Vec::new();
            self.model.records.push(SiteRecord {
                record,
                site: device.site,
                entry,
                is_root,
                withdrawals,
            });
        }
    }

    fn withdraw_record(&mut self, machine: &Machine) {
        let records = machine.model.records.iter().enumerate();
        let Some((index, item)) = records
            .filter(|(_, it)| machine.model.is_standing(it))
            .choose(&mut self.random)
        else {
            return;
        };
        let key = if item.is_root {
            self.fixture.cell.root_key.clone()
        } else {
            machine.key.clone()
        };
        let result = (self.fixture).apply_stale_change(&machine.registry, &key, |it| {
            it.withdraw_series_record(&item.record, "wrong")
        });
        self.model.records[index]
            .withdrawals
            .push(result.unwrap().remove(0));
    }

    fn add_device(&mut self, machine: &Machine) {
        let mut device = self.choose_device(machine);
        let is_current = machine.registry.len() == self.fixture.cell.registry.len();
        let devices = &self.model.devices;
        if let Some((name, _)) = self.released_names.pop_if(|(name, site)| {
            is_current
                && devices.iter().any(|it| it.site == *site)
                && devices.iter().all(|it| it.site_name != *name)
        }) {
            self.next_number += 1;
            let is_vacant = |site: &usize| devices.iter().all(|it| it.site != *site);
            let vacant =
                (self.last_names.iter()).find(|(site, last)| **last == name && is_vacant(site));
            let site = vacant.map_or(self.next_number, |(site, _)| *site);
            self.last_names.insert(site, name.clone());
            (device.site, device.site_name, device.variable_name) =
                (site, name, "stage".to_owned());
        }
        let spec = SensorSpec {
            name: self.create_name(),
            site: device.site_name.clone(),
            variables: [Variable {
                name: device.variable_name.clone(),
                unit: "m".to_owned(),
            }]
            .into(),
            audible_station_count: 3,
            ..SensorSpec::from(machine.registry.get_sensor(DEVICE).unwrap())
        };
        let records = self
            .fixture
            .sign_change(&machine.registry, &machine.key, |builder| {
                device.id = builder.add_sensors(&[spec])?[0];
                Ok(())
            });
        // `publish` does not write a definition whose number is taken.
        if !self.fixture.cell.registry.was_sensor_defined(device.id) {
            self.fixture.publish_records(records.unwrap());
            self.model.devices.push(device);
        }
    }

    /// Corrects the past of `ids` to the names of `target`, which must give them its site.
    fn correct_devices(&mut self, machine: &Machine, ids: &[SensorId], target: &Device) {
        let values = vec![
            FieldValue::Site(target.site_name.clone()),
            FieldValue::Variable(0, target.variable_name.clone()),
        ];
        self.last_names
            .insert(target.site, target.site_name.clone());
        let sensors = BTreeMap::from_iter(ids.iter().map(|id| (*id, values.clone())));
        let amendments = SensorAmendments::from([(Some(0), sensors)]);
        let plan =
            SiteAmendment::plan(&machine.registry, &amendments, self.fixture.now_ms, true).unwrap();
        let key = self.fixture.cell.root_key.clone();
        (self
            .fixture
            .apply_stale_change(&machine.registry, &key, |it| it.amend_sites(plan, "typo")))
        .unwrap();
        for device in self
            .model
            .devices
            .iter_mut()
            .filter(|it| ids.contains(&it.id))
        {
            *device = Device {
                id: device.id,
                ..target.clone()
            };
        }
    }

    fn rename_site(&mut self, machine: &Machine) {
        let mut target = self.choose_device(machine);
        let name = self.create_name();
        match self.random.random() {
            true => self
                .released_names
                .push((std::mem::replace(&mut target.site_name, name), target.site)),
            false => target.variable_name = name,
        }
        let devices = machine
            .model
            .devices
            .iter()
            .filter(|it| it.site == target.site);
        self.correct_devices(machine, &Vec::from_iter(devices.map(|it| it.id)), &target);
    }

    fn move_device(&mut self, machine: &Machine) {
        let target = self.choose_device(machine);
        let id = machine
            .model
            .devices
            .iter()
            .choose(&mut self.random)
            .unwrap()
            .id;
        self.correct_devices(machine, &[id], &target);
    }

    /// Voids half of the series records and links of `machine`, and returns it with a new key.
    fn revoke_key(&mut self, machine: &Machine) -> Machine {
        let records = self.fixture.cell.registry.list_records().filter(|record| {
            *record.get_signer() == machine.key.get_public_key()
                && ["site_series", "site_link"].contains(&record.get_body().get_kind())
        });
        self.model
            .void_records
            .extend(records.filter(|_| self.random.random()).cloned());
        self.fixture.revoke_key(&machine.key, |record| {
            !self.model.void_records.contains(record)
        });
        let key = self.fixture.issue_operator_key();
        self.create_machine(key)
    }
}

fn run_commands(seed: u64) {
    let fixture = Fixture::new();
    let ids = [DEVICE, SensorId::new(CELL, 1), REMOTE_DEVICE];
    let devices = Vec::from_iter(ids.into_iter().enumerate().map(|(site, id)| Device {
        id,
        site,
        site_name: fixture.cell.registry.get_sensor(id).unwrap().site.clone(),
        variable_name: "stage".to_owned(),
    }));
    let mut run = Run {
        fixture,
        model: Model {
            devices,
            ..Model::default()
        },
        random: ChaCha8Rng::seed_from_u64(seed),
        next_number: ids.len(),
        released_names: Vec::new(),
        last_names: BTreeMap::new(),
    };
    let keys = [(); 2].map(|()| run.fixture.issue_operator_key());
    let mut machines = keys.map(|key| run.create_machine(key));
    for command_index in 0..COMMAND_COUNT {
        let machine = &mut machines[run.random.random_range(0..2)];
        if run.random.random() {
            *machine = run.create_machine(machine.key.clone());
        }
        match run.random.random_range(0..16) {
            0..6 => run.add_record(machine),
            6..8 => run.withdraw_record(machine),
            8..11 => run.add_device(machine),
            11..13 => run.rename_site(machine),
            13..15 => run.move_device(machine),
            _ => *machine = run.revoke_key(machine),
        }
        for device in &run.model.devices {
            let entries = run.fixture.list_entries(device.id);
            assert_eq!(
                entries,
                run.model.list_entries(device),
                "seed {seed}, command {command_index}"
            );
        }
    }
    // Each command ends with this step, for the sites that it has changed.
    run.fixture
        .apply_change(|it| it.link_all_sites(&[]))
        .unwrap();
    for device in &run.model.devices {
        assert_eq!(
            run.fixture.list_proven_entries(device.id),
            run.model.list_entries(device),
            "seed {seed}"
        );
    }
}

#[test]
fn commands_with_stale_registries_agree_with_the_model() {
    let seed_count =
        std::env::var("PASTNET_SEED_COUNT").map_or(SEED_COUNT, |text| text.parse().unwrap());
    // These two give a released name to a device while a site has none.
    (0..seed_count).chain([105, 815]).for_each(run_commands);
}
