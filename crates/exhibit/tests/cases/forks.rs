//! Exhibits with a fork's later branch, and with testimony that a replacement keeps valid in part.

use pastnet_evidence::test_support::*;
use pastnet_evidence::*;

use super::CaseWriter;
use super::builder::*;

const THIRD_DAY_MS: u64 = START_MS + 2 * DAY_MS;

pub(super) fn add_cases(cases: &mut CaseWriter<'_>) {
    // The sensor is stolen at noon of the third day, and the thief repeats that day's first index.
    let tainted_ms = THIRD_DAY_MS + 20 * KEY_PERIOD_MS + 1;
    for (name, timestamp_ms, version, expected) in [
        ("tainted-fork", tainted_ms, 7, "60 verified"),
        ("tainted-fork-version-6", tainted_ms, 6, "48 verified"),
        (
            "fork-received-after-theft",
            THIRD_DAY_MS + 1,
            7,
            "60 verified",
        ),
    ] {
        cases.add_case(name, (0, expected), |directory, mut history| {
            let root = history.cell.registry.fingerprint();
            history.cell.declare_sensor(THIRD_DAY_MS + DAY_MS / 2);
            let fork =
                TestReading::at_time(48, timestamp_ms).with_received_s((tainted_ms / 1000) as u32);
            history.seals[2].push(history.cell.sign_seal(0..5, &[fork]));
            history.write(directory);
            if version == 6 {
                convert_to_version(directory, root, version);
            }
            None
        });
    }
    // Five members are replaced, with their testimony retired from the first day on.
    for (name, last_summary_period, exit_code) in [
        ("later-summary-period", Some(u32::MAX), 0),
        ("no-summary-period", None, 3),
    ] {
        let expected = ["72 verified", "Completeness unproven"][usize::from(exit_code != 0)];
        cases.add_case(name, (exit_code, expected), |directory, mut history| {
            history.write(directory);
            for slot in 0..5 {
                let since_ms = END_MS + DAY_MS;
                let change = SlotChange {
                    last_proven_period: get_key_period(START_MS),
                    last_summary_period,
                    ..(history.cell).create_change(slot, 7 + u16::from(slot), since_ms, &[])
                };
                (history.cell).add_root_record(RecordBody::Replacement(Replacement {
                    cell: CELL,
                    change,
                    reason: "renewal".to_owned(),
                }));
            }
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        });
    }
    let (leaf, only_seal) = (Some(ListedPart::Leaf(1)), Some(ListedPart::OnlySeal));
    for (name, parts, expected) in [
        ("listed-leaf", vec![leaf], (0, "49 verified")),
        (
            "listed-other-leaf",
            vec![Some(ListedPart::Leaf(0))],
            (3, "verified -> pending"),
        ),
        ("listed-root", vec![None], (0, "49 verified")),
        (
            "listed-seal-root",
            vec![None, only_seal],
            (3, "verified -> pending"),
        ),
    ] {
        cases.add_case(name, expected, |directory, mut history| {
            let reading = [TestReading::at_time(48, END_MS - 1000)];
            let testimony = history.cell.sign_testimony(2..7, &reading);
            let (root, mut pages) = (testimony[4].statement.root, history.list_pages());
            let listing = create_listing(&reading, &[]);
            pages[2] = create_page(
                &history.cell,
                THIRD_DAY_MS..END_MS,
                END_MS,
                &listing,
                testimony,
            );
            write_exhibit(directory, &history.cell, pages);
            let compute_id =
                |part: &Option<ListedPart>| part.map_or(root, |it| it.compute_id(&root));
            let change = SlotChange {
                listed_roots: parts.iter().map(compute_id).collect(),
                ..history.cell.create_change(6, 7, END_MS, &[])
            };
            (history.cell).add_root_record(RecordBody::Replacement(Replacement {
                cell: CELL,
                change,
                reason: "flooded".to_owned(),
            }));
            Some(create_records_file(&history.cell, &[SENSOR]).encode())
        });
    }
}
