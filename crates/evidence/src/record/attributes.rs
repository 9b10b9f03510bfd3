//! The attributes of sensors. Totals interpret three; the others are **spare**. From version 8 on, a definition
//! or amendment has all its spare attributes in one last entry, which no proof needs.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::SensorId;
use serde::de::Error as _;

use super::content::{ContentText, EntryText};
use super::entries::decode_value;
use super::{Attributes, FieldValue, Record, RecordBody};
use crate::Result;

/// The attribute whose value is the modulus of a counter's register.
pub const ROLLOVER_ATTRIBUTE: &str = "counter rollover";

/// The attribute whose value `yes` or `true` states that a device reads the register of the one that it replaced.
pub const SAME_REGISTER_ATTRIBUTE: &str = "same register";

/// The attribute whose value `yes` or `true` states that a device's flow adds to that of the site's
/// other devices.
pub const PARALLEL_ATTRIBUTE: &str = "parallel meter";

/// The version of a definition or amendment that has an entry of spare attributes.
pub(super) const SPARE_ENTRY_VERSION: u8 = 8;

/// Returns whether the column `name` is a spelling of `attribute`.
pub fn is_attribute(name: &str, attribute: &str) -> bool {
    (name.replace('_', " ")).eq_ignore_ascii_case(attribute)
}

/// Returns whether totals depend on the attribute `name`. The record format depends on this list.
pub fn is_totals_attribute(name: &str) -> bool {
    [
        PARALLEL_ATTRIBUTE,
        ROLLOVER_ATTRIBUTE,
        SAME_REGISTER_ATTRIBUTE,
    ]
    .iter()
    .any(|attribute| is_attribute(name, attribute))
}

impl RecordBody {
    /// Returns whether this is a definition or an amendment of sensors.
    pub(super) fn describes_sensors(&self) -> bool {
        matches!(self, Self::Sensors(_) | Self::Amendment(_))
    }

    /// Lists the sensor, name and value of each spare attribute that the body sets or removes.
    pub(super) fn list_spare_attributes(&self) -> Vec<(SensorId, &str, &str)> {
        let mut attributes = Vec::new();
        match self {
            Self::Sensors(batch) => {
                for (id, sensor) in batch.list_ids().zip(&batch.sensors) {
                    let pairs = sensor.iter().flat_map(|it| &it.attributes);
                    attributes.extend(pairs.map(|(name, value)| (id, &**name, &**value)));
                }
            }
            Self::Amendment(amendment) => {
                for amended in &amendment.sensors {
                    attributes.extend(amended.changes.iter().filter_map(|it| match it {
                        FieldValue::Attribute(name, value) => {
                            Some((amended.sensor, &**name, &**value))
                        }
                        _ => None,
                    }));
                }
            }
            _ => {}
        }
        attributes.retain(|(_, name, _)| !is_totals_attribute(name));
        attributes
    }

    /// Removes the spare attributes, and returns those of each sensor of the body.
    pub(super) fn take_spare_attributes(&mut self) -> Vec<Attributes> {
        match self {
            Self::Sensors(batch) => Vec::from_iter(batch.sensors.iter_mut().map(|sensor| {
                (sensor.iter_mut())
                    .flat_map(|it| {
                        it.attributes
                            .extract_if(.., |name, _| !is_totals_attribute(name))
                    })
                    .collect()
            })),
            Self::Amendment(amendment) => {
                Vec::from_iter(amendment.sensors.iter_mut().map(|amended| {
                    let mut spare = Attributes::new();
                    amended.changes.retain(|change| match change {
                        FieldValue::Attribute(name, value) if !is_totals_attribute(name) => {
                            spare.insert(name.clone(), value.clone());
                            false
                        }
                        _ => true,
                    });
                    spare
                }))
            }
            _ => Vec::new(),
        }
    }

    /// Like [`Self::decode_entries`], if the last of `entries` has the spare attributes.
    pub(super) fn decode_with_spare_entry(
        &mut self,
        entries: &[EntryText<'_>],
    ) -> serde_json::Result<()> {
        let require = |is_valid: bool, cause: &str| {
            is_valid
                .then_some(())
                .ok_or_else(|| serde_json::Error::custom(cause))
        };
        let (last, entries) = (entries.split_last())
            .ok_or_else(|| serde_json::Error::custom("there are no entries"))?;
        self.decode_entries(entries)?;
        let inline = self.take_spare_attributes();
        require(
            inline.iter().all(Attributes::is_empty),
            "a spare attribute is outside the last entry",
        )?;
        let Some(spare) = decode_value::<Vec<Attributes>>(last)? else {
            return Ok(());
        };
        require(
            spare.len() == inline.len(),
            "the last entry lacks one object for each sensor",
        )?;
        require(
            !(spare.iter().flat_map(Attributes::keys)).any(|name| is_totals_attribute(name)),
            "the last entry has an attribute that affects totals",
        )?;
        match self {
            Self::Sensors(batch) => {
                for (sensor, attributes) in batch.sensors.iter_mut().zip(spare) {
                    if let Some(sensor) = sensor {
                        sensor.attributes.extend(attributes);
                    }
                }
            }
            Self::Amendment(amendment) => {
                for (amended, attributes) in amendment.sensors.iter_mut().zip(spare) {
                    let changes = attributes.into_iter();
                    (amended.changes)
                        .extend(changes.map(|(name, value)| FieldValue::Attribute(name, value)));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Record {
    /// Returns whether it has an entry of spare attributes, disclosed or not.
    pub(crate) fn has_spare_entry(&self) -> bool {
        self.get_version() == SPARE_ENTRY_VERSION && self.get_body().describes_sensors()
    }

    /// Returns the index of the entry of spare attributes, if this copy discloses one.
    pub fn find_spare_entry(&self) -> Option<usize> {
        if !self.has_spare_entry() {
            return None;
        }
        let entries = ContentText::split(self.get_content()).entries;
        entries.last()?.get_text().map(|_| entries.len() - 1)
    }

    /// Returns the copy that withholds the entry of spare attributes, if there is one.
    pub(crate) fn withhold_spare_entry(self) -> Result<Self> {
        match self.find_spare_entry() {
            Some(spare_index) => self.withhold_entries(|index| index == spare_index),
            None => Ok(self),
        }
    }
}

/// Returns the names and values of the spare attributes that `records` show, by sensor.
pub fn collect_spare_attributes<'a>(
    records: impl IntoIterator<Item = &'a Record>,
) -> BTreeMap<SensorId, BTreeSet<(&'a str, &'a str)>> {
    let mut attributes = BTreeMap::<_, BTreeSet<_>>::new();
    let listed = (records.into_iter()).flat_map(|it| it.get_body().list_spare_attributes());
    for (sensor, name, value) in listed.filter(|(.., value)| !value.is_empty()) {
        attributes.entry(sensor).or_default().insert((name, value));
    }
    attributes
}
