//! Properties of the encoding of runs.

use pastnet_protocol::*;
use proptest::prelude::*;

const LAYOUT: WindowLayout = WindowLayout {
    slot_count: 7,
    window_length: 3,
    witness_length: 8,
};

type OwnedReading = (u32, u64, Vec<u8>);

fn list_readings(run: &Run<'_>) -> Vec<OwnedReading> {
    let mut readings = Vec::new();
    run.for_each_reading(|it| readings.push((it.index, it.timestamp_ms, it.payload.to_vec())));
    readings
}

/// The omitted indices, the interval and the values of a reading.
fn create_step_strategy() -> impl Strategy<Value = (u32, u64, Vec<Option<Decimal>>)> {
    let mantissa = prop_oneof![
        -40i64..40,
        100i64..200,
        Just(i64::MIN),
        Just(i64::MAX),
        any::<i64>()
    ];
    let value =
        prop::option::weighted(0.9, mantissa.prop_map(|mantissa| Decimal::new(mantissa, 2)));
    (
        prop_oneof![9 => Just(0), 1 => 0u32..1 << 22],
        prop_oneof![9 => Just(10_000), 1 => 0u64..1 << 34],
        prop_oneof![20 => prop::collection::vec(value.clone(), 1), 1 => prop::collection::vec(value, 0..=16)],
    )
}

proptest! {
    #[test]
    fn a_run_returns_its_readings_and_survives_corruption(
        steps in prop::collection::vec(create_step_strategy(), 1..300),
        (bit, cut_length) in (any::<usize>(), any::<usize>()),
    ) {
        let (mut bytes, mut expected) = (Vec::new(), Vec::new());
        let (mut index, mut timestamp_ms) = (0, 0);
        for (omitted_count, interval_ms, values) in steps {
            (index, timestamp_ms) = (index + 1 + omitted_count, timestamp_ms + interval_ms);
            let payload = Payload::encode(ClockError::from_ms(4_000), 0, &values).unwrap();
            let reading = ReadingRef { index, timestamp_ms, payload: &payload };
            let extension = match bytes.is_empty() {
                true => Some(RunExtension::start_run(&reading, &LAYOUT)),
                false => Run::parse(&bytes, &LAYOUT).unwrap().encode_extension(&reading, |_| 0),
            };
            let Some(extension) = extension else { break };
            bytes.resize(extension.get_run_length(), 0);
            extension.apply(&mut bytes);
            expected.push((index, timestamp_ms, payload.to_vec()));
        }
        prop_assert_eq!(list_readings(&Run::parse(&bytes, &LAYOUT).unwrap()), expected);
        prop_assert!(Run::parse(&bytes[..cut_length % bytes.len()], &LAYOUT).is_err());
        prop_assert!(Run::parse(&[&bytes[..], &[0]].concat(), &LAYOUT).is_err());
        let bit = bit % (8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(run) = Run::parse(&bytes, &LAYOUT) {
            let readings = list_readings(&run);
            prop_assert!(readings.is_sorted_by(|left, right| left.0 < right.0 && left.1 <= right.1));
            prop_assert!(readings.iter().all(|reading| Payload::decode(&reading.2).is_ok()));
        }
    }
}
