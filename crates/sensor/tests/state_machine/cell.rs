//! A mock cell that stores frames, checks witnesses and answers with configurable faults.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_protocol::{
    BlockDigest, BlockRef, CustodyKey, Frame, FrameMode, GapCheck, MAX_REPLY_BYTES, Payload,
    RangeDigest, ReadingRef, Run, STATED_TIME_UNIT_MS, SlotSecret, ValueKey, compute_share,
    encode_ack, encode_custody_receipt, encode_gap_report, encode_tagged_receipt,
};
use pastnet_sensor::SensorConfig;

#[derive(Clone, Debug, PartialEq)]
pub struct StoredBlock {
    pub timestamp_ms: u64,
    pub payload: Vec<u8>,
    pub witnesses: Vec<u8>,
}

impl StoredBlock {
    pub fn is_deferred(&self) -> bool {
        self.witnesses.iter().all(|byte| *byte == 0)
    }

    pub fn decode_payload(&self) -> Payload<'_> {
        Payload::decode(&self.payload).unwrap()
    }
}

pub struct MockCell {
    pub config: SensorConfig,
    pub secrets: Vec<SlotSecret>,
    pub blocks: BTreeMap<u32, StoredBlock>,
    /// The timestamp and the payload of each reading of a block or a run.
    pub readings: BTreeMap<u32, (u64, Vec<u8>)>,
    /// The Unix time at which each run was first stored.
    pub runs: BTreeMap<Vec<u8>, u64>,
    /// The Unix time at which each block was first stored.
    pub stored_at_ms: BTreeMap<u32, u64>,
    pub dead_slots: u16,
    /// The shares of these slots reach another origin last.
    pub slow_slots: u16,
    /// These slots return invalid shares.
    pub corrupt_slots: u16,
    /// Frames are spooled and answered with custody receipts.
    pub is_spooling: bool,
    /// The same for the frames whose first block is over a minute old.
    pub spools_backlog: bool,
    /// The same for the frames with one of these origins.
    pub spooling_slots: u16,
    /// The first indices of the fragmented frames that were spooled. Only a second copy gets a receipt.
    reassembled_indices: BTreeSet<u32>,
    /// No frame reaches the cell. This function, which has no key, writes its reply instead.
    pub forge_reply: Option<fn(&Frame<'_>, &mut [u8]) -> usize>,
    /// How far the time in each ack is behind.
    pub clock_lag_ms: u64,
    /// By key epoch.
    pub value_keys: Vec<ValueKey>,
}

impl MockCell {
    pub fn new(config: SensorConfig) -> Self {
        Self {
            config,
            secrets: (0..config.quorum.slot_count())
                .map(|slot| SlotSecret([slot as u8; 32]))
                .collect(),
            blocks: BTreeMap::new(),
            readings: BTreeMap::new(),
            runs: BTreeMap::new(),
            stored_at_ms: BTreeMap::new(),
            dead_slots: 0,
            slow_slots: 0,
            corrupt_slots: 0,
            is_spooling: false,
            spools_backlog: false,
            spooling_slots: 0,
            reassembled_indices: BTreeSet::new(),
            forge_reply: None,
            clock_lag_ms: 0,
            value_keys: Vec::new(),
        }
    }

    fn store_reading(&mut self, reading: ReadingRef<'_>) {
        let stored = (reading.timestamp_ms, reading.payload.to_vec());
        let index = reading.index;
        assert_eq!(
            *self.readings.entry(index).or_insert(stored.clone()),
            stored,
            "index {index} was reused"
        );
    }

    /// Panics if the sensor issues two blocks under one index.
    pub fn handle_frame(&mut self, wall_ms: u64, datagram: &[u8]) -> Option<Vec<u8>> {
        let frame = Frame::parse(datagram).unwrap();
        if let Some(forge_reply) = self.forge_reply {
            let mut reply = [0; MAX_REPLY_BYTES];
            let length = forge_reply(&frame, &mut reply);
            return Some(reply[..length].to_vec());
        }
        let (secrets, sensor) = (self.secrets.clone(), frame.sensor());
        let get_link_key = |slot: u8| secrets[usize::from(slot)].derive_link_key(sensor);
        if self.dead_slots >> frame.origin() & 1 != 0
            || !frame.verify_link_tag(&get_link_key(frame.origin()))
        {
            return None;
        }
        let (heard_frame, mut plain_bytes) = (frame, datagram.to_vec());
        if frame.is_encrypted() {
            let key = &self.value_keys[usize::from(frame.key_epoch())];
            (key.decrypt_frame(&mut plain_bytes, &self.config.layout())).unwrap();
        }
        let frame = Frame::parse(&plain_bytes).unwrap();
        let run =
            (frame.run_bytes()).map(|bytes| Run::parse(bytes, &self.config.layout()).unwrap());
        if let Some(run) = run {
            self.runs.entry(run.as_bytes().to_vec()).or_insert(wall_ms);
            run.for_each_reading(|reading| self.store_reading(reading));
        }
        let result = frame.decode_blocks(&self.config.layout(), |block| {
            self.store_reading(block.reading);
            let stored = StoredBlock {
                timestamp_ms: block.reading.timestamp_ms,
                payload: block.reading.payload.to_vec(),
                witnesses: block.witnesses.to_vec(),
            };
            let index = block.reading.index;
            assert_eq!(
                *self.blocks.entry(index).or_insert(stored.clone()),
                stored,
                "index {index} was reused"
            );
            self.stored_at_ms.entry(index).or_insert(wall_ms);
        });
        assert!(result.is_ok() || run.is_some());

        let range = frame.ack_request().range;
        let prior_count = match frame.mode() {
            FrameMode::Streamed(check) => check.block_count(),
            _ => range.map_or(0, |range| range.block_count),
        };
        let first_index = frame.first_index().unwrap_or(0);
        let prior_indices = first_index - u32::from(prior_count)..first_index;
        if let Some(index) = (prior_indices.clone()).find(|index| !self.blocks.contains_key(index))
        {
            return (!self.is_spooling).then(|| encode_gap_report(frame.sensor(), index).to_vec());
        }
        let list_digests = |split_end_index: u32| {
            self.blocks
                .range(prior_indices.clone())
                .map(move |(&index, block)| {
                    let reading = ReadingRef {
                        index,
                        timestamp_ms: block.timestamp_ms,
                        payload: &block.payload,
                    };
                    let witnesses = if index < split_end_index {
                        &[]
                    } else {
                        &block.witnesses[..]
                    };
                    BlockDigest::compute(BlockRef { reading, witnesses })
                })
        };
        if let FrameMode::Streamed(check) = frame.mode() {
            let link_key = get_link_key(frame.origin());
            let expected = match frame.is_version_3() {
                true => GapCheck::compute(&link_key, list_digests(u32::MAX))
                    .with_split(check.allows_split()),
                false => GapCheck::compute(&link_key, list_digests(0)),
            };
            assert_eq!(check, expected);
            return None;
        }
        let digest = range.map_or(frame.digest(), |range| {
            let max_end_index = prior_indices.end * u32::from(frame.is_version_3());
            let mut digests = (prior_indices.start.min(max_end_index)..=max_end_index)
                .map(|end_index| RangeDigest::from_iter(list_digests(end_index)));
            let digest = digests.find(|digest| digest.to_range() == range);
            digest.unwrap_or_default().bind_frame(&frame.digest())
        });
        let mut reply = [0; MAX_REPLY_BYTES];
        let is_backlog = !frame.is_empty() && self.readings[&first_index].0 + 60_000 < wall_ms;
        let is_origin_spooling = self.spooling_slots >> frame.origin() & 1 != 0;
        if self.is_spooling || is_origin_spooling || (self.spools_backlog && is_backlog) {
            if datagram.len() > self.config.max_frame_bytes.into()
                && !frame.is_version_3()
                && self.reassembled_indices.insert(first_index)
            {
                return None;
            }
            let key = CustodyKey::derive(frame.origin(), &get_link_key(frame.origin()));
            let length = match frame.ack_request().needs_receipt_tag {
                true => encode_tagged_receipt(&frame, &key, &mut reply),
                false => encode_custody_receipt(&heard_frame, &mut reply),
            };
            return Some(reply[..length].to_vec());
        }
        let stated_ms = wall_ms - wall_ms % STATED_TIME_UNIT_MS - self.clock_lag_ms;
        let slot_count = self.secrets.len() as u8;
        let mut shares: Vec<_> = (0..slot_count)
            .map(|step| (frame.origin() + step) % slot_count)
            .filter(|slot| (self.dead_slots | frame.excluded_slots()) >> slot & 1 == 0)
            .map(|slot| {
                let mut share = compute_share(&get_link_key(slot), &digest, stated_ms);
                share[usize::from(slot) % 8] ^= (self.corrupt_slots >> slot & 1) as u8;
                (slot, share)
            })
            .collect();
        let is_time_request = frame.is_empty() && frame.requests_individual_shares();
        if shares.len() < self.config.quorum.size() && !is_time_request {
            return None;
        }
        if !frame.requests_individual_shares() {
            shares[1..].sort_by_key(|(slot, _)| self.slow_slots >> slot & 1);
            shares.truncate(self.config.quorum.size());
        }
        let length = encode_ack(&frame, stated_ms, &shares, &mut reply);
        Some(reply[..length].to_vec())
    }

    /// For each index that `slot` can vouch for, the time at which its window or its run was complete.
    /// `first_index` is the sensor's first.
    pub fn list_vouch_times(&self, slot: u8, first_index: u32) -> BTreeMap<u32, u64> {
        let (layout, sensor) = (self.config.layout(), self.config.sensor);
        let mut cursor = self.secrets[usize::from(slot)].derive_cursor(sensor);
        let mut times = BTreeMap::new();
        for (&last, block) in &self.blocks {
            let witness = layout.get_witness(slot, last, &block.witnesses);
            let Some(witness) = witness.filter(|_| !block.is_deferred()) else {
                continue;
            };
            let mut first = layout.get_window(slot, last).unwrap().0;
            let previous = first
                .checked_sub(1)
                .and_then(|index| self.blocks.get(&index));
            if previous.is_some_and(StoredBlock::is_deferred) {
                first = layout.get_double_window(last).unwrap().0;
            }
            let window = first.max(first_index)..=last;
            let xor = self.readings.range(window.clone()).fold(
                0,
                |xor, (&index, (timestamp_ms, payload))| {
                    let reading = ReadingRef {
                        index,
                        timestamp_ms: *timestamp_ms,
                        payload,
                    };
                    xor ^ cursor
                        .compute_tag(slot, sensor, &reading)
                        .expect("timestamps do not decrease")
                },
            );
            if layout.truncate_tag(xor) == layout.read_witness(witness) {
                let complete_ms = self
                    .stored_at_ms
                    .range(window.clone())
                    .map(|(_, time)| *time)
                    .max()
                    .unwrap();
                times.extend(window.map(|index| (index, complete_ms)));
            }
        }
        for (bytes, &stored_ms) in &self.runs {
            let run = Run::parse(bytes, &layout).unwrap();
            let mut cursor = self.secrets[usize::from(slot)].derive_cursor(sensor);
            let (mut xor, mut indices) = (0, Vec::new());
            run.for_each_reading(|reading| {
                xor ^= cursor.compute_tag(slot, sensor, &reading).unwrap();
                indices.push(reading.index);
            });
            if layout.truncate_tag(xor) == run.get_witness(slot, &layout) {
                for index in indices {
                    let time_ms = times.entry(index).or_insert(stored_ms);
                    *time_ms = stored_ms.min(*time_ms);
                }
            }
        }
        times
    }
}
