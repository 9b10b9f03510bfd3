//! Divides the spool's space among sensors, whose numbers a relay cannot authenticate.
//!
//! Three quarters of the capacity are a pool for frames at the full rate, and a sensor may hold a
//! sixteenth of what is free of it. Beyond that it gets a rate, which spreads a further eighth over the
//! following days. A sensor samples only as fast as it gets receipts, so it then thins evenly. The sensor
//! that holds the most counts against neither part, so junk under one number displaces no other frame.

use std::collections::HashMap;

use pastnet_protocol::{CellId, SensorId};

pub const SENSOR_SHARE_DIVISOR: u64 = 16;
/// The thinned frames of all sensors would take the remaining space in this time. Their rate falls as
/// they take it, so it never ends.
const THINNING_HORIZON_MS: u128 = 72 * 3_600_000;
/// A sensor needs a second receipt for one sample if the first is lost, or frees a smaller block than the
/// next. If it has shown no new index, it gets that one after this fraction of the interval.
const SECOND_RECEIPT_DIVISOR: u128 = 4;
/// The sensors of a cell whose numbers differ by a multiple of this share an account, which bounds memory.
const MAX_CELL_ACCOUNTS: u32 = 1 << 14;

#[derive(Default)]
struct Account {
    byte_count: u64,
    /// The monotonic time of the last admitted frame.
    admitted_ms: u64,
    /// The greatest first index of the sensor's frames.
    last_index: u32,
    /// Whether the last admitted frame was due at the sensor's rate, and no greater index has followed.
    awaits_sample: bool,
}

#[derive(Default)]
pub struct Allowance {
    pub capacity_bytes: u64,
    /// The size of the logs, with the settled frames that they still hold.
    pub disk_bytes: u64,
    accounts: HashMap<(CellId, u32), Account>,
    largest_bytes: u64,
}

fn get_account_key(sensor: SensorId) -> (CellId, u32) {
    (sensor.cell(), sensor.number() % MAX_CELL_ACCOUNTS)
}

impl Allowance {
    /// Returns what is free of the first `eighth_count` eighths of the capacity.
    fn get_free_bytes(&self, eighth_count: u64) -> u64 {
        let used_bytes = self.disk_bytes.saturating_sub(self.largest_bytes);
        (self.capacity_bytes / 8 * eighth_count).saturating_sub(used_bytes)
    }

    /// Returns the free space for frames at the full rate.
    pub fn get_free_pool_bytes(&self) -> u64 {
        self.get_free_bytes(6)
    }

    /// Returns true if `sensor` may add a frame of `byte_count` bytes that starts at `index` now.
    pub fn admit_frame(
        &mut self,
        (sensor, index): (SensorId, u32),
        byte_count: u64,
        now_ms: u64,
    ) -> bool {
        if self.disk_bytes + byte_count > self.capacity_bytes {
            return false;
        }
        let (free_bytes, pool_bytes) = (self.get_free_bytes(7), self.get_free_pool_bytes());
        // With fewer sensors, one could take more at its rate than at the full rate.
        let sensor_count = (self.accounts.len() as u64).max(SENSOR_SHARE_DIVISOR);
        let Some(account) = self.accounts.get_mut(&get_account_key(sensor)) else {
            return byte_count <= free_bytes;
        };
        account.awaits_sample &= index <= account.last_index;
        account.last_index = account.last_index.max(index);
        if account.byte_count + byte_count <= pool_bytes / SENSOR_SHARE_DIVISOR {
            return true;
        }
        let cost = u128::from(byte_count * sensor_count) * THINNING_HORIZON_MS;
        let credit =
            u128::from(free_bytes) * u128::from(now_ms.saturating_sub(account.admitted_ms));
        let is_due = cost <= credit;
        let is_admitted =
            is_due || (account.awaits_sample && cost <= SECOND_RECEIPT_DIVISOR * credit);
        if is_admitted {
            account.awaits_sample = is_due;
        }
        is_admitted
    }

    pub fn add_frame(&mut self, sensor: SensorId, byte_count: u64, now_ms: u64) {
        let account = self.accounts.entry(get_account_key(sensor)).or_default();
        (account.byte_count, account.admitted_ms) = (account.byte_count + byte_count, now_ms);
        self.largest_bytes = self.largest_bytes.max(account.byte_count);
        self.disk_bytes += byte_count;
    }

    pub fn remove_frame(&mut self, sensor: SensorId, byte_count: u64) {
        let key = get_account_key(sensor);
        if let Some(account) = self.accounts.get_mut(&key) {
            account.byte_count = account.byte_count.saturating_sub(byte_count);
            if account.byte_count == 0 {
                self.accounts.remove(&key);
            }
        }
    }

    /// Updates the largest account, and closes those of the cells that have no frame. Such an account
    /// counts records that became unreadable.
    pub fn review_accounts(&mut self, has_frames: impl Fn(CellId) -> bool) {
        self.accounts.retain(|(cell, _), _| has_frames(*cell));
        self.accounts.shrink_to(4 * self.accounts.len());
        let byte_counts = self.accounts.values().map(|account| account.byte_count);
        self.largest_bytes = byte_counts.max().unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: u64 = 50;
    const HOUR_MS: u64 = 3_600_000;
    const SENSOR_COUNT: u32 = 40;

    /// Lets each sensor offer a frame every 10 s, and a further number `junk_count` frames. Returns the
    /// times of the frames that each sensor got in.
    fn run_outage(duration_ms: u64, junk_count: usize) -> Vec<Vec<u64>> {
        let mut allowance = Allowance {
            capacity_bytes: 8 << 20,
            ..Allowance::default()
        };
        let mut times_ms = vec![Vec::new(); SENSOR_COUNT as usize + 1];
        for now_ms in (0..duration_ms).step_by(10_000) {
            for number in std::iter::repeat_n(SENSOR_COUNT, junk_count).chain(0..SENSOR_COUNT) {
                let sensor = SensorId::new(CellId(0), number);
                if allowance.admit_frame((sensor, (now_ms / 10_000) as u32), FRAME_BYTES, now_ms) {
                    allowance.add_frame(sensor, FRAME_BYTES, now_ms);
                    times_ms[number as usize].push(now_ms);
                }
            }
            assert!(allowance.disk_bytes <= allowance.capacity_bytes);
        }
        times_ms.pop();
        times_ms
    }

    fn count_full_rate_frames(times_ms: &[u64]) -> usize {
        (times_ms
            .windows(2)
            .position(|pair| pair[1] - pair[0] > 10_000))
        .unwrap()
    }

    #[test]
    fn junk_under_one_number_takes_only_the_space_of_one_more_sensor() {
        let [quiet, flooded] = [0, 100].map(|junk_count| run_outage(8 * HOUR_MS, junk_count));
        for (quiet, flooded) in quiet.iter().zip(&flooded) {
            let [quiet, flooded] =
                [quiet, flooded].map(|times_ms| count_full_rate_frames(times_ms));
            assert!(
                quiet > 2000 && flooded >= quiet * 40 / 41,
                "{flooded} of {quiet}"
            );
        }
    }

    #[test]
    fn sensor_that_takes_no_sample_for_a_receipt_gets_one_more_after_a_quarter_of_the_interval() {
        let sensor = SensorId::new(CellId(0), 0);
        let mut allowance = Allowance {
            capacity_bytes: 1 << 20,
            ..Allowance::default()
        };
        allowance.add_frame(sensor, 1 << 17, 0);
        let times_s = Vec::from_iter((0..1000).step_by(10).filter(|now_s| {
            let is_admitted = allowance.admit_frame((sensor, 0), FRAME_BYTES, now_s * 1000);
            if is_admitted {
                allowance.add_frame(sensor, FRAME_BYTES, now_s * 1000);
            }
            is_admitted
        }));
        assert_eq!(times_s, [230, 290, 520, 580, 810, 870]);
    }

    #[test]
    fn full_spool_admits_every_sensor_at_a_slowly_falling_rate() {
        for times_ms in run_outage(144 * HOUR_MS, 0) {
            let gaps_ms = Vec::from_iter(times_ms.windows(2).map(|pair| pair[1] - pair[0]));
            assert!(gaps_ms.windows(2).all(|pair| pair[0] <= pair[1] + 10_000));
            assert!(
                gaps_ms.last() <= Some(&(20 * 60_000)),
                "{:?}",
                gaps_ms.last()
            );
            assert!(times_ms.last() > Some(&(143 * HOUR_MS)));
        }
    }
}
