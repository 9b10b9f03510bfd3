//! One of a site's two totals: with annotations, or without.

use std::collections::BTreeMap;
use std::ops::Range;

use pastnet_rows::{Outcome, RatingSide};

use super::TotalsRequest;
use super::counter_track::CounterTrack;
use super::device::{Device, Limits};
use super::ledger::LedgerBuilder;
use super::ranges::append_range;
use super::sums::FlowSums;
use super::volume::Flow;

/// A rate that holds in `range_ms`, unless the device's next reading comes first.
struct HeldRate {
    range_ms: Range<u64>,
    /// `Err` if the stage is outside the rating.
    flow: Result<Flow, Option<RatingSide>>,
}

/// The device whose readings are being added.
#[derive(Clone, Copy)]
pub(super) struct CurrentDevice<'a> {
    pub device: &'a Device,
    /// The end of the last period, or the earlier time from which its pages are not complete.
    pub complete_until_ms: u64,
}

pub(super) struct Track {
    is_annotated: bool,
    held: Option<HeldRate>,
    /// When the last reading would hold without exclusions, if the device has any.
    unexcluded_hold_ms: Option<Range<u64>>,
    pub counter: CounterTrack,
    pub sums: FlowSums,
    /// When a reading would hold if its stage were inside the rating.
    pub outside_rating_ms: BTreeMap<Option<RatingSide>, Vec<Range<u64>>>,
    /// The rest of each hold that an exclusion cuts.
    pub excluded_ms: Vec<Range<u64>>,
}

impl Track {
    pub fn new(
        is_annotated: bool,
        (request, boundaries_ms): (&TotalsRequest, Vec<u64>),
        devices: &[Device],
        ledger: LedgerBuilder,
    ) -> Self {
        Self {
            is_annotated,
            held: None,
            unexcluded_hold_ms: None,
            counter: CounterTrack::new(is_annotated, &request.boundaries_ms, devices, ledger),
            sums: FlowSums::new(boundaries_ms, devices.len()),
            outside_rating_ms: BTreeMap::new(),
            excluded_ms: Vec::new(),
        }
    }

    /// Counts the held rate until `next_ms`. Returns the milliseconds that count.
    #[inline]
    pub fn end_hold(&mut self, current: CurrentDevice<'_>, next_ms: u64) -> u64 {
        if let Some(hold_ms) = self.unexcluded_hold_ms.take()
            && let end_ms = hold_ms.end.min(next_ms).min(current.complete_until_ms)
            && hold_ms.start < end_ms
            && let exclusions_ms = &current.device.get_limits(self.is_annotated).excluded_ms
            && let Some(exclusion_ms) = exclusions_ms.overlapping(hold_ms.start..end_ms).next()
        {
            let from_ms = hold_ms.start.max(exclusion_ms.start);
            append_range(&mut self.excluded_ms, from_ms..end_ms);
        }
        let Some(HeldRate { mut range_ms, flow }) = self.held.take() else {
            return 0;
        };
        range_ms.end = range_ms.end.min(next_ms).min(current.complete_until_ms);
        match flow {
            Ok(flow) => self.sums.add_flow(range_ms, &flow, None),
            Err(side) => {
                if !range_ms.is_empty() {
                    append_range(self.outside_rating_ms.entry(side).or_default(), range_ms);
                }
                0
            }
        }
    }

    /// `side` is that of a `value` outside the rating, if it is known.
    #[inline]
    pub fn start_hold(
        &mut self,
        device: &Device,
        span_index: usize,
        from_ms: u64,
        value: Outcome,
        side: Option<RatingSide>,
    ) {
        let find_hold_ms = |limits: &Limits| {
            let limits_ms = &limits.hold_limits_ms;
            let limit_ms =
                limits_ms.get(limits_ms.partition_point(|limit_ms| *limit_ms <= from_ms));
            let end_ms = from_ms.saturating_add(device.max_hold_ms);
            from_ms..limit_ms.map_or(end_ms, |limit_ms| end_ms.min(*limit_ms))
        };
        let limits = device.get_limits(self.is_annotated);
        self.unexcluded_hold_ms =
            (!limits.excluded_ms.is_empty()).then(|| find_hold_ms(&device.limits));
        let flow = match value {
            Outcome::Number(value) => Ok(Flow::Rate {
                value,
                nanolitres_per_day: device.spans[span_index].unit_size,
            }),
            Outcome::OutsideRating => Err(side),
            _ => return,
        };
        let range_ms = find_hold_ms(limits);
        self.held = Some(HeldRate { range_ms, flow });
    }
}
