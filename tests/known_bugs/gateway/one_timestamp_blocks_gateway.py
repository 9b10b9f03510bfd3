"""A stolen sensor's readings of one millisecond must not make reads of other sensors fail.

sensor-0 sends READING_COUNT readings that have one timestamp, and is then declared. All processes are restarted. With `control`, their
timestamps are 1 ms apart.
"""

import collections
import http.client
import os
import random
import time

from gateways import FeedClient, send_request
from harness import (
    IS_CONTROL,
    Cluster,
    check_condition,
    format_time,
    get_previous_binary,
    log_message,
    parse_rows,
    run_main,
)
from scripted_sensor import ScriptedSensor

READING_COUNT, FRAME_BLOCKS, WINDOW_FRAMES = int(os.environ.get("READING_COUNT", 150_000)), 5, 100


def get_cpu_time_s(pid):
    return sum(
        map(int, open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[11:13])
    ) / os.sysconf("SC_CLK_TCK")


def main():
    step_ms = int(IS_CONTROL)
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--window-length",
        1,
        "--seal-interval",
        "10s",
        "--testimony-interval",
        "200ms",
        clock_offset_s=-3600,
        binary=get_previous_binary(),
    )
    cluster.clock_offset_s = 0
    cluster.start_stations()
    stolen, honest, start_ms = (
        ScriptedSensor(cluster, 0),
        ScriptedSensor(cluster, 1),
        int(time.time() - 600) * 1000,
    )
    honest.send_blocks(
        [honest.create_block(start_ms + index * 10_000, ["1"]) for index in range(20)]
    )
    stolen.radio.settimeout(2)
    reply_counts = collections.Counter()
    while stolen.next_index < READING_COUNT:
        for _ in range(WINDOW_FRAMES):
            blocks = [
                stolen.create_block(
                    start_ms + step_ms * stolen.next_index,
                    [str(random.getrandbits(62)) for _ in range(16)],
                )
                for _ in range(FRAME_BLOCKS)
            ]
            stolen.send_frame(blocks, random.randrange(7))
        try:
            for _ in range(WINDOW_FRAMES):
                reply_counts[stolen.radio.recv(2000)[0]] += 1
        except TimeoutError:
            reply_counts["timeout"] += 1
        if stolen.next_index % 20_000 == 0:
            log_message(
                stolen.next_index, "readings sent; replies by first byte:", dict(reply_counts)
            )
    time.sleep(30)
    cluster.declare_sensor("sensor-0", start_ms / 1000 - 1)
    cluster.stop_stations()
    # Release 0.4.0 has stored the readings, which this release would refuse. The cell is now upgraded.
    cluster.binary = os.environ["PASTNET_BINARY"]
    cluster.start_stations()
    time.sleep(10)
    exit_code, _rows = cluster.query_rows("--sensor", "sensor-1")
    if exit_code or len(cluster.get_station_pids()) != 7:
        raise RuntimeError(f"the cell does not serve after its restart: {cluster.last_error}")
    address, day = cluster.get_gateway_address(), format_time(start_ms / 1000)[:10]
    pid = cluster.get_station_pids()["station-0"]
    start_cpu_s = get_cpu_time_s(pid)
    time.sleep(10)
    log_message(
        f"with no reading and no client, station-0 uses {(get_cpu_time_s(pid) - start_cpu_s) * 10:.0f}% of a core"
    )
    result = cluster.run_command(
        "query", "--all", "--verdict", "verified", "--format", "jsonl", check=False
    )
    check_condition(
        result.returncode == 0 and len(parse_rows(result.stdout)) == 20,
        f"`query --all` exits with {result.returncode}, and has {len(parse_rows(result.stdout))} of sensor-1's 20 rows: {result.stderr[-600:]}",
    )
    for path in (f"export?day={day}",):
        try:
            status, _, body = send_request(address, "/api/v1/" + path)
        except (OSError, http.client.HTTPException) as error:
            status, body = repr(error), b""
        check_condition(status == 200, f"{path}: status {status}, {len(body)} bytes")
    check_condition(
        FeedClient("verdict=verified").synchronize_rows(address, 30),
        "`has_more` of the change feed becomes false",
    )


run_main(main)
