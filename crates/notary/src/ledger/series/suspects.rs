//! Collects the windows that have a valid witness and yet seem to contradict a binding reading.
//!
//! Captured stations can supply blocks and hope that some combination matches a witness. One such
//! match must not declare an honest sensor, so each sensor counts the combinations that were tried.

use pastnet_protocol::ReadingRef;

use super::Series;
use super::witness::ValidWindow;
use crate::ledger::CellState;
use crate::ledger::row::flag;

/// Up to this many guesses since the start of the process, one window suffices. 40,000 sensors with
/// 7 notaries each and a start every day for ten years allow 2^44 guesses, of 2^64.
const MAX_SINGLE_WINDOW_GUESSES: u64 = 1 << 14;
/// Beyond that, adjacent windows must together match by chance with a probability below 2^-80.
const MIN_RUN_BITS: u32 = 80;
/// With a shorter witness, a fork is only marked in listings.
const MIN_WITNESS_LENGTH: u8 = 8;

/// A reading whose window had a valid witness.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SuspectReading {
    pub index: u32,
    pub timestamp_ms: u64,
    pub payload: Vec<u8>,
    /// The latest timestamp of a reading that this slot vouched for and that contradicts this one.
    pub vouched_conflict_ms: Option<u64>,
}

impl SuspectReading {
    pub fn as_reading(&self) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index,
            timestamp_ms: self.timestamp_ms,
            payload: &self.payload,
        }
    }

    /// Returns true if one sensor cannot have taken both this reading and `other`.
    pub fn contradicts(&self, other: ReadingRef<'_>) -> bool {
        match self.index.cmp(&other.index) {
            std::cmp::Ordering::Less => self.timestamp_ms > other.timestamp_ms,
            std::cmp::Ordering::Equal => self.as_reading() != other,
            std::cmp::Ordering::Greater => self.timestamp_ms < other.timestamp_ms,
        }
    }
}

/// Adjacent windows. They prove a fork if each has a reading that a binding one contradicts.
#[derive(Clone, Debug, Default)]
pub struct SuspectRun {
    pub windows: Vec<Vec<SuspectReading>>,
    /// The negative binary logarithm of the probability that all matched by chance.
    bits: u32,
}

/// Records that `window` is valid and cannot be vouched for.
pub(super) fn add_suspect_window(series: &mut Series, state: &mut CellState, window: &ValidWindow) {
    let is_unchallenged = series.guess_count <= MAX_SINGLE_WINDOW_GUESSES;
    let copy_reading = |row_index: &usize| {
        let reading = series.rows[*row_index].reading();
        let mut suspect = SuspectReading {
            index: reading.index,
            timestamp_ms: reading.timestamp_ms,
            payload: reading.payload.to_vec(),
            vouched_conflict_ms: None,
        };
        // After many guesses, the vouch may be the one that matched by chance.
        if is_unchallenged {
            let vouched = series
                .rows
                .iter()
                .rev()
                .filter(|row| row.has(flag::VOUCHED));
            let mut conflicts = vouched.filter(|row| suspect.contradicts(row.reading()));
            suspect.vouched_conflict_ms = conflicts.next().map(|row| row.timestamp_ms);
        }
        suspect
    };
    let readings = Vec::from_iter(window.readings.iter().map(copy_reading));
    let is_open = |reading: &SuspectReading| !series.is_closed(reading.index);
    if readings.iter().all(is_open)
        || readings
            .iter()
            .any(|reading| reading.vouched_conflict_ms.is_some())
    {
        series.has_forked = true;
    } else if !series.has_forked {
        (state.possible_forks).insert(series.sensor, readings.clone());
    }
    let witness_length = series.layout.witness_length;
    if witness_length < MIN_WITNESS_LENGTH {
        return;
    }
    let last_index = |run: &SuspectRun| Some(run.windows.last()?.last()?.index);
    let previous = series.suspect_run.take();
    let mut run = match previous.map(|run| (last_index(&run), run)) {
        Some((index, run)) if index == readings.last().map(|last| last.index) => {
            series.suspect_run = Some(run);
            return;
        }
        Some((index, run)) if index == readings[0].index.checked_sub(1) => run,
        _ => Box::default(),
    };
    run.windows.push(readings);
    let guess_bits = window.combination_count.next_power_of_two().ilog2();
    run.bits += (8 * u32::from(witness_length)).saturating_sub(guess_bits);
    if is_unchallenged || run.bits >= MIN_RUN_BITS {
        state.suspects.entry(series.sensor).or_insert(*run);
    } else {
        series.suspect_run = Some(run);
    }
}
