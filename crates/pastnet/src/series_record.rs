//! What the commands on ratings and annotations share.

use pastnet_client::rows::format_timestamp;
use pastnet_evidence::{Curve, SeriesEffect, SeriesEntry};

use crate::record_id::format_short_id;

fn describe_curve(curve: &Curve) -> String {
    let (interpolation, points) = match curve {
        Curve::Linear { points } => ("linear", points),
        Curve::Logarithmic { points, .. } => ("logarithmic", points),
        Curve::Power {
            coefficient,
            exponent,
            offset,
            max_stage,
        } => return format!("{coefficient} (stage - {offset})^{exponent} up to stage {max_stage}"),
    };
    let stages = Vec::from_iter(
        [points.first(), points.last()]
            .into_iter()
            .flatten()
            .map(|point| point.0.to_string()),
    );
    format!(
        "{} points, {interpolation}, for stages {}",
        points.len(),
        stages.join(" to ")
    )
}

/// Returns one line for people.
pub fn describe_entry(entry: &SeriesEntry) -> String {
    let effect = match &entry.effect {
        SeriesEffect::Rating(rating) => format!(
            "rating for {:?} in {:?} ({} {})",
            rating.variable,
            rating.unit,
            describe_curve(&rating.curve),
            rating.stage_unit.escape_debug(),
        ),
        SeriesEffect::Shift(shift) => format!("shift of {shift}"),
        SeriesEffect::Flag(text) => format!("flag {text:?}"),
        SeriesEffect::Exclude => "exclusion".to_owned(),
        SeriesEffect::Offset(offset) => format!("offset of {offset}"),
        SeriesEffect::MeterChange {
            last: Some(last),
            first: Some(first),
        } => {
            format!("meter change ({last} to {first})")
        }
        SeriesEffect::MeterChange { .. } => "meter change".to_owned(),
        SeriesEffect::Withdrawal(id) => return format!("withdrawal of {}", format_short_id(id)),
    };
    let end = (entry.to_ms).map(|to_ms| format!(" to {}", format_timestamp(to_ms)));
    format!(
        "{effect} on {:?} at site {:?} from {}{}",
        entry.variable,
        entry.site,
        format_timestamp(entry.from_ms),
        end.unwrap_or_default()
    )
}
