//! Reading the records of an open log in order, from any of them on.

use super::format::{EntryReader, LogEntry};
use super::{Location, Log};

impl Log {
    /// Passes the readable records from `start` on, committed or not, to `use_record` until that returns
    /// false. Returns the location of the record for which it did.
    pub fn scan_records(
        &self,
        start: Location,
        mut use_record: impl FnMut(Location, &[u8]) -> bool,
    ) -> Option<Location> {
        let closed_files = self.closed_files.range(start.file_number..);
        for file in closed_files.map(|(_, file)| file).chain([&self.active]) {
            let (file_number, salt) = (file.name.number, file.name.salt);
            let is_active = file_number == self.file_number();
            let buffer = if is_active { &self.buffer[..] } else { &[] };
            let written_length = file.length as usize;
            let mut reader = EntryReader::new(&*file.file, salt, written_length);
            let mut offset = usize::from(file_number == start.file_number) * start.offset as usize;
            while offset < written_length + buffer.len() {
                let entry = match offset.checked_sub(written_length) {
                    Some(skip_count) => {
                        LogEntry::decode(salt, offset as u32, &buffer[skip_count..])
                    }
                    None => reader.read_entry(offset),
                };
                let Some(entry) = entry else {
                    tracing::warn!(offset, file = %file.name, "skipping corrupt records of a log file");
                    let next_offset = reader.find_entry(offset, false).unwrap_or(written_length);
                    offset = next_offset.max(offset + 1);
                    continue;
                };
                if let LogEntry::Record(record) = entry {
                    let location = Location {
                        file_number,
                        offset: offset as u32,
                        length: record.len() as u32,
                    };
                    if !use_record(location, record) {
                        return Some(location);
                    }
                }
                offset += entry.get_size();
            }
        }
        None
    }
}
