//! The checks that keep simulated sensors from damaging real data: by invented values, or as clones.

use anyhow::{Context, Result, bail};
use pastnet_client::Query;
use pastnet_deployment::{Deployment, SensorClass, generate_sensors};
use pastnet_evidence::{Coordinates, Registry, Sensor};
use pastnet_fleet::Fleet;
use pastnet_protocol::SensorId;

use crate::confirmation::require_confirmation;
use crate::connection::Connection;

/// With the value `1`, it confirms synthetic values for every site.
const ALLOW_SYNTHETIC_VARIABLE: &str = "PASTNET_ALLOW_SYNTHETIC_VALUES";
/// Covers two roundings of generated coordinates.
const LATITUDE_TOLERANCE_DEGREES: f64 = 1.5e-5;

/// Recognizes the definitions that `--sensors N` generates.
struct GeneratedSensors<'a> {
    registry: &'a Registry,
    /// Of all stations that have one, ascending.
    station_latitudes: Vec<f64>,
    has_unlocated_station: bool,
}

impl<'a> GeneratedSensors<'a> {
    fn new(registry: &'a Registry) -> Self {
        let stations = registry.list_stations();
        let mut station_latitudes =
            Vec::from_iter(stations.filter_map(|station| Some(station.coordinates?.latitude)));
        station_latitudes.sort_by(f64::total_cmp);
        Self {
            registry,
            has_unlocated_station: station_latitudes.len() < registry.list_stations().count(),
            station_latitudes,
        }
    }

    /// Returns whether `id` or the first of its predecessors was generated, and `id` is still at that site.
    fn contains_sensor(&self, id: SensorId) -> bool {
        let registry = self.registry;
        let lineage = std::iter::successors(registry.get_original_sensor(id), |sensor| {
            registry.get_original_sensor(sensor.predecessor?)
        });
        // A stolen operator key can sign a cycle of predecessors.
        let max_length = registry.get_sensor_count(id.cell()) as usize;
        (lineage.take(max_length).last().zip(registry.get_sensor(id)))
            .is_some_and(|(first, present)| first.site == present.site && self.is_generated(first))
    }

    fn is_generated(&self, sensor: &Sensor) -> bool {
        let number = sensor.name.rsplit('-').next();
        let Some(number) = number.and_then(|text| text.parse::<u32>().ok()) else {
            return false;
        };
        let class = SensorClass {
            count: 1,
            variable_count: sensor.variables.len(),
            ..SensorClass::default()
        };
        // Beside a station at the origin, the coordinates are the sensor's offset from its station.
        let origin = Coordinates {
            latitude: 0.0,
            longitude: 0.0,
        };
        let expected = generate_sensors(number as usize, &[class], &[Some(origin)]).remove(0);
        let is_beside_station = match sensor.coordinates.zip(expected.coordinates) {
            Some((own, offset)) => self.has_station_at(own.latitude - offset.latitude),
            None => self.has_unlocated_station,
        };
        is_beside_station
            && (&sensor.name, &sensor.site) == (&expected.name, &expected.site)
            && (&sensor.variables, &sensor.attributes)
                == (&expected.variables, &expected.attributes)
    }

    fn has_station_at(&self, latitude: f64) -> bool {
        let index = (self.station_latitudes)
            .partition_point(|other| *other < latitude - LATITUDE_TOLERANCE_DEGREES);
        (self.station_latitudes.get(index))
            .is_some_and(|other| *other <= latitude + LATITUDE_TOLERANCE_DEGREES)
    }
}

/// Asks for confirmation if a sensor of `fleet` that takes readings is from a sensor table, unless
/// `is_confirmed` or [`ALLOW_SYNTHETIC_VARIABLE`] is set.
pub fn confirm_synthetic_values(
    fleet: &Fleet,
    registry: &Registry,
    is_confirmed: bool,
) -> Result<()> {
    if is_confirmed || std::env::var_os(ALLOW_SYNTHETIC_VARIABLE).is_some_and(|it| it == "1") {
        return Ok(());
    }
    let generated = GeneratedSensors::new(registry);
    let mut imported = (fleet.list_sensors())
        .filter(|info| !registry.is_sensor_retired(info.id) && !generated.contains_sensor(info.id));
    let Some(first) = imported.next() else {
        return Ok(());
    };
    eprintln!(
        "{} sensor(s) are from a sensor table, such as {:?}. Their invented values would verify, count \
         in their sites' totals, and could never be removed. On a trial deployment, \
         {ALLOW_SYNTHETIC_VARIABLE}=1 allows that.",
        imported.count() + 1,
        first.name
    );
    require_confirmation("Add invented values to their sites?", false)
}

/// Fails if a sensor that gets its first state in `fleet` has readings, because it then runs elsewhere.
/// If the stations cannot tell, it asks for confirmation unless `is_confirmed`.
pub fn require_unused_sensors(
    fleet: &Fleet,
    deployment: &Deployment,
    is_confirmed: bool,
) -> Result<()> {
    let sensors = fleet.list_new_sensors();
    if sensors.is_empty() || deployment.has_original_sensor_directory() {
        return Ok(());
    }
    match find_used_sensor(deployment, sensors) {
        Ok(None) => Ok(()),
        Ok(Some(name)) => bail!(
            "sensor {name:?} has readings, and this machine lacks its state, as after a restore. A \
             second state would be a clone; `pastnet replace-sensor` gives its site a new device"
        ),
        Err(error) => {
            tracing::warn!("cannot check that no other machine has issued the sensors: {error:#}");
            let is_confirmed = is_confirmed || has_first_station_keys(deployment)?;
            require_confirmation("A second state would be a clone. Issue them?", is_confirmed)
        }
    }
}

/// Returns whether `deployment` has the keys of its first station. No backup has them, so they identify
/// the machine on which an earlier release ran `init`.
fn has_first_station_keys(deployment: &Deployment) -> Result<bool> {
    let registry = deployment.load_registry()?;
    let first = registry.list_stations().next();
    let directory = first.and_then(|station| deployment.open_station(&station.name).ok());
    Ok(directory.is_some_and(|it| it.get_keys_directory().exists()))
}

/// Returns the name of one of `sensors` that has a reading.
fn find_used_sensor(deployment: &Deployment, sensors: &[SensorId]) -> Result<Option<String>> {
    let connection = Connection::open(deployment.get_directory())?;
    for page in connection.read_pages(Query::new(sensors.to_vec(), 0, u64::MAX)) {
        if let Some(series) = page?.series.iter().find(|it| !it.readings.is_empty()) {
            let registry = connection.client.get_registry();
            let sensor = registry.get_sensor(series.sensor);
            return Ok(Some(
                sensor.context("the sensor has no definition")?.name.clone(),
            ));
        }
    }
    Ok(None)
}
