//! The pastnet transport crate.
