//! The keys with which a relay authenticates its custody receipts. A member of a sensor's cell derives
//! them. Any other relay fetches and stores them while it has a backhaul, because it needs them without one.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_evidence::hash_leaf;
use pastnet_protocol::{CellId, CustodyKey, Key, SensorId, SlotSecret, StationId};
use pastnet_storage::FileSystem;
use serde::{Deserialize, Serialize};

use super::RelayIo;
use crate::message::PeerMessage;

/// A version byte, the map of [`FetchedKey`]s in postcard encoding, and the hash of both.
const FILE_NAME: &str = "custody-keys";
const FILE_VERSION: u8 = 1;
/// The interval between two requests for one cell, and between two writes of the file.
const FETCH_INTERVAL_MS: u64 = 10_000;
/// The most sensors in one request. The others are requested after their next frames.
const MAX_REQUEST_SENSORS: usize = 1024;
/// A relay lacks the records of other cells' sensors, so a captured member can answer for any number.
const MAX_FETCHED_KEYS: usize = 1 << 18;

#[derive(Serialize, Deserialize)]
struct FetchedKey {
    /// The member that derived `key`, which is obsolete once that member is replaced.
    member: StationId,
    slot: u8,
    key: Key,
}

/// The sensors of one cell whose keys are requested from `member`.
struct KeyRequest {
    member: StationId,
    sensors: BTreeSet<SensorId>,
}

pub struct CustodyKeys {
    data: Arc<dyn FileSystem>,
    slot_secrets: BTreeMap<CellId, SlotSecret>,
    fetched_keys: BTreeMap<SensorId, FetchedKey>,
    is_dirty: bool,
    next_requests: BTreeMap<CellId, KeyRequest>,
    sent_requests: BTreeMap<CellId, KeyRequest>,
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
            is_dirty: false,
            next_requests: BTreeMap::new(),
            sent_requests: BTreeMap::new(),
            fetch_ms: 0,
        }
    }

    pub fn find_key(&mut self, io: &RelayIo<'_>, sensor: SensorId) -> Option<CustodyKey> {
        self.derive_key(io, sensor).or_else(|| {
            let &FetchedKey { slot, key, .. } = self.fetched_keys.get(&sensor)?;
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

    /// Adds `sensor`, whose frame addresses `origin`, to the next request if its key is missing or obsolete.
    pub fn record_frame(&mut self, io: &RelayIo<'_>, sensor: SensorId, origin: StationId) {
        let cell = sensor.cell();
        let is_member = |station| io.registry.get_slot(cell, station).is_some();
        if is_member(io.station)
            || (self.fetched_keys.get(&sensor)).is_some_and(|key| is_member(key.member))
        {
            return;
        }
        let request = self.next_requests.entry(cell).or_insert(KeyRequest {
            member: origin,
            sensors: BTreeSet::new(),
        });
        // The latest origin is the likeliest to be live.
        request.member = origin;
        if request.sensors.len() < MAX_REQUEST_SENSORS {
            request.sensors.insert(sensor);
        }
    }

    /// Answers `relay` with the keys of those `sensors` that are registered in a cell of this station.
    pub fn handle_request(&mut self, io: &mut RelayIo<'_>, relay: StationId, sensors: &[SensorId]) {
        let keys: Vec<_> = (sensors.iter().take(MAX_REQUEST_SENSORS))
            .filter(|sensor| io.registry.get_sensor(**sensor).is_some())
            .filter_map(|&sensor| Some((sensor, self.derive_key(io, sensor)?.key)))
            .collect();
        if !keys.is_empty() {
            io.outbox.send(relay, &PeerMessage::CustodyKeys(keys));
        }
    }

    /// Takes those of `keys` that the last request for their cell asked `member` for.
    pub fn handle_keys(&mut self, io: &RelayIo<'_>, member: StationId, keys: &[(SensorId, Key)]) {
        for &(sensor, key) in keys {
            let cell = sensor.cell();
            if let Some(request) = self.sent_requests.get_mut(&cell)
                && request.member == member
                && self.fetched_keys.len() < MAX_FETCHED_KEYS
                && request.sensors.remove(&sensor)
                && let Some(slot) = io.registry.get_slot(cell, member)
            {
                let slot = slot.0;
                (self.fetched_keys).insert(sensor, FetchedKey { member, slot, key });
                (self.next_requests.entry(cell)).and_modify(|next| {
                    next.sensors.remove(&sensor);
                });
                self.is_dirty = true;
            }
        }
    }

    /// Stores the new keys and sends the next requests, if [`FETCH_INTERVAL_MS`] have passed.
    pub fn run_maintenance(&mut self, io: &mut RelayIo<'_>) {
        if io.now.monotonic_ms < self.fetch_ms {
            return;
        }
        self.fetch_ms = io.now.monotonic_ms + FETCH_INTERVAL_MS;
        if self.is_dirty {
            let mut bytes = encode_versioned(FILE_VERSION, &self.fetched_keys);
            bytes.extend(hash_leaf(&bytes));
            let result = (self.data.replace_secret_file(FILE_NAME, &bytes))
                .inspect_err(|error| tracing::warn!(%error, "cannot store the custody keys"));
            self.is_dirty = result.is_err();
        }
        for (cell, request) in std::mem::take(&mut self.next_requests) {
            if !request.sensors.is_empty() {
                let sensors = Vec::from_iter(request.sensors.iter().copied());
                (io.outbox).send(request.member, &PeerMessage::CustodyKeyRequest(sensors));
                self.sent_requests.insert(cell, request);
            }
        }
    }
}
