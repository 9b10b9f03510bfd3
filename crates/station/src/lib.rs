//! The pastnet station crate.
