//! The declaration log.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use pastnet_client::get_station_name;
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Record, RecordBody, Registry, Subject};
use serde::Serialize;
use utoipa::ToSchema;

use crate::attestation::create_attested_response;
use crate::error::ApiResult;
use crate::parameters::Parameters;
use crate::state::Gateway;

#[derive(Serialize, ToSchema)]
pub struct Declaration {
    id: String,
    sensors: Vec<String>,
    stations: Vec<String>,
    #[schema(format = DateTime)]
    compromised_at: String,
    reason: String,
    #[schema(format = DateTime)]
    declared_at: String,
    declared_by: Option<String>,
    withdrawal: Option<Withdrawal>,
}

#[derive(Serialize, ToSchema)]
struct Withdrawal {
    reason: String,
    #[schema(format = DateTime)]
    withdrawn_at: String,
    withdrawn_by: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct DeclarationList {
    has_quorum: bool,
    items: Vec<Declaration>,
    /// Those that never count, because their operator's key was revoked.
    voided: Vec<Declaration>,
}

/// Declarations of compromise and their withdrawals, oldest first
#[utoipa::path(get, path = "/api/v1/declarations", responses((status = OK, description = "The complete log of the served cells.", body = DeclarationList)))]
pub async fn list_declarations(
    State(gateway): State<Arc<Gateway>>,
    parameters: Parameters,
) -> ApiResult {
    parameters.reject_unknown()?;
    let (catalog, attestation) = gateway.refresh_catalog().await?;
    // The gateway does not learn of another cell's declarations and withdrawals.
    let is_served = |record: &&Record| {
        let cells = catalog.registry.list_affected_cells(record);
        cells.is_empty() || cells.iter().any(|cell| gateway.replica.is_served(*cell))
    };
    let records = Vec::from_iter(
        (catalog.registry.list_records())
            .filter(|record| matches!(record.get_body(), RecordBody::Declaration(_)))
            .filter(is_served),
    );
    let items = describe_declarations(&catalog.registry, records.iter().copied());
    let voided = (records.into_iter())
        .filter(|record| !catalog.registry.is_record_effective(record))
        .filter_map(|record| describe_declaration(&catalog.registry, record))
        .collect();
    let has_quorum = attestation.has_quorum();
    Ok(create_attested_response(
        &attestation,
        Json(DeclarationList {
            has_quorum,
            items,
            voided,
        }),
    ))
}

/// Describes the declarations among `records`, oldest first. Those of revoked operators are omitted.
pub fn describe_declarations<'a>(
    registry: &Registry,
    records: impl Iterator<Item = &'a Record>,
) -> Vec<Declaration> {
    let mut records: Vec<&Record> = records
        .filter(|record| registry.is_record_effective(record))
        .collect();
    records.sort_by_key(|record| (record.get_issued_at_ms(), record.id()));
    records
        .into_iter()
        .filter_map(|record| describe_declaration(registry, record))
        .collect()
}

/// Returns the withdrawal that has ended `declaration`. That of a cell's declaration also ends the
/// cell's others of that sensor; see [`Registry::get_cleared_time_ms`].
fn find_withdrawal<'a>(registry: &'a Registry, declaration: &Record) -> Option<&'a Record> {
    let list_withdrawals = |record: &Record| {
        let withdrawals = registry.list_withdrawals(&record.id()).iter();
        withdrawals.filter(|withdrawal| registry.is_record_effective(withdrawal))
    };
    let get_order = |record: &&Record| (record.get_issued_at_ms(), record.id());
    list_withdrawals(declaration)
        .min_by_key(get_order)
        .or_else(|| {
            let claim = declaration.get_compromise_proof()?.claim;
            let is_ended = claim.since_ms < registry.get_cleared_time_ms(claim.sensor);
            (registry.list_sensor_declarations(claim.sensor).iter())
                .filter(|other| is_ended && other.get_compromise_proof().is_some())
                .flat_map(list_withdrawals)
                .min_by_key(|record| {
                    (
                        record.get_issued_at_ms() <= claim.since_ms,
                        get_order(record),
                    )
                })
        })
}

fn describe_declaration(registry: &Registry, record: &Record) -> Option<Declaration> {
    let RecordBody::Declaration(declaration) = record.get_body() else {
        return None;
    };
    let (sensors, stations) = match &declaration.subject {
        Subject::Sensors(sensors) => (
            sensors
                .iter()
                .filter_map(|sensor| Some(registry.get_sensor(*sensor)?.name.clone()))
                .collect(),
            vec![],
        ),
        Subject::Station { station, .. } => (vec![], vec![get_station_name(registry, *station)]),
    };
    let get_signer_name = |record: &Record| {
        registry
            .get_signer_name(record.get_signer())
            .map(String::from)
    };
    let withdrawal = find_withdrawal(registry, record).and_then(|record| {
        let RecordBody::Withdrawal(withdrawal) = record.get_body() else {
            return None;
        };
        Some(Withdrawal {
            reason: withdrawal.reason.clone(),
            withdrawn_at: format_timestamp(record.get_issued_at_ms()),
            withdrawn_by: get_signer_name(record),
        })
    });
    Some(Declaration {
        id: hex::encode(record.id()),
        sensors,
        stations,
        compromised_at: format_timestamp(declaration.at_ms),
        reason: declaration.reason.clone(),
        declared_at: format_timestamp(record.get_issued_at_ms()),
        declared_by: get_signer_name(record),
        withdrawal,
    })
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::test_support::{START_MS, TestCell};

    use super::*;

    #[test]
    fn one_withdrawal_is_shown_for_each_declaration_of_a_cell_that_it_ends() {
        const AT_MS: u64 = START_MS + 60_000;
        let mut cell = TestCell::new(0);
        let first = cell.add_fork_declaration(0..3, 0, AT_MS);
        let second = cell.add_fork_declaration(0..3, 0, AT_MS + 5_000);
        let by_operator = cell.declare_sensor(AT_MS);
        cell.withdraw_declaration(&first);
        let renewed = cell.add_fork_declaration(0..3, AT_MS, AT_MS + 90_000);
        let is_withdrawn = |record| {
            let declaration = describe_declaration(&cell.registry, record).unwrap();
            declaration.withdrawal.is_some()
        };
        let records = [&first, &second, &by_operator, &renewed];
        assert_eq!(records.map(is_withdrawn), [true, true, false, false]);
    }
}
