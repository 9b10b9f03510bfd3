//! The jobs of one cell that have left the spool's queue, and wait for a batch.

use std::collections::BTreeMap;

use super::Job;

/// No further job leaves the spool's queue once the waiting ones have this many frame bytes.
const MAX_POSTPONED_BYTES: usize = 4 << 20;

type JobQueue = BTreeMap<u64, Vec<Job>>;

#[derive(Default)]
pub(super) struct PostponedJobs {
    /// By [`Job::count_distinct_frames`]. The smallest are those of slow sensors, which are the last to notice an
    /// outage's end.
    small_jobs: JobQueue,
    /// By the monotonic time at which they are due.
    delayed_jobs: JobQueue,
    byte_count: usize,
}

impl PostponedJobs {
    pub(super) fn is_empty(&self) -> bool {
        self.small_jobs.is_empty() && self.delayed_jobs.is_empty()
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.byte_count < MAX_POSTPONED_BYTES
    }

    pub(super) fn push_small_job(&mut self, job: Job) {
        self.byte_count += job.count_bytes();
        let frame_count = job.count_distinct_frames() as u64;
        self.small_jobs.entry(frame_count).or_default().push(job);
    }

    pub(super) fn push_delayed_job(&mut self, job: Job, due_ms: u64) {
        self.byte_count += job.count_bytes();
        self.delayed_jobs.entry(due_ms).or_default().push(job);
    }

    /// Returns a delayed job that is due at `now_ms`, or else the smallest job.
    pub(super) fn pop_job(&mut self, now_ms: u64) -> Option<Job> {
        let job = pop_first_job(&mut self.delayed_jobs, now_ms)
            .or_else(|| pop_first_job(&mut self.small_jobs, u64::MAX))?;
        self.byte_count -= job.count_bytes();
        Some(job)
    }

    pub(super) fn into_jobs(self) -> impl Iterator<Item = Job> {
        (self
            .small_jobs
            .into_values()
            .chain(self.delayed_jobs.into_values()))
        .flatten()
    }
}

fn pop_first_job(queue: &mut JobQueue, max_key: u64) -> Option<Job> {
    let mut entry = queue.first_entry().filter(|it| *it.key() <= max_key)?;
    let job = entry.get_mut().pop();
    if entry.get().is_empty() {
        entry.remove();
    }
    job
}
