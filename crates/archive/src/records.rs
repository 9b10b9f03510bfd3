//! The archived registry. A record can have several objects, one for each set of endorsers.
//!
//! Readers and the audit share [`Archive::check_records`], so the audit finds whatever stops a reader.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_evidence::{Hash, Record, Registry, decode_records, encode_records, hash_leaf};
use tokio::sync::Mutex;

use crate::Archive;

const REGISTRY_DIRECTORY: &str = "registry";
const CONCURRENT_REQUEST_COUNT: usize = 16;

/// An object of the archived registry that holds no valid record.
#[derive(Debug)]
pub struct DamagedRecord {
    name: String,
    cause: anyhow::Error,
}

impl DamagedRecord {
    /// Returns the id in the object's name.
    fn get_id(&self) -> Option<Hash> {
        hex::FromHex::from_hex(self.name.get(..64)?).ok()
    }

    /// Returns whether `registry` gives the same answers without this object. A copy whose endorsers
    /// no longer count does not replace it, because it may be the copy that renewed them.
    pub fn is_redundant(&self, registry: &Registry) -> bool {
        self.get_id()
            .is_some_and(|id| match registry.get_record(&id) {
                Some(copy) => registry.is_record_effective(copy),
                None => registry.holds_or_supersedes(&id),
            })
    }
}

impl std::fmt::Display for DamagedRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "the archived record {} is corrupt: {:#}",
            self.name, self.cause
        )
    }
}

/// The name of a cell's record includes its endorsers, since a later copy can replace a void one.
fn format_record_name(record: &Record) -> String {
    let first_round = record
        .get_proposal()
        .into_iter()
        .flat_map(|it| &it.endorsements);
    let endorsers = (first_round.chain(record.get_endorsements()))
        .map(|signature| format!("-{}", signature.station.0));
    format!(
        "{}{}.record",
        hex::encode(record.id()),
        String::from_iter(endorsers)
    )
}

/// The hashes of the names that the archived registry had at its last listing, or has got since.
pub(crate) type RecordNames = Arc<Mutex<HashSet<[u8; 16]>>>;

fn hash_name(name: &str) -> [u8; 16] {
    let hash = hash_leaf(name.as_bytes());
    std::array::from_fn(|index| hash[index])
}

impl Archive {
    /// Stores the records of `registry` that the archive lacks, and returns their number.
    pub async fn save_registry(&self, registry: &Registry) -> Result<usize> {
        self.record_names.lock().await.clear();
        self.save_new_records(registry).await
    }

    /// Returns whether the object of the first record of `registry` can be read. An emptied archive lacks it.
    pub async fn has_first_record(&self, registry: &Registry) -> bool {
        let name = registry.list_records().next().map(format_record_name);
        let path = format!("{REGISTRY_DIRECTORY}/{}", name.unwrap_or_default());
        self.store.read_object(&path).await.is_ok()
    }

    /// Like [`Self::save_registry`], but it lists the archived records only in the first call of either.
    pub async fn save_new_records(&self, registry: &Registry) -> Result<usize> {
        let mut stored = self.record_names.lock().await;
        if stored.is_empty() {
            let names = self.store.list_objects(REGISTRY_DIRECTORY).await?;
            stored.extend(names.iter().map(|name| hash_name(name)));
        }
        let is_missing =
            |record: &&Record| !stored.contains(&hash_name(&format_record_name(record)));
        let mut missing = Vec::from_iter(registry.list_records().filter(is_missing));
        missing.sort_by_key(|record| {
            (
                !registry.is_root_key(record.get_signer()),
                record.get_issued_at_ms(),
            )
        });
        for &record in &missing {
            // With this order, an interrupted copy is a valid registry.
            for record in registry.list_dependencies(record).iter().chain([record]) {
                let name = format_record_name(record);
                if !stored.contains(&hash_name(&name)) {
                    let path = format!("{REGISTRY_DIRECTORY}/{name}");
                    self.store
                        .write_object(&path, encode_records([record]))
                        .await?;
                    stored.insert(hash_name(&name));
                }
            }
        }
        Ok(missing.len())
    }

    /// Loads and verifies all archived records. Fails for a damaged one that has no intact copy.
    pub async fn load_registry(&self) -> Result<Registry> {
        let mut registry = Registry::new(self.root);
        let damaged = self.check_records(&mut registry).await?;
        if let Some(record) = damaged
            .iter()
            .find(|record| !record.is_redundant(&registry))
        {
            anyhow::bail!("the archived registry is invalid: {record}");
        }
        ensure!(
            !registry.is_empty(),
            "the archive has no registry with root fingerprint {}",
            hex::encode(self.root.0)
        );
        for record in damaged {
            tracing::warn!("using an intact copy, because {record}");
        }
        Ok(registry)
    }

    /// Returns the sorted names of the archived registry's objects.
    pub async fn list_record_names(&self) -> Result<Vec<String>> {
        let mut names = self.store.list_objects(REGISTRY_DIRECTORY).await?;
        // Desktops and S3 consoles leave files of their own, such as `._NAME.record`.
        names.retain(|name| name.ends_with(".record") && !name.starts_with('.'));
        names.sort_unstable();
        Ok(names)
    }

    /// Inserts the valid archived records into `registry`, and returns the other objects.
    pub async fn check_records(&self, registry: &mut Registry) -> Result<Vec<DamagedRecord>> {
        let names = self.list_record_names().await?;
        let read_records = |name: String| async move {
            let path = format!("{REGISTRY_DIRECTORY}/{name}");
            let records = decode_records(&self.store.read_object(&path).await?);
            anyhow::Ok((name, records))
        };
        let objects: Vec<_> = (stream::iter(names).map(read_records))
            .buffered(CONCURRENT_REQUEST_COUNT)
            .try_collect()
            .await?;
        let records = objects.iter().flat_map(|(_, records)| records).flatten();
        registry.insert_valid(records.cloned().collect());
        let check_object = |records: Vec<Record>| {
            ensure!(!records.is_empty(), "the object is empty");
            for record in &records {
                // The registry has not checked a second copy, and `==` compares only the ids.
                let held = registry.get_record(&record.id());
                if encode_records(held) != encode_records([record]) {
                    registry.authorize_record(record)?;
                    held.context("too many other records are invalid")?;
                }
            }
            Ok(())
        };
        let damaged = objects.into_iter().filter_map(|(name, records)| {
            let cause = records.map_err(Into::into).and_then(check_object).err()?;
            Some(DamagedRecord { name, cause })
        });
        Ok(damaged.collect())
    }

    /// Overwrites `damaged` with the copy in `registry`, and returns whether there is one.
    pub async fn repair_record(
        &self,
        damaged: &DamagedRecord,
        registry: &Registry,
    ) -> Result<bool> {
        let Some(record) = damaged.get_id().and_then(|id| registry.get_record(&id)) else {
            return Ok(false);
        };
        let path = format!("{REGISTRY_DIRECTORY}/{}", damaged.name);
        self.store
            .write_object(&path, encode_records([record]))
            .await?;
        Ok(true)
    }
}
