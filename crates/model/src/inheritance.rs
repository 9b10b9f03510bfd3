//! An abstract model of one index of one sensor while successors check witnesses with their
//! predecessors' secrets.
//!
//! Each slot has a predecessor and, once it is replaced, a successor. The adversary captures stations,
//! which includes finding a retired one's disk, and delivers any block to any slot. Slots are
//! interchangeable, so states keep them sorted.

use stateright::{Model, Property};

const PREDECESSOR: usize = 0;
const SUCCESSOR: usize = 1;

/// Who made the readings at the index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Author {
    /// The sensor, with the keys that it has for each slot.
    Sensor,
    /// The holder of captured stations' secrets.
    Forger,
    /// A thief that dates a reading before the theft. It also opens the rekey messages that the sensor missed.
    BackdatingThief,
    /// A thief that makes two readings after the theft, with the keys of every generation.
    ForkingThief,
}

/// The rules of inheritance. Each can be weakened, to show that the check then fails.
#[derive(Clone, Copy, Debug)]
pub struct InheritanceModel {
    pub f: usize,
    pub k: usize,
    pub author: Author,
    /// Whether an inherited secret counts only for the timestamps in the record's range.
    pub checks_range: bool,
    /// Whether an inherited secret that came in a rekey message needs a key proof or `k + 1` slots.
    pub requires_inherited_key_proof: bool,
    /// Whether a successor refuses to take its delayed testimony for a proof of its own keys.
    pub ignores_delayed_key_proof: bool,
    /// Whether a successor is bound by its predecessor's vouches.
    pub keeps_earlier_vouches: bool,
    /// Whether a replacement voids the testimony that the successor does not get. [`crate::HandoverModel`] has the steps.
    pub voids_hidden_testimony: bool,
    /// Whether a successor waits until the inheriting slots would complete the certificate.
    pub awaits_other_slots: bool,
    /// Whether a vouch with an inherited secret states a delayed receive time.
    pub delays_receive_time: bool,
    /// Whether a predecessor's declaration distrusts its successor's testimony.
    pub distrusts_testimony: bool,
    /// Whether it distrusts its successor's signature of a seal.
    pub distrusts_seals: bool,
    /// Whether a signature of a receive time that is not delayed stays trusted.
    pub exempts_prompt_times: bool,
    /// Whether that exemption ends once more than `k` slots could have stated a false prompt time.
    pub limits_exemption: bool,
    /// Whether the retired disks are recorded as erased. That can be false, so they can still be found.
    pub are_disks_recorded_as_erased: bool,
    /// Whether the secrets of other disks are unusable once `f` slots have such a disk.
    pub limits_unerased_disks: bool,
}

impl InheritanceModel {
    pub fn new(f: usize, k: usize, author: Author) -> Self {
        Self {
            f,
            k,
            author,
            checks_range: true,
            requires_inherited_key_proof: true,
            ignores_delayed_key_proof: true,
            keeps_earlier_vouches: true,
            voids_hidden_testimony: true,
            awaits_other_slots: true,
            delays_receive_time: true,
            distrusts_testimony: true,
            distrusts_seals: true,
            exempts_prompt_times: true,
            limits_exemption: true,
            are_disks_recorded_as_erased: true,
            limits_unerased_disks: true,
        }
    }
}

/// A stated receive time, relative to the record's delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Receipt {
    Prompt,
    Delayed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Station {
    is_captured: bool,
    is_declared: bool,
    /// By reading.
    testimony: [Option<Receipt>; 2],
    has_signed_seal: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Slot {
    stations: [Station; 2],
    /// The index in `stations` of the present holder.
    holder: usize,
    /// Whether the predecessor's tenure ended before the readings' timestamp.
    is_replaced_earlier: bool,
    has_inherited: bool,
    /// By reading, whether the successor has received its predecessor's testimony.
    has_received_testimony: [bool; 2],
    /// Whether the readings' timestamp is outside the record's range.
    is_out_of_range: bool,
    /// The number of the slot's generations, newest first, whose rekey message the sensor missed.
    missed_count: usize,
    /// Whether the successor takes an inherited vouch for the proof that its own message was opened.
    has_false_key_proof: bool,
}

impl Slot {
    fn is_inheriting(&self) -> bool {
        self.has_inherited && !self.is_out_of_range
    }

    /// Returns whether the predecessor is among the stations whose capture counts for the readings.
    fn depends_on_predecessor(&self) -> bool {
        !self.is_replaced_earlier || self.is_inheriting()
    }

    fn is_compromised(&self) -> bool {
        self.stations[SUCCESSOR].is_captured
            || self.stations[PREDECESSOR].is_captured && self.depends_on_predecessor()
    }

    /// Returns whether a station is captured that held the slot at the readings' timestamp, or later.
    fn has_captured_holder(&self) -> bool {
        let first = usize::from(self.is_replaced_earlier);
        self.stations[first..].iter().any(|it| it.is_captured)
    }

    fn has_testified(&self, reading: usize) -> bool {
        (self.stations.iter()).any(|station| station.testimony[reading].is_some())
    }

    fn has_missed_message(&self, generation: usize) -> bool {
        generation + self.missed_count >= 2
    }
}

/// One state of the cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    slots: Vec<Slot>,
    /// The time in the seal of reading 0, which replaces that reading's testimony.
    seal: Option<Receipt>,
    /// Whether reading 0 has been verified.
    was_verified: bool,
}

/// One step. Each number is a slot's index, then a generation or a reading.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Capture(usize, usize),
    Declare(usize, usize),
    /// With whether the predecessor's testimony is hidden from the successor.
    Replace(usize, bool),
    /// The holder vouches with its own secret, or signs anything if it is captured.
    Testify(usize, usize, Receipt),
    VouchWithInheritedSecret(usize, usize),
    /// The successor restarts, and derives its key proof from its testimony for another index.
    Restart(usize),
    /// The holders of the slots in a bitmap seal reading 0.
    Seal(u32),
}

fn count_slots(state: &State, predicate: impl Fn(&Slot) -> bool) -> usize {
    state.slots.iter().filter(|slot| predicate(slot)).count()
}

fn list_stations(state: &State) -> impl Iterator<Item = &Station> {
    state.slots.iter().flat_map(|slot| &slot.stations)
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl InheritanceModel {
    fn get_quorum_size(&self) -> usize {
        self.f + self.k
    }

    fn is_witness_valid(&self, slot: &Slot, generation: usize) -> bool {
        let is_leaked = (slot.stations[generation..].iter()).any(|station| station.is_captured);
        match self.author {
            Author::Sensor => {
                let has_new_keys = slot.is_replaced_earlier && slot.missed_count == 0;
                generation == usize::from(has_new_keys)
            }
            Author::Forger => is_leaked,
            Author::BackdatingThief => is_leaked || slot.has_missed_message(generation),
            Author::ForkingThief => true,
        }
    }

    /// A message that the sensor missed has no key proof that precedes the reading.
    fn allows_first_vouch(&self, state: &State, slot: &Slot, generation: usize) -> bool {
        let trusted_count = count_slots(state, |other| self.has_trusted_testimony(state, other, 0));
        self.author != Author::BackdatingThief
            || !slot.has_missed_message(generation)
            || generation == PREDECESSOR && !self.requires_inherited_key_proof
            || generation == SUCCESSOR && slot.has_false_key_proof
            || trusted_count > self.k
    }

    fn is_bound_to_other_reading(&self, slot: &Slot, reading: usize) -> bool {
        let (holder, predecessor) = (&slot.stations[slot.holder], &slot.stations[PREDECESSOR]);
        holder.testimony[1 - reading].is_some()
            || self.keeps_earlier_vouches
                && !predecessor.is_declared
                && slot.has_received_testimony[1 - reading]
    }

    /// Returns whether the predecessor's declaration distrusts the successor's signature of `receipt`.
    fn is_exposed(&self, state: &State, slot: &Slot, receipt: Receipt) -> bool {
        let declared_count = count_slots(state, |other| {
            other.stations[SUCCESSOR].is_declared
                || other.stations[PREDECESSOR].is_declared && !other.is_replaced_earlier
        });
        let is_exempt = receipt == Receipt::Prompt
            && self.exempts_prompt_times
            && (declared_count <= self.k || !self.limits_exemption);
        slot.is_inheriting() && slot.stations[PREDECESSOR].is_declared && !is_exempt
    }

    fn has_trusted_testimony(&self, state: &State, slot: &Slot, reading: usize) -> bool {
        slot.stations.iter().zip(0..).any(|(station, generation)| {
            station.testimony[reading].is_some_and(|receipt| {
                let is_exposed = generation == SUCCESSOR && self.is_exposed(state, slot, receipt);
                !(station.is_declared || is_exposed && self.distrusts_testimony)
            })
        })
    }

    fn has_proof(&self, state: &State, reading: usize) -> bool {
        reading == 0 && state.seal.is_some()
            || count_slots(state, |slot| slot.has_testified(reading)) >= self.get_quorum_size()
    }

    fn has_trusted_proof(&self, state: &State, reading: usize) -> bool {
        let is_trusted = |slot: &Slot| match state.seal.filter(|_| reading == 0) {
            None => self.has_trusted_testimony(state, slot, reading),
            Some(receipt) => slot.stations.iter().zip(0..).any(|(station, generation)| {
                let is_exposed = generation == SUCCESSOR && self.is_exposed(state, slot, receipt);
                station.has_signed_seal
                    && !(station.is_declared || is_exposed && self.distrusts_seals)
            }),
        };
        self.has_proof(state, reading) && count_slots(state, is_trusted) > self.k
    }

    fn is_verified(&self, state: &State) -> bool {
        self.has_trusted_proof(state, 0) && !self.has_trusted_proof(state, 1)
    }

    fn seal(&self, state: &mut State, signers: u32) -> Option<()> {
        require(state.seal.is_none() && self.has_trusted_proof(state, 0))?;
        // With or without inheritance, no declaration reaches a seal by the successor of a station
        // that was declared after its testimony and before its replacement.
        require(!state.slots.iter().any(|slot| {
            let has_testified = slot.stations[PREDECESSOR].testimony[0].is_some();
            slot.holder == SUCCESSOR && !slot.has_inherited && has_testified
        }))?;
        let prompt_count = count_slots(state, |slot| {
            (slot.stations.iter()).any(|station| station.testimony[0] == Some(Receipt::Prompt))
        });
        state.seal = Some(match prompt_count > self.k {
            true => Receipt::Prompt,
            false => Receipt::Delayed,
        });
        for (slot, index) in state.slots.iter_mut().zip(0..) {
            slot.stations[slot.holder].has_signed_seal = signers >> index & 1 == 1;
            (slot.stations.iter_mut()).for_each(|station| station.testimony[0] = None);
            slot.has_received_testimony[0] = false;
        }
        Some(())
    }

    /// Applies an action of the slot at `index`, or returns `None` if it is not enabled.
    fn apply_slot_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        let mut slot = state.slots[index];
        let holder = slot.holder;
        // A seal closes its index.
        let may_vouch = |reading| {
            require(state.seal.is_none() && !self.is_bound_to_other_reading(&slot, reading))
        };
        match action {
            Action::Capture(_, generation) => slot.stations[generation].is_captured = true,
            Action::Declare(_, generation) => slot.stations[generation].is_declared = true,
            Action::Replace(_, is_hidden) => {
                // Honest members hold the testimony of a verified reading.
                require(holder == PREDECESSOR && !(is_hidden && state.was_verified))?;
                let testimony = &mut slot.stations[PREDECESSOR].testimony;
                slot.has_received_testimony = testimony.map(|it| it.is_some() && !is_hidden);
                if is_hidden && self.voids_hidden_testimony {
                    *testimony = [None; 2];
                }
                slot.holder = SUCCESSOR;
                slot.has_inherited = !slot.stations[PREDECESSOR].is_declared;
            }
            Action::Testify(_, reading, receipt) => {
                require(holder == PREDECESSOR || slot.is_replaced_earlier || slot.is_inheriting())?;
                if !slot.stations[holder].is_captured {
                    may_vouch(reading)?;
                    require(self.is_witness_valid(&slot, holder))?;
                    require(self.allows_first_vouch(state, &slot, holder))?;
                }
                require(state.seal.is_none() || reading == 1)?;
                slot.stations[holder].testimony[reading].get_or_insert(receipt);
            }
            Action::VouchWithInheritedSecret(_, reading) => {
                may_vouch(reading)?;
                require(slot.has_inherited && !(slot.is_out_of_range && self.checks_range))?;
                require(
                    self.are_disks_recorded_as_erased
                        || !self.limits_unerased_disks
                        || count_slots(state, |other| other.holder == SUCCESSOR) < self.f,
                )?;
                require(self.is_witness_valid(&slot, PREDECESSOR))?;
                require(self.allows_first_vouch(state, &slot, PREDECESSOR))?;
                let possible_count = count_slots(state, |other| {
                    other.has_testified(reading)
                        || other.is_inheriting()
                        || other.has_inherited && !self.checks_range
                });
                require(possible_count >= self.get_quorum_size() || !self.awaits_other_slots)?;
                let receipt = match self.delays_receive_time {
                    true => Receipt::Delayed,
                    false => Receipt::Prompt,
                };
                slot.stations[SUCCESSOR].testimony[reading].get_or_insert(receipt);
            }
            Action::Restart(_) => {
                require(slot.is_inheriting() && !self.ignores_delayed_key_proof)?;
                slot.has_false_key_proof = true;
            }
            Action::Seal(_) => return None,
        }
        state.slots[index] = slot;
        Some(())
    }

    /// Lists the states in which a slot can be when the readings are dated.
    fn list_initial_slots(&self) -> Vec<Slot> {
        let missed_counts: &[usize] = match self.author {
            Author::Sensor => &[0, 1],
            Author::BackdatingThief => &[0, 1, 2],
            Author::Forger | Author::ForkingThief => &[0],
        };
        let mut slots = Vec::new();
        for &missed_count in missed_counts {
            let replaced = Slot {
                holder: SUCCESSOR,
                is_replaced_earlier: true,
                has_inherited: true,
                missed_count,
                ..Slot::default()
            };
            slots.push(replaced);
            slots.extend((self.author == Author::Forger).then_some(Slot {
                is_out_of_range: true,
                ..replaced
            }));
            slots.push(Slot {
                missed_count: missed_count.max(1),
                ..Slot::default()
            });
        }
        slots.sort_unstable();
        slots.dedup();
        slots
    }
}

impl Model for InheritanceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (initial_slots, mut cells) = (self.list_initial_slots(), vec![Vec::new()]);
        for _ in 0..2 * self.f + self.k - 1 {
            let extend_cell = |cell: &Vec<Slot>| {
                let slots = initial_slots.iter().filter(|it| cell.last() <= Some(it));
                Vec::from_iter(slots.map(|slot| [cell.as_slice(), &[*slot]].concat()))
            };
            cells = cells.iter().flat_map(extend_cell).collect();
        }
        let create_state = |slots| State {
            slots,
            ..State::default()
        };
        cells.into_iter().map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_thief = matches!(self.author, Author::BackdatingThief | Author::ForkingThief);
        let receipts = [Receipt::Delayed, Receipt::Prompt];
        for (index, slot) in state.slots.iter().enumerate() {
            if state.slots[..index].contains(slot) {
                continue;
            }
            actions.extend([Action::Replace(index, false), Action::Restart(index)]);
            let may_hide = self.author == Author::ForkingThief;
            actions.extend(may_hide.then_some(Action::Replace(index, true)));
            for generation in 0..=slot.holder {
                // A capture adds no proof to a genuine reading, and a false declaration only removes trust.
                let may_declare =
                    self.author == Author::Sensor || slot.stations[generation].is_captured;
                actions.extend(may_declare.then_some(Action::Declare(index, generation)));
                let may_capture = self.author != Author::Sensor;
                actions.extend(may_capture.then_some(Action::Capture(index, generation)));
            }
            for reading in 0..=usize::from(self.author == Author::ForkingThief) {
                actions.push(Action::VouchWithInheritedSecret(index, reading));
                // Within the fault budget, a receive time cannot decide whether a proof is trusted.
                let receipts = receipts.iter().take(if is_thief { 1 } else { 2 });
                actions.extend(receipts.map(|receipt| Action::Testify(index, reading, *receipt)));
            }
        }
        // Fewer signers are the worst case for a genuine reading, and more for any other.
        let signer_count = match self.author {
            Author::Sensor => self.get_quorum_size(),
            _ => state.slots.len(),
        };
        let signers = 0_u32..1 << state.slots.len();
        let signers = signers.filter(|slots| slots.count_ones() as usize == signer_count);
        actions.extend(signers.map(Action::Seal));
        // These cannot cause a first proof, which is all that the property of disks without erasure checks.
        actions.retain(|action| {
            let is_irrelevant = matches!(
                action,
                Action::Declare(..) | Action::Seal(_) | Action::Testify(_, _, Receipt::Prompt)
            );
            self.are_disks_recorded_as_erased || !is_irrelevant
        });
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Seal(signers) => self.seal(&mut next, signers)?,
            Action::Capture(index, _)
            | Action::Declare(index, _)
            | Action::Replace(index, _)
            | Action::Testify(index, ..)
            | Action::VouchWithInheritedSecret(index, _)
            | Action::Restart(index) => self.apply_slot_action(&mut next, index, action)?,
        }
        // A forger may capture every station.
        let compromised_count = count_slots(&next, Slot::is_compromised);
        require(self.author == Author::Forger || compromised_count <= self.k)?;
        next.was_verified |= self.is_verified(&next);
        next.slots.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let finality = Property::always("verified is final", |model: &Self, state: &State| {
            let declared = list_stations(state).filter(|station| station.is_declared);
            !state.was_verified || model.is_verified(state) || declared.count() > model.k
        });
        match self.author {
            Author::Sensor => vec![
                finality,
                Property::always(
                    "declaring only retired stations keeps a prompt reading",
                    |model: &Self, state: &State| {
                        let is_declared_holder = |slot: &Slot| {
                            let first = usize::from(slot.is_replaced_earlier);
                            slot.stations[first..].iter().any(|it| it.is_declared)
                        };
                        state.seal != Some(Receipt::Prompt)
                            || model.is_verified(state)
                            || state.slots.iter().any(is_declared_holder)
                    },
                ),
                Property::sometimes(
                    "a reading verifies after every member is lost",
                    |model: &Self, state: &State| {
                        let is_recovered = |slot: &Slot| {
                            let [predecessor, successor] = slot.stations.map(|it| it.testimony[0]);
                            !slot.is_replaced_earlier && predecessor < successor
                        };
                        model.is_verified(state) && state.slots.iter().all(is_recovered)
                    },
                ),
            ],
            Author::Forger if !self.are_disks_recorded_as_erased => vec![Property::always(
                "retired disks and k captured members forge nothing",
                |model: &Self, state: &State| {
                    !model.has_proof(state, 0)
                        || count_slots(state, Slot::has_captured_holder) > model.k
                },
            )],
            Author::Forger => vec![
                Property::always(
                    "a forgery needs q compromised slots",
                    |model: &Self, state: &State| {
                        !model.has_proof(state, 0)
                            || count_slots(state, Slot::is_compromised) >= model.get_quorum_size()
                    },
                ),
                Property::always(
                    "declaring every captured station voids a forgery",
                    |model: &Self, state: &State| {
                        !model.is_verified(state)
                            || list_stations(state).any(|it| it.is_captured && !it.is_declared)
                    },
                ),
                Property::always(
                    "found disks alone deceive nobody while fewer than q slots inherit",
                    |model: &Self, state: &State| {
                        state.slots.iter().all(|slot| !slot.has_testified(0))
                            || state.slots.iter().any(Slot::has_captured_holder)
                            || count_slots(state, Slot::is_inheriting) >= model.get_quorum_size()
                    },
                ),
                Property::sometimes("q found disks forge", |model: &Self, state: &State| {
                    model.is_verified(state)
                        && (state.slots.iter())
                            .all(|it| it.is_replaced_earlier && !it.stations[SUCCESSOR].is_captured)
                }),
            ],
            Author::BackdatingThief => vec![Property::always(
                "a thief certifies no earlier reading",
                |model: &Self, state: &State| !model.has_proof(state, 0),
            )],
            Author::ForkingThief => vec![
                finality,
                Property::always("one reading per index", |model: &Self, state: &State| {
                    !model.has_proof(state, 0) || !model.has_proof(state, 1)
                }),
            ],
        }
    }
}
