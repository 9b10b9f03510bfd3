//! The `SHA256SUMS` file.

use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::Header;
use crate::file_system::LocalFileSystem;
use crate::files::ExhibitFiles;
use crate::format::*;

/// Returns the names of an exhibit's files, apart from the manifest.
fn list_files(header: &Header) -> Vec<&'static str> {
    let mut names = vec![
        get_evidence_file(header.version),
        HEADER_FILE,
        READINGS_FILE,
        REGISTRY_FILE,
        REPORT_FILE,
    ];
    names.extend((header.version > 1).then_some(TEMPLATE_FILE));
    names.extend((header.version > 5).then_some(LOG_PROOF_FILE));
    names.extend(list_enclosed_files(header.version));
    names.extend(header.totals.as_ref().map(|_| TOTALS_FILE));
    names
}

fn format_line(files: &ExhibitFiles, name: &'static str) -> Result<String> {
    Ok(format!("{}  {name}\n", hex::encode(files.get_hash(name)?)))
}

/// Writes the manifest of the exhibit in `directory`, replacing any earlier one.
pub fn write_manifest(directory: &Path, header: &Header) -> Result<()> {
    complete_manifest(
        directory,
        &ExhibitFiles::open(&LocalFileSystem, directory)?,
        header,
    )
}

/// Like [`write_manifest`], with the hashes that `files` has already.
pub(crate) fn complete_manifest(
    directory: &Path,
    files: &ExhibitFiles,
    header: &Header,
) -> Result<()> {
    let compute_line = |name| {
        if !files.has_hash(name) {
            files.stream_file(name, |input| Ok(io::copy(input, &mut io::sink())?))?;
        }
        format_line(files, name)
    };
    let text: String =
        (list_files(header).into_par_iter().map(compute_line)).collect::<Result<_>>()?;
    fs::write(directory.join(MANIFEST_FILE), text)
        .with_context(|| format!("cannot write {MANIFEST_FILE}"))
}

/// Checks that the manifest lists exactly the exhibit's files, with their hashes.
pub(crate) fn check_manifest(files: &ExhibitFiles, header: &Header) -> Result<()> {
    let bytes = files.read_file(MANIFEST_FILE)?;
    let list_lines = || bytes.split_inclusive(|byte| *byte == b'\n');
    let names = list_files(header);
    for &name in &names {
        let expected = format_line(files, name)?;
        ensure!(
            list_lines().any(|line| line == expected.as_bytes()),
            "{MANIFEST_FILE} does not have the hash of {name}"
        );
    }
    ensure!(
        list_lines().count() == names.len(),
        "{MANIFEST_FILE} must list only {}",
        names.join(", ")
    );
    Ok(())
}
