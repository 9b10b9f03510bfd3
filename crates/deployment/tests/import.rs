//! Rows of an operator's table that parse but are not what the operator meant.

use pastnet_deployment::import::{ColumnNames, ImportTable, Surroundings, TableKind};
use pastnet_deployment::{SensorClass, SensorSpec};
use pastnet_evidence::Coordinates;

fn read_sensors(text: &str, surroundings: &Surroundings<'_>) -> Result<Vec<SensorSpec>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    ImportTable::read(file.path(), TableKind::Sensors, &ColumnNames::new())
        .and_then(|table| {
            table.read_sensors(&SensorClass::default().create_template(), surroundings)
        })
        .map_err(|error| format!("{error:#}"))
}

fn count_sensors(rows: &str) -> Result<usize, String> {
    let text = format!("id,site,lat,lon\nweir,a,44.5,-114.5\ncafé,b b,44.6,-114.6\n{rows}\n");
    read_sensors(&text, &Surroundings::default()).map(|sensors| sensors.len())
}

#[test]
fn suspect_rows_are_named() {
    for (row, expected) in [
        ("Total: 2,,,", "is a total"),
        ("id,site,lat,lon", "repeated header"),
        ("ID,lat,lon", "repeated header"),
        ("x,B  b,44.5,-114.5", "looks the same as site \"b b\""),
        ("x,c,0,0.0", "the position 0, 0"),
        ("x,c,44.5,114.9", "lost its minus sign"),
        ("weir\u{200b},c,44.5,-114.5", "duplicate of line 2"),
        ("w\u{435}ir,c,44.5,-114.5", "duplicate of line 2"),
        ("cafe\u{301},c,44.5,-114.5", "duplicate of line 3"),
        ("po\u{ad}nd,c,44.5,-114.5", "U+00AD"),
        ("x,\"\"\"\",44.5,-114.5", "ditto mark"),
    ] {
        let message = count_sensors(row).unwrap_err();
        assert!(
            message.contains("1 bad row:\n  line 4") && message.contains(expected),
            "{message}"
        );
    }
}

#[test]
fn unusual_but_plausible_rows_are_accepted() {
    for row in [
        "x,c,44.5,114.9 E",
        "x,c,44.5,+114.9",
        "x,c,0,30",
        "total-phosphorus,c,44.5,-114.5",
    ] {
        assert_eq!(count_sensors(row), Ok(3), "{row}");
    }
}

#[test]
fn rows_are_checked_against_existing_stations_and_sites() {
    let coordinates = Coordinates {
        latitude: 44.0,
        longitude: -114.0,
    };
    let surroundings = Surroundings {
        stations: Some([("ridge", Some(coordinates))].into()),
        sites: ["Weir"].into(),
        ..Surroundings::default()
    };
    for (text, expected) in [
        ("id,lat,lon\na,44.5,114.5\n", "lost its minus sign"),
        ("id,site\na,weir\n", "looks the same as site \"Weir\""),
        (
            "id\na\nb\n\nid,site,depth\nc,c,1\nd,d,1\ne,e,1\n",
            "lines 1 and 5 could each start a table",
        ),
        (
            "id,variables\na,\"stage, flow\"\n",
            "could be one variable or several",
        ),
        (
            "id,sample period\na,15\n",
            "expected a duration with a unit",
        ),
    ] {
        let message = read_sensors(text, &surroundings).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn period_takes_its_unit_from_the_header_and_commas_separate_matching_lists() {
    let text = "id,variables,units,Logging interval (min)\n\
        a,\"stage, flow\",\"ft, cfs\",15\nb,\"Flow, daily mean\",cfs,30s\n";
    let sensors = read_sensors(text, &Surroundings::default()).unwrap();
    let describe = |sensor: &SensorSpec| {
        let names = sensor
            .variables
            .iter()
            .map(|variable| format!("{} [{}]", variable.name, variable.unit));
        (sensor.sample_period_ms, names.collect::<Vec<_>>().join("+"))
    };
    assert_eq!(
        describe(&sensors[0]),
        (900_000, "stage [ft]+flow [cfs]".to_owned())
    );
    assert_eq!(
        describe(&sensors[1]),
        (30_000, "Flow, daily mean [cfs]".to_owned())
    );
}

#[test]
fn modulus_that_totals_would_ignore_is_refused() {
    let read = |cell: &str| {
        let text = format!("id,Counter_Rollover\npump,{cell}\n");
        read_sensors(&text, &Surroundings::default())
    };
    assert!(read("1000000").is_ok() && read("").is_ok());
    for cell in ["\"1,000,000\"", "1E+06", "-5", "0"] {
        let message = read(cell).unwrap_err();
        assert!(
            message.contains("line 2: \"Counter_Rollover\""),
            "{message}"
        );
    }
}
