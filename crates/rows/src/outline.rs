//! What a plot needs of one variable's rows in a day.

use pastnet_evidence::{Reading, Verdict};
use pastnet_protocol::Decimal;
use serde::{Deserialize, Serialize};

/// A verified reading, without its receive time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredReading {
    index: u32,
    /// Since [`Outline::first_ms`].
    offset_ms: u64,
    payload: Vec<u8>,
}

/// The extent of consecutive rows that are all verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub first_ms: u64,
    pub duration_ms: u64,
    /// The longest time between two rows with values.
    pub max_interval_ms: u64,
    /// The first with the least corrected value, and the last with the greatest.
    extremes: [StoredReading; 2],
}

#[derive(Default)]
pub struct OutlineBuilder<'a> {
    has_unverified_row: bool,
    first_ms: u64,
    last_ms: u64,
    max_interval_ms: u64,
    extremes: Option<[(f64, &'a Reading); 2]>,
}

impl<'a> OutlineBuilder<'a> {
    /// Rows must ascend in time.
    #[inline]
    pub fn add_row(&mut self, reading: &'a Reading, corrected_value: Option<Decimal>) {
        self.has_unverified_row |= reading.verdict != Verdict::Verified;
        let (Some(value), time_ms) = (corrected_value.map(Decimal::to_f64), reading.timestamp_ms)
        else {
            return;
        };
        match &mut self.extremes {
            None => (self.extremes, self.first_ms) = (Some([(value, reading); 2]), time_ms),
            Some([minimum, maximum]) => {
                if value < minimum.0 {
                    *minimum = (value, reading);
                }
                if value >= maximum.0 {
                    *maximum = (value, reading);
                }
                self.max_interval_ms = self.max_interval_ms.max(time_ms - self.last_ms);
            }
        }
        self.last_ms = time_ms;
    }

    /// Returns `None` if no row has a value, or one is not verified.
    pub fn finish(self) -> Option<Outline> {
        let store_reading = |(_, reading): (f64, &Reading)| StoredReading {
            index: reading.index,
            offset_ms: reading.timestamp_ms - self.first_ms,
            payload: reading.payload.to_vec(),
        };
        Some(Outline {
            first_ms: self.first_ms,
            duration_ms: self.last_ms - self.first_ms,
            max_interval_ms: self.max_interval_ms,
            extremes: self
                .extremes
                .filter(|_| !self.has_unverified_row)?
                .map(store_reading),
        })
    }
}

impl Outline {
    /// Returns the readings with the least and the greatest value. Their receive time is 0.
    pub fn get_extreme_readings(&self) -> [Reading; 2] {
        self.extremes.each_ref().map(|stored| Reading {
            index: stored.index,
            timestamp_ms: self.first_ms + stored.offset_ms,
            payload: stored.payload.as_slice().into(),
            verdict: Verdict::Verified,
            received_at_s: Some(0),
            is_omitted: false,
            is_anchored: true,
            facts: None,
        })
    }
}
