//! Which fields of each kind of record are entries, and whom each entry concerns. A field whose
//! entry is withheld keeps its empty value.

use pastnet_protocol::{CellId, SensorId, StationId};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Serialize};
use serde_json::{Error, Result};

use super::content::EntryText;
use super::{Device, RecordBody, SiteSeriesRecord, Station, Subject};

/// Whom an entry describes.
pub(crate) enum EntrySubject {
    Sensors(Vec<SensorId>),
    /// A series record that is stored under these sensors.
    Series(Vec<SensorId>),
    /// The members of a cell.
    Cell(CellId),
    /// The reason for a statement about a station.
    Station(StationId),
    /// The reason for the withdrawal of a record.
    WithdrawnRecord(crate::Hash),
    /// The name, location or addresses of a station, which no proof needs.
    StationDetails,
    /// The attributes of sensors that no total depends on.
    SpareAttributes,
}

/// Every entry but a station's, whose fields stand beside the salt.
#[derive(Serialize, Deserialize)]
struct ValueEntry<T> {
    value: T,
}

pub(super) fn encode_values<T: Serialize>(
    values: impl IntoIterator<Item = T>,
) -> Result<Vec<String>> {
    let entries = values.into_iter().map(|value| ValueEntry { value });
    entries.map(|entry| serde_json::to_string(&entry)).collect()
}

pub(super) fn decode_value<T: DeserializeOwned>(entry: &EntryText<'_>) -> Result<Option<T>> {
    let decode = |text| serde_json::from_str::<ValueEntry<T>>(text).map(|entry| entry.value);
    entry.get_text().map(decode).transpose()
}

/// Also rejects the other JSON shapes that serde accepts, such as an absent key or a struct as an
/// array, so that every verifier accepts the same records.
fn decode_exact_value<T: DeserializeOwned + Serialize>(entry: &EntryText<'_>) -> Result<Option<T>> {
    let value = decode_value::<T>(entry)?;
    match value.as_ref().map(serde_json::to_value).transpose()? == decode_value(entry)? {
        true => Ok(value),
        false => Err(Error::custom(
            "the entry lacks a key, or has a value in a non-canonical form",
        )),
    }
}

/// Decodes 64 lowercase hexadecimal digits.
fn decode_digest(entry: &EntryText<'_>) -> Result<Option<crate::Hash>> {
    let decode = |text: String| {
        let digest = hex::FromHex::from_hex(&text).ok();
        (digest.filter(|it: &crate::Hash| hex::encode(it) == text))
            .ok_or_else(|| Error::custom("a digest is not 64 lowercase hexadecimal digits"))
    };
    decode_value(entry)?.map(decode).transpose()
}

fn require_entry_count(entries: &[EntryText<'_>], expected: usize) -> Result<()> {
    match entries.len() {
        actual if actual == expected => Ok(()),
        actual => Err(Error::custom(format!(
            "there are {actual} entries; expected {expected}"
        ))),
    }
}

/// Sets each of `fields` to its entry, if that is disclosed.
fn decode_fields<'a, T: DeserializeOwned + 'a>(
    entries: &[EntryText<'_>],
    fields: impl IntoIterator<Item = &'a mut T, IntoIter: ExactSizeIterator>,
) -> Result<()> {
    let fields = fields.into_iter();
    require_entry_count(entries, fields.len())?;
    for (field, entry) in fields.zip(entries) {
        if let Some(value) = decode_value(entry)? {
            *field = value;
        }
    }
    Ok(())
}

impl RecordBody {
    /// Returns the JSON object of each entry, without its salt.
    pub(super) fn encode_entries(&self) -> Result<Vec<String>> {
        match self {
            Self::Sensors(batch) => encode_values(batch.list_entries()),
            Self::Stations(stations) => stations.iter().map(serde_json::to_string).collect(),
            Self::Cells(cells) => encode_values(cells.iter().map(|cell| &cell.stations)),
            Self::Declaration(declaration) => encode_values([&declaration.reason]),
            Self::Withdrawal(withdrawal) => encode_values([&withdrawal.reason]),
            Self::EndOfService(end) => encode_values([&end.reason]),
            Self::AddressChange(change) => encode_values([change.addresses.as_ref()]),
            Self::Series(series) => encode_values(&series.entry),
            Self::SiteSeries(body) => {
                let mut values = encode_values(&body.entry)?;
                values.extend(encode_values(body.site_digest.flatten().map(hex::encode))?);
                Ok(values)
            }
            Self::Sites(list) => encode_values(list.sites.iter().map(|site| &site.name)),
            Self::Amendment(amendment) => {
                let mut values = encode_values([&amendment.reason])?;
                let changes = amendment.sensors.iter().map(|sensor| &sensor.changes);
                values.extend(encode_values(changes)?);
                Ok(values)
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Completes a body that was parsed from a header.
    pub(super) fn decode_entries(&mut self, entries: &[EntryText<'_>]) -> Result<()> {
        match self {
            Self::Sensors(batch) => batch.decode_entries(entries),
            Self::Stations(stations) => {
                require_entry_count(entries, stations.len())?;
                for (station, entry) in stations.iter_mut().zip(entries) {
                    let Some(text) = entry.get_text() else {
                        continue;
                    };
                    let disclosed: Station = serde_json::from_str(text)?;
                    if (disclosed.id, disclosed.signing_root) != (station.id, station.signing_root)
                    {
                        return Err(Error::custom("a station's entry contradicts the header"));
                    }
                    *station = disclosed;
                }
                Ok(())
            }
            Self::Cells(cells) => {
                decode_fields(entries, cells.iter_mut().map(|cell| &mut cell.stations))
            }
            Self::Declaration(declaration) => decode_fields(entries, [&mut declaration.reason]),
            Self::Withdrawal(withdrawal) => decode_fields(entries, [&mut withdrawal.reason]),
            Self::EndOfService(end) => decode_fields(entries, [&mut end.reason]),
            Self::AddressChange(change) => decode_fields(entries, [&mut change.addresses]),
            Self::Series(series) => {
                require_entry_count(entries, 1)?;
                series.entry = decode_exact_value(&entries[0])?;
                Ok(())
            }
            Self::SiteSeries(body) => {
                require_entry_count(entries, entries.len().clamp(1, 2))?;
                body.entry = decode_exact_value(&entries[0])?;
                body.site_digest = entries.get(1).map(decode_digest).transpose()?;
                let expected =
                    (body.entry.as_ref()).map(|it| SiteSeriesRecord::hash_site_id(&it.site_id));
                match body.site_digest.flatten().zip(expected) {
                    Some((digest, expected)) if digest != expected => Err(Error::custom(
                        "the site digest contradicts the entry's site_id",
                    )),
                    _ => Ok(()),
                }
            }
            Self::Sites(list) => {
                decode_fields(entries, list.sites.iter_mut().map(|site| &mut site.name))
            }
            Self::Amendment(amendment) => {
                let (reason, changes) = entries.split_at(entries.len().min(1));
                decode_fields(reason, [&mut amendment.reason])?;
                let sensors = amendment.sensors.iter_mut();
                decode_fields(changes, sensors.map(|sensor| &mut sensor.changes))
            }
            _ => require_entry_count(entries, 0),
        }
    }

    /// Returns whom entry `index` describes. It does not depend on which entries are withheld.
    pub(crate) fn get_entry_subject(&self, index: usize) -> EntrySubject {
        match self {
            Self::Sensors(batch) if index == batch.sensors.len() => EntrySubject::SpareAttributes,
            Self::Amendment(amendment) if index > amendment.sensors.len() => {
                EntrySubject::SpareAttributes
            }
            Self::Sensors(batch) => {
                EntrySubject::Sensors(vec![SensorId(batch.first_sensor.0 + index as u32)])
            }
            Self::Cells(cells) => EntrySubject::Cell(cells[index].id),
            Self::Declaration(declaration) => match &declaration.subject {
                Subject::Sensors(sensors) => EntrySubject::Sensors(sensors.clone()),
                Subject::Station { station, .. } => EntrySubject::Station(*station),
            },
            Self::Withdrawal(withdrawal) => EntrySubject::WithdrawnRecord(withdrawal.declaration),
            Self::EndOfService(end) => match end.device {
                Device::Sensor(sensor) => EntrySubject::Sensors(vec![sensor]),
                Device::Station(station) => EntrySubject::Station(station),
            },
            Self::Series(series) => EntrySubject::Series(series.sensors.clone()),
            Self::SiteSeries(body) => EntrySubject::Series(vec![body.home]),
            Self::Sites(list) => EntrySubject::Sensors(list.sites[index].devices.clone()),
            Self::Amendment(amendment) => {
                let amended = match index {
                    0 => &amendment.sensors[..],
                    _ => &amendment.sensors[index - 1..index],
                };
                EntrySubject::Sensors(amended.iter().map(|amended| amended.sensor).collect())
            }
            _ => EntrySubject::StationDetails,
        }
    }
}
