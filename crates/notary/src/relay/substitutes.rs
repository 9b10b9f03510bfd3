//! Chooses the member that gets the spooled frames of an origin that does not answer.

use std::collections::BTreeMap;

use pastnet_protocol::StationId;

use super::RelayIo;
use super::spool::Destination;

/// An origin that defers this many messages in a row has failed. If it is honest, the substitute says so.
const MAX_DEFERRAL_COUNT: u32 = 8;

#[derive(Default)]
pub struct Substitutes {
    /// How many receivers in a row have failed. A destination whose origin answers has no entry.
    failure_counts: BTreeMap<Destination, usize>,
    deferral_counts: BTreeMap<Destination, u32>,
}

impl Substitutes {
    /// Returns the origin, or after its failure each other member in turn, and then the origin again.
    /// The turn starts at this station if it is a member, which saves a hop.
    pub fn find_receiver(&self, io: &RelayIo<'_>, destination: Destination) -> Option<StationId> {
        let members = io.registry.get_members(destination.0)?;
        let origin = members.get(usize::from(destination.1))?.station;
        let stations = members.iter().map(|member| member.station);
        let failure_count = self.failure_counts.get(&destination).unwrap_or(&0);
        let Some(skip_count) = (failure_count % members.len()).checked_sub(1) else {
            return Some(origin);
        };
        let first_index = (stations.clone().position(|station| station == io.station))
            .unwrap_or(usize::from(io.station.0) % members.len());
        let others = stations.cycle().skip(first_index).take(members.len());
        others.filter(|station| *station != origin).nth(skip_count)
    }

    /// Moves on from `receiver`, unless another of its messages has done so.
    pub fn record_failure(
        &mut self,
        io: &RelayIo<'_>,
        destination: Destination,
        receiver: StationId,
    ) {
        if self.find_receiver(io, destination) == Some(receiver) {
            *self.failure_counts.entry(destination).or_default() += 1;
        }
    }

    /// Records that `origin` itself has deferred spooled frames.
    pub fn record_deferral(
        &mut self,
        io: &RelayIo<'_>,
        destination: Destination,
        origin: StationId,
    ) {
        let count = self.deferral_counts.entry(destination).or_default();
        *count = (*count + 1) % MAX_DEFERRAL_COUNT;
        if *count == 0 {
            self.record_failure(io, destination, origin);
        }
    }

    pub fn restore_origin(&mut self, destination: Destination) {
        self.deferral_counts.remove(&destination);
        self.failure_counts.remove(&destination);
    }
}
