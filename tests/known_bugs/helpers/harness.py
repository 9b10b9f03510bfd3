"""Black-box harness. It uses only the commands and the HTTP API of $PASTNET_BINARY.

Exit codes of every script: 0 if no fault was observed, 1 if a fault was observed, 2 if the setup failed.
"""

import atexit
import collections
import datetime
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

BINARY = os.environ["PASTNET_BINARY"]
IS_CONTROL = "control" in sys.argv[1:]
IS_RELEASED = "released" in sys.argv[1:]
STATIONS = [f"station-{index}" for index in range(7)]
FAULTS = []
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_TIME = time.time()


def log_message(*parts):
    print(f"[{time.time() - START_TIME:6.1f}]", *parts, flush=True)


def check_condition(condition, description):
    log_message("ok   " if condition else "FAULT", description)
    if not condition:
        FAULTS.append(description)
    return condition


def require_condition(condition, description):
    """Fails the setup unless `condition` is true, and returns it."""
    if not condition:
        raise RuntimeError(description)
    return condition


def get_previous_binary():
    """Returns the path of release 0.4.0's `pastnet`."""
    path = os.environ.get("PASTNET_PREVIOUS_BINARY")
    return require_condition(
        path, "PASTNET_PREVIOUS_BINARY is unset; `.ci/build-release fb82e2f` prints its value"
    )


def get_release_0_6_binary():
    path = os.environ.get("PASTNET_0_6_BINARY")
    return require_condition(
        path, "PASTNET_0_6_BINARY is unset; `.ci/build-release 8b6516f6` prints its value"
    )


def get_firmware_binary():
    """Returns the `pastnet` that provisions and runs the sensors: that of 0.4.0 with the argument `released`."""
    return get_previous_binary() if IS_RELEASED else BINARY


def format_time(time_s):
    moment = datetime.datetime.fromtimestamp(time_s, datetime.UTC)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def parse_time_ms(text):
    return round(datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


def wait_until(predicate, timeout_s, interval_s=1.0):
    deadline = time.time() + timeout_s
    while True:
        result = predicate()
        if result or time.time() > deadline:
            return result
        time.sleep(interval_s)


def parse_rows(text):
    return [
        json.loads(line, parse_float=str, parse_int=str)
        for line in text.splitlines()
        if line.startswith('{"site"')
    ]


def count_verdicts(rows):
    return dict(
        collections.Counter(
            row["verdict"] + (":" + row["reason"] if row["reason"] else "") for row in rows
        )
    )


def get_row_key(row):
    return (
        row["sensor"],
        int(row["index"]),
        parse_time_ms(row["timestamp"]),
        row["value"] or row.get("claimed_value"),
    )


def get_verified_keys(rows):
    return {get_row_key(row) for row in rows if row["verdict"] == "verified"}


def read_history(path):
    """Returns ({row key: time taken}, {row key: time acked}) of a `--history` file."""
    taken, acked, latest_keys = {}, {}, {}
    if not os.path.exists(path):
        return taken, acked
    for line in open(path):
        if not line.endswith("\n"):
            continue
        event = json.loads(line)
        identity = event["sensor"], event["index"]
        if event["event"] == "taken" and event["values"]:
            key = (*identity, event["timestamp_ms"], event["values"][0])
            latest_keys[identity] = key
            taken.setdefault(key, event["at_ms"])
        elif event["event"] == "acked" and identity in latest_keys:
            acked.setdefault(latest_keys[identity], event["at_ms"])
    return taken, acked


def create_faketime_environment(offset_s):
    """Returns the variables that shift the wall clock by offset_s. Needs Debian's libfaketime or $FAKETIME_LIBRARY."""
    candidates = [
        os.environ.get("FAKETIME_LIBRARY", ""),
        *glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"),
    ]
    library = next((path for path in candidates if path and os.path.exists(path)), None)
    if not library:
        raise RuntimeError(
            "libfaketimeMT.so.1 not found; install libfaketime or set FAKETIME_LIBRARY"
        )
    return {
        "LD_PRELOAD": library,
        "FAKETIME": f"{offset_s:+d}",
        "DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_DISABLE_SHM": "1",
    }


class Cluster:
    instances = []  # noqa: RUF012
    paused_pids = ()
    confirms_time = True  # whether a jump of clock_offset_s is real time that has passed

    def __init__(self, *init_arguments, binary=BINARY, clock_offset_s=0):
        self.directory = tempfile.mkdtemp(
            prefix="promise-", dir=os.environ.get("PROMISE_WORK_DIRECTORY")
        )
        self.deployment = self.get_path("deployment")
        self.history = self.get_path("history.jsonl")
        self.binary, self.children, self.clock_offset_s = binary, [], clock_offset_s
        Cluster.instances.append(self)
        self.init_result = self.run_command("init", *init_arguments)
        self.fingerprint = re.search(r"root fingerprint\s+(\w+)", self.init_result.stdout)[1]

    def get_path(self, *parts):
        return os.path.join(self.directory, *parts)

    def get_time(self):
        return time.time() + self.clock_offset_s

    def create_environment(self, deployment=None):
        environment = dict(
            os.environ,
            PASTNET_DEPLOYMENT=deployment or self.deployment,
            PASTNET_ALLOW_SYNTHETIC_VALUES="1",
            NO_COLOR="1",
            TOKIO_WORKER_THREADS="2",
            RAYON_NUM_THREADS="2",
        )
        if self.clock_offset_s:
            environment.update(create_faketime_environment(self.clock_offset_s))
        return environment

    def run_command(self, *arguments, check=True, timeout_s=400, deployment=None, binary=None):
        result = subprocess.run(
            [binary or self.binary, *map(str, arguments)],
            cwd=self.directory,
            text=True,
            env=self.create_environment(deployment),
            capture_output=True,
            timeout=timeout_s,
            stdin=subprocess.DEVNULL,
        )
        if check and result.returncode:
            raise RuntimeError(
                f"{arguments} exited with {result.returncode}: {result.stderr[-1500:]}"
            )
        return result

    def start_command(self, *arguments, deployment=None, binary=None, environment=None):
        output = open(self.get_path(f"child-{len(self.children)}.log"), "w")
        child = subprocess.Popen(
            [binary or self.binary, *map(str, arguments)],
            cwd=self.directory,
            stdout=output,
            stderr=output,
            stdin=subprocess.DEVNULL,
            env={**self.create_environment(deployment), **(environment or {})},
        )
        child.log_path = output.name
        self.children.append(child)
        return child

    def start_fleet(self, *arguments):
        return self.start_command("fleet", "--history", self.history, *arguments)

    def run_fleet(self, duration, *arguments, check=True):
        return self.run_command(
            "fleet", "--history", self.history, "--duration", duration, *arguments, check=check
        )

    def query_rows(self, *arguments, deployment=None):
        result = self.run_command(
            "query",
            *(arguments or ["--all"]),
            "--format",
            "jsonl",
            check=False,
            deployment=deployment,
        )
        self.last_error = result.stderr.strip()
        return result.returncode, parse_rows(result.stdout)

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def get_station_pids(self):
        return {
            station["id"]: station["pid"]
            for station in self.get_status()["stations"]
            if station.get("pid")
        }

    def get_station_path(self, station, *parts):
        return os.path.join(self.deployment, "stations", station, *parts)

    def list_segments(self, station, suffix):
        return sorted(
            glob.glob(self.get_station_path(station, "data/cell-*/segments/*/*." + suffix))
        )

    def start_stations(self, *stations, check=True):
        options = [part for station in stations for part in ("--station", station)]
        if self.confirms_time and "--confirm-time" in self.run_command("up", "--help").stdout:
            options.append("--confirm-time")
        return self.run_command("up", *options, check=check)

    def stop_stations(self, *stations):
        self.run_command("down", *[part for station in stations for part in ("--station", station)])

    def read_records(self):
        return [
            json.loads(line.split(" ", 2)[2])["body"]
            for line in open(os.path.join(self.deployment, "registry"))
        ]

    def get_gateway_address(self, deployment=None):
        settings = open(os.path.join(deployment or self.deployment, "deployment.toml")).read()
        return re.search(r'gateway_address = "(.*)"', settings)[1]

    def fetch_url(self, path, deployment=None):
        address = self.get_gateway_address(deployment)
        try:
            with HTTP.open(f"http://{address}{path}", timeout=60) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def make_exhibit(self, name, *arguments, deployment=None):
        """Returns the results of `exhibit` and `verify`, and the verdict counts of readings.csv."""
        exhibit = self.run_command(
            "exhibit", "--output", name, *arguments, check=False, deployment=deployment
        )
        if exhibit.returncode not in (0, 3) or not os.path.exists(
            self.get_path(name, "readings.csv")
        ):
            return exhibit, None, {}
        verify = self.run_command("verify", name, "--root", self.fingerprint, check=False)
        lines = open(self.get_path(name, "readings.csv")).read().splitlines()[1:]
        return (
            exhibit,
            verify,
            dict(
                collections.Counter(":".join(filter(None, line.split(",")[7:9])) for line in lines)
            ),
        )

    def wait_until_verified(self, timeout_s=40):
        acked = set(read_history(self.history)[1])
        return wait_until(lambda: acked <= get_verified_keys(self.query_rows()[1]), timeout_s)

    def fetch_rows(self, path):
        status, body = self.fetch_url(path + ("&" if "?" in path else "?") + "format=jsonl")
        return status, parse_rows(body.decode())

    def list_log_entries(self):
        return [json.loads(line) for line in self.run_command("log", "--json").stdout.splitlines()]

    def kill_stations(self, *stations):
        pids = self.get_station_pids()
        for station in stations:
            os.kill(pids[station], signal.SIGKILL)
        time.sleep(0.3)

    def kill_gateway(self):
        os.kill(self.get_status()["gateway_pid"], signal.SIGKILL)
        time.sleep(0.3)

    def declare_sensor(self, sensor, time_s):
        """Returns the id of the declaration."""
        return self.run_command(
            "declare", "--sensor", sensor, "--at", format_time(time_s), "--reason", "test", "--yes"
        ).stdout.split()[-1]

    def clean_up(self):
        for pid in self.paused_pids:
            os.kill(pid, signal.SIGCONT)
        for child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        self.run_command("down", check=False)
        if os.environ.get("PROMISE_KEEP_FILES"):
            log_message("kept", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def write_temporary_table(text):
    """Returns the path of a CSV file with `text`, which is removed at exit."""
    descriptor, path = tempfile.mkstemp(suffix=".csv", dir=os.environ.get("PROMISE_WORK_DIRECTORY"))
    with os.fdopen(descriptor, "w") as table:
        table.write(text)
    atexit.register(os.remove, path)
    return path


def create_sensors_file(sample_periods):
    """Returns the path of a sensor table with one discharge sensor, at its own site, for each of sample_periods."""
    rows = [
        f"sensor-{index},site-{index},discharge,m3/s,{period}\n"
        for index, period in enumerate(sample_periods)
    ]
    return write_temporary_table("id,site,variables,units,sample period\n" + "".join(rows))


def run_main(function):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code = 2
    try:
        function()
        exit_code = 1 if FAULTS else 0
    except Exception:
        traceback.print_exc()
    finally:
        for cluster in Cluster.instances:
            cluster.clean_up()
    log_message(f"{len(FAULTS)} faults; exit code {exit_code}")
    sys.exit(exit_code)
