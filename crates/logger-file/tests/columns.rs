//! Logger formats, missing values and rejected files.

use pastnet_logger_file::{DecimalSeparator, LoggerColumn, LoggerFileError};

fn parse_values(text: &str, name: &str) -> Result<Vec<String>, LoggerFileError> {
    let column = LoggerColumn::parse(text, name, DecimalSeparator::Point)?;
    Ok(column
        .values
        .iter()
        .map(|value| value.map_or(String::new(), |value| value.to_string()))
        .collect())
}

fn create_csv(cells: &[&str]) -> String {
    let rows: String = cells
        .iter()
        .map(|cell| format!("2024-01-01 00:00,{cell}\n"))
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
        "", "NAN", "NULL", "-9999", "-9999.00", "-999999", "Ice", "-9999.5", "-999", "-0.01",
    ];
    let expected = ["", "", "", "", "", "", "", "-9999.5", "-999", "-0.01"];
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
    let column = LoggerColumn::parse(text, "stage", DecimalSeparator::Comma).unwrap();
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
