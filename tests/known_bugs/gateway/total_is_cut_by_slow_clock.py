"""`/api/v1/totals` must return 503 if its quorum needs a station whose wrong clock cuts the total short (docs/spec/api.md, Failures).

Two members are off, and the clock of a third steps back by 50 s. With `control` it steps back by 600 s, which the gateway detects.
"""

import json
import os
import time

from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    create_faketime_environment,
    create_sensors_file,
    format_time,
    log_message,
    run_main,
    wait_until,
)


def write_clock_offset(path, offset_s):
    with open(path + ".new", "w") as file:
        file.write(f"{offset_s:+d}\n")
    os.replace(path + ".new", path)


def main():
    sensors_path = create_sensors_file(["1s"])
    cluster = Cluster("--stations", 7, "--sensors-file", sensors_path, "--testimony-interval", "1s")
    cluster.run_command("up")
    cluster.stop_stations("station-0")
    clock_path, environment = cluster.get_path("clock"), create_faketime_environment(0)
    del environment["FAKETIME"]
    environment.update(FAKETIME_TIMESTAMP_FILE=clock_path, FAKETIME_CACHE_DURATION="1")
    write_clock_offset(clock_path, 0)
    cluster.start_command("station", "--id", "station-0", environment=environment)
    time.sleep(5)
    from_time = format_time(time.time())
    cluster.run_fleet("50s")
    to_time = format_time(time.time())
    if not cluster.wait_until_verified():
        raise RuntimeError("the readings were not verified")
    time.sleep(3)
    path = (
        f"/api/v1/totals?format=jsonl&site=site-0&variable=discharge&from={from_time}&to={to_time}"
    )
    expected_total = json.loads(cluster.fetch_url(path)[1])["total"]
    cluster.kill_stations("station-5", "station-6")
    write_clock_offset(clock_path, -600 if IS_CONTROL else -50)
    time.sleep(9)
    status, body = cluster.fetch_url(path)
    options = ["--site", "site-0", "--variable", "discharge", "--from", from_time, "--to", to_time]
    result = cluster.run_command("total", *options, check=False)
    log_message(f"`pastnet total` exited with {result.returncode}: {result.stderr.strip()[-200:]}")
    log_message(f"/api/v1/totals answered {status}: {body.decode().strip()[:300]}")
    check_condition(
        status == 503 or (status == 200 and json.loads(body)["total"] == expected_total),
        f"the gateway refuses the total or answers {expected_total}",
    )
    write_clock_offset(clock_path, 0)
    if not wait_until(
        lambda: json.loads(cluster.fetch_url(path)[1]).get("total") == expected_total, 30
    ):
        raise RuntimeError("the total differs from expected_total with correct clocks")


run_main(main)
