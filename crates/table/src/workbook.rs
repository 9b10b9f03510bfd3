//! Reads the sheets of an Excel workbook as rows of text.

use std::io::{self, Cursor, Read};

use calamine::{DataRef, ExcelDateTime, Reader, SheetType, SheetVisible, Xlsx, XlsxError};
use jiff::civil::Date;
use jiff::{SignedDuration, Unit};

use crate::limits::{
    MAX_STYLES_BYTES, MAX_WORKBOOK_BYTES, RowCollector, check_limit, check_table_size,
};
use crate::{Row, TableError};

/// A workbook and the names of its visible worksheets.
pub struct Workbook<'a> {
    reader: Xlsx<Cursor<&'a [u8]>>,
    pub sheet_names: Vec<String>,
}

impl From<XlsxError> for TableError {
    fn from(error: XlsxError) -> Self {
        Self::InvalidWorkbook(crate::abbreviate(&error.to_string()))
    }
}

impl<'a> Workbook<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self, TableError> {
        check_decompressed_size(bytes)?;
        let reader = Xlsx::new(Cursor::new(bytes))?;
        let sheet_names = (reader.sheets_metadata().iter())
            .filter(|sheet| {
                sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible
            })
            .map(|sheet| sheet.name.clone())
            .collect();
        Ok(Self {
            reader,
            sheet_names,
        })
    }

    /// Returns the non-empty rows of a sheet, all of one width, as a CSV export has them.
    pub fn read_rows(&mut self, sheet_name: &str) -> Result<Vec<Row>, TableError> {
        self.check_formulas(sheet_name)?;
        let mut cells = self.reader.worksheet_cells_reader(sheet_name)?;
        let mut collector = RowCollector::default();
        while let Some((cell, style_id)) = cells.next_cell_with_style_id()? {
            let style = cells.styles().get(style_id);
            let number_format = style.and_then(|style| style.number_format.as_ref());
            let text = format_cell(
                cell.get_value(),
                number_format.map_or("", |format| &format.format_code),
            );
            let (row_index, column_index) = cell.get_position();
            if !text.is_empty() {
                collector.set_cell(row_index as usize + 1, column_index as usize, &text)?;
            }
        }
        let mut rows = collector.finish();
        let width = rows.iter().map(|row| row.cells.len()).max().unwrap_or(0);
        check_table_size(rows.len(), rows.len() * width)?;
        rows.iter_mut()
            .for_each(|row| row.cells.resize(width, String::new()));
        Ok(rows)
    }

    /// Libraries that write workbooks can leave a formula without a result, which would read as an empty cell.
    fn check_formulas(&mut self, sheet_name: &str) -> Result<(), TableError> {
        let mut cells = self.reader.worksheet_cells_reader(sheet_name)?;
        while let Some(cell) = cells.next_cell_with_formula_metadata()? {
            if cell.formula.is_some() && cell.value == DataRef::Empty {
                return Err(TableError::UncalculatedFormula {
                    sheet_name: crate::abbreviate(sheet_name),
                    row_number: cell.pos.0.saturating_add(1),
                    column_number: cell.pos.1.saturating_add(1),
                });
            }
        }
        Ok(())
    }
}

/// Decompresses every part, because the sizes that a ZIP file states can be false.
fn check_decompressed_size(bytes: &[u8]) -> Result<(), TableError> {
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).map_err(XlsxError::from)?;
    let mut total_bytes = 0;
    for index in 0..archive.len() {
        let part = archive.by_index(index).map_err(XlsxError::from)?;
        let is_styles = part
            .name_raw()
            .to_ascii_lowercase()
            .ends_with(b"styles.xml");
        let mut part = part.take((MAX_WORKBOOK_BYTES - total_bytes) as u64 + 1);
        let part_bytes = io::copy(&mut part, &mut io::sink()).map_err(XlsxError::from)? as usize;
        total_bytes += part_bytes;
        check_limit(total_bytes, MAX_WORKBOOK_BYTES, "bytes", || {
            "the decompressed workbook".into()
        })?;
        if is_styles {
            check_limit(part_bytes, MAX_STYLES_BYTES, "bytes", || {
                "the workbook's style sheet".into()
            })?;
        }
    }
    Ok(())
}

fn format_cell(value: &DataRef<'_>, format_code: &str) -> String {
    match value {
        DataRef::Empty => String::new(),
        DataRef::Int(number) => format_number(*number as f64, format_code),
        DataRef::Float(number) => format_number(*number, format_code),
        DataRef::SharedString(text) => (*text).to_owned(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            text.clone()
        }
        DataRef::Bool(value) => value.to_string().to_uppercase(),
        DataRef::Error(error) => error.to_string(),
        DataRef::DateTime(time) => format_time(time, format_code),
    }
}

/// Rounds to the second, as a spreadsheet does, unless `format_code` shows fractions of one. A series
/// that was filled by adding intervals drifts by milliseconds.
fn format_time(time: &ExcelDateTime, format_code: &str) -> String {
    let (year, month, day, hour, minute, second, millisecond) = time.to_ymd_hms_milli();
    let seconds = (i64::from(hour) * 60 + i64::from(minute)) * 60 + i64::from(second);
    let since_midnight = SignedDuration::from_millis(seconds * 1000 + i64::from(millisecond));
    let has_fraction = format_code.to_ascii_lowercase().contains("s.0");
    let unit = if has_fraction {
        Unit::Millisecond
    } else {
        Unit::Second
    };
    match Date::new(year as i16, month as i8, day as i8)
        .and_then(|date| date.at(0, 0, 0, 0).checked_add(since_midnight)?.round(unit))
    {
        Ok(time) => time.strftime("%Y-%m-%d %H:%M:%S%.f").to_string(),
        // Excel's calendar has a 29 February 1900.
        Err(_) => format!("{year:04}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}"),
    }
}

/// Returns whether `format_code` shows a hundred times the number. A quoted or escaped `%` is only text.
fn is_percent_format(format_code: &str) -> bool {
    let mut characters = format_code.chars();
    while let Some(character) = characters.next() {
        match character {
            '%' => return true,
            '"' => characters.find(|&character| character == '"'),
            '\\' | '_' | '*' => characters.next(),
            _ => None,
        };
    }
    false
}

/// Writes the 15 significant digits that Excel keeps. Of all number formats only two apply: a
/// percentage, and one like `0000`, which makes an identifier's leading zeros.
fn format_number(number: f64, format_code: &str) -> String {
    if is_percent_format(format_code) {
        return format_number(number * 100.0, "") + "%";
    }
    let scientific = format!("{number:.14E}");
    if number.abs() >= 1e15 {
        return scientific.replace('E', "E+");
    }
    let is_zero_padded = number.fract() == 0.0 && format_code.bytes().all(|byte| byte == b'0');
    let width = if is_zero_padded {
        format_code.len().min(255)
    } else {
        0
    };
    format!("{:0width$}", scientific.parse().unwrap_or(number))
}
