//! What later answers with the same records may say about a reading.

use std::collections::BTreeMap;

use super::sensor_log::ReadingKey;
use crate::history::{Query, Row, Verdict};

/// The indices of the declarations in force for a sensor and its cell, and the time of the cell's own.
pub(super) type RecordSet = Vec<usize>;

/// The final verdicts that complete answers have given for one sensor's readings.
#[derive(Default)]
pub(super) struct VerdictHistory {
    /// The first such answer's verdict and end, for the latest records.
    verdicts: BTreeMap<ReadingKey, (Verdict, u64)>,
    records: RecordSet,
}

impl VerdictHistory {
    /// Adds `row` of the complete `query`, which saw exactly `records`. Returns the problem if an
    /// earlier answer rules its verdict out.
    pub fn add_row(
        &mut self,
        query: &Query,
        records: &RecordSet,
        key: ReadingKey,
        row: &Row,
    ) -> Option<String> {
        if self.records != *records {
            self.verdicts.clear();
            self.records.clone_from(records);
        }
        let earlier = self.verdicts.get(&key).copied();
        // Without a declaration, the list of verified readings covers them in less memory. `tainted`
        // follows from the records alone, and timely evidence can overturn the other reasons.
        let is_kept = match row.verdict {
            Verdict::Verified => !records.is_empty(),
            Verdict::Unverifiable => row.reason == "conflict",
            Verdict::Tainted | Verdict::Pending => false,
        };
        if is_kept && earlier.is_none_or(|(verdict, _)| row.verdict < verdict) {
            self.verdicts.insert(key, (row.verdict, query.at_ms));
        }
        let (verdict, at_ms) = earlier.filter(|(verdict, _)| *verdict != row.verdict)?;
        let is_wrong = match verdict {
            Verdict::Verified => {
                at_ms < query.started_ms || is_kept || row.verdict == Verdict::Tainted
            }
            _ => row.verdict == Verdict::Verified,
        };
        is_wrong.then(|| {
            format!(
                "was {verdict:?} at {at_ms}, but is {:?} ({}) under the same records",
                row.verdict, row.reason
            )
        })
    }
}
