//! An abstract model of the tags that a sensor gives to one reading while its clock may be false.
//!
//! The attacker has the link keys of the captured members, and of the retired ones whose rekey messages the
//! sensor has not applied. A certificate needs valid tags for `f` honest members. Slots of one kind are
//! interchangeable, so states count them.

use stateright::{Model, Property};

/// The sensor's rules, and two rejected variants in which it stores the omitted tags in a provisional run
/// until an ack confirms its clock. See `journal/provisional-runs.md`.
#[derive(Clone, Copy, Debug)]
pub struct ClockModel {
    pub f: u8,
    /// Whether a reading before the first ack gets a provisional run.
    pub stores_tags_before_first_ack: bool,
    /// Whether a reading between `f` rekey messages and the next ack gets one.
    pub stores_tags_after_rekey: bool,
    /// Whether a thief sends all tags that it finds in the sensor.
    pub has_thief: bool,
}

impl ClockModel {
    pub fn new(f: u8) -> Self {
        Self {
            f,
            stores_tags_before_first_ack: false,
            stores_tags_after_rekey: false,
            has_thief: true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reading {
    is_time_false: bool,
    /// The numbers of honest members with a tag that the sensor has sent, and with one in a provisional run.
    sent_count: u8,
    provisional_count: u8,
}

/// One state of the sensor.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The numbers of slots for which the sensor has an honest member's keys, and a retired one's.
    honest_count: u8,
    retired_count: u8,
    /// The number of rekey messages since the last ack, each for an honest successor.
    unproven_count: u8,
    is_clock_known: bool,
    /// Whether an ack has shown that the stored time has come.
    is_time_proved: bool,
    /// For an unknown clock, whether it is ahead.
    is_clock_false: bool,
    reading: Option<Reading>,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Rekey,
    GenuineAck,
    /// The ack confirms the sensor's clock, or else sets a false one.
    ForgedAck,
    /// The downtime ends any lead of the issuer's clock if this is true.
    Restart(bool),
    Sample,
    Theft,
}

impl ClockModel {
    fn apply_ack(&self, state: &mut State, is_forged: bool) {
        let is_confirmed = is_forged || !state.is_clock_false;
        if let Some(reading) = &mut state.reading {
            let count = std::mem::take(&mut reading.provisional_count);
            reading.sent_count = reading.sent_count.max(count * u8::from(is_confirmed));
        }
        (state.is_clock_known, state.is_time_proved) = (true, true);
        (state.is_clock_false, state.unproven_count) = (is_forged, 0);
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Rekey => {
                state.retired_count = state.retired_count.checked_sub(1)?;
                state.honest_count += 1;
                state.unproven_count += u8::from(state.is_clock_known);
            }
            Action::GenuineAck => {
                (state.honest_count >= self.f).then(|| self.apply_ack(state, false))?
            }
            Action::ForgedAck => {
                (state.retired_count >= self.f).then(|| self.apply_ack(state, true))?
            }
            Action::Restart(is_long) => {
                // The model omits a forged time that is ahead, which outlasts a restart.
                state.is_clock_false &= !state.is_time_proved && !is_long;
                (state.is_clock_known, state.unproven_count) = (false, 0);
                if let Some(reading) = &mut state.reading {
                    reading.provisional_count = 0;
                }
            }
            Action::Sample => {
                let is_provisional = (self.stores_tags_before_first_ack && !state.is_time_proved)
                    || (self.stores_tags_after_rekey && state.unproven_count >= self.f);
                let tagged_count = state.honest_count - state.unproven_count;
                state.reading.get_or_insert(Reading {
                    is_time_false: state.is_clock_false,
                    sent_count: tagged_count * u8::from(state.is_time_proved),
                    provisional_count: state.honest_count * u8::from(is_provisional),
                });
            }
            Action::Theft => {
                let reading = state.reading.as_mut().filter(|_| self.has_thief)?;
                reading.sent_count = reading.sent_count.max(reading.provisional_count);
            }
        }
        Some(())
    }

    fn get_certified_reading(&self, state: &State) -> Option<Reading> {
        state.reading.filter(|it| it.sent_count >= self.f)
    }
}

impl Model for ClockModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // The `k` captured members hold the other slots.
        let slot_count = 2 * self.f - 1;
        let create_states = |retired_count| {
            [false, true].map(|is_clock_false| State {
                honest_count: slot_count - retired_count,
                retired_count,
                unproven_count: 0,
                is_clock_known: false,
                is_time_proved: false,
                is_clock_false,
                reading: None,
            })
        };
        (0..=slot_count).flat_map(create_states).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Rekey, Action::GenuineAck, Action::ForgedAck]);
        actions.extend([false, true].map(Action::Restart));
        actions.extend([Action::Sample, Action::Theft]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no false time is certified", |model: &Self, state| {
                (model.get_certified_reading(state)).is_none_or(|it| !it.is_time_false)
            }),
            Property::sometimes("a true time is certified", |model: &Self, state| {
                (model.get_certified_reading(state)).is_some_and(|it| !it.is_time_false)
            }),
        ]
    }
}
