//! Correctly signed series records whose text is at the limits of the format, or beyond them.

use pastnet_evidence::decode_records;
use pastnet_evidence::test_support::*;

use super::CaseWriter;
use super::builder::*;

const ENTRY: &str = r#"{"site":"weir","variable":"stage","from_ms":0,"to_ms":null,"effect":EFFECT,"reason":"test"}"#;
const EXCLUSION: &str = r#""exclude""#;
const FLAG: &str = r#"{"flag":"ice"}"#;
const SHIFT: &str = r#"{"shift":"1.5"}"#;
const METER_CHANGE: &str = r#"{"meter_change":{"last":null,"first":null}}"#;
const TABLE: &str = r#"{"rating":{"variable":"flow","unit":"cfs","stage_unit":"ft","source":"","curve":{"logarithmic":{"points":[["1","2"],["3","4"]],"offsets":[]}}}}"#;
const FORMULA: &str = r#"{"rating":{"variable":"flow","unit":"cfs","stage_unit":"ft","source":"","curve":{"power":{"coefficient":"4","exponent":"10","offset":"1","max_stage":"2"}}}}"#;

/// The name of a case, a valid effect, and a text of its entry with the text that replaces it.
type Edit = (&'static str, &'static str, &'static str, &'static str);

#[rustfmt::skip]
const VALID_EDITS: &[Edit] = &[
    ("greatest-time", EXCLUSION, "null", "18446744073709551615"),
    ("capitalized-qualifier", FLAG, "ice", "Excluded"),
    ("least-decimal", SHIFT, "1.5", "-9223372036854775808"),
    ("38-places", SHIFT, "1.5", "0.00000000000000000000000000000000000001"),
    ("one-register", METER_CHANGE, r#""first":null"#, r#""first":"0""#),
    ("descending-discharge", TABLE, r#""4""#, r#""0""#),
    ("negative-offset", FORMULA, r#""1""#, r#""-1""#),
];

#[rustfmt::skip]
const INVALID_EDITS: &[Edit] = &[
    ("absent-end", EXCLUSION, r#""to_ms":null,"#, ""),
    ("empty-range", EXCLUSION, "null", "0"),
    ("65-bit-time", EXCLUSION, "null", "18446744073709551616"),
    ("fractional-time", EXCLUSION, ":0,", ":0.0,"),
    ("negative-zero-time", EXCLUSION, ":0,", ":-0,"),
    ("unknown-key", EXCLUSION, "null", r#"null,"note":1"#),
    ("repeated-key", EXCLUSION, "null", r#"null,"to_ms":null"#),
    ("unpaired-surrogate", EXCLUSION, "test", r"\ud800"),
    ("exclusion-as-object", EXCLUSION, EXCLUSION, r#"{"exclude":null}"#),
    ("entry-as-array", EXCLUSION,
        r#"{"site":"weir","variable":"stage","from_ms":0,"to_ms":null,"effect":"exclude","reason":"test"}"#,
        r#"["weir","stage",0,null,"exclude","test"]"#),
    ("uppercase-id", FLAG, FLAG,
        r#"{"withdrawal":"ABABABABABABABABABABABABABABABABABABABABABABABABABABABABABABABAB"}"#),
    ("two-effects", FLAG, r#""ice""#, r#""ice","shift":"1""#),
    ("empty-flag", FLAG, "ice", ""),
    ("flag-with-separator", FLAG, "ice", "ice;weeds"),
    ("flag-excluded", FLAG, "ice", "excluded"),
    ("flag-offset", FLAG, "ice", "offset"),
    ("flag-shifted", FLAG, "ice", "shifted"),
    ("flag-outside-rating", FLAG, "ice", "outside_rating"),
    ("flag-overflow", FLAG, "ice", "overflow"),
    ("decimal-as-number", SHIFT, r#""1.5""#, "1.5"),
    ("decimal-with-exponent", SHIFT, "1.5", "1e5"),
    ("decimal-with-plus", SHIFT, "1.5", "+1.5"),
    ("decimal-without-integer", SHIFT, "1.5", ".5"),
    ("decimal-with-leading-zeros", SHIFT, "1.5", "007"),
    ("fraction-with-leading-zeros", SHIFT, "1.5", "00.5"),
    ("negative-zero", SHIFT, "1.5", "-0"),
    ("negative-zero-fraction", SHIFT, "1.5", "-0.0"),
    ("65-bit-decimal", SHIFT, "1.5", "9223372036854775808"),
    ("39-places", SHIFT, "1.5", "0.000000000000000000000000000000000000001"),
    ("absent-last", METER_CHANGE, r#""last":null,"#, ""),
    ("absent-first", METER_CHANGE, r#","first":null"#, ""),
    ("meter-change-as-array", METER_CHANGE, r#"{"last":null,"first":null}"#, "[null,null]"),
    ("rating-as-array", TABLE, TABLE,
        r#"{"rating":["flow","cfs","ft","",{"linear":{"points":[["1","2"],["3","4"]]}}]}"#),
    ("curve-as-array", TABLE, r#"{"points":[["1","2"],["3","4"]],"offsets":[]}"#, r#"[[["1","2"],["3","4"]],[]]"#),
    ("rating-of-itself", TABLE, "flow", "stage"),
    ("unnamed-variable", TABLE, "flow", ""),
    ("one-point", TABLE, r#",["3","4"]"#, ""),
    ("point-as-string", TABLE, r#"["3","4"]"#, r#""34""#),
    ("equal-stages", TABLE, r#""3""#, r#""1.0""#),
    ("negative-discharge", TABLE, r#""4""#, r#""-4""#),
    ("absent-offsets", TABLE, r#","offsets":[]"#, ""),
    ("linear-with-offsets", TABLE, "logarithmic", "linear"),
    ("zero-coefficient", FORMULA, r#""4""#, r#""0""#),
    ("exponent-above-10", FORMULA, "10", "10.1"),
    ("max-stage-at-offset", FORMULA, r#""2""#, r#""1""#),
];

/// Returns the line of an operator's record. It has no attestation, and so affects no row.
fn sign_record_line(cell: &TestCell, &(name, effect, old, new): &Edit) -> String {
    let value = ENTRY.replace("EFFECT", effect);
    assert_eq!(
        value.matches(old).count(),
        1,
        "occurrences of {old} in {name}"
    );
    let header = format!(r#"{{"sensors":[{}]}}"#, SENSOR.0);
    let members =
        format!(r#""version":5,"issued_at_ms":{START_MS},"header":{{"series":{header}}}"#);
    sign_record_text(cell, &members, "series", &[value.replace(old, new)])
}

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    for edit in VALID_EDITS {
        let name = format!("series-{}", edit.0);
        cases.add_case(&name, (0, "72 verified"), |directory, mut history| {
            let line = sign_record_line(&history.cell, edit) + "\n";
            let records = decode_records(line.as_bytes()).unwrap();
            history.cell.registry.insert_all(records).unwrap();
            history.write(directory);
            None
        });
    }
    for edit in INVALID_EDITS {
        let name = format!("series-{}", edit.0);
        cases.add_case(&name, (1, "malformed record"), |directory, history| {
            history.write(directory);
            let line = sign_record_line(&history.cell, edit);
            edit_lines(directory, "registry.txt", |lines| lines.push(line));
            None
        });
    }
}
