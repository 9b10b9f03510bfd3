//! A copy, in the keys directory, of the records without which a station that lost its data
//! directory could neither bind its present address nor authenticate its present peers.

use std::collections::HashSet;
use std::sync::Arc;

use pastnet_evidence::{Hash, Record, Registry, decode_records, encode_records};
use pastnet_storage::FileSystem;

use crate::Result;

const FILE_NAME: &str = "membership";

pub(crate) struct MembershipFile {
    file_system: Arc<dyn FileSystem>,
    /// The records that the station was provisioned with, which the file omits.
    initial_ids: HashSet<Hash>,
    saved_ids: Vec<Hash>,
}

impl MembershipFile {
    /// Also returns the saved records. A malformed file counts as empty, since it only repeats the registry log.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        initial_records: &[Record],
    ) -> Result<(Self, Vec<Record>)> {
        let decoded = (file_system.read_file(FILE_NAME)?).map(|bytes| decode_records(&bytes));
        let records = decoded.transpose().unwrap_or_else(|error| {
            tracing::warn!(%error, "ignoring the malformed file keys/{FILE_NAME}");
            None
        });
        let file = Self {
            file_system,
            initial_ids: initial_records.iter().map(Record::id).collect(),
            saved_ids: Vec::new(),
        };
        Ok((file, records.unwrap_or_default()))
    }

    /// Durably saves [`Registry::list_membership_records`], whose number only the root key can raise without limit.
    pub fn save_records(&mut self, registry: &Registry) -> Result<()> {
        let mut records = registry.list_membership_records();
        records.retain(|record| !self.initial_ids.contains(&record.id()));
        let ids = Vec::from_iter(records.iter().map(|record| record.id()));
        if ids != self.saved_ids {
            let bytes = encode_records(records);
            if self.file_system.read_file(FILE_NAME)?.as_ref() != Some(&bytes) {
                self.file_system.replace_file(FILE_NAME, &bytes)?;
            }
            self.saved_ids = ids;
        }
        Ok(())
    }
}
