//! The directory of a deployment on the operator's machine.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{ReaderStore, Record, RecordKey, Registry, RootFingerprint, encode_records};
use pastnet_storage::{FileSystem, OsFileSystem};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::addresses::{allocate_gateway_address, allocate_station_addresses};
use crate::coverage::Coverage;
use crate::issuer::SensorIssuer;
use crate::outbox::exclude_records;
use crate::planner::{PlanReport, RadioSettings};
use crate::provision::provision_reproducibly;
use crate::registry_file::{
    NameSelection, QueuedRecords, REGISTRY_FILE, append_records, load_registry, read_records,
};
use crate::spec::{DeploymentSpec, StationSpec};
use crate::station_keys::StationKeys;
use crate::time::get_wall_time_ms;
use crate::transaction::Transaction;
use pastnet_storage::config_files::{
    ConfigFile, Seed, encode_config, encode_key, list_directory, read_config, read_file,
    read_key_file,
};
use pastnet_storage::{LoraSettings, StationDirectory, encode_directory_name};

pub(crate) const CONFIG_FILE: &str = "deployment.toml";
pub(crate) const COVERAGE_FILE: &str = "coverage";
const RADIO_FILE: &str = "radio.toml";
pub(crate) const READER_KEY_FILE: &str = "reader.key";
const OPERATOR_KEY_FILE: &str = "operator/operator.key";
const ROOT_KEY_FILE: &str = "root/root.key";
const AUTHORITY_KEY_FILE: &str = "authority/authority.key";
/// See [`Deployment::has_original_sensor_directory`].
const ORIGINAL_SENSORS_FILE: &str = "sensors/original";
/// Stations that run on this machine.
pub(crate) const LOCAL_STATIONS_DIRECTORY: &str = "stations";
/// Stations that have host addresses and await export.
pub(crate) const BUNDLES_DIRECTORY: &str = "bundles";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    root_fingerprint: RootFingerprint,
    /// Another deployment's authority key would yield keys that look valid and verify nothing.
    authority_fingerprint: String,
    gateway_address: SocketAddr,
    /// Lets `init` recognize a rerun with the same input.
    spec_digest: String,
}

impl ConfigFile for Config {}

fn compute_spec_digest(spec: &DeploymentSpec) -> Result<String> {
    Ok(blake3::hash(&postcard::to_stdvec(spec)?)
        .to_hex()
        .to_string())
}

/// An open deployment directory. Keys and records are read on demand.
#[derive(Clone, Debug)]
pub struct Deployment {
    directory: PathBuf,
    config: Config,
    /// See [`Self::with_reader_selection`].
    reader_selection: Option<NameSelection>,
}

impl Deployment {
    /// Opens the deployment in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        ensure!(
            Self::exists(&directory),
            "{} is not a deployment: it has no {CONFIG_FILE}; run `pastnet init` or pass --deployment",
            directory.display()
        );
        let config = read_config(&directory.join(CONFIG_FILE))?;
        Ok(Self {
            directory,
            config,
            reader_selection: None,
        })
    }

    /// Returns this deployment for a reader of only the `sensors` and `sites` with these names. As a
    /// [`ReaderStore`] it then omits the records of unrelated cells, unless a name is unknown.
    pub fn with_reader_selection(self, sensors: &[String], sites: &[String]) -> Self {
        let (sensors, sites) = (sensors.to_vec(), sites.to_vec());
        Self {
            reader_selection: Some(NameSelection { sensors, sites }),
            ..self
        }
    }

    /// Returns whether `directory` holds a completely provisioned deployment.
    pub fn exists(directory: &Path) -> bool {
        directory.join(CONFIG_FILE).exists()
    }

    /// Returns whether release 0.2 or an earlier one has provisioned `directory` from `spec`.
    pub fn is_provisioned_by_release_0_2(directory: &Path, spec: &DeploymentSpec) -> Result<bool> {
        if !Self::exists(directory) {
            return Ok(false);
        }
        let deployment = Self::open(directory)?;
        let records = read_records(&deployment.directory.join(REGISTRY_FILE))?;
        let first_ms = records.first().map(Record::get_issued_at_ms);
        // Later releases sign a migration together with the first records.
        let is_first_migration = |record: &Record| {
            matches!(
                record.get_body(),
                pastnet_evidence::RecordBody::Migration(_)
            ) && Some(record.get_issued_at_ms()) == first_ms
        };
        Ok(deployment.config.spec_digest == compute_spec_digest(spec)?
            && !records.iter().any(is_first_migration))
    }

    /// Provisions `spec` in `directory`, with keys from the operating system's generator.
    ///
    /// Calling it again with the same `spec`, also after a crash, changes no issued key. It fails
    /// if the directory holds another deployment.
    pub fn create(directory: &Path, spec: &DeploymentSpec) -> Result<Self> {
        Ok(Self::create_with_report(directory, spec)?.0)
    }

    /// Like [`Self::create`]. The report is `None` if the deployment existed already.
    pub fn create_with_report(
        directory: &Path,
        spec: &DeploymentSpec,
    ) -> Result<(Self, Option<PlanReport>)> {
        Self::create_at(directory, spec, get_wall_time_ms())
    }

    /// Like [`Self::create_with_report`], with keys and records that date from `now_ms`.
    pub fn create_at(
        directory: &Path,
        spec: &DeploymentSpec,
        now_ms: u64,
    ) -> Result<(Self, Option<PlanReport>)> {
        let spec_digest = compute_spec_digest(spec)?;
        let directory = OsFileSystem::open(directory)?.path().to_owned();
        let transaction = Transaction::begin(&directory)?;
        if Self::exists(&directory) {
            let deployment = Self::open(&directory)?;
            ensure!(
                deployment.config.spec_digest == spec_digest,
                "{} already holds a deployment that was provisioned from other input; \
                 extend it with `pastnet add`, or choose another directory",
                directory.display()
            );
            // Indexes the registry, in case the first run was interrupted before that.
            deployment.load_registry()?;
            return Ok((deployment, None));
        }
        let layout = [
            COVERAGE_FILE,
            READER_KEY_FILE,
            OPERATOR_KEY_FILE,
            ROOT_KEY_FILE,
            AUTHORITY_KEY_FILE,
            REGISTRY_FILE,
            LOCAL_STATIONS_DIRECTORY,
            BUNDLES_DIRECTORY,
        ];
        if let Some(name) = layout.iter().find(|name| directory.join(name).exists()) {
            anyhow::bail!(
                "{} has no {CONFIG_FILE} but contains {name}, which provisioning would overwrite",
                directory.display()
            );
        }

        let mut spec = spec.clone();
        assign_local_addresses(&directory, &mut spec.stations)?;
        let provisioned = provision_reproducibly(&spec, now_ms)?;
        let config = Config {
            root_fingerprint: provisioned.registry.fingerprint(),
            authority_fingerprint: provisioned.issuer.compute_fingerprint(),
            gateway_address: allocate_gateway_address(&directory)?,
            spec_digest,
        };
        let staging = transaction.open_staging()?;
        for (name, seed) in [
            (ROOT_KEY_FILE, &provisioned.root_key.to_seed()),
            (OPERATOR_KEY_FILE, &provisioned.operator_key.to_seed()),
            (READER_KEY_FILE, &provisioned.reader_key),
            (AUTHORITY_KEY_FILE, provisioned.issuer.get_secret()),
        ] {
            staging.replace_file(name, &encode_key(seed))?;
        }
        write_stations(
            &staging,
            &provisioned.stations,
            &provisioned.registry,
            &provisioned.issuer,
            None,
        )?;
        staging.replace_file(
            REGISTRY_FILE,
            &encode_records(provisioned.registry.list_records()),
        )?;
        staging.replace_file(COVERAGE_FILE, &provisioned.coverage.encode()?)?;
        staging.replace_file(ORIGINAL_SENSORS_FILE, &[])?;
        staging.replace_file(CONFIG_FILE, &encode_config(&config)?)?;
        transaction.commit()?;
        let report = PlanReport::new(&provisioned.registry, &provisioned.coverage);
        let deployment = Self::open(&directory)?;
        // Indexes the registry, so that the first command need not.
        deployment.load_registry()?;
        Ok((deployment, Some(report)))
    }

    /// Returns the absolute path of the deployment directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the fingerprint that identifies the deployment.
    pub fn get_root_fingerprint(&self) -> RootFingerprint {
        self.config.root_fingerprint
    }

    /// Returns the address at which the local gateway listens.
    pub fn get_gateway_address(&self) -> SocketAddr {
        self.config.gateway_address
    }

    /// Returns the gateway's directory, which may not exist yet.
    pub fn get_gateway_directory(&self) -> PathBuf {
        self.directory.join("gateway")
    }

    /// Returns the directory of process locks and logs, which may not exist yet.
    pub fn get_run_directory(&self) -> PathBuf {
        self.directory.join("run")
    }

    /// Returns the directory of simulated sensors' state, which may not exist yet.
    pub fn get_sensor_directory(&self) -> PathBuf {
        self.directory.join("sensors")
    }

    /// Returns whether the directory of sensors' state dates from `init`. A restored backup and a second
    /// machine lack it, so a sensor without a state there may already run elsewhere.
    pub fn has_original_sensor_directory(&self) -> bool {
        self.directory.join(ORIGINAL_SENSORS_FILE).exists()
    }

    /// Returns the length of the registry file, in bytes.
    pub fn read_registry_length(&self) -> Result<u64> {
        let path = self.directory.join(REGISTRY_FILE);
        let metadata = path.metadata();
        Ok((metadata.with_context(|| format!("cannot read {}", path.display()))?).len())
    }

    /// Reads and verifies the records that this machine knows. The stations may know more.
    pub fn load_registry(&self) -> Result<Registry> {
        let mut queued = self.divide_queued_records()?;
        queued.included.append(&mut queued.excluded);
        self.load_registry_with(&queued, None)
    }

    /// Like [`Self::load_registry`], without the withheld records of the outbox. They may yet be discarded, so
    /// nothing may be read, archived or proved under them.
    pub fn load_published_registry(&self) -> Result<Registry> {
        self.load_registry_with(&self.divide_queued_records()?, None)
    }

    /// The outbox must be read first, because a publication moves records from there to the file.
    fn load_registry_with(
        &self,
        queued: &QueuedRecords,
        selection: Option<&NameSelection>,
    ) -> Result<Registry> {
        let path = self.directory.join(REGISTRY_FILE);
        load_registry(&path, self.get_root_fingerprint(), queued, selection)
            .with_context(|| format!("cannot read {}", path.display()))
    }

    /// Durably adds `records` to the local registry, which must then hold all that they depend on.
    /// It skips the withheld records of the outbox and what depends on them. Concurrent calls are safe.
    pub fn save_records(&self, records: &[Record]) -> Result<()> {
        let mut records = records.to_vec();
        exclude_records(&mut records, &self.divide_queued_records()?.excluded);
        append_records(
            &self.directory.join(REGISTRY_FILE),
            &encode_records(&records),
        )
    }

    /// Reads which stations each sensor hears.
    pub fn load_coverage(&self) -> Result<Coverage> {
        let path = self.directory.join(COVERAGE_FILE);
        Coverage::decode(&read_file(&path)?)
            .with_context(|| format!("cannot parse {}", path.display()))
    }

    /// Like [`Self::load_coverage`], after the replacements of stations and sensors in `registry`.
    pub fn load_current_coverage(&self, registry: &Registry) -> Result<Coverage> {
        let mut coverage = self.load_coverage()?;
        coverage.apply_replacements(registry);
        Ok(coverage)
    }

    /// Like [`Self::load_current_coverage`], but empty on a machine without the file. Only the
    /// placement of new sensors and the radio plan need its content.
    pub fn load_optional_coverage(&self, registry: &Registry) -> Result<Coverage> {
        match self.has_coverage() {
            true => self.load_current_coverage(registry),
            false => Ok(Coverage::default()),
        }
    }

    pub(crate) fn has_coverage(&self) -> bool {
        self.directory.join(COVERAGE_FILE).exists()
    }

    /// Reads the settings of the radio plan, if the deployment has one.
    pub fn load_radio_settings(&self) -> Result<Option<RadioSettings>> {
        let path = self.directory.join(RADIO_FILE);
        path.exists().then(|| read_config(&path)).transpose()
    }

    /// Durably replaces the settings of the radio plan, also in the stations that are not yet exported.
    pub fn save_radio_settings(&self, settings: RadioSettings) -> Result<()> {
        for parent in [LOCAL_STATIONS_DIRECTORY, BUNDLES_DIRECTORY] {
            for mut station in self.list_stations(parent)? {
                station.lora = Some(settings.lora);
                station.save_config()?;
            }
        }
        let files = OsFileSystem::open(&self.directory)?;
        Ok(files.replace_file(RADIO_FILE, &encode_config(&settings)?)?)
    }

    /// Reads the transport seed of readers, which cannot sign records.
    pub fn load_reader_key(&self) -> Result<Seed> {
        read_key_file(&self.directory.join(READER_KEY_FILE))
    }

    /// Reads the operator key, from `$PASTNET_OPERATOR_KEY` if that is set.
    pub fn load_operator_key(&self) -> Result<RecordKey> {
        Ok(RecordKey::from_seed(&*self.load_key(
            "operator",
            OPERATOR_KEY_FILE,
            "PASTNET_OPERATOR_KEY",
        )?))
    }

    /// Reads the root key, from `$PASTNET_ROOT_KEY` if that is set.
    pub fn load_root_key(&self) -> Result<RecordKey> {
        let key =
            RecordKey::from_seed(&*self.load_key("root", ROOT_KEY_FILE, "PASTNET_ROOT_KEY")?);
        ensure!(
            key.get_fingerprint() == self.get_root_fingerprint(),
            "the root key has fingerprint {}; expected {}",
            key.get_fingerprint(),
            self.get_root_fingerprint()
        );
        Ok(key)
    }

    /// Reads the authority key, from `$PASTNET_AUTHORITY_KEY` if that is set.
    pub fn load_issuer(&self) -> Result<SensorIssuer> {
        let issuer = SensorIssuer::new(self.load_key(
            "authority",
            AUTHORITY_KEY_FILE,
            "PASTNET_AUTHORITY_KEY",
        )?);
        ensure!(
            issuer.compute_fingerprint() == self.config.authority_fingerprint,
            "the authority key does not belong to {}",
            self.directory.display()
        );
        Ok(issuer)
    }

    /// Returns which of the root and authority keys this machine can read.
    pub fn list_online_keys(&self) -> Vec<&'static str> {
        let keys = [
            (
                "root",
                self.directory.join(ROOT_KEY_FILE).exists() || self.load_root_key().is_ok(),
            ),
            (
                "authority",
                self.directory.join(AUTHORITY_KEY_FILE).exists() || self.load_issuer().is_ok(),
            ),
        ];
        keys.into_iter()
            .filter_map(|(role, is_online)| is_online.then_some(role))
            .collect()
    }

    fn load_key(&self, role: &str, file: &str, variable: &str) -> Result<Seed> {
        let path =
            std::env::var_os(variable).map_or_else(|| self.directory.join(file), PathBuf::from);
        read_key_file(&path)
            .with_context(|| format!("this needs the {role} key; set {variable} to its path"))
    }

    /// Returns the stations that run on this machine, by station id.
    pub fn list_local_stations(&self) -> Result<Vec<StationDirectory>> {
        self.list_stations(LOCAL_STATIONS_DIRECTORY)
    }

    fn list_stations(&self, parent: &str) -> Result<Vec<StationDirectory>> {
        let parent = self.directory.join(parent);
        let paths = list_directory(&parent)?
            .into_iter()
            .map(|name| parent.join(name))
            .filter(|path| path.is_dir());
        let mut stations: Vec<_> = paths
            .map(|path| StationDirectory::open(&path))
            .collect::<Result<_>>()?;
        stations.sort_by_key(|station| station.station);
        Ok(stations)
    }

    /// Opens the directory of the station called `name`, be it local or a bundle that awaits export.
    pub fn open_station(&self, name: &str) -> Result<StationDirectory> {
        let paths = [LOCAL_STATIONS_DIRECTORY, BUNDLES_DIRECTORY].map(|parent| {
            self.directory
                .join(parent)
                .join(encode_directory_name(name))
        });
        let path = paths.iter().find(|path| !name.is_empty() && path.exists());
        StationDirectory::open(path.with_context(|| {
            format!(
                "{} has no directory for station {name:?}: it is unknown, exported or retired",
                self.directory.display()
            )
        })?)
    }
}

impl ReaderStore for Deployment {
    type Error = anyhow::Error;

    fn load_reader_key(&self) -> Result<Seed> {
        self.load_reader_key()
    }

    fn load_registry(&self) -> Result<Registry> {
        self.load_registry_with(
            &self.divide_queued_records()?,
            self.reader_selection.as_ref(),
        )
    }

    fn save_records(&self, records: &[Record]) -> Result<()> {
        self.save_records(records)
    }
}

/// Gives loopback addresses to the stations that have none.
pub(crate) fn assign_local_addresses(directory: &Path, stations: &mut [StationSpec]) -> Result<()> {
    let local_stations: Vec<_> = stations
        .iter_mut()
        .filter(|station| station.addresses.is_none())
        .collect();
    let addresses = allocate_station_addresses(directory, local_stations.len())?;
    for (station, addresses) in local_stations.into_iter().zip(addresses) {
        station.addresses = Some(addresses);
    }
    Ok(())
}

pub(crate) fn write_stations(
    root: &OsFileSystem,
    stations: &[StationKeys],
    registry: &Registry,
    issuer: &SensorIssuer,
    lora: Option<LoraSettings>,
) -> Result<Vec<StationDirectory>> {
    let write_station = |keys: &StationKeys| {
        let is_local = registry
            .get_station(keys.station)
            .is_some_and(|station| station.is_local());
        let parent = if is_local {
            LOCAL_STATIONS_DIRECTORY
        } else {
            BUNDLES_DIRECTORY
        };
        let station =
            (registry.get_station(keys.station)).context("the new station has no record")?;
        let parent = root.path().join(parent);
        let directory = StationDirectory::create(
            &parent,
            station,
            registry.fingerprint(),
            &keys.transport_key,
            lora,
        )?;
        keys.write_files(
            registry,
            issuer,
            &OsFileSystem::open(directory.get_keys_directory())?,
        )?;
        Ok(directory)
    };
    stations.par_iter().map(write_station).collect()
}
