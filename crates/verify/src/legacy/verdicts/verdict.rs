//! One reading's verdict from what is proven about it.

use pastnet_evidence::Verdict;

use super::receive_time::{Deadlines, Timeliness};

/// The format version of the exhibit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rules {
    Version1,
    Version2,
}

/// What applies to all readings of one sensor in one read.
#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub rules: Rules,
    pub has_quorum: bool,
    pub deadlines: Deadlines,
    /// `witness_retention` has passed for timestamps before this one.
    pub expiry_ms: u64,
}

impl Context {
    #[inline]
    pub fn classify(&self, timestamp_ms: u64, received_s: u32) -> Timeliness {
        match (self.rules, self.deadlines.get_compromise_time_ms()) {
            (Rules::Version2, _) => self.deadlines.classify(timestamp_ms, received_s),
            (Rules::Version1, Some(time_ms)) if u64::from(received_s) * 1000 >= time_ms => {
                Timeliness::Compromised
            }
            (Rules::Version1, _) => Timeliness::Timely,
        }
    }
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
    /// The timeliness that every later quorum will also find.
    pub timeliness: Option<Timeliness>,
    pub has_witness_mismatch: bool,
}

/// Returns the verdict. The first condition that holds decides.
#[inline]
pub(crate) fn compute_verdict(context: &Context, facts: &Facts, has_conflict: bool) -> Verdict {
    let compromise_time_ms = context.deadlines.get_compromise_time_ms();
    match facts.timeliness {
        _ if !context.has_quorum => Verdict::NoQuorum,
        _ if compromise_time_ms.is_some_and(|time_ms| facts.timestamp_ms >= time_ms) => {
            Verdict::AfterCompromise
        }
        Some(Timeliness::Compromised) => Verdict::TaintedByReceiveTime,
        _ if has_conflict => Verdict::Conflict,
        _ if !facts.is_clock_known => Verdict::ClockUnknown,
        _ if !facts.is_trusted && facts.received_s.is_some() => Verdict::NotariesCompromised,
        Some(Timeliness::Timely) => Verdict::Verified,
        Some(Timeliness::Late) => Verdict::Late,
        Some(Timeliness::Retired) => Verdict::Retired,
        None if facts.is_trusted => Verdict::AwaitingWitnesses,
        None if facts.timestamp_ms < context.expiry_ms => Verdict::Expired,
        None if facts.has_witness_mismatch => Verdict::WitnessMismatch,
        None => Verdict::AwaitingWitnesses,
    }
}
