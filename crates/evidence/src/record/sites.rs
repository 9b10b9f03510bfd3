//! The stable ids of sites and variables, and the records that name them.

use std::collections::BTreeMap;

use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use super::{Sensor, SeriesEntry, hex_list};
use crate::Hash;
use crate::hash::hash_parts;

/// The ids of a description that differ from its names. An id is the first name of its site or
/// variable, unless another one had that id, and a rename keeps it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StableIds {
    pub site: Option<String>,
    /// By channel.
    pub variables: BTreeMap<u8, String>,
}

impl StableIds {
    /// Returns whether every id equals its name.
    pub fn is_empty(&self) -> bool {
        self.site.is_none() && self.variables.is_empty()
    }
}

impl Sensor {
    /// Returns the stable id of the site.
    pub fn get_site_id(&self) -> &str {
        self.ids.site.as_deref().unwrap_or(&self.site)
    }

    /// Returns the stable id of the variable in `channel`, which must exist.
    pub fn get_variable_id(&self, channel: usize) -> &str {
        let id = u8::try_from(channel).ok();
        (id.and_then(|channel| self.ids.variables.get(&channel)))
            .unwrap_or(&self.variables[channel].name)
    }
}

/// A rating, a shift or an annotation of a site. It applies to the site's devices in every cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteSeriesRecord {
    /// A device of the site at the time of signing. Its cell stores and attests the record, and its
    /// summaries list it.
    pub home: SensorId,
    /// `None` if the entry is withheld.
    #[serde(skip)]
    pub entry: Option<Box<SiteEntry>>,
    /// The second entry, which shows that a withheld first one is of another site. `None` before version 8,
    /// and `Some(None)` if it is withheld.
    #[serde(skip)]
    pub site_digest: Option<Option<Hash>>,
}

impl SiteSeriesRecord {
    pub fn new(home: SensorId, entry: SiteEntry) -> Self {
        Self {
            home,
            site_digest: Some(Some(Self::hash_site_id(&entry.site_id))),
            entry: Some(Box::new(entry)),
        }
    }

    /// Returns the `site_digest` of the records of the site with `site_id`.
    pub fn hash_site_id(site_id: &str) -> Hash {
        hash_parts(&[b"pastnet/site-id/v1", site_id.as_bytes()])
    }
}

/// A [`SeriesEntry`] with the ids of the names that it had at the time of signing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteEntry {
    pub site_id: String,
    /// `None` for a variable that no device of the site measures, such as a derived one.
    pub variable_id: Option<String>,
    /// The unit of a shift or an offset.
    pub unit: Option<String>,
    /// The only devices that the entry concerns, as for a meter change. Empty for all.
    pub devices: Vec<SensorId>,
    pub series: SeriesEntry,
}

/// Tells the cell of `devices` where their site's records are stored, so that their summaries
/// prove it. It changes no row, unless it has a `migration`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteLink {
    /// Of one cell.
    pub devices: Vec<SensorId>,
    pub homes: Vec<SensorId>,
    /// Only the root key may sign one.
    pub migration: Option<SiteMigration>,
}

/// Turns the series records of a site's devices, as earlier releases signed them, into site records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteMigration {
    pub adopted: Vec<AdoptedRecord>,
    /// The records that repeated an adopted one for other devices. They have no effect.
    #[serde(with = "hex_list")]
    pub copies: Vec<Hash>,
}

/// A series record that applies to its whole site. Its first sensor is its home.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdoptedRecord {
    #[serde(with = "hex")]
    pub id: Hash,
    /// See [`SiteEntry::unit`].
    pub unit: Option<String>,
    /// The root key signed it in place of an operator's rating, so it overrules no other.
    pub is_delegated: bool,
}
