//! A station's durable copy of the registry.

use std::collections::BTreeMap;
use std::sync::Arc;

use pastnet_evidence::read::TARGET_RESPONSE_BYTES;
use pastnet_evidence::{
    Hash, Record, RecordBody, Registry, Scope, decode_records, encode_records, list_station_cells,
};
use pastnet_protocol::CellId;
use pastnet_storage::key_files::REGISTRY_FILE;
use pastnet_storage::{FileSystem, Log};

use crate::disk_space::{FULL_DISK_REASON, SpaceLimit};
use crate::keys::{KeyStore, create_key_file_error};
use crate::marks::{MarkStore, skip_lost_sequences};
use crate::membership_file::MembershipFile;
use crate::record_quota::check_record_quota;
use crate::{FatalError, NodeConfig, Result};

const LOG_DIRECTORY: &str = "registry";

pub(crate) struct RegistryStore {
    registry: Registry,
    log: Log,
    marks: MarkStore,
    membership_file: MembershipFile,
    digests: BTreeMap<Scope, u64>,
    /// The cells whose slots have lifted their [fence](crate::replacement::Fence).
    pub unfenced_cells: Vec<CellId>,
    pub space_limit: SpaceLimit,
}

impl RegistryStore {
    /// If the log has lost committed records, marks the station's slots as stale and rewrites it.
    pub fn open(config: &NodeConfig, keys: &KeyStore, data: Arc<dyn FileSystem>) -> Result<Self> {
        let mut records = keys.read_initial_records()?;
        let (mut membership_file, saved_records) = keys.open_membership_file(&records)?;
        let mut logged = Vec::new();
        let (mut log, recovery) = Log::open(data, LOG_DIRECTORY, |_, bytes| {
            logged.push(decode_records(bytes))
        })?;
        for decoded in logged {
            records.extend(
                decoded.map_err(|error| FatalError::Format(format!("registry log: {error}")))?,
            );
        }
        records.extend(saved_records);
        let mut registry = Registry::new(config.root);
        let (_, error) = registry.insert_valid(records);
        registry.remove_discarded_records();
        if registry.list_cells().is_empty() {
            let reason = error.map_or("it defines no cell".to_owned(), |error| error.to_string());
            return Err(create_key_file_error(REGISTRY_FILE, reason));
        }
        let mark_sequence = keys.marks.get_registry_sequence();
        if recovery.is_damaged || log.sequence() < mark_sequence {
            (keys.marks).mark_all_stale(list_station_cells(&registry, config.station))?;
            skip_lost_sequences(&mut log, mark_sequence)?;
            let file_number = log.rotate()?;
            log.append(&encode_records(registry.list_records()));
            log.remove_files_before(file_number)?;
        }
        // A crash can leave records beyond the mark, and this process confirms them without a write.
        keys.marks.record_commit(None, log.sequence())?;
        membership_file.save_records(&registry)?;
        Ok(Self {
            membership_file,
            unfenced_cells: Vec::new(),
            space_limit: SpaceLimit::NONE,
            digests: compute_digests(&registry),
            registry,
            log,
            marks: keys.marks.clone(),
        })
    }

    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Returns whether `record` is refused, because a final list of this station would omit it.
    fn is_fenced(&self, record: &Record) -> bool {
        self.registry.needs_retiring_endorser(record)
            && (record.get_claim()).is_none_or(|it| !self.unfenced_cells.contains(&it.get_cell()))
    }

    /// Returns whether this station stores `record`, if that is valid.
    pub fn is_storable(&self, record: &Record) -> bool {
        !self.is_fenced(record) && !self.registry.is_record_discarded(record)
    }

    /// Makes the valid ones of `records` durable, and returns the reason if any was rejected.
    pub fn store_records(&mut self, mut records: Vec<Record>) -> Result<Option<String>> {
        records.retain(|record| self.is_storable(record));
        // Only stored records use up the limit, so that invalid ones cannot displace a later declaration.
        let (mut limit, offered_count) = (self.space_limit, records.len());
        records.retain(|it| self.registry.get_record(&it.id()).is_some() || limit.admit_record(it));
        let lacks_space = records.len() < offered_count;
        let (new_records, error) = self.registry.insert_valid(records);
        for record in &new_records {
            self.space_limit.admit_record(record);
        }
        if !new_records.is_empty() {
            self.log.append(&encode_records(&new_records));
            self.log.commit()?;
            self.marks.record_commit(None, self.log.sequence())?;
            if (new_records.iter()).any(|it| matches!(it.get_body(), RecordBody::Revocation(_))) {
                self.registry.remove_discarded_records();
            }
            self.digests = compute_digests(&self.registry);
            if (new_records.iter()).any(|record| record.scope() == Scope::Global) {
                self.membership_file.save_records(&self.registry)?;
            }
        }
        let space_error = lacks_space.then(|| FULL_DISK_REASON.to_owned());
        Ok(space_error.or(error.map(|error| error.to_string())))
    }

    /// Like [`Self::store_records`], but also rejects the records that would have no effect or exceed a quota.
    pub fn store_client_records(&mut self, records: &[Record]) -> Result<Option<String>> {
        let registry = &self.registry;
        if let Err(rejection) = check_record_quota(registry, records) {
            return Ok(Some(rejection));
        }
        let is_admitted = |record: &&Record| {
            let is_held = registry.get_record(&record.id()).is_some();
            // Peers pass on each `Activation` from before an upgrade, but no client may add one.
            let is_activation = matches!(record.get_body(), RecordBody::Activation(_));
            // A revoked key's records are effective in an exempt cell, which is to gain no more of them.
            let is_signer_trusted = !registry.is_key_revoked(record.get_signer())
                || registry.is_record_retained(record);
            is_held
                || registry.is_record_effective(record)
                    && is_signer_trusted
                    && (!is_activation || registry.is_migrated())
        };
        let rejection =
            self.store_records(records.iter().filter(is_admitted).cloned().collect())?;
        let is_stored = |record: &&Record| {
            (self.registry.get_record(&record.id()))
                .is_some_and(|held| self.registry.is_record_effective(held))
        };
        Ok(rejection.or_else(|| {
            let record = records.iter().find(|record| !is_stored(record))?;
            let cause = match (record.get_claim(), record.get_body()) {
                (Some(_), _) => "the record rests on the key of a revoked or retired station",
                (_, RecordBody::Activation(_)) => "no migration lists the activation",
                _ => "the record's signing key is revoked",
            };
            Some(cause.to_owned())
        }))
    }

    /// Returns the held records among `ids`, up to the size of one response.
    pub fn get_records(&self, ids: &[Hash]) -> Vec<Record> {
        let mut size = 0;
        let records = ids.iter().filter_map(|id| self.registry.get_record(id));
        let fits = |record: &&Record| {
            let fits = size < TARGET_RESPONSE_BYTES;
            size += encode_records([*record]).len();
            fits
        };
        records.take_while(fits).cloned().collect()
    }

    /// Returns a digest of the global records and those of `cell`. It is only a hint for when to pull.
    pub fn get_cell_digest(&self, cell: CellId) -> u64 {
        self.get_digest(Scope::Global) ^ self.get_digest(Scope::Cell(cell))
    }

    pub fn get_digest(&self, scope: Scope) -> u64 {
        self.digests.get(&scope).copied().unwrap_or(0)
    }
}

/// Hashes all records, because a replacement can void the copy of a cell's record.
fn compute_digests(registry: &Registry) -> BTreeMap<Scope, u64> {
    let mut digests = BTreeMap::new();
    for record in registry.list_records() {
        let prefix = *record.id().first_chunk().expect("a hash has 32 bytes");
        *digests.entry(record.scope()).or_default() ^= u64::from_le_bytes(prefix);
    }
    digests
}
