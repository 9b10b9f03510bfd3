"""Clusters with scripted readings, for the cases of the report and the dashboard."""

import json
import sys
import tempfile
import time

from exhibit_helpers import write_file
from harness import Cluster, count_verdicts, get_verified_keys, run_main, wait_until
from scripted_sensor import ScriptedSensor

IS_CONTROL = "control" in sys.argv[2:]
HEADER = "id,site,variables,units,sample period\n"
INSTALLATION_AGE_S = 7200


def run_selected_check(*functions):
    """Runs the function whose name is `check_` and the first argument."""
    run_main(lambda: {item.__name__: item for item in functions}["check_" + sys.argv[1]]())


def require_condition(condition, description):
    """Fails the setup unless `condition` is true, and returns it."""
    if not condition:
        raise RuntimeError(description)
    return condition


def start_cluster(sensor_table, station_count=7):
    """Starts a deployment whose sensors were installed INSTALLATION_AGE_S ago."""
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as table:
        table.write(sensor_table)
        table.flush()
        cluster = Cluster(
            *("--stations", station_count, "--sensors-file", table.name, "--window-length", 1),
            *("--testimony-interval", "500ms", "--seal-interval", "3s"),
            clock_offset_s=-INSTALLATION_AGE_S,
        )
    cluster.clock_offset_s = 0
    cluster.start_stations()
    return cluster


class SensorFeed:
    """Sends the readings of sensor `number`, one every period_s from start_s."""

    def __init__(self, cluster, number, name, start_s, period_s):
        self.cluster, self.name, self.sensor = cluster, name, ScriptedSensor(cluster, number)
        self.next_time_s, self.period_s = start_s, period_s

    def send_values(self, values):
        """Returns once all `values` are verified. None is a missing value."""
        blocks = []
        for value in values:
            text = None if value is None else str(value)
            blocks.append(self.sensor.create_block(round(self.next_time_s * 1000), [text]))
            self.next_time_s += self.period_s

        def is_verified():
            self.sensor.send_blocks(blocks)
            keys = get_verified_keys(self.query_rows())
            return {block[0] for block in blocks} <= {key[1] for key in keys}

        if not wait_until(is_verified, 40):
            raise RuntimeError(f"{self.name} has the verdicts {count_verdicts(self.query_rows())}")

    def send_until_now(self, value):
        self.send_values([value] * int((time.time() - self.next_time_s) / self.period_s))

    def query_rows(self):
        return self.cluster.query_rows("--sensor", self.name)[1]


def amend_sensors(cluster, table):
    path = write_file(cluster, "amended.csv", table)
    cluster.run_command("add", "--sensors-file", path, "--update", "--yes")


def fetch_json(cluster, path):
    status, body = cluster.fetch_url("/api/v1/" + path)
    require_condition(status == 200, f"{path} answers {status}: {body[:300]}")
    return json.loads(body)
