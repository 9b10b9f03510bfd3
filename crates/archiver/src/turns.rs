//! Limits concurrency without letting slow tasks block the others.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Runs `task` once `turns` has a permit, in order of arrival. After `max_turn`, the permit goes to the next task,
/// and this one continues beside it.
pub(crate) async fn run_in_turn<T>(
    turns: &Semaphore,
    max_turn: Duration,
    task: impl Future<Output = T>,
) -> T {
    let permit = turns.acquire().await;
    let mut task = pin!(task);
    if let Ok(output) = timeout(max_turn, &mut task).await {
        return output;
    }
    drop(permit);
    task.await
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_task_delays_the_next_by_one_turn() {
        let (turns, started_at) = (Semaphore::new(1), Instant::now());
        let run_task = |duration_s| {
            run_in_turn(&turns, Duration::from_secs(30), async move {
                sleep(Duration::from_secs(duration_s)).await;
                started_at.elapsed().as_secs()
            })
        };
        assert_eq!(join_all([5, 1000, 5].map(run_task)).await, [5, 1005, 40]);
    }
}
