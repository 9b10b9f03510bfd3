//! Runs a [`CellFollower`] over the transport.

use std::sync::Arc;

use pastnet_protocol::CellId;
use tokio::time::Instant;

use super::{CellFollower, CellUpdate, FollowerOptions, FollowerStart};
use crate::driver::Driver;
use crate::{Client, ClientError, Operation};

/// A follower and its pending requests. It makes progress only within [`Self::next_update`].
pub struct FollowerDriver(Driver<CellFollower>);

impl Client {
    /// Starts to follow `cell`; see [`CellFollower::new`].
    pub fn follow(
        &self,
        cell: CellId,
        start: FollowerStart,
        options: FollowerOptions,
    ) -> FollowerDriver {
        let follower = CellFollower::new(self.get_registry(), cell, start, options, rand::random());
        FollowerDriver(Driver::start(self.clone(), follower))
    }
}

impl FollowerDriver {
    /// Returns the next update, after saving the records that it rests on. An error means that too
    /// many stations have failed in the present round; the follower continues. Cancel-safe.
    pub async fn next_update(&mut self) -> Result<CellUpdate, ClientError> {
        let driver = &mut self.0;
        loop {
            if let Some(result) = driver.operation.poll_update() {
                driver
                    .client
                    .merge_registry(driver.operation.get_registry());
                let shared = driver.client.get_registry();
                if !Arc::ptr_eq(&shared, driver.operation.get_registry()) {
                    driver.operation.merge_registry(&shared);
                }
                return result;
            }
            let event = driver.wait_for_event().await;
            let now_ms = driver.get_time_ms();
            match event {
                // An evaluation before the last slots of a round would have to be repeated.
                Some(first) => {
                    let others = std::iter::from_fn(|| driver.requests.try_join_next()?.ok());
                    (driver.operation).handle_responses(now_ms, [first].into_iter().chain(others));
                }
                None => driver.operation.handle_timeout(now_ms),
            }
        }
    }

    pub fn get_follower_mut(&mut self) -> &mut CellFollower {
        &mut self.0.operation
    }

    /// Converts a time of a [`super::Proof`].
    pub fn convert_time(&self, time_ms: u64) -> Instant {
        self.0.convert_time(time_ms)
    }
}
