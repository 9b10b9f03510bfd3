//! The files of a log, as `tlog-tiles` defines them, and the index and past tree heads beside them.

use pastnet_evidence::Hash;

use crate::{Error, Result};

/// The path of the latest tree head.
pub const HEAD_PATH: &str = "checkpoint";
/// The path of the log's verifier key, which a reader without a policy trusts on first use.
pub const KEY_PATH: &str = "key";
/// The number of items in a full tile.
pub const TILE_WIDTH: u64 = 256;
/// The size of the largest bundle, and the limit for every file of a log.
pub const MAX_FILE_BYTES: usize = 256 * (2 + u16::MAX as usize);

/// What the items of a tile are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TileKind {
    /// A bundle of entries.
    Entries,
    /// The roots of subtrees with `256^level` entries.
    Hashes { level: u8 },
    /// A [`crate::BundleSummary`] for each full bundle.
    Index,
}

impl TileKind {
    /// Returns the number of items in a log with `size` entries.
    pub fn count_items(self, size: u64) -> u64 {
        match self {
            Self::Entries => size,
            Self::Hashes { level } => size.checked_shr(8 * u32::from(level)).unwrap_or(0),
            Self::Index => size / TILE_WIDTH,
        }
    }

    /// Returns the tile `index` of a log with `size` entries, if it has an item.
    pub fn get_tile(self, index: u64, size: u64) -> Option<Tile> {
        let count = (self.count_items(size)).saturating_sub(index.checked_mul(TILE_WIDTH)?);
        (count > 0).then_some(Tile {
            kind: self,
            index,
            width: count.min(TILE_WIDTH) as usize,
        })
    }

    /// Returns the last tile of a log with `size` entries, unless it is full.
    pub fn get_partial_tile(self, size: u64) -> Option<Tile> {
        self.get_tile(self.count_items(size) / TILE_WIDTH, size)
    }
}

/// One immutable file with the first `width` items from `256 * index` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tile {
    pub kind: TileKind,
    pub index: u64,
    pub width: usize,
}

impl Tile {
    /// Returns the path relative to the log's directory.
    pub fn format_path(&self) -> String {
        let directory = match self.kind {
            TileKind::Entries => "tile/entries".to_owned(),
            TileKind::Hashes { level } => format!("tile/{level}"),
            TileKind::Index => "index".to_owned(),
        };
        match self.is_full() {
            true => format!("{directory}/{}", format_index(self.index)),
            false => format!("{directory}/{}.p/{}", format_index(self.index), self.width),
        }
    }

    pub fn is_full(&self) -> bool {
        self.width as u64 == TILE_WIDTH
    }

    /// Returns the full tile, which a reader uses if a partial one has been deleted.
    pub fn to_full(self) -> Self {
        let width = TILE_WIDTH as usize;
        Self { width, ..self }
    }

    /// Returns the hashes of this tile, from its file or that of a wider one.
    pub fn decode_hashes(&self, bytes: &[u8]) -> Result<Vec<Hash>> {
        let hashes = bytes.as_chunks().0.get(..self.width);
        (hashes.map(<[Hash]>::to_vec)).ok_or_else(|| self.report_length(bytes.len() / 32))
    }

    /// Returns the items of this bundle or index tile, from its file or that of a wider one.
    pub fn decode_items<'a>(&self, bytes: &'a [u8]) -> Result<Vec<&'a [u8]>> {
        let mut items = decode_bundle(bytes)?;
        if items.len() < self.width {
            return Err(self.report_length(items.len()));
        }
        items.truncate(self.width);
        Ok(items)
    }

    fn report_length(&self, count: usize) -> Error {
        let (path, width) = (self.format_path(), self.width);
        Error::malformed(
            "tile",
            format!("{path} has {count} items; expected {width}"),
        )
    }
}

/// Returns the path of the file with the past tree heads whose last entry is in the bundle `index`.
pub fn format_heads_path(index: u64) -> String {
    format!("heads/{}", format_index(index))
}

/// Returns the path of the writer's file with the entries that were appended at `first_index`.
pub fn format_batch_path(first_index: u64) -> String {
    format!("batches/{}", format_index(first_index))
}

fn format_index(mut index: u64) -> String {
    let mut path = format!("{:03}", index % 1000);
    while index >= 1000 {
        index /= 1000;
        path = format!("x{:03}/{path}", index % 1000);
    }
    path
}

/// Returns `items`, each after its length.
///
/// # Panics
///
/// If one has more than 65,535 bytes, which no [`crate::Entry`] has.
pub fn encode_bundle(items: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for item in items.iter().map(AsRef::as_ref) {
        let length = u16::try_from(item.len()).expect("an item has at most 65,535 bytes");
        bytes.extend(length.to_be_bytes());
        bytes.extend(item);
    }
    bytes
}

/// Reverses [`encode_bundle`].
pub fn decode_bundle(mut bytes: &[u8]) -> Result<Vec<&[u8]>> {
    let mut items = Vec::new();
    while !bytes.is_empty() {
        let (item, rest) = (bytes.split_first_chunk())
            .and_then(|(length, rest)| rest.split_at_checked(u16::from_be_bytes(*length).into()))
            .ok_or_else(|| Error::malformed("bundle", "it ends inside an item"))?;
        items.push(item);
        bytes = rest;
    }
    Ok(items)
}
