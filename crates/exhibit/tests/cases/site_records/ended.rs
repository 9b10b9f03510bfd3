//! Ratings and shifts that a record from before the exhibit's range has ended.

use super::*;

/// Three days at 8 m3/s.
const SHIFTED_TOTAL: &str = "2073600.000000 m3";
const PAST_MS: u64 = START_MS - 10 * DAY_MS;

fn create_shift(number: &str) -> SeriesEffect {
    SeriesEffect::Shift(parse_decimal(number))
}

impl SiteGauge {
    fn store_range(&mut self, effect: SeriesEffect, from_ms: u64, to_ms: Option<u64>) -> Record {
        let entry = SeriesEntry {
            from_ms,
            to_ms,
            ..create_entry(effect)
        };
        self.store_body(false, create_site_body(SENSOR, None, entry))
    }

    /// Has a rating and a shift without an end, which start before [`PAST_MS`].
    fn with_shift(history: History) -> Self {
        let mut site = Self::new(history);
        site.store_range(create_linear_rating("8"), PAST_MS - 2 * DAY_MS, None);
        site.store_range(create_shift("1"), PAST_MS - DAY_MS, None);
        site
    }

    fn write_rows(&self, directory: &Path) {
        let header = Header {
            sites: vec![self.site.to_owned()],
            ..Header::default()
        };
        try_write_exhibit(
            directory,
            &self.gauge.cell,
            header,
            vec![self.gauge.create_page()],
        )
        .unwrap();
    }
}

pub(super) fn add_cases(writer: &mut CaseWriter<'_>) {
    for (version, expected) in [
        (7, (0, RATED_TOTAL)),
        (6, (3, "omits the one that has ended it")),
    ] {
        writer.add_case(
            &format!("ended-shift-version-{version}"),
            expected,
            |directory, history| {
                let mut site = SiteGauge::with_shift(history);
                let record =
                    site.store_range(create_shift("0.01"), PAST_MS, Some(PAST_MS + DAY_MS));
                site.write(directory);
                let report = std::fs::read_to_string(directory.join("report.html")).unwrap();
                let id = hex::encode(&record.id()[..6]);
                assert!(
                    report.contains(&format!(" by record {id}</td>")),
                    "{report}"
                );
                assert!(report.contains(&format!("<code>{id}</code>")), "{report}");
                if version == 6 {
                    convert_to_version(directory, site.gauge.cell.registry.fingerprint(), 6);
                }
                None
            },
        );
    }
    for (kind, temporary) in [
        ("shift", create_shift("0.01")),
        ("rating", create_linear_rating("9")),
    ] {
        for (state, expected) in [
            ("ended", (3, "has been added, and ends record")),
            ("continued", (0, "72 verified")),
        ] {
            writer.add_case(
                &format!("newer-records-{state}-{kind}"),
                expected,
                |directory, history| {
                    let mut site = SiteGauge::with_shift(history);
                    site.write_rows(directory);
                    site.store_range(temporary.clone(), PAST_MS, Some(PAST_MS + DAY_MS));
                    if state == "continued" {
                        site.store_range(create_shift("1"), PAST_MS + DAY_MS, None);
                        if kind == "rating" {
                            site.store_range(create_linear_rating("8"), PAST_MS + DAY_MS, None);
                        }
                    }
                    site.encode_records_file(&[SENSOR])
                },
            );
        }
    }
    // Release 0.6.0 made both files, and signed the shift that ends the exhibit's own.
    let golden = Path::new(super::super::GOLDEN_DIRECTORY);
    let case = writer.add_case(
        "released-records-end-a-shift",
        (3, "and ends record"),
        |_, _| Some(std::fs::read(golden.join("v6-stage.records")).unwrap()),
    );
    case.directory = golden.join("v6-stage.zip");
    case.root = std::fs::read_to_string(golden.join("v6-root.txt"))
        .unwrap()
        .trim()
        .parse()
        .unwrap();
    // The maker encloses a withdrawal that no summary lists, so that the standing shift applies again.
    for (name, is_listed, expected) in [
        ("ending-shift-is-withdrawn", true, (0, SHIFTED_TOTAL)),
        (
            "ending-shift-has-an-unlisted-withdrawal",
            false,
            (3, "Unconfirmed record"),
        ),
    ] {
        writer.add_case(name, expected, |directory, history| {
            let mut site = SiteGauge::with_shift(history);
            let record = site.store_range(create_shift("0.01"), PAST_MS, Some(PAST_MS + DAY_MS));
            let earlier_page = site.gauge.create_page();
            site.store_range(SeriesEffect::Withdrawal(record.id()), PAST_MS, None);
            let page = if is_listed {
                site.gauge.create_page()
            } else {
                earlier_page
            };
            let (sites, totals) = (vec![site.site.to_owned()], Some(site.gauge.totals.clone()));
            let header = Header {
                sites,
                totals,
                ..Header::default()
            };
            try_write_exhibit(directory, &site.gauge.cell, header, vec![page]).unwrap();
            None
        });
    }
    for seed in 0..RANDOM_CASE_COUNT {
        writer.add_case(
            &format!("ended-records-{seed}"),
            (0, "72 verified"),
            |directory, history| {
                let (mut site, mut random) =
                    (SiteGauge::new(history), ChaCha8Rng::seed_from_u64(seed));
                for _ in 0..random.random_range(2..9) {
                    let number = *["0.25", "0.5", "1"].choose(&mut random).unwrap();
                    let effect = match random.random() {
                        true => create_linear_rating(number),
                        false => create_shift(number),
                    };
                    let from_ms = START_MS - 4 * DAY_MS + random.random_range(0..8) * DAY_MS;
                    let to_ms = random
                        .random::<bool>()
                        .then(|| from_ms + random.random_range(1..4) * DAY_MS);
                    site.store_range(effect, from_ms, to_ms);
                }
                assert_succession_matches_rows(&site.gauge.cell.registry);
                site.write_rows(directory);
                None
            },
        );
    }
}

/// Asserts that the applied ranges name the rating and the shift with which the rows are derived.
fn assert_succession_matches_rows(registry: &Registry) {
    let series = pastnet_rows::SensorSeries::new(registry, SENSOR);
    let succession = pastnet_rows::succession::Succession::new(registry, SENSOR);
    for time_ms in (0..12).map(|day| START_MS - 4 * DAY_MS + day * DAY_MS) {
        let (mut rating_id, mut shift) = (None, None);
        for (id, _) in (succession.list_applied_ranges()).filter(|it| it.1.contains(&time_ms)) {
            match registry
                .get_record(&id)
                .unwrap()
                .get_series_entry()
                .unwrap()
                .effect
            {
                SeriesEffect::Shift(number) => assert_eq!(shift.replace(number), None),
                _ => assert_eq!(rating_id.replace(id), None),
            }
        }
        let span =
            (series.list_derived_spans().into_iter()).find(|it| it.range_ms.contains(&time_ms));
        let expected = span.map(|span| {
            let adjustments = series
                .create_evaluator(&span)
                .get_adjustments(time_ms)
                .clone();
            (adjustments.rating.unwrap().0, adjustments.shift)
        });
        assert_eq!(rating_id.map(|id| (id, shift)), expected, "at {time_ms}");
    }
}
