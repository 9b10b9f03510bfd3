//! The pastnet exhibit crate.
