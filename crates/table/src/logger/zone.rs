//! Makes the times of rows in different time zones comparable.

const HOUR_SECONDS: f64 = 3600.0;
/// Abbreviations of standard time with one common meaning, and their hours east of UTC.
#[rustfmt::skip]
const STANDARD_ZONES: [(&str, f64); 13] = [
    ("utc", 0.0), ("gmt", 0.0), ("z", 0.0), ("wet", 0.0), ("cet", 1.0), ("mez", 1.0), ("eet", 2.0), ("est", -5.0),
    ("mst", -7.0), ("pst", -8.0), ("akst", -9.0), ("hst", -10.0), ("aest", 10.0),
];
/// The abbreviations of daylight saving time that do not end in `dt`, with those of their standard time.
const SUMMER_ZONES: [(&str, &str); 5] = [
    ("bst", "gmt"),
    ("cest", "cet"),
    ("eest", "eet"),
    ("mesz", "mez"),
    ("west", "wet"),
];

/// Returns the seconds by which each of `zones` is ahead of one common zone, or else two indices of zones whose
/// difference is unknown.
pub fn list_zone_offsets(zones: &[&str]) -> Result<Vec<f64>, [usize; 2]> {
    let parts = Vec::from_iter(zones.iter().map(|zone| split_daylight_saving(zone)));
    let Some(other_index) = parts.iter().position(|part| part.0 != parts[0].0) else {
        return Ok(Vec::from_iter(parts.iter().map(|part| part.1)));
    };
    let offsets = parts.iter().enumerate().map(|(index, (zone, seconds))| {
        let hours = find_offset_hours(zone).ok_or([0, index.max(other_index)])?;
        Ok(hours * HOUR_SECONDS + seconds)
    });
    offsets.collect()
}

/// Returns the lowercase name of the standard time of `zone`, and the seconds by which `zone` is ahead of that.
fn split_daylight_saving(zone: &str) -> (String, f64) {
    let zone = zone.to_lowercase();
    if let Some((_, standard)) = SUMMER_ZONES.iter().find(|(summer, _)| *summer == zone) {
        return ((*standard).to_owned(), HOUR_SECONDS);
    }
    match zone.strip_suffix("dt") {
        Some(region) => (format!("{region}st"), HOUR_SECONDS),
        None => (zone, 0.0),
    }
}

/// Accepts one of [`STANDARD_ZONES`], or a signed offset such as `-07:00` or `utc+2`.
fn find_offset_hours(zone: &str) -> Option<f64> {
    if let Some((_, hours)) = STANDARD_ZONES.iter().find(|(name, _)| *name == zone) {
        return Some(*hours);
    }
    let offset = zone.trim_start_matches("utc").trim_start_matches("gmt");
    let (sign, digits) = offset.split_at_checked(1)?;
    let (hours, minutes) = match digits.len() {
        4 if !digits.contains(':') => digits.split_at_checked(2)?,
        _ => digits.split_once(':').unwrap_or((digits, "0")),
    };
    let hours = f64::from(hours.parse::<u8>().ok().filter(|hours| *hours <= 14)?)
        + f64::from(minutes.parse::<u8>().ok()?) / 60.0;
    match sign {
        "+" => Some(hours),
        "-" => Some(-hours),
        _ => None,
    }
}
