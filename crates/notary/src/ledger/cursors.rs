//! The key chain states from which a notary checks one sensor's next and late windows.
//!
//! A seek from the seed takes about 500 dependent hashes, and a step from a neighbour takes one.

use pastnet_protocol::{ReadingRef, SensorId, SlotSecret, WitnessCursor};
use smallvec::SmallVec;

const MAX_CURSORS: usize = 8;
/// Key periods after which a hole is assumed to be permanent.
const MAX_HOLE_AGE_PERIODS: u32 = 360;

/// One cursor before each recent hole in the validated indices, and one after the last of them.
#[derive(Clone, Default)]
pub struct Cursors {
    /// The first of consecutive indices whose windows were valid, and the cursor at the last. Ascending.
    spans: SmallVec<[(u32, WitnessCursor); 1]>,
}

impl Cursors {
    /// Returns the nearest cursor from which `reading` is reachable, which may be the seed's.
    pub fn find_nearest(
        &self,
        reading: &ReadingRef<'_>,
        secret: &SlotSecret,
        sensor: SensorId,
    ) -> WitnessCursor {
        (self.spans.iter().rfind(|span| span.1.can_reach(reading)))
            .map_or_else(|| secret.derive_cursor(sensor), |span| span.1.clone())
    }

    /// Records that the windows from `first_index` to the index of `cursor` are valid.
    pub fn insert(&mut self, mut first_index: u32, cursor: WitnessCursor) {
        let (last_index, mut is_covered) = (cursor.index(), false);
        let min_period = cursor.time_period().saturating_sub(MAX_HOLE_AGE_PERIODS);
        self.spans.retain(|(start, other)| {
            if first_index > other.index().saturating_add(1)
                || *start > last_index.saturating_add(1)
            {
                return other.time_period() >= min_period;
            }
            first_index = first_index.min(*start);
            *start = first_index;
            is_covered |= other.index() > last_index;
            other.index() > last_index
        });
        if !is_covered {
            if self.spans.len() == MAX_CURSORS {
                self.spans.remove(0);
            }
            let offset = (self.spans).partition_point(|span| span.1.index() < last_index);
            self.spans.insert(offset, (first_index, cursor));
        }
        if self.spans.len() == 1 && self.spans.spilled() {
            self.spans.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::CellId;

    use super::*;

    const SENSOR: SensorId = SensorId::new(CellId(0), 0);
    const SECRET: [u8; 32] = [7; 32];

    fn create_reading(index: u32) -> ReadingRef<'static> {
        ReadingRef {
            index,
            timestamp_ms: u64::from(index) * 10_000,
            payload: &[],
        }
    }

    fn insert_span(cursors: &mut Cursors, first_index: u32, last_index: u32) {
        let mut cursor = SlotSecret(SECRET).derive_cursor(SENSOR);
        cursor.compute_tag(0, SENSOR, &create_reading(last_index));
        cursors.insert(first_index, cursor);
    }

    fn find_start(cursors: &Cursors, index: u32) -> u32 {
        let cursor = cursors.find_nearest(&create_reading(index), &SlotSecret(SECRET), SENSOR);
        cursor.index()
    }

    #[test]
    fn hole_keeps_a_cursor_until_it_is_filled() {
        let mut cursors = Cursors::default();
        for (first_index, last_index) in [(0, 9), (20, 29), (40, 49)] {
            insert_span(&mut cursors, first_index, last_index);
        }
        assert_eq!(
            [10, 30, 50].map(|index| find_start(&cursors, index)),
            [9, 29, 49]
        );
        insert_span(&mut cursors, 10, 14);
        assert_eq!(find_start(&cursors, 15), 14);
        insert_span(&mut cursors, 30, 39);
        insert_span(&mut cursors, 15, 19);
        assert_eq!((cursors.spans.len(), find_start(&cursors, 50)), (1, 49));
    }

    #[test]
    fn cursors_are_bounded_in_number_and_age() {
        let mut cursors = Cursors::default();
        for first_index in (0..200).step_by(10) {
            insert_span(&mut cursors, first_index, first_index + 4);
        }
        assert_eq!(cursors.spans.len(), MAX_CURSORS);
        insert_span(&mut cursors, 1000, 1004);
        assert_eq!((cursors.spans.len(), find_start(&cursors, 195)), (1, 0));
    }
}
