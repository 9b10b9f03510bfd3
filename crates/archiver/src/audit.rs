//! Reads the archive's objects again, a few in each pass, and replaces those that are damaged,
//! missing or no longer sufficient.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_archive::{CellListing, Checkpoint, CheckpointId};
use pastnet_client::Query;
use pastnet_evidence::{
    Hash, KEY_PERIOD_MS, Registry, SignatureVerifier, get_period_start_ms, verify_excerpts,
};
use pastnet_protocol::{CellId, SensorId, StationId};
use rangemap::RangeSet;

use crate::checkpoints::{get_coverage_end_ms, list_covered_sensors};
use crate::months::ClosedMonths;
use crate::signatures::count_trusted_signatures;
use crate::{Archiver, RECENT_SEAL_INTERVALS};

/// The length of the time window that is audited at once.
const WINDOW_SEAL_INTERVALS: u64 = 8;
/// Each pass audits this many urgent windows at most, and one of the history.
const MAX_URGENT_WINDOWS: usize = 8;

/// For each sensor, the timestamps that valid checkpoints cover.
type SensorCoverage = BTreeMap<SensorId, RangeSet<u64>>;

/// The time ranges of one cell that await an audit. Each is audited from its end backwards.
#[derive(Default)]
pub(crate) struct AuditQueue {
    /// The ranges that are recent at the start, that a new record concerns, or whose audit has failed.
    urgent_ranges_ms: VecDeque<Range<u64>>,
    /// The remainder of the present audit of the whole history.
    history_ranges_ms: Vec<Range<u64>>,
    /// The state under which the urgent ranges were last queued, or `None` at the start.
    known_state: Option<RegistryState>,
}

/// What a registry says about the validity of one cell's archived objects.
pub(crate) struct RegistryState {
    /// For each station with an exposed key, the first such key period, and whether it is a member.
    exposed_stations: BTreeMap<StationId, (u32, bool)>,
    installation_times_ms: BTreeMap<SensorId, u64>,
}

impl RegistryState {
    pub fn new(registry: &Registry, cell: CellId) -> Self {
        let exposed_stations = registry.list_tenures(cell).iter().filter_map(|tenure| {
            let capture_period = registry.get_capture_period(tenure.station);
            let period = capture_period.into_iter().chain(tenure.retirement_period);
            Some((tenure.station, (period.min()?, tenure.until_ms.is_none())))
        });
        let sensors = registry.list_cell_sensors(cell);
        Self {
            exposed_stations: exposed_stations.collect(),
            installation_times_ms: (sensors.map(|(id, sensor)| (id, sensor.installed_at_ms)))
                .collect(),
        }
    }

    /// Returns the earliest as-of time of an object whose signatures the differences from `previous` can void.
    pub fn find_first_exposure_ms(&self, previous: &Self) -> Option<u64> {
        // An object is signed after the time that it covers.
        (self.exposed_stations.iter())
            .filter(|(station, state)| previous.exposed_stations.get(station) != Some(state))
            .map(|(_, (period, _))| get_period_start_ms(*period).saturating_sub(3 * KEY_PERIOD_MS))
            .min()
    }

    /// Returns the earliest installation that `previous` lacks.
    pub fn find_first_installation_ms(&self, previous: &Self) -> Option<u64> {
        (self.installation_times_ms.iter())
            .filter(|(sensor, time_ms)| previous.installation_times_ms.get(sensor) != Some(time_ms))
            .map(|(_, time_ms)| *time_ms)
            .min()
    }
}

impl AuditQueue {
    fn add_urgent_range(&mut self, range_ms: Range<u64>) {
        let mut unqueued_ms = RangeSet::from_iter(Some(range_ms).filter(|range| !range.is_empty()));
        for queued_ms in &self.urgent_ranges_ms {
            unqueued_ms.remove(queued_ms.clone());
        }
        self.urgent_ranges_ms.extend(unqueued_ms);
    }

    /// Queues the ranges that `checkpoints`, which are all from some time on, and `registry` call for.
    fn plan_ranges(
        &mut self,
        (registry, cell): (&Registry, CellId),
        checkpoints: &[CheckpointId],
        (months, is_full): (ClosedMonths, bool),
    ) {
        let (state, end_ms) = (
            RegistryState::new(registry, cell),
            get_coverage_end_ms(checkpoints),
        );
        let recent_ms =
            (registry.parameters().seal_interval_ms).saturating_mul(RECENT_SEAL_INTERVALS);
        let from_ms = match &self.known_state {
            Some(previous) => {
                // Month checkpoints cover a sensor that was installed in closed time.
                let installed_ms =
                    (state.find_first_installation_ms(previous)).map(|it| it.max(months.end_ms));
                (state
                    .find_first_exposure_ms(previous)
                    .into_iter()
                    .chain(installed_ms))
                .min()
            }
            None => Some(end_ms.saturating_sub(recent_ms)),
        };
        self.known_state = Some(state);
        self.add_urgent_range(from_ms.unwrap_or(end_ms)..end_ms);
        let ranges_ms = checkpoints.iter().map(CheckpointId::get_range_ms);
        let covered_ms = RangeSet::from_iter(ranges_ms.filter(|range_ms| !range_ms.is_empty()));
        let start_ms = covered_ms.first().map_or(end_ms, |range_ms| range_ms.start);
        for gap_ms in covered_ms.gaps(&(start_ms..end_ms)) {
            self.add_urgent_range(gap_ms);
        }
        if is_full && self.history_ranges_ms.is_empty() && start_ms < end_ms {
            // With a fixed start, a gateway that restarts often would never reach the same part.
            let split_ms = match months.end_ms {
                0 => checkpoints[rand::random_range(0..checkpoints.len())].first_ms,
                _ => rand::random_range(months.get_start_ms()..=months.end_ms).min(end_ms),
            };
            self.history_ranges_ms = vec![split_ms..end_ms, 0..split_ms];
            (self.history_ranges_ms).retain(|range_ms| !range_ms.is_empty());
        }
    }
}

impl Archiver {
    /// Audits the next windows of `queue`. A window that fails is audited again in the next pass.
    /// The pass has covered the time from `from_ms` on, which `is_full` if that is all after the closed months.
    pub(crate) async fn audit_cell(
        &self,
        cell: CellId,
        (from_ms, is_full): (u64, bool),
        queue: &mut AuditQueue,
    ) -> Result<()> {
        let checkpoints = (self.archive.list_checkpoints(cell, from_ms..u64::MAX)).await?;
        if !checkpoints.is_empty() {
            let registry = self.client.get_registry();
            queue.plan_ranges(
                (&registry, cell),
                &checkpoints,
                (self.get_closed_months(), is_full),
            );
        }
        let mut windows_ms = Vec::new();
        let result = self.take_windows(cell, queue, &mut windows_ms).await;
        let (mut result, mut stations) = (result, self.list_member_stations(cell));
        for window_ms in windows_ms {
            let seals = (self.audit_segments(cell, &window_ms, &mut stations)).await;
            let checkpoints = self.audit_checkpoints(cell, &window_ms).await;
            let tokens = self.audit_tokens(cell, &window_ms).await;
            if let Err(error) = seals.and(checkpoints).and(tokens) {
                queue.add_urgent_range(window_ms);
                result = result.and(Err(error));
            }
        }
        result
    }

    /// Moves the windows of this pass from `queue` to `windows_ms`.
    async fn take_windows(
        &self,
        cell: CellId,
        queue: &mut AuditQueue,
        windows_ms: &mut Vec<Range<u64>>,
    ) -> Result<()> {
        while windows_ms.len() < MAX_URGENT_WINDOWS
            && let Some(range_ms) = queue.urgent_ranges_ms.front_mut()
        {
            windows_ms.push(self.split_off_window(cell, range_ms).await?);
            (queue.urgent_ranges_ms).pop_front_if(|range_ms| range_ms.start == range_ms.end);
        }
        if let Some(range_ms) = queue.history_ranges_ms.last_mut() {
            windows_ms.push(self.split_off_window(cell, range_ms).await?);
            (queue.history_ranges_ms).pop_if(|range_ms| range_ms.start == range_ms.end);
        }
        Ok(())
    }

    /// Removes a window from the end of `range_ms`. A time in which no checkpoint starts or ends
    /// takes one window, however long it is.
    async fn split_off_window(
        &self,
        cell: CellId,
        range_ms: &mut Range<u64>,
    ) -> Result<Range<u64>> {
        let registry = self.client.get_registry();
        let length_ms =
            (registry.parameters().seal_interval_ms).saturating_mul(WINDOW_SEAL_INTERVALS);
        let end_ms = range_ms.end;
        let shortest_ms = end_ms.saturating_sub(length_ms).max(range_ms.start)..end_ms;
        let months = self.get_closed_months();
        // A closed month can have seals without hourly checkpoints.
        if (months.get_start_ms() + 1..=months.end_ms).contains(&end_ms) {
            range_ms.end = shortest_ms.start;
            return Ok(shortest_ms);
        }
        let mut start_ms = match end_ms > months.end_ms {
            true => range_ms.start.max(months.end_ms),
            false => range_ms.start,
        };
        for searched_ms in [shortest_ms.clone(), start_ms..end_ms] {
            let ids = (self.archive.list_checkpoints(cell, searched_ms.clone())).await?;
            let bounds = ids
                .iter()
                .flat_map(|id| [id.first_ms, id.get_range_ms().end]);
            if let Some(bound_ms) = bounds.filter(|bound| searched_ms.contains(bound)).max() {
                start_ms = bound_ms.min(shortest_ms.start);
                break;
            }
        }
        range_ms.end = start_ms;
        Ok(start_ms..end_ms)
    }

    /// Repairs the segments that end in `window_ms`, and adds signatures to those that declarations void.
    async fn audit_segments(
        &self,
        cell: CellId,
        window_ms: &Range<u64>,
        stations: &mut Vec<StationId>,
    ) -> Result<()> {
        let ids = self.archive.list_segments(cell, window_ms.clone()).await?;
        let mut result = Ok(());
        for id in ids.into_iter().filter(|id| id.last_ms < window_ms.end) {
            let audit_segment = async {
                let (segment, registry) = (
                    self.repair_segment(cell, id).await?,
                    self.client.get_registry(),
                );
                if count_trusted_signatures(&registry, cell, &id.root, segment.signatures())
                    <= registry.parameters().quorum.k.into()
                {
                    (self.merge_signatures(cell, &[id], stations)).await?;
                }
                Ok(())
            };
            result = result.and(audit_segment.await);
        }
        result
    }

    /// Replaces the invalid checkpoints that overlap `window_ms`, and reads what none covers.
    async fn audit_checkpoints(&self, cell: CellId, window_ms: &Range<u64>) -> Result<()> {
        let registry = self.client.get_registry();
        // A sensor's coverage must continue from the previous window, even before its installation.
        let listed_ms = window_ms.start.saturating_sub(1)..window_ms.end;
        let ids = (self.archive.list_current_checkpoints(cell, listed_ms)).await?;
        // A long checkpoint overlaps many windows, and only one of them has its end.
        let is_ending = |id: &CheckpointId| window_ms.contains(&id.last_ms);
        let ending_ids = Vec::from_iter(ids.iter().copied().filter(is_ending));
        let listing = CellListing::load(&self.archive, cell, 0..u64::MAX, ending_ids).await?;
        let mut coverage = SensorCoverage::new();
        for id in ids {
            let bytes = self.archive.read_checkpoint_file(cell, &id).await?;
            let shared_registry = registry.clone();
            let verify = move || verify_checkpoint(&shared_registry, cell, &bytes);
            let mut content = tokio::task::spawn_blocking(verify).await?;
            if let Ok(checkpoint) = &content
                && is_ending(&id)
                && let Some(refusal) =
                    (self.find_reader_refusal(cell, (&listing, id), checkpoint)).await?
            {
                content = Err(refusal);
            }
            let checkpoint = match content {
                Ok(checkpoint) if !needs_trusted_summaries(&registry, cell, &id, &checkpoint) => {
                    checkpoint
                }
                result => self.replace_checkpoint(cell, &id, result).await?,
            };
            add_coverage(&mut coverage, &checkpoint);
        }
        let (mut gaps_ms, hourly_start_ms) = (BTreeMap::new(), self.get_hourly_start_ms(cell));
        for (sensor, installed_at_ms) in list_covered_sensors(&registry, cell) {
            let covered_ms = coverage.remove(&sensor).unwrap_or_default();
            let first_ms = covered_ms
                .first()
                .map_or(u64::MAX, |range_ms| range_ms.start);
            let from_ms = (installed_at_ms.min(first_ms)).max(window_ms.start.max(hourly_start_ms));
            let required_ms = from_ms.min(window_ms.end)..window_ms.end;
            let gaps = covered_ms.gaps(&required_ms);
            let hull_ms = gaps.reduce(|first, last| first.start..last.end);
            gaps_ms.extend(hull_ms.map(|hull_ms| (sensor, hull_ms)));
        }
        (self.take_checkpoint(cell, Hash::default(), create_queries(gaps_ms))).await?;
        Ok(())
    }

    /// Takes a checkpoint that readers use instead of `id`, whose verification has given `content`.
    async fn replace_checkpoint(
        &self,
        cell: CellId,
        id: &CheckpointId,
        content: Result<Checkpoint>,
    ) -> Result<Checkpoint> {
        let (registry, range_ms) = (self.client.get_registry(), id.get_range_ms());
        let sensors: Vec<SensorId> = match content {
            Ok(checkpoint) => (checkpoint.pages.iter())
                .flat_map(|page| &page.ranges)
                .map(|range| range.sensor)
                .collect(),
            Err(error) => {
                self.report_damage("checkpoint", format_args!("replacing the archived checkpoint of {range_ms:?} ms of cell {}: {error:#}", cell.0));
                (list_covered_sensors(&registry, cell).into_iter())
                    .filter(|(_, installed_ms)| *installed_ms < range_ms.end.max(id.as_of_ms))
                    .map(|(sensor, _)| sensor)
                    .collect()
            }
        };
        let query = Query::new(sensors, range_ms.start, range_ms.end);
        (self.take_checkpoint(cell, id.get_replacement_root(), vec![query])).await
    }
}

/// Returns one query for each distinct range of `ranges_ms`.
fn create_queries(ranges_ms: BTreeMap<SensorId, Range<u64>>) -> Vec<Query> {
    let mut groups = BTreeMap::<_, Vec<SensorId>>::new();
    for (sensor, Range { start, end }) in ranges_ms {
        groups.entry((start, end)).or_default().push(sensor);
    }
    (groups.into_iter())
        .map(|((from_ms, to_ms), sensors)| Query::new(sensors, from_ms, to_ms))
        .collect()
}

fn add_coverage(coverage: &mut SensorCoverage, checkpoint: &Checkpoint) {
    let ranges = checkpoint.pages.iter().flat_map(|page| &page.ranges);
    for range in ranges.filter(|range| range.from_ms < range.to_ms) {
        (coverage.entry(range.sensor).or_default()).insert(range.from_ms..range.to_ms);
    }
}

/// Decodes a checkpoint file of `cell`, and checks its signatures and the ranges of its pages.
pub(crate) fn verify_checkpoint(
    registry: &Registry,
    cell: CellId,
    bytes: &[u8],
) -> Result<Checkpoint> {
    let (checkpoint, mut verifier) = (Checkpoint::decode(bytes)?, SignatureVerifier::default());
    for page in &checkpoint.pages {
        let quorum_size = registry.parameters().quorum.size();
        ensure!(
            page.summaries.len() >= quorum_size,
            "a page has {} summaries; a quorum is {quorum_size}",
            page.summaries.len()
        );
        for summary in &page.summaries {
            let digest = summary.body.digest(&registry.fingerprint());
            verifier.verify(registry, &digest, &summary.signature)?;
            let entries = summary.body.list_entries();
            let ranges = BTreeMap::from_iter(entries.map(|(range, _)| (range.sensor, range)));
            ensure!(
                page.ranges.iter().all(|range| range.sensor.cell() == cell
                    && (ranges.get(&range.sensor)).is_some_and(|listed| listed.covers(range))),
                "a summary does not cover the ranges of its page"
            );
        }
    }
    for result in verify_excerpts(registry, &mut verifier, checkpoint.clone().into_testimony()) {
        result.context("its testimony is invalid")?;
    }
    Ok(checkpoint)
}

/// Returns whether `checkpoint` has a page with at most `k` summaries under unexposed keys, while
/// every quorum of the present members would give more.
fn needs_trusted_summaries(
    registry: &Registry,
    cell: CellId,
    id: &CheckpointId,
    checkpoint: &Checkpoint,
) -> bool {
    let quorum = registry.parameters().quorum;
    let is_untrusted = checkpoint.pages.iter().any(|page| {
        let signatures = page.summaries.iter().map(|summary| &summary.signature);
        // A replacement lists no summary, so any root gives the same answer.
        count_trusted_signatures(registry, cell, &Hash::default(), signatures) <= quorum.k.into()
    });
    // A recovered cell can lack readings that the checkpoint has.
    let precedes_recovery =
        (registry.list_recoveries(cell)).any(|recovery| recovery.at_ms >= id.as_of_ms);
    is_untrusted && !precedes_recovery && can_give_trusted_summaries(registry, cell)
}

/// Returns whether every quorum of the present members has more than `k` that are not declared.
pub(crate) fn can_give_trusted_summaries(registry: &Registry, cell: CellId) -> bool {
    let (quorum, members) = (
        registry.parameters().quorum,
        registry.get_members(cell).unwrap_or_default(),
    );
    let declared =
        (members.iter()).filter(|member| registry.get_capture_period(member.station).is_some());
    declared.count() + usize::from(quorum.k) < quorum.size()
}

#[cfg(test)]
mod tests {
    use pastnet_archive::CheckpointPage;
    use pastnet_evidence::read::{Selection, Summary, SummaryBody};
    use pastnet_evidence::test_support::{CELL, START_MS, TestCell};

    use super::*;

    #[test]
    fn checkpoint_needs_trusted_summaries_only_if_a_quorum_can_give_them() {
        let mut cell = TestCell::new(1);
        let body = SummaryBody {
            nonce: [0; 16],
            selection: Selection {
                cell: CELL,
                sensors: Vec::new(),
            },
            as_of_ms: START_MS,
            complete: Default::default(),
            record_ids: Vec::new(),
            listings: Vec::new(),
        };
        let summaries = cell.signers[..5].iter().map(|signer| Summary {
            signature: signer.sign(&body.digest(&cell.registry.fingerprint())),
            body: body.clone(),
        });
        let checkpoint = Checkpoint {
            pages: vec![CheckpointPage {
                ranges: Vec::new(),
                summaries: summaries.collect(),
                testimony: Vec::new().into(),
            }],
        };
        let id = CheckpointId {
            first_ms: 0,
            last_ms: START_MS - 1,
            seal_root: Hash::default(),
            as_of_ms: START_MS,
        };
        let is_needed =
            |cell: &TestCell| needs_trusted_summaries(&cell.registry, CELL, &id, &checkpoint);
        cell.declare_stations(0..2, START_MS, None);
        assert!(!is_needed(&cell));
        cell.replace_station(2, 7, START_MS, &[]);
        assert!(is_needed(&cell));
        cell.declare_stations(5..6, START_MS, None);
        assert!(!is_needed(&cell));
    }
}
