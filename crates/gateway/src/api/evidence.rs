//! One reading with the notaries that vouched for it and an explanation of its verdict.

use axum::Json;

use pastnet_client::rows::{ChannelLabels, SensorSeries, format_timestamp};
use pastnet_client::{ClientError, Page};
use pastnet_evidence::{Reading, Registry, StatementKind, Verdict, get_period_start_ms};
use pastnet_protocol::{Payload, SensorId};
use pastnet_replica::{QuorumStatus, RowValues, SpanEvaluator, split_claimed_value};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::selection::{SensorParameter, resolve_one_sensor};
use crate::catalog::Catalog;
use crate::error::{ApiError, ApiResult};
use crate::parameters::{Parameters, Parsed, Time, VerdictName};
use crate::quorum_status::create_attested_response;
use crate::view::View;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ReadingParameters {
    /// The reading's index.
    #[param(value_type = u32)]
    index: Parsed<u32>,
    /// The reading's timestamp.
    #[param(value_type = String, format = DateTime)]
    timestamp: Parsed<Time>,
}

#[derive(Serialize, ToSchema)]
struct Evidence {
    quorum_size: usize,
    slot_count: usize,
    /// More than one only if readings conflict.
    items: Vec<ReadingEvidence>,
}

#[derive(Serialize, ToSchema)]
struct ReadingEvidence {
    index: u32,
    #[schema(format = DateTime)]
    timestamp: String,
    values: Vec<ChannelValue>,
    verdict: VerdictName,
    reason: Option<&'static str>,
    explanation: String,
    #[schema(format = DateTime)]
    received_at: Option<String>,
    clock_error_ms: Option<u64>,
    vouches: Vec<Vouch>,
}

#[derive(Serialize, ToSchema)]
struct ChannelValue {
    variable: String,
    value: Option<String>,
    claimed_value: Option<String>,
    unit: String,
    qualifier: Option<String>,
    corrected_value: Option<String>,
    /// The id of the rating, if the variable is derived.
    rating: Option<String>,
}

impl ChannelValue {
    fn new(variable: String, unit: String, row: RowValues) -> Self {
        Self {
            variable,
            value: row.value.map(|value| value.to_string()),
            claimed_value: row.claimed_value.map(|value| value.to_string()),
            unit,
            qualifier: row.qualifier,
            corrected_value: row.corrected_value.map(|value| value.to_string()),
            rating: row.rating.map(hex::encode),
        }
    }
}

#[derive(Serialize, ToSchema)]
struct Vouch {
    station: String,
    /// `testimony` or `seal`.
    kind: &'static str,
    /// The station's own receive time, which a seal does not state.
    #[schema(format = DateTime)]
    received_at: Option<String>,
    #[schema(format = DateTime)]
    key_period_start: String,
    /// Whether the station is declared captured in or before that key period, or the signature can rest on
    /// the secret of a declared predecessor.
    is_declared: bool,
}

/// Who vouched for one reading, and why it has its verdict
#[utoipa::path(
    get, path = "/api/v1/evidence", params(SensorParameter, ReadingParameters),
    responses((status = OK, description = "The signatures, as a quorum of stations holds them.", body = Evidence)),
)]
pub async fn get_evidence(view: View, mut parameters: Parameters) -> ApiResult {
    let ReadingParameters {
        index: Parsed(index),
        timestamp: Parsed(Time(timestamp_ms)),
    } = parameters.take_fields()?;
    let (catalog, sensor) = resolve_one_sensor(&view, &mut parameters).await?;
    parameters.reject_unknown()?;
    let _permit = view.acquire_permit(false).await?;
    let mut pages = view.read_evidence(sensor, timestamp_ms);
    let (mut items, mut quorum_status) = (Vec::new(), QuorumStatus::default());
    while let Some(pages) = &mut pages
        && let Some(result) = pages.next().await
    {
        if let Err(ClientError::NoQuorum { .. }) = result {
            quorum_status.add_time(sensor.cell(), None);
            break;
        }
        let page = result?;
        quorum_status.add_page(&page);
        for reading in page
            .series
            .iter()
            .flat_map(|series| &series.readings)
            .filter(|reading| {
                reading.index == index && view.contains_row(&page.registry, sensor, timestamp_ms)
            })
        {
            items.push(describe_reading(&catalog, &page, sensor, reading)?);
        }
    }
    if items.is_empty() {
        let message = format!(
            "no reading has index {index} and timestamp {}",
            format_timestamp(timestamp_ms)
        );
        return Err(if quorum_status.has_quorum() {
            ApiError::not_found(message)
        } else {
            ApiError::no_quorum("the sensor's cell has no quorum")
        });
    }
    let quorum = catalog.registry.parameters().quorum;
    Ok(create_attested_response(
        &quorum_status,
        Json(Evidence {
            quorum_size: quorum.size(),
            slot_count: quorum.slot_count(),
            items,
        }),
    ))
}

fn format_seconds(seconds: u32) -> String {
    format_timestamp(u64::from(seconds) * 1000)
}

fn describe_reading(
    catalog: &Catalog,
    page: &Page,
    sensor: SensorId,
    reading: &Reading,
) -> ApiResult<ReadingEvidence> {
    let (mut values, mut derived_values) = (Vec::new(), Vec::new());
    for mut evaluator in SpanEvaluator::list_all(&SensorSeries::new(&page.registry, sensor)) {
        if let Some(row) = evaluator.evaluate_row(reading) {
            let variable = evaluator.span.variable.into_owned();
            let value = ChannelValue::new(variable.name, variable.unit, row);
            match evaluator.span.stage {
                None => values.push(value),
                Some(_) => derived_values.push(value),
            }
        }
    }
    // No span has the channels beyond the description.
    for (channel, value) in Payload::decode(&reading.payload)
        .iter()
        .flat_map(Payload::values)
        .enumerate()
        .skip(values.len())
    {
        let labels = ChannelLabels::at_time(&page.registry, sensor, channel, reading.timestamp_ms)?;
        let (value, claimed_value) = split_claimed_value(reading, value);
        let row = RowValues {
            value,
            claimed_value,
            corrected_value: value,
            ..RowValues::default()
        };
        values.push(ChannelValue::new(labels.variable, labels.unit, row));
    }
    values.append(&mut derived_values);
    let exposures = page.registry.list_exposures(sensor.cell());
    let vouches = page
        .list_vouches(sensor, reading)
        .into_iter()
        .map(|vouch| Vouch {
            station: catalog.get_station_label(&page.registry, vouch.station),
            kind: if vouch.kind == StatementKind::Seal {
                "seal"
            } else {
                "testimony"
            },
            received_at: (vouch.kind == StatementKind::Testimony)
                .then(|| format_seconds(vouch.received_s)),
            key_period_start: format_timestamp(get_period_start_ms(vouch.key_period)),
            is_declared: page
                .registry
                .get_capture_period(vouch.station)
                .is_some_and(|period| period <= vouch.key_period)
                || exposures.iter().any(|exposure| {
                    exposure.has_key(vouch.station, vouch.key_period)
                        && exposure.has_reading(reading.timestamp_ms, vouch.received_s)
                }),
        });
    Ok(ReadingEvidence {
        index: reading.index,
        timestamp: format_timestamp(reading.timestamp_ms),
        values,
        verdict: reading.verdict.into(),
        reason: reading.verdict.reason(),
        explanation: explain_verdict(&page.registry, sensor, reading.verdict),
        received_at: reading.received_at_s.map(format_seconds),
        clock_error_ms: reading.get_clock_error_ms(),
        vouches: vouches.collect(),
    })
}

fn explain_verdict(registry: &Registry, sensor: SensorId, verdict: Verdict) -> String {
    let quorum = registry.parameters().quorum;
    let (quorum_size, slot_count) = (quorum.size(), quorum.slot_count());
    let compromise_time = registry
        .get_compromise_time_ms(sensor)
        .map(format_timestamp)
        .unwrap_or_default();
    match verdict {
        Verdict::Verified => format!(
            "At least {quorum_size} of the {slot_count} notaries each checked a witness that only this sensor could compute, and signed \
             for exactly this index, time and value. This proves by which sensor and when the reading was taken, not that the probe was accurate."
        ),
        Verdict::AfterCompromise => format!(
            "This sensor was declared compromised from {compromise_time}, and the reading is dated at or after that time. Whoever \
             holds the sensor's keys could have produced it, so the notaries' signatures no longer prove that it is genuine."
        ),
        Verdict::ReceivedAfterCompromise | Verdict::TaintedByReceiveTime => format!(
            "This sensor was declared compromised from {compromise_time}. The reading is dated earlier, but it has no proof of \
             arrival before that time, so whoever holds the sensor's keys could have backdated it. It is verified if such a proof turns up."
        ),
        Verdict::Conflict => "A certified reading has the same index, or its index and time contradict this one's. Both cannot be genuine.".into(),
        Verdict::ClockUnknown => "The sensor had not synchronized its clock when it took this reading, and it arrived more than 35 minutes after its timestamp, which is only a lower bound.".into(),
        Verdict::Late => "The reading reached the notaries after the maximum delivery delay. Whoever opened a stopped sensor later could have dated it back.".into(),
        Verdict::Retired => "The reading is dated after this sensor's end of service, and reached the notaries after they had stored that record.".into(),
        Verdict::NotariesCompromised => format!(
            "Notaries that signed for this reading have been declared captured. It needs {} signatures that predate any capture, and has fewer.",
            quorum.k + 1
        ),
        Verdict::Expired => format!("Fewer than {quorum_size} notaries received a valid witness for this reading within the retention time."),
        Verdict::NoQuorum => format!(
            "Fewer than {quorum_size} of the {slot_count} notaries answer at the moment, so a declaration could be hidden. No other verdict \
             is given until they do."
        ),
        Verdict::AwaitingWitnesses => format!(
            "Fewer than {quorum_size} notaries have signed for this reading so far. Its witnesses travel with the sensor's next readings, \
             so this normally resolves within a minute."
        ),
        Verdict::WitnessMismatch => "The witnesses that the notaries received do not match this reading. It or a neighbouring reading \
             was altered, forged or lost."
            .into(),
    }
}
