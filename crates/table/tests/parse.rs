//! Tables as spreadsheets save them.

use pastnet_table::{Table, TableError};

fn parse_table(text: &str) -> Result<Table, TableError> {
    Table::parse(text, |row| row.contains_name("site_id"))
}

#[test]
fn saved_variants_give_the_same_cells() {
    let variants = [
        "site_id,name\n007,\"Mill, upper\"\n",
        "\u{feff}Site ID;name\r\n007;Mill, upper\r\n;\r\n",
        "SITE_ID\tname\r007\tMill, upper",
        "sep=,\nSites\n\nsite_id, name,\n\n 007 , \"Mill, upper\",\n   \n",
        "# exported today, by hand\nsite_id|name\n# comment\n007|Mill, upper\n",
        "```csv\nsite_id,name\n007,\"Mill, upper\"\n```\n",
    ];
    for text in variants {
        let table = parse_table(text).unwrap();
        let [row] = &table.rows[..] else {
            panic!("{text:?} gave {:?}", table.rows)
        };
        assert_eq!(
            row.get_cell(table.find_column("site_id").unwrap()),
            "007",
            "{text:?}"
        );
        assert_eq!(
            row.get_cell(table.find_column("name").unwrap()),
            "Mill, upper",
            "{text:?}"
        );
    }
}

#[test]
fn line_numbers_count_blank_lines_and_quoted_line_breaks() {
    let table = parse_table("title\n\nsite_id,name\n\n\na,\"x\ny\"\nb,z\n").unwrap();
    assert_eq!(table.header.line, 3);
    assert_eq!(
        table.rows.iter().map(|row| row.line).collect::<Vec<_>>(),
        [6, 8]
    );
}

#[test]
fn decimal_commas_do_not_change_the_separator() {
    assert_eq!(
        parse_table("site_id;a;b\n1;2,5;3,5\n2;2,5;3,5\n")
            .unwrap()
            .separator,
        ';'
    );
}

#[test]
fn malformed_tables_name_the_cause() {
    assert!(matches!(parse_table(" \n"), Err(TableError::Empty)));
    let unterminated = parse_table("site_id,name\na,b\nc,\"d\ne,f\n");
    assert!(matches!(
        unterminated,
        Err(TableError::UnterminatedQuote { line: 3 })
    ));
    let other_header = parse_table("title\nid,name\na,b\n");
    assert!(matches!(
        other_header,
        Err(TableError::HeaderNotFound { line: 2, .. })
    ));
    let table = parse_table("site_id,name\na,b,c\n").unwrap();
    let result = table.check_row_width(&table.rows[0]);
    assert!(matches!(
        result,
        Err(TableError::TooManyFields { line: 2, .. })
    ));
}

#[test]
fn column_lookup_prefers_exact_names_and_rejects_ambiguous_ones() {
    let table = parse_table("site_id,Temp,temp,\"T(1,11)\",\"T(11,1)\"\n").unwrap();
    assert_eq!(table.find_column("temp").unwrap(), 2);
    assert_eq!(table.find_column("t(11, 1)").unwrap(), 4);
    assert!(matches!(
        table.find_column("TEMP"),
        Err(TableError::AmbiguousColumn { .. })
    ));
    assert!(matches!(
        table.find_column("depth"),
        Err(TableError::UnknownColumn { .. })
    ));
}
