//! Finds which candidates of a window produce its witness, by meeting in the middle.

use std::collections::BTreeMap;

/// The most combinations that either half of a search enumerates. Two colluding notaries can give
/// each index 19 candidates, and a half of the longest window has four groups.
const MAX_COMBINATIONS: usize = 1 << 17;
/// The most combinations that one search covers.
pub const MAX_GUESSES: u64 = (MAX_COMBINATIONS as u64).pow(2);

/// Values with their labels, of which a combination has one.
type Group = Vec<(usize, u128)>;

/// Chooses one value from each group so that the chosen values XOR to zero and `is_accepted` is true.
///
/// Returns their labels, or `None` if no choice works or a half of the search would exceed
/// [`MAX_COMBINATIONS`].
pub fn find_zero_sum(
    groups: &[Group],
    is_accepted: impl Fn(&[usize]) -> bool,
) -> Option<Vec<usize>> {
    let (left, right) = groups.split_at(groups.len() / 2);
    let left_sums: BTreeMap<u128, usize> = list_sums(left)?.into_iter().zip(0..).collect();
    let matches = (list_sums(right)?.into_iter().zip(0..)).filter_map(|(sum, right_number)| {
        let left_labels = list_labels(left, *left_sums.get(&sum)?);
        Some(left_labels.chain(list_labels(right, right_number)))
    });
    (matches.map(Vec::from_iter)).find(|labels| is_accepted(labels))
}

/// Lists the XOR of every combination. The first group is the least significant digit of the index.
fn list_sums(groups: &[Group]) -> Option<Vec<u128>> {
    groups.iter().try_fold(vec![0], |sums, group| {
        let next_sums =
            (group.iter()).flat_map(|(_, value)| sums.iter().map(move |sum| sum ^ value));
        (sums.len() * group.len() <= MAX_COMBINATIONS).then(|| next_sums.collect())
    })
}

fn list_labels(groups: &[Group], mut number: usize) -> impl Iterator<Item = usize> {
    groups.iter().map(move |group| {
        let (label, _) = group[number % group.len()];
        number /= group.len();
        label
    })
}

#[cfg(test)]
mod tests {
    fn find_zero_sum(groups: &[Vec<u128>]) -> Option<Vec<usize>> {
        let add_labels = |group: &Vec<u128>| group.iter().copied().enumerate().collect();
        super::find_zero_sum(&Vec::from_iter(groups.iter().map(add_labels)), |_| true)
    }

    #[test]
    fn finds_the_only_combination() {
        let groups = [
            vec![1, 2],
            vec![4, 8, 16],
            vec![32],
            vec![64, 128],
            vec![3, 2 ^ 16 ^ 32 ^ 64],
        ];
        assert_eq!(find_zero_sum(&groups), Some(vec![1, 2, 0, 0, 1]));
    }

    #[test]
    fn searches_the_longest_window_with_the_forgeries_of_two_notaries() {
        assert!(find_zero_sum(&vec![vec![0; 19]; 8]).is_some());
    }

    #[test]
    fn reports_a_mismatch_an_empty_group_and_an_oversized_search() {
        assert_eq!(find_zero_sum(&[vec![1, 2], vec![4]]), None);
        assert_eq!(find_zero_sum(&[vec![0], vec![]]), None);
        assert_eq!(find_zero_sum(&vec![vec![0; 400]; 4]), None);
    }
}
