//! A station's durable copy of the registry, and the anti-entropy that completes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_evidence::read::TARGET_RESPONSE_BYTES;
use pastnet_evidence::{
    Hash, Record, RecordBody, Registry, RootFingerprint, Scope, decode_records, encode_records,
};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::key_files::REGISTRY_FILE;
use pastnet_storage::{FileSystem, Log};

use crate::keys::KeyStore;
use crate::marks::MarkStore;
use crate::message::{PeerMessage, RegistryMessage};
use crate::shared::Outbox;
use crate::{FatalError, Result};

const LOG_DIRECTORY: &str = "registry";
/// The least time between two pulls of one scope from one peer.
const PULL_INTERVAL_MS: u64 = 2000;
/// The most missing ids that are kept of one peer's list. A later pull fetches the rest.
const MAX_MISSING_IDS: usize = 4096;

/// One attempt to fetch the records of one scope from one peer.
struct Pull {
    updated_ms: u64,
    /// `None` until the peer's list arrives.
    missing: Option<Vec<Hash>>,
    is_truncated: bool,
}

pub(crate) struct Replica {
    registry: Registry,
    log: Log,
    marks: MarkStore,
    digests: BTreeMap<Scope, u64>,
    pulls: BTreeMap<(StationId, Scope), Pull>,
    /// The peers whose records of a scope this process has fetched completely at least once.
    synchronized: BTreeSet<(StationId, Scope)>,
    /// True if committed records were missing when the log was opened.
    pub has_lost_records: bool,
}

impl Replica {
    pub fn open(root: RootFingerprint, keys: &KeyStore, data: Arc<dyn FileSystem>) -> Result<Self> {
        let mut records = keys.read_initial_records()?;
        let mut decode_error = None;
        let (log, recovery) = Log::open(data, LOG_DIRECTORY, |_, bytes| {
            match decode_records(bytes) {
                Ok(decoded) => records.extend(decoded),
                Err(error) => decode_error = Some(error),
            }
        })?;
        if let Some(error) = decode_error {
            return Err(FatalError::Format(format!("registry log: {error}")));
        }
        let mut registry = Registry::new(root);
        let (_, error) = registry.insert_valid(records);
        if registry.list_cells().is_empty() {
            let reason = error.map_or("it defines no cell".to_owned(), |error| error.to_string());
            return Err(FatalError::KeyFile {
                name: REGISTRY_FILE.to_owned(),
                reason,
            });
        }
        let has_lost_records =
            recovery.is_damaged || log.sequence() < keys.marks.get_registry_sequence();
        let mut replica = Self {
            registry,
            log,
            marks: keys.marks.clone(),
            digests: BTreeMap::new(),
            pulls: BTreeMap::new(),
            synchronized: BTreeSet::new(),
            has_lost_records,
        };
        replica.update_digests();
        Ok(replica)
    }

    /// Replaces a damaged log with the records that survive. Every slot must be marked stale first.
    pub fn rewrite_log(&mut self) -> Result<()> {
        let file_number = self.log.rotate()?;
        self.log
            .append(&encode_records(self.registry.list_records()));
        self.log.remove_files_before(file_number)?;
        self.has_lost_records = false;
        self.marks.record_registry_commit(self.log.sequence())
    }

    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Makes the valid ones of `records` durable, and returns the reason if any was rejected.
    pub fn store_records(&mut self, mut records: Vec<Record>) -> Result<Option<String>> {
        records.retain(|record| !self.registry.needs_retiring_endorser(record));
        let (new_records, error) = self.registry.insert_valid(records);
        if !new_records.is_empty() {
            self.log.append(&encode_records(&new_records));
            self.log.commit()?;
            self.marks.record_registry_commit(self.log.sequence())?;
            self.update_digests();
        }
        Ok(error.map(|error| error.to_string()))
    }

    /// Like [`Self::store_records`], but also rejects the records that would have no effect.
    pub fn store_client_records(&mut self, records: &[Record]) -> Result<Option<String>> {
        let registry = &self.registry;
        let is_admitted = |record: &&Record| {
            let is_held = registry.get_record(&record.id()).is_some();
            // Peers still pass on the activations from before an upgrade, but no client adds one.
            let is_activation = matches!(record.get_body(), RecordBody::Activation(_));
            is_held
                || registry.is_record_effective(record)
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
        records
            .take_while(|record| {
                let fits = size < TARGET_RESPONSE_BYTES;
                size += encode_records([*record]).len();
                fits
            })
            .cloned()
            .collect()
    }

    /// Returns a digest of the global records and those of `cell`. It is only a hint for when to pull.
    pub fn get_cell_digest(&self, cell: CellId) -> u64 {
        self.get_digest(Scope::Global) ^ self.get_digest(Scope::Cell(cell))
    }

    /// Pulls from `peer` unless `digest`, its [`Self::get_cell_digest`], shows the same records.
    pub fn compare_cell_digest(
        &mut self,
        peer: StationId,
        cell: CellId,
        digest: u64,
        monotonic_ms: u64,
        outbox: &mut Outbox,
    ) {
        let is_equal = digest == self.get_cell_digest(cell);
        for scope in [Scope::Global, Scope::Cell(cell)] {
            if is_equal {
                self.synchronized.insert((peer, scope));
            } else {
                self.start_pull(peer, scope, monotonic_ms, outbox);
            }
        }
    }

    /// Returns true if this process has at some time held all of `peer`'s records for `cell`.
    pub fn is_synchronized(&self, peer: StationId, cell: CellId) -> bool {
        [Scope::Global, Scope::Cell(cell)]
            .iter()
            .all(|scope| self.synchronized.contains(&(peer, *scope)))
    }

    /// Offers the global digest to `peer`, which answers with its own if they differ.
    pub fn send_digest(&self, peer: StationId, needs_reply: bool, outbox: &mut Outbox) {
        let digest = self.get_digest(Scope::Global);
        outbox.send(
            peer,
            &PeerMessage::Registry(RegistryMessage::Digest {
                digest,
                needs_reply,
            }),
        );
    }

    pub fn handle_message(
        &mut self,
        peer: StationId,
        message: RegistryMessage,
        monotonic_ms: u64,
        outbox: &mut Outbox,
    ) -> Result<()> {
        match message {
            RegistryMessage::Digest {
                digest,
                needs_reply,
            } => {
                if digest != self.get_digest(Scope::Global) {
                    self.start_pull(peer, Scope::Global, monotonic_ms, outbox);
                    if needs_reply {
                        self.send_digest(peer, false, outbox);
                    }
                }
            }
            RegistryMessage::ListRecords { scope } => {
                let ids = self.registry.list_record_ids(scope);
                outbox.send(
                    peer,
                    &PeerMessage::Registry(RegistryMessage::RecordIds { scope, ids }),
                );
            }
            RegistryMessage::GetRecords { scope, ids } => {
                let records = self.get_records(&ids);
                outbox.send(
                    peer,
                    &PeerMessage::Registry(RegistryMessage::Records { scope, records }),
                );
            }
            RegistryMessage::RecordIds { scope, mut ids } => {
                if let Some(pull) = self
                    .pulls
                    .get_mut(&(peer, scope))
                    .filter(|pull| pull.missing.is_none())
                {
                    ids.retain(|id| self.registry.get_record(id).is_none());
                    pull.is_truncated = ids.len() > MAX_MISSING_IDS;
                    pull.missing = Some(ids[..ids.len().min(MAX_MISSING_IDS)].to_vec());
                    self.continue_pull(peer, scope, monotonic_ms, outbox);
                }
            }
            RegistryMessage::Records { scope, records } => {
                if let Some(Pull {
                    missing: Some(missing),
                    ..
                }) = self.pulls.get_mut(&(peer, scope))
                {
                    let (record_count, missing_count) = (self.registry.len(), missing.len());
                    // The replacement waits for this member, so this member must not wait for them.
                    for record in &records {
                        if self.registry.needs_retiring_endorser(record) {
                            missing.retain(|id| *id != record.id());
                        }
                    }
                    let has_skipped = missing.len() < missing_count;
                    self.store_records(records)?;
                    if self.registry.len() > record_count || has_skipped {
                        self.continue_pull(peer, scope, monotonic_ms, outbox);
                    }
                }
            }
        }
        Ok(())
    }

    fn start_pull(
        &mut self,
        peer: StationId,
        scope: Scope,
        monotonic_ms: u64,
        outbox: &mut Outbox,
    ) {
        if self
            .pulls
            .get(&(peer, scope))
            .is_none_or(|pull| monotonic_ms >= pull.updated_ms + PULL_INTERVAL_MS)
        {
            self.pulls.insert(
                (peer, scope),
                Pull {
                    updated_ms: monotonic_ms,
                    missing: None,
                    is_truncated: false,
                },
            );
            outbox.send(
                peer,
                &PeerMessage::Registry(RegistryMessage::ListRecords { scope }),
            );
        }
    }

    fn continue_pull(
        &mut self,
        peer: StationId,
        scope: Scope,
        monotonic_ms: u64,
        outbox: &mut Outbox,
    ) {
        let Some(Pull {
            updated_ms,
            missing: Some(missing),
            is_truncated,
        }) = self.pulls.get_mut(&(peer, scope))
        else {
            return;
        };
        missing.retain(|id| self.registry.get_record(id).is_none());
        *updated_ms = monotonic_ms;
        if !missing.is_empty() {
            outbox.send(
                peer,
                &PeerMessage::Registry(RegistryMessage::GetRecords {
                    scope,
                    ids: missing.clone(),
                }),
            );
        } else if !*is_truncated {
            self.synchronized.insert((peer, scope));
        }
    }

    fn get_digest(&self, scope: Scope) -> u64 {
        self.digests.get(&scope).copied().unwrap_or(0)
    }

    /// Derives all digests again, because a replacement can void the copy of a cell's record.
    fn update_digests(&mut self) {
        self.digests.clear();
        for record in self.registry.list_records() {
            let id = record.id();
            *self.digests.entry(record.scope()).or_default() ^=
                u64::from_le_bytes(std::array::from_fn(|byte_index| id[byte_index]));
        }
    }
}
