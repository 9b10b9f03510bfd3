//! Builds the checkpoint that a gateway would have taken after each seal.

use anyhow::Result;
use pastnet_archive::{Checkpoint, CheckpointId, CheckpointPage};
use pastnet_evidence::read::{
    Listing, MAX_SELECTION_SENSORS, Selection, SensorRange, Summary, SummaryBody,
};
use pastnet_evidence::{Hash, Registry, RootFingerprint, Signature};
use pastnet_protocol::{CellId, SensorId};

use crate::plan::Plan;

/// Some sensors of a cell, and the ids of the records that a summary of them names.
struct Page {
    sensors: Vec<SensorId>,
    record_ids: Vec<Hash>,
}

/// The pages of a read of all sensors of one cell, from each change of its registry on.
#[derive(Default)]
pub struct RelevantRecords(Vec<(u64, Vec<Page>)>);

impl RelevantRecords {
    /// Records that `registry` is the state of `cell` from `time_ms` on, which ascends from call to call.
    pub fn add_state(&mut self, plan: &Plan, registry: &Registry, cell: CellId, time_ms: u64) {
        if time_ms <= plan.from_ms {
            self.0.clear();
        }
        let sensors = Vec::from_iter(registry.list_cell_sensors(cell).map(|(id, _)| id));
        let pages = sensors.chunks(MAX_SELECTION_SENSORS).map(|sensors| Page {
            sensors: sensors.to_vec(),
            record_ids: registry.list_relevant_record_ids(cell, sensors),
        });
        self.0.push((time_ms, pages.collect()));
    }

    /// Returns the checkpoint `id`, whose range has only the sealed leaves with `leaf_hashes`, which ascend
    /// by sensor. `sign_digest` returns the signatures of a quorum.
    pub fn build_checkpoint(
        &self,
        (root, cell): (&RootFingerprint, CellId),
        id: &CheckpointId,
        leaf_hashes: &[(SensorId, Hash)],
        mut sign_digest: impl FnMut(&Hash) -> Result<Vec<Signature>>,
    ) -> Result<Checkpoint> {
        let state_index = self.0.partition_point(|it| it.0 <= id.as_of_ms) - 1;
        let create_listing = |sensor: &SensorId| {
            let index = leaf_hashes.binary_search_by_key(sensor, |(sensor, _)| *sensor);
            Listing {
                sealed: Vec::from_iter(index.map(|index| leaf_hashes[index].1)),
                ..Listing::new_empty(*sensor)
            }
        };
        let build_page = |page: &Page| {
            let create_range = |it: &SensorId| SensorRange::new(*it, id.first_ms, id.last_ms + 1);
            let ranges = Vec::from_iter(page.sensors.iter().map(create_range));
            let selection = Selection {
                cell,
                sensors: ranges.clone(),
            };
            let body = SummaryBody {
                nonce: rand::random(),
                complete: selection.get_end_cursor(),
                selection,
                as_of_ms: id.as_of_ms,
                record_ids: page.record_ids.clone(),
                listings: page.sensors.iter().map(create_listing).collect(),
            };
            let signatures = sign_digest(&body.digest(root))?.into_iter();
            let summaries = signatures.map(|signature| Summary {
                body: body.clone(),
                signature,
            });
            Ok(CheckpointPage {
                ranges,
                summaries: summaries.collect(),
                testimony: Vec::new().into(),
            })
        };
        let pages = self.0[state_index].1.iter().map(build_page);
        Ok(Checkpoint {
            pages: pages.collect::<Result<_>>()?,
        })
    }
}
