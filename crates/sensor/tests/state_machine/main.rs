//! Runs one sensor against a mock cell on a virtual clock, in both ack modes.
#![allow(clippy::duplicate_mod)]

mod cell;

#[path = "."]
mod ack_per_frame {
    const BLOCKS_PER_ACK: u8 = 1;
    mod clock;
    mod delivery;
    mod encryption;
    mod harness;
    mod keys;
    mod outage;
    mod power_loss;
    mod routing;
    mod tamper;
}

#[path = "."]
mod cumulative_acks {
    const BLOCKS_PER_ACK: u8 = 27;
    mod clock;
    mod delivery;
    mod encryption;
    mod harness;
    mod keys;
    mod outage;
    mod power_loss;
    mod releases;
    mod retention;
    mod routing;
    mod stored_readings;
    mod streaming;
    mod tamper;
}
