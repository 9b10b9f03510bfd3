//! Writes a log like the basin's, for `benchmarks/public-log.sh`.
//!
//! Arguments: a directory and a number of days. It writes `DIRECTORY/log` and `DIRECTORY/policy.txt`, and
//! skips the files that exist. The log of fewer days is a prefix of that of more.

use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use pastnet_evidence::{RootFingerprint, hash_leaf};
use pastnet_log::test_support::MemoryLog;
use pastnet_log::{Entry, HEAD_PATH, NumberSet, RecordEntry, SealEntry, SensorGroup};
use pastnet_protocol::{CellId, SensorId};

const CELL_COUNT: u16 = 42;
const CELL_SENSOR_COUNT: u32 = 950;
const DAILY_RECORD_COUNT: u64 = 24;
/// About 2% of the sensors are silent in each hour.
const SILENT_SENSOR_COUNT: usize = 16;
const HOUR_MS: u64 = 3_600_000;
const START_MS: u64 = 1_400_000_400_000;

fn create_seal(hour: u64, cell: CellId) -> Entry {
    let commitment = hash_leaf(&(hour << 16 | u64::from(cell.0)).to_be_bytes());
    let first = SensorId::new(cell, 0).0;
    let pairs = commitment.as_chunks().0.iter().take(SILENT_SENSOR_COUNT);
    let offsets = pairs.map(|pair| u32::from(u16::from_be_bytes(*pair)) % CELL_SENSOR_COUNT);
    let mut silent = Vec::from_iter(offsets.map(|offset| first + 1 + offset));
    silent.extend([first, first + CELL_SENSOR_COUNT + 1]);
    silent.sort_unstable();
    let group = SensorGroup {
        first_ms: START_MS + hour * HOUR_MS,
        last_ms: START_MS + (hour + 1) * HOUR_MS - 1,
        sensors: NumberSet::from_ranges(silent.windows(2).map(|it| it[0] + 1..=it[1] - 1)),
    };
    Entry::Seal(SealEntry {
        cell,
        is_certified: true,
        commitment,
        groups: vec![group],
    })
}

fn create_record(number: u64) -> Entry {
    let cell = CellId((number % u64::from(CELL_COUNT)) as u16);
    let sensor = SensorId::new(cell, 1 + (number / 7 % u64::from(CELL_SENSOR_COUNT)) as u32);
    let time_ms = START_MS + number * 24 * HOUR_MS / DAILY_RECORD_COUNT;
    Entry::Record(RecordEntry {
        id: hash_leaf(&number.to_le_bytes()[..7]),
        kind: "site_series".into(),
        effect: "shift".into(),
        issued_at_ms: time_ms,
        from_ms: time_ms,
        to_ms: u64::MAX,
        cell: Some(cell),
        station: None,
        sensors: NumberSet::from_iter([sensor.0]),
        homes: NumberSet::default(),
        references: Vec::new(),
    })
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [directory, day_count] = &arguments[..] else {
        anyhow::bail!("expected the arguments DIRECTORY and DAYS");
    };
    let (directory, day_count) = (Path::new(directory), day_count.parse::<u64>()?);
    let mut log = MemoryLog::new(RootFingerprint([1; 32]));
    for day in 0..day_count {
        let hours = 24 * day..24 * (day + 1);
        let cells = |hour| (0..CELL_COUNT).map(move |cell| create_seal(hour, CellId(cell)));
        let numbers = DAILY_RECORD_COUNT * day..DAILY_RECORD_COUNT * (day + 1);
        let entries = Vec::from_iter(hours.flat_map(cells).chain(numbers.map(create_record)));
        log.append(&entries, START_MS + (day + 1) * 24 * HOUR_MS);
    }
    log.append(&[], UNIX_EPOCH.elapsed()?.as_millis() as u64);
    for (name, bytes) in &log.files {
        let path = directory.join("log").join(name);
        if name == HEAD_PATH || !path.exists() {
            std::fs::create_dir_all(path.parent().context("the path has no parent")?)?;
            std::fs::write(path, bytes)?;
        }
    }
    std::fs::write(directory.join("policy.txt"), log.format_policy())?;
    println!("{} entries", log.get_size());
    Ok(())
}
