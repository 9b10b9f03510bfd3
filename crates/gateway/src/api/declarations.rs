//! The declaration log.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use pastnet_client::get_station_name;
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Record, RecordBody, Registry, Subject};
use serde_json::{Value, json};

use crate::error::{ApiResult, get_quorum_status};
use crate::parameters::Parameters;
use crate::state::{DECLARATION_MAX_AGE, Gateway};

pub async fn list_declarations(
    State(gateway): State<Arc<Gateway>>,
    parameters: Parameters,
) -> ApiResult {
    parameters.reject_unknown()?;
    let (catalog, has_quorum) = gateway.refresh_catalog(DECLARATION_MAX_AGE).await;
    let items = describe_declarations(&catalog.registry, catalog.registry.list_records());
    Ok((
        get_quorum_status(has_quorum),
        Json(json!({ "has_quorum": has_quorum, "items": items })),
    )
        .into_response())
}

/// Describes the declarations among `records`, oldest first. Those of revoked operators are omitted.
pub fn describe_declarations<'a>(
    registry: &Registry,
    records: impl Iterator<Item = &'a Record>,
) -> Vec<Value> {
    let mut records: Vec<&Record> = records
        .filter(|record| registry.is_record_effective(record))
        .collect();
    records.sort_by_key(|record| (record.get_issued_at_ms(), record.id()));
    records
        .into_iter()
        .filter_map(|record| describe_declaration(registry, record))
        .collect()
}

fn describe_declaration(registry: &Registry, record: &Record) -> Option<Value> {
    let RecordBody::Declaration(declaration) = record.get_body() else {
        return None;
    };
    let (sensors, stations) = match &declaration.subject {
        Subject::Sensors(sensors) => (
            sensors
                .iter()
                .filter_map(|sensor| Some(&registry.get_sensor(*sensor)?.name))
                .collect(),
            vec![],
        ),
        Subject::Station { station, .. } => (vec![], vec![get_station_name(registry, *station)]),
    };
    let withdrawals = registry
        .list_withdrawals(&record.id())
        .iter()
        .filter(|record| registry.is_record_effective(record));
    let withdrawal = withdrawals
        .min_by_key(|record| (record.get_issued_at_ms(), record.id()))
        .and_then(|record| {
            let RecordBody::Withdrawal(withdrawal) = record.get_body() else {
                return None;
            };
            Some(json!({
                "reason": withdrawal.reason,
                "withdrawn_at": format_timestamp(record.get_issued_at_ms()),
                "withdrawn_by": registry.get_signer_name(record.get_signer()),
            }))
        });
    Some(json!({
        "id": hex::encode(record.id()),
        "sensors": sensors,
        "stations": stations,
        "compromised_at": format_timestamp(declaration.at_ms),
        "reason": declaration.reason,
        "declared_at": format_timestamp(record.get_issued_at_ms()),
        "declared_by": registry.get_signer_name(record.get_signer()),
        "withdrawal": withdrawal,
    }))
}
