//! Checks one page of evidence and computes its verdicts.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use pastnet_anchor::TrustedRoots;
use pastnet_evidence::read::{SensorRange, SummaryExcerpt};
use pastnet_evidence::{
    Evaluation, Excerpt, Hash, Reading, Recovery, Registry, SignatureVerifier, SlotListing, Tenure,
    VerdictRules, VerifiedExcerpt, evaluate_sensor, evaluate_sensor_with_rules, reevaluate_sensor,
    verify_excerpts,
};
use pastnet_protocol::CellId;

use crate::anchors::Anchors;
use crate::cosigning::{CosignedPages, PolicyChecker};
use crate::findings::ChangeCause;
use crate::format::EvidencePage;
use crate::legacy::unknown_clock;
use crate::legacy::verdicts::{self, Rules};
use crate::renewal::Renewals;

/// What pages are checked against.
#[derive(Clone, Copy)]
pub(crate) struct PageChecker<'a> {
    pub registry: &'a Registry,
    /// `registry` together with the newer records, if any were given.
    pub newer_registry: Option<&'a Registry>,
    pub renewals: Option<&'a Renewals>,
    pub timestamp_roots: Option<&'a TrustedRoots>,
    pub policy: Option<&'a PolicyChecker<'a>>,
    /// The verdict rules of an exhibit of format 1 or 2.
    pub frozen_rules: Option<Rules>,
    /// The exhibit's format.
    pub version: u32,
}

/// The result of a page that passed every check.
pub(crate) struct CheckedPage {
    pub range: SensorRange,
    pub as_of_ms: u64,
    pub readings: Vec<Reading>,
    /// The readings under the present rules, and then under the newer registry too, where those
    /// differ from the exhibit's.
    pub reevaluations: Vec<(ChangeCause, Vec<Reading>)>,
    /// Whether `k + 1` of the summaries were signed with keys that no declaration or retirement
    /// exposes, under the exhibit's registry.
    pub has_trusted_summaries: bool,
    /// The same under the newer registry.
    pub still_has_trusted_summaries: bool,
    /// For each recovery of the cell, whether all summaries are from before it.
    pub precedes_recoveries: Vec<bool>,
    /// Whether the evidence of the newer records confirms the page.
    pub is_renewed: bool,
    /// See [`list_confirmed_ids`].
    pub listed_record_ids: Vec<Hash>,
    pub key_periods: Option<RangeInclusive<u32>>,
    pub anchors: Anchors,
    /// Empty without a policy.
    pub cosigned: CosignedPages,
    /// Whether the present selection of ratings and shifts gives other rows than the exhibit's.
    pub has_corrected_rows: bool,
}

/// Checks `page` as a verifier does, and returns its readings and its as-of time.
pub fn evaluate_page(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    page: EvidencePage,
) -> Result<(Vec<Reading>, u64)> {
    let checker = PageChecker {
        registry,
        newer_registry: None,
        renewals: None,
        timestamp_roots: None,
        policy: None,
        frozen_rules: None,
        version: crate::format::VERSION,
    };
    let page = checker.check_page(verifier, page)?;
    Ok((page.readings, page.as_of_ms))
}

/// Fails where [`evaluate_page`] does for a page whose summaries are valid and give `listings`.
pub fn check_delivery(
    (registry, verifier): (&Registry, &mut SignatureVerifier),
    range: SensorRange,
    listings: &[SlotListing<'_>],
    excerpts: Vec<Excerpt>,
) -> Result<()> {
    let excerpts = verify_page_excerpts(registry, verifier, excerpts)?;
    let evaluation = evaluate_sensor(registry, range, listings, &Vec::from_iter(&excerpts));
    require_quorum(registry, &evaluation, listings)
}

fn verify_page_excerpts(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    excerpts: Vec<Excerpt>,
) -> Result<Vec<VerifiedExcerpt>> {
    let results = verify_excerpts(registry, verifier, excerpts).into_iter();
    (results.enumerate())
        .map(|(index, result)| result.with_context(|| format!("excerpt {} is invalid", index + 1)))
        .collect()
}

fn require_quorum(
    registry: &Registry,
    evaluation: &Evaluation,
    listings: &[SlotListing<'_>],
) -> Result<()> {
    if let Some(slot) = evaluation.undelivered_slots.first() {
        bail!(
            "evidence is missing: the summary of slot {slot} lists a seal or certificate that the page lacks"
        );
    }
    let quorum = registry.parameters().quorum;
    ensure!(
        evaluation.has_quorum,
        "the page has {} summaries and needs {}",
        listings.len(),
        quorum.size()
    );
    Ok(())
}

impl PageChecker<'_> {
    pub fn check_page(
        &self,
        verifier: &mut SignatureVerifier,
        page: EvidencePage,
    ) -> Result<CheckedPage> {
        let (registry, range) = (self.registry, page.range);
        ensure!(range.from_ms < range.to_ms, "the page's range is empty");
        let listings = check_summaries(registry, verifier, range, &page.summaries)?;
        let (excerpts, tokens): (Vec<_>, Vec<_>) = page
            .excerpts
            .into_iter()
            .map(|anchored| (anchored.excerpt, anchored.timestamp_tokens))
            .unzip();
        let excerpts = verify_page_excerpts(registry, verifier, excerpts)?;
        let excerpts: Vec<&VerifiedExcerpt> = excerpts.iter().collect();

        let rules = match self.version {
            ..=4 => VerdictRules::Format4,
            5 => VerdictRules::Format5,
            6 => VerdictRules::Format6,
            _ => VerdictRules::Current,
        };
        let mut evaluation = match self.frozen_rules {
            Some(rules) => verdicts::evaluate_sensor(rules, registry, range, &listings, &excerpts),
            None => evaluate_sensor_with_rules(registry, range, &listings, &excerpts, rules),
        };
        unknown_clock::restore_verdicts(self.version, &mut evaluation.readings);
        require_quorum(registry, &evaluation, &listings)?;

        let later_registries = [
            (
                ChangeCause::CorrectedRule,
                Some(registry).filter(|_| self.frozen_rules == Some(Rules::Version1)),
            ),
            (ChangeCause::NewerRecords, self.newer_registry),
        ];
        let reevaluate = |(cause, registry): (ChangeCause, Option<&Registry>)| {
            let mut evaluation = match self.frozen_rules {
                Some(_) => verdicts::reevaluate_sensor(
                    Rules::Version2,
                    registry?,
                    range,
                    &listings,
                    &excerpts,
                ),
                None => reevaluate_sensor(registry?, range, &listings, &excerpts, rules),
            };
            unknown_clock::restore_verdicts(self.version, &mut evaluation.readings);
            Some((cause, evaluation.readings))
        };
        let periods = excerpts
            .iter()
            .flat_map(|excerpt| &excerpt.signatures)
            .map(|signature| signature.period);
        let mut page = CheckedPage {
            range,
            as_of_ms: evaluation.as_of_ms,
            reevaluations: later_registries
                .into_iter()
                .filter_map(reevaluate)
                .collect(),
            has_trusted_summaries: has_trusted_summaries(registry, range, &page.summaries),
            still_has_trusted_summaries: has_trusted_summaries(
                self.newer_registry.unwrap_or(registry),
                range,
                &page.summaries,
            ),
            precedes_recoveries: (registry.list_recoveries(range.sensor.cell()))
                .map(|recovery| {
                    (page.summaries.iter()).all(|it| precedes_recovery(registry, recovery, it))
                })
                .collect(),
            listed_record_ids: list_confirmed_ids(registry, range, &page.summaries),
            key_periods: periods
                .clone()
                .min()
                .zip(periods.max())
                .map(|(first, last)| first..=last),
            anchors: Anchors::check_tokens(
                registry,
                self.timestamp_roots,
                &excerpts,
                &tokens,
                &evaluation.readings,
            ),
            cosigned: self.policy.map_or_else(Default::default, |policy| {
                policy.check_page(
                    range,
                    excerpts.iter().map(|it| &***it),
                    &evaluation.readings,
                )
            }),
            readings: evaluation.readings,
            has_corrected_rows: false,
            is_renewed: false,
        };
        if let Some((renewals, newer_registry)) = self.renewals.zip(self.newer_registry) {
            renewals.renew_page(newer_registry, &mut page);
        }
        Ok(page)
    }
}

/// Checks that `summaries` are valid ones of a quorum for `range`, apart from the delivery of their seals and
/// certificates. Returns whether `k + 1` of them have keys that no declaration or retirement exposes.
pub fn check_quorum(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    range: SensorRange,
    summaries: &[SummaryExcerpt],
) -> Result<bool> {
    let (count, quorum_size) = (summaries.len(), registry.parameters().quorum.size());
    ensure!(
        count >= quorum_size,
        "the page has {count} summaries and needs {quorum_size}"
    );
    check_summaries(registry, verifier, range, summaries)?;
    Ok(has_trusted_summaries(registry, range, summaries))
}

/// Returns the record ids that `k + 1` of `summaries` name, among those that can affect the sensor.
pub(crate) fn list_confirmed_ids(
    registry: &Registry,
    range: SensorRange,
    summaries: &[SummaryExcerpt],
) -> Vec<Hash> {
    let relevant_ids = registry.list_relevant_record_ids(range.sensor.cell(), &[range.sensor]);
    let is_relevant = |id: &&Hash| {
        relevant_ids.binary_search(id).is_ok() || registry.get_superseding_record(id).is_some()
    };
    let mut ids =
        Vec::from_iter((summaries.iter()).flat_map(|summary| {
            BTreeSet::from_iter(summary.record_ids.iter().filter(is_relevant))
        }));
    ids.sort_unstable();
    let groups = ids.chunk_by(|first, second| first == second);
    groups
        .filter(|group| group.len() > usize::from(registry.parameters().quorum.k))
        .map(|group| *group[0])
        .collect()
}

/// Returns whether `k + 1` of `summaries` were signed with keys that no declaration or retirement
/// in `registry` exposes.
pub(crate) fn has_trusted_summaries(
    registry: &Registry,
    range: SensorRange,
    summaries: &[SummaryExcerpt],
) -> bool {
    let trusted = summaries.iter().filter(|summary| {
        find_signer_tenure(registry, range.sensor.cell(), summary).is_some()
            && !registry.is_signature_declared(&summary.signature)
    });
    trusted.count() > usize::from(registry.parameters().quorum.k)
}

/// Returns the tenure of the signer of `summary`, unless a retirement voids the signature.
fn find_signer_tenure<'a>(
    registry: &'a Registry,
    cell: CellId,
    summary: &SummaryExcerpt,
) -> Option<&'a Tenure> {
    let digest = summary.compute_digest(&registry.fingerprint()).ok()?;
    registry.get_signer_tenure(cell, &summary.signature, &digest)
}

/// Returns whether `summary` is from the cell as it was before `recovery`. A later member copied only
/// what the survivors held, and a lost station's retired key proves nothing.
fn precedes_recovery(registry: &Registry, recovery: &Recovery, summary: &SummaryExcerpt) -> bool {
    find_signer_tenure(registry, recovery.cell, summary).is_some_and(|tenure| {
        let mut survivors =
            (recovery.survivors.iter()).filter_map(|id| registry.get_tenure(recovery.cell, *id));
        let was_lost = (recovery.changes.iter())
            .any(|it| it.slot == tenure.slot && it.generation > tenure.generation);
        let has_survived =
            survivors.any(|it| it.slot == tenure.slot && it.generation >= tenure.generation);
        summary.as_of_ms < recovery.at_ms && (was_lost || has_survived)
    })
}

/// Checks each of `summaries`, and that they are of distinct slots.
pub fn check_summaries<'a>(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    range: SensorRange,
    summaries: &'a [SummaryExcerpt],
) -> Result<Vec<SlotListing<'a>>> {
    let mut listings: Vec<SlotListing<'_>> = Vec::new();
    for summary in summaries {
        let station = summary.signature.station.0;
        let listing = check_summary(registry, verifier, range, summary)
            .with_context(|| format!("the summary of station {station} is invalid"))?;
        ensure!(
            listings.iter().all(|other| other.slot != listing.slot),
            "slot {} has two summaries",
            listing.slot
        );
        listings.push(listing);
    }
    Ok(listings)
}

/// Checks everything about `summary` but the delivery of its seals and certificates.
fn check_summary<'a>(
    registry: &Registry,
    verifier: &mut SignatureVerifier,
    range: SensorRange,
    summary: &'a SummaryExcerpt,
) -> Result<SlotListing<'a>> {
    if let Some(id) = (summary.record_ids.iter()).find(|id| !registry.holds_or_supersedes(id)) {
        bail!(
            "it lists registry record {}, which is omitted",
            hex::encode(id)
        );
    }
    let tenure = registry
        .get_tenure(range.sensor.cell(), summary.signature.station)
        .context("the station has never held a slot of the sensor's cell")?;
    verifier.verify(
        registry,
        &summary.compute_digest(&registry.fingerprint())?,
        &summary.signature,
    )?;
    ensure!(
        summary.range.covers(&range),
        "it does not cover the page's range"
    );
    let as_of_ms = summary.as_of_ms.min(tenure.until_ms.unwrap_or(u64::MAX));
    Ok(SlotListing {
        slot: tenure.slot,
        station: tenure.station,
        as_of_ms,
        listing: &summary.listing,
    })
}
