"""Each kind of wrong output must fail the comparison with the recorded answers."""

import json
import tempfile
import unittest
from pathlib import Path

from answers import DAY_MS, Answers, WrongAnswerError

DAYS = """\
site,sensor,day,reading_count,\
verified_count,first_index,time_sum_ms,value_sum,volume,covered_ms,silence_parts
site-0,sensor-0,1970-01-02,2,1,5,3000,1.5,2.25,1500,
"""
ROW = {"sensor": "sensor-0", "variable": "discharge", "value": "1.50"}
ROWS = [
    ROW | {"index": "5", "timestamp": "1970-01-02T00:00:01.000Z", "verdict": "verified"},
    ROW | {"index": "6", "timestamp": "1970-01-02T00:00:02.000Z", "verdict": "tainted"},
]
TOTAL = {"site": "site-0", "from": "1970-01-02", "to": "1970-01-03"}
TOTAL |= {"total": "2.250000", "covered_ms": "1500"}


class AnswersTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        sensor = {"sensor": "sensor-0", "site": "site-0", "cell": 0, "kind": "rate"}
        sensor |= {"variable": "discharge", "sample_period_ms": 1000, "installed_at_ms": 0}
        sensor |= {"compromise_ms": None, "reading_count": 2}
        description = {"root_fingerprint": "", "from_ms": 0, "to_ms": 2 * DAY_MS, "record_count": 0}
        description |= {"cells": [], "sensors": [sensor], "live_sensors": []}
        (directory / "answers").mkdir()
        (directory / "answers/history.json").write_text(json.dumps(description))
        (directory / "answers/days.csv").write_text(DAYS)
        self.answers = Answers(directory)

    def test_changed_missing_and_repeated_rows_fail(self) -> None:
        self.assertEqual(self.answers.check_rows(ROWS, ["sensor-0"], DAY_MS, 2 * DAY_MS), 2)
        changes = [{"value": "1.51"}, {"verdict": "pending"}, {"index": "4"}]
        changes += [{"timestamp": "1970-01-02T00:00:01.001Z"}]
        outputs = [[ROWS[0] | change, ROWS[1]] for change in changes]
        outputs += [[], ROWS[:1], ROWS[1:], ROWS * 2, [ROWS[0], ROWS[1] | {"verdict": "verified"}]]
        for rows in outputs:
            with self.subTest(rows=rows), self.assertRaises(WrongAnswerError):
                self.answers.check_rows(rows, ["sensor-0"], DAY_MS, 2 * DAY_MS)

    def test_changed_missing_and_repeated_totals_fail(self) -> None:
        self.assertEqual(self.answers.check_totals([TOTAL], ["site-0"], DAY_MS, 2 * DAY_MS), 1)
        changes = [{"total": "2.250001"}, {"total": ""}, {"covered_ms": "1501"}, {"site": "site-1"}]
        for rows in [[TOTAL | change] for change in changes] + [[], [TOTAL, TOTAL]]:
            with self.subTest(rows=rows), self.assertRaises(WrongAnswerError):
                self.answers.check_totals(rows, ["site-0"], DAY_MS, 2 * DAY_MS)
