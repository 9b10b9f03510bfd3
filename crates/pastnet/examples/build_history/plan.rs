//! What happens at which site and time, as a function of the arguments alone.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::{Result, ensure};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{DeploymentSpec, SensorClass, StationAddresses};
use pastnet_evidence::{
    KEY_PERIOD_MS, Registry, SeriesEffect, SeriesEntry, get_key_period, get_period_start_ms,
};
use pastnet_protocol::{Decimal, SensorId};

use crate::arguments::{Arguments, Shape};
use crate::device::{Device, Source};
use crate::readings_file::{DatedSeries, load_dated_series};
use crate::season;
use crate::signal::{Kind, Signal, create_rating};

pub const SLOT_COUNT: usize = 7;
pub const MINUTE_MS: u64 = 60_000;
pub const HOUR_MS: u64 = KEY_PERIOD_MS;
pub const DAY_MS: u64 = 24 * HOUR_MS;
/// Precedes the name of a station that the history replaces. Its successor has the plain name.
pub const RETIRED_PREFIX: &str = "retired-";
/// Precedes the site's number in the name of its second device.
pub const SUCCESSOR_PREFIX: &str = "successor-";
/// A history of less than this many months still has as many maintenance rounds.
const MIN_ROUND_COUNT: u32 = 8;
const STATION_PORT: u16 = 7300;

pub struct Plan {
    pub shape: Option<Shape>,
    pub is_season: bool,
    pub has_archive: bool,
    pub cell_count: usize,
    /// Of the backhaul and the radio of the first station.
    first_addresses: Option<[Ipv4Addr; 2]>,
    /// The generated sites with a history. The live sensors and then `dated_series` follow them.
    pub site_count: u32,
    full_site_count: u32,
    sample_period_ms: u64,
    pub live_count: u32,
    live_period_ms: u64,
    seal_interval_ms: u64,
    pub dated_series: Vec<DatedSeries>,
    /// The time of provisioning.
    pub created_ms: u64,
    /// The start of the first sealed hour.
    pub from_ms: u64,
    pub hour_count: u32,
    /// In each maintenance round, some sensors are replaced and a tenth of the sites get a series record.
    pub round_count: u32,
}

impl Plan {
    pub fn new(arguments: &Arguments) -> Result<Self> {
        let (day_count, cell_count, site_count, full_site_count) = match arguments.shape {
            None => (365, 1, 1000, 4),
            Some(Shape::Long) => (3650, 2, 36, 6),
            Some(Shape::Wide) => (7, 1, 952, 952),
            Some(Shape::Basin) => (1, 42, 40_000, 0),
        };
        let day_count = arguments.days.unwrap_or(day_count);
        let age_days = (arguments.age_days).unwrap_or(match arguments.shape {
            Some(Shape::Basin) => day_count.max(3650),
            _ => day_count,
        });
        let site_count = arguments.sensors.unwrap_or(site_count);
        ensure!(
            age_days >= day_count,
            "--age-days is {age_days}; expected at least --days, which is {day_count}"
        );
        ensure!(
            HOUR_MS.is_multiple_of(arguments.sample_period_ms),
            "--sample-period-ms is {}; expected a divisor of {HOUR_MS}",
            arguments.sample_period_ms
        );
        ensure!(
            arguments.season.is_none() || site_count >= season::SITE_COUNT,
            "--sensors is {site_count}; --season needs {}",
            season::SITE_COUNT
        );
        let to_ms = get_period_start_ms(get_key_period(get_wall_time_ms()));
        let from_ms = to_ms - u64::from(day_count) * DAY_MS;
        Ok(Self {
            shape: arguments.shape,
            is_season: arguments.season.is_some(),
            has_archive: arguments.shape.is_some() && !arguments.no_archive,
            cell_count: arguments.cells.unwrap_or(cell_count),
            first_addresses: arguments.first_addresses.first_chunk().copied(),
            site_count,
            full_site_count: arguments.full_sensors.unwrap_or(full_site_count),
            sample_period_ms: arguments.sample_period_ms,
            live_count: arguments.live_sensors,
            live_period_ms: arguments.live_period_ms,
            seal_interval_ms: arguments.seal_interval_ms,
            dated_series: match &arguments.readings {
                Some(path) => load_dated_series(path, from_ms..to_ms)?,
                None => Vec::new(),
            },
            created_ms: to_ms - u64::from(age_days) * DAY_MS,
            from_ms,
            hour_count: 24 * day_count,
            round_count: (age_days * 12 / 365).max(MIN_ROUND_COUNT),
        })
    }

    /// Returns the start of `hour`, which counts from the first sealed one.
    pub fn get_hour_start_ms(&self, hour: u32) -> u64 {
        self.from_ms + u64::from(hour) * HOUR_MS
    }

    /// Returns the end of the sealed history.
    pub fn get_end_ms(&self) -> u64 {
        self.get_hour_start_ms(self.hour_count)
    }

    /// Returns the start of the hour in which `numerator / denominator` of the deployment's age has passed.
    fn divide_age_ms(&self, numerator: u32, denominator: u32) -> u64 {
        let hour_count = (self.get_end_ms() - self.created_ms) / HOUR_MS;
        self.created_ms + hour_count * u64::from(numerator) / u64::from(denominator) * HOUR_MS
    }

    pub fn get_round_time_ms(&self, round: u32) -> u64 {
        self.divide_age_ms(round + 1, self.round_count + 1) + 20 * MINUTE_MS
    }

    /// Returns the time at which the first holder of `slot` in each cell is replaced.
    pub fn get_station_replacement_ms(&self, slot: usize) -> u64 {
        self.divide_age_ms(slot as u32 + 1, SLOT_COUNT as u32 + 1) + 40 * MINUTE_MS
    }

    /// Returns the round that replaces the sensor of `site`. The first three sites at the sample period and
    /// at 15 minutes keep theirs until the last round, so that single sensors have almost the whole history.
    pub fn get_replacement_round(&self, site: u32) -> u32 {
        match site < 3 || site.wrapping_sub(self.full_site_count) < 3 {
            true => self.round_count - 1,
            false => (SensorId(site).get_phase_ms() % u64::from(self.round_count)) as u32,
        }
    }

    /// Returns the time from which the first sensor of `site` is declared, in the round that replaces it.
    /// One site in 50 has one, which is 1% of the sensors.
    pub fn get_compromise_ms(&self, site: u32) -> Option<u64> {
        let round_ms = self.get_round_time_ms(self.get_replacement_round(site));
        (site % 50 == 22).then(|| round_ms - self.get_round_interval_ms() / 2000 * 1000)
    }

    fn get_round_interval_ms(&self) -> u64 {
        self.divide_age_ms(1, self.round_count + 1) - self.created_ms
    }

    /// Returns the rating of `site`, which is signed at provisioning.
    pub fn create_rating_entry(&self, site: u32) -> Option<SeriesEntry> {
        let effect = || SeriesEffect::Rating(create_rating());
        (Kind::from_site(site) == Kind::Stage)
            .then(|| create_entry(site, self.created_ms, None, effect()))
    }

    /// Returns the shift or the annotation that `round` signs for `site`. No two annotations overlap.
    pub fn create_round_entry(&self, site: u32, round: u32) -> Option<SeriesEntry> {
        if site % 10 != 1 {
            return None;
        }
        let round_ms = self.get_round_time_ms(round);
        let from_ms = round_ms - (self.get_round_interval_ms() / 2).min(6 * HOUR_MS);
        let amount = Decimal::new(i64::from((site / 10 + 3 * round) % 10) * 2 - 9, 2);
        let (to_ms, effect) = match (Kind::from_site(site), round % 3) {
            (Kind::Stage, _) => (None, SeriesEffect::Shift(amount)),
            (_, 0) => (Some(round_ms), SeriesEffect::Exclude),
            (Kind::Rate, 1) => (Some(round_ms), SeriesEffect::Offset(amount)),
            _ => (Some(round_ms), SeriesEffect::Flag("debris".to_owned())),
        };
        Some(create_entry(site, from_ms, to_ms, effect))
    }

    fn get_sample_period_ms(&self, site: u32) -> u64 {
        match (self.shape, site.checked_sub(self.full_site_count)) {
            (None, _) | (_, None) => self.sample_period_ms,
            (_, Some(index)) => [15 * MINUTE_MS, HOUR_MS][index as usize / 3 % 2],
        }
    }

    pub fn create_spec(&self) -> DeploymentSpec {
        let create_class = |count, sample_period_ms| SensorClass {
            count,
            sample_period_ms,
            ..SensorClass::default()
        };
        let classes = [
            create_class(self.site_count as usize, self.sample_period_ms),
            create_class(self.live_count as usize, self.live_period_ms),
            create_class(self.dated_series.len(), HOUR_MS),
        ];
        let mut spec =
            DeploymentSpec::generate_with_classes(SLOT_COUNT * self.cell_count, &classes);
        spec.parameters.seal_interval_ms = self.seal_interval_ms;
        for (site, sensor) in (0..self.site_count).zip(&mut spec.sensors) {
            sensor.sample_period_ms = self.get_sample_period_ms(site);
            if self.shape.is_some() {
                Kind::from_site(site).describe_sensor(sensor);
            } else if self.is_season && site < season::SITE_COUNT {
                season::describe_sensor(sensor, site);
            }
        }
        let dated_sensors = &mut spec.sensors[(self.site_count + self.live_count) as usize..];
        for (series, sensor) in self.dated_series.iter().zip(dated_sensors) {
            series.describe_sensor(sensor);
        }
        for (station, index) in spec.stations.iter_mut().zip(0..) {
            let create_address = |first: Ipv4Addr| {
                SocketAddr::from((Ipv4Addr::from_bits(first.to_bits() + index), STATION_PORT))
            };
            station.addresses = (self.first_addresses).map(|[backhaul, radio]| StationAddresses {
                radio: create_address(radio),
                backhaul: vec![create_address(backhaul).to_string()],
                metrics: (Ipv4Addr::LOCALHOST, STATION_PORT + 1 + index as u16).into(),
            });
        }
        if self.shape.is_some() {
            (spec.stations.iter_mut()).for_each(|it| it.name.insert_str(0, RETIRED_PREFIX));
        }
        spec
    }

    /// Returns the time in which a device of `site` reports. Of 32 successors, one is never heard, and one
    /// stops halfway without an end of service.
    fn get_reporting_range_ms(&self, site: u32, is_successor: bool) -> Range<u64> {
        let replaced_ms = self.get_round_time_ms(self.get_replacement_round(site));
        let (start_ms, end_ms) = (replaced_ms + 5 * MINUTE_MS, self.get_end_ms());
        let range_ms = match (is_successor, site % 32) {
            (false, _) => 0..replaced_ms,
            (true, 19) => 0..0,
            (true, 20) => start_ms..start_ms.midpoint(end_ms),
            (true, _) => start_ms..end_ms,
        };
        range_ms.start.max(self.from_ms)..range_ms.end
    }

    /// Returns the devices of `registry` that have a history, ascending by id.
    pub fn list_devices(&self, registry: &Registry) -> Vec<Device<'_>> {
        let devices = registry.list_sensors().filter_map(|(id, sensor)| {
            let is_successor = sensor.predecessor.is_some();
            let mut device = Device {
                id,
                is_successor,
                period_ms: sensor.sample_period_ms,
                origin_ms: self.from_ms,
                reporting_ms: self.from_ms..self.get_end_ms(),
                source: Source::Plain,
            };
            if let Some(series) = self.dated_series.iter().find(|it| it.name == sensor.name) {
                device.source = Source::Dated(series);
                return Some(device);
            }
            let site = sensor.site.strip_prefix("site-")?.parse().ok();
            let site = site.filter(|site| *site < self.site_count)?;
            if self.shape.is_some() {
                device.reporting_ms = self.get_reporting_range_ms(site, is_successor);
                device.source = Source::Signal(Signal::new(site, is_successor));
            } else if self.is_season && site < season::SITE_COUNT {
                device.source = Source::Season(season::Gauge {
                    site,
                    is_successor,
                    day_count: self.hour_count / 24,
                });
            } else if site >= self.full_site_count {
                device.source = Source::PlainHourly;
            }
            Some(device)
        });
        devices.collect()
    }
}

fn create_entry(site: u32, from_ms: u64, to_ms: Option<u64>, effect: SeriesEffect) -> SeriesEntry {
    SeriesEntry {
        site: format!("site-{site}"),
        variable: Kind::from_site(site).get_variable().name,
        from_ms,
        to_ms,
        effect,
        reason: "field visit".to_owned(),
    }
}
