//! Parses and type-checks the supported subset of `$filter`. Everything else is an error.
//!
//! ```text
//! or   = and { "or" and }        and = term { "and" term }
//! term = "not" term | "(" or ")" | function "(" operand "," operand ")" | operand comparison operand
//! ```

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::iter::Peekable;

use super::filter::{Condition, Filter, PropertyPath, Scalar};
use super::model::{Kind, ValueType, split_observation_id};
use crate::error::{ApiError, ApiResult};

const MAX_DEPTH: usize = 16;
const MAX_TOKEN_COUNT: usize = 400;
const FUNCTION_NAMES: &str =
    "startswith, endswith, substringof, st_within, st_intersects, geo.intersects and now";

#[derive(Debug, PartialEq)]
enum Token<'a> {
    /// A name, path, number, time, parenthesis or comma.
    Word(&'a str),
    Text(String),
}

enum Operand {
    Path(PropertyPath),
    Literal(Scalar),
    BoundingBox([f64; 2], [f64; 2]),
}

/// Parses `text` as a filter on entities of `kind`.
pub fn parse_filter(kind: Kind, text: &str) -> ApiResult<Filter> {
    let mut parser = Parser {
        kind,
        tokens: split_tokens(text)?.into_iter().peekable(),
    };
    let filter = parser.parse_disjunction(0)?;
    match parser.tokens.next() {
        None => Ok(filter),
        token => Err(report_unexpected(token, "and, or, or the end")),
    }
}

/// Reads the OData string literal at the start of `text`, and returns its value and the remainder.
pub fn split_string_literal(text: &str) -> Option<(String, &str)> {
    let (mut value, mut remainder) = (String::new(), text.strip_prefix('\'')?);
    loop {
        let (part, rest) = remainder.split_once('\'')?;
        value.push_str(part);
        let Some(rest) = rest.strip_prefix('\'') else {
            return Some((value, rest));
        };
        value.push('\'');
        remainder = rest;
    }
}

fn split_tokens(text: &str) -> ApiResult<Vec<Token<'_>>> {
    let (mut tokens, mut remainder) = (Vec::new(), text.trim_start());
    while !remainder.is_empty() {
        if tokens.len() == MAX_TOKEN_COUNT {
            return Err(ApiError::limit_exceeded(format!(
                "$filter has more than {MAX_TOKEN_COUNT} tokens"
            )));
        }
        let (token, rest) = if remainder.starts_with('\'') {
            let (value, rest) = split_string_literal(remainder)
                .ok_or_else(|| ApiError::invalid("$filter has an unterminated string"))?;
            (Token::Text(value), rest)
        } else {
            let end = remainder
                .find(|character: char| character.is_whitespace() || "(),'".contains(character));
            let (word, rest) = remainder.split_at(end.unwrap_or(remainder.len()).max(1));
            (Token::Word(word), rest)
        };
        tokens.push(token);
        remainder = rest.trim_start();
    }
    Ok(tokens)
}

fn report_unexpected(token: Option<Token<'_>>, expected: &str) -> ApiError {
    let found = match token {
        Some(Token::Word(word)) => format!("{word:?}"),
        Some(Token::Text(text)) => format!("the string {text:?}"),
        None => "the end".into(),
    };
    ApiError::unsupported(format!("$filter: expected {expected}, found {found}"))
}

struct Parser<'a> {
    kind: Kind,
    tokens: Peekable<std::vec::IntoIter<Token<'a>>>,
}

impl<'a> Parser<'a> {
    fn consume_word(&mut self, word: &'a str) -> bool {
        self.tokens.next_if_eq(&Token::Word(word)).is_some()
    }

    fn require_word(&mut self, word: &'a str) -> ApiResult<()> {
        if self.consume_word(word) {
            Ok(())
        } else {
            Err(report_unexpected(self.tokens.next(), &format!("{word:?}")))
        }
    }

    fn parse_disjunction(&mut self, depth: usize) -> ApiResult<Filter> {
        let mut alternatives = Vec::new();
        while alternatives.is_empty() || self.consume_word("or") {
            let mut terms = Vec::new();
            while terms.is_empty() || self.consume_word("and") {
                terms.push(self.parse_term(depth)?);
            }
            alternatives.push(Filter::And(terms));
        }
        Ok(if alternatives.len() == 1 {
            alternatives.remove(0)
        } else {
            Filter::Or(alternatives)
        })
    }

    fn parse_term(&mut self, depth: usize) -> ApiResult<Filter> {
        if depth > MAX_DEPTH {
            return Err(ApiError::limit_exceeded(format!(
                "$filter is nested more than {MAX_DEPTH} levels deep"
            )));
        }
        if self.consume_word("not") {
            return Ok(Filter::Not(self.parse_term(depth + 1)?.into()));
        }
        if self.consume_word("(") {
            let filter = self.parse_disjunction(depth + 1)?;
            return self.require_word(")").map(|()| filter);
        }
        let left = match self.tokens.next() {
            Some(Token::Word(name)) if name != "now" && self.consume_word("(") => {
                return self.parse_function(name);
            }
            token => self.parse_operand(token)?,
        };
        let operator = self.tokens.next();
        // The orders that satisfy the operator, and those that do if the operands are swapped.
        let (orders, swapped): (&[Option<Ordering>], &[Option<Ordering>]) = match operator {
            Some(Token::Word("eq")) => (&[Some(Equal)], &[Some(Equal)]),
            Some(Token::Word("ne")) => (
                &[Some(Less), Some(Greater), None],
                &[Some(Less), Some(Greater), None],
            ),
            Some(Token::Word("lt")) => (&[Some(Less)], &[Some(Greater)]),
            Some(Token::Word("gt")) => (&[Some(Greater)], &[Some(Less)]),
            Some(Token::Word("le")) => (&[Some(Less), Some(Equal)], &[Some(Greater), Some(Equal)]),
            Some(Token::Word("ge")) => (&[Some(Greater), Some(Equal)], &[Some(Less), Some(Equal)]),
            _ => return Err(report_unexpected(operator, "eq, ne, lt, le, gt or ge")),
        };
        // Ids are text, and some clients do not quote them.
        let is_id = matches!(&left, Operand::Path(path) if path.property == "id");
        let right = match self.tokens.next() {
            Some(Token::Word(word)) if is_id && word != "null" && !"(),".contains(word) => {
                Operand::Literal(Scalar::Text(word.trim_matches('"').into()))
            }
            token => self.parse_operand(token)?,
        };
        match (left, right) {
            (Operand::Path(path), Operand::Literal(literal)) => {
                self.build_test(path, orders, literal)
            }
            (Operand::Literal(literal), Operand::Path(path)) => {
                self.build_test(path, swapped, literal)
            }
            _ => Err(ApiError::unsupported(
                "$filter: a comparison needs one property and one literal",
            )),
        }
    }

    /// Like [`build_comparison`], but an Observation's id with a short key equals the ids that start with it.
    fn build_test(
        &self,
        path: PropertyPath,
        orders: &'static [Option<Ordering>],
        literal: Scalar,
    ) -> ApiResult<Filter> {
        if let Scalar::Text(id) = &literal
            && self.kind == Kind::Observation
            && path.relations.is_empty()
            && path.property == "id"
            && split_observation_id(id).is_some_and(|(_, key)| key.digest_suffix.is_none())
        {
            let is_equal = Filter::Test(path.clone(), Condition::StartsWith(id.clone()));
            match orders {
                [Some(Equal)] => return Ok(is_equal),
                [Some(Less), Some(Greater), None] => return Ok(Filter::Not(is_equal.into())),
                [Some(Greater)] | [Some(Less), Some(Equal)] => {
                    let greatest_id = format!("{id}{}", hex::encode([u8::MAX; 12]));
                    return build_comparison(path, orders, Scalar::Text(greatest_id));
                }
                _ => {}
            }
        }
        build_comparison(path, orders, literal)
    }

    fn parse_function(&mut self, name: &str) -> ApiResult<Filter> {
        let unsupported = || {
            ApiError::unsupported(format!(
                "$filter: {name} is not supported with these arguments; the functions are {FUNCTION_NAMES}"
            ))
        };
        let first = self.parse_next_operand().map_err(|error| {
            if FUNCTION_NAMES.contains(name) {
                error
            } else {
                unsupported()
            }
        })?;
        self.require_word(",").map_err(|_| unsupported())?;
        let second = self.parse_next_operand()?;
        self.require_word(")")?;
        use Operand::{BoundingBox, Literal, Path};
        let (path, condition, value_type) = match (name, first, second) {
            ("startswith", Path(path), Literal(Scalar::Text(part))) => {
                (path, Condition::StartsWith(part), ValueType::Text)
            }
            ("endswith", Path(path), Literal(Scalar::Text(part))) => {
                (path, Condition::EndsWith(part), ValueType::Text)
            }
            ("substringof", Literal(Scalar::Text(part)), Path(path)) => {
                (path, Condition::Contains(part), ValueType::Text)
            }
            (
                "st_within" | "st_intersects" | "geo.intersects",
                Path(path),
                BoundingBox(low, high),
            ) => (
                path,
                Condition::InBox(low, high, name != "st_within"),
                ValueType::Geometry,
            ),
            _ => return Err(unsupported()),
        };
        if path.value_type != value_type
            && (path.value_type, value_type) != (ValueType::Attribute, ValueType::Text)
        {
            return Err(unsupported());
        }
        let filter = Filter::Test(path, condition);
        // Some clients write `startswith(…) eq true`.
        if self.consume_word("eq") {
            self.require_word("true")?;
        }
        Ok(filter)
    }

    fn parse_next_operand(&mut self) -> ApiResult<Operand> {
        let token = self.tokens.next();
        self.parse_operand(token)
    }

    fn parse_operand(&mut self, token: Option<Token<'a>>) -> ApiResult<Operand> {
        let literal = match token {
            Some(Token::Text(text)) => Scalar::Text(text),
            Some(Token::Word("null")) => Scalar::Null,
            Some(Token::Word("now")) => {
                self.require_word("(")?;
                self.require_word(")")?;
                Scalar::Time(jiff::Timestamp::now().as_nanosecond())
            }
            Some(Token::Word("geography")) => {
                return match self.tokens.next() {
                    Some(Token::Text(text)) => parse_bounding_box(&text).ok_or_else(|| {
                        ApiError::unsupported(format!(
                            "$filter: {text:?} is not an axis-aligned rectangle as a WKT POLYGON"
                        ))
                    }),
                    token => Err(report_unexpected(token, "a quoted POLYGON")),
                };
            }
            Some(Token::Word(word))
                if word.starts_with(|first: char| first.is_ascii_digit() || first == '-') =>
            {
                let number = word
                    .parse()
                    .ok()
                    .filter(|number: &f64| number.is_finite())
                    .map(Scalar::Number);
                let time = || {
                    word.parse()
                        .ok()
                        .map(|time: jiff::Timestamp| Scalar::Time(time.as_nanosecond()))
                };
                number.or_else(time).ok_or_else(|| {
                    report_unexpected(
                        token,
                        "a number or an RFC 3339 time with an offset, whose + is %2B in a URL",
                    )
                })?
            }
            Some(Token::Word(word)) if !"(),".contains(word) => {
                return PropertyPath::parse(self.kind, word).map(Operand::Path);
            }
            _ => return Err(report_unexpected(token, "a property or a literal")),
        };
        match literal {
            Scalar::Time(time_ns) => Ok(Operand::Literal(Scalar::Time(
                time_ns + self.parse_shift_ns()?,
            ))),
            literal => Ok(Operand::Literal(literal)),
        }
    }

    /// Parses any number of `add duration'…'` and `sub duration'…'` after a time, and returns their sum.
    fn parse_shift_ns(&mut self) -> ApiResult<i128> {
        let mut shift_ns = 0;
        while let Some(Token::Word(word)) =
            (self.tokens).next_if(|token| matches!(token, Token::Word("add" | "sub")))
        {
            self.require_word("duration")?;
            let token = self.tokens.next();
            let duration = match &token {
                Some(Token::Text(text)) => (text.parse::<jiff::Span>())
                    .and_then(|span| span.to_duration(jiff::SpanRelativeTo::days_are_24_hours()))
                    .ok(),
                _ => None,
            };
            let duration = duration.ok_or_else(|| {
                report_unexpected(token, "a duration in days or less, such as 'P1DT12H'")
            })?;
            shift_ns += duration.as_nanos() * if word == "sub" { -1 } else { 1 };
        }
        Ok(shift_ns)
    }
}

fn build_comparison(
    path: PropertyPath,
    orders: &'static [Option<Ordering>],
    literal: Scalar,
) -> ApiResult<Filter> {
    let expected = match (path.value_type, &literal) {
        (ValueType::Text, Scalar::Text(text))
            if path.property == "parameters/verdict"
                && !pastnet_evidence::Verdict::NAMES.contains(&text.as_str()) =>
        {
            "'verified', 'tainted', 'unverifiable' or 'pending'"
        }
        // `gt '20'` orders numbers as `gt 20` does, but `eq '007'` does not match 7.
        (ValueType::Attribute, Scalar::Text(_) | Scalar::Number(_)) => {
            let is_ordering = orders.contains(&Some(Less)) != orders.contains(&Some(Greater));
            let literal = if is_ordering {
                literal.convert_to_number()
            } else {
                literal
            };
            return Ok(Filter::Test(path, Condition::Compare(orders, literal)));
        }
        (_, Scalar::Null)
        | (ValueType::Text, Scalar::Text(_))
        | (ValueType::Number, Scalar::Number(_))
        | (ValueType::Time, Scalar::Time(_)) => {
            return Ok(Filter::Test(path, Condition::Compare(orders, literal)));
        }
        (ValueType::Text, _) => "a quoted string",
        (ValueType::Attribute, _) => "a quoted string or a number",
        (ValueType::Number, _) => "a number",
        (ValueType::Time, _) => "an unquoted RFC 3339 time",
        (ValueType::Geometry, _) => "null",
    };
    Err(ApiError::invalid(format!(
        "$filter: {} can be compared only with {expected}",
        path.property
    )))
}

/// Parses a WKT polygon that has one ring, which goes around an axis-aligned rectangle.
fn parse_bounding_box(text: &str) -> Option<Operand> {
    let text = text.trim().to_ascii_uppercase();
    let rings = text
        .trim_start_matches("SRID=4326;")
        .strip_prefix("POLYGON")?
        .trim()
        .strip_prefix('(')?
        .strip_suffix(')')?;
    let ring = rings.trim().strip_prefix('(')?.strip_suffix(')')?;
    let parse_point = |point: &str| -> Option<[f64; 2]> {
        let numbers = point.split_whitespace().map(|number| {
            number
                .parse()
                .ok()
                .filter(|number: &f64| number.is_finite())
        });
        numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
    };
    let [a, b, c, d, last] = ring
        .split(',')
        .map(parse_point)
        .collect::<Option<Vec<_>>>()?
        .try_into()
        .ok()?;
    let corners = [[a[0], c[1]], [c[0], a[1]]];
    let is_rectangle = a == last && ([b, d] == corners || [d, b] == corners);
    is_rectangle.then(|| {
        Operand::BoundingBox(
            [a[0].min(c[0]), a[1].min(c[1])],
            [a[0].max(c[0]), a[1].max(c[1])],
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_bounds_come_only_from_conjuncts() {
        let compute_bounds = |text| {
            parse_filter(Kind::Observation, text)
                .unwrap()
                .compute_time_bounds_ms()
        };
        let bounded = "phenomenonTime ge 1970-01-01T00:00:01Z and (1970-01-01T01:00:02+01:00 gt resultTime and result ne null)";
        assert_eq!(compute_bounds(bounded), 1000..2001);
        let shifted =
            "phenomenonTime ge 1970-01-02T00:00:00Z sub duration'P1D' add duration'PT1.5S'";
        assert_eq!(compute_bounds(shifted), 1500..u64::MAX);
        assert_eq!(
            compute_bounds("phenomenonTime ge 1970-01-01T00:00:01Z or result gt 1"),
            0..u64::MAX
        );
        assert_eq!(
            compute_bounds("not phenomenonTime lt 1970-01-01T00:00:01Z"),
            0..u64::MAX
        );
        assert_eq!(
            compute_bounds("phenomenonTime ne 1970-01-01T00:00:01Z"),
            0..u64::MAX
        );
    }

    #[test]
    fn doubled_quotes_are_one_quote() {
        assert_eq!(
            split_string_literal("'O''Neil)')/x"),
            Some(("O'Neil)".into(), ")/x"))
        );
        assert_eq!(split_string_literal("'open''"), None);
    }

    #[test]
    fn unsupported_expressions_name_their_cause() {
        let deeply_nested = "not ".repeat(100);
        for (text, expected) in [
            ("result add 1 gt 2", "\"add\""),
            ("year(phenomenonTime) eq 2027", "year is not supported"),
            ("parameters/verdikt eq 'verified'", "verdikt"),
            ("parameters/verdict eq 'Verified'", "'verified'"),
            ("phenomenonTime gt 2027-01-01T00:00:00", "with an offset"),
            ("phenomenonTime gt 2027-01-01T00:00:00 05:30", "%2B"),
            ("phenomenonTime gt now() sub duration'P1Y'", "days or less"),
            ("phenomenonTime gt '2027-01-01T00:00:00Z'", "unquoted"),
            ("Datastream/name eq 1", "quoted string"),
            ("Datastream/Observations/result eq 1", "cannot continue"),
            ("result eq 1 result eq 2", "and, or"),
            (
                "st_within(FeatureOfInterest/feature, geography'POLYGON((0 0, 2 0, 1 1, 0 1, 0 0))')",
                "rectangle",
            ),
            (&deeply_nested, "levels deep"),
            ("", "the end"),
        ] {
            let message = parse_filter(Kind::Observation, text).unwrap_err().message;
            assert!(message.contains(expected), "{text}: {message}");
        }
    }

    proptest::proptest! {
        #[test]
        fn arbitrary_text_never_panics(text in "([ (),'\u{a0}é-]|result|eq|not|now|and|geography|sub|duration|1|startswith|.){0,12}") {
            let _ = parse_filter(Kind::Observation, &text);
        }
    }
}
