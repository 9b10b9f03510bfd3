//! Encodings, invisible characters and equivalent spellings.

use std::borrow::Cow;

use encoding_rs::UTF_8;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use unicode_normalization::UnicodeNormalization;

/// Decodes UTF-8, or UTF-16 with a byte order mark. Other bytes become U+FFFD.
pub(crate) fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    UTF_8.decode(bytes).0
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
