//! Decides which of a retiring member's testimony stays valid, so that its successor knows all of that.
//! `docs/internals/protocol.md` has the argument, and `crates/model` checks it.

use std::collections::{BTreeMap, BTreeSet};

use pastnet_evidence::read::{HeldTestimony, RootPrefix, get_root_prefix};
use pastnet_evidence::{IndexSpan, SigningHistory, Statement, StatementKind};
use pastnet_protocol::{CellId, Quorum, StationId};

/// More testimonies than a member signs after it has lost its peers: about one a second, until its
/// clock is no longer confirmed.
const MAX_ISOLATED_TESTIMONIES: usize = 64;
/// Above this many spans, each sensor's are joined into one.
const MAX_CLOSED_SPANS: usize = 16_384;
/// A longer list goes into the record only if the quorum needs it. An honest signer reaches this
/// length only with seals, after 22 months of a declared capture.
pub(super) const MAX_OPTIONAL_LIST_LENGTH: usize = 16_384;

/// The statements that one member lists, each with the key period of a valid signature.
pub(super) type StatementList = BTreeMap<Statement, u32>;

/// The testimony whose leaves one member has delivered.
#[derive(Default)]
pub(super) struct Delivery {
    /// Each statement with its key period and leaf index, which is `None` for all leaves.
    pub entries: Vec<(Statement, u32, Option<u32>)>,
    pub spans: Vec<IndexSpan>,
}

impl Delivery {
    /// Adds the verified `testimony`, which has `statement` and a signature of `period`.
    pub fn add_testimony(&mut self, testimony: &HeldTestimony, statement: Statement, period: u32) {
        (self.entries).push((statement, period, testimony.get_cursor().1));
        let leaves = testimony.list_leaves().into_iter();
        let spans = leaves.flat_map(IndexSpan::list_leaf_spans);
        (self.spans).extend(spans.filter(|span| span.sensor.cell() == statement.cell));
        if self.spans.len() > 4 * MAX_CLOSED_SPANS {
            self.spans = limit_spans(std::mem::take(&mut self.spans));
        }
    }
}

fn limit_spans(spans: Vec<IndexSpan>) -> Vec<IndexSpan> {
    match IndexSpan::merge_spans(spans, 0) {
        spans if spans.len() > MAX_CLOSED_SPANS => IndexSpan::merge_spans(spans, u32::MAX),
        spans => spans,
    }
}

fn count_listers<'a>(lists: impl Iterator<Item = &'a StatementList>) -> BTreeMap<Statement, usize> {
    let mut counts = BTreeMap::new();
    for statement in lists.flat_map(BTreeMap::keys) {
        *counts.entry(*statement).or_default() += 1;
    }
    counts
}

/// Returns the first key period, up to `limit`, in which the signer can have made testimony that only
/// captured members hold. Those can list later signatures too, so it takes `k + 1` of `lists`.
pub(super) fn find_first_hidden_period<'a>(
    lists: impl Iterator<Item = &'a StatementList>,
    quorum: Quorum,
    limit: u32,
) -> u32 {
    let find_reached_period = |list: &StatementList| {
        let mut periods = Vec::from_iter(list.values().copied());
        periods.sort_unstable_by(|left, right| right.cmp(left));
        // A list can omit the period before its latest one.
        let period = periods.get(MAX_ISOLATED_TESTIMONIES).copied();
        period.or(periods.first().map(|latest| latest.saturating_sub(1)))
    };
    let mut periods = Vec::from_iter(lists.map(find_reached_period));
    periods.sort_unstable_by(|left, right| right.cmp(left));
    let period = periods.get(usize::from(quorum.k)).copied().flatten();
    period.unwrap_or(0).min(limit)
}

/// The testimony that so many members have held whole that every catch-up includes an honest one.
pub(super) struct CommonTestimony(BTreeSet<Statement>);

impl CommonTestimony {
    pub fn new<'a>(lists: impl Iterator<Item = &'a StatementList>, quorum: Quorum) -> Self {
        let counts = count_listers(lists).into_iter();
        let common = counts.filter(|(_, count)| *count >= quorum.size() - 1);
        Self(common.map(|(statement, _)| statement).collect())
    }

    pub fn contains(&self, statement: &Statement) -> bool {
        self.0.contains(statement)
    }

    /// Returns the roots of the other testimony of `list`, whose leaves its member must deliver.
    pub fn list_other_roots(&self, list: &StatementList) -> Vec<RootPrefix> {
        let is_other = |it: &&Statement| it.kind == StatementKind::Testimony && !self.contains(it);
        BTreeSet::from_iter(list.keys().filter(is_other).map(get_root_prefix))
            .into_iter()
            .collect()
    }
}

/// The answers of the members, of which there are at least `q`.
pub(super) type Answers = Vec<(StationId, StatementList, Delivery)>;

/// Leaves out the longest of `answers` that the quorum does not need.
pub(super) fn remove_long_answers(answers: &mut Answers, quorum: Quorum) {
    let get_length =
        |(_, list, delivery): &(_, StatementList, Delivery)| list.len() + delivery.entries.len();
    answers.sort_by_key(get_length);
    let short_count = answers.partition_point(|it| get_length(it) <= MAX_OPTIONAL_LIST_LENGTH);
    answers.truncate(short_count.max(quorum.size()));
}

/// Keeps every statement of `answers`, for a signer whose slot is beyond the fault budget anyway.
pub(super) fn keep_all_statements(cell: CellId, answers: Answers) -> SigningHistory {
    let mut history = SigningHistory::default();
    for (member, list, delivery) in answers {
        let delivered = delivery.entries.into_iter().map(|it| (it.0, it.1));
        for (statement, period) in list.into_iter().chain(delivered) {
            history.add_verified_statement(&statement, period);
        }
        history.add_source(cell, member);
    }
    history
}

/// Keeps the seals of `answers`, and the testimony from `first_period` on whose readings the successor learns.
///
/// One of `k + 1` listers is honest. It has delivered every leaf of the root that no seal has replaced.
pub(super) fn keep_known_statements(
    (cell, quorum): (CellId, Quorum),
    first_period: u32,
    common: &CommonTestimony,
    answers: Answers,
) -> SigningHistory {
    let counts = count_listers(answers.iter().map(|answer| &answer.1));
    let is_known = |statement: &Statement| {
        statement.kind == StatementKind::Seal
            || common.contains(statement)
            || counts.get(statement) > Some(&quorum.k.into())
    };
    let (mut history, mut spans) = (SigningHistory::default(), Vec::new());
    for (member, list, delivery) in answers {
        for (statement, period) in list.iter().filter(|(it, _)| is_known(it)) {
            history.add_verified_statement(statement, *period);
        }
        for (statement, period, leaf_index) in delivery.entries {
            match leaf_index.filter(|_| !is_known(&statement)) {
                Some(leaf_index) => history.add_verified_leaf(&statement, leaf_index, period),
                None => history.add_verified_statement(&statement, period),
            }
        }
        spans.extend(delivery.spans);
        history.add_source(cell, member);
    }
    history.set_handover(cell, first_period, limit_spans(spans));
    history
}
