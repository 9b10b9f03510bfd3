//! Observes frames and testimony, to tell when each reading is first heard and when it is certified.

use std::collections::{HashMap, HashSet};

use pastnet_evidence::Hash;
use pastnet_notary::message::{CellMessage, CompactTestimony, PeerMessage};
use pastnet_notary::packed::{MAX_EXPANDED_BYTES, decompress};
use pastnet_protocol::bytes::ByteReader;
use pastnet_protocol::{Fragment, Frame, SensorId, StationId};

use crate::forgery::decode_frame;
use crate::history::Event;
use crate::workload::RunContext;

#[derive(Default)]
pub struct CertificateProbe {
    /// The blocks that have reached a station, with the keys of `signers`.
    heard: HashSet<(usize, u32)>,
    /// Those of an [`Event::HeardByCustodian`].
    heard_by_custodian: HashSet<(usize, u32)>,
    /// By sensor, whether its frames need that event.
    may_lose_custody: HashMap<usize, bool>,
    /// The sensors that have sent a fragment, whose blocks this probe does not reassemble.
    fragmenting_sensors: HashSet<SensorId>,
    /// A bitmap of the slots that have testified, by index into `Topology::sensors` and reading index.
    signers: HashMap<(usize, u32), u32>,
    /// The root of each station's latest testimony, which goes to every peer.
    last_roots: HashMap<StationId, Hash>,
}

impl CertificateProbe {
    /// Records an [`Event::Heard`] for each new block of `datagram`, or [`Event::RunHeard`]. Returns `None` if it has no blocks.
    pub fn observe_frame(
        &mut self,
        context: &RunContext,
        station: StationId,
        datagram: &[u8],
        at_ms: u64,
    ) -> Option<()> {
        if let Ok(fragment) = Fragment::parse(datagram) {
            self.fragmenting_sensors.insert(fragment.sensor);
        }
        if let Ok(frame) = Frame::parse(datagram)
            && frame.run_bytes().is_some()
            && !self.fragmenting_sensors.contains(&frame.sensor())
        {
            let plan = &context.topology.sensors[context.topology.find_sensor(frame.sensor())?];
            context.recorder.record_event(Event::RunHeard {
                sensor: plan.name.clone(),
                index: frame.first_index()?,
                at_ms,
            });
        }
        let (frame, _, blocks) = decode_frame(&context.topology.registry, datagram)
            .filter(|(frame, ..)| !self.fragmenting_sensors.contains(&frame.sensor()))?;
        let sensor_index = context.topology.find_sensor(frame.sensor())?;
        let (plan, timeline) = (&context.topology.sensors[sensor_index], &context.timeline);
        let is_custodian = *(self.may_lose_custody.entry(sensor_index))
            .or_insert_with(|| timeline.may_lose_custody(plan))
            && timeline.is_custodian(station, plan, at_ms..at_ms + 1);
        for index in blocks.iter().map(|block| block.reading.index) {
            if is_custodian && self.heard_by_custodian.insert((sensor_index, index)) {
                (context.recorder).record_event(Event::HeardByCustodian {
                    sensor: plan.name.clone(),
                    index,
                    at_ms,
                });
            }
            if self.heard.insert((sensor_index, index)) {
                let sensor = plan.name.clone();
                (context.recorder).record_event(Event::Heard {
                    sensor,
                    index,
                    at_ms,
                });
            }
        }
        Some(())
    }

    /// Records an [`Event::Certified`] for each reading whose quorum `message` completes. Returns
    /// `None` if `message` is not new, well-formed testimony.
    pub fn observe_message(
        &mut self,
        context: &RunContext,
        sender: StationId,
        message: &[u8],
        now_ms: u64,
    ) -> Option<()> {
        let PeerMessage::Cell {
            cell,
            message:
                CellMessage::Testimony(CompactTestimony {
                    statement,
                    compact_leaves,
                    ..
                }),
        } = PeerMessage::decode(message)?
        else {
            return None;
        };
        if self.last_roots.insert(sender, statement.root) == Some(statement.root) {
            return None;
        }
        let registry = context.topology.get_latest_registry();
        let slot_bit = 1 << registry.get_tenure(cell, sender)?.slot.0;
        let quorum = registry.parameters().quorum;
        let sensors = context.topology.list_cell_sensors(cell);
        let compact_leaves = decompress(&compact_leaves, MAX_EXPANDED_BYTES)?;
        let mut reader = ByteReader::new(&compact_leaves);
        let mut number = 0u32;
        while !reader.is_empty() {
            number = number.checked_add(reader.read_varint().ok()?)?;
            let sensor = sensors.get(number as usize)?;
            let sensor_index = context.topology.find_sensor(sensor.id)?;
            let mut next_index = 0u32;
            while let count @ 1.. = reader.read_varint::<u16>().ok()? {
                let first_index = next_index.checked_add(reader.read_varint().ok()?)?;
                next_index = first_index.checked_add(count.into())?;
                let _receive_delay: u64 = reader.read_varint().ok()?;
                for index in first_index..next_index {
                    let signers = self.signers.entry((sensor_index, index)).or_default();
                    let is_new = *signers & slot_bit == 0;
                    *signers |= slot_bit;
                    if is_new && signers.count_ones() == u32::from(quorum.f + quorum.k) {
                        context.recorder.record_event(Event::Certified {
                            sensor: sensor.name.clone(),
                            index,
                            at_ms: now_ms,
                        });
                    }
                }
            }
        }
        Some(())
    }
}
