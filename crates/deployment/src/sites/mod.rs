//! Plans the changes to sites and their ratings, shifts and annotations, without IO.
//!
//! A record names its site and variable by id, and the description of a device has those ids. No
//! change therefore signs a record again.

mod amendment;
mod continuation;
mod directory;
mod links;
mod migration;
mod records;
mod signing;

pub use amendment::{SensorAmendments, SiteAmendment};
pub use directory::SiteDirectory;
pub use migration::{SiteMigrationReport, list_unmigrated_sites};
pub use records::{describe_unused_records, list_site_conflicts, require_no_conflicts};
