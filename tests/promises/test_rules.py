"""Tests of rules that `mutations.py` cannot reach."""

import unittest

from history import Answer, Declaration, History, Reading, Row, SensorHistory
from rules import check_history

READING = Reading(0, 100_000, ("1",))
STATIONS = ["station-0", "station-1"]


def create_answer(at_s: int, reason: str, received_s: int) -> Answer:
    row = Row(READING, "unverifiable" if reason else "verified", reason, received_s * 1000, 1000)
    return Answer("test", "sensor", 0, 10**9, at_s * 1000, at_s * 1000, True, False, False, [row])


class DeclaredStationsTest(unittest.TestCase):
    def test_missed_deadline_needs_a_later_receive_time(self) -> None:
        for declared_count, verified_s, reason, received_s, expected in [
            (2, 119, "late", 601, set()),
            (2, 119, "retired", 120, set()),
            (1, 119, "late", 601, {"stability"}),
            (1, 119, "retired", 120, {"stability"}),
            (2, 119, "late", 600, {"soundness"}),
            (2, 120, "retired", 120, {"stability"}),
        ]:
            end = Declaration(100_000, 696_000, 696_000, stored_ms=120_000)
            sensor = SensorHistory({READING: 100_000}, service_ends=[end], stations=STATIONS)
            answers = [create_answer(690, "", verified_s), create_answer(700, reason, received_s)]
            history = History(
                {"sensor": sensor}, answers.copy, [], max_delivery_delay_ms=500_000, k=1
            )
            for station in STATIONS[:declared_count]:
                history.station_declarations[station] = [Declaration(100_000, 695_000)]
            # The history has no ack and no final query.
            rules = set(check_history(history).violations) - {"liveness"}
            self.assertEqual(rules, expected, (declared_count, verified_s, reason, received_s))

    def test_proof_of_an_earlier_key_period_stays(self) -> None:
        for verified_s, compromise_s, expected in [
            (110, 3599, set()),
            (110, 3600, {"stability"}),
            (3550, 3600, set()),
        ]:
            sensor = SensorHistory({READING: 100_000}, stations=STATIONS)
            answers = [create_answer(verified_s, "", 101)]
            answers.append(create_answer(4010, "notaries_compromised", 101))
            history = History({"sensor": sensor}, answers.copy, [], seal_interval_ms=60_000, k=1)
            for station, time_s in zip(STATIONS, [0, compromise_s], strict=True):
                history.station_declarations[station] = [Declaration(time_s * 1000, 4_000_000)]
            rules = set(check_history(history).violations) - {"liveness"}
            self.assertEqual(rules, expected, (verified_s, compromise_s))


class RecoveryTest(unittest.TestCase):
    def test_pending_reading_needs_five_rekey_messages_before_it_or_a_declaration(self) -> None:
        # `station-1` stays a member, and `station-9` is a predecessor in another cell.
        for rekey_count, rekeyed_s, declared_station, expected in [
            (4, 90, None, {"liveness"}),
            (5, 90, None, set()),
            (5, 110, None, {"liveness"}),
            (3, 110, "station-0", set()),
            (3, 110, "station-1", {"liveness"}),
            (3, 110, "station-9", {"liveness"}),
        ]:
            later = Reading(1, 200_000, ("1",))
            times_ms = {READING: 100_000, later: 200_000}
            sensor = SensorHistory(times_ms, acked=times_ms.copy(), window_length=1)
            sensor.stations = [f"station-{number}" for number in range(7)]
            sensor.recovered_ms, sensor.rekeyed_ms = 80_000, 120_000
            sensor.rekey_times_ms = [rekeyed_s * 1000] * rekey_count
            rows = [
                Row(READING, "pending", "awaiting_witnesses", None, 1000),
                Row(later, "verified", "", 201_000, 1000),
            ]
            answer = Answer("test", "sensor", 0, 10**9, 300_000, 300_000, True, False, True, rows)
            history = History({"sensor": sensor}, [answer].copy, [])
            history.predecessors, sensor.copies_from_ms = ["station-0", "station-9"], 0
            if declared_station:
                history.station_declarations[declared_station] = [Declaration(250_000, 250_000)]
            rules = set(check_history(history).violations)
            self.assertEqual(rules, expected, (rekey_count, rekeyed_s, declared_station))


class UnknownClockTest(unittest.TestCase):
    def test_verdict_needs_a_wide_interval_and_verified_needs_a_clock_error(self) -> None:
        for reason, received_at_ms, expected in [
            ("clock_unknown", 2_190_000, set()),
            ("clock_unknown", 2_189_000, {"soundness"}),
            ("clock_unknown", None, {"soundness"}),
            ("", 119_000, {"time_bounds"}),
        ]:
            answer = create_answer(3000, reason, 119)
            answer.rows[0] = Row(READING, answer.rows[0].verdict, reason, received_at_ms, None)
            history = History({"sensor": SensorHistory({READING: 100_000})}, [answer].copy, [])
            rules = set(check_history(history).violations) - {"liveness"}
            self.assertEqual(rules, expected, (reason, received_at_ms))
