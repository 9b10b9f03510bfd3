//! What `declare`, `withdraw` and `log` share: descriptions, the preview and the write.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::Result;
use pastnet_client::rows::format_timestamp;
use pastnet_client::{Query, VerdictChanges, get_station_name};
use pastnet_evidence::{
    Declaration, Device, Record, RecordBody, Registry, Subject, get_period_start_ms,
};
use pastnet_protocol::{SensorId, StationId};

use crate::confirmation::require_confirmation;
use crate::connection::Connection;
use crate::exhibit_list::print_affected_exhibits;

/// With `--yes` nobody waits for the preview, and a declaration must not be delayed by it.
const CONFIRMED_PREVIEW_TIMEOUT: Duration = Duration::from_secs(1);
const INTERACTIVE_PREVIEW_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LISTED_NAMES: usize = 5;

/// Returns the names of the sensors or the station that `subject` identifies.
pub fn list_subject_names(registry: &Registry, subject: &Subject) -> Vec<String> {
    let get_sensor_name = |&sensor: &SensorId| {
        registry
            .get_sensor(sensor)
            .map_or_else(|| sensor.to_string(), |sensor| sensor.name.clone())
    };
    match subject {
        Subject::Sensors(sensors) => sensors.iter().map(get_sensor_name).collect(),
        Subject::Station { station, .. } => vec![get_station_name(registry, *station)],
    }
}

/// Returns text such as `sensor "a"` or `12 sensors "a", "b", ...`.
pub fn describe_names(noun: &str, names: &[String]) -> String {
    let listed: Vec<String> = names
        .iter()
        .take(MAX_LISTED_NAMES)
        .map(|name| format!("{name:?}"))
        .collect();
    match names.len() {
        1 => format!("{noun} {}", listed[0]),
        count => format!(
            "{count} {noun}s {}{}",
            listed.join(", "),
            if count > listed.len() { ", ..." } else { "" }
        ),
    }
}

/// Returns text such as `sensor "a" compromised from 2027-01-07T12:00:00.000Z`.
pub fn describe_declaration(registry: &Registry, declaration: &Declaration) -> String {
    let noun = if matches!(declaration.subject, Subject::Sensors(_)) {
        "sensor"
    } else {
        "station"
    };
    let names = describe_names(noun, &list_subject_names(registry, &declaration.subject));
    let mut description = format!(
        "{names} compromised from {}",
        format_timestamp(declaration.at_ms)
    );
    if noun == "station" {
        let exposed_ms = get_period_start_ms(declaration.get_capture_period());
        description += &format!(
            ", with its signing keys from {}",
            format_timestamp(exposed_ms)
        );
    }
    description
}

/// Signs `bodies` with the operator key, dated `now_ms`.
pub fn sign_records(
    connection: &Connection,
    bodies: Vec<RecordBody>,
    now_ms: u64,
) -> Result<Vec<Record>> {
    let key = connection.deployment.load_operator_key()?;
    let fingerprint = connection.deployment.get_root_fingerprint();
    Ok(bodies
        .into_iter()
        .map(|body| key.sign_record(&fingerprint, now_ms, body))
        .collect::<Result<_, _>>()?)
}

/// Returns how long a preview may count readings.
pub fn get_preview_timeout(is_confirmed: bool) -> Duration {
    match is_confirmed {
        true => CONFIRMED_PREVIEW_TIMEOUT,
        false => INTERACTIVE_PREVIEW_TIMEOUT,
    }
}

/// Previews the effect of `records`, which are declarations or withdrawals, and asks for confirmation.
pub fn confirm_records(
    connection: &Connection,
    records: &[Record],
    is_confirmed: bool,
) -> Result<()> {
    print_preview(connection, records, get_preview_timeout(is_confirmed));
    print_affected_exhibits(connection, records);
    require_confirmation("Sign and send it?", is_confirmed)
}

/// Writes `records` and prints their ids.
pub fn submit_records(connection: &Connection, records: &[Record]) -> Result<()> {
    let started_at = Instant::now();
    connection.write_records(records)?;
    eprintln!(
        "Acknowledged by a quorum in {} ms.",
        started_at.elapsed().as_millis()
    );
    records
        .iter()
        .for_each(|record| println!("{}", hex::encode(record.id())));
    Ok(())
}

fn print_preview(connection: &Connection, records: &[Record], timeout: Duration) {
    let mut changes = VerdictChanges::default();
    let count_changes = async {
        for query in list_affected_ranges(&connection.client.get_registry(), records) {
            let mut pages = connection.client.read(Query {
                keep_evidence: true,
                ..query
            });
            while let Some(page) = pages.next().await {
                changes.add_page(&page?, records);
            }
        }
        anyhow::Ok(())
    };
    let result = connection
        .runtime
        .block_on(async { tokio::time::timeout(timeout, count_changes).await });
    let changed_count: u64 = changes.changed_counts.values().sum();
    match result {
        Ok(Ok(())) => eprintln!("Readings whose verdict changes: {changed_count}"),
        Ok(Err(error)) => {
            eprintln!("Readings whose verdict changes: at least {changed_count} ({error})")
        }
        Err(_) => eprintln!(
            "Readings whose verdict changes: at least {changed_count} (counting stopped after {} s)",
            timeout.as_secs()
        ),
    }
    for ((before, after), count) in &changes.changed_counts {
        eprintln!("  {count} from {before} to {after}");
    }
}

/// Returns queries that cover every reading that `records` can affect, latest readings first.
fn list_affected_ranges(registry: &Registry, records: &[Record]) -> Vec<Query> {
    let mut sensors = Vec::new();
    let mut declared_stations = BTreeSet::new();
    let mut at_ms = u64::MAX;
    for record in records {
        match registry.get_parent(record).unwrap_or(record).get_body() {
            RecordBody::Declaration(declaration) => {
                at_ms = at_ms.min(declaration.at_ms);
                match &declaration.subject {
                    Subject::Sensors(declared) => sensors.extend(declared),
                    Subject::Station { station, .. } => drop(declared_stations.insert(*station)),
                }
            }
            RecordBody::EndOfService(end) => {
                at_ms = at_ms.min(end.at_ms);
                if let Device::Sensor(sensor) = end.device {
                    sensors.push(sensor);
                }
            }
            _ => {}
        }
    }
    // Up to `k` declared stations of a cell change no verdict.
    let is_affected = |&cell: &_| {
        let stations = || {
            registry
                .list_tenures(cell)
                .iter()
                .map(|tenure| tenure.station)
        };
        let is_declared = |station: &StationId| {
            declared_stations.contains(station) || registry.get_capture_period(*station).is_some()
        };
        stations().any(|station| declared_stations.contains(&station))
            && stations().filter(is_declared).count() > usize::from(registry.parameters().quorum.k)
    };
    for cell in registry.list_cells().into_iter().filter(is_affected) {
        sensors.extend(registry.list_cell_sensors(cell).map(|(sensor, _)| sensor));
    }
    // A reading taken before T can have been received or signed after it.
    let from_ms = at_ms.saturating_sub(registry.parameters().witness_retention_ms);
    vec![
        Query::new(sensors.clone(), at_ms, u64::MAX),
        Query::new(sensors, from_ms, at_ms),
    ]
}

/// Returns one declaration for each cell and time among `sensors`.
pub fn group_sensor_declarations(sensors: &[(SensorId, u64)], reason: &str) -> Vec<Declaration> {
    let mut groups = BTreeMap::<_, BTreeSet<SensorId>>::new();
    for &(sensor, at_ms) in sensors {
        groups
            .entry((sensor.cell(), at_ms))
            .or_default()
            .insert(sensor);
    }
    let create_declaration = |((_, at_ms), sensors): (_, BTreeSet<_>)| Declaration {
        subject: Subject::Sensors(sensors.into_iter().collect()),
        at_ms,
        reason: reason.to_owned(),
    };
    groups.into_iter().map(create_declaration).collect()
}
