//! Hashes a file while it is written, so that the manifest need not read gigabytes of rows again.

use std::io::{self, Write};
use std::thread;

use pastnet_evidence::Hash;
use sha2::{Digest, Sha256};

/// Each write starts a thread, so the writes must be large.
pub(crate) struct HashingWriter<W> {
    output: W,
    hasher: Sha256,
}

impl<W: Write> HashingWriter<W> {
    pub fn new(output: W) -> Self {
        Self {
            output,
            hasher: Sha256::new(),
        }
    }

    pub fn finish(self) -> Hash {
        self.hasher.finalize().into()
    }
}

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        thread::scope(|scope| {
            scope.spawn(|| self.hasher.update(bytes));
            self.output.write_all(bytes).map(|()| bytes.len())
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}
