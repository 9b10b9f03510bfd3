//! A line on a terminal that shows how far a long step has got.

use std::io::{self, IsTerminal, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// A step that ends sooner shows nothing.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// Makes every later [`Progress`] of this process appear on stderr, if that is a terminal.
pub fn enable_progress() {
    IS_ENABLED.store(io::stderr().is_terminal(), Ordering::Relaxed);
}

struct State {
    done: u64,
    started_at: Instant,
    updated_at: Option<Instant>,
}

/// The progress of one step, in any unit. Dropping it erases the line.
pub struct Progress {
    label: &'static str,
    total: u64,
    /// Absent unless progress is enabled.
    state: Option<Mutex<State>>,
}

impl Progress {
    pub fn start(label: &'static str, total: u64) -> Self {
        let create_state = || State {
            done: 0,
            started_at: Instant::now(),
            updated_at: None,
        };
        Self {
            label,
            total: total.max(1),
            state: (IS_ENABLED.load(Ordering::Relaxed)).then(|| Mutex::new(create_state())),
        }
    }

    pub fn advance(&self, amount: u64) {
        let Some(state) = &self.state else { return };
        let mut state = state.lock().unwrap_or_else(PoisonError::into_inner);
        state.done = state.done.saturating_add(amount).min(self.total);
        if state.updated_at.unwrap_or(state.started_at).elapsed() >= UPDATE_INTERVAL {
            state.updated_at = Some(Instant::now());
            let percent = u128::from(state.done) * 100 / u128::from(self.total);
            let elapsed_s = state.started_at.elapsed().as_secs();
            // Progress that cannot be shown is no reason to fail.
            let _ = write!(
                io::stderr(),
                "\r{}: {percent}% in {elapsed_s} s\x1b[K",
                self.label
            );
        }
    }

    /// Returns `input`, which advances by the bytes that are read.
    pub(crate) fn wrap_reader(self, input: impl Read) -> impl Read {
        ProgressReader(input, self)
    }
}

struct ProgressReader<R>(R, Progress);

impl<R: Read> Read for ProgressReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.0.read(buffer)).inspect(|length| self.1.advance(*length as u64))
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        let state = self.state.as_mut().and_then(|state| state.get_mut().ok());
        if state.is_some_and(|state| state.updated_at.is_some()) {
            let _ = write!(io::stderr(), "\r\x1b[K");
        }
    }
}
