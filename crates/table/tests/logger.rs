//! Logger formats, missing values and rejected files.

use pastnet_table::logger::{ColumnOptions, DecimalSeparator, LoggerColumn, LoggerFileError};

fn parse_values(text: &str, name: &str) -> Result<Vec<String>, LoggerFileError> {
    parse_with_options(text, name, &ColumnOptions::default())
}

fn parse_with_options(
    text: &str,
    name: &str,
    options: &ColumnOptions,
) -> Result<Vec<String>, LoggerFileError> {
    let column = LoggerColumn::parse(text, name, options)?;
    Ok(column
        .values
        .iter()
        .map(|value| value.map_or(String::new(), |value| value.to_string()))
        .collect())
}

fn create_csv(cells: &[&str]) -> String {
    let rows: String = cells
        .iter()
        .enumerate()
        .map(|(minute, cell)| format!("2024-01-01 00:{minute:02},{cell}\n"))
        .collect();
    format!("time,stage\n{rows}")
}

#[test]
fn usgs_sample_matches_its_published_counts() {
    let text = include_str!("../../../samples/usgs_03287500_iv.rdb");
    let values = parse_values(text, "02_00060").unwrap();
    assert_eq!(values.len(), 6871);
    assert_eq!(values.iter().filter(|value| value.is_empty()).count(), 272);
    assert_eq!(
        (values[0].as_str(), values[6870].as_str()),
        ("21200", "11700")
    );
}

#[test]
fn toa5_units_and_processing_rows_are_skipped() {
    let text = "\"TOA5\",\"site\",\"CR1000X\"\r\n\"TIMESTAMP\",\"RECORD\",\"Soil(1,1)\"\r\n\
        \"TS\",\"RN\",\"m3/m3\"\r\n\"\",\"\",\"Smp\"\r\n\
        \"2025-11-21 13:45:00\",1,\"NAN\"\r\n\"2025-11-21 14:00:00\",2,3161.93\r\n";
    assert_eq!(parse_values(text, "Soil(1,1)").unwrap(), ["", "3161.93"]);
}

#[test]
fn hobo_title_row_is_skipped() {
    let text = "\u{feff}\"Plot Title: Creek\"\n\"#\",\"Date Time, GMT-08:00\",\"Temp, °F\"\n\
        1,01/13/17 01:00:00 AM,31.440\n2,01/13/17 02:00:00 AM,\n";
    assert_eq!(parse_values(text, "Temp, °F").unwrap(), ["31.440", ""]);
}

#[test]
fn missing_codes_are_missing_and_negative_values_survive() {
    let cells = [
        "", "NAN", "NULL", "-9999", "-9999.00", "-999999", "Ice", "-9999.5", "-998", "-0.01",
    ];
    let expected = ["", "", "", "", "", "", "", "-9999.5", "-998", "-0.01"];
    assert_eq!(
        parse_values(&create_csv(&cells), "stage").unwrap(),
        expected
    );
}

#[test]
fn other_notations_keep_every_digit() {
    let text = create_csv(&["1.20E-3", "+.5", "1.5e3", "007.10", "0"]);
    assert_eq!(
        parse_values(&text, "stage").unwrap(),
        ["0.00120", "0.5", "1500", "7.10", "0"]
    );
}

#[test]
fn decimal_comma_needs_the_option() {
    let text = "time;stage\n2024-01-01;1,234\n";
    assert!(
        parse_values(text, "stage")
            .unwrap_err()
            .to_string()
            .contains("--decimal-comma")
    );
    let options = ColumnOptions {
        decimal_separator: DecimalSeparator::Comma,
        ..Default::default()
    };
    let column = LoggerColumn::parse(text, "stage", &options).unwrap();
    assert_eq!(column.values[0].unwrap().to_string(), "1.234");
}

#[test]
fn rejected_files_name_the_cause() {
    let cases = [
        (
            create_csv(&["1", "about 2"]),
            "line 3: value \"about 2\" is not a number",
        ),
        (
            create_csv(&["0.12345678901234567890123456789"]),
            "cannot be stored exactly",
        ),
        (
            create_csv(&["1", "2"]) + "Total,3\n",
            "line 4 is not a data row",
        ),
        (
            create_csv(&["1", "2"]) + "2024-01-01 00:",
            "line 4: the row ends after 1 fields",
        ),
        (create_csv(&["1", "2,5"]), "line 3: the row has 3 fields"),
        (create_csv(&["high", "low"]), "has no numbers"),
        (create_csv(&[]), "no data rows"),
        (
            "day,stage\n1,1.2\n2,1.3\nHighest,1.3\n".to_owned(),
            "line 4 is not a data row",
        ),
        (
            "day,stage\n1,1.2\n2,1.3\n,2.5\n".to_owned(),
            "line 4 is not a data row",
        ),
        (
            "site,stage\na,1.2\nStd. dev.,0.1\n".to_owned(),
            "line 3 is not a data row",
        ),
        (
            create_csv(&["1"]) + "#2024-01-02 00:00,9\n",
            "line 3 is not a data row: it is commented out",
        ),
        (
            "stage\nm\n1.2\n".to_owned(),
            "line 2: \"m\" could be a unit",
        ),
        (
            "stage,m\ntime,stage\n2024-01-01,1\n".to_owned(),
            "lines 1 and 2 could each be the header",
        ),
        (
            create_csv(&["1"]) + &create_csv(&["2"]),
            "line 3 is not a data row: it starts a second table",
        ),
        (
            create_toa5("a", ROWS) + &create_toa5("b", ROWS),
            "line 7 is not a data row: it starts a second table",
        ),
        (
            create_toa5("a", "2024-01-01,0,1\n2024-01-02,1,1.5,7\n"),
            "line 5 looks cut off",
        ),
        (
            create_toa5("a", ROWS) + "2024-01-03,2,1\0\0",
            "line 7 looks cut off",
        ),
        (
            create_csv(&["12.25", "12.26"]) + "2024-01-01 00:00,12.2",
            "line 4 looks cut off",
        ),
        (
            "time,stage,flow\n2024-01-01,12.5,3\n2024-01-02,1".to_owned(),
            "line 3 looks cut off",
        ),
        ("stage\n1\n\n2\n".to_owned(), "line 3 is empty"),
        (
            "time,depth\n2024-01-01,1\n".to_owned(),
            "[\"time\", \"depth\"]",
        ),
    ];
    for (text, expected) in cases {
        let message = parse_values(&text, "stage").unwrap_err().to_string();
        assert!(message.contains(expected), "{text:?} gave {message:?}");
    }
}

const ROWS: &str = "2024-01-01,0,1.2,7\n2024-01-02,1,1.3,7\n";

/// The table is named like a column, and so is the unit of another.
fn create_toa5(logger: &str, rows: &str) -> String {
    format!(
        "TOA5,{logger},CR1000,1,OS,CPU:a.CR1,2,stage\nTIMESTAMP,RECORD,stage,RN\nTS,RN,m,W/m2\n,,Smp,Avg\n{rows}"
    )
}

#[test]
fn rows_that_are_not_data_give_no_reading() {
    let toa5 = create_toa5("a", ROWS);
    assert_eq!(parse_values(&toa5, "RN").unwrap(), ["7", "7"]);
    assert_eq!(
        parse_values(&(toa5.clone() + &toa5.replace("2024", "2025")), "stage").unwrap(),
        ["1.2", "1.3", "1.2", "1.3"]
    );
    for text in [
        toa5.clone(),
        toa5 + "\0\0\0",
        "epoch,stage\ns,m\n1714521600,1.2\n1714522500,1.3\n".to_owned(),
        "stage,epoch\nm,s\n1.2,1714521600\n1.3,1714522500\n".to_owned(),
        "time,stage\nUTC,mg m-2 30min-1\n2024-01-01,1.2\n2024-01-02,1.3\n".to_owned(),
        "stage,\nday,stage\n1,1.2\n2,1.3\n".to_owned(),
        create_csv(&["1.2", "1.3"]) + "END OF DATA\nExported by version 2\n",
    ] {
        assert_eq!(
            parse_values(&text, "stage").unwrap(),
            ["1.2", "1.3"],
            "{text:?}"
        );
    }
}

#[test]
fn ambiguous_codes_are_missing_unless_measurements_are_near_them() {
    let text = create_csv(&["-999", "-99.99", "7999.0", "12", "E1"]);
    let mut options = ColumnOptions {
        missing_values: vec!["E1".into()],
        ..Default::default()
    };
    assert_eq!(
        parse_with_options(&text, "stage", &options).unwrap(),
        ["", "", "", "12", ""]
    );
    let column = LoggerColumn::parse(&text, "stage", &options).unwrap();
    assert_eq!(
        Vec::from_iter(column.missing_counts.keys()),
        ["-99.99", "-999", "7999.0", "E1"]
    );
    let text = create_csv(&["-999", "9999", "9500", "-888"]);
    options
        .missing_values
        .extend(["-888.0".into(), "9999".into()]);
    options.literal_values.push("-999".into());
    assert_eq!(
        parse_with_options(&text, "stage", &options).unwrap(),
        ["-999", "", "9500", ""]
    );
}

#[test]
fn a_column_number_selects_among_equal_names() {
    let parse_column = |column_number| {
        let options = ColumnOptions {
            column_number,
            ..Default::default()
        };
        parse_with_options(
            "time,stage,flow,stage\n2024-01-01,1,2,3\n",
            "stage",
            &options,
        )
    };
    assert_eq!(parse_column(Some(4)).unwrap(), ["3"]);
    for column_number in [None, Some(3)] {
        let message = parse_column(column_number).unwrap_err().to_string();
        assert!(
            message.contains("[2, 4]; choose one with --column-number"),
            "{message}"
        );
    }
}

#[test]
fn wider_second_table_does_not_hide_the_first() {
    let text =
        "Time,Temp\n00:00,9.1\n00:15,9.2\n\nTime,Depth,Temp\n01:00,1,10\n01:15,1,11\n01:30,1,12\n";
    let message = parse_values(text, "Temp").unwrap_err().to_string();
    assert!(
        message.starts_with("lines 1 and 5 could each start a table"),
        "{message}"
    );
}

#[test]
fn hydromet_code_is_missing_and_an_unknown_outlier_is_named() {
    let text = create_csv(&["41.2", "998877.00", "40.9", "812345", "41.5"]);
    let column = LoggerColumn::parse(&text, "stage", &ColumnOptions::default()).unwrap();
    assert_eq!(column.missing_counts, [("998877.00".to_owned(), 1)].into());
    assert_eq!(column.outlier_counts, [("812345".to_owned(), 1)].into());
}

#[test]
fn interleaved_series_need_a_row_filter() {
    for name in ["parameter_code", "what"] {
        let text =
            format!("{name},time,value\nQ,00:00,120\nH,00:00,3.10\nQ,00:15,121\nH,00:15,3.11\n");
        let message = parse_values(&text, "value").unwrap_err().to_string();
        assert!(
            message.contains(&format!("--where '{name}=Q'")),
            "{message}"
        );
        let options = ColumnOptions {
            row_filters: vec![(name.to_owned(), "H".to_owned())],
            ..ColumnOptions::default()
        };
        assert_eq!(
            parse_with_options(&text, "value", &options).unwrap(),
            ["3.10", "3.11"]
        );
    }
}

fn require_error(text: &str, expected: &str) {
    let message = parse_values(text, "value").unwrap_err().to_string();
    assert!(message.contains(expected), "{text:?} gave {message:?}");
}

/// Returns a file with the rows that `list_rows` gives for each of 12 hours.
fn create_hourly_csv(header: &str, list_rows: impl Fn(u32) -> &'static [&'static str]) -> String {
    let format_rows =
        |hour| (list_rows(hour).iter()).map(move |row| format!("2026-06-01 {hour:02}:00,{row}\n"));
    format!("time,{header}\n") + &String::from_iter((0..12).flat_map(format_rows))
}

#[test]
fn interleaved_series_are_refused_whatever_tells_them_apart() {
    let depths = create_hourly_csv("depth,value", |_| &["10,12.5", "50,38.5"]);
    require_error(&(depths + "2026-06-01 11:00,50,38.5\n"), "'depth=10'");
    let rows = &["A,10,1", "A,50,2", "B,10,3", "B,50,4"];
    require_error(&create_hourly_csv("plot,depth,value", |_| rows), "'plot=A'");
    let late_depth = create_hourly_csv("depth,value", |hour| match hour {
        ..10 => &["10,12.5"],
        _ => &["10,12.5", "50,38.5"],
    });
    require_error(&late_depth, "'depth=10'");
}

#[test]
fn hour_that_daylight_saving_time_repeats_is_no_second_series() {
    let text = create_hourly_csv("zone,value", |hour| match hour {
        0 => &["EDT,1"],
        1 => &["EDT,2", "EST,3"],
        _ => &["EST,4"],
    });
    assert_eq!(parse_values(&text, "value").unwrap().len(), 13);
}

#[test]
fn row_that_ends_in_its_value_before_the_usual_width_is_refused() {
    let text = create_hourly_csv("value,battery", |hour| match hour {
        5 => &["12"],
        _ => &["1234.5,12.6"],
    });
    require_error(&text, "line 7 looks cut off");
    let completed = text.replace(",12\n", ",12,\n");
    assert_eq!(parse_values(&completed, "value").unwrap()[5], "12");
}

#[test]
fn no_truncation_of_a_file_changes_a_value() {
    for text in [
        "time,value\n08:00,1234\n08:15,1240\n08:30,1251\n",
        "time,value\n08:00,1.2\n08:15,1.3\n08:30,-1.35\n",
        "value,time\n12.5,08:00\n13,08:15\n1.25e2,08:30\n",
        "value\n15\n160\n",
    ] {
        let expected = parse_values(text, "value").unwrap();
        for length in 0..text.len() {
            if let Ok(values) = parse_values(&text[..length], "value") {
                assert!(expected.starts_with(&values), "{:?}", &text[..length]);
            }
        }
    }
}

#[test]
fn remains_of_an_interrupted_row_are_refused() {
    let rows = "time,value\n3/2/25 23:30,1.21\n3/2/25 23:45:00,1.22\n3/3/25,1.24\n";
    assert_eq!(parse_values(rows, "value").unwrap().len(), 3);
    let elapsed = "time,value\n22:00:00,1\n23:00:00,2\n24:00:00,3\n";
    assert_eq!(parse_values(elapsed, "value").unwrap().len(), 3);
    for time in ["08:45:00", "25 08:45"] {
        require_error(&format!("{rows}{time},325\n"), "line 5 is not a data row");
    }
}

#[test]
fn code_that_could_be_a_measurement_is_refused() {
    for cells in [
        ["7400", "7999", "7900"],
        ["4000", "9999", "6000"],
        ["120", "-99.9", "-60"],
    ] {
        let text = create_csv(&cells);
        let message = parse_values(&text, "stage").unwrap_err().to_string();
        let expected = format!("line 3: {:?} could be a measurement", cells[1]);
        assert!(message.starts_with(&expected), "{message}");
    }
}

#[test]
fn channel_names_above_the_header_start_no_table() {
    let text = "Location:\nBore 7\nLEVEL\nUNIT: ft\nvalue\nUNIT: C\nDate,Time,LEVEL,value\n"
        .to_owned()
        + &String::from_iter((0..8).map(|hour| format!("2025/03/02,0{hour}:00:00,4.100,6.200\n")));
    assert_eq!(parse_values(&text, "value").unwrap(), ["6.200"; 8]);
}

#[test]
fn coarse_times_need_the_file_order() {
    let text = create_hourly_csv("battery,value", |hour| match hour {
        0 | 1 | 5 => &["12.6,1", "12.7,2", "12.6,3"],
        2 | 6 | 9 => &["12.7,1", "12.7,2", "12.6,3"],
        3 | 7 | 10 => &["12.6,1", "12.6,2", "12.7,3"],
        _ => &["12.7,1", "12.6,2", "12.7,3"],
    });
    require_error(&text, "--file-order");
    let options = ColumnOptions {
        keeps_file_order: true,
        ..Default::default()
    };
    assert_eq!(
        parse_with_options(&text, "value", &options).unwrap().len(),
        36
    );
    let result = parse_with_options(&(text + "Total,,72\n"), "value", &options);
    assert!(matches!(
        result,
        Err(LoggerFileError::InvalidTime { line: 38, .. })
    ));
}

#[test]
fn series_that_follow_each_other_are_refused() {
    let series: [&[&str]; 4] = [&["A,10,1"], &["A,50,2"], &["B,10,3"], &["B,50,4"]];
    let tables = series.map(|rows| create_hourly_csv("", |_| rows).replace("time,\n", ""));
    require_error(
        &format!("time,plot,depth,value\n{}", tables.concat()),
        "'plot=A'",
    );
}

#[test]
fn short_series_after_a_long_one_is_refused() {
    let first = create_hourly_csv("depth,value", |_| &["10,1"]);
    let second = "2026-06-01 00:00,50,2\n2026-06-01 01:00,50,3\n";
    require_error(&(first + second), "'depth=10'");
}

#[test]
fn row_that_starts_inside_its_date_is_refused() {
    let text = "time,value\n3/2/25 08:00,1.21\n3/2/25 08:15,1.22\n2/25 08:45:00,325\n";
    require_error(text, "line 4 is not a data row");
    let text = "time,value\n2025-03-01,1\n2025-03-02,2\n2025-03-02T08:00,3\n";
    assert_eq!(parse_values(text, "value").unwrap().len(), 3);
}

#[test]
fn table_can_be_shorter_than_its_preamble() {
    let text = "Serial_number:\n2000002\nLocation:\nBore 7\nvalue\nUNIT: ft\nDate,Time,value\n\
        2025/03/02,00:00:00,4.100\n";
    assert_eq!(parse_values(text, "value").unwrap(), ["4.100"]);
}

#[test]
fn repeated_time_of_day_is_no_second_series() {
    let rows = (0..30).map(|hour| format!("{},{:02}:00,1\n", 153 + hour / 24, hour % 24));
    let text = "DOY,Time,value\n".to_owned() + &String::from_iter(rows);
    assert_eq!(parse_values(&text, "value").unwrap().len(), 30);
}

/// Three consecutive times in each form that has fewer than three groups of digits.
const SHORT_TIMES: [[&str; 3]; 7] = [
    ["07-Jan-2027", "08-Jan-2027", "09-Jan-2027"],
    ["7. Okt 2027", "8. Okt 2027", "9. Okt 2027"],
    ["Jan-27", "Feb-27", "Mar-27"],
    ["20270107", "20270108", "20270109"],
    ["20270107", "20270107 0100", "20270107 0200"],
    ["20270107T000000Z", "20270107T010000Z", "20270107T020000Z"],
    ["1799280000", "1799283600", "1799287200"],
];

#[test]
fn two_series_are_refused_whatever_the_form_of_their_times() {
    for times in SHORT_TIMES {
        for name in ["DATE TIME", "obsDate", "Timestamp (UTC)"] {
            let rows = times.map(|time| format!("{time},FLOW,50\n{time},STAGE,1.5\n"));
            let text = format!("{name},SENSOR_TYPE,value\n{}", rows.concat());
            require_error(&text, "'SENSOR_TYPE=FLOW'");
            require_error(
                &text.replace("value\n", "value\nUTC,-,-\n"),
                "'SENSOR_TYPE=FLOW'",
            );
            let options = ColumnOptions {
                row_filters: vec![("SENSOR_TYPE".to_owned(), "STAGE".to_owned())],
                ..ColumnOptions::default()
            };
            let column = LoggerColumn::parse(&text, "value", &options).unwrap();
            assert_eq!(column.times, times);
        }
    }
    for times in [SHORT_TIMES[0], SHORT_TIMES[5]] {
        let rows = times.map(|time| format!("{time},FLOW,50\n{time},STAGE,1.5\n"));
        require_error(
            &format!("when,type,value\n{}", rows.concat()),
            "'type=FLOW'",
        );
    }
}

#[test]
fn summary_row_is_refused_whatever_the_form_of_the_times() {
    for times in SHORT_TIMES {
        let text = format!(
            "date,value\n{}",
            times.map(|time| format!("{time},1\n")).concat()
        );
        assert_eq!(parse_values(&text, "value").unwrap(), ["1"; 3]);
        for label in [
            "January total",
            "Monthly mean",
            "Total 2027",
            "Jan 1-31 mean",
            "",
        ] {
            require_error(&format!("{text}{label},3\n"), "line 5 is not a data row");
        }
    }
}

#[test]
fn separate_parts_of_a_time_are_no_second_series() {
    for (names, date) in [
        ("Date,Hour", "202701{day}"),
        ("Date,Hour Ending", "{day}-Jan-2027"),
        ("DATE,HOUR_LST", "202701{day}"),
        ("Year,JD,Time", "2027,{day}"),
        ("Date,HrMn", "{day}-Jan-2027"),
        ("Year,Month,Day,Hr", "2027,1,{day}"),
        ("Year,JulianDay,Time", "2027,{day}"),
    ] {
        let rows = (0..72).map(|hour| {
            let date = date.replace("{day}", &(10 + hour / 24).to_string());
            format!("{date},{},1\n", hour % 24)
        });
        let text = format!("{names},value\n{}", String::from_iter(rows));
        assert_eq!(parse_values(&text, "value").unwrap().len(), 72, "{names}");
    }
}

#[test]
fn daily_cycle_beside_a_short_date_and_an_hour_is_no_second_series() {
    for (name, cells) in [("status", ["OFF", "ON"]), ("state", ["-2", "-1"])] {
        let rows = (0..240).map(|hour| {
            let cell = cells[usize::from((7..19).contains(&(hour % 24)))];
            format!("202701{},{},{cell},1\n", 10 + hour / 24, hour % 24)
        });
        let text = format!("Date,Hour,{name},value\n{}", String::from_iter(rows));
        assert_eq!(parse_values(&text, "value").unwrap().len(), 240);
    }
}

#[test]
fn numeric_site_code_beside_a_short_date_is_no_hour() {
    let rows = (0..120).map(|index| format!("202701{},{},1\n", 10 + index / 12, index % 12));
    let text = format!("Date,site_no,value\n{}", String::from_iter(rows));
    let result = LoggerColumn::parse(&text, "value", &ColumnOptions::default());
    assert!(matches!(result, Err(LoggerFileError::SeveralSeries { .. })));
}
