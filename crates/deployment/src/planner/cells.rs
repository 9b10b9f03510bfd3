//! Groups the most reliable stations into cells whose members lie in different regions.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pastnet_evidence::{Coordinates, Station};
use pastnet_protocol::Quorum;
use rand::Rng;
use rand::seq::SliceRandom;

use super::fire::FireModel;

/// The reliability of a station whose row states none.
pub const DEFAULT_RELIABILITY: f64 = 0.98;
/// A station below this holds no slot by default. Seven at this value lack a quorum 2.6% of the time.
pub const MIN_NOTARY_RELIABILITY: f64 = 0.9;

/// A station that could hold a slot.
#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    pub region: &'a str,
    pub coordinates: Option<Coordinates>,
    pub reliability: f64,
}

impl<'a> From<&'a Station> for Candidate<'a> {
    fn from(station: &'a Station) -> Self {
        Self {
            region: &station.region,
            coordinates: station.coordinates,
            reliability: station.reliability.unwrap_or(DEFAULT_RELIABILITY),
        }
    }
}

/// Returns how many cells the reliable stations fill, and 1 if only all stations fill one.
/// `journal/planner.md` compares that with fewer cells.
pub fn choose_cell_count(stations: &[Candidate<'_>], slot_count: usize) -> usize {
    let reliable = stations
        .iter()
        .filter(|station| station.reliability >= MIN_NOTARY_RELIABILITY);
    (reliable.count() / slot_count).max(usize::from(stations.len() >= slot_count))
}

/// Forms `cell_count` disjoint cells and returns each cell's indices into `stations`, ascending.
///
/// An unreliable station gets a slot only if the others are too few. Apart from that, a cell repeats
/// a region only if the region sizes force it, and a region gives its most reliable stations. Among
/// equals it minimizes the risk of a fire.
pub fn form_cells(
    stations: &[Candidate<'_>],
    quorum: Quorum,
    cell_count: usize,
    rng: &mut impl Rng,
) -> Vec<Vec<usize>> {
    if cell_count == 0 {
        return Vec::new();
    }
    let slot_count = quorum.slot_count();
    let mut stations_by_region = BTreeMap::<&str, Vec<usize>>::new();
    for (station_index, station) in stations.iter().enumerate() {
        stations_by_region
            .entry(station.region)
            .or_default()
            .push(station_index);
    }
    let mut groups: Vec<Vec<usize>> = stations_by_region.into_values().collect();
    groups.shuffle(rng);
    for group in &mut groups {
        group.shuffle(rng);
    }
    for _ in cell_count * slot_count..stations.len() {
        // Of equal stations, the one without a slot comes from the largest region.
        groups.sort_by_key(|group| Reverse(group.len()));
        let ranks = groups.iter().enumerate().flat_map(|(group_index, group)| {
            group.iter().enumerate().map(move |(index, station)| {
                let reliability = stations[*station].reliability;
                // Non-negative floats have the order of their bits.
                let rank = (
                    reliability.min(MIN_NOTARY_RELIABILITY).abs().to_bits(),
                    group.len() <= cell_count,
                    reliability.abs().to_bits(),
                );
                (rank, group_index, Reverse(index))
            })
        });
        if let Some((_, group_index, Reverse(index))) = ranks.min() {
            groups[group_index].remove(index);
        }
    }
    // Round-robin assignment gives each cell at most ceil(size / cell_count) of a region's stations.
    let mut cells = vec![Vec::with_capacity(slot_count); cell_count];
    for (rank, station_index) in groups.iter().flatten().enumerate() {
        cells[rank % cell_count].push(*station_index);
    }
    if cell_count > 1 {
        // Swaps within these groups keep each cell's regions, and its number of unreliable members.
        let split_group = |group: Vec<usize>| -> [Vec<usize>; 2] {
            let is_reliable =
                |index: &usize| stations[*index].reliability >= MIN_NOTARY_RELIABILITY;
            group.into_iter().partition(is_reliable).into()
        };
        let groups = Vec::from_iter(groups.into_iter().flat_map(split_group));
        let coordinates = Vec::from_iter(stations.iter().map(|station| station.coordinates));
        FireModel::for_search(&coordinates, quorum.f.into()).spread_cells(&mut cells, &groups, rng);
    }
    for cell in &mut cells {
        cell.sort_unstable();
    }
    cells.sort_unstable();
    cells
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::planner::assign_regions;
    use crate::spec::StationSpec;

    /// The fires are independent of the planner's.
    #[test]
    fn fires_rarely_stop_a_cell_of_a_random_basin() {
        for seed in 0..4 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            // A degree at the equator has 111 km.
            let draw_location = |rng: &mut ChaCha8Rng| Coordinates {
                latitude: rng.random(),
                longitude: rng.random(),
            };
            let specs = Vec::from_iter((0..300).map(|_| StationSpec {
                coordinates: Some(draw_location(&mut rng)),
                ..StationSpec::default()
            }));
            let regions = assign_regions(&specs, 7);
            let stations =
                Vec::from_iter(
                    (specs.iter().zip(&regions)).map(|(spec, region)| Candidate {
                        region,
                        coordinates: spec.coordinates,
                        reliability: 1.0,
                    }),
                );
            let cells = form_cells(&stations, Quorum { f: 3, k: 2 }, 42, &mut rng);
            let centres = Vec::from_iter((0..10_000).map(|_| draw_location(&mut rng)));
            let count_stopping_fires = |radius_km: f64| {
                let stops_cell = |centre: &Coordinates, members: &[usize]| {
                    let locations = members
                        .iter()
                        .filter_map(|member| specs[*member].coordinates);
                    let offsets = locations.map(|it| {
                        (it.latitude - centre.latitude).hypot(it.longitude - centre.longitude)
                    });
                    offsets.filter(|offset| 111.2 * offset <= radius_km).count() >= 3
                };
                (centres.iter())
                    .filter(|centre| cells.iter().any(|members| stops_cell(centre, members)))
                    .count()
            };
            assert_eq!(count_stopping_fires(20.0), 0, "seed {seed}");
            assert!(count_stopping_fires(30.0) < 500, "seed {seed}");
        }
    }

    proptest! {
        #[test]
        fn cells_are_disjoint_and_spread_each_region_evenly(
            names in prop::collection::vec("[a-j]", 0..120),
            seed: u64,
        ) {
            let regions: Vec<&str> = names.iter().map(String::as_str).collect();
            let stations = Vec::from_iter(regions.iter().map(|region| Candidate { region, coordinates: None, reliability: 1.0 }));
            let cells = form_cells(&stations, Quorum { f: 3, k: 2 }, choose_cell_count(&stations, 7), &mut ChaCha8Rng::seed_from_u64(seed));
            prop_assert_eq!(cells.len(), regions.len() / 7);
            let members: BTreeSet<_> = cells.iter().flatten().collect();
            prop_assert_eq!(members.len(), cells.len() * 7);
            for cell in &cells {
                prop_assert_eq!(cell.len(), 7);
                for region in &regions {
                    let region_size = regions.iter().filter(|other| *other == region).count();
                    let member_count = cell.iter().filter(|i| regions[**i] == *region).count();
                    prop_assert!(member_count <= region_size.div_ceil(cells.len()));
                }
            }
        }
    }
}
