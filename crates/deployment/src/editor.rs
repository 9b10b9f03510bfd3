//! Stores changes in a deployment directory.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pastnet_evidence::{Record, Registry, encode_records};
use pastnet_storage::{FileSystem, OsFileSystem, copy_directory};

use crate::change::Change;
use crate::confirmation::is_topology_record;
use crate::deployment::{
    CONFIG_FILE, COVERAGE_FILE, Deployment, assign_local_addresses, write_stations,
};
use crate::outbox::{OUTBOX_DIRECTORY, UnpublishedChange, changes_members};
use crate::queued_rows::{QUEUED_ROWS_FILE, encode_rows};
use crate::registry_file::{REGISTRY_FILE, append_records};
use crate::spec::StationSpec;
use crate::transaction::{DISCARDED_FILE, Transaction, rename_durably};
use pastnet_storage::StationDirectory;
use pastnet_storage::config_files::list_directory;

const RETIRED_DIRECTORY: &str = "retired";

/// The exclusive right to change a deployment.
///
/// A change is committed locally before any station sees it. A crash therefore never leaves a
/// published record whose keys are lost, nor lets two sensors receive one number.
pub struct DeploymentEditor {
    deployment: Deployment,
    transaction: Transaction,
}

impl DeploymentEditor {
    /// Locks `deployment`, and completes a change or a retirement that was interrupted.
    pub fn open(deployment: &Deployment) -> Result<Self> {
        Self::open_or_wait(deployment, false)
    }

    /// Like [`Self::open`]. With `waits_for_lock` it waits for another editor instead of failing.
    pub fn open_or_wait(deployment: &Deployment, waits_for_lock: bool) -> Result<Self> {
        let editor = Self {
            transaction: Transaction::begin_or_wait(deployment.get_directory(), waits_for_lock)?,
            deployment: deployment.clone(),
        };
        editor.erase_retired_keys()?;
        editor.remove_empty_changes()?;
        Ok(editor)
    }

    /// Lets other editors change the deployment until `wait`, which must not use this editor, completes.
    /// It then waits until they have finished.
    pub async fn run_unlocked<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        self.transaction.unlock()?;
        let output = wait.await;
        self.transaction.relock()?;
        self.remove_empty_changes()?;
        Ok(output)
    }

    /// Excludes other replacements of stations until the file is dropped, also during
    /// [`Self::run_unlocked`]. They would share [`Self::get_lock_id`], and so ignore each other's leases.
    pub fn lock_replacements(&self) -> Result<File> {
        let directory = self.deployment.get_directory();
        let lock = File::open(directory.join(CONFIG_FILE))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(
                "another command is changing {}: it replaces a station",
                directory.display()
            ),
            result => result?,
        }
        Ok(lock)
    }

    /// Returns a value that is equal only for editors that exclude each other.
    pub fn get_lock_id(&self) -> [u8; 32] {
        self.transaction.lock_id
    }

    /// Gives loopback addresses to those of `stations` that have none.
    pub fn assign_local_addresses(&self, stations: &mut [StationSpec]) -> Result<()> {
        assign_local_addresses(self.deployment.get_directory(), stations)
    }

    /// Atomically stores `change` and queues its records in the outbox. New stations need the
    /// authority key.
    pub fn commit(&self, change: &Change) -> Result<()> {
        self.commit_prepared(change, |_| Ok(()))
    }

    /// Like [`Self::commit`], and the commit includes what `prepare_station` writes to the directory of
    /// each new station.
    pub fn commit_prepared(
        &self,
        change: &Change,
        prepare_station: impl Fn(&StationDirectory) -> Result<()>,
    ) -> Result<()> {
        let stations = self.stage_change(&self.transaction.open_staging()?, change)?;
        stations.iter().try_for_each(prepare_station)?;
        self.transaction.commit()
    }

    /// Returns the staged directories of the new stations.
    fn stage_change(
        &self,
        staging: &OsFileSystem,
        change: &Change,
    ) -> Result<Vec<StationDirectory>> {
        let mut stations = Vec::new();
        if !change.stations.is_empty() {
            stations = write_stations(
                staging,
                &change.stations,
                &change.registry,
                &self.deployment.load_issuer()?,
                (self.deployment.load_radio_settings()?).map(|settings| settings.lora),
            )?;
        }
        let records = encode_records(&change.records);
        if changes_members(&change.records) {
            let earlier = self.deployment.list_final_records()?;
            staging.replace_file(
                REGISTRY_FILE,
                &encode_records(earlier.iter().chain(&change.records)),
            )?;
        }
        let queued = list_directory(&self.deployment.get_directory().join(OUTBOX_DIRECTORY))?;
        let last_number = queued.last().and_then(|name| name.parse::<u64>().ok());
        let number = last_number.map_or(0, |number| number + 1);
        if !records.is_empty() {
            staging.replace_file(&format!("{OUTBOX_DIRECTORY}/{number:012}"), &records)?;
        }
        if let Some(rows) = &change.queued_rows {
            staging.replace_file(QUEUED_ROWS_FILE, &encode_rows(rows)?)?;
        }
        // An empty file in place of a missing one would state that no sensor hears a station.
        if self.deployment.has_coverage() || !change.coverage.is_empty() {
            staging.replace_file(COVERAGE_FILE, &change.coverage.encode()?)?;
        }
        Ok(stations)
    }

    /// Atomically reduces each change of `revisions` to the records beside it, and commits
    /// `replacement`. The other records leave the local registry too, unless `published` has them.
    pub fn revise_outbox(
        &self,
        published: &Registry,
        revisions: &[(&UnpublishedChange, &Vec<Record>)],
        replacement: Option<&Change>,
    ) -> Result<()> {
        let staging = self.transaction.open_staging()?;
        let mut discarded = Vec::new();
        for (change, remaining) in revisions {
            let name = change.path.file_name().unwrap_or_default().display();
            let confirmation =
                (change.confirmation.iter()).filter(|_| remaining.iter().any(is_topology_record));
            staging.replace_file(
                &format!("{OUTBOX_DIRECTORY}/{name}"),
                &encode_records(remaining.iter().chain(confirmation)),
            )?;
            discarded.extend(change.records.iter().filter(|record| {
                !remaining.contains(record) && published.get_record(&record.id()).is_none()
            }));
        }
        staging.replace_file(DISCARDED_FILE, &encode_records(discarded))?;
        // `replacement` can depend on fetched records, and a published one can be leaving the outbox.
        append_records(
            &self.deployment.get_directory().join(REGISTRY_FILE),
            &encode_records(published.list_records()),
        )?;
        if let Some(change) = replacement {
            self.stage_change(&staging, change)?;
        }
        self.transaction.commit()?;
        self.remove_empty_changes()
    }

    fn remove_empty_changes(&self) -> Result<()> {
        let directory = self.deployment.get_directory().join(OUTBOX_DIRECTORY);
        for name in list_directory(&directory)? {
            if fs::metadata(directory.join(&name))?.len() == 0 {
                fs::remove_file(directory.join(name))?;
            }
        }
        Ok(())
    }

    /// Moves the directory of a stopped station to `retired/`, where `up` ignores it, and erases
    /// its keys.
    pub fn retire_station(&self, station: &StationDirectory) -> Result<()> {
        let parent = OsFileSystem::open(self.deployment.get_directory().join(RETIRED_DIRECTORY))?;
        let name = station
            .get_directory()
            .file_name()
            .context("the station directory has no name")?;
        let destination = parent.path().join(name);
        if destination.exists() {
            fs::remove_dir_all(&destination)?;
        }
        rename_durably(station.get_directory(), &destination)?;
        self.erase_retired_keys()
    }

    fn erase_retired_keys(&self) -> Result<()> {
        let parent = self.deployment.get_directory().join(RETIRED_DIRECTORY);
        let directories = list_directory(&parent)?
            .into_iter()
            .map(|name| parent.join(name));
        directories
            .filter(|path| path.is_dir())
            .try_for_each(|path| erase_keys(&path))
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
        erase_keys(&staging.path().join("exported"))?;
        Ok(fs::remove_dir_all(staging.path())?)
    }
}

/// Overwrites and removes the secrets in the station directory `directory`.
fn erase_keys(directory: &Path) -> Result<()> {
    let files = OsFileSystem::open(directory)?;
    let key_names = list_directory(&directory.join("keys"))?.into_iter();
    for name in key_names
        .map(|name| format!("keys/{name}"))
        .chain(["transport.key".to_owned()])
    {
        if directory.join(&name).is_file() {
            files.replace_secret_file(&name, &[])?;
            fs::remove_file(directory.join(name))?;
        }
    }
    Ok(())
}

fn restrict_directory(directory: &Path) -> Result<()> {
    use std::os::unix::fs::PermissionsExt;
    fs::set_permissions(directory, fs::Permissions::from_mode(0o700))
        .with_context(|| format!("cannot make {} private", directory.display()))
}
