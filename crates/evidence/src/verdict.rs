//! The verdict function: one reading's status from what is proven about it.

use std::fmt;

/// A verdict together with its reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verdict {
    Verified,
    /// Tainted: the timestamp is at or after the declared compromise time.
    AfterCompromise,
    /// Tainted: the notaries received the reading at or after the declared compromise time.
    ReceivedAfterCompromise,
    /// Unverifiable: the index or the order of timestamps contradicts a verified reading.
    Conflict,
    /// Unverifiable: the sensor had no bound on its clock.
    ClockUnknown,
    /// Unverifiable: at most `k` of the signatures predate their station's declared capture.
    NotariesCompromised,
    /// Unverifiable: `witness_retention` has passed without a certificate.
    Expired,
    /// Pending: fewer than `q` slots answered.
    NoQuorum,
    /// Pending: there is no certificate yet, or fewer than `q` slots list it.
    AwaitingWitnesses,
    /// Pending: `k + 1` slots report that their witness does not match.
    WitnessMismatch,
}

impl Verdict {
    /// The values of the `verdict` column.
    pub const NAMES: [&str; 4] = ["verified", "tainted", "unverifiable", "pending"];

    /// Returns the value of the `verdict` column.
    pub fn name(self) -> &'static str {
        match self {
            Self::Verified => "verified",
            Self::AfterCompromise | Self::ReceivedAfterCompromise => "tainted",
            Self::Conflict | Self::ClockUnknown | Self::NotariesCompromised | Self::Expired => {
                "unverifiable"
            }
            Self::NoQuorum | Self::AwaitingWitnesses | Self::WitnessMismatch => "pending",
        }
    }

    /// Returns the value of the `reason` column, which is empty for a verified reading.
    pub fn reason(self) -> Option<&'static str> {
        Some(match self {
            Self::Verified => return None,
            Self::AfterCompromise => "after_compromise",
            Self::ReceivedAfterCompromise => "received_after_compromise",
            Self::Conflict => "conflict",
            Self::ClockUnknown => "clock_unknown",
            Self::NotariesCompromised => "notaries_compromised",
            Self::Expired => "expired",
            Self::NoQuorum => "no_quorum",
            Self::AwaitingWitnesses => "awaiting_witnesses",
            Self::WitnessMismatch => "witness_mismatch",
        })
    }

    /// Returns whether the verdict is `tainted`.
    pub fn is_tainted(self) -> bool {
        matches!(self, Self::AfterCompromise | Self::ReceivedAfterCompromise)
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

/// What applies to all readings of one sensor in one read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Context {
    pub has_quorum: bool,
    pub compromise_time_ms: Option<u64>,
    /// `witness_retention` has passed for timestamps before this one.
    pub expiry_ms: u64,
}

/// What the evidence and the listings prove about one reading.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Facts {
    pub timestamp_ms: u64,
    pub is_clock_known: bool,
    /// The earliest receive time of a seal or certificate with `k + 1` undeclared signers, or
    /// if there is none, of any seal or certificate.
    pub received_s: Option<u32>,
    /// Whether a seal or certificate has `k + 1` undeclared signers.
    pub is_trusted: bool,
    /// A receive time that every later quorum will also see: that of a trusted seal, or of a
    /// trusted certificate that `q` slots list.
    pub stable_received_s: Option<u32>,
    pub has_witness_mismatch: bool,
    pub has_conflict: bool,
}

/// Returns the verdict. The first condition that holds decides.
#[inline]
pub(crate) fn compute_verdict(context: &Context, facts: &Facts) -> Verdict {
    let is_compromised = |time_ms| {
        context
            .compromise_time_ms
            .is_some_and(|limit| time_ms >= limit)
    };
    let is_late = |received_s: u32| is_compromised(u64::from(received_s) * 1000);
    if !context.has_quorum {
        Verdict::NoQuorum
    } else if is_compromised(facts.timestamp_ms) {
        Verdict::AfterCompromise
    } else if facts.received_s.is_some_and(is_late) {
        Verdict::ReceivedAfterCompromise
    } else if facts.has_conflict {
        Verdict::Conflict
    } else if !facts.is_clock_known {
        Verdict::ClockUnknown
    } else if facts
        .stable_received_s
        .is_some_and(|received_s| !is_late(received_s))
    {
        Verdict::Verified
    } else if facts.is_trusted {
        Verdict::AwaitingWitnesses
    } else if facts.received_s.is_some() {
        Verdict::NotariesCompromised
    } else if facts.timestamp_ms < context.expiry_ms {
        Verdict::Expired
    } else if facts.has_witness_mismatch {
        Verdict::WitnessMismatch
    } else {
        Verdict::AwaitingWitnesses
    }
}
