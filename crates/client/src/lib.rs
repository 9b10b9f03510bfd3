//! Quorum reads and registry writes that trust no single station.
//!
//! [`CellReader`], [`CellFollower`], [`RegistrySync`] and [`RegistryWriter`] are sans-IO state
//! machines, which the simulator runs directly. [`Client`] drives them over the transport, and
//! [`rows`] writes readings as CSV, JSON Lines or Parquet.

mod as_of;
mod chunk_stream;
mod client;
mod clock;
mod driver;
mod error;
mod follower;
mod index_merger;
mod kept_signatures;
mod key_period;
mod operation;
mod page;
pub mod prefetch;
mod preview;
mod quorum;
mod reader;
mod refresh;
mod registry;
mod restore;
mod segments;
mod sensor_map;
mod stream;

pub use chunk_stream::{Chunk, ChunkStream};
pub use client::Client;
pub use error::{ClientError, StationFailure};
pub use follower::{
    CellFollower, CellUpdate, FollowerDriver, FollowerOptions, FollowerStart, LogPosition, Proof,
    RangeUpdate,
};
pub use index_merger::IndexMerger;
pub use operation::{Operation, OutgoingRequest, ReaderOptions};
pub use page::{Page, PageEvidence, Query, Series, Vouch};
pub use pastnet_evidence::Reading;
pub use pastnet_rows as rows;
pub use preview::VerdictChanges;
pub use quorum::{MIN_STRAGGLER_WAIT, Sufficiency, collect_responses, create_straggler_wait};
pub use reader::CellReader;
pub use refresh::{list_defining_cells, list_sensor_cells, list_site_cells};
pub use registry::{RegistrySync, RegistryWriter, get_station_name, list_member_stations};
pub use segments::SegmentDelivery;
pub use sensor_map::SensorMap;
pub use stream::PageStream;
