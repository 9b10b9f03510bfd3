//! A second event queue, for peers whose input need not wake the event loop.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll};

use super::{Backhaul, DEFERRED_QUEUE_TOKEN};
use crate::PeerId;

const EVENT_CAPACITY: usize = 64;

/// The event queue of the deferrable links. It is nested in the main one unless `is_suspended`.
pub(super) struct DeferredQueue {
    poll: Poll,
    is_suspended: bool,
}

impl DeferredQueue {
    pub fn new(main_registry: &mio::Registry) -> io::Result<Self> {
        let mut queue = Self {
            poll: Poll::new()?,
            is_suspended: true,
        };
        queue.set_suspended(false, main_registry)?;
        Ok(queue)
    }

    fn set_suspended(
        &mut self,
        is_suspended: bool,
        main_registry: &mio::Registry,
    ) -> io::Result<()> {
        let mut source = SourceFd(&self.poll.as_raw_fd());
        match (self.is_suspended, is_suspended) {
            (false, true) => main_registry.deregister(&mut source)?,
            (true, false) => {
                main_registry.register(&mut source, DEFERRED_QUEUE_TOKEN, Interest::READABLE)?
            }
            _ => {}
        }
        self.is_suspended = is_suspended;
        Ok(())
    }
}

impl Backhaul {
    /// While `is_deferring`, deferrable peers cause no event, and only
    /// [`Self::poll_deferred_peers`] notices their input.
    pub fn set_deferring(&mut self, is_deferring: bool) -> io::Result<()> {
        self.deferred_queue
            .set_suspended(is_deferring, &self.poll_registry)
    }

    /// Returns whether the present connection to `peer_id` is deferrable. A new one is not.
    pub fn is_deferrable(&self, peer_id: PeerId) -> bool {
        let link = self
            .peers
            .get(&peer_id)
            .and_then(|peer| self.links.get(&peer.link?));
        link.is_some_and(|link| link.is_deferrable)
    }

    /// Sets whether [`Self::set_deferring`] applies to the present connection to `peer_id`.
    pub fn set_deferrable(&mut self, peer_id: PeerId, is_deferrable: bool) {
        let Some(id) = self.peers.get(&peer_id).and_then(|peer| peer.link) else {
            return;
        };
        let Some(link) = self.links.get_mut(&id) else {
            return;
        };
        if std::mem::replace(&mut link.is_deferrable, is_deferrable) == is_deferrable {
            return;
        }
        let mut registries = [self.deferred_queue.poll.registry(), &self.poll_registry];
        registries.rotate_left(usize::from(is_deferrable));
        let [source, destination] = registries;
        // Registering reports the present readiness, so the move loses no event.
        let result = source
            .deregister(&mut link.connection.socket)
            .and_then(|()| link.register_socket(id, destination));
        if let Err(error) = result {
            self.close_link(id, &error);
        }
    }

    /// Records the readiness of the deferrable peers, for [`Self::receive_messages`].
    pub fn poll_deferred_peers(&mut self) {
        let mut events = Events::with_capacity(EVENT_CAPACITY);
        // Every link has one event at most, so a flood cannot prolong this loop.
        for _ in 0..=self.links.len() / EVENT_CAPACITY {
            let poll = &mut self.deferred_queue.poll;
            // Without a wait no signal can interrupt the call, and its arguments are valid.
            if let Err(error) = poll.poll(&mut events, Some(Duration::ZERO)) {
                return tracing::warn!(%error, "cannot poll the deferred connections");
            }
            events.iter().for_each(|event| self.handle_event(event));
            if events.iter().count() < EVENT_CAPACITY {
                return;
            }
        }
    }
}
