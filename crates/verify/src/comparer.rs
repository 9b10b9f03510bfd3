//! Compares the text that the evidence supports with a file of the exhibit, as both stream by.

use std::io::{self, BufRead, Read, Write};

const MAX_QUOTED_BYTES: usize = 300;

/// A sink that fails at the first byte that differs from `actual`. Each write must hold whole
/// lines for the error to quote a whole line.
pub(crate) struct Comparer<R> {
    name: &'static str,
    actual: R,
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
            line_count: 0,
        }
    }

    /// Fails if the file has bytes after the expected ones.
    pub fn finish(mut self) -> io::Result<()> {
        if self.actual.fill_buf()?.is_empty() {
            Ok(())
        } else {
            Err(self.describe_difference(&[], 0))
        }
    }

    /// The first `consumed_length` bytes of `expected` have been consumed from `actual`.
    fn describe_difference(&mut self, expected: &[u8], consumed_length: usize) -> io::Error {
        let mut actual = expected[..consumed_length].to_vec();
        let limit = expected.len() - consumed_length + MAX_QUOTED_BYTES;
        if let Err(error) = (self.actual.by_ref().take(limit as u64)).read_to_end(&mut actual) {
            return error;
        }
        let common_length = expected
            .iter()
            .zip(&actual)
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
            quote_line(&actual[line_start..]),
        ))
    }
}

impl<R: BufRead> Write for Comparer<R> {
    fn write(&mut self, expected: &[u8]) -> io::Result<usize> {
        let mut offset = 0;
        while offset < expected.len() {
            let actual = self.actual.fill_buf()?;
            let length = actual.len().min(expected.len() - offset);
            if length == 0 || actual[..length] != expected[offset..offset + length] {
                return Err(self.describe_difference(expected, offset));
            }
            self.actual.consume(length);
            offset += length;
        }
        self.line_count += count_lines(expected);
        Ok(expected.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_does_not_depend_on_the_buffer_size() {
        for (actual, expected_difference) in [
            ("one\ntwo\nthree\n", None),
            ("one\ntwo\nthrew\n", Some((3, r#""three""#, r#""threw""#))),
            ("one\ntwo\nthr", Some((3, r#""three""#, r#""thr""#))),
            ("one\ntwo\n", Some((3, r#""three""#, "no further line"))),
            (
                "one\ntwo\nthree\nx\n",
                Some((4, "no further line", r#""x""#)),
            ),
        ] {
            let expected_error = expected_difference.map(|(number, supported, found)| {
                format!("rows line {number} does not match the evidence\n  the evidence supports {supported}\n  the file has          {found}")
            });
            for capacity in 1..=actual.len() {
                let input = io::BufReader::with_capacity(capacity, actual.as_bytes());
                let mut comparer = Comparer::new("rows", input);
                let result = (comparer.write_all(b"one\n"))
                    .and_then(|()| comparer.write_all(b"two\nthree\n"))
                    .and_then(|()| comparer.finish());
                let error = result.err().map(|error| error.to_string());
                assert_eq!(error, expected_error, "capacity {capacity}");
            }
        }
    }
}
