//! The settings and the result of a run.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

/// The settings of [`crate::Fleet::run`].
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// How long each sensor takes readings, from the end of its clock synchronization.
    /// `None`: until `stop` is set or every source has ended.
    pub duration: Option<Duration>,
    /// How long to wait for the last acks after that.
    pub drain_timeout: Duration,
    /// The number of worker threads. 0 chooses one per 20,000 sensors, at most one per core.
    pub thread_count: usize,
    /// The probability of losing a frame at all audible stations together, and of losing a reply.
    pub radio_loss: f64,
    /// A file to which `taken` and `acked` events are appended as JSON Lines.
    pub history: Option<PathBuf>,
    /// Sensors at [`crate::Pace::Saturate`] wait while they have this many unacked blocks together.
    pub max_unacked_blocks: usize,
    /// Whether all sensors start, and close their windows, at once instead of 100 a second.
    pub starts_at_once: bool,
    /// Setting it ends the readings as `duration` does.
    pub stop: Arc<AtomicBool>,
}

impl Default for RunOptions {
    fn default() -> Self {
        Self {
            duration: None,
            drain_timeout: Duration::from_secs(60),
            thread_count: 0,
            radio_loss: 0.0,
            history: None,
            max_unacked_blocks: 20_000,
            starts_at_once: false,
            stop: Arc::default(),
        }
    }
}

macro_rules! define_report {
    ($($(#[$attribute:meta])* $field:ident,)*) => {
        /// The totals of a run. Readings are those with values; bytes are UDP payload.
        #[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
        pub struct RunReport {
            $($(#[$attribute])* pub $field: u64,)*
        }

        impl std::ops::AddAssign for RunReport {
            fn add_assign(&mut self, other: Self) {
                $(self.$field += other.$field;)*
            }
        }
    };
}

define_report! {
    sensor_count,
    taken_count,
    /// Of the taken readings.
    acked_count,
    /// Acked readings that earlier runs left buffered.
    earlier_acked_count,
    /// Samples that found the buffer full, or were thinned in a long outage.
    skipped_count,
    /// Blocks that no run retains, evicted without an ack.
    evicted_count,
    /// Packets broadcast, each counted once however many stations hear it.
    frame_count,
    frame_bytes,
    retransmission_count,
    reply_count,
    reply_bytes,
    invalid_ack_count,
    negative_ack_count,
    gap_report_count,
    custody_receipt_count,
    rekey_count,
    /// Sensors that took no reading, because no ack proved the time.
    unsynchronized_sensor_count,
    /// Sensors that ended with unacked blocks or open windows.
    undrained_sensor_count,
    /// The blocks that those sensors still buffer.
    unacked_block_count,
}

impl RunReport {
    /// Fails unless every sensor got the time and closed its windows and every block was acked.
    pub fn require_drained(&self) -> Result<()> {
        ensure!(
            self.undrained_sensor_count == 0,
            "timeout: {} of {} sensors have {} blocks without an ack; the blocks stay buffered \
             and the next run sends them. Check the stations with `pastnet status`",
            self.undrained_sensor_count,
            self.sensor_count,
            self.unacked_block_count
        );
        ensure!(
            self.unsynchronized_sensor_count == 0,
            "timeout: {} of {} sensors got no ack that proves the time, and took no reading. \
             Check the stations with `pastnet status`",
            self.unsynchronized_sensor_count,
            self.sensor_count
        );
        ensure!(
            self.evicted_count == 0,
            "{} blocks were evicted with a custody receipt but without an ack; a station holds \
             them and forwards them when it reaches a quorum",
            self.evicted_count
        );
        Ok(())
    }
}
