//! What a relay without a slot in the cell may have compared with the cell's readings.
//!
//! Such a relay must test no guess at a value. Only the origin can authenticate a frame, so elsewhere an answer
//! depends on indices and on whole blocks. A block has witnesses, which only a listener knows. A listener could
//! still join them to guessed values, so the payload must also be in a form that it cannot make for a secret value.

use std::collections::HashSet;

use pastnet_protocol::{Frame, SensorId, StationId};

use crate::context::Context;
use crate::ledger::Ledger;

pub fn is_member(context: &Context<'_>, relay: StationId) -> bool {
    context.membership.find_slot(relay).is_some()
}

/// What a member may do with a frame that it cannot authenticate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FrameUse {
    Compare,
    /// Like `Compare`, and its link tag is valid for an earlier holder of this slot. It is stored beside a forgery.
    Prefer,
    /// It stores at most one block for an index, and compares none.
    Store,
    /// The frame is plain, and its sensor apparently encrypts.
    Refuse,
}

impl FrameUse {
    pub fn is_comparable(self) -> bool {
        matches!(self, Self::Compare | Self::Prefer)
    }
}

/// The sensors that a saved or replayed frame has shown not to encrypt. A restart can forget some.
#[derive(Default)]
pub struct PlainSensors(HashSet<SensorId>);

impl PlainSensors {
    /// Notes a saved `frame`, whose sensor is known. Only version 3 can have been encrypted, and only a
    /// request keeps its version when an origin passes it on.
    pub fn record_frame(&mut self, frame: &Frame<'_>) {
        if !frame.is_version_3() && frame.requests_ack() && !frame.is_empty() {
            self.0.insert(frame.sensor());
        }
    }

    /// Returns true if `relay` learns no secret value from a comparison of unauthenticated readings of `sensor`,
    /// which are dated up to `last_ms`, and are plain or under the value key of `key_epoch`.
    pub fn may_compare_readings(
        &self,
        context: &Context<'_>,
        (relay, sensor): (StationId, SensorId),
        (key_epoch, last_ms): (Option<u16>, u64),
    ) -> bool {
        // Each replacement ends one key epoch, whose value secret stays on the retired disk.
        let precedes_retirement = |key_epoch: u16| {
            let tenures = context.registry.list_tenures(sensor.cell()).iter();
            let retirements = tenures.filter_map(|tenure| tenure.until_ms);
            retirements.filter(|until_ms| *until_ms <= last_ms).count() <= key_epoch.into()
        };
        is_member(context, relay) || key_epoch.map_or(self.0.contains(&sensor), precedes_retirement)
    }

    /// Classifies `frame` as `relay` has sent it.
    pub fn classify_frame(
        &self,
        (context, ledger): (&Context<'_>, &Ledger),
        relay: StationId,
        frame: &Frame<'_>,
    ) -> FrameUse {
        let (sensor, mut last_ms) = (frame.sensor(), 0);
        if let Some(series) = ledger.get_series(sensor) {
            _ = frame.split_blocks(&series.layout(), |it| last_ms = it.reading.timestamp_ms);
        }
        let key_epoch = frame.is_encrypted().then(|| frame.key_epoch());
        match self.may_compare_readings(context, (relay, sensor), (key_epoch, last_ms)) {
            true if ledger.has_inherited_link_tag(frame) => FrameUse::Prefer,
            true => FrameUse::Compare,
            false if key_epoch.is_none() && ledger.may_encrypt(sensor) => FrameUse::Refuse,
            false => FrameUse::Store,
        }
    }
}
