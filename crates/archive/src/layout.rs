//! Object names, which are the archive's only index:
//! `cell-CELL/KIND/FIRST_BUCKET-LAST_BUCKET/FIRST_MS-LAST_MS-ROOT.SUFFIX`.

use std::ops::Range;

use pastnet_evidence::read::SegmentId;
use pastnet_evidence::{Hash, hash_leaf};
use pastnet_protocol::CellId;

pub const VERSION: u8 = 1;
/// A time bucket is 2^30 ms, or 12.4 days.
const BUCKET_BITS: u32 = 30;

/// Names a checkpoint that covers timestamps from `first_ms` to `last_ms`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointId {
    pub first_ms: u64,
    pub last_ms: u64,
    /// The root of the seal after which it was taken, or zero if another checkpoint of that seal follows.
    pub seal_root: Hash,
    pub as_of_ms: u64,
}

impl CheckpointId {
    /// The `seal_root` of a month checkpoint.
    pub const MONTH_ROOT: Hash = [0xff; 32];

    pub fn is_month(&self) -> bool {
        self.seal_root == Self::MONTH_ROOT
    }

    pub fn get_range_ms(&self) -> Range<u64> {
        self.first_ms..self.last_ms.saturating_add(1)
    }

    /// Returns whether both were taken after the same seal and for the same range, as by two gateways.
    pub fn has_same_seal(&self, other: &Self) -> bool {
        self.seal_root != Hash::default()
            && self.seal_root == other.seal_root
            && self.get_range_ms() == other.get_range_ms()
    }

    /// Returns the `seal_root` of a checkpoint of the same range that readers use instead of this one.
    pub fn get_replacement_root(&self) -> Hash {
        let times = [self.first_ms, self.last_ms, self.as_of_ms].map(u64::to_be_bytes);
        hash_leaf(&[times.as_flattened(), &self.seal_root].concat())
    }
}

/// Names a month checkpoint, or the empty object that marks a month as finished. The `seal_root` of that is
/// a hash of the month's segments and sensors.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct MonthName(pub CheckpointId);

/// Names a pack of the signed seals whose `last_ms` is from `first_ms` to `last_ms`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackId {
    pub first_ms: u64,
    pub last_ms: u64,
    pub created_ms: u64,
    pub index_hash: Hash,
}

impl PackId {
    /// Returns the one of `packs` in which readers look for the seal `id`.
    pub fn select_newest(packs: &[Self], id: &SegmentId) -> Option<Self> {
        let packs =
            (packs.iter()).filter(|pack| (pack.first_ms..=pack.last_ms).contains(&id.last_ms));
        packs.max_by_key(|pack| pack.created_ms).copied()
    }
}

/// Names one authority's token over one seal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TokenId {
    pub seal: SegmentId,
    /// The authority's configured name: ASCII letters, digits, `-` and `_`.
    pub authority: String,
    /// The start of the object's hash, which keeps two gateways' tokens apart. A bare token has none.
    pub content_id: Option<u64>,
}

pub trait ObjectName: Sized {
    const KIND: &str;

    /// Returns the first timestamp, the last timestamp, the root and the suffix.
    fn to_parts(&self) -> (u64, u64, Hash, String);

    fn from_parts(first_ms: u64, last_ms: u64, root: Hash, suffix: &str) -> Option<Self>;

    fn format_directory(cell: CellId) -> String {
        format!("cell-{}/{}", cell.0, Self::KIND)
    }

    fn format_path(&self, cell: CellId) -> String {
        let (first_ms, last_ms, root, suffix) = self.to_parts();
        let (directory, root) = (Self::format_directory(cell), hex::encode(root));
        format!(
            "{directory}/{}-{}/{first_ms}-{last_ms}-{root}.{suffix}",
            first_ms >> BUCKET_BITS,
            last_ms >> BUCKET_BITS
        )
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (stem, suffix) = name.split_once('.')?;
        let (times, root) = stem.rsplit_once('-')?;
        let (first_ms, last_ms) = parse_pair(times)?;
        Self::from_parts(
            first_ms,
            last_ms,
            hex::FromHex::from_hex(root).ok()?,
            suffix,
        )
    }

    fn overlaps(&self, range_ms: &Range<u64>) -> bool {
        let (first_ms, last_ms, ..) = self.to_parts();
        first_ms < range_ms.end && last_ms >= range_ms.start
    }
}

fn parse_pair(text: &str) -> Option<(u64, u64)> {
    let (first, last) = text.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?))
}

/// Returns the earliest time at which an object of the directory called `partition` can end.
pub fn get_partition_end_ms(partition: &str) -> Option<u64> {
    parse_pair(partition)?.1.checked_mul(1 << BUCKET_BITS)
}

/// Returns whether the directory called `partition` can hold an object that overlaps `range_ms`.
pub fn is_partition_in_range(partition: &str, range_ms: &Range<u64>) -> bool {
    parse_pair(partition).is_some_and(|(first, last)| {
        first <= range_ms.end >> BUCKET_BITS && last >= range_ms.start >> BUCKET_BITS
    })
}

impl ObjectName for SegmentId {
    const KIND: &str = "segments";

    fn to_parts(&self) -> (u64, u64, Hash, String) {
        (
            self.first_ms,
            self.last_ms,
            self.root,
            if self.is_signed {
                "seal"
            } else {
                "v2.unsigned"
            }
            .into(),
        )
    }

    fn from_parts(first_ms: u64, last_ms: u64, root: Hash, suffix: &str) -> Option<Self> {
        matches!(suffix, "seal" | "v2.unsigned").then_some(Self {
            first_ms,
            last_ms,
            root,
            is_signed: suffix == "seal",
        })
    }
}

/// Names a version 1 segment of uncertified readings, which has no signatures.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct LegacySegmentId(u64, u64, Hash);

impl ObjectName for LegacySegmentId {
    const KIND: &str = SegmentId::KIND;

    fn to_parts(&self) -> (u64, u64, Hash, String) {
        (self.0, self.1, self.2, "unsigned".into())
    }

    fn from_parts(first_ms: u64, last_ms: u64, root: Hash, suffix: &str) -> Option<Self> {
        (suffix == "unsigned").then_some(Self(first_ms, last_ms, root))
    }
}

impl ObjectName for CheckpointId {
    const KIND: &str = "checkpoints";

    fn to_parts(&self) -> (u64, u64, Hash, String) {
        (
            self.first_ms,
            self.last_ms,
            self.seal_root,
            format!("{}.checkpoint", self.as_of_ms),
        )
    }

    fn from_parts(first_ms: u64, last_ms: u64, seal_root: Hash, suffix: &str) -> Option<Self> {
        let id = Self {
            first_ms,
            last_ms,
            seal_root,
            as_of_ms: suffix.strip_suffix(".checkpoint")?.parse().ok()?,
        };
        Some(id).filter(|id| !id.is_month())
    }
}

impl ObjectName for MonthName {
    const KIND: &str = "months";

    fn to_parts(&self) -> (u64, u64, Hash, String) {
        let Self(id) = self;
        (
            id.first_ms,
            id.last_ms,
            id.seal_root,
            format!("{}.month", id.as_of_ms),
        )
    }

    fn from_parts(first_ms: u64, last_ms: u64, seal_root: Hash, suffix: &str) -> Option<Self> {
        Some(Self(CheckpointId {
            first_ms,
            last_ms,
            seal_root,
            as_of_ms: suffix.strip_suffix(".month")?.parse().ok()?,
        }))
    }
}

impl ObjectName for PackId {
    const KIND: &str = "packs";

    fn to_parts(&self) -> (u64, u64, Hash, String) {
        (
            self.first_ms,
            self.last_ms,
            self.index_hash,
            format!("{}.pack", self.created_ms),
        )
    }

    fn from_parts(first_ms: u64, last_ms: u64, index_hash: Hash, suffix: &str) -> Option<Self> {
        Some(Self {
            first_ms,
            last_ms,
            created_ms: suffix.strip_suffix(".pack")?.parse().ok()?,
            index_hash,
        })
    }
}

impl ObjectName for TokenId {
    const KIND: &str = "tokens";

    fn to_parts(&self) -> (u64, u64, Hash, String) {
        (
            self.seal.first_ms,
            self.seal.last_ms,
            self.seal.root,
            match self.content_id {
                Some(content_id) => format!("{}.{content_id:016x}.anchor", self.authority),
                None => format!("{}.tst", self.authority),
            },
        )
    }

    fn from_parts(first_ms: u64, last_ms: u64, root: Hash, suffix: &str) -> Option<Self> {
        let seal = SegmentId {
            first_ms,
            last_ms,
            root,
            is_signed: true,
        };
        let (authority, content_id) = match suffix.split_once('.')? {
            (authority, "tst") => (authority, None),
            (authority, rest) => {
                let content_id = u64::from_str_radix(rest.strip_suffix(".anchor")?, 16).ok()?;
                (authority, Some(content_id))
            }
        };
        Some(Self {
            seal,
            authority: authority.into(),
            content_id,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_path<N: ObjectName + PartialEq + std::fmt::Debug>(name: N, suffix: &str) {
        let file_name = format!("5-3221225472-{}.{suffix}", "ab".repeat(32));
        assert_eq!(
            name.format_path(CellId(2)),
            format!("cell-2/{}/0-3/{file_name}", N::KIND)
        );
        assert_eq!(N::parse_name(&file_name), Some(name));
        assert_eq!(N::parse_name(&format!("{file_name}#1")), None);
    }

    #[test]
    fn version_1_paths_are_stable() {
        let (first_ms, last_ms, root) = (5, 3 << 30, [0xab; 32]);
        let seal = SegmentId {
            first_ms,
            last_ms,
            root,
            is_signed: true,
        };
        assert_path(seal, "seal");
        assert_path(
            SegmentId {
                is_signed: false,
                ..seal
            },
            "v2.unsigned",
        );
        assert_path(
            CheckpointId {
                first_ms,
                last_ms,
                seal_root: root,
                as_of_ms: 9,
            },
            "9.checkpoint",
        );
        for (content_id, suffix) in [
            (None, "local.tst"),
            (Some(0xab), "local.00000000000000ab.anchor"),
        ] {
            let authority = "local".into();
            assert_path(
                TokenId {
                    seal,
                    authority,
                    content_id,
                },
                suffix,
            );
        }
    }

    #[test]
    fn partitions_are_selected_by_overlap() {
        assert!(is_partition_in_range("1-3", &(2 << 30..(2 << 30) + 1)));
        assert!(!is_partition_in_range("1-3", &(4 << 30..u64::MAX)));
        assert!(!is_partition_in_range("1-3", &(0..1000)));
    }
}
