//! The proof of the records that the pages of evidence do not list: those that a site stores in another
//! cell, and the later amendments of a device that has left a site.

use std::collections::BTreeMap;

use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use pastnet_rows::{format_timestamp, intersect_ranges};

use crate::records_file::collect_listed_ids;
use crate::{Findings, Header};

/// An archive's checkpoints of two cells can be this far apart.
const MAX_PAGE_LAG_MS: u64 = 2 * 3_600_000;

impl Findings {
    /// Lowers the as-of times to those of the pages of each remote home and of each moved device, and objects
    /// if those are missing or old. `record_times_ms` has the latest as-of time of each sensor's record pages.
    pub(crate) fn check_dependent_sensors(
        &mut self,
        [registry, newer_registry]: [&Registry; 2],
        header: &Header,
        record_times_ms: &BTreeMap<SensorId, u64>,
    ) {
        let mut times_ms = record_times_ms.clone();
        let mut dependencies = BTreeMap::<SensorId, u64>::new();
        for sensor in &self.sensors {
            let time_ms = times_ms.entry(sensor.id).or_default();
            *time_ms = sensor.latest_as_of_ms.max(*time_ms);
            for home in registry.list_remote_homes(sensor.id) {
                let until_ms = dependencies.entry(home).or_default();
                *until_ms = sensor.complete_until_ms.max(*until_ms);
            }
        }
        if header.version > 5 {
            self.find_moved_devices([registry, newer_registry], header);
        }
        let end_ms = self
            .sensors
            .iter()
            .map(|sensor| sensor.complete_until_ms)
            .max();
        dependencies.extend(
            self.moved_devices
                .keys()
                .map(|id| (*id, end_ms.unwrap_or(0))),
        );
        for (sensor, until_ms) in dependencies {
            let as_of_ms = times_ms.get(&sensor).copied();
            match as_of_ms.filter(|it| it.saturating_add(MAX_PAGE_LAG_MS) >= until_ms) {
                Some(as_of_ms) => {
                    self.as_of_ms = self.as_of_ms.min(as_of_ms);
                    self.declarations_as_of_ms = self.declarations_as_of_ms.min(as_of_ms);
                }
                None => self.missing_evidence.push(format!(
                    "a site depends on the records of device {}, whose summaries {}, so some may be left out; use a new exhibit",
                    sensor.0,
                    as_of_ms.map_or("are missing".to_owned(), |it| format!("end at {}", format_timestamp(it))),
                )),
            }
        }
    }

    /// Sets `moved_devices`. Objects to one whose amendments no summary confirms, or that has the site for
    /// longer under `newer_registry`.
    fn find_moved_devices(&mut self, [registry, newer_registry]: [&Registry; 2], header: &Header) {
        let (period_ms, listed_ids) = (
            header.get_extent_ms(),
            collect_listed_ids(registry, &header.record_pages),
        );
        for site in &header.sites {
            for id in registry.list_site_devices(site) {
                let extents_ms =
                    [registry, newer_registry].map(|it| it.get_site_extent_ms(id, &[site]));
                let is_later =
                    (registry.get_sensor(id)).is_none_or(|it| it.installed_at_ms >= period_ms.end);
                if is_later || extents_ms[0] == (0..u64::MAX) {
                    continue;
                }
                self.moved_devices
                    .insert(id, registry.get_site_extent_ms(id, &header.sites));
                let is_omitted = self.sensors.iter().all(|sensor| sensor.id != id);
                let mut changes = registry.list_sensor_changes(id).iter();
                if is_omitted && changes.any(|it| !listed_ids.contains(&(id, it.record.id()))) {
                    self.missing_evidence.push(format!(
                        "the stations' summaries do not confirm that device {} was not at site {site:?}; use a new exhibit",
                        id.0
                    ));
                }
                let [old_ms, new_ms] = extents_ms.map(|it| intersect_ranges(&it, &period_ms));
                if !is_omitted && !new_ms.is_empty() && intersect_ranges(&old_ms, &new_ms) != new_ms
                {
                    self.missing_evidence.push(format!(
                        "under the newer records, device {} was at site {site:?} for longer than its evidence shows",
                        id.0
                    ));
                }
            }
        }
    }
}
