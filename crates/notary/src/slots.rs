//! Sets of the slots of one cell.

pub use pastnet_evidence::SlotSet;
