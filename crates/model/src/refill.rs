//! An abstract model of a member that votes before it has its old seals.
//!
//! An old reading is verified: `f` honest members and the `k` captured ones hold its certificate. Any
//! honest member may store its seal, which replaces the certificate and the member's vouch. Members
//! lose their disks any number of times. The captured members count in every quorum, deliver nothing,
//! vouch for a recent fork of the old reading, and claim that every future index is sealed.
//!
//! Once `f` overlapping losses have left no honest member with the reading, the cell has exceeded its fault budget.

use stateright::{Model, Property};

const MAX_HONEST_COUNT: usize = 5;

/// The rules of the protocol. Each can be weakened, to show that the check then fails.
#[derive(Clone, Copy, Debug)]
pub struct RefillModel {
    pub f: usize,
    pub k: usize,
    /// The honest members that act, at least the `f` holders. Each other one holds nothing, keeps its disk,
    /// vouches for the fork and counts in every copy, which is the worst that it can do.
    pub active_count: usize,
    /// The most members that lack their old seals at one time.
    pub max_refill_count: usize,
    /// The number of peers whose equal claim raises a floor without a proof.
    pub claim_count: usize,
    /// Whether a member takes each peer's highest sealed index as a floor for its vouches.
    pub copies_floors: bool,
    /// Whether it asks a peer for that index only after it has copied the peer's unsealed data.
    pub orders_stages: bool,
    /// Whether a member without its old seals passes its own floor on.
    pub passes_floors_on: bool,
    /// Whether a peer's old seals count only after that peer's unsealed data was copied.
    pub pairs_history_with_unsealed_data: bool,
    /// Whether a peer without its old seals counts for them only together with all other peers.
    pub requires_complete_peers: bool,
    /// Whether a peer's disk loss restarts the whole copy from all peers.
    pub restarts_all_copies: bool,
    /// Whether a member refuses reads of the time for which it lacks seals.
    pub refuses_old_reads: bool,
}

impl Default for RefillModel {
    fn default() -> Self {
        Self {
            f: 3,
            k: 2,
            active_count: 3,
            max_refill_count: 3,
            claim_count: 3,
            copies_floors: true,
            orders_stages: true,
            passes_floors_on: true,
            pairs_history_with_unsealed_data: true,
            requires_complete_peers: true,
            restarts_all_copies: true,
            refuses_old_reads: true,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    /// It neither votes nor answers.
    Stale,
    /// It votes, and lacks its old seals.
    Backfilling,
    #[default]
    Complete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Evidence {
    #[default]
    Absent,
    Certificate,
    Seal,
}

/// The indices for which a member without its old seals refuses to vouch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Floor {
    #[default]
    Absent,
    OldIndex,
    AllIndices,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    phase: Phase,
    evidence: Evidence,
    floor: Floor,
    /// Bitmaps of the honest peers whose unsealed data, floor and old seals it has copied.
    unsealed_peers: u8,
    floor_peers: u8,
    history_peers: u8,
    /// Bitmaps of the peers whose unsealed data, and then whose present seals, it has copied since the last disk loss.
    recent_unsealed_peers: u8,
    recent_seal_peers: u8,
    /// The forking sensor asks at every moment, so this is set as soon as the rules allow the vouch.
    has_vouched_for_fork: bool,
}

/// The honest members.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State([Member; MAX_HONEST_COUNT]);

/// One step of the honest member `.0`, with the honest peer `.1`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    StoreSeal(usize),
    LoseDisk(usize),
    CopyUnsealedData(usize, usize),
    CopyFloor(usize, usize),
    StartVoting(usize),
    CopyHistory(usize, usize),
    FinishHistory(usize),
}

impl RefillModel {
    fn get_honest_count(&self) -> usize {
        2 * self.f - 1
    }

    fn count_members(&self, state: &State, is_selected: impl Fn(&Member) -> bool) -> usize {
        let members = state.0[..self.get_honest_count()].iter();
        members.filter(|member| is_selected(member)).count()
    }

    /// With fewer than `f` overlapping losses, `q` peers always have their old seals.
    fn may_need_all_peers(&self) -> bool {
        self.max_refill_count >= self.f
    }

    fn is_reading_lost(&self, state: &State) -> bool {
        self.count_members(state, |member| member.evidence != Evidence::Absent) == 0
    }

    /// Returns true if the active `peers`, the other honest members and the captured ones are `q`.
    fn is_quorum(&self, peers: u8) -> bool {
        peers.count_ones() as usize + self.get_honest_count() - self.active_count >= self.f
    }

    /// Restarts every copy from `peer`, whose disk has changed.
    fn forget_peer(state: &mut State, peer: usize) {
        for member in &mut state.0 {
            member.unsealed_peers &= !(1 << peer);
            member.floor_peers &= !(1 << peer);
            member.history_peers &= !(1 << peer);
            member.recent_unsealed_peers &= !(1 << peer);
            member.recent_seal_peers &= !(1 << peer);
        }
    }

    /// Applies `action`, or returns `None` if it is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::StoreSeal(slot) => {
                require(state.0[slot].evidence == Evidence::Certificate)?;
                state.0[slot].evidence = Evidence::Seal;
            }
            Action::LoseDisk(slot) => {
                state.0[slot] = Member {
                    phase: Phase::Stale,
                    has_vouched_for_fork: state.0[slot].has_vouched_for_fork,
                    ..Member::default()
                };
                let refill_count = self.count_members(state, |it| it.phase != Phase::Complete);
                require(refill_count <= self.max_refill_count)?;
                for member in state
                    .0
                    .iter_mut()
                    .filter(|_| self.restarts_all_copies && self.may_need_all_peers())
                {
                    (member.recent_unsealed_peers, member.recent_seal_peers) = (0, 0);
                }
                Self::forget_peer(state, slot);
            }
            Action::CopyUnsealedData(slot, peer) => {
                let (source, member) = (state.0[peer], &mut state.0[slot]);
                require(member.phase != Phase::Complete && source.phase != Phase::Stale)?;
                require(member.recent_unsealed_peers & (1 << peer) == 0)?;
                if source.evidence == Evidence::Certificate {
                    member.evidence = member.evidence.max(Evidence::Certificate);
                }
                member.unsealed_peers |= 1 << peer;
                member.recent_unsealed_peers |= 1 << peer;
            }
            Action::CopyFloor(slot, peer) => {
                let (source, member) = (state.0[peer], &mut state.0[slot]);
                require(member.phase == Phase::Stale && source.phase != Phase::Stale)?;
                require(!self.orders_stages || member.unsealed_peers & (1 << peer) != 0)?;
                if self.copies_floors && source.evidence == Evidence::Seal {
                    member.floor = member.floor.max(Floor::OldIndex);
                } else if self.passes_floors_on {
                    member.floor = member.floor.max(source.floor);
                }
                member.floor_peers |= 1 << peer;
            }
            Action::StartVoting(slot) => {
                let member = &mut state.0[slot];
                require(member.phase == Phase::Stale)?;
                require(self.is_quorum(member.unsealed_peers & member.floor_peers))?;
                (member.phase, member.floor_peers) = (Phase::Backfilling, 0);
                if self.k >= self.claim_count {
                    member.floor = Floor::AllIndices;
                }
            }
            Action::CopyHistory(slot, peer) => {
                let (source, member) = (state.0[peer], &mut state.0[slot]);
                require(member.phase == Phase::Backfilling && source.phase != Phase::Stale)?;

                let is_paired = member.unsealed_peers & (1 << peer) != 0;
                require(is_paired || !self.pairs_history_with_unsealed_data)?;
                if source.evidence == Evidence::Seal {
                    member.evidence = Evidence::Seal;
                }
                if !self.requires_complete_peers || source.phase == Phase::Complete {
                    member.history_peers |= 1 << peer;
                }
                if self.may_need_all_peers() {
                    member.recent_seal_peers |= member.recent_unsealed_peers & (1 << peer);
                }
            }
            Action::FinishHistory(slot) => {
                let member = state.0[slot];
                let has_all_peers = member.recent_seal_peers.count_ones() as usize
                    == self.active_count - 1
                    && self.count_members(state, |it| it.phase == Phase::Complete) > 0;
                require(self.is_quorum(member.history_peers) || has_all_peers)?;
                state.0[slot] = Member {
                    evidence: member.evidence,
                    has_vouched_for_fork: member.has_vouched_for_fork,
                    ..Member::default()
                };
                Self::forget_peer(state, slot);
            }
        }
        for member in &mut state.0 {
            member.has_vouched_for_fork |= member.phase != Phase::Stale
                && member.evidence == Evidence::Absent
                && member.floor == Floor::Absent;
        }
        Some(())
    }
}

impl Model for RefillModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_member = |slot| match slot < self.f {
            true => Member {
                evidence: Evidence::Certificate,
                ..Member::default()
            },
            false => Member {
                has_vouched_for_fork: true,
                ..Member::default()
            },
        };
        vec![State(std::array::from_fn(create_member))]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for slot in 0..self.active_count {
            actions.extend([
                Action::StoreSeal(slot),
                Action::LoseDisk(slot),
                Action::StartVoting(slot),
                Action::FinishHistory(slot),
            ]);
            for peer in (0..self.active_count).filter(|peer| *peer != slot) {
                actions.extend([
                    Action::CopyUnsealedData(slot, peer),
                    Action::CopyFloor(slot, peer),
                    Action::CopyHistory(slot, peer),
                ]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the fork gets no certificate", |model: &Self, state| {
                model.count_members(state, |member| member.has_vouched_for_fork) < model.f
                    || model.is_reading_lost(state)
            }),
            Property::always("no quorum hides the old reading", |model: &Self, state| {
                let omits_reading = |member: &Member| {
                    let answers = member.phase == Phase::Complete
                        || (member.phase == Phase::Backfilling && !model.refuses_old_reads);
                    answers && member.evidence == Evidence::Absent
                };
                model.count_members(state, omits_reading) < model.f || model.is_reading_lost(state)
            }),
            Property::always(
                "fewer than f overlapping losses keep the reading",
                |model: &Self, state| {
                    model.max_refill_count >= model.f || !model.is_reading_lost(state)
                },
            ),
            Property::always("new indices stay open", |model: &Self, state| {
                model.count_members(state, |member| member.floor == Floor::AllIndices) == 0
            }),
            Property::sometimes("only a floor stops a vouch", |model: &Self, state| {
                let relies_on_floor = |member: &Member| {
                    (member.phase, member.evidence, member.floor)
                        == (Phase::Backfilling, Evidence::Absent, Floor::OldIndex)
                };
                model.count_members(state, relies_on_floor) > 0
            }),
        ]
    }
}
