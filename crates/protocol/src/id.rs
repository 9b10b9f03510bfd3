//! Numeric identifiers of cells, stations and sensors.

use core::fmt;

/// A cell: the fixed set of notary slots that serves a group of sensors.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct CellId(pub u16);

/// A base station.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct StationId(pub u16);

/// A sensor: its cell in the top 12 bits and its number in that cell in the low 20 bits, so a
/// relay routes a frame without a table of sensors.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct SensorId(pub u32);

const NUMBER_BITS: u32 = 20;

impl CellId {
    /// The number of cells that a [`SensorId`] can address.
    pub const MAX_COUNT: usize = 1 << (u32::BITS - NUMBER_BITS);
}

impl SensorId {
    /// The number of sensors that one cell can hold.
    pub const MAX_PER_CELL: u32 = 1 << NUMBER_BITS;

    /// # Panics
    /// If `cell` is not below [`CellId::MAX_COUNT`] or `number` not below [`Self::MAX_PER_CELL`].
    pub const fn new(cell: CellId, number: u32) -> Self {
        match Self::try_new(cell, number) {
            Some(sensor) => sensor,
            None => panic!("cell or sensor number is out of range"),
        }
    }

    /// Like [`Self::new`] for untrusted input: returns `None` instead of panicking.
    pub const fn try_new(cell: CellId, number: u32) -> Option<Self> {
        if (cell.0 as usize) < CellId::MAX_COUNT && number < Self::MAX_PER_CELL {
            Some(Self((cell.0 as u32) << NUMBER_BITS | number))
        } else {
            None
        }
    }

    /// The cell that notarizes this sensor.
    pub const fn cell(self) -> CellId {
        CellId((self.0 >> NUMBER_BITS) as u16)
    }

    /// The sensor's number in its cell, dense from 0.
    pub const fn number(self) -> u32 {
        self.0 & (Self::MAX_PER_CELL - 1)
    }

    /// The offset of this sensor's sampling grid: its scheduled timestamps are congruent to this
    /// value modulo the sample period. Fibonacci hashing spreads a cell's load over the period.
    pub const fn get_phase_ms(self) -> u64 {
        (self.0 as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for StationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for SensorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.cell(), self.number())
    }
}
