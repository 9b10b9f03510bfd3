//! Issues, lists and revokes operator and reader keys.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pastnet_deployment::{
    ChangeBuilder, SiteDirectory, derive_public_key, generate_seed, list_unmigrated_sites,
    write_key_file,
};
use pastnet_evidence::{NamedKey, Record, RecordBody, Registry, Scope, Station};
use pastnet_protocol::CellId;
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::Session;

const VOID_REMEDY: &str =
    "void only this certificate, with `key revoke --void` for the operator key that signed it";

/// What a key permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyRole {
    /// Signs declarations, withdrawals, sensors and reader keys.
    Operator,
    /// Connects to stations.
    Reader,
}

/// One certified key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyEntry {
    pub name: String,
    pub role: KeyRole,
    pub public_key: [u8; 32],
    pub issued_at_ms: u64,
    /// False if the key is revoked, or its certificate's signer is.
    pub is_valid: bool,
}

/// Returns the operator and reader keys of `registry`, oldest first.
pub fn list_keys(registry: &Registry) -> Vec<KeyEntry> {
    let mut entries = Vec::new();
    for record in registry.list_scope_records(Scope::Global) {
        let (role, NamedKey { name, key }) = match record.get_body() {
            RecordBody::Operator(key) => (KeyRole::Operator, key),
            RecordBody::Reader(key) => (KeyRole::Reader, key),
            _ => continue,
        };
        entries.push(KeyEntry {
            name: name.clone(),
            role,
            public_key: *key,
            issued_at_ms: record.get_issued_at_ms(),
            is_valid: registry.is_record_effective(record) && !registry.is_key_revoked(key),
        });
    }
    entries.sort_by(|left, right| {
        (left.issued_at_ms, &left.name).cmp(&(right.issued_at_ms, &right.name))
    });
    entries
}

impl Session {
    /// Generates a key, writes it to `output_file` and publishes its certificate. An operator key
    /// needs the root key, and a reader key needs an operator key.
    pub fn issue_key(&self, role: KeyRole, name: &str, output_file: &Path) -> Result<()> {
        pastnet_deployment::check_name(name)
            .map_err(anyhow::Error::msg)
            .context("--name")?;
        let signing_key = match role {
            KeyRole::Operator => self.deployment.load_root_key()?,
            KeyRole::Reader => self.deployment.load_operator_key()?,
        };
        let is_used = list_keys(&self.get_registry())
            .iter()
            .any(|entry| entry.name == name);
        ensure!(
            !is_used && !["root", "cell"].contains(&name),
            "the key name {name:?} is already in use"
        );
        let seed = generate_seed(&mut OsRng.unwrap_err());
        let key = NamedKey {
            name: name.to_owned(),
            key: derive_public_key(&seed),
        };
        let mut builder = self.start_change(signing_key)?;
        builder.add_records(vec![match role {
            KeyRole::Operator => RecordBody::Operator(key),
            KeyRole::Reader => RecordBody::Reader(key),
        }])?;
        write_key_file(output_file, &seed)?;
        self.commit_change(builder.finish())?;
        self.publish_changes().map(drop)
    }

    /// Returns the key whose hexadecimal public key, or else whose name, is `name`. Any operator key
    /// can certify any public key as a reader under any name, so a name must not stand for another holder.
    pub fn find_key(&self, name: &str) -> Result<KeyEntry> {
        let entries = list_keys(&self.get_registry());
        if let Some(entry) = (entries.iter()).find(|entry| hex::encode(entry.public_key) == name) {
            return Ok(entry.clone());
        }
        let matches = Vec::from_iter(entries.iter().filter(|entry| entry.name == name));
        let &entry = (matches.first())
            .with_context(|| format!("no key has the name {name:?}; see `pastnet key list`"))?;
        ensure!(
            (matches.iter()).all(|other| other.public_key == entry.public_key),
            "several keys have the name {name:?}; pass the public key from `pastnet key list` instead"
        );
        let is_alias =
            |other: &&KeyEntry| other.public_key == entry.public_key && other.name != name;
        if let Some(other) = entries.iter().find(is_alias)
            && matches.iter().all(|entry| entry.role == KeyRole::Reader)
        {
            bail!(
                "the key {name:?} is also certified as {:?}; pass its public key to revoke both, or {VOID_REMEDY}",
                other.name
            );
        }
        Ok(entry.clone())
    }

    /// Fetches the records of every cell that has a quorum, and returns the other cells. Fails if none has one.
    pub fn refresh_reachable_cells(&self) -> Result<Vec<CellId>> {
        let Err(error) = self.refresh_all_scopes() else {
            return Ok(Vec::new());
        };
        let mut results = self.runtime.block_on(self.client.try_refresh_all_cells());
        if results.values().all(Result::is_err) {
            return Err(error);
        }
        results.retain(|_, result| result.is_err());
        for error in results.values().filter_map(|result| result.as_ref().err()) {
            tracing::warn!("{error}");
        }
        Ok(results.into_keys().collect())
    }

    /// Revokes `key`. Of its known records, those for which `is_retained` returns true stay effective,
    /// and so do all those of `unreachable_cells`, the result of [`Self::refresh_reachable_cells`].
    /// If there is such a cell, the change stays queued for it. Needs the root key.
    pub fn revoke_key(
        &self,
        key: &KeyEntry,
        is_retained: impl Fn(&Record) -> bool,
        reason: &str,
        unreachable_cells: &[CellId],
    ) -> Result<()> {
        let registry = self.get_registry();
        let has_key = |station: &&Station| station.transport_key == key.public_key;
        if let Some(station) = registry.list_stations().find(has_key) {
            bail!(
                "the key {:?} belongs to the station {:?}, which a revocation would exclude for good; {VOID_REMEDY}",
                key.name,
                station.name
            );
        }
        let mut builder = self.start_change(self.deployment.load_root_key()?)?;
        let is_voided =
            |record: &Record| *record.get_signer() == key.public_key && !is_retained(record);
        self.migrate_voided_sites(&mut builder, is_voided, unreachable_cells)?;
        builder.revoke_key_partially(key.public_key, is_retained, reason, unreachable_cells)?;
        builder.cancel_void_devices(unreachable_cells)?;
        builder.link_all_sites(unreachable_cells)?;
        let reader_key = derive_public_key(&*self.deployment.load_reader_key()?);
        ensure!(
            (builder.get_registry().find_transport_peer(&reader_key)).is_some(),
            "this revocation would end the reader key that this machine connects with; first issue \
             another one with an operator key that stays valid, and install it as reader.key"
        );
        let change = builder.finish();
        let records = change.records.clone();
        self.commit_change(change)?;
        if !unreachable_cells.is_empty() {
            let mut cells = registry.list_cells();
            cells.retain(|cell| !unreachable_cells.contains(cell));
            return (self
                .runtime
                .block_on(self.client.write_cell_records(records, &cells)))
            .context("the revocation is stored locally but not acknowledged; repeat the command");
        }
        self.publish_required_changes(|_| false, &[]).map(drop)
    }

    /// Makes the stations discard the void records of the revoked `key` that this session lacks. It must
    /// have refreshed all scopes after [`Self::revoke_key`]. Needs the root key.
    pub fn discard_void_records(&self, key: &KeyEntry) -> Result<()> {
        let mut builder = self.start_change(self.deployment.load_root_key()?)?;
        builder.discard_void_records(&key.public_key)?;
        let change = builder.finish();
        if change.records.is_empty() {
            return Ok(());
        }
        self.commit_change(change)?;
        self.publish_required_changes(|_| false, &[]).map(drop)
    }

    /// Migrates the sites at which a record of an earlier release is voided, so that its copies end with it
    /// and a void copy leaves its original. Warns of those that stay as they are.
    fn migrate_voided_sites(
        &self,
        builder: &mut ChangeBuilder,
        is_voided: impl Fn(&Record) -> bool,
        unreachable_cells: &[CellId],
    ) -> Result<()> {
        let registry = self.get_registry();
        let directory = SiteDirectory::new(&registry);
        let mut site_ids = list_unmigrated_sites(&registry);
        site_ids.retain(|id| {
            (registry.list_site_records(id))
                .any(|(record, _)| is_voided(record) && registry.is_record_effective(record))
        });
        let mut reachable_ids = site_ids.clone();
        reachable_ids.retain(|id| {
            directory
                .list_cells(id)
                .iter()
                .all(|cell| !unreachable_cells.contains(cell))
        });
        builder.migrate_sites(&reachable_ids)?;
        for site in site_ids.intersection(&list_unmigrated_sites(builder.get_registry())) {
            tracing::warn!(
                "site {site:?} cannot be migrated, so copies of its void records can stay in force; find \
                 them with `pastnet log --site`, and `pastnet withdraw` them"
            );
        }
        Ok(())
    }
}
