//! How many records one operator key may add through clients. Without a bound, a stolen key could make
//! a scope's list of ids exceed a message, and then nobody could read the registry to revoke it.
//!
//! Gossip has no quota: a refusal there would depend on the order of arrival.

use std::collections::BTreeMap;

use pastnet_evidence::{Record, Registry, Scope};

/// For each key and scope. A message holds five times as many ids.
const MAX_RECORD_COUNT: usize = 100_000;
const MAX_CONTENT_BYTES: usize = 256 << 20;

#[derive(Default)]
struct Usage {
    record_count: usize,
    content_bytes: usize,
}

impl Usage {
    fn add_record(&mut self, record: &Record) {
        self.record_count += 1;
        self.content_bytes += record.get_content().len();
    }

    fn exceeds_quota(&self) -> bool {
        self.record_count > MAX_RECORD_COUNT || self.content_bytes > MAX_CONTENT_BYTES
    }
}

/// Fails with the reason if the new ones of `records` take an operator key beyond its quota.
pub(crate) fn check_record_quota(registry: &Registry, records: &[Record]) -> Result<(), String> {
    let is_charged = |record: &&Record| {
        registry.is_operator_key(record.get_signer())
            && registry.get_record(&record.id()).is_none()
            && !registry.is_record_retained(record)
    };
    let mut usages = BTreeMap::<Scope, BTreeMap<&[u8; 32], Usage>>::new();
    for record in records.iter().filter(is_charged) {
        let key_usages = usages.entry(record.scope()).or_default();
        (key_usages.entry(record.get_signer()).or_default()).add_record(record);
    }
    for (scope, mut key_usages) in usages {
        for record in registry.list_scope_records(scope) {
            if let Some(usage) = key_usages.get_mut(record.get_signer()) {
                usage.add_record(record);
            }
        }
        if key_usages.values().any(Usage::exceeds_quota) {
            return Err(format!(
                "the operator key would exceed {MAX_RECORD_COUNT} records or {} MiB in one cell; revoke it, \
                 which keeps its records, and issue another",
                MAX_CONTENT_BYTES >> 20
            ));
        }
    }
    Ok(())
}
