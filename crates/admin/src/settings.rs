//! Ends of service, the deployment's settings, and the migration of its records.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use pastnet_deployment::{SiteMigrationReport, list_station_cells, list_unmigrated_sites};
use pastnet_evidence::{DeliveryLimit, Device, Record, RecordBody, RecordKey};
use pastnet_protocol::StationId;

use crate::Session;
use crate::replacement::{deliver_retirement, wait_until_spool_is_empty};

impl Session {
    fn publish_record(&self, key: RecordKey, body: RecordBody) -> Result<()> {
        let mut builder = self.start_change(key)?;
        builder.add_record(body)?;
        self.commit_change(builder.finish())?;
        self.publish_changes().map(drop)
    }

    /// Returns the stations called `names`. Fails if one holds a slot.
    pub fn find_relays(&self, names: &[String]) -> Result<Vec<StationId>> {
        self.refresh_all_cells(&[])?;
        let find_relay = |name: &String| {
            let station = self.find_station(name)?.id;
            ensure!(
                list_station_cells(&self.get_registry(), station).is_empty(),
                "station {name:?} holds a slot; use `pastnet replace-station`"
            );
            Ok(station)
        };
        names.iter().map(find_relay).collect()
    }

    /// Returns the names of the sensors in service that no station in service but `relays` hears.
    pub fn list_sensors_heard_only_by(&self, relays: &[StationId]) -> Result<Vec<String>> {
        let registry = self.get_registry();
        let coverage = self.deployment.load_current_coverage(&registry)?;
        let is_lost = |station: &StationId| {
            relays.contains(station) || !registry.is_station_in_service(*station)
        };
        let sensors = registry.list_sensors().filter(|(id, _)| {
            let audible = coverage.get_audible_stations(*id);
            !audible.is_empty() && audible.iter().all(is_lost) && !registry.is_sensor_retired(*id)
        });
        Ok(sensors.map(|(_, sensor)| sensor.name.clone()).collect())
    }

    /// Ends the service of `devices` from now on, and returns the new records. A device whose
    /// service has ended gets none. Needs the operator key.
    pub fn retire_devices(&self, devices: &[Device], reason: &str) -> Result<Vec<Record>> {
        let stations = devices.iter().filter_map(|device| match device {
            Device::Station(station) => Some(*station),
            _ => None,
        });
        for station in stations.clone() {
            self.block_on(wait_until_spool_is_empty(self, station, Duration::ZERO))?;
        }
        let records =
            self.publish_operator_change(|builder| builder.end_service(devices, reason))?;
        let registry = self.get_registry();
        self.block_on(join_all(stations.map(|station| {
            let ends = registry.list_service_end_records(Device::Station(station));
            deliver_retirement(self, station, ends.to_vec())
        })));
        Ok(records)
    }

    /// Sets the maximum delivery delay of the readings that arrive from now on and are not overdue yet.
    /// Needs the root key.
    pub fn set_delivery_limit(&self, mut limit: DeliveryLimit) -> Result<()> {
        // Any limit can turn out to be a raise, if a cell first stores a lower one of another machine.
        limit.keeps_overdue = true;
        self.publish_record(
            self.deployment.load_root_key()?,
            RecordBody::DeliveryLimit(limit),
        )
    }

    /// Sets the zone in which people type local times. Needs the operator key.
    pub fn set_time_zone(&self, name: &str) -> Result<()> {
        self.publish_record(
            self.deployment.load_operator_key()?,
            RecordBody::TimeZone(name.to_owned()),
        )
    }

    /// Reissues the unsalted definitions, ends the rules of release 0.2, confirms the definitions and migrates the sites. Returns the
    /// number of the first, the records that the second exempts, and the outcome of the third. The caller
    /// refreshes all scopes first. Needs the root key, and the authority key for the cells that lack value secrets.
    pub fn migrate_registry(&self) -> Result<(usize, Vec<Record>, SiteMigrationReport)> {
        let mut builder = self.start_change(self.deployment.load_root_key()?)?;
        let count = builder.migrate_definitions()?;
        let exempt_records = builder.migrate_rules()?;
        builder.confirm_definitions()?;
        let (mut cells, registry) = (builder.get_registry().list_cells(), builder.get_registry());
        cells.retain(|cell| registry.list_value_secrets(*cell).next().is_none());
        if !cells.is_empty() {
            builder.add_value_secrets(&self.deployment.load_issuer()?, &cells)?;
        }
        let sites = builder.migrate_sites(&list_unmigrated_sites(builder.get_registry()))?;
        self.commit_change(builder.finish())?;
        self.publish_changes()?;
        Ok((count, exempt_records, sites))
    }
}
