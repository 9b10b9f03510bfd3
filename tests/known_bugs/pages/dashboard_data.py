"""Checks of the API responses and the amendments behind the dashboard's pages.

The first argument selects a check, whose docstring names what `control` changes.
"""

import json
import os
import shutil
import time

from exhibit_helpers import get_last_line, write_file
from gateway_support import find_free_port, is_listening, send_request
from harness import STATIONS, Cluster, check_condition, wait_until
from page_support import (
    HEADER,
    IS_CONTROL,
    SensorFeed,
    fetch_json,
    require_condition,
    run_selected_check,
    start_cluster,
)


def check_last_reading():
    """A sensor's last reading is known after a checkpoint and restarts. control: no restart."""
    cluster = start_cluster(HEADER + "slow,weir,stage,m,1m\nbusy,canal,stage,m,1s\n")
    SensorFeed(cluster, 0, "slow", int(time.time()) - 1800, 60).send_values([2] * 3)
    # Each seal of these readings leaves the log mostly garbage, which causes a checkpoint.
    busy = SensorFeed(cluster, 1, "busy", int(time.time()) - 1800, 1)
    for _ in range(3):
        busy.send_values([2] * 300)
        time.sleep(5)
    for station in [] if IS_CONTROL else STATIONS:
        cluster.stop_stations(station)
        cluster.start_stations(station)

    def find_entry():
        items = fetch_json(cluster, "silent-sensors")["items"]
        return next((item for item in items if item["sensor"] == "slow"), None)

    time.sleep(6)
    entry = require_condition(wait_until(find_entry, 30), "the sensor is not listed as silent")
    check_condition(entry["last_reading"], f"the sensor has 3 verified readings: {entry}")


def check_closing_block():
    """A sealed closing block is not a sensor's last reading. control: there is none.

    The closing block is in a later seal than the reading before it.
    """
    cluster = start_cluster(HEADER + "slow,weir,stage,m,1m\n")
    feed = SensorFeed(cluster, 0, "slow", int(time.time()) - 1800, 60)
    feed.send_values([2] * 3)
    blocks = [] if IS_CONTROL else [feed.sensor.create_block((feed.next_time_s - 10) * 1000, [])]
    for _ in range(4):
        if blocks:
            feed.sensor.send_blocks(blocks)
        time.sleep(3)
    entries = require_condition(cluster.get_status()["silent_sensors"], "no sensor is silent")
    excess_ms = entries[0]["last_reading_ms"] - (feed.next_time_s - 60) * 1000
    check_condition(excess_ms == 0, f"the last reading is stated {excess_ms} ms too late")


def check_duplicate_declaration():
    """A withdrawal that ends both of a cell's declarations of a fork is shown for both.

    A cell declares twice only in a race. Here the second record is from an earlier run of the same
    state. control: that record is not published.
    """
    cluster = start_cluster(HEADER + "flow,weir,discharge,m3/s,1s\n")
    start_s = int(time.time()) - 20
    feed = SensorFeed(cluster, 0, "flow", start_s, 1)
    feed.send_values([2] * 10)
    feed.sensor.next_index = 5
    fork_block = feed.sensor.create_block((start_s + 5) * 1000, ["9"])

    def list_in_force():
        items = fetch_json(cluster, "declarations")["items"]
        return [item["id"] for item in items if not item["withdrawal"]]

    def is_declared():
        feed.sensor.send_blocks([fork_block])
        return list_in_force()

    def declare_fork():
        cluster.start_stations()
        return require_condition(wait_until(is_declared, 40), "the fork is not declared")[0]

    snapshot = cluster.get_path("snapshot")
    cluster.run_command("down")
    shutil.copytree(cluster.deployment, snapshot, ignore=shutil.ignore_patterns("run"))
    declare_fork()
    cluster.query_rows()
    cluster.run_command("down")
    line = open(cluster.get_path("deployment", "registry")).readlines()[-1]
    shutil.rmtree(cluster.deployment)
    shutil.move(snapshot, cluster.deployment)
    time.sleep(5)  # The next round of endorsements has another time.
    record_id = declare_fork()
    if not IS_CONTROL:
        os.makedirs(cluster.get_path("deployment", "outbox"), exist_ok=True)
        write_file(cluster, "deployment/outbox/000000000000", line)
        cluster.run_command("publish")
        has_both = wait_until(lambda: len(list_in_force()) == 2, 30)
        require_condition(has_both, f"the declarations are {list_in_force()}")
    cluster.run_command("withdraw", record_id, "--reason=Test", "--yes")
    is_current = wait_until(lambda: record_id not in list_in_force(), 30)
    require_condition(is_current, "the gateway lacks the withdrawal")
    states = {entry["id"]: entry["state"] for entry in cluster.list_log_entries()}
    shown_states = [states[record_id] for record_id in list_in_force()]
    check_condition(
        "withdrawn" not in shown_states, f"those shown as in force are {shown_states} in `log`"
    )


def check_other_cell():
    """A gateway lists a declaration of each sensor on its map. control: it serves both cells."""
    cluster = Cluster("--stations", 14, "--sensors", 20)
    cluster.run_command("up")
    directory, address = cluster.get_path("partial"), f"127.0.0.1:{find_free_port()}"
    ignored = shutil.ignore_patterns("stations", "gateway", "run")
    shutil.copytree(cluster.deployment, directory, ignore=ignored)
    cells = "0,1" if IS_CONTROL else "0"
    cluster.start_command("gateway", "--listen", address, "--cells", cells, deployment=directory)
    require_condition(wait_until(lambda: is_listening(address), 30), "the gateway does not listen")
    sensors = fetch_json(cluster, "sensors")["items"]
    sensor = next(item["id"] for item in sensors if item["cell"] == "1")
    record_id = cluster.declare_sensor(sensor, time.time())

    def fetch_text(path):
        return send_request(address, "/api/v1/" + path)[2].decode()

    is_listed = wait_until(lambda: record_id in fetch_text("declarations"), 20)
    check_condition(
        is_listed
        or f'"{sensor}"' not in fetch_text("map")
        or not json.loads(fetch_text("declarations"))["has_quorum"],
        f"{sensor} is declared and on the map; the log is {fetch_text('declarations')[:200]}",
    )


def check_absent_column():
    """`add --update` keeps the variables if their column is absent. control: it is present."""
    cluster = start_cluster(HEADER + "gauge,weir,flow;stage,cfs;ft,10s\n")
    table = (
        "id,variables,units\ngauge,flow;stage,m3/s;m\n"
        if IS_CONTROL
        else "id,units\ngauge,m3/s;m\n"
    )
    path = write_file(cluster, "amended.csv", table)
    result = cluster.run_command("add", "--sensors-file", path, "--update", "--yes", check=False)
    check_condition(result.returncode == 0, f"add --update: {get_last_line(result)}")


run_selected_check(
    check_last_reading,
    check_closing_block,
    check_duplicate_declaration,
    check_other_cell,
    check_absent_column,
)
