//! The risk that one fire, which destroys every station in a disc, takes a cell's quorum.

use pastnet_evidence::Coordinates;
use rand::Rng;

use crate::geography::{SpatialIndex, convert_to_point, get_enclosing_radius_km};

/// No fire of this radius may stop a cell, where the coordinates allow that.
pub const SMALL_FIRE_KM: f64 = 20.0;
/// The planner minimizes the share of the fires of this radius that stop a cell.
pub const LARGE_FIRE_KM: f64 = 30.0;
/// The fires that a search counts, and the further ones that a report counts.
const SEARCH_FIRE_COUNT: usize = 4096;
const REPORT_FIRE_COUNT: usize = 65_536;
/// Bounds the sampling for stations that fill little of their bounding box.
const MAX_DRAWS_PER_FIRE: usize = 16;
/// A cell that a small fire can stop costs as much as this share of the large fires, at least.
const SMALL_FIRE_COST: f64 = 0.02;
const SWAPS_PER_STATION: usize = 2000;
/// A swap that adds this cost is first accepted with the probability `1/e`. That falls to 0.
const START_TEMPERATURE: f64 = 0.004;

/// Fires of one radius that are centred evenly in the stations' bounding box, and reach a station.
pub struct FireModel {
    coordinates: Vec<Option<Coordinates>>,
    /// By station, one bit for each fire that reaches it.
    masks: Vec<Vec<u64>>,
    fire_count: usize,
    /// The number of lost members that stops a cell.
    loss_count: usize,
}

impl FireModel {
    /// Returns the model that a search minimizes. No fire reaches a station without coordinates.
    pub fn for_search(coordinates: &[Option<Coordinates>], loss_count: usize) -> Self {
        Self::new(coordinates, loss_count, LARGE_FIRE_KM, SEARCH_FIRE_COUNT)
    }

    /// Returns a model with more fires, so that a search cannot have fitted the cells to them.
    pub fn for_report(
        coordinates: &[Option<Coordinates>],
        loss_count: usize,
        radius_km: f64,
    ) -> Self {
        Self::new(coordinates, loss_count, radius_km, REPORT_FIRE_COUNT)
    }

    fn new(
        coordinates: &[Option<Coordinates>],
        loss_count: usize,
        radius_km: f64,
        max_count: usize,
    ) -> Self {
        let located = coordinates.iter().enumerate();
        let points = Vec::from_iter(
            located.filter_map(|(index, it)| Some((index, convert_to_point((*it)?)))),
        );
        let stations = SpatialIndex::new(&points);
        let mut masks = vec![vec![0; max_count.div_ceil(64)]; coordinates.len()];
        let mut fire_count = 0;
        for centre in list_centres(coordinates).take(max_count * MAX_DRAWS_PER_FIRE) {
            let mut reached = stations
                .find_within(convert_to_point(centre), radius_km)
                .peekable();
            let reaches_station = reached.peek().is_some();
            reached.for_each(|station| masks[station][fire_count / 64] |= 1 << (fire_count % 64));
            fire_count += usize::from(reaches_station);
            if fire_count == max_count {
                break;
            }
        }
        Self {
            coordinates: coordinates.to_vec(),
            masks,
            fire_count,
            loss_count,
        }
    }

    /// Returns one bit for each fire that stops the cell of `members`.
    fn find_stopping_fires(&self, members: &[usize]) -> Vec<u64> {
        let word_count = self.fire_count.div_ceil(64);
        // Row `c` has the fires that reach over `c` of the members so far.
        let mut rows = vec![0; self.loss_count * word_count];
        for member in members {
            let mask = &self.masks[*member];
            for count in (1..self.loss_count).rev() {
                let (fewer, more) = rows[(count - 1) * word_count..].split_at_mut(word_count);
                for ((more, fewer), mask) in more.iter_mut().zip(&*fewer).zip(mask) {
                    *more |= fewer & mask;
                }
            }
            (rows[..word_count].iter_mut().zip(mask)).for_each(|(word, mask)| *word |= mask);
        }
        rows.split_off((self.loss_count - 1) * word_count)
    }

    fn get_share(&self, fires: &[u64]) -> f64 {
        let count: u32 = fires.iter().map(|word| word.count_ones()).sum();
        f64::from(count) / self.fire_count.max(1) as f64
    }

    /// Returns the share of the fires that stop one or more of `cells`.
    pub fn compute_risk(&self, cells: &[Vec<usize>]) -> f64 {
        let mut union = vec![0; self.fire_count.div_ceil(64)];
        for fires in cells
            .iter()
            .map(|members| self.find_stopping_fires(members))
        {
            (union.iter_mut().zip(fires)).for_each(|(word, fires)| *word |= fires);
        }
        self.get_share(&union)
    }

    /// Returns the radius of the smallest fire that stops the cell of `members`, if it is below `limit_km`.
    pub fn find_stopping_radius_km(&self, members: &[usize], limit_km: f64) -> Option<f64> {
        let located = members
            .iter()
            .filter_map(|member| self.coordinates[*member]);
        get_enclosing_radius_km(
            &Vec::from_iter(located.map(convert_to_point)),
            self.loss_count,
            limit_km,
        )
    }

    /// Returns what a search minimizes for the cell of `members`.
    pub fn compute_cost(&self, members: &[usize]) -> f64 {
        let share = self.get_share(&self.find_stopping_fires(members));
        // The large fires around a small one stop the cell too.
        let radius_km = (share > 0.0).then(|| self.find_stopping_radius_km(members, SMALL_FIRE_KM));
        share
            + (radius_km.flatten()).map_or(0.0, |radius_km| {
                SMALL_FIRE_COST * (2.0 - radius_km / SMALL_FIRE_KM)
            })
    }

    /// Lowers the cost of `cells` by simulated annealing. It swaps only stations that are in one of `groups`.
    pub fn spread_cells(
        &self,
        cells: &mut [Vec<usize>],
        groups: &[Vec<usize>],
        rng: &mut impl Rng,
    ) {
        let mut positions = vec![(0, 0); self.masks.len()];
        for (cell, members) in cells.iter().enumerate() {
            (members.iter().enumerate())
                .for_each(|(slot, member)| positions[*member] = (cell, slot));
        }
        let mut costs = Vec::from_iter(cells.iter().map(|members| self.compute_cost(members)));
        let movable = Vec::from_iter(
            groups
                .iter()
                .flat_map(|group| group.iter().map(move |it| (*it, group))),
        );
        // Few cells have few arrangements.
        let swap_count = movable.len() * SWAPS_PER_STATION.min(50 * (cells.len() - 1));
        for step in 0..swap_count {
            let (first, group) = movable[rng.random_range(0..movable.len())];
            let second = group[rng.random_range(0..group.len())];
            let ((left, left_slot), (right, right_slot)) = (positions[first], positions[second]);
            if left == right || costs[left] + costs[right] == 0.0 {
                continue;
            }
            (cells[left][left_slot], cells[right][right_slot]) = (second, first);
            let new_costs = [left, right].map(|cell| self.compute_cost(&cells[cell]));
            let increase = new_costs[0] + new_costs[1] - costs[left] - costs[right];
            let temperature = START_TEMPERATURE * (1.0 - step as f64 / swap_count as f64).powi(3);
            if increase <= -temperature * rng.random::<f64>().ln() {
                [costs[left], costs[right]] = new_costs;
                positions.swap(first, second);
            } else {
                (cells[left][left_slot], cells[right][right_slot]) = (first, second);
            }
        }
    }
}

/// Iterates over a low-discrepancy sequence in the bounding box of `coordinates`, if there are any.
fn list_centres(coordinates: &[Option<Coordinates>]) -> impl Iterator<Item = Coordinates> {
    /// Its first two negative powers are the steps of the R2 sequence.
    const PLASTIC_RATIO: f64 = 1.324_717_957_244_746;
    let get_bounds = |get_axis: fn(&Coordinates) -> f64| {
        let values = coordinates.iter().flatten().map(get_axis);
        values.clone().reduce(f64::min).zip(values.reduce(f64::max))
    };
    let bounds = get_bounds(|it| it.latitude).zip(get_bounds(|it| it.longitude));
    bounds.into_iter().flat_map(|(latitudes, longitudes)| {
        (0_u32..).map(move |index| {
            let interpolate = |(min, max): (f64, f64), step: f64| {
                min + (max - min) * (0.5 + f64::from(index) * step).fract()
            };
            Coordinates {
                latitude: interpolate(latitudes, PLASTIC_RATIO.powi(-1)),
                longitude: interpolate(longitudes, PLASTIC_RATIO.powi(-2)),
            }
        })
    })
}
