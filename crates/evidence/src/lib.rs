//! The pastnet evidence crate.
