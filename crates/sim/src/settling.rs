//! What a station must have done before the final queries.

use pastnet_notary::Status;
use pastnet_protocol::StationId;

use crate::history::Rule;
use crate::workload::RunContext;

/// Describes each way in which `station` has not settled. A station that is still faulty has none.
pub fn list_unsettled_conditions(
    context: &RunContext,
    station: StationId,
    status: &Status,
    now_ms: u64,
) -> Vec<(Rule, String)> {
    if context.timeline.is_impaired(station, now_ms) {
        return Vec::new();
    }
    let name = context.topology.get_station_name(station);
    let mut conditions = Vec::new();
    for slot in &status.slots {
        let certified_count = slot
            .unsealed_readings
            .saturating_sub(slot.uncertified_readings);
        if !slot.is_caught_up {
            conditions.push((
                Rule::Liveness,
                format!("{name} has not caught up in cell {}", slot.cell),
            ));
        } else if slot.horizon_ms > 0 {
            conditions.push((
                Rule::Liveness,
                format!("{name} lacks its old seals in cell {}", slot.cell),
            ));
        } else if context.scenario.expect.is_sealed && certified_count > 0 {
            conditions.push((
                Rule::Boundedness,
                format!("{name} still holds {certified_count} certified readings outside seals"),
            ));
        }
    }
    conditions
}
