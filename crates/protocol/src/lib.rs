//! The pastnet protocol crate.
