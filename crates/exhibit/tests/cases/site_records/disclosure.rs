//! What an exhibit and a records file withhold about the site to which a device has moved, and what they must not.

use pastnet_exhibit::ForeignContent;

use super::*;

const MARKER: &str = "unlicensed pump";
/// One day at 4 m3/s.
const STAY_TOTAL: &str = "345600.000000 m3";

fn create_ditch_entry(effect: SeriesEffect) -> SeriesEntry {
    SeriesEntry {
        site: "ditch".to_owned(),
        reason: MARKER.to_owned(),
        ..create_entry(effect)
    }
}

fn withhold_entries(directory: &Path, record: &Record, is_withheld: impl Fn(usize) -> bool) {
    let copy = record.withhold_entries(is_withheld).unwrap();
    replace_text(
        directory,
        "registry.txt",
        record.get_content(),
        copy.get_content(),
    );
}

/// Checks the outputs that the writer must refuse. They leave no exhibit for a verifier.
fn check_refusals(directory: &Path, history: &History) {
    let mut site = SiteGauge::with_rating(history.clone());
    let mut body = create_digest_body(create_ditch_entry(SeriesEffect::Exclude));
    if let RecordBody::SiteSeries(body) = &mut body {
        body.site_digest = None;
    }
    site.store_body(false, body);
    let error = write_moved_gauge(directory, &mut site, 0, true).unwrap_err();
    assert!(
        matches!(error.downcast_ref(), Some(ForeignContent::SeriesRecord(_))),
        "{error}"
    );

    // An archive's summaries cover more than the page, which ends a day before the gauge's first reading.
    let (mut site, moved_ms) = (SiteGauge::new(history.clone()), START_MS - DAY_MS);
    let cell = &mut site.gauge.cell;
    amend_sensor(
        cell,
        SENSOR,
        Some(moved_ms),
        FieldValue::Site("ditch".to_owned()),
    );
    let mut page = site.gauge.create_page();
    page.range.to_ms = moved_ms;
    let result = try_write_exhibit(directory, &site.gauge.cell, Header::default(), vec![page]);
    let error = result.unwrap_err();
    assert!(
        matches!(error.downcast_ref(), Some(ForeignContent::Readings(_))),
        "{error}"
    );

    // One leaf of a station's page has a backlog from both sides of the move.
    let (mut site, moved_ms) = (SiteGauge::new(history.clone()), START_MS + DAY_MS);
    let field = FieldValue::Site("ditch".to_owned());
    amend_sensor(&mut site.gauge.cell, SENSOR, Some(moved_ms), field);
    site.gauge.to_ms = moved_ms;
    let pages = vec![site.gauge.create_page()];
    let result = try_write_exhibit(directory, &site.gauge.cell, Header::default(), pages);
    let error = result.unwrap_err();
    assert!(
        matches!(error.downcast_ref(), Some(ForeignContent::Readings(_))),
        "{error}"
    );
}

pub(super) fn add_cases(writer: &mut CaseWriter<'_>) {
    check_refusals(&writer.directory.join("refused"), &writer.history);
    writer.add_case(
        "other-site-record-is-withheld",
        (0, STAY_TOTAL),
        |directory, history| {
            let mut site = SiteGauge::with_rating(history);
            site.store_body(
                false,
                create_digest_body(create_ditch_entry(SeriesEffect::Exclude)),
            );
            write_moved_gauge(directory, &mut site, 0, true).unwrap();
            let records = std::fs::read_to_string(directory.join("registry.txt")).unwrap();
            assert!(!records.contains(MARKER), "{records}");
            None
        },
    );
    for (name, indices) in [
        ("entry", 0..1),
        ("entry-and-digest", 0..2),
        ("digest", 1..2),
    ] {
        writer.add_case(
            &format!("own-site-{name}-is-withheld"),
            (1, "withholds"),
            |directory, history| {
                let mut site = SiteGauge::with_rating(history);
                let record = site.store_body(
                    false,
                    create_digest_body(create_entry(SeriesEffect::Exclude)),
                );
                site.write(directory);
                withhold_entries(directory, &record, |index| indices.contains(&index));
                None
            },
        );
    }
    writer.add_case(
        "newer-own-site-entry-is-withheld",
        (4, "withholds"),
        |directory, history| {
            let mut site = SiteGauge::with_rating(history);
            site.write(directory);
            site.store_body(
                false,
                create_digest_body(create_entry(SeriesEffect::Exclude)),
            );
            let mut file = create_records_file(&site.gauge.cell, &[SENSOR, HOME]);
            file.records =
                Registry::withhold_other_sites(file.records, &Default::default()).unwrap();
            Some(file.encode())
        },
    );
    // The maker could show or withhold this withdrawal, so it must have no effect.
    writer.add_case(
        "withdrawal-names-another-site",
        (0, RATED_TOTAL),
        |directory, history| {
            let mut site = SiteGauge::new(history);
            let rating = site.store_body(
                false,
                create_digest_body(create_entry(create_linear_rating("8"))),
            );
            let body =
                create_digest_body(create_ditch_entry(SeriesEffect::Withdrawal(rating.id())));
            let withdrawal = site.store_body(false, body);
            site.write(directory);
            let copy = withdrawal.withhold_entries(|index| index == 0).unwrap();
            replace_text(
                directory,
                "registry.txt",
                copy.get_content(),
                withdrawal.get_content(),
            );
            rederive_exhibit(directory, site.gauge.cell.registry.fingerprint()).unwrap();
            None
        },
    );
    writer.add_case(
        "site-digest-in-version-6",
        (1, "predates the site digests"),
        |directory, history| {
            let mut site = SiteGauge::new(history);
            site.store_body(
                false,
                create_digest_body(create_entry(create_linear_rating("8"))),
            );
            site.write(directory);
            replace_text(
                directory,
                "exhibit.json",
                r#""version": 7"#,
                r#""version": 6"#,
            );
            None
        },
    );
    add_records_file_cases(writer);
}

/// A correction returns a device that the exhibit leaves out, and the maker of the records file hides it.
fn add_records_file_cases(writer: &mut CaseWriter<'_>) {
    const NO_TIME: (u8, &str) = (3, "no signed as-of time");
    for (name, expected) in [
        ("absent", (0, "Newer records as of")),
        ("shown", (3, "it leaves out device")),
        ("removed", NO_TIME),
        ("withheld", NO_TIME),
    ] {
        writer.add_case(
            &format!("returning-correction-is-{name}"),
            expected,
            |directory, history| {
                let (mut site, other) = (SiteGauge::with_rating(history), SensorId::new(CELL, 100));
                write_moved_gauge(directory, &mut site, END_MS - DAY_MS, true).unwrap();
                let create_file =
                    |cell: &TestCell| create_records_file(cell, &[SENSOR, HOME, other]);
                let earlier = create_file(&site.gauge.cell);
                let field = FieldValue::Site("weir".to_owned());
                amend_sensor(&mut site.gauge.cell, SENSOR, Some(START_MS + DAY_MS), field);
                let mut file = create_file(&site.gauge.cell);
                let is_correction = |it: &Record| {
                    matches!(it.get_body(), RecordBody::Amendment(_))
                        && !earlier.records.contains(it)
                };
                match name {
                    "absent" => file = earlier.clone(),
                    "removed" => {
                        file.records = earlier.records.clone();
                        file.pages.retain(|page| page.range.sensor != SENSOR);
                    }
                    "withheld" => {
                        for record in file.records.iter_mut().filter(|it| is_correction(it)) {
                            *record = record.withhold_entries(|_| true).unwrap();
                        }
                    }
                    _ => {}
                }
                Some(file.encode())
            },
        );
    }
}
