//! Usage: `generate_snapshots DIRECTORY SEED STEP_COUNT`. Writes a seeded archive with its history table to
//! `DIRECTORY/archive`, and the rows of a query at the time of each snapshot to `DIRECTORY/VERSION.jsonl`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/table/basin.rs"]
mod basin;

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail};
use pastnet_evidence::test_support::START_MS;
use pastnet_evidence::{SeriesEffect, Subject};
use pastnet_rows::{DAY_MS, Format, RowWriter};

fn main() -> Result<()> {
    let [_, directory, seed, step_count] = &Vec::from_iter(std::env::args())[..] else {
        bail!("expected DIRECTORY SEED STEP_COUNT");
    };
    let (directory, step_count) = (Path::new(directory), step_count.parse::<u32>()?);
    std::fs::create_dir_all(directory.join("archive"))?;
    let mut basin = basin::Basin::new(&directory.join("archive"), seed.parse()?);
    let mut writer = basin.create_writer("key");
    basin.advance(60);
    let mut declaration = None;
    for step in 1..=step_count {
        match step {
            ..=24 => basin.run_random_step(),
            25..=30 => basin.add_random_record(),
            // These change few files, and so are quick.
            _ => {
                let from_ms = basin.get_closed_until_ms() - u64::from(step) * 60_000;
                let flag = SeriesEffect::Flag(format!("flag {step}"));
                basin.add_entry(basin::GAUGE, "temperature", from_ms..from_ms + 60_000, flag);
            }
        }
        // Every seed has tainted readings in some snapshots, whatever its random records are.
        if step == 8 {
            declaration =
                Some(basin.declare(Subject::Sensors(vec![basin::COUNTER]), START_MS + DAY_MS));
        } else if let Some(declaration) = declaration.take_if(|_| step == 15) {
            basin.cell.withdraw_declaration(&declaration);
        }
        // The oldest uncertified readings expire.
        basin.now_ms += 150 * DAY_MS * u64::from(step == 24);
        let version = basin
            .update_table(&mut writer)
            .version
            .context("there is no snapshot")?;
        let mut rows = RowWriter::new(
            Format::JsonLines,
            File::create(directory.join(format!("{version}.jsonl")))?,
        )?;
        for sensor in basin::SENSORS {
            rows.write_readings(&basin.cell.registry, sensor, &basin.query_readings(sensor))?;
        }
        rows.finish()?;
    }
    Ok(())
}
