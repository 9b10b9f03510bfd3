//! What a relay without a slot in the cell may have compared with the cell's readings.
//!
//! Such a relay must test no guess at a value. Only the origin can authenticate a frame, so elsewhere an answer
//! depends on indices and on whole blocks. A block has witnesses, which only a listener knows. A listener could
//! still join them to guessed values, so the payload must also be in a form that it cannot make for a secret value.

use pastnet_protocol::{Frame, SensorId, StationId};

use crate::context::Context;
use crate::ledger::Ledger;

pub fn is_member(context: &Context<'_>, relay: StationId) -> bool {
    context.membership.find_slot(relay).is_some()
}

/// Returns true if `relay` learns no secret value from a comparison of unauthenticated readings of `sensor`,
/// which are dated up to `last_ms`, and are plain or under the value key of `key_epoch`.
pub fn may_compare_readings(
    (context, ledger): (&Context<'_>, &Ledger),
    relay: StationId,
    sensor: SensorId,
    (key_epoch, last_ms): (Option<u16>, u64),
) -> bool {
    // Each replacement ends one key epoch, whose value secret stays on the retired disk.
    let precedes_retirement = |key_epoch: u16| {
        let tenures = context.registry.list_tenures(sensor.cell()).iter();
        let is_earlier = |until_ms: &u64| *until_ms <= last_ms;
        let retirements = tenures.filter_map(|tenure| tenure.until_ms);
        retirements.filter(is_earlier).count() <= key_epoch.into()
    };
    is_member(context, relay)
        || key_epoch.map_or_else(|| ledger.has_plain_values(sensor), precedes_retirement)
}

/// Like [`may_compare_readings`], for the blocks of `frame` as the relay has sent it.
pub fn may_compare_frame(
    (context, ledger): (&Context<'_>, &Ledger),
    relay: StationId,
    frame: &Frame<'_>,
) -> bool {
    let mut last_ms = 0;
    if let Some(series) = ledger.get_series(frame.sensor()) {
        _ = frame.split_blocks(&series.layout(), |it| last_ms = it.reading.timestamp_ms);
    }
    let key_epoch = frame.is_encrypted().then(|| frame.key_epoch());
    may_compare_readings(
        (context, ledger),
        relay,
        frame.sensor(),
        (key_epoch, last_ms),
    )
}
