//! Selections of verdicts by name.

use std::str::FromStr;

use pastnet_evidence::Verdict;

/// A subset of [`Verdict::NAMES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerdictSet([bool; 4]);

impl VerdictSet {
    pub const ALL: Self = Self([true; 4]);
    pub const VERIFIED: Self = Self([true, false, false, false]);

    pub fn contains(self, verdict: Verdict) -> bool {
        self.0[get_verdict_index(verdict)]
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] || other.0[index]))
    }
}

impl FromStr for VerdictSet {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.split(',').try_fold(Self([false; 4]), |mut set, name| {
            let index = Verdict::NAMES.iter().position(|known| *known == name);
            set.0[index.ok_or_else(|| format!("expected {}", Verdict::NAMES.join(", ")))?] = true;
            Ok(set)
        })
    }
}

/// Returns the index of `verdict` in [`Verdict::NAMES`].
pub fn get_verdict_index(verdict: Verdict) -> usize {
    match verdict {
        Verdict::Verified => 0,
        _ => Verdict::NAMES
            .iter()
            .position(|name| *name == verdict.name())
            .expect("NAMES lists every verdict"),
    }
}
