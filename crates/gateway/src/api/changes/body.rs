//! The JSON body of a response of the feed.

use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::ToSchema;

use crate::api::declarations::Declaration;
use crate::api::documentation::Row;

#[derive(Default, Serialize, ToSchema)]
pub struct Changes {
    pub cursor: String,
    /// Whether to ask again at once.
    pub has_more: bool,
    /// The earliest time in `cells`.
    #[schema(format = DateTime)]
    pub as_of: Option<String>,
    /// By cell that has a quorum, the time as of which the copy is complete once `has_more` is false.
    pub cells: BTreeMap<String, String>,
    /// The cells whose changes follow once they have a quorum again.
    pub cells_without_quorum: Vec<String>,
    /// All declarations that concern the selection, in the first response and whenever they change.
    pub declarations: Vec<Declaration>,
    /// Whether `declarations` replaces the earlier list, even if it is empty.
    pub has_new_declarations: bool,
    /// The rows that `all_rows` would add.
    pub omitted_row_count: u64,
    /// Delete the rows in these ranges before you apply `rows`. Those that still exist are sent again,
    /// unlike the derived rows of a withdrawn rating.
    pub removed: Vec<RemovedRange>,
    /// Give the rows in these ranges their new verdict, after `removed` and before `rows`. It is empty
    /// without `changed_ranges=true`.
    pub updated: Vec<UpdatedRange>,
    /// Rows may repeat. Apply them in order, as upserts on (sensor, index, timestamp, variable, value
    /// or else claimed_value). Of several rows with one key, the best proven is the last.
    #[schema(value_type = Vec<Row>)]
    pub rows: [(); 0],
}

#[derive(Serialize, ToSchema)]
pub struct RemovedRange {
    pub sensor: String,
    /// The first timestamp.
    #[schema(format = DateTime)]
    pub from: String,
    /// The timestamp after the last, or `null` for no end.
    #[schema(format = DateTime)]
    pub to: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct UpdatedRange {
    pub sensor: String,
    /// The first timestamp. The range has no end.
    #[schema(format = DateTime)]
    pub from: String,
    pub verdict: &'static str,
    pub reason: Option<&'static str>,
}
