//! Copies of a log. A copy has the same layout, so it can be served, audited or copied back.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_archive::LogReader;
use pastnet_log::{
    KEY_PATH, LogScanner, SignedHead, TILE_WIDTH, Tile, TreeBuilder, TreeHead, VerifierKey,
    format_heads_path,
};

use crate::files::{
    CONCURRENT_REQUEST_COUNT, advance_head, is_damage, keep_heads, list_new_entries, read_bundles,
    read_verified_head, resume_tree, write_tiles,
};

/// The number of tiles that are collected for concurrent writes.
const WRITE_BATCH_TILES: usize = 64;

/// A copy of a log on this machine.
pub struct Mirror {
    log: LogReader,
    /// If set, the partial tiles in it are deleted once their tile is full.
    directory: Option<PathBuf>,
}

impl Mirror {
    /// Opens `directory`, and creates it if necessary.
    pub fn open(directory: &Path) -> Result<Self> {
        let describe_failure = || format!("cannot create the mirror {}", directory.display());
        std::fs::create_dir_all(directory).with_context(describe_failure)?;
        Ok(Self {
            log: LogReader::open(directory.to_str().with_context(describe_failure)?)?,
            directory: Some(directory.to_owned()),
        })
    }

    /// Uses `log`, and deletes nothing in it.
    pub fn new(log: LogReader) -> Self {
        let directory = None;
        Self { log, directory }
    }

    pub fn get_log(&self) -> &LogReader {
        &self.log
    }

    /// Brings the mirror up to the tree `head` of `source`. See [`copy_log`].
    pub async fn update(
        &self,
        source: &LogReader,
        head: &SignedHead,
        source_size: u64,
        key: &VerifierKey,
        is_repair: bool,
    ) -> Result<()> {
        let completed_tiles =
            copy_log(source, head, source_size, key, &self.log, is_repair).await?;
        for tile in completed_tiles {
            let path = self
                .directory
                .as_ref()
                .map(|it| it.join(tile.format_path()));
            if let Some(parent) = path.as_deref().and_then(Path::parent) {
                // A failure only leaves files that no reader needs.
                let _ = std::fs::remove_dir_all(parent);
            }
        }
        Ok(())
    }
}

/// Copies the tree `head` of `source`, which `key` has signed, to `target`. It writes only what
/// `target` lacks, or with `is_repair` every tile. The tree head is written last, so an interrupted
/// copy leaves the earlier log. It fails if the logs conflict, and never shortens `target`.
///
/// `source` has the tiles of `source_size` entries, which is not less than the size of `head`.
/// Returns the partial tiles of `target` that have become full.
pub async fn copy_log(
    source: &LogReader,
    head: &SignedHead,
    source_size: u64,
    key: &VerifierKey,
    target: &LogReader,
    is_repair: bool,
) -> Result<Vec<Tile>> {
    let old = match read_verified_head(target, key).await {
        Err(error)
            if matches!(
                error.downcast_ref(),
                Some(pastnet_log::Error::Malformed { .. })
            ) =>
        {
            None
        }
        result => result?,
    };
    let (size, old_size) = (head.get_size(), old.as_ref().map_or(0, |it| it.get_size()));
    if old_size > size {
        return Ok(Vec::new());
    }
    let mut builder = TreeBuilder::default();
    if let Some(old) = old.as_ref().map(SignedHead::get_head) {
        match resume_tree(target, old, old_size).await {
            Ok(resumed) if !is_repair => builder = resumed,
            Err(error) if !is_damage(&error) => return Err(error),
            // Tiles will be replaced, so the source is checked first.
            _ => check_entries(source, head.get_head(), source_size, old).await?,
        }
    }
    let start = builder.get_edge().get_size();
    let (mut bundles, mut tiles) = (read_bundles(source, start..size, source_size), Vec::new());
    while let Some((tile, bundle)) = bundles.try_next().await? {
        tiles.extend(builder.append(&list_new_entries(&builder, tile, &bundle)?)?);
        // The tiles of a short copy are all written after the check below.
        if tiles.len() >= WRITE_BATCH_TILES {
            write_tiles(target, std::mem::take(&mut tiles)).await?;
        }
    }
    builder.get_edge().check_head(head.get_head())?;
    tiles.extend(builder.encode_partial_tiles(start));
    write_tiles(target, tiles).await?;

    let copy_heads = |index| async move {
        let mut heads = match source.read_past_heads(index).await {
            Err(error) if is_damage(&error) => {
                tracing::warn!("skipping the log's {}: {error}", format_heads_path(index));
                Vec::new()
            }
            result => result?,
        };
        heads.retain(|it| it.get_size() <= size && it.verify_log_signature(key).is_ok());
        match heads.is_empty() {
            true => Ok(()),
            false => keep_heads(target, index, heads).await,
        }
    };
    stream::iter(start.saturating_sub(1) / TILE_WIDTH..size.div_ceil(TILE_WIDTH))
        .map(copy_heads)
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_collect::<()>()
        .await?;

    if start == 0 {
        (target
            .get_store()
            .write_file(KEY_PATH, format!("{key}\n").into()))
        .await?;
    }
    advance_head(target, head, key, true).await?;
    let mut tiles = TreeBuilder::list_partial_tiles(old_size);
    tiles.retain(|tile| tile.kind.get_tile(tile.index, size) == Some(tile.to_full()));
    Ok(tiles)
}

/// Checks that the entries of `source` have the tree `head`, and start with the tree `old`.
async fn check_entries(
    source: &LogReader,
    head: &TreeHead,
    source_size: u64,
    old: &TreeHead,
) -> Result<()> {
    let mut scanner = LogScanner::new(head);
    scanner.expect_head(old)?;
    let mut bundles = read_bundles(source, 0..head.size, source_size);
    while let Some((_, bundle)) = bundles.try_next().await? {
        scanner.push_bundle(&bundle)?;
    }
    Ok(scanner.finish().map(drop)?)
}
