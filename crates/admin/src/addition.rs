//! Adds stations, cells and sensors, replaces sensors, and changes station addresses.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use pastnet_client::{list_defining_cells, list_site_cells};
use pastnet_deployment::{
    Change, ChangeBuilder, Inventory, PlanReport, QueuedRow, RadioPlan, StationAddresses,
    create_placement_rng,
};
use pastnet_evidence::read::{Request, Response};
use pastnet_evidence::{AddressChange, Device, RecordBody, Registry};
use pastnet_protocol::{CellId, SensorId, StationId};
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::replacement::send_short_request;
use crate::{Session, Update};

/// Stations and sensors to add to a deployment.
pub struct Addition {
    pub inventory: Inventory,
    /// How many cells the new stations form; by default as many as the reliable ones fill.
    pub cell_count: Option<usize>,
    /// The cells without a quorum.
    pub unreachable_cells: Vec<CellId>,
}

impl Session {
    /// Fails if `addition` or `update` concerns one of the unreachable cells. A station concerns every cell,
    /// and so does an id or a site that the registry lacks.
    pub fn require_reachable_cells(&self, addition: &Addition, update: &Update) -> Result<()> {
        let (registry, unreachable) = (self.get_registry(), &addition.unreachable_cells);
        let Some(first_cell) = unreachable.first() else {
            return Ok(());
        };
        ensure!(
            addition.inventory.stations.is_empty() && !update.changes_stations(),
            "cell {first_cell} has no quorum, and every cell must store a station's definition"
        );
        let find_unreachable =
            |cells: Vec<CellId>| cells.into_iter().find(|cell| unreachable.contains(cell));
        let defining_cell = find_unreachable(list_defining_cells(&registry));
        if let (Some(cell), Some(sensor)) = (defining_cell, addition.inventory.sensors.first()) {
            bail!(
                "cell {cell} has no quorum, and may already have the id {:?} or its site; repeat the \
                 command once that cell has a quorum, or queue the new rows with --offline",
                sensor.name
            );
        }
        for site in update.list_sites(&registry) {
            let cells = list_site_cells(&registry, &[&site]);
            if let Some(cell) = cells.map_or(defining_cell, find_unreachable) {
                bail!(
                    "cell {cell} has no quorum, and may have a device or a record of site {site:?}"
                );
            }
        }
        Ok(())
    }

    /// Fetches the records of a quorum of each cell of [`list_defining_cells`].
    pub(crate) fn refresh_defining_cells(&self) -> Result<()> {
        self.run_refresh(
            (self.client).refresh_all_cells(|registry| Some(list_defining_cells(registry))),
        )
    }

    /// Commits `addition` unless `is_dry_run`, and returns the resulting plan. Stations need the
    /// root and authority keys; sensors need the operator key.
    ///
    /// Offline or beside new stations, the sensors only become queued rows. Their definitions could
    /// otherwise wait for days, and count as silent devices of their sites.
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
        let (mut new_cells, old_cells) = (
            builder.get_registry().list_cells(),
            self.get_registry().list_cells(),
        );
        new_cells.retain(|cell| !old_cells.contains(cell));
        if !new_cells.is_empty() {
            builder.add_value_secrets(&self.deployment.load_issuer()?, &new_cells)?;
        }
        require_distinct_addresses(&builder)?;
        if !stations.is_empty() {
            builder.prepare_confirmation()?;
        }
        let mut change = builder.finish();
        let mut sensors = addition.inventory.sensors;
        if self.deployment.load_radio_settings()?.is_some() {
            RadioPlan::assign_window_lengths(&mut sensors);
        }
        let mut rows = self.deployment.load_queued_rows()?;
        let is_signed = !self.is_offline && stations.is_empty() && rows.is_empty();
        let mut planned = None;
        if !rows.is_empty() || !sensors.is_empty() {
            let mut builder = self.start_row_change(change.registry.clone())?;
            builder.close_cells(&addition.unreachable_cells);
            if is_signed {
                builder.close_cells(&change.registry.list_unconfirmed_cells());
            }
            builder.add_rows(&rows)?;
            builder.add_sensors(&sensors)?;
            planned = Some(builder.finish());
        }
        let plan = planned.as_ref().unwrap_or(&change);
        self.check_radio_plan(plan)?;
        let report = PlanReport::new(&plan.registry, &plan.coverage);
        match planned {
            Some(planned) if is_signed => change = planned,
            Some(_) => {
                rows.extend(sensors.into_iter().map(QueuedRow::from));
                change.queued_rows = Some(rows);
            }
            None => {}
        }
        if !is_dry_run {
            self.commit_change(change)?;
        }
        Ok(report)
    }

    /// Fails if `change` overloads a radio channel.
    pub(crate) fn check_radio_plan(&self, change: &Change) -> Result<()> {
        let Some(settings) = self.deployment.load_radio_settings()? else {
            return Ok(());
        };
        let registry = self.get_registry();
        let previous = (
            &*registry,
            &self.deployment.load_current_coverage(&registry)?,
        );
        RadioPlan::check_change(settings, [previous, (&change.registry, &change.coverage)])
    }

    /// Continues the site of sensor `name` under a new device called `new_name`. A rerun, on any
    /// machine, completes it. Needs the operator key. With `has_same_register`, it continues its counters too.
    pub fn replace_sensor(
        &self,
        name: &str,
        new_name: &str,
        has_same_register: bool,
    ) -> Result<()> {
        let key = self.deployment.load_operator_key()?;
        let sensors = self.find_sensors(&[name.to_owned()])?;
        if self.get_registry().find_sensor(new_name).is_none() {
            (self.refresh_defining_cells())
                .with_context(|| format!("cannot check that no cell has the id {new_name:?}"))?;
        }
        let registry = self.get_registry();
        let sensor = sensors[0];
        ensure!(
            registry.list_named_sensors(name) == [sensor],
            "several sensors have the id {name:?}; `pastnet retire` it, and `pastnet add` the new device"
        );
        if let Some(successor) = registry.get_successor(sensor)
            && registry.find_sensor(new_name) == Some(successor)
        {
            self.publish_changes()?;
            return self.complete_sensors(&[successor], Some(sensor));
        }
        if (self
            .deployment
            .load_current_coverage(&registry)?
            .get_audible_stations(sensor))
        .is_empty()
        {
            tracing::warn!(
                "another machine added {name:?}, so {new_name:?} gets the nearest stations as relays; \
                 name other audible stations with `pastnet add --update` before you export it"
            );
        }
        let mut builder = self.start_change(key)?;
        builder.replace_logger(sensor, new_name, has_same_register)?;
        self.commit_change(builder.finish())?;
        self.publish_changes().map(drop)
    }

    /// Signs what follows the definitions of `sensors` if the machine that published them was
    /// interrupted: their sites' device lists and links, and the end of service of `replaced`.
    pub fn complete_sensors(&self, sensors: &[SensorId], replaced: Option<SensorId>) -> Result<()> {
        if sensors.is_empty() {
            return Ok(());
        }
        self.await_attestations(&sensors.iter().map(|sensor| sensor.cell()).collect())?;
        let registry = self.get_registry();
        let get_device = |id: &SensorId| Some((registry.get_sensor(*id)?.site.clone(), *id));
        let devices = Vec::from_iter(sensors.iter().filter_map(get_device));
        let descriptions = sensors.iter().filter_map(|id| registry.get_sensor(*id));
        let site_ids = BTreeSet::from_iter(descriptions.map(|it| it.get_site_id().to_owned()));
        let mut builder = self.start_change(self.deployment.load_operator_key()?)?;
        builder.add_site_lists(devices)?;
        let replaced = replaced.filter(|sensor| registry.lacks_end_of_service(*sensor));
        let replaced = replaced.map(Device::Sensor);
        builder.end_service(replaced.as_slice(), "Replaced")?;
        let change = builder.finish();
        if !change.records.is_empty() {
            self.commit_change(change)?;
            self.publish_changes()?;
        }
        self.check_published_sites(&site_ids, &registry)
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
        require_free_metrics_port(builder.get_registry(), id)?;
        let change = builder.finish();
        let request = Request::PutRecords {
            records: change.records.clone(),
        };
        self.commit_change(change)?;
        let response = self.block_on(send_short_request(self, id, &request));
        if !matches!(response, Some(Ok(Response::Stored))) {
            tracing::warn!(
                "station {name} does not answer; set its new addresses under [listen] in its station.toml"
            );
        }
        self.publish_changes().map(drop)
    }
}

/// Fails if the metrics port of station `id` is one of its earlier backhaul ports. The station binds
/// those first, because a stolen operator key could otherwise close them.
pub(crate) fn require_free_metrics_port(registry: &Registry, id: StationId) -> Result<()> {
    let Some(station) = registry.get_station(id) else {
        return Ok(());
    };
    let suffix = format!(":{}", station.metrics_address.port());
    ensure!(
        !(registry.list_backhaul_fallbacks(station).iter()).any(|it| it.ends_with(&suffix)),
        "the metrics address {} of station {:?} has an earlier backhaul port, on which the station \
         still listens; give it another one with --metrics-address, or in the table",
        station.metrics_address,
        station.name
    );
    Ok(())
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
                bail!(
                    "stations {other_name:?} and {:?} both have the host {address}",
                    station.name
                );
            }
        }
    }
    Ok(())
}
