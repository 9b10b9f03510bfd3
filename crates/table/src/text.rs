//! Compares column names, and shortens messages.

/// Returns the lowercase letters and digits of a column name, so that `Site ID`, `site_id` and
/// `SiteId` compare equal. Two separate numbers stay separate: `T(1,11)` differs from `T(11,1)`.
pub fn normalize_name(name: &str) -> String {
    let mut normalized = String::new();
    for word in name.split(|character: char| !character.is_alphanumeric()) {
        if normalized.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            normalized.push(' ');
        }
        normalized.push_str(&word.to_lowercase());
    }
    normalized
}

/// Shortens a message that quotes a file to its start and its end, at most 2,000 characters.
pub fn abbreviate(message: &str) -> String {
    const HALF_LENGTH: usize = 1000;
    let offsets = || message.char_indices().map(|(offset, _)| offset);
    match offsets()
        .nth(HALF_LENGTH)
        .zip(offsets().nth_back(HALF_LENGTH - 6))
    {
        Some((head_end, tail_start)) if head_end < tail_start => {
            format!("{} ... {}", &message[..head_end], &message[tail_start..])
        }
        _ => message.to_owned(),
    }
}
