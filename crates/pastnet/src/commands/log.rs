//! `pastnet log`.

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use pastnet_client::get_station_name;
use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Record, RecordBody, Registry, SlotChange};
use serde_json::json;

use crate::arguments::DeploymentArgument;
use crate::connection::Connection;
use crate::declaration::{describe_declaration, describe_names, list_subject_names};
use crate::record_id::format_short_id;

const EXAMPLES: &str = "\
Examples:
  pastnet log
  pastnet log --sensor sensor-7
  pastnet log --json | jq 'select(.kind == \"declaration\" and .state == \"effective\")'

Without a quorum of every cell, the records that can be reached are printed and the exit code is 1.";

/// Show who changed the registry, when and why
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Only the declarations of this sensor and their withdrawals
    #[arg(long, value_name = "ID", conflicts_with = "station")]
    sensor: Option<String>,
    /// Only the declarations of this station and their withdrawals
    #[arg(long, value_name = "ID")]
    station: Option<String>,
    /// Print one JSON object per record
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let refresh_result = connection.refresh_registry();
    let registry = connection.client.get_registry();
    let declarations = match (&arguments.sensor, &arguments.station) {
        (Some(name), _) => Some(registry.list_sensor_declarations(connection.find_sensor(name)?)),
        (_, Some(name)) => Some(registry.list_station_declarations(connection.find_station(name)?)),
        (None, None) => None,
    };
    let mut records: Vec<&Record> = match declarations {
        Some(declarations) => declarations
            .iter()
            .chain(
                declarations
                    .iter()
                    .flat_map(|record| registry.list_withdrawals(&record.id())),
            )
            .collect(),
        None => registry.list_records().collect(),
    };
    records.sort_by_key(|record| {
        (
            record.get_issued_at_ms(),
            !record.get_body().needs_root_key(),
        )
    });
    let mut output = BufWriter::new(io::stdout().lock());
    let format_record = if arguments.json {
        format_json
    } else {
        format_text
    };
    let result = records
        .iter()
        .try_for_each(|record| writeln!(output, "{}", format_record(&registry, record)));
    match result.and_then(|()| output.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        result => result?,
    }
    refresh_result.context("the log may be incomplete")?;
    Ok(ExitCode::SUCCESS)
}

fn format_text(registry: &Registry, record: &Record) -> String {
    let state = get_state(registry, record);
    format!(
        "{}  {}  {:10}  {:11}  {}{}{}",
        format_timestamp(record.get_issued_at_ms()),
        format_short_id(&record.id()),
        registry
            .get_signer_name(record.get_signer())
            .unwrap_or_default()
            .escape_debug()
            .to_string(),
        record.get_body().get_kind(),
        describe_record(registry, record),
        get_reason(record).map_or_else(String::new, |reason| format!(": {reason:?}")),
        if state == "effective" {
            String::new()
        } else {
            format!(" [{state}]")
        },
    )
}

fn format_json(registry: &Registry, record: &Record) -> String {
    let mut object = json!({
        "id": hex::encode(record.id()),
        "issued_at": format_timestamp(record.get_issued_at_ms()),
        "signer": registry.get_signer_name(record.get_signer()),
        "kind": record.get_body().get_kind(),
        "state": get_state(registry, record),
        "description": describe_record(registry, record),
        "reason": get_reason(record),
    });
    match record.get_body() {
        RecordBody::Declaration(declaration) => {
            object["subjects"] = list_subject_names(registry, &declaration.subject).into();
            object["at"] = format_timestamp(declaration.at_ms).into();
        }
        RecordBody::Withdrawal(withdrawal) => {
            object["declaration"] = hex::encode(withdrawal.declaration).into()
        }
        _ => {}
    }
    object.to_string()
}

fn get_state(registry: &Registry, record: &Record) -> &'static str {
    let is_declaration = matches!(record.get_body(), RecordBody::Declaration(_));
    if !registry.is_record_effective(record) {
        "revoked"
    } else if is_declaration && registry.get_declaration_in_force(record).is_none() {
        "withdrawn"
    } else {
        "effective"
    }
}

fn get_reason(record: &Record) -> Option<&str> {
    match record.get_body() {
        RecordBody::Declaration(declaration) => Some(&declaration.reason),
        RecordBody::Withdrawal(withdrawal) => Some(&withdrawal.reason),
        RecordBody::Revocation(revocation) => Some(&revocation.reason),
        RecordBody::Replacement(replacement) => Some(&replacement.reason),
        RecordBody::Recovery(recovery) => Some(&recovery.reason),
        _ => None,
    }
}

fn describe_record(registry: &Registry, record: &Record) -> String {
    let describe_changes = |cell, changes: &[SlotChange]| {
        let describe_change = |change: &SlotChange| {
            format!(
                "slot {} to {:?}",
                change.slot,
                get_station_name(registry, change.station)
            )
        };
        format!(
            "cell {cell}, {}",
            changes
                .iter()
                .map(describe_change)
                .collect::<Vec<_>>()
                .join(", ")
        )
    };
    match record.get_body() {
        RecordBody::Sensors(batch) => describe_names(
            "sensor",
            &batch
                .sensors
                .iter()
                .map(|sensor| sensor.name.clone())
                .collect::<Vec<_>>(),
        ),
        RecordBody::Stations(stations) => describe_names(
            "station",
            &stations
                .iter()
                .map(|station| station.name.clone())
                .collect::<Vec<_>>(),
        ),
        RecordBody::Reader(holder) | RecordBody::Operator(holder) => {
            format!("key {} for {:?}", format_short_id(&holder.key), holder.name)
        }
        RecordBody::Revocation(revocation) => {
            format!("key {}", format_short_id(&revocation.key))
        }
        RecordBody::Declaration(declaration) => describe_declaration(registry, declaration),
        RecordBody::Withdrawal(withdrawal) => {
            format!("of {}", format_short_id(&withdrawal.declaration))
        }
        RecordBody::Parameters(parameters) => {
            format!("f = {}, k = {}", parameters.quorum.f, parameters.quorum.k)
        }
        RecordBody::Cells(cells) => format!("the first members of {} cell(s)", cells.len()),
        RecordBody::Replacement(replacement) => {
            describe_changes(replacement.cell, std::slice::from_ref(&replacement.change))
        }
        RecordBody::Recovery(recovery) => describe_changes(recovery.cell, &recovery.changes),
        RecordBody::Rekeys(rekeys) => {
            format!(
                "cell {}, slot {}, for {} sensor(s)",
                rekeys.cell,
                rekeys.slot,
                rekeys.messages.len()
            )
        }
    }
}
