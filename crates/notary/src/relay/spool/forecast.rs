//! Estimates from the radio's traffic how long the spool would last in an outage.

use pastnet_protocol::Frame;
use pastnet_storage::RECORD_HEADER_BYTES;

use super::allowance::SENSOR_SHARE_DIVISOR;

/// The traffic is that of the last one to two periods.
const PERIOD_MS: u64 = 15 * 60_000;
const MIN_OBSERVATION_MS: u64 = 10_000;
const COUNTER_BITS: u32 = 13;
/// A frame in an outage has these bytes more than a streamed one: its options and its attempt.
const REQUEST_BYTES: usize = 6;
/// In an outage a sensor sends a frame at least this often, to probe for its end.
const PROBE_INTERVAL_MS: f64 = 17_400.0;

#[derive(Clone, Copy, Default)]
struct Counter {
    frame_count: u32,
    byte_count: u32,
}

pub struct Forecast {
    /// By a hash of the sensor, the counters of the present period and of the previous one.
    counters: Vec<[Counter; 2]>,
    /// The monotonic times at which those periods started.
    starts_ms: [u64; 2],
    /// The counter and the bytes of the latest frame, which is added once that counter is in the cache.
    latest_frame: Option<(usize, u32)>,
}

impl Forecast {
    pub fn new(now_ms: u64) -> Self {
        Self {
            counters: vec![Default::default(); 1 << COUNTER_BITS],
            starts_ms: [now_ms; 2],
            latest_frame: None,
        }
    }

    #[inline]
    pub fn record_frame(&mut self, frame: &Frame<'_>) {
        let offset = frame.sensor().0.wrapping_mul(0x9E37_79B9) >> (32 - COUNTER_BITS);
        let byte_count = frame.as_bytes().len() + RECORD_HEADER_BYTES + REQUEST_BYTES;
        prefetch_index::prefetch_index(&self.counters, offset as usize);
        self.count_latest_frame();
        self.latest_frame = Some((offset as usize, byte_count as u32));
    }

    #[inline]
    fn count_latest_frame(&mut self) {
        if let Some((offset, byte_count)) = self.latest_frame.take() {
            let counter = &mut self.counters[offset][0];
            counter.frame_count = counter.frame_count.saturating_add(1);
            counter.byte_count = counter.byte_count.saturating_add(byte_count);
        }
    }

    pub fn expire_counters(&mut self, now_ms: u64) {
        self.count_latest_frame();
        if now_ms >= self.starts_ms[0] + PERIOD_MS {
            self.starts_ms = [now_ms, self.starts_ms[0]];
            (self.counters.iter_mut()).for_each(|pair| *pair = [Counter::default(), pair[0]]);
        }
    }

    /// Returns the hours until the busiest sensor must thin, or `None` if no traffic is known.
    pub fn estimate_hours(&self, free_pool_bytes: u64, now_ms: u64) -> Option<f64> {
        let elapsed_ms = now_ms.saturating_sub(self.starts_ms[1]);
        let (mut total_bytes, mut max_bytes) = (0.0, 0.0_f64);
        for [present, previous] in &self.counters {
            let frame_count = f64::from(present.frame_count) + f64::from(previous.frame_count);
            let byte_count = f64::from(present.byte_count) + f64::from(previous.byte_count);
            let probe_count = elapsed_ms as f64 / PROBE_INTERVAL_MS;
            let byte_count = byte_count * (probe_count / frame_count.max(1.0)).max(1.0);
            (total_bytes, max_bytes) = (total_bytes + byte_count, max_bytes.max(byte_count));
        }
        let demand_bytes = total_bytes + (SENSOR_SHARE_DIVISOR - 1) as f64 * max_bytes;
        (elapsed_ms >= MIN_OBSERVATION_MS && total_bytes > 0.0)
            .then(|| free_pool_bytes as f64 / demand_bytes * elapsed_ms as f64 / 3_600_000.0)
    }
}
