//! Takes from the archive what a recovery cannot learn from survivors.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use pastnet_archive::{Archive, Checkpoint};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{StationDirectory, Succession, get_exposure_limit};
use pastnet_evidence::{
    Hash, Registry, Signature, SignatureVerifier, SigningHistory, Statement, get_key_period,
};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::{
    FileSystem, OsFileSystem, SegmentReader, SegmentStore, get_segment_directory,
};

use crate::Session;

/// The digests of the archived summaries that each survivor has signed.
pub(super) type SurvivorRoots = BTreeMap<StationId, Vec<Hash>>;

/// Returns the latest key period from which the statements of the lost `station` can need listing.
fn get_listing_limit(registry: &Registry, cell: CellId, station: StationId) -> u32 {
    let retirement_period =
        (registry.get_tenure(cell, station)).and_then(|it| it.retirement_period);
    get_exposure_limit(registry, station, get_wall_time_ms())
        .min(retirement_period.unwrap_or(u32::MAX))
}

/// Returns the signed statements of the testimony in `checkpoint`, unverified.
fn list_testimony(checkpoint: Checkpoint) -> Vec<(Statement, Signature)> {
    (checkpoint.into_testimony().into_iter())
        .filter_map(|mut excerpt| Some((excerpt.statement, excerpt.signatures.pop()?)))
        .collect()
}

impl Session {
    /// Opens the archive at `location` and stores its registry records locally, so that the new
    /// stations start with every archived declaration.
    pub(crate) fn import_archived_records(&self, location: &str) -> Result<Archive> {
        let archive = self
            .runtime
            .block_on(async { Archive::open(location, self.deployment.get_root_fingerprint()) })?;
        let archived_registry = self.runtime.block_on(archive.load_registry())?;
        self.client
            .merge_archived_records(&archived_registry, false);
        Ok(archive)
    }

    /// Returns a function that puts the archived segments of `cell` in the catalog of a new station, which
    /// then refuses the reads that need one until it is restored. It also gets the archive's
    /// version 1 `.unsigned` files, which a running station cannot authenticate.
    pub(crate) fn prepare_catalog(
        &self,
        archive: &Archive,
        cell: CellId,
    ) -> Result<impl Fn(&StationDirectory) -> Result<()> + use<>> {
        let ids = self
            .runtime
            .block_on(archive.list_segments(cell, 0..u64::MAX))?;
        let legacy_files = self.runtime.block_on(archive.read_legacy_segments(cell))?;
        let directory = get_segment_directory(cell);
        Ok(move |station: &StationDirectory| {
            let data = OsFileSystem::open(station.get_initial_data_directory())?;
            for (path, bytes) in &legacy_files {
                data.replace_file(&format!("{directory}/{path}"), bytes)?;
            }
            Ok(SegmentStore::open(Arc::new(data), &directory).add_to_catalog(&ids)?)
        })
    }

    /// Adds the archived seals and unsealable certificates of `cell` to the history of each lost station.
    /// Without this, one that no survivor holds would lose the signatures of their last key period.
    pub(super) fn collect_archived_statements(
        &self,
        archive: &Archive,
        cell: CellId,
        successions: &mut [Succession],
    ) -> Result<SurvivorRoots> {
        let registry = self.get_registry();
        let get_earliest_ms = |succession: &Succession| {
            let limit = get_listing_limit(&registry, cell, succession.retired);
            registry.get_earliest_timestamp_ms(
                succession
                    .history
                    .get_latest_period()
                    .unwrap_or(0)
                    .min(limit),
            )
        };
        let mut verifier = SignatureVerifier::default();
        let mut add_statements = |successions: &mut [Succession], statements: &[_]| {
            for succession in successions {
                let history = &mut succession.history;
                history.add_statements(&registry, &mut verifier, succession.retired, statements);
            }
        };
        let ids = self
            .runtime
            .block_on(archive.list_segments(cell, 0..u64::MAX))?;
        for id in ids.iter().rev() {
            // An uncertified seal can hold readings of any age.
            if id.is_signed
                && successions
                    .iter()
                    .all(|succession| id.last_ms < get_earliest_ms(succession))
            {
                continue;
            }
            let bytes = self
                .runtime
                .block_on(archive.read_segment(cell, id))
                .context("cannot read an archived seal")?;
            let reader = match SegmentReader::from_bytes(&bytes) {
                Ok(reader) => reader,
                Err(error) => {
                    tracing::warn!(
                        "skipping the archived seal {}: {error}",
                        hex::encode(id.root)
                    );
                    continue;
                }
            };
            let statements: Vec<_> = reader
                .signatures()
                .iter()
                .map(|signature| (reader.statement(), signature.clone()))
                .collect();
            add_statements(successions, &statements);
        }
        for id in (self.runtime).block_on(archive.list_certificate_checkpoints(cell))? {
            let checkpoint = self.runtime.block_on(archive.read_checkpoint(cell, &id));
            let checkpoint = checkpoint.inspect_err(|error| tracing::warn!("skipping: {error:#}"));
            add_statements(successions, &list_testimony(checkpoint.unwrap_or_default()));
        }
        self.collect_archived_summaries(archive, cell, successions)
    }

    /// Adds the archived summaries and testimony of each lost station's last key period to its history, so that the
    /// checkpoints of that period still prove their completeness. Returns those of the survivors.
    fn collect_archived_summaries(
        &self,
        archive: &Archive,
        cell: CellId,
        successions: &mut [Succession],
    ) -> Result<SurvivorRoots> {
        let registry = self.get_registry();
        let get_exposed_period = |succession: &Succession| {
            let limit = get_listing_limit(&registry, cell, succession.retired);
            succession.history.get_exposure(cell, limit, u32::MAX).0
        };
        let first_period = successions.iter().map(get_exposed_period).min();
        let mut ids = (self.runtime).block_on(archive.list_checkpoints(cell, 0..u64::MAX))?;
        // An as-of time is the least of a quorum's, so it can precede a signature's key period.
        ids.retain(|id| Some(get_key_period(id.as_of_ms).saturating_add(1)) >= first_period);
        let mut verifier = SignatureVerifier::default();
        // The successors of a recovery that is amended prove nothing about the time before it.
        let lost = successions
            .iter()
            .filter_map(|it| registry.get_tenure(cell, it.retired));
        let end_ms = lost.filter_map(|tenure| tenure.until_ms).min();
        let is_survivor = |station| {
            registry.get_tenure(cell, station).is_some_and(|tenure| {
                tenure.until_ms.is_none() && end_ms.is_none_or(|end_ms| tenure.since_ms < end_ms)
            })
        };
        let mut survivors = BTreeMap::<StationId, SigningHistory>::new();
        for id in ids {
            let checkpoint = self.runtime.block_on(archive.read_checkpoint(cell, &id));
            let checkpoint = checkpoint.inspect_err(|error| tracing::warn!("skipping: {error:#}"));
            let checkpoint = checkpoint.unwrap_or_default();
            for summary in checkpoint.pages.iter().flat_map(|page| &page.summaries) {
                let signer = summary.get_station();
                let history = match successions.iter_mut().find(|it| it.retired == signer) {
                    Some(succession) => &mut succession.history,
                    None if is_survivor(signer) => survivors.entry(signer).or_default(),
                    None => continue,
                };
                history.add_summary(&registry, &mut verifier, summary);
            }
            let statements = list_testimony(checkpoint);
            for succession in successions.iter_mut() {
                let signer = succession.retired;
                (succession.history).add_statements(&registry, &mut verifier, signer, &statements);
            }
        }
        let survivors = survivors.into_iter();
        Ok((survivors.map(|(station, history)| (station, history.list_roots(cell, 0)))).collect())
    }
}
