//! The priorities of the traffic on a station's uplink.

/// Messages of one class and connection keep their order. `Save` and `Testimony` are sent at once.
/// The other classes yield to them, and share the rest of the uplink by their weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Fresh frames, their saves, shares and heartbeats.
    Save,
    Testimony,
    /// Registry records, and short responses to followers.
    Records,
    /// Longer responses to followers.
    Follow,
    /// Backlogs on their way to an origin, and the requests and short answers of repair, catch-up
    /// and sealing.
    Repair,
    /// Saves of a backlog, catch-up copies and segments.
    Bulk,
    /// Short responses to one-off reads.
    ShortRead,
    LongRead,
}

impl TrafficClass {
    /// All classes, by descending priority. The index of a class is `class as usize`.
    pub const ALL: [Self; 8] = [
        Self::Save,
        Self::Testimony,
        Self::Records,
        Self::Follow,
        Self::Repair,
        Self::Bulk,
        Self::ShortRead,
        Self::LongRead,
    ];

    /// Returns the relative share of a class that yields, or `None` if it never does.
    pub fn get_weight(self) -> Option<u32> {
        match self {
            Self::Save | Self::Testimony => None,
            Self::Records => Some(256),
            Self::Follow => Some(128),
            Self::Repair | Self::Bulk => Some(64),
            Self::ShortRead | Self::LongRead => Some(16),
        }
    }
}
