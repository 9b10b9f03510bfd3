//! The table against the verdict function and the integrator, on seeded histories and under faults.

mod basin;
mod completeness;
mod faults;
mod growth;
mod rollups;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use basin::{Basin, COUNTER, GAUGE, METER, SENSORS};
use pastnet_evidence::Reading;
use pastnet_evidence::test_support::CELL;
use pastnet_history::{AuditReport, DailyVolume, HistoryReader, audit_archive};
use pastnet_rows::DAY_MS;
use pastnet_totals::volume::Volume;
use pastnet_totals::{SiteIntegrator, TotalKind, TotalsRequest};

fn open_reader(basin: &Basin, secret: &str) -> HistoryReader {
    let reader = HistoryReader::new(basin.archive.clone(), basin.create_key(secret));
    reader.reload().unwrap().unwrap()
}

fn run_audit(basin: &Basin) -> AuditReport {
    audit_archive(
        &basin.archive,
        basin.cell.registry.fingerprint(),
        &|_, _| {},
    )
    .unwrap()
}

fn assert_audit_passes(basin: &Basin) {
    let report = run_audit(basin);
    let is_clean = report.table_problems.is_empty() && report.archive_problems.is_empty();
    assert!(
        is_clean && report.checked.is_some() && report.rebuilt.is_none(),
        "{report:#?}"
    );
}

/// Returns the content of each file below `directory` whose path contains `pattern`.
fn read_files(directory: &Path, pattern: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in std::fs::read_dir(directory)
        .unwrap()
        .map(|it| it.unwrap().path())
    {
        if path.is_dir() {
            files.extend(read_files(&path, pattern));
        } else if path.to_str().unwrap().contains(pattern) {
            files.insert(path.clone(), std::fs::read(path).unwrap());
        }
    }
    files
}

fn assert_readings_match(basin: &Basin, reader: &HistoryReader) {
    assert_eq!(
        reader.get_closed_until_ms(CELL),
        basin.get_closed_until_ms()
    );
    let records = (&basin.cell.registry, basin.now_ms);
    let mut readings = reader
        .read_readings(records, &SENSORS, &(0..u64::MAX))
        .unwrap();
    for sensor in SENSORS {
        let (actual, expected) = (
            readings.remove(&sensor).unwrap_or_default(),
            basin.query_readings(sensor),
        );
        (actual.iter().zip(&expected)).for_each(|(actual, expected)| assert_eq!(actual, expected));
        assert_eq!(actual.len(), expected.len());
    }
}

/// Checks that the chains of an earlier manifest have every reading that is verified now.
fn assert_chains_are_complete(basin: &Basin, old_reader: &HistoryReader) -> usize {
    let (registry, mut count) = (&basin.cell.registry, 0);
    for (sensor, chains) in old_reader
        .list_chains(registry, &SENSORS, &(0..u64::MAX))
        .unwrap()
    {
        let expected = basin.query_readings(sensor);
        for range_ms in chains.into_iter().map(|it| it.range_ms) {
            // It can span a partition whose signatures a newer record distrusts.
            let Ok(mut readings) =
                old_reader.read_readings((registry, basin.now_ms), &[sensor], &range_ms)
            else {
                continue;
            };
            let actual = readings.remove(&sensor).unwrap_or_default();
            let list_indices = |readings: &[Reading]| {
                Vec::from_iter(
                    readings
                        .iter()
                        .filter(|it| it.is_certified() && range_ms.contains(&it.timestamp_ms))
                        .map(|it| it.index),
                )
            };
            assert_eq!(list_indices(&actual), list_indices(&expected));
            assert!(actual.iter().all(Reading::is_certified));
            count += actual.len();
        }
    }
    count
}

/// Compares each day's volume, and the sum of their exact values, with one integration of all readings.
fn assert_volumes_match(basin: &Basin, reader: &HistoryReader) -> usize {
    let (registry, mut day_count) = (&basin.cell.registry, 0);
    let daily = reader
        .read_daily_volumes((registry, basin.now_ms), &SENSORS, &(0..u64::MAX))
        .unwrap();
    assert_eq!(daily.outdated, []);
    for (sensor, variable, kind) in [
        (GAUGE, "discharge", TotalKind::Rate),
        (METER, "discharge", TotalKind::Rate),
        (COUNTER, "volume", TotalKind::Counter),
    ] {
        let site = &registry.get_sensor(sensor).unwrap().site;
        let is_provisional =
            |it: &&DailyVolume| it.total.to_ms + 2 * DAY_MS > basin.get_closed_until_ms();
        assert!(
            daily
                .rows
                .iter()
                .filter(is_provisional)
                .all(|it| it.kind == TotalKind::Rate || !it.is_closed)
        );
        let mut days = Vec::from_iter(
            daily
                .rows
                .iter()
                .filter(|it| it.site == *site)
                .map(|it| &it.total),
        );
        days.sort_by_key(|it| it.from_ms);
        let boundaries_ms = BTreeSet::from_iter(days.iter().flat_map(|it| [it.from_ms, it.to_ms]));
        let Some(last_ms) = boundaries_ms.last().copied() else {
            continue;
        };
        assert!(sensor == GAUGE || last_ms == basin.get_closed_until_ms());
        let (unit, boundaries_ms) = ("m3".parse().unwrap(), Vec::from_iter(boundaries_ms));
        let request = TotalsRequest {
            variable: variable.to_owned(),
            kind,
            unit,
            boundaries_ms,
        };
        let mut integrator = SiteIntegrator::new(registry, site, &request).unwrap();
        for mut range in integrator.list_ranges() {
            (range.from_ms, range.to_ms) = (0, u64::MAX);
            (integrator.add_page(
                range,
                basin.get_closed_until_ms(),
                &basin.query_readings(range.sensor),
            ))
            .unwrap();
        }
        let expected = integrator.finish().unwrap();
        for day in &days {
            let expected = expected
                .periods
                .iter()
                .find(|it| it.from_ms == day.from_ms)
                .unwrap();
            let format = |volume: Option<Volume>| volume.map(|it| Volume::format_sum([&it], unit));
            assert_eq!(
                (
                    format(day.exact.volume.as_ref().map(|it| it.compute_total())),
                    day.to_ms,
                    day.covered_ms,
                    day.excluded_ms,
                    day.exception_count
                ),
                (
                    expected.total.clone(),
                    expected.to_ms,
                    expected.covered_ms,
                    expected.excluded_ms,
                    expected.exception_count
                ),
                "{site} from {}",
                day.from_ms
            );
        }
        let sum = Volume::format_sum(
            days.iter()
                .filter_map(|it| Some(&it.exact.volume.as_ref()?.volume)),
            unit,
        );
        assert_eq!(
            sum,
            expected.whole.prorated.unwrap_or("0.000000".to_owned())
        );
        day_count += days.len();
    }
    day_count
}

/// `HISTORY_SEEDS` makes the run longer.
#[test]
fn every_update_gives_the_readings_and_volumes_of_a_query() {
    let seed_count = std::env::var("HISTORY_SEEDS").map_or(2, |it| it.parse().unwrap());
    let (mut verdicts, mut chained_count) = (BTreeSet::new(), 0);
    for seed in 0..seed_count {
        println!("seed {seed}");
        let directory = tempfile::tempdir().unwrap();
        let mut basin = Basin::new(directory.path(), seed);
        basin.advance(60);
        let mut writer = basin.create_writer("key");
        for step in 0..28 {
            basin.run_random_step();
            if step == 26 {
                basin.now_ms += 150 * DAY_MS;
            }
            chained_count += assert_chains_are_complete(&basin, &writer.create_reader().unwrap());
            if step % 5 == 0 {
                writer = basin.create_writer("key");
            }
            basin.update_table(&mut writer);
            let reader = open_reader(&basin, "key");
            assert_readings_match(&basin, &reader);
            assert!(assert_volumes_match(&basin, &reader) > step);
            if step % 3 == 0 {
                assert_audit_passes(&basin);
                verdicts.extend(
                    SENSORS
                        .iter()
                        .flat_map(|it| basin.query_readings(*it))
                        .map(|it| it.verdict),
                );
            }
        }
    }
    assert!(
        verdicts.len() >= 7 && chained_count > 10_000,
        "{verdicts:?} {chained_count}"
    );
}

#[test]
fn a_reader_applies_a_newer_record_to_readings_and_withholds_the_days_that_it_outdates() {
    use pastnet_evidence::Subject;
    let directory = tempfile::tempdir().unwrap();
    let mut basin = Basin::new(directory.path(), 4);
    (0..10).for_each(|_| basin.advance(48));
    basin.update_table(&mut basin.create_writer("key"));
    let (reader, at_ms) = (
        open_reader(&basin, "key"),
        basin.get_closed_until_ms() - 2 * DAY_MS,
    );
    basin.declare(Subject::Sensors(vec![METER]), at_ms);
    assert_readings_match(&basin, &reader);
    let daily = reader
        .read_daily_statistics(
            (&basin.cell.registry, basin.now_ms),
            &[GAUGE, METER],
            &(at_ms..u64::MAX),
        )
        .unwrap();
    assert_eq!(
        daily.outdated,
        [
            (METER, at_ms..at_ms + DAY_MS),
            (METER, at_ms + DAY_MS..at_ms + 2 * DAY_MS)
        ]
    );
    assert!(
        daily.rows.len() == 4
            && daily
                .rows
                .iter()
                .all(|it| it.sensor == GAUGE && it.is_closed)
    );

    let list_covered = |basin: &Basin| {
        reader
            .list_covered_ranges(&basin.cell.registry, GAUGE, &(at_ms..u64::MAX))
            .unwrap()
    };
    basin.cell.declare_stations(0..2, at_ms, None);
    assert_eq!(list_covered(&basin), vec![at_ms..at_ms + 2 * DAY_MS; 1]);
    basin.cell.declare_stations(2..3, at_ms, None);
    assert_eq!(list_covered(&basin), []);
    assert!(
        reader
            .read_readings((&basin.cell.registry, 0), &[GAUGE], &(at_ms..u64::MAX))
            .is_err()
    );
}
