//! The pastnet storage crate.
