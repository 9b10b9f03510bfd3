//! Which devices describe a site at present.

use std::collections::BTreeMap;

use pastnet_evidence::{Attributes, Coordinates, Registry, Sensor};
use pastnet_protocol::SensorId;

use crate::list_descriptions;

/// What the devices that are or were at a site say about it.
#[derive(Default)]
pub struct SiteDescription<'a> {
    /// In the order of their last arrival, each with its last description there.
    pub devices: Vec<(SensorId, &'a Sensor)>,
    /// The latest that a device had while it was at the site.
    pub coordinates: Option<Coordinates>,
}

/// Returns, for each attribute name, the value in the last of `descriptions` that has it.
pub fn merge_attributes<'a>(descriptions: impl Iterator<Item = &'a Sensor>) -> Attributes {
    descriptions.flat_map(|it| it.attributes.clone()).collect()
}

/// Describes each site by those descriptions of `sensors` that `is_included` accepts.
pub fn describe_sites<'a>(
    registry: &'a Registry,
    sensors: impl Iterator<Item = SensorId>,
    is_included: impl Fn(&Sensor) -> bool,
) -> BTreeMap<&'a str, SiteDescription<'a>> {
    let mut descriptions = Vec::new();
    for id in sensors {
        let mut previous_site = None;
        for (range_ms, sensor) in list_descriptions(registry, id).filter(|it| is_included(it.1)) {
            let is_arrival = previous_site.replace(&sensor.site) != Some(&sensor.site);
            descriptions.push((
                range_ms.start.max(sensor.installed_at_ms),
                id,
                sensor,
                is_arrival,
            ));
        }
    }
    descriptions.sort_by_key(|(from_ms, ..)| *from_ms);
    let mut sites = BTreeMap::<_, SiteDescription<'_>>::new();
    for (_, id, sensor, is_arrival) in descriptions {
        let site = sites.entry(sensor.site.as_str()).or_default();
        site.devices.retain(|it| it.0 != id || !is_arrival);
        match site.devices.iter_mut().find(|it| it.0 == id) {
            Some(device) => device.1 = sensor,
            None => site.devices.push((id, sensor)),
        }
        site.coordinates = sensor.coordinates.or(site.coordinates);
    }
    sites
}
