//! Copies segments from a cell's stations, trusting none of them, and returns those that the cell has lost.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_client::{
    MIN_STRAGGLER_WAIT, SegmentDelivery, Sufficiency, collect_responses, create_straggler_wait,
    get_station_name,
};
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Registry, SignatureVerifier, Statement};
use pastnet_protocol::{CellId, StationId};
use pastnet_storage::{Segment, SegmentReader};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Archiver;
use crate::signatures::filter_signatures;
use crate::turns::run_in_turn;
use pastnet_replica::{download_segment_file, list_station_segments};

const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(300);
/// After this time of a download, the next holder is asked too. It doubles with each one. It also limits the
/// download of a segment that only captured stations may have listed.
const HEDGE_DELAY: Duration = Duration::from_secs(20);
/// After this many failed downloads, a station is not asked again in the pass.
const MAX_STATION_FAILURES: usize = 3;
/// The segments of one cell that are copied at a time: about two from each member.
pub(crate) const CONCURRENT_SEGMENT_COUNT: usize = 14;

/// The failed downloads of each station.
type FailureCounts = Mutex<BTreeMap<StationId, usize>>;

impl Archiver {
    /// Compares the segments that overlap `range_ms` in the cell and in the archive, and copies those that one lacks.
    pub(crate) async fn copy_segments(&self, cell: CellId, range_ms: Range<u64>) -> Result<()> {
        let registry = self.client.get_registry();
        let members = self.list_member_stations(cell);
        let list = |station| list_station_segments(&self.client, station, cell, range_ms.clone());
        let (mut answering, mut holders) = (Vec::new(), BTreeMap::<_, Vec<StationId>>::new());
        for (station, ids) in (self.client.ask_quorum(&members, MIN_STRAGGLER_WAIT, list)).await {
            answering.extend(ids.is_ok().then_some(station));
            for id in ids.into_iter().flatten() {
                holders.entry(id).or_default().push(station);
            }
        }
        let answer_count = answering.len();
        let quorum = registry.parameters().quorum;
        let mut lost_ids = Vec::new();
        let archived_ids = self.archive.list_segments(cell, range_ms.clone()).await?;
        self.queue_log_seals(cell, archived_ids.iter().copied());
        for id in archived_ids {
            // With an honest holder, the members repair each other.
            if holders.get(&id).map_or(0, Vec::len) <= usize::from(quorum.k) {
                lost_ids.push(id);
            }
            if self.is_archived_copy_valid(&registry, cell, &id).await? {
                holders.remove(&id);
            }
        }

        let (failure_counts, closed_until_ms) =
            (&FailureCounts::default(), self.get_closed_months().end_ms);
        let first_rotation = usize::from(rand::random::<u8>());
        let copy_segment = |(index, (id, mut stations)): (usize, (SegmentId, Vec<StationId>))| async move {
            let rotation = index.wrapping_add(first_rotation) % stations.len();
            stations.rotate_left(rotation);
            let Some(segment) = self
                .download_from_any(cell, id, &stations, failure_counts)
                .await
            else {
                // Captured stations can list segments that do not exist.
                return Ok(usize::from(stations.len() > usize::from(quorum.k)));
            };
            self.archive.save_segment(cell, &segment).await?;
            self.count_object("segment");
            self.queue_log_seals(cell, [id]);
            if id.first_ms < closed_until_ms {
                self.update_signals(cell, |signals| {
                    signals
                        .copied_ranges_ms
                        .insert(id.first_ms..id.last_ms.saturating_add(1))
                });
            }
            anyhow::Ok(0)
        };
        let copies = stream::iter(holders).enumerate().map(copy_segment);
        let missing_counts: Vec<usize> = copies
            .buffer_unordered(CONCURRENT_SEGMENT_COUNT)
            .try_collect()
            .await?;
        let missing_count: usize = missing_counts.into_iter().sum();
        ensure!(
            missing_count == 0,
            "no station delivered a valid copy of {missing_count} segments"
        );
        ensure!(
            answer_count >= quorum.size(),
            "{answer_count} stations listed their segments; a quorum is {}",
            quorum.size()
        );
        self.return_segments(cell, &lost_ids, &answering).await?;
        // A cell that has lost recent seals has probably lost the older ones too.
        if range_ms.end == u64::MAX && lost_ids.iter().any(|id| id.first_ms <= closed_until_ms) {
            self.update_signals(cell, |signals| signals.has_loss = true);
        }
        Ok(())
    }

    /// Sends the archived segments `ids` to each of `stations` that needs them. A station that
    /// fails or falls behind a quorum is not asked again in the pass.
    async fn return_segments(
        &self,
        cell: CellId,
        ids: &[SegmentId],
        stations: &[StationId],
    ) -> Result<()> {
        if !ids.is_empty() {
            // A cell that has lost seals may have lost the declarations that taint their readings.
            let client = &self.client;
            client.merge_archived_records(&self.archive.load_registry().await?, true);
            client.restore_records(cell, &[]).await?;
        }
        let (mut stations, mut refused_count) = (stations.to_vec(), 0);
        let k = self.client.get_registry().parameters().quorum.k;
        for &id in ids {
            let bytes = self.archive.read_segment(cell, &id).await?;
            let client = &self.client;
            let put_segment = |station| client.put_segment(station, cell, id, &bytes);
            let results = client.ask_quorum(&stations, HEDGE_DELAY, put_segment).await;
            let stored_count = results
                .iter()
                .filter(|(_, result)| {
                    matches!(result, Ok(SegmentDelivery::Held | SegmentDelivery::Stored))
                })
                .count();
            refused_count += usize::from(stored_count <= usize::from(k));
            stations.retain(|station| results.iter().any(|it| it.0 == *station && it.1.is_ok()));
        }
        ensure!(
            refused_count == 0,
            "the stations lack {refused_count} archived segments and did not store them"
        );
        Ok(())
    }

    /// A replacement can invalidate one signature of a recent seal. The stations then sign it again.
    async fn is_archived_copy_valid(
        &self,
        registry: &Registry,
        cell: CellId,
        id: &SegmentId,
    ) -> Result<bool> {
        if !id.is_signed || !is_near_replacement(registry, cell, id.last_ms) {
            return Ok(true);
        }
        let bytes = self.archive.read_segment(cell, id).await?;
        let has_quorum = |reader: SegmentReader<'_>| {
            registry.count_signer_slots(&reader.statement(), reader.signatures())
                >= registry.parameters().quorum.size()
        };
        Ok(SegmentReader::from_bytes(&bytes).is_ok_and(has_quorum))
    }

    /// Returns the archived file of the segment `id`, after repairing it if a checksum is wrong.
    pub(crate) async fn read_intact_segment(&self, cell: CellId, id: SegmentId) -> Result<Vec<u8>> {
        let file = self.archive.read_segment(cell, &id).await?;
        if (SegmentReader::from_bytes(&file).and_then(|reader| reader.verify_checksums())).is_ok() {
            return Ok(file);
        }
        Ok(self.repair_segment(cell, id).await?.to_bytes())
    }

    /// Returns the archived segment `id`. If that is invalid, replaces it by a member's copy first.
    pub(crate) async fn repair_segment(&self, cell: CellId, id: SegmentId) -> Result<Segment> {
        let (file, registry) = (
            self.archive.read_segment(cell, &id).await?,
            self.client.get_registry(),
        );
        let verify = move || verify_segment(&registry, cell, id, &file);
        let error = match tokio::task::spawn_blocking(verify).await? {
            Ok((segment, _)) => return Ok(segment),
            Err(error) => error,
        };
        let root = hex::encode(id.root);
        let stations = self.list_member_stations(cell);
        let Some(segment) =
            (self.download_from_any(cell, id, &stations, &FailureCounts::default())).await
        else {
            bail!("segment {root} is invalid, and no station delivered a valid copy: {error:#}");
        };
        self.report_damage(
            "segment",
            format_args!(
                "replacing the archived segment {root} of cell {}: {error:#}",
                cell.0
            ),
        );
        self.archive.save_segment(cell, &segment).await?;
        self.count_object("segment");
        self.queue_log_seals(cell, [id]);
        self.report_archive_change(id.first_ms);
        Ok(segment)
    }

    /// Returns the statement of an archived segment.
    pub(crate) async fn read_statement(&self, cell: CellId, id: &SegmentId) -> Result<Statement> {
        Ok(SegmentReader::from_bytes(&self.archive.read_segment(cell, id).await?)?.statement())
    }

    /// Returns the first valid copy that has all its testimony, or else the one with the most.
    async fn download_from_any(
        &self,
        cell: CellId,
        id: SegmentId,
        stations: &[StationId],
        failure_counts: &FailureCounts,
    ) -> Option<Segment> {
        let k = usize::from(self.client.get_registry().parameters().quorum.k);
        let time_limit = match stations.len() > k {
            true => DOWNLOAD_TIMEOUT,
            false => HEDGE_DELAY,
        };
        let lock_counts = || {
            failure_counts
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        let turns = &Semaphore::new(1);
        let mut downloads = Vec::new();
        for (index, &station) in stations.iter().enumerate() {
            let download = async move {
                if lock_counts().get(&station) >= Some(&MAX_STATION_FAILURES) {
                    return None;
                }
                let result = timeout(time_limit, self.download_segment(station, cell, id)).await;
                let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
                result
                    .inspect_err(|error| {
                        *lock_counts().entry(station).or_default() += 1;
                        let name = get_station_name(&self.client.get_registry(), station);
                        tracing::warn!(
                            "{name} did not deliver segment {}: {error:#}",
                            hex::encode(id.root)
                        );
                    })
                    .ok()
            };
            let max_turn = HEDGE_DELAY * (1 << index.min(4));
            downloads.push(async move { (index, run_in_turn(turns, max_turn, download).await) });
        }
        let assess = |results: &[(usize, Option<(Segment, usize)>)]| {
            let copies = results.iter().flat_map(|(_, copy)| copy);
            match copies.map(|(_, missing_count)| *missing_count).min() {
                Some(0) => Sufficiency::Complete,
                Some(_) => Sufficiency::from_count(results.len() + k, stations.len()),
                None => Sufficiency::Insufficient,
            }
        };
        let results =
            collect_responses(downloads, assess, create_straggler_wait(HEDGE_DELAY)).await;
        // A download that a later one has overtaken counts as failed.
        let last_index = results.last()?.0;
        for index in (0..last_index).filter(|index| results.iter().all(|it| it.0 != *index)) {
            *lock_counts().entry(stations[index]).or_default() += 1;
        }
        let copies = results.into_iter().filter_map(|(_, copy)| copy);
        (copies.min_by_key(|(_, missing_count)| *missing_count)).map(|(segment, _)| segment)
    }

    /// Returns the result of [`verify_segment`].
    async fn download_segment(
        &self,
        station: StationId,
        cell: CellId,
        id: SegmentId,
    ) -> Result<(Segment, usize)> {
        let file = download_segment_file(&self.client, station, cell, id).await?;
        let registry = self.client.get_registry();
        tokio::task::spawn_blocking(move || verify_segment(&registry, cell, id, &file)).await?
    }
}

/// Returns whether a slot of `cell` got a new holder so close to `time_ms` that signatures of that time
/// by the previous holder may no longer count.
pub(crate) fn is_near_replacement(registry: &Registry, cell: CellId, time_ms: u64) -> bool {
    let margin_ms = pastnet_evidence::KEY_PERIOD_MS + 3 * registry.parameters().seal_interval_ms;
    let members = registry.get_members(cell).unwrap_or_default();
    members
        .iter()
        .any(|member| member.generation > 0 && member.since_ms.abs_diff(time_ms) <= margin_ms)
}

/// Parses `file`, recomputes its root, and keeps only the signatures that are valid and count.
/// Also returns the number of readings whose testimony an overdue seal lacks.
fn verify_segment(
    registry: &Registry,
    cell: CellId,
    id: SegmentId,
    file: &[u8],
) -> Result<(Segment, usize)> {
    let (mut segment, _) = Segment::parse(file).context("the segment is malformed")?;
    let statement = segment.statement();
    ensure!(
        segment.id() == id && statement.cell == cell,
        "the segment is not the requested one"
    );
    let mut verifier = SignatureVerifier::default();
    let signatures = filter_signatures(registry, &mut verifier, &statement, segment.signatures());
    let (slot_count, required_count) = (
        registry.count_signer_slots(&statement, &signatures),
        id.get_required_signature_count(registry.parameters().quorum),
    );
    ensure!(
        slot_count >= required_count,
        "the seal has {slot_count} valid signatures; it needs {required_count}"
    );
    segment.set_signatures(signatures);
    let mut missing_count = 0;
    if segment.is_overdue(registry.parameters()) {
        // The root does not cover the testimony, so a station can omit or replace it.
        missing_count = SegmentReader::from_bytes(file)?.count_unproven_readings(registry)?;
    }
    Ok((segment, missing_count))
}

#[cfg(test)]
mod tests {
    use pastnet_evidence::KEY_PERIOD_MS;
    use pastnet_evidence::read::EvidenceBundle;
    use pastnet_evidence::test_support::{
        CELL, SENSOR, START_MS, TestCell, create_readings, encode_leaf,
    };

    use super::*;

    #[test]
    fn readings_of_an_overdue_seal_are_counted_unless_its_testimony_proves_their_times() {
        let (mut cell, readings) = (TestCell::new(0), create_readings(0..4));
        let later = Vec::from_iter(
            (readings.iter().cloned()).map(|reading| reading.with_received_s(u32::MAX - 1)),
        );
        let mut forged = cell.sign_testimony(0..5, &readings);
        forged[0].signatures[0].bytes[0] ^= 1;
        let cases = [
            (cell.sign_testimony(0..5, &readings), 0),
            (cell.sign_testimony(0..5, &readings[..3]), 1),
            (cell.sign_testimony(0..5, &later), 4),
            (forged, 4),
            (Vec::new(), 4),
        ];
        cell.evolve_keys(START_MS + 3 * KEY_PERIOD_MS);
        let mut segment = Segment::build(CELL, &[encode_leaf(SENSOR, &readings)]).unwrap();
        let digest = segment.statement().digest(&cell.registry.fingerprint());
        segment.set_signatures(Vec::from_iter(
            cell.signers[..5].iter().map(|signer| signer.sign(&digest)),
        ));
        for (testimony, expected_count) in cases {
            (segment.set_testimony(EvidenceBundle::from(testimony).encode())).unwrap();
            let result = verify_segment(&cell.registry, CELL, segment.id(), &segment.to_bytes());
            assert_eq!(result.unwrap().1, expected_count);
        }
    }
}
