//! Plans, provisions and changes a deployment, and reads its directory.
//!
//! [`provision`] and the functions that return a [`Change`] do no IO and take their randomness and
//! time as arguments. [`Deployment`] stores their results. `docs/spec/administration.md` has the layout.

mod addresses;
mod change;
mod closed_indices;
mod confirmation;
mod coverage;
mod deployment;
mod editor;
mod geography;
pub mod import;
mod issuer;
mod labels;
mod location;
mod migration;
mod outbox;
mod planner;
mod provision;
mod queued_rows;
mod registry_file;
mod rekeys;
mod revocation;
mod safety;
mod signed_additions;
mod sites;
mod spec;
mod station_keys;
mod succession;
pub mod time;
mod transaction;
mod upgrade;

pub use addresses::allocate_gateway_address;
pub use change::{Change, ChangeBuilder};
pub use confirmation::is_topology_record;
pub use coverage::Coverage;
pub use deployment::Deployment;
pub use editor::DeploymentEditor;
pub use geography::{MAX_RADIO_RANGE_KM, list_distant_sensors};
pub use issuer::{SensorIssuer, create_sensor_config};
pub use location::{Location, PortAllocator, compute_distance_km, is_same_mast};
pub use outbox::{UnpublishedChange, list_new_cells};
pub use pastnet_evidence::{SigningHistory, get_exposure_limit, list_station_cells};
pub use pastnet_storage::config_files::{Seed, generate_seed, read_key_file, write_key_file};
pub use pastnet_storage::{ListenAddresses, LoraSettings, StationDirectory};
pub use planner::{
    CaptureRisk, FireReport, Layout, MAX_CELLS_PER_RELAY, MIN_NOTARY_RELIABILITY, PlanReport,
    RadioPlan, RadioSettings, SMALL_FIRE_KM, Swap, estimate_daily_disk_bytes,
};
pub use provision::{Provisioned, create_placement_rng, provision};
pub use queued_rows::{QUEUED_ROWS_FILE, QueuedRow};
pub use rekeys::list_sensors_without_rekeys;
pub use signed_additions::{SignedSensors, list_defined_sensors};
pub use sites::{
    SensorAmendments, SiteAmendment, SiteDirectory, SiteMigrationReport, describe_unused_records,
    list_site_conflicts, list_unmigrated_sites, require_no_conflicts,
};
pub use spec::{
    DeploymentSpec, Inventory, SensorClass, SensorSpec, StationAddresses, StationSpec, check_name,
    find_next_sensor_number, find_next_station_number, generate_sensors, generate_stations,
};
pub use station_keys::{StationKeys, derive_public_key};
pub use succession::{Succession, find_revocation, find_successor, get_settled_time_ms};
pub use upgrade::{is_upgrade_unfinished, list_cells_needing_upgrade};
