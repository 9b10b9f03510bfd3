//! Reports readings and acks to the workload and the history file.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_protocol::{Decimal, Payload};
use pastnet_sensor::TakenReading;

use crate::device::Device;
use crate::history::History;
use crate::{AckedReading, SensorInfo, Workload};

/// A reading that is not persisted yet.
struct PendingReading {
    device_index: usize,
    reading: TakenReading,
    values: Range<usize>,
}

pub(crate) struct Recorder<'a, W> {
    pub workload: &'a mut W,
    history: Option<History>,
    pending_readings: Vec<PendingReading>,
    pending_values: Vec<Option<Decimal>>,
}

impl<'a, W: Workload> Recorder<'a, W> {
    /// Repeats the `taken` events of the readings that `devices` have buffered: a crash between
    /// the state write and the history write would otherwise leave an acked reading without one.
    pub fn new(
        workload: &'a mut W,
        history_path: Option<&Path>,
        devices: &[Device],
    ) -> Result<Self> {
        let mut history = history_path.map(History::open).transpose()?;
        if let Some(history) = &mut history {
            devices
                .iter()
                .for_each(|device| record_buffered_readings(history, device));
        }
        Ok(Self {
            workload,
            history,
            pending_readings: Vec::new(),
            pending_values: Vec::new(),
        })
    }

    /// Holds a reading of the device at `device_index` until [`Self::report_persisted`].
    pub fn queue_reading(
        &mut self,
        device_index: usize,
        reading: TakenReading,
        values: &[Option<Decimal>],
    ) {
        let start = self.pending_values.len();
        self.pending_values.extend_from_slice(values);
        let values = start..self.pending_values.len();
        self.pending_readings.push(PendingReading {
            device_index,
            reading,
            values,
        });
    }

    pub fn report_ack(&mut self, sensor: &SensorInfo, reading: AckedReading) {
        self.workload.on_acked(sensor, reading);
        if let Some(history) = &mut self.history {
            history.record_acked(&sensor.name, reading);
        }
    }

    /// Reports the queued readings, which were taken at `at_ms`, and writes the history.
    pub fn report_persisted(&mut self, devices: &[Device], at_ms: u64) -> Result<()> {
        for pending in self.pending_readings.drain(..) {
            let (info, values) = (
                &devices[pending.device_index].info,
                &self.pending_values[pending.values],
            );
            self.workload.on_taken(info, pending.reading, values, at_ms);
            if let Some(history) = &mut self.history {
                history.record_taken(&info.name, pending.reading, values, at_ms, false);
            }
        }
        self.pending_values.clear();
        self.flush_history()
    }

    /// Writes the reported events to the history file.
    pub fn flush_history(&mut self) -> Result<()> {
        self.history.as_mut().map_or(Ok(()), History::flush)
    }
}

fn record_buffered_readings(history: &mut History, device: &Device) {
    device.sensor.for_each_stored_reading(|stored| {
        let payload = Payload::decode(stored.payload);
        let values: Vec<_> = payload.iter().flat_map(Payload::values).collect();
        let reading = TakenReading {
            index: stored.index,
            timestamp_ms: stored.timestamp_ms,
        };
        if !values.is_empty() {
            history.record_taken(
                &device.info.name,
                reading,
                &values,
                get_wall_time_ms(),
                true,
            );
        }
    });
}
