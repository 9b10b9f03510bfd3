"""After a blackout, a cell with one injecting member must serve reads and report a declaration within 60 s (B4, B6, D3).

Usage: blackout_beside_injector.py [control] [narrow|mixed] [blackout start in s] [blackout duration in s] [workload after the restart in s]
`control` leaves the captured member out. Runs `pastnet scenario` on real processes, for about 11 minutes.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile

ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "control"]
IS_CONTROL = "control" in sys.argv
LINKS = ARGUMENTS[0] if ARGUMENTS else "narrow"
BLACKOUT_START_S, BLACKOUT_DURATION_S = (
    map(int, ARGUMENTS[1:3]) if len(ARGUMENTS) > 2 else (200, 90)
)
RESTART_S = BLACKOUT_START_S + BLACKOUT_DURATION_S
WORKLOAD_AFTER_RESTART_S = int(ARGUMENTS[3]) if len(ARGUMENTS) > 3 else 200
LIMIT_S = 60
PROFILES = {
    "narrow": ["narrow"] * 7,
    "mixed": ["satellite", "cellular", "satellite", "narrow", "cellular", "narrow", "satellite"],
}
BEHAVIOURS = [
    "fake_acks",
    "invalid_shares",
    "inject_candidates",
    "equivocate",
    "lie_about_times",
    "forge_rows",
    "hostile_seals",
]


def create_scenario():
    text = f'version = 1\nduration = "{RESTART_S + WORKLOAD_AFTER_RESTART_S}s"\nsettle_timeout = "1m"\n[deployment]\nstations = 7\nseal_interval = "5m"\n'
    for name, count, period, channel_count in (
        ("soil", 620, "10s", 1),
        ("well", 310, "60s", 2),
        ("stream", 29, "1s", 3),
    ):
        text += f'[[sensors]]\nclass = "{name}"\ncount = {count}\nsample_period = "{period}"\nchannels = {channel_count}\n'
    text += '[radio]\nloss = 0.1\n[backhaul]\nprofiles = ["narrow"]\n[queries]\nsweep_interval = "5s"\npoint_rate = 1.2\n'
    for index, profile in enumerate(PROFILES[LINKS]):
        text += f'[[faults]]\nkind = "link"\nat = "0s"\nprofile = "{profile}"\nstations = {{ names = ["station-{index}"] }}\n'
    if not IS_CONTROL:
        text += f'[[faults]]\nkind = "capture"\nat = "20s"\nbehaviours = {json.dumps(BEHAVIOURS)}\nstations = {{ names = ["station-4"] }}\n'
    text += f'[[faults]]\nkind = "power_loss"\ntorn = true\nat = "{BLACKOUT_START_S}s"\nduration = "{BLACKOUT_DURATION_S}s"\nstations = {{}}\n'
    # sensor-930 samples every second, and has verified readings after the compromise time.
    return (
        text
        + f'[[faults]]\nkind = "declare"\nat = "{RESTART_S + 5}s"\noffset = "-{BLACKOUT_DURATION_S + 65}s"\nsensors = {{ names = ["sensor-930"] }}\n'
    )


def measure_delays(history_path):
    """Returns the seconds from the restart to the first and to the last event of each kind."""
    events = [
        json.loads(line)
        for line in open(history_path)
        if line.startswith(('{"event":"query"', '{"event":"declar', '{"event":"sweep_failed"'))
    ]
    declaring_ms = next(event["at_ms"] for event in events if event["event"] == "declaring")
    restart_ms = declaring_ms - 5000
    events = [event for event in events if event["at_ms"] >= restart_ms]
    queries = [event for event in events if event["event"] == "query"]

    def list_delays(selected, origin_ms):
        return sorted((event["at_ms"] - origin_ms) / 1000 for event in selected)

    complete = list_delays(
        (query for query in queries if query["is_complete"] and query["started_ms"] >= restart_ms),
        restart_ms,
    )
    failed = list_delays(
        (query for query in queries if query.get("is_point") and not query["is_complete"]),
        restart_ms,
    )
    acknowledged = list_delays(
        (event for event in events if event["event"] == "declared"), declaring_ms
    )
    tainted = list_delays(
        (
            query
            for query in queries
            if query["sensor"] == "sensor-930"
            and any(row["verdict"] == "tainted" for row in query["rows"])
        ),
        declaring_ms,
    )

    def get_first(delays):
        return delays[0] if delays else float("inf")

    return {
        "first_complete_read_s": get_first(complete),
        "last_failed_point_read_s": max(failed, default=0),
        "failed_point_read_count": len(failed),
        "declaration_acknowledged_s": get_first(acknowledged),
        "first_tainted_row_s": get_first(tainted),
    }


def main():
    directory = tempfile.mkdtemp(prefix="blackout-", dir=os.environ.get("PROMISE_WORK_DIRECTORY"))
    try:
        scenario_path, history_path = (
            os.path.join(directory, "scenario.toml"),
            os.path.join(directory, "history.jsonl"),
        )
        with open(scenario_path, "w") as scenario:
            scenario.write(create_scenario())
        subprocess.run(
            [
                os.environ["PASTNET_BINARY"],
                "scenario",
                scenario_path,
                "--history",
                history_path,
                "--directory",
                os.path.join(directory, "run"),
            ]
        )
        delays = measure_delays(history_path)
        print(delays)
        return int(max(delays["first_complete_read_s"], delays["first_tainted_row_s"]) > LIMIT_S)
    except Exception as error:
        print("setup failed:", repr(error))
        return 2
    finally:
        if os.environ.get("PROMISE_KEEP_FILES"):
            print("kept", directory)
        else:
            shutil.rmtree(directory, ignore_errors=True)


sys.exit(main())
