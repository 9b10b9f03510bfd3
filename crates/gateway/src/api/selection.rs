//! Resolves the `sensor`, `site`, `variable`, `from` and `to` parameters.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pastnet_evidence::Sensor;
use pastnet_protocol::SensorId;

use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::limits;
use crate::parameters::Parameters;
use crate::scan::check_expected_readings;
use crate::state::{DECLARATION_MAX_AGE, Gateway, ReadPermit};

pub struct Selection {
    pub catalog: Arc<Catalog>,
    /// Ascending and not empty.
    pub sensors: Vec<SensorId>,
    pub variable: Option<String>,
    pub range_ms: Range<u64>,
}

impl Selection {
    /// Selects the named sensors and those of the named sites, keeping the ones that measure `variable`.
    /// With no sensor or site, `variable` alone selects.
    pub async fn resolve(gateway: &Gateway, parameters: &mut Parameters) -> ApiResult<Self> {
        let (names, sites) = (parameters.take_all("sensor"), parameters.take_all("site"));
        let variable = parameters.take_text("variable")?;
        let range_ms = parameters.take_range_ms()?;
        if names.is_empty() && sites.is_empty() && variable.is_none() {
            return Err(ApiError::invalid(
                "expected at least one of sensor, site and variable",
            ));
        }
        // A site or a variable may have gained a sensor that this gateway has not seen yet.
        if names.is_empty() || !sites.is_empty() {
            let (_, has_quorum) = gateway.refresh_catalog(DECLARATION_MAX_AGE).await;
            if !has_quorum && sites.is_empty() {
                return Err(ApiError::no_quorum(
                    "variable alone selects from every cell, and some cell has no quorum",
                ));
            }
        }
        let (catalog, sensors) = gateway
            .find_in_catalog(|catalog| find_sensors(catalog, &names, &sites, variable.as_deref()))
            .await?;
        if sensors.len() > limits::MAX_SENSORS {
            let message = format!(
                "the selection has {} sensors; the limit is {}",
                sensors.len(),
                limits::MAX_SENSORS
            );
            return Err(ApiError::limit_exceeded(message));
        }
        Ok(Self {
            catalog,
            sensors,
            variable,
            range_ms,
        })
    }

    pub fn list_definitions(&self) -> Vec<(SensorId, &Sensor)> {
        self.sensors
            .iter()
            .map(|sensor| (*sensor, self.catalog.get_sensor(*sensor)))
            .collect()
    }

    /// Checks the range limit and waits for a permit of the selection's size.
    pub async fn acquire_permit(&self, gateway: &Gateway) -> ApiResult<ReadPermit> {
        let definitions = self
            .sensors
            .iter()
            .map(|sensor| self.catalog.get_sensor(*sensor));
        let expected_count = check_expected_readings(definitions, &self.range_ms)?;
        gateway
            .acquire_permit(expected_count > limits::BULK_READING_COUNT)
            .await
    }
}

/// Takes the `sensor` parameter of an endpoint that serves exactly one sensor.
pub async fn resolve_one_sensor(
    gateway: &Gateway,
    parameters: &mut Parameters,
) -> ApiResult<(Arc<Catalog>, SensorId)> {
    let name = parameters
        .take_text("sensor")?
        .ok_or_else(|| ApiError::invalid("sensor is required"))?;
    gateway
        .find_in_catalog(|catalog| find_sensor(catalog, &name))
        .await
}

pub fn find_sensor(catalog: &Catalog, name: &str) -> ApiResult<SensorId> {
    catalog
        .registry
        .find_sensor(name)
        .ok_or_else(|| ApiError::not_found(format!("sensor {name:?} is not in the registry")))
}

/// Returns the channel on which `sensor` reports `variable`.
pub fn find_channel(sensor: &Sensor, variable: &str) -> Option<usize> {
    sensor
        .variables
        .iter()
        .position(|known| known.name == variable)
}

fn find_sensors(
    catalog: &Catalog,
    names: &[String],
    sites: &[String],
    variable: Option<&str>,
) -> ApiResult<Vec<SensorId>> {
    let mut sensors = names
        .iter()
        .map(|name| find_sensor(catalog, name))
        .collect::<ApiResult<BTreeSet<_>>>()?;
    for name in sites {
        let index = catalog
            .find_site(name)
            .ok_or_else(|| ApiError::not_found(format!("site {name:?} is not in the registry")))?;
        sensors.extend(&catalog.sites[index].sensors);
    }
    if sensors.is_empty() {
        sensors.extend(&catalog.sensors);
    }
    if let Some(variable) = variable {
        sensors.retain(|sensor| find_channel(catalog.get_sensor(*sensor), variable).is_some());
        if sensors.is_empty() {
            return Err(ApiError::not_found(format!(
                "no selected sensor measures the variable {variable:?}"
            )));
        }
    }
    Ok(sensors.into_iter().collect())
}
