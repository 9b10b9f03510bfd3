//! Reads and writes that the writer, the mirrors and the audit share.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pastnet_archive::LogReader;
use pastnet_log::{
    HEAD_PATH, KEY_PATH, KeyKind, SignedHead, TILE_WIDTH, Tile, TileKind, TreeBuilder, TreeHead,
    VerifierKey, decode_heads, encode_heads, format_heads_path,
};

pub const CONCURRENT_REQUEST_COUNT: usize = 16;
const MAX_UPDATE_ATTEMPTS: usize = 20;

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

/// Stores what `update` returns for the present content of the file at `path`, unless that is `None`. It repeats
/// this if another writer changes the file meanwhile.
async fn update_file(
    log: &LogReader,
    path: &str,
    update: impl Fn(Option<&[u8]>) -> Result<Option<Vec<u8>>>,
) -> Result<()> {
    for _ in 0..MAX_UPDATE_ATTEMPTS {
        let stored = log.read_file(path).await?;
        let Some(bytes) = update(stored.as_deref())? else {
            return Ok(());
        };
        if log.get_store().replace_file(path, stored, bytes).await? {
            return Ok(());
        }
    }
    bail!("another writer changed the log's {path} first, {MAX_UPDATE_ATTEMPTS} times")
}

/// Publishes `head` in `log`, with the signatures that it already has there, unless the published tree head is longer.
/// One that is malformed is an error, unless `is_repair`.
pub async fn advance_head(
    log: &LogReader,
    head: &SignedHead,
    key: &VerifierKey,
    is_repair: bool,
) -> Result<()> {
    let update = |stored: Option<&[u8]>| {
        let stored = match stored.map(SignedHead::parse).transpose() {
            Err(pastnet_log::Error::Malformed { .. }) if is_repair => None,
            result => result?,
        };
        let mut head = head.clone();
        if let Some(stored) = &stored {
            stored.verify_log_signature(key)?;
            head.merge_signatures(stored);
        }
        let is_newer = stored.is_none_or(|it| it.get_size() <= head.get_size() && it != head);
        Ok(is_newer.then(|| head.to_string().into()))
    };
    update_file(log, HEAD_PATH, update).await
}

/// Adds `heads` to the file of past tree heads for the bundle `index`. Each cosigner's first
/// signature of a tree head stays. A damaged file is replaced.
pub async fn keep_heads(log: &LogReader, index: u64, heads: Vec<SignedHead>) -> Result<()> {
    let update = |stored: Option<&[u8]>| Ok(merge_heads(stored.unwrap_or_default(), &heads));
    update_file(log, &format_heads_path(index), update).await
}

/// Returns `file` with `heads`, unless it has them.
fn merge_heads(file: &[u8], heads: &[SignedHead]) -> Option<Vec<u8>> {
    let stored = decode_heads(file).unwrap_or_default();
    let mut merged = BTreeMap::from_iter(stored.iter().map(|head| (head.get_size(), head.clone())));
    for head in heads {
        (merged.entry(head.get_size()))
            .and_modify(|kept| kept.merge_signatures(head))
            .or_insert_with(|| head.clone());
    }
    (!merged.values().eq(&stored)).then(|| encode_heads(merged.values()))
}
