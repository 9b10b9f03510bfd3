//! Turns bytes into text, and compares and shortens text that people typed.

use std::borrow::Cow;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{UTF_8, WINDOWS_1252};
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use unicode_normalization::UnicodeNormalization;

/// Decodes UTF-8, Windows-1252, or UTF-16 with a byte order mark.
pub(crate) fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    // The detector is slow, and ASCII lines tell it nothing.
    for line in bytes
        .split_inclusive(|&byte| byte == b'\n')
        .filter(|line| !line.is_ascii())
    {
        detector.feed(line, false);
    }
    detector.feed(&[], true);
    // The detector takes units such as °C and µS/cm for Big5, so only one legacy encoding is allowed.
    let is_utf_8 = detector.guess(None, Utf8Detection::Allow) == UTF_8;
    (if is_utf_8 { UTF_8 } else { WINDOWS_1252 })
        .decode(bytes)
        .0
}

/// Returns whether `character` has no glyph, like a zero-width space or a soft hyphen.
pub fn is_invisible(character: char) -> bool {
    !character.is_ascii()
        && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Removes the white space and invisible characters around `cell`, and composes its accents (NFC).
pub(crate) fn clean_cell(cell: &str) -> String {
    let cell =
        cell.trim_matches(|character: char| character.is_whitespace() || is_invisible(character));
    if cell.is_ascii() {
        cell.to_owned()
    } else {
        cell.nfc().collect()
    }
}

/// Returns a key that is equal for identifiers that differ only in letter case, in white space, in invisible
/// characters, in the encoding of accents or in lookalike letters of other scripts (UTS #39).
pub fn fold_identifier(identifier: &str) -> String {
    let mut key = String::with_capacity(identifier.len());
    let characters = identifier
        .nfd()
        .filter(|&character| !is_invisible(character));
    for character in characters.flat_map(char::to_uppercase) {
        // The skeleton would also equate ASCII identifiers such as A1 and AI.
        match character.is_ascii() {
            _ if character.is_whitespace() => key.extend((!key.ends_with(' ')).then_some(' ')),
            true => key.push(character),
            false => key.extend(unicode_security::skeleton(
                character.encode_utf8(&mut [0; 4]),
            )),
        }
    }
    key
}

/// Returns the lowercase letters and digits of a column name, so that `Site ID`, `site_id` and
/// `SiteId` compare equal. Two separate numbers stay separate: `T(1,11)` differs from `T(11,1)`.
pub fn normalize_name(name: &str) -> String {
    let mut normalized = String::new();
    for word in name.split(|character: char| !character.is_alphanumeric()) {
        if normalized.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            normalized.push(' ');
        }
        normalized.push_str(&word.to_lowercase());
    }
    normalized
}

/// Shortens a message that quotes a file to its start and its end, at most 2,000 characters.
pub fn abbreviate(message: &str) -> String {
    const HALF_LENGTH: usize = 1000;
    let offsets = || message.char_indices().map(|(offset, _)| offset);
    match offsets()
        .nth(HALF_LENGTH)
        .zip(offsets().nth_back(HALF_LENGTH - 6))
    {
        Some((head_end, tail_start)) if head_end < tail_start => {
            format!("{} ... {}", &message[..head_end], &message[tail_start..])
        }
        _ => message.to_owned(),
    }
}
