//! The probability that randomly captured stations concentrate in one cell.

/// Returns the probability that at least one of `cell_count` disjoint cells of `slot_count`
/// stations has `threshold` or more captured members, when `captured_count` of `station_count`
/// stations are captured uniformly at random. The result is exact, not a union bound.
pub fn compute_capture_probability(
    station_count: usize,
    cell_count: usize,
    slot_count: usize,
    captured_count: usize,
    threshold: usize,
) -> f64 {
    let captured_count = captured_count.min(station_count);
    // `safe[c]` is the probability that all cells drawn so far are below the threshold and that
    // `c` captured stations remain undrawn.
    let mut safe = vec![0.0; captured_count + 1];
    safe[captured_count] = 1.0;
    let mut failure_probability = 0.0;
    for cell_index in 0..cell_count.min(station_count / slot_count) {
        let population = station_count - cell_index * slot_count;
        let mut next_safe = vec![0.0; safe.len()];
        for (remaining, probability) in safe.iter().enumerate().filter(|(_, p)| **p > 0.0) {
            for drawn in 0..=remaining.min(slot_count) {
                let joint_probability = probability
                    * count_combinations(remaining, drawn)
                    * count_combinations(population - remaining, slot_count - drawn)
                    / count_combinations(population, slot_count);
                if drawn >= threshold {
                    failure_probability += joint_probability;
                } else {
                    next_safe[remaining - drawn] += joint_probability;
                }
            }
        }
        safe = next_safe;
    }
    failure_probability.min(1.0)
}

fn count_combinations(set_size: usize, subset_size: usize) -> f64 {
    if subset_size > set_size {
        return 0.0;
    }
    (0..subset_size)
        .map(|index| (set_size - index) as f64 / (index + 1) as f64)
        .product()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probability_matches_exhaustive_enumeration() {
        // 14 stations: three cells of four, and two stations without a slot.
        for captured_count in 0..=14 {
            for threshold in 1..=4 {
                let subsets = (0u32..1 << 14).filter(|set| set.count_ones() == captured_count);
                let subset_count = subsets.clone().count();
                let failure_count = subsets
                    .filter(|set| {
                        (0..3).any(|cell| (set >> (4 * cell) & 15).count_ones() >= threshold)
                    })
                    .count();
                let expected = failure_count as f64 / subset_count as f64;
                let actual = compute_capture_probability(
                    14,
                    3,
                    4,
                    captured_count as usize,
                    threshold as usize,
                );
                assert!(
                    (actual - expected).abs() < 1e-12,
                    "{captured_count} {threshold}"
                );
            }
        }
    }
}
