//! Chooses the tree heads of a log proof. The recipient's policy is unknown, so each entry gets the
//! first tree head of every set of cosigners that signed one together.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::try_join_all;
use pastnet_archive::LogReader;
use pastnet_log::{SignedHead, TILE_WIDTH};
use pastnet_verify::format::LogProofItem;

use super::CONCURRENT_READ_COUNT;

/// The cosigners of this many of the last files are the present ones.
const RECENT_FILE_COUNT: u64 = 32;

pub(super) type Cosigners = BTreeSet<String>;

/// A tree head with what its signature lines state, unchecked.
struct PastHead {
    head: SignedHead,
    cosigners: Cosigners,
}

impl PastHead {
    /// Returns `None` if `head` has no cosignature.
    fn new(head: SignedHead) -> Option<Self> {
        let names = head.list_cosignatures().map(|(name, _)| name.to_owned());
        let cosigners = Cosigners::from_iter(names);
        (!cosigners.is_empty()).then_some(Self { head, cosigners })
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

/// Returns the tree heads that prove the times of `entries`, ascending.
pub(super) async fn select_heads(
    log: &LogReader,
    latest: SignedHead,
    cosigners: &Cosigners,
    entries: &BTreeMap<u64, LogProofItem>,
) -> Result<Vec<SignedHead>> {
    let heads = remove_redundant_heads(read_heads(log, latest, cosigners, entries).await?, entries);
    Ok(Vec::from_iter(heads.into_iter().map(|past| past.head)))
}
