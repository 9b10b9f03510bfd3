//! Runs the parts of one response on several cores.

use std::collections::VecDeque;
use std::num::NonZero;

use tokio::task::{JoinHandle, spawn_blocking};

use crate::error::{ApiError, ApiResult};
use crate::streaming::BodyWriter;

/// Each can hold a month of a fast sensor, which takes about 70 MB.
const MAX_WORKER_COUNT: usize = 8;

pub fn get_worker_count() -> usize {
    (std::thread::available_parallelism().map_or(1, NonZero::get)).min(MAX_WORKER_COUNT)
}

/// Runs each of `jobs` on a blocking thread, at most [`get_worker_count`] at a time, and passes their outputs
/// to `consume` in order. The jobs are cancelled when the client of `body` disconnects.
pub fn run_jobs<T: Send + 'static>(
    body: &BodyWriter,
    jobs: impl IntoIterator<Item: Future<Output = ApiResult<T>> + Send + 'static>,
    mut consume: impl FnMut(T) -> ApiResult<()>,
) -> ApiResult<()> {
    let (mut jobs, worker_count) = (jobs.into_iter(), get_worker_count());
    let mut running = VecDeque::<JoinHandle<ApiResult<T>>>::new();
    loop {
        for job in jobs.by_ref().take(worker_count - running.len()) {
            let body = body.clone();
            running.push_back(spawn_blocking(move || body.wait_for(job)?));
        }
        let Some(first) = running.pop_front() else {
            return Ok(());
        };
        consume(body.wait_for(first)?.map_err(ApiError::internal)??)?;
    }
}
