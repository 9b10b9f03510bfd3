//! Attacks with the state of a stolen sensor.

use std::sync::Arc;

use pastnet_evidence::{RecordBody, Registry, Scope};
use pastnet_protocol::{
    FrameMode, LinkKey, SlotKeys, StationId, WindowLayout, WitnessCursor, get_time_period,
};
use pastnet_sensor::Sensor;
use rand::Rng;

use super::device::{Device, Environment};
use super::queries::format_values;
use crate::forgery::{
    OwnedBlock, OwnedReading, create_request_header, encode_frames, encode_run_frame,
};
use crate::history::{Event, Reading};
use crate::scenario::Attack;

const ATTACK_INTERVAL_MS: u64 = 3_000;
const FLOOD_INTERVAL_MS: u64 = 250;
const FLOOD_BLOCK_COUNT: u32 = 25;

/// A stolen sensor, and the keys that it and its unopened rekey messages yield.
struct StolenState {
    sensor: Sensor,
    slot_keys: Vec<SlotKeys>,
    key_epoch: u16,
}

impl StolenState {
    /// Opens the messages in `registry`, which any origin gives out. Unlike the sensor, the thief
    /// keeps their keys of past indices and key periods.
    fn new(sensor: Sensor, registry: &Registry) -> Self {
        let (id, slot_count) = (sensor.config().sensor, sensor.config().layout().slot_count);
        let mut slot_keys = Vec::from_iter((0..slot_count).map(|slot| sensor.get_slot_keys(slot)));
        let mut messages = Vec::new();
        for record in registry.list_scope_records(Scope::Cell(id.cell())) {
            if let RecordBody::Rekeys(rekeys) = record.get_body() {
                let entries = rekeys.messages.iter().filter(|entry| entry.sensor == id);
                messages.extend(entries.filter_map(|entry| entry.message.first_chunk()));
            }
        }
        let mut chain = sensor.get_rekey_chain();
        while let Some((slot, keys)) = messages.iter().find_map(|bytes| chain.open(bytes).ok()) {
            slot_keys[usize::from(slot)] = keys;
        }
        Self {
            sensor,
            slot_keys,
            key_epoch: chain.key_epoch,
        }
    }
}

/// One continuation of a stolen sensor's series.
#[derive(Clone)]
struct Branch {
    stolen: Arc<StolenState>,
    cursors: Vec<Option<WitnessCursor>>,
    accumulators: Vec<u128>,
    next_index: u32,
    variant: u16,
}

impl Branch {
    fn new(stolen: Arc<StolenState>, next_index: u32, variant: u16) -> Self {
        let slots = 0..stolen.sensor.config().layout().slot_count;
        let accumulators = slots
            .clone()
            .map(|slot| stolen.sensor.get_accumulator(slot))
            .collect();
        Self {
            cursors: slots.map(|_| None).collect(),
            accumulators,
            stolen,
            next_index,
            variant,
        }
    }

    /// Appends `count` blocks. Where the stolen keys are past a reading's index, it uses them as if
    /// they were not, which succeeds exactly if the sensor failed to erase a key.
    fn forge_next_blocks(&mut self, count: u32, timestamp_ms: u64) -> Vec<OwnedBlock> {
        let layout = self.stolen.sensor.config().layout();
        let indices = self.next_index..self.next_index.saturating_add(count);
        self.next_index = indices.end;
        indices
            .map(|index| {
                self.create_block(
                    &layout,
                    OwnedReading::forge(index, timestamp_ms, self.variant),
                )
            })
            .collect()
    }

    fn compute_tag(&mut self, slot: u8, reading: &OwnedReading) -> u128 {
        let cursor = &mut self.cursors[usize::from(slot)];
        cursor.take_if(|cursor| !cursor.can_reach(&reading.as_reading()));
        let cursor = cursor.get_or_insert_with(|| {
            let mut keys = self.stolen.slot_keys[usize::from(slot)].clone();
            keys.index = keys.index.min(reading.index);
            keys.time_period = keys
                .time_period
                .min(get_time_period(reading.timestamp_ms).unwrap_or(u32::MAX));
            WitnessCursor::new(keys)
        });
        let sensor = self.stolen.sensor.config().sensor;
        (cursor.compute_tag(slot, sensor, &reading.as_reading())).unwrap_or(0)
    }

    fn create_block(&mut self, layout: &WindowLayout, reading: OwnedReading) -> OwnedBlock {
        let mut witnesses = Vec::new();
        for slot in 0..layout.slot_count {
            let tag = self.compute_tag(slot, &reading);
            let accumulator = &mut self.accumulators[usize::from(slot)];
            *accumulator ^= tag;
            if layout.get_due_slots(reading.index).contains(&slot) {
                witnesses.extend(
                    &std::mem::take(accumulator).to_le_bytes()[..layout.witness_length.into()],
                );
            }
        }
        OwnedBlock { reading, witnesses }
    }
}

/// What a thief does.
pub enum Strategy {
    Attack {
        attack: Attack,
        sends_runs: bool,
    },
    /// Sends one reading for each sample period from `start_ms` on.
    Clone {
        start_ms: u64,
    },
    /// Sends readings without their witnesses through `origin`, and the witnesses at the end.
    Plant {
        origin: u8,
    },
}

/// A thief with a transmitter of its own, which reaches every member of the sensor's cell.
pub struct Thief {
    name: String,
    stolen: Arc<StolenState>,
    members: Vec<StationId>,
    strategy: Strategy,
    last_genuine_ms: u64,
    branches: Vec<Branch>,
    planted: Vec<OwnedBlock>,
    round: u16,
    end_ms: u64,
}

impl Thief {
    pub fn new(
        device: &Device,
        registry: &Registry,
        members: Vec<StationId>,
        strategy: Strategy,
        end_ms: u64,
    ) -> anyhow::Result<Self> {
        let stolen = Arc::new(StolenState::new(device.read_flash()?, registry));
        Ok(Self {
            name: device.plan.name.clone(),
            branches: (0..2)
                .map(|variant| Branch::new(stolen.clone(), stolen.sensor.next_index(), variant))
                .collect(),
            stolen,
            members,
            strategy,
            last_genuine_ms: device.last_timestamp_ms,
            planted: Vec::new(),
            round: 1,
            end_ms,
        })
    }

    /// Performs one round of the attack, and returns the time of the next round, if there is one.
    pub fn run_attack(&mut self, now_ms: u64, environment: &mut Environment<'_>) -> Option<u64> {
        self.round = self.round.wrapping_add(1);
        let interval_ms = match self.strategy {
            Strategy::Attack { attack, sends_runs } => {
                for blocks in self.forge_series(attack, now_ms, environment) {
                    self.record_forgeries(now_ms, &blocks, environment);
                    match sends_runs && environment.random.random() {
                        true => self.transmit_run(&blocks, environment),
                        false => self.transmit_blocks(None, &blocks, environment),
                    }
                }
                if attack == Attack::Flood {
                    FLOOD_INTERVAL_MS
                } else {
                    ATTACK_INTERVAL_MS
                }
            }
            Strategy::Clone { start_ms } if now_ms < start_ms => start_ms - now_ms,
            Strategy::Clone { start_ms } => {
                let period_ms = self.stolen.sensor.config().sample_period_ms;
                let sent_count = self.branches[0].next_index - self.stolen.sensor.next_index();
                let due_count = ((now_ms - start_ms) / period_ms + 1) as u32;
                let blocks = self.branches[0].forge_next_blocks(due_count - sent_count, now_ms);
                self.record_forgeries(now_ms, &blocks, environment);
                // The thief reads no acks. Two origins may be captured, and one hold the other block.
                let slot_count = self.members.len() as u8;
                let first_origin = environment.random.random_range(0..slot_count);
                for origin in first_origin..first_origin + 4 {
                    self.transmit_blocks(Some(origin % slot_count), &blocks, environment);
                }
                period_ms
            }
            Strategy::Plant { origin } if now_ms < self.end_ms => {
                let mut blocks = self.branches[0].forge_next_blocks(1, now_ms);
                self.planted.extend(blocks.clone());
                blocks
                    .iter_mut()
                    .for_each(|block| environment.random.fill(&mut block.witnesses[..]));
                self.record_forgeries(now_ms, &blocks, environment);
                self.transmit_blocks(Some(origin), &blocks, environment);
                self.stolen.sensor.config().sample_period_ms
            }
            Strategy::Plant { origin } => {
                self.transmit_blocks(Some(origin), &self.planted, environment);
                self.transmit_blocks(None, &self.planted, environment);
                0
            }
        };
        (now_ms < self.end_ms).then(|| (now_ms + interval_ms).min(self.end_ms))
    }

    /// Returns series of blocks, each long enough to hold whole windows of every slot.
    fn forge_series(
        &mut self,
        attack: Attack,
        now_ms: u64,
        environment: &mut Environment<'_>,
    ) -> Vec<Vec<OwnedBlock>> {
        let random = &mut *environment.random;
        let run_length = 2 * u32::from(self.stolen.sensor.config().window_length);
        let next_index = self.stolen.sensor.next_index();
        let start_branch = |index| Branch::new(self.stolen.clone(), index, self.round);
        match attack {
            Attack::Backdate => {
                let timestamp_ms = match self.round % 4 {
                    0 => self
                        .last_genuine_ms
                        .saturating_sub(random.random_range(0..3_600_000)),
                    _ => self.last_genuine_ms + 1,
                };
                vec![self.branches[0].forge_next_blocks(run_length, timestamp_ms)]
            }
            Attack::Rewrite => {
                let used_count = random
                    .random_range(1..=self.stolen.sensor.buffered_block_count().max(run_length));
                vec![
                    start_branch(next_index.saturating_sub(used_count))
                        .forge_next_blocks(used_count + run_length, self.last_genuine_ms),
                ]
            }
            Attack::Fork => {
                let count = random.random_range(1..=run_length);
                self.branches
                    .iter_mut()
                    .map(|branch| branch.forge_next_blocks(count, now_ms))
                    .collect()
            }
            Attack::Jump => {
                let far_index = next_index.saturating_add(1 << random.random_range(4..32));
                let near_index = random
                    .random_range(next_index..=far_index.min(next_index.saturating_add(1000)));
                let later_ms = now_ms + [0, 1, 1_500, 3_600_000][random.random_range(0..4)];
                vec![
                    start_branch(far_index).forge_next_blocks(run_length, now_ms - 1),
                    start_branch(near_index).forge_next_blocks(run_length, later_ms),
                ]
            }
            Attack::Flood => vec![self.branches[0].forge_next_blocks(FLOOD_BLOCK_COUNT, now_ms)],
        }
    }

    fn record_forgeries(&self, now_ms: u64, blocks: &[OwnedBlock], environment: &Environment<'_>) {
        for OwnedBlock { reading, .. } in blocks {
            environment.recorder.record_event(Event::Forged(Reading {
                sensor: self.name.clone(),
                index: reading.index,
                timestamp_ms: reading.timestamp_ms,
                values: format_values(&reading.payload).unwrap_or_default(),
                at_ms: now_ms,
            }));
        }
    }

    /// Sends most readings of `blocks` as one run, straight to a random slot.
    fn transmit_run(&self, blocks: &[OwnedBlock], environment: &mut Environment<'_>) {
        let (config, random) = (self.stolen.sensor.config(), &mut *environment.random);
        let origin = random.random_range(0..self.members.len());
        let header = create_request_header(config.sensor, self.stolen.key_epoch, origin as u8);
        let link_key = LinkKey(self.stolen.slot_keys[origin].link_key);
        let readings =
            (blocks.iter().map(|block| &block.reading)).filter(|_| random.random_ratio(3, 4));
        let mut branch = Branch::new(self.stolen.clone(), 0, 0);
        let get_tag = |slot, reading: &OwnedReading| branch.compute_tag(slot, reading);
        let frame = encode_run_frame(header, &link_key, &config.layout(), readings, get_tag);
        (environment.frames).extend(frame.map(|frame| (Some(self.members[origin]), frame)));
    }

    /// Sends `blocks` straight to the slot `origin`, or to a random one.
    fn transmit_blocks(
        &self,
        origin: Option<u8>,
        blocks: &[OwnedBlock],
        environment: &mut Environment<'_>,
    ) {
        let origin =
            origin.unwrap_or_else(|| environment.random.random_range(0..self.members.len() as u8));
        let link_key = LinkKey(self.stolen.slot_keys[usize::from(origin)].link_key);
        let frames = encode_frames(
            self.stolen.sensor.config().sensor,
            self.stolen.key_epoch,
            origin,
            &link_key,
            FrameMode::Unicast,
            blocks,
        );
        environment.frames.extend(
            frames
                .into_iter()
                .map(|frame| (Some(self.members[usize::from(origin)]), frame)),
        );
    }
}
