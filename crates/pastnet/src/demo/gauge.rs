//! The demo's sensors and their data, from a real USGS river gauge.

use anyhow::Result;
use pastnet_deployment::DeploymentSpec;
use pastnet_evidence::{Coordinates, Variable};
use pastnet_table::logger::{ColumnOptions, LoggerColumn};

const SAMPLE: &str = include_str!("../../../../samples/usgs_03287500_iv.rdb");
const SITE: &str = "kentucky-river-lock-4";
const SITE_COORDINATES: Coordinates = Coordinates {
    latitude: 38.2017,
    longitude: -84.8817,
};
/// The stations lie on a circle of this radius around the site.
const STATION_DISTANCE_DEGREES: f64 = 0.1;
const STATION_COUNT: usize = 7;

/// One sensor at the gauge.
pub(super) struct Gauge {
    pub(super) name: &'static str,
    pub(super) unit: &'static str,
    column: &'static str,
}

/// The first is the one that is stolen, and the second is cloned.
pub(super) const GAUGES: [Gauge; 4] = [
    Gauge {
        name: "discharge",
        unit: "ft3/s",
        column: "02_00060",
    },
    Gauge {
        name: "stage",
        unit: "ft",
        column: "07_00065",
    },
    Gauge {
        name: "temperature",
        unit: "degC",
        column: "01_00010",
    },
    Gauge {
        name: "rainfall",
        unit: "in",
        column: "22_00045",
    },
];

impl Gauge {
    pub(super) fn parse_column(&self) -> Result<LoggerColumn> {
        Ok(LoggerColumn::parse(
            SAMPLE,
            self.column,
            &ColumnOptions::default(),
        )?)
    }
}

/// Returns one cell of seven stations and the sensors of [`GAUGES`].
pub(super) fn create_spec() -> DeploymentSpec {
    let mut spec = DeploymentSpec::generate(STATION_COUNT, GAUGES.len());
    spec.parameters.testimony_interval_ms = 1_000;
    for (index, station) in spec.stations.iter_mut().enumerate() {
        let (sine, cosine) =
            (index as f64 / STATION_COUNT as f64 * std::f64::consts::TAU).sin_cos();
        station.coordinates = Some(Coordinates {
            latitude: SITE_COORDINATES.latitude + STATION_DISTANCE_DEGREES * sine,
            longitude: SITE_COORDINATES.longitude + STATION_DISTANCE_DEGREES * cosine,
        });
    }
    for (sensor, gauge) in spec.sensors.iter_mut().zip(&GAUGES) {
        sensor.name = gauge.name.to_owned();
        sensor.site = SITE.to_owned();
        sensor.coordinates = Some(SITE_COORDINATES);
        sensor.variables = [Variable {
            name: gauge.name.to_owned(),
            unit: gauge.unit.to_owned(),
        }]
        .into();
    }
    // With one reading per window, each forgery fails by itself and not because of its neighbour.
    spec.sensors[..2]
        .iter_mut()
        .for_each(|sensor| sensor.window_length = Some(1));
    spec
}
