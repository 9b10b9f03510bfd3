"""A stolen sensor must not make another sensor's verified readings unreadable.

sensor-0 is honest: 125,000 readings of 16 noisy channels, in order and on time. They stand for months of a real sensor.
sensor-1 is stolen. It sends five small readings a second, all with its first timestamp. With `control` they carry the present time.
With `burst`, the stolen sensor sends the large readings itself, all with one timestamp, and the honest one the small ones.
With `released`, release 0.4.0 stores the readings, and the cell is then upgraded.
"""

import os
import random
import socket
import sys
import threading
import time
from decimal import Decimal

from harness import (
    BINARY,
    IS_CONTROL,
    IS_RELEASED,
    STATIONS,
    Cluster,
    check_condition,
    get_firmware_binary,
    log_message,
    run_main,
)
from scripted_sensor import ScriptedSensor

IS_BURST = "burst" in sys.argv
READING_COUNT, BLOCKS_PER_FRAME, FRAMES_PER_ROUND = 125_000, 5, 175
RANDOM = random.Random(1)


def create_radio():
    radio = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    radio.settimeout(0.05)
    return radio


def send_until_acked(radio, addresses, frames):
    pending = {frame[-4:]: frame for frame in frames}
    for _ in range(20):
        for frame in pending.values():
            radio.sendto(frame, addresses[frame[0] & 15])
        deadline = time.time() + 2.5
        while pending and time.time() < deadline:
            try:
                reply = radio.recv(2000)
            except TimeoutError:
                continue
            if reply[0] == 0x70:
                pending.pop(reply[5:9], None)
        if not pending:
            return
    raise RuntimeError(f"{len(pending)} frames got no ack")


def create_large_values():
    return [str(Decimal(RANDOM.getrandbits(61) | 1 << 61).scaleb(-2)) for _ in range(16)]


def create_frame(sensor, slot, timestamp_ms, values_by_block):
    blocks = [sensor.create_block(timestamp_ms, values) for values in values_by_block]
    return sensor.create_frame(blocks, slot)


def count_verified_readings(cluster, *arguments):
    result = cluster.run_command(
        "query", *arguments, "--variable", "value", "--format", "csv", check=False
    )
    count = sum(
        ",sensor-0," in line and ",verified," in line for line in result.stdout.splitlines()
    )
    log_message(
        f"query {' '.join(arguments)}: exit code {result.returncode}, {count} verified readings of sensor-0; {result.stderr[:160].strip()}"
    )
    return result.returncode, count


def main():
    cluster = Cluster(
        "--stations",
        7,
        "--sensors",
        2,
        "--sample-period",
        "1s",
        "--window-length",
        1,
        "--seal-interval",
        "3s",
        "--testimony-interval",
        "1s",
        binary=get_firmware_binary(),
    )
    cluster.run_command("up", "--no-gateway")
    honest, stolen = ScriptedSensor(cluster, 0), ScriptedSensor(cluster, 1)
    radio, addresses, first_ms = create_radio(), honest.addresses, int(time.time() * 1000) - 1000
    large, small = (stolen, honest) if IS_BURST else (honest, stolen)

    def choose_timestamp(sensor):
        return first_ms if sensor is stolen and not IS_CONTROL else int(time.time() * 1000)

    def send_small_readings():
        small_radio = create_radio()
        while not is_finished.wait(0.2):
            frame = create_frame(small, small.next_index % 7, choose_timestamp(small), [["1"]])
            small_frames.append(frame)
            small_radio.sendto(frame, addresses[frame[0] & 15])

    # A thread of its own puts a small reading in every seal, however slow the large ones are.
    is_finished, small_frames = threading.Event(), []
    thread = threading.Thread(target=send_small_readings, daemon=True)
    thread.start()
    while large.next_index < READING_COUNT:
        start_time = time.time()
        frames = [
            create_frame(
                large,
                number % 7,
                choose_timestamp(large),
                [create_large_values() for _ in range(BLOCKS_PER_FRAME)],
            )
            for number in range(FRAMES_PER_ROUND)
        ]
        # This release stops acking the thief soon after 16,384 readings. It sends the rest without waiting.
        if large is stolen and large.next_index > 16_384 and not IS_RELEASED:
            for frame in frames:
                radio.sendto(frame, addresses[frame[0] & 15])
        else:
            send_until_acked(radio, addresses, frames)
        time.sleep(max(0, start_time + 0.5 - time.time()))
    time.sleep(5)
    is_finished.set()
    thread.join()
    for offset in range(0, len(small_frames), FRAMES_PER_ROUND):
        send_until_acked(radio, addresses, small_frames[offset : offset + FRAMES_PER_ROUND])
    seal_names = list(map(os.path.basename, cluster.list_segments(STATIONS[0], "seal")))
    log_message(
        f"{sum(name.startswith(str(first_ms)) for name in seal_names)} of {len(seal_names)} seals start at the stolen sensor's timestamp"
    )
    log_message(
        f"acked: {honest.next_index} readings of the honest sensor, {stolen.next_index} of the stolen one"
    )
    if IS_RELEASED:
        cluster.stop_stations()
        cluster.binary = BINARY
        cluster.run_command("up", "--no-gateway")
    cluster.declare_sensor("sensor-1", first_ms / 1000 - 1)
    time.sleep(8)
    selection = ["--all"] if IS_BURST else ["--sensor", "sensor-0"]
    exit_code, count = count_verified_readings(cluster, *selection)
    check_condition(
        (exit_code, count) == (0, honest.next_index),
        f"the query succeeds with all {honest.next_index} readings of the honest sensor verified",
    )


run_main(main)
