//! The general random schedule: independent faults within the budget.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use super::{HOUR_MS, generate_radio};
use crate::scenario::{
    Attack, Behaviour, Direction, Fault, FaultKind, Interval, Offset, Scenario, SensorSelector,
    StationSelector,
};

/// A fault's start and duration in milliseconds.
type Period = (u64, Option<u64>);

pub(super) struct Generator {
    pub random: ChaCha8Rng,
    pub scenario: Scenario,
    pub f: usize,
    pub k: usize,
}

impl Generator {
    pub(super) fn add_faults(&mut self) {
        let mut stations: Vec<usize> = (0..self.scenario.deployment.stations).collect();
        stations.shuffle(&mut self.random);
        let are_all_members = stations.len() == 2 * self.f + self.k - 1;
        if are_all_members && self.scenario.duration.ms < HOUR_MS && self.random.random_ratio(1, 4)
        {
            return self.add_handover(&stations);
        }
        if are_all_members && self.random.random_ratio(1, 12) {
            self.add_recovery(&stations);
            return self.add_unbudgeted_faults();
        }
        let has_theft = self.random.random_ratio(2, 5);
        let captured_count =
            [0, self.random.random_range(1..=self.k), self.k][self.random.random_range(0..3)];
        let max_lost_count = if has_theft {
            self.k - captured_count
        } else {
            self.f - 1
        };
        let lost_count = if self.random.random() {
            self.random.random_range(0..=max_lost_count)
        } else {
            0
        };
        let (captured, others) = stations.split_at(captured_count);
        let (lost, intact) = others.split_at(lost_count);

        let allows_permanent_faults = lost.is_empty() && self.random.random_ratio(1, 3);
        if !captured.is_empty() {
            self.add_capture(
                captured,
                allows_permanent_faults,
                captured_count + lost_count < self.f,
            );
        }
        if allows_permanent_faults && captured_count < self.f - 1 {
            let start_ms = self.generate_period().0;
            self.add_station_fault((start_ms, None), &intact[..1], FaultKind::Crash {});
        }
        // A replacement loses a disk. It also costs the open windows a witness, so nothing else may be permanent.
        let replaced = lost
            .first()
            .or(captured.first())
            .filter(|_| !allows_permanent_faults && self.random.random_ratio(1, 4));
        if let Some(station) = replaced {
            self.add_replacement(*station);
        }
        for station in lost.iter().filter(|station| Some(*station) != replaced) {
            self.add_data_loss(*station);
        }
        if has_theft {
            self.add_theft(!captured.is_empty());
        }
        self.add_unbudgeted_faults();
    }

    /// Keeps a changing set of `f - 1` stations away, so that saves and reads use different bare quorums.
    fn add_churn(&mut self, kind: FaultKind) {
        let every_ms = self.scenario.duration.ms / self.random.random_range(5..40);
        let period = (self.random.random_range(0..every_ms), Some(every_ms - 1));
        let selector = StationSelector {
            cell: Some(0),
            count: Some(self.f - 1),
            ..StationSelector::default()
        };
        self.scenario.faults.push(Fault {
            every: Some(Interval { ms: every_ms }),
            stations: Some(selector),
            ..create_fault(period, kind)
        });
    }

    fn add_unbudgeted_faults(&mut self) {
        if self.random.random_ratio(1, 3) {
            let power_loss = FaultKind::PowerLoss {
                torn: true,
                after_disk_calls: None,
            };
            let kind = [
                FaultKind::BackhaulOutage {},
                FaultKind::BackhaulOutage {},
                power_loss,
            ][self.random.random_range(0..3)]
            .clone();
            self.add_churn(kind);
        }
        if self.random.random_ratio(1, 4) {
            self.add_churn(FaultKind::ReaderPartition {});
        }
        for _ in 0..self.random.random_range(0..7) {
            self.add_outage();
        }
        for _ in 0..self.random.random_range(0..4) {
            self.add_sensor_outage();
        }
        if self.random.random_ratio(1, 12) {
            let (period, count) = (
                self.generate_period(),
                self.random.random_range(1..=self.f + self.k),
            );
            let stations = self.choose_stations(count);
            self.add_station_fault(
                period,
                &stations,
                FaultKind::Declare {
                    offset: Offset::default(),
                },
            );
        }
        if self.random.random_ratio(1, 4) {
            let (start_ms, duration_ms) = self.generate_period();
            let period = (start_ms, duration_ms.filter(|_| self.random.random()));
            let offset = Offset {
                ms: self.random.random_range(-60_000..5_000),
            };
            let sensor = self.choose_sensor();
            self.add_sensor_fault(period, sensor, FaultKind::Declare { offset });
        }
    }

    pub(super) fn add_retirement(&mut self) {
        if self.random.random_ratio(1, 6) {
            let (start_ms, _) = self.generate_period();
            let sensor = self.choose_sensor();
            self.add_sensor_fault((start_ms, None), sensor, FaultKind::Retire {});
        }
    }

    fn add_capture(&mut self, captured: &[usize], is_permanent: bool, may_sign: bool) {
        let behaviour_count = [1, 2, 4, 8][self.random.random_range(0..4)];
        let allowed: Vec<_> = Behaviour::VARIANTS
            .iter()
            .filter(|behaviour| **behaviour != Behaviour::InjectRuns)
            .filter(|behaviour| may_sign || !behaviour.signs_testimony())
            .collect();
        let behaviours = allowed
            .choose_multiple(&mut self.random, behaviour_count)
            .map(|behaviour| **behaviour)
            .collect();
        let duration_ms = self.scenario.duration.ms;
        let start_ms = self.random.random_range(0..duration_ms / 3);
        let period = (start_ms, (!is_permanent).then_some(duration_ms - start_ms));
        self.add_station_fault(period, captured, FaultKind::Capture { behaviours });
        if self.random.random_ratio(1, 5) {
            let declared_ms = self.random.random_range(start_ms..duration_ms);
            let offset = Offset {
                ms: start_ms as i64 - declared_ms as i64,
            };
            self.add_station_fault((declared_ms, None), captured, FaultKind::Declare { offset });
        }
    }

    fn add_replacement(&mut self, station: usize) {
        let start_ms = self.generate_period().0;
        if self.random.random() {
            let crash_ms = self.random.random_range(0..=start_ms);
            self.add_station_fault((crash_ms, None), &[station], FaultKind::Crash {});
        }
        self.add_station_fault((start_ms, None), &[station], FaultKind::Replace {});
    }

    /// Destroys the quorum of the only cell, but leaves a copy of every acked reading.
    fn add_recovery(&mut self, members: &[usize]) {
        let lost = &members[..self.random.random_range(self.f..self.f + self.k)];
        let (start_ms, duration_ms) = self.generate_period();
        self.add_station_fault((start_ms, None), lost, FaultKind::Crash {});
        self.add_station_fault(
            (start_ms + duration_ms.unwrap_or(0), None),
            lost,
            FaultKind::Recover {},
        );
    }

    fn add_data_loss(&mut self, station: usize) {
        let period = self.generate_period();
        let kind = match self.random.random_range(0..4) {
            0 => FaultKind::EmptyDisk {},
            2 => FaultKind::DeletedSegments {},
            1 => FaultKind::OldDisk {
                age: Interval {
                    ms: self.random.random_range(0..=period.0),
                },
            },
            _ => FaultKind::CorruptDisk {
                is_live: self.random.random(),
            },
        };
        self.add_station_fault(period, &[station], kind);
    }

    fn add_theft(&mut self, has_captured_origin: bool) {
        let sensor = self.choose_sensor();
        let (mut start_ms, mut duration_ms) = self.generate_period();
        let theft_ms;
        if has_captured_origin && self.random.random_ratio(1, 4) {
            start_ms = self.scenario.duration.ms / 4;
            duration_ms = Some(self.random.random_range(20_000..200_000));
            theft_ms = start_ms + duration_ms.unwrap_or(0);
            self.scenario.duration.ms = self.scenario.duration.ms.max(theft_ms + 30_000);
            self.add_sensor_fault((start_ms, duration_ms), sensor.clone(), FaultKind::Plant {});
        } else {
            theft_ms = start_ms;
            let attack = *Attack::VARIANTS
                .choose(&mut self.random)
                .expect("the list is not empty");
            let max_duration_ms = if attack == Attack::Flood {
                10_000
            } else {
                300_000
            };
            let period = (start_ms, duration_ms.min(Some(max_duration_ms)));
            self.add_sensor_fault(
                period,
                sensor.clone(),
                FaultKind::Steal {
                    attack,
                    sends_runs: false,
                },
            );
            if self.random.random_ratio(1, 3) {
                let jam_ms = self.random.random_range(0..=start_ms.min(60_000));
                let kind = FaultKind::Jam {
                    releases_frames: false,
                };
                self.add_sensor_fault(
                    (start_ms - jam_ms, duration_ms.map(|ms| ms + jam_ms)),
                    sensor.clone(),
                    kind,
                );
            }
        }
        if self.random.random_ratio(2, 3) {
            let declared_ms = self
                .random
                .random_range(theft_ms..=self.scenario.duration.ms);
            let offset = Offset {
                ms: theft_ms as i64 - declared_ms as i64 - self.random.random_range(0..10_000),
            };
            self.add_sensor_fault((declared_ms, None), sensor, FaultKind::Declare { offset });
        }
    }

    fn add_outage(&mut self) {
        let station_count = self.scenario.deployment.stations;
        let count = [1, 1, self.f - 1, self.f, station_count / 2, station_count]
            [self.random.random_range(0..6)];
        let stations = self.choose_stations(count);
        let period = self.generate_period();
        let random = &mut self.random;
        let kind = match random.random_range(0..15) {
            0 => FaultKind::Crash {},
            1 => FaultKind::PowerLoss {
                torn: random.random(),
                after_disk_calls: None,
            },
            2 | 3 => FaultKind::PowerLoss {
                torn: random.random(),
                after_disk_calls: Some(random.random_range(0..60)),
            },
            4 => [FaultKind::FullDisk {}, FaultKind::FailedFsync {}][random.random_range(0..2)]
                .clone(),
            5 => FaultKind::Pause {},
            6 => FaultKind::Slow {
                delay: Interval {
                    ms: random.random_range(100..5000),
                },
            },
            7 => FaultKind::Partition {
                direction: Direction::Both,
            },
            8 => FaultKind::Partition {
                direction: if random.random() {
                    Direction::Inbound
                } else {
                    Direction::Outbound
                },
            },
            9 => FaultKind::BackhaulOutage {},
            10 => FaultKind::ReaderPartition {},
            11 | 12 => FaultKind::LossyBackhaul {
                loss: [0.02, 0.2, 0.5][random.random_range(0..3)],
            },
            13 => FaultKind::ClockOffset {
                offset: Offset {
                    ms: random.random_range(-900..=900),
                },
            },
            _ => return self.add_clock_offset(period),
        };
        self.add_station_fault(period, &stations, kind);
    }

    /// An offset of years hits one, a few or all stations. A smaller one hits less than a quorum: a quorum with
    /// the same plausible time is indistinguishable from the true time.
    fn add_clock_offset(&mut self, period: Period) {
        let count = self.random.random_range(1..self.f);
        let mut stations = self.choose_stations(count);
        let scale_ms = [3_000, HOUR_MS, 24 * 365 * HOUR_MS][self.random.random_range(0..3)];
        if scale_ms > HOUR_MS && count == 1 && self.scenario.seed.is_multiple_of(2) {
            stations = (0..self.scenario.deployment.stations).collect();
        }
        let sign = if self.random.random() { 1 } else { -1 };
        let offset = Offset {
            ms: sign * self.random.random_range(scale_ms..5 * scale_ms) as i64,
        };
        self.add_station_fault(period, &stations, FaultKind::ClockOffset { offset });
    }

    fn add_sensor_outage(&mut self) {
        let period = self.generate_period();
        let mut sensors = if self.random.random() {
            SensorSelector::default()
        } else {
            self.choose_sensor()
        };
        let random = &mut self.random;
        let kind = match random.random_range(0..9) {
            0 | 1 => FaultKind::Jam {
                releases_frames: random.random(),
            },
            2 | 3 => {
                let max_delay_ms = [2_000, 30_000, 180_000][random.random_range(0..3)];
                FaultKind::Interference {
                    radio: generate_radio(random, 0.6, max_delay_ms),
                }
            }
            4..=6 => FaultKind::SensorPowerLoss {
                resets_clock: random.random(),
                clock_offset: Offset {
                    ms: [0, 40_000, HOUR_MS, 24 * 365 * HOUR_MS][random.random_range(0..4)] as i64
                        * [-1, 1][random.random_range(0..2)],
                },
                after_steps: random.random::<bool>().then(|| random.random_range(0..8)),
            },
            7 => FaultKind::Burst {
                count: random.random_range(1..60),
            },
            _ => {
                sensors = self.choose_sensor();
                FaultKind::Destroy {}
            }
        };
        self.add_sensor_fault(period, sensors, kind);
    }

    fn generate_period(&mut self) -> Period {
        let end_ms = self.scenario.duration.ms;
        let start_ms = self.random.random_range(0..end_ms - 1000);
        let max_duration_ms = [1_000, 10_000, 40_000, end_ms][self.random.random_range(0..4)];
        (
            start_ms,
            Some(
                self.random
                    .random_range(1..=max_duration_ms.min(end_ms - start_ms)),
            ),
        )
    }

    fn choose_stations(&mut self, count: usize) -> Vec<usize> {
        rand::seq::index::sample(&mut self.random, self.scenario.deployment.stations, count)
            .into_vec()
    }

    pub(super) fn choose_sensor(&mut self) -> SensorSelector {
        let sensor_count = self.scenario.sensors.iter().map(|class| class.count).sum();
        let name = format!("sensor-{}", self.random.random_range(0..sensor_count));
        SensorSelector {
            names: Some(vec![name]),
            ..SensorSelector::default()
        }
    }

    pub(super) fn add_station_fault(
        &mut self,
        period: Period,
        stations: &[usize],
        kind: FaultKind,
    ) {
        if stations.is_empty() {
            return;
        }
        let names = stations
            .iter()
            .map(|station| format!("station-{station}"))
            .collect();
        let selector = StationSelector {
            names: Some(names),
            ..StationSelector::default()
        };
        self.scenario.faults.push(Fault {
            stations: Some(selector),
            ..create_fault(period, kind)
        });
    }

    pub(super) fn add_sensor_fault(
        &mut self,
        period: Period,
        sensors: SensorSelector,
        kind: FaultKind,
    ) {
        self.scenario.faults.push(Fault {
            sensors: Some(sensors),
            ..create_fault(period, kind)
        });
    }
}

pub(super) fn create_fault((start_ms, duration_ms): Period, kind: FaultKind) -> Fault {
    Fault {
        at: Interval { ms: start_ms },
        duration: duration_ms.map(|ms| Interval { ms }),
        every: None,
        until: None,
        stations: None,
        sensors: None,
        kind,
    }
}
