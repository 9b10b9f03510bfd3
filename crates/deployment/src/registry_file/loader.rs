//! Builds a registry from all of its file or from some cells, and checks each line's signatures only once.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use pastnet_evidence::{Error, Record, Registry, RootFingerprint, Scope, decode_records};
use pastnet_protocol::SensorId;
use rayon::prelude::*;

use super::index::{AuthorizedPrefix, FileStamp, IndexFile, RegistryIndex};
use super::{read_complete_lines, split_lines};
use crate::outbox::exclude_records;

/// A smaller file takes a few milliseconds without an index.
const MIN_INDEXED_BYTES: u64 = 256 << 10;

/// The names of the sensors and sites that a command is about.
#[derive(Clone, Debug)]
pub struct NameSelection {
    pub sensors: Vec<String>,
    pub sites: Vec<String>,
}

/// The records of the outbox.
#[derive(Default)]
pub struct QueuedRecords {
    pub included: Vec<Record>,
    pub excluded: Vec<Record>,
}

/// The lines of one scope.
struct ScopeLines {
    bytes: Vec<u8>,
    records: Vec<Record>,
    /// The number of `records` that were authorized before.
    authorized_count: usize,
}

struct Loader<'a> {
    file: File,
    root: RootFingerprint,
    index: RegistryIndex,
    queued: &'a QueuedRecords,
    scopes: BTreeMap<Scope, ScopeLines>,
}

/// Returns the registry of the file at `path` and of `queued`. With `selection`, it may lack the records
/// of the cells that hold no device and no record of the selected sensors and their sites.
pub fn load_registry(
    path: &Path,
    root: RootFingerprint,
    queued: &QueuedRecords,
    selection: Option<&NameSelection>,
) -> Result<Registry> {
    let mut file = File::open(path)?;
    file.lock_shared()?;
    let is_large = file.metadata()?.len() >= MIN_INDEXED_BYTES;
    let Some(index_file) = is_large.then(|| IndexFile::open(path)).flatten() else {
        let records = decode_records(&read_complete_lines(&mut file)?)?;
        return build_registry(root, Vec::new(), records, queued);
    };
    let mut index = index_file.load().unwrap_or_default();
    let is_outdated = index.stamp != FileStamp::read(&file)?;
    if is_outdated {
        index = rebuild_index(&mut file, &index)?;
    }
    let mut loader = Loader {
        file,
        root,
        index,
        queued,
        scopes: BTreeMap::new(),
    };
    let selected = selection.map(|selection| loader.load_selection(selection));
    let registry = match selected.transpose()?.flatten() {
        Some(registry) => registry,
        None => loader.load_scopes(loader.index.scopes.keys().copied().collect())?,
    };
    if loader.extend_authorized_prefixes(&registry) || is_outdated {
        index_file.save(&loader.index);
    }
    Ok(registry)
}

/// Keeps the authorized prefixes of `previous`, whose digests tell whether they still hold.
fn rebuild_index(file: &mut File, previous: &RegistryIndex) -> Result<RegistryIndex> {
    let mut index = RegistryIndex {
        stamp: FileStamp::read(file)?,
        ..RegistryIndex::default()
    };
    let bytes = read_complete_lines(file)?;
    index.add_lines(split_lines(&bytes), &decode_records(&bytes)?);
    for (scope, old) in &previous.scopes {
        index.scopes.entry(*scope).or_default().authorized = old.authorized;
    }
    Ok(index)
}

fn build_registry(
    root: RootFingerprint,
    mut authorized: Vec<Record>,
    mut others: Vec<Record>,
    queued: &QueuedRecords,
) -> Result<Registry> {
    others.extend(queued.included.iter().cloned());
    if !queued.excluded.is_empty() {
        let mut remaining = [&authorized[..], &others].concat();
        exclude_records(&mut remaining, &queued.excluded);
        // An authorized record may depend on one that is excluded.
        if remaining.len() < authorized.len() + others.len() {
            (authorized, others) = (Vec::new(), remaining);
        }
    }
    let mut registry = Registry::from_authorized_records(root, authorized);
    insert_lines(&mut registry, others).context("it holds an invalid record")?;
    Ok(registry)
}

/// Inserts `records`, except for those whose dependency a failed append has left out. Those are fetched again with it.
fn insert_lines(registry: &mut Registry, mut records: Vec<Record>) -> Result<(), Error> {
    match registry.insert_all(records.clone()) {
        Err(Error::MissingDependency { .. }) => {}
        result => return result.map(drop),
    }
    // An insertion of many records ends after some rejections.
    let mut previous_count = usize::MAX;
    while records.len() < std::mem::replace(&mut previous_count, records.len()) {
        for record in std::mem::take(&mut records) {
            match registry.insert_all(vec![record.clone()]) {
                Err(Error::MissingDependency { .. }) => records.push(record),
                result => drop(result?),
            }
        }
    }
    Ok(())
}

fn digest_prefix(root: RootFingerprint, bytes: &[u8]) -> AuthorizedPrefix {
    AuthorizedPrefix {
        length: bytes.len(),
        digest: blake3::keyed_hash(&root.0, bytes).into(),
    }
}

impl Loader<'_> {
    fn read_scope(&self, scope: Scope) -> Result<ScopeLines> {
        let index = &self.index.scopes[&scope];
        let bytes = index.read_lines(&self.file)?;
        let prefix = (bytes.get(..index.authorized.length))
            .filter(|prefix| digest_prefix(self.root, prefix) == index.authorized);
        Ok(ScopeLines {
            authorized_count: split_lines(prefix.unwrap_or_default()).count(),
            records: decode_records(&bytes)?,
            bytes,
        })
    }

    /// Returns the registry of the global records, `scopes` and those of earlier calls.
    fn load_scopes(&mut self, mut scopes: BTreeSet<Scope>) -> Result<Registry> {
        scopes.insert(Scope::Global);
        scopes.retain(|it| self.index.scopes.contains_key(it) && !self.scopes.contains_key(it));
        let read_scope = |scope| Ok((scope, self.read_scope(scope)?));
        let loaded: Vec<_> = scopes
            .into_par_iter()
            .map(read_scope)
            .collect::<Result<_>>()?;
        self.scopes.extend(loaded);
        // The records of a cell were authorized under the global ones.
        if (self.scopes.get(&Scope::Global)).is_none_or(|lines| lines.authorized_count == 0) {
            (self.scopes.values_mut()).for_each(|lines| lines.authorized_count = 0);
            (self.index.scopes.values_mut()).for_each(|it| it.authorized = Default::default());
        }
        let (mut authorized, mut others) = (Vec::new(), Vec::new());
        for lines in self.scopes.values() {
            authorized.extend_from_slice(&lines.records[..lines.authorized_count]);
            others.extend_from_slice(&lines.records[lines.authorized_count..]);
        }
        build_registry(self.root, authorized, others, self.queued)
    }

    fn list_name_scopes(&self, name: &str) -> impl Iterator<Item = Scope> {
        let scopes = self.index.scopes.iter();
        scopes.filter_map(move |(scope, index)| index.may_have_name(name).then_some(*scope))
    }

    /// Returns `None` if a selected name is unknown, because the caller then needs every cell.
    fn load_selection(&mut self, selection: &NameSelection) -> Result<Option<Registry>> {
        let names = selection.sensors.iter().chain(&selection.sites);
        let mut scopes = BTreeSet::from_iter(names.flat_map(|name| self.list_name_scopes(name)));
        scopes.extend(self.queued.included.iter().map(Record::scope));
        loop {
            let registry = self.load_scopes(scopes)?;
            let named = (selection.sensors.iter()).map(|name| registry.list_named_sensors(name));
            let devices = (selection.sites.iter()).map(|site| registry.list_site_devices(site));
            let groups: Vec<Vec<SensorId>> = named.chain(devices).collect();
            if groups.is_empty() || groups.iter().any(Vec::is_empty) {
                return Ok(None);
            }
            let sensors = groups.concat();
            let cells = (registry
                .list_home_cells(sensors.iter().copied())
                .into_iter())
            .chain(sensors.iter().map(|sensor| sensor.cell()));
            let sites = (sensors
                .iter()
                .flat_map(|id| registry.list_sensor_versions(*id)))
            .flat_map(|(_, sensor)| [&sensor.site, sensor.get_site_id()]);
            scopes = sites.flat_map(|site| self.list_name_scopes(site)).collect();
            scopes.extend(cells.map(Scope::Cell));
            scopes.retain(|it| self.index.scopes.contains_key(it) && !self.scopes.contains_key(it));
            if scopes.is_empty() {
                return Ok(Some(registry));
            }
        }
    }

    /// Records that `registry` has authorized the loaded lines, and returns whether that is new.
    fn extend_authorized_prefixes(&mut self, registry: &Registry) -> bool {
        // A line may have passed only because of a queued record, which can yet be discarded.
        if !self.queued.included.is_empty() || !self.queued.excluded.is_empty() {
            return false;
        }
        // The registry skips a second copy of a record without checking it.
        let is_authorized = |record: &Record| {
            (registry.get_record(&record.id()))
                .is_some_and(|held| std::ptr::eq(held.get_body(), record.get_body()))
                || registry.authorize_record(record).is_ok()
        };
        let mut is_changed = false;
        for (scope, lines) in &self.scopes {
            let new_records = lines.records[lines.authorized_count..].iter();
            let new_count = new_records.take_while(|it| is_authorized(it)).count();
            if new_count > 0 {
                let prefix = split_lines(&lines.bytes).take(lines.authorized_count + new_count);
                let bytes = &lines.bytes[..prefix.map(<[u8]>::len).sum()];
                self.index.scopes.entry(*scope).or_default().authorized =
                    digest_prefix(self.root, bytes);
                is_changed = true;
            }
            // The global scope is the first, and the others may depend on any of its records.
            if *scope == Scope::Global && lines.authorized_count + new_count < lines.records.len() {
                break;
            }
        }
        is_changed
    }
}
