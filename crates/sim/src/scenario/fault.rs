//! The fault model: what can go wrong, when, and to which nodes.

use serde::{Deserialize, Serialize};

use super::{Interval, LinkProfile, Offset, RadioConditions};

/// One `[[faults]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The start, from the start of the workload.
    pub at: Interval,
    /// The fault never ends without this.
    pub duration: Option<Interval>,
    /// Repeats the fault at this interval, with a new selection, while it ends within the workload.
    pub every: Option<Interval>,
    /// The last repetition ends by this time, instead of the end of the workload.
    pub until: Option<Interval>,
    pub stations: Option<StationSelector>,
    pub sensors: Option<SensorSelector>,
    #[serde(flatten)]
    pub kind: FaultKind,
}

impl Fault {
    /// Iterates over the start times in a workload of `duration_ms`, from the start of the workload.
    pub fn list_start_times_ms(&self, duration_ms: u64) -> impl Iterator<Item = u64> {
        let end_ms = self
            .until
            .map_or(duration_ms, |until| until.ms.min(duration_ms));
        let last_ms = end_ms.saturating_sub(self.duration.unwrap_or_default().ms);
        std::iter::successors(Some(self.at.ms), move |at_ms| {
            Some(at_ms + self.every?.ms).filter(|at_ms| *at_ms <= last_ms)
        })
    }
}

/// Selects the stations that pass every given filter. An empty table selects all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StationSelector {
    pub names: Option<Vec<String>>,
    pub region: Option<String>,
    /// Whether the station is among the deployment's `unreliable_stations`.
    pub unreliable: Option<bool>,
    /// Members of the cell with this index in the deployment.
    pub cell: Option<usize>,
    /// Holders of these slots.
    pub slots: Option<Vec<usize>>,
    /// A random sample of this size.
    pub count: Option<usize>,
    /// A random sample of this share of the stations that pass the filters.
    pub fraction: Option<f64>,
    /// Limits the faulty members of every cell, counting the overlapping faults listed earlier, and
    /// skips the stations that those faults affect.
    pub max_per_cell: Option<usize>,
}

/// Selects the sensors that pass every given filter. An empty table selects all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SensorSelector {
    pub names: Option<Vec<String>>,
    pub class: Option<String>,
    pub cell: Option<usize>,
    pub count: Option<usize>,
    pub fraction: Option<f64>,
}

/// What happens to the selected nodes. A station that a fault stops restarts when the fault ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// The process is killed; written data survives.
    Crash {},
    /// The process stops and unsynced writes are lost, all of them or, if `torn`, random sectors.
    /// With `after_disk_calls`, power fails inside a disk operation, after that many more calls.
    PowerLoss {
        #[serde(default)]
        torn: bool,
        after_disk_calls: Option<u64>,
    },
    /// One stored byte is inverted. The station is stopped for the duration, unless `is_live`.
    CorruptDisk {
        #[serde(default)]
        is_live: bool,
    },
    /// Files cannot grow.
    FullDisk {},
    /// Another program leaves only `free_kib` of the data's disk. Unlike at [`Self::FullDisk`], the station
    /// has had its reserve from the start, and must keep running.
    LowDisk { free_kib: u64 },
    /// The next fsync fails.
    FailedFsync {},
    /// The station restarts with an empty data directory.
    EmptyDisk {},
    /// The station restarts without its segment files.
    DeletedSegments {},
    /// The station restarts with its data directory as it was `age` before the fault.
    OldDisk { age: Interval },
    /// The process is suspended; its input queues up.
    Pause {},
    /// Everything that the station sends is late by `delay`.
    Slow { delay: Interval },
    /// Each sync of the station blocks it for `latency`.
    SlowDisk { latency: Interval },
    /// The station's uplink has this `profile` instead of the one from `[backhaul]`.
    Link { profile: LinkProfile },
    /// Each message to another station breaks its connection with probability `loss`.
    LossyBackhaul { loss: f64 },
    /// The stations are cut off, as a group, from the other stations and from readers.
    Partition {
        #[serde(default)]
        direction: Direction,
    },
    /// Each station is cut off from all others and from readers; its radio still works.
    BackhaulOutage {},
    /// Readers cannot reach the stations.
    ReaderPartition {},
    /// The station's wall clock is wrong by `offset`.
    ClockOffset { offset: Offset },
    /// An adversary controls the station and holds all its keys.
    Capture { behaviours: Vec<Behaviour> },

    /// No frame or reply gets through. With `releases_frames`, they all arrive when the jam ends.
    Jam {
        #[serde(default)]
        releases_frames: bool,
    },
    /// The sensors' radio has these conditions in addition to those of `[radio]`.
    Interference { radio: RadioConditions },
    /// The sensor is off. With `after_steps`, power fails at that write or transmission from now.
    /// Its clock then shows the true time, or 0 with `resets_clock`, plus `clock_offset`.
    SensorPowerLoss {
        #[serde(default)]
        resets_clock: bool,
        #[serde(default)]
        clock_offset: Offset,
        after_steps: Option<u32>,
    },
    /// The sensor stops for good, and its buffer is lost.
    Destroy {},
    /// The sensor takes `count` readings at once, off its sampling grid.
    Burst { count: u32 },
    /// A thief copies the sensor's state and attacks with it for the duration. With `sends_runs`, half of
    /// the forgeries are runs.
    Steal {
        attack: Attack,
        #[serde(default)]
        sends_runs: bool,
    },
    /// A thief copies the sensor's state and runs the copy on the sensor's schedule, `offset` ahead.
    Clone { offset: Offset },
    /// The sensor's battery dies. The cell's captured stations plant readings in its name for the
    /// duration; then a thief opens the sensor and supplies their witnesses.
    Plant {},

    /// The operator replaces the station, which then stops for good, by a new one at its addresses.
    Replace {},
    /// The operator rebuilds a cell that has lost these stations, and its quorum, for good.
    Recover {},
    /// The operator declares the sensors or stations compromised from `at + offset`, and withdraws
    /// the declaration when the fault ends.
    Declare {
        #[serde(default)]
        offset: Offset,
    },
    /// The operator ends the service of the sensors, and waits until the cell attests it.
    Retire {},
}

/// Which messages a partition drops, seen from the selected stations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

/// What a thief does with stolen sensor state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Attack {
    /// Sends new indices with timestamps of past key periods.
    Backdate,
    /// Sends other values for indices that the sensor has used.
    Rewrite,
    /// Sends several different continuations of the series to different notaries.
    Fork,
    /// Skips far ahead in index or time, then sends readings in the skipped range.
    Jump,
    /// Sends readings as fast as the radio allows.
    Flood,
}

/// What a captured station does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Behaviour {
    /// As a relay, drops frames.
    DropFrames,
    /// As a relay, forwards old frames again and repeats old replies.
    ReplayFrames,
    /// As a relay, holds frames and replies back.
    DelayFrames,
    /// As a relay, answers frames with acks made of the captured slots' shares, and forwards nothing.
    FakeAcks,
    /// As a relay, forwards frames but transmits no reply.
    WithholdReplies,
    /// Sends no shares, testimony, repairs or seal signatures, but appears alive.
    Withhold,
    /// Signs testimony for every version of a reading and shows different versions to different peers.
    Equivocate,
    /// Returns invalid ack shares.
    InvalidShares,
    /// Answers just before the timeout.
    AnswerLate,
    /// As an origin, injects forged blocks that carry the captured slots' valid witnesses.
    InjectCandidates,
    /// As an origin, injects runs of genuine and forged readings with random witnesses.
    InjectRuns,
    /// States wrong receive times in testimony, and a wrong clock.
    LieAboutTimes,
    /// Keeps its testimony from its peers and shows it to some readers only.
    SelectiveTestimony,
    /// Offers its peers' old testimony again, after they have sealed and pruned it.
    ReplayTestimony,
    /// Leaves readings out of summaries and evidence.
    OmitRows,
    /// Adds forged readings, with the captured stations' testimony, to summaries and evidence.
    ForgeRows,
    /// Acknowledges declarations, and neither lists nor forwards them.
    HideDeclarations,
    /// Proposes forged, fragmented and undeliverable seals.
    HostileSeals,
    /// Sends corrupted and replayed backhaul messages.
    CorruptMessages,
    /// Confirms every spooled frame without saving it, and drops stretches.
    ConfirmUnsaved,
}

impl Behaviour {
    /// Returns whether the captor signs testimony that the station's own node did not produce.
    pub fn signs_testimony(self) -> bool {
        matches!(
            self,
            Self::Equivocate | Self::LieAboutTimes | Self::SelectiveTestimony | Self::ForgeRows
        )
    }
}

impl FaultKind {
    /// Returns whether the fault applies to stations, and whether it applies to sensors.
    pub(super) fn get_target_kinds(&self) -> (bool, bool) {
        match self {
            Self::Declare { .. } => (true, true),
            Self::Jam { .. }
            | Self::Interference { .. }
            | Self::SensorPowerLoss { .. }
            | Self::Destroy {}
            | Self::Retire {}
            | Self::Burst { .. }
            | Self::Steal { .. }
            | Self::Clone { .. }
            | Self::Plant {} => (false, true),
            _ => (true, false),
        }
    }

    /// Returns whether the station is down from the start of the fault to its end.
    pub fn stops_station(&self) -> bool {
        matches!(
            self,
            Self::Crash {}
                | Self::PowerLoss {
                    after_disk_calls: None,
                    ..
                }
                | Self::CorruptDisk { is_live: false }
                | Self::EmptyDisk {}
                | Self::DeletedSegments {}
                | Self::OldDisk { .. }
        )
    }

    /// Returns whether the station may show readings that no holder of a sensor's keys produced.
    pub fn forges_rows(&self) -> bool {
        use Behaviour::*;
        matches!(self, Self::Capture { behaviours } if behaviours.iter().any(|behaviour| matches!(
            behaviour,
            InjectCandidates | InjectRuns | ForgeRows | Equivocate | HostileSeals | CorruptMessages
        )))
    }

    /// Returns whether the station may hide or lose a certificate that it has shown to a reader.
    pub fn may_lose_certificates(&self) -> bool {
        self.is_succession()
            || matches!(
                self,
                Self::Capture { .. }
                    | Self::CorruptDisk { .. }
                    | Self::EmptyDisk {}
                    | Self::DeletedSegments {}
                    | Self::OldDisk { .. }
            )
    }

    /// Returns whether the stations may make up rows or testimony, or show them to only some of their
    /// peers and readers.
    pub fn falsifies_evidence(&self) -> bool {
        let is_falsifying = |behaviour: &Behaviour| {
            use Behaviour::*;
            !matches!(
                behaviour,
                DropFrames
                    | ReplayFrames
                    | DelayFrames
                    | FakeAcks
                    | WithholdReplies
                    | InvalidShares
                    | AnswerLate
                    | HideDeclarations
                    | ConfirmUnsaved
            )
        };
        matches!(self, Self::Capture { behaviours } if behaviours.iter().any(is_falsifying))
    }

    /// Returns whether the fault gives the stations' slots to new stations.
    pub fn is_succession(&self) -> bool {
        matches!(self, Self::Replace {} | Self::Recover {})
    }

    /// Returns whether the fault makes disk calls fail, which stops the station at its next write.
    pub fn fails_disk(&self) -> bool {
        matches!(
            self,
            Self::PowerLoss {
                after_disk_calls: Some(_),
                ..
            } | Self::FullDisk {}
                | Self::FailedFsync {}
        )
    }
}
