//! The archive: a copy of the registry, the segments, their timestamp tokens and quorum summaries,
//! in a directory or in S3-compatible storage. `docs/archive.md` specifies the layout.
//!
//! Objects are written atomically and named after their content, so several gateways can share one
//! archive. Nothing in it is trusted: readers check signatures as they do for a station's answer.

mod checkpoint;
mod layout;
mod records;
mod sensor_reader;
mod store;

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use pastnet_anchor::Token;
use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{RootFingerprint, hash_leaf};
use pastnet_protocol::CellId;
use pastnet_storage::Segment;

pub use checkpoint::{Checkpoint, CheckpointPage};
use layout::ObjectName;
pub use layout::{CheckpointId, TokenId};
pub use records::DamagedRecord;
pub use sensor_reader::{SensorEvidence, SensorReader};
use store::Store;
pub use store::get_tls_provider;

/// One deployment's archive. Its methods need a tokio runtime.
#[derive(Clone)]
pub struct Archive {
    store: Store,
    root: RootFingerprint,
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

impl Archive {
    /// Opens the archive of the deployment `root` at `location`: an existing directory, or
    /// `s3://BUCKET/PREFIX` with the endpoint and credentials in the `AWS_*` environment variables.
    pub fn open(location: &str, root: RootFingerprint) -> Result<Self> {
        let store = Store::open(location, &Self::format_prefix(root))
            .with_context(|| format!("cannot open the archive {location:?}"))?;
        Ok(Self { store, root })
    }

    /// Like [`Self::open`] for a directory, but syncs no write. It is for generated data only.
    pub fn open_without_sync(directory: &str, root: RootFingerprint) -> Result<Self> {
        let store = Store::open_directory(directory, &Self::format_prefix(root), false)?;
        Ok(Self { store, root })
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

    /// Returns a segment file, unchecked.
    pub async fn read_segment(&self, cell: CellId, id: &SegmentId) -> Result<Vec<u8>> {
        self.store.read_object(&id.format_path(cell)).await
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
        let roots: HashSet<_> = seals.iter().map(|id| id.root).chain([[0; 32]]).collect();
        let mut ids = self.list_checkpoints(cell, 0..u64::MAX).await?;
        ids.retain(|id| !roots.contains(&id.seal_root));
        Ok(ids)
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
        let directory = N::format_directory(cell);
        let mut names = Vec::new();
        for partition in self.store.list_directories(&directory).await? {
            if layout::is_partition_in_range(&partition, &range_ms) {
                let objects = self
                    .store
                    .list_objects(&format!("{directory}/{partition}"))
                    .await?;
                names.extend(
                    objects
                        .iter()
                        .filter_map(|name| N::parse_name(name))
                        .filter(|name| name.overlaps(&range_ms)),
                );
            }
        }
        names.sort();
        Ok(names)
    }
}
