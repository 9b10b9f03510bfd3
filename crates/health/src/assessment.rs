//! Turns station reports into a [`Health`]. No IO.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_client::get_station_name;
use pastnet_deployment::estimate_daily_disk_bytes;
use pastnet_evidence::read::{LoraProblem, PeerStatus, SLOW_ROUND_TRIP_MS, SlotStatus, Status};
use pastnet_evidence::{Member, Registry, Station};
use pastnet_protocol::{CellId, SensorId, StationId};

use crate::{
    Cause, CellHealth, DeploymentState, Health, SilentSensor, StationHealth, StationState,
};

const DAY_MS: u64 = 86_400_000;
/// A seal waits this long, plus two testimony intervals, for the missing testimony of a reading.
const WITNESS_DELAY_MS: u64 = 60_000;
const MIN_DISK_DAYS: u64 = 30;
const MAX_PEER_SILENCE_MS: u64 = 30_000;
/// A sensor is silent this long after two of its witness windows should have closed.
const SILENCE_MARGIN_MS: u64 = 60_000;

/// A station's report and this machine's clock around the request.
#[derive(Clone, Debug)]
pub struct Observation {
    pub status: Status,
    pub sent_at_ms: u64,
    pub received_at_ms: u64,
}

/// Assesses the deployment. A station that is absent from `observations` is treated as retired,
/// unless it holds a slot; an `Err` holds why a station did not answer.
pub fn assess_health(
    registry: &Registry,
    observations: &BTreeMap<StationId, Result<Observation, String>>,
    now_ms: u64,
) -> Health {
    assess_cells(registry, &registry.list_cells(), observations, now_ms)
}

/// Like [`assess_health`], for the ascending `cells` alone. The records of others may be outdated.
pub fn assess_cells(
    registry: &Registry,
    cells: &[CellId],
    observations: &BTreeMap<StationId, Result<Observation, String>>,
    now_ms: u64,
) -> Health {
    let health = Health {
        state: DeploymentState::Healthy,
        as_of_ms: now_ms,
        stations: Vec::new(),
        cells: Vec::new(),
        problems: BTreeMap::new(),
        sensor_count: 0,
        unknown_sensor_count: 0,
        silent_sensors: Vec::new(),
        awaited_sensors: Vec::new(),
        off_schedule_sensors: Vec::new(),
        cell_declarations: Vec::new(),
    };
    let mut assessor = Assessor {
        registry,
        observations,
        health,
        stations: BTreeMap::new(),
    };
    for &cell in cells {
        assessor.assess_cell(cell, registry.get_members(cell).unwrap_or_default());
    }
    for station in registry.list_stations() {
        assessor.assess_station(station);
    }
    let mut health = assessor.health;
    health.assess_records(registry);
    health
}

/// What the cells of a station contribute to its assessment.
#[derive(Default)]
struct SlotFindings {
    causes: Vec<Cause>,
    idle_slot_count: usize,
    lacks_quorum: bool,
    bytes_per_day: f64,
}

/// Returns the UTC date `day_count` days after `time_ms`, unless that is beyond the year 9999.
fn format_later_date(time_ms: u64, day_count: u64) -> Option<String> {
    let later_ms = day_count.checked_mul(DAY_MS)?.checked_add(time_ms)?;
    let time = jiff::Timestamp::from_millisecond(later_ms.try_into().ok()?).ok()?;
    Some(time.strftime("%F").to_string())
}

struct Assessor<'a> {
    registry: &'a Registry,
    observations: &'a BTreeMap<StationId, Result<Observation, String>>,
    health: Health,
    stations: BTreeMap<StationId, SlotFindings>,
}

impl<'a> Assessor<'a> {
    fn find_slot(&self, cell: CellId, station: StationId) -> Option<&'a SlotStatus> {
        let observation = self.observations.get(&station)?.as_ref().ok()?;
        observation
            .status
            .slots
            .iter()
            .find(|slot| slot.cell == cell.0)
    }

    fn assess_cell(&mut self, cell: CellId, members: &[Member]) {
        let parameters = self.registry.parameters();
        let reported: Vec<&SlotStatus> = members
            .iter()
            .filter_map(|member| self.find_slot(cell, member.station))
            .collect();
        let serving: Vec<&SlotStatus> = reported
            .iter()
            .copied()
            .filter(|slot| is_serving(slot))
            .collect();
        self.assess_sensors(cell, &serving);
        let bytes_per_day = estimate_daily_disk_bytes(self.registry, cell);
        self.assess_anomalies(cell, members, &reported);
        for member in members {
            self.assess_member(cell, member.station, &reported)
                .bytes_per_day += bytes_per_day;
        }
        let get_name = |member: &Member| get_station_name(self.registry, member.station);
        let get_median = |get_value: fn(&SlotStatus) -> Option<u64>| {
            find_median(serving.iter().map(|slot| get_value(slot))).flatten()
        };
        let has_every_seal = |slot: &&SlotStatus| {
            slot.is_disk_intact && slot.horizon_ms == 0 && slot.damaged_segments == 0
        };
        let health = CellHealth {
            id: cell.0,
            stations: members.iter().map(get_name).collect(),
            serving_count: serving.len(),
            copy_count: reported.iter().copied().filter(has_every_seal).count(),
            quorum_size: parameters.quorum.size(),
            unsealed_readings: get_median(|slot| Some(slot.unsealed_readings)),
            pending_readings: get_median(|slot| Some(slot.uncertified_readings)),
            oldest_pending_ms: get_median(|slot| slot.oldest_uncertified_ms),
            skipped_samples: get_median(|slot| Some(slot.skipped_samples)),
            last_seal_ms: get_median(|slot| slot.last_seal_ms),
        };
        let name = format!("cell-{}", cell.0);
        let complete_count = serving.iter().filter(|slot| slot.horizon_ms == 0).count();
        if health.serving_count < health.quorum_size {
            self.health.add_problem(Cause::CellWithoutQuorum, &name);
        } else if complete_count < health.quorum_size {
            self.health.add_problem(Cause::HistoryWithoutQuorum, &name);
        } else if complete_count == health.quorum_size {
            self.health.add_problem(Cause::CellAtRisk, &name);
        }
        let seal_delay_ms = WITNESS_DELAY_MS + 2 * parameters.testimony_interval_ms;
        let overdue_before_ms = self
            .health
            .as_of_ms
            .saturating_sub(3 * parameters.seal_interval_ms + seal_delay_ms);
        if health.unsealed_readings > health.pending_readings
            && health
                .last_seal_ms
                .is_some_and(|time_ms| time_ms < overdue_before_ms)
        {
            self.health.add_problem(Cause::SealOverdue, &name);
        }
        self.health.cells.push(health);
    }

    /// Returns the names of the sensors of `cell` whose numbers more than `k` of `lists` have.
    fn list_attested_sensors<'b>(
        &self,
        cell: CellId,
        lists: impl Iterator<Item = &'b Vec<u32>>,
    ) -> Vec<&'a str> {
        let mut counts = BTreeMap::<u32, usize>::new();
        for number in lists.flat_map(BTreeSet::from_iter) {
            *counts.entry(*number).or_default() += 1;
        }
        let k = usize::from(self.registry.parameters().quorum.k);
        let numbers = counts.into_iter().filter(|(_, count)| *count > k);
        let sensors = numbers
            .filter_map(|(number, _)| self.registry.get_sensor(SensorId::try_new(cell, number)?));
        sensors.map(|sensor| sensor.name.as_str()).collect()
    }

    fn assess_anomalies(&mut self, cell: CellId, members: &[Member], reported: &[&SlotStatus]) {
        let names = self
            .list_attested_sensors(cell, reported.iter().map(|slot| &slot.off_schedule_sensors));
        self.health
            .off_schedule_sensors
            .extend(names.into_iter().map(str::to_owned));
        for member in members {
            let peers = reported.iter().filter_map(|slot| {
                slot.peers
                    .iter()
                    .find(|peer| peer.station == member.station.0)
            });
            let keys = match self
                .list_attested_sensors(cell, peers.map(|peer| &peer.refuted_sensors))[..]
            {
                [] => continue,
                [name] => format!("sensor {name}"),
                ref names @ [first, ..] => format!("{} sensors, such as {first}", names.len()),
            };
            let station = get_station_name(self.registry, member.station);
            self.health.add_problem(
                Cause::BlocksWithoutWitnesses,
                &format!("station {station} or the keys of {keys}"),
            );
        }
    }

    /// Lists the cell's silent sensors.
    fn assess_sensors(&mut self, cell: CellId, serving: &[&SlotStatus]) {
        for (id, sensor) in self.registry.list_cell_sensors(cell) {
            if self.registry.is_sensor_retired(id) {
                continue;
            }
            self.health.sensor_count += 1;
            let get_time_s =
                |slot: &&SlotStatus| slot.last_reading_s.get(id.number() as usize).copied();
            let Some(last_reading_s) = find_median(serving.iter().map(get_time_s)) else {
                self.health.unknown_sensor_count += 1;
                continue;
            };
            let last_reading_ms = last_reading_s
                .filter(|time_s| *time_s > 0)
                .map(|time_s| u64::from(time_s) * 1000);
            let window_ms = u64::from(sensor.window_length) * sensor.sample_period_ms;
            let due_ms = last_reading_ms.unwrap_or(sensor.installed_at_ms)
                + 2 * window_ms
                + SILENCE_MARGIN_MS;
            if due_ms < self.health.as_of_ms {
                let silent_sensor = SilentSensor {
                    sensor: id,
                    id: sensor.name.clone(),
                    last_reading_ms,
                };
                self.health.silent_sensors.push(silent_sensor);
            } else if last_reading_ms.is_none() {
                self.health.awaited_sensors.push(id);
            }
        }
    }

    fn assess_member(
        &mut self,
        cell: CellId,
        station: StationId,
        reported: &[&SlotStatus],
    ) -> &mut SlotFindings {
        let is_attested = |is_faulty: fn(&PeerStatus) -> bool| {
            let accuses = |slot: &&&SlotStatus| {
                slot.peers
                    .iter()
                    .any(|peer| peer.station == station.0 && is_faulty(peer))
            };
            reported.iter().filter(accuses).count()
                > usize::from(self.registry.parameters().quorum.k)
        };
        let slot = self.find_slot(cell, station);
        let is_isolated = is_attested(|peer| {
            peer.silence_ms
                .is_some_and(|silence_ms| silence_ms > MAX_PEER_SILENCE_MS)
        });
        // A slow member's own round trips are all long, so one short one clears a station.
        let is_slow = is_attested(|peer| peer.round_trip_ms > Some(SLOW_ROUND_TRIP_MS))
            && slot.is_some_and(|slot| {
                (slot.peers.iter())
                    .filter(|peer| peer.silence_ms <= Some(MAX_PEER_SILENCE_MS))
                    .filter_map(|peer| peer.round_trip_ms)
                    .all(|round_trip_ms| round_trip_ms > SLOW_ROUND_TRIP_MS)
            });
        let observation = self
            .observations
            .get(&station)
            .and_then(|result| result.as_ref().ok());
        let status = observation.map(|observation| &observation.status);
        let lacks_quorum = reported.len() < self.registry.parameters().quorum.size();
        let findings = [
            (
                Cause::StationDeclared,
                self.registry.get_capture_period(station).is_some(),
            ),
            (
                Cause::StationMisbehaving,
                (reported.iter().flat_map(|slot| &slot.peers))
                    .filter(|peer| peer.station == station.0)
                    .filter_map(|peer| peer.false_testimony.as_ref())
                    .any(|testimony| testimony.find_false_signer(self.registry) == Some(station)),
            ),
            (
                Cause::MessagesRejected,
                is_attested(|peer| peer.invalid_messages > 0),
            ),
            (Cause::StationIsolated, slot.is_some() && is_isolated),
            (
                Cause::DiskDamaged,
                slot.is_some_and(|slot| !slot.is_disk_intact || slot.damaged_segments > 0),
            ),
            (
                Cause::ClockOffset,
                slot.is_some_and(|slot| slot.is_clock_refuted),
            ),
            (
                Cause::StationWithoutQuorum,
                slot.is_some_and(|slot| !slot.is_clock_confirmed && !slot.is_clock_refuted)
                    && !status.is_some_and(|status| status.awaits_time_confirmation),
            ),
            (
                Cause::StationCatchingUp,
                status.is_some() && !lacks_quorum && !slot.is_some_and(|slot| slot.is_caught_up),
            ),
            (
                Cause::OldSealsMissing,
                slot.is_some_and(|slot| slot.is_caught_up && slot.horizon_ms > 0),
            ),
            (
                Cause::LinkSaturated,
                slot.is_some_and(|slot| slot.is_link_saturated),
            ),
            (Cause::StationSlow, slot.is_some() && is_slow),
        ];
        let entry = self.stations.entry(station).or_default();
        entry.causes.extend(
            findings
                .into_iter()
                .filter_map(|(cause, applies)| applies.then_some(cause)),
        );
        entry.idle_slot_count += usize::from(!slot.is_some_and(is_serving));
        entry.lacks_quorum |= lacks_quorum;
        entry
    }

    fn assess_station(&mut self, station: &Station) {
        let (findings, observation) = (
            self.stations.remove(&station.id),
            self.observations.get(&station.id),
        );
        if findings.is_none() && observation.is_none() {
            return;
        }
        let SlotFindings {
            mut causes,
            idle_slot_count,
            lacks_quorum,
            bytes_per_day,
        } = findings.unwrap_or_default();
        let error = observation
            .and_then(|result| result.as_ref().err())
            .cloned();
        let observation = observation.and_then(|result| result.as_ref().ok());
        let available_bytes =
            observation.and_then(|observation| observation.status.disk_available_bytes);
        let is_disk_full = observation.is_some_and(|observation| observation.status.is_disk_full);
        let disk_days_left = (available_bytes.filter(|_| bytes_per_day > 0.0))
            .map(|bytes| (bytes as f64 / bytes_per_day) as u64 * u64::from(!is_disk_full));
        let health = StationHealth {
            station: station.id,
            id: station.name.clone(),
            state: match observation {
                None => StationState::Unknown,
                Some(_) if lacks_quorum => StationState::WithoutQuorum,
                Some(_) if idle_slot_count > 0 => StationState::CatchingUp,
                Some(_) => StationState::Serving,
            },
            release: observation.map(|observation| {
                observation
                    .status
                    .release
                    .chars()
                    .filter(char::is_ascii_graphic)
                    .take(32)
                    .collect()
            }),
            error,
            clock_offset_ms: observation.map(compute_clock_offset_ms),
            disk_days_left,
            disk_full_on: disk_days_left
                .and_then(|days| format_later_date(self.health.as_of_ms, days)),
            spooled_frames: observation.map(|observation| observation.status.relay.spooled_frames),
            spool_hours: observation
                .and_then(|observation| Some(observation.status.relay.spool_hours? as u64)),
        };
        let tolerance_ms = self.registry.parameters().clock_tolerance_ms;
        let lora_problem =
            observation.and_then(|observation| observation.status.relay.lora.problem);
        causes.extend(lora_problem.map(|problem| match problem {
            LoraProblem::CannotAnswer => Cause::RadioCannotAnswer,
            LoraProblem::PowerChanged => Cause::RadioPowerChanged,
        }));
        let findings = [
            (
                Cause::TimeUnconfirmed,
                observation.is_some_and(|observation| observation.status.awaits_time_confirmation),
            ),
            (Cause::StationUnknown, health.state == StationState::Unknown),
            (
                Cause::ClockOffset,
                health
                    .clock_offset_ms
                    .is_some_and(|offset_ms| offset_ms.unsigned_abs() > tolerance_ms / 2),
            ),
            (Cause::DiskFull, is_disk_full),
            (
                Cause::DiskLow,
                !is_disk_full && disk_days_left.is_some_and(|days| days < MIN_DISK_DAYS),
            ),
            (
                Cause::RelaySpooling,
                health.spooled_frames.is_some_and(|count| count > 0),
            ),
        ];
        causes.extend(
            findings
                .into_iter()
                .filter_map(|(cause, applies)| applies.then_some(cause)),
        );
        causes
            .into_iter()
            .for_each(|cause| self.health.add_problem(cause, &station.name));
        self.health.stations.push(health);
    }
}

fn is_serving(slot: &SlotStatus) -> bool {
    slot.is_caught_up && slot.is_clock_confirmed
}

fn compute_clock_offset_ms(observation: &Observation) -> i64 {
    let wall_ms = observation.status.wall_ms;
    let nearest_ms = wall_ms
        .max(observation.sent_at_ms)
        .min(observation.received_at_ms);
    wall_ms.checked_signed_diff(nearest_ms).unwrap_or(i64::MAX)
}

fn find_median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}
