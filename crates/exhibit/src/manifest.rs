//! The `SHA256SUMS` file, and access to an untrusted exhibit's files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::format::{
    EVIDENCE_FILE, HEADER_FILE, MANIFEST_FILE, READINGS_FILE, REGISTRY_FILE, REPORT_FILE,
};

const LISTED_FILES: [&str; 5] = [
    EVIDENCE_FILE,
    HEADER_FILE,
    READINGS_FILE,
    REGISTRY_FILE,
    REPORT_FILE,
];
const BUFFER_BYTES: usize = 256 << 10;
/// The limit for the files that are read whole.
const MAX_WHOLE_FILE_BYTES: u64 = 256 << 20;

/// Opens the file `name` of the exhibit in `directory`. Pipes and devices are refused, since
/// reading them may never end.
pub(crate) fn open_file(directory: &Path, name: &str) -> Result<BufReader<File>> {
    let path = directory.join(name);
    let describe = || format!("cannot read {}", path.display());
    ensure!(
        fs::metadata(&path).with_context(describe)?.is_file(),
        "{name} is not a regular file"
    );
    Ok(BufReader::with_capacity(
        BUFFER_BYTES,
        File::open(&path).with_context(describe)?,
    ))
}

/// Reads the whole file `name` of the exhibit in `directory`.
pub(crate) fn read_file(directory: &Path, name: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open_file(directory, name)?
        .take(MAX_WHOLE_FILE_BYTES + 1)
        .read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_WHOLE_FILE_BYTES,
        "{name} exceeds {MAX_WHOLE_FILE_BYTES} bytes"
    );
    Ok(bytes)
}

fn compute_lines(directory: &Path) -> Result<Vec<String>> {
    let compute_line = |name: &&str| {
        let mut hasher = Sha256::new();
        io::copy(&mut open_file(directory, name)?, &mut hasher)
            .with_context(|| format!("cannot read {name}"))?;
        Ok(format!("{}  {name}", hex::encode(hasher.finalize())))
    };
    LISTED_FILES.par_iter().map(compute_line).collect()
}

/// Writes the manifest of the files in `directory`, replacing any earlier one.
pub fn write_manifest(directory: &Path) -> Result<()> {
    let text = compute_lines(directory)?.join("\n") + "\n";
    fs::write(directory.join(MANIFEST_FILE), text)
        .with_context(|| format!("cannot write {MANIFEST_FILE}"))
}

/// Checks that the manifest lists exactly the exhibit's files, with their hashes.
pub(crate) fn check_manifest(directory: &Path) -> Result<()> {
    let text = String::from_utf8(read_file(directory, MANIFEST_FILE)?).context(MANIFEST_FILE)?;
    let listed: BTreeSet<&str> = text.lines().collect();
    for (line, name) in compute_lines(directory)?.iter().zip(LISTED_FILES) {
        if !listed.contains(line.as_str()) {
            bail!("{MANIFEST_FILE} does not have the hash of {name}");
        }
    }
    ensure!(
        text.lines().count() == LISTED_FILES.len(),
        "{MANIFEST_FILE} must list only {}",
        LISTED_FILES.join(", ")
    );
    Ok(())
}
