//! Names the faults that a notary can infer from heartbeats, for its status and its log.

use pastnet_evidence::SlotId;
use pastnet_evidence::read::SLOW_ROUND_TRIP_MS;

use crate::clock::ClockAgreement;
use crate::context::SlotIo;

/// A link counts as saturated once every round trip exceeds its shortest by this much.
const SATURATION_DELAY_MS: u64 = 1000;

/// The faults that hold at one moment. The default is a healthy cell.
#[derive(Default)]
pub struct Diagnosis {
    /// The log message of each fault.
    faults: Vec<String>,
}

impl Diagnosis {
    /// Finds the present faults, flags them in the status, and logs those that have begun or ended.
    pub fn update(&mut self, io: &mut SlotIo<'_>, clock: &ClockAgreement) {
        let (context, status) = (io.context, &mut io.actions.status);
        let (now, membership) = (context.now, context.membership);
        let live_peers = clock.get_live_peers(now);
        let is_queueing = |slot| clock.get_queueing_ms(slot) > Some(SATURATION_DELAY_MS);
        let is_refuting = |slot: &SlotId| {
            let offset_ms = clock.get_offset_ms(*slot, now).map(i64::unsigned_abs);
            offset_ms > Some(context.parameters().clock_tolerance_ms)
        };
        status.is_link_saturated = live_peers.len() > 1 && live_peers.iter().all(is_queueing);
        status.is_clock_refuted =
            2 * live_peers.iter().filter(is_refuting).count() > live_peers.len().max(2);
        let mut faults: Vec<String> = Vec::new();
        if status.is_clock_refuted {
            faults.push("this station's clock differs from those of most members".into());
        } else if !clock.has_quorum(now) {
            faults.push("no quorum: too few members answer, so nothing is signed".into());
        }
        if status.is_link_saturated {
            faults.push("this station's link is saturated: messages to every member queue".into());
        }
        if !context.is_clock_plausible {
            let remedy = "check it, then run `pastnet confirm-time`";
            faults.push(format!(
                "the clock is far from the last signature; {remedy}"
            ));
        }
        for slot in membership.list_peer_slots() {
            let station = context.registry.get_station(membership.get_station(slot));
            let name = station.map_or("an unknown station", |station| &station.name);
            let is_slow = clock.get_round_trip_ms(slot) > Some(SLOW_ROUND_TRIP_MS);
            if !live_peers.contains(slot) {
                faults.push(format!("member {name} is silent"));
            } else if is_slow && !status.is_link_saturated {
                faults.push(format!(
                    "member {name} is slow: its round trip exceeds {SLOW_ROUND_TRIP_MS} ms"
                ));
            }
        }
        for fault in self.faults.iter().filter(|fault| !faults.contains(fault)) {
            tracing::info!(cell = membership.cell.0, "resolved: {fault}");
        }
        for fault in faults.iter().filter(|fault| !self.faults.contains(fault)) {
            tracing::warn!(cell = membership.cell.0, "{fault}");
        }
        self.faults = faults;
    }
}
