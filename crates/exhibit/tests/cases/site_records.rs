//! A gauge whose site stores its records in another cell, with renames, migrations and forgeries.

mod disclosure;
mod ended;

use std::path::Path;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::test_support::*;
use pastnet_evidence::*;
use pastnet_protocol::{CellId, SensorId, StationId};
use pastnet_verify::Header;
use pastnet_verify::format::EvidencePage;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::CaseWriter;
use super::builder::*;
use super::gauge::{Gauge, create_points, create_rating, parse_decimal};

/// A former device of the site.
const HOME: SensorId = SensorId::new(CellId(CELL.0 + 1), 0);
/// Three days at 4 m3/s.
const RATED_TOTAL: &str = "1036800.000000 m3";
const RANDOM_CASE_COUNT: u64 = 40;

fn create_linear_rating(max_discharge: &str) -> SeriesEffect {
    let points = create_points(&[("0", "0"), ("2", max_discharge)]);
    SeriesEffect::Rating(create_rating(Curve::Linear { points }))
}

fn create_entry(effect: SeriesEffect) -> SeriesEntry {
    SeriesEntry {
        site: "weir".to_owned(),
        variable: "stage".to_owned(),
        from_ms: START_MS,
        to_ms: None,
        effect,
        reason: "field visit".to_owned(),
    }
}

fn create_site_body(home: SensorId, unit: Option<&str>, series: SeriesEntry) -> RecordBody {
    let entry = SiteEntry {
        site_id: "weir".to_owned(),
        variable_id: Some(series.variable.clone()).filter(|name| name == "stage"),
        unit: unit.map(str::to_owned),
        devices: Vec::new(),
        series,
    };
    RecordBody::SiteSeries(SiteSeriesRecord {
        site_digest: None,
        ..SiteSeriesRecord::new(home, entry)
    })
}

/// Like [`create_site_body`], with a site digest and under [`SENSOR`].
fn create_digest_body(series: SeriesEntry) -> RecordBody {
    let entry = SiteEntry {
        site_id: series.site.clone(),
        variable_id: Some(series.variable.clone()),
        unit: None,
        devices: Vec::new(),
        series,
    };
    RecordBody::SiteSeries(SiteSeriesRecord::new(SENSOR, entry))
}

fn create_link_body(migration: Option<SiteMigration>) -> RecordBody {
    RecordBody::SiteLink(SiteLink {
        devices: vec![SENSOR],
        homes: vec![HOME],
        migration,
    })
}

/// An hourly stage of 1 ft.
struct SiteGauge {
    gauge: Gauge,
    site: &'static str,
}

impl SiteGauge {
    fn new(History { mut cell, .. }: History) -> Self {
        let stations = (0..7).map(StationId).collect();
        cell.add_root_record(RecordBody::Cells(vec![Cell {
            id: HOME.cell(),
            stations,
        }]));
        cell.add_root_record(RecordBody::Sensors(SensorBatch::new(
            HOME,
            [create_sensor("former")],
        )));
        let gauge = Gauge::new(cell, "stage", "ft", vec![Some(parse_decimal("1")); 72]);
        Self {
            gauge,
            site: "weir",
        }
    }

    /// Has a rating of 4 m3/s under [`HOME`].
    fn with_rating(history: History) -> Self {
        let mut site = Self::new(history);
        site.gauge.cell.add_operator_record(create_link_body(None));
        site.store_entry(None, create_linear_rating("8"));
        site
    }

    /// Adds `body`, with a stored time after that of all earlier records.
    fn store_body(&mut self, is_root: bool, body: RecordBody) -> Record {
        let cell = &mut self.gauge.cell;
        let record = if is_root {
            cell.add_root_record(body)
        } else {
            cell.add_operator_record(body)
        };
        let Scope::Cell(id) = record.scope() else {
            panic!("{record:?} has no cell");
        };
        let at_ms = END_MS + cell.registry.len() as u64;
        let attestation = Attestation {
            cell: id,
            at_ms,
            records: vec![record.id()],
        };
        let endorsements = cell.endorse_claim(0..5, &attestation);
        (cell
            .registry
            .insert_all(vec![attestation.create_record(endorsements).unwrap()]))
        .unwrap();
        record
    }

    fn store_entry(&mut self, unit: Option<&str>, effect: SeriesEffect) -> Record {
        self.store_body(false, create_site_body(HOME, unit, create_entry(effect)))
    }

    fn store_device_entry(&mut self, sensor: SensorId, entry: SeriesEntry) -> Record {
        self.store_body(
            false,
            RecordBody::Series(SeriesRecord {
                sensors: vec![sensor],
                entry: Some(entry),
            }),
        )
    }

    fn correct_fields(&mut self, changes: Vec<FieldValue>) {
        let sensors = vec![SensorAmendment {
            sensor: SENSOR,
            changes,
        }];
        let amendment = Amendment {
            sensors,
            corrected_from_ms: Some(0),
            reason: "typing error".to_owned(),
        };
        self.store_body(true, RecordBody::Amendment(amendment));
    }

    fn rename_site(&mut self) {
        self.site = "dam";
        self.correct_fields(vec![
            FieldValue::Site(self.site.to_owned()),
            FieldValue::SiteId("weir".to_owned()),
            FieldValue::Variable(0, "level".to_owned()),
            FieldValue::VariableId(0, "stage".to_owned()),
        ]);
    }

    fn migrate_record(&mut self, original: &Record, copies: &[&Record]) {
        let adopted = vec![AdoptedRecord {
            id: original.id(),
            unit: None,
            is_delegated: false,
        }];
        let copies = copies.iter().map(|record| record.id()).collect();
        (self.gauge.cell)
            .add_root_record(create_link_body(Some(SiteMigration { adopted, copies })));
    }

    fn create_record_page(&self, sensor: SensorId, as_of_ms: u64) -> EvidencePage {
        let range = SensorRange {
            sensor,
            from_ms: 0,
            to_ms: 1,
        };
        create_sensor_page(&self.gauge.cell, range, as_of_ms, &[], &[])
    }

    fn write_with_pages(&self, directory: &Path, record_pages: Vec<EvidencePage>) {
        let (sites, totals) = (vec![self.site.to_owned()], Some(self.gauge.totals.clone()));
        let header = Header {
            sites,
            totals,
            record_pages,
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

    fn write(&self, directory: &Path) {
        let homes = self
            .gauge
            .cell
            .registry
            .list_remote_homes(SENSOR)
            .into_iter();
        self.write_with_pages(
            directory,
            homes
                .map(|home| self.create_record_page(home, END_MS))
                .collect(),
        );
    }

    fn encode_records_file(&self, paged_sensors: &[SensorId]) -> Option<Vec<u8>> {
        let mut file = create_records_file(&self.gauge.cell, &[SENSOR, HOME]);
        file.pages
            .retain(|page| paged_sensors.contains(&page.range.sensor));
        Some(file.encode())
    }

    fn add_random_records(&mut self, random: &mut impl Rng) {
        let mut records: Vec<Record> = Vec::new();
        for _ in 0..random.random_range(4..14) {
            let number = *["0.25", "0.250", "0.5"].choose(random).unwrap();
            let (home, mut unit) = (*[HOME, SENSOR].choose(random).unwrap(), None);
            let mut entry = create_entry(SeriesEffect::Exclude);
            entry.from_ms += random.random_range(0..3) * DAY_MS;
            match random.random_range(0..8) {
                0..2 => entry.effect = create_linear_rating(number),
                2 => {
                    (entry.effect, unit) = (
                        SeriesEffect::Shift(parse_decimal(number)),
                        ["feet", "m"].choose(random),
                    )
                }
                3..5 => {
                    (entry.effect, unit) = (
                        SeriesEffect::Offset(parse_decimal(number)),
                        ["ft", "ft", "m"].choose(random),
                    )
                }
                5 => {
                    entry.variable = "discharge".to_owned();
                    (entry.effect, unit) = (
                        SeriesEffect::Offset(parse_decimal(number)),
                        ["cumecs", "cfs"].choose(random),
                    );
                }
                6 if !records.is_empty() => {
                    entry.effect = SeriesEffect::Withdrawal(records.choose(random).unwrap().id())
                }
                _ => entry.to_ms = Some(entry.from_ms + DAY_MS / 4),
            }
            let record = match random.random_range(0..4) {
                0 => self.store_device_entry(home, entry),
                _ => self.store_body(
                    random.random_ratio(1, 4),
                    create_site_body(home, unit.copied(), entry),
                ),
            };
            if home == HOME && matches!(record.get_body(), RecordBody::Series(_)) && random.random()
            {
                let copies = Vec::from_iter(records.choose(random));
                self.migrate_record(&record, &copies);
            }
            records.push(record);
        }
    }
}

/// The gauge leaves its site after a day, and another device of the site has no reading.
fn write_moved_gauge(
    directory: &Path,
    site: &mut SiteGauge,
    from_ms: u64,
    has_record_page: bool,
) -> anyhow::Result<()> {
    let moved_ms = START_MS + DAY_MS;
    let (cell, other) = (&mut site.gauge.cell, SensorId::new(CELL, 100));
    let sensor = Sensor {
        name: "other".to_owned(),
        installed_at_ms: moved_ms,
        ..cell.registry.get_sensor(SENSOR).unwrap().clone()
    };
    cell.add_root_record(RecordBody::Sensors(SensorBatch::new(other, [sensor])));
    let sites = vec![Site {
        devices: vec![SENSOR, other],
        name: "weir".to_owned(),
    }];
    cell.add_root_record(RecordBody::Sites(SiteList { cell: CELL, sites }));
    amend_sensor(
        cell,
        SENSOR,
        Some(moved_ms),
        FieldValue::Site("ditch".to_owned()),
    );
    let range = SensorRange {
        sensor: other,
        from_ms,
        to_ms: END_MS,
    };
    let mut pages = vec![create_sensor_page(cell, range, END_MS, &[], &[])];
    // The summaries are from the time of the move, as an archive's are.
    (site.gauge.to_ms, site.gauge.as_of_ms) = (moved_ms, moved_ms);
    site.gauge.values.truncate(24);
    pages.extend((from_ms < moved_ms).then(|| site.gauge.create_page()));
    site.gauge
        .totals
        .boundaries_ms
        .retain(|time_ms| *time_ms > from_ms);
    let paged = [HOME].into_iter().chain(has_record_page.then_some(SENSOR));
    let header = Header {
        sites: vec!["weir".to_owned()],
        totals: Some(site.gauge.totals.clone()).filter(|_| from_ms < moved_ms),
        record_pages: paged
            .map(|id| site.create_record_page(id, END_MS))
            .collect(),
        ..Header::default()
    };
    try_write_exhibit(directory, &site.gauge.cell, header, pages).map(drop)
}

pub(super) fn add_cases(writer: &mut CaseWriter<'_>) {
    disclosure::add_cases(writer);
    ended::add_cases(writer);
    for (name, from_ms, has_record_page, expected) in [
        (
            "site-device-until-its-move",
            0,
            true,
            (0, "345600.000000 m3"),
        ),
        (
            "site-device-may-have-returned",
            0,
            false,
            (3, "summaries end at"),
        ),
        (
            "site-without-a-moved-device",
            END_MS - DAY_MS,
            true,
            (0, "other"),
        ),
        (
            "site-move-is-unconfirmed",
            END_MS - DAY_MS,
            false,
            (3, "summaries are missing"),
        ),
    ] {
        writer.add_case(name, expected, |directory, history| {
            let mut site = SiteGauge::with_rating(history);
            write_moved_gauge(directory, &mut site, from_ms, has_record_page).unwrap();
            None
        });
    }
    writer.add_case(
        "site-rating-in-another-cell",
        (0, RATED_TOTAL),
        |directory, history| {
            let mut site = SiteGauge::with_rating(history);
            site.rename_site();
            site.write(directory);
            site.encode_records_file(&[SENSOR, HOME])
        },
    );
    writer.add_case(
        "site-home-without-a-page",
        (3, "summaries are missing"),
        |directory, history| {
            // The maker shows only an earlier rating, which the gauge's own cell stores.
            let mut site = SiteGauge::new(history);
            site.store_body(
                false,
                create_site_body(SENSOR, None, create_entry(create_linear_rating("2"))),
            );
            site.gauge.cell.add_operator_record(create_link_body(None));
            site.write_with_pages(directory, Vec::new());
            None
        },
    );
    writer.add_case(
        "site-home-with-an-old-page",
        (3, "summaries end at"),
        |directory, history| {
            let site = SiteGauge::with_rating(history);
            site.write_with_pages(
                directory,
                vec![site.create_record_page(HOME, END_MS - DAY_MS)],
            );
            None
        },
    );
    for (name, removed_text) in [
        ("site-record-removed", r#""site_series""#),
        ("site-link-removed", r#""site_link""#),
    ] {
        writer.add_case(name, (1, "which is omitted"), |directory, history| {
            SiteGauge::with_rating(history).write(directory);
            edit_lines(directory, "registry.txt", |lines| {
                lines.retain(|line| !line.contains(removed_text))
            });
            None
        });
    }
    writer.add_case(
        "site-record-withheld",
        (1, "withholds"),
        |directory, history| {
            let mut site = SiteGauge::with_rating(history);
            let record = site.store_entry(None, SeriesEffect::Exclude);
            site.write(directory);
            replace_text(
                directory,
                "registry.txt",
                record.get_content(),
                record.withhold_entries(|_| true).unwrap().get_content(),
            );
            None
        },
    );
    writer.add_case(
        "site-records-in-version-5",
        (1, "predates the site records"),
        |directory, history| {
            SiteGauge::with_rating(history).write(directory);
            replace_text(
                directory,
                "exhibit.json",
                r#""version": 7"#,
                r#""version": 5"#,
            );
            None
        },
    );
    writer.add_case(
        "site-records-file-without-the-home",
        (3, "no signed as-of time"),
        |directory, history| {
            let site = SiteGauge::with_rating(history);
            site.write(directory);
            site.encode_records_file(&[SENSOR])
        },
    );
    writer.add_case(
        "site-rating-of-the-root-key",
        (0, "applies instead"),
        |directory, history| {
            let mut site = SiteGauge::with_rating(history);
            site.store_body(
                true,
                create_site_body(SENSOR, None, create_entry(create_linear_rating("4"))),
            );
            site.store_entry(None, create_linear_rating("100"));
            site.write(directory);
            None
        },
    );
    for (name, original_discharge, expected) in [
        ("site-migrated-after-the-exhibit", "8", (0, RATED_TOTAL)),
        (
            "site-migration-changes-the-rating",
            "9",
            (3, "has been added"),
        ),
    ] {
        writer.add_case(name, expected, |directory, history| {
            let mut site = SiteGauge::new(history);
            let original = site
                .store_device_entry(HOME, create_entry(create_linear_rating(original_discharge)));
            let copy = site.store_device_entry(SENSOR, create_entry(create_linear_rating("8")));
            site.write(directory);
            site.migrate_record(&original, &[&copy]);
            site.encode_records_file(&[SENSOR, HOME])
        });
    }
    for seed in 0..RANDOM_CASE_COUNT {
        writer.add_case(
            &format!("site-records-{seed}"),
            (0, "m3"),
            |directory, history| {
                let (mut site, mut random) = (
                    SiteGauge::with_rating(history),
                    ChaCha8Rng::seed_from_u64(seed),
                );
                site.add_random_records(&mut random);
                // It follows every migration, so that the gauge has a discharge.
                let mut entry = create_entry(create_linear_rating("8"));
                entry.from_ms += 2 * DAY_MS + DAY_MS / 2;
                site.store_body(true, create_site_body(HOME, None, entry));
                if random.random() {
                    site.rename_site();
                }
                site.write(directory);
                None
            },
        );
    }
}
