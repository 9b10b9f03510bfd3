"""One cell at the basin's load on the shaped links of tests/field/links.py. Needs root and iproute2.

Each station has its own network namespace. The calling process enters that of the office, where the
sensors, the gateway and the commands run.
"""

import ctypes
import json
import os
import re
import sys
import time

from commands import read_text, write_file
from gateways import is_listening
from harness import BINARY, STATIONS, Cluster, require_condition, wait_until, write_temporary_table

sys.path.append(os.path.join(os.environ["PASTNET_SOURCE"], "tests", "field"))
from links import BACKHAUL_NETWORK, PROFILES, RADIO_NETWORK, Network

LINK_PROFILES = ("cellular", "narrow", "satellite", "cellular", "narrow", "satellite", "narrow")
BEHAVIOURS = ["fake_acks", "invalid_shares", "inject_candidates", "lie_about_times", "omit_rows"]
SENSOR_COUNT = 950
CLONE_NEWNET = 0x40000000
FOREVER_MS = 2**62


def format_sensor_row(number):
    if number % 200 < 6:
        return f"sensor-{number},1s,stage;discharge;temperature\n"
    return f"sensor-{number}," + (
        "10s,moisture\n" if number % 200 < 135 else "60s,level;temperature\n"
    )


class FieldCell(Cluster):
    def __init__(self, *init_arguments):
        hosts = "".join(
            f"{name},{BACKHAUL_NETWORK + host},{RADIO_NETWORK + host}\n"
            for host, name in enumerate(STATIONS)
        )
        sensors = "".join(map(format_sensor_row, range(SENSOR_COUNT)))
        self.network = Network([PROFILES[name] for name in LINK_PROFILES], 1400)
        super().__init__(
            *("--stations-file", write_temporary_table("id,host,radio address\n" + hosts)),
            *("--sensors-file", write_temporary_table("id,sample period,variables\n" + sensors)),
            *init_arguments,
        )
        self.network.start()
        with open(f"/run/netns/{self.network.prefix}-{self.network.office}") as namespace:
            require_condition(
                not ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET), "setns failed"
            )
        self.stations = []
        for host, name in enumerate(STATIONS):
            self.run_command("export-station", "--id", name, "--output", name)
            self.stations.append(self.start_on_host(host, "station", "--directory", name))
        is_caught_up = wait_until(
            lambda: all("caught up" in read_text(station.log_path) for station in self.stations),
            120,
        )
        require_condition(is_caught_up, "the stations did not catch up within 120 s")
        self.start_command("gateway")
        require_condition(
            wait_until(lambda: is_listening(self.get_gateway_address()), 60),
            "the gateway does not listen",
        )
        self.start_fleet("--radio-loss=0.1")
        time.sleep(15)

    def start_on_host(self, host, *arguments):
        program, *prefix = self.network.get_command_prefix(host)
        return self.start_command(*prefix, BINARY, *arguments, binary=program)

    def capture_first_station(self):
        """Restarts it with BEHAVIOURS, which crates/sim/src/scenario/fault.rs defines."""
        name, now_ms = STATIONS[0], round(time.time() * 1000)
        number = int(
            re.search(r"station = (\d+)", read_text(self.get_path(name, "station.toml")))[1]
        )
        fault = {"start_ms": now_ms, "end_ms": FOREVER_MS, "stations": [number], "sensors": []}
        fault["kind"] = {"kind": "capture", "behaviours": BEHAVIOURS}
        timeline = {"seed": number, "start_ms": now_ms, "faults": [fault], "links": {}}
        timeline |= dict.fromkeys(("warm_up_end_ms", "end_ms", "deadline_ms"), FOREVER_MS)
        timeline |= {"has_uniform_reception": True, "has_radio_corruption": False}
        self.stations[0].kill()
        self.stations[0].wait()
        self.stations[0] = self.start_on_host(
            0, "scenario-station", name, write_file(self, "timeline.json", json.dumps(timeline))
        )

    def clean_up(self):
        super().clean_up()
        self.network.close()
