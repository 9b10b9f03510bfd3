"""A device that a stolen operator key adds must not change its site's total for an earlier time.

The thief signs a silent parallel meter with the installation time 0. With `control` it has the present time.
recovered: three members are lost and recovered first, and nobody runs `migrate`.
"""

import sys
import time

from clusters import start_cluster
from harness import IS_CONTROL, STATIONS, check_condition, format_time, run_main
from records import issue_key, sign_record


def main():
    cluster = start_cluster(
        "id,site,variables,units,sample period,parallel meter\nnorth,pump,discharge,m3/s,1s,yes\n"
    )
    stolen_key = issue_key(cluster, "operator", "field-team")
    start_s = time.time() + 4
    cluster.run_command("fleet", "--duration", "14s")
    time.sleep(2)
    arguments = ["total", "--site", "pump", "--variable", "discharge"]
    arguments += ["--from", format_time(start_s), "--to", format_time(start_s + 5)]
    expected = cluster.run_command(*arguments).stdout
    if "recovered" in sys.argv:
        cluster.kill_stations(*STATIONS[4:])
        cluster.run_command("recover-cell", "--lost", *STATIONS[4:], "--reason=Fire", "--yes")
    installed_ms = int(time.time() * 1000) if IS_CONTROL else 0
    variables, attributes = [["discharge", "m3/s"]], {"parallel meter": "yes"}
    definition = ["south", "pump", variables, 1000, 1, installed_ms, None, None, attributes]
    line = sign_record(cluster, stolen_key, "sensor_range", {"first_sensor": 1}, [definition])[1]
    # A station's initial records spread like published ones.
    cluster.stop_stations("station-0")
    with open(cluster.get_station_path("station-0", "keys", "registry"), "a") as registry:
        registry.write(line)
    cluster.start_stations("station-0")
    time.sleep(15)
    actual = cluster.run_command(*arguments, check=False).stdout
    check_condition(actual == expected, f"the total stays {expected!r}; it is {actual!r}")


run_main(main)
