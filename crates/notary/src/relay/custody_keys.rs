//! The keys with which a relay authenticates its custody receipts. A member of a sensor's cell derives
//! them. Any other relay fetches and stores them while it has a backhaul, because it needs them without one.
//! It cannot check them, so it fetches them from `k + 1` members and uses the one that the sensor accepts.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::hash_leaf;
use pastnet_protocol::{CellId, CustodyKey, Frame, Key, SensorId, SlotSecret, StationId};
use pastnet_storage::FileSystem;
use serde::{Deserialize, Serialize};

use super::RelayIo;
use crate::message::PeerMessage;

/// A version byte, the map of each sensor's [`FetchedKey`]s in postcard encoding, and the hash of both.
const FILE_NAME: &str = "custody-keys";
const FILE_VERSION: u8 = 1;
/// The interval between two requests for one cell.
const FETCH_INTERVAL_MS: u64 = 10_000;
/// The least time between two writes of the file.
const STORE_INTERVAL_MS: u64 = 1000;
/// Less than a sensor's timeout in an outage.
const MIN_TIMEOUT_MS: u64 = 3000;
/// About the least size of a block in a frame, with its witnesses.
const MIN_BLOCK_BYTES: usize = 16;
/// The most sensors in one request. The others are requested after their next frames.
const MAX_REQUEST_SENSORS: usize = 1024;
/// A relay lacks the records of other cells' sensors, so a captured member can answer for any number.
const MAX_FETCHED_SENSORS: usize = 1 << 18;

#[derive(Serialize, Deserialize)]
struct FetchedKey {
    /// The member that derived `key`, which is obsolete once that member is replaced.
    member: StationId,
    slot: u8,
    key: Key,
}

/// What a sensor's frames tell about the receipts for them.
#[derive(Default)]
struct Selection {
    refusal_count: usize,
    last_frame_ms: u64,
    /// The first indices with which a frame can continue after the newest blocks so far.
    next_indices: Range<u64>,
}

impl Selection {
    /// After a valid receipt a sensor sends further blocks at once, or its next sample. After an invalid
    /// one it waits for a timeout, and then repeats blocks or skips to its latest ones.
    fn record_frame(&mut self, frame: &Frame<'_>, now_ms: u64) {
        let first_index = u64::from(frame.first_index().unwrap_or(0));
        let has_waited =
            now_ms >= std::mem::replace(&mut self.last_frame_ms, now_ms) + MIN_TIMEOUT_MS;
        self.refusal_count += usize::from(has_waited && !self.next_indices.contains(&first_index));
        if has_waited || first_index >= self.next_indices.start {
            let max_block_count = (frame.block_bytes().len() / MIN_BLOCK_BYTES).max(1);
            self.next_indices = first_index + 1..first_index + 1 + max_block_count as u64;
        }
    }
}

/// The sensors of one cell whose keys are needed.
#[derive(Default)]
struct NextRequest {
    /// The slot of the first member to ask in the first request for the cell.
    origin: u8,
    sensors: BTreeSet<SensorId>,
}

struct SentRequest {
    /// The next request starts at this slot, so that repeated requests reach every member.
    next_slot: usize,
    sensors: BTreeSet<SensorId>,
}

pub struct CustodyKeys {
    data: Arc<dyn FileSystem>,
    slot_secrets: BTreeMap<CellId, SlotSecret>,
    /// At most one key per sensor and member.
    fetched_keys: BTreeMap<SensorId, Vec<FetchedKey>>,
    selections: BTreeMap<SensorId, Selection>,
    is_dirty: bool,
    /// The earliest time of the next write of the file.
    store_ms: u64,
    next_requests: BTreeMap<CellId, NextRequest>,
    sent_requests: BTreeMap<CellId, SentRequest>,
    fetch_ms: u64,
}

impl CustodyKeys {
    /// The keys of an unreadable or corrupt file are fetched again.
    pub fn open(data: Arc<dyn FileSystem>) -> Self {
        let bytes = data.read_file(FILE_NAME).ok().flatten().unwrap_or_default();
        let fetched_keys = (bytes.split_last_chunk())
            .filter(|(encoded, checksum)| hash_leaf(encoded) == **checksum)
            .and_then(|(encoded, _)| decode_versioned(FILE_VERSION, encoded));
        Self {
            data,
            slot_secrets: BTreeMap::new(),
            fetched_keys: fetched_keys.unwrap_or_default(),
            selections: BTreeMap::new(),
            is_dirty: false,
            store_ms: 0,
            next_requests: BTreeMap::new(),
            sent_requests: BTreeMap::new(),
            fetch_ms: 0,
        }
    }

    /// Returns the key for the receipt of `frame`. The relay keeps to one fetched key until the sensor
    /// seems to have refused a receipt, and then tries the next.
    pub fn select_key(&mut self, io: &RelayIo<'_>, frame: &Frame<'_>) -> Option<CustodyKey> {
        self.derive_key(io, frame.sensor()).or_else(|| {
            let keys = self.fetched_keys.get(&frame.sensor())?;
            let selection = self.selections.entry(frame.sensor()).or_default();
            selection.record_frame(frame, io.now.monotonic_ms);
            let FetchedKey { slot, key, .. } =
                keys[selection.refusal_count.checked_rem(keys.len())?];
            Some(CustodyKey { slot, key })
        })
    }

    /// Returns `None` unless this station holds a slot of the cell of `sensor`, and its secret.
    fn derive_key(&mut self, io: &RelayIo<'_>, sensor: SensorId) -> Option<CustodyKey> {
        let cell = sensor.cell();
        let tenure =
            (io.registry.get_tenure(cell, io.station)).filter(|it| it.until_ms.is_none())?;
        let secret = match self.slot_secrets.entry(cell) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(io.keys.read_slot_secret(cell, tenure).ok()??),
        };
        let link_key = secret.derive_link_key(sensor);
        Some(CustodyKey::derive(tenure.slot.0, &link_key))
    }

    /// Adds the sensor of `frame` to the next request unless its keys satisfy [`is_complete`].
    pub fn record_frame(&mut self, io: &RelayIo<'_>, frame: &Frame<'_>) {
        let (sensor, cell) = (frame.sensor(), frame.sensor().cell());
        if io.registry.get_slot(cell, io.station).is_some()
            || (self.fetched_keys.get(&sensor)).is_some_and(|keys| is_complete(io, cell, keys))
        {
            return;
        }
        let request = self.next_requests.entry(cell).or_default();
        // The latest origin is the likeliest to be live.
        request.origin = frame.origin();
        if request.sensors.len() < MAX_REQUEST_SENSORS {
            request.sensors.insert(sensor);
        }
    }

    /// Answers `relay` with the keys of those `sensors` that are registered in a cell of this station.
    pub fn handle_request(&mut self, io: &mut RelayIo<'_>, relay: StationId, sensors: &[SensorId]) {
        if !io.registry.is_station_in_service(relay) {
            return;
        }
        let keys: Vec<_> = (sensors.iter().take(MAX_REQUEST_SENSORS))
            .filter(|sensor| io.registry.get_sensor(**sensor).is_some())
            .filter_map(|&sensor| Some((sensor, self.derive_key(io, sensor)?.key)))
            .collect();
        if !keys.is_empty() {
            io.outbox.send(relay, &PeerMessage::CustodyKeys(keys));
        }
    }

    /// Takes those of `keys` whose sensors the last request for their cell named. Any `member` of that
    /// cell may send them, because its answer to an earlier request can arrive after the next one.
    pub fn handle_keys(&mut self, io: &RelayIo<'_>, member: StationId, keys: &[(SensorId, Key)]) {
        let Some(cell) = keys.first().map(|(sensor, _)| sensor.cell()) else {
            return;
        };
        let request = self.sent_requests.get(&cell);
        let (Some(request), Some(slot)) = (request, io.registry.get_slot(cell, member)) else {
            return;
        };
        for &(sensor, key) in keys {
            let has_space = self.fetched_keys.len() < MAX_FETCHED_SENSORS
                || self.fetched_keys.contains_key(&sensor);
            if !(has_space && request.sensors.contains(&sensor)) {
                continue;
            }
            let fetched = self.fetched_keys.entry(sensor).or_default();
            let previous_count = fetched.len();
            fetched.retain(|it| io.registry.get_slot(cell, it.member).is_some());
            self.is_dirty |= fetched.len() < previous_count;
            if fetched.iter().all(|it| it.member != member) {
                let slot = slot.0;
                fetched.push(FetchedKey { member, slot, key });
                self.is_dirty = true;
            }
            if is_complete(io, cell, fetched)
                && let Some(next) = self.next_requests.get_mut(&cell)
            {
                next.sensors.remove(&sensor);
            }
        }
    }

    /// Stores the new keys, and sends the next requests if [`FETCH_INTERVAL_MS`] have passed.
    pub fn run_maintenance(&mut self, io: &mut RelayIo<'_>) {
        if self.is_dirty && io.now.monotonic_ms >= self.store_ms {
            self.store_ms = io.now.monotonic_ms + STORE_INTERVAL_MS;
            let mut bytes = encode_versioned(FILE_VERSION, &self.fetched_keys);
            bytes.extend(hash_leaf(&bytes));
            let result = (self.data.replace_secret_file(FILE_NAME, &bytes))
                .inspect_err(|error| tracing::warn!(%error, "cannot store the custody keys"));
            self.is_dirty = result.is_err();
        }
        if io.now.monotonic_ms < self.fetch_ms {
            return;
        }
        self.fetch_ms = io.now.monotonic_ms + FETCH_INTERVAL_MS;
        for (cell, NextRequest { origin, sensors }) in std::mem::take(&mut self.next_requests) {
            if sensors.is_empty() {
                continue;
            }
            let all_members = io.registry.get_members(cell).unwrap_or_default();
            let member_count = usize::from(io.registry.parameters().quorum.k) + 1;
            let first_slot =
                (self.sent_requests.get(&cell)).map_or(origin.into(), |it| it.next_slot);
            let members = (all_members.iter().cycle().skip(first_slot)).take(member_count);
            let members = Vec::from_iter(members.map(|member| member.station));
            let message = PeerMessage::CustodyKeyRequest(Vec::from_iter(sensors.iter().copied()));
            members
                .iter()
                .for_each(|member| io.outbox.send(*member, &message));
            let next_slot = (first_slot + member_count) % all_members.len().max(1);
            (self.sent_requests).insert(cell, SentRequest { next_slot, sensors });
        }
    }
}

/// Whether `keys` are from over `k` stations that are all still members of `cell`, so that one is genuine.
fn is_complete(io: &RelayIo<'_>, cell: CellId, keys: &[FetchedKey]) -> bool {
    keys.len() > usize::from(io.registry.parameters().quorum.k)
        && (keys.iter()).all(|key| io.registry.get_slot(cell, key.member).is_some())
}
