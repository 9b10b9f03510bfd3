"""Runs the live sensors, and records when the gateway's feed first shows each of their readings."""

import json
import signal
import statistics
import threading
import time
from http.client import HTTPException
from math import inf
from typing import Any

from answers import WrongAnswerError, format_time, parse_time_ms
from laboratory import POLL_INTERVAL_S, Laboratory, require_condition

# A reading that is not seen this long after it was taken counts as never seen.
DEADLINE_S = 60


class LiveReadings:
    def __init__(self, laboratory: Laboratory) -> None:
        self.laboratory, self.sensors = laboratory, laboratory.answers.live_cells
        # By sensor and index: when the reading was taken, when it was seen, and its value.
        self.seen: dict[tuple[str, int], tuple[float, float, str]] = {}
        self.newest_times_s = dict.fromkeys(self.sensors.values(), 0.0)
        self.is_stopped = threading.Event()
        for sensor in self.sensors:
            history = ["--history", laboratory.directory / f"{sensor}.jsonl"]
            laboratory.start_process(
                sensor, laboratory.build_command("sensor", "--id", sensor, *history)
            )
        threading.Thread(target=self.follow_feed, daemon=True).start()

    def follow_feed(self) -> None:
        parameters: dict[str, object] = {
            "sensor": list(self.sensors),
            "from": format_time(self.laboratory.answers.to_ms),
        }
        while not self.is_stopped.wait(POLL_INTERVAL_S):
            try:
                page = self.laboratory.fetch_json("/api/v1/changes", **parameters)
            except (OSError, HTTPException):
                continue
            parameters["cursor"], now_s = page["cursor"], time.time()
            for row in page["rows"]:
                if row["verdict"] == "verified":
                    taken_s, cell = (
                        parse_time_ms(row["timestamp"]) / 1000,
                        self.sensors[row["sensor"]],
                    )
                    key = row["sensor"], row["index"]
                    self.seen.setdefault(key, (taken_s, now_s, str(row["value"])))
                    self.newest_times_s[cell] = max(self.newest_times_s[cell], taken_s)

    def has_seen_since(self, start_s: float) -> bool:
        """Returns whether each cell has a verified reading that was taken after `start_s`."""
        return min(self.newest_times_s.values()) > start_s

    def require_current_feed(self) -> None:
        start_s, timeout_s = time.time(), self.laboratory.timeout_s
        require_condition("a new reading is seen", lambda: self.has_seen_since(start_s), timeout_s)

    def load_events(self, kind: str) -> dict[tuple[str, int], dict[str, Any]]:
        paths = (self.laboratory.directory / f"{sensor}.jsonl" for sensor in self.sensors)
        lines = (line for path in paths for line in path.read_text().split("\n")[:-1])
        events = (event for event in map(json.loads, lines) if event["event"] == kind)
        return {(event["sensor"], event["index"]): event for event in events}

    def measure_delays_s(self, duration_s: float) -> tuple[float, float]:
        """Returns the mean and the longest time until the readings of the next `duration_s` are
        seen.
        """
        start_s = time.time()
        time.sleep(duration_s)
        taken = self.load_events("taken")
        keys = [key for key, event in taken.items() if event["at_ms"] / 1000 >= start_s]
        while not all(key in self.seen for key in keys):
            if time.time() > start_s + duration_s + DEADLINE_S:
                return inf, inf
            time.sleep(POLL_INTERVAL_S)
        delays_s = [self.seen[key][1] - taken[key]["at_ms"] / 1000 for key in keys]
        return statistics.mean(delays_s), max(delays_s)

    def stop_and_check(self) -> None:
        """Stops the sensors. Every reading must be acked, and be seen with the value that was
        taken.
        """
        laboratory = self.laboratory
        for sensor in self.sensors:
            laboratory.processes[sensor].send_signal(signal.SIGTERM)
        exit_codes = [laboratory.processes.pop(sensor).wait() for sensor in self.sensors]
        if any(exit_codes):
            raise RuntimeError(f"the live sensors exited with {exit_codes}; expected 0")
        taken = self.load_events("taken")
        require_condition(
            f"all {len(taken)} live readings are seen",
            lambda: all(key in self.seen for key in taken),
            laboratory.timeout_s,
        )
        self.is_stopped.set()
        for key, (taken_s, _, value) in self.seen.items():
            event = taken[key]
            if (round(taken_s * 1000), value) != (event["timestamp_ms"], event["values"][0]):
                raise WrongAnswerError(f"the feed has {value} at {taken_s}; expected {event}")
