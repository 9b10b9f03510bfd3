//! Compares the part of a selection that a response covers, and splits selections.

use std::cmp::Ordering;

use pastnet_evidence::read::{Cursor, Selection, SummaryBody};

/// How a summary relates to a page whose selection is a prefix of the summary's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Extent {
    /// It ends at this cursor, before the page does. The cursor is rounded down to whole sensors
    /// unless it lies in the first, since stations rarely end at the same timestamp.
    Short(Cursor),
    Exact,
    /// Its last listing reaches past the page, and a leaf hash does not tell on which side it lies.
    Long,
}

impl Extent {
    pub(super) fn compute(summary: &SummaryBody, page: &Selection) -> Self {
        let covered = summary.selection.list_covered_ranges(summary.complete);
        let mut complete_count = 0;
        for (range, expected) in covered.zip(&page.sensors) {
            match range.to_ms.cmp(&expected.to_ms) {
                Ordering::Equal => complete_count += 1,
                Ordering::Greater => return Self::Long,
                Ordering::Less if complete_count == 0 => {
                    return Self::Short(Cursor {
                        sensor_index: 0,
                        until_ms: range.to_ms,
                    });
                }
                Ordering::Less => break,
            }
        }
        if complete_count == page.sensors.len() {
            return Self::Exact;
        }
        Self::Short(Cursor {
            sensor_index: complete_count as u32,
            until_ms: 0,
        })
    }

    /// Returns the end of the covered part of `page`.
    pub(super) fn get_cursor(self, page: &Selection) -> Cursor {
        match self {
            Self::Short(cursor) => cursor,
            Self::Exact | Self::Long => page.get_end_cursor(),
        }
    }
}

/// Returns the part of `selection` that a response with the cursor `complete` does not cover.
pub(crate) fn get_remainder(selection: &Selection, complete: Cursor) -> Selection {
    let index = (complete.sensor_index as usize).min(selection.sensors.len());
    let mut sensors = selection.sensors[index..].to_vec();
    if let Some(first) = sensors
        .first_mut()
        .filter(|first| first.from_ms < complete.until_ms)
    {
        first.from_ms = complete.until_ms;
        if first.from_ms >= first.to_ms {
            sensors.remove(0);
        }
    }
    Selection {
        cell: selection.cell,
        sensors,
    }
}
