"""The gateway must give the verdicts and the total of `query` and `total`. Four stations are declared; control: two."""

import time

from archives import wait_until_archived
from clusters import start_cluster
from harness import (
    IS_CONTROL,
    STATIONS,
    check_condition,
    count_verdicts,
    format_time,
    run_main,
    wait_until,
)


def main():
    cluster = start_cluster("id,site,variable,unit,sample period\nmeter,pump,discharge,m3/s,1s\n")
    cluster.start_fleet()
    start_s = time.time()
    wait_until_archived(cluster, start_s + 45)
    for station in STATIONS[: 2 if IS_CONTROL else 4]:
        options = ["--station", station, "--at", "now", "--reason", "test", "--yes"]
        cluster.run_command("declare", *options)
    time.sleep(12)
    from_time, to_time = format_time(start_s), format_time(start_s + 35)
    selection = ["--site", "pump", "--from", from_time, "--to", to_time]
    parameters = f"site=pump&from={from_time}&to={to_time}"

    def compare_answers(label):
        def fetch_counts():
            status, rows = cluster.fetch_rows("/api/v1/readings?" + parameters)
            return count_verdicts(rows) if status == 200 else None

        expected = count_verdicts(cluster.query_rows(*selection)[1])
        wait_until(lambda: fetch_counts() == expected, 40, 2)
        counts = fetch_counts()
        check_condition(counts == expected, f"{label}: gateway {counts}, query {expected}")
        body = cluster.fetch_url("/api/v1/totals?variable=discharge&format=csv&" + parameters)[1]
        total = cluster.run_command("total", *selection, "--variable=discharge", "--format=csv")
        volumes = [text.splitlines()[-1].split(",")[4] for text in (body.decode(), total.stdout)]
        check_condition(volumes[0] == volumes[1], f"{label}: m3 of gateway and `total`: {volumes}")

    compare_answers("running")
    cluster.kill_gateway()
    cluster.run_command("up", "--timeout", "180s")
    compare_answers("restarted")


run_main(main)
