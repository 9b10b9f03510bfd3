//! Keeps a summary fresh for a reader whose round trip is too long for the usual age limit.
//!
//! A station that grants a lease acknowledges no new declaration until the lease ends. Every write
//! quorum shares an honest station with the reader's, so no declaration is acknowledged meanwhile.

use std::collections::BTreeMap;
use std::io;

use pastnet_evidence::Hash;
use pastnet_evidence::read::MAX_LEASE_MS;
use pastnet_storage::FileSystem;
use pastnet_storage::key_files::{read_time_file, write_time_file};

use crate::Now;

/// Holds the Unix time in milliseconds after which no lease is left.
const LEASE_FILE: &str = "lease";

/// The leases of one station. Times are monotonic unless they say otherwise.
#[derive(Default)]
pub struct Leases {
    until_ms: u64,
    /// The end of the leases that were granted before the registry had `record_count` records.
    hold_until_ms: u64,
    record_count: usize,
    /// For each held declaration that had to wait, the end of the leases that may lack it.
    declaration_holds_ms: BTreeMap<Hash, u64>,
    stored_wall_ms: u64,
}

impl Leases {
    /// Honours the leases that the station may have granted before its restart.
    pub fn open(data: &dyn FileSystem, now: Now) -> io::Result<Self> {
        let stored_wall_ms = read_time_file(data, LEASE_FILE)?;
        let remaining_ms = stored_wall_ms.unwrap_or(0).saturating_sub(now.wall_ms);
        Ok(Self {
            until_ms: now.monotonic_ms + remaining_ms.min(MAX_LEASE_MS),
            ..Self::default()
        })
    }

    /// Grants a lease on a registry of `record_count` records.
    pub fn grant_lease(
        &mut self,
        data: &dyn FileSystem,
        now: Now,
        record_count: usize,
        lease_ms: u64,
    ) -> io::Result<()> {
        let lease_ms = lease_ms.min(MAX_LEASE_MS);
        if lease_ms > 0 && now.wall_ms + lease_ms > self.stored_wall_ms {
            let wall_ms = now.wall_ms + 2 * MAX_LEASE_MS;
            write_time_file(data, LEASE_FILE, wall_ms)?;
            self.stored_wall_ms = wall_ms;
        }
        self.update_record_count(record_count);
        self.until_ms = self.until_ms.max(now.monotonic_ms + lease_ms);
        Ok(())
    }

    /// Returns true while a lease is left that may lack one of the declarations `ids`, which are among
    /// the registry's `record_count` records. Later records do not prolong that.
    pub fn has_lease_without(&mut self, now: Now, record_count: usize, ids: &[Hash]) -> bool {
        let is_outdated = self.has_outdated_lease(now, record_count);
        let holds_ms = &mut self.declaration_holds_ms;
        holds_ms.retain(|_, until_ms| is_outdated && now.monotonic_ms < *until_ms + MAX_LEASE_MS);
        let get_hold_ms = |id: &Hash| *holds_ms.entry(*id).or_insert(self.hold_until_ms);
        is_outdated && ids.iter().map(get_hold_ms).max() > Some(now.monotonic_ms)
    }

    /// Returns true while a lease on a registry with fewer than `record_count` records is left.
    fn has_outdated_lease(&mut self, now: Now, record_count: usize) -> bool {
        self.update_record_count(record_count);
        now.monotonic_ms < self.hold_until_ms
    }

    fn update_record_count(&mut self, record_count: usize) {
        if std::mem::replace(&mut self.record_count, record_count) != record_count {
            self.hold_until_ms = self.until_ms;
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_storage::MemoryFileSystem;

    use super::*;

    fn create_now(elapsed_ms: u64) -> Now {
        Now {
            monotonic_ms: elapsed_ms,
            wall_ms: 1_000_000 + elapsed_ms,
        }
    }

    #[test]
    fn later_records_and_leases_do_not_prolong_the_wait_of_a_declaration() {
        let data = MemoryFileSystem::new(0);
        let mut leases = Leases::open(&data, create_now(0)).unwrap();
        for second in 0..=10 {
            let now = create_now(second as u64 * 1000);
            leases.grant_lease(&data, now, second, 10_000).unwrap();
            let is_leased = leases.has_lease_without(now, second + 1, &[[1; 32]]);
            assert_eq!(is_leased, second < 10);
        }
        assert!(leases.has_lease_without(create_now(10_000), 11, &[[1; 32], [2; 32]]));
    }

    #[test]
    fn only_leases_that_precede_a_record_delay_it_also_after_a_restart() {
        let data = MemoryFileSystem::new(0);
        let mut leases = Leases::open(&data, create_now(0)).unwrap();
        leases.grant_lease(&data, create_now(0), 1, 10_000).unwrap();
        leases
            .grant_lease(&data, create_now(9_000), 2, 10_000)
            .unwrap();
        assert!(leases.has_outdated_lease(create_now(9_999), 2));
        assert!(!leases.has_outdated_lease(create_now(10_000), 2));
        let mut leases = Leases::open(&data, create_now(11_000)).unwrap();
        assert!(leases.has_outdated_lease(create_now(18_999), 3));
        assert!(!leases.has_outdated_lease(create_now(11_000 + MAX_LEASE_MS), 3));
    }
}
