//! The gateway's Prometheus metrics: its own counters, and the state of the deployment, which serves
//! the alerts where the stations cannot be scraped.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use pastnet_archiver::ArchiveMetrics;
use pastnet_health::Health;
use pastnet_protocol::CellId;
use prometheus::core::{Atomic, Collector, GenericCounterVec, GenericGaugeVec};
use prometheus::{CounterVec, GaugeVec, IntCounterVec, Opts, Registry, TextEncoder};

use crate::state::Gateway;

/// The reports behind a [`Health`] cost each station about 11 bytes for each sensor of its cell.
const MAX_HEALTH_AGE: Duration = Duration::from_secs(120);
const INVALID_DEFINITION: &str = "the metrics have valid and distinct names";

/// Label values come from the code, the configuration or the registry, never from a request.
pub struct Metrics {
    registry: Registry,
    requests: IntCounterVec,
    request_seconds: CounterVec,
    rollup_days: IntCounterVec,
    pub archive: ArchiveMetrics,
}

fn create_registry() -> Registry {
    Registry::new_custom(Some("pastnet_gateway".into()), None).expect(INVALID_DEFINITION)
}

fn register_metric<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect(INVALID_DEFINITION);
    (registry.register(Box::new(metric.clone()))).expect(INVALID_DEFINITION);
    metric
}

fn add_counter<P: Atomic + 'static>(
    registry: &Registry,
    name: &str,
    help: &str,
    labels: &[&str],
) -> GenericCounterVec<P> {
    register_metric(
        registry,
        GenericCounterVec::new(Opts::new(name, help), labels),
    )
}

fn add_gauge<P: Atomic + 'static>(
    registry: &Registry,
    name: &str,
    help: &str,
    labels: &[&str],
) -> GenericGaugeVec<P> {
    register_metric(
        registry,
        GenericGaugeVec::new(Opts::new(name, help), labels),
    )
}

impl Default for Metrics {
    fn default() -> Self {
        let registry = create_registry();
        Self {
            requests: add_counter(
                &registry,
                "requests_total",
                "Responses by route and status.",
                &["route", "status"],
            ),
            request_seconds: add_counter(
                &registry,
                "request_seconds_total",
                "Time until the response headers, by route.",
                &["route"],
            ),
            rollup_days: add_counter(
                &registry,
                "rollup_days_total",
                "Days that answers took from the history table's rollups.",
                &[],
            ),
            archive: ArchiveMetrics {
                archived_objects: add_counter(
                    &registry,
                    "archived_objects_total",
                    "Objects written to the archive, by kind.",
                    &["kind"],
                ),
                damaged_objects: add_counter(
                    &registry,
                    "archive_damaged_objects_total",
                    "Damaged objects that the archive's audit has found, by kind.",
                    &["kind"],
                ),
                archive_failures: add_counter(
                    &registry,
                    "archive_failures_total",
                    "Failed archive steps, which are retried, by step.",
                    &["step"],
                ),
                last_archive_pass_seconds: add_gauge(
                    &registry,
                    "last_archive_pass_timestamp_seconds",
                    "When an archive pass last ended without a failure; 0 if none has.",
                    &[],
                ),
                unanchored_seals: add_gauge(
                    &registry,
                    "unanchored_seals",
                    "Archived seals that await a timestamp token, by authority.",
                    &["authority"],
                ),
                log_entries: add_gauge(
                    &registry,
                    "log_entries",
                    "The size of the public log.",
                    &[],
                ),
                log_up_to_date_seconds: add_gauge(
                    &registry,
                    "log_up_to_date_timestamp_seconds",
                    "When all that was archived was last logged, and cosigned by a majority.",
                    &[],
                ),
                last_cosignature_seconds: add_gauge(
                    &registry,
                    "last_cosignature_timestamp_seconds",
                    "When a cosigner last signed the log's tree head; 0 if it never has.",
                    &["cosigner"],
                ),
            },
            registry,
        }
    }
}

impl Metrics {
    pub fn record_rollup_days(&self, day_count: usize) {
        (self.rollup_days.with_label_values::<&str>(&[])).inc_by(day_count as u64);
    }

    pub fn record_request(&self, route: &str, status: u16, duration: Duration) {
        (self
            .requests
            .with_label_values(&[route, &status.to_string()]))
        .inc();
        (self.request_seconds.with_label_values(&[route])).inc_by(duration.as_secs_f64());
    }
}

/// Returns the gauges of the served cells and of the problems in `health`.
fn collect_deployment_metrics(gateway: &Gateway, health: &Health) -> Registry {
    let (metrics, registry) = (create_registry(), gateway.client.get_registry());
    let problems: GaugeVec = add_gauge(
        &metrics,
        "problem",
        "1 for each problem that `pastnet status` reports.",
        &["cause", "subject"],
    );
    for (cause, subjects) in &health.problems {
        let cause = serde_json::json!(cause);
        for subject in subjects {
            let labels = [cause.as_str().unwrap_or_default(), subject];
            problems.with_label_values(&labels).set(1.0);
        }
    }
    let mut gauges = std::collections::BTreeMap::<&str, GaugeVec>::new();
    for cell in gateway.replica.list_cells().unwrap_or_default() {
        let report = (health.cells.iter()).find(|report| CellId(report.id) == cell.id);
        let silent_sensors =
            (health.silent_sensors.iter()).filter(|silent| silent.sensor.cell() == cell.id);
        let sample_rate = (registry.list_cell_sensors(cell.id))
            .filter(|(sensor, _)| !registry.is_sensor_retired(*sensor))
            .map(|(_, definition)| 1000.0 / definition.sample_period_ms as f64);
        let convert_count = |count: Option<u64>| count.map(|count| count as f64);
        let convert_ms =
            |time_ms: Option<u64>| convert_count(time_ms).map(|time_ms| time_ms / 1000.0);
        #[rustfmt::skip]
        let samples = [
            ("replica_as_of_timestamp_seconds", "The as-of time of the latest quorum proof, or 0.", convert_ms(Some(cell.get_proof().map_or(0, |proof| proof.as_of_ms)))),
            ("replica_incomplete_sensors", "Sensors of which the replica lacks readings.", Some(cell.count_incomplete_sensors() as f64)),
            ("replica_received_readings", "Readings that came from the stations since the start, with each repeat.", convert_count(Some(cell.count_received_readings()))),
            ("unreviewed_sensors", "Sensors that the cell has declared and no operator has reviewed.", convert_count(Some(registry.count_unreviewed_sensors(cell.id)))),
            ("silent_sensors", "Sensors whose readings are overdue. Absent while no station of the cell serves.", report.filter(|report| report.serving_count > 0).map(|_| silent_sensors.count() as f64)),
            ("sample_rate_hertz", "The readings per second that the sensors in service take.", Some(sample_rate.sum())),
            ("serving_slots", "Slots that count towards a quorum.", report.map(|report| report.serving_count as f64)),
            ("seal_copies", "The least number of copies of a seal on the stations that answer.", report.map(|report| report.copy_count as f64)),
            ("unsealed_readings", "Readings that no seal holds yet.", convert_count(report.and_then(|report| report.unsealed_readings))),
            ("uncertified_readings", "Readings without a certificate.", convert_count(report.and_then(|report| report.pending_readings))),
            ("skipped_samples", "Samples that sensors skipped since the stations started.", convert_count(report.and_then(|report| report.skipped_samples))),
            ("last_seal_timestamp_seconds", "When a seal was last stored.", convert_ms(report.and_then(|report| report.last_seal_ms))),
        ];
        for (name, help, value) in samples {
            let gauge =
                (gauges.entry(name)).or_insert_with(|| add_gauge(&metrics, name, help, &["cell"]));
            if let Some(value) = value {
                gauge.with_label_values(&[cell.id.0.to_string()]).set(value);
            }
        }
    }
    metrics
}

/// The Prometheus metrics of the gateway and of the deployment
#[utoipa::path(get, path = "/metrics", responses((status = OK, description = "The metrics.", content_type = "text/plain")))]
pub async fn get_metrics(State(gateway): State<Arc<Gateway>>) -> impl IntoResponse {
    let health = gateway.get_health(MAX_HEALTH_AGE).await;
    let mut families = gateway.metrics.registry.gather();
    families.extend(collect_deployment_metrics(&gateway, &health).gather());
    let text = (TextEncoder::new().encode_to_string(&families))
        .expect("`gather` returns only valid families");
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
}
