//! `pastnet log`.

use std::collections::HashSet;
use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use pastnet_client::rows::format_timestamp;
use pastnet_client::{get_station_name, list_sensor_cells, list_site_cells};
use pastnet_deployment::time::format_duration;
use pastnet_evidence::{Device, Record, RecordBody, Registry, SensorChange, SlotChange, Subject};
use pastnet_protocol::{CellId, SensorId};
use serde_json::json;

use crate::arguments::DeploymentArgument;
use crate::connection::{Connection, add_refresh_error, find_station, list_named_sensors};
use crate::declaration::{describe_declaration, describe_names, list_subject_names};
use crate::record_id::format_short_id;
use crate::series_record::describe_entry;

const MAX_LISTED_CHANGES: usize = 5;

const EXAMPLES: &str = "\
Examples:
  pastnet log
  pastnet log --sensor sensor-7
  pastnet log --json | jq 'select(.kind == \"declaration\" and .state == \"effective\")'

Without a quorum of each cell concerned, the records that can be reached are printed and the exit code is 1.";

/// Show who changed the registry, when and why
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Only the records about this sensor, and their withdrawals
    #[arg(long, value_name = "ID", conflicts_with_all = ["site", "station"])]
    sensor: Option<String>,
    /// The same for every device of this site
    #[arg(long, value_name = "ID", conflicts_with = "station")]
    site: Option<String>,
    /// Only the declarations and retirements of this station, and their withdrawals
    #[arg(long, value_name = "ID")]
    station: Option<String>,
    /// Print one JSON object per record
    #[arg(long)]
    json: bool,
}

/// Returns the cells that store the records about the selected sensor, site or station, or `None` if `registry` lacks it.
fn list_selected_cells(registry: &Registry, arguments: &Arguments) -> Option<Vec<CellId>> {
    let mut cells = list_site_cells(registry, arguments.site.as_slice())?;
    if let Some(name) = &arguments.sensor {
        cells.extend(list_sensor_cells(registry, &[name])?);
        cells.extend(registry.list_home_cells(registry.list_named_sensors(name)));
    }
    if let Some(name) = &arguments.station {
        let station = registry.find_station(name)?;
        let has_station = |cell: &CellId| registry.get_tenure(*cell, station).is_some();
        cells.extend(registry.list_cells().into_iter().filter(has_station));
    }
    cells.sort_unstable();
    cells.dedup();
    Some(cells)
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let refresh_result = match (&arguments.sensor, &arguments.site, &arguments.station) {
        (None, None, None) => connection.refresh_registry(),
        _ => connection.refresh_cell_records(|registry| list_selected_cells(registry, &arguments)),
    };
    let registry = connection.client.get_registry();
    let list_sensor_records = |sensor| {
        let lists = [
            registry.list_sensor_declarations(sensor),
            registry.list_service_end_records(Device::Sensor(sensor)),
            registry.list_amendments(sensor),
        ];
        (lists.into_iter().flatten()).chain(registry.list_series_history(sensor))
    };
    let selected: Option<Vec<&Record>> =
        match (&arguments.sensor, &arguments.site, &arguments.station) {
            (Some(name), ..) => {
                let sensors = list_named_sensors(&registry, std::slice::from_ref(name));
                let sensors = add_refresh_error(sensors, &refresh_result)?;
                Some(sensors.into_iter().flat_map(list_sensor_records).collect())
            }
            (_, Some(site), _) => {
                let devices = registry.list_site_sensors(site);
                ensure!(!devices.is_empty(), "site {site:?} is not in the registry");
                Some(devices.into_iter().flat_map(list_sensor_records).collect())
            }
            (.., Some(name)) => {
                let station = add_refresh_error(find_station(&registry, name), &refresh_result)?;
                let lists = [
                    registry.list_station_declarations(station),
                    registry.list_service_end_records(Device::Station(station)),
                ];
                Some(lists.into_iter().flatten().collect())
            }
            (None, None, None) => None,
        };
    let mut records: Vec<&Record> = match selected {
        Some(records) => (records.into_iter())
            .flat_map(|record| {
                [record]
                    .into_iter()
                    .chain(registry.list_withdrawals(&record.id()))
            })
            .collect(),
        None => registry.list_records().collect(),
    };
    let mut seen_ids = HashSet::new();
    records.retain(|record| seen_ids.insert(record.id()));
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
        "{}  {}  {:10}  {:14}  {}{}{}",
        format_timestamp(record.get_issued_at_ms()),
        format_short_id(&record.id()),
        registry
            .get_signer_name(record.get_signer())
            .unwrap_or_default()
            .escape_debug()
            .to_string(),
        get_kind(record),
        describe_record(registry, record),
        record
            .get_body()
            .get_reason()
            .map_or_else(String::new, |reason| format!(": {reason:?}")),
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
        "kind": get_kind(record),
        "state": get_state(registry, record),
        "description": describe_record(registry, record),
        "reason": record.get_body().get_reason(),
    });
    match record.get_body() {
        RecordBody::Declaration(declaration) => {
            object["subjects"] = list_subject_names(registry, &declaration.subject).into();
            object["at"] = format_timestamp(declaration.at_ms).into();
            if let Some(proof) = record.get_compromise_proof() {
                let findings = proof.findings.iter().map(|finding| {
                    json!({
                        "station": get_station_name(registry, finding.signature.station),
                        "index": finding.index,
                        "dated": format_timestamp(finding.dated_ms),
                    })
                });
                (object["cause"], object["findings"]) =
                    (json!(proof.claim.cause), findings.collect());
            }
        }
        RecordBody::Amendment(_) => {
            let describe_change = |(sensor, change): (SensorId, &SensorChange)| {
                json!({
                    "sensor": registry.get_sensor(sensor).map(|sensor| &sensor.name),
                    "field": change.new_value.format_field(),
                    "old": change.old_value.format_value(),
                    "new": change.new_value.format_value(),
                    "from": format_timestamp(change.from_ms),
                })
            };
            object["changes"] = list_changes(registry, record)
                .into_iter()
                .map(describe_change)
                .collect();
        }
        RecordBody::Attestation(attestation) => {
            object["records"] = attestation.records.iter().map(hex::encode).collect();
            object["at"] = format_timestamp(attestation.at_ms).into();
        }
        RecordBody::Series(_) | RecordBody::SiteSeries(_) => {
            object["series"] = json!(record.get_series_entry())
        }
        RecordBody::EndOfService(end) => object["at"] = format_timestamp(end.at_ms).into(),
        RecordBody::Withdrawal(withdrawal) => {
            object["declaration"] = hex::encode(withdrawal.declaration).into()
        }
        _ => {}
    }
    object.to_string()
}

/// Returns the fields that `record` has amended.
fn list_changes<'a>(registry: &'a Registry, record: &Record) -> Vec<(SensorId, &'a SensorChange)> {
    let RecordBody::Amendment(amendment) = record.get_body() else {
        return Vec::new();
    };
    let changes = amendment.sensors.iter().flat_map(|amended| {
        registry
            .list_sensor_changes(amended.sensor)
            .iter()
            .map(|change| (amended.sensor, change))
    });
    changes
        .filter(|(_, change)| change.record == *record)
        .collect()
}

/// Both forms of a series record have one kind.
fn get_kind(record: &Record) -> &'static str {
    match record.get_body() {
        RecordBody::SiteSeries(_) => "series",
        body => body.get_kind(),
    }
}

fn get_state(registry: &Registry, record: &Record) -> &'static str {
    let is_unattested = |cell| registry.get_stored_time_ms(record, cell).is_none();
    let target = registry.get_series_target(record);
    let site_records = target
        .iter()
        .flat_map(|it| registry.list_expected_site_records(it.site_id));
    let stored = site_records
        .into_iter()
        .find(|stored| stored.record == record);
    let is_withdrawn_series =
        (stored.and_then(|it| it.withdrawal)).is_some_and(|(_, stored_ms)| stored_ms < u64::MAX);
    let is_superseded_series = record.get_series_entry().is_some() && target.is_none()
        || stored.is_some_and(|it| it.overridden_by.is_some());
    if !registry.is_record_effective(record) {
        "revoked"
    } else if is_withdrawn_series || !registry.is_record_in_force(record) {
        "withdrawn"
    } else if record.get_body().needs_stored_time()
        && (registry.list_affected_cells(record).into_iter()).any(is_unattested)
    {
        "inactive"
    } else if is_superseded_series || registry.get_superseding_record(&record.id()).is_some() {
        "superseded"
    } else {
        "effective"
    }
}

pub(super) fn describe_record(registry: &Registry, record: &Record) -> String {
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
    let describe_sensors = |sensors: &mut dyn Iterator<Item = SensorId>| {
        let names = list_subject_names(registry, &Subject::Sensors(sensors.collect()));
        describe_names("sensor", &names)
    };
    let describe_station =
        |station| describe_names("station", &[get_station_name(registry, station)]);
    match record.get_body() {
        RecordBody::Sensors(batch) => describe_names(
            "sensor",
            &batch
                .sensors
                .iter()
                .flatten()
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
        RecordBody::EndOfService(end) => {
            let device = match end.device {
                Device::Sensor(sensor) => describe_sensors(&mut [sensor].into_iter()),
                Device::Station(station) => describe_station(station),
            };
            format!(
                "{device} out of service from {}",
                format_timestamp(end.at_ms)
            )
        }
        RecordBody::Activation(activation) => format!(
            "of {} at {}",
            format_short_id(&activation.record),
            format_timestamp(activation.at_ms)
        ),
        RecordBody::Attestation(attestation) => format!(
            "of {} at {} by cell {}",
            Vec::from_iter(attestation.records.iter().map(format_short_id)).join(","),
            format_timestamp(attestation.at_ms),
            attestation.cell
        ),
        RecordBody::Confirmation(confirmation) => {
            format!("confirms {} definition(s)", confirmation.records.len())
        }
        RecordBody::Migration(migration) => {
            format!("keeps {} record(s)", migration.listed_records.len())
        }
        RecordBody::Amendment(amendment) => {
            let sensors = amendment.sensors.iter().map(|amended| amended.sensor);
            let mut changes = list_changes(registry, record);
            let is_abbreviated = changes.len() > MAX_LISTED_CHANGES;
            changes.truncate(MAX_LISTED_CHANGES);
            let descriptions = changes.iter().map(|(_, change)| {
                let (old, new) = (&change.old_value, &change.new_value);
                format!(
                    ", {} {:?} -> {:?}",
                    new.format_field().escape_debug(),
                    old.format_value(),
                    new.format_value()
                )
            });
            describe_sensors(&mut sensors.into_iter())
                + &String::from_iter(descriptions)
                + if is_abbreviated { ", ..." } else { "" }
                + &amendment
                    .corrected_from_ms
                    .map(|from_ms| format!(", corrected from {}", format_timestamp(from_ms)))
                    .unwrap_or_default()
        }
        RecordBody::Series(_) | RecordBody::SiteSeries(_) => {
            (record.get_series_entry()).map_or_else(String::new, describe_entry)
        }
        RecordBody::SiteLink(link) => {
            let adopted = link.migration.as_ref().map(|migration| {
                format!(
                    ", adopts {} record(s) for the site",
                    migration.adopted.len()
                )
            });
            format!(
                "{} to the records stored under {}{}",
                describe_sensors(&mut link.devices.iter().copied()),
                describe_sensors(&mut link.homes.iter().copied()),
                adopted.unwrap_or_default()
            )
        }
        RecordBody::Sites(list) => {
            let names = Vec::from_iter(list.sites.iter().map(|site| site.name.clone()));
            format!("the devices of {}", describe_names("site", &names))
        }
        RecordBody::AddressChange(change) => {
            let addresses = change
                .addresses
                .iter()
                .flat_map(|addresses| addresses.backhaul.clone());
            format!(
                "{} to {}",
                describe_station(change.station),
                Vec::from_iter(addresses).join(", ")
            )
        }
        RecordBody::TimeZone(name) => format!("{name:?}"),
        RecordBody::DeliveryLimit(limit) => format_duration(limit.max_delay_ms),
        RecordBody::Parameters(parameters) => {
            format!("f = {}, k = {}", parameters.quorum.f, parameters.quorum.k)
        }
        RecordBody::Cells(cells) => format!("the first members of {} cell(s)", cells.len()),
        RecordBody::Replacement(replacement) => {
            describe_changes(replacement.cell, std::slice::from_ref(&replacement.change))
        }
        RecordBody::Recovery(recovery) => describe_changes(recovery.cell, &recovery.changes),
        RecordBody::RecordList(list) => format!("{} retained record(s)", list.records.len()),
        RecordBody::Lease(lease) => {
            format!("for the replacement of {}", describe_station(lease.station))
        }
        RecordBody::RootList(list) => format!("cell {}, {} root(s)", list.cell, list.roots.len()),
        RecordBody::ClosedIndices(closed) => {
            format!("cell {}, {} span(s)", closed.cell, closed.spans.len())
        }
        RecordBody::ValueSecrets(secrets) => {
            let key_epoch = secrets.earlier_secrets.len();
            format!("cell {}, up to key epoch {key_epoch}", secrets.cell)
        }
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
