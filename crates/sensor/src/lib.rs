//! The pastnet sensor crate.
