//! An exhibit as one file.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipWriter};

/// Writes the files of `directory` under `exhibit/`.
pub fn write_zip(directory: &Path, output: impl Write) -> io::Result<()> {
    let mut zip = ZipWriter::new_stream(BufWriter::new(output));
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let options = SimpleFileOptions::default()
            .compression_method(CompressionMethod::Deflated)
            .compression_level(Some(1))
            .large_file(entry.metadata()?.len() >= u64::from(u32::MAX));
        zip.start_file(
            format!("exhibit/{}", entry.file_name().to_string_lossy()),
            options,
        )?;
        io::copy(&mut File::open(entry.path())?, &mut zip)?;
    }
    zip.finish()?.flush()
}
