//! Rows of readings: streamed, paged, or exported by day.

use std::io::{BufWriter, Write};
use std::sync::Arc;

use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::IntoResponse;
use pastnet_client::rows::{Format, RowWriter};
use pastnet_evidence::Reading;
use pastnet_protocol::SensorId;
use pastnet_replica::{
    LimitedScan, QuorumStatus, ReadingKey, RowDetail, VerdictSet, get_channel_value,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::documentation::{FormatName, ParquetFile, RowFiles};
use super::exhibit::{TimeZoneParameter, take_time_zone};
use super::parquet_export::{plan_parts, write_parts};
use super::selection::{RowSelection, SensorFilter};
use crate::error::{ApiError, ApiResult};
use crate::key_cursor::{check_cursor_matches, decode_key_cursor};
use crate::parameters::{
    PageSize, Parameters, Parsed, RangeParameters, VerdictParameters, encode_cursor,
};
use crate::quorum_status::create_attested_response;
use crate::state::ReadPermit;
use crate::streaming::{CHUNK_BYTES, OMITTED_ROWS_HEADER, send_buffered_body, stream_body};
use crate::view::{ScopedWriter, View};

const DAY_MS: u64 = 86_400_000;
/// A page is built in memory, so a larger one counts as a bulk read.
const BULK_PAGE_SIZE: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FormatParameter {
    /// The format of the body. The default is `csv`.
    #[param(value_type = Option<FormatName>)]
    #[serde(default)]
    pub format: Parsed<Format>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AllRowsParameter {
    /// Also the rows without a certificate that only declared stations list or a certified reading
    /// refutes. They are read from the stations.
    #[param(value_type = Option<bool>)]
    #[serde(default)]
    pub all_rows: Parsed<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PagingParameters {
    /// Readings per page. Without it the whole range is streamed.
    #[param(value_type = Option<u32>, minimum = 1, maximum = 100_000)]
    limit: Option<Parsed<PageSize>>,
    /// From the `Link` header of the previous page.
    cursor: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DayParameter {
    /// The UTC day.
    #[param(format = Date, example = "2027-01-07")]
    day: String,
}

/// Which rows to write, and how.
#[derive(Clone, Copy)]
pub struct RowOptions {
    pub format: Format,
    pub verdicts: VerdictSet,
    pub has_all_rows: bool,
}

impl RowOptions {
    pub fn create_writer<W: Write + Send>(
        &self,
        view: &View,
        selection: &RowSelection,
        output: W,
    ) -> ApiResult<ScopedWriter<W>> {
        Ok(self.configure_writer(view, selection, RowWriter::new(self.format, output)?))
    }

    pub fn configure_writer<W: Write + Send>(
        &self,
        view: &View,
        selection: &RowSelection,
        writer: RowWriter<W>,
    ) -> ScopedWriter<W> {
        let writer = writer.with_all_rows(self.has_all_rows);
        view.limit_writer(writer.with_series(selection.series.clone()))
    }

    pub fn get_detail(&self) -> RowDetail {
        match self.verdicts {
            VerdictSet::VERIFIED => RowDetail::Values,
            _ if self.has_all_rows => RowDetail::AllRows,
            _ => RowDetail::DefaultRows,
        }
    }
}

/// Completes the file of `writer`, and returns its output and the header that counts the omitted rows.
pub fn finish_rows<W: Write + Send>(
    view: &View,
    mut writer: ScopedWriter<W>,
    quorum_status: &QuorumStatus,
) -> ApiResult<(HeaderMap, W)> {
    if let Some(as_of) = quorum_status
        .format_as_of()
        .filter(|_| quorum_status.has_quorum())
    {
        writer = writer.with_metadata("pastnet.as_of", as_of);
    }
    let fields = HeaderMap::from_iter([(OMITTED_ROWS_HEADER, writer.omitted_row_count().into())]);
    let fingerprint = view.get_registry().fingerprint().to_string();
    Ok((
        fields,
        writer
            .with_metadata("pastnet.root_fingerprint", fingerprint)
            .finish()?,
    ))
}

pub fn get_content_type(format: Format) -> [(header::HeaderName, &'static str); 1] {
    let content_type = match format {
        Format::Csv => "text/csv; charset=utf-8",
        Format::JsonLines => "application/jsonl",
        Format::Parquet => "application/vnd.apache.parquet",
    };
    [(header::CONTENT_TYPE, content_type)]
}

/// Readings with verdicts
///
/// The rows of `pastnet query`, for at least one condition on the sensors. A streamed response that
/// cannot be completed ends without its final chunk.
#[utoipa::path(
    get,
    path = "/api/v1/readings",
    params(
        SensorFilter,
        RangeParameters,
        TimeZoneParameter,
        VerdictParameters,
        AllRowsParameter,
        FormatParameter,
        PagingParameters
    ),
    responses(RowFiles)
)]
pub async fn get_readings(view: View, mut parameters: Parameters, request: Parts) -> ApiResult {
    let original_parameters = parameters.clone();
    let filter: SensorFilter = parameters.take_fields()?;
    let options = RowOptions {
        format: parameters.take_fields::<FormatParameter>()?.format.0,
        verdicts: (parameters
            .take_fields::<VerdictParameters>()?
            .get_verdicts())
        .unwrap_or(VerdictSet::ALL),
        has_all_rows: parameters.take_fields::<AllRowsParameter>()?.all_rows.0,
    };
    let (PagingParameters { limit, cursor }, range_ms) =
        (parameters.take_fields()?, parameters.take_range_ms()?);
    take_time_zone(&mut parameters, &view.get_registry())?;
    let cursor = (cursor.as_deref().map(decode_key_cursor).transpose())
        .map_err(|error| ApiError::invalid(format!("cursor is invalid: {error}")))?;
    parameters.reject_unknown()?;
    if filter.is_empty() {
        return Err(ApiError::invalid(
            "expected at least one of sensor, site, variable, attribute, bbox and cell",
        ));
    }
    let selection = RowSelection::from_filter(&view, filter, range_ms).await?;
    let content_type = get_content_type(options.format);
    let response = match limit {
        None if cursor.is_some() => return Err(ApiError::invalid("cursor requires limit")),
        None => {
            let permit = selection.acquire_permit(&view).await?;
            stream_rows(view, selection, options, permit, &request).await?
        }
        Some(Parsed(PageSize(limit))) => {
            // An unfiltered page reads little more than `limit` readings, however long the range is.
            let permit = match options.verdicts {
                VerdictSet::ALL => view.acquire_permit(limit > BULK_PAGE_SIZE).await?,
                _ => selection.acquire_permit(&view).await?,
            };
            read_limited_rows(
                &view,
                &selection,
                &options,
                (limit, cursor),
                &original_parameters,
                permit,
            )
            .await?
        }
    };
    Ok((content_type, response).into_response())
}

/// All readings of one UTC day as Parquet
///
/// The file's metadata has `pastnet.as_of`, `pastnet.root_fingerprint` and `pastnet.omitted_row_count`.
#[utoipa::path(
    get,
    path = "/api/v1/export",
    params(DayParameter, SensorFilter, AllRowsParameter),
    responses(ParquetFile)
)]
pub async fn export_day(view: View, mut parameters: Parameters, request: Parts) -> ApiResult {
    let day =
        jiff::civil::Date::strptime("%Y-%m-%d", parameters.take_fields::<DayParameter>()?.day)
            .map_err(|error| {
                ApiError::invalid(format!(
                    "day is invalid; expected a date such as 2027-01-07: {error}"
                ))
            })?;
    let from_ms = pastnet_deployment::time::parse_time_ms(&format!("{day}T00:00:00Z"))
        .map_err(ApiError::invalid)?;
    let filter: SensorFilter = parameters.take_fields()?;
    let cell_suffix = (filter.cell.map(|cell| format!("-cell-{}", cell.0))).unwrap_or_default();
    let options = RowOptions {
        format: Format::Parquet,
        verdicts: VerdictSet::ALL,
        has_all_rows: parameters.take_fields::<AllRowsParameter>()?.all_rows.0,
    };
    parameters.reject_unknown()?;
    let selection = RowSelection::from_filter(&view, filter, from_ms..from_ms + DAY_MS).await?;
    let permit = view.acquire_permit(true).await?;
    let response = stream_rows(view, selection, options, permit, &request).await?;
    let disposition = [(
        header::CONTENT_DISPOSITION,
        format!("attachment; filename=\"readings-{day}{cell_suffix}.parquet\""),
    )];
    Ok((get_content_type(Format::Parquet), disposition, response).into_response())
}

/// Streams the rows of `selection`. A chunk is taken only when the client has accepted the previous one,
/// so its verdicts are fresh.
async fn stream_rows(
    view: View,
    selection: RowSelection,
    options: RowOptions,
    permit: ReadPermit,
    request: &Parts,
) -> ApiResult {
    let selection = Arc::new(selection);
    stream_body(request, move |body| {
        let (_permit, mut quorum_status) = (permit, selection.quorum_status.clone());
        // Each write wakes the connection's task, and the Parquet library writes 8 KiB at a time.
        let output = match options.format {
            Format::Parquet => BufWriter::with_capacity(CHUNK_BYTES, body.clone()),
            _ => BufWriter::new(body.clone()),
        };
        let mut writer = options.create_writer(&view, &selection, output)?;
        let parts = match options.format {
            Format::Parquet => {
                body.wait_for(plan_parts(&view, &selection, &options, &mut quorum_status))??
            }
            _ => None,
        };
        let sensors = selection.sensors.iter().filter(|_| parts.is_none());
        let mut chunks = view.read_chunks(
            sensors.flat_map(|sensor| selection.list_ranges(*sensor)),
            options.get_detail(),
        );
        if let Some(parts) = parts {
            write_parts(
                (&view, &body),
                (&selection, options),
                parts,
                (&mut writer, &mut quorum_status),
            )?;
        }
        while let Some(mut chunk) = body.wait_for(chunks.read_chunk(&mut quorum_status))?? {
            if chunk.starts_page {
                body.report_quorum_status(&quorum_status)?;
            }
            (chunk.readings).retain(|reading| options.verdicts.contains(reading.verdict));
            selection.write_rows(
                &mut writer,
                (&chunk.registry, chunk.sensor),
                &chunk.readings,
            )?;
            if chunk.ends_page {
                writer.flush()?;
            }
            body.mark_if_sent(&mut quorum_status);
        }
        body.report_quorum_status(&quorum_status)?;
        let (fields, mut output) = finish_rows(&view, writer, &quorum_status)?;
        Ok(output.flush().map(|()| fields)?)
    })
    .await
}

/// Returns up to `limit` readings after `cursor`, with a `Link` header if more follow.
async fn read_limited_rows(
    view: &View,
    selection: &RowSelection,
    options: &RowOptions,
    (limit, cursor): (usize, Option<(SensorId, ReadingKey)>),
    parameters: &Parameters,
    permit: ReadPermit,
) -> ApiResult {
    let (mut writer, mut quorum_status) = (
        options.create_writer(view, selection, Vec::new())?,
        selection.quorum_status.clone(),
    );
    let (mut has_more, mut remaining_count, mut last_key) = (false, limit, None);
    let ranges = Vec::from_iter(
        (selection.sensors.iter()).flat_map(|sensor| selection.list_ranges(*sensor)),
    );
    for range in ranges {
        let sensor = range.sensor;
        let after = match cursor {
            Some((cursor_sensor, _)) if sensor < cursor_sensor => continue,
            Some((cursor_sensor, key)) if sensor == cursor_sensor => Some(key),
            _ => None,
        };
        let from_ms = after.map_or(0, |key| key.timestamp_ms);
        let mut match_count = 0;
        let is_selected = |reading: &Reading| {
            options.verdicts.contains(reading.verdict)
                && get_channel_value(reading, 0).is_some()
                && after.is_none_or(|key| {
                    reading.timestamp_ms > key.timestamp_ms || {
                        let reading_key = ReadingKey::new(reading);
                        let is_match = key.matches_key(reading_key);
                        match_count += usize::from(is_match);
                        !is_match && reading_key > key
                    }
                })
        };
        let scan = LimitedScan {
            sensor,
            definition: selection.catalog.get_sensor(sensor),
            range_ms: from_ms.clamp(range.from_ms, range.to_ms)..range.to_ms,
            is_descending: false,
            count: remaining_count + 1,
            detail: options.get_detail(),
        };
        let mut readings = (view.collect_readings(&scan, &mut quorum_status, is_selected)).await?;
        check_cursor_matches(match_count)?;
        has_more = readings.len() > remaining_count;
        readings.truncate(remaining_count);
        remaining_count -= readings.len();
        last_key = (readings
            .last()
            .map(|reading| (sensor, ReadingKey::new(reading))))
        .or(last_key);
        selection.write_rows(&mut writer, (&view.get_registry(), sensor), &readings)?;
        if has_more || !quorum_status.has_quorum() {
            break;
        }
    }
    let (mut fields, body) = finish_rows(view, writer, &quorum_status)?;
    if let Some(key) = last_key.filter(|_| has_more && quorum_status.has_quorum()) {
        let query = parameters.encode_with("cursor", &encode_cursor(&key));
        let link = format!("</api/v1/readings?{query}>; rel=\"next\"");
        fields.insert(
            header::LINK,
            HeaderValue::try_from(link).map_err(ApiError::internal)?,
        );
    }
    Ok(create_attested_response(
        &quorum_status,
        (fields, send_buffered_body(vec![body], permit)),
    ))
}
