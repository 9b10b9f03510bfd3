//! Compares the text that the evidence supports with a file of the exhibit, as both stream by.

use std::io::{self, BufRead, Read, Write};

const MAX_QUOTED_BYTES: usize = 300;

/// A sink that fails at the first byte that differs from `actual`. Each write must hold whole
/// lines for the error to quote a whole line.
pub(crate) struct Comparer<R> {
    name: &'static str,
    actual: R,
    buffer: Vec<u8>,
    line_count: usize,
}

fn count_lines(bytes: &[u8]) -> usize {
    // A sum of `u8` uses every SIMD lane, and cannot overflow in 128 bytes.
    let count_chunk = |chunk: &[u8]| {
        chunk
            .iter()
            .map(|byte| u8::from(*byte == b'\n'))
            .sum::<u8>()
    };
    bytes.chunks(128).map(count_chunk).map(usize::from).sum()
}

fn quote_line(bytes: &[u8]) -> String {
    match bytes.split(|byte| *byte == b'\n').next() {
        Some(line) if !bytes.is_empty() => {
            format!(
                "{:?}",
                String::from_utf8_lossy(&line[..line.len().min(MAX_QUOTED_BYTES)])
            )
        }
        _ => "no further line".to_owned(),
    }
}

impl<R: BufRead> Comparer<R> {
    pub fn new(name: &'static str, actual: R) -> Self {
        Self {
            name,
            actual,
            buffer: Vec::new(),
            line_count: 0,
        }
    }

    /// Fails if the file has bytes after the expected ones.
    pub fn finish(mut self) -> io::Result<()> {
        self.buffer.clear();
        if self.actual.fill_buf()?.is_empty() {
            Ok(())
        } else {
            Err(self.describe_difference(&[]))
        }
    }

    fn describe_difference(&mut self, expected: &[u8]) -> io::Error {
        if let Err(error) = self
            .actual
            .by_ref()
            .take(MAX_QUOTED_BYTES as u64)
            .read_to_end(&mut self.buffer)
        {
            return error;
        }
        let common_length = expected
            .iter()
            .zip(&self.buffer)
            .take_while(|(first, second)| first == second)
            .count();
        let line_start = expected[..common_length]
            .iter()
            .rposition(|byte| *byte == b'\n')
            .map_or(0, |end| end + 1);
        io::Error::other(format!(
            "{} line {} does not match the evidence\n  the evidence supports {}\n  the file has          {}",
            self.name,
            self.line_count + count_lines(&expected[..line_start]) + 1,
            quote_line(&expected[line_start..]),
            quote_line(&self.buffer[line_start..]),
        ))
    }
}

impl<R: BufRead> Write for Comparer<R> {
    fn write(&mut self, expected: &[u8]) -> io::Result<usize> {
        self.buffer.clear();
        self.actual
            .by_ref()
            .take(expected.len() as u64)
            .read_to_end(&mut self.buffer)?;
        if self.buffer != expected {
            return Err(self.describe_difference(expected));
        }
        self.line_count += count_lines(expected);
        Ok(expected.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
