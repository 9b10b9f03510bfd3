//! Exhibits under a recipient's policy. The insider holds the root key, the operator key, the log's key
//! and every station, and needs no sensor key, because the stations sign whatever it asks.
//! Each exhibit is also a case without the policy, which must accept it.

mod logs;
mod observatory;
mod readings;
mod records;

use std::fs;
use std::path::PathBuf;

use pastnet_evidence::read::SensorRange;
use pastnet_evidence::{Amendment, FieldValue, RecordBody, SensorAmendment, Site, SiteList};
use pastnet_log::test_support::MemoryLog;
use pastnet_protocol::{CellId, SensorId};
use pastnet_verify::format::{EvidencePage, LogProofItem};

use self::observatory::{HOUR_COUNT, METER, Observatory, get_time_ms, write_log, write_proof};
use super::{Case, CaseWriter};

/// [`pastnet_evidence::test_support::START_MS`] is the log's start. No tree head is stale under it.
const POLICY_LINES: &str =
    "log-start 2027-01-15T08:00:00Z\nmax-logging-delay 1d\nmax-tree-head-age 36500d\n";
/// The true total of the site, 3 m3/s for three days.
const TRUE_TOTAL: &str = "777600.000000 m3";
const ACCEPTED: Expected = (0, "Proved against the observatory");

/// An exit code, and a part of the output.
type Expected = (u8, &'static str);

/// An exhibit, and what its recipient has.
struct Scenario {
    name: String,
    observatory: Observatory,
    pages: Vec<EvidencePage>,
    policy: String,
    /// The log that the cosigners have seen.
    public_log: MemoryLog,
    edit_proof: fn(&mut Vec<LogProofItem>),
    records_file: Option<Vec<u8>>,
    exit_code_without_policy: u8,
}

impl Scenario {
    /// Logs the pending entries of `observatory`, and takes the exhibit that its stations then give.
    fn new(name: &str, mut observatory: Observatory) -> Self {
        observatory.log_entries();
        Self {
            name: format!("policy-{name}"),
            pages: observatory.list_pages(),
            policy: observatory.log.format_policy() + POLICY_LINES,
            public_log: observatory.log.clone(),
            observatory,
            edit_proof: |_| {},
            records_file: None,
            exit_code_without_policy: 0,
        }
    }

    /// Makes the proof lack the leaves that would show an omission.
    fn hide_further_leaves(mut self) -> Self {
        self.edit_proof = |items| {
            for item in items {
                if let LogProofItem::Seal(seal) = item {
                    seal.further_leaves.clear();
                }
            }
        };
        self
    }

    /// Adds a case without the policy, in which the exhibit must show `claim`, one with the
    /// policy, and one with the log too.
    fn add_cases(
        self,
        cases: &mut CaseWriter<'_>,
        claim: &'static str,
        [under_policy, under_log]: [Expected; 2],
    ) {
        let [exhibit, policy, log, records] = ["", ".policy", ".log", ".records"]
            .map(|suffix| PathBuf::from(self.name.clone() + suffix));
        let directory = cases.directory.join(&exhibit);
        self.observatory.write_exhibit(&directory, self.pages);
        let archive = tempfile::tempdir().unwrap();
        let mut items = self.observatory.collect_proof(&directory, archive.path());
        (self.edit_proof)(&mut items);
        write_proof(&directory, items);
        fs::write(cases.directory.join(&policy), self.policy).unwrap();
        write_log(&self.public_log, &cases.directory.join(&log));
        let records = self.records_file.map(|bytes| {
            fs::write(cases.directory.join(&records), bytes).unwrap();
            records
        });
        for ((expected_exit_code, expected_text), policy, log) in [
            ((self.exit_code_without_policy, claim), None, None),
            (under_policy, Some(policy.clone()), None),
            (under_log, Some(policy), Some(log)),
        ] {
            cases.cases.push(Case {
                directory: exhibit.clone(),
                root: self.observatory.get_root(),
                records: records.clone(),
                site: Some("weir"),
                policy,
                log,
                expected_exit_code,
                expected_text,
            });
        }
    }
}

/// The first meter is at another site from hour 15 to 33. Two seals span its moves, and two lie between.
fn add_absence_cases(cases: &mut CaseWriter<'_>) {
    let mut observatory = Observatory::create_empty();
    for (hour, site) in [(15, "ditch"), (33, "weir")] {
        observatory.advance_time(get_time_ms(0) + u64::from(hour));
        let record = observatory.add_root_record(RecordBody::Amendment(Amendment {
            sensors: vec![SensorAmendment {
                sensor: METER,
                changes: vec![FieldValue::Site(site.to_owned())],
            }],
            corrected_from_ms: Some(get_time_ms(hour)),
            reason: "moved".to_owned(),
        }));
        observatory.attest_record(&record);
    }
    observatory.run_hours(0..HOUR_COUNT, true);
    observatory.wait_for_attack();
    let mut scenario = Scenario::new("absence", observatory);
    let range = SensorRange::new(METER, scenario.pages[2].range.from_ms, get_time_ms(15));
    scenario.pages[2] = scenario.observatory.create_page(range, &[]);
    scenario.edit_proof = |items| {
        let has_further_leaf =
            |it: &_| matches!(it, LogProofItem::Seal(seal) if !seal.further_leaves.is_empty());
        assert!(!items.iter().any(has_further_leaf));
    };
    scenario.add_cases(cases, "712800.000000 m3", [ACCEPTED; 2]);
}

/// The log has another cell's copy of a device list that names the first meter, which no exhibit has.
fn add_other_cell_cases(cases: &mut CaseWriter<'_>) {
    let (mut observatory, cell) = (Observatory::create_empty(), CellId(METER.cell().0 + 1));
    let sites = vec![Site {
        devices: vec![METER, SensorId::new(cell, 0)],
        name: "ditch".to_owned(),
    }];
    observatory.add_root_record(RecordBody::Sites(SiteList { cell, sites }));
    observatory.run_hours(0..HOUR_COUNT, true);
    observatory.wait_for_attack();
    Scenario::new("list-of-another-cell", observatory).add_cases(cases, TRUE_TOTAL, [ACCEPTED; 2]);
}

pub fn add_cases(cases: &mut CaseWriter<'_>) {
    add_other_cell_cases(cases);
    add_absence_cases(cases);
    let honest = Observatory::new();
    Scenario::new("honest", honest.clone()).add_cases(
        cases,
        "nothing is proved",
        [
            (0, "144 verified rows, dated 2027-01-15T08:00:00.000Z to 2027-01-18T07:00:00.000Z, existed by 2027-01-18T08:01:00.999Z, each at most 6.1 h"),
            (0, "is omitted as of 2027-01-28T08:01:00.000Z"),
        ],
    );
    readings::add_cases(cases, &honest);
    records::add_cases(cases, &honest);
    logs::add_cases(cases, &honest);
}
