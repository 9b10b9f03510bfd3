//! Writes generated files without syncing them, and shares them between directories.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use pastnet_deployment::Deployment;
use pastnet_storage::{File, FileSystem, OsFileSystem, StationDirectory};
use rayon::prelude::*;

/// A directory whose replaced files are not synced, since the generator can be run again.
pub struct UnsyncedFileSystem(pub OsFileSystem);

impl FileSystem for UnsyncedFileSystem {
    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        self.0.open_file(name)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.create_file(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list(directory)
    }

    fn sync_directory(&self, _directory: &str) -> io::Result<()> {
        Ok(())
    }

    fn generate_salt(&self) -> io::Result<u32> {
        self.0.generate_salt()
    }

    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.create_file(name)?.write_at(0, bytes)
    }
}

/// Mirrors the directory `source` at `target`. Seals and catalog entries become hard links, because stations
/// and gateways only rename or remove those, and never write into one.
pub fn link_directory(source: &Path, target: &Path) -> Result<()> {
    fs::create_dir_all(target)?;
    let entries: Vec<_> = fs::read_dir(source)?.collect::<Result<_, _>>()?;
    let (directories, files): (Vec<_>, Vec<_>) =
        (entries.into_iter()).partition(|it| it.file_type().is_ok_and(|kind| kind.is_dir()));
    for file in files {
        let (path, target) = (file.path(), target.join(file.file_name()));
        match path
            .extension()
            .is_some_and(|it| it == "seal" || it == "entry")
        {
            true => fs::hard_link(&path, target),
            false => fs::copy(&path, target).map(drop),
        }
        .with_context(|| format!("cannot link {}", path.display()))?;
    }
    (directories.par_iter())
        .try_for_each(|it| link_directory(&it.path(), &target.join(it.file_name())))
}

/// Returns the directories of the local stations or, if the stations have host addresses, their bundles.
pub fn list_station_directories(deployment: &Deployment) -> Result<Vec<StationDirectory>> {
    let bundles = deployment.get_directory().join("bundles");
    if !bundles.exists() {
        return deployment.list_local_stations();
    }
    (fs::read_dir(bundles)?.map(|entry| StationDirectory::open(&entry?.path()))).collect()
}
