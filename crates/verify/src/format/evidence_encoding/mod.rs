//! The encoding of `evidence.bin`, which `docs/spec/exhibit-format.md` specifies: records of signatures,
//! and of pages that name their signatures by number.

mod decoder;
mod encoder;

pub use decoder::EvidenceDecoder;
pub use encoder::EvidenceEncoder;

/// Its line feed reveals a conversion of line endings.
const MAGIC: &[u8] = b"pastnet/evidence/v1\n";
const RESET_RECORD: u8 = 0;
const SIGNATURES_RECORD: u8 = 1;
const PAGE_RECORD: u8 = 2;
/// The limit for the records of signatures between two resets: 16 years of one cell's seals.
const MAX_TABLE_BYTES: usize = 96 << 20;
/// The limit for a record, and for the expanded size of a page.
const MAX_PAGE_BYTES: usize = 256 << 20;
/// What each excerpt, summary, token and signature adds to the expanded size of its page.
const ITEM_BYTES: usize = 768;
