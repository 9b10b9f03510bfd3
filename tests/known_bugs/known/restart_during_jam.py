"""Acked readings of a sensor that restarts during a jam of 10 minutes must verify (B8; J14, L27). control: the same jam without a restart."""

import collections

from scenario_support import IS_CONTROL, run_scenario

RESTART = '{ kind = "sensor_power_loss", at = "25s", duration = "2s", resets_clock = true, sensors = {} },'


def has_fault(events):
    acked = {(event["sensor"], event["index"]) for event in events if event["event"] == "acked"}
    rows = [
        row
        for event in events
        if event.get("is_final")
        for row in event["rows"]
        if (event["sensor"], row["index"]) in acked
    ]
    counts = collections.Counter(row["verdict"] + ":" + row.get("reason", "") for row in rows)
    print("verdicts of acked readings:", dict(counts))
    return set(counts) != {"verified:"}


run_scenario(
    f"""version = 1
duration = "12m"
settle_timeout = "1m"
deployment = {{ stations = 7 }}
sensors = [{{ count = 10 }}]
faults = [{{ kind = "jam", at = "20s", duration = "10m", sensors = {{}} }}, {"" if IS_CONTROL else RESTART}]
""",
    has_fault,
)
