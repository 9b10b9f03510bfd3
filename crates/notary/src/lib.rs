//! The pastnet notary crate.
