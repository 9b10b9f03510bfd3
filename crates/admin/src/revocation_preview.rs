//! What a revocation would change, found by comparing the registry before and after it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use pastnet_client::Query;
use pastnet_client::rows::SensorSeries;
use pastnet_client::rows::succession::Succession;
use pastnet_evidence::{Record, Registry, get_period_start_ms};
use pastnet_protocol::{Payload, SensorId};

use crate::{KeyEntry, Session};

/// How a revocation changes one sensor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SensorImpact {
    pub sensor: SensorId,
    pub name: String,
    /// Its sites before and after the revocation.
    pub sites: BTreeSet<String>,
    pub causes: Vec<&'static str>,
    /// From the first to the last timestamp that one of the causes concerns.
    pub range_ms: Range<u64>,
    /// The readings in that range.
    pub reading_count: u64,
    pub is_count_complete: bool,
}

/// Returns the time from which two optional start times have another effect.
fn find_changed_range_ms([first, second]: [Option<u64>; 2]) -> Option<Range<u64>> {
    let start_ms = first.into_iter().chain(second).min()?;
    (first != second).then_some(start_ms..u64::MAX)
}

/// Lists how `sensor` differs between the two `registries`, each cause with its timestamps.
fn list_causes(registries: [&Registry; 2], sensor: SensorId) -> Vec<(&'static str, Range<u64>)> {
    let [before, after] = registries;
    if after.get_sensor(sensor).is_none() {
        return vec![(
            "its definition is void, so its readings leave every total",
            0..u64::MAX,
        )];
    }
    let versions = registries
        .into_iter()
        .flat_map(|it| it.list_sensor_versions(sensor));
    let relabelled_ms = (versions.map(|(from_ms, _)| from_ms))
        .filter(|it| before.get_sensor_at(sensor, *it) != after.get_sensor_at(sensor, *it))
        .min();
    let compare_times = |get_time_ms: &dyn Fn(&Registry) -> Option<u64>| {
        find_changed_range_ms(registries.map(get_time_ms))
    };
    let mut causes = vec![
        (
            "its description changes",
            relabelled_ms.map(|from_ms| from_ms..u64::MAX),
        ),
        (
            "its compromise time changes",
            compare_times(&|it| it.get_compromise_time_ms(sensor)),
        ),
        (
            "its end of service changes",
            compare_times(&|it| it.get_end_of_service_ms(sensor)),
        ),
    ];
    for tenure in before.list_tenures(sensor.cell()) {
        let range_ms = compare_times(&|it| {
            it.get_capture_period(tenure.station)
                .map(get_period_start_ms)
        });
        causes.push(("the declaration of one of its stations changes", range_ms));
    }
    let series = registries.map(|registry| SensorSeries::new(registry, sensor));
    let ids = (series.each_ref())
        .map(|it| BTreeSet::from_iter(it.entries().iter().map(|entry| entry.id)));
    for (registry, series) in registries.into_iter().zip(&series) {
        let succession = Succession::new(registry, sensor);
        let changed =
            (series.entries().iter()).filter(|it| ids.iter().any(|ids| !ids.contains(&it.id)));
        for target in
            changed.filter_map(|it| registry.get_series_target(registry.get_record(&it.id)?))
        {
            let range_ms = succession.get_concerned_range_ms(&target);
            causes.push(("its ratings or annotations change", Some(range_ms)));
        }
    }
    Vec::from_iter(
        causes
            .into_iter()
            .filter_map(|(cause, range_ms)| Some((cause, range_ms?))),
    )
}

fn find_impact(registries: [&Registry; 2], sensor: SensorId) -> Option<SensorImpact> {
    let (mut causes, ranges_ms): (Vec<_>, Vec<_>) =
        list_causes(registries, sensor).into_iter().unzip();
    causes.dedup();
    let versions = registries
        .into_iter()
        .flat_map(|it| it.list_sensor_versions(sensor));
    Some(SensorImpact {
        range_ms: (ranges_ms.into_iter())
            .reduce(|first, second| first.start.min(second.start)..first.end.max(second.end))?,
        sensor,
        name: (registries.iter().find_map(|it| it.get_sensor(sensor)))?
            .name
            .clone(),
        sites: versions
            .map(|(_, description)| description.site.clone())
            .collect(),
        causes,
        reading_count: 0,
        is_count_complete: false,
    })
}

impl Session {
    /// Returns, by sensor, what [`Self::revoke_key`] would change. Counting the readings stops after
    /// `timeout`. Needs the root key, and stores nothing.
    pub fn preview_revocation(
        &self,
        key: &KeyEntry,
        is_retained: impl Fn(&Record) -> bool,
        timeout: Duration,
    ) -> Result<Vec<SensorImpact>> {
        let before = self.get_registry();
        let mut builder = self.start_change(self.deployment.load_root_key()?)?;
        builder.revoke_key(key.public_key, is_retained, "preview")?;
        let registries = [&*before, builder.get_registry()];
        let sensors = registries.into_iter().flat_map(Registry::list_sensors);
        let sensors = BTreeSet::from_iter(sensors.map(|(id, _)| id));
        let mut impacts = Vec::from_iter(
            sensors
                .into_iter()
                .filter_map(|id| find_impact(registries, id)),
        );
        let counting =
            async { tokio::time::timeout(timeout, self.count_readings(&mut impacts)).await };
        if let Ok(Err(error)) = self.runtime.block_on(counting) {
            tracing::warn!("cannot count all readings: {error:#}");
        }
        Ok(impacts)
    }

    async fn count_readings(&self, impacts: &mut [SensorImpact]) -> Result<()> {
        let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
        for impact in impacts {
            let key = (impact.range_ms.start, impact.range_ms.end);
            groups.entry(key).or_default().insert(impact.sensor, impact);
        }
        for ((from_ms, to_ms), mut group) in groups {
            let mut pages = (self.client).read(Query::new(
                Vec::from_iter(group.keys().copied()),
                from_ms,
                to_ms,
            ));
            while let Some(page) = pages.next().await {
                for series in &page?.series {
                    let payloads = series
                        .readings
                        .iter()
                        .flat_map(|it| Payload::decode(&it.payload));
                    let count = payloads.filter(|payload| !payload.is_closing()).count();
                    group
                        .entry(series.sensor)
                        .and_modify(|it| it.reading_count += count as u64);
                }
            }
            group
                .values_mut()
                .for_each(|impact| impact.is_count_complete = true);
        }
        Ok(())
    }
}
