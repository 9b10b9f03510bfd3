//! The report's plots, as inline SVG.

use std::collections::BTreeMap;

use maud::{Markup, html};
use pastnet_rows::format_timestamp;

use crate::Gap;
use crate::report::{Extent, Plot};

const WIDTH: f64 = 640.0;
const HEIGHT: f64 = 150.0;

/// Draws each bucket as a bar from its least to its greatest value, over the shaded `gaps`.
pub(super) fn render_plot(plot: &Plot, gaps: &[Gap], compromise_time_ms: Option<u64>) -> Markup {
    let Some(total) = plot
        .list_buckets()
        .map(|(_, extent)| extent)
        .reduce(Extent::merge)
    else {
        return html! { p { "No values." } };
    };
    let round = |coordinate: f64| (coordinate * 10.0).round() / 10.0;
    let get_x = |time_ms: u64| {
        let offset_ms = time_ms.clamp(total.first_ms, total.last_ms) - total.first_ms;
        round(WIDTH * offset_ms as f64 / (total.last_ms - total.first_ms).max(1) as f64)
    };
    let value_span = total.maximum - total.minimum;
    let get_y = |value: f64| {
        round(
            HEIGHT
                * if value_span > 0.0 {
                    (total.maximum - value) / value_span
                } else {
                    0.5
                },
        )
    };
    let mut paths: BTreeMap<&str, String> = BTreeMap::new();
    for (verdict, extent) in plot.list_buckets() {
        let bar = format!(
            "M{} {}V{}",
            get_x(extent.first_ms),
            get_y(extent.maximum),
            get_y(extent.minimum)
        );
        paths.entry(verdict.name()).or_default().push_str(&bar);
    }
    html! {
        svg viewBox="-80 -8 730 180" role="img" aria-label="Values over time" {
            @for gap in gaps {
                rect.gap x=(get_x(gap.from_ms)) width=(round(get_x(gap.to_ms) - get_x(gap.from_ms))) height=(HEIGHT) {}
            }
            rect.frame width=(WIDTH) height=(HEIGHT) {}
            @for (name, path) in &paths { path class=(name) d=(path) {} }
            @if let Some(time_ms) = compromise_time_ms.filter(|time_ms| (total.first_ms..=total.last_ms).contains(time_ms)) {
                line.compromise x1=(get_x(time_ms)) x2=(get_x(time_ms)) y2=(HEIGHT) {}
            }
            text x="-6" y="4" text-anchor="end" { (total.maximum as f32) }
            text x="-6" y=(HEIGHT) text-anchor="end" { (total.minimum as f32) }
            text y=(HEIGHT + 16.0) { (format_timestamp(total.first_ms)) }
            text x=(WIDTH) y=(HEIGHT + 16.0) text-anchor="end" { (format_timestamp(total.last_ms)) }
        }
    }
}
