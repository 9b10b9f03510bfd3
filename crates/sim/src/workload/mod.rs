//! The clients of a scenario as sans-IO state machines, which the simulator and the runner of real
//! processes drive alike. All `now_ms` arguments are the true Unix time.

mod declarations;
mod device;
mod field;
mod firmware;
mod lora;
mod queries;
mod radio;
mod readers;
mod replica;
mod sweeps;
mod thief;

use std::sync::Arc;

pub use field::{Field, issue_sensors};
pub use readers::CellReaders;

use crate::recorder::Recorder;
use crate::scenario::Scenario;
use crate::timeline::Timeline;
use crate::topology::Topology;

/// What all parts of one run share.
#[derive(Clone)]
pub struct RunContext {
    pub scenario: Arc<Scenario>,
    pub topology: Arc<Topology>,
    pub timeline: Arc<Timeline>,
    pub recorder: Recorder,
}
