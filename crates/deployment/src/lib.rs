//! The pastnet deployment crate.
