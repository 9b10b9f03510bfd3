//! Chooses the samples that the runs retain, so that they cover a long outage. The choice depends on
//! acks and on the time, and never on a custody receipt. See `journal/retained-runs.md`.

use pastnet_protocol::MAX_PAYLOAD_BYTES;

use crate::Sensor;
use crate::buffer::MAX_ENTRY_HEADER_BYTES;
use crate::runs::PREFIX_BYTES;
use crate::stream::{HAS_RECENT_ACK, IS_THINNING};

/// An outage of this length, a 20-minute jam and the recovery from it, is retained at the full rate
/// as long as a reserve stays free.
const JAM_MS: u64 = 21 * 60_000;
/// The runs' capacity over that reserve, and the same below [`FAST_PERIOD_MS`].
const JAM_RESERVE_DIVISORS: [u64; 2] = [4, 2];
/// The outage that the runs must cover.
const OUTAGE_MS: u64 = 72 * 3_600_000;
/// The interval of thinned samples, unless the free bytes are too few for it.
const THINNED_INTERVAL_MS: u64 = 30 * 60_000;
/// The oldest run starts at most this many samples before the streamed blocks of an outage.
const ACKED_SAMPLES: u64 = 16;
/// A run's first index, timestamp and interval, and its two lengths.
const RUN_HEADER_BYTES: u64 = 22;
/// Below this period the block queue gets more of the buffer, to outlast a few timeouts. The runs
/// then cannot hold a whole jam.
const FAST_PERIOD_MS: u64 = 5_000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum SampleRate {
    Full,
    Thinned { is_due: bool },
}

impl Sensor {
    /// The bytes that streamed blocks may take. The rest of the buffer is kept for an outage.
    pub(crate) fn get_stream_capacity(&self) -> usize {
        let capacity = self.get_buffer_capacity();
        (capacity / 4).min(capacity.saturating_sub(self.runs.used_bytes.into()) / 2)
    }

    /// The bytes that the runs may take. The block queue has the rest, and what the runs leave unused.
    pub(crate) fn get_run_capacity(&self) -> usize {
        let capacity = self.get_buffer_capacity();
        let queue_bytes = match self.config.sample_period_ms {
            ..FAST_PERIOD_MS => capacity * 2 / 5,
            _ => capacity / 6,
        };
        let max_entry_bytes =
            MAX_ENTRY_HEADER_BYTES + MAX_PAYLOAD_BYTES + self.config.layout().get_witness_bytes(0);
        capacity.saturating_sub(queue_bytes.max(max_entry_bytes))
    }

    /// The size of a thinned reading whose `payload_bytes` all differ from the previous one's, with its
    /// share of a run's header and witnesses.
    fn estimate_thinned_bits(&self, payload_bytes: usize) -> u64 {
        let entry_bits =
            9 * payload_bytes as u64 - 4 + u64::from(self.get_step_bits(THINNED_INTERVAL_MS));
        let run_bytes = self.get_max_run_bytes() as u64;
        entry_bits * run_bytes
            / run_bytes
                .saturating_sub(self.get_run_overhead_bytes())
                .max(1)
    }

    pub(crate) fn get_run_overhead_bytes(&self) -> u64 {
        (PREFIX_BYTES + self.config.layout().get_all_witness_bytes()) as u64 + RUN_HEADER_BYTES
    }

    /// The most samples that the runs hold at the start of an outage: those that were acked, batched or streamed.
    fn get_lead_count(&self) -> u64 {
        let config = &self.config;
        ACKED_SAMPLES + u64::from(config.blocks_per_ack.max(config.min_blocks_per_frame))
    }

    /// Whether the runs hold readings of an outage. The last such run outlasts the acks of its readings,
    /// until the blocks with their witnesses are acked too.
    pub(crate) fn has_outage_runs(&self) -> bool {
        let is_old = |first_index| {
            u64::from(self.next_index().saturating_sub(first_index)) > self.get_lead_count()
        };
        self.has_unproven_runs()
            || (self.iter_runs().next()).is_some_and(|oldest| is_old(oldest.first_index()))
    }

    /// Samples are thinned once the free bytes only just cover the rest of the outage.
    pub(crate) fn get_sample_rate(
        &self,
        timestamp_ms: u64,
        get_payload_bytes: impl FnOnce() -> usize,
    ) -> SampleRate {
        if self.stream.has_flag(HAS_RECENT_ACK) {
            return SampleRate::Full;
        }
        let (Some(oldest), Some(newest)) = (self.iter_runs().next(), self.iter_runs().last())
        else {
            return SampleRate::Full;
        };
        let (config, first) = (&self.config, oldest.run.first_reading());
        let (capacity, period_ms) = (self.get_run_capacity() as u64, config.sample_period_ms);
        let outage_ms =
            timestamp_ms.saturating_sub(first.timestamp_ms + self.get_lead_count() * period_ms);
        let free_bytes = capacity.saturating_sub(self.runs.used_bytes.into());
        let reserve_divisor = JAM_RESERVE_DIVISORS[usize::from(period_ms < FAST_PERIOD_MS)];
        if outage_ms <= JAM_MS && free_bytes > capacity / reserve_divisor {
            return SampleRate::Full;
        }
        // A missing value or a zero has a shorter payload than the readings around it.
        let newest_bytes = newest.run.first_reading().payload.len();
        let thinned_bits = self.estimate_thinned_bits(
            get_payload_bytes()
                .max(first.payload.len())
                .max(newest_bytes)
                .max(3),
        );
        let count_readings = |spare_bytes| {
            8 * free_bytes.saturating_sub(self.get_run_overhead_bytes() + spare_bytes)
                / thinned_bits
        };
        let gap_ms = timestamp_ms.saturating_sub(newest.run.find_last_reading().1);
        let remaining_ms = OUTAGE_MS.saturating_sub(outage_ms);
        let reserved_count = remaining_ms.div_ceil(THINNED_INTERVAL_MS.max(period_ms));
        // Thinned readings are mostly smaller than their estimate, which must not end the thinning.
        let spare_bytes = capacity / 4 * u64::from(self.stream.has_flag(IS_THINNING));
        if remaining_ms > 0 && count_readings(spare_bytes) > reserved_count + 1 {
            return SampleRate::Full;
        }
        // The overhead of one run is slack, which absorbs the estimate's error.
        let free_count = (8 * free_bytes / thinned_bits).max(1);
        let interval_ms = (remaining_ms / free_count).max(THINNED_INTERVAL_MS);
        SampleRate::Thinned {
            is_due: gap_ms + period_ms > interval_ms,
        }
    }
}
