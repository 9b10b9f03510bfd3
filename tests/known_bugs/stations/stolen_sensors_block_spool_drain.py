"""A few stolen sensors must not keep the other sensors' spooled readings from being delivered.

The thief of ten sensors, which are declared and retired, once sends blocks whose witnesses are valid for three members
only. It then stays silent. Later the cell has an outage of OUTAGE_DURATION_S, in which station-7 spools the frames of
four honest sensors. Once the members are back, every spooled reading must verify.
control: the thief has only the first six sensors.
"""

import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_verified_keys,
    log_message,
    read_history,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)
from scripted_sensor import ScriptedSensor

# What `Quotas::has_vouch_capacity` allows each further sensor.
BLOCK_COUNTS = [98_000, 37_000, 18_500, 9_200, 4_600, 2_300, 1_100, 1_000, 1_000, 1_000]
RELAY, HONEST_COUNT, CHANNEL_COUNT = "station-7", 4, 16
OUTAGE_DURATION_S, VERIFICATION_TIMEOUT_S = 75, 240


def create_cluster():
    stations = "".join(f"station-{index},{'high' if index < 7 else 'low'}\n" for index in range(8))
    variables, units = (
        ";".join(f"v{channel}" for channel in range(CHANNEL_COUNT)),
        ";".join("m" * CHANNEL_COUNT),
    )
    rows = [
        f"stolen-{index},stolen-{index},v,m,10s,station-0\n" for index in range(len(BLOCK_COUNTS))
    ]
    rows += [
        f"honest-{index},honest-{index},{variables},{units},250ms,{RELAY}\n"
        for index in range(HONEST_COUNT)
    ]
    sensors = "id,site,variables,units,sample period,audible stations\n" + "".join(rows)
    return Cluster(
        *("--stations-file", write_temporary_table("id,reliability\n" + stations)),
        *("--sensors-file", write_temporary_table(sensors), "--window-length", 1),
    )


def send_partly_valid_blocks(thief, block_count):
    time_ms = round(time.time() * 1000) - 1000
    for batch_index in range(block_count // 100):
        blocks = [thief.create_block(time_ms + batch_index, ["9"]) for _ in range(100)]
        thief.send_blocks(
            [(*block[:3], block[3][:24] + bytes(32)) for block in blocks], batch_index % 7, 0.001
        )


def main():
    cluster = create_cluster()
    cluster.run_command("up", "--no-gateway")
    for index, block_count in enumerate(BLOCK_COUNTS[: 6 if IS_CONTROL else None]):
        name = f"stolen-{index}"
        cluster.declare_sensor(name, time.time() - 5)
        cluster.run_command("retire", "--sensor", name, "--reason", "stolen", "--yes")
        send_partly_valid_blocks(ScriptedSensor(cluster, index), block_count)
    time.sleep(10)
    log_message("pending readings:", cluster.get_status()["cells"][0]["pending_readings"])

    honest_names = [f"honest-{index}" for index in range(HONEST_COUNT)]
    histories = [cluster.get_path(f"{name}.jsonl") for name in honest_names]
    sensors = [
        cluster.start_command("sensor", "--id", name, "--history", path)
        for name, path in zip(honest_names, histories, strict=True)
    ]
    time.sleep(10)
    cluster.kill_stations(*STATIONS)
    time.sleep(OUTAGE_DURATION_S)
    cluster.start_stations(*STATIONS)
    time.sleep(30)
    for sensor in sensors:
        sensor.terminate()
    for sensor in sensors:
        sensor.wait()
    taken_keys = {key[:3] for path in histories for key in read_history(path)[0]}
    require_condition(len(taken_keys) > 1000, f"the sensors took only {len(taken_keys)} readings")

    def list_missing_keys():
        rows = cluster.query_rows(*[part for name in honest_names for part in ("--sensor", name)])[
            1
        ]
        return taken_keys - {key[:3] for key in get_verified_keys(rows)}

    wait_until(lambda: not list_missing_keys(), VERIFICATION_TIMEOUT_S, 10)
    missing_keys, status = list_missing_keys(), cluster.get_status()
    require_condition(len(missing_keys) < len(taken_keys), f"query fails: {cluster.last_error}")
    log_message(
        "status:",
        list(status["problems"]),
        [station["spooled_frames"] for station in status["stations"]],
    )
    check_condition(
        not missing_keys,
        f"{len(missing_keys)} of {len(taken_keys)} honest readings are not verified",
    )


run_main(main)
