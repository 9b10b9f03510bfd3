//! An abstract model of one reading's verdict in a cell with `f = 2` and `k = 1`.
//!
//! A receive time is before or after a deadline, which stands for any compromise time, delivery
//! limit or end of service, or for an earlier and a later `received_at`. Three notaries are honest. The fourth signs both times, signs every
//! seal, and shows or hides each proof as it likes. Disks are wiped any number of times, slot 0 is
//! replaced, and the retention ends. A read collects its summaries one at a time.

use stateright::{Model, Property};

const HONEST_SLOTS: [usize; 3] = [0, 1, 2];
const QUORUM_SIZE: usize = 3;

/// A receive time, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Time {
    Timely,
    Late,
    #[default]
    Absent,
}

/// The rules of the protocol. Each can be weakened, to show that the check then fails.
#[derive(Clone, Copy, Debug)]
pub struct VerdictModel {
    /// The index, among a certificate's sorted times, of its receive time: `k`.
    pub time_index: usize,
    /// The summaries that must list a timely time.
    pub listing_count: u8,
    /// How many of `q` summaries must list an earlier time before a reader writes it back, although
    /// the verdict is `verified` either way. Each further summary adds one.
    pub earlier_listing_count: u32,
    /// Whether a slot signs only a seal that is no earlier than its own certificate.
    pub checks_seal_time: bool,
    /// Whether a certificate outlives a seal with a later time.
    pub keeps_earlier_certificate: bool,
    /// Whether catch-up copies a certificate at a sealed index.
    pub copies_kept_certificate: bool,
    /// Whether a replacement lists the testimony of a certificate at a sealed index.
    pub lists_kept_certificate: bool,
    /// Whether a slot that lists a late time, or has let the reading expire, takes a timely one.
    pub accepts_better_certificate: bool,
    /// Whether a slot keeps the testimony of `k + 1` slots after the retention.
    pub keeps_expired_testimony: bool,
}

impl Default for VerdictModel {
    fn default() -> Self {
        Self {
            time_index: 1,
            listing_count: 3,
            earlier_listing_count: 1,
            checks_seal_time: true,
            keeps_earlier_certificate: true,
            copies_kept_certificate: true,
            lists_kept_certificate: true,
            accepts_better_certificate: true,
            keeps_expired_testimony: true,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    certificate: Time,
    /// Whether `certificate` needs the testimony of the first holder of slot 0.
    needs_slot_0: bool,
    seal: Time,
    /// Whether the expired index is closed to a conflicting reading.
    is_closed: bool,
    /// Whether the testimony that closed the index is still held.
    has_expired_testimony: bool,
}

impl Disk {
    fn get_listed_time(&self) -> Time {
        self.certificate.min(self.seal)
    }
}

/// A read in progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Read {
    answered_slots: u8,
    /// The bitmap of the slots that list a timely time.
    timely_slots: u8,
    has_timely_seal: bool,
    /// Whether an earlier read had ended with `verified` when this one began.
    was_verified: bool,
}

impl Read {
    fn add_summary(&mut self, slot: usize, disk: Disk) -> Option<()> {
        (self.answered_slots >> slot & 1 == 0).then(|| {
            self.answered_slots |= 1 << slot;
            self.timely_slots |= u8::from(disk.get_listed_time() == Time::Timely) << slot;
            self.has_timely_seal |= disk.seal == Time::Timely;
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Verified,
    /// The reader writes the timely certificate back.
    Pending,
    /// The reading is late, expired or not certified yet.
    Unproven,
}

/// One state of the cell and its reader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The time in each honest slot's testimony, which can reach the others at any later step.
    receipts: [Time; 3],
    disks: [Disk; 3],
    /// The bitmap of the honest slots that have signed the timely seal.
    timely_signers: u8,
    /// The bitmap of the honest slots that have vouched for a conflicting reading.
    fork_signers: u8,
    is_expired: bool,
    is_replaced: bool,
    /// Whether the replacement has voided the testimony of slot 0.
    is_slot_0_void: bool,
    read: Option<Read>,
    is_verified: bool,
    has_lost_verdict: bool,
    has_raised_time: bool,
}

/// One step of a notary, the operator or the reader.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Anti-entropy, a captured notary's selective disclosure, or a reader's write-back.
    ReceiveCertificate {
        slot: usize,
        time: Time,
        needs_slot_0: bool,
    },
    SignTimelySeal {
        slot: usize,
    },
    StoreSeal {
        slot: usize,
        time: Time,
    },
    /// The slot loses its disk and copies its peers'.
    Wipe {
        slot: usize,
    },
    ReplaceSlot0,
    EndRetention,
    /// The slot vouches for a later reading with the same index.
    VouchForFork {
        slot: usize,
    },
    BeginRead,
    AnswerHonestly {
        slot: usize,
    },
    AnswerSelectively {
        certificate: Time,
        seal: Time,
    },
    FinishRead,
}

impl VerdictModel {
    /// Returns whether the testimony of some three slots gives a certificate with `time`.
    fn has_certificate(&self, state: &State, time: Time, needs_slot_0: bool) -> bool {
        let [first, second, third] = state.receipts;
        let first = if state.is_slot_0_void {
            Time::Absent
        } else {
            first
        };
        [Time::Timely, Time::Late].into_iter().any(|captured| {
            let candidates = match needs_slot_0 {
                true => vec![
                    [first, second, third],
                    [first, second, captured],
                    [first, third, captured],
                ],
                false => vec![[second, third, captured]],
            };
            candidates.into_iter().any(|mut times| {
                times.sort_unstable();
                times[QUORUM_SIZE - 1] != Time::Absent && times[self.time_index] == time
            })
        })
    }

    fn has_any_certificate(&self, state: &State, time: Time) -> bool {
        self.has_certificate(state, time, false) || self.has_certificate(state, time, true)
    }

    /// A late seal is assumed to exist whenever a certificate does.
    fn has_seal(&self, state: &State, time: Time) -> bool {
        match time {
            Time::Timely => state.timely_signers.count_ones() as usize + 1 >= QUORUM_SIZE,
            Time::Late => {
                self.has_any_certificate(state, Time::Late)
                    || self.has_any_certificate(state, Time::Timely)
            }
            Time::Absent => true,
        }
    }

    fn store_certificate(&self, disk: &mut Disk, is_expired: bool, time: Time, needs_slot_0: bool) {
        let is_decided = is_expired || disk.get_listed_time() == Time::Late;
        if time < disk.get_listed_time() && (self.accepts_better_certificate || !is_decided) {
            (disk.certificate, disk.needs_slot_0) = (time, needs_slot_0);
        }
    }

    fn store_seal(&self, disk: &mut Disk, time: Time) {
        disk.seal = disk.seal.min(time);
        if disk.seal <= disk.certificate
            || (time != Time::Absent && !self.keeps_earlier_certificate)
        {
            (disk.certificate, disk.needs_slot_0) = (Time::Absent, false);
        }
    }

    /// Replaces the disk of `slot` with a copy of its peers'. Returns `None` if that loses a timely
    /// proof on which a seal or an open read relies, since the slot then counts as one of the `k`.
    fn refill_disk(&self, state: &mut State, slot: usize) -> Option<()> {
        let peers = [1, 2].map(|step| state.disks[(slot + step) % 3]);
        let relying_slots = state.timely_signers | state.read.map_or(0, |read| read.timely_slots);
        let is_restorable = peers
            .iter()
            .any(|peer| peer.get_listed_time() == Time::Timely);
        (relying_slots >> slot & 1 == 0 || is_restorable).then_some(())?;
        let mut disk = Disk::default();
        peers
            .iter()
            .for_each(|peer| self.store_seal(&mut disk, peer.seal));
        for peer in peers {
            if disk.seal == Time::Absent || self.copies_kept_certificate {
                self.store_certificate(&mut disk, false, peer.certificate, peer.needs_slot_0);
            }
            disk.has_expired_testimony |= peer.has_expired_testimony;
        }
        disk.is_closed = disk.has_expired_testimony;
        state.disks[slot] = disk;
        Some(())
    }

    fn decide_verdict(&self, read: Read) -> Verdict {
        if read.has_timely_seal || read.timely_slots.count_ones() >= self.listing_count.into() {
            Verdict::Verified
        } else if read.timely_slots != 0 {
            Verdict::Pending
        } else {
            Verdict::Unproven
        }
    }

    /// Returns the verdict of a reader that reaches the honest slots and writes back once.
    fn read_with_write_back(&self, state: &State) -> Verdict {
        let best = state.disks.iter().map(|disk| disk.certificate).min();
        let mut read = Read::default();
        for (slot, mut disk) in state.disks.into_iter().enumerate() {
            self.store_certificate(&mut disk, state.is_expired, best.unwrap_or_default(), false);
            read.add_summary(slot, disk);
        }
        self.decide_verdict(read)
    }

    /// Applies `action`, or returns `None` if it is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::ReceiveCertificate {
                slot,
                time,
                needs_slot_0,
            } => {
                require(self.has_certificate(state, time, needs_slot_0))?;
                self.store_certificate(
                    &mut state.disks[slot],
                    state.is_expired,
                    time,
                    needs_slot_0,
                );
            }
            Action::SignTimelySeal { slot } => {
                let latest = if self.checks_seal_time {
                    Time::Timely
                } else {
                    Time::Late
                };
                require(!state.is_expired && state.disks[slot].certificate <= latest)?;
                state.timely_signers |= 1 << slot;
            }
            Action::StoreSeal { slot, time } => {
                require(self.has_seal(state, time))?;
                self.store_seal(&mut state.disks[slot], time);
            }
            Action::Wipe { slot } => self.refill_disk(state, slot)?,
            Action::ReplaceSlot0 => {
                // A record ends an open read. The other members freeze and list what they hold.
                require(!state.is_replaced)?;
                (state.is_replaced, state.read) = (true, None);
                state.is_slot_0_void = !state.disks[1..].iter().any(|disk| {
                    disk.needs_slot_0 && (disk.seal == Time::Absent || self.lists_kept_certificate)
                });
                for disk in &mut state.disks {
                    if state.is_slot_0_void && disk.needs_slot_0 {
                        (disk.certificate, disk.needs_slot_0) = (Time::Absent, false);
                    }
                }
                self.refill_disk(state, 0)?;
            }
            Action::EndRetention => {
                // By now each honest slot has the testimony of the others.
                require(!std::mem::replace(&mut state.is_expired, true))?;
                let signer_count = state
                    .receipts
                    .iter()
                    .filter(|time| **time != Time::Absent)
                    .count();
                for (disk, receipt) in state.disks.iter_mut().zip(state.receipts) {
                    disk.is_closed = receipt != Time::Absent || signer_count > 1;
                    disk.has_expired_testimony = signer_count > 1 && self.keeps_expired_testimony;
                }
            }
            Action::VouchForFork { slot } => {
                // Forks and reads do not affect each other, so a run has only one of them.
                require(state.read.is_none() && !state.is_verified)?;
                let disk = state.disks[slot];
                require(
                    state.is_expired && !disk.is_closed && disk.get_listed_time() == Time::Absent,
                )?;
                state.fork_signers |= 1 << slot;
            }
            Action::BeginRead => {
                require(state.read.is_none() && state.fork_signers == 0)?;
                state.read = Some(Read {
                    was_verified: state.is_verified,
                    ..Read::default()
                });
            }
            Action::AnswerHonestly { slot } => {
                state.read.as_mut()?.add_summary(slot, state.disks[slot])?
            }
            Action::AnswerSelectively { certificate, seal } => {
                require(
                    certificate == Time::Absent || self.has_any_certificate(state, certificate),
                )?;
                require(self.has_seal(state, seal))?;
                let disk = Disk {
                    certificate,
                    seal,
                    ..Disk::default()
                };
                state.read.as_mut()?.add_summary(HONEST_SLOTS.len(), disk)?;
            }
            Action::FinishRead => {
                let read = state.read.take()?;
                require(read.answered_slots.count_ones() as usize >= QUORUM_SIZE)?;
                let verdict = self.decide_verdict(read);
                state.is_verified |= verdict == Verdict::Verified;
                state.has_lost_verdict |= read.was_verified && verdict == Verdict::Unproven;
                let further_count = read.answered_slots.count_ones() - QUORUM_SIZE as u32;
                state.has_raised_time |= read.was_verified
                    && verdict != Verdict::Verified
                    && read.timely_slots.count_ones() < self.earlier_listing_count + further_count;
            }
        }
        Some(())
    }
}

impl Model for VerdictModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let times = [Time::Timely, Time::Late, Time::Absent];
        let create_state = |number: usize| State {
            receipts: [number % 3, number / 3 % 3, number / 9].map(|index| times[index]),
            ..State::default()
        };
        // Slots 1 and 2 are interchangeable.
        let states = (0..27).map(create_state);
        states
            .filter(|state| state.receipts[1] <= state.receipts[2])
            .collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Time::{Absent, Late, Timely};
        actions.extend([
            Action::ReplaceSlot0,
            Action::EndRetention,
            Action::BeginRead,
            Action::FinishRead,
        ]);
        actions.extend(
            [(Absent, Absent), (Timely, Absent), (Absent, Timely)]
                .map(|(certificate, seal)| Action::AnswerSelectively { certificate, seal }),
        );
        for slot in HONEST_SLOTS {
            actions.extend([
                Action::SignTimelySeal { slot },
                Action::Wipe { slot },
                Action::VouchForFork { slot },
                Action::AnswerHonestly { slot },
            ]);
            for time in [Timely, Late] {
                actions.push(Action::StoreSeal { slot, time });
                actions.extend(
                    [false, true].map(|needs_slot_0| Action::ReceiveCertificate {
                        slot,
                        time,
                        needs_slot_0,
                    }),
                );
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        for disk in &mut next.disks {
            // Only the replacement reads this, and only a timely certificate can be missed.
            disk.needs_slot_0 &= !next.is_replaced && disk.certificate == Time::Timely;
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("verified is final", |_, state: &State| {
                !state.has_lost_verdict
            }),
            Property::always("received_at does not rise", |_, state: &State| {
                !state.has_raised_time
            }),
            Property::always(
                "verified needs an honest timely receipt",
                |_, state: &State| !state.is_verified || state.receipts.contains(&Time::Timely),
            ),
            Property::always(
                "one write-back ends pending",
                |model: &Self, state: &State| model.read_with_write_back(state) != Verdict::Pending,
            ),
            Property::always(
                "a certified index stays closed",
                |model: &Self, state: &State| {
                    (state.fork_signers.count_ones() as usize) + 1 < QUORUM_SIZE
                        || !model.has_seal(state, Time::Late)
                },
            ),
            Property::sometimes(
                "a late seal yields after the retention and a replacement",
                |_, state: &State| {
                    state.is_verified
                        && state.is_expired
                        && state.is_replaced
                        && state.disks.iter().all(|disk| disk.seal == Time::Late)
                },
            ),
        ]
    }
}
