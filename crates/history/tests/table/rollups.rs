//! Totals and statistics from current rollups against those from all rows, also with a table that lags.

use std::collections::BTreeMap;
use std::ops::Range;

use jiff::tz::TimeZone;
use pastnet_evidence::test_support::START_MS;
use pastnet_evidence::{CounterEffect, Quantity, Reading, RecordBody, Registry, SeriesEffect};
use pastnet_history::{CurrentReadings, HistoryReader};
use pastnet_protocol::{Decimal, SensorId};
use pastnet_rows::{DAY_MS, Interval, SensorSeries, SpanEvaluator, Statistics, VerdictSet};
use pastnet_totals::{ExtraMargins, SiteIntegrator, SiteTotals, TotalKind, TotalsRequest};
use rand::Rng;
use rangemap::RangeSet;

use crate::basin::{Basin, COUNTER, GAUGE, METER, SENSORS};

/// Its offset changes on 2027-02-07 and 2027-03-14, which are within a history.
const ZONE: &str = "Africa/Casablanca";

/// What a query gives now.
struct Rows<'a> {
    registry: &'a Registry,
    as_of_ms: u64,
    readings: BTreeMap<SensorId, Vec<Reading>>,
}

/// How often the test has met each case.
#[derive(Debug, Default)]
struct Counts {
    used_days: usize,
    /// The days that a newer record or reading has outdated, and that would have given another result.
    outdated_days: usize,
    exceptions: usize,
    cut_exceptions: usize,
    cut_steps: usize,
    irregular_days: usize,
    statistics: usize,
}

impl CurrentReadings for Rows<'_> {
    fn load_readings(
        &self,
        sensor: SensorId,
        range_ms: &Range<u64>,
        _: usize,
    ) -> (Vec<Reading>, RangeSet<u64>) {
        let readings = self.readings[&sensor]
            .iter()
            .filter(|it| range_ms.contains(&it.timestamp_ms));
        (readings.cloned().collect(), RangeSet::new())
    }

    fn list_unproven_ranges(&self, sensor: SensorId) -> RangeSet<u64> {
        RangeSet::from_iter(
            self.registry
                .get_compromise_time_ms(sensor)
                .map(|it| it..u64::MAX),
        )
    }
}

impl Rows<'_> {
    fn integrate(&self, site: &str, request: &TotalsRequest) -> SiteTotals {
        let mut margins = ExtraMargins::default();
        loop {
            let mut integrator = SiteIntegrator::new_checked(self.registry, site, request).unwrap();
            for range in integrator
                .list_ranges()
                .into_iter()
                .map(|it| margins.widen_range(it))
            {
                let (readings, _) =
                    self.load_readings(range.sensor, &(range.from_ms..range.to_ms), 0);
                integrator
                    .add_page(range, self.as_of_ms, &readings)
                    .unwrap();
            }
            let totals = integrator.finish().unwrap();
            if !margins.grow(&totals, self.as_of_ms) {
                return totals;
            }
        }
    }

    fn check_totals(
        &self,
        reader: &HistoryReader,
        site: &String,
        request: &TotalsRequest,
        counts: &mut Counts,
    ) {
        let Ok(integrator) = SiteIntegrator::new_checked(self.registry, site, request) else {
            return;
        };
        let inputs = ((self.registry, self.as_of_ms), self as _);
        let mut parts = reader
            .read_current_volumes(inputs, std::slice::from_ref(site), request)
            .unwrap()
            .concat();
        let missing_requests = integrator.list_missing_requests(&mut parts);
        counts.used_days += parts.len();
        counts.irregular_days += parts
            .iter()
            .filter(|it| it.total.to_ms - it.total.from_ms != DAY_MS)
            .count();
        for missing in &missing_requests {
            parts.extend(self.integrate(site, missing).list_parts());
        }
        parts.sort_by_key(|part| part.total.from_ms);
        for (index, seam) in integrator.list_cut_exceptions(&parts) {
            let part = &mut parts[index];
            let count = self
                .integrate(site, &seam)
                .count_exceptions_at(part.total.from_ms);
            counts.cut_exceptions +=
                usize::from(std::mem::replace(&mut part.continued_exception_count, count) != count);
        }
        assert!(integrator.can_combine_parts());
        let (actual, expected) = (
            integrator.combine_parts(&parts),
            self.integrate(site, request).periods,
        );
        assert_eq!(actual.len(), expected.len());
        for (actual, expected) in actual.iter().zip(&expected) {
            assert_eq!(actual, expected, "{site}: {request:?}");
            counts.exceptions += actual.exception_count;
            counts.cut_steps += actual.exception_count - actual.count_lasting_exceptions();
        }
    }

    fn check_statistics(&self, reader: &HistoryReader, counts: &mut Counts) {
        let (records, range_ms) = ((self.registry, self.as_of_ms), 0..u64::MAX);
        let current = reader
            .read_current_statistics((records, self), &SENSORS, &range_ms)
            .unwrap();
        for row in reader
            .read_daily_statistics(records, &SENSORS, &range_ms)
            .unwrap()
            .rows
        {
            let (readings, _) = self.load_readings(row.sensor, &row.range_ms, 0);
            let period_ms = self
                .registry
                .get_sensor(row.sensor)
                .unwrap()
                .sample_period_ms;
            let evaluators = SpanEvaluator::list_all(&SensorSeries::new(self.registry, row.sensor));
            let is_equal = (evaluators
                .into_iter()
                .filter(|it| it.span.variable.name == row.variable))
            .filter_map(|mut it| {
                Statistics::compute_corrected(&readings, &mut it, VerdictSet::VERIFIED, period_ms)
            })
            .any(|expected| expected == row.statistics);
            let is_current = current.contains(&row);
            assert!(is_equal || !is_current, "{row:?}");
            counts.statistics += usize::from(is_current);
            counts.outdated_days += usize::from(!is_equal && row.is_closed);
        }
    }
}

fn add_counter_fact(basin: &mut Basin) {
    let from_ms = basin.random.random_range(START_MS..basin.covered_ms);
    let range_ms = from_ms..from_ms + basin.random.random_range(1..6 * DAY_MS);
    let create_quantity = |mantissa, unit: &str| Quantity {
        value: Decimal::new(mantissa, 2),
        unit: unit.to_owned(),
    };
    // The register rises by about 0.17 gallons a minute.
    let effect = match basin.random.random_range(0..6) {
        0 => CounterEffect::Accept,
        1 => CounterEffect::Drop,
        2 => CounterEffect::Estimate(create_quantity(12_345, "gal")),
        _ => CounterEffect::MaxFlow(create_quantity(basin.random.random_range(1..20), "gpm")),
    };
    basin.add_entry(COUNTER, "volume", range_ms, SeriesEffect::Counter(effect));
}

fn check_basin(basin: &mut Basin, reader: &HistoryReader, counts: &mut Counts) {
    let rows = Rows {
        readings: SENSORS
            .map(|it| (it, basin.query_readings_until(it, u64::MAX)))
            .into(),
        registry: &basin.cell.registry,
        as_of_ms: basin.now_ms,
    };
    rows.check_statistics(reader, counts);
    let zone = TimeZone::get(rows.registry.get_time_zone().unwrap_or("UTC")).unwrap();
    let intervals = [
        None,
        Some(Interval::Milliseconds(DAY_MS)),
        "week".parse().ok(),
        Some(Interval::Months(1)),
    ];
    for (sensor, variable, kind) in [
        (GAUGE, "discharge", TotalKind::Rate),
        (METER, "discharge", TotalKind::Rate),
        (COUNTER, "volume", TotalKind::Counter),
    ] {
        for interval in intervals {
            let middle_ms = START_MS.midpoint(basin.now_ms);
            let range_ms = basin.random.random_range(START_MS - 3 * DAY_MS..middle_ms)
                ..basin
                    .random
                    .random_range(middle_ms..basin.now_ms + 2 * DAY_MS);
            let zone = if basin.random.random_ratio(1, 6) {
                &TimeZone::get("Asia/Kolkata").unwrap()
            } else {
                &zone
            };
            let request = TotalsRequest::new(
                variable.to_owned(),
                "gal".parse().unwrap(),
                range_ms,
                interval,
                zone,
            );
            let site = &rows.registry.get_sensor(sensor).unwrap().site;
            rows.check_totals(
                reader,
                site,
                &TotalsRequest {
                    kind,
                    ..request.unwrap()
                },
                counts,
            );
        }
    }
}

/// `HISTORY_SEEDS` makes the run longer.
#[test]
fn current_rollups_give_the_totals_and_statistics_of_the_rows() {
    let seed_count = std::env::var("HISTORY_SEEDS").map_or(4, |it| it.parse().unwrap());
    let mut counts = Counts::default();
    for seed in 0..seed_count {
        println!("seed {seed}");
        let directory = tempfile::tempdir().unwrap();
        let mut basin = Basin::new(directory.path(), seed);
        if seed % 4 == 2 {
            basin
                .cell
                .add_root_record(RecordBody::TimeZone(ZONE.to_owned()));
        }
        // Some readings then have the timestamp of midnight.
        basin.phase_ms *= u64::from(seed % 4 == 3);
        basin.advance(60);
        let mut writer = basin.create_writer("key");
        for step in 0..24 {
            basin.has_faults = seed % 2 == 0 || step % 6 == 0;
            basin.run_random_step();
            if step % 2 == 0 {
                add_counter_fact(&mut basin);
            }
            check_basin(&mut basin, &writer.create_reader().unwrap(), &mut counts);
            if step % 3 != 1 {
                basin.update_table(&mut writer);
                check_basin(&mut basin, &writer.create_reader().unwrap(), &mut counts);
            }
        }
    }
    println!("{counts:?}");
    let Counts {
        used_days,
        outdated_days,
        exceptions,
        cut_exceptions,
        cut_steps,
        irregular_days,
        statistics,
    } = counts;
    assert!(
        used_days.min(statistics) > 1000
            && outdated_days
                .min(exceptions)
                .min(cut_exceptions)
                .min(cut_steps)
                .min(irregular_days)
                > 0
    );
}
