# Reading logger files

**Problem.** CSV, USGS RDB, Campbell TOA5 and HOBOware files differ in separators, preambles and missing values, and often pass through a
spreadsheet first. A misread value becomes a verified reading that can never be taken back.

| Option | Outcome |
|---|---|
| One parser per format, chosen by extension or first line | Not built. A spreadsheet changes separators and quoting, so each parser would need all the general handling anyway. |
| One table reader; the header is the first wide row that holds the requested column | Built, and shared with provisioning. The formats differ only in the rows between the header and the data. |

- The file's timestamps are never parsed, so day and month order and time zones cannot be misread. A column that looks like times only
  separates data rows from unit rows and totals.
- A cell without digits is a missing value, because the USGS adds status codes over time. A cell with digits must parse exactly. A column
  with nothing but unknown text is an error, so choosing a qualifier column by mistake does not replay 6,871 missing values.
- `1,234` is valid with either decimal separator, so the separator is an option and never guessed.
- The `csv` crate reads an unclosed quote to the end of the file without an error, and treats a quote after a space as text. One pass
  before it handles both.

**Check.** Five real files were saved again in 276 ways (line ends, separators, titles, letter case, number formats, damaged cells).
238 gave the expected result, 23 were rejected with their cause, and in 15 a cell that had been changed to `NaN`, `n/a` or the like became
a missing value. None was misread. Six complete files gave the row counts, missing counts and first and last values that an independent
script had computed, all verified.
