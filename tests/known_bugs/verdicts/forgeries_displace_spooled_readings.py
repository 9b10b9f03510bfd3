"""Readings that an honest relay has spooled must verify after a replacement, whatever a sender without keys forges.

sensor-0 hears only station-7. In an outage of the cell that relay spools its frames, and the sensor evicts them
for the custody receipts. The relay then loses power, the cell returns, and one member is replaced. A sender
without any key transmits one forgery of each index to the radio of station-8. The relay then returns with its spool.
control: nothing is forged.
"""

import socket
import time

from harness import (
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    count_verdicts,
    get_verified_keys,
    log_message,
    read_history,
    require_condition,
    run_main,
    wait_until,
    write_temporary_table,
)
from scripted_sensor import ScriptedSensor

SPOOLING_RELAY, OTHER_RELAY, FAILED_MEMBER = "station-7", "station-8", STATIONS[0]
CHANNEL_COUNT, OUTAGE_DURATION_S, VERIFICATION_TIMEOUT_S = 16, 75, 150


def parse_address(text):
    host, port = text.rsplit(":", 1)
    return host, int(port)


def create_forgeries(forger, first_index, index_count, timestamp_ms):
    forger.next_index = first_index
    blocks = [forger.create_block(timestamp_ms, ["0"]) for _ in range(index_count)]
    origin = forger.slots[FAILED_MEMBER]
    return [
        forger.create_frame(blocks[offset : offset + 10], origin)
        for offset in range(0, index_count, 10)
    ]


def main():
    stations = "".join(f"station-{index},{'high' if index < 7 else 'low'}\n" for index in range(9))
    variables, units = (
        ";".join(f"v{channel}" for channel in range(CHANNEL_COUNT)),
        ";".join("m" * CHANNEL_COUNT),
    )
    sensor = f"id,site,variables,units,sample period,audible stations\nsensor-0,site-0,{variables},{units},250ms,{SPOOLING_RELAY}\n"
    cluster = Cluster(
        *("--stations-file", write_temporary_table("id,reliability\n" + stations)),
        *("--sensors-file", write_temporary_table(sensor), "--window-length", 1),
    )
    cluster.members = list(STATIONS)
    entries = next(record["stations"] for record in cluster.read_records() if "stations" in record)
    entries = {f"station-{index}": entry.get("value", entry) for index, entry in enumerate(entries)}
    forger = ScriptedSensor(cluster)
    for slot in forger.slots.values():
        forger.derive_keys(slot, bytes(32))
    cluster.start_stations(*STATIONS, SPOOLING_RELAY)
    fleet = cluster.start_fleet("--drain-timeout", "120s")
    time.sleep(10)
    cluster.kill_stations(*STATIONS)
    time.sleep(OUTAGE_DURATION_S)
    cluster.kill_stations(SPOOLING_RELAY)
    cluster.start_stations(*STATIONS[1:])
    cluster.run_command("replace-station", "--id", FAILED_MEMBER, "--reason", "lightning", "--yes")
    time.sleep(10)

    # Indices and timestamps are not encrypted on the radio.
    last_key = max(get_verified_keys(cluster.query_rows()[1]), key=lambda key: key[1])
    index_count = len(read_history(cluster.history)[0]) - last_key[1]
    log_message(f"forging {index_count} indices after index {last_key[1]}")
    cluster.start_stations(OTHER_RELAY)
    radio = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    for frame in (
        []
        if IS_CONTROL
        else create_forgeries(forger, last_key[1] + 1, index_count, last_key[2] + 1000)
    ):
        radio.sendto(frame, parse_address(entries[OTHER_RELAY]["radio_address"]))
        time.sleep(0.2)
    time.sleep(40)
    log_message("rows:", count_verdicts(cluster.query_rows()[1]))

    cluster.start_stations(SPOOLING_RELAY)
    time.sleep(40)
    fleet.terminate()
    fleet.wait()
    log_message("fleet:", *open(fleet.log_path).read().splitlines()[1:])
    taken_keys = {key[:3] for key in read_history(cluster.history)[0]}

    def list_missing_keys():
        return sorted(taken_keys - {key[:3] for key in get_verified_keys(cluster.query_rows()[1])})

    deadline_s = time.time() + VERIFICATION_TIMEOUT_S
    while not wait_until(lambda: not list_missing_keys(), 50, 5) and time.time() < deadline_s:
        log_message(f"{len(list_missing_keys())} readings are not verified")
    missing_keys, status = list_missing_keys(), cluster.get_status()
    require_condition(len(missing_keys) < len(taken_keys), f"query fails: {cluster.last_error}")
    log_message(
        "status:",
        status["state"],
        status["problems"],
        [station.get("spooled_frames") for station in status["stations"]],
    )
    check_condition(
        not missing_keys,
        f"{len(missing_keys)} of {len(taken_keys)} readings are not verified: {[key[1] for key in missing_keys]}",
    )


run_main(main)
