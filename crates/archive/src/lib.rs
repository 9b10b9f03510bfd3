//! The archive: a copy of the registry, the segments, their timestamp tokens and quorum summaries,
//! in a directory or in S3-compatible storage. `docs/spec/archive.md` specifies the layout.
//!
//! Objects are written atomically and named after their content, so several gateways can share one
//! archive. Nothing in it is trusted: readers check signatures as they do for a station's answer.

mod checkpoint;
mod layout;
mod log;
mod month;
mod pack;
mod records;
mod sections;
mod sensor_reader;
mod store;

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use pastnet_anchor::Token;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{RootFingerprint, hash_leaf};
use pastnet_protocol::CellId;
use pastnet_storage::Segment;

pub use checkpoint::{Checkpoint, CheckpointPage};
use layout::ObjectName;
pub use layout::{CheckpointId, PackId, TokenId};
pub use log::{LogReader, LogStore, read_response_body};
pub use month::MonthPage;
pub use pack::PackBuilder;
pub use records::DamagedRecord;
pub use sensor_reader::{CellListing, SensorEvidence, SensorReader};
use store::Store;
pub use store::get_tls_provider;

const CONCURRENT_LISTING_COUNT: usize = 16;

/// One deployment's archive. Its methods need a tokio runtime.
#[derive(Clone)]
pub struct Archive {
    store: Store,
    root: RootFingerprint,
    record_names: records::RecordNames,
}

/// The context of an error of [`Archive::read_token`] whose object, at this path, is damaged.
#[derive(Debug)]
pub struct DamagedToken(String);

impl std::fmt::Display for DamagedToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the token {} is damaged", self.0)
    }
}

fn compute_content_id(bytes: &[u8]) -> Option<u64> {
    hash_leaf(bytes)
        .first_chunk()
        .copied()
        .map(u64::from_be_bytes)
}

/// Returns those of a cell's `checkpoints` that are named after none of its `seals`.
pub fn select_certificate_checkpoints(
    seals: &[SegmentId],
    checkpoints: &[CheckpointId],
) -> Vec<CheckpointId> {
    let roots: HashSet<_> = seals.iter().map(|id| id.root).chain([[0; 32]]).collect();
    Vec::from_iter(
        checkpoints
            .iter()
            .copied()
            .filter(|id| !roots.contains(&id.seal_root)),
    )
}

impl Archive {
    fn new(store: Store, root: RootFingerprint) -> Self {
        Self {
            store,
            root,
            record_names: Default::default(),
        }
    }

    /// Opens the archive of the deployment `root` at `location`: an existing directory, or
    /// `s3://BUCKET/PREFIX` with the endpoint and credentials in the `AWS_*` environment variables.
    pub fn open(location: &str, root: RootFingerprint) -> Result<Self> {
        let store = Store::open(location, &Self::format_prefix(root))
            .with_context(|| format!("cannot open the archive {location:?}"))?;
        Ok(Self::new(store, root))
    }

    /// Fails if `location` is on an S3 server that states that it lacks conditional writes. A directory needs none.
    pub async fn require_conditional_writes(location: &str, root: RootFingerprint) -> Result<()> {
        if !location.starts_with("s3://") {
            return Ok(());
        }
        let store = Store::open_with_retries(
            location,
            &Self::format_prefix(root),
            std::time::Duration::ZERO,
        )
        .with_context(|| format!("cannot open the archive {location:?}"))?;
        store.require_conditional_writes().await
    }

    /// Like [`Self::open`] for a directory, but syncs no write. It is for generated data only.
    pub fn open_without_sync(directory: &str, root: RootFingerprint) -> Result<Self> {
        let store = Store::open_directory(directory, &Self::format_prefix(root), false)?;
        Ok(Self::new(store, root))
    }

    /// Returns the path of the objects of the deployment `root`, relative to the archive's location.
    pub fn format_prefix(root: RootFingerprint) -> String {
        format!("v{}/{}", layout::VERSION, hex::encode(root.0))
    }

    /// Stores `segment` of `cell`, whose signatures the caller has checked.
    pub async fn save_segment(&self, cell: CellId, segment: &Segment) -> Result<()> {
        self.store
            .write_object(&segment.id().format_path(cell), segment.to_bytes())
            .await
    }

    /// Returns the segments with a timestamp range that overlaps `range_ms`, ascending.
    pub async fn list_segments(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<SegmentId>> {
        self.list_names(cell, range_ms).await
    }

    /// Like [`Self::list_segments`], with the size of each object.
    pub async fn list_segment_sizes(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<(SegmentId, u64)>> {
        self.list_sizes(cell, range_ms).await
    }

    /// Returns a segment file, unchecked.
    pub async fn read_segment(&self, cell: CellId, id: &SegmentId) -> Result<Vec<u8>> {
        self.store.read_object(&id.format_path(cell)).await
    }

    /// Like [`Self::read_segment`], but returns `None` if there is no such file.
    pub async fn find_segment(&self, cell: CellId, id: &SegmentId) -> Result<Option<Vec<u8>>> {
        self.store.find_object(&id.format_path(cell)).await
    }

    /// Returns each version 1 `.unsigned` file, unchecked, with its path in the segment directory.
    pub async fn read_legacy_segments(&self, cell: CellId) -> Result<Vec<(String, Vec<u8>)>> {
        let ids: Vec<layout::LegacySegmentId> = self.list_names(cell, 0..u64::MAX).await?;
        let directory_length = SegmentId::format_directory(cell).len() + 1;
        let mut files = Vec::new();
        for id in ids {
            let path = id.format_path(cell);
            let bytes = self.store.read_object(&path).await?;
            files.push((path[directory_length..].to_owned(), bytes));
        }
        Ok(files)
    }

    /// Stores `checkpoint` under `id`.
    pub async fn save_checkpoint(
        &self,
        cell: CellId,
        id: &CheckpointId,
        checkpoint: &Checkpoint,
    ) -> Result<()> {
        self.store
            .write_object(&id.format_path(cell), checkpoint.encode()?)
            .await
    }

    /// Returns the checkpoints that overlap `range_ms`, ascending.
    pub async fn list_checkpoints(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<CheckpointId>> {
        self.list_names(cell, range_ms).await
    }

    /// Like [`Self::list_checkpoints`], without those that have been replaced because they are invalid.
    pub async fn list_current_checkpoints(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<CheckpointId>> {
        let mut ids = self.list_checkpoints(cell, range_ms).await?;
        let roots: HashSet<_> = ids.iter().map(|id| id.seal_root).collect();
        ids.retain(|id| !roots.contains(&id.get_replacement_root()));
        Ok(ids)
    }

    /// Returns a current checkpoint, hourly or of a month, that ends last. It lists only the last partitions.
    pub async fn find_last_checkpoint(&self, cell: CellId) -> Result<Option<CheckpointId>> {
        let partitions = (self
            .store
            .list_directories(&CheckpointId::format_directory(cell)))
        .await?;
        let ends_ms = partitions
            .iter()
            .filter_map(|name| layout::get_partition_end_ms(name));
        let mut ids = Vec::new();
        // The last partition can be empty.
        for from_ms in [ends_ms.max().unwrap_or(0), 0] {
            if ids.is_empty() {
                ids = self
                    .list_current_checkpoints(cell, from_ms..u64::MAX)
                    .await?;
            }
        }
        let end_ms = ids.iter().map(|id| id.get_range_ms().end).max();
        ids.extend((self.list_month_checkpoints(cell, end_ms.unwrap_or(0)..u64::MAX)).await?);
        ids.retain(|id| id.as_of_ms > 0);
        Ok(ids.into_iter().max_by_key(|id| id.last_ms))
    }

    /// Returns a checkpoint file, unchecked.
    pub async fn read_checkpoint_file(&self, cell: CellId, id: &CheckpointId) -> Result<Vec<u8>> {
        self.store.read_object(&id.format_path(cell)).await
    }

    /// Returns a checkpoint, without checking its signatures or its checksum.
    pub async fn read_checkpoint(&self, cell: CellId, id: &CheckpointId) -> Result<Checkpoint> {
        Ok(self.salvage_checkpoint(cell, id).await?.0)
    }

    /// Like [`Self::read_checkpoint`], and also returns the error of a wrong checksum.
    async fn salvage_checkpoint(
        &self,
        cell: CellId,
        id: &CheckpointId,
    ) -> Result<(Checkpoint, Option<anyhow::Error>)> {
        let bytes = self.read_checkpoint_file(cell, id).await?;
        match Checkpoint::decode(&bytes)
            .with_context(|| format!("cannot decode {}", id.format_path(cell)))
        {
            Ok(checkpoint) => Ok((checkpoint, None)),
            Err(error) => match Checkpoint::salvage(bytes) {
                Some(checkpoint) => Ok((checkpoint, Some(error))),
                None => Err(error),
            },
        }
    }

    /// Returns the checkpoints of `cell` that were taken for certificates which no seal can replace.
    pub async fn list_certificate_checkpoints(&self, cell: CellId) -> Result<Vec<CheckpointId>> {
        let seals = self.list_segments(cell, 0..u64::MAX).await?;
        let ids = self.list_checkpoints(cell, 0..u64::MAX).await?;
        Ok(select_certificate_checkpoints(&seals, &ids))
    }

    /// Stores the `token` of `authority` for `seal`, beside any other token of that seal.
    pub async fn save_token(
        &self,
        cell: CellId,
        seal: SegmentId,
        authority: &str,
        token: Vec<u8>,
    ) -> Result<()> {
        let id = TokenId {
            seal,
            authority: authority.into(),
            content_id: compute_content_id(&token),
        };
        self.store.write_object(&id.format_path(cell), token).await
    }

    /// Returns the tokens of the seals that overlap `range_ms`, ascending.
    pub async fn list_tokens(&self, cell: CellId, range_ms: Range<u64>) -> Result<Vec<TokenId>> {
        self.list_names(cell, range_ms).await
    }

    /// Returns a token, without checking its signature. It covers its seal's statement digest.
    pub async fn read_token(&self, cell: CellId, id: &TokenId) -> Result<Token> {
        let path = id.format_path(cell);
        let bytes = self.store.read_object(&path).await?;
        let parse_token = || {
            ensure!(
                id.content_id.is_none() || id.content_id == compute_content_id(&bytes),
                "its hash differs from the one in its name"
            );
            Ok(Token::parse(&bytes)?)
        };
        parse_token().context(DamagedToken(path))
    }

    async fn list_names<N: ObjectName + Ord>(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<N>> {
        let objects = self.list_sizes(cell, range_ms).await?;
        Ok(objects.into_iter().map(|(name, _)| name).collect())
    }

    async fn list_sizes<N: ObjectName + Ord>(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<(N, u64)>> {
        let directory = N::format_directory(cell);
        let mut partitions = self.store.list_directories(&directory).await?;
        partitions.retain(|partition| layout::is_partition_in_range(partition, &range_ms));
        let list_partition = |partition| {
            let path = format!("{directory}/{partition}");
            async move { self.store.list_object_sizes(&path).await }
        };
        let mut listings = (stream::iter(partitions).map(list_partition))
            .buffer_unordered(CONCURRENT_LISTING_COUNT);
        let mut names = Vec::new();
        while let Some(objects) = listings.try_next().await? {
            let parsed = (objects.iter())
                .filter_map(|(name, size_bytes)| Some((N::parse_name(name)?, *size_bytes)));
            names.extend(parsed.filter(|(name, _)| name.overlaps(&range_ms)));
        }
        names.sort();
        Ok(names)
    }
}
