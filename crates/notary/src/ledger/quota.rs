//! Bounds the unsupported candidates of each source, so that one peer's forgeries displace no other's block.

use pastnet_evidence::SlotId;
use pastnet_protocol::{MAX_SLOTS, Quorum};

use super::row::{Row, Source, flag};

/// Candidates per origin and sensor that are admitted whatever the origin's total.
const RESERVED_PER_SENSOR: u32 = 32;
/// Candidates per origin and sensor beyond which frames are refused.
pub const MAX_PER_SENSOR: u32 = 1024;
/// Candidates per origin beyond which only the reserved quota remains.
const MAX_PER_ORIGIN: u32 = 32_768;
/// Candidates per peer from repair. An honest peer may pass on the forged blocks of several origins.
const MAX_PER_REPAIR_PEER: u32 = 8 * MAX_PER_ORIGIN;
/// Candidates per peer and sensor from repair: more than all origins can supply, and few enough
/// that a summary of one timestamp fits in a message.
const MAX_PER_REPAIR_PEER_AND_SENSOR: u32 = 8 * MAX_PER_SENSOR;
/// Readings per signer that fewer than `k + 1` slots attest, plus its repeated testimony.
const MAX_PER_SIGNER: u32 = 8 * MAX_PER_ORIGIN;
/// Own vouches without a certificate beyond which only the reserved quota of each sensor
/// remains. A thief can show valid witnesses to one notary alone; without this limit, that
/// notary's honest testimony would exhaust its [`MAX_PER_SIGNER`] at every peer.
const MAX_OPEN_VOUCHES: u32 = 6 * MAX_PER_ORIGIN;
/// The part of that limit which a few sensors cannot use up.
const SHARED_OPEN_VOUCHES: u32 = MAX_OPEN_VOUCHES / 8;
/// The further open vouches for windows of which `k + 1` slots have attested a part.
const SUPPORTED_OPEN_VOUCHES: u32 = MAX_PER_ORIGIN;

/// Counts of one sensor's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SensorUsage {
    /// Rows that use the quota, per origin slot.
    origin: [u32; MAX_SLOTS],
    open_vouches: u32,
    repair: [u32; MAX_SLOTS],
}

/// The rows beside holes, by the quota that they use.
#[derive(Clone, Copy, Default)]
pub struct StrandedRows {
    pub vouches: u32,
    /// Those of one origin.
    pub candidates: u32,
}

impl StrandedRows {
    /// Returns how many whole quarters they take of the cell's quota of which they take the most.
    pub fn count_quarters(self) -> u32 {
        (self.vouches / (MAX_OPEN_VOUCHES / 4)).max(self.candidates / (MAX_PER_ORIGIN / 4))
    }
}

impl SensorUsage {
    pub fn count_candidates(&self, origin: SlotId) -> u32 {
        self.origin[origin]
    }

    /// Derives the counts from `rows`.
    pub fn count_rows(rows: &[Row], quorum: Quorum) -> Self {
        let (mut quotas, mut usage) = (Quotas::default(), Self::default());
        for row in rows {
            quotas.add(row.source, &mut usage, row.has(flag::USES_QUOTA).into());
            usage.open_vouches += u32::from(row.is_open_vouch(quorum));
        }
        usage
    }
}

/// The rows that use a quota, over all sensors of a cell.
#[derive(Debug, Default)]
pub struct Quotas {
    origin: [u32; MAX_SLOTS],
    repair: [u32; MAX_SLOTS],
    testimony: [u32; MAX_SLOTS],
    /// Stored testimony entries that added no slot to any row, since the last checkpoint.
    pub repeated: [u32; MAX_SLOTS],
    open_vouches: u32,
}

impl Quotas {
    /// Returns true if `source` may add one more frame, block or testimony.
    pub fn has_capacity(&self, source: Source, usage: &SensorUsage) -> bool {
        let slot = source.get_slot();
        match source {
            Source::Origin(_) => {
                let count = usage.origin[slot];
                count < RESERVED_PER_SENSOR
                    || (count < MAX_PER_SENSOR && self.origin[slot] < MAX_PER_ORIGIN)
            }
            Source::Repair(_) => self.has_repair_capacity(slot, usage, 1),
            _ => self.testimony[slot].saturating_add(self.repeated[slot]) < MAX_PER_SIGNER,
        }
    }

    /// Returns true if `slot` has used less than `1 / divisor` of each of its repair quotas.
    pub fn has_repair_capacity(&self, slot: SlotId, usage: &SensorUsage, divisor: u32) -> bool {
        self.repair[slot] < MAX_PER_REPAIR_PEER / divisor
            && usage.repair[slot] < MAX_PER_REPAIR_PEER_AND_SENSOR / divisor
    }

    /// Returns an upper bound of the rows that holes have stranded, with the candidates of `origin`.
    pub fn get_used_rows(&self, origin: SlotId) -> StrandedRows {
        StrandedRows {
            vouches: self.open_vouches,
            candidates: self.origin[origin],
        }
    }

    /// Returns true if this notary may vouch for one more window of the sensor. No sensor takes more
    /// than it leaves free, and of the last [`SHARED_OPEN_VOUCHES`] none more than [`MAX_PER_SENSOR`].
    pub fn has_vouch_capacity(&self, usage: &SensorUsage) -> bool {
        let free_count = MAX_OPEN_VOUCHES.saturating_sub(self.open_vouches);
        let shared_count = free_count.clamp(RESERVED_PER_SENSOR, MAX_PER_SENSOR);
        let withheld_count = SHARED_OPEN_VOUCHES * u32::from(free_count < MAX_OPEN_VOUCHES / 2);
        usage.open_vouches < shared_count.max(free_count.saturating_sub(withheld_count))
    }

    /// Returns true if the open vouches leave room for the stretches that are under way. The holes of a
    /// backlog take at most three quarters.
    pub fn has_stretch_capacity(&self) -> bool {
        self.open_vouches < MAX_OPEN_VOUCHES / 8 * 7
    }

    /// Like [`Self::has_vouch_capacity`], for the window with `rows`. Beyond the limit a notary still joins
    /// the vouches of others. Otherwise each slot could spend its quota on other readings, and no
    /// certificate would ever free it. A reading with `k + 1` signers uses no peer's [`MAX_PER_SIGNER`].
    pub fn admits_vouch(&self, rows: &[Row], usage: &SensorUsage, quorum: Quorum) -> bool {
        let is_supported = |row: &Row| row.attested.len() > quorum.k.into();
        self.has_vouch_capacity(usage)
            || rows.iter().all(is_supported)
            || (rows.iter().any(is_supported)
                && self.open_vouches < MAX_OPEN_VOUCHES + SUPPORTED_OPEN_VOUCHES)
    }

    /// Adds `delta` to the number of the sensor's vouches that are neither certified nor sealed.
    #[inline]
    pub fn add_open_vouches(&mut self, delta: i32, usage: &mut SensorUsage) {
        for count in [&mut self.open_vouches, &mut usage.open_vouches] {
            *count = count.strict_add_signed(delta);
        }
    }

    /// Counts `row` against its source.
    #[inline]
    pub fn acquire(&mut self, row: &mut Row, usage: &mut SensorUsage) {
        row.flags |= flag::USES_QUOTA;
        self.add(row.source, usage, 1);
    }

    /// Stops counting `row`, if it was counted.
    #[inline]
    pub fn release(&mut self, row: &mut Row, usage: &mut SensorUsage) {
        if row.has(flag::USES_QUOTA) {
            row.flags &= !flag::USES_QUOTA;
            self.add(row.source, usage, -1);
        }
    }

    /// Makes `source` the source of `row`, and moves its count there.
    pub fn transfer(&mut self, row: &mut Row, source: Source, usage: &mut SensorUsage) {
        let count = i32::from(row.has(flag::USES_QUOTA));
        self.add(row.source, usage, -count);
        self.add(source, usage, count);
        row.source = source;
    }

    /// Returns the number of counted rows that `slot` supplied by any path.
    pub fn count_usage(&self, slot: SlotId) -> u64 {
        let paths = [&self.origin, &self.repair, &self.testimony];
        (paths.iter().map(|counts| u64::from(counts[slot]))).sum()
    }

    /// Adds `delta` to the number of the sensor's blocks that count against `source`.
    #[inline]
    fn add(&mut self, source: Source, usage: &mut SensorUsage, delta: i32) {
        let slot = source.get_slot();
        let add =
            |counts: &mut [u32; MAX_SLOTS]| counts[slot] = counts[slot].strict_add_signed(delta);
        match source {
            Source::Origin(_) => _ = [&mut usage.origin, &mut self.origin].map(add),
            Source::Repair(_) => _ = [&mut usage.repair, &mut self.repair].map(add),
            Source::Testimony(_) => add(&mut self.testimony),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds open vouches of a new sensor until one is refused, and returns their count.
    fn exhaust_vouch_capacity(quotas: &mut Quotas) -> u32 {
        let mut usage = SensorUsage::default();
        while quotas.has_vouch_capacity(&usage) {
            quotas.add_open_vouches(1, &mut usage);
        }
        usage.open_vouches
    }

    #[test]
    fn stolen_sensors_leave_vouch_capacity_for_the_backlog_of_another() {
        let mut quotas = Quotas::default();
        for _ in 0..5 {
            assert!(exhaust_vouch_capacity(&mut quotas) > 4 * MAX_PER_SENSOR);
        }
        for _ in 0..100 {
            assert!(exhaust_vouch_capacity(&mut quotas) >= RESERVED_PER_SENSOR);
        }
        assert!(quotas.open_vouches <= MAX_OPEN_VOUCHES + 100 * RESERVED_PER_SENSOR);
    }

    fn assert_capacity_remains_for_1000_vouches(stolen_count: usize) {
        let mut quotas = Quotas::default();
        (0..stolen_count).for_each(|_| _ = exhaust_vouch_capacity(&mut quotas));
        let capacity = exhaust_vouch_capacity(&mut quotas);
        assert!(capacity >= 1000, "the capacity is only {capacity}");
    }

    #[test]
    fn six_stolen_sensors_leave_capacity_for_1000_vouches() {
        assert_capacity_remains_for_1000_vouches(6);
    }

    #[test]
    fn up_to_28_stolen_sensors_leave_capacity_for_1000_vouches() {
        assert_capacity_remains_for_1000_vouches(12);
        assert_capacity_remains_for_1000_vouches(28);
    }
}
