//! Exhibits of a period before the recovery of their cell.

use pastnet_evidence::test_support::*;
use pastnet_evidence::{KEY_PERIOD_MS, RecordBody, Recovery};
use pastnet_protocol::StationId;
use pastnet_verify::format::EvidencePage;

use super::CaseWriter;
use super::builder::*;

/// Replaces the first `lost_count` of the stations that signed `pages`, in the same key period.
fn add_recovery(history: &mut History, lost_count: u8, listed: &[EvidencePage], at_ms: u64) {
    let fingerprint = history.cell.registry.fingerprint();
    let summaries = listed.iter().flat_map(|page| &page.summaries);
    let digests = Vec::from_iter(summaries.map(|it| it.compute_digest(&fingerprint).unwrap()));
    let create_change = |slot| {
        let since_ms = END_MS + KEY_PERIOD_MS / 2;
        let mut change = (history.cell).create_change(slot, 7 + u16::from(slot), since_ms, &[]);
        change.listed_roots.clone_from(&digests);
        change
    };
    let recovery = Recovery {
        cell: CELL,
        at_ms,
        survivors: (lost_count.into()..7).map(StationId).collect(),
        changes: (0..lost_count).map(create_change).collect(),
        reason: "fire".to_owned(),
    };
    history.cell.add_root_record(RecordBody::Recovery(recovery));
}

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    const PROVEN: (u8, &str) = (0, "72 verified");
    const UNPROVEN: (u8, &str) = (3, "lost its quorum");
    for (name, expected, lost_count, is_listed, at_ms) in [
        ("listed-before-recovery", PROVEN, 2, true, END_MS + 1),
        ("retired-before-recovery", UNPROVEN, 2, false, END_MS + 1),
        ("listed-after-recovery", UNPROVEN, 2, true, END_MS),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let pages = history.list_pages();
            add_recovery(
                &mut history,
                lost_count,
                if is_listed { &pages } else { &[] },
                at_ms,
            );
            write_exhibit(directory, &history.cell, pages);
            let report = std::fs::read_to_string(directory.join("report.html")).unwrap();
            assert_eq!(
                ["No saved reading is left out", "Completeness is unproved"]
                    .map(|it| report.contains(it)),
                [expected == PROVEN, expected != PROVEN]
            );
            None
        });
    }
    // The operator's clock was ahead, so only the signers tell that the summaries are the new cell's.
    cases.add_case(
        "successors-after-recovery",
        // The record's issue time, and not its `at_ms`.
        (
            3,
            "lost its quorum and was recovered at 2027-01-15T08:00:00",
        ),
        |directory, mut history| {
            let mut pages = history.list_pages();
            add_recovery(&mut history, 1, &pages, END_MS + DAY_MS);
            let listing = create_listing(&[], &history.seals[0]);
            let summary =
                (history.cell).sign_summary(7, START_MS..START_MS + DAY_MS, END_MS, &listing);
            pages[0].summaries[0] = summary
                .extract_excerpts(|range| range.sensor == SENSOR)
                .remove(0);
            write_exhibit(directory, &history.cell, pages);
            None
        },
    );
}
