//! The pastnet client crate.
