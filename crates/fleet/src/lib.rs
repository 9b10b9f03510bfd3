//! The pastnet fleet crate.
