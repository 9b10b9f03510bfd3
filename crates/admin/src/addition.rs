//! Adds stations, cells and sensors, replaces sensors, and changes station addresses.

use anyhow::Result;
use pastnet_client::Client;
use pastnet_deployment::{
    ChangeBuilder, Inventory, PlanReport, StationAddresses, create_placement_rng,
};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{AddressChange, RecordBody};
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::Session;

/// Stations and sensors to add to a deployment.
pub struct Addition {
    pub inventory: Inventory,
    /// How many cells the new stations form; by default as many as the reliable ones fill.
    pub cell_count: Option<usize>,
}

impl Session {
    /// Commits `addition` unless `is_dry_run`, and returns the resulting plan. Stations need the
    /// root and authority keys; sensors need the operator key.
    pub fn add_to_deployment(
        &self,
        mut addition: Addition,
        is_dry_run: bool,
    ) -> Result<PlanReport> {
        let key = match addition.inventory.stations.is_empty() {
            true => self.deployment.load_operator_key()?,
            false => self.deployment.load_root_key()?,
        };
        self.editor
            .assign_local_addresses(&mut addition.inventory.stations)?;
        let mut builder = self.start_change(key)?;
        let mut rng = OsRng.unwrap_err();
        let stations = builder.add_stations(&addition.inventory.stations, &mut rng)?;
        let mut placement_rng = create_placement_rng(&addition.inventory.stations);
        builder.add_cells(&stations, addition.cell_count, &mut placement_rng)?;
        if !addition.inventory.sensors.is_empty() {
            // A root-signed definition would displace any sensor that has its number.
            builder.set_key(self.deployment.load_operator_key()?);
        }
        builder.add_sensors(&addition.inventory.sensors)?;
        require_distinct_addresses(&builder)?;
        let change = builder.finish();
        let report = PlanReport::new(&change.registry, &change.coverage);
        if !is_dry_run {
            self.commit_change(change)?;
        }
        Ok(report)
    }

    /// Continues the site of sensor `name` under a new device called `new_name`. A rerun only
    /// completes the publication. Needs the operator key.
    pub fn replace_sensor(&self, name: &str, new_name: &str) -> Result<()> {
        let key = self.deployment.load_operator_key()?;
        // `new_name` and the site's other devices can be in any cell.
        self.try_refresh_all_cells();
        let sensor = self.find_sensors(&[name.to_owned()])?[0];
        let registry = self.get_registry();
        if registry
            .find_sensor(new_name)
            .is_none_or(|new_sensor| registry.get_successor(sensor) != Some(new_sensor))
        {
            let mut builder = self.start_change(key)?;
            builder.replace_sensor(sensor, new_name)?;
            self.commit_change(builder.finish())?;
        }
        self.publish_changes().map(drop)
    }

    /// Publishes new addresses for station `name`. Needs the operator key.
    pub fn move_station(&self, name: &str, addresses: StationAddresses) -> Result<()> {
        // The station's cell may have no quorum until its members' addresses are corrected.
        self.try_refresh_all_cells();
        let id = self.find_station(name)?.id;
        let mut builder = self.start_change(self.deployment.load_operator_key()?)?;
        builder.add_records(vec![RecordBody::AddressChange(AddressChange {
            station: id,
            addresses: Some(addresses),
        })])?;
        require_distinct_addresses(&builder)?;
        let change = builder.finish();
        // The station must learn its new addresses while the client still knows the old ones.
        let request = Request::PutRecords {
            records: change.records.clone(),
        };
        let old_client = Client::open(&self.deployment)?;
        self.commit_change(change)?;
        if !matches!(
            self.runtime.block_on(old_client.request(id, &request)),
            Ok(Response::Stored)
        ) {
            tracing::warn!(
                "station {name} does not answer; set its new addresses under [listen] in its station.toml"
            );
        }
        self.publish_changes().map(drop)
    }
}

/// Fails if two stations in service have the same backhaul address.
pub(crate) fn require_distinct_addresses(builder: &ChangeBuilder) -> Result<()> {
    let registry = builder.get_registry();
    let mut names = std::collections::HashMap::new();
    for station in registry
        .list_stations()
        .filter(|station| registry.is_station_in_service(station.id))
    {
        for address in &station.backhaul_addresses {
            if let Some(other_name) = names.insert(address, &station.name) {
                anyhow::bail!(
                    "stations {other_name:?} and {:?} both have the host {address}",
                    station.name
                );
            }
        }
    }
    Ok(())
}
