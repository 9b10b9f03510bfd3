//! The pastnet gateway crate.
