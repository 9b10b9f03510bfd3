//! Encodings, workbooks and size limits.

use std::io::{Cursor, Write};

use pastnet_table::{Table, TableError};
use rust_xlsxwriter::{ExcelDateTime, Format, Workbook};

fn read_table(file_name: &str, bytes: impl AsRef<[u8]>) -> Result<Table, TableError> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(file_name);
    std::fs::write(&path, bytes).unwrap();
    Table::read(&path, |row| row.contains_name("id"))
}

#[test]
fn every_supported_encoding_gives_the_same_cells() {
    let text = format!("id,unit\r\n{}", "Río,°C;µS/cm\r\n".repeat(200));
    let marked = format!("\u{feff}{text}");
    let files: [Vec<u8>; 5] = [
        text.clone().into(),
        marked.clone().into(),
        text.replace('í', "i\u{301}").into(),
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ];
    for (index, bytes) in files.iter().enumerate() {
        let table = read_table("table.csv", bytes).unwrap();
        assert_eq!(table.rows[199].cells, ["Río", "°C;µS/cm"], "file {index}");
    }
}

#[test]
fn text_in_another_encoding_is_never_signed() {
    let table = read_table("table.csv", b"id,unit\na,\xb5S/cm\n").unwrap();
    let error = table.check_encoding().unwrap_err();
    assert!(matches!(
        error,
        TableError::AmbiguousEncoding { line: 2, .. }
    ));
    let error = read_table("table.csv", b"\xedd,unit\na,m\n").unwrap_err();
    assert!(matches!(
        error,
        TableError::AmbiguousEncoding { line: 1, .. }
    ));
}

#[test]
fn workbook_percentages_and_times_are_those_that_it_shows() {
    let before_midnight = 46_391.0 - 0.003 / 86_400.0;
    let cases = [
        (0.253, "0.0%", "25.3%"),
        (0.07, "0%", "7%"),
        (-0.0125, "0.00%;[Red]-0.00%", "-1.25%"),
        (25.3, "0.0\"%\"", "25.3"),
        (25.3, "0.0\\%", "25.3"),
        (before_midnight, "yyyy-mm-dd hh:mm", "2027-01-04 00:00:00"),
        (
            before_midnight,
            "yyyy-mm-dd hh:mm:ss.000",
            "2027-01-03 23:59:59.997",
        ),
    ];
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write(0, 0, "id").unwrap();
    for (row_index, (number, format_code, _)) in (1..).zip(cases) {
        let format = Format::new().set_num_format(format_code);
        sheet
            .write_with_format(row_index, 0, number, &format)
            .unwrap();
    }
    let table = read_table("book.xlsx", workbook.save_to_buffer().unwrap()).unwrap();
    let cells = Vec::from_iter(table.rows.iter().map(|row| row.get_cell(0)));
    assert_eq!(cells, cases.map(|(_, _, expected)| expected));
}

#[test]
fn workbook_cells_are_read_as_a_user_sees_them() {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write(0, 0, "Notes").unwrap();
    let sheet = workbook.add_worksheet();
    sheet
        .write_row(1, 0, ["id", "sum", "time", "serial", "note"])
        .unwrap();
    sheet
        .write_with_format(3, 0, 7, &Format::new().set_num_format("0000"))
        .unwrap();
    sheet.write(3, 1, 0.1 + 0.2).unwrap();
    let time = ExcelDateTime::parse_from_str("2024-05-01 13:15:00").unwrap();
    sheet
        .write_with_format(3, 2, &time, &Format::new().set_num_format("d/m/yy hh:mm"))
        .unwrap();
    sheet.write(3, 3, 1234567890123456789.0).unwrap();
    let table = read_table("book.XLSX", workbook.save_to_buffer().unwrap()).unwrap();
    assert_eq!(table.rows[0].line, 4);
    assert_eq!(
        table.rows[0].cells,
        [
            "0007",
            "0.3",
            "2024-05-01 13:15:00",
            "1.23456789012346E+18",
            ""
        ]
    );

    workbook.add_worksheet().write(0, 0, "id").unwrap();
    let result = read_table("book.xlsx", workbook.save_to_buffer().unwrap());
    assert!(
        matches!(result, Err(TableError::AmbiguousSheet(..))),
        "{result:?}"
    );
    workbook.worksheet_from_index(2).unwrap().set_hidden(true);
    assert!(read_table("book.xlsx", workbook.save_to_buffer().unwrap()).is_ok());
}

fn create_archive(part_name: &str, size_mib: usize) -> Vec<u8> {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    archive
        .start_file(part_name, zip::write::SimpleFileOptions::default())
        .unwrap();
    (0..size_mib).for_each(|_| archive.write_all(&vec![b' '; 1 << 20]).unwrap());
    archive.finish().unwrap().into_inner()
}

#[test]
fn oversized_and_binary_files_get_a_short_error() {
    let mut sparse_workbook = Workbook::new();
    let sheet = sparse_workbook.add_worksheet();
    sheet.write_column(0, 0, ["id"; 1000]).unwrap();
    sheet.write(0, 16_383, "far").unwrap();
    let wide_line = format!("{}\"\n\"", ",".repeat(10_000));
    let cases: [(&str, Vec<u8>, &str); 10] = [
        (
            "a.csv",
            vec![b','; (64 << 20) + 1],
            "the file has more than 67108864 bytes",
        ),
        (
            "a.csv",
            vec![b'x'; 1 << 20],
            "line 1 has more than 262144 bytes",
        ),
        (
            "a.csv",
            vec![b'x'; 100_000],
            "no row has the expected column names",
        ),
        (
            "a.csv",
            wide_line.replace("\"\n", "\"x\n").repeat(2).into(),
            "more than 16384 columns",
        ),
        (
            "a.csv",
            "1\n".repeat(2_000_001).into(),
            "more than 2000000 rows",
        ),
        (
            "a.csv",
            b"id\na\n\0\0\nb\n".into(),
            "line 3 holds NUL bytes",
        ),
        ("a.xlsx", b"id\na\n".into(), "not a readable .xlsx workbook"),
        (
            "a.xlsx",
            create_archive("xl/sharedStrings.xml", 257),
            "the decompressed workbook has more",
        ),
        (
            "a.xlsx",
            create_archive("xl/styles.xml", 9),
            "style sheet has more",
        ),
        (
            "a.xlsx",
            sparse_workbook.save_to_buffer().unwrap(),
            "more than 16000000 cells",
        ),
    ];
    for (file_name, bytes, expected) in cases {
        let message = read_table(file_name, bytes).unwrap_err().to_string();
        assert!(
            message.contains(expected) && message.len() < 2500,
            "{expected}: {message}"
        );
    }
}

#[test]
fn list_keeps_or_names_every_known_identifier() {
    let list_identifiers = |text: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let table = Table::read_list(
            file.path(),
            |row| row.contains_name("id"),
            |cell| cell.starts_with("s-"),
        )?;
        Ok::<_, TableError>(Vec::from_iter(
            table.rows.iter().map(|row| row.cells[0].clone()),
        ))
    };
    assert_eq!(list_identifiers("Stolen\nid\ns-1\n").unwrap(), ["s-1"]);
    assert_eq!(
        list_identifiers("typo\ns-1\ns-2\n").unwrap(),
        ["typo", "s-1", "s-2"]
    );
    assert_eq!(list_identifiers("s-1,\ns-2,\n").unwrap(), ["s-1", "s-2"]);
    for text in [
        "s-1,s-2,s-3\n",
        "s-1;s-2\ns-3;s-4\n",
        "s-1\ts-2\n",
        "s-1,typo\n",
    ] {
        let result = list_identifiers(text);
        assert!(
            matches!(result, Err(TableError::SeveralIdentifiers { line: 1 })),
            "{text:?}: {result:?}"
        );
    }
    let result = list_identifiers("s-1\nid,at,note\ns-2,now,a\ns-3,now,b\n");
    assert!(
        matches!(
            result,
            Err(TableError::TwoTables {
                first_line: 1,
                second_line: 2
            })
        ),
        "{result:?}"
    );
}

#[test]
fn formula_without_a_stored_result_is_no_empty_cell() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["id", "offset"]).unwrap();
    sheet.write(1, 0, "a").unwrap();
    sheet.write_formula(1, 1, "=1+1").unwrap();
    let saved = std::io::Cursor::new(workbook.save_to_buffer().unwrap());
    let mut parts = zip::ZipArchive::new(saved).unwrap();
    let mut edited = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    for index in 0..parts.len() {
        let part = parts.by_index(index).unwrap();
        (edited.start_file(
            part.name().unwrap(),
            zip::write::SimpleFileOptions::default(),
        ))
        .unwrap();
        let text = std::io::read_to_string(part)
            .unwrap()
            .replace("</f><v>0</v>", "</f><v></v>");
        std::io::Write::write_all(&mut edited, text.as_bytes()).unwrap();
    }
    let result = read_table("book.xlsx", edited.finish().unwrap().into_inner());
    let message = result.err().unwrap().to_string();
    assert!(message.contains("row 2, column 2"), "{message}");
}
