//! Reads and encodes the parts of a large Parquet file in parallel.

use std::io::Write;
use std::sync::Arc;

use jiff::tz::TimeZone;
use pastnet_client::rows::{Interval, ParquetPart, RowWriter};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::read::SensorRange;
use pastnet_replica::{QuorumStatus, count_expected_readings, create_range};

use super::readings::RowOptions;
use super::selection::RowSelection;
use crate::error::ApiResult;
use crate::streaming::BodyWriter;
use crate::view::{ScopedWriter, View};
use crate::workers::run_jobs;

/// The expected readings after which a part ends.
const PART_READING_COUNT: u64 = 110_000;
/// A part is held in memory, encoded. A sensor's month, or a range that cannot be divided, may be this large.
const MAX_PART_READING_COUNT: u64 = 3_000_000;
/// A row group is written long after its verdicts were checked, so small chunks would make it no fresher.
const CHUNK_READING_COUNT: usize = 8192;

/// Divides the rows of `selection` into consecutive parts. Returns `None` if they are too few or too large.
pub async fn plan_parts(
    view: &View,
    selection: &RowSelection,
    options: &RowOptions,
    quorum_status: &mut QuorumStatus,
) -> ApiResult<Option<Vec<Vec<SensorRange>>>> {
    let (mut parts, mut part_count, now_ms) = (vec![Vec::new()], 0, get_wall_time_ms());
    for &sensor in &selection.sensors {
        let (definition, mut ranges) = (
            selection.catalog.get_sensor(sensor),
            selection.list_ranges(sensor),
        );
        let count_readings =
            |it: &SensorRange| count_expected_readings([definition], &(it.from_ms..it.to_ms));
        let mut pieces = Vec::new();
        if ranges.iter().map(count_readings).sum::<u64>() > 2 * PART_READING_COUNT {
            let until_ms = view
                .find_divisible_end_ms(&ranges, options.get_detail(), quorum_status)
                .await?;
            // A month of a sensor is one row group of the history table.
            while let Some(range) = ranges.first_mut() {
                let start_ms = range.from_ms.max(definition.installed_at_ms).min(now_ms);
                let end_ms = Interval::Months(1)
                    .find_period(&TimeZone::UTC, start_ms)
                    .end
                    .min(range.to_ms);
                if end_ms > until_ms.min(now_ms) || end_ms <= range.from_ms {
                    break;
                }
                pieces.push(vec![create_range(sensor, &(range.from_ms..end_ms))]);
                range.from_ms = end_ms;
                ranges.retain(|it| it.from_ms < it.to_ms);
            }
        }
        for piece in pieces
            .into_iter()
            .chain([ranges])
            .filter(|it| !it.is_empty())
        {
            if part_count >= PART_READING_COUNT {
                parts.push(Vec::new());
                part_count = 0;
            }
            part_count += piece.iter().map(count_readings).sum::<u64>();
            if part_count > MAX_PART_READING_COUNT {
                return Ok(None);
            }
            parts.last_mut().expect("there is a part").extend(piece);
        }
    }
    Ok((parts.len() > 1).then_some(parts))
}

/// Appends the rows of `parts` to `writer`, and adds their proofs to `quorum_status`.
pub fn write_parts<W: Write + Send>(
    (view, body): (&View, &BodyWriter),
    (selection, options): (&Arc<RowSelection>, RowOptions),
    parts: Vec<Vec<SensorRange>>,
    (writer, quorum_status): (&mut ScopedWriter<W>, &mut QuorumStatus),
) -> ApiResult<()> {
    // The headers can be sent while any part is being read.
    let mut initial = quorum_status.clone();
    initial.mark_sent();
    let jobs = parts.into_iter().map(|ranges| {
        let (view, selection, mut quorum_status) =
            (view.clone(), selection.clone(), initial.clone());
        async move {
            let chunks = view.read_chunks(ranges, options.get_detail());
            let mut chunks = chunks.with_chunk_size(CHUNK_READING_COUNT);
            let mut writer =
                options.configure_writer(&view, &selection, RowWriter::new_parquet_part()?);
            while let Some(mut chunk) = chunks.read_chunk(&mut quorum_status).await? {
                (chunk.readings).retain(|reading| options.verdicts.contains(reading.verdict));
                selection.write_rows(
                    &mut writer,
                    (&chunk.registry, chunk.sensor),
                    &chunk.readings,
                )?;
            }
            ApiResult::<(ParquetPart, _)>::Ok((writer.finish_part()?, quorum_status))
        }
    });
    run_jobs(body, jobs, |(part, part_quorum_status)| {
        quorum_status.merge(&part_quorum_status);
        body.report_quorum_status(quorum_status)?;
        Ok(writer.append_part(part)?)
    })
}
