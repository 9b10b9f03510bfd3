//! Parses a time cell into a number that orders it.

use jiff::civil::Date;

use super::value::parse_number;

use Field::{Day, Month, Year};

/// English, German, French and Spanish. A name can be cut to three letters or more.
const MONTH_NAMES: [&str; 12] = [
    "january januar jänner janvier enero",
    "february februar février febrero",
    "march märz mrz mars marzo",
    "april avril abril",
    "may mai mayo",
    "june juni juin junio",
    "july juli juillet julio",
    "august août agosto",
    "september septembre septiembre",
    "october oktober octobre octubre",
    "november novembre noviembre",
    "december dezember décembre diciembre",
];
const WEEKDAY_NAMES: &str = "monday tuesday wednesday thursday friday saturday sunday";
/// As in `2027-01-07T08:00`, `7th of January at 8:00` and `08h00min00s`.
const FILLER_WORDS: [&str; 12] = [
    "t", "at", "of", "de", "st", "nd", "rd", "th", "h", "min", "s", "uhr",
];
const HOUR_SECONDS: f64 = 3600.0;
/// A leap year, for a date without one.
const DEFAULT_YEAR: i16 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    Year,
    Month,
    Day,
}

/// How all cells of one column write their times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    /// The fields of a date, which a time of day can follow.
    Calendar(&'static [Field]),
    /// A counter, a Unix time, a spreadsheet's serial number or one part of a date.
    Number,
}

/// A column has the notations of the first group that fit all its cells.
pub const NOTATION_GROUPS: [&[Notation]; 4] = [
    &[
        Notation::Calendar(&[Year, Month, Day]),
        Notation::Calendar(&[Month, Day, Year]),
        Notation::Calendar(&[Day, Month, Year]),
    ],
    &[Notation::Number],
    &[
        Notation::Calendar(&[Year, Month]),
        Notation::Calendar(&[Month, Year]),
        Notation::Calendar(&[Month, Day]),
        Notation::Calendar(&[Day, Month]),
    ],
    &[Notation::Calendar(&[Month]), Notation::Calendar(&[])],
];

/// A run of digits or of letters.
#[derive(Clone, Copy)]
struct Token<'a> {
    /// The last character before it that is no space.
    separator: char,
    text: &'a str,
}

impl Notation {
    /// Returns the number, or the seconds since an origin that all cells of this notation share.
    pub fn parse_time(self, cell: &str) -> Option<f64> {
        let Self::Calendar(fields) = self else {
            return parse_number(cell);
        };
        let cell = cell.to_lowercase();
        let tokens = list_tokens(&cell);
        let (date_tokens, clock_tokens) = tokens.split_at_checked(fields.len())?;
        // Otherwise the remains `2/25 08:45` of a row would be a date in 2008.
        let has_colon = |tokens: &[Token<'_>]| tokens.iter().any(|token| token.separator == ':');
        let is_clock_marked = clock_tokens.get(1..2).is_some_and(has_colon);
        if has_colon(&tokens[..tokens.len().min(fields.len() + 1)])
            || !is_clock_marked
                && (fields.is_empty() || fields.len() < 3 && !clock_tokens.is_empty())
        {
            return None;
        }
        Some(parse_date(date_tokens, fields)? + parse_clock(clock_tokens)?)
    }
}

/// Returns whether some notation fits `cell`.
pub fn is_time(cell: &str) -> bool {
    (NOTATION_GROUPS.iter().copied().flatten()).any(|notation| notation.parse_time(cell).is_some())
}

/// Returns whether `cell` has a year, a month and a day, with separators.
pub fn is_date(cell: &str) -> bool {
    parse_number(cell).is_none()
        && (NOTATION_GROUPS[0].iter()).any(|notation| notation.parse_time(cell).is_some())
}

/// Returns the zone that `cell` states, which is `utc` if [`Notation::parse_time`] has applied an offset.
pub fn find_zone(cell: &str) -> Option<String> {
    let cell = cell.to_lowercase();
    let tokens = list_tokens(&cell);
    let clock_index = tokens.iter().position(|token| token.separator == ':');
    let later_tokens = tokens.get(clock_index.unwrap_or(4)..)?;
    if later_tokens.iter().any(is_offset) {
        return Some("utc".to_owned());
    }
    let zone = later_tokens.iter().find(|token| is_zone(token.text))?;
    Some(zone.text.to_owned())
}

/// Returns each other meaning of `cells`, which are all numbers, as dates or as times of day. Each has the
/// times, and whether those have a year.
pub fn list_calendar_meanings(cells: &[&str], may_be_clock: bool) -> Vec<(Vec<f64>, bool)> {
    let mut meanings = Vec::new();
    let mut add_meaning = |fields: &[Field], parse_time: &dyn Fn(&str) -> Option<f64>| {
        let times: Option<_> = cells.iter().map(|cell| parse_time(cell)).collect();
        meanings.extend(times.map(|times| (times, fields.contains(&Year))));
    };
    for notation in NOTATION_GROUPS[0].iter().chain(NOTATION_GROUPS[2]) {
        let Notation::Calendar(fields) = *notation else {
            continue;
        };
        add_meaning(fields, &|cell| notation.parse_time(cell));
        for year_width in [2, 4] {
            add_meaning(fields, &|cell| parse_packed_date(cell, fields, year_width));
        }
    }
    add_meaning(&[], &|cell| {
        let number: u32 = cell
            .parse()
            .ok()
            .filter(|_| may_be_clock && matches!(cell.len(), 5 | 6))?;
        (number < 240_000 && number / 100 % 100 < 60 && number % 100 < 60).then_some(number.into())
    });
    meanings
}

/// Parses digits without separators, such as `31102026`. A leading zero can be missing, and a time of day can
/// follow a full date.
fn parse_packed_date(cell: &str, fields: &[Field], year_width: usize) -> Option<f64> {
    let padded = format!("{}{cell}", "0".repeat(cell.len() % 2));
    let mut remaining =
        Some(padded.as_str()).filter(|it| it.bytes().all(|it| it.is_ascii_digit()))?;
    let mut tokens = Vec::new();
    for field in fields {
        let text;
        (text, remaining) =
            remaining.split_at_checked(if *field == Year { year_width } else { 2 })?;
        if text.len() == 4 && !matches!(&text[..2], "19" | "20") {
            return None;
        }
        tokens.push(Token {
            separator: ' ',
            text,
        });
    }
    let clock_seconds = match remaining.len() {
        0 => 0.0,
        4 | 6 if fields.len() == 3 && year_width == 4 => parse_clock(&list_tokens(remaining))?,
        _ => return None,
    };
    Some(parse_date(&tokens, fields)? + clock_seconds)
}

fn is_zone(word: &str) -> bool {
    matches!(word, "z" | "utc" | "mez" | "mesz") || word.len() <= 4 && word.ends_with('t')
}

fn is_number(token: &Token<'_>) -> bool {
    token.text.as_bytes()[0].is_ascii_digit()
}

fn is_offset(token: &Token<'_>) -> bool {
    is_number(token) && matches!(token.separator, '+' | '-')
}

fn is_name_in(word: &str, names: &str) -> bool {
    word.len() >= 3 && names.split(' ').any(|name| name.starts_with(word))
}

/// Omits weekdays and filler words, and splits a leading `20270107` into its three fields.
fn list_tokens(mut cell: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::with_capacity(8);
    while let Some(start) = cell.find(char::is_alphanumeric) {
        let separator = cell[..start].trim_end().chars().next_back().unwrap_or(' ');
        let is_number = cell.as_bytes()[start].is_ascii_digit();
        let is_end = |character: char| {
            !character.is_alphanumeric() || character.is_ascii_digit() != is_number
        };
        let text;
        (text, cell) =
            cell[start..].split_at(cell[start..].find(is_end).unwrap_or(cell.len() - start));
        if is_number && tokens.is_empty() && matches!(text.len(), 8 | 12 | 14) {
            let parts = [&text[..4], &text[4..6], &text[6..8], &text[8..]].into_iter();
            tokens.extend(
                (parts.filter(|text| !text.is_empty())).map(|text| Token { separator, text }),
            );
        } else if is_number || !FILLER_WORDS.contains(&text) && !is_name_in(text, WEEKDAY_NAMES) {
            tokens.push(Token { separator, text });
        }
    }
    tokens
}

fn parse_date(tokens: &[Token<'_>], fields: &[Field]) -> Option<f64> {
    let is_word = |token: &Token<'_>| token.text.starts_with(char::is_alphabetic);
    // These have one reading, so they fit beside dates of any notation.
    let fields = match tokens {
        [first, _, _] if is_word(first) => &[Month, Day, Year],
        [first, _, _] if first.text.len() == 4 => &[Year, Month, Day],
        [_, second, _] if is_word(second) => &[Day, Month, Year],
        _ => fields,
    };
    let (mut year, mut month, mut day) = (DEFAULT_YEAR, 1, 1);
    for (token, field) in tokens.iter().zip(fields) {
        match (field, token.text.len()) {
            (Month, _) if is_word(token) => {
                let index = (MONTH_NAMES.iter()).position(|names| is_name_in(token.text, names))?;
                month = index as i8 + 1;
            }
            (Month, 1 | 2) => month = token.text.parse().ok()?,
            (Day, 1 | 2) => day = token.text.parse().ok()?,
            (Year, 4) => year = token.text.parse().ok()?,
            // POSIX: 69 is 1969, and 68 is 2068.
            (Year, 2) => year = 1969 + (token.text.parse::<i16>().ok()? + 31) % 100,
            _ => return None,
        }
    }
    Some((Date::new(year, month, day).ok()?.duration_since(Date::ZERO)).as_secs_f64())
}

/// Returns the seconds since midnight, in UTC if `tokens` end with an offset. No tokens are midnight.
fn parse_clock(tokens: &[Token<'_>]) -> Option<f64> {
    // The hour itself can follow a hyphen, as in `2027-01-07-08:00`.
    let offset_index = (1..tokens.len()).find(|&index| is_offset(&tokens[index]));
    let (tokens, offset_tokens) = tokens.split_at(offset_index.unwrap_or(tokens.len()));
    let (numbers, words) =
        tokens.split_at(tokens.iter().take_while(|token| is_number(token)).count());
    let mut seconds = sum_clock_fields(numbers)?;
    for word in words {
        seconds = match word.text {
            "am" | "a" => seconds % (12.0 * HOUR_SECONDS),
            "pm" | "p" => seconds % (12.0 * HOUR_SECONDS) + 12.0 * HOUR_SECONDS,
            // The end of `a.m.` or `p. m.`.
            "m" if matches!(words[0].text, "a" | "p") => seconds,
            "z" | "utc" | "gmt" | "mez" => seconds,
            zone if is_zone(zone) && !numbers.is_empty() => seconds,
            _ => return None,
        };
    }
    let number_count = offset_tokens
        .iter()
        .take_while(|token| is_number(token))
        .count();
    let offset_seconds = sum_clock_fields(&offset_tokens[..number_count])?;
    Some(match offset_tokens.first().map(|token| token.separator) {
        Some('-') => seconds + offset_seconds,
        _ => seconds - offset_seconds,
    })
}

/// Returns the seconds of an hour, a minute, a second and a fraction, each of which is optional.
fn sum_clock_fields(tokens: &[Token<'_>]) -> Option<f64> {
    let mut fields = Vec::from_iter(tokens.iter().map(|token| token.text));
    if let Some(first) = fields
        .first()
        .copied()
        .filter(|text| matches!(text.len(), 4 | 6))
    {
        fields.splice(
            ..1,
            (0..first.len())
                .step_by(2)
                .map(|start| &first[start..start + 2]),
        );
    }
    let mut seconds = 0.0;
    for (index, field) in fields.iter().enumerate() {
        let number: f64 = field.parse().ok()?;
        seconds += match index {
            0 => number * HOUR_SECONDS,
            1 if number < 60.0 => number * 60.0,
            2 if number <= 60.0 => number,
            3 => number / 10f64.powi(field.len() as i32),
            _ => return None,
        };
    }
    Some(seconds)
}
