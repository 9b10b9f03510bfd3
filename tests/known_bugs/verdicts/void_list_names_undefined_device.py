"""A void list that names an undefined device must not make its exhibits inconclusive."""

import time

from clusters import start_cluster
from commands import run_python_verifier, run_verifier
from harness import check_condition, run_main
from records import issue_key, sign_record


def main() -> None:
    cluster = start_cluster("id,site,variables,units,sample period\nnorth,pump,flow,m3/s,1s\n")
    stolen_key = issue_key(cluster, "operator", "field")
    cluster.run_fleet("4s")
    line = sign_record(cluster, stolen_key, "sites", {"cell": 0, "sites": [[0, 77]]}, ["pump"])[1]
    cluster.stop_stations("station-0")
    with open(cluster.get_station_path("station-0", "keys", "registry"), "a") as registry:
        registry.write(line)
    cluster.start_stations("station-0")
    time.sleep(15)
    void_from = "--void-from=2020-01-01T00:00:00Z"
    cluster.run_command("key", "revoke", "--name=field", "--reason=lost", "--yes", void_from)
    cluster.run_command("exhibit", "--site=pump", "--output=exhibit")
    for result in (run_verifier(cluster, "exhibit"), run_python_verifier(cluster, "exhibit")):
        output = result.stdout + result.stderr
        is_accepted = result.returncode == 0 and "device 77 without a definition" in output
        check_condition(is_accepted, f"the verifier accepts, and names device 77: {output}")


if __name__ == "__main__":
    run_main(main)
