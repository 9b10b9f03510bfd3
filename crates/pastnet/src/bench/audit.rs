//! Compares every reading that the sensors took with what quorum reads return.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::StreamExt;
use pastnet_client::{Client, Query};
use pastnet_evidence::{Reading, Verdict};
use pastnet_fleet::generate_value;
use pastnet_protocol::{CellId, Payload, SensorId};
use serde::Serialize;

use super::traffic::{Recorder, SensorRecord};

/// Sensors with readings that are not verified are read again, up to this many times in all.
const MAX_READ_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The outcome of the comparison, in readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Audit {
    /// Verified, with the index, timestamp and value that the sensor took.
    pub verified: u64,
    /// Returned as taken, with another verdict.
    pub unverified: u64,
    /// Acked, and omitted by a read that had a quorum.
    pub lost: u64,
    /// Acked, and not returned because the reads failed.
    pub unread: u64,
    /// Returned and never taken, returned with other contents, or returned twice.
    pub wrong: u64,
    pub duration_s: f64,
}

impl Audit {
    fn add_counts(&mut self, other: &Self) {
        self.verified += other.verified;
        self.unverified += other.unverified;
        self.lost += other.lost;
        self.unread += other.unread;
        self.wrong += other.wrong;
    }
}

/// The comparison for one sensor, whose readings may span several pages.
struct SensorAudit {
    counts: Audit,
    is_returned: Vec<bool>,
    first_unverified: Option<(u32, Verdict)>,
}

impl SensorAudit {
    fn new(record: &SensorRecord) -> Self {
        Self {
            counts: Audit::default(),
            is_returned: vec![false; record.readings.len()],
            first_unverified: None,
        }
    }

    fn check_reading(&mut self, sensor: SensorId, record: &SensorRecord, reading: &Reading) {
        let payload = Payload::decode(&reading.payload);
        let index = reading.index as usize;
        let Some(taken) = record.readings.get(index) else {
            self.counts.wrong += u64::from(!payload.is_ok_and(|payload| payload.is_closing()));
            return;
        };
        let expected_values = [Some(generate_value(sensor, reading.index, 0))];
        let is_exact = reading.timestamp_ms == record.get_timestamp_ms(taken)
            && payload.is_ok_and(|payload| payload.values().eq(expected_values));
        if !is_exact || std::mem::replace(&mut self.is_returned[index], true) {
            self.counts.wrong += 1;
        } else if reading.verdict == Verdict::Verified {
            self.counts.verified += 1;
        } else {
            self.counts.unverified += 1;
            self.first_unverified
                .get_or_insert((reading.index, reading.verdict));
        }
    }

    fn finish(mut self, record: &SensorRecord) -> Audit {
        let readings = record.readings.iter().zip(self.is_returned);
        self.counts.lost = readings
            .filter(|(reading, is_returned)| reading.is_acked && !is_returned)
            .count() as u64;
        self.counts
    }
}

pub(crate) async fn audit_readings(client: &Client, recorder: &Recorder) -> Audit {
    let started_at = Instant::now();
    let mut cells = BTreeMap::<CellId, BTreeMap<SensorId, SensorRecord>>::new();
    for (sensor, record) in &recorder.sensors {
        cells
            .entry(sensor.cell())
            .or_default()
            .insert(*sensor, record.clone());
    }
    let concurrency = std::thread::available_parallelism().map_or(1, usize::from);
    let tasks = cells
        .into_values()
        .map(|records| tokio::spawn(audit_cell(client.clone(), records)));
    let mut results = futures::stream::iter(tasks).buffer_unordered(concurrency);
    let mut audit = Audit::default();
    while let Some(result) = results.next().await {
        audit.add_counts(&result.expect("the audit does not panic"));
    }
    Audit {
        duration_s: started_at.elapsed().as_secs_f64(),
        ..audit
    }
}

async fn audit_cell(client: Client, mut records: BTreeMap<SensorId, SensorRecord>) -> Audit {
    let mut total = Audit::default();
    for read_count in 1..=MAX_READ_COUNT {
        let mut audits: BTreeMap<_, _> = records
            .iter()
            .map(|(sensor, record)| (*sensor, SensorAudit::new(record)))
            .collect();
        let mut pages = client.read(Query::new(records.keys().copied().collect(), 0, u64::MAX));
        let mut has_failed = false;
        while let Some(result) = pages.next().await {
            let page = result.inspect_err(|error| tracing::warn!("a read failed: {error}"));
            has_failed |= page.is_err();
            for series in page.iter().flat_map(|page| &page.series) {
                let (audit, record) = (audits.get_mut(&series.sensor), records.get(&series.sensor));
                if let (Some(audit), Some(record)) = (audit, record) {
                    series
                        .readings
                        .iter()
                        .for_each(|reading| audit.check_reading(series.sensor, record, reading));
                }
            }
        }
        for (sensor, audit) in audits {
            if let Some((index, verdict)) = audit
                .first_unverified
                .filter(|_| read_count == MAX_READ_COUNT)
            {
                let (count, taken_count) = (audit.counts.unverified, audit.is_returned.len());
                tracing::warn!(
                    "sensor {sensor}: {count} of {taken_count} readings are not verified; index {index} is {verdict:?}"
                );
            }
            let mut counts = audit.finish(&records[&sensor]);
            // A wrong reading, or one that a successful read omits, is final.
            let is_final = counts.wrong > 0 || (counts.lost > 0 && !has_failed);
            if is_final || counts.unverified + counts.lost == 0 || read_count == MAX_READ_COUNT {
                if has_failed {
                    counts.unread = std::mem::take(&mut counts.lost);
                }
                total.add_counts(&counts);
                records.remove(&sensor);
            }
        }
        if records.is_empty() {
            break;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    total
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::ClockError;

    use super::*;
    use crate::bench::traffic::TakenRecord;

    #[test]
    fn audit_detects_each_kind_of_deviation() {
        let sensor = SensorId(3);
        let taken = TakenRecord {
            timestamp_offset_ms: 50,
            taken_offset_ms: 50,
            is_acked: true,
        };
        let mut record = SensorRecord::default();
        record.readings = vec![taken; 5];
        let create_reading = |index, timestamp_ms, value_sensor, verdict| {
            let values = [Some(generate_value(value_sensor, index, 0))];
            let payload = Payload::encode(ClockError::from_ms(1), 0, &values).unwrap();
            Reading {
                index,
                timestamp_ms,
                payload: payload[..].into(),
                verdict,
                received_at_s: None,
                is_omitted: false,
                is_anchored: true,
                facts: None,
            }
        };
        let mut audit = SensorAudit::new(&record);
        for reading in [
            create_reading(0, 50, sensor, Verdict::Verified),
            create_reading(0, 50, sensor, Verdict::Verified),
            create_reading(1, 50, sensor, Verdict::AwaitingWitnesses),
            create_reading(2, 51, sensor, Verdict::Verified),
            create_reading(3, 50, SensorId(4), Verdict::Verified),
            create_reading(9, 50, sensor, Verdict::Verified),
        ] {
            audit.check_reading(sensor, &record, &reading);
        }
        let expected = Audit {
            verified: 1,
            unverified: 1,
            lost: 3,
            wrong: 4,
            ..Audit::default()
        };
        assert_eq!(audit.finish(&record), expected);
    }
}
