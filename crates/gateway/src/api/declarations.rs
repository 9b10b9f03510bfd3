//! The declaration log.

use axum::Json;

use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Record, RecordBody, Registry, Subject};
use serde::Serialize;
use utoipa::ToSchema;

use crate::catalog::Catalog;
use crate::error::ApiResult;
use crate::parameters::Parameters;
use crate::quorum_status::create_attested_response;
use crate::view::View;

const WITHHELD_REASON: &str = "(not shown to this token)";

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
pub async fn list_declarations(view: View, parameters: Parameters) -> ApiResult {
    parameters.reject_unknown()?;
    let (catalog, quorum_status) = view.refresh_catalog().await?;
    // The gateway does not learn of another cell's declarations and withdrawals.
    let is_served = |record: &&Record| {
        let cells = catalog.registry.list_affected_cells(record);
        let is_shown = |cell: &_| view.is_served(*cell) && catalog.cells.contains(cell);
        cells.is_empty() && !catalog.is_limited() || cells.iter().any(is_shown)
    };
    let records = Vec::from_iter(
        (catalog.registry.list_records())
            .filter(|record| matches!(record.get_body(), RecordBody::Declaration(_)))
            .filter(is_served),
    );
    let items = describe_declarations(&catalog, records.iter().copied());
    let voided = (records.into_iter())
        .filter(|record| !catalog.registry.is_record_effective(record))
        .filter_map(|record| describe_declaration(&catalog, record))
        .collect();
    let has_quorum = quorum_status.has_quorum();
    Ok(create_attested_response(
        &quorum_status,
        Json(DeclarationList {
            has_quorum,
            items,
            voided,
        }),
    ))
}

/// Describes the declarations among `records`, oldest first. Those of revoked operators are omitted.
pub fn describe_declarations<'a>(
    catalog: &Catalog,
    records: impl Iterator<Item = &'a Record>,
) -> Vec<Declaration> {
    let mut records: Vec<&Record> = records
        .filter(|record| catalog.registry.is_record_effective(record))
        .collect();
    records.sort_by_key(|record| (record.get_issued_at_ms(), record.id()));
    records
        .into_iter()
        .filter_map(|record| describe_declaration(catalog, record))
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

/// Returns `None` if `record` names no sensor that has rows in the catalog's scope from the compromise on.
fn describe_declaration(catalog: &Catalog, record: &Record) -> Option<Declaration> {
    let (registry, RecordBody::Declaration(declaration)) = (&catalog.registry, record.get_body())
    else {
        return None;
    };
    let (sensors, stations, is_wholly_own) = match &declaration.subject {
        Subject::Sensors(sensors) => {
            let own = sensors.iter().filter(|id| {
                catalog.has_sensor(**id) && catalog.has_rows_from(**id, declaration.at_ms)
            });
            let names = Vec::from_iter(own.map(|id| catalog.get_sensor(*id).name.clone()));
            if names.is_empty() && catalog.is_limited() {
                return None;
            }
            let is_own = |id: &_| {
                !catalog
                    .list_hidden_ranges(*id)
                    .overlaps(&(declaration.at_ms..u64::MAX))
            };
            (names, vec![], sensors.iter().all(is_own))
        }
        Subject::Station { station, .. } => (
            vec![],
            vec![catalog.get_station_label(registry, *station)],
            !catalog.is_limited(),
        ),
    };
    // An operator's text can name the other sites or the station.
    let is_shared = |reason: &str| {
        let shared = registry.select_shared_reasons([reason].into(), |id| catalog.has_sensor(id));
        !shared.is_empty()
    };
    let get_reason =
        |reason: &String| match is_wholly_own && !(catalog.is_limited() && is_shared(reason)) {
            true => reason.clone(),
            false => WITHHELD_REASON.to_owned(),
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
            reason: get_reason(&withdrawal.reason),
            withdrawn_at: format_timestamp(record.get_issued_at_ms()),
            withdrawn_by: get_signer_name(record),
        })
    });
    Some(Declaration {
        id: hex::encode(record.id()),
        sensors,
        stations,
        compromised_at: format_timestamp(declaration.at_ms),
        reason: get_reason(&declaration.reason),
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
        let catalog = Catalog::build(cell.registry.into(), Default::default());
        let is_withdrawn = |record| {
            let declaration = describe_declaration(&catalog, record).unwrap();
            declaration.withdrawal.is_some()
        };
        let records = [&first, &second, &by_operator, &renewed];
        assert_eq!(records.map(is_withdrawn), [true, true, false, false]);
    }
}
