//! The report's text and tables. `maud` escapes every interpolated text.

use std::collections::BTreeSet;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use pastnet_evidence::{Record, RecordBody, Registry, Verdict};
use pastnet_protocol::{CellId, StationId};
use pastnet_rows::{ChannelSpan, format_timestamp};

use super::plot::render_plot;
use super::text::{
    describe_duration, describe_findings, describe_gaps, describe_interval, describe_range,
    describe_row_counts,
};
use crate::report::{MAX_PLOTTED_SENSORS, Plots};
use crate::{Findings, SensorFindings};

/// Returns the report as one HTML document without scripts or external resources.
pub(super) fn render_report(registry: &Registry, findings: &Findings, plots: &Plots) -> String {
    let cells: BTreeSet<CellId> = findings
        .sensors
        .iter()
        .map(|sensor| sensor.id.cell())
        .collect();
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                title { "Exhibit of sensor readings" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { "Exhibit of sensor readings" }
                p {
                    "This report summarizes the " (findings.count_rows()) " rows of " code { "readings.csv" } ". "
                    "It proves nothing about other sensors or times. To check the rows and this report, obtain the root fingerprint from a source other "
                    "than this exhibit and run " code { "pastnet verify DIRECTORY --root FINGERPRINT" } "."
                }
                table { @for (label, text) in describe_findings(findings) { tr { th { (label) } td { (text) } } } }
                @if findings.sensors.len() > MAX_PLOTTED_SENSORS { p { "The first " (MAX_PLOTTED_SENSORS) " sensors are plotted." } }
                @for sensor in &findings.sensors {
                    (render_sensor(registry, sensor, plots))
                }
                @for cell in cells { (render_cell(registry, cell)) }
                (render_method(registry))
            }
        }
    };
    document.into_string()
}

fn render_sensor(registry: &Registry, findings: &SensorFindings, plots: &Plots) -> Markup {
    let devices = registry.list_site_sensors(&findings.site);
    html! {
        h2 { "Sensor " (findings.sensor) " at site " (findings.site) }
        table {
            tr { th { "Range" } td { (describe_range(findings)) } }
            tr { th { "Rows" } td { (describe_row_counts(findings)) } }
            tr { th { "Gaps" } td { (findings.gap_count) @for gap in describe_gaps(findings) { br; (gap) } } }
        }
        @for (ChannelSpan { variable, .. }, plot) in plots.list_spans(findings.id) {
            figure {
                (render_plot(plot, &findings.gaps, findings.compromise_time_ms))
                figcaption {
                    b { (variable.name) @if !variable.unit.is_empty() { " (" (variable.unit) ")" } } ": "
                    @for name in Verdict::NAMES { span class=(name) { "● " (name) } " " }
                    "— gaps are shaded"
                    @if findings.compromise_time_ms.is_some() { ", and the dashed line is the compromise time" }
                    "."
                }
            }
        }
        h3 { "Devices at this site" }
        table {
            tr { th { "Device" } th { "Installed" } th { "Sample period" } th { "Latitude, longitude" } }
            @for device in devices.iter().filter_map(|id| registry.get_sensor(*id)) {
                tr {
                    td { (device.name) }
                    td { (format_timestamp(device.installed_at_ms)) }
                    td { (device.sample_period_ms as f64 / 1000.0) " s" }
                    td { @if let Some(point) = device.coordinates { (point.latitude) ", " (point.longitude) } }
                }
            }
        }
        (render_declarations(registry, &findings.sensor, registry.list_sensor_declarations(findings.id)))
    }
}

fn render_cell(registry: &Registry, cell: CellId) -> Markup {
    let get_name = |id: StationId| registry.get_station(id).map_or("", |station| &station.name);
    html! {
        h2 { "Notaries of cell " (cell.0) }
        table {
            tr { th { "Slot" } th { "Station" } th { "Region" } th { "Tenure" } }
            @for tenure in registry.list_tenures(cell) {
                tr {
                    td { (tenure.slot) }
                    td { (get_name(tenure.station)) }
                    td { (registry.get_station(tenure.station).map_or("", |station| &station.region)) }
                    td { (describe_interval(tenure.since_ms, tenure.until_ms.unwrap_or(u64::MAX))) }
                }
            }
        }
        @for tenure in registry.list_tenures(cell) {
            (render_declarations(registry, get_name(tenure.station), registry.list_station_declarations(tenure.station)))
        }
    }
}

/// Lists `declarations` with their withdrawals, in order of issue.
fn render_declarations(registry: &Registry, subject_name: &str, declarations: &[Record]) -> Markup {
    let mut records: Vec<&Record> = (declarations.iter())
        .flat_map(|record| {
            registry
                .list_withdrawals(&record.id())
                .iter()
                .chain([record])
        })
        .collect();
    records.sort_by_key(|record| (record.get_issued_at_ms(), record.id()));
    let abbreviate = |id: &[u8; 32]| hex::encode(&id[..6]);
    html! {
        @if !records.is_empty() {
            h3 { "Declarations about " (subject_name) }
            table {
                tr { th { "Record" } th { "Issued" } th { "By" } th { "Statement" } }
                @for record in records {
                    tr {
                        th { code { (abbreviate(&record.id())) } }
                        td { (format_timestamp(record.get_issued_at_ms())) }
                        td { (registry.get_signer_name(record.get_signer()).unwrap_or_default()) }
                        td {
                            @match record.get_body() {
                                RecordBody::Declaration(declaration) => {
                                    "Compromised from " (format_timestamp(declaration.at_ms)) ": " (declaration.reason)
                                }
                                RecordBody::Withdrawal(withdrawal) => {
                                    "Withdraws " code { (abbreviate(&withdrawal.declaration)) } ": " (withdrawal.reason)
                                }
                                _ => {}
                            }
                            @if !registry.is_record_effective(record) { " (void: the signing key is revoked)" }
                        }
                    }
                }
            }
        }
    }
}

fn render_method(registry: &Registry) -> Markup {
    let parameters = registry.parameters();
    let quorum = parameters.quorum;
    html! {
        h2 { "Method" }
        p {
            "When a sensor takes a reading, it computes a one-way witness for each of " (quorum.slot_count())
            " notary stations and erases the keys that it used. Each notary checks its own witness and signs the "
            "reading with a key that it erases within the hour. A reading is " b { "verified" } " if " (quorum.size())
            " notaries signed it, and " b { "tainted" } " if it was taken or received after the sensor's declared "
            "compromise. It is " b { "unverifiable" } " if it lacks proof for a stated reason, and " b { "pending" }
            " if proof may still arrive. At least " (quorum.size()) " notaries signed a list of all that they held, "
            "so no saved reading or declaration can be left out, and a gap means that no reading had been saved."
        }
        h2 { "Assumptions and limits" }
        ul {
            li { "The root fingerprint is the observatory's, which holds the root key and issued the sensors' keys. "
                 "Only external timestamps bound what it could have fabricated afterwards." }
            li { "At most " (quorum.k) " of a cell's notaries were captured, without a declaration, within "
                 (describe_duration(parameters.witness_retention_ms)) " of a reading." }
            li { "Verified means authentic, not accurate: a misplaced probe gives authentic readings." }
            li { "Between the theft of a sensor and its declaration, the thief's current readings verify." }
            li { "Declarations made after the as-of time are not included. " code { "pastnet verify --records" } " applies them." }
        }
    }
}
