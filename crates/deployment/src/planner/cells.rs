//! Groups stations into cells whose members lie in different regions.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::SliceRandom;

/// Forms `regions.len() / slot_count` disjoint cells and returns each cell's station indices in
/// ascending order. `regions[i]` is the region of station `i`.
///
/// A cell repeats a region only if the region sizes force it. Within a region the choice is random,
/// which is what the capture probabilities assume.
pub fn form_cells(regions: &[&str], slot_count: usize, rng: &mut impl Rng) -> Vec<Vec<usize>> {
    let cell_count = regions.len() / slot_count;
    if cell_count == 0 {
        return Vec::new();
    }
    let mut stations_by_region = BTreeMap::<&str, Vec<usize>>::new();
    for (station_index, region) in regions.iter().enumerate() {
        stations_by_region
            .entry(region)
            .or_default()
            .push(station_index);
    }
    let mut groups: Vec<Vec<usize>> = stations_by_region.into_values().collect();
    groups.shuffle(rng);
    for group in &mut groups {
        group.shuffle(rng);
    }
    // The stations without a slot come from the largest regions, where they would force repeats.
    for _ in 0..regions.len() % slot_count {
        groups.sort_by_key(|group| Reverse(group.len()));
        groups[0].pop();
    }
    // Round-robin assignment gives each cell at most ceil(size / cell_count) of a region's stations.
    let mut cells = vec![Vec::with_capacity(slot_count); cell_count];
    for (position, station_index) in groups.into_iter().flatten().enumerate() {
        cells[position % cell_count].push(station_index);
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
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    proptest! {
        #[test]
        fn cells_are_disjoint_and_spread_each_region_evenly(
            names in prop::collection::vec("[a-j]", 0..120),
            seed: u64,
        ) {
            let regions: Vec<&str> = names.iter().map(String::as_str).collect();
            let cells = form_cells(&regions, 7, &mut ChaCha8Rng::seed_from_u64(seed));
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
