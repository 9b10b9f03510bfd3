//! Fault testing: scenarios, adversaries, a deterministic simulator and a history checker.

pub mod checker;
pub mod expected_failures;
pub mod forgery;
pub mod history;
pub mod processes;
mod recorder;
pub mod scenario;
mod schedule;
mod settling;
pub mod simulator;
mod station;
mod timeline;
mod topology;
mod workload;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns a generator that depends only on `seed`, `purpose` and `number`.
fn create_random(seed: u64, purpose: &str, number: u64) -> ChaCha8Rng {
    let material = [seed.to_le_bytes(), number.to_le_bytes()];
    ChaCha8Rng::from_seed(blake3::derive_key(purpose, material.as_flattened()))
}

fn invert_random_bit(bytes: &mut [u8], random: &mut impl Rng) {
    if !bytes.is_empty() {
        bytes[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
    }
}
