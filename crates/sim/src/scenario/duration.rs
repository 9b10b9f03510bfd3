//! Durations in scenario files, such as `"100ms"`, `"10s"` and `"-3h"`.

use jiff::SignedDuration;
use pastnet_deployment::time::parse_duration;
use serde::{Deserialize, Serialize};

/// A signed duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Offset {
    pub ms: i64,
}

/// A non-negative duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Offset", into = "Offset")]
pub struct Interval {
    pub ms: u64,
}

impl Interval {
    pub const fn from_seconds(seconds: u64) -> Self {
        Self { ms: seconds * 1000 }
    }
}

impl TryFrom<String> for Offset {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (sign, magnitude) = text
            .strip_prefix('-')
            .map_or((1, &text[..]), |magnitude| (-1, magnitude));
        let duration =
            parse_duration(magnitude).map_err(|error| format!("duration is {text:?}: {error}"))?;
        Ok(Self {
            ms: sign * duration.as_millis() as i64,
        })
    }
}

impl From<Offset> for String {
    fn from(offset: Offset) -> Self {
        let text = format!("{:#}", SignedDuration::from_millis(offset.ms.abs()));
        if offset.ms < 0 {
            format!("-{text}")
        } else {
            text
        }
    }
}

impl TryFrom<Offset> for Interval {
    type Error = String;

    fn try_from(offset: Offset) -> Result<Self, String> {
        let ms = u64::try_from(offset.ms)
            .map_err(|_| format!("duration is {} ms, expected at least 0", offset.ms))?;
        Ok(Self { ms })
    }
}

impl From<Interval> for Offset {
    fn from(interval: Interval) -> Self {
        Self {
            ms: interval.ms as i64,
        }
    }
}
