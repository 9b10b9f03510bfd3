//! Cache prefetching for passes over many sensors, whose state is far larger than the caches.

use pastnet_evidence::Reading;
use prefetch_index::prefetch_index;

/// How many sensors ahead a pass with little work for each prefetches.
pub const PREFETCH_DISTANCE: usize = 4;
const CACHE_LINE_BYTES: usize = 64;
/// The processor continues a longer run by itself.
const MAX_PREFETCHED_BYTES: usize = 1024;

/// Starts to load the beginning of `values` into the cache, without reading any of it.
#[inline]
pub fn prefetch_slice<T>(values: &[T]) {
    // `prefetch_index` steps by whole elements, and accepts an index beyond its slice.
    let origin: &[u8] = &[];
    let start = values.as_ptr().addr();
    let end = start + size_of_val(values).min(MAX_PREFETCHED_BYTES);
    for line in start / CACHE_LINE_BYTES..end.div_ceil(CACHE_LINE_BYTES) {
        let address = line * CACHE_LINE_BYTES;
        prefetch_index(origin, address.wrapping_sub(origin.as_ptr().addr()));
    }
}

#[inline]
pub fn prefetch_facts(reading: &Reading) {
    prefetch_slice(reading.facts.as_deref().map_or(&[], std::slice::from_ref));
}
