//! Ratings, shifts and annotations through new devices, amendments, concurrent changes and revocations.

mod fixture;
mod migration;
mod model;
mod planning;
