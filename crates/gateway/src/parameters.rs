//! Query parameters. Unknown, repeated and malformed ones are errors, so a typo never widens a result.

use std::fmt::Display;
use std::ops::Range;
use std::str::FromStr;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::time::{TypedTime, parse_time_ms};
use pastnet_evidence::Verdict;
use pastnet_evidence::encoding::{decode_versioned, encode_versioned};
use pastnet_replica::{VerdictSet, get_verdict_index};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::Schema;
use utoipa::{IntoParams, ToSchema};

use crate::error::{ApiError, ApiResult};
use crate::limits;
use crate::view::View;

const CURSOR_VERSION: u8 = 1;

/// Decoded name-value pairs. A handler takes those that it knows and then calls [`Self::reject_unknown`].
#[derive(Clone, Debug, Default)]
pub struct Parameters(pub Vec<(String, String)>);

impl<S: Sync> FromRequestParts<S> for Parameters {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let view = View::from_request_parts(parts, state).await?;
        let query = parts.uri.query().unwrap_or_default().as_bytes();
        Self(form_urlencoded::parse(query).into_owned().collect())
            .resolve_local_times(view.get_registry().get_time_zone())
    }
}

impl Parameters {
    /// Converts a `from` or `to` without an offset, in the zone `time_zone` or else `default_zone`.
    fn resolve_local_times(mut self, default_zone: Option<&str>) -> ApiResult<Self> {
        let zone = (self.clone().take_all("time_zone").pop()).filter(|zone| !zone.is_empty());
        for (name, text) in &mut self.0 {
            if let ("from" | "to", Ok(time @ (TypedTime::Day(_) | TypedTime::Local(_)))) =
                (name.as_str(), text.parse())
            {
                *text = (time.resolve_ms(zone.as_deref().or(default_zone)))
                    .map(format_timestamp)
                    .map_err(|error| ApiError::invalid(format!("{name} is invalid: {error}")))?;
            }
        }
        Ok(self)
    }

    /// Removes and returns all values of `name`.
    pub fn take_all(&mut self, name: &str) -> Vec<String> {
        self.0
            .extract_if(.., |(key, _)| key == name)
            .map(|(_, value)| value)
            .collect()
    }

    /// Removes and returns the one value of `name`.
    pub fn take_text(&mut self, name: &str) -> ApiResult<Option<String>> {
        let mut values = self.take_all(name);
        if values.len() > 1 {
            return Err(ApiError::invalid(format!(
                "{name} is given {} times; expected at most once",
                values.len()
            )));
        }
        Ok(values.pop())
    }

    /// Removes and parses the one value of `name`. An empty value counts as absent.
    pub fn take_parsed<T, E: Display>(
        &mut self,
        name: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> ApiResult<Option<T>> {
        let text = self.take_text(name)?.filter(|text| !text.is_empty());
        text.map(|text| {
            parse(&text).map_err(|error| ApiError::invalid(format!("{name} is {text:?}: {error}")))
        })
        .transpose()
    }

    /// Removes and parses the parameters that are the fields of `T`, which also describes them in the
    /// OpenAPI document. An empty value of an optional field counts as absent.
    pub fn take_fields<T: IntoParams + DeserializeOwned>(&mut self) -> ApiResult<T> {
        let mut fields = serde_json::Map::new();
        for parameter in T::into_params(|| None) {
            let value = match parameter.schema {
                Some(RefOr::T(Schema::Array(_))) => Some(self.take_all(&parameter.name).into()),
                _ => (self
                    .take_text(&parameter.name)?
                    .filter(|text| !text.is_empty()))
                .map(Value::from),
            };
            fields.extend(value.map(|value| (parameter.name, value)));
        }
        serde_path_to_error::deserialize(Value::from(fields)).map_err(|error| {
            match error.path().iter().next() {
                Some(name) => ApiError::invalid(format!("{name} is invalid: {}", error.inner())),
                None => ApiError::invalid(error.inner().to_string().replace("field", "parameter")),
            }
        })
    }

    /// Takes `from` and `to`.
    pub fn take_range_ms(&mut self) -> ApiResult<Range<u64>> {
        let RangeParameters { from, to } = self.take_fields()?;
        let range = from.map_or(0, |time| time.0.0)..to.map_or(u64::MAX, |time| time.0.0);
        if range.start > range.end {
            return Err(ApiError::invalid("from is later than to"));
        }
        Ok(range)
    }

    pub fn reject_unknown(self) -> ApiResult<()> {
        match self.0.first() {
            Some((name, _)) => Err(ApiError::unsupported(format!(
                "the parameter {name:?} is not supported here"
            ))),
            None => Ok(()),
        }
    }

    /// Returns the query string with `name` set to `value`.
    pub fn encode_with(&self, name: &str, value: &str) -> String {
        let others = self.0.iter().filter(|(key, _)| key != name);
        form_urlencoded::Serializer::new(String::new())
            .extend_pairs(others)
            .append_pair(name, value)
            .finish()
    }
}

/// A parameter that is parsed from its text.
#[derive(Clone, Copy, Debug, Default)]
pub struct Parsed<T>(pub T);

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Parsed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        (text.parse().map(Self))
            .map_err(|error| serde::de::Error::custom(format!("{text:?}: {error}")))
    }
}

/// Unix milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Time(pub u64);

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // A `+` that the client did not escape arrives as a space, which RFC 3339 has in no offset.
        match text.rsplit_once(' ') {
            Some((time, offset)) if offset.len() == "00:00".len() && time.contains(':') => {
                parse_time_ms(&format!("{time}+{offset}"))
            }
            _ => parse_time_ms(text),
        }
        .map(Self)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PageSize(pub usize);

impl FromStr for PageSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = text
            .parse()
            .ok()
            .filter(|size| (1..=limits::MAX_PAGE_SIZE).contains(size));
        size.map(Self)
            .ok_or_else(|| format!("expected 1 to {}", limits::MAX_PAGE_SIZE))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RangeParameters {
    /// The start of the range, included: RFC 3339, a date or time in the deployment's zone, or `now`.
    #[param(value_type = Option<String>, example = "2027-01-07T00:00:00Z")]
    from: Option<Parsed<Time>>,
    /// The end of the range, excluded.
    #[param(value_type = Option<String>, example = "now")]
    to: Option<Parsed<Time>>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VerdictParameters {
    /// Only these verdicts, repeated or separated by commas.
    #[param(value_type = Vec<VerdictName>, required = false)]
    verdict: Vec<Parsed<VerdictSet>>,
}

impl VerdictParameters {
    pub fn get_verdicts(&self) -> Option<VerdictSet> {
        let sets = self.verdict.iter().map(|set| set.0);
        sets.reduce(VerdictSet::union)
    }
}

/// The value of a `verdict` column.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VerdictName {
    Verified,
    Tainted,
    Unverifiable,
    Pending,
}

impl From<Verdict> for VerdictName {
    fn from(verdict: Verdict) -> Self {
        [
            Self::Verified,
            Self::Tainted,
            Self::Unverifiable,
            Self::Pending,
        ][get_verdict_index(verdict)]
    }
}

/// Parses the result of [`encode_cursor`].
pub fn decode_cursor<T: DeserializeOwned>(text: &str) -> Result<T, &'static str> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    decode_versioned(CURSOR_VERSION, &bytes)
        .ok_or("expected a cursor from an earlier response of this endpoint")
}

/// Returns an opaque, versioned, URL-safe form of `cursor`.
pub fn encode_cursor(cursor: &impl Serialize) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(encode_versioned(CURSOR_VERSION, cursor))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_query(query: &str) -> Parameters {
        Parameters(
            form_urlencoded::parse(query.as_bytes())
                .into_owned()
                .collect(),
        )
    }

    #[test]
    fn times_need_an_offset_and_accept_an_unescaped_plus() {
        assert_eq!(
            parse_query("from=1970-01-01T01:00:01+01:00&to=").take_range_ms(),
            Ok(1000..u64::MAX)
        );
        for query in [
            "from=1970-01-01T01:00:01",
            "from=1970-01-01 01:00",
            "from=now&from=now",
            "from=now&to=1970-01-01T00:00:00Z",
        ] {
            assert!(parse_query(query).take_range_ms().is_err(), "{query}");
        }
    }

    #[test]
    fn verdicts_are_repeated_or_comma_separated() {
        let verdicts = parse_query("verdict=verified,tainted&verdict=pending")
            .take_fields::<VerdictParameters>()
            .unwrap()
            .get_verdicts()
            .unwrap();
        assert!(
            [
                Verdict::Verified,
                Verdict::AfterCompromise,
                Verdict::NoQuorum
            ]
            .into_iter()
            .all(|verdict| verdicts.contains(verdict))
        );
        assert!(!verdicts.contains(Verdict::Expired));
        assert!(!VerdictSet::VERIFIED.contains(Verdict::AfterCompromise));
        assert!(
            parse_query("verdict=")
                .take_fields::<VerdictParameters>()
                .is_err()
        );
    }
}
