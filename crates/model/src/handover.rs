//! An abstract model of what a successor learns of its predecessor's testimony, by messages alone.
//!
//! A thief forks a sensor, and the honest predecessor testifies for the first branch. The `k` captured slots
//! vouch for both branches, take part in every quorum, and pass on whichever parts of that testimony they like.
//! The other `2f - 2` members are honest and interchangeable, so states keep them sorted.

use stateright::{Model, Property};

/// The rules of the handover. Each can be weakened, to show that the check then fails.
#[derive(Clone, Copy, Debug)]
pub struct HandoverModel {
    pub f: usize,
    pub k: usize,
    /// The number of listers from which a root stays valid without a delivery of its leaves.
    pub common_lister_count: usize,
    /// Whether the record keeps a delivered leaf valid without the other leaves of its root.
    pub lists_single_leaves: bool,
    /// Whether a member lists a root only if it has held all its leaves.
    pub lists_only_whole_testimony: bool,
    /// Whether a record closes the indices of the delivered leaves to the successor.
    pub closes_delivered_indices: bool,
    /// Whether the testimony is of a key period that the record retires. An earlier one needs no listing.
    pub is_key_retired: bool,
}

impl HandoverModel {
    pub fn new(f: usize, k: usize) -> Self {
        Self {
            f,
            k,
            common_lister_count: f + k - 1,
            lists_single_leaves: true,
            lists_only_whole_testimony: true,
            closes_delivered_indices: true,
            is_key_retired: true,
        }
    }

    /// Returns the rules of release 0.6, which keeps valid every root that one member lists.
    pub fn new_release_0_6(f: usize, k: usize) -> Self {
        Self {
            common_lister_count: 1,
            lists_only_whole_testimony: false,
            ..Self::new(f, k)
        }
    }
}

/// The leaves of the predecessor's testimony, as bits.
const FORK_LEAF: u8 = 1;
const OTHER_LEAF: u8 = 2;
const ALL_LEAVES: u8 = FORK_LEAF | OTHER_LEAF;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    branch: Option<usize>,
    leaves: u8,
    is_fenced: bool,
    has_given_list: bool,
}

/// What the operator's records state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Records {
    valid_leaves: u8,
    closed_leaves: u8,
}

/// One state of the cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    has_predecessor_testified: bool,
    /// The leaves that a verified reading has needed.
    verified_leaves: u8,
    records: Option<Records>,
    /// The leaves that the successor has copied, once it has caught up.
    copied_leaves: Option<u8>,
    has_successor_vouched: bool,
}

/// One step. A first number is a member's index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    PredecessorTestifies,
    Vouch(usize, usize),
    ReceiveLeaves(usize, u8),
    LearnRevocation(usize),
    GiveList(usize),
    /// The operator signs the records. That many captured members list the root, and they deliver those leaves.
    Replace(usize, u8),
    /// The successor copies the honest members in a bitmap.
    Copy(u32),
    /// The successor vouches for the second branch.
    SuccessorVouches,
}

fn count_members(state: &State, predicate: impl Fn(&Member) -> bool) -> usize {
    state.members.iter().filter(|it| predicate(it)).count()
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl HandoverModel {
    fn get_valid_leaves(state: &State) -> u8 {
        let signed_leaves = ALL_LEAVES * u8::from(state.has_predecessor_testified);
        (state.records).map_or(signed_leaves, |it| it.valid_leaves & signed_leaves)
    }

    fn has_certificate(&self, state: &State, branch: usize) -> bool {
        let has_slot_vouched = match branch {
            0 => Self::get_valid_leaves(state) & FORK_LEAF != 0,
            _ => state.has_successor_vouched,
        };
        count_members(state, |it| it.branch == Some(branch)) + usize::from(has_slot_vouched)
            >= self.f
    }

    /// Uses only the lists and deliveries.
    fn sign_records(&self, state: &State, captured_count: usize, captured_leaves: u8) -> Records {
        let lists = state.members.iter().filter(|it| it.has_given_list);
        let is_lister = |member: &&Member| {
            member.leaves == ALL_LEAVES || member.leaves != 0 && !self.lists_only_whole_testimony
        };
        let lister_count = lists.clone().filter(is_lister).count() + captured_count;
        let is_common = lister_count >= self.common_lister_count;
        let delivered = lists.fold(captured_leaves, |leaves, member| leaves | member.leaves);
        let is_root_listed =
            is_common || lister_count > self.k || delivered != 0 && !self.lists_single_leaves;
        Records {
            valid_leaves: match is_root_listed || !self.is_key_retired {
                true => ALL_LEAVES,
                false => delivered,
            },
            closed_leaves: delivered * u8::from(self.closes_delivered_indices && !is_common),
        }
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::PredecessorTestifies => {
                require(state.members.iter().all(|it| !it.has_given_list))?;
                state.has_predecessor_testified = true;
            }
            Action::Vouch(index, branch) => _ = state.members[index].branch.get_or_insert(branch),
            Action::ReceiveLeaves(index, leaves) => {
                require(leaves & !Self::get_valid_leaves(state) == 0)?;
                require(!state.members[index].is_fenced || state.records.is_some())?;
                state.members[index].leaves |= leaves;
            }
            Action::LearnRevocation(index) => state.members[index].is_fenced = true,
            Action::GiveList(index) => {
                require(state.members[index].is_fenced && state.records.is_none())?;
                state.members[index].has_given_list = true;
            }
            Action::Replace(captured_count, leaves) => {
                require(state.records.is_none())?;
                require(count_members(state, |it| it.has_given_list) >= self.f)?;
                require(state.has_predecessor_testified || (captured_count, leaves) == (0, 0))?;
                let records = self.sign_records(state, captured_count, leaves);
                (state.members.iter_mut()).for_each(|it| it.leaves &= records.valid_leaves);
                state.records = Some(records);
            }
            Action::Copy(peers) => {
                require(state.records.is_some() && state.copied_leaves.is_none())?;
                let members = state.members.iter().zip(0..);
                let sources = members.filter(|(_, index)| peers >> index & 1 == 1);
                state.copied_leaves = Some(sources.fold(0, |leaves, (it, _)| leaves | it.leaves));
            }
            Action::SuccessorVouches => {
                require((state.copied_leaves? | state.records?.closed_leaves) & FORK_LEAF == 0)?;
                state.has_successor_vouched = true;
            }
        }
        // The predecessor's own listing counts until the revocation.
        for leaf in [FORK_LEAF, OTHER_LEAF] {
            if state.records.is_none()
                && count_members(state, |it| it.leaves & leaf != 0) >= self.f - 1
            {
                state.verified_leaves |= leaf;
            }
        }
        state.members.sort_unstable();
        Some(())
    }
}

impl Model for HandoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            members: vec![Member::default(); 2 * self.f - 2],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::PredecessorTestifies, Action::SuccessorVouches]);
        for (index, member) in state.members.iter().enumerate() {
            if !state.members[..index].contains(member) {
                actions.extend([0, 1].map(|branch| Action::Vouch(index, branch)));
                actions.extend((1..=ALL_LEAVES).map(|it| Action::ReceiveLeaves(index, it)));
                actions.extend([Action::LearnRevocation(index), Action::GiveList(index)]);
            }
        }
        for count in 0..=self.k {
            actions.extend((0..=ALL_LEAVES).map(|leaves| Action::Replace(count, leaves)));
        }
        let peer_sets = 0_u32..1 << state.members.len();
        let quorums = peer_sets.filter(|peers| peers.count_ones() as usize == self.f);
        actions.extend(quorums.map(Action::Copy));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one branch has a certificate", |model: &Self, state| {
                !model.has_certificate(state, 0) || !model.has_certificate(state, 1)
            }),
            Property::always("a verified leaf stays valid", |_, state: &State| {
                state.verified_leaves & !Self::get_valid_leaves(state) == 0
            }),
            Property::sometimes("a withheld leaf blocks no successor", |_, state: &State| {
                state.has_successor_vouched && state.verified_leaves == OTHER_LEAF
            }),
        ]
    }
}
