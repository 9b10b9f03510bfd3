//! Changes to the description of sensors, and the device lists of sites.

use std::sync::Arc;

use pastnet_protocol::{CellId, SensorId};
use serde::{Deserialize, Serialize};

use super::{Coordinates, Sensor};

/// Changes how sensors of one cell are described. It affects no verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    pub sensors: Vec<SensorAmendment>,
    /// The first timestamp of a correction of the past, which only the root key may sign. Without
    /// it the changes apply from when the cell stored the record.
    pub corrected_from_ms: Option<u64>,
    #[serde(skip)]
    pub reason: String,
}

/// The changes to one sensor. The header shows only the id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SensorAmendment {
    pub sensor: SensorId,
    #[serde(skip)]
    pub changes: Vec<FieldValue>,
}

/// One field of a [`Sensor`] that can be amended, with a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FieldValue {
    /// The name of the site. It is also its id, unless a `SiteId` follows.
    Site(String),
    SiteId(String),
    Coordinates(Option<Coordinates>),
    /// The name of a channel's variable. It is also its id, unless a `VariableId` follows.
    Variable(u8, String),
    VariableId(u8, String),
    /// The unit of a channel's variable.
    Unit(u8, String),
    /// An attribute's name and value. An empty value removes it.
    Attribute(String, String),
}

impl FieldValue {
    /// Returns whether this is a stable id, which people neither type nor see.
    pub fn is_id(&self) -> bool {
        matches!(self, Self::SiteId(_) | Self::VariableId(..))
    }

    /// Returns the field's name for people. Channels are counted from 1.
    pub fn format_field(&self) -> String {
        match self {
            Self::Site(_) => "site".to_owned(),
            Self::SiteId(_) => "site id".to_owned(),
            Self::VariableId(channel, _) => format!("variable id {}", u16::from(*channel) + 1),
            Self::Coordinates(_) => "coordinates".to_owned(),
            Self::Variable(channel, _) => format!("variable {}", u16::from(*channel) + 1),
            Self::Unit(channel, _) => format!("unit {}", u16::from(*channel) + 1),
            Self::Attribute(name, _) => format!("attribute {name}"),
        }
    }

    /// Returns the value as text, which is empty for no value.
    pub fn format_value(&self) -> String {
        match self {
            Self::Coordinates(coordinates) => coordinates
                .map(|point| format!("{}, {}", point.latitude, point.longitude))
                .unwrap_or_default(),
            Self::Site(value)
            | Self::SiteId(value)
            | Self::VariableId(_, value)
            | Self::Variable(_, value)
            | Self::Unit(_, value)
            | Self::Attribute(_, value) => value.clone(),
        }
    }
}

impl Sensor {
    /// Sets a field and returns its previous value, or `None` if the sensor has no such channel.
    pub fn replace_field(&mut self, value: FieldValue) -> Option<FieldValue> {
        use std::mem::replace;
        Some(match value {
            FieldValue::Site(site) => {
                self.ids.site = None;
                FieldValue::Site(replace(&mut self.site, site))
            }
            FieldValue::SiteId(id) => {
                let previous = self.get_site_id().to_owned();
                self.ids.site = Some(id).filter(|id| *id != self.site);
                FieldValue::SiteId(previous)
            }
            FieldValue::VariableId(channel, id) => {
                let name = &self.variables.get(usize::from(channel))?.name;
                let previous = match id == *name {
                    true => self.ids.variables.remove(&channel),
                    false => self.ids.variables.insert(channel, id),
                };
                FieldValue::VariableId(channel, previous.unwrap_or_else(|| name.clone()))
            }
            FieldValue::Coordinates(point) => {
                FieldValue::Coordinates(replace(&mut self.coordinates, point))
            }
            FieldValue::Variable(channel, name) => {
                let variable = Arc::make_mut(&mut self.variables).get_mut(usize::from(channel))?;
                self.ids.variables.remove(&channel);
                FieldValue::Variable(channel, replace(&mut variable.name, name))
            }
            FieldValue::Unit(channel, unit) => {
                let variable = Arc::make_mut(&mut self.variables).get_mut(usize::from(channel))?;
                FieldValue::Unit(channel, replace(&mut variable.unit, unit))
            }
            FieldValue::Attribute(name, value) => {
                let previous = match value.is_empty() {
                    true => self.attributes.remove(&name),
                    false => self.attributes.insert(name.clone(), value),
                };
                FieldValue::Attribute(name, previous.unwrap_or_default())
            }
        })
    }
}

/// The device lists that one cell holds: those of the sites with several devices, of which at
/// least one is in `cell`. An exhibit of any one device thereby names the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteList {
    pub cell: CellId,
    pub sites: Vec<Site>,
}

/// The devices that have served at one site, in any cell. The header shows only their ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Site {
    pub devices: Vec<SensorId>,
    #[serde(skip)]
    pub name: String,
}
