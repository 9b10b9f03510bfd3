//! Where a successor runs, if not where the retired station did.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use pastnet_evidence::{Coordinates, Registry, Station, StationAddresses};

use crate::geography::{convert_to_point, get_distance_km};

/// Stations within this distance share a mast, and so their power, their backhaul and their sensors.
const MAST_RADIUS_KM: f64 = 0.1;

/// The fields of a station that belong to its mast.
#[derive(Clone, Debug, PartialEq)]
pub struct Location {
    /// `None` makes the station a region of its own.
    pub region: Option<String>,
    pub coordinates: Option<Coordinates>,
    pub reliability: Option<f64>,
}

impl From<&Station> for Location {
    fn from(station: &Station) -> Self {
        Self {
            region: Some(station.region.clone()),
            coordinates: station.coordinates,
            reliability: station.reliability,
        }
    }
}

/// Returns the distance between two locations.
pub fn compute_distance_km(left: Coordinates, right: Coordinates) -> f64 {
    get_distance_km(convert_to_point(left), convert_to_point(right))
}

/// Returns whether two stations share a mast, or `None` if one has no coordinates.
pub fn is_same_mast(left: &Station, right: &Station) -> Option<bool> {
    Some(compute_distance_km(left.coordinates?, right.coordinates?) < MAST_RADIUS_KM)
}

/// Finds ports for further stations on the hosts of existing ones.
pub struct PortAllocator {
    /// The backhaul addresses of every station that has been defined or allocated.
    used: BTreeSet<String>,
    /// Those of the stations in service.
    bound: BTreeSet<String>,
}

impl PortAllocator {
    pub fn new(registry: &Registry) -> Self {
        let list_addresses = |station: &Station| station.backhaul_addresses.clone();
        let in_service =
            (registry.list_stations()).filter(|it| registry.is_station_in_service(it.id));
        Self {
            used: registry.list_stations().flat_map(list_addresses).collect(),
            bound: in_service.flat_map(list_addresses).collect(),
        }
    }

    /// Returns the addresses of `host` if they are free, and else the same hosts with the next unused ports.
    pub fn allocate_addresses(&mut self, host: &Station) -> Result<StationAddresses> {
        let mut addresses = host.get_addresses();
        let mut taken = &self.bound;
        while addresses
            .backhaul
            .iter()
            .any(|address| taken.contains(address))
        {
            addresses = shift_ports(&addresses).with_context(|| {
                format!("the host of station {:?} has no higher port", host.name)
            })?;
            taken = &self.used;
        }
        self.used.extend(addresses.backhaul.iter().cloned());
        self.bound.extend(addresses.backhaul.iter().cloned());
        Ok(addresses)
    }
}

/// A station takes two consecutive ports by default.
fn shift_ports(addresses: &StationAddresses) -> Option<StationAddresses> {
    let shift_socket = |address: SocketAddr| {
        Some(SocketAddr::new(
            address.ip(),
            address.port().checked_add(2)?,
        ))
    };
    let shift_text = |address: &String| {
        let (host, port) = address.rsplit_once(':')?;
        Some(format!(
            "{host}:{}",
            port.parse::<u16>().ok()?.checked_add(2)?
        ))
    };
    Some(StationAddresses {
        radio: shift_socket(addresses.radio)?,
        backhaul: addresses
            .backhaul
            .iter()
            .map(shift_text)
            .collect::<Option<_>>()?,
        metrics: shift_socket(addresses.metrics)?,
    })
}
