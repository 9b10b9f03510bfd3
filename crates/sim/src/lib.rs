//! The pastnet sim crate.
