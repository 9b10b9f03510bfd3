//! The verdict function: one reading's status from what is proven about it.

use std::fmt;

use pastnet_protocol::{Payload, Quorum, ReadingRef, SensorId, StationId, get_clock_error_ms};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Deadlines, Exposure, Proof, Reading, ReceiveTime, Registry, SignedTime, Timeliness,
    compute_proved_error_ms,
};

/// A verdict together with its reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verdict {
    Verified,
    /// Tainted: the timestamp is at or after the declared compromise time.
    AfterCompromise,
    /// Unverifiable: nothing proves a receipt before the declared compromise time.
    ReceivedAfterCompromise,
    /// Unverifiable: the index or the order of timestamps contradicts a certified reading.
    Conflict,
    /// Unverifiable: the sensor had no bound on its clock, and the receipt gives none that is narrow enough.
    ClockUnknown,
    /// Unverifiable: the reading arrived after the maximum delivery delay.
    Late,
    /// Unverifiable: the reading is dated after its sensor's end of service.
    Retired,
    /// Unverifiable: at most `k` of the signatures predate their station's declared capture.
    NotariesCompromised,
    /// Unverifiable: `witness_retention` has passed without a certificate.
    Expired,
    /// Pending: fewer than `q` slots answered.
    NoQuorum,
    /// Pending: there is no certificate yet, or fewer than `q` slots list a timely one.
    AwaitingWitnesses,
    /// Pending: `k + 1` slots report that their witness does not match.
    WitnessMismatch,
    /// Tainted: what exhibits of formats 1 and 2 report for [`Self::ReceivedAfterCompromise`].
    TaintedByReceiveTime,
}

impl Verdict {
    /// The values of the `verdict` column.
    pub const NAMES: [&str; 4] = ["verified", "tainted", "unverifiable", "pending"];

    /// Returns the value of the `verdict` column.
    pub fn name(self) -> &'static str {
        match self {
            Self::Verified => "verified",
            Self::AfterCompromise | Self::TaintedByReceiveTime => "tainted",
            Self::ReceivedAfterCompromise
            | Self::Conflict
            | Self::ClockUnknown
            | Self::Late
            | Self::Retired
            | Self::NotariesCompromised
            | Self::Expired => "unverifiable",
            Self::NoQuorum | Self::AwaitingWitnesses | Self::WitnessMismatch => "pending",
        }
    }

    /// Returns the value of the `reason` column, which is empty for a verified reading.
    pub fn reason(self) -> Option<&'static str> {
        Some(match self {
            Self::Verified => return None,
            Self::AfterCompromise => "after_compromise",
            Self::ReceivedAfterCompromise | Self::TaintedByReceiveTime => {
                "received_after_compromise"
            }
            Self::Conflict => "conflict",
            Self::ClockUnknown => "clock_unknown",
            Self::Late => "late",
            Self::Retired => "retired",
            Self::NotariesCompromised => "notaries_compromised",
            Self::Expired => "expired",
            Self::NoQuorum => "no_quorum",
            Self::AwaitingWitnesses => "awaiting_witnesses",
            Self::WitnessMismatch => "witness_mismatch",
        })
    }

    /// Returns whether the verdict is `tainted`.
    pub fn is_tainted(self) -> bool {
        matches!(self, Self::AfterCompromise | Self::TaintedByReceiveTime)
    }

    /// Returns whether the verdict is `pending`.
    pub fn is_pending(self) -> bool {
        matches!(
            self,
            Self::NoQuorum | Self::AwaitingWitnesses | Self::WitnessMismatch
        )
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.reason() {
            Some(reason) => write!(formatter, "{} ({reason})", self.name()),
            None => formatter.write_str(self.name()),
        }
    }
}

/// Everything stored about one reading that its verdict depends on, apart from the records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadingFacts {
    pub index: u32,
    pub timestamp_ms: u64,
    pub payload: SmallVec<[u8; 16]>,
    /// The seals and the certificate that count for the reading.
    pub proofs: SmallVec<[Proof; 1]>,
    /// The least receive time of `proofs`, whoever signed them.
    pub proven_s: Option<u32>,
    /// A time at or before which `q` slots list the reading, or have signed a seal of it.
    pub listed_s: Option<u32>,
    /// Whether another reading with a trusted proof contradicts this one.
    pub is_refuted: bool,
    /// Whether `k + 1` slots list the reading with [`crate::WITNESS_MISMATCH`].
    pub has_witness_mismatch: bool,
    /// Whether `k + 1` slots list some reading of the sensor as [`crate::read::FORKED`].
    pub has_forked: bool,
    /// The stations that list the reading, ascending. Empty if it has a proof.
    pub listing_stations: SmallVec<[StationId; 8]>,
}

impl ReadingFacts {
    pub(crate) fn as_reading_ref(&self) -> ReadingRef<'_> {
        ReadingRef {
            index: self.index,
            timestamp_ms: self.timestamp_ms,
            payload: &self.payload,
        }
    }
}

/// The records that apply to all readings of one sensor.
#[derive(Clone, Debug)]
pub struct VerdictContext {
    quorum: Quorum,
    deadlines: Deadlines,
    /// `witness_retention` has passed for timestamps before this one.
    expiry_ms: u64,
    /// Each declared past or present member of the cell, with its first exposed key period.
    capture_periods: Vec<(StationId, u32)>,
    exposures: Vec<Exposure>,
}

impl VerdictContext {
    /// `as_of_ms` is a time that the clocks of `q` slots have reached.
    pub fn new(registry: &Registry, sensor: SensorId, as_of_ms: u64) -> Self {
        let stations = (registry.list_tenures(sensor.cell()).iter()).map(|tenure| tenure.station);
        Self {
            quorum: registry.parameters().quorum,
            deadlines: Deadlines::new(registry, sensor),
            expiry_ms: as_of_ms.saturating_sub(registry.parameters().witness_retention_ms),
            capture_periods: stations
                .filter_map(|station| Some((station, registry.get_capture_period(station)?)))
                .collect(),
            exposures: registry.list_exposures(sensor.cell()),
        }
    }

    /// Returns whether more than `k` stations are declared. Otherwise every proof is trusted with
    /// its signed time, and [`ReadingFacts::proofs`] is not read.
    pub fn needs_proofs(&self) -> bool {
        self.capture_periods.len() > self.quorum.k.into()
    }

    /// Returns the least receive time of the proofs with `k + 1` undeclared signers.
    #[inline]
    pub fn get_trusted_s(&self, facts: &ReadingFacts) -> Option<u32> {
        if !self.needs_proofs() {
            return facts.proven_s;
        }
        let is_declared = |signed: &SignedTime| {
            (self.capture_periods.iter())
                .any(|(station, period)| signed.station == *station && signed.period >= *period)
                || self.exposures.iter().any(|exposure| {
                    exposure.has_key(signed.station, signed.period)
                        && exposure.has_reading(facts.timestamp_ms, signed.received_s)
                })
        };
        (facts.proofs.iter())
            .filter_map(|proof| {
                ReceiveTime::from_signed_times(self.quorum, proof.0.iter().copied(), is_declared)?
                    .trusted_s
            })
            .min()
    }

    #[inline]
    pub(crate) fn classify(&self, reading: ReadingRef<'_>, received_s: u32) -> Timeliness {
        self.deadlines.classify_reading(reading, received_s)
    }

    #[inline]
    pub(crate) fn is_overdue(&self, timestamp_ms: u64, received_s: u32) -> bool {
        (self.deadlines).is_late(timestamp_ms, u64::from(received_s) * 1000)
    }

    #[inline]
    pub(crate) fn is_tainted(&self, timestamp_ms: u64) -> bool {
        (self.deadlines.get_compromise_time_ms()).is_some_and(|time_ms| timestamp_ms >= time_ms)
    }

    #[inline]
    pub(crate) fn is_expired(&self, timestamp_ms: u64) -> bool {
        timestamp_ms < self.expiry_ms
    }

    /// Returns the reading with the verdict that it has for a reader with a fresh quorum.
    #[inline]
    pub fn evaluate(&self, facts: &ReadingFacts) -> Reading {
        self.evaluate_trusted(facts, self.get_trusted_s(facts))
    }

    /// Like [`Self::evaluate`], for a caller that has kept the result of [`Self::get_trusted_s`] instead of the proofs.
    #[inline]
    pub fn evaluate_trusted(&self, facts: &ReadingFacts, trusted_s: Option<u32>) -> Reading {
        let proven_s = trusted_s.or(facts.proven_s);
        let stable_s =
            (proven_s.zip(facts.listed_s)).map(|(proven_s, listed_s)| proven_s.max(listed_s));
        let classify = |received_s| self.classify(facts.as_reading_ref(), received_s);
        let is_wide = |time_s| compute_proved_error_ms(facts.timestamp_ms, time_s).is_none();
        let lacks_time = || {
            get_clock_error_ms(&facts.payload).is_none()
                && (proven_s.is_some_and(is_wide) || Payload::decode(&facts.payload).is_err())
        };
        let verdict = match proven_s.map(classify) {
            _ if self.is_tainted(facts.timestamp_ms) => Verdict::AfterCompromise,
            Some(Timeliness::Compromised) => Verdict::ReceivedAfterCompromise,
            _ if facts.is_refuted => Verdict::Conflict,
            _ if lacks_time() => Verdict::ClockUnknown,
            Some(_) if trusted_s.is_none() => Verdict::NotariesCompromised,
            Some(Timeliness::Late) => Verdict::Late,
            Some(Timeliness::Retired) => Verdict::Retired,
            Some(_) if stable_s.map(classify) == Some(Timeliness::Timely) => Verdict::Verified,
            Some(_) => Verdict::AwaitingWitnesses,
            None if self.is_expired(facts.timestamp_ms) => Verdict::Expired,
            None if facts.has_witness_mismatch => Verdict::WitnessMismatch,
            None => Verdict::AwaitingWitnesses,
        };
        Reading {
            index: facts.index,
            timestamp_ms: facts.timestamp_ms,
            payload: facts.payload.clone(),
            verdict,
            received_at_s: stable_s.or(proven_s),
            is_omitted: proven_s.is_none() && self.may_be_invented(facts, verdict),
            is_anchored: trusted_s.is_some() && stable_s.is_some(),
            facts: None,
        }
    }

    /// Returns whether only declared stations list an uncertified reading, or a certified one
    /// refutes it. A refuted reading of a forked or declared sensor is evidence of the theft.
    fn may_be_invented(&self, facts: &ReadingFacts, verdict: Verdict) -> bool {
        let is_stolen = facts.has_forked || self.deadlines.get_compromise_time_ms().is_some();
        let is_declared = |station: &StationId| {
            self.capture_periods
                .iter()
                .any(|(other, _)| other == station)
        };
        (verdict == Verdict::Conflict && !is_stolen)
            || facts.listing_stations.iter().all(is_declared)
    }
}
