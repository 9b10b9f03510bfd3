//! Stores and checks runs, in which one witness per slot covers up to 256 readings.
//!
//! Each reading of a run becomes a row without witnesses. One of them, the *carrier*, holds the whole
//! run as its witnesses, so that the log, checkpoints, repair and catch-up treat it as a block. They
//! keep a block only until its own reading is certified, so the run then moves to another carrier.
//!
//! A slot checks a run before it returns a share for it, so no queue of forgeries delays an acked run.

use pastnet_evidence::SlotId;
use pastnet_protocol::{Frame, KEY_PERIOD_MS, MAX_SLOTS, MAX_WINDOW_LENGTH, Run, SlotSecret};

use super::Series;
use super::admission::{Form, is_from_origin};
use super::vouch::VouchOutcome;
use super::window_budget::MAX_SEEK_STEPS;
use super::witness::ValidWindow;
use crate::ledger::row::{Row, Source};
use crate::ledger::{CellState, Ledger, Rules};

/// The chain steps per second for the runs from one source, about 40 ms of hashing. A day of thinned
/// samples takes 17,000.
const MAX_STEPS_PER_SECOND: u64 = 500_000;
/// The detached runs of one sensor from one source, which no quota of rows counts. A sensor's buffer holds fewer runs.
const MAX_DETACHED_RUNS: usize = 64;

/// A run with a reading that has no certificate.
#[derive(Clone)]
pub(super) struct StoredRun {
    /// A copy of the carrier, which outlasts the packing or pruning of its row.
    carrier: Row,
    progress: Progress,
    /// The chain steps of a check with one secret.
    step_count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Unchecked,
    /// Like [`Self::Unchecked`], and only a valid witness can give the run another carrier.
    Detached,
    /// The witness is valid under the secret with this number, and a vouch is still due.
    Valid {
        secret_number: usize,
        /// As in [`VouchOutcome::Deferred`]. Without it, the run waits for testimony.
        due_s: Option<u32>,
    },
    /// The run is kept only for the other slots.
    Finished {
        is_valid: bool,
    },
}

impl Progress {
    fn is_checked(self) -> bool {
        !matches!(self, Self::Unchecked | Self::Detached)
    }
}

/// One value for each slot's repairs, and one for the frames that it has authenticated as their origin.
/// An honest slot passes on forgeries only as repairs.
#[derive(Default)]
struct BySource<T>([[T; 2]; MAX_SLOTS]);

impl<T> BySource<T> {
    fn get_mut(&mut self, source: Source) -> &mut T {
        &mut self.0[source.get_slot()][usize::from(matches!(source, Source::Origin(_)))]
    }
}

/// The hashing that each source's runs have caused in the present second.
#[derive(Default)]
pub struct RunBudget {
    second: u64,
    spent_steps: BySource<u64>,
}

impl RunBudget {
    /// Charges `step_count` to `source`, unless its budget is spent.
    fn charge_check(&mut self, source: Source, step_count: u64, wall_ms: u64) -> bool {
        if std::mem::replace(&mut self.second, wall_ms / 1000) != wall_ms / 1000 {
            self.spent_steps = Default::default();
        }
        let spent_steps = self.spent_steps.get_mut(source);
        let has_budget = *spent_steps < MAX_STEPS_PER_SECOND;
        *spent_steps += step_count * u64::from(has_budget);
        has_budget
    }
}

/// Returns the chain steps that a check of `run` with one secret takes at most.
fn count_steps(run: &Run<'_>) -> u64 {
    let (mut step_count, first) = (MAX_SEEK_STEPS, run.first_reading());
    let mut previous = (first.index, first.timestamp_ms);
    run.for_each_reading(|reading| {
        let period_count = (reading.timestamp_ms - previous.1) / KEY_PERIOD_MS;
        step_count += u64::from(reading.index - previous.0).min(MAX_SEEK_STEPS)
            + period_count.min(MAX_SEEK_STEPS)
            + 1;
        previous = (reading.index, reading.timestamp_ms);
    });
    step_count
}

impl Ledger {
    /// Checks the run of the stored `frame` within the budget of its origin. Returns false if the run is
    /// still unchecked. The frame must then get no share, so that its sensor tries another origin.
    pub fn check_frame_run(&mut self, frame: &Frame<'_>, wall_ms: u64) -> bool {
        let Some(bytes) = frame.run_bytes() else {
            return true;
        };
        let source = Source::Origin(SlotId(frame.origin()));
        let is_checked = self.update_series(frame.sensor(), |series, state| {
            let is_sent = |stored: &StoredRun| stored.carrier.witnesses() == Some(bytes);
            let offset = series.runs.iter().position(is_sent);
            offset.is_none_or(|offset| {
                let stored = series.runs[offset].clone();
                let progress = series.check_stored_run(state, &stored, source, wall_ms);
                series.runs[offset].progress = progress;
                series.enqueue(state);
                progress.is_checked()
            })
        });
        is_checked == Some(true)
    }
}

impl CellState {
    /// Iterates over this station's secret and the inherited ones, by their numbers.
    fn list_secrets(&self) -> impl Iterator<Item = &SlotSecret> {
        let inherited = self.inherited.secrets.iter().map(|earlier| &earlier.secret);
        std::iter::once(&self.secret).chain(inherited)
    }
}

/// Returns a row without witnesses for each reading of `run`.
pub fn list_run_rows(run: &Run<'_>, source: Source, stored_s: u32) -> Vec<Row> {
    let mut rows = Vec::with_capacity(run.reading_count());
    run.for_each_reading(|reading| rows.push(Row::new(reading, None, source, stored_s)));
    rows
}

impl Series {
    pub(super) fn is_carrier(&self, row: &Row) -> bool {
        row.witnesses()
            .is_some_and(|bytes| self.layout.is_run(bytes))
    }

    pub fn has_run(&self, run: &Run<'_>) -> bool {
        (self.runs.iter()).any(|stored| stored.carrier.witnesses() == Some(run.as_bytes()))
    }

    /// Makes one of `rows`, which are readings of `run`, its carrier, unless all have certificates.
    pub fn attach_run(&self, run: &Run<'_>, rows: &mut [Row], rules: &Rules) {
        // Peers get no witnesses from a block that arrived before its timestamp.
        let get_rank = |row: &&mut Row| {
            let is_decided =
                self.is_closed(row.index) || self.has_packed_rows(row.index, row.index);
            (!rules.is_premature(row), is_decided)
        };
        let open_rows = rows
            .iter_mut()
            .filter(|row| !self.is_settled_reading(row, rules));
        if let Some(row) = open_rows.min_by_key(get_rank) {
            *row = Row::new(
                row.reading(),
                Some(run.as_bytes()),
                row.source,
                row.stored_s,
            );
        }
    }

    fn is_settled_reading(&self, row: &Row, rules: &Rules) -> bool {
        (self.find_reading(row.reading()))
            .is_ok_and(|offset| self.rows[offset].is_settled(rules.quorum))
    }

    /// Has the run in `carrier`, which is about to be stored, checked.
    #[cold]
    pub(super) fn add_run(&mut self, state: &mut CellState, carrier: &Row) {
        let run = Run::parse(carrier.witnesses().unwrap_or_default(), &self.layout);
        if let Some(run) = run.ok().filter(|run| !self.has_run(run)) {
            let stored = StoredRun {
                carrier: carrier.clone(),
                progress: Progress::Unchecked,
                step_count: count_steps(&run),
            };
            self.runs.push(stored);
            self.enqueue(state);
        }
    }

    /// Moves the runs whose carriers are certified, drops those without an open reading, and requeues
    /// those that wait for the clock or a budget. Runs once a second.
    #[cold]
    pub(super) fn maintain_runs(&mut self, state: &mut CellState) {
        let mut runs = std::mem::take(&mut self.runs);
        runs.retain_mut(|stored| {
            let is_valid = match stored.progress {
                Progress::Detached => return true,
                Progress::Unchecked => false,
                Progress::Valid { .. } => true,
                Progress::Finished { is_valid } => is_valid,
            };
            let has_carrier = (self.renew_carrier(state, &mut stored.carrier, is_valid)).is_some();
            if !has_carrier && stored.progress == Progress::Unchecked {
                stored.progress = Progress::Detached;
            }
            has_carrier || stored.progress == Progress::Detached
        });
        let mut detached_counts = BySource::<usize>::default();
        runs.retain(|stored| {
            let count = detached_counts.get_mut(stored.carrier.source);
            *count += usize::from(stored.progress == Progress::Detached);
            stored.progress != Progress::Detached || *count <= MAX_DETACHED_RUNS
        });
        let is_waiting = |stored: &StoredRun| {
            matches!(
                stored.progress,
                Progress::Unchecked | Progress::Detached | Progress::Valid { due_s: Some(_), .. }
            )
        };
        if runs.iter().any(is_waiting) {
            self.enqueue(state);
        }
        self.runs = runs;
    }

    /// Returns the offset of the row of `carrier`, which it replaces unless its reading is open. Returns
    /// `None` if no reading of the run is.
    ///
    /// Unless the run `is_valid`, it moves only within its origin's limit for each index. Forged runs would
    /// otherwise gather at one index, and fill the limit of each notary that repairs it from this one.
    fn renew_carrier(
        &mut self,
        state: &mut CellState,
        carrier: &mut Row,
        is_valid: bool,
    ) -> Option<usize> {
        let find_carrier = |series: &Self, carrier: &Row| {
            let mut row_offsets = series.find_range(carrier.index, carrier.index);
            row_offsets.find(|offset| series.rows[*offset].witnesses() == carrier.witnesses())
        };
        if !self.is_settled_reading(carrier, &state.rules)
            && let Some(row_offset) = find_carrier(self, carrier)
        {
            return Some(row_offset);
        }
        let run = Run::parse_header(carrier.witnesses()?, &self.layout).ok()?;
        let mut rows = list_run_rows(&run, carrier.source, carrier.stored_s);
        rows.retain(|row| !self.is_closed(row.index) && self.find_reading(row.reading()).is_ok());
        rows.retain(|row| {
            is_valid
                || (is_from_origin(row)
                    && self.count_competitors(row, Form::Carrier, &state.rules) == 0)
        });
        self.attach_run(&run, &mut rows, &state.rules);
        *carrier = rows.into_iter().find(|row| self.is_carrier(row))?;
        self.store_alternative(state, carrier.clone());
        find_carrier(self, carrier)
    }

    /// Checks the new runs, and vouches for the readings of the valid ones.
    #[cold]
    pub(super) fn vouch_runs(&mut self, state: &mut CellState, wall_ms: u64) {
        let mut runs = std::mem::take(&mut self.runs);
        let mut unchecked_runs =
            Vec::from_iter((runs.iter_mut()).filter(|stored| !stored.progress.is_checked()));
        // A cheap run then never waits for costly forgeries.
        unchecked_runs.sort_by_key(|stored| stored.step_count);
        for stored in unchecked_runs {
            stored.progress = self.check_stored_run(state, stored, stored.carrier.source, wall_ms);
        }
        for stored in &mut runs {
            stored.progress = self
                .advance_run(state, stored, wall_ms)
                .unwrap_or(Progress::Finished { is_valid: true });
        }
        self.runs = runs;
    }

    /// Returns the progress of `stored` after its check, if that is due and within the budget of `source`.
    fn check_stored_run(
        &mut self,
        state: &mut CellState,
        stored: &StoredRun,
        source: Source,
        wall_ms: u64,
    ) -> Progress {
        let step_count = stored.step_count * state.list_secrets().count() as u64;
        if stored.progress.is_checked()
            || !(state.run_budget).charge_check(source, step_count, wall_ms)
        {
            return stored.progress;
        }
        let run = Run::parse_header(stored.carrier.witnesses().unwrap_or_default(), &self.layout);
        let number = run.ok().and_then(|run| {
            (state.list_secrets()).position(|secret| self.check_run(secret, &run, &state.rules))
        });
        (self.guesses).record_search(1, number.is_some());
        match number {
            Some(secret_number) => Progress::Valid {
                secret_number,
                due_s: Some(0),
            },
            None => Progress::Finished { is_valid: false },
        }
    }

    /// Returns `None` if the run is valid and needs no further work.
    fn advance_run(
        &mut self,
        state: &mut CellState,
        stored: &mut StoredRun,
        wall_ms: u64,
    ) -> Option<Progress> {
        let secret_number = match stored.progress {
            Progress::Valid {
                secret_number,
                due_s,
            } if due_s <= Some((wall_ms / 1000) as u32) => secret_number,
            progress => return Some(progress),
        };
        let run = Run::parse_header(stored.carrier.witnesses()?, &self.layout).ok()?;
        let rows = list_run_rows(&run, stored.carrier.source, 0);
        let witness = self.renew_carrier(state, &mut stored.carrier, true)?;
        state.list_secrets().nth(secret_number)?;
        let outcome = self.vouch_run_rows(state, &rows, (witness, secret_number), wall_ms);
        (outcome >= VouchOutcome::AwaitingTestimony).then_some(Progress::Valid {
            secret_number,
            due_s: outcome.get_due_s(),
        })
    }

    /// Returns true if this slot's witness in `run` is valid under `secret`.
    fn check_run(&self, secret: &SlotSecret, run: &Run<'_>, rules: &Rules) -> bool {
        let (mut cursor, mut sum) = (secret.derive_cursor(self.sensor), Some(0));
        run.for_each_reading(|reading| {
            let tag = cursor.compute_tag(rules.slot.0, self.sensor, &reading);
            sum = sum.zip(tag).map(|(sum, tag)| sum ^ tag);
        });
        sum.map(|sum| self.layout.truncate_tag(sum))
            == Some(run.get_witness(rules.slot.0, &self.layout))
    }

    /// Vouches for each stretch of consecutive `rows` of a valid run that agrees with the binding ones.
    /// `witness` is the offset of its carrier.
    fn vouch_run_rows(
        &mut self,
        state: &mut CellState,
        rows: &[Row],
        (witness, secret_number): (usize, usize),
        wall_ms: u64,
    ) -> VouchOutcome {
        let rules = state.rules;
        let create_window = |row_offsets: &[usize]| ValidWindow {
            secret_numbers: vec![secret_number; row_offsets.len() * usize::from(secret_number > 0)],
            ..ValidWindow::new(row_offsets.into(), witness)
        };
        // A reading without a row is sealed or packed, and so has a certificate.
        let row_offsets = rows
            .iter()
            .filter_map(|row| self.find_reading(row.reading()).ok());
        let (mut conflicts, open_offsets): (Vec<_>, Vec<_>) = row_offsets.partition(|offset| {
            let row = &self.rows[*offset];
            !rules.is_binding(row)
                && (self.is_closed(row.index)
                    || self.has_packed_rows(row.index, row.index)
                    || self
                        .get_index_rows(row.index)
                        .iter()
                        .any(|other| rules.is_binding(other)))
        });
        let is_adjacent =
            |left: &usize, right: &usize| self.rows[*left].index + 1 == self.rows[*right].index;
        // A thief's backdated reading contradicts only the end of a stretch. The run orders the rest.
        let mut ordered_offsets = Vec::<usize>::new();
        for stretch in open_offsets.chunk_by(is_adjacent) {
            let is_consistent = self.is_consistent(stretch, &rules);
            let (ordered, misordered): (Vec<usize>, Vec<usize>) = (stretch.iter())
                .partition(|offset| is_consistent || self.is_consistent(&[**offset], &rules));
            ordered_offsets.extend(ordered);
            if conflicts.is_empty() {
                conflicts.extend(misordered.first().into_iter().chain(misordered.last()));
            }
        }
        let mut outcome = VouchOutcome::Closed;
        for stretch in Vec::from_iter(ordered_offsets.chunk_by(is_adjacent)) {
            let stretch_rows = &self.rows[stretch[0]..=stretch[stretch.len() - 1]];
            outcome = match (state.quotas).admits_vouch(stretch_rows, &self.usage, rules.quorum) {
                true => outcome.max(self.vouch_readings(state, &create_window(stretch), wall_ms)),
                false => VouchOutcome::RETRY,
            };
        }
        // One witness is one piece of evidence, however many of its readings contradict others.
        conflicts.dedup();
        conflicts.truncate(MAX_WINDOW_LENGTH);
        if !conflicts.is_empty() && secret_number == 0 {
            self.add_suspect_window(state, &create_window(&conflicts));
        }
        outcome
    }
}
