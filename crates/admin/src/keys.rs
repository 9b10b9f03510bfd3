//! Issues, lists and revokes operator and reader keys.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use pastnet_deployment::{derive_public_key, generate_seed, write_key_file};
use pastnet_evidence::{NamedKey, Record, RecordBody, Registry, Scope};
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::Session;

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

    /// Returns the key whose name or hexadecimal public key is `name`.
    pub fn find_key(&self, name: &str) -> Result<KeyEntry> {
        let mut entries = list_keys(&self.get_registry());
        entries.retain(|entry| entry.name == name || hex::encode(entry.public_key) == name);
        let entry = entries
            .pop()
            .with_context(|| format!("no key has the name {name:?}; see `pastnet key list`"))?;
        ensure!(
            entries
                .iter()
                .all(|other| other.public_key == entry.public_key),
            "several keys have the name {name:?}; pass the public key from `pastnet key list` instead"
        );
        Ok(entry)
    }

    /// Revokes `key`. Of its known records, those for which `is_retained` returns true
    /// stay effective, so the caller refreshes all scopes first. Needs the root key.
    pub fn revoke_key(
        &self,
        key: &KeyEntry,
        is_retained: impl Fn(&Record) -> bool,
        reason: &str,
    ) -> Result<()> {
        ensure!(
            key.public_key != derive_public_key(&*self.deployment.load_reader_key()?),
            "this command connects with the key {:?}; install another one as reader.key first",
            key.name
        );
        let mut builder = self.start_change(self.deployment.load_root_key()?)?;
        builder.revoke_key(key.public_key, is_retained, reason)?;
        builder.withdraw_voided_series(&self.get_registry(), reason)?;
        self.commit_change(builder.finish())?;
        self.publish_changes().map(drop)
    }
}
