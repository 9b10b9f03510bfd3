//! Reads the content of version 1, which has no entries: every field is in the one signed text.

use std::net::SocketAddr;
use std::sync::Arc;

use pastnet_protocol::{CellId, SensorId, StationId};
use serde::Deserialize;
use serde::de::Error as _;

use super::content::Content;
use super::*;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ContentV1 {
    version: u8,
    issued_at_ms: u64,
    body: BodyV1,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum BodyV1 {
    Sensors(BatchV1),
    Reader(NamedKey),
    Declaration {
        subject: Subject,
        at_ms: u64,
        reason: String,
    },
    Withdrawal {
        #[serde(with = "hex")]
        declaration: Hash,
        scope: Scope,
        reason: String,
    },
    Parameters(Parameters),
    Stations(Vec<StationV1>),
    Cells(Vec<CellV1>),
    Operator(NamedKey),
    Revocation(Revocation),
    Replacement(Replacement),
    Recovery(Recovery),
    Rekeys(Rekeys),
}

/// Name, site, index into `variable_lists`, sample period, window length, installation time,
/// latitude and longitude, predecessor.
#[derive(Deserialize)]
struct SensorV1(
    String,
    String,
    usize,
    u64,
    u8,
    u64,
    Option<(f64, f64)>,
    Option<SensorId>,
);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchV1 {
    first_sensor: SensorId,
    variable_lists: Vec<Arc<[Variable]>>,
    sensors: Vec<SensorV1>,
}

#[derive(Deserialize)]
struct StationV1 {
    id: StationId,
    name: String,
    region: String,
    coordinates: Option<Coordinates>,
    radio_address: SocketAddr,
    backhaul_address: SocketAddr,
    metrics_address: SocketAddr,
    #[serde(with = "hex")]
    transport_key: [u8; 32],
    #[serde(with = "hex")]
    signing_root: Hash,
}

#[derive(Deserialize)]
struct CellV1 {
    id: CellId,
    stations: Vec<StationId>,
}

fn convert_batch(batch: BatchV1) -> serde_json::Result<SensorBatch> {
    let convert_sensor = |entry: SensorV1| {
        let SensorV1(
            name,
            site,
            list_index,
            sample_period_ms,
            window_length,
            installed_at_ms,
            point,
            predecessor,
        ) = entry;
        let Some(variables) = batch.variable_lists.get(list_index).cloned() else {
            return Err(serde_json::Error::custom(format!(
                "sensor {name:?} names the undefined variable list {list_index}"
            )));
        };
        Ok(Sensor {
            name,
            site,
            coordinates: point.map(Coordinates::from),
            variables,
            sample_period_ms,
            window_length,
            installed_at_ms,
            predecessor,
            attributes: Attributes::new(),
            ids: Default::default(),
        })
    };
    let sensors = batch.sensors.into_iter().map(convert_sensor);
    Ok(SensorBatch::new(
        batch.first_sensor,
        sensors.collect::<Result<Vec<_>, _>>()?,
    ))
}

fn convert_station(station: StationV1) -> Station {
    Station {
        id: station.id,
        name: station.name,
        region: station.region,
        coordinates: station.coordinates,
        radio_address: station.radio_address,
        backhaul_addresses: vec![station.backhaul_address.to_string()],
        metrics_address: station.metrics_address,
        transport_key: station.transport_key,
        signing_root: station.signing_root,
        reliability: None,
        attributes: Attributes::new(),
    }
}

pub(super) fn parse(text: &str) -> serde_json::Result<Content> {
    let content: ContentV1 = serde_json::from_str(text)?;
    let body = match content.body {
        BodyV1::Sensors(batch) => RecordBody::Sensors(convert_batch(batch)?),
        BodyV1::Reader(key) => RecordBody::Reader(key),
        BodyV1::Declaration {
            subject,
            at_ms,
            reason,
        } => RecordBody::Declaration(Declaration {
            subject,
            at_ms,
            reason,
        }),
        BodyV1::Withdrawal {
            declaration,
            scope,
            reason,
        } => RecordBody::Withdrawal(Withdrawal {
            declaration,
            scope,
            reason,
        }),
        BodyV1::Parameters(parameters) => RecordBody::Parameters(parameters),
        BodyV1::Stations(stations) => {
            RecordBody::Stations(stations.into_iter().map(convert_station).collect())
        }
        BodyV1::Cells(cells) => {
            let convert_cell = |CellV1 { id, stations }| Cell { id, stations };
            RecordBody::Cells(cells.into_iter().map(convert_cell).collect())
        }
        BodyV1::Operator(key) => RecordBody::Operator(key),
        BodyV1::Revocation(revocation) => RecordBody::Revocation(revocation),
        BodyV1::Replacement(replacement) => RecordBody::Replacement(replacement),
        BodyV1::Recovery(recovery) => RecordBody::Recovery(recovery),
        BodyV1::Rekeys(rekeys) => RecordBody::Rekeys(rekeys),
    };
    Ok(Content {
        version: content.version,
        issued_at_ms: content.issued_at_ms,
        supersedes: None,
        body,
    })
}
