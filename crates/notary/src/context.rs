//! The inputs and outputs that the components of a notary have in common.
//!
//! A component owns its state. It reads a [`Context`], changes the slot's
//! [`Store`] and adds to [`Actions`], which its caller performs.

use pastnet_evidence::read::{SegmentId, SlotStatus};
use pastnet_evidence::{Parameters, Registry, Signer, SlotId, SlotSet, get_period_start_ms};
use pastnet_protocol::{CellId, MAX_SLOTS, Quorum, SensorId, StationId};

use crate::clock::LinkDelays;
use crate::disk_space::DiskState;
use crate::ledger::Arrival;
use crate::message::{CellMessage, PeerMessage};
use crate::store::Store;
use crate::{Now, Tuning};

const BATCH_ARRIVAL_MARGIN_MS: u64 = 50;

/// The present holders of a cell's slots, as seen from one of them.
#[derive(Clone, Copy, Default)]
pub struct Membership {
    pub cell: CellId,
    /// This station's slot.
    pub slot: SlotId,
    slot_count: u8,
    stations: [StationId; MAX_SLOTS],
}

impl Membership {
    /// Returns `None` if `station` holds no slot of `cell`.
    pub fn new(registry: &Registry, cell: CellId, station: StationId) -> Option<Self> {
        let members = registry.get_members(cell)?;
        Some(Self {
            cell,
            slot: registry.get_slot(cell, station)?,
            slot_count: members.len() as u8,
            stations: std::array::from_fn(|index| {
                members.get(index).map_or(station, |member| member.station)
            }),
        })
    }

    /// Returns the holder of each slot.
    pub fn stations(&self) -> &[StationId] {
        &self.stations[..self.slot_count()]
    }

    pub fn slot_count(&self) -> usize {
        self.slot_count.into()
    }

    pub fn get_station(&self, slot: SlotId) -> StationId {
        self.stations()[slot]
    }

    pub fn get_own_station(&self) -> StationId {
        self.get_station(self.slot)
    }

    pub fn find_slot(&self, station: StationId) -> Option<SlotId> {
        (self.get_slots().iter()).find(|slot| self.get_station(*slot) == station)
    }

    pub fn get_slots(&self) -> SlotSet {
        SlotSet::from_count(self.slot_count())
    }

    /// Iterates over the other slots.
    pub fn list_peer_slots(&self) -> impl Iterator<Item = SlotId> + use<> {
        (self.get_slots() - SlotSet::EMPTY.with(self.slot)).iter()
    }
}

/// What holds for one slot during one input.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Now,
    pub tuning: &'a Tuning,
    pub registry: &'a Registry,
    pub membership: Membership,
    /// The slot whose message is being handled. It is this slot during any other input.
    pub sender: SlotId,
    /// Differs each time that the notary is opened.
    pub incarnation: u32,
    /// The key for summaries. Testimony and seals use [`Self::get_signer`].
    pub signer: &'a Signer,
    /// A lower bound on the true time that does not depend on an unconfirmed wall clock.
    pub trusted_time_ms: u64,
    /// False while the wall clock awaits a confirmation by peers or by an operator.
    pub is_clock_plausible: bool,
    /// True if the wall clock is plausible and a quorum agrees with it.
    pub is_clock_confirmed: bool,
    pub is_caught_up: bool,
    pub disk_state: DiskState,
    /// This slot and those whose heartbeats arrive.
    pub live_slots: SlotSet,
    pub delays: LinkDelays,
}

impl<'a> Context<'a> {
    pub fn parameters(&self) -> &'a Parameters {
        self.registry.parameters()
    }

    pub fn quorum(&self) -> Quorum {
        self.parameters().quorum
    }

    /// Returns true if `sensor` has an id that this cell has given out.
    pub fn has_sensor(&self, sensor: SensorId) -> bool {
        let cell = self.membership.cell;
        sensor.cell() == cell && sensor.number() < self.registry.get_sensor_count(cell)
    }

    /// Returns true if this station has replaced another in its slot.
    pub fn is_successor(&self) -> bool {
        let Membership { cell, .. } = self.membership;
        (self.registry)
            .get_tenure(cell, self.membership.get_own_station())
            .is_some_and(|tenure| tenure.generation > 0)
    }

    /// Returns true if the notary must store nothing of its cell but records.
    pub fn is_disk_exhausted(&self) -> bool {
        self.disk_state == DiskState::Exhausted
    }

    /// Returns true if the notary may vouch.
    pub fn is_ready(&self) -> bool {
        self.is_caught_up && self.is_clock_confirmed
    }

    /// Returns the key for testimony and seals, unless the notary may not sign now.
    pub fn get_signer(&self) -> Option<&'a Signer> {
        // A clock that was ahead leaves a key of a later period. Its signatures count for a reading
        // only within `witness_retention_ms` of it.
        let lead_ms = get_period_start_ms(self.signer.period()).saturating_sub(self.now.wall_ms);
        (self.is_ready() && lead_ms <= self.parameters().witness_retention_ms / 16)
            .then_some(self.signer)
    }

    /// Returns how long after one member has a block another may still lack it without any loss.
    pub fn get_transit_ms(&self) -> u64 {
        self.tuning.batch_window_ms + self.delays.round_trip_ms
    }

    /// Returns how long a commit at the end of a batch window waits, to share it with the window's batch.
    pub fn get_batch_arrival_ms(&self) -> u64 {
        (self.delays.round_trip_ms + BATCH_ARRIVAL_MARGIN_MS).min(self.tuning.batch_window_ms)
    }

    /// Returns the monotonic time of the next run of a task that the cell's slots run together.
    pub fn get_next_task_ms(&self, interval_ms: u64) -> u64 {
        let (cell, now) = (self.membership.cell, self.now);
        let delay_ms = (self.tuning).compute_task_delay_ms(cell, now.wall_ms, interval_ms.max(1));
        now.monotonic_ms.saturating_add(delay_ms)
    }

    /// Returns the time that this slot's summaries state. Readers expire readings by it, so an
    /// unconfirmed clock must not advance it.
    pub fn get_as_of_ms(&self) -> u64 {
        match self.is_ready() {
            true => self.now.wall_ms,
            false => self.now.wall_ms.min(self.trusted_time_ms),
        }
    }

    /// Returns the timestamp before which `witness_retention` has passed.
    pub fn get_expiry_ms(&self) -> u64 {
        (self.get_as_of_ms()).saturating_sub(self.parameters().witness_retention_ms)
    }

    /// Returns the time to record for a block that is stored now.
    pub fn get_arrival(&self) -> Arrival {
        Arrival {
            monotonic_ms: self.now.monotonic_ms,
            stored_s: match self.is_clock_confirmed {
                true => (self.now.wall_ms / 1000) as u32,
                false => 0,
            },
        }
    }
}

/// What a component reads and changes during one input.
pub struct SlotIo<'a> {
    pub context: &'a Context<'a>,
    pub store: &'a mut Store,
    pub actions: &'a mut Actions,
}

impl<'a> SlotIo<'a> {
    pub fn new(context: &'a Context<'a>, store: &'a mut Store, actions: &'a mut Actions) -> Self {
        Self {
            context,
            store,
            actions,
        }
    }

    /// Counts the message being handled as invalid.
    pub fn reject_message(&mut self) {
        self.actions.report_invalid(self.context.sender);
    }
}

/// What the components of one slot ask their notary to do.
#[derive(Default)]
pub struct Actions {
    membership: Membership,
    /// Encoded [`PeerMessage`]s with their receivers, which may include this station.
    pub messages: Vec<(StationId, Vec<u8>)>,
    /// By slot, the malformed or wrongly signed messages since the notary was opened.
    pub invalid_counts: [u64; MAX_SLOTS],
    /// The counters of the components since the notary was opened.
    pub status: SlotStatus,
    /// The peers whose connections are to be closed.
    pub stalled_stations: Vec<StationId>,
    /// Each seal that was stored, with the number of certificates that it replaced.
    pub stored_seals: Vec<(SegmentId, usize)>,
    /// The longest time for which the log may stay uncommitted.
    pub commit_delay_ms: Option<u64>,
}

impl Actions {
    pub fn new(membership: Membership) -> Self {
        Self {
            membership,
            ..Self::default()
        }
    }

    pub fn send(&mut self, slot: SlotId, message: CellMessage<'_>) {
        self.send_encoded(slot, self.encode_message(message));
    }

    /// Sends `message` to every other slot.
    pub fn broadcast(&mut self, message: CellMessage<'_>) {
        let bytes = self.encode_message(message);
        for slot in self.membership.list_peer_slots() {
            self.send_encoded(slot, bytes.clone());
        }
    }

    /// Sends `message` to a station that need not be a member.
    pub fn send_to_station(&mut self, station: StationId, message: &PeerMessage<'_>) {
        self.messages.push((station, message.encode()));
    }

    /// Returns the bytes for a later [`Self::send_encoded`].
    pub fn encode_message(&self, message: CellMessage<'_>) -> Vec<u8> {
        let cell = self.membership.cell;
        PeerMessage::Cell { cell, message }.encode()
    }

    pub fn send_encoded(&mut self, slot: SlotId, bytes: Vec<u8>) {
        self.messages
            .push((self.membership.get_station(slot), bytes));
    }

    pub fn report_invalid(&mut self, slot: SlotId) {
        self.invalid_counts[slot] += 1;
    }

    /// Has the log committed within about `delay_ms`.
    pub fn schedule_commit(&mut self, delay_ms: u64) {
        self.commit_delay_ms = Some(delay_ms.min(self.commit_delay_ms.unwrap_or(u64::MAX)));
    }
}
