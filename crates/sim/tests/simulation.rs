//! Fixed seeds, regression scenarios, and properties of the simulator itself.

use std::path::Path;

use pastnet_sim::checker::{Checker, Report, Violation, Yield, check_history};
use pastnet_sim::expected_failures::{ExpectedFailures, Outcome};
use pastnet_sim::history::{Event, HistoryWriter, Rule, Verdict, read_history};
use pastnet_sim::scenario::{Scenario, generate_outage_scenario, generate_scenario};
use pastnet_sim::simulator::simulate_scenario;
use rayon::prelude::*;

const SEED_COUNT: u64 = 100;
const OUTAGE_SEED_COUNT: u64 = 20;

const MINIMAL_SCENARIO: &str = r#"
version = 1
duration = "30s"
settle_timeout = "60s"
deployment = { stations = 7 }
sensors = [{ count = 2, sample_period = "1s" }]
"#;

/// Returns the scenarios in `directory`, each with its file's stem. Those with over 100 sensors or
/// of over a day are only validated; `tests/checks/scenarios.sh` runs them.
fn load_scenarios(directory: &str) -> Vec<(String, Scenario)> {
    let entries = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(directory)).unwrap();
    let mut scenarios = Vec::from_iter(entries.map(|entry| {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().display().to_string();
        (name, Scenario::load(&path).unwrap())
    }));
    scenarios.retain(|(_, scenario)| {
        (scenario.sensors.iter().map(|class| class.count)).sum::<usize>() <= 100
            && scenario.duration.ms <= 86_400_000
    });
    assert!(!scenarios.is_empty(), "{directory} is empty");
    scenarios
}

/// Simulates `scenario`. Returns the problem unless it passes, or fails as the entry `name` expects.
fn run_scenario(name: &str, scenario: &Scenario) -> Result<Report, String> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/expected-failures.toml");
    let report = simulate_scenario(scenario, None).unwrap();
    match ExpectedFailures::load(&path)
        .unwrap()
        .get_outcome(name, scenario, &report)
    {
        Outcome::Failed(failure) => return Err(format!("{name}: {failure}")),
        Outcome::Passed | Outcome::ExpectedFailure(_) => {}
    }
    Ok(report)
}

fn assert_all_pass(scenarios: Vec<(String, Scenario)>) -> Vec<Report> {
    let (failures, reports): (Vec<_>, Vec<_>) = (scenarios.par_iter())
        .partition_map(|(name, scenario)| run_scenario(name, scenario).into());
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    reports
}

fn simulate_with_faults(faults: &str) -> anyhow::Result<Report> {
    simulate_scenario(
        &Scenario::parse(&format!("{MINIMAL_SCENARIO}faults = [{faults}]"))?,
        None,
    )
}

#[test]
fn fixed_seeds_keep_every_promise() {
    let seeds = (0..SEED_COUNT).map(|seed| (format!("seed-{seed}"), generate_scenario(seed)));
    let reports = assert_all_pass(seeds.collect());
    assert!(
        reports
            .iter()
            .any(|report| report.forged_verified_count > 0),
        "no thief produced a valid witness"
    );
    assert!(
        reports.iter().any(|report| report.queries.cut_off > 0),
        "no reader was cut off"
    );
}

#[test]
fn fixed_seeds_keep_every_promise_after_a_long_outage() {
    let name_scenario = |seed| {
        (
            format!("outage-seed-{seed}"),
            generate_outage_scenario(seed),
        )
    };
    assert_all_pass((0..OUTAGE_SEED_COUNT).map(name_scenario).collect());
}

#[test]
fn regression_scenarios_keep_every_promise() {
    assert_all_pass(load_scenarios("tests/regressions"));
}

#[test]
fn shipped_scenarios_are_valid_and_the_small_ones_pass() {
    assert_all_pass(load_scenarios("../../scenarios"));
}

#[test]
fn several_relays_transmit_an_ack_only_if_the_round_trip_is_long() {
    let [narrow, satellite] = ["narrow", "satellite"].map(|profile| {
        let text = format!(
            "version = 1
            duration = '4m'
            deployment = {{ stations = 7 }}
            sensors = [{{ count = 40, blocks_per_ack = 4 }}]
            backhaul = {{ profiles = ['{profile}'] }}"
        );
        let report = run_scenario(profile, &Scenario::parse(&text).unwrap()).unwrap();
        let [_, downlinks_per_reading, _] = report.get_radio_cost();
        downlinks_per_reading
    });
    // One ack per four readings, and those of the first and last frames, make about 0.33.
    assert!(narrow < 0.36 && satellite > 0.45, "{narrow}, {satellite}");
}

#[test]
fn expected_failure_accepts_only_the_listed_keys_within_their_bounds() {
    let (one_miss, two_misses) = ("max_gap = '1ms'", "max_gap = '1ms', max_packet_bytes = 1");
    let mut report = simulate_with_faults("").unwrap();
    let violation = Violation {
        rule: Rule::Liveness,
        detail: String::new(),
        at_ms: 0,
    };
    for (entry, expect, violation_count, is_accepted) in [
        ("fails = { max_gap = 2 }", one_miss, 0, true),
        ("fails = { max_gap = 0.5 }", one_miss, 0, false),
        ("fails = { max_gap = 2 }", two_misses, 0, false),
        ("fails = { max_gap = 2 }", "", 0, false),
        ("fails = { max_gap = 2 }, seed_count = 9", "", 0, true),
        ("fails = { max_gap = 2, liveness = 6 }", one_miss, 0, false),
        ("fails = { liveness = 6 }", "", 6, true),
        ("fails = { liveness = 6 }", "", 7, false),
    ] {
        let failures: ExpectedFailures =
            toml::from_str(&format!("known = {{ {entry}, cause = 'a test' }}")).unwrap();
        let scenario =
            Scenario::parse(&format!("{MINIMAL_SCENARIO}expect = {{ {expect} }}")).unwrap();
        report.violations = vec![violation.clone(); violation_count.min(5)];
        report.violation_counts = [(Rule::Liveness, violation_count as u64)].into();
        let has_failed = |name| {
            matches!(
                failures.get_outcome(name, &scenario, &report),
                Outcome::Failed(_)
            )
        };
        assert_eq!(has_failed("known"), !is_accepted, "{entry} with {expect}");
        assert_eq!(
            has_failed("other"),
            !expect.is_empty() || violation_count > 0
        );
    }
}

#[test]
fn backhaul_limit_is_missed_without_a_measurement() {
    let text = format!("{MINIMAL_SCENARIO}expect.max_backhaul_bytes_per_reading = 1e9");
    let scenario = Scenario::parse(&text).unwrap();
    let mut report = simulate_scenario(&scenario, None).unwrap();
    assert_eq!(scenario.expect.list_misses(&report), [""; 0]);
    report.backhaul = None;
    assert_eq!(scenario.expect.list_misses(&report).len(), 1);
}

#[test]
fn samples_count_as_skipped_while_a_sensor_waits_for_the_time() {
    let faults = r#"faults = [
        { kind = "sensor_power_loss", at = "40s", duration = "1s", resets_clock = true, sensors = {} },
        { kind = "jam", at = "40s", duration = "20s", sensors = {} },
    ]"#;
    let text = MINIMAL_SCENARIO.replace("30s", "90s") + faults;
    let report = simulate_scenario(&Scenario::parse(&text).unwrap(), None).unwrap();
    let Yield { taken, skipped, .. } = report.all_sensors;
    // Each sensor is off for one of its 90 samples, and misses at most two at its installation.
    assert!((174..=180).contains(&(taken + skipped)), "{report}");
}

#[test]
fn printed_scenario_reproduces_the_history_of_its_seed() {
    let directory = tempfile::tempdir().unwrap();
    for seed in 0..8 {
        let generated = generate_scenario(seed);
        let printed = Scenario::parse(&generated.to_toml().unwrap()).unwrap();
        let [first, second] = [generated, printed].map(|scenario| {
            let path = directory.path().join("history.jsonl");
            let mut report =
                simulate_scenario(&scenario, Some(HistoryWriter::create(&path).unwrap())).unwrap();
            // A history has no backhaul messages.
            assert!(report.backhaul.take().is_some());
            assert_eq!(check_history(&path).unwrap(), report);
            std::fs::read(path).unwrap()
        });
        assert!(first == second, "seed {seed} gave two histories");
    }
}

#[test]
fn readings_are_certified_before_a_sweep_sees_them() {
    let text =
        format!("{MINIMAL_SCENARIO}queries = {{ sweep_interval = \"20s\", point_rate = 0 }}");
    let report = run_scenario("slow sweeps", &Scenario::parse(&text).unwrap()).unwrap();
    assert!(
        report.certification_latency.p99_ms.0 + 3000 < report.verification_latency.p99_ms.0,
        "{report}"
    );
    assert!(report.read_bytes_per_reading > 0.0);
}

#[test]
fn delivery_limit_excuses_no_row_without_a_quorum() {
    let text = MINIMAL_SCENARIO.replace("stations = 7", "stations = 7, max_delivery_delay = '40s'");
    let scenario = Scenario::parse(&text.replace("30s", "90s")).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    simulate_scenario(&scenario, Some(HistoryWriter::create(file.path()).unwrap())).unwrap();
    // Either most readings never verify, or verified ones turn pending in the final query.
    for (is_final_only, expected) in [(false, Rule::Liveness), (true, Rule::Stability)] {
        let mut checker = Checker::default();
        for mut event in read_history(file.path()).unwrap().map(Result::unwrap) {
            if let Event::Query(query) = &mut event
                && (query.is_final || !is_final_only)
            {
                for row in query.rows.iter_mut().filter(|row| row.index < 45) {
                    (row.verdict, row.reason) = (Verdict::Pending, "no_quorum".to_owned());
                }
            }
            checker.observe_event(&event).unwrap();
        }
        let report = checker.finish().unwrap();
        assert!(report.violation_counts.contains_key(&expected), "{report}");
    }
}

#[test]
fn usage_limit_is_missed_by_growth_and_by_missing_samples() {
    for (seal_interval, is_missed) in [("20s", false), ("1h", true)] {
        let deployment = format!("stations = 7, seal_interval = '{seal_interval}'");
        let text = (MINIMAL_SCENARIO.replace("30s", "6m")).replace("stations = 7", &deployment);
        let scenario = Scenario::parse(&format!("{text}expect.max_usage_growth = 1.5")).unwrap();
        let mut report = simulate_scenario(&scenario, None).unwrap();
        let misses = scenario.expect.list_misses(&report);
        assert_eq!(!misses.is_empty(), is_missed, "{misses:?}\n{report}");
        report.peak_usage.clear();
        assert_eq!(scenario.expect.list_misses(&report).len(), 1);
    }
}

#[test]
fn losing_every_disk_is_reported() {
    let report = simulate_with_faults(
        r#"{ kind = "empty_disk", at = "15s", duration = "1s", stations = {} }"#,
    )
    .unwrap();
    assert!(
        report.violation_counts.contains_key(&Rule::Liveness),
        "{report}"
    );
    assert_eq!(report.all_sensors.unread, report.all_sensors.taken);
}

#[test]
fn invalid_faults_are_refused_with_their_cause() {
    for (fault, expected) in [
        (
            r#"kind = "crush", at = "1s", stations = {}"#,
            "unknown variant `crush`",
        ),
        (
            r#"kind = "crash", at = "1s", stations = {}, duraton = "1s""#,
            "unknown field `duraton`",
        ),
        (
            r#"kind = "crash", at = "1", stations = {}"#,
            "such as 100ms",
        ),
        (
            r#"kind = "crash", at = "1h", stations = {}"#,
            "expected at most duration",
        ),
        (
            r#"kind = "crash", at = "1s", sensors = {}"#,
            "takes `stations`",
        ),
        (
            r#"kind = "crash", at = "1s", stations = { names = ["station-7"] }"#,
            "no station \"station-7\"",
        ),
        (
            r#"kind = "crash", at = "1s", stations = { count = 8 }"#,
            "only 7 nodes match",
        ),
        (
            r#"kind = "jam", at = "1s", sensors = { class = "soil" }"#,
            "selects no node",
        ),
        (
            r#"kind = "jam", at = "1s", sensors = { fraction = 1.5 }"#,
            "expected 0 to 1",
        ),
    ] {
        let message = format!(
            "{:#}",
            simulate_with_faults(&format!("{{ {fault} }}")).unwrap_err()
        );
        assert!(message.contains(expected), "{fault}: {message}");
    }
}
