//! Finds which candidates of a window produce its witness, by meeting in the middle.

use std::collections::BTreeMap;

/// The most combinations that either half of a search enumerates. Two colluding notaries can give
/// each index 19 candidates, and a half of the longest window has four groups.
const MAX_COMBINATIONS: usize = 1 << 17;
/// The most combinations that one search covers.
pub const MAX_GUESSES: u64 = (MAX_COMBINATIONS as u64).pow(2);

/// Chooses one value from each group so that the chosen values XOR to zero and `is_accepted` is true.
///
/// Returns the index chosen in each group, or `None` if no choice works or a half of the search
/// would exceed [`MAX_COMBINATIONS`].
pub fn find_zero_sum(
    groups: &[Vec<u128>],
    is_accepted: impl Fn(&[usize]) -> bool,
) -> Option<Vec<usize>> {
    let (left, right) = groups.split_at(groups.len() / 2);
    let left_sums: BTreeMap<u128, usize> = list_sums(left)?.into_iter().zip(0..).collect();
    (list_sums(right)?.iter().zip(0..)).find_map(|(sum, right_number)| {
        let left_choices = decode_choice(left, *left_sums.get(sum)?);
        Some(Vec::from_iter(
            left_choices.chain(decode_choice(right, right_number)),
        ))
        .filter(|choices| is_accepted(choices))
    })
}

/// Lists the XOR of every combination. The first group is the least significant digit of the index.
fn list_sums(groups: &[Vec<u128>]) -> Option<Vec<u128>> {
    groups.iter().try_fold(vec![0], |sums, group| {
        (sums.len() * group.len() <= MAX_COMBINATIONS).then(|| {
            group
                .iter()
                .flat_map(|value| sums.iter().map(move |sum| sum ^ value))
                .collect()
        })
    })
}

fn decode_choice(groups: &[Vec<u128>], mut number: usize) -> impl Iterator<Item = usize> {
    groups.iter().map(move |group| {
        let choice_index = number % group.len();
        number /= group.len();
        choice_index
    })
}

#[cfg(test)]
mod tests {
    fn find_zero_sum(groups: &[Vec<u128>]) -> Option<Vec<usize>> {
        super::find_zero_sum(groups, |_| true)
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
