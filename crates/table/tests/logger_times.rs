//! The time column of a logger file, the order of its rows, and the options that settle an ambiguity.

use pastnet_table::logger::{ColumnOptions, LoggerColumn};

/// Returns the values of the column `value`, separated by spaces, or the error's message.
fn read_values(text: &str, options: &ColumnOptions) -> Result<String, String> {
    let column = LoggerColumn::parse(text, "value", options).map_err(|error| error.to_string())?;
    let format_value = |value: &Option<_>| value.as_ref().map_or("-".into(), ToString::to_string);
    Ok(Vec::from_iter(column.values.iter().map(format_value)).join(" "))
}

fn require_values(text: &str, expected: &str) {
    let result = read_values(text, &ColumnOptions::default());
    assert_eq!(result.as_deref(), Ok(expected), "{text}");
}

fn require_error(text: &str, expected: &str) {
    let message = read_values(text, &ColumnOptions::default()).expect_err(text);
    assert!(message.contains(expected), "{text:?} gave {message:?}");
}

/// Each has the names of the time columns and three rising times.
#[rustfmt::skip]
const RISING_TIMES: [(&str, [&str; 3]); 29] = [
    ("Timestamp", ["06-Jan-2027 23:45:00", "07-Jan-2027", "07-Jan-2027 00:15:00"]),
    ("time", ["2026-11-01T01:30:00-04:00", "2026-11-01T01:00:00-05:00", "2026-11-01T06:30:00.5Z"]),
    ("time", ["2026-11-01 01:30 EDT", "2026-11-01 01:00 EST", "2026-11-01 01:30 EST"]),
    ("datetime;tz_cd", ["2026-11-01 01:30;EDT", "2026-11-01 01:00;EST", "2026-11-01 01:30;EST"]),
    ("Date Time, GMT-08:00", ["12/31/26 11:00:00 PM", "01/01/27 12:00:00 AM", "01/01/27 12:00:00 PM"]),
    ("Datum;Uhrzeit", ["31.01.2027;23:45", "01.02.2027;", "01.02.2027;0:15"]),
    ("Time;Date", ["11:45 p.m.;1/31/2027", "12:00 a.m.;2/1/2027", "9:00 a.m.;2/1/2027"]),
    ("date", ["Thursday, December 31, 2026", "Friday, January 1st, 2027", "2027-01-02"]),
    ("Date", ["30 déc. 2026", "1 févr. 2027", "2 août 2027"]),
    ("Date", ["31-Dec-99", "01-Jan-00", "02-Jan-00"]),
    ("Month", ["2026-11", "2026-12", "2027-01"]),
    ("Month", ["Nov 2026", "Dec 2026", "Jan 2027"]),
    ("Year;Month", ["2026;Nov", "2026;Dec", "2027;Jan"]),
    ("Year;yday", ["2026;364", "2026;365", "2027;1"]),
    ("Date;Hour Ending", ["20270107;23", "20270107;24", "20270108;1"]),
    ("obsDate", ["202701072300", "202701080000", "202701080100"]),
    ("unix_time_ms", ["1799280000000", "1799280000001", "1799280000002"]),
    ("Date", ["46394.5", "46394.75", "46395"]),
    ("sample_dt;sample_tm", ["2027-01-07;08:00", "2027-01-07;09:00", "2027-01-08;07:00"]),
    ("time;last_modified", ["2027-01-07;2027-03-03", "2027-01-08;2027-03-01", "2027-01-09;2027-03-02"]),
    ("RECORD;TIMESTAMP", ["9;2027-01-07", "0;2027-01-08", "1;2027-01-09"]),
    ("#", ["9", "10", "11"]),
    ("datetime;tz_cd", ["2027-01-05 17:00;UTC", "2027-01-05 11:00;MST", "2027-01-05 14:00;EST"]),
    ("datetime;tz", ["2027-01-05 17:00;UTC+2", "2027-01-05 11:00;-05:00", "2027-01-05 10:00;-0700"]),
    ("time", ["2027-01-05 17:00 UTC", "2027-01-05 11:00 MST", "2027-01-05T20:00+01:00"]),
    ("time", ["2026-04-05 02:30 NZDT", "2026-04-05 02:00 NZST", "2026-04-05 02:30 NZST"]),
    ("Fecha", ["17/01/2027 11:30:00 a. m.", "17/01/2027 12:00:00 p. m.", "17/01/2027 01:00:00 p.\u{a0}m."]),
    ("Date", ["202611", "202612", "202701"]),
    ("Year", ["2010", "2011", "2012"]),
];

#[test]
fn rows_must_be_oldest_first_or_newest_first() {
    for (names, times) in RISING_TIMES {
        let create_file = |indices: &[usize]| {
            let rows = indices
                .iter()
                .map(|&index| format!("{};{index}\n", times[index]));
            format!("{names};value\n{}", String::from_iter(rows))
        };
        require_values(&create_file(&[0, 1, 2]), "0 1 2");
        require_values(&create_file(&[2, 1, 0]), "0 1 2");
        for indices in [[1, 0, 2], [0, 2, 1], [0, 1, 1], [2, 1, 1]] {
            require_error(&create_file(&indices), "line 4: the time");
        }
    }
}

#[test]
fn times_that_restart_are_not_taken_for_newest_first() {
    for text in [
        "time,value\n23:45,1\n00:00,2\n",
        "Month,value\nDec,1\nJan,2\n",
        "Day,value\n31,1\n1,2\n",
        "time,value\n2345,1\n0000,2\n",
        "time,value\n234500,1\n001500,2\n",
        "Date,value\n365,1\n1,2\n",
        "Date,value\n30.12,1\n29.01,2\n",
        "Time remaining,value\n20,1\n10,2\n",
    ] {
        require_error(text, "--file-order");
    }
}

#[test]
fn dates_that_rise_or_fall_by_convention_are_refused() {
    require_error(
        "date,value\n01/02/2027,1\n02/01/2027,2\n",
        "order of day, month and year",
    );
    require_values("date,value\n01/02/2027,1\n01/03/2027,2\n", "1 2");
}

#[test]
fn numbers_that_have_another_order_as_dates_are_refused() {
    for dates in [
        &["31102026", "30112026", "29122026"][..],
        &["1122026", "15102026", "20112026"],
        &["12312026", "01012027"],
        &["311026", "301126"],
        &["311220262300", "010120270000"],
        &["12.2026", "01.2027"],
        &["122026", "12027"],
        &["2026.9", "2026.10"],
    ] {
        let rows = String::from_iter(dates.iter().map(|date| format!("{date},1\n")));
        require_error(
            &format!("Date,value\n{rows}"),
            "order of day, month and year",
        );
    }
}

#[test]
fn times_in_zones_with_an_unknown_difference_are_refused() {
    for text in [
        "time,value\n2027-01-05 17:00 UTC,1\n2027-01-05 11:00 CST,2\n",
        "time,tz,value\n2027-01-05 17:00,UTC,1\n2027-01-05 11:00,America/Denver,2\n",
        "date,time,tz,value\n2027-01-06,01:00,UTC,1\n2027-01-05,19:00,MST,2\n",
    ] {
        require_error(text, "lines 2 and 3 have the time zones");
    }
}

#[test]
fn counter_does_not_override_periods_with_an_unknown_name() {
    for [newer, older] in [
        ["Apr 2026", "Mar 2026"],
        ["April", "March"],
        ["2026 Q2", "2026 Q1"],
        ["202604", "202603"],
        ["2026", "2025"],
    ] {
        let text = format!("Record,Billing period,value\n1,{newer},2\n2,{older},1\n");
        require_error(&text, "could each hold the time");
    }
}

#[test]
fn irregularly_interleaved_series_with_a_numeric_code_are_refused() {
    let rows = (1..).zip([1, 1, 2, 1, 2, 2, 2, 1]);
    let rows = rows.map(|(day, code)| format!("2027-01-0{day},{code},{}\n", code * 100 + day));
    let text = format!("date,Kanal,value\n{}", String::from_iter(rows));
    require_error(&text, "--where 'Kanal=1'");
}

#[test]
fn series_that_never_share_a_time_are_refused() {
    for (name, [first, second]) in [
        ("entity_id", ["sensor.a", "sensor.b"]),
        ("Well", ["1", "2"]),
        ("devEUI", ["70B3", "70B4"]),
        ("Messstelle", ["Nord", "Süd"]),
        ("depth", ["10", "50"]),
        ("Tiefe", ["10cm", "50cm"]),
        ("Kanal", ["1", "2"]),
        ("Zone", ["North", "South"]),
        ("Zone", ["WEST", "EAST"]),
        ("Zone", ["1", "2"]),
        ("direction", ["in", "out"]),
    ] {
        let text = format!(
            "{name},time,value\n{first},08:00,1\n{second},08:01,400\n{first},09:00,2\n{second},09:01,401\n"
        );
        require_error(&text, &format!("--where '{name}={first}'"));
        let mut options = ColumnOptions {
            ignored_columns: vec![name.into()],
            ..Default::default()
        };
        assert_eq!(read_values(&text, &options).unwrap(), "1 400 2 401");
        options.row_filters.push((name.into(), second.into()));
        assert_eq!(read_values(&text, &options).unwrap(), "400 401");
    }
}

#[test]
fn consecutive_series_that_never_share_a_time_are_refused() {
    for (name, cells) in [
        ("Depth (cm)", ["10", "10", "50", "50"]),
        ("Tiefe", ["10", "10", "20", "20"]),
        ("Tiefe", ["0.1", "", "0.2", ""]),
        ("Brunnen", ["Nord", "", "Süd", ""]),
        ("Einheit", ["°C", "°C", "°F", "°F"]),
    ] {
        let rows = (1..).zip(cells);
        let rows = rows.map(|(day, cell)| format!("2027-01-0{day},{cell},{day}\n"));
        let text = format!("date,{name},value\n{}", String::from_iter(rows));
        require_error(&text, &format!("--where '{name}={}'", cells[0]));
    }
}

#[test]
fn measurement_with_a_qualifier_column_is_no_series() {
    let rows = (1..).zip(["7.1", "7.1", "7.2", "7.2"]);
    let rows = rows.map(|(day, temperature)| format!("2027-01-0{day},{temperature},P,{day}\n"));
    let text = format!(
        "date,01_00010,01_00010_cd,value\n{}",
        String::from_iter(rows)
    );
    require_values(&text, "1 2 3 4");
}

#[test]
fn measurements_and_hours_beside_a_timestamp_are_no_series() {
    let rows = (0..96_u32).map(|row| {
        let (day, hour) = (1 + row / 24, row % 24);
        let battery = 125 + row.pow(3) / 7 % 3;
        let rain = if row % 2 == 0 { "0" } else { "" };
        format!("2027-01-0{day} {hour}:00,{hour},1.{row},{battery},{rain},1\n")
    });
    let header = "timestamp,hour,Depth (m),battery,rain,value\n".to_owned();
    require_values(&(header + &String::from_iter(rows)), &["1"; 96].join(" "));
}

#[test]
fn counter_or_time_of_day_does_not_override_dates_with_an_unknown_name() {
    for (names, cells) in [
        (["Tijdstip", "Index"], ["1", "2", "3"]),
        (["Fecha y hora", "#"], ["1", "2", "3"]),
        (["Data", "Hora"], ["08:05", "08:10", "08:30"]),
        (
            ["observed", "created_at"],
            ["2027-02-01", "2027-02-02", "2027-02-03"],
        ),
    ] {
        let rows = [3, 2, 1].into_iter().zip(cells);
        let rows = rows.map(|(day, cell)| format!("{cell};1{day}/01/2027;{day}\n"));
        let text = format!(
            "{};{};value\n{}",
            names[1],
            names[0],
            String::from_iter(rows)
        );
        require_error(&text, &format!("{names:?} could each hold the time"));
        let options = ColumnOptions {
            time_columns: vec![names[0].into()],
            ..Default::default()
        };
        assert_eq!(read_values(&text, &options).unwrap(), "1 2 3");
    }
}

#[test]
fn total_with_a_date_or_a_year_is_no_reading() {
    require_error(
        "Year,Month,value\n2026,,3\n2026,1,1\n2026,2,2\n",
        "line 2 is not a data row",
    );
    require_error(
        "Date,Note,value\n2027-01-01,,1\n2027-01-02,,2\n2027-01-31,Total,3\n",
        "--where 'Note='",
    );
}

#[test]
fn point_as_a_thousands_separator_is_refused() {
    for text in [
        "Datum;Temperatur;value\n01.01.2027;3,5;987\n02.01.2027;4,5;1.012\n03.01.2027;4,1;1.040\n",
        "Datum\tTemperatur\tvalue\n01.01.2027\t3,5\t\n02.01.2027\t4,5\t-1.012\n",
        "Datum;value\n01.01.2027;\n02.01.2027;12.012\n03.01.2027;12.040\n",
        "Date,value\n2027-01-01,987\n2027-01-02,1.012\n",
    ] {
        require_error(text, "line 3: the point in");
    }
}

#[test]
fn point_before_three_digits_is_decimal_if_the_file_or_an_option_shows_that() {
    require_values("Date,value\n2027-01-01,1.012\n2027-01-02,2\n", "1.012 2");
    require_values(
        "Date;value\n2027-01-01;1.012\n2027-01-02;0.998\n",
        "1.012 0.998",
    );
    require_values("Date;air;value\n2027-01-01;3.5;1.012\n", "1.012");
    let options = ColumnOptions {
        literal_values: vec!["1.012".to_owned()],
        ..ColumnOptions::default()
    };
    let text = "Date;value\n2027-01-01;1.012\n2027-01-02;1.040\n";
    let values = LoggerColumn::parse(text, "value", &options).unwrap().values;
    assert_eq!(values, ["1.012", "1.040"].map(|it| it.parse().ok()));
}

#[test]
fn repeated_times_name_a_column_that_differs() {
    require_error(
        "code_station,date_obs,value\nX1,2027-01-07,1\n,2027-01-07,1\n",
        "--where 'code_station=X1'",
    );
    require_error(
        "Year,Month,Day,depth,value\n2027,1,7,10,1\n2027,1,7,50,2\n",
        "'depth=VALUE'",
    );
}

#[test]
fn qualifiers_and_other_measurements_are_no_series() {
    require_values(
        "id,time,value,flag,Sensor 2,note\n1,08:00,1,P,5,\n2,09:00,2,A,5,cleaned\n3,10:00,3,P,6,\n",
        "1 2 3",
    );
    require_values(
        "Date,Register,value\n07-Jan-2027,\"1,204.5\",1\n08-Jan-2027,\"1,210\",2\n",
        "1 2",
    );
}

#[test]
fn unknown_or_several_time_columns_need_the_option() {
    for (names, expected) in [
        ("when,battery", "name it with --time-column"),
        ("start time,end time", "choose one with --time-column"),
    ] {
        let text = format!("{names},value\n2027-01-08,12,2\n2027-01-07,13,1\n");
        require_error(&text, expected);
        let options = ColumnOptions {
            time_columns: Vec::from_iter(names.split(',').take(1).map(String::from)),
            ..Default::default()
        };
        assert_eq!(read_values(&text, &options).unwrap(), "1 2");
    }
    require_error(
        "Date,Hour,value\n07-Jan-2027,0,1\n,1,1\n",
        "line 3 is not a data row",
    );
}

#[test]
fn annual_total_is_no_reading() {
    for label in ["Annual Total", "Jahressumme", "2027", ""] {
        require_error(
            &format!("Month,value\nJan,10\nFeb,11\n{label},21\n"),
            "line 4 is not a data row",
        );
    }
}

#[test]
fn isolated_codes_are_never_measurements() {
    require_values("value\n1.5\n-99\n3.1\n", "1.5 - 3.1");
    require_error("value\n-60\n-99\n", "--missing-value -99");
    for code in ["99", "999.0", "-888", "65535"] {
        let text = format!("value\n1.5\n{code}\n3.1\n");
        require_error(&text, &format!("--missing-value {code}"));
        let options = ColumnOptions {
            literal_values: vec![code.into()],
            ..Default::default()
        };
        assert_eq!(
            read_values(&text, &options).unwrap(),
            format!("1.5 {code} 3.1")
        );
    }
    require_values("value\n998\n999\n1000\n", "998 999 1000");
}

#[test]
fn percentages_keep_their_digits_unless_the_column_mixes_formats() {
    require_values("value\n25.3%\nNAN\n26.10 %\n", "25.3 - 26.10");
    require_error(
        "value\n25.3%\n0.261\n",
        "line 3: \"0.261\" has no percent sign",
    );
}
