//! A recipient's policy: `tlog-policy`, with three further lines.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;

use crate::{Error, KeyKind, Result, SignedHead, VerifierKey, parse_decimal};

const MAX_POLICY_BYTES: usize = 1 << 20;
const MAX_NAME_COUNT: usize = 256;

/// Whom a recipient trusts. Nothing in it comes from the deployment's root key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The only log. With two, the observatory could keep one history in each.
    pub log: VerifierKey,
    pub cosigners: Vec<Cosigner>,
    /// When cosigning began. Earlier evidence can be proved only from then on, and without a start not at all.
    pub start_ms: Option<u64>,
    /// The longest time between a reading and the cosignature of its seal.
    pub max_logging_delay_ms: u64,
    /// The greatest age of the tree head of a log that is taken to be current.
    pub max_head_age_ms: u64,
    /// In the order of definition, so a group follows its members.
    nodes: Vec<Node>,
    /// An index of `nodes`, or `None` for `quorum none`.
    quorum: Option<usize>,
}

/// A `witness` line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cosigner {
    pub name: String,
    pub key: VerifierKey,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Node {
    Cosigner(usize),
    Group {
        threshold: usize,
        members: Vec<usize>,
    },
}

/// What a quorum's cosignatures prove, unless all cosigners of some quorum state a wrong time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CosignedTimes {
    /// The least time by which a quorum had cosigned: the end of that cosignature's second.
    /// It is `u64::MAX` under `quorum none`.
    pub existed_by_ms: u64,
    /// The greatest time since which a quorum has cosigned, and so knew no longer tree.
    /// It is 0 under `quorum none`.
    pub current_at_ms: u64,
}

impl Policy {
    /// Covers the default delivery limit of 7 days, and a day to seal and log.
    pub const DEFAULT_LOGGING_DELAY_MS: u64 = 8 * 86_400_000;
    pub const DEFAULT_HEAD_AGE_MS: u64 = 86_400_000;

    /// Parses a policy file. A byte order mark and CRLF are accepted.
    pub fn parse(text: &str) -> Result<Self> {
        let fail = |cause: String| Error::malformed("policy", cause);
        if text.len() > MAX_POLICY_BYTES {
            let length = text.len();
            return Err(fail(format!(
                "it has {length} bytes; the limit is {MAX_POLICY_BYTES}"
            )));
        }
        let mut parser = Parser::default();
        for (index, line) in text.trim_start_matches('\u{feff}').lines().enumerate() {
            (parser.parse_line(line))
                .map_err(|cause| fail(format!("line {}: {cause}", index + 1)))?;
        }
        Ok(Self {
            log: (parser.log).ok_or_else(|| fail("it has no `log` line".into()))?,
            quorum: (parser.quorum).ok_or_else(|| fail("it has no `quorum` line".into()))?,
            cosigners: parser.cosigners,
            nodes: parser.nodes,
            start_ms: parser.start_ms,
            max_logging_delay_ms: (parser.logging_delay_ms)
                .unwrap_or(Self::DEFAULT_LOGGING_DELAY_MS),
            max_head_age_ms: parser.head_age_ms.unwrap_or(Self::DEFAULT_HEAD_AGE_MS),
        })
    }

    /// Returns false for `quorum none`, under which a tree head proves no time.
    pub fn has_quorum_rule(&self) -> bool {
        self.quorum.is_some()
    }

    /// Checks the log's signature and the quorum. Signatures that are invalid or by other keys are ignored.
    pub fn verify(&self, head: &SignedHead) -> Result<CosignedTimes> {
        head.verify_log_signature(&self.log)?;
        let Some(quorum) = self.quorum else {
            return Ok(CosignedTimes {
                existed_by_ms: u64::MAX,
                current_at_ms: 0,
            });
        };
        let mut node_times: Vec<Option<CosignedTimes>> = Vec::new();
        let mut cosigners = Vec::new();
        for node in &self.nodes {
            let times = match node {
                Node::Cosigner(index) => {
                    let Cosigner { name, key } = &self.cosigners[*index];
                    let times = head.list_signature_times_s(key).map(|time_s| {
                        let time_ms = time_s.saturating_mul(1000);
                        CosignedTimes {
                            existed_by_ms: time_ms.saturating_add(999),
                            current_at_ms: time_ms,
                        }
                    });
                    combine_times(times.collect(), 1).inspect(|_| cosigners.push(name.clone()))
                }
                Node::Group { threshold, members } => {
                    let times = members.iter().filter_map(|index| node_times[*index]);
                    combine_times(times.collect(), *threshold)
                }
            };
            node_times.push(times);
        }
        let size = head.get_size();
        node_times[quorum].ok_or(Error::MissingQuorum { size, cosigners })
    }

    /// Fails if a tree head with `times` is too old at `now_ms`.
    pub fn check_age(&self, times: &CosignedTimes, now_ms: u64) -> Result<()> {
        let age_ms = now_ms.saturating_sub(times.current_at_ms);
        if self.has_quorum_rule() && age_ms > self.max_head_age_ms {
            return Err(Error::Stale {
                age_s: age_ms.div_ceil(1000),
                max_age_s: self.max_head_age_ms / 1000,
            });
        }
        Ok(())
    }
}

/// Returns the times that `threshold` of `times` prove.
fn combine_times(mut times: Vec<CosignedTimes>, threshold: usize) -> Option<CosignedTimes> {
    times.sort_by_key(|it| it.existed_by_ms);
    let existed_by_ms = times.get(threshold - 1)?.existed_by_ms;
    times.sort_by_key(|it| std::cmp::Reverse(it.current_at_ms));
    Some(CosignedTimes {
        existed_by_ms,
        current_at_ms: times[threshold - 1].current_at_ms,
    })
}

#[derive(Default)]
struct Parser<'a> {
    log: Option<VerifierKey>,
    cosigners: Vec<Cosigner>,
    nodes: Vec<Node>,
    node_indices: BTreeMap<&'a str, usize>,
    /// The nodes that are in a group.
    members: BTreeSet<usize>,
    quorum: Option<Option<usize>>,
    start_ms: Option<u64>,
    logging_delay_ms: Option<u64>,
    head_age_ms: Option<u64>,
}

impl<'a> Parser<'a> {
    fn parse_line(&mut self, line: &'a str) -> Result<(), String> {
        if line.contains(|it: char| it.is_ascii_control() && it != '\t') {
            return Err("it has a control character".into());
        }
        let parse_key = |text, kind| VerifierKey::parse(text, kind).map_err(|it| it.to_string());
        let words = Vec::from_iter(line.split([' ', '\t']).filter(|word| !word.is_empty()));
        match words[..] {
            [] => Ok(()),
            [first, ..] if first.starts_with('#') => Ok(()),
            ["log", key] | ["log", key, _] => {
                set_once("log", &mut self.log, parse_key(key, KeyKind::Log)?)
            }
            ["witness", name, key] | ["witness", name, key, _] => {
                let key = parse_key(key, KeyKind::Cosigner)?;
                if let Some(other) = self.cosigners.iter().find(|it| it.key.is_duplicate(&key)) {
                    return Err(format!("{name:?} has the key of {:?}", other.name));
                }
                self.define_node(name, Node::Cosigner(self.cosigners.len()))?;
                let name = name.to_owned();
                self.cosigners.push(Cosigner { name, key });
                Ok(())
            }
            ["group", name, threshold, ref members @ ..] if !members.is_empty() => {
                let group = self.parse_group(threshold, members)?;
                self.define_node(name, group)
            }
            ["quorum", "none"] => set_once("quorum", &mut self.quorum, None),
            ["quorum", name] => {
                let index = self.find_node(name)?;
                set_once("quorum", &mut self.quorum, Some(index))
            }
            [keyword @ "log-start", time] => {
                set_once(keyword, &mut self.start_ms, parse_time_ms(time)?)
            }
            [keyword @ "max-logging-delay", duration] => {
                let duration_ms = parse_duration_ms(duration)?;
                set_once(keyword, &mut self.logging_delay_ms, duration_ms)
            }
            [keyword @ "max-tree-head-age", duration] => {
                set_once(keyword, &mut self.head_age_ms, parse_duration_ms(duration)?)
            }
            _ => Err(format!(
                "it is {line:?}; expected `log KEY`, `witness NAME KEY`, `group NAME COUNT NAME...`, \
                 `quorum NAME`, `log-start TIME`, `max-logging-delay DURATION` or `max-tree-head-age DURATION`"
            )),
        }
    }

    fn parse_group(&mut self, threshold: &str, names: &[&str]) -> Result<Node, String> {
        let count = names.len();
        let threshold = match threshold {
            "all" => count,
            "any" => 1,
            text => (parse_decimal(text).filter(|number| (1..=count as u64).contains(number)))
                .ok_or(format!(
                    "the threshold is {text:?}; expected all, any or 1 to {count}"
                ))? as usize,
        };
        let mut members = Vec::new();
        for name in names {
            let index = self.find_node(name)?;
            if !self.members.insert(index) {
                return Err(format!("{name:?} is already a member of a group"));
            }
            members.push(index);
        }
        Ok(Node::Group { threshold, members })
    }

    fn define_node(&mut self, name: &'a str, node: Node) -> Result<(), String> {
        if name == "none" || self.node_indices.insert(name, self.nodes.len()).is_some() {
            return Err(format!("the name {name:?} is already defined"));
        }
        self.nodes.push(node);
        match self.nodes.len() {
            ..=MAX_NAME_COUNT => Ok(()),
            _ => Err(format!("the limit is {MAX_NAME_COUNT} names")),
        }
    }

    fn find_node(&self, name: &str) -> Result<usize, String> {
        (self.node_indices.get(name).copied())
            .ok_or(format!("no earlier line defines the name {name:?}"))
    }
}

fn set_once<T>(keyword: &str, field: &mut Option<T>, value: T) -> Result<(), String> {
    match field.replace(value) {
        None => Ok(()),
        Some(_) => Err(format!("it is a second `{keyword}` line; expected one")),
    }
}

fn parse_time_ms(text: &str) -> Result<u64, String> {
    // jiff also accepts other forms of ISO 8601 than that of RFC 3339.
    let shape = text.replace(|it: char| it.is_ascii_digit(), "0");
    let is_rfc_3339 = (shape.strip_prefix("0000-00-00T00:00:00")).is_some_and(|rest| {
        let offset = rest
            .strip_prefix(".0")
            .map_or(rest, |it| it.trim_start_matches('0'));
        matches!(offset, "Z" | "+00:00" | "-00:00")
    });
    (text.parse::<Timestamp>().ok().filter(|_| is_rfc_3339))
        .and_then(|time| time.as_millisecond().try_into().ok())
        .ok_or(format!(
            "the time is {text:?}; expected one like 2027-01-10T00:00:00Z"
        ))
}

fn parse_duration_ms(text: &str) -> Result<u64, String> {
    let units = [
        ('s', 1000),
        ('m', 60_000),
        ('h', 3_600_000),
        ('d', 86_400_000),
    ];
    (units.into_iter())
        .find_map(|(unit, unit_ms)| parse_decimal(text.strip_suffix(unit)?)?.checked_mul(unit_ms))
        .filter(|duration_ms| *duration_ms > 0)
        .ok_or(format!(
            "the duration is {text:?}; expected one above 0, like 90s, 6h or 8d"
        ))
}
