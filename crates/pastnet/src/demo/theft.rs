//! A thief who has read a sensor's whole memory and forges blocks with the protocol's own code.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pastnet_fleet::{Sensor, SensorConfig};
use pastnet_protocol::chain::{ChainState, advance_chains};
use pastnet_protocol::{
    BlockRef, ClockError, Decimal, FrameHeader, FrameWriter, Key, LinkKey, MAX_FRAME_BYTES,
    Payload, ReadingRef, Reply, ReplyBody, compute_slot_tags, get_time_period,
};

const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const ACK_TIMEOUT: Duration = Duration::from_secs(60);

struct Block {
    index: u32,
    timestamp_ms: u64,
    payload: Vec<u8>,
    witnesses: Vec<u8>,
}

impl Block {
    fn as_reading_ref(&self) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index,
            timestamp_ms: self.timestamp_ms,
            payload: &self.payload,
        }
    }
}

/// Every key, accumulator and buffered block of a sensor at the moment of the theft.
pub struct StolenSensor {
    config: SensorConfig,
    key_epoch: u16,
    link_keys: Vec<Key>,
    index_chains: Vec<ChainState>,
    time_chains: Vec<ChainState>,
    accumulators: Vec<u128>,
    next_index: u32,
    time_period: u32,
    blocks: Vec<Block>,
}

impl StolenSensor {
    /// Copies the state of `sensor`.
    pub fn new(sensor: &Sensor) -> Self {
        let slots = 0..sensor.config().layout().slot_count;
        let keys: Vec<_> = slots
            .clone()
            .map(|slot| sensor.get_slot_keys(slot))
            .collect();
        let mut blocks = Vec::new();
        sensor.for_each_buffered_block(|BlockRef { reading, witnesses }| {
            let (payload, witnesses) = (reading.payload.to_vec(), witnesses.to_vec());
            blocks.push(Block {
                index: reading.index,
                timestamp_ms: reading.timestamp_ms,
                payload,
                witnesses,
            });
        });
        Self {
            config: *sensor.config(),
            key_epoch: sensor.key_epoch(),
            link_keys: keys.iter().map(|keys| keys.link_key).collect(),
            index_chains: keys.iter().map(|keys| keys.index_chain).collect(),
            time_chains: keys.iter().map(|keys| keys.time_chain).collect(),
            accumulators: slots.map(|slot| sensor.get_accumulator(slot)).collect(),
            next_index: sensor.next_index(),
            time_period: keys[0].time_period,
            blocks,
        }
    }

    /// Changes the value of the buffered reading with `index`. Its witnesses stay as they are,
    /// because the index key that would correct them has been erased.
    pub fn rewrite_reading(&mut self, index: u32, value: Decimal) -> Result<()> {
        let block = self.blocks.iter_mut().find(|block| block.index == index);
        let block = block.with_context(|| format!("index {index} is not buffered"))?;
        let clock_error = Payload::decode(&block.payload)?.clock_error();
        block.payload = Payload::encode(clock_error, 0, &[Some(value)])?.to_vec();
        Ok(())
    }

    /// Adds a reading with the next index, and returns that index. For a timestamp in an earlier
    /// key period, the stolen time key has to stand in for the erased one.
    pub fn append_reading(&mut self, timestamp_ms: u64, values: &[Option<Decimal>]) -> Result<u32> {
        let clock_error = ClockError::from_ms(2 * u64::from(self.config.clock_tolerance_ms));
        let payload = Payload::encode(clock_error, 0, values)?.to_vec();
        let mut block = Block {
            index: self.next_index,
            timestamp_ms,
            payload,
            witnesses: Vec::new(),
        };
        let time_period = get_time_period(timestamp_ms)
            .context("the timestamp has no key period")?
            .max(self.time_period);
        advance_chains(&mut self.time_chains, self.time_period, time_period);
        compute_slot_tags(
            &self.index_chains,
            &self.time_chains,
            self.config.sensor,
            &block.as_reading_ref(),
            |slot, tag| self.accumulators[slot] ^= tag,
        );
        advance_chains(&mut self.index_chains, block.index, block.index + 1);
        for slot in self.config.layout().get_due_slots(block.index) {
            let witness = std::mem::take(&mut self.accumulators[usize::from(slot)]).to_le_bytes();
            block
                .witnesses
                .extend(&witness[..self.config.witness_length.into()]);
        }
        self.blocks.push(block);
        (self.next_index, self.time_period) = (self.next_index + 1, time_period);
        Ok(self.next_index - 1)
    }

    /// Adds the blocks without values that carry the outstanding witnesses.
    pub fn close_windows(&mut self, timestamp_ms: u64) -> Result<()> {
        (1..self.config.window_length)
            .try_for_each(|_| self.append_reading(timestamp_ms, &[]).map(drop))
    }

    /// Sends the blocks to the radio port `relay` in one frame, until a quorum has acked it.
    pub fn transmit_blocks(&mut self, relay: SocketAddr) -> Result<()> {
        let socket = UdpSocket::bind((relay.ip(), 0))?;
        socket.set_read_timeout(Some(RETRANSMISSION_TIMEOUT))?;
        let deadline = Instant::now() + ACK_TIMEOUT;
        let mut attempt = 0;
        while !self.exchange_frame(&socket, relay, attempt)? {
            if Instant::now() > deadline {
                bail!("the stations did not ack the forged frame within {ACK_TIMEOUT:?}");
            }
            attempt += 1;
        }
        self.blocks.clear();
        Ok(())
    }

    /// Sends one frame, and returns whether a valid ack followed.
    fn exchange_frame(&self, socket: &UdpSocket, relay: SocketAddr, attempt: u64) -> Result<bool> {
        let origin = attempt as usize % self.link_keys.len();
        let header = FrameHeader {
            sensor: self.config.sensor,
            origin: origin as u8,
            attempt,
            key_epoch: self.key_epoch,
            ..FrameHeader::default()
        };
        let mut datagram = [0; MAX_FRAME_BYTES];
        let mut writer = FrameWriter::new(&mut datagram, header);
        for block in &self.blocks {
            let is_added = writer.push(BlockRef {
                reading: block.as_reading_ref(),
                witnesses: &block.witnesses,
            });
            ensure!(is_added, "block {} does not fit the frame", block.index);
        }
        let frame = writer.finish(&LinkKey(self.link_keys[origin]));
        socket.send_to(&datagram[..frame.length], relay)?;
        while let Ok(length) = socket.recv(&mut datagram) {
            if let Ok(Reply {
                body: ReplyBody::Ack(ack),
                ..
            }) = Reply::parse(&datagram[..length])
                && ack
                    .get_valid_slots(&self.link_keys, &frame.digest)
                    .count_ones() as usize
                    >= self.config.quorum.size()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
