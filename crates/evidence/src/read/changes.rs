//! What a station's change log tells a follower: where its listings may differ from those at a cursor.

use serde::{Deserialize, Serialize};

use super::{SensorRange, wire};

/// The most changes in one report.
pub const MAX_REPORTED_CHANGES: usize = 65_536;

/// How the listing of a range has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeKind {
    /// A reading has appeared, got its certificate, or changed while it has none. That is no news
    /// between two final readings with consecutive indices.
    Added,
    /// A certified reading has another receive time or proof, or a refuted one has become part of a fork.
    Revised,
    /// A certified reading refutes an uncertified one. Default output shows that only for a declared sensor.
    Refuted,
    /// The listed time of an unsealed reading has fallen to this Unix second, or to any if it is 0. That is no
    /// news for a follower that has that time already, or has the reading from its seal.
    Lowered(u32),
}

impl ChangeKind {
    /// Returns the kind without a time, under which more changes merge.
    pub fn generalize(self) -> Self {
        match self {
            Self::Lowered(_) => Self::Lowered(0),
            kind => kind,
        }
    }
}

/// A range that includes a change. It can include unchanged readings too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Change {
    pub kind: ChangeKind,
    pub range: SensorRange,
}

/// A position in one slot's change log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCursor {
    /// Differs for each start of the slot, because a crash or an old disk reuses sequences.
    pub incarnation: u32,
    pub sequence: u64,
}

/// The changes since the previous report of a session, or since the cursor of its first poll.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeReport {
    /// The position after `changes`.
    pub cursor: ChangeCursor,
    /// Whether the poll had no cursor of this log. Anything may then have been [`ChangeKind::Added`], and
    /// `changes` has all other changes of the log.
    pub is_reset: bool,
    /// Without those of [`ChangeKind::Added`] in the listed part of a session's range that has no end.
    /// A difference of that listing stands for them.
    #[serde(with = "differences")]
    pub changes: Vec<Change>,
}

impl SensorRange {
    /// Returns the range with the readings that ordinarily share a leaf of testimony with one of this range's.
    pub fn widen_to_testimony(self, sample_period_ms: u64) -> Self {
        const MARGIN_MS: u64 = 10_000;
        const MARGIN_PERIODS: u64 = 16;
        let margin_ms = (sample_period_ms.saturating_mul(MARGIN_PERIODS)).saturating_add(MARGIN_MS);
        Self {
            from_ms: self.from_ms.saturating_sub(margin_ms),
            to_ms: self.to_ms.saturating_add(margin_ms),
            ..self
        }
    }
}

/// Sorts `changes`, and merges those of one kind and sensor that overlap. While over `max_count` remain,
/// it also merges those with the smallest gaps.
pub fn merge_changes(changes: &mut Vec<Change>, max_count: usize) {
    let get_gap_ms = |earlier: &Change, later: &Change| {
        ((earlier.kind, earlier.range.sensor) == (later.kind, later.range.sensor))
            .then(|| later.range.from_ms.saturating_sub(earlier.range.to_ms))
    };
    let merge_neighbors = |changes: &mut Vec<Change>, max_gap_ms: u64| {
        changes.dedup_by(|later, earlier| {
            let is_merged = get_gap_ms(earlier, later).is_some_and(|gap_ms| gap_ms <= max_gap_ms);
            if is_merged {
                earlier.range.to_ms = earlier.range.to_ms.max(later.range.to_ms);
            }
            is_merged
        })
    };
    changes.sort();
    merge_neighbors(changes, 0);
    if changes.len() > max_count {
        (changes.iter_mut()).for_each(|change| change.kind = change.kind.generalize());
        changes.sort();
        merge_neighbors(changes, 0);
    }
    if let Some(excess_index) = changes.len().checked_sub(max_count.saturating_add(1)) {
        let pairs = changes.windows(2);
        let mut gaps_ms = Vec::from_iter(pairs.filter_map(|pair| get_gap_ms(&pair[0], &pair[1])));
        gaps_ms.sort_unstable();
        merge_neighbors(changes, *gaps_ms.get(excess_index).unwrap_or(&u64::MAX));
    }
}

/// Changes as compressed differences from their predecessors.
mod differences {
    use pastnet_protocol::SensorId;
    use serde::{Deserializer, Serializer};

    use super::*;

    /// The kinds, and the differences of the sensors, of the starts and of the lengths.
    type Columns = (Vec<ChangeKind>, Vec<u32>, Vec<i64>, Vec<u64>);

    pub fn serialize<S: Serializer>(changes: &[Change], output: S) -> Result<S::Ok, S::Error> {
        let mut previous = SensorRange::new(SensorId(0), 0, 0);
        let columns = Columns::from_iter(changes.iter().map(|&Change { kind, range }| {
            let previous = std::mem::replace(&mut previous, range);
            (
                kind,
                range.sensor.0.wrapping_sub(previous.sensor.0),
                range.from_ms.wrapping_sub(previous.from_ms).cast_signed(),
                range.to_ms.wrapping_sub(range.from_ms),
            )
        }));
        wire::compressed::serialize(&columns, output)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Vec<Change>, D::Error> {
        let (kinds, sensors, starts, lengths): Columns = wire::compressed::deserialize(input)?;
        let mut range = SensorRange::new(SensorId(0), 0, 0);
        let rows = kinds.into_iter().zip(sensors).zip(starts).zip(lengths);
        Ok(Vec::from_iter(rows.map(
            |(((kind, sensor), start), length)| {
                range.sensor.0 = range.sensor.0.wrapping_add(sensor);
                range.from_ms = range.from_ms.wrapping_add_signed(start);
                range.to_ms = range.from_ms.wrapping_add(length);
                Change { kind, range }
            },
        )))
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::SensorId;

    use super::*;
    use crate::encoding::{decode_value, encode_value};

    fn create_change(sensor: u32, from_ms: u64, to_ms: u64) -> Change {
        Change {
            kind: ChangeKind::Revised,
            range: SensorRange::new(SensorId(sensor), from_ms, to_ms),
        }
    }

    #[test]
    fn smallest_gaps_merge_first_and_other_sensors_never() {
        let bounds = [
            (1, 900, 901),
            (1, 0, 10),
            (1, 5, 20),
            (1, 30, 31),
            (2, 0, 1),
        ];
        let mut changes = Vec::from(bounds.map(|(sensor, a, b)| create_change(sensor, a, b)));
        merge_changes(&mut changes, 3);
        let expected = [(1, 0, 31), (1, 900, 901), (2, 0, 1)];
        assert_eq!(
            changes,
            expected.map(|(sensor, a, b)| create_change(sensor, a, b))
        );
        merge_changes(&mut changes, 0);
        assert_eq!(changes, [create_change(1, 0, 901), create_change(2, 0, 1)]);
    }

    #[test]
    fn largest_report_decodes() {
        let create_scattered = |index: u64| {
            let from_ms = index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1;
            create_change(from_ms as u32, from_ms, u64::MAX)
        };
        let report = ChangeReport {
            changes: Vec::from_iter((0..MAX_REPORTED_CHANGES as u64).map(create_scattered)),
            ..ChangeReport::default()
        };
        assert_eq!(decode_value(&encode_value(&report)), Some(report));
    }
}
