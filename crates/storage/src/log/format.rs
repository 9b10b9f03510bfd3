//! The bytes and names of log files; `docs/internals/storage.md` describes them.

use std::io;

use super::PAGE_BYTES;
use crate::file_system::{File, create_data_error};

const FORMAT_VERSION: u32 = 1;
pub(super) const MANIFEST_NAME: &str = "manifest";
pub(super) const HEADER_BYTES: usize = 12;
pub(super) const MARKER_BYTES: usize = HEADER_BYTES + 8;
/// The length field of a commit marker, whose payload is the sequence number.
const MARKER_LENGTH: u32 = u32::MAX;
const READ_AHEAD_BYTES: usize = 256 << 10;

/// The metadata of a log file. It is held in the name, so that corrupt contents cannot lose it.
#[derive(Debug, Clone, Copy)]
pub(super) struct FileName {
    pub number: u32,
    pub first_sequence: u64,
    /// Keeps recovery from taking bytes inside a payload, which peers choose, for an entry.
    pub salt: u32,
}

impl FileName {
    /// Returns `None` for other files, and an error for a log file of another version.
    pub fn parse(name: &str) -> io::Result<Option<Self>> {
        let Some((stem, version)) = name.rsplit_once(".log") else {
            return Ok(None);
        };
        if version
            .parse()
            .is_ok_and(|version: u32| version != FORMAT_VERSION)
        {
            return Err(create_data_error(format!(
                "log file {name} has format version {version}; expected {FORMAT_VERSION}"
            )));
        }
        let mut fields = stem
            .split('-')
            .map(|field| u64::from_str_radix(field, 16).ok());
        let mut parse_fields = || {
            Some(Self {
                number: fields.next()??.try_into().ok()?,
                first_sequence: fields.next()??,
                salt: fields.next()??.try_into().ok()?,
            })
        };
        Ok(parse_fields().filter(|parsed| parsed.to_string() == name))
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            number,
            first_sequence,
            salt,
        } = self;
        write!(
            formatter,
            "{number:08x}-{first_sequence:016x}-{salt:08x}.log{FORMAT_VERSION}"
        )
    }
}

/// Encodes the numbers of the first and last file that must exist.
pub(super) fn encode_manifest(first: u32, last: u32) -> Vec<u8> {
    let mut bytes = [FORMAT_VERSION, first, last].map(u32::to_le_bytes).concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Returns the first and last file number, or `None` if `bytes` is corrupt.
pub(super) fn decode_manifest(bytes: &[u8]) -> Option<(u32, u32)> {
    let [_, first, last] = read_words(bytes)?;
    (encode_manifest(first, last) == bytes).then_some((first, last))
}

fn read_words(bytes: &[u8]) -> Option<[u32; 3]> {
    let words = bytes.as_chunks::<4>().0.first_chunk::<3>()?;
    Some(words.map(u32::from_le_bytes))
}

fn compute_checksum(length_field: u32, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(!length_field);
    hasher.update(payload);
    hasher.finalize()
}

/// An entry of a log file.
#[derive(Clone, Copy)]
pub(super) enum LogEntry<'a> {
    Record(&'a [u8]),
    /// Written after a sync: proves that all bytes before it were durable.
    Marker {
        sequence: u64,
    },
}

impl<'a> LogEntry<'a> {
    pub fn get_size(&self) -> usize {
        match self {
            Self::Record(payload) => HEADER_BYTES + payload.len(),
            Self::Marker { .. } => MARKER_BYTES,
        }
    }

    /// Appends to `output` the entry as it is stored at `offset`.
    pub fn encode(&self, salt: u32, offset: u32, output: &mut Vec<u8>) {
        let (length_field, payload) = match self {
            Self::Record(payload) => (payload.len() as u32, *payload),
            Self::Marker { sequence } => (MARKER_LENGTH, &sequence.to_le_bytes()[..]),
        };
        let header = [
            salt ^ offset,
            length_field,
            compute_checksum(length_field, payload),
        ];
        output.extend_from_slice(header.map(u32::to_le_bytes).as_flattened());
        output.extend_from_slice(payload);
    }

    /// Returns the size that the header at the start of `bytes` claims, if it belongs at `offset`.
    fn peek_size(salt: u32, offset: u32, bytes: &[u8]) -> Option<usize> {
        let [tag, length_field, _] = read_words(bytes)?;
        (tag == salt ^ offset).then_some(match length_field {
            MARKER_LENGTH => MARKER_BYTES,
            length => HEADER_BYTES + length as usize,
        })
    }

    /// Decodes the entry at the start of `bytes`, if it is intact and belongs at `offset`.
    pub fn decode(salt: u32, offset: u32, bytes: &'a [u8]) -> Option<Self> {
        let payload = bytes.get(HEADER_BYTES..Self::peek_size(salt, offset, bytes)?)?;
        let [_, length_field, checksum] = read_words(bytes)?;
        if checksum != compute_checksum(length_field, payload) {
            return None;
        }
        Some(match length_field {
            MARKER_LENGTH => Self::Marker {
                sequence: u64::from_le_bytes(*payload.first_chunk()?),
            },
            _ => Self::Record(payload),
        })
    }
}

/// Reads the entries of one file through a buffer of bounded size.
pub(super) struct EntryReader<'a> {
    file: &'a dyn File,
    salt: u32,
    file_length: usize,
    buffer_offset: usize,
    buffer: Vec<u8>,
    /// True once a page could not be read. It counts as zeros, which are no entry.
    pub has_unreadable_page: bool,
}

impl<'a> EntryReader<'a> {
    /// Reads the first `file_length` bytes of `file`.
    pub fn new(file: &'a dyn File, salt: u32, file_length: usize) -> Self {
        Self {
            file,
            salt,
            file_length,
            buffer_offset: 0,
            buffer: Vec::new(),
            has_unreadable_page: false,
        }
    }

    /// Returns at least `length` bytes from `offset`, or none if the file is shorter.
    fn fill_buffer(&mut self, offset: usize, length: usize) -> &[u8] {
        if offset + length > self.file_length {
            return &[];
        }
        if offset < self.buffer_offset || offset + length > self.buffer_offset + self.buffer.len() {
            let read_length = length.max(READ_AHEAD_BYTES).min(self.file_length - offset);
            self.buffer.resize(read_length, 0);
            self.buffer_offset = offset;
            if self.file.read_at(offset as u64, &mut self.buffer).is_err() {
                self.read_pages();
            }
        }
        &self.buffer[offset - self.buffer_offset..]
    }

    /// Fills the buffer one page of the file at a time.
    fn read_pages(&mut self) {
        let mut offset = self.buffer_offset;
        let first_length = (PAGE_BYTES - offset % PAGE_BYTES).min(self.buffer.len());
        let (first_page, other_pages) = self.buffer.split_at_mut(first_length);
        for page in [first_page]
            .into_iter()
            .chain(other_pages.chunks_mut(PAGE_BYTES))
        {
            if let Err(error) = self.file.read_at(offset as u64, page) {
                if !std::mem::replace(&mut self.has_unreadable_page, true) {
                    tracing::warn!(offset, %error, "skipping the unreadable pages of a log file");
                }
                page.fill(0);
            }
            offset += page.len();
        }
    }

    /// Returns the entry at `offset`, if it is intact.
    pub fn read_entry(&mut self, offset: usize) -> Option<LogEntry<'_>> {
        let salt = self.salt;
        let size =
            LogEntry::peek_size(salt, offset as u32, self.fill_buffer(offset, HEADER_BYTES))?;
        LogEntry::decode(salt, offset as u32, self.fill_buffer(offset, size))
    }

    /// Returns the offset of the first intact entry, or marker if `requires_marker`, from `start`.
    pub fn find_entry(&mut self, start: usize, requires_marker: bool) -> Option<usize> {
        let (salt, mut offset) = (self.salt, start);
        loop {
            let bytes = self.fill_buffer(offset, HEADER_BYTES);
            if bytes.is_empty() {
                return None;
            }
            let mut headers = bytes.windows(HEADER_BYTES).zip(offset as u32..);
            match headers.find(|(header, at)| header[..4] == (salt ^ at).to_le_bytes()) {
                None => offset += bytes.len() + 1 - HEADER_BYTES,
                Some((_, candidate)) => {
                    offset = candidate as usize;
                    match self.read_entry(offset) {
                        Some(LogEntry::Record(_)) if requires_marker => offset += 1,
                        Some(_) => return Some(offset),
                        None => offset += 1,
                    }
                }
            }
        }
    }
}
