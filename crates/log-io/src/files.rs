//! Reads and writes that the writer, the mirrors and the audit share.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pastnet_archive::LogReader;
use pastnet_log::{
    KEY_PATH, KeyKind, SignedHead, TILE_WIDTH, Tile, TileKind, TreeBuilder, TreeHead, VerifierKey,
    encode_heads, format_heads_path,
};

pub const CONCURRENT_REQUEST_COUNT: usize = 16;

/// Returns whether `error` is about a log's content, and not a failure of its storage.
pub fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<pastnet_log::Error>()
}

/// Returns the key that `log` states to be its own, or `None` if it has not started.
pub async fn read_log_key(log: &LogReader) -> Result<Option<VerifierKey>> {
    let parse_key = |bytes: Vec<u8>| {
        VerifierKey::parse(String::from_utf8_lossy(&bytes).trim_end(), KeyKind::Log)
    };
    Ok((log.read_file(KEY_PATH).await?.map(parse_key)).transpose()?)
}

/// Returns the published tree head of `log`, after checking its signature by `key`.
pub async fn read_verified_head(log: &LogReader, key: &VerifierKey) -> Result<Option<SignedHead>> {
    let head = log.read_head().await?;
    (head.iter()).try_for_each(|head| head.verify_log_signature(key))?;
    Ok(head)
}

/// Returns the file that has the items of `tile` in the log of `log_size` entries.
pub async fn read_wider_tile(log: &LogReader, tile: Tile, log_size: u64) -> Result<Vec<u8>> {
    let stored = tile.kind.get_tile(tile.index, log_size);
    log.read_tile(stored.unwrap_or(tile)).await
}

/// Continues the tree `head` from the tiles that `log` has for `log_size` entries, which is not less.
pub async fn resume_tree(log: &LogReader, head: &TreeHead, log_size: u64) -> Result<TreeBuilder> {
    let mut files = Vec::new();
    for tile in TreeBuilder::list_partial_tiles(head.size) {
        files.push(read_wider_tile(log, tile, log_size).await?);
    }
    Ok(TreeBuilder::resume(head, &files)?)
}

/// Yields the bundles with the entries `start..size`, in order. Their files are those of the log of
/// `log_size` entries, so the last can have further entries.
pub fn read_bundles(
    log: &LogReader,
    Range { start, end: size }: Range<u64>,
    log_size: u64,
) -> impl Stream<Item = Result<(Tile, Vec<u8>)>> + Unpin + Send {
    let indices = (start / TILE_WIDTH..size.div_ceil(TILE_WIDTH)).take_while(move |_| start < size);
    let tiles = indices.filter_map(move |index| TileKind::Entries.get_tile(index, size));
    let read_bundle =
        move |tile| async move { Ok((tile, read_wider_tile(log, tile, log_size).await?)) };
    (stream::iter(tiles).map(read_bundle).boxed()).buffered(CONCURRENT_REQUEST_COUNT)
}

/// Returns the entries of the bundle `tile` that `builder` lacks.
pub fn list_new_entries<'a>(
    builder: &TreeBuilder,
    tile: Tile,
    bundle: &'a [u8],
) -> Result<Vec<&'a [u8]>> {
    let known_count = builder.get_edge().get_size() % TILE_WIDTH;
    Ok(tile.decode_items(bundle)?.split_off(known_count as usize))
}

pub async fn write_tiles(log: &LogReader, tiles: Vec<(Tile, Vec<u8>)>) -> Result<()> {
    let write_tile = |(tile, bytes): (Tile, Vec<u8>)| async move {
        log.get_store().write_file(&tile.format_path(), bytes).await
    };
    (stream::iter(tiles).map(write_tile))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_collect()
        .await
}

/// Adds `heads` to the file of past tree heads for the bundle `index`. Each cosigner's first
/// signature of a tree head stays. A damaged file is replaced.
pub async fn keep_heads(log: &LogReader, index: u64, heads: Vec<SignedHead>) -> Result<()> {
    let stored = match log.read_past_heads(index).await {
        Err(error) if is_damage(&error) => Vec::new(),
        result => result?,
    };
    let mut merged = BTreeMap::from_iter(stored.iter().map(|head| (head.get_size(), head.clone())));
    for head in heads {
        (merged.entry(head.get_size()))
            .and_modify(|kept| kept.merge_signatures(&head))
            .or_insert(head);
    }
    if !merged.values().eq(&stored) {
        let bytes = encode_heads(merged.values());
        (log.get_store().write_file(&format_heads_path(index), bytes)).await?;
    }
    Ok(())
}
