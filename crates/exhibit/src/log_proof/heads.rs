//! Chooses the tree heads of a log proof. The recipient's policy is unknown, so every set of
//! cosigners that signed a tree head together is kept, at most one interval late.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::try_join_all;
use pastnet_archive::LogReader;
use pastnet_log::{SignedHead, TILE_WIDTH};
use pastnet_verify::format::LogProofItem;

use super::CONCURRENT_READ_COUNT;

/// The interval is the time in which the exhibit's seals were cosigned, divided by this.
const INTERVAL_COUNT: u64 = 128;
const MAX_INTERVAL_S: u64 = 86_400;
/// The cosigners of this many of the last files are the present ones.
const RECENT_FILE_COUNT: u64 = 32;

pub(super) type Cosigners = BTreeSet<String>;

/// A tree head with what its signature lines state, unchecked.
struct PastHead {
    head: SignedHead,
    cosigners: Cosigners,
    /// The median, which one wrong clock does not move far.
    time_s: u64,
}

impl PastHead {
    /// Returns `None` if `head` has no cosignature.
    fn new(head: SignedHead) -> Option<Self> {
        let (cosigners, mut times_s): (Cosigners, Vec<u64>) = (head.list_cosignatures())
            .map(|(name, time_s)| (name.to_owned(), time_s))
            .unzip();
        times_s.sort_unstable();
        Some(Self {
            time_s: *times_s.get(times_s.len() / 2)?,
            head,
            cosigners,
        })
    }
}

async fn read_head_file(log: &LogReader, index: u64) -> Result<Vec<PastHead>> {
    let heads = log.read_past_heads(index).await?;
    Ok(heads.into_iter().filter_map(PastHead::new).collect())
}

/// Returns the names of those who have cosigned `latest` or a recent tree head.
pub(super) async fn list_present_cosigners(
    log: &LogReader,
    latest: &SignedHead,
) -> Result<Cosigners> {
    let file_count = latest.get_size().div_ceil(TILE_WIDTH);
    let indices = file_count.saturating_sub(RECENT_FILE_COUNT)..file_count;
    let files = try_join_all(indices.map(|index| read_head_file(log, index))).await?;
    let heads = files
        .into_iter()
        .flatten()
        .chain(PastHead::new(latest.clone()));
    Ok(heads.flat_map(|head| head.cosigners).collect())
}

/// Returns, ascending, the tree heads from each of `entries` on, until all of `cosigners` have signed it.
async fn read_heads(
    log: &LogReader,
    latest: SignedHead,
    cosigners: &Cosigners,
    entries: &BTreeMap<u64, LogProofItem>,
) -> Result<Vec<PastHead>> {
    let (size, mut heads) = (latest.get_size(), Vec::new());
    let mut signed_sizes = BTreeMap::from_iter(cosigners.iter().map(|name| (name, 0)));
    let (file_count, mut next_file) = (size.div_ceil(TILE_WIDTH), 0);
    while let Some((index, _)) = entries
        .range(signed_sizes.values().min().unwrap_or(&size)..)
        .next()
        && next_file < file_count
    {
        let first_file = next_file.max(index / TILE_WIDTH);
        next_file = file_count.min(first_file + CONCURRENT_READ_COUNT as u64);
        let files = try_join_all((first_file..next_file).map(|index| read_head_file(log, index)));
        for past in files.await?.into_iter().flatten() {
            for (name, signed_size) in &mut signed_sizes {
                if past.cosigners.contains(*name) {
                    *signed_size = past.head.get_size().max(*signed_size);
                }
            }
            heads.push(past);
        }
    }
    heads.extend(PastHead::new(latest));
    heads.retain(|past| past.head.get_size() <= size);
    heads.sort_by_key(|past| past.head.get_size());
    Ok(heads)
}

/// Returns those of `heads`, which ascend, that are the first of their cosigners to include an entry.
fn remove_redundant_heads(
    mut heads: Vec<PastHead>,
    entries: &BTreeMap<u64, LogProofItem>,
) -> Vec<PastHead> {
    let mut signed_sizes = BTreeMap::<Cosigners, u64>::new();
    heads.retain(|past| {
        let size = past.head.get_size();
        let supersets =
            (signed_sizes.iter()).filter(|(names, _)| names.is_superset(&past.cosigners));
        let proved_size = supersets.map(|(_, size)| *size).max().unwrap_or(0);
        signed_sizes.insert(past.cosigners.clone(), size);
        entries.range(proved_size..size).next().is_some()
    });
    heads
}

/// Returns `heads` without those that a later one of the same interval and cosigners replaces.
fn thin_heads(heads: Vec<PastHead>, interval_s: u64) -> Vec<SignedHead> {
    let mut kept = Vec::<PastHead>::new();
    for past in heads.into_iter().rev() {
        let is_same_interval =
            |later: &&PastHead| later.time_s / interval_s == past.time_s / interval_s;
        let mut later_heads = kept.iter().rev().take_while(is_same_interval);
        if !later_heads.any(|later| later.cosigners.is_superset(&past.cosigners)) {
            kept.push(past);
        }
    }
    Vec::from_iter(kept.into_iter().rev().map(|past| past.head))
}

/// Returns the tree heads that prove the times of `entries`, ascending.
pub(super) async fn select_heads(
    log: &LogReader,
    latest: SignedHead,
    cosigners: &Cosigners,
    entries: &BTreeMap<u64, LogProofItem>,
) -> Result<Vec<SignedHead>> {
    let heads = remove_redundant_heads(read_heads(log, latest, cosigners, entries).await?, entries);
    let mut seals = (entries.iter()).filter(|(_, item)| matches!(item, LogProofItem::Seal(_)));
    let [first_s, last_s] = [seals.next(), seals.next_back()].map(|seal| {
        let index = *seal?.0;
        let past = heads.iter().find(|past| past.head.get_size() > index);
        Some(past.or(heads.last())?.time_s)
    });
    let span_s =
        (last_s.zip(first_s)).map_or(0, |(last_s, first_s)| last_s.saturating_sub(first_s));
    Ok(thin_heads(
        heads,
        (span_s / INTERVAL_COUNT).clamp(1, MAX_INTERVAL_S),
    ))
}
