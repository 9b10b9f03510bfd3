//! The proof that an exhibit has the records that its sites store in another cell.

use std::collections::BTreeMap;

use pastnet_evidence::Registry;
use pastnet_protocol::SensorId;
use pastnet_rows::format_timestamp;

use crate::Findings;

/// An archive's checkpoints of two cells can be this far apart.
const MAX_HOME_LAG_MS: u64 = 2 * 3_600_000;

impl Findings {
    /// Lowers the as-of times to those of the pages of each remote home, and objects to a home whose pages
    /// are missing or old. `record_times_ms` has the latest as-of time of each sensor's record pages.
    pub(crate) fn check_remote_homes(
        &mut self,
        registry: &Registry,
        mut record_times_ms: BTreeMap<SensorId, u64>,
    ) {
        for sensor in &self.sensors {
            let time_ms = record_times_ms.entry(sensor.id).or_default();
            *time_ms = sensor.latest_as_of_ms.max(*time_ms);
        }
        for sensor in &self.sensors {
            for home in registry.list_remote_homes(sensor.id) {
                let as_of_ms = record_times_ms.get(&home).copied();
                match as_of_ms.filter(|it| it.saturating_add(MAX_HOME_LAG_MS) >= sensor.complete_until_ms) {
                    Some(as_of_ms) => {
                        self.as_of_ms = self.as_of_ms.min(as_of_ms);
                        self.declarations_as_of_ms = self.declarations_as_of_ms.min(as_of_ms);
                    }
                    None => self.missing_evidence.push(format!(
                        "the site of sensor {:?} stores ratings or annotations under device {}, whose summaries {}, \
                         so some may be left out; use a new exhibit",
                        sensor.sensor,
                        home.0,
                        as_of_ms.map_or("are missing".to_owned(), |it| format!("end at {}", format_timestamp(it))),
                    )),
                }
            }
        }
    }
}
