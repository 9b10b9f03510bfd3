//! Multi-buffer versions of a notary's hashing. The results equal those of the single versions.

use core::borrow::Borrow;

use crate::chain::Walk;
use crate::frame::{SHORT_FRAME_KEY, pad_short_frame};
use crate::hash::{Block, WIDE_LANE_COUNT, copy_prefix, hash_blocks, hash_blocks_with_key};
use crate::reply::build_share_block;
use crate::witness::{INLINE_PAYLOAD_BYTES, get_reachable_indices, write_tag_block};
use crate::{
    Error, Frame, FrameDigest, LinkKey, ReadingRef, Result, SensorId, Share, WitnessCursor,
};

/// Readings of one sensor whose tags [`compute_tags`] computes.
pub struct TagJob<'a> {
    /// Ends at the last reading.
    pub cursor: &'a mut WitnessCursor,
    pub sensor: SensorId,
    /// Each must be reachable from the previous one, and the first from `cursor`.
    pub readings: &'a [ReadingRef<'a>],
    /// Receives one tag per reading.
    pub tags: &'a mut [u128],
}

/// A job in progress.
#[derive(Clone, Copy, Default)]
struct Lane {
    job: usize,
    /// The number of readings that the cursor has started to seek.
    started_count: usize,
    /// The seeks of the index chain and the time chain.
    walks: [Walk; 2],
}

/// Tag messages that wait for a full vector.
struct TagQueue {
    blocks: [Block; WIDE_LANE_COUNT],
    /// The job and the reading of each block.
    destinations: [(usize, usize); WIDE_LANE_COUNT],
    length: usize,
}

impl TagQueue {
    fn flush(&mut self, jobs: &mut [TagJob<'_>]) {
        let mut outputs = [[0; 32]; WIDE_LANE_COUNT];
        hash_blocks(&self.blocks, self.length, &mut outputs);
        for (&(job, reading), output) in self.destinations[..self.length].iter().zip(&outputs) {
            jobs[job].tags[reading] = u128::from_le_bytes(copy_prefix(output));
        }
        self.length = 0;
    }

    /// Tags the reading that the cursor of `jobs[job_index]` is at.
    #[inline(always)]
    fn push(&mut self, slot: u8, jobs: &mut [TagJob<'_>], job_index: usize, reading_index: usize) {
        let job = &mut jobs[job_index];
        let reading = &job.readings[reading_index];
        if reading.payload.len() > INLINE_PAYLOAD_BYTES {
            let tag = job.cursor.compute_tag(slot, job.sensor, reading);
            job.tags[reading_index] = tag.expect("the cursor is at this reading");
            return;
        }
        let chains = [&job.cursor.index_chain[0], &job.cursor.time_chain[0]];
        write_tag_block(
            &mut self.blocks[self.length],
            chains,
            slot,
            job.sensor,
            reading,
        );
        self.destinations[self.length] = (job_index, reading_index);
        self.length += 1;
        if self.length == WIDE_LANE_COUNT {
            self.flush(jobs);
        }
    }
}

impl Lane {
    /// Tags readings until a chain needs a step. Returns `false` when the job is complete.
    #[inline(always)]
    fn run_to_next_step(
        &mut self,
        slot: u8,
        jobs: &mut [TagJob<'_>],
        queue: &mut TagQueue,
    ) -> bool {
        while self.walks[0].is_done() && self.walks[1].is_done() {
            if self.started_count > 0 {
                queue.push(slot, jobs, self.job, self.started_count - 1);
            }
            let TagJob {
                cursor, readings, ..
            } = &mut jobs[self.job];
            let Some(reading) = readings.get(self.started_count) else {
                return false;
            };
            let time_period = (reading.timestamp_ms / crate::KEY_PERIOD_MS) as u32;
            self.walks = [
                Walk::new(cursor.index, reading.index),
                Walk::new(cursor.time_period, time_period),
            ];
            (cursor.index, cursor.time_period) = (reading.index, time_period);
            self.started_count += 1;
        }
        true
    }
}

/// Does [`WitnessCursor::compute_tag`] for every reading of `jobs`. Chain steps run in parallel
/// across jobs, and tags across all readings. If a reading is unreachable it returns
/// [`Error::UnreachableReading`] and changes nothing.
///
/// # Panics
/// If a job has fewer `tags` than `readings`.
pub fn compute_tags(slot: u8, jobs: &mut [TagJob<'_>]) -> Result<()> {
    for job in jobs.iter() {
        let indices = (job.cursor.index, job.cursor.time_period);
        (job.readings.iter().try_fold(indices, get_reachable_indices))
            .ok_or(Error::UnreachableReading)?;
    }
    let mut queue = TagQueue {
        blocks: [[0; 64]; WIDE_LANE_COUNT],
        destinations: [(0, 0); WIDE_LANE_COUNT],
        length: 0,
    };
    let mut waiting_lanes = (0..jobs.len()).map(|job| Lane {
        job,
        ..Lane::default()
    });
    let mut lanes = [Lane::default(); WIDE_LANE_COUNT];
    let mut lane_count = 0;
    let mut blocks = [[0; 64]; 2 * WIDE_LANE_COUNT];
    let mut outputs = [[0; 32]; 2 * WIDE_LANE_COUNT];
    loop {
        let (mut lane_index, mut step_count) = (0, 0);
        while lane_index < WIDE_LANE_COUNT {
            if lane_index == lane_count {
                let Some(lane) = waiting_lanes.next() else {
                    break;
                };
                lanes[lane_index] = lane;
                lane_count += 1;
            }
            let lane = &mut lanes[lane_index];
            if !lane.run_to_next_step(slot, jobs, &mut queue) {
                lane_count -= 1;
                lanes[lane_index] = lanes[lane_count];
                continue;
            }
            let cursor = &jobs[lane.job].cursor;
            for (walk, [state]) in lane
                .walks
                .iter()
                .zip([&cursor.index_chain, &cursor.time_chain])
            {
                if !walk.is_done() {
                    blocks[step_count] = walk.build_step(state);
                    step_count += 1;
                }
            }
            lane_index += 1;
        }
        if step_count == 0 {
            queue.flush(jobs);
            return Ok(());
        }
        hash_blocks(&blocks, step_count, &mut outputs);
        let mut step = 0;
        for lane in &mut lanes[..lane_count] {
            let cursor = &mut *jobs[lane.job].cursor;
            for (walk, [state]) in lane
                .walks
                .iter_mut()
                .zip([&mut cursor.index_chain, &mut cursor.time_chain])
            {
                if !walk.is_done() {
                    walk.apply_step(state, &outputs[step]);
                    walk.advance();
                    step += 1;
                }
            }
        }
    }
}

/// Writes [`Frame::digest`] of each frame. Frames of up to 67 bytes are hashed in parallel.
///
/// # Panics
/// If the slices differ in length.
pub fn compute_digests<'a>(frames: &[impl Borrow<Frame<'a>>], digests: &mut [FrameDigest]) {
    assert_eq!(frames.len(), digests.len());
    let mut blocks = [[0; 64]; WIDE_LANE_COUNT];
    let mut outputs = [[0; 32]; WIDE_LANE_COUNT];
    for (frames, digests) in frames
        .chunks(WIDE_LANE_COUNT)
        .zip(digests.chunks_mut(WIDE_LANE_COUNT))
    {
        let (mut frame_indices, mut short_count) = ([0; WIDE_LANE_COUNT], 0);
        for (frame_index, frame) in frames.iter().map(Borrow::borrow).enumerate() {
            if let Some(block) = pad_short_frame(frame.authenticated_bytes()) {
                (blocks[short_count], frame_indices[short_count]) = (block, frame_index);
                short_count += 1;
            } else {
                digests[frame_index] = frame.digest();
            }
        }
        hash_blocks_with_key(SHORT_FRAME_KEY, &blocks, short_count, &mut outputs);
        for (&frame_index, output) in frame_indices[..short_count].iter().zip(&outputs) {
            digests[frame_index] = FrameDigest(copy_prefix(output));
        }
    }
}

/// Writes [`crate::compute_share`] of each input.
///
/// # Panics
/// If the slices differ in length.
pub fn compute_shares(
    inputs: &[(&LinkKey, FrameDigest)],
    stated_time_ms: u64,
    shares: &mut [Share],
) {
    assert_eq!(inputs.len(), shares.len());
    let mut blocks = [[0; 64]; WIDE_LANE_COUNT];
    let mut outputs = [[0; 32]; WIDE_LANE_COUNT];
    for (inputs, shares) in inputs
        .chunks(WIDE_LANE_COUNT)
        .zip(shares.chunks_mut(WIDE_LANE_COUNT))
    {
        for (block, (link_key, digest)) in blocks.iter_mut().zip(inputs) {
            *block = build_share_block(&link_key.0, digest, stated_time_ms);
        }
        hash_blocks(&blocks, inputs.len(), &mut outputs);
        for (share, output) in shares.iter_mut().zip(&outputs) {
            *share = copy_prefix(output);
        }
    }
}
