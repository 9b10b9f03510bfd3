//! Follows a log from outside: it needs no key and no deployment.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_archive::LogReader;
use pastnet_log::{
    CosignedTimes, Entry, Error, KeyKind, Policy, RecordEntry, SealEntry, SignedHead, TILE_WIDTH,
    Tile, TileKind, TreeBuilder, VerifierKey, select_records, verify_consistency,
};
use pastnet_protocol::SensorId;
use serde::{Deserialize, Serialize};

use crate::files::{
    CONCURRENT_REQUEST_COUNT, list_new_entries, read_bundles, read_wider_tile, resume_tree,
};
use crate::read_log_key;

/// How many bundles back a cosigned tree head is looked for. The basin fills them in eight months.
const MAX_UNCOSIGNED_BUNDLES: u64 = 1024;
/// The number of tiles that are collected for concurrent reads.
const READ_BATCH_TILES: usize = 256;

/// What one audit passes to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditState {
    /// The log's verifier key.
    pub key: String,
    /// The signed note of the last tree head.
    pub tree_head: String,
    /// The numbers of the watched sensors, ascending.
    pub sensors: Vec<u32>,
    /// The records about them.
    records: Vec<SavedRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SavedRecord {
    index: u64,
    #[serde(with = "hex")]
    entry: Vec<u8>,
    cosigned_by_ms: Option<u64>,
}

/// A record about the watched sensors.
#[derive(Clone, Debug)]
pub struct LoggedRecord {
    pub index: u64,
    pub entry: RecordEntry,
    /// The time by which the policy's quorum had cosigned it.
    pub cosigned_by_ms: Option<u64>,
    /// False if a previous audit of the same sensors has returned it.
    pub is_new: bool,
}

#[derive(Debug)]
pub struct AuditReport {
    pub key: VerifierKey,
    pub head: SignedHead,
    /// The size of the latest tree head, which can lack the quorum.
    pub log_size: u64,
    /// `None` without a policy that has a quorum.
    pub times: Option<CosignedTimes>,
    /// The size of the previous audit's tree head.
    pub previous_size: Option<u64>,
    /// All records about the sensors, by ascending index.
    pub records: Vec<LoggedRecord>,
    /// The new seals with readings of the sensors that were overdue under the policy at the previous audit.
    pub late_seals: Vec<(u64, SealEntry)>,
    pub state: AuditState,
}

/// Checks that `log` has a current tree head under `policy`, that this extends the one in `state`,
/// and that the new entries and tiles match it. With `is_full` it reads the earlier ones again too.
///
/// Without a policy it takes the key from `state`, or else from the log, and proves no time.
pub async fn audit_log(
    log: &LogReader,
    policy: Option<&Policy>,
    state: Option<&AuditState>,
    sensors: &BTreeSet<SensorId>,
    is_full: bool,
    now_ms: u64,
) -> Result<AuditReport> {
    let latest = (log.read_head().await?)
        .context("there is no log at this location: it has no file `checkpoint`")?;
    let saved_key = (state.map(|it| VerifierKey::parse(&it.key, KeyKind::Log))).transpose()?;
    let key = match policy.map(|it| it.log.clone()).or(saved_key.clone()) {
        Some(key) => key,
        None => (read_log_key(log).await?).context("the log has no file `key`")?,
    };
    if let Some(saved_key) = saved_key.filter(|saved_key| *saved_key != key) {
        bail!("the policy has the log {key}, and the previous audit followed {saved_key}");
    }
    latest.verify_log_signature(&key)?;
    let saved = (state.map(|it| SignedHead::parse(&it.tree_head))).transpose()?;
    let saved_size = saved.as_ref().map_or(0, SignedHead::get_size);
    let log_size = latest.get_size();
    ensure!(
        log_size >= saved_size,
        "ROLLBACK: the log has {log_size} entries, and had {saved_size} at the previous audit. This copy is outdated, or entries were removed"
    );

    let policy = policy.filter(|policy| policy.has_quorum_rule());
    let (mut head, mut times) = (latest.clone(), None);
    if let Some(policy) = policy {
        let (cosigned, cosigned_times) = find_cosigned_head(log, policy, &latest).await?;
        let proof = log.prove_consistency(cosigned.get_size(), log_size).await?;
        verify_consistency(cosigned.get_head(), latest.get_head(), &proof)
            .with_context(|| describe_conflict(&cosigned, &latest))?;
        times = Some(cosigned_times);
        // Entries that no quorum has cosigned can still be lost, so they wait for a later audit.
        if cosigned.get_size() >= saved_size {
            head = cosigned;
        }
    }

    let numbers = Vec::from_iter(sensors.iter().map(|id| id.0));
    let is_continued = state.is_some_and(|it| it.sensors == numbers);
    let overdue_until_ms = (policy.zip(saved.as_ref())).map_or(0, |(policy, saved)| {
        let time_ms = policy.verify(saved).map_or(0, |it| it.current_at_ms);
        let until_ms = time_ms.saturating_sub(policy.max_logging_delay_ms);
        // The delay of older readings counts from the policy's start.
        match until_ms > policy.start_ms.unwrap_or(0) {
            true => until_ms,
            false => 0,
        }
    });
    let (mut new_records, mut late_seals) = (Vec::new(), Vec::new());
    let handle_entry = |index, entry| match entry {
        _ if sensors.is_empty() || (is_continued && index < saved_size) => {}
        Entry::Record(record) => new_records.push((index, record)),
        Entry::Seal(seal) => {
            let is_late = |sensor: &SensorId| seal.overlaps(*sensor, &(0..overdue_until_ms));
            if seal.is_certified
                && index >= saved_size
                && seal.get_first_ms() < overdue_until_ms
                && sensors.iter().any(is_late)
            {
                late_seals.push((index, seal));
            }
        }
    };
    let resumed = saved.as_ref().filter(|_| is_continued && !is_full);
    let checks = async {
        if let Some(saved) = &saved {
            let proof = log.prove_consistency(saved_size, log_size).await?;
            verify_consistency(saved.get_head(), latest.get_head(), &proof)?;
        }
        check_tiles(log, resumed, &head, log_size, handle_entry).await
    };
    if let Err(error) = checks.await {
        let is_conflict = matches!(error.downcast_ref(), Some(Error::InvalidProof { .. }));
        return Err(match saved.filter(|_| is_conflict) {
            Some(saved) => error.context(describe_conflict(&saved, &latest)),
            None => error.context("the log's files do not match its tree head"),
        });
    }
    // A fork is reported before staleness.
    if let Some((policy, times)) = policy.zip(times.as_ref()) {
        policy.check_age(times, now_ms)?;
    }

    let known = state.filter(|_| is_continued).into_iter();
    let mut records = Vec::new();
    for saved in known.flat_map(|state| &state.records) {
        if let Entry::Record(entry) = Entry::decode(&saved.entry)? {
            records.push(LoggedRecord {
                index: saved.index,
                entry,
                cosigned_by_ms: saved.cosigned_by_ms,
                is_new: false,
            });
        }
    }
    let (indices, mut entries): (Vec<u64>, Vec<_>) = new_records.into_iter().unzip();
    // The known records follow, and are all selected again.
    entries.extend(records.iter().map(|record| record.entry.clone()));
    let mut first_head = None;
    for position in select_records(&entries, &Vec::from_iter(sensors.iter().copied())) {
        let Some(&index) = indices.get(position) else {
            break;
        };
        if let Some(policy) = policy
            && first_head.is_none_or(|(size, _)| size <= index)
        {
            first_head = find_first_cosignature(log, policy, index, &head, log_size).await?;
        }
        records.push(LoggedRecord {
            index,
            entry: entries[position].clone(),
            cosigned_by_ms: first_head.map(|(_, time_ms)| time_ms),
            is_new: true,
        });
    }
    let save_record = |record: &LoggedRecord| SavedRecord {
        index: record.index,
        entry: Entry::Record(record.entry.clone()).encode(),
        cosigned_by_ms: record.cosigned_by_ms,
    };
    Ok(AuditReport {
        state: AuditState {
            key: key.to_string(),
            tree_head: head.to_string(),
            sensors: numbers,
            records: records.iter().map(save_record).collect(),
        },
        key,
        head,
        log_size,
        times,
        previous_size: state.map(|_| saved_size),
        records,
        late_seals,
    })
}

fn describe_conflict(earlier: &SignedHead, later: &SignedHead) -> String {
    format!(
        "FORK: the log's key has signed both of these tree heads, and the log's files do not show that the second extends the first. Keep both as evidence.\n\n{earlier}\n{later}\nCause"
    )
}

/// Returns `latest` if the quorum has cosigned it, and otherwise the longest such past tree head.
async fn find_cosigned_head(
    log: &LogReader,
    policy: &Policy,
    latest: &SignedHead,
) -> Result<(SignedHead, CosignedTimes)> {
    let error = match policy.verify(latest) {
        Ok(times) => return Ok((latest.clone(), times)),
        Err(error) => error,
    };
    let end = latest.get_size().div_ceil(TILE_WIDTH);
    for index in (end.saturating_sub(MAX_UNCOSIGNED_BUNDLES)..end).rev() {
        for head in log.read_past_heads(index).await?.into_iter().rev() {
            if let Ok(times) = policy.verify(&head)
                && head.get_size() <= latest.get_size()
            {
                return Ok((head, times));
            }
        }
    }
    Err(error.into())
}

/// Returns when the quorum of `policy` first cosigned an entry of `log`.
pub async fn find_start_ms(log: &LogReader, policy: &Policy) -> Result<Option<u64>> {
    let Some(head) = log.read_head().await? else {
        return Ok(None);
    };
    let first = find_first_cosignature(log, policy, 0, &head, head.get_size()).await?;
    Ok(first.map(|(_, time_ms)| time_ms))
}

/// Returns the size and time of the first tree head with the entry `index` that the quorum has
/// cosigned, up to `last`.
async fn find_first_cosignature(
    log: &LogReader,
    policy: &Policy,
    index: u64,
    last: &SignedHead,
    log_size: u64,
) -> Result<Option<(u64, u64)>> {
    let get_result = |head: &SignedHead| {
        let times = policy.verify(head).ok()?;
        Some((head.get_size(), times.existed_by_ms))
    };
    let bundle_indices = index / TILE_WIDTH..last.get_size().div_ceil(TILE_WIDTH);
    for bundle_index in bundle_indices {
        for head in log.read_past_heads(bundle_index).await? {
            if (index + 1..=last.get_size()).contains(&head.get_size())
                && let Some(result) = get_result(&head)
            {
                // The tiles have been checked against `last`.
                let mut cache = pastnet_log::TileCache::new(log_size);
                let root = log.compute_from_tiles(&mut cache, |it| it.compute_root(result.0));
                ensure!(
                    root.await? == head.get_head().root,
                    "{}: their roots differ",
                    describe_conflict(&head, last)
                );
                return Ok(Some(result));
            }
        }
    }
    Ok(get_result(last))
}

/// Recomputes the tiles from the tree `start` to the tree `head`, and compares them with those that
/// `log` has for `log_size` entries.
async fn check_tiles(
    log: &LogReader,
    start: Option<&SignedHead>,
    head: &SignedHead,
    log_size: u64,
    mut handle_entry: impl FnMut(u64, Entry),
) -> Result<()> {
    let mut builder = match start {
        Some(start) => resume_tree(log, start.get_head(), log_size).await?,
        None => TreeBuilder::default(),
    };
    let indices = builder.get_edge().get_size()..head.get_size();
    let (mut bundles, mut tiles) = (read_bundles(log, indices, log_size), Vec::new());
    while let Some((tile, bundle)) = bundles.try_next().await? {
        let first_index = builder.get_edge().get_size();
        let items = list_new_entries(&builder, tile, &bundle)?;
        for (index, item) in (first_index..).zip(&items) {
            handle_entry(index, Entry::decode(item)?);
        }
        tiles.extend(builder.append(&items)?);
        tiles.retain(|(tile, _)| tile.kind != TileKind::Entries);
        if tiles.len() >= READ_BATCH_TILES {
            compare_tiles(log, log_size, std::mem::take(&mut tiles)).await?;
        }
    }
    builder.get_edge().check_head(head.get_head())?;
    tiles.extend(builder.encode_partial_tiles(0));
    compare_tiles(log, log_size, tiles).await
}

async fn compare_tiles(log: &LogReader, log_size: u64, tiles: Vec<(Tile, Vec<u8>)>) -> Result<()> {
    let compare_tile = |(tile, expected): (Tile, Vec<u8>)| async move {
        ensure!(
            (read_wider_tile(log, tile, log_size).await?).starts_with(&expected),
            "{} differs from what the entries give",
            tile.format_path()
        );
        Ok(())
    };
    (stream::iter(tiles).map(compare_tile))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_collect()
        .await
}
