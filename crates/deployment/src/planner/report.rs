//! The load balance, the availability and the capture probabilities of a plan.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use pastnet_evidence::Registry;
use pastnet_protocol::{CellId, Quorum};
use pastnet_table::abbreviate;

use super::availability::compute_no_quorum_probability;
use super::capture::compute_capture_probability;
use super::cells::{Candidate, DEFAULT_RELIABILITY, MIN_NOTARY_RELIABILITY};
use super::{FireReport, Layout, MAX_CELLS_PER_RELAY, Topology, estimate_daily_disk_bytes};
use crate::coverage::Coverage;
use crate::time::format_duration;

const DECADE_DAYS: f64 = 3653.0;
/// What a member needs besides its seals: its log, its registry, and room for its spool.
const BASE_DISK_BYTES: f64 = 2e9;
const CAPTURED_PERCENTAGES: [usize; 5] = [1, 2, 5, 10, 20];

/// The risk when `captured_count` stations are captured uniformly at random.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CaptureRisk {
    pub captured_count: usize,
    /// The probability that some cell has more than `k` captured members.
    pub above_k: f64,
    /// The probability that some cell has at least `q` captured members.
    pub at_least_q: f64,
}

/// A summary of a deployment's plan. `Display` prints it for an operator.
#[derive(Clone, Debug, PartialEq)]
pub struct PlanReport {
    pub quorum: Quorum,
    pub station_count: usize,
    pub sensor_count: usize,
    /// The number of sensors in service by their sample period in milliseconds.
    pub sample_period_counts: BTreeMap<u64, usize>,
    /// Expected readings per second, by cell.
    pub cell_loads: Vec<f64>,
    /// By cell, an upper estimate of the bytes of ten years of seals, which each member stores.
    pub decade_disk_bytes: Vec<f64>,
    pub max_cells_per_relay: usize,
    /// The number of cells that have two or more members in one region.
    pub shared_region_cell_count: usize,
    /// By cell, the probability that it has no quorum if stations fail independently.
    pub no_quorum_probabilities: Vec<f64>,
    /// The number of cells without a quorum while all unreliable stations are off, as at night.
    pub dark_cell_count: usize,
    pub risks: Vec<CaptureRisk>,
    pub fires: FireReport,
}

impl PlanReport {
    /// Summarizes the stations and sensors in service.
    pub fn new(registry: &Registry, coverage: &Coverage) -> Self {
        let topology = Topology::new(registry, coverage);
        let quorum = registry.parameters().quorum;
        let station_count = topology.stations.len();
        let compute_risk = |captured_count| {
            let compute_probability = |threshold| {
                compute_capture_probability(
                    station_count,
                    topology.cells.len(),
                    quorum.slot_count(),
                    captured_count,
                    threshold,
                )
            };
            CaptureRisk {
                captured_count,
                above_k: compute_probability(usize::from(quorum.k) + 1),
                at_least_q: compute_probability(quorum.size()),
            }
        };
        // Fewer than `k + 1` captures carry no risk, so that count is the first row.
        let captured_counts: BTreeSet<usize> = CAPTURED_PERCENTAGES
            .iter()
            .map(|percentage| (station_count * percentage / 100).max(usize::from(quorum.k) + 1))
            .collect();
        let reliabilities = Vec::from_iter(topology.cells.iter().map(|cell| {
            Vec::from_iter(
                topology
                    .list_members(*cell)
                    .map(|station| station.reliability),
            )
        }));
        let is_dark = |members: &&Vec<f64>| {
            members
                .iter()
                .filter(|value| **value >= MIN_NOTARY_RELIABILITY)
                .count()
                < quorum.size()
        };
        let mut sample_period_counts = BTreeMap::new();
        for (_, sensor) in
            (registry.list_sensors()).filter(|(id, _)| !registry.is_sensor_retired(*id))
        {
            *sample_period_counts
                .entry(sensor.sample_period_ms)
                .or_default() += 1;
        }
        Self {
            sample_period_counts,
            no_quorum_probabilities: (reliabilities.iter())
                .map(|members| compute_no_quorum_probability(members, quorum.size()))
                .collect(),
            dark_cell_count: reliabilities.iter().filter(is_dark).count(),
            quorum,
            station_count,
            sensor_count: topology.sensor_count,
            cell_loads: topology.loads.get_cell_loads().to_vec(),
            decade_disk_bytes: (topology.cells.iter())
                .map(|cell| DECADE_DAYS * estimate_daily_disk_bytes(registry, *cell))
                .collect(),
            max_cells_per_relay: topology.loads.get_max_cells_per_relay(),
            shared_region_cell_count: topology
                .cells
                .iter()
                .filter(|cell| topology.has_shared_region(**cell))
                .count(),
            risks: captured_counts.into_iter().map(compute_risk).collect(),
            fires: Layout::new(registry).report_fires(coverage),
        }
    }
}

impl Topology<'_> {
    fn list_members(&self, cell: CellId) -> impl Iterator<Item = Candidate<'_>> {
        let members = self.registry.get_members(cell).unwrap_or_default().iter();
        members.filter_map(|member| {
            self.registry
                .get_station(member.station)
                .map(Candidate::from)
        })
    }

    fn has_shared_region(&self, cell: CellId) -> bool {
        let mut regions = BTreeSet::new();
        !self
            .list_members(cell)
            .all(|station| regions.insert(station.region))
    }
}

impl fmt::Display for PlanReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (cell_count, slot_count) = (self.cell_loads.len(), self.quorum.slot_count());
        let Quorum { f, k } = self.quorum;
        let relay_count = self.station_count.saturating_sub(cell_count * slot_count);
        let total_load: f64 = self.cell_loads.iter().sum();
        let min_load = self.cell_loads.iter().copied().fold(total_load, f64::min);
        let max_load = self.cell_loads.iter().copied().fold(0.0, f64::max);
        writeln!(
            formatter,
            "stations          {} ({relay_count} only relay)",
            self.station_count
        )?;
        writeln!(
            formatter,
            "cells             {cell_count} (f = {f}, k = {k}, n = {slot_count}, q = {})",
            self.quorum.size()
        )?;
        writeln!(formatter, "sensors           {}", self.sensor_count)?;
        let periods = Vec::from_iter(
            (self.sample_period_counts.iter())
                .map(|(period_ms, count)| format!("{} ({count})", format_duration(*period_ms))),
        );
        writeln!(
            formatter,
            "sample periods    {}; they cannot be amended",
            abbreviate(&periods.join(", "))
        )?;
        writeln!(
            formatter,
            "readings/s        {total_load:.1} ({min_load:.1} to {max_load:.1} per cell)"
        )?;
        let max_disk_bytes = self.decade_disk_bytes.iter().copied().fold(0.0, f64::max);
        writeln!(
            formatter,
            "disk for 10 years {:.0} GB on each member, and {:.0} GB on a station that only relays",
            ((max_disk_bytes + BASE_DISK_BYTES) / 1e9).ceil(),
            BASE_DISK_BYTES / 1e9
        )?;
        writeln!(
            formatter,
            "cells per relay   at most {}",
            self.max_cells_per_relay
        )?;
        let probabilities = self.no_quorum_probabilities.iter();
        writeln!(
            formatter,
            "no quorum         {:.4}% of the time for the worst cell, {:.4}% for some cell (reliability {DEFAULT_RELIABILITY} unless stated)",
            100.0 * probabilities.clone().copied().fold(0.0, f64::max),
            100.0 * (1.0 - probabilities.map(|value| 1.0 - value).product::<f64>())
        )?;
        writeln!(formatter, "{}", self.fires)?;
        if self.dark_cell_count > 0 {
            writeln!(
                formatter,
                "warning: {} of {cell_count} cells have no quorum while all stations below reliability {MIN_NOTARY_RELIABILITY} are off",
                self.dark_cell_count
            )?;
        }
        if self.max_cells_per_relay > MAX_CELLS_PER_RELAY {
            writeln!(
                formatter,
                "warning: the audible stations force a relay above the limit of {MAX_CELLS_PER_RELAY} cells"
            )?;
        }
        if self.shared_region_cell_count > 0 {
            writeln!(
                formatter,
                "warning: {} of {cell_count} cells have two or more members in one region",
                self.shared_region_cell_count
            )?;
        }
        write!(
            formatter,
            "\ncaptured at random   P(some cell has > k)   P(some cell has >= q)"
        )?;
        for risk in &self.risks {
            let percentage = 100.0 * risk.captured_count as f64 / self.station_count as f64;
            write!(
                formatter,
                "\n{:>9} ({percentage:>5.1}%) {:>21.4}% {:>22.4}%",
                risk.captured_count,
                100.0 * risk.above_k,
                100.0 * risk.at_least_q
            )?;
        }
        Ok(())
    }
}
