//! Removes the unsupported candidates at closed indices, which this notary can never vouch for.
//!
//! A block among them may have been acknowledged, so it moves to an unsigned segment. It stays
//! charged to its supplier, or a captured notary could fill that space once per seal.
//! See `journal/soak.md`.

use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::row::{Row, Supplier, flag};
use super::series::Series;

/// The blocks that count against their suppliers' allowances although they have left memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchivedCharges {
    /// The Unix time at which the first of them was archived.
    pub since_ms: u64,
    /// Block counts, ordered by sensor and supplier.
    pub counts: Vec<((SensorId, Supplier), u32)>,
}

impl Ledger {
    /// Returns the number of blocks that [`Self::remove_conflicts`] would remove, without variants.
    pub fn count_conflicts(&self) -> usize {
        let count = |series: &Series| {
            let rows = series.rows.iter();
            rows.filter(|row| is_conflict(series, row)).count()
        };
        self.series.iter().map(count).sum()
    }

    /// Returns one leaf per sensor with the unsupported readings at closed indices.
    pub fn collect_conflicts(&self) -> Vec<Vec<u8>> {
        self.series
            .iter()
            .filter_map(|series| series.encode_leaf(|row| is_conflict(series, row).then_some(0)))
            .collect()
    }

    /// Drops the rows that [`Self::collect_conflicts`] returns. They must be in an unsigned segment.
    pub fn remove_conflicts(&mut self, wall_ms: u64) {
        let mut archived = self.archived_charges.clone();
        if archived.counts.is_empty() {
            archived.since_ms = wall_ms;
        }
        for number in 0..self.series.len() {
            let series = &self.series[number];
            let conflicts = series.rows.iter().filter(|row| is_conflict(series, row));
            (archived.counts).extend(conflicts.map(|row| ((series.sensor, row.supplier), 1)));
            self.remove_rows(number, is_conflict);
        }
        archived.counts.sort_unstable();
        archived.counts.dedup_by(|next, previous| {
            let is_same_key = next.0 == previous.0;
            if is_same_key {
                previous.1 += next.1;
            }
            is_same_key
        });
        archived.counts.shrink_to_fit();
        self.replace_archived_charges(archived);
    }

    pub fn get_archived_charges(&self) -> &ArchivedCharges {
        &self.archived_charges
    }

    /// Releases the present archived charges, and applies those of `archived` whose sensors are known.
    pub fn replace_archived_charges(&mut self, mut archived: ArchivedCharges) {
        (archived.counts).retain(|((sensor, _), _)| self.find_number(*sensor).is_some());
        let previous = std::mem::replace(&mut self.archived_charges, archived);
        for (charges, sign) in [(&previous, -1), (&self.archived_charges, 1)] {
            for &((sensor, supplier), count) in &charges.counts {
                let series = &mut self.series[sensor.number() as usize];
                (self.allowances).add(supplier, &mut series.charges, sign * count.cast_signed());
            }
        }
    }

    /// Releases the archived charges after `witness_retention`, as expiry would have. A clock that
    /// was ahead when they were archived does not prolong that.
    pub fn expire_archived_charges(&mut self, wall_ms: u64) {
        if wall_ms.abs_diff(self.archived_charges.since_ms) > self.rules.witness_retention_ms {
            self.replace_archived_charges(ArchivedCharges::default());
        }
    }
}

/// Returns true if `row` is at a closed index, and at most `k` slots and not this one vouched for it.
fn is_conflict(series: &Series, row: &Row) -> bool {
    row.flags & (flag::CHARGED | flag::INHERITED | flag::VARIANT | flag::SEALED) == flag::CHARGED
        && series.closed.find(row.index).is_some()
}
