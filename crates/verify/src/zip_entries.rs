//! Rejects a ZIP file that could unpack to other files than those that are verified.

use std::io::{self, Read, Seek, SeekFrom};

use anyhow::{Result, ensure};
use zip::ZipArchive;

use crate::format::*;

/// The offsets in a central directory header of the name's length and of the name.
const NAME_LENGTH_OFFSET: usize = 28;
const NAME_OFFSET: usize = 46;

fn list_file_names() -> impl Iterator<Item = &'static str> {
    ENCLOSED_FILES.into_iter().chain([
        HEADER_FILE,
        EVIDENCE_FILE,
        JSON_EVIDENCE_FILE,
        REGISTRY_FILE,
        READINGS_FILE,
        TOTALS_FILE,
        REPORT_FILE,
        TEMPLATE_FILE,
        MANIFEST_FILE,
        LOG_PROOF_FILE,
    ])
}

/// Returns whether `name` has the form of the second name that Windows gives each file.
fn is_short_name(name: &str) -> bool {
    name.split_once('~').is_some_and(|(stem, suffix)| {
        stem.chars().count() <= 6
            && suffix.chars().count() <= 5
            && suffix.starts_with(|first: char| first.is_ascii_digit())
    })
}

/// Returns whether some file system could take the last component of `path` for an exhibit's file.
fn is_exhibit_file_alias(path: &str) -> bool {
    let path = path.to_uppercase().to_lowercase();
    let last = (path.rsplit(['/', '\\'])).find(|component| !matches!(*component, "" | "."));
    last.unwrap_or_default().split([':', '\0']).any(|part| {
        let visible = part.replace(
            |character: char| !character.is_alphanumeric() && !character.is_ascii_graphic(),
            "",
        );
        let name = visible.trim_end_matches('.');
        is_short_name(name) || list_file_names().any(|other| other.eq_ignore_ascii_case(name))
    })
}

/// Reads the name in the central directory header at `offset`. [`ZipArchive`] reports that of a
/// Unicode Path field instead, which other programs ignore.
fn read_header_name(file: &mut (impl Read + Seek), offset: u64) -> io::Result<Vec<u8>> {
    let mut header = [0; NAME_OFFSET];
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(&mut header)?;
    let length = u16::from_le_bytes([header[NAME_LENGTH_OFFSET], header[NAME_LENGTH_OFFSET + 1]]);
    let mut name = vec![0; length.into()];
    file.read_exact(&mut name)?;
    Ok(name)
}

/// Returns whether `header_name` can be `name` in a code page with one byte for each character.
fn is_code_page_spelling(header_name: &[u8], name: &str) -> bool {
    let header_characters =
        (header_name.iter()).map(|&byte| byte.is_ascii().then_some(char::from(byte)));
    header_characters.eq(name
        .chars()
        .map(|character| character.is_ascii().then_some(character)))
}

/// Fails if an entry of `zip`, which was read from `file`, could be unpacked over, or instead of,
/// a file of the exhibit in the directory `prefix`.
pub(crate) fn check_zip_entries(
    zip: &ZipArchive<impl Read + Seek>,
    mut file: impl Read + Seek,
    prefix: &str,
) -> Result<()> {
    for index in 0..zip.len() {
        let entry = zip.by_index_data(index)?;
        let header_name = read_header_name(&mut file, entry.central_header_start())?;
        let name = entry.name()?;
        let is_own = (header_name == entry.name_raw()
            || is_code_page_spelling(&header_name, &name))
            && list_file_names().any(|own| name.strip_prefix(prefix) == Some(own));
        let is_alias = is_exhibit_file_alias(&name)
            || is_exhibit_file_alias(&String::from_utf8_lossy(&header_name));
        ensure!(
            (is_own || !is_alias) && !entry.is_symlink(),
            crate::files::InputMismatch(format!(
                "the ZIP entry {name:?} could replace a file of the exhibit; do not rely on that entry, and check the \
                 exhibit's own directory instead"
            ))
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_page_spelling_differs_only_outside_ascii() {
        let name = "R\u{ed}o/totals.csv";
        assert!(is_code_page_spelling(b"R\xa1o/totals.csv", name));
        for header_name in [
            &b"R/o/totals.csv"[..],
            b"R\xa1o/t\xa2tals.csv",
            b"R\xa1o/totals.csv.",
        ] {
            assert!(!is_code_page_spelling(header_name, name), "{header_name:?}");
        }
    }
}
