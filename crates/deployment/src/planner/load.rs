//! Tracks the expected load of cells and the cells per relay.

use std::cmp::Reverse;

/// A relay that forwards to this many cells gets no further cell unless its sensor has no
/// alternative. Each cell costs a relay `n` backhaul connections.
pub const MAX_CELLS_PER_RELAY: usize = 8;

/// Factor over the mean load up to which an addition stays in a cell that its relays already serve.
const ADDITION_TOLERANCE: f64 = 1.05;

/// Expected load per cell, and the cells that each relay forwards to. Cells and relays are indices.
#[derive(Clone, Debug)]
pub struct LoadTable {
    cell_loads: Vec<f64>,
    relay_cells: Vec<Vec<usize>>,
    /// The cells that take no further sensor.
    pub closed_cells: Vec<usize>,
}

impl LoadTable {
    /// Returns a table without sensors.
    pub fn new(cell_count: usize, relay_count: usize) -> Self {
        Self {
            cell_loads: vec![0.0; cell_count],
            relay_cells: vec![Vec::new(); relay_count],
            closed_cells: Vec::new(),
        }
    }

    /// Returns the expected readings per second of each cell.
    pub fn get_cell_loads(&self) -> &[f64] {
        &self.cell_loads
    }

    /// Returns the largest number of cells that one relay forwards to.
    pub fn get_max_cells_per_relay(&self) -> usize {
        self.relay_cells.iter().map(Vec::len).max().unwrap_or(0)
    }

    /// Accounts for a sensor of `cell` that takes `rate` readings per second and hears `relays`.
    pub fn add_sensor(&mut self, cell: usize, rate: f64, relays: impl Iterator<Item = usize>) {
        self.cell_loads[cell] += rate;
        for relay in relays {
            if !self.relay_cells[relay].contains(&cell) {
                self.relay_cells[relay].push(cell);
            }
        }
    }

    /// Returns the load up to which cells are filled when `added_rate` readings per second join.
    pub fn compute_target_load(&self, added_rate: f64) -> f64 {
        let existing_load: f64 = self.cell_loads.iter().sum();
        ADDITION_TOLERANCE * (existing_load + added_rate) / self.cell_loads.len() as f64
    }

    /// Chooses the cell of a sensor that joins a running deployment: one that its relays already
    /// serve and that stays below `target_load`, else the least loaded. The table must have an open cell.
    pub fn choose_cell(&self, rate: f64, relays: &[usize], target_load: f64) -> usize {
        let count_links = |cell: &usize| {
            let is_linked = |relay: &&usize| self.relay_cells[**relay].contains(cell);
            relays.iter().filter(is_linked).count()
        };
        let is_within_limit = |cell: &usize| {
            relays.iter().all(|relay| {
                let cells = &self.relay_cells[*relay];
                cells.len() < MAX_CELLS_PER_RELAY || cells.contains(cell)
            })
        };
        let compare_loads = |left: &usize, right: &usize| {
            self.cell_loads[*left].total_cmp(&self.cell_loads[*right])
        };
        let is_open = |cell: &usize| !self.closed_cells.contains(cell);
        let linked_cells = relays
            .iter()
            .flat_map(|relay| &self.relay_cells[*relay])
            .copied()
            .filter(is_open);
        let all_cells = (0..self.cell_loads.len()).filter(is_open);
        linked_cells
            .filter(|cell| self.cell_loads[*cell] + rate / 2.0 <= target_load)
            .filter(is_within_limit)
            .min_by_key(|cell| Reverse(count_links(cell)))
            .or_else(|| {
                all_cells
                    .clone()
                    .filter(is_within_limit)
                    .min_by(compare_loads)
            })
            .or_else(|| all_cells.min_by(compare_loads))
            .expect("a load table has at least one open cell")
    }
}
