//! An abstract model of vouching, certificates, catch-up and reads in a cell with `f = 2` and
//! `k = 1`, which the tests check exhaustively.
//!
//! Three notaries are honest. The fourth signs both readings of a forking sensor, shows its
//! testimony to whom it likes, claims to store everything and lists whatever suits it. One honest
//! notary may lose its disk. A read collects its summaries one at a time, while all else goes on.

use stateright::{Model, Property};

const HONEST_COUNT: usize = 3;
const HOSTILE_SLOT: usize = 3;
/// The sensor's two conflicting readings: they share an index, or break the order of timestamps.
const READINGS: [usize; 2] = [0, 1];

/// What is written during a run. Neither affects the other, so they are checked separately.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Subject {
    Readings,
    Record,
}

/// The rules of the protocol. Each can be weakened, to show that the check then fails.
#[derive(Clone, Copy, Debug)]
pub struct CellModel {
    pub subject: Subject,
    /// `q`: the slots in a certificate, an acknowledgement and a read.
    pub quorum_size: u32,
    /// The peers that a notary with an empty disk copies before it vouches or answers.
    pub catch_up_peer_count: u32,
    /// The summaries that must list a certificate before it counts.
    pub listing_count: u8,
    /// Whether a notary refuses a reading that conflicts with its earlier vouch.
    pub checks_conflicts: bool,
    /// Whether a listing from before a refill is kept apart from that of a peer which has served the refill.
    pub separates_refills: bool,
}

impl Default for CellModel {
    fn default() -> Self {
        Self {
            subject: Subject::Readings,
            quorum_size: 3,
            catch_up_peer_count: 3,
            listing_count: 3,
            checks_conflicts: true,
            separates_refills: true,
        }
    }
}

/// What a notary's disk or a reader holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holdings {
    /// For each reading, the bitmap of the slots whose testimony is held.
    testimony: [u8; 2],
    /// Whether the record is held. It stands for a declaration and for a saved frame alike.
    has_record: bool,
}

impl Holdings {
    fn merge(&mut self, other: Self) {
        READINGS
            .iter()
            .for_each(|reading| self.testimony[*reading] |= other.testimony[*reading]);
        self.has_record |= other.has_record;
    }
}

/// A read in progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Read {
    answered_slots: u8,
    /// For each reading, the bitmap of the slots that list its certificate.
    listing_slots: [u8; 2],
    /// The bitmap of the honest peers that have served a refill since notary 0 answered, and before they did.
    refilling_peers: u8,
    has_record: bool,
    /// What had been promised when the read began.
    was_verified: [bool; 2],
    was_record_acknowledged: bool,
}

/// One state of the cell and its reader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Holdings; HONEST_COUNT],
    /// Every honest testimony ever signed. The hostile notary keeps it all.
    signed: [u8; 2],
    /// The peers that notary 0 has copied since it lost its disk, until it has caught up.
    copied_peers: Option<u8>,
    has_lost_disk: bool,
    is_record_acknowledged: bool,
    read: Option<Read>,
    verified: [bool; 2],
    has_hidden_certificate: bool,
    has_hidden_record: bool,
}

/// One step of a notary, the writer or the reader.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Vouch {
        slot: usize,
        reading: usize,
    },
    /// Anti-entropy, a hostile notary's selective disclosure, or a reader's write-back.
    ReceiveTestimony {
        slot: usize,
        signer: usize,
        reading: usize,
    },
    StoreRecord {
        slot: usize,
    },
    AcknowledgeRecord,
    /// Notary 0 restarts with an empty disk. The honest notaries are interchangeable.
    LoseDisk,
    CopyPeer {
        peer: usize,
    },
    BeginRead,
    AnswerHonestly {
        slot: usize,
    },
    /// The hostile notary hides the record, and lists the given readings if it can prove them.
    AnswerSelectively {
        listed: [bool; 2],
    },
    FinishRead,
}

impl CellModel {
    fn is_quorum(&self, slots: u8) -> bool {
        slots.count_ones() >= self.quorum_size
    }

    fn add_summary(
        read: &mut Read,
        slot: usize,
        listed: [bool; 2],
        has_record: bool,
    ) -> Option<()> {
        (read.answered_slots & (1 << slot) == 0).then(|| {
            read.answered_slots |= 1 << slot;
            READINGS.iter().for_each(|reading| {
                read.listing_slots[*reading] |= u8::from(listed[*reading]) << slot
            });
            read.has_record |= has_record;
        })
    }

    /// Applies `action`, or returns `None` if it is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        let is_caught_up = |slot: usize| slot != 0 || state.copied_peers.is_none();
        match action {
            Action::Vouch { slot, reading } => {
                let conflicting_signers = state.disks[slot].testimony[1 - reading];
                let has_conflict =
                    conflicting_signers & (1 << slot) != 0 || self.is_quorum(conflicting_signers);
                require(is_caught_up(slot) && !(self.checks_conflicts && has_conflict))?;
                state.disks[slot].testimony[reading] |= 1 << slot;
                state.signed[reading] |= 1 << slot;
            }
            Action::ReceiveTestimony {
                slot,
                signer,
                reading,
            } => {
                require(signer == HOSTILE_SLOT || state.signed[reading] & (1 << signer) != 0)?;
                state.disks[slot].testimony[reading] |= 1 << signer;
            }
            Action::StoreRecord { slot } => state.disks[slot].has_record = true,
            Action::AcknowledgeRecord => {
                require(
                    state.disks.iter().filter(|disk| disk.has_record).count() as u32 + 1
                        >= self.quorum_size,
                )?;
                state.is_record_acknowledged = true;
            }
            Action::LoseDisk => {
                // A notary counts as one of the k if no honest peer can restore a vouch of its own.
                let is_restorable = |reading: &usize| {
                    let held_by_peers =
                        state.disks[1].testimony[*reading] | state.disks[2].testimony[*reading];
                    state.signed[*reading] & 1 & !held_by_peers == 0
                };
                require(!state.has_lost_disk && READINGS.iter().all(is_restorable))?;
                (state.disks[0], state.has_lost_disk) = (Holdings::default(), true);
                state.copied_peers = Some(0).filter(|_| self.catch_up_peer_count > 0);
            }
            Action::CopyPeer { peer } => {
                let copied_peers = state.copied_peers? | (1 << peer);
                let source = state.disks.get(peer).copied().unwrap_or_default();
                state.disks[0].merge(source);
                if let Some(read) = &mut state.read
                    && self.separates_refills
                    && peer != HOSTILE_SLOT
                    && read.answered_slots & 1 != 0
                {
                    read.refilling_peers |= 1 << peer & !read.answered_slots;
                }
                state.copied_peers = Some(copied_peers)
                    .filter(|peers| peers.count_ones() < self.catch_up_peer_count);
            }
            Action::BeginRead => {
                require(state.read.is_none())?;
                state.read = Some(Read {
                    was_verified: state.verified,
                    was_record_acknowledged: state.is_record_acknowledged,
                    ..Read::default()
                });
            }
            Action::AnswerHonestly { slot } => {
                require(is_caught_up(slot))?;
                let disk = state.disks[slot];
                Self::add_summary(
                    state.read.as_mut()?,
                    slot,
                    disk.testimony.map(|slots| self.is_quorum(slots)),
                    disk.has_record,
                )?;
            }
            Action::AnswerSelectively { listed } => {
                require(READINGS.iter().all(|reading| {
                    !listed[*reading]
                        || self.is_quorum(state.signed[*reading] | (1 << HOSTILE_SLOT))
                }))?;
                Self::add_summary(state.read.as_mut()?, HOSTILE_SLOT, listed, false)?;
            }
            Action::FinishRead => {
                let read = state
                    .read
                    .take()
                    .filter(|read| self.is_quorum(read.answered_slots))?;
                for reading in READINGS {
                    // One listing is enough to write the certificate back and verify it again.
                    state.has_hidden_certificate |=
                        read.was_verified[reading] && read.listing_slots[reading] == 0;
                    let slots = read.listing_slots[reading];
                    let count = u32::max(
                        (slots & !1).count_ones(),
                        (slots & !read.refilling_peers).count_ones(),
                    );
                    state.verified[reading] |= count >= self.listing_count.into();
                }
                state.has_hidden_record |= read.was_record_acknowledged && !read.has_record;
            }
        }
        Some(())
    }
}

impl Model for CellModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::AcknowledgeRecord,
            Action::LoseDisk,
            Action::BeginRead,
            Action::FinishRead,
        ]);
        actions.extend(
            [[false, false], [true, false], [false, true], [true, true]]
                .map(|listed| Action::AnswerSelectively { listed }),
        );
        for slot in 0..HONEST_COUNT {
            actions.extend([
                Action::CopyPeer { peer: slot + 1 },
                Action::AnswerHonestly { slot },
            ]);
            if self.subject == Subject::Record {
                actions.push(Action::StoreRecord { slot });
                continue;
            }
            for reading in READINGS {
                actions.push(Action::Vouch { slot, reading });
                actions.extend((0..=HOSTILE_SLOT).map(|signer| Action::ReceiveTestimony {
                    slot,
                    signer,
                    reading,
                }));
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
            Property::always("no two conflicting readings verify", |_, state: &State| {
                state.verified != [true, true]
            }),
            Property::always(
                "a verified reading's certificate reaches every later read",
                |_, state: &State| !state.has_hidden_certificate,
            ),
            Property::always(
                "an acknowledged record reaches every later read",
                |_, state: &State| !state.has_hidden_record,
            ),
            Property::sometimes(
                "the write succeeds despite a disk loss",
                |_, state: &State| {
                    state.has_lost_disk
                        && state.copied_peers.is_none()
                        && (state.verified[0] || state.is_record_acknowledged)
                },
            ),
        ]
    }
}
