//! Measures the sealed size and the coding time of columns of logger files.
//!
//! Usage: `segment_size FILE COLUMN [FILE COLUMN]...`. Each column fills one hourly segment of 950
//! sensors, with five signatures. The last row is a segment that mixes all the columns.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use pastnet_evidence::{KEY_PROOF_BYTES, LeafWriter, Signature};
use pastnet_protocol::{CellId, ClockError, Decimal, Payload, ReadingRef, SensorId, StationId};
use pastnet_storage::{Segment, SegmentReader};
use pastnet_table::logger::{ColumnOptions, LoggerColumn};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CELL: CellId = CellId(0);
const SENSOR_COUNT: usize = 950;
const READINGS_PER_SENSOR: usize = 360;
const START_MS: u64 = 1_800_000_000_000;

/// Neighbouring sensors get consecutive windows of a series, every other one reversed, so that
/// the compressor finds no copies that real sensors would not produce.
fn create_leaves(all_series: &[Vec<Option<Decimal>>]) -> Result<Vec<Vec<u8>>, Box<dyn Error>> {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut leaves = Vec::new();
    for number in 0..SENSOR_COUNT {
        let series = &all_series[random.random_range(0..all_series.len())];
        let values = series
            .iter()
            .cycle()
            .skip(number / 2 * READINGS_PER_SENSOR % series.len());
        let mut values: Vec<_> = values.take(READINGS_PER_SENSOR).collect();
        if number % 2 == 1 {
            values.reverse();
        }
        let mut writer = LeafWriter::new(SensorId::new(CELL, number as u32));
        let (first_index, phase_ms) = (
            random.random_range(0..30_000_000),
            random.random_range(0..10_000),
        );
        for (offset, value) in (0..).zip(values) {
            let timestamp_ms = START_MS + phase_ms + u64::from(offset) * 10_000;
            // Batching adds up to 100 ms, and 2% of the frames are retransmitted after 1 to 2 s.
            let retry_ms = if random.random_bool(0.02) {
                random.random_range(1000..2000)
            } else {
                0
            };
            // With windows of 3, the third of 7 slots gets its witness in this block or in the next.
            let witness_delay_ms = if (first_index + offset) % 3 == 0 {
                0
            } else {
                10_000
            };
            let received_ms =
                timestamp_ms + witness_delay_ms + random.random_range(0..100) + retry_ms;
            let payload = Payload::encode(ClockError::from_ms(4100), 0, &[*value])?;
            let reading = ReadingRef {
                index: first_index + offset,
                timestamp_ms,
                payload: &payload,
            };
            writer.push(reading, (received_ms / 1000) as u32);
        }
        leaves.push(writer.finish());
    }
    Ok(leaves)
}

/// Prints one table row and returns its bytes per reading.
fn measure_segment(name: &str, all_series: &[Vec<Option<Decimal>>]) -> Result<f64, Box<dyn Error>> {
    let leaves = create_leaves(all_series)?;
    let reading_count = (SENSOR_COUNT * READINGS_PER_SENSOR) as f64;
    let start = Instant::now();
    let mut segment = Segment::build(CELL, &leaves)?;
    let build_ns = start.elapsed().as_nanos() as f64 / reading_count;
    let key_proof = vec![0; KEY_PROOF_BYTES];
    segment.set_signatures(vec![
        Signature {
            station: StationId(0),
            period: 0,
            key_proof,
            bytes: [0; 64]
        };
        5
    ]);
    let bytes = segment.to_bytes();
    let start = Instant::now();
    let decoded = SegmentReader::from_bytes(&bytes)?.read_all_leaves()?;
    let decode_ns = start.elapsed().as_nanos() as f64 / reading_count;
    assert!(decoded == leaves, "{name} did not round-trip");
    let size = bytes.len() as f64 / reading_count;
    println!("| {name} | {size:.2} | {build_ns:.0} | {decode_ns:.0} |");
    Ok(size)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (pairs @ [_, ..], []) = arguments.as_chunks() else {
        return Err("usage: segment_size FILE COLUMN [FILE COLUMN]...".into());
    };
    println!("| Series | Bytes per reading | Build ns | Decode ns |\n|---|---|---|---|");
    let (mut all_series, mut sizes) = (Vec::new(), Vec::new());
    for [path, column] in pairs {
        let series = LoggerColumn::read(Path::new(path), column, &ColumnOptions::default())?.values;
        let file_name = path.rsplit('/').next().unwrap_or(path);
        sizes.push(measure_segment(
            &format!("{file_name} `{column}`"),
            std::slice::from_ref(&series),
        )?);
        all_series.push(series);
    }
    measure_segment("All, mixed", &all_series)?;
    sizes.sort_by(f64::total_cmp);
    println!(
        "Median: {:.2}",
        (sizes[(sizes.len() - 1) / 2] + sizes[sizes.len() / 2]) / 2.0
    );
    Ok(())
}
