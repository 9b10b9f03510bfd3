//! Stores changes in a deployment directory, and tracks which records the stations still lack.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Record, decode_records, encode_records};
use pastnet_storage::{FileSystem, OsFileSystem};

use crate::change::Change;
use crate::deployment::{COVERAGE_FILE, Deployment, assign_local_addresses, write_stations};
use crate::files::{list_directory, read_file};
use crate::registry_file::REGISTRY_FILE;
use crate::spec::StationSpec;
use crate::station_directory::StationDirectory;
use crate::transaction::{Transaction, rename_durably};

const OUTBOX_DIRECTORY: &str = "outbox";
const RETIRED_DIRECTORY: &str = "retired";

/// The records of one committed change that no quorum has acknowledged yet.
pub struct UnpublishedChange {
    pub records: Vec<Record>,
    path: PathBuf,
}

impl UnpublishedChange {
    /// Removes the change from the outbox.
    pub fn mark_published(self) -> Result<()> {
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

/// The exclusive right to change a deployment.
///
/// A change is committed locally before any station sees it. A crash therefore never leaves a
/// published record whose keys are lost, nor lets two sensors receive one number.
pub struct DeploymentEditor {
    deployment: Deployment,
    transaction: Transaction,
}

impl DeploymentEditor {
    /// Locks `deployment`, and completes a change that a crash interrupted after its commit.
    pub fn open(deployment: &Deployment) -> Result<Self> {
        Ok(Self {
            transaction: Transaction::begin(deployment.get_directory())?,
            deployment: deployment.clone(),
        })
    }

    /// Gives loopback addresses to those of `stations` that have none.
    pub fn assign_local_addresses(&self, stations: &mut [StationSpec]) -> Result<()> {
        assign_local_addresses(self.deployment.get_directory(), stations)
    }

    /// Atomically stores `change` and queues its records in the outbox. New stations need the
    /// authority key.
    pub fn commit(&self, change: &Change) -> Result<()> {
        if change.records.is_empty() {
            return Ok(());
        }
        let staging = self.transaction.open_staging()?;
        if !change.stations.is_empty() {
            write_stations(
                &staging,
                &change.stations,
                &change.registry,
                &self.deployment.load_issuer()?,
            )?;
        }
        let records = encode_records(&change.records);
        staging.replace_file(REGISTRY_FILE, &records)?;
        // The record count only grows, so the names sort in commit order.
        staging.replace_file(
            &format!("{OUTBOX_DIRECTORY}/{:012}", change.registry.len()),
            &records,
        )?;
        staging.replace_file(COVERAGE_FILE, &change.coverage.encode()?)?;
        self.transaction.commit()
    }

    /// Returns the outbox, oldest change first.
    pub fn list_unpublished_changes(&self) -> Result<Vec<UnpublishedChange>> {
        let directory = self.deployment.get_directory().join(OUTBOX_DIRECTORY);
        let read_change = |name: String| {
            let path = directory.join(name);
            let records = decode_records(&read_file(&path)?)
                .with_context(|| format!("cannot parse {}", path.display()))?;
            Ok(UnpublishedChange { records, path })
        };
        list_directory(&directory)?
            .into_iter()
            .map(read_change)
            .collect()
    }

    /// Moves the directory of a stopped station to `retired/`, where `up` ignores it.
    pub fn retire_station(&self, station: &StationDirectory) -> Result<()> {
        let parent = OsFileSystem::open(self.deployment.get_directory().join(RETIRED_DIRECTORY))?;
        let name = station
            .get_directory()
            .file_name()
            .context("the station directory has no name")?;
        rename_durably(station.get_directory(), &parent.path().join(name))
    }

    /// Moves the directory of a stopped station to `output_directory`, which may be on another
    /// file system. No copy stays, because a copy of the signer could sign for past key periods.
    pub fn export_station(
        &self,
        station: &StationDirectory,
        output_directory: &Path,
    ) -> Result<()> {
        ensure!(
            list_directory(output_directory)?.is_empty(),
            "{} is not empty",
            output_directory.display()
        );
        let source = OsFileSystem::open(station.get_directory())?;
        let output = OsFileSystem::open(output_directory)?;
        ensure!(
            !output
                .path()
                .canonicalize()?
                .starts_with(source.path().canonicalize()?),
            "{} is inside the station's directory",
            output_directory.display()
        );
        restrict_directory(output.path())?;
        copy_directory(source.path(), output.path())?;
        // After this rename a crash cannot leave a damaged station that a rerun would export.
        let staging = self.transaction.open_staging()?;
        rename_durably(source.path(), &staging.path().join("exported"))?;
        for name in staging.list("exported/keys")? {
            staging.replace_secret_file(&format!("exported/keys/{name}"), &[])?;
        }
        Ok(fs::remove_dir_all(staging.path())?)
    }
}

fn restrict_directory(directory: &Path) -> Result<()> {
    use std::os::unix::fs::PermissionsExt;
    fs::set_permissions(directory, fs::Permissions::from_mode(0o700))
        .with_context(|| format!("cannot make {} private", directory.display()))
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let output = OsFileSystem::open(destination)?;
    for name in list_directory(source)? {
        let path = source.join(&name);
        if path.is_dir() {
            copy_directory(&path, &destination.join(&name))?;
        } else {
            output.replace_file(&name, &zeroize::Zeroizing::new(read_file(&path)?))?;
        }
    }
    Ok(())
}
