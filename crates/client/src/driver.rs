//! Runs an [`Operation`] over the transport.

use std::time::Duration;

use futures::FutureExt;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{Client, Operation, OutgoingRequest};

/// A longer response can take milliseconds to verify, so it is handled off the async workers.
const MAX_INLINE_RESPONSE_BYTES: usize = 32 * 1024;

/// A request's identifier and its response, or `None` if the connection failed.
pub(crate) type Completion = (u64, Option<Vec<u8>>);

/// An operation and its pending requests, which are cancelled on drop.
pub(crate) struct Driver<O> {
    pub(crate) client: Client,
    pub(crate) operation: O,
    started_at: Instant,
    pub(crate) requests: JoinSet<Completion>,
}

impl<O: Operation + Send + 'static> Driver<O> {
    pub(crate) fn start(client: Client, mut operation: O) -> Self {
        operation.handle_timeout(0);
        Self {
            client,
            operation,
            started_at: Instant::now(),
            requests: JoinSet::new(),
        }
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    pub(crate) fn convert_time(&self, time_ms: u64) -> Instant {
        self.started_at + Duration::from_millis(time_ms)
    }

    /// Sends the queued requests and waits for a response, or `None` for a timeout. Cancel-safe.
    pub(crate) async fn wait_for_event(&mut self) -> Option<Completion> {
        while let Some(OutgoingRequest {
            request_id,
            station,
            message,
            is_follower,
        }) = self.operation.poll_request()
        {
            let (client, registry) = (self.client.clone(), self.operation.get_registry().clone());
            self.requests.spawn(async move {
                (
                    request_id,
                    client
                        .send_message(&registry, station, &message, is_follower)
                        .await
                        .ok(),
                )
            });
        }
        let timeout_ms = self.operation.get_next_timeout();
        let deadline = timeout_ms.map(|timeout_ms| self.convert_time(timeout_ms));
        tokio::select! {
            biased;
            Some(completion) = self.requests.join_next() => completion.ok(),
            () = tokio::time::sleep_until(deadline.unwrap_or(self.started_at)), if deadline.is_some() => None,
            else => std::future::pending().await,
        }
    }

    /// Gives the operation an event of [`Self::wait_for_event`].
    pub(crate) async fn handle_event(mut self, event: Option<Completion>) -> Self {
        let now_ms = self.get_time_ms();
        let Some((request_id, response)) = event else {
            self.operation.handle_timeout(now_ms);
            return self;
        };
        let is_short = response
            .as_ref()
            .is_none_or(|response| response.len() <= MAX_INLINE_RESPONSE_BYTES);
        let handle_response = move || {
            self.operation
                .handle_response(now_ms, request_id, response.as_deref());
            self
        };
        if is_short {
            return handle_response();
        }
        let task = tokio::task::spawn_blocking(handle_response);
        match task
            .map(|result| result.map_err(tokio::task::JoinError::try_into_panic))
            .await
        {
            Ok(driver) => driver,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down and is about to drop this future.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    /// Runs the operation until `is_done` holds.
    pub(crate) async fn run_until(mut self, is_done: impl Fn(&O) -> bool) -> Self {
        while !is_done(&self.operation) {
            let event = self.wait_for_event().await;
            self = self.handle_event(event).await;
        }
        self
    }
}
