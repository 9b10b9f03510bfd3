//! An abstract model of the certificates and the seal of one reading while a station is replaced.
//!
//! The `k` hostile slots take part in every quorum, so a quorum is `f` of the `2f - 1` honest slots
//! and `k` does not appear. One of those slots is the retiring station's: it lists and signs whatever
//! helps a verdict, and the adversary delivers its signatures to whom it likes. The other members
//! are interchangeable, so states keep them sorted. They may lose their disks.

use stateright::{Model, Property};

/// A certificate or seal that does not need the retiring station.
const INDEPENDENT: u8 = 1;
/// A certificate that needs the retiring station's testimony.
const CERTIFICATE: u8 = 2;
/// A seal that needs the retiring station's signature. Storing it prunes the certificates.
const SEAL: u8 = 4;

/// When a member stops storing the retiring station's signatures.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fence {
    Never,
    /// Release 0.1: when it gives its list, which waits for a copy of `q - 1` peers that hold the
    /// revocation. It goes on storing seals, and signs a voided one again.
    AtList,
    AtRevocation,
}

/// The rules of a replacement. Each can be weakened, to show that the check then fails.
#[derive(Clone, Copy, Debug)]
pub struct ReplacementModel {
    pub f: u32,
    pub fence: Fence,
    pub allows_disk_loss: bool,
    /// Whether another disk may be lost once the first has refilled.
    pub allows_second_disk_loss: bool,
    pub allows_seal: bool,
    /// Whether the reading can first verify after the record is signed.
    pub allows_late_verdict: bool,
    /// Whether every member holds the revocation from the start, which leaves far fewer states.
    pub starts_revoked: bool,
    /// Whether a member that holds something which the record voids catches up as a stale disk.
    pub marks_voided_disk_stale: bool,
    /// Whether such a member is intact again once it holds a valid proof.
    pub restores_voided_disk: bool,
    /// Whether a stale disk stores the retiring station's signatures.
    pub lifts_fence_of_stale_disk: bool,
    /// Whether a refill between the revocation and the record needs every other member, none of which has made one.
    pub allows_only_one_refill: bool,
    /// Whether a stale disk copies only from peers that hold the record if it does.
    pub requires_current_sources: bool,
    /// Whether the record has every root that the lists have, however many there are.
    pub is_list_complete: bool,
    /// Whether a signature counts without being listed if the reading is within the signer's tenure.
    pub counts_by_tenure: bool,
    /// Whether to check from every state that honest steps alone restore a verified reading, which is slow.
    pub checks_completion: bool,
}

impl ReplacementModel {
    pub fn new(f: u32) -> Self {
        Self {
            f,
            fence: Fence::AtRevocation,
            allows_disk_loss: true,
            allows_seal: true,
            allows_late_verdict: true,
            starts_revoked: false,
            marks_voided_disk_stale: true,
            allows_second_disk_loss: false,
            restores_voided_disk: true,
            lifts_fence_of_stale_disk: true,
            allows_only_one_refill: true,
            requires_current_sources: true,
            is_list_complete: true,
            counts_by_tenure: false,
            checks_completion: false,
        }
    }

    /// Returns the rules of release 0.1, with none of the optional events.
    pub fn new_release_0_1(f: u32) -> Self {
        Self {
            fence: Fence::AtList,
            allows_disk_loss: false,
            allows_seal: false,
            allows_late_verdict: false,
            marks_voided_disk_stale: false,
            lifts_fence_of_stale_disk: false,
            allows_only_one_refill: false,
            ..Self::new(f)
        }
    }
}

/// The latest of the two records that exists, or that a member holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Initial,
    Revoked,
    Replaced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    stage: Stage,
    /// Bitmap of `INDEPENDENT`, `CERTIFICATE` and `SEAL`.
    proofs: u8,
    is_stale: bool,
    /// The cause of `is_stale`, unless the member is the successor.
    is_erased: bool,
    is_only_voided: bool,
    /// Whether it has refilled since the revocation, and lacks the record.
    has_lifted_fence: bool,
    /// The stage, up to `Revoked`, at which it first listed the reading or signed the seal.
    attested_stage: Option<Stage>,
    has_given_list: bool,
    /// `Fence::AtList` only.
    has_copied: bool,
    is_fenced: bool,
}

/// One state of the cell and the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The honest members other than the retiring station. The record adds the successor.
    members: Vec<Member>,
    stage: Stage,
    /// The proofs whose signature by the retiring station exists, and is listed.
    signed_proofs: u8,
    listed_proofs: u8,
    /// The proofs that members held when they attested. Recorded only with a second disk loss.
    /// The loss of an attester's disk counts as `INDEPENDENT`, since the other properties cover it.
    attested_proofs: u8,
    lost_disk_count: u32,
    is_verified: bool,
    has_counted_new_signature: bool,
}

/// One step of the adversary, the operator, or the member at an index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The retiring station, or a thief of its keys, signs a proof.
    Sign(u8),
    /// A member receives a proof from a peer, a reader or the adversary.
    Receive(usize, u8),
    /// A member lists the reading to a reader, or signs its seal.
    Attest(usize),
    Revoke,
    LearnRecord(usize),
    /// A member copies the peers in a bitmap: to catch up, or before its list under `Fence::AtList`.
    Copy(usize, u32),
    GiveList(usize),
    /// The operator signs the record. The hostile lists add the given proofs.
    Replace(u8),
    LoseDisk(usize),
}

impl ReplacementModel {
    fn count_members(state: &State, predicate: impl Fn(&Member) -> bool) -> u32 {
        state
            .members
            .iter()
            .filter(|member| predicate(member))
            .count() as u32
    }

    fn has_erased_member(state: &State) -> bool {
        state.members.iter().any(|member| member.is_erased)
    }

    /// Returns the proofs that count under the records of `stage`.
    fn get_valid_proofs(&self, state: &State, stage: Stage) -> u8 {
        match stage == Stage::Replaced && !self.counts_by_tenure {
            true => INDEPENDENT | state.listed_proofs,
            false => INDEPENDENT | CERTIFICATE | SEAL,
        }
    }

    /// Returns the proofs that `member` would store.
    fn get_accepted_proofs(&self, state: &State, member: &Member) -> u8 {
        let refused_proofs = match self.fence {
            _ if member.stage != Stage::Revoked => 0,
            _ if member.is_stale && self.lifts_fence_of_stale_disk => 0,
            Fence::AtRevocation => CERTIFICATE | SEAL,
            Fence::AtList if member.is_fenced => CERTIFICATE,
            _ => 0,
        };
        self.get_valid_proofs(state, member.stage) & !refused_proofs
    }

    fn add_proofs(member: &mut Member, proofs: u8) {
        member.proofs |= proofs;
        if member.proofs & SEAL != 0 {
            member.proofs = SEAL;
        }
    }

    fn learn_stage(&self, state: &State, member: &mut Member, stage: Stage) {
        member.stage = member.stage.max(stage);
        let voided_proofs = member.proofs & !self.get_valid_proofs(state, member.stage);
        member.has_lifted_fence &= member.stage == Stage::Revoked;
        if self.marks_voided_disk_stale {
            member.is_only_voided |= !member.is_stale && voided_proofs != 0;
            member.is_stale |= voided_proofs != 0;
            member.proofs &= !voided_proofs;
        } else {
            member.proofs &= !(voided_proofs & CERTIFICATE);
            member
                .attested_stage
                .take_if(|_| voided_proofs != 0 && member.proofs == 0);
        }
    }

    fn copy_peers(&self, state: &State, member: &mut Member, peers: u32) -> Option<()> {
        let sources: Vec<&Member> = (state.members.iter().zip(0..))
            .filter_map(|(source, index)| (peers >> index & 1 == 1).then_some(source))
            .collect();
        let proofs = (sources.iter()).fold(0, |proofs, source| proofs | source.proofs);
        let stages = sources.iter().map(|source| source.stage);
        let (earliest_stage, latest_stage) = (stages.clone().min()?, stages.max()?);
        require(sources.iter().all(|source| !source.is_stale))?;
        if member.is_stale {
            self.learn_stage(state, member, latest_stage);
            member.has_lifted_fence = member.stage == Stage::Revoked;
            if member.has_lifted_fence && self.allows_only_one_refill {
                require(sources.len() as u32 == 2 * self.f - 3)?;
                require(sources.iter().all(|source| !source.has_lifted_fence))?;
            }
            let is_source_behind = member.stage == Stage::Replaced && earliest_stage < member.stage;
            require(!(self.requires_current_sources && is_source_behind))?;
            Self::add_proofs(member, proofs & self.get_accepted_proofs(state, member));
            (member.is_stale, member.is_erased, member.is_only_voided) = (false, false, false);
            // A slot counts as one of the `k` for a proof that no peer could restore to it.
            let is_restored = proofs != 0 || member.proofs != 0;
            member.attested_stage = member.attested_stage.filter(|_| is_restored);
        } else {
            require(state.stage == Stage::Revoked && !member.has_copied)?;
            require([member.stage, earliest_stage, latest_stage] == [Stage::Revoked; 3])?;
            Self::add_proofs(member, proofs & !SEAL);
            member.has_copied = true;
        }
        Some(())
    }

    /// Applies an action of the member at `index`, or returns `None` if it is not enabled.
    fn apply_member_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        let mut member = state.members[index];
        let signer_count = Self::count_members(state, |member| member.attested_stage.is_some());
        let revoked_count = Self::count_members(state, |member| member.stage >= Stage::Revoked);
        match action {
            Action::Receive(_, proof) => {
                require(proof & (INDEPENDENT | state.signed_proofs) != 0)?;
                require(proof != SEAL || signer_count >= self.f - 1)?;
                require(proof & self.get_accepted_proofs(state, &member) != 0)?;
                Self::add_proofs(&mut member, proof);
            }
            Action::Attest(_) => {
                require(self.allows_late_verdict || state.stage != Stage::Replaced)?;
                let proofs = member.proofs & self.get_valid_proofs(state, member.stage);
                require(!member.is_stale && proofs != 0)?;
                state.attested_proofs |= proofs * u8::from(self.allows_second_disk_loss);
                member
                    .attested_stage
                    .get_or_insert(member.stage.min(Stage::Revoked));
            }
            Action::LearnRecord(_) => self.learn_stage(state, &mut member, state.stage),
            Action::Copy(_, peers) => {
                self.copy_peers(state, &mut member, peers)?;
            }
            Action::GiveList(_) => {
                require(state.stage == Stage::Revoked && revoked_count >= self.f)?;
                require(member.stage == Stage::Revoked && !member.is_stale)?;
                require(self.fence != Fence::AtList || member.has_copied)?;
                (member.has_given_list, member.is_fenced) = (true, self.fence == Fence::AtList);
                state.listed_proofs |= member.proofs & !INDEPENDENT;
            }
            Action::LoseDisk(_) => {
                let max_count =
                    u32::from(self.allows_disk_loss) + u32::from(self.allows_second_disk_loss);
                require(state.lost_disk_count < max_count && !Self::has_erased_member(state))?;
                state.lost_disk_count += 1;
                if self.allows_second_disk_loss && member.attested_stage.is_some() {
                    state.attested_proofs |= INDEPENDENT;
                }
                member = Member {
                    // The keys directory holds the record, which the successor cannot run without.
                    stage: match member.stage {
                        Stage::Replaced => Stage::Replaced,
                        _ => Stage::Initial,
                    },
                    is_erased: true,
                    is_stale: true,
                    attested_stage: member.attested_stage,
                    has_given_list: member.has_given_list,
                    ..Member::default()
                };
            }
            Action::Sign(_) | Action::Revoke | Action::Replace(_) => return None,
        }
        if self.restores_voided_disk && member.is_only_voided && member.proofs != 0 {
            (member.is_stale, member.is_only_voided) = (false, false);
        }
        state.members[index] = member;
        Some(())
    }

    /// Applies `action`, or returns `None` if it is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Sign(proof) => {
                require(state.signed_proofs & proof == 0 && (proof != SEAL || self.allows_seal))?;
                state.signed_proofs |= proof;
                state.has_counted_new_signature |= state.stage == Stage::Replaced
                    && self.get_valid_proofs(state, state.stage) & proof != 0;
            }
            Action::Revoke => state.stage = state.stage.max(Stage::Revoked),
            Action::Replace(added_proofs) => {
                require(state.stage == Stage::Revoked && added_proofs & !state.signed_proofs == 0)?;
                require(Self::count_members(state, |member| member.has_given_list) >= self.f)?;
                state.listed_proofs |= added_proofs;
                if !self.is_list_complete {
                    state.listed_proofs &= !CERTIFICATE;
                }
                state.stage = Stage::Replaced;
                for member in &mut state.members {
                    (member.has_given_list, member.has_copied) = (false, false);
                }
                state.members.push(Member {
                    stage: Stage::Replaced,
                    is_stale: true,
                    ..Member::default()
                });
            }
            Action::Receive(index, _)
            | Action::Attest(index)
            | Action::LearnRecord(index)
            | Action::Copy(index, _)
            | Action::GiveList(index)
            | Action::LoseDisk(index) => self.apply_member_action(state, index, action)?,
        }
        // A reader that knows the revocation does not count the retiring station.
        let count_attesters = |stage| {
            Self::count_members(state, |member| {
                (member.attested_stage).is_some_and(|attested_stage| attested_stage <= stage)
            })
        };
        state.is_verified |= count_attesters(Stage::Revoked) >= self.f
            || count_attesters(Stage::Initial) >= self.f - 1;
        state.members.sort_unstable();
        Some(())
    }

    /// Returns true if a quorum can answer without a trace of the reading. A member that lists a
    /// proof which the reader rejects does not count for that quorum.
    fn has_quorum_without_proof(&self, state: &State) -> bool {
        Self::count_members(state, |member| !member.is_stale && member.proofs == 0) >= self.f
    }

    /// Returns true if a lost and a voided disk, with the retired one, stop the cell until a recovery.
    /// Once the lost disk has refilled, that takes the loss of every valid proof on an intact disk.
    fn is_stopped(&self, state: &State) -> bool {
        let valid_proofs = self.get_valid_proofs(state, state.stage);
        let is_intact = |member: &Member| !member.is_stale && member.proofs & !valid_proofs == 0;
        let lacks_proof = |member: &Member| member.is_stale || member.proofs & valid_proofs == 0;
        state.lost_disk_count > 0
            && Self::count_members(state, is_intact) < self.f
            && (Self::has_erased_member(state) || state.members.iter().all(lacks_proof))
    }

    /// Returns true if the operator, catch-up and write-back lead from `state` to one in which every
    /// member serves a valid proof. Every read then succeeds, and every new exhibit verifies.
    fn can_complete(&self, state: &State) -> bool {
        let (mut state, mut actions) = (state.clone(), Vec::new());
        loop {
            let intact = state.members.iter().filter(|member| !member.is_stale);
            let held_proofs = intact.fold(0, |proofs, member| proofs | member.proofs);
            self.actions(&state, &mut actions);
            let mut honest_actions = actions.drain(..).filter(|action| match *action {
                Action::Receive(_, proof) => proof & held_proofs != 0,
                Action::Replace(added_proofs) => added_proofs == 0,
                Action::Sign(_) | Action::Attest(_) | Action::LoseDisk(_) => false,
                _ => true,
            });
            match honest_actions.find_map(|action| self.next_state(&state, action)) {
                Some(next) => state = next,
                None => break,
            }
        }
        let valid_proofs = self.get_valid_proofs(&state, Stage::Replaced);
        let serves_proof = |member: &Member| {
            member.stage == Stage::Replaced && !member.is_stale && member.proofs & valid_proofs != 0
        };
        state.members.iter().all(serves_proof) || self.is_stopped(&state)
    }

    /// Returns true if a member keeps a voided seal that too few members can sign again.
    fn has_invalid_seal(&self, state: &State) -> bool {
        let is_voided = self.get_valid_proofs(state, Stage::Replaced) & SEAL == 0;
        let can_sign = |member: &Member| member.proofs == SEAL || member.attested_stage.is_some();
        is_voided
            && (state.members.iter()).all(|member| member.stage == Stage::Replaced)
            && (state.members.iter()).any(|member| member.proofs == SEAL)
            && Self::count_members(state, can_sign) < self.f
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for ReplacementModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let stage = if self.starts_revoked {
            Stage::Revoked
        } else {
            Stage::Initial
        };
        let member = Member {
            stage,
            ..Member::default()
        };
        vec![State {
            stage,
            members: vec![member; 2 * self.f as usize - 2],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::Sign(CERTIFICATE),
            Action::Sign(SEAL),
            Action::Revoke,
        ]);
        actions.extend([0, CERTIFICATE, SEAL, CERTIFICATE | SEAL].map(Action::Replace));
        for (index, member) in state.members.iter().enumerate() {
            if state.members[..index].contains(member) {
                continue;
            }
            actions.extend(
                [INDEPENDENT, CERTIFICATE, SEAL].map(|proof| Action::Receive(index, proof)),
            );
            actions.extend(
                [
                    Action::Attest,
                    Action::LearnRecord,
                    Action::GiveList,
                    Action::LoseDisk,
                ]
                .map(|action| action(index)),
            );
            let source_count = match member.is_stale {
                true => self.f,
                false if self.fence == Fence::AtList => self.f - 1,
                false => continue,
            };
            let refill_source_count = self.f.max(2 * self.f - 3);
            let peer_sets = (0_u32..1 << state.members.len())
                .filter(|peers| peers >> index & 1 == 0)
                .filter(|peers| {
                    peers.count_ones() == source_count
                        || member.is_stale && peers.count_ones() == refill_source_count
                });
            actions.extend(peer_sets.map(|peers| Action::Copy(index, peers)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let completion_properties = [
            Property::sometimes("a write-back is refused", |model: &Self, state: &State| {
                let held_proofs =
                    (state.members.iter()).fold(0, |proofs, member| proofs | member.proofs);
                let refuses = |member: &Member| {
                    member.proofs == 0
                        && model.get_accepted_proofs(state, member) & held_proofs == 0
                };
                state.is_verified && state.members.iter().any(refuses)
            }),
            Property::sometimes(
                "the record voids an exhibit's proof",
                |model: &Self, state: &State| {
                    state.is_verified
                        && state.signed_proofs & !model.get_valid_proofs(state, state.stage) != 0
                },
            ),
            Property::always(
                "honest steps restore a verified reading",
                |model: &Self, state: &State| !state.is_verified || model.can_complete(state),
            ),
        ];
        let mut properties = vec![
            Property::always(
                "every quorum holds a verified reading",
                |model: &Self, state: &State| {
                    !state.is_verified || !model.has_quorum_without_proof(state)
                },
            ),
            Property::always(
                "a verified reading keeps a valid proof",
                |model: &Self, state: &State| {
                    let valid_proofs = model.get_valid_proofs(state, state.stage);
                    let has_proof =
                        (state.members.iter()).any(|member| member.proofs & valid_proofs != 0);
                    !state.is_verified || has_proof || model.is_stopped(state)
                },
            ),
            Property::always("no seal stays invalid", |model: &Self, state: &State| {
                !model.has_invalid_seal(state)
            }),
            Property::always(
                "no signature after the record counts",
                |_, state: &State| !state.has_counted_new_signature,
            ),
            Property::always("a quorum stays intact", |model: &Self, state: &State| {
                let intact_count = Self::count_members(state, |member| !member.is_stale);
                intact_count + state.lost_disk_count >= model.f
            }),
            Property::sometimes(
                "the replacement completes",
                |model: &Self, state: &State| {
                    let is_complete = |member: &Member| {
                        member.stage == Stage::Replaced && !member.is_stale && member.proofs != 0
                    };
                    state.is_verified && Self::count_members(state, is_complete) == 2 * model.f - 1
                },
            ),
        ];
        properties.extend(
            completion_properties
                .into_iter()
                .filter(|_| self.checks_completion),
        );
        properties.extend(self.allows_second_disk_loss.then(|| {
            Property::always(
                "no verdict rests on voided proofs alone",
                |model: &Self, state: &State| {
                    !state.is_verified
                        || state.attested_proofs & model.get_valid_proofs(state, state.stage) != 0
                },
            )
        }));
        properties
    }
}
