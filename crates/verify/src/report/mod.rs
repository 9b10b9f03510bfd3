//! Presents findings to people: as text for a terminal, as the exhibit's report, and as its details.
//!
//! The report is short and specified to the byte, so that every verifier can check it. The details, with
//! their charts, are no part of an exhibit: the recipient's verifier generates them.
//!
//! Exhibits of versions 2 to 5 enclose a template of the details as their report, which is rendered again
//! if its hash is a released one. So the facts and the filters can gain members, and no existing one may change.

mod buckets;
mod facts;
mod misstatements;
mod period_facts;
mod series_facts;
mod summary;
mod text;

use anyhow::Result;
use minijinja::value::Serde;
use minijinja::{AutoEscape, Environment, UndefinedBehavior};
use pastnet_evidence::Registry;
use sha2::{Digest, Sha256};

pub(crate) use buckets::{Extent, MAX_PLOTTED_SENSORS, Plot, Plots};
pub(crate) use summary::TEMPLATE;
pub(crate) use text::shorten_list;

use crate::{Findings, Header};

pub(crate) const DETAILS_TEMPLATE: &str = include_str!("details.template");
/// A line for every template that has been released: its SHA-256 hash and its exhibit version.
const RELEASED_TEMPLATES: &str = include_str!("released-templates.txt");

/// A released template. No other is ever executed.
pub(crate) struct Template {
    pub text: String,
    /// The version that it was written for. It omits what later versions add to an exhibit.
    pub exhibit_version: u32,
}

impl Template {
    /// Returns the template with the content `bytes` if it is a released one.
    pub fn accept(bytes: Vec<u8>) -> Option<Self> {
        let hash = hex::encode(Sha256::digest(&bytes));
        let version = (RELEASED_TEMPLATES.lines()).find_map(|line| line.strip_prefix(&hash))?;
        Some(Self {
            text: String::from_utf8(bytes).ok()?,
            exhibit_version: version.trim().parse().ok()?,
        })
    }

    /// Returns whether it can render the report of an exhibit of `version`. From version 7 on, a
    /// template states the rules of its own version alone.
    pub fn can_describe(&self, version: u32) -> bool {
        version == self.exhibit_version || (version..7).contains(&self.exhibit_version)
    }

    /// Describes what its report states falsely about the exhibit with `findings`.
    pub fn list_misstatements(
        &self,
        registry: &Registry,
        header: &Header,
        findings: &Findings,
    ) -> Vec<String> {
        if self.exhibit_version >= 5 {
            return Vec::new();
        }
        let facts = facts::collect_facts(registry, header, findings, &Plots::default());
        misstatements::list_misstatements(&self.text, &facts)
    }
}

/// Returns the report as one HTML document without scripts or external resources.
pub(crate) fn render_report(
    template: &str,
    registry: &Registry,
    header: &Header,
    findings: &Findings,
    plots: &Plots,
) -> Result<String> {
    if Template::accept(template.into()).is_some_and(|it| it.exhibit_version >= 6) {
        return summary::render_summary(template, registry, header, findings);
    }
    let mut environment = Environment::new();
    environment.set_auto_escape_callback(|_| AutoEscape::Html);
    environment.set_undefined_behavior(UndefinedBehavior::Strict);
    let zone = header.time_zone.clone();
    environment.add_filter("rfc3339", move |time_ms: u64| zone.format_time(time_ms));
    environment.add_filter("group_digits", |number: String| group_digits(&number));
    environment.add_filter("quote_argument", |text: &str| quote_argument(text));
    let facts = facts::collect_facts(registry, header, findings, plots);
    Ok(environment.render_str(template, Serde(facts))?)
}

/// Puts commas between the thousands of the decimal `number`.
fn group_digits(number: &str) -> String {
    let mut text = number.to_owned();
    let first_digit = usize::from(number.starts_with('-'));
    let point = number.find('.').unwrap_or(number.len());
    for index in (first_digit + 1..=point).rev().step_by(3).skip(1) {
        text.insert(index, ',');
    }
    text
}

/// Returns `text` as one word of a POSIX shell.
fn quote_argument(text: &str) -> String {
    if (text.chars())
        .all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character))
    {
        text.to_owned()
    } else {
        format!("'{}'", text.replace('\'', r"'\''"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn present_template_is_listed_as_released() {
        assert_eq!(
            Template::accept(TEMPLATE.into()).map(|template| template.exhibit_version),
            Some(crate::format::VERSION),
            "add {} to released-templates.txt",
            hex::encode(Sha256::digest(TEMPLATE))
        );
    }

    #[test]
    fn specification_and_second_verifier_have_the_hash_of_the_template() {
        let hash = hex::encode(Sha256::digest(TEMPLATE));
        assert!(include_str!("../../../../docs/spec/report-format.md").contains(&hash));
        assert!(include_str!("../../../../verifier/exhibit_report.py").contains(&hash));
    }

    #[test]
    fn digits_are_grouped_and_arguments_are_quoted() {
        let grouped = ["0", "999", "-100.1234", "-1000.5", "1234567"].map(group_digits);
        assert_eq!(grouped, ["0", "999", "-100.1234", "-1,000.5", "1,234,567"]);
        assert_eq!(quote_argument("weir-1"), "weir-1");
        assert_eq!(quote_argument("a'; b"), r"'a'\''; b'");
    }
}
