//! Closes a connection whose token expires or is revoked while it sends a response.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::Poll;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use http_body_util::BodyExt;
use tokio::time::{MissedTickBehavior, interval};

use crate::access::{AccessPolicy, Grant};

/// For a connection without progress. Any other is checked before each write.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

type WatchedGrant = Option<(Arc<AccessPolicy>, Weak<Grant>)>;

/// The grant of the response that one connection is sending.
#[derive(Default)]
pub struct OpenResponse(Mutex<WatchedGrant>);

impl OpenResponse {
    fn lock_grant(&self) -> MutexGuard<'_, WatchedGrant> {
        self.0.lock().expect("no panic occurs under this lock")
    }

    /// Returns `response`, whose body now keeps `grant` watched until it is dropped.
    pub fn watch_grant(
        &self,
        policy: Arc<AccessPolicy>,
        grant: Arc<Grant>,
        response: Response,
    ) -> Response {
        if let Err(error) = policy.check_grant(&grant) {
            return axum::response::IntoResponse::into_response(error);
        }
        *self.lock_grant() = Some((policy, Arc::downgrade(&grant)));
        response.map(|body| {
            // Unlike `map_frame`, this keeps the body's length.
            Body::new(body.map_err(move |error| {
                let _grant = &grant;
                error
            }))
        })
    }

    fn has_grant_ended(&self) -> bool {
        self.lock_grant().as_ref().is_some_and(|(policy, grant)| {
            grant
                .upgrade()
                .is_some_and(|grant| policy.check_grant(&grant).is_err())
        })
    }

    /// Returns the output of `connection`, or `None` if it was dropped because its grant has ended.
    pub async fn run_until_grant_ends<T>(&self, connection: impl Future<Output = T>) -> Option<T> {
        let (mut connection, mut timer) = (pin!(connection), interval(CHECK_INTERVAL));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        poll_fn(|context| {
            while timer.poll_tick(context).is_ready() {}
            match self.has_grant_ended() {
                true => Poll::Ready(None),
                false => connection.as_mut().poll(context).map(Some),
            }
        })
        .await
    }
}
