//! Loads the archive's seals into the bundle of a station, which then need not fetch them over its link.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use pastnet_archive::Archive;
use pastnet_deployment::{Deployment, StationDirectory};
use pastnet_evidence::list_station_cells;
use pastnet_evidence::read::SegmentId;
use pastnet_protocol::CellId;
use pastnet_storage::{OsFileSystem, SegmentStore, get_segment_directory};
use tokio::runtime::Runtime;

/// The segments that are read from the archive at one time.
const CONCURRENT_READS: usize = 16;

/// The archived seals of one station's cells.
pub struct SealExport {
    runtime: Runtime,
    archive: Archive,
    seals: Vec<(CellId, Vec<SegmentId>)>,
}

impl SealExport {
    /// Lists the seals for `station` in the archive at `location`.
    pub fn open(
        deployment: &Deployment,
        station: &StationDirectory,
        location: &str,
    ) -> Result<Self> {
        let runtime = Runtime::new()?;
        let root = deployment.get_root_fingerprint();
        let archive = runtime.block_on(async { Archive::open(location, root) })?;
        let mut seals = Vec::new();
        for cell in list_station_cells(&deployment.load_registry()?, station.station) {
            // Only a station without a log verifies the files that it finds.
            let log_directory = (station.get_data_directory()).join(format!("cell-{cell}/log"));
            ensure!(
                !log_directory.try_exists()?,
                "station {} has already run; export it without --archive, and then run `pastnet restore`",
                station.name
            );
            let ids = runtime.block_on(archive.list_segments(cell, 0..u64::MAX))?;
            seals.push((cell, ids));
        }
        Ok(Self {
            runtime,
            archive,
            seals,
        })
    }

    pub fn count_seals(&self) -> usize {
        self.seals.iter().map(|(_, ids)| ids.len()).sum()
    }

    /// Writes the seals to the data directory of `station`, newest first, and returns the number of those
    /// that could not be read. The station fetches those from its peers. `on_seal` reports progress.
    pub fn write_seals(&self, station: &StationDirectory, on_seal: impl Fn()) -> Result<usize> {
        let data = Arc::new(OsFileSystem::open(station.get_data_directory())?);
        let mut unreadable_count = 0;
        for (cell, ids) in &self.seals {
            let store = SegmentStore::open(data.clone(), &get_segment_directory(*cell));
            let read_segment = async |id| (id, self.archive.read_segment(*cell, id).await);
            let mut files =
                (stream::iter(ids.iter().rev()).map(read_segment)).buffered(CONCURRENT_READS);
            while let Some((id, result)) = self.runtime.block_on(files.next()) {
                match result {
                    Ok(bytes) => store.insert_unverified(id, &bytes)?,
                    Err(error) => {
                        tracing::warn!("{error:#}");
                        unreadable_count += 1;
                    }
                }
                on_seal();
            }
        }
        Ok(unreadable_count)
    }
}
