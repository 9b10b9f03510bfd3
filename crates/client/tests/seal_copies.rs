//! The quorum reader against stations whose copies of one seal have different signatures.

mod mock;

use mock::{Behavior, MockCell, READINGS_PER_SEAL};
use pastnet_evidence::Verdict;
use pastnet_evidence::test_support::create_readings;

#[test]
fn seal_signatures_are_merged_across_the_copies_of_all_stations() {
    for has_early_quorum in [true, false] {
        let mut cell = MockCell::new(1);
        cell.keys.declare_stations(0..4, 0, None);
        cell.initial_registry = cell.keys.registry.clone().into();
        // Each copy has one undeclared signer, and `k + 1 = 3` are needed.
        for (station, signer) in [(1, 5), (2, 6)] {
            let readings = create_readings(0..READINGS_PER_SEAL);
            let seal = cell.keys.sign_seal([0, 1, 2, 3, signer], &readings);
            cell.stations[station].seals = Some(vec![seal]);
        }
        // The first source then delivers the seal, and not the certificates that the others list.
        for station in &mut cell.stations {
            (station.registry, station.latency_ms) = (cell.keys.registry.clone(), 400);
        }
        cell.set_behavior(0, Behavior::Honest);
        cell.stations[0].has_certificates = has_early_quorum;
        let result = cell.read_all();
        let verified =
            (result.list_readings()).filter(|reading| reading.verdict == Verdict::Verified);
        assert_eq!(
            verified.count(),
            READINGS_PER_SEAL as usize,
            "has_early_quorum = {has_early_quorum}"
        );
    }
}
