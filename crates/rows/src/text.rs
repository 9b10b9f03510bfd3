//! CSV and JSON Lines. Names are escaped by `csv` and `serde_json` once per channel; the remaining
//! columns need no escaping and are appended directly.

use std::borrow::Cow;
use std::io::{self, Write};

use pastnet_evidence::Hash;
use pastnet_protocol::Decimal;

use super::timestamp::TimestampFormatter;
use super::{BorrowedLabels, COLUMN_NAMES, Row, RowEncoder};

const FLUSH_THRESHOLD_BYTES: usize = 256 * 1024;
/// Enough for the [`Fragments`] of usual labels.
const FRAGMENTS_CAPACITY: usize = 192;

/// The constant text of a channel's rows.
pub(super) struct Fragments {
    /// It ends before the verdict.
    text: Vec<u8>,
    /// Where in `text` the index and the timestamp are inserted.
    index_offset: usize,
    /// Where in `text` the value is inserted.
    value_offset: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    Csv,
    /// Without the column `claimed_value`, whose number is in `value`.
    Version1Csv,
    /// Without the columns after `claimed_value`.
    Version2Csv,
    JsonLines,
}

pub(super) struct TextEncoder<W> {
    output: W,
    buffer: Vec<u8>,
    layout: Layout,
    timestamps: TimestampFormatter,
    receive_times: TimestampFormatter,
    /// The most recent qualifier that was not empty, and its escaped form.
    qualifier: (String, String),
    /// The most recent rating's id, and its hexadecimal digits.
    rating: Box<(Hash, [u8; 2 * size_of::<Hash>()])>,
}

impl<W: Write> TextEncoder<W> {
    pub(super) fn new(output: W, layout: Layout) -> Self {
        let header = match layout {
            Layout::Csv => COLUMN_NAMES.join(",") + "\n",
            Layout::Version1Csv => COLUMN_NAMES[..11].join(",") + "\n",
            Layout::Version2Csv => COLUMN_NAMES[..12].join(",") + "\n",
            Layout::JsonLines => String::new(),
        };
        Self {
            output,
            buffer: header.into_bytes(),
            layout,
            timestamps: Default::default(),
            receive_times: Default::default(),
            qualifier: Default::default(),
            rating: Box::new(([0; _], [b'0'; _])),
        }
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        self.output.write_all(&self.buffer)?;
        self.buffer.clear();
        self.output.flush()
    }

    pub(super) fn finish(mut self) -> io::Result<W> {
        self.flush()?;
        Ok(self.output)
    }

    /// `JSON` is a constant so that each format compiles to its own branch-free sequence of copies.
    fn append_row<const JSON: bool>(&mut self, fragments: &Fragments, row: Row<'_>) {
        let select = |json: &'static [u8], csv: &'static [u8]| if JSON { json } else { csv };
        let (null, quote) = (select(b"null", b""), select(b"\"", b""));
        let append_string = |buffer: &mut Vec<u8>, text: Option<&[u8]>| match text {
            Some(text) => {
                buffer.extend_from_slice(quote);
                buffer.extend_from_slice(text);
                buffer.extend_from_slice(quote);
            }
            None => buffer.extend_from_slice(null),
        };
        let append_value = |buffer: &mut Vec<u8>, value: Option<Decimal>| match value {
            Some(value) => append_decimal(buffer, value),
            None => buffer.extend_from_slice(null),
        };
        let (buffer, reading) = (&mut self.buffer, row.reading);
        let mut integers = itoa::Buffer::new();
        buffer.extend_from_slice(&fragments.text[..fragments.index_offset]);
        buffer.extend_from_slice(integers.format(reading.index).as_bytes());
        buffer.extend_from_slice(select(b",\"timestamp\":", b","));
        append_string(buffer, Some(self.timestamps.format(reading.timestamp_ms)));
        buffer.extend_from_slice(&fragments.text[fragments.index_offset..fragments.value_offset]);
        let is_version_1 = self.layout == Layout::Version1Csv;
        append_value(
            buffer,
            row.value.or(row.claimed_value.filter(|_| is_version_1)),
        );
        buffer.extend_from_slice(&fragments.text[fragments.value_offset..]);
        append_string(buffer, Some(reading.verdict.name().as_bytes()));
        buffer.extend_from_slice(select(b",\"reason\":", b","));
        append_string(buffer, reading.verdict.reason().map(str::as_bytes));
        buffer.extend_from_slice(select(b",\"received_at\":", b","));
        let received_at = reading
            .received_at_s
            .map(|seconds| &self.receive_times.format(u64::from(seconds) * 1000)[..]);
        append_string(buffer, received_at);
        buffer.extend_from_slice(select(b",\"clock_error_ms\":", b","));
        buffer.extend_from_slice(
            row.clock_error_ms
                .map_or(null, |error_ms| integers.format(error_ms).as_bytes()),
        );
        if !is_version_1 {
            buffer.extend_from_slice(select(b",\"claimed_value\":", b","));
            append_value(buffer, row.claimed_value);
        }
        if JSON || self.layout == Layout::Csv {
            buffer.extend_from_slice(select(b",\"qualifier\":", b","));
            if row.qualifier.is_empty() {
                buffer.extend_from_slice(null);
            } else {
                if self.qualifier.0 != row.qualifier {
                    let escaped = match JSON {
                        true => serde_json::Value::from(row.qualifier).to_string(),
                        false => escape_csv(row.qualifier),
                    };
                    self.qualifier = (row.qualifier.to_owned(), escaped);
                }
                buffer.extend_from_slice(self.qualifier.1.as_bytes());
            }
            buffer.extend_from_slice(select(b",\"corrected_value\":", b","));
            append_value(buffer, row.corrected_value);
            buffer.extend_from_slice(select(b",\"rating\":", b","));
            match row.rating {
                Some(id) => {
                    let (last_id, digits) = &mut *self.rating;
                    if last_id != id {
                        *last_id = *id;
                        hex::encode_to_slice(id, digits)
                            .expect("digits has two bytes for each of id");
                    }
                    append_string(buffer, Some(digits));
                }
                None => buffer.extend_from_slice(null),
            }
        }
        buffer.extend_from_slice(select(b"}\n", b"\n"));
    }
}

impl<W: Write> RowEncoder for TextEncoder<W> {
    type Labels = Fragments;

    fn encode_labels(&self, labels: &BorrowedLabels<'_>) -> Fragments {
        let is_json = self.layout == Layout::JsonLines;
        // The text before each label, and after it.
        let delimiters = match is_json {
            true => [
                ("{\"site\":", ","),
                ("\"sensor\":", ",\"index\":"),
                (",\"variable\":", ",\"value\":"),
                (",\"unit\":", ",\"verdict\":"),
            ],
            false => [("", ","), ("", ","), (",", ","), (",", ",")],
        };
        let (labels, mut text) = (labels.to_array(), Vec::with_capacity(FRAGMENTS_CAPACITY));
        let [_, index_offset, value_offset, _] = std::array::from_fn(|index| {
            let (label, (prefix, suffix)) = (labels[index], delimiters[index]);
            text.extend_from_slice(prefix.as_bytes());
            match is_json {
                true => serde_json::to_writer(&mut text, label).expect("a string has a JSON form"),
                false => text.extend_from_slice(escape_csv(label).as_bytes()),
            }
            text.extend_from_slice(suffix.as_bytes());
            text.len()
        });
        Fragments {
            text,
            index_offset,
            value_offset,
        }
    }

    fn write_row(&mut self, fragments: &Fragments, row: Row<'_>) -> io::Result<()> {
        if self.layout == Layout::JsonLines {
            self.append_row::<true>(fragments, row);
        } else {
            self.append_row::<false>(fragments, row);
        }
        if self.buffer.len() >= FLUSH_THRESHOLD_BYTES {
            self.flush()?;
        }
        Ok(())
    }
}

/// Appends what `Display` writes for `value`, without the cost of a formatter.
pub(super) fn append_decimal(buffer: &mut Vec<u8>, value: Decimal) {
    let mut integers = itoa::Buffer::new();
    let digits = integers.format(value.mantissa.unsigned_abs()).as_bytes();
    let scale = usize::from(value.scale);
    let (integer, fraction) = digits.split_at(digits.len().saturating_sub(scale));
    if value.mantissa < 0 {
        buffer.push(b'-');
    }
    buffer.extend_from_slice(if integer.is_empty() { b"0" } else { integer });
    if scale > 0 {
        buffer.push(b'.');
        buffer.resize(buffer.len() + scale - fraction.len(), b'0');
        buffer.extend_from_slice(fraction);
    }
}

/// Quotes `text` as one CSV field. Text that a spreadsheet would evaluate as a formula gets a
/// leading apostrophe.
pub fn escape_csv(text: &str) -> String {
    if text.is_empty() {
        return String::new();
    }
    let is_formula = text.len() > 1 && text.starts_with(['=', '+', '-', '@', '\t', '\r']);
    let text = if is_formula {
        Cow::Owned(format!("'{text}"))
    } else {
        Cow::Borrowed(text)
    };
    let mut writer = csv::WriterBuilder::new()
        .buffer_capacity(256)
        .from_writer(Vec::new());
    writer
        .write_record([text.as_bytes()])
        .expect("writing to a Vec cannot fail");
    let mut field = writer.into_inner().expect("writing to a Vec cannot fail");
    field.pop();
    String::from_utf8_lossy(&field).into_owned()
}
