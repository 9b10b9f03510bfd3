//! How soon a cell declares a clone of a sensor that samples every 10 s.

use pastnet_sim::history::{Event, HistoryWriter, read_history};
use pastnet_sim::scenario::Scenario;
use pastnet_sim::simulator::simulate_scenario;
use rayon::prelude::*;

const SEED_COUNT: u64 = 5;
const MAX_DELAY_MS: u64 = 60_000;
const JUNK: &str = r#"{ kind = "capture", at = "2s", stations = { slots = [SLOTS] }, behaviours = [
    "inject_candidates", "equivocate", "withhold"] },"#;

/// Simulates the scenario `text`, which must break no rule, and returns its history.
fn list_events(text: &str) -> Vec<Event> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let writer = HistoryWriter::create(file.path()).unwrap();
    let report = simulate_scenario(&Scenario::parse(text).unwrap(), Some(writer)).unwrap();
    assert!(report.violation_counts.is_empty(), "{text}\n{report}");
    read_history(file.path())
        .unwrap()
        .map(Result::unwrap)
        .collect()
}

/// Returns the time from the first moment at which both branches were sent to the declared time.
fn measure_declaration_delay_ms(
    seed: u64,
    (offset, seal_interval): (&str, &str),
    (window_length, is_captured): (u8, bool),
) -> Option<u64> {
    let slots = format!("{}, {}", seed % 7, (seed + 1 + seed / 7 % 6) % 7);
    let capture = JUNK.replace("SLOTS", &slots).replace('\n', "");
    let text = format!(
        r#"
version = 1
seed = {seed}
duration = "12m"
deployment = {{ stations = 7, seal_interval = "{seal_interval}" }}
sensors = [{{ count = 1, sample_period = "10s", window_length = {window_length} }}]
queries = {{ point_rate = 0 }}
faults = [{} {{ kind = "clone", at = "{}s", offset = "{offset}", sensors = {{ names = ["sensor-0"] }} }}]"#,
        if is_captured { &capture } else { "" },
        400 + 11 * (seed % 5),
    );
    let (mut is_stolen, mut genuine_ms, mut forged_ms) = (false, None, None);
    for event in list_events(&text) {
        match event {
            Event::Stolen { .. } => is_stolen = true,
            Event::Taken(reading) if is_stolen => _ = genuine_ms.get_or_insert(reading.at_ms),
            Event::Forged(reading) if is_stolen => _ = forged_ms.get_or_insert(reading.at_ms),
            Event::Query(query) => {
                if let Some(at_ms) = query.cell_declarations_ms.into_iter().flatten().next() {
                    return Some(at_ms - genuine_ms?.max(forged_ms?));
                }
            }
            _ => {}
        }
    }
    None
}

fn assert_declared_in_time(window_length: u8, is_captured: bool) {
    // With seals every 20 s, the readings before the fork of a clone that runs behind are pruned.
    let cases = [
        ("100s", "1h"),
        ("0s", "1h"),
        ("-100s", "1h"),
        ("100s", "20s"),
        ("0s", "20s"),
        ("-180s", "20s"),
    ];
    let is_timely = cases.map(|case| {
        let measure = |seed| measure_declaration_delay_ms(seed, case, (window_length, is_captured));
        let delays_ms: Vec<_> = (0..SEED_COUNT).into_par_iter().map(measure).collect();
        println!("L {window_length}, captured {is_captured}, {case:?}: {delays_ms:?}");
        (delays_ms.iter()).all(|delay_ms| delay_ms.is_some_and(|ms| ms <= MAX_DELAY_MS))
    });
    assert_eq!(is_timely, [true; 6]);
}

#[test]
fn clone_ahead_beside_or_behind_is_declared_within_a_minute() {
    assert_declared_in_time(3, false);
    assert_declared_in_time(5, false);
}

#[test]
fn junk_from_two_captured_stations_does_not_delay_the_declaration_beyond_a_minute() {
    assert_declared_in_time(3, true);
}

/// Five readings give the junk so many combinations that no single window proves the fork.
#[test]
fn junk_in_long_windows_does_not_delay_the_declaration_beyond_a_minute() {
    assert_declared_in_time(5, true);
}

/// The jammed original defers its witnesses, so only its double windows show the fork.
#[test]
fn clone_of_a_jammed_sensor_is_declared_once_the_original_is_heard() {
    let text = r#"
version = 1
duration = "18m"
deployment = { stations = 7 }
sensors = [{ count = 1, sample_period = "10s" }]
queries = { point_rate = 0 }
faults = [
    { kind = "jam", at = "30s", duration = "900s", sensors = { names = ["sensor-0"] } },
    { kind = "clone", at = "710s", duration = "120s", offset = "0s", sensors = { names = ["sensor-0"] } },
]"#;
    let is_declared = |event| matches!(event, Event::Query(query) if query.cell_declarations_ms.iter().any(Option::is_some));
    assert!(list_events(text).into_iter().any(is_declared));
}
