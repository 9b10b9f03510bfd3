//! Paged lookup of sensors' leaves by time.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::Range;

use pastnet_evidence::Excerpt;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::read::SensorRange;

use super::page::PageBuilder;
use super::{Partition, SegmentStore};
use crate::{Leaf, SegmentReader};

/// Segments that stay open for the following sensors of a request.
const MAX_OPEN_SEGMENTS: usize = 64;
/// Segments that stay open between two scans.
const MAX_CACHED_SEGMENTS: usize = 16;
/// The whole directory listings that a scan keeps: over half a year of hourly seals.
const MAX_CACHED_LISTINGS: usize = 32;
/// The budget charged for opening a segment: about the size of its signatures.
const SEGMENT_COST_BYTES: usize = 4096;
/// The budget charged for each lookup in a segment, besides the leaf: about the size of a proof.
const LOOKUP_COST_BYTES: usize = 384;
/// The most leaves that a lookup keeps for the next, which pays this fraction of their size.
const MAX_RECENT_LEAVES: usize = 4;
const RECENT_COST_DIVISOR: usize = 16;
/// The budget that one byte of a leaf costs if its seal keeps testimony, which a reader may need too.
const TESTIMONY_COST_FACTOR: usize = 12;

/// The leaves of one sensor that overlap `from_ms..until_ms`.
#[derive(Debug, Default)]
pub struct LeafPage {
    /// Leaves of signed segments.
    pub sealed: Vec<Leaf>,
    /// Leaves of uncertified seals.
    pub uncertified: Vec<Leaf>,
    /// `to_ms` if the page is complete, else a time above `from_ms` from which to continue.
    pub until_ms: u64,
}

/// The sealed leaves of one sensor that overlap `from_ms..until_ms`, with their proofs.
#[derive(Debug)]
pub struct ExcerptPage {
    pub excerpts: Vec<Excerpt>,
    /// As in [`LeafPage`].
    pub uncertified: Vec<Leaf>,
    /// As in [`LeafPage`].
    pub until_ms: u64,
}

/// What a lookup found in one segment.
struct Match<T> {
    first_ms: u64,
    last_ms: u64,
    size_bytes: usize,
    item: T,
}

/// The lookups of one request. They share a budget, directory listings and open segments; look up
/// sensors in ascending order. A lookup always makes progress, even with no budget left, and a
/// corrupt segment is an error, never an omission.
pub struct SegmentScan<'a> {
    store: &'a SegmentStore,
    pub(super) budget_bytes: usize,
    cache: ScanCache,
    /// See [`Self::set_skipped_spans`].
    skipped_spans_ms: [Range<u64>; 2],
    /// The leaves of the latest [`Self::find_leaves`]. The seal of a backlog has one for many ranges of its sensor.
    recent_leaves: BTreeMap<SegmentId, Leaf>,
    /// [`TESTIMONY_COST_FACTOR`], or 1 after [`Self::exclude_testimony_cost`].
    testimony_cost_factor: usize,
}

/// The directory listings and the open segments of a scan.
pub(super) struct ScanCache {
    partitions: Vec<Partition>,
    listings: BTreeMap<Partition, Vec<SegmentId>>,
    /// Of the partitions within a skipped span, which can be all of them, only the uncertified seals.
    uncertified_listings: BTreeMap<Partition, Vec<SegmentId>>,
    readers: BTreeMap<SegmentId, SegmentReader<'static>>,
}

impl<'a> SegmentScan<'a> {
    /// Starts a scan, which continues with `cache` if there is one.
    pub(super) fn new(
        store: &'a SegmentStore,
        budget_bytes: usize,
        cache: Option<ScanCache>,
    ) -> io::Result<Self> {
        let cache = match cache {
            Some(cache) => cache,
            None => ScanCache {
                partitions: store.list_partitions()?,
                listings: BTreeMap::new(),
                uncertified_listings: BTreeMap::new(),
                readers: BTreeMap::new(),
            },
        };
        Ok(Self {
            store,
            budget_bytes,
            cache,
            skipped_spans_ms: Default::default(),
            recent_leaves: BTreeMap::new(),
            testimony_cost_factor: TESTIMONY_COST_FACTOR,
        })
    }

    /// Returns the cache for a later scan, with at most [`MAX_CACHED_SEGMENTS`] open files.
    pub(super) fn into_cache(mut self) -> ScanCache {
        if self.cache.readers.len() > MAX_CACHED_SEGMENTS {
            self.cache.readers.clear();
        }
        self.cache
    }

    /// Makes the next lookups skip the intact signed segments that lie within one of `spans_ms`, where the
    /// caller expects or needs no sealed reading.
    pub fn set_skipped_spans(&mut self, spans_ms: [Range<u64>; 2]) {
        self.skipped_spans_ms = spans_ms;
    }

    /// Charges nothing for kept testimony, because the budget bounds only this scan's work and no later response.
    pub fn exclude_testimony_cost(mut self) -> Self {
        self.testimony_cost_factor = 1;
        self
    }

    /// Returns whether the budget is spent, so that the response should end.
    pub fn is_exhausted(&self) -> bool {
        self.budget_bytes == 0
    }

    /// Spends `size_bytes` of the budget, for other contents of the same response.
    pub fn charge(&mut self, size_bytes: usize) {
        self.budget_bytes = self.budget_bytes.saturating_sub(size_bytes);
    }

    /// Returns the first page of the sensor's leaves that overlap `range`. A leaf
    /// overlaps a range if the interval from its lowest to its highest timestamp does.
    pub fn find_leaves(&mut self, range: SensorRange) -> io::Result<LeafPage> {
        let mut recent_leaves = std::mem::take(&mut self.recent_leaves);
        let (mut found_leaves, testimony_factor) = (BTreeMap::new(), self.testimony_cost_factor);
        let (items, until_ms) = self.find(range.from_ms, range.to_ms, |reader| {
            let id = reader.id();
            let recent = (recent_leaves.remove(&id)).filter(|leaf| leaf.sensor == range.sensor);
            let (leaf, divisor) = match recent {
                Some(leaf) => (Some(leaf), RECENT_COST_DIVISOR),
                None => (reader.read_leaf(range.sensor)?, 1),
            };
            if found_leaves.len() < MAX_RECENT_LEAVES {
                found_leaves.extend(leaf.clone().map(|leaf| (id, leaf)));
            }
            Ok(leaf.map(|leaf| Match {
                first_ms: leaf.first_ms,
                last_ms: leaf.last_ms,
                size_bytes: leaf.bytes.len() * get_cost_factor(reader, testimony_factor) / divisor,
                item: (id.is_signed, leaf),
            }))
        })?;
        self.recent_leaves = found_leaves;
        let mut page = LeafPage {
            until_ms,
            ..LeafPage::default()
        };
        for (is_signed, leaf) in items {
            if is_signed {
                &mut page.sealed
            } else {
                &mut page.uncertified
            }
            .push(leaf);
        }
        Ok(page)
    }

    /// Like `find_leaves`, with proofs for the leaves of signed segments.
    pub fn find_excerpts(&mut self, range: SensorRange) -> io::Result<ExcerptPage> {
        let (sensor, testimony_factor) = (range.sensor, self.testimony_cost_factor);
        let (items, until_ms) = self.find(range.from_ms, range.to_ms, |reader| {
            let cost_factor = get_cost_factor(reader, testimony_factor);
            let is_signed = reader.id().is_signed;
            Ok(reader
                .read_proven_leaf(sensor)?
                .map(|((first_ms, last_ms), item)| Match {
                    first_ms,
                    last_ms,
                    size_bytes: item.leaf.len() * cost_factor,
                    item: (is_signed, first_ms, last_ms, item),
                }))
        })?;
        let (mut excerpts, mut uncertified) = (Vec::new(), Vec::new());
        for (is_signed, first_ms, last_ms, excerpt) in items {
            match is_signed {
                true => excerpts.push(excerpt),
                false => uncertified.push(Leaf {
                    sensor,
                    first_ms,
                    last_ms,
                    bytes: excerpt.leaf,
                }),
            }
        }
        Ok(ExcerptPage {
            excerpts,
            uncertified,
            until_ms,
        })
    }

    /// Visits segments by lowest timestamp, so that the results are complete up to that of the
    /// first segment left out. Any sensor can lower that timestamp, so the page also ends at the
    /// first of this sensor's own leaves that exceeds the budget.
    fn find<T>(
        &mut self,
        from_ms: u64,
        to_ms: u64,
        mut look_up: impl FnMut(&mut SegmentReader<'static>) -> io::Result<Option<Match<T>>>,
    ) -> io::Result<(Vec<T>, u64)> {
        let horizon_ms = self.store.horizon_ms;
        if from_ms < horizon_ms.min(to_ms) {
            return Err(io::Error::other(format!(
                "the seals from before {horizon_ms} ms are still being copied"
            )));
        }
        let mut partitions = self.cache.partitions.clone();
        partitions.retain(|partition| partition.overlaps(from_ms, to_ms));
        let mut page = PageBuilder::new(from_ms, to_ms, self.budget_bytes);
        'buckets: for bucket in partitions.chunk_by(|a, b| a.first_bucket == b.first_bucket) {
            for id in self.list_overlapping(bucket, from_ms, to_ms)? {
                if self.is_exhausted() && id.first_ms > from_ms {
                    page.truncate(id.first_ms);
                    break 'buckets;
                }
                let mut cost_bytes = LOOKUP_COST_BYTES;
                let result = match self.cache.readers.get_mut(&id) {
                    Some(reader) => self.store.record_damage(&id, look_up(reader))?,
                    None => self.store.read_segment(&id, |mut reader| {
                        cost_bytes += SEGMENT_COST_BYTES;
                        let result = look_up(&mut reader)?;
                        if self.cache.readers.len() < MAX_OPEN_SEGMENTS {
                            self.cache.readers.insert(id, reader);
                        }
                        Ok(result)
                    })?,
                };
                cost_bytes += result.as_ref().map_or(0, |found| found.size_bytes);
                self.charge(cost_bytes);
                if let Some(found) = result.filter(|found| found.last_ms >= from_ms) {
                    page.insert(found.first_ms, cost_bytes, found.item);
                }
            }
        }
        Ok(page.finish())
    }

    fn list_overlapping(
        &mut self,
        partitions: &[Partition],
        from_ms: u64,
        to_ms: u64,
    ) -> io::Result<Vec<SegmentId>> {
        let mut ids = Vec::new();
        let is_needed = |id: &&SegmentId| {
            let is_within =
                |span_ms: &Range<u64>| span_ms.start <= id.first_ms && id.last_ms < span_ms.end;
            id.first_ms < to_ms
                && id.last_ms >= from_ms
                && !(id.is_signed
                    && self.skipped_spans_ms.iter().any(is_within)
                    && !self.store.is_damaged(id))
        };
        for &partition in partitions {
            let is_skipped = (self.skipped_spans_ms.iter()).any(|it| partition.is_within(it))
                && !(self.store.damaged.borrow().iter())
                    .any(|id| Partition::from_id(id) == partition);
            if self.cache.listings.len() > MAX_CACHED_LISTINGS {
                self.cache.listings.clear();
            }
            let listings = match is_skipped {
                true => &mut self.cache.uncertified_listings,
                false => &mut self.cache.listings,
            };
            let listing = match listings.entry(partition) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let mut listing = self.store.list_partition(partition)?;
                    listing.retain(|id| !(is_skipped && id.is_signed));
                    listing.shrink_to_fit();
                    entry.insert(listing)
                }
            };
            ids.extend(listing.iter().filter(is_needed));
        }
        ids.sort_unstable();
        Ok(ids)
    }
}

/// Returns the budget that one byte of a leaf of `reader` costs.
fn get_cost_factor(reader: &SegmentReader<'_>, testimony_factor: usize) -> usize {
    if reader.has_testimony() {
        testimony_factor
    } else {
        1
    }
}
